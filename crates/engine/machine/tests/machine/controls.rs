//! The operator's control of an account: its status, its orders and its ceilings.

use crate::custody::{confirm, request, restored_after, two_steps};
use crate::operators::under;
use crate::restores::{OPERATOR, reloaded};
use crate::sub_accounts::{SUB, family};
use crate::upgrades::{MIGRATE, idle_code, sandbox};
use crate::venue::*;
use AccountStatus::*;
use kestrel_examples::probe;
use kestrel_types::{Reject::AccountRestricted, *};

fn set(status: AccountStatus) -> Op {
    admin(Admin::SetAccountStatus { account: ALICE, status })
}

pub fn ceilings(
    account: AccountId,
    open_orders_max: Option<u32>,
    ops_per_block_max: Option<u32>,
) -> Op {
    admin(Admin::SetAccountCeilings {
        account,
        ceilings: SomeAccountLimits { open_orders_max, ops_per_block_max },
    })
}

pub fn sale(id: u64, reduce_only: bool, stop: Option<u32>) -> Op {
    let Op::Place { order, .. } = limit(id, Side::Sell, MARK + 5, 1) else { unreachable!() };
    let extras =
        stop.map(|at| OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(at))) }.into());
    Op::Place { order: Order { reduce_only, ..order }, extras }
}

pub fn mark(venue: &mut Venue, price: u32) {
    venue.send_with(OPERATOR, ORACLE, [Op::SetPrices(vec![(MARKET, Ticks(price))])]);
    venue.seal(0);
}

pub fn live_orders(venue: &mut Venue, account: AccountId) -> Vec<u64> {
    let Reply::Orders(all) = venue.ask(Query::Orders { account, after: OrderId(0), limit: 9 })
    else {
        panic!()
    };
    all.iter().map(|it| it.order.client_id.0).collect()
}

#[test]
fn no_money_leaves_a_barred_account_by_any_way_not_even_by_a_queued_call() {
    let mut venue = family();
    let program = venue.deploy(probe::deploy(&[]));
    venue.accepts(OPERATOR, two_steps());
    venue.accepts(ALICE, request("a", 5));
    venue.queue_script(SUB, program, &[]);
    venue.accepts(OPERATOR, set(NoWithdrawals));
    assert_eq!(venue.settle()[0].outcome, Err(Revert::Expired));
    let mut venue = reloaded(venue);
    let call = Op::Call(probe::call(program, &[], Grant::default()).into());
    let ways = [
        (OPERATOR, confirm("1", "a", 5)),
        (ALICE, request("b", 1)),
        (ALICE, under("c", Funds::Transfer { to: BOB, amount: Atoms(1) })),
        (ALICE, under("d", Funds::SubAccountTransfer { sub_account: SUB, amount: Atoms(1) })),
        (ALICE, Op::ReserveMemory { deployer: BOB, bytes: 0 }),
        (ALICE, Op::OpenSubAccount("another".into())),
        (ALICE, call.clone()),
        (SUB, call),
    ];
    ways.iter().for_each(|(who, op)| venue.refuses(*who, op.clone(), AccountRestricted));
    venue.accepts(ALICE, sale(1, false, None));
    venue.accepts(OPERATOR, set(Active));
    ways.into_iter().for_each(|(who, op)| venue.accepts(who, op));
    venue.refuses(
        OPERATOR,
        admin(Admin::SetAccountStatus { account: program, status: Frozen }),
        Reject::NotPermitted,
    );
}

#[test]
#[should_panic(expected = "its friend has gained")]
fn known_an_account_that_may_not_withdraw_can_trade_its_money_to_a_friend() {
    let mut venue = Venue::new(2);
    venue.accepts(OPERATOR, set(NoWithdrawals));
    for (hers, his, price) in [(Side::Buy, Side::Sell, MARK + 5), (Side::Sell, Side::Buy, MARK - 5)]
    {
        venue.send(BOB, [limit(1, his, price, 100)]);
        venue.send(ALICE, [immediate(hers, price, 100)]);
    }
    assert!(venue.account(BOB).withdrawable <= FUNDS, "its friend has gained");
}

#[test]
fn reduce_only_keeps_the_exits_and_ends_quotes_held_orders_and_other_triggers() {
    let mut venue = family();
    venue.send(BOB, [limit(1, Side::Sell, MARK, 20)]);
    venue.send(SUB, [immediate(Side::Buy, MARK, 10)]);
    venue.accepts(OPERATOR, admin(Admin::HoldTakers { market: MARKET, holds: true }));
    let [stop, far] = [MARK - 5, MARK - 50].map(Some);
    venue.send(
        SUB,
        [sale(1, false, None), sale(2, true, None), sale(3, false, stop), sale(4, true, far)],
    );
    let held = venue.request(SUB, KeyId(0), [immediate(Side::Buy, MARK, 10)]);
    venue.run(&held);
    venue.accepts(OPERATOR, set(ReduceOnly));
    mark(&mut venue, MARK - 5);
    assert_eq!(live_orders(&mut venue, SUB), [2, 4]);
    assert_eq!(venue.account(SUB).positions[0].lots, NetLots(10));
    venue.refuses(SUB, sale(5, false, None), AccountRestricted);
    venue.accepts(SUB, sale(5, true, None));
}

#[test]
fn a_frozen_account_has_no_orders_and_is_still_liquidated() {
    let (mut venue, lots) = (family(), FUNDS.0 as u64 / 20_000);
    venue.send(BOB, [limit(1, Side::Sell, MARK, lots)]);
    venue.send(
        ALICE,
        [immediate(Side::Buy, MARK, lots), sale(1, true, None), sale(2, true, Some(MARK - 5))],
    );
    venue.send(SUB, [sale(1, false, None)]);
    venue.accepts(OPERATOR, set(Frozen));
    let mut venue = reloaded(venue);
    assert_eq!([ALICE, SUB].map(|it| venue.account(it).open_orders), [0, 0]);
    venue.refuses(ALICE, sale(1, true, None), AccountRestricted);
    venue.refuses(
        SUB,
        Op::SetLeverage { market: MARKET, leverage: 2, mode: MarginMode::Cross },
        AccountRestricted,
    );
    assert_eq!(venue.account(ALICE).positions[0].lots, NetLots(lots as i64));
    mark(&mut venue, MARK - 95);
    assert!(venue.account(ALICE).positions.iter().all(|it| it.lots == NetLots(0)));
}

#[test]
fn the_operator_cancels_orders_and_lowers_limits_in_sub_accounts_too() {
    let mut venue = family();
    let program = venue.deploy(probe::deploy(&[]));
    venue.accepts(OPERATOR, ceilings(ALICE, Some(1), Some(2)));
    let mut venue = reloaded(venue);
    for account in [ALICE, SUB] {
        venue.accepts(account, sale(1, false, None));
        venue.refuses(account, sale(2, false, None), Reject::OpenOrderLimit);
        venue.refuses(account, sale(2, false, None), Reject::RateLimit);
    }
    venue.send(BOB, (1..4).map(|id| sale(id, false, None)));
    venue.accepts(OPERATOR, admin(Admin::CancelOrders { account: ALICE, market: Some(MARKET) }));
    assert_eq!([ALICE, SUB, BOB].map(|it| venue.account(it).open_orders), [0, 0, 3]);
    venue.refuses(ALICE, Op::OpenSubAccount("another".into()), AccountRestricted);
    // Leaving a fund in kind takes that grant, and places no order.
    let outcomes = [vec![], vec![probe::orders(SUB, &[sale(3, false, None)])]].map(|script| {
        let call = probe::call(program, &script, Grant { spend: Atoms::ZERO, trade: true });
        venue.pass(1);
        venue.accepts(SUB, Op::Call(call.into()));
        venue.pass(20);
        venue.feed.receipts().last().unwrap().outcome.clone().err()
    });
    assert_eq!(outcomes, [None, Some(Revert::Refused(AccountRestricted))]);
}

#[test]
fn a_restore_lifts_no_status_no_ceiling_and_not_the_two_steps() {
    for (statuses, kept) in [
        ([NoWithdrawals, Frozen], Frozen),
        ([Frozen, ReduceOnly], ReduceOnly),
        ([Frozen, Active], Active),
    ] {
        let ops = statuses.map(set).into_iter().chain([two_steps(), ceilings(BOB, Some(0), None)]);
        let mut venue = restored_after(|| Venue::new(2), |venue| _ = venue.send(OPERATOR, ops));
        assert_eq!(venue.profile(ALICE).status, kept);
        venue.refuses(BOB, sale(1, false, None), Reject::OpenOrderLimit);
        venue.refuses(BOB, Op::Withdraw(Atoms(1).into()), Reject::NeedsDestination);
    }
}

#[test]
fn a_barred_owner_can_pause_its_program_but_neither_give_it_away_nor_change_its_code() {
    let (mut venue, program) = sandbox();
    venue.accepts(OPERATOR, set(NoWithdrawals));
    for action in [Manage::HandOver(Some(BOB)), Manage::Announce(idle_code(MIGRATE))] {
        assert_eq!(venue.manage(ALICE, program, action), Some(AccountRestricted));
    }
    assert_eq!(venue.manage(ALICE, program, Manage::Pause), None);
}
