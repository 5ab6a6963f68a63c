//! `--trust-disk` may go back in time, so it begins a history as a restore does.

use super::*;

const TRUST: &[&str] = &["--trust-disk"];
const WITHOUT_2_3: &[&str] = &["--trust-disk", "--without=2,3"];

#[tokio::test(flavor = "multi_thread")]
async fn after_three_lost_disks_nothing_that_outlived_them_takes_a_new_block_for_a_lost_one() {
    let mut site = Site::with_observers(1).await;
    site.command("cluster add-observer 6").await.unwrap();
    site.serving(&[6]).await;
    site.trade(&[1]).await;
    site.next_boundary(4).await;
    site.kill(&[5]);
    site.trade(&[2]).await;
    site.next_boundary(4).await;
    site.kill(&[4]);
    site.trade(&[7]).await;
    let lost = site.last_trade().await;
    site.next_boundary(6).await;
    site.shelve(&[1, 2, 3], "lost");

    site.start_with(&[5, 4], WITHOUT_2_3);
    site.assert_waits(4, "a majority of the voters to start with --trust-disk").await;
    site.start(&[2]);
    site.assert_waits(2, "the replicas with --trust-disk to begin a history").await;
    site.start_with(&[1], TRUST);
    let aside = site.data(6).join("abandoned-0");
    until("the observer to give its history up", async || {
        aside.join("identity.json").exists().then_some(())
    })
    .await;
    site.start_with(&[3], TRUST);
    site.serving(&ALL).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2, 3]);
    assert_eq!(site.trades_after(lost).await, Err(ABANDONED));
    assert_eq!(site.sizes_after(lost - 1).await, [3]);
    site.next_boundary(5).await;
    assert_eq!(site.venue.trades_at(NodeId(5)).await, site.venue.trades_at(NodeId(4)).await);
    site.serving(&[6]).await;
    site.next_boundary(6).await;
    assert_eq!(site.venue.trades_at(NodeId(6)).await, site.venue.trades_at(NodeId(4)).await);
    site.back_up(&aside, "lost-blocks", &["--accept-stale"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_replicas_wait_for_the_survivor_that_starts_last_and_date_the_history_then() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.kill(&[5]);
    site.trade(&[2]).await;
    site.next_boundary(4).await;
    site.kill(&[4]);
    site.shelve(&[1, 2, 3], "lost");

    site.start_with(&[1, 2, 3, 5], TRUST);
    site.assert_waits(5, "replicas 4, which may have a better log").await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let last_start = crate::user::now();
    site.start_with(&[4], TRUST);
    site.serving(&ALL).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2, 3]);
    // Signed actions from before the history's date are refused, so it must not be an earlier try's.
    let log = site.venue.log_of(NodeId(4));
    let id = log.rsplit_once(r#""joined a restored history","history":"#).unwrap().1;
    let id: u64 = id.split_once(',').unwrap().0.parse().unwrap();
    assert!(HistoryId(id) >= HistoryId::at(last_start - Millis(1_500)));
}

async fn a_slow_survivor_is_awaited(beside_copies: bool) {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.next_boundary(4).await;
    site.next_boundary(5).await;
    if beside_copies {
        site.kill(&[1, 2]);
        for id in [1, 2] {
            crate::disks::copy_folder(&site.data(id), &site.path(&format!("copy-{id}")));
        }
        site.start(&[1, 2]);
        site.serving(&ALL).await;
    }
    site.kill(&[4, 5]);
    site.trade(&[2]).await;
    site.kill(&[3]);
    site.shelve(&[1, 2], "lost");
    for id in [1, 2].into_iter().filter(|_| beside_copies) {
        std::fs::rename(site.path(&format!("copy-{id}")), site.data(id)).unwrap();
    }

    site.start_with(&[1, 2, 4, 5], TRUST);
    // Longer than the founders wait for latecomers.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    site.start_with(&[3], TRUST);
    site.serving(&[1, 2, 4, 5]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_survivors_wait_for_a_third_that_alone_has_an_acknowledged_trade() {
    a_slow_survivor_is_awaited(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_copies_make_no_majority_that_leaves_a_survivor_out() {
    a_slow_survivor_is_awaited(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_with_the_flag_and_the_longest_log_decides_nothing() {
    let mut site = Site::with_observers(1).await;
    site.command("cluster add-observer 6").await.unwrap();
    site.serving(&[6]).await;
    site.trade(&[1]).await;
    site.next_boundary(4).await;
    site.kill(&[4, 5]);
    site.next_boundary(6).await;
    site.kill(&[6]);
    site.shelve(&[1, 2, 3], "lost");
    site.start_with(&[6], TRUST);
    until("the observer", async || {
        site.venue.cluster.statuses().await.iter().any(|it| it.id == NodeId(6)).then_some(())
    })
    .await;
    site.start_with(&ALL, TRUST);
    site.serving(&ALL).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_missed_its_promotion_helps_to_begin_the_history() {
    let mut site = Site::with_observers(1).await;
    site.command("cluster add-observer 6").await.unwrap();
    site.serving(&[6]).await;
    site.next_boundary(6).await;
    site.kill(&[6]);
    let unpromoted = site.path("unpromoted");
    crate::disks::copy_folder(&site.data(6), &unpromoted);
    site.start(&[6]);
    site.serving(&[6]).await;
    until("the promotion", async || site.command("cluster promote 6").await.ok()).await;
    site.trade(&[1]).await;
    site.next_boundary(3).await;
    site.shelve(&[1, 2, 6], "lost");
    site.kill(&[3, 4, 5]);
    std::fs::rename(unpromoted, site.data(6)).unwrap();

    // Three of the six voters are no majority without it.
    site.start_with(&[6, 3, 4, 5], &["--trust-disk", "--without=1,2"]);
    site.serving(&[3, 4, 5, 6]).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_history_begins_while_a_founder_cannot_read_its_records() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.next_boundary(4).await;
    site.kill(&ALL);
    let note = site
        .venue
        .cluster
        .records_dir(NodeId(4))
        .join(hex::encode(site.venue.cluster.config().id))
        .join("_moved_to");
    std::fs::write(&note, text(&site.path("not-mounted"))).unwrap();
    site.start_with(&ALL, TRUST);
    site.assert_waits(4, "its records, which may tell of revoked keys").await;
    site.assert_waits(4, "delete `_moved_to`").await;
    std::fs::remove_file(note).unwrap();
    site.serving(&ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_of_a_power_loss_keep_every_order_and_a_flag_that_is_left_on_does_nothing() {
    let mut site = Site::open().await;
    site.trade(&[1, 2]).await;
    site.kill(&ALL);
    for id in ALL {
        kestrel_log::Witness::for_folder(&site.data(id)).unwrap().forget().unwrap();
    }
    site.start(&[4]);
    site.assert_waits(4, "an answer from replicas").await;
    site.start_with(&[1, 2, 3], TRUST);
    let names_it = |all: &[node_wire::ReplicaStatus]| {
        let mut waits = all.iter().filter_map(|it| it.waiting_for.as_ref());
        waits.any(|it| it.contains("replicas 4 to stop")).then_some(())
    };
    site.venue.cluster.wait_for("word of replica 4", PATIENCE, names_it).await.unwrap();
    site.start_with(&[4], TRUST);
    site.serving(&[1, 2, 3]).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2, 3]);

    site.shelve(&[5], "late");
    site.start(&[5]);
    site.serving(&[5]).await;
    site.start_with(&[5], TRUST);
    site.serving(&[5]).await;
    assert_says(site.venue.log_of(NodeId(5)), "ignoring --trust-disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_stayed_up_forgets_the_blocks_of_folders_that_were_all_put_back() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.kill(&ALL);
    for id in ALL {
        crate::disks::copy_folder(&site.data(id), &site.path(&format!("copy-{id}")));
        // An image of a volume does not show that it is a copy.
        std::fs::remove_file(site.path(&format!("copy-{id}/birth"))).unwrap();
    }
    site.start(&ALL);
    site.serving(&ALL).await;
    site.trade(&[7]).await;
    for _ in 0..10 {
        site.next_boundary(1).await;
    }

    site.kill(&ALL);
    for id in ALL {
        kestrel_log::Witness::for_folder(&site.data(id)).unwrap().forget().unwrap();
    }
    site.shelve(&ALL, "later");
    // They would give the images away.
    site.lose_records();
    site.bring_back(&ALL, "copy");
    for gateway in [1, 2].map(|id| site.venue.cluster.log_path(NodeName::Gateway(id))) {
        let says = || std::fs::read_to_string(&gateway).unwrap().contains("starts afresh");
        until("the gateway to start afresh", async || says().then_some(())).await;
    }
    site.serving(&ALL).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_are_put_back_on_rebooted_hosts_go_on_only_in_a_new_history() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.kill(&ALL);
    for id in ALL {
        crate::disks::copy_folder(&site.data(id), &site.path(&format!("copy-{id}")));
    }
    site.start(&ALL);
    site.serving(&ALL).await;
    site.trade(&[7]).await;
    let lost = site.last_trade().await;

    site.kill(&ALL);
    for id in ALL {
        kestrel_log::Witness::for_folder(&site.data(id)).unwrap().forget().unwrap();
    }
    site.shelve(&ALL, "later");
    site.bring_back(&ALL, "copy");
    site.assert_waits(1, "an operator").await;
    site.kill(&ALL);
    site.start(&ALL);
    site.assert_waits(1, "an operator").await;
    site.kill(&ALL);
    site.start_with(&ALL, TRUST);
    site.serving(&ALL).await;
    site.trade(&[3, 4]).await;
    assert_eq!(site.sizes_after(0).await, [1, 3, 4]);
    assert_eq!(site.trades_after(lost).await, Err(ABANDONED));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_replica_reads_the_cheaper_store_that_it_is_started_with() {
    let mut site = Site::open().await;
    site.next_boundary(4).await;
    site.next_boundary(5).await;
    site.kill(&[4, 5]);
    site.replace_key(&site.keys[0], Role::Owner).await;
    site.await_records(1).await;
    let (own, cheaper) = (site.venue.cluster.records_dir(NodeId(1)), site.path("cheaper"));
    let flags = ["--cold-records", text(&cheaper), "--cold-after", "0", "--trust-disk"];
    site.start_with(&[1], &flags[..4]);
    until("the records to move", async || (!amends::has_tables(&own)).then_some(())).await;
    site.shelve(&[1, 2, 3], "lost");
    std::fs::remove_dir_all(own).unwrap();

    site.start_with(&[1], &flags);
    site.start_with(&[4, 5], WITHOUT_2_3);
    site.serving(&[1, 4, 5]).await;
    assert!(!site.is_let_in(&site.keys[0], Op::Withdraw(Atoms(1).into())).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_is_restarted_with_the_same_line_goes_on_in_its_history() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.next_boundary(4).await;
    site.kill(&ALL);
    site.shelve(&[1, 2, 3], "lost");
    site.start_with(&[1, 4, 5], WITHOUT_2_3);
    site.serving(&[1, 4, 5]).await;
    site.kill(&[5]);
    let has_no_leader = |all: &[node_wire::ReplicaStatus]| {
        (all.len() == 2 && all.iter().all(|it| !it.pulse.leads)).then_some(())
    };
    site.venue.cluster.wait_for("the leader to step down", PATIENCE, has_no_leader).await.unwrap();
    site.start_with(&[5], WITHOUT_2_3);
    site.serving(&[1, 4, 5]).await;
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decider_that_is_restarted_before_anybody_has_heard_its_decision_tells_them_then() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.kill(&[3, 4]);
    site.trade(&[2]).await;
    site.next_boundary(5).await;
    site.kill(&ALL);
    // It reads this only after it has begun the history, and before it listens again.
    let rules = site.data(5).join("rules.json");
    let aside = site.path("rules.json");
    std::fs::rename(&rules, &aside).unwrap();
    std::fs::create_dir(&rules).unwrap();
    site.start_with(&[3, 4, 5], TRUST);
    until("the decider to stop", async || site.venue.cluster.check_alive().err()).await;
    assert_says(site.venue.log_of(NodeId(5)), "joined a restored history");

    std::fs::remove_dir(&rules).unwrap();
    std::fs::rename(aside, rules).unwrap();
    site.start_with(&[5], TRUST);
    site.serving(&[3, 4, 5]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn trusted_disks_wait_until_a_damaged_file_of_later_records_is_mended_or_gone() {
    let mut site = Site::open().await;
    site.next_boundary(1).await;
    site.kill(&[1]);
    site.serving(&[2, 3, 4, 5]).await;
    site.replace_key(&site.keys[0], Role::Owner).await;
    site.await_records(2).await;
    site.await_records(3).await;
    site.shelve(&[2, 3, 4, 5], "lost");
    let venue = hex::encode(site.venue.cluster.config().id);
    let last_of = |id| {
        let folder = site.venue.cluster.records_dir(NodeId(id)).join(&venue).join("history-0");
        let files = folder.read_dir().unwrap().flatten().map(|it| it.path());
        let files = files.filter(|it| it.is_dir()).flat_map(|it| it.read_dir().unwrap().flatten());
        let files = files.map(|it| it.path());
        files.filter(|it| it.extension().is_some_and(|it| it == "parquet")).max().unwrap()
    };
    let [mended, gone] = [2, 3].map(last_of);
    let sound = std::fs::read(&mended).unwrap();
    for file in [&mended, &gone] {
        std::fs::write(file, vec![0; std::fs::read(file).unwrap().len()]).unwrap();
    }
    for id in [4, 5] {
        std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id))).unwrap();
    }

    site.start_with(&ALL, &["--trust-disk"]);
    site.assert_waits(2, "damaged or unreadable. Put another replica's copy").await;
    site.assert_waits(3, "damaged or unreadable. Put another replica's copy").await;
    std::fs::write(&mended, sound).unwrap();
    std::fs::remove_file(&gone).unwrap();
    site.serving(&ALL).await;
    assert!(!site.is_let_in(&site.keys[0], Op::Withdraw(Atoms(1).into())).await);
}
