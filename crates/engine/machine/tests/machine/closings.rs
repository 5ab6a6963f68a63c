//! An account is wound down within its slippage, paid out through custody, and left without keys.

use crate::custody::{
    findings_in_folder, findings_since, restored_after, restored_knowing, two_steps,
};
use crate::latecomers::tell_late;
use crate::operators::*;
use crate::safeguards::*;
use crate::venue::*;
use kestrel_examples::probe::{self, abi::fund};
use kestrel_types::{ClosingStage::*, *};

const DESK: AccountId = AccountId(3);

fn close(account: AccountId) -> Op {
    close_to(account, "iban")
}

fn close_to(account: AccountId, destination: &str) -> Op {
    let (destination, slippage) = (destination.parse().unwrap(), Ppm(10_000));
    admin(Admin::CloseAccount(ClosingTerms { account, destination, slippage }))
}

fn set(status: AccountStatus) -> Op {
    admin(Admin::SetAccountStatus { account: ALICE, status })
}

impl Office {
    /// Alice is long 10 and has a bid, and her desk is short 4. Bob is the other side.
    fn closing() -> Self {
        let mut office = Self(Venue::new(2));
        let funding =
            under("in", Funds::SubAccountTransfer { sub_account: DESK, amount: Atoms(9_000_000) });
        office.0.send(ALICE, [Op::OpenSubAccount("desk".into()), funding]);
        office.0.pass(1);
        office.0.send(BOB, [limit(1, Side::Sell, MARK + 1, 10), limit(2, Side::Buy, MARK, 4)]);
        office.0.send(ALICE, [immediate(Side::Buy, MARK + 1, 10), limit(1, Side::Buy, 900, 500)]);
        office.0.send(DESK, [add(50, Role::Trader), immediate(Side::Sell, MARK, 4)]);
        office.expect(FOUNDER, close(ALICE), "NotTwoStep");
        office.expect(FOUNDER, admin(Admin::SetTwoStepWithdrawals { on: true }), "Done");
        office.expect(FOUNDER, close(DESK), "NotPermitted");
        office.expect(FOUNDER, close(ALICE), "Done");
        office
    }

    /// Gives Alice's request, once her positions are closed.
    fn wind_down(&mut self) -> RequestedWithdrawal {
        self.0.send(BOB, [limit(7, Side::Buy, 990, 500), limit(8, Side::Sell, 1_010, 500)]);
        self.0.pass(20);
        assert_eq!(self.stage(), Some(Paying));
        let pending = self.0.ask(Query::PendingWithdrawals { account: None, after: None });
        let Reply::WithdrawalRequests(mut all) = pending else { unreachable!() };
        assert_eq!((all.len(), all[0].destination.as_str()), (1, "iban"));
        all.remove(0).withdrawal
    }

    fn stage(&mut self) -> Option<ClosingStage> {
        let Reply::Closing(info) = self.0.ask(Query::Closing(ALICE)) else { unreachable!() };
        info.closing.map(|it| it.stage)
    }

    fn lots(&mut self) -> [i64; 2] {
        [ALICE, DESK].map(|it| self.0.account(it).positions.iter().map(|it| it.lots.0).sum())
    }
}

#[test]
fn a_family_is_wound_down_within_the_slippage_and_paid_to_the_atom() {
    let mut office = Office::closing();
    office.0.send(
        BOB,
        [
            limit(3, Side::Buy, 995, 3),
            limit(4, Side::Buy, 989, 500),
            limit(5, Side::Sell, 1_011, 500),
        ],
    );
    office.0.pass(30);
    assert_eq!((office.lots(), office.stage()), ([7, -4], Some(WindingDown)));
    office.0.machine = office.back_up();
    let request = office.wind_down();
    let Reply::Venue(venue) = office.0.ask(Query::Venue) else { unreachable!() };
    assert_eq!(
        request.amount + office.0.account(BOB).equity + venue.fees + venue.insurance,
        FUNDS + FUNDS
    );

    office.expect(FOUNDER, set(AccountStatus::Frozen), "Done");
    office.expect(
        FOUNDER,
        under("a", Funds::ConfirmWithdrawal(request.clone())),
        "AccountRestricted",
    );
    office.expect(FOUNDER, set(AccountStatus::ReduceOnly), "Done");
    office.expect(FOUNDER, under("a", Funds::ConfirmWithdrawal(request)), "Done");
    office.0.pass(10);
    assert_eq!(office.stage(), Some(Closed));
    for account in [ALICE, DESK] {
        assert_eq!(office.0.ask(Query::Keys(account)), Reply::Keys(Vec::new()));
        assert_eq!(office.0.account(account).total_equity(), Atoms::ZERO);
        office.expect(
            FOUNDER,
            admin(Admin::Deposit { account, amount: Atoms(1) }),
            "AccountClosed",
        );
        let token = Admin::GrantReader { account: ALICE, key: key(76) };
        office.expect(FOUNDER, admin(token), "AccountClosed");
        let gift = under("gift", Funds::Transfer { to: account, amount: Atoms(1) });
        assert_eq!(rejection(&office.0.send(BOB, [gift])), Some(Reject::AccountClosed));
    }
    office.expect(FOUNDER, set(AccountStatus::Active), "Done");
    office.expect(FOUNDER, admin(Admin::GrantOwner { account: ALICE, key: key(77) }), "Done");
}

#[test]
fn it_says_why_it_is_stuck_and_goes_on_by_itself() {
    let mut office = Office::closing();
    let market = |status| admin(Admin::SetStatus { market: MARKET, status });
    office.expect(FOUNDER, market(MarketStatus::Halted), "Done");
    office.0.pass(30);
    assert_eq!(office.stage(), Some(Stuck(Reject::MarketNotOpen)));
    let told = office.0.feed.updates.iter().flat_map(|it| &it.1.events);
    assert_eq!(
        told.filter(|it| matches!(it, Event::Closing(_))).count(),
        4,
        "two stages, in two streams"
    );
    office.expect(FOUNDER, market(MarketStatus::Open), "Done");
    office.wind_down();
}

#[test]
fn a_void_stops_it_and_leaves_the_money_and_the_keys() {
    let mut office = Office::closing();
    let request = office.wind_down();
    office.expect(FOUNDER, under("a", Funds::VoidWithdrawal(request.clone())), "Done");
    office.0.pass(30);
    assert_eq!((office.stage(), office.0.account(ALICE).collateral), (None, request.amount));
    assert_ne!(office.0.ask(Query::Keys(ALICE)), Reply::Keys(Vec::new()));
}

#[test]
fn after_a_restore_a_second_closing_pays_nothing_twice() {
    let mut office = Office::closing();
    let backup = office.back_up();
    let request = office.wind_down();
    let mut findings = Findings::default();
    let funds =
        Funds::RequestWithdrawal { amount: request.amount, destination: "iban".parse().unwrap() };
    let Op::Move(paid) = under("a", Funds::ConfirmWithdrawal(request.clone())) else {
        unreachable!()
    };
    let steps = [(ALICE, Movement { reference: request.reference, funds }), (VENUE, *paid)];
    for (number, (sender, movement)) in (20..).zip(steps) {
        let at = (HistoryId::ORIGINAL, BlockId { number: BlockNumber(number), lane: Lane::Fast });
        findings.movements.insert(((at, UpdateSeq(number)), sender, movement));
    }
    office.restore(backup, None, &findings);
    office.0.pass(20);
    assert_eq!((office.lots(), office.stage()), ([10, -4], None));

    office.expect(FOUNDER, admin(Admin::HoldWithdrawals { held: false }), "Done");
    office.expect(FOUNDER, close(ALICE), "Done");
    // A debtor may lose no more than 0.1% against the mark, so it now gets better prices.
    let quotes = [limit(7, Side::Buy, 999, 500), limit(8, Side::Sell, 1_001, 500)];
    let mut quotes = office.0.request(BOB, KeyId(0), quotes);
    quotes.id.session = SessionId::at(HISTORY.time() + Millis(1), 0);
    office.0.run(&quotes);
    office.0.pass(40);
    assert_eq!((office.lots(), office.stage()), ([0, 0], Some(Paying)));
    let events = office.0.feed.updates.iter().flat_map(|it| &it.1.events);
    let lines = Vec::from_iter(events.filter(|it| kestrel_machine::is_custody_line(it)));
    let [Event::CustodyStep(rest)] = lines[..] else { panic!("{lines:?}") };
    let gain_before_fees = (10 + 4) * 9 * 100;
    assert!((rest.amount.0 - gain_before_fees).abs() < 10, "{rest:?}");
}

#[test]
fn it_needs_a_second_key_and_is_refused_for_what_only_the_owner_can_give_up() {
    let mut office = Office::guarded();
    office.expect(FOUNDER, admin(Admin::SetTwoStepWithdrawals { on: true }), "Done");
    office.0.queue(ALICE, probe::deploy(&[]));
    let program = office.0.settle().pop().unwrap().program.unwrap();
    office.expect(CASHIER, close(ALICE), "NotPermitted");
    office.expect(FOUNDER, close(ALICE), "proposal 1");
    office.expect(SECOND, approve(1), "TiedToProgram");
    let Reply::Closing(info) = office.0.ask(Query::Closing(ALICE)) else { unreachable!() };
    assert_eq!(info.ties[0], Tie { account: ALICE, kind: TieKind::Ownership, with: program });
    office.0.send(ALICE, [Manage::HandOver(None).of(program)]);
    office.expect(SECOND, approve(1), "Done");
}

/// Alice has nothing left.
fn emptied() -> Venue {
    let mut office = Office(Venue::new(2));
    office.0.send(ALICE, [Op::Withdraw(FUNDS.into())]);
    office.expect(FOUNDER, two_steps(), "Done");
    office.0
}

fn close_and_wait(venue: &mut Venue) {
    venue.accepts(VENUE, close(ALICE));
    venue.pass(20);
}

fn deposit() -> Op {
    under("late", Funds::Deposit { account: ALICE, amount: Atoms(5) })
}

#[test]
fn an_account_that_was_closed_after_the_backup_stays_closed_unless_it_was_reopened() {
    let findings = findings_since(emptied(), close_and_wait);
    let ending = emptied().machine.end_restore(None, &findings, HISTORY);
    assert_eq!((ending.closed, ending.unfinished), (vec![ALICE], Vec::new()));
    let mut office = Office(restored_knowing(emptied, &findings));
    assert_eq!(office.0.ask(Query::Keys(ALICE)), Reply::Keys(Vec::new()));
    assert_eq!(office.stage(), Some(Closed));
    let late = office.0.request(VENUE, KeyId(FOUNDER), [deposit()]);
    let session = SessionId::at(HISTORY.time() + Millis(1), 0);
    office.0.run(&Request { id: RequestId { session, ..late.id }, ..late });
    office.0.pass(1);
    let mut events = office.0.feed.updates.iter().flat_map(|it| &it.1.events);
    assert!(events.any(|it| matches!(it, Event::Rejected { reason: Reject::AccountClosed, .. })));

    let mut office = Office(restored_after(emptied, |venue| {
        close_and_wait(venue);
        venue.accepts(VENUE, set(AccountStatus::Active));
        venue.accepts(VENUE, set(AccountStatus::Frozen));
        venue.pass(1);
    }));
    assert_eq!(office.stage(), None);
}

#[test]
fn an_old_folders_state_alone_keeps_an_account_closed() {
    let mut later = emptied();
    close_and_wait(&mut later);
    let ending =
        emptied().machine.end_restore(None, &findings_in_folder(&emptied(), &later), HISTORY);
    assert_eq!(ending.closed, [ALICE]);
    let findings = findings_in_folder(&later, &later);
    let ending = later.machine.end_restore(None, &findings, HISTORY);
    assert_eq!((ending.closed, ending.unfinished), (Vec::new(), Vec::new()), "that is no news");
}

#[test]
fn a_late_replica_keeps_an_account_closed_unless_a_deposit_is_due() {
    let mut told = findings_since(emptied(), close_and_wait);
    for stage in [Some(Closed), None] {
        let mut office = Office(restored_knowing(emptied, &Findings::default()));
        let left = tell_late(&mut office.0, &told);
        assert_eq!((office.stage(), left.contains("UNDONE")), (stage, stage.is_none()), "{left}");
        told.note_deposits(vec![(Moment::default(), ALICE, Atoms(5), None)]);
    }
}

#[test]
fn no_later_freeze_brings_back_a_closing_that_the_operator_has_decided_against() {
    let told = findings_since(emptied(), close_and_wait);
    let mut office = Office(restored_knowing(emptied, &Findings::default()));
    for status in [AccountStatus::Active, AccountStatus::Frozen] {
        crate::restores::send(&mut office.0, VENUE, set(status));
    }
    tell_late(&mut office.0, &told);
    assert_eq!(office.stage(), None);
}

#[test]
fn a_late_replica_lists_the_closing_of_an_account_that_was_only_restricted_since() {
    let told = findings_since(emptied(), close_and_wait);
    let mut office = Office(restored_knowing(emptied, &Findings::default()));
    crate::restores::send(&mut office.0, VENUE, set(AccountStatus::NoWithdrawals));
    let left = tell_late(&mut office.0, &told);
    assert!(left.contains("the closing of account 1 is UNDONE"), "{left}");
}

#[test]
fn a_further_restore_lists_a_closing_until_the_operator_has_decided_against_it() {
    let backup = || Office::closing().0;
    let mut findings = Findings::default();
    let mut note_all = |venue: &Venue| {
        for (block, update) in &venue.feed.updates[backup().feed.updates.len()..] {
            let place = (update.head.account, (HISTORY, *block));
            update.events.iter().for_each(|it| findings.note_event(place, it, START));
        }
        let later = HistoryId(HISTORY.0 + 1);
        backup().machine.end_restore(None, &findings, later).unfinished.concat()
    };
    let mut venue = restored_knowing(backup, &Findings::default());
    assert!(note_all(&venue).contains("account 1 is STOPPED"));
    crate::restores::send(&mut venue, VENUE, set(AccountStatus::Active));
    venue.pass(1);
    assert_eq!(note_all(&venue), "");
}

#[test]
fn a_restore_lists_the_closings_that_it_stops_or_must_undo() {
    let listed = |backup: Venue, findings: &Findings| {
        let ending = backup.machine.end_restore(None, findings, HISTORY);
        assert_eq!(ending.closed, []);
        ending.unfinished.concat()
    };
    assert!(listed(Office::closing().0, &<_>::default()).contains("account 1 is STOPPED"));
    let mut findings = findings_since(emptied(), close_and_wait);
    for backup in [Office::closing().0, Venue::new(2)] {
        assert!(listed(backup, &findings).contains("account 1 is UNDONE"), "it has money again");
    }
    findings.note_deposits(vec![(Moment::default(), ALICE, Atoms(5), None)]);
    assert!(listed(emptied(), &findings).contains("account 1 is UNDONE"), "a deposit is due");
}

#[test]
fn an_account_that_another_still_owes_does_not_stay_closed() {
    let mut backup = emptied();
    let mut findings = findings_since(emptied(), close_and_wait);
    // Bob passed on a later deposit, which Alice lost by trading before she was closed.
    let (reference, amount) = ("rest".parse().unwrap(), Atoms(5));
    let funds = Funds::RequestWithdrawal { amount: FUNDS, destination: "iban".parse().unwrap() };
    backup.accepts(BOB, under("all", funds));
    backup.pass(1);
    let at = (HistoryId::ORIGINAL, backup.machine.head().id.next());
    findings.note_deposits(vec![(at, BOB, amount, None)]);
    let transfer = Movement { reference, funds: Funds::Transfer { to: ALICE, amount } };
    findings.movements.insert(((at, UpdateSeq(20)), BOB, transfer));
    let ending = backup.machine.end_restore(None, &findings, HISTORY);
    assert_eq!(ending.closed, []);
    assert!(ending.unfinished.concat().contains("account 1 is UNDONE"), "{:?}", ending.unfinished);
}

fn with_two_steps() -> Office {
    let mut office = Office(Venue::new(2));
    office.expect(FOUNDER, two_steps(), "Done");
    office
}

#[test]
fn it_lets_no_request_to_another_destination_be_paid() {
    let mut office = with_two_steps();
    let (amount, reference) = (Atoms(900), "rent".parse().unwrap());
    let funds = Funds::RequestWithdrawal { amount, destination: "thief".parse().unwrap() };
    office.0.accepts(ALICE, under("rent", funds));
    office.expect(FOUNDER, set(AccountStatus::Frozen), "Done");
    office.expect(FOUNDER, close(ALICE), "Done");
    let theft = RequestedWithdrawal { account: ALICE, reference, amount };
    for _ in 0..2 {
        let confirm = under("a", Funds::ConfirmWithdrawal(theft.clone()));
        office.expect(FOUNDER, confirm, "AccountRestricted");
        office.0.pass(20);
    }
    office.expect(FOUNDER, under("a", Funds::VoidWithdrawal(theft)), "Done");
    assert_eq!(office.wind_down().amount, FUNDS);
}

#[test]
fn a_new_destination_is_refused_while_the_money_is_requested_for_the_old() {
    let mut office = Office::closing();
    office.expect(FOUNDER, close_to(ALICE, "typo"), "Done");
    office.expect(FOUNDER, close(ALICE), "Done");
    office.wind_down();
    office.expect(FOUNDER, close_to(ALICE, "other"), "AlreadyInUse");
    office.expect(FOUNDER, close(ALICE), "Done");
}

/// What Alice does in every block, given the time and the names that the venue will choose next.
type Obstruction = fn(Millis, [ClientOrderId; 2]) -> Vec<Op>;

#[test]
fn nothing_that_the_customer_sets_or_uses_up_holds_it_up() {
    let obstructions: [(&str, Obstruction); 5] = [
        ("kill switch", |_, _| vec![Op::kill_switch(None, true)]),
        ("rate limit", |_, _| vec![immediate(Side::Buy, 1, 1); 100]),
        ("dead-man switch", |now, _| vec![Op::SetDeadMan { at: Some(now + Millis(1)) }]),
        ("bracket", |_, [exit, other]| {
            let (entry, other_exit) = (ClientOrderId(9), Some(other));
            vec![Op::Bracket(
                Bracket { market: MARKET, side: Side::Buy, entry, exit, other_exit }.into(),
            )]
        }),
        ("isolated collateral", |_, _| {
            let isolate =
                Op::SetLeverage { market: MARKET, leverage: 1, mode: MarginMode::Isolated };
            vec![isolate, Op::AdjustIsolated { market: MARKET, amount: Atoms(5).into() }]
        }),
    ];
    let mut stalling = Vec::new();
    for (name, obstruct) in obstructions {
        let mut office = Office::closing();
        let ceilings = SomeAccountLimits { ops_per_block_max: Some(50), open_orders_max: None };
        office.expect(
            FOUNDER,
            admin(Admin::SetAccountCeilings { account: ALICE, ceilings }),
            "Done",
        );
        office.0.send(BOB, [limit(7, Side::Buy, 990, 500), limit(8, Side::Sell, 1_010, 500)]);
        for _ in 0..40 {
            let placed = office.0.send(BOB, [immediate(Side::Buy, 1, 1)]);
            let Event::Placed { order_id, .. } = placed[0] else { panic!("{placed:?}") };
            let names =
                [1, 2].map(|it| OrderNames::after([].into_iter()).of(OrderId(order_id.0 + it)));
            office.0.send(ALICE, obstruct(office.0.machine.head().time, names));
            office.0.pass(1);
        }
        stalling.extend((office.stage() != Some(Paying)).then_some(name));
    }
    assert_eq!(stalling, [""; 0]);
}

#[test]
fn each_of_its_orders_has_a_name_of_its_own() {
    let mut office = Office::closing();
    office.0.pass(30);
    let names = Vec::from_iter(office.0.events().filter_map(|it| match it {
        Event::Placed { order, .. } if order.reduce_only => Some(order.client_id),
        _ => None,
    }));
    assert!(names.len() >= 4 && names.iter().all(|it| it.is_numbered()), "{names:?}");
    assert!(names.is_sorted_by(|one, next| one.0 < next.0), "{names:?}");
}

#[test]
fn it_closes_a_position_that_is_larger_than_any_order() {
    let mut office = with_two_steps();
    let value = Atoms(10_i128.pow(18));
    office.expect(FOUNDER, admin(Admin::SetPositionCap { market: MARKET, value }), "Done");
    for account in [ALICE, BOB] {
        office.expect(FOUNDER, admin(Admin::Deposit { account, amount: value }), "Done");
    }
    let lots = Lots::WHOLE_POSITION.0;
    for id in [1, 2] {
        office.0.accepts(BOB, limit(id, Side::Sell, MARK, lots));
        office.0.accepts(ALICE, immediate(Side::Buy, MARK, lots));
    }
    assert_eq!(office.0.account(ALICE).positions[0].lots.0, 2 * lots as i64);
    office.0.send(BOB, [3, 4].map(|id| limit(id, Side::Buy, MARK, lots)));
    office.expect(FOUNDER, close(ALICE), "Done");
    office.0.pass(40);
    assert_eq!(office.stage(), Some(Paying));
}

#[test]
fn it_does_not_end_while_another_account_owes_it() {
    let mut backup = emptied();
    let funds = Funds::RequestWithdrawal { amount: FUNDS, destination: "iban".parse().unwrap() };
    backup.accepts(BOB, under("all", funds));
    backup.pass(1);
    let (at, mut findings) =
        ((HistoryId::ORIGINAL, backup.machine.head().id.next()), Findings::default());
    findings.note_deposits(vec![(at, BOB, Atoms(5), None)]);
    let funds = Funds::Transfer { to: ALICE, amount: Atoms(5) };
    let transfer = Movement { reference: "rest".parse().unwrap(), funds };
    findings.movements.insert(((at, UpdateSeq(20)), BOB, transfer));
    let mut office = Office(backup);
    let backup = office.back_up();
    office.restore(backup, None, &findings);
    office.expect(FOUNDER, admin(Admin::HoldWithdrawals { held: false }), "Done");
    office.expect(FOUNDER, close(ALICE), "Done");
    office.0.pass(20);
    assert_eq!(office.stage(), Some(Stuck(Reject::OwesWithdrawal)));
    office.expect(FOUNDER, admin(Admin::Deposit { account: BOB, amount: Atoms(5) }), "Done");
    office.0.pass(20);
    assert_eq!(office.stage(), Some(Paying));
}

/// Bob deploys a program that keeps the rows of a fund.
fn claim_shares_for_alice(venue: &mut Venue) {
    let balance = [&[fund::BALANCES_TAG][..], &ALICE.0.to_le_bytes()].concat();
    let rows =
        [probe::set(&[fund::CHARTER_TAG], &[1]), probe::set(&balance, &5_i128.to_le_bytes())];
    venue.queue(BOB, probe::deploy(&rows));
    assert!(venue.settle()[0].program.is_some());
}

#[test]
fn shares_that_come_after_its_start_do_not_hold_it_up() {
    let mut office = Office::closing();
    let request = office.wind_down();
    claim_shares_for_alice(&mut office.0);
    office.expect(FOUNDER, close(ALICE), "Done");
    office.expect(FOUNDER, under("a", Funds::ConfirmWithdrawal(request)), "Done");
    office.0.pass(10);
    assert_eq!(office.stage(), Some(Closed));
}

#[test]
fn a_frozen_account_stays_frozen_while_it_is_closed_and_only_a_later_freeze_halts_that() {
    for account in [ALICE, DESK] {
        let mut office = Office::closing();
        let freeze = admin(Admin::SetAccountStatus { account, status: AccountStatus::Frozen });
        for _ in 0..2 {
            office.expect(FOUNDER, freeze.clone(), "Done");
            office.0.pass(10);
            assert_eq!(office.stage(), Some(Stuck(Reject::AccountRestricted)));
            office.expect(FOUNDER, close(ALICE), "Done");
            office.0.pass(10);
            assert_eq!(office.stage(), Some(WindingDown));
        }
        // Whoever has the key would close at the edge of the band, against an accomplice.
        let side = if account == ALICE { Side::Sell } else { Side::Buy };
        let Op::Place { order, .. } = immediate(side, MARK, 1) else { unreachable!() };
        let gift = Op::place(Order { reduce_only: true, ..order });
        assert_eq!(rejection(&office.0.send(account, [gift])), Some(Reject::AccountRestricted));
        office.0.pass(1);
        office.0.machine = office.back_up();
        let request = office.wind_down();
        office.expect(FOUNDER, under("a", Funds::ConfirmWithdrawal(request)), "Done");
        office.0.pass(10);
        assert_eq!(office.stage(), Some(Closed));
    }
}

#[test]
fn it_sells_nothing_on_a_stale_mark() {
    let mut office = Office::closing();
    let limits = SomeLimits { price_age_max: Some(Millis(1_000)), ..<_>::default() };
    office.expect(FOUNDER, admin(Admin::Amend(Amendment::Limits(limits))), "Done");
    office.0.pass(20);
    // Bob is short, so he may bid although the mark is stale.
    let Op::Place { order, .. } = limit(7, Side::Buy, 990, 6) else { unreachable!() };
    office.0.accepts(BOB, Op::place(Order { reduce_only: true, ..order }));
    office.0.pass(20);
    assert_eq!((office.lots(), office.stage()), ([10, -4], Some(Stuck(Reject::StalePrice))));
}

#[test]
fn a_strangers_program_cannot_hold_it_up_with_a_payment_after_each_request() {
    let mut office = Office::closing();
    office.0.queue(BOB, probe::deploy(&[]));
    let program = office.0.settle()[0].program.unwrap();
    let (amount, grant) = (Atoms(1), Grant { spend: Atoms(1), trade: false });
    let gift = probe::call(program, &[probe::take(BOB, amount), probe::pay(DESK, amount)], grant);
    let reverts = ["a", "b"].map(|reference| {
        let request = office.wind_down();
        office.0.send(BOB, [Op::CancelAll { market: None }]);
        office.0.queue(BOB, gift.clone());
        let revert = office.0.settle().pop().unwrap().outcome.err();
        office.expect(FOUNDER, under(reference, Funds::ConfirmWithdrawal(request)), "Done");
        revert
    });
    office.0.pass(10);
    assert_eq!(reverts, [None, Some(Revert::Refused(Reject::AccountClosed))]);
    assert_eq!((office.stage(), office.0.account(DESK).equity), (Some(Closed), Atoms::ZERO));
}

#[test]
#[should_panic(expected = "TiedToProgram")]
fn known_a_strangers_false_shares_keep_a_closing_from_beginning() {
    let mut office = with_two_steps();
    claim_shares_for_alice(&mut office.0);
    office.expect(FOUNDER, close(ALICE), "Done");
}
