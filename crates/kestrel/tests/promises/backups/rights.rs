//! A restore gives no right back, and no market's number to another.

use super::*;
use kestrel_http::Wallet;
use serde_json::json;

fn list(name: &str) -> Op {
    let terms = MarketTerms::default();
    let spec = MarketSpec { name: name.into(), tick_value: 1, lot_decimals: 0, terms };
    admin(Admin::ListMarket { spec, mark: Ticks(100) })
}

impl Site {
    pub(super) async fn under(rules: u32) -> Self {
        Self::with(kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel")).under(rules)).await
    }

    pub(super) fn operator(&self) -> KeyFile {
        KeyFile::load(&self.venue.cluster.config().operator_key()).unwrap()
    }

    async fn viewers(&self) -> Reply {
        let owner = self.current_client(&self.keys[0]).await;
        until("a reply", async || owner.query(Query::Viewers(AccountId(1))).await.ok()).await.1
    }

    /// Backs up with a viewer. Then removes that, halts the market, lists another and revokes a key.
    async fn back_up_and_take_rights_away(&mut self) {
        let view = |sees| Op::SetViewer { viewer: AccountId(2), sees };
        assert!(self.is_let_in(&self.keys[0], view(true)).await);
        self.back_up_running(1, "backup").await;
        assert!(self.is_let_in(&self.keys[0], view(false)).await);
        let halt = admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted });
        self.venue.operator.run(vec![halt, list("ETH")]).await;
        self.replace_key(&self.keys[1], Role::Owner).await;
    }

    pub(super) async fn await_a_restored_historys_records(&self) {
        let store = self.venue.cluster.records_dir(NodeId(1));
        let store = store.join(hex::encode(self.venue.cluster.config().id));
        let has_recorded = |folder: PathBuf| {
            !folder.ends_with("history-0") && folder.is_dir() && amends::has_tables(&folder)
        };
        let folders = || store.read_dir().unwrap().map(|it| it.unwrap().path());
        until("the amends' records", async || folders().any(has_recorded).then_some(())).await;
    }

    async fn await_a_latecomers_records(&self) {
        let is_gone = async || (self.viewers().await == Reply::Accounts(Vec::new())).then_some(());
        until("the latecomer's records to count", is_gone).await;
    }

    async fn assert_rights_are_gone(&self) {
        assert_eq!(self.viewers().await, Reply::Accounts(Vec::new()));
        assert!(!self.is_let_in(&self.keys[1], Op::Withdraw(Atoms(1).into())).await);
        let listed = self.attempt(&self.operator(), list("SOL")).await;
        assert!(matches!(listed, Some(Event::MarketListed(MarketId(2..)))), "{listed:?}");
        let markets = self.guest().await.markets().await.unwrap();
        let statuses = Vec::from_iter(markets.iter().map(|it| it.status));
        assert_eq!(statuses[..2], [MarketStatus::Halted, MarketStatus::Settled]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_folder_takes_rights_away_too() {
    let mut site = Site::open().await;
    site.back_up_and_take_rights_away().await;
    site.next_boundary(5).await;
    site.shelve(&ALL, "old");
    site.lose_records();
    site.restore_without(&[1, 2, 3, 4], ("backup", &[]), Some("5")).await;
    site.start_with(&[5], &["--abandoned", text(&site.path("old-5"))]);
    site.serving(&ALL).await;
    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    site.assert_rights_are_gone().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rights_that_the_records_know_as_taken_away_stay_so_and_a_markets_number_stays_taken() {
    let mut site = Site::open().await;
    site.back_up_and_take_rights_away().await;
    site.await_records(2).await;
    site.shelve(&ALL, "old");
    let said = site.restore_to(2, &site.data(2), "backup", &[]).await.unwrap();
    assert_says(&said, "viewer 2 of account 1 was removed later");
    assert_says(&said, "market 0 was halted later");
    site.start(&[2]);
    site.restore(&[1, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;
    site.assert_rights_are_gone().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn they_are_taken_away_after_a_backup_of_rules_3() {
    let mut site = Site::under(3).await;
    site.back_up_and_take_rights_away().await;
    site.await_records(2).await;
    site.shelve(&ALL, "old");
    let refusal = site.restore_to(2, &site.data(2), "backup", &[]).await.unwrap_err();
    assert_says(refusal, "it has viewers");
    let old = site.path("old-2");
    let said = site.restore_to(2, &site.data(2), "backup", &["--abandoned", text(&old)]).await;
    assert_says(said.unwrap(), "under which no venue serves");
    site.start(&[2]);
    site.restore(&[1, 3, 4, 5], "backup", &["--partial"]).await;
    site.serving(&ALL).await;
    site.assert_rights_are_gone().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_3_only_a_folder_of_the_latest_history_vouches_for_viewers() {
    let mut site = Site::under(3).await;
    let view = |sees| Op::SetViewer { viewer: AccountId(2), sees };
    assert!(site.is_let_in(&site.keys[0], view(true)).await);
    site.back_up_running(1, "backup").await;
    // The first history gets further than the second will, unless the machine is slow.
    for _ in 0..20 {
        site.next_boundary(1).await;
    }
    site.shelve(&ALL, "old");
    let [old, new] = ["old-1", "new-1"].map(|it| site.path(it));
    site.restore(&ALL, "backup", &["--partial"]).await;
    site.serving(&ALL).await;
    assert!(site.is_let_in(&site.keys[0], view(false)).await);
    site.await_a_restored_historys_records().await;
    site.await_records(1).await;
    site.shelve(&ALL, "new");

    let refusal = site.restore_to(1, &site.data(1), "backup", &["--abandoned", text(&old)]).await;
    assert_says(refusal.unwrap_err(), "it has viewers");
    let said = site.restore_to(1, &site.data(1), "backup", &["--abandoned", text(&new)]).await;
    assert_says(said.unwrap(), "viewer 2 of account 1 was removed");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_records_of_a_replica_that_joins_later_count_too() {
    let mut site = Site::open().await;
    site.back_up_and_take_rights_away().await;
    site.await_records(5).await;
    site.shelve(&ALL, "old");
    for id in [1, 2, 3, 4] {
        std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id))).unwrap();
    }
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    site.serving(&[1, 2, 3]).await;
    assert_eq!(site.viewers().await, Reply::Accounts(vec![AccountId(2)]));
    site.start(&[5]);
    site.await_a_latecomers_records().await;
    site.assert_rights_are_gone().await;
}

/// Three voters without records are restored twice, the second time from this backup.
async fn a_latecomer_to_two_restores_revokes_a_key(second: &str) {
    let (mut site, founders) = (Site::open().await, [1, 2, 3]);
    site.back_up_and_take_rights_away().await;
    site.await_records(5).await;
    site.shelve(&ALL, "old");
    for id in founders {
        std::fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(id))).unwrap();
    }
    site.restore_without(&founders, ("backup", &[]), Some("4,5")).await;
    site.serving(&founders).await;
    site.back_up_running(1, "restored").await;
    let withdraw = || Op::Withdraw(Atoms(1).into());
    assert!(site.is_let_in(&site.keys[1], withdraw()).await);
    site.await_records(1).await;
    site.shelve(&founders, "first");
    site.restore_without(&founders, (second, &[]), Some("4,5")).await;
    site.serving(&founders).await;
    site.start(&[5]);
    site.await_a_latecomers_records().await;
    site.assert_rights_are_gone().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_latecomers_records_count_after_two_restores_of_one_backup() {
    a_latecomer_to_two_restores_revokes_a_key("backup").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_latecomers_records_count_after_a_restore_of_a_restored_history() {
    a_latecomer_to_two_restores_revokes_a_key("restored").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_fails_if_it_cannot_read_the_records_that_came_later() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&[2], "old");
    let (store, venue) =
        (site.venue.cluster.records_dir(NodeId(2)), site.venue.cluster.config().id);
    let note = store.join(hex::encode(venue)).join("_moved_to");
    std::fs::write(note, text(&site.path("not-mounted"))).unwrap();
    let refusal = site.restore_to(2, &site.data(2), "backup", &[]).await.unwrap_err();
    assert_says(refusal, "may tell of revoked keys");
    site.restore_to(2, &site.data(2), "backup", &["--partial"]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_from_a_fast_clock_that_moved_no_money_is_in_the_records() {
    let mut site = Site::open().await;
    let wallet = Wallet::generate();
    site.grant(&wallet, 1).await;
    site.back_up_running(1, "backup").await;
    let nonce = now().0 + 3_600_000;
    let body = wallet.sign(json!({"type": "noop"}), nonce);
    assert_eq!(site.post(0, "exchange", &body).await.unwrap().1["status"], "ok");
    site.await_records(2).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.kill(&[3]);
    // Gateways refuse it only while it lies ahead. The key's floor must outlast that.
    let log = run(&["log", text(&site.data(3))]).await.unwrap();
    assert_says(log, &format!(r#""sessions":[[2,1,{}]]"#, nonce / 10_000 * 10_000 + 9_999));
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_3_a_request_from_before_the_restore_does_not_run_again() {
    let mut site = Site::under(3).await;
    site.back_up_running(1, "backup").await;
    let (owner, ops) = (site.user(&site.keys[0]).await, vec![Op::Withdraw(Atoms(1).into())]);
    assert_eq!(owner.client.request(ops.clone()).await.unwrap().update.events[0], Event::Done);
    let (session, counted) = (owner.client.first_session(), SessionId(7));
    let first = owner.client.resend(counted, &ops, None).wait().await;
    assert_eq!(first.unwrap().update.events[0], Event::Done);
    drop(owner);
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &["--accept-unknown"]).await;
    site.serving(&ALL).await;
    for session in [session, counted] {
        let again = site.user(&site.keys[0]).await.client.resend(session, &ops, None).wait().await;
        assert_eq!(
            again,
            Err(kestrel_client::ClientError::Refused(client_wire::Refusal::Superseded))
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_an_older_folder_nor_an_earlier_backups_history_takes_away_what_it_never_had() {
    let mut site = Site::open().await;
    site.back_up_running(1, "early").await;
    site.next_boundary(5).await;
    site.shelve(&[5], "older");
    let view = Op::SetViewer { viewer: AccountId(2), sees: true };
    assert!(site.is_let_in(&site.keys[0], view).await);
    site.venue.operator.run(vec![list("ETH")]).await;
    site.back_up_running(1, "late").await;
    site.await_records(1).await;
    site.shelve(&[1, 2, 3, 4], "old");
    site.restore(&ALL, "early", &[]).await;
    site.serving(&ALL).await;
    site.await_a_restored_historys_records().await;
    site.shelve(&ALL, "sibling");

    let [older, sibling] = ["older-5", "sibling-4"].map(|name| site.path(name));
    site.restore(&[5], "late", &["--abandoned", text(&older)]).await;
    site.restore(&[4], "late", &["--abandoned", text(&sibling)]).await;
    site.restore(&[1, 2, 3], "late", &[]).await;
    site.serving(&ALL).await;
    assert_eq!(site.viewers().await, Reply::Accounts(vec![AccountId(2)]));
    let markets = site.guest().await.markets().await.unwrap();
    let listed = markets.iter().filter(|it| !it.spec.name.starts_with(Amends::PLACEHOLDER));
    assert_eq!(Vec::from_iter(listed.map(|it| it.status)), [MarketStatus::Open; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_viewer_that_the_abandoned_folder_has_again_stays_though_the_records_end_without_it() {
    let mut site = Site::open().await;
    site.back_up_and_take_rights_away().await;
    site.await_records(2).await;
    let view = Op::SetViewer { viewer: AccountId(2), sees: true };
    assert!(site.is_let_in(&site.keys[0], view).await);
    site.next_boundary(2).await;
    site.shelve(&ALL, "old");
    let old = site.path("old-2");
    site.restore(&[2], "backup", &["--abandoned", text(&old)]).await;
    site.restore(&[1, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;
    assert_eq!(site.viewers().await, Reply::Accounts(vec![AccountId(2)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_whose_number_an_earlier_restore_used_up_works_after_a_later_backups() {
    let mut site = Site::under(3).await;
    site.back_up_running(1, "early").await;
    let bot = KeyFile::generate(AccountId(1));
    let add = Op::AddKey(KeyGrant { key: bot.public(), role: Role::Owner }.into());
    site.user(&site.keys[0]).await.run(vec![add]).await;
    site.back_up_running(1, "late").await;
    site.await_records(1).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "early", &["--accept-unknown"]).await;
    site.serving(&ALL).await;
    site.await_a_restored_historys_records().await;
    site.shelve(&ALL, "sibling");
    site.restore(&ALL, "late", &["--accept-unknown"]).await;
    site.serving(&ALL).await;
    assert!(site.is_let_in(&bot, Op::Withdraw(Atoms(1).into())).await);
}

/// The old leader closes blocks that reach nobody, and the halt gets the number of one of them.
#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_leaders_folder_undoes_no_halt_that_its_successor_recorded() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let leader = site.venue.cluster.leader().await.unwrap().0;
    let others = Vec::from_iter(ALL.into_iter().filter(|id| *id != leader));
    site.shelve(&[leader], "old");
    let halt = admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted });
    let operator = &site.venue.operator.client;
    until("a halt", async || operator.request(vec![halt.clone()]).await.ok()).await;
    let after_the_halt = site.next_boundary(others[0]).await.block();
    site.await_records(others[0]).await;
    site.shelve(&others, "old");

    let old = site.path(&format!("old-{leader}"));
    numbers::log_alone((&old, leader), &[], after_the_halt);
    site.restore(&[others[0]], "backup", &["--abandoned", text(&old)]).await;
    site.restore(&[&others[1..], &[leader]].concat(), "backup", &[]).await;
    site.serving(&ALL).await;
    assert_eq!(site.guest().await.markets().await.unwrap()[0].status, MarketStatus::Halted);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_folder_of_a_voter_that_was_promoted_after_the_backup_takes_rights_away_too() {
    let mut site = Site::with_observers(1).await;
    site.command("cluster add-observer 6").await.unwrap();
    site.serving(&[6]).await;
    site.back_up_and_take_rights_away().await;
    until("the promotion", async || site.command("cluster promote 6").await.ok()).await;
    site.next_boundary(6).await;
    let members = [1, 2, 3, 4, 5, 6];
    site.shelve(&members, "old");
    site.lose_records_of(&members);
    let old = site.path("old-6");
    let said = site.restore_to(6, &site.data(6), "backup", &["--abandoned", text(&old)]).await;
    site.shelve(&[6], "unused");
    site.restore(&ALL, "backup", &[]).await;
    site.start(&[6]);
    site.serving(&members).await;
    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    site.assert_rights_are_gone().await;
    assert_says(said.unwrap(), "replica 6 was no voter in this backup");
}
