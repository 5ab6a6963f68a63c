//! Which replicas get into a restored history, and which never do.

use super::*;
use kestrel_types::node_wire::ReplicaRole;

impl Site {
    /// Waits until each of these replicas has stopped and named the reason.
    pub(super) async fn assert_abandoned(&mut self, ids: &[u64]) {
        for _ in ids {
            self.assert_stops_with("its data is of an abandoned history").await;
        }
        let is_up = |id: &&u64| self.venue.cluster.pid(NodeName::Replica(NodeId(**id))).is_some();
        assert_eq!(ids.iter().find(is_up), None);
    }

    pub(super) async fn assert_stops_with(&mut self, words: &str) {
        assert_says(
            until("it to stop", async || self.venue.cluster.check_alive().err()).await,
            words,
        );
    }

    pub(super) async fn assert_waits(&mut self, id: u64, words: &str) {
        let says = |it: &node_wire::ReplicaStatus| {
            it.waiting_for.as_ref().is_some_and(|it| it.contains(words))
        };
        let status = self.venue.status_when(NodeId(id), words, says).await;
        assert_eq!((status.role, status.pulse.serves), (ReplicaRole::Rejoining, false));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_of_old_voters_with_a_longer_log_and_a_higher_term_is_refused() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.back_up_running(1, "backup").await;
    for _ in 0..3 {
        let leader = site.venue.cluster.leader().await.unwrap();
        site.start(&[leader.0]);
        site.serving(&ALL).await;
        site.trade(&[8]).await;
    }
    site.shelve(&ALL, "old");
    site.restore(&[1, 2, 3], "backup", &[]).await;
    site.assert_waits(1, "start each with --without 4,5").await;
    site.start_with(&[1, 2, 3], &["--without", "4,5"]);
    site.serving(&[1, 2, 3]).await;
    site.trade(&[2]).await;

    site.shelve(&[3], "new");
    site.bring_back(&[3, 4, 5], "old");
    site.assert_abandoned(&[3, 4, 5]).await;
    // They remember it when nobody is there to tell them.
    site.kill(&[1, 2]);
    site.start(&[3, 4, 5]);
    site.assert_abandoned(&[3, 4, 5]).await;

    site.shelve(&[3, 4, 5], "abandoned");
    site.bring_back(&[3], "new");
    // Another folder has run in its place, so with two empty ones a majority would be in doubt.
    site.start_with(&[1, 2, 3], &["--trust-disk", "--without=4,5"]);
    site.serving(&[1, 2, 3]).await;
    site.start(&[4]);
    // A wiped replica joins even if it is still told to found a cluster.
    site.venue.lose_founding_marks();
    site.venue.cluster.start_with(NodeName::Replica(NodeId(5)), &["--create"]).unwrap();
    site.serving(&ALL).await;
    site.kill(&[1, 2]);
    site.trade(&[3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_restore_of_a_backup_does_not_swallow_the_second() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.trade(&[8]).await;

    site.shelve(&[1, 2], "first");
    site.restore_without(&[1, 2], ("backup", &[]), Some("4,5")).await;
    site.assert_waits(1, "from another restore").await;
    site.trade(&[8]).await;
    site.shelve(&[3], "first");
    site.restore_without(&[3], ("backup", &[]), Some("4,5")).await;
    site.assert_abandoned(&[4, 5]).await;
    site.serving(&[1, 2, 3]).await;
    site.trade(&[2]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_are_restored_to_different_places_are_caught() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.back_up_running(1, "monday").await;
    site.trade(&[2]).await;
    site.back_up_running(2, "tuesday").await;
    site.shelve(&ALL, "old");
    site.restore(&[1, 2], "tuesday", &[]).await;
    site.restore(&[3, 4], "monday", &[]).await;
    site.restore(&[5], "tuesday", &["--boundary", "1"]).await;
    site.assert_waits(1, "replica 3 is restored to boundary").await;
    site.assert_waits(3, "replica 5 is restored to boundary 1 ").await;

    site.shelve(&[3], "mistaken");
    site.restore(&[3], "tuesday", &[]).await;
    site.start_with(&[1, 2, 3], &["--without", "4,5"]);
    site.serving(&[1, 2, 3]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
    for id in [4, 5] {
        site.assert_waits(id, "from another restore").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_that_stayed_up_moves_its_data_aside_and_joins_the_new_history() {
    let mut site = Site::with_observers(1).await;
    let file = site.venue.cluster.config().path();
    run(&["cluster", "add-observer", "6", "--cluster", text(&file)]).await.unwrap();
    site.serving(&[6]).await;
    site.trade(&[1]).await;
    site.back_up_running(6, "backup").await;
    site.trade(&[8]).await;
    site.shelve(&ALL, "old");
    for id in ALL {
        site.restore_to(id, &site.data(id), "backup", &[]).await.unwrap();
    }
    site.start(&ALL);
    let aside = site.data(6).join("abandoned-0/identity.json");
    until("the observer to give its history up", async || aside.exists().then_some(())).await;
    site.serving(&[1, 2, 3, 4, 5, 6]).await;
    site.trade(&[2]).await;
    site.next_boundary(6).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
    assert_eq!(site.venue.trades_at(NodeId(6)).await, site.venue.trades_at(NodeId(1)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_begins_one_history_though_its_first_voters_are_paused_as_they_join() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    for id in ALL {
        site.restore_to(id, &site.data(id), "backup", &[]).await.unwrap();
    }
    site.start(&ALL);
    let (mut paused, deadline) = (Vec::new(), std::time::Instant::now() + PATIENCE);
    // Without sleeping, so that each is paused before it can tell the others.
    while paused.len() < 2 {
        assert!(std::time::Instant::now() < deadline, "only {paused:?} joined");
        let has_joined = |id: &&u64| site.venue.log_of(NodeId(**id)).contains("joined a restored");
        if let Some(&id) = ALL.iter().filter(|id| !paused.contains(*id)).find(has_joined) {
            site.venue.cluster.pause(NodeName::Replica(NodeId(id))).unwrap();
            paused.push(id);
        }
    }
    for (id, lots) in paused.into_iter().zip([2, 3]) {
        site.venue.cluster.resume(NodeName::Replica(NodeId(id))).unwrap();
        site.serving(&[id]).await;
        site.trade(&[lots]).await;
    }
    site.serving(&ALL).await;
    site.venue.cluster.check_alive().unwrap();
    assert_eq!(site.sizes_after(0).await, [2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_restore_stands_though_the_clocks_were_ahead_at_the_first() {
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let mut site = Site::with(options.allowing_faults()).await;
    site.trade(&[1]).await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    for id in ALL {
        site.restore_to(id, &site.data(id), "backup", &[]).await.unwrap();
    }
    site.start_with(&ALL, &["--clock-error-ms", "28800000"]);
    site.serving(&ALL).await;

    site.shelve(&[1, 2, 3], "first");
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    for _ in [4, 5] {
        let last_words = until("it to stop", async || site.venue.cluster.check_alive().err()).await;
        assert_says(last_words, "which another restore began");
    }
    site.serving(&[1, 2, 3]).await;
    site.trade(&[2]).await;
    assert_eq!(site.sizes_after(0).await, [1, 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_restored_folder_that_had_yet_to_join_does_not_pass_for_it() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    site.restore(&[1], "backup", &[]).await;
    site.assert_waits(1, "to be restored").await;
    let waiting = kestrel_net::NodeName::Replica(NodeId(1));
    site.venue.cluster.pause_fully(waiting).unwrap();
    crate::disks::copy_folder(&site.data(1), &site.path("copy-1"));
    site.venue.cluster.resume(waiting).unwrap();
    site.restore(&ALL[1..], "backup", &[]).await;
    site.serving(&ALL).await;
    site.trade(&[1]).await;

    site.shelve(&[1], "joined");
    site.bring_back(&[1], "copy");
    site.assert_waits(1, "start with an empty folder").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_venue_calls_nobody_that_only_its_log_names() {
    let mut site = Site::with_observers(1).await;
    let mut config = site.venue.cluster.config().clone();
    run(&["cluster", "add-observer", "6", "--cluster", text(&config.path())]).await.unwrap();
    site.back_up_running(1, "backup").await;
    site.shelve(&[1, 2, 3, 4, 5, 6], "live");
    let address = config.replicas.pop().unwrap().address;
    config.save().unwrap();
    site.venue.cluster.reload().unwrap();
    [1, 2].into_iter().for_each(|id| site.venue.cluster.restart(NodeName::Gateway(id)).unwrap());

    let live = std::net::TcpListener::bind(address.to_string()).unwrap();
    live.set_nonblocking(true).unwrap();
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.next_boundary(1).await;
    assert_eq!(live.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_of_an_earlier_restores_folders_gives_way_to_a_restore_that_knew_of_them() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.shelve(&ALL, "first");
    let first = site.path("first-1");
    site.restore(&ALL, "backup", &["--abandoned", text(&first)]).await;
    site.serving(&ALL).await;
    site.trade(&[2]).await;

    site.shelve(&[1, 2, 3], "second");
    site.bring_back(&[1, 2, 3], "first");
    site.assert_abandoned(&[1, 2, 3]).await;
    site.shelve(&[1, 2, 3], "first");
    site.bring_back(&[1, 2, 3], "second");
    site.serving(&ALL).await;
    assert_eq!(site.sizes_after(0).await, [2]);
}

impl Site {
    /// Gives every replica another address.
    pub(super) fn move_to(&mut self, ids: &[u64], host: &str) {
        let mut config = self.venue.cluster.config().clone();
        for replica in config.replicas.iter_mut().filter(|it| ids.contains(&it.id.0)) {
            replica.address = format!("{host}:{}", replica.address.port).parse().unwrap();
        }
        config.save().unwrap();
        self.venue.cluster.reload().unwrap();
    }

    /// The venue's folder in a store.
    fn within(&self, store: &Path) -> PathBuf {
        store.join(hex::encode(self.venue.cluster.config().id))
    }
}

fn shows_a_restore(store: &Path) -> bool {
    std::fs::read_to_string(store.join("_lineage.json")).unwrap() != "[]"
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_on_other_addresses_takes_a_store_over_only_on_the_operators_word() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.await_records(1).await;
    site.shelve(&ALL, "live");
    let live = site.path("live-1.records");
    std::fs::rename(site.venue.cluster.records_dir(NodeId(1)), &live).unwrap();
    // Two addresses are too few to show that the old replicas have stopped.
    site.move_to(&[1, 2, 3], "127.0.0.2");

    let flags = ["--records", text(&live)];
    let refusal = site.restore_to(1, &site.path("refused"), "backup", &flags).await.unwrap_err();
    assert_says(refusal, "replicas at other addresses");
    site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    site.start_with(&[1], &flags);
    site.restore(&ALL[1..], "backup", &[]).await;
    let is_refused = |it: &node_wire::ReplicaStatus| {
        it.alarms.iter().any(|it| it.detail.contains("replicas at other addresses"))
    };
    site.venue.status_when(NodeId(1), "the refusal", is_refused).await;
    let store = site.within(&live);
    assert!(!shows_a_restore(&store));
    std::fs::remove_file(store.join("_hosts")).unwrap();
    until("the store to change hands", async || shows_a_restore(&store).then_some(())).await;

    // An old replica reaches none of the new ones, but it reaches the store.
    site.shelve(&ALL, "new");
    site.move_to(&ALL, "127.0.0.1");
    std::fs::rename(site.path("live-1"), site.data(1)).unwrap();
    site.start_with(&[1], &flags);
    site.assert_stops_with("restored on other hosts").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_moves_goes_on_recording_beside_its_data_and_in_copies_of_its_stores() {
    let mut site = Site::open().await;
    site.await_records(1).await;
    site.await_records(2).await;
    site.kill(&ALL);
    let copy = site.path("copy");
    crate::disks::copy_folder(&site.venue.cluster.records_dir(NodeId(2)), &copy);
    site.move_to(&ALL, "127.0.0.2");

    site.start_with(&[2], &["--trust-disk", "--records", text(&copy)]);
    site.start_with(&[1, 3, 4, 5], &["--trust-disk"]);
    for store in [site.venue.cluster.records_dir(NodeId(1)), copy].map(|it| site.within(&it)) {
        until("the store to follow", async || shows_a_restore(&store).then_some(())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_that_stay_up_serve_a_restored_voter_that_had_been_removed() {
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let mut site = Site::with(kestrel_local::Options { voters: 1, observers: 1, ..options }).await;
    site.back_up_running(1, "backup").await;
    for step in ["add-observer 2", "promote 2", "hand-over", "remove 1"] {
        until(step, async || site.command(&format!("cluster {step}")).await.ok()).await;
    }
    for gateway in &site.venue.cluster.config().gateways {
        let log = site.venue.cluster.log_path(NodeName::Gateway(gateway.id));
        let shuns = || std::fs::read_to_string(&log).unwrap().contains("replica 1 was removed");
        until("a gateway to hear of it", async || shuns().then_some(())).await;
    }
    site.shelve(&[1, 2], "old");
    site.restore(&[1], "backup", &[]).await;
    site.serving(&[1]).await;
}
