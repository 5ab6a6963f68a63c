//! The entry that ends a restore under rules 5: fresh numbers, the hold, and withdrawals that are taken again.

use crate::venue::*;
use PaidState::*;
use kestrel_examples::probe;
use kestrel_machine::LateMoney;
use kestrel_types::*;

pub const HISTORY: HistoryId = HistoryId(1 << 37);
pub const OPERATOR: AccountId = AccountId::VENUE;

pub fn restored(mut venue: Venue, restore: Restore) -> Venue {
    venue.apply(Entry::Branch(HISTORY));
    venue.apply(Entry::Restore(Restore { generation: Generation(1), ..restore }.into()));
    reloaded(venue)
}

pub fn reloaded(mut venue: Venue) -> Venue {
    venue.seal(0);
    let mut loaded = kestrel_machine::Machine::new();
    loaded.apply_records(&venue.machine.all_records()).unwrap();
    loaded.finish_records(venue.machine.hash_from_scratch());
    venue.machine = loaded;
    venue
}

/// Sends in a session that is later than the restore, and gives the result.
pub fn send_with(venue: &mut Venue, (account, key): (AccountId, KeyId), op: Op) -> Option<Event> {
    let mut request = venue.request(account, key, [op]);
    request.id.session = SessionId::at(HISTORY.time() + Millis(1), 0);
    venue.run(&request);
    let mut updates = venue.feed.updates.iter().map(|(_, update)| update);
    let answer = updates.rfind(|it| it.head.answer.is_some_and(|it| it.id == request.id));
    answer.map(|it| it.events[0].clone())
}

pub fn send(venue: &mut Venue, account: AccountId, op: Op) -> Event {
    let key = account.generation().key(0);
    send_with(venue, (account, key), op).expect("the request runs")
}

fn refused(reason: Reject) -> Event {
    Event::Rejected { client_id: None, reason }
}

fn open(number: u32) -> Op {
    admin(Admin::OpenAccount { owners: vec![key(number)], deposit: FUNDS })
}

fn withdraw(amount: Atoms, reference: &str) -> Op {
    let (reference, funds) = (reference.parse().unwrap(), Funds::Withdraw(amount));
    Op::Move(Movement { reference, funds }.into())
}

fn paid(account: AccountId, amount: Atoms, reference: &str) -> PaidOut {
    PaidOut { account, reference: reference.parse().unwrap(), amount }
}

#[derive(Debug, PartialEq)]
enum PaidState {
    Taken,
    Lacking,
    OutOfReach,
}

/// What a latecomer makes of a withdrawal that a block tells of.
fn paid_state(venue: &Venue, at: Moment, paid: &PaidOut) -> PaidState {
    let mut late = LateMoney { paid: vec![(at, paid.clone())], ..LateMoney::default() };
    late.take_out_of_reach(&venue.machine);
    match late.paid.is_empty() {
        true => OutOfReach,
        false => late.next_entry(&venue.machine).map_or(Taken, |_| Lacking),
    }
}

pub fn withdrawals(venue: &mut Venue) -> WithdrawalsInfo {
    let Reply::Withdrawals(info) = venue.ask(Query::Withdrawals) else { unreachable!() };
    info
}

pub fn release(venue: &mut Venue) {
    assert_eq!(send(venue, OPERATOR, admin(Admin::HoldWithdrawals { held: false })), Event::Done);
}

#[test]
fn accounts_with_fresh_numbers_trade_and_fail_like_any_and_the_numbers_between_name_nobody() {
    let mut venue = restored(Venue::new(2), Restore { set_aside: 1, ..Restore::default() });
    let (new, its_twin) = (AccountId(33_554_436), AccountId(4));
    assert_eq!(send(&mut venue, OPERATOR, open(9)), Event::AccountOpened(new));
    let deposit = |account| admin(Admin::Deposit { account, amount: Atoms(1) });
    assert_eq!(send(&mut venue, OPERATOR, deposit(CAROL)), Event::Done);
    for nobody in [its_twin, Generation(1).account(1), Generation(2).account(4)] {
        assert_eq!(send(&mut venue, OPERATOR, deposit(nobody)), refused(Reject::UnknownAccount));
    }
    assert_eq!(send_with(&mut venue, (its_twin, KeyId(65_536)), Op::cancel(<_>::default())), None);
    let add = Op::AddKey(KeyGrant { key: key(7), role: Role::Trader }.into());
    assert_eq!(send(&mut venue, ALICE, add), Event::KeyAdded(KeyId(65_537)));

    let lots = FUNDS.0 as u64 / 10_000;
    send(&mut venue, new, limit(1, Side::Buy, MARK, lots));
    send(&mut venue, new, Op::SetViewer { viewer: BOB, sees: true });
    let mut venue = reloaded(venue);
    send(&mut venue, ALICE, immediate(Side::Sell, MARK, lots));
    assert_eq!(venue.account(new).positions[0].lots, NetLots(lots as i64));
    send(&mut venue, ALICE, Op::Call(probe::deploy(&[]).into()));
    venue.due = 0;
    assert_eq!(venue.settle()[0].program, Some(AccountId(new.0 + 1)));

    send_with(&mut venue, (OPERATOR, ORACLE), Op::SetPrices(vec![(MARKET, Ticks(MARK - 75))]));
    assert_eq!(venue.ask(Query::Liquidatable(AccountId(0))), Reply::Accounts(vec![new]));
    send_with(&mut venue, (OPERATOR, ORACLE), Op::SetPrices(vec![(MARKET, Ticks(MARK - 95))]));
    assert!(reloaded(venue).account(new).positions.iter().all(|it| it.lots == NetLots(0)));
}

#[test]
fn a_paid_withdrawal_is_taken_once_and_custody_is_not_told_to_pay_it_again() {
    let mut venue = Venue::new(2);
    venue.send(BOB, [withdraw(Atoms(5), "kept")]);
    let told = venue.feed.updates.len();
    let paid = vec![
        paid(ALICE, FUNDS, "all"),
        paid(BOB, Atoms(5), "kept"),
        paid(OPERATOR, Atoms(7), "fees"),
        paid(AccountId(9), Atoms(1), "nobody's"),
    ];
    let mut venue = restored(venue, Restore { paid, ..Restore::default() });
    let left = [ALICE, BOB].map(|it| venue.account(it).collateral);
    assert_eq!(left, [Atoms::ZERO, FUNDS - Atoms(5)]);
    assert_eq!(withdrawals(&mut venue).taken_again, FUNDS + Atoms(7));
    release(&mut venue);
    assert_eq!(send(&mut venue, ALICE, withdraw(FUNDS, "all")), Event::Done);
    assert_eq!(send(&mut venue, ALICE, withdraw(FUNDS, "more")), refused(Reject::MarginShort));
    let mut events = venue.feed.updates[told..].iter().flat_map(|it| &it.1.events);
    assert!(!events.any(|it| matches!(it, Event::Custody(_))));
}

#[test]
fn what_is_not_free_is_owed_and_comes_out_of_the_next_deposit() {
    let mut venue = Venue::new(2);
    venue.send(ALICE, [limit(1, Side::Buy, MARK, 100)]);
    venue.send(BOB, [immediate(Side::Sell, MARK, 100)]);
    let free = venue.account(ALICE).withdrawable;
    let paid = vec![paid(ALICE, free + Atoms(30), "with-its-profit")];
    let mut venue = restored(venue, Restore { paid, ..Restore::default() });
    assert_eq!(venue.account(ALICE).positions[0].lots, NetLots(100));
    assert_eq!(withdrawals(&mut venue).owed, [(ALICE, Atoms(30))]);

    release(&mut venue);
    send(&mut venue, OPERATOR, admin(Admin::Deposit { account: ALICE, amount: Atoms(50) }));
    let held = refused(Reject::WithdrawalsHeld);
    assert_eq!(send(&mut venue, ALICE, withdraw(Atoms(50), "at-once")), held);
    assert_eq!(venue.account(ALICE).withdrawable, Atoms(20));
    let mut venue = reloaded(venue);
    assert_eq!(send(&mut venue, ALICE, withdraw(Atoms(20), "rest")), Event::Done);
}

#[test]
fn nothing_leaves_until_the_operator_says_so() {
    let unknown_after = Some(BlockNumber(3));
    let mut venue = restored(Venue::new(2), Restore { unknown_after, ..Restore::default() });
    let (held, one) = (refused(Reject::WithdrawalsHeld), Atoms(1));
    assert_eq!(send(&mut venue, ALICE, withdraw(one, "a")), held);
    assert_eq!(send(&mut venue, ALICE, Op::Withdraw(one.into())), held);
    assert_eq!(send(&mut venue, OPERATOR, admin(Admin::WithdrawFees(one))), held);
    let hold = |held| admin(Admin::HoldWithdrawals { held });
    assert_eq!(send(&mut venue, ALICE, hold(false)), refused(Reject::NotPermitted));
    send(&mut venue, OPERATOR, hold(true));
    assert_eq!(withdrawals(&mut venue).hold, Some(WithdrawalHold::Restored { unknown_after }));

    release(&mut venue);
    assert_eq!(send(&mut venue, ALICE, withdraw(one, "a")), Event::Done);
    let reserved = withdraw(one, "already-paid:0.1.1");
    assert_eq!(send(&mut venue, ALICE, reserved), refused(Reject::ReferenceInUse));
    send(&mut venue, OPERATOR, hold(true));
    assert_eq!(send(&mut reloaded(venue), ALICE, withdraw(one, "b")), held);
}

#[test]
fn a_key_of_an_unsure_entry_has_no_rights_until_it_is_granted_again() {
    let unsure_keys = vec![(BOB, KeyId(0))];
    let mut venue = restored(Venue::new(2), Restore { unsure_keys, ..Restore::default() });
    let bid = || limit(1, Side::Buy, MARK, 1);
    assert_eq!(send_with(&mut venue, (BOB, KeyId(0)), bid()), None);
    let grant = admin(Admin::GrantOwner { account: BOB, key: key(2) });
    assert_eq!(send(&mut venue, OPERATOR, grant), Event::Done);
    let placed = send_with(&mut venue, (BOB, KeyId(65_537)), bid());
    assert!(matches!(placed, Some(Event::Placed { .. })), "{placed:?}");
}

#[test]
fn a_customer_who_left_after_the_backup_cannot_trade_its_money_to_a_friend() {
    let backup = || {
        let mut venue = Venue::new(2);
        venue.send(ALICE, [limit(1, Side::Buy, MARK - 1, FUNDS.0 as u64 / 6_000)]);
        venue.send(BOB, [immediate(Side::Sell, MARK - 1, 100)]);
        venue
    };
    let mut findings = Findings::default();
    findings.note_paid(paid(ALICE, FUNDS, "all"));
    let ending = backup().machine.end_restore(None, &findings, HISTORY);
    let Entry::Restore(restore) = ending.entries[0].clone() else { panic!() };
    let mut venue = restored(backup(), *restore);
    let [(ALICE, owed)] = withdrawals(&mut venue).owed[..] else { panic!() };
    assert!(owed.0 < FUNDS.0 / 1_000 && venue.account(ALICE).open_orders == 0, "{owed}");

    let Op::Place { order, .. } = limit(2, Side::Sell, MARK + 1, 1) else { panic!() };
    let refusal = send(&mut venue, ALICE, Op::place(order));
    assert!(matches!(refusal, Event::Rejected { reason: Reject::OwesWithdrawal, .. }));
    let exit = send(&mut venue, ALICE, Op::place(Order { reduce_only: true, ..order }));
    assert!(matches!(exit, Event::Placed { .. }), "{exit:?}");
}

#[test]
fn an_account_that_owes_closes_near_the_mark_and_not_at_a_friends_price() {
    let mut venue = Venue::new(2);
    venue.send(ALICE, [limit(1, Side::Buy, MARK, 100)]);
    venue.send(BOB, [immediate(Side::Sell, MARK, 100)]);
    let paid = vec![paid(ALICE, FUNDS, "all")];
    let mut venue = restored(venue, Restore { paid, ..Restore::default() });
    for (price, held) in [(MARK - 40, 100), (MARK - 1, 0)] {
        send(&mut venue, BOB, limit(price.into(), Side::Buy, price, 100));
        let Op::Place { order, .. } = immediate(Side::Sell, price, 100) else { panic!() };
        send(&mut venue, ALICE, Op::place(Order { reduce_only: true, ..order }));
        let positions = venue.account(ALICE).positions;
        assert_eq!(positions.iter().map(|it| it.lots.0).sum::<i64>(), held);
    }
}

#[test]
fn a_withdrawal_that_comes_to_light_later_is_taken_once_and_frees_what_orders_hold() {
    let mut venue = restored(Venue::new(2), Restore::default());
    release(&mut venue);
    for account in [ALICE, BOB] {
        send(&mut venue, account, limit(1, Side::Buy, MARK, 100));
    }
    let all = vec![paid(ALICE, FUNDS, "a"), paid(BOB, Atoms(5), "b"), paid(CAROL, Atoms(1), "c")];
    let states = |venue: &Venue| {
        Vec::from_iter(all.iter().map(|it| paid_state(venue, Moment::default(), it)))
    };
    assert_eq!(states(&venue), [Lacking, Lacking, OutOfReach]);
    for _ in 0..2 {
        venue.apply(Entry::Retake(Retake { paid: all.clone(), ..Retake::default() }.into()));
        venue = reloaded(venue);
        let left =
            [ALICE, BOB].map(|it| venue.account(it)).map(|it| (it.collateral, it.open_orders));
        assert_eq!(left, [(Atoms::ZERO, 0), (FUNDS - Atoms(5), 1)]);
        assert_eq!(states(&venue), [Taken, Taken, OutOfReach]);
        assert!(withdrawals(&mut venue).owed.is_empty());
    }
}

#[test]
fn what_a_restore_before_rules_5_left_to_the_operator_is_not_taken_later_but_what_it_missed_is() {
    let (mut venue, earlier) = (Venue::under(Rules(4), 2), HistoryId(HISTORY.0 / 2));
    venue.apply(Entry::Branch(earlier));
    venue.apply(Entry::Amend(Box::default()));
    venue.seal_all();
    venue.apply(Entry::Activate(Rules::NEWEST));
    let venue = restored(venue, Restore::default());
    let state = |at| paid_state(&venue, at, &paid(ALICE, Atoms(1), "a"));
    let told =
        [Moment::default(), (HistoryId::ORIGINAL, BlockId::FIRST), (earlier, BlockId::FIRST)];
    assert_eq!(told.map(state), [OutOfReach, Lacking, Lacking]);
}

#[test]
fn a_second_restore_takes_a_plain_withdrawal_that_the_first_history_took_only_later() {
    let session = SessionId::at(START, 1);
    let reference = Reference::of_request(RequestId { key: KeyId(0), session, seq: 1 });
    let paid = PaidOut { account: ALICE, reference, amount: Atoms(9) };
    let mut findings = Findings::default();
    findings.note_paid(paid.clone());
    for taken_and_doubtful in [(0, 1), (1, 0)] {
        let backup = restored(Venue::new(1), Restore::default());
        let ending = backup.machine.end_restore(None, &findings, HISTORY);
        assert_eq!((ending.retaken.len(), ending.doubtful.len()), taken_and_doubtful);
        findings.never_ran.insert(paid.clone());
    }
}

#[test]
fn accounts_that_the_backup_lacks_keep_their_ceilings_and_their_masters_status() {
    use crate::custody::{findings_in_folder, restored_knowing};
    let (mut later, desk) = (Venue::new(3), AccountId(4));
    let ceilings = SomeAccountLimits { open_orders_max: Some(1), ..<_>::default() };
    later.send(ALICE, [Op::OpenSubAccount("desk".into())]);
    let status = AccountStatus::Frozen;
    later.send(OPERATOR, [admin(Admin::SetAccountStatus { account: ALICE, status })]);
    later.send(OPERATOR, [admin(Admin::SetAccountCeilings { account: CAROL, ceilings })]);
    later.close();
    let mut venue = restored_knowing(|| Venue::new(2), &findings_in_folder(&Venue::new(2), &later));
    let [Reply::Profile(carol), Reply::Profile(desk)] =
        [CAROL, desk].map(|it| venue.ask(Query::Profile(it)))
    else {
        panic!()
    };
    assert_eq!((carol.ceilings, desk.status), (ceilings, status));
}

/// Carol opens her account after the backup, and refuses actions that do not name the venue.
fn a_set_aside_account_denies_what_its_owner_denied(is_late: bool) {
    let mut later = Venue::new(3);
    later.send(CAROL, [Op::Permit { permission: Permission::UnboundActions, allowed: false }]);
    later.close();
    let at = (HistoryId::ORIGINAL, later.machine.head().id);
    let (backup, folder) = (Venue::new(2), later.machine.roster());
    let mut restore = Restore { set_aside: 1, ..Restore::default() };
    let mut told = Amends::default();
    match is_late {
        true => told.note_right(Right::Permitted(CAROL, Permission::UnboundActions), at, false),
        false => {
            restore.amends = backup.machine.roster().learn_rights_from((&folder, at), &told).amends;
        }
    }
    let mut venue = restored(backup, restore);
    venue.apply(Entry::Addendum(told.into()));
    assert_eq!(venue.ask(Query::Permissions(CAROL)), Reply::Permissions(Permissions(Vec::new())));
}

#[test]
fn a_folder_tells_what_an_account_that_the_backup_lacks_has_denied() {
    a_set_aside_account_denies_what_its_owner_denied(false);
}

#[test]
fn a_latecomer_tells_what_an_account_that_the_backup_lacks_has_denied() {
    a_set_aside_account_denies_what_its_owner_denied(true);
}
