//! Money that has left the venue does not come back with a restore, and no limit is loosened by one.

use super::*;

pub(super) const PAID: Atoms = Atoms(1_000_000_000);

pub(super) fn movement(funds: Funds, reference: &str) -> Op {
    Op::Move(Movement { reference: reference.parse().unwrap(), funds }.into())
}

const GIFT: Atoms = Atoms(7);

/// To the first account.
fn gift() -> Op {
    movement(Funds::Transfer { to: AccountId(1), amount: GIFT }, "gift")
}

impl Site {
    pub(super) async fn admin(&self, words: &[&str]) -> Result<String, String> {
        let file = self.venue.cluster.config().path();
        run(&[&["admin"], words, &["--cluster", text(&file)]].concat()).await
    }

    pub(super) async fn collateral(&self, key: &KeyFile) -> Atoms {
        let client = self.current_client(key).await;
        let reply = until("a reply", async || client.query(Query::Account(key.account)).await.ok());
        let (_, Reply::Account(account)) = reply.await else { panic!() };
        account.collateral
    }

    /// After a backup, the first account withdraws under a reference and the second without one. The
    /// second also gets a deposit, and withdraws all that it then has.
    async fn pay_after_a_backup(&mut self) {
        self.back_up_running(1, "backup").await;
        assert!(self.is_let_in(&self.keys[0], movement(Funds::Withdraw(PAID), "payout-1")).await);
        let wire = Funds::Deposit { account: AccountId(2), amount: PAID };
        assert!(self.is_let_in(&self.operator(), movement(wire, "wire-1")).await);
        assert!(self.is_let_in(&self.keys[1], Op::Withdraw((RICH + PAID).into())).await);
    }

    pub(super) fn lose_records(&self) {
        self.lose_records_of(&ALL);
    }

    pub(super) fn lose_records_of(&self, ids: &[u64]) {
        for id in ids {
            _ = std::fs::remove_dir_all(self.venue.cluster.records_dir(NodeId(*id)));
        }
    }

    /// Waits until an account is down to this much, and no less.
    async fn await_collateral(&self, key: usize, due: Atoms) {
        let left = async || Some(self.collateral(&self.keys[key]).await).filter(|it| *it <= due);
        assert_eq!(until("a withdrawal to be taken again", left).await, due);
    }
}

/// Only one voter knows. The second restore has only what the first one's history tells.
async fn paid_withdrawals_stay_paid(from_records: bool) {
    let mut site = Site::open().await;
    site.pay_after_a_backup().await;
    match from_records {
        true => site.await_records(2).await,
        false => drop(site.next_boundary(2).await),
    }
    for shelf in ["old", "first"] {
        site.shelve(&ALL, shelf);
        let old = site.path(&format!("{shelf}-2"));
        let flags = if from_records { vec![] } else { vec!["--abandoned", text(&old)] };
        if !from_records {
            site.lose_records();
        }
        let said = site.restore_to(2, &site.data(2), "backup", &flags).await.unwrap();
        assert_says(
            &said,
            "withdrawal of 1000 from account 1, with reference payout-1, is taken again",
        );
        assert_says(&said, "1000 of it is owed");
        assert_says(&said, "deposit of 1000 to account 2, with reference wire-1, is abandoned");
        site.start(&[2]);
        site.restore(&[1, 3, 4, 5], "backup", &[]).await;
        site.serving(&ALL).await;

        assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID);
        let held = site.attempt(&site.keys[0], Op::Withdraw(Atoms(1).into())).await;
        assert_eq!(
            held,
            Some(Event::Rejected { client_id: None, reason: Reject::WithdrawalsHeld })
        );
        assert_says(site.admin(&["withdrawals"]).await.unwrap(), "account 2 still owes 1000");
        site.admin(&["deposit", "2", "1000", "--reference", "wire-1"]).await.unwrap();
        site.next_boundary(2).await;
        assert_eq!(site.collateral(&site.keys[1]).await, Atoms::ZERO);

        // One voter's folder does not show that the others stopped with it.
        let refusal = site.admin(&["withdrawals", "release"]).await.unwrap_err();
        assert_says(refusal, "does not know what happened after block");
        site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
        let again = site.attempt(&site.keys[0], movement(Funds::Withdraw(PAID), "payout-1")).await;
        assert_eq!((again, site.collateral(&site.keys[0]).await), (Some(Event::Done), RICH - PAID));
        let file = site.venue.cluster.config().path();
        let feed = run(&["records", "custody", "--cluster", text(&file)]).await.unwrap();
        assert!(feed.contains("wire-1") && !feed.contains("payout-1"), "{feed}");
        site.next_boundary(2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_that_the_records_know_as_paid_are_taken_again_once() {
    paid_withdrawals_stay_paid(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withdrawals_that_a_folder_knows_as_paid_are_taken_again_once() {
    paid_withdrawals_stay_paid(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_among_the_backups_last_entries_is_not_taken_twice() {
    // A checkpoint would vouch for the entries whose commit the folder is to forget.
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.replica_args.push("--checkpoint-every=100".into());
    let mut site = Site::with(options).await;
    let follower = 1 + u64::from(site.venue.cluster.leader().await.unwrap() == NodeId(1));
    let before = site.next_boundary(follower).await;
    assert!(site.is_let_in(&site.keys[0], Op::Withdraw(PAID.into())).await);
    site.venue
        .operator
        .run(vec![admin(Admin::Deposit { account: AccountId(2), amount: PAID })])
        .await;
    site.next_boundary(follower).await;
    site.kill(&[follower]);
    site.await_records(5).await;
    site.shelve(&ALL, "old");
    let old = site.path(&format!("old-{follower}"));
    numbers::forget_commits((&old, follower), before);
    site.back_up(&old, "backup", &[]).await.unwrap();
    let last = site.path("old-5");
    let flags = ["--abandoned", text(&last)];
    let said = site.restore_to(1, &site.data(1), "backup", &flags).await.unwrap();
    site.start(&[1]);
    site.restore(&[2, 3, 4, 5], "backup", &flags).await;
    site.serving(&ALL).await;
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID);
    let feed = until("the feed", async || site.command("records custody").await.ok()).await;
    assert!(!feed.contains("by -1000") && !said.contains("is abandoned"), "{feed}{said}");
    assert_says(said, "1000 from account 1, with no reference, is among the backup's last entries");
}

/// The first account's withdrawal is among the backup's last entries, so the new history runs it too.
#[tokio::test(flavor = "multi_thread")]
async fn a_latecomers_records_take_again_just_the_withdrawals_that_the_history_lacks() {
    let mut site = Site::open().await;
    let before = site.next_boundary(1).await;
    assert!(site.is_let_in(&site.keys[0], Op::Withdraw(PAID.into())).await);
    site.next_boundary(1).await;
    site.shelve(&[1], "old");
    site.serving(&[5]).await;
    for op in [Op::Withdraw(PAID.into()), movement(Funds::Withdraw(PAID), "payout-1"), gift()] {
        assert!(site.is_let_in(&site.keys[1], op).await);
    }
    site.await_records(5).await;
    site.shelve(&[2, 3, 4, 5], "old");
    numbers::forget_commits((&site.path("old-1"), 1), before);
    site.back_up(&site.path("old-1"), "backup", &[]).await.unwrap();
    site.lose_records_of(&[1, 2, 3]);
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    site.serving(&[1, 2, 3]).await;
    assert_eq!(site.collateral(&site.keys[1]).await, RICH);

    site.start(&[4, 5]);
    site.await_collateral(1, RICH - PAID - PAID - GIFT).await;
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID + GIFT);
}

/// Replica 4's folder knows of one withdrawal, and replica 5's also of a second and of a transfer. No records do.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_latecomers_folder_has_paid_is_taken_again_and_so_after_a_second_restore() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    for (key, stopping) in [(0, &[4][..]), (1, &[5, 1, 2, 3])] {
        assert!(site.is_let_in(&site.keys[key], movement(Funds::Withdraw(PAID), "payout")).await);
        assert!(key == 0 || site.is_let_in(&site.keys[key], gift()).await);
        site.next_boundary(stopping[0]).await;
        site.shelve(stopping, "old");
    }
    site.lose_records();
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    site.serving(&[1, 2, 3]).await;
    site.back_up_running(1, "unaware").await;
    site.admin(&["withdrawals", "release", "--accept-unknown", "--without=4,5"]).await.unwrap();

    site.bring_back(&[4], "old");
    site.assert_abandoned(&[4]).await;
    std::fs::remove_dir_all(site.data(4)).unwrap();
    site.start(&[4]);
    site.await_collateral(0, RICH - PAID).await;

    site.shelve(&[1, 2, 3, 4], "first");
    site.lose_records_of(&[1, 2, 3]);
    let older = site.path("old-5");
    site.restore_without(&[1], ("unaware", &["--abandoned", text(&older)]), Some("4,5")).await;
    site.restore_without(&[2, 3], ("unaware", &[]), Some("4,5")).await;
    site.serving(&[1, 2, 3]).await;
    site.await_collateral(1, RICH - PAID - GIFT).await;

    site.shelve(&[1, 2, 3], "second");
    site.lose_records_of(&[1, 2, 3]);
    site.restore_without(&[1, 2, 3], ("backup", &[]), Some("4,5")).await;
    site.serving(&[1, 2, 3]).await;
    site.start(&[4]);
    site.await_collateral(0, RICH - PAID).await;
    site.start_with(&[5], &["--abandoned", text(&older)]);
    site.await_collateral(1, RICH - PAID - GIFT).await;
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID + GIFT);
}

#[tokio::test(flavor = "multi_thread")]
async fn trusted_disks_take_again_what_only_the_lost_ones_had_paid() {
    let mut site = Site::open().await;
    site.next_boundary(5).await;
    site.kill(&[5]);
    assert!(site.is_let_in(&site.keys[0], movement(Funds::Withdraw(PAID), "payout-1")).await);
    site.await_records(1).await;
    site.shelve(&[1, 2, 3, 4], "lost");
    site.start_with(&ALL, &["--trust-disk"]);
    site.serving(&ALL).await;
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID);
    assert_says(site.admin(&["withdrawals", "release"]).await.unwrap_err(), "--accept-unknown");
}

/// The second account has a bid in the backup, which it cancels before it withdraws all.
async fn restored_orders_hold_back_nothing_that_was_paid(mut site: Site) {
    for key in &site.keys[..2] {
        assert!(site.is_let_in(key, place(1, Side::Buy, MARK, 100)).await);
    }
    site.back_up_running(1, "backup").await;
    assert!(site.is_let_in(&site.keys[0], Op::Withdraw(PAID.into())).await);
    assert!(site.is_let_in(&site.keys[1], Op::CancelAll { market: None }).await);
    assert!(site.is_let_in(&site.keys[1], Op::Withdraw(RICH.into())).await);
    site.next_boundary(2).await;
    site.shelve(&ALL, "old");
    let old = site.path("old-2");
    let flags = ["--abandoned", text(&old)];
    let said = site.restore_to(2, &site.data(2), "backup", &flags).await.unwrap();
    site.start(&[2]);
    site.restore(&[1, 3, 4, 5], "backup", &flags).await;
    site.serving(&ALL).await;
    let mut left = Vec::new();
    for key in &site.keys[..2] {
        let collateral = site.collateral(key).await;
        let account = site.user(key).await.client.account(key.account).await.unwrap();
        left.push((collateral, account.positions.iter().any(|it| it.bid_lots > Lots(0))));
    }
    assert_eq!(left, [(RICH - PAID, true), (Atoms::ZERO, false)]);
    assert!(!said.contains("owed") && !said.contains("CANNOT"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_orders_cannot_trade_on_money_that_was_paid_out() {
    restored_orders_hold_back_nothing_that_was_paid(Site::open().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_orders_cannot_trade_on_money_that_was_paid_out_under_rules_4() {
    restored_orders_hold_back_nothing_that_was_paid(Site::under(4).await).await;
}

async fn tightened_limits_stay_tight(mut site: Site, from_records: bool) {
    site.back_up_running(1, "backup").await;
    let terms =
        ["terms", "0", "--leverage-max", "5", "--maintenance", "0.1", "--taker-fee", "0.001"];
    for words in [&terms[..], &["cap", "0", "7000"], &["guards", "--band", "0.05", "--jump", "0.5"]]
    {
        site.admin(words).await.unwrap();
    }
    site.await_records(2).await;
    site.shelve(&ALL, "old");
    let old = site.path("old-2");
    let flags = if from_records { vec![] } else { vec!["--abandoned", text(&old)] };
    if !from_records {
        site.lose_records();
    }
    let said = site.restore_to(2, &site.data(2), "backup", &flags).await.unwrap();
    assert_says(&said, "market 0: leverage_max went from 20 to 5 later, and stays so");
    assert_says(&said, "market 0: maintenance went from 30000 to 100000 later, and goes back");
    site.start(&[2]);
    site.restore(&[1, 3, 4, 5], "backup", &["--accept-unknown"]).await;
    site.serving(&ALL).await;

    let guest = site.guest().await;
    let terms = guest.markets().await.unwrap()[0].spec.terms;
    assert_eq!((terms.leverage_max, terms.maintenance), (5, Ppm(30_000)));
    let (_, Reply::Fund(fund)) = guest.query(Query::Fund).await.unwrap() else { panic!() };
    assert_eq!(fund.position_caps[0], Some(Atoms(7_000_000_000)));
    let (_, Reply::Marks(marks)) = guest.query(Query::Marks).await.unwrap() else { panic!() };
    assert_eq!((marks.guards.band, marks.guards.jump), (Ppm(50_000), Guards::default().jump));
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_that_the_records_know_as_tightened_stay_so() {
    tightened_limits_stay_tight(Site::open().await, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn under_rules_4_limits_that_a_folder_knows_as_tightened_stay_so() {
    tightened_limits_stay_tight(Site::under(4).await, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_folder_of_a_restore_that_knew_too_little_spares_a_second_one_no_consent() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&ALL, "lost");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.next_boundary(1).await;
    site.shelve(&ALL, "first");
    let old = site.path("first-1");
    let said = site.restore_to(1, &site.data(1), "backup", &["--abandoned", text(&old)]).await;
    assert_says(said.unwrap(), "nothing here tells of the blocks after");
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_reversals_transfers_and_a_freeze_stand_after_a_restore() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let admin = async |site: &Site, line: &str| site.admin(&Vec::from_iter(line.split(' '))).await;
    for line in ["withdrawals two-step on", "deposit 1 77 --reference wrong", "reverse wrong"] {
        admin(&site, line).await.unwrap();
    }
    let request = Funds::RequestWithdrawal { amount: PAID, destination: "DE02".parse().unwrap() };
    let transfer = Funds::Transfer { to: AccountId(2), amount: PAID };
    let own =
        [movement(request.clone(), "paid"), movement(request, "open"), movement(transfer, "gift")];
    for op in own.clone() {
        assert!(site.is_let_in(&site.keys[0], op).await);
    }
    for line in ["withdrawals confirm 1 paid --reference sepa-1", "account 2 frozen"] {
        admin(&site, line).await.unwrap();
    }
    site.next_boundary(2).await;
    site.shelve(&ALL, "old");
    let old = site.path("old-2");
    let said =
        site.restore_to(2, &site.data(2), "backup", &["--abandoned", text(&old)]).await.unwrap();
    assert_says(
        &said,
        "confirmation of request paid of account 1 for 1000, with reference sepa-1, stands",
    );
    assert!(!said.contains("send it again"), "{said}");
    site.start(&[2]);
    site.restore(&[1, 3, 4, 5], "backup", &[]).await;
    site.serving(&ALL).await;

    assert_says(admin(&site, "withdrawals release").await.unwrap_err(), "--accept-unknown");
    admin(&site, "withdrawals release --accept-unknown").await.unwrap();
    assert_says(admin(&site, "deposit 1 77 --reference wrong").await.unwrap(), "a repeat");
    assert_says(admin(&site, "withdrawals void 1 paid").await.unwrap_err(), "no pending");
    assert_says(admin(&site, "account 2").await.unwrap(), "frozen");
    admin(&site, "withdrawals void 1 open").await.unwrap();
    assert_eq!(site.collateral(&site.keys[1]).await, RICH + PAID);
    for op in own {
        assert!(site.is_let_in(&site.keys[0], op).await);
    }
    assert_eq!(site.collateral(&site.keys[0]).await, RICH - PAID - PAID);
    let file = site.venue.cluster.config().path();
    let feed = run(&["records", "custody", "--cluster", text(&file)]).await.unwrap();
    assert!(!feed.contains("is pending"), "{feed}");
}
