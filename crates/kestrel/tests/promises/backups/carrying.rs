//! A restore carries over all that any source knows, or lists it, before money may leave again.

use super::money::{PAID, movement};
use super::*;

impl Site {
    /// Lets a venue of earlier rules have the newest.
    pub(super) async fn upgrade(&mut self) {
        self.kill(&ALL);
        self.venue.cluster.allow_newest_rules();
        self.start(&ALL);
        self.serving(&ALL).await;
        until("the activation", async || {
            self.command("cluster activate --accept-changes").await.ok()
        })
        .await;
        self.next_boundary(1).await;
    }

    /// Stops the venue and restores every voter with its old folder. Gives what the first is told.
    pub(super) async fn restore_knowing_all(&mut self, name: &str, shelf: &str) -> String {
        self.next_boundary(1).await;
        self.shelve(&ALL, shelf);
        let restore = async |id| {
            let old = self.path(&format!("{shelf}-{id}"));
            self.restore_to(id, &self.data(id), name, &["--abandoned", text(&old)]).await.unwrap()
        };
        let said = futures_util::future::join_all(ALL.map(restore)).await.remove(0);
        self.start(&ALL);
        self.serving(&ALL).await;
        said
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_needs_no_flag_after_a_restore_that_knows_all() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    assert!(site.is_let_in(&site.keys[0], movement(Funds::Withdraw(PAID), "first")).await);
    site.restore_knowing_all("backup", "old").await;
    let second = movement(Funds::Withdraw(PAID), "second");
    let held = Event::Rejected { client_id: None, reason: Reject::WithdrawalsHeld };
    assert_eq!(site.attempt(&site.keys[0], second.clone()).await, Some(held));
    site.admin(&["withdrawals", "release"]).await.unwrap();
    assert_eq!(site.attempt(&site.keys[0], second).await, Some(Event::Done));
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID - PAID);
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_log_the_abandoned_deposits() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.admin(&["deposit", "1", "500", "--reference", "wire"]).await.unwrap();
    site.restore_knowing_all("backup", "old").await;
    let is_logged =
        async || site.venue.log_of(NodeId(1)).contains("wire, is abandoned").then_some(());
    until("the deposit to be logged", is_logged).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_release_needs_every_replica_to_have_offered_all_that_it_knows() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    assert!(site.is_let_in(&site.keys[0], Op::Withdraw(PAID.into())).await);
    let unknown = KeyFile::generate(AccountId(3));
    let open = admin(Admin::OpenAccount { owners: vec![unknown.public()], deposit: RICH });
    site.venue.operator.run(vec![open]).await;
    assert!(site.is_let_in(&unknown, movement(Funds::Withdraw(PAID), "lost")).await);
    site.await_records(5).await;
    site.shelve(&ALL, "old");
    site.lose_records_of(&[1, 2, 3, 4]);
    site.restore_without(&[1, 2, 3, 4], ("backup", &[]), Some("5")).await;
    site.serving(&[1, 2, 3, 4]).await;

    site.start(&[5]);
    let said = site.admin(&["withdrawals", "release"]).await.unwrap_err();
    assert_says(&said, "to account 3, with no reference, which is abandoned");
    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID);
    assert_says(said, "1000 from account 3, with reference lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_turns_up_after_the_release_raises_an_alarm_for_what_is_left() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.admin(&["deposit", "1", "500", "--reference", "wire"]).await.unwrap();
    site.next_boundary(5).await;
    site.shelve(&ALL, "old");
    site.lose_records();
    site.restore_without(&[1, 2, 3, 4], ("backup", &[]), Some("5")).await;
    site.serving(&[1, 2, 3, 4]).await;
    site.admin(&["withdrawals", "release", "--accept-unknown", "--without=5"]).await.unwrap();

    let old = site.path("old-5");
    site.start_with(&[5], &["--abandoned", text(&old)]);
    let names_it =
        |it: &node_wire::ReplicaStatus| format!("{:?}", it.alarms).contains("reference wire");
    site.venue.status_when(NodeId(5), "an alarm", names_it).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sum_that_reopens_a_lost_account_allows_for_all_that_it_has_moved() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.restore_knowing_all("backup", "old").await;
    site.kill(&[5]);
    site.serving(&[1, 2, 3, 4]).await;
    // A gateway may show it for a moment more.
    let line = ["withdrawals", "release", "--accept-unknown", "--at-most=6"];
    let names_it = async || site.admin(&line).await.unwrap_err().find("5 does not answer");
    until("the release to name it", names_it).await;
    site.admin(&["withdrawals", "release", "--without=5"]).await.unwrap();
    let new = KeyFile::generate(Generation(1).account(3));
    let open = Funds::OpenAccount { owners: vec![new.public()], deposit: Atoms(9 * PAID.0) };
    let pay = |to, times: i128| Funds::Transfer { to, amount: Atoms(times * PAID.0) };
    for (key, op) in [
        (&site.operator(), movement(open, "wire")),
        (&new, movement(Funds::Withdraw(PAID), "out")),
        (&new, movement(pay(AccountId(1), 4), "bill")),
        (&site.keys[1], movement(pay(new.account, 2), "gift")),
    ] {
        assert!(site.is_let_in(key, op).await);
    }
    let said = site.restore_knowing_all("backup", "first").await;
    assert_says(&said, "open it again with 6000");
    assert_says(&said, "deposit 4000 to account 1");
}

async fn an_earlier_releases_backup_ends_under_the_newest_rules(rules: u32) {
    let mut site = Site::under(rules).await;
    site.back_up_running(1, "backup").await;
    site.upgrade().await;
    let rent = Funds::Transfer { to: AccountId(2), amount: PAID };
    for op in [movement(Funds::Withdraw(PAID), "payout"), movement(rent, "rent")] {
        assert!(site.is_let_in(&site.keys[0], op).await);
    }
    site.admin(&["account", "2", "frozen"]).await.unwrap();

    assert_says(site.restore_knowing_all("backup", "old").await, "activates rules");
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID - PAID);
    assert_says(site.admin(&["account", "2"]).await.unwrap(), "frozen");
    assert!(!site.command("records custody").await.unwrap().contains("payout"));

    let (old, other) = (site.path("old-1"), site.path("other"));
    let flags = ["--keep-rules", "--abandoned", text(&old)];
    let said = site.restore_to(1, &other, "backup", &flags).await.unwrap_err();
    assert_says(&said, "--keep-rules needs at least rules 7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_rules_4_ends_under_the_newest() {
    an_earlier_releases_backup_ends_under_the_newest_rules(4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_rules_3_ends_under_the_newest() {
    an_earlier_releases_backup_ends_under_the_newest_rules(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_refuses_a_hole_in_the_later_records() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    for account in ["1", "2"] {
        site.admin(&["account", account, "frozen"]).await.unwrap();
        site.await_records(1).await;
    }
    site.shelve(&ALL, "old");
    let mut paths = vec![site.venue.cluster.records_dir(NodeId(1))];
    while let Some(at) = paths.iter().position(|it| it.is_dir()) {
        let within = std::fs::read_dir(paths.remove(at)).unwrap();
        paths.extend(within.map(|it| it.unwrap().path()));
    }
    let is_of_blocks = |it: &str| it.starts_with('0') && it.ends_with(".parquet");
    paths.retain(|it| is_of_blocks(it.file_name().unwrap().to_str().unwrap()));
    paths.sort();
    std::fs::remove_file(&paths[paths.len() - 2]).unwrap();
    let refusal = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap_err();
    assert_says(refusal, "lack the blocks from");
    let (old, store) = (site.path("old-1"), site.venue.cluster.records_dir(NodeId(1)));
    let copy = site.path("records");
    crate::disks::copy_folder(&store, &copy);
    let flags = ["--abandoned", text(&old), "--records", text(&copy)];
    site.restore_to(1, &site.path("whole"), "backup", &flags).await.unwrap();

    // A latecomer's word on the hole counts.
    site.store(1).remove_folder("_recent-1").unwrap();
    site.lose_records_of(&[2, 3, 4, 5]);
    site.restore_without(&[1, 2, 3, 4], ("backup", &["--partial"]), Some("5")).await;
    site.start_with(&[5], &["--abandoned", text(&old)]);
    site.serving(&ALL).await;
    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    assert_says(site.admin(&["account", "1"]).await.unwrap(), "frozen");
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_begin_although_their_findings_fill_every_buffer_between_them() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let (owner, amount) = (site.user(&site.keys[0]).await.client, Atoms(10_000_000));
    for request in 0..160 {
        let name = |it| format!("{request:064}{it:064}");
        let ops = (0..400).map(|it| movement(Funds::Withdraw(amount), &name(it)));
        insist(&owner, ops.collect()).await.unwrap();
    }
    drop(owner);
    site.restore_knowing_all("backup", "old").await;
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - Atoms(64_000 * amount.0));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_folder_of_too_early_a_restore_tells_a_later_one_of_its_restrictions() {
    let mut site = Site::open().await;
    site.back_up_running(1, "early").await;
    site.back_up_running(1, "late").await;
    site.restore_knowing_all("early", "old").await;
    site.admin(&["account", "2", "frozen"]).await.unwrap();
    site.restore_knowing_all("late", "first").await;
    assert_says(site.admin(&["account", "2"]).await.unwrap(), "frozen");
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_backup_nor_a_damaged_folder_shows_how_the_venue_ended() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.back_up_running(4, "later").await;
    // A start begins a new segment of the log. No checkpoint may make up for the damage to it.
    site.start_with(&[3], &["--checkpoint-every=100"]);
    for id in [3, 3, 1, 2] {
        site.next_boundary(id).await;
    }
    site.shelve(&ALL, "old");
    site.lose_records();
    // Its head. Its middle may be unused, and a peer's checkpoint covers its first batch if the start was slow.
    let segment = whole::files(&site.path("old-3/log")).pop().unwrap();
    let mut bytes = std::fs::read(&segment).unwrap();
    bytes[24] ^= 1;
    std::fs::write(segment, bytes).unwrap();
    let folders = ["old-1", "old-2", "old-3", "later"].map(|it| site.path(it));
    let flags = Vec::from_iter(folders.iter().flat_map(|it| ["--abandoned", text(it)]));
    site.restore(&[1], "backup", &flags).await;
    site.restore(&[2, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;
    let refusal = site.admin(&["withdrawals", "release"]).await.unwrap_err();
    assert_says(refusal, "does not know what happened after");
}
