//! An account is wound down within its slippage, paid out through custody, and left without keys.

use crate::custody::{findings_since, restored_after, restored_knowing, two_steps};
use crate::operators::*;
use crate::safeguards::*;
use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::{ClosingStage::*, *};

const DESK: AccountId = AccountId(3);

fn close(account: AccountId) -> Op {
    let (destination, slippage) = ("iban".parse().unwrap(), Ppm(10_000));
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
