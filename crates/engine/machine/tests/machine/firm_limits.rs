//! A firm's kill switch, and the limits that it sets itself.

use crate::controls::{ceilings, live_orders, mark, sale};
use crate::custody::{findings_in_folder, findings_since, restored_knowing};
use crate::grants::grant;
use crate::latecomers::tell_late;
use crate::operators::{add, under};
use crate::restores::{OPERATOR, reloaded, restored, send};
use crate::sub_accounts::{SUB, family};
use crate::venue::*;
use FirmChange::*;
use kestrel_examples::probe;
use kestrel_types::*;

const RISK: KeyId = KeyId(1);
const BOT: KeyId = KeyId(2);

/// Alice's family, with a risk key and a bot's key.
fn firm() -> Venue {
    let mut venue = family();
    venue.send(ALICE, [add(7, Role::Risk), add(8, Role::Trader)]);
    reloaded(venue)
}

fn set(account: Option<AccountId>, change: FirmChange) -> Op {
    Op::SetFirmLimits { account, changes: [change].into() }
}

fn kill(account: Option<AccountId>) -> Op {
    Op::kill_switch(account, true)
}

fn lift(account: Option<AccountId>) -> Op {
    Op::kill_switch(account, false)
}

/// What so many lots are worth at the mark.
fn worth(lots: i128) -> Option<Atoms> {
    Some(Atoms(lots * 100 * i128::from(MARK)))
}

fn bid(id: u64, lots: u64) -> Op {
    limit(id, Side::Buy, MARK - 5, lots)
}

impl Venue {
    fn firm_limits(&mut self, account: AccountId) -> FirmInfo {
        let Reply::FirmLimits(info) = self.ask(Query::FirmLimits(account)) else { unreachable!() };
        *info
    }

    fn buy(&mut self, account: AccountId, lots: u64) {
        self.send(BOB, [limit(99, Side::Sell, MARK, lots)]);
        self.send(account, [immediate(Side::Buy, MARK, lots)]);
    }
}

#[test]
fn one_action_ends_every_kind_of_order_of_a_family_in_its_block_and_blocks_new_ones() {
    let mut venue = firm();
    venue.buy(SUB, 10);
    venue.send(BOB, [limit(1, Side::Sell, MARK, 20)]);
    venue.accepts(OPERATOR, admin(Admin::HoldTakers { market: MARKET, holds: true }));
    let (entry, exit) = (ClientOrderId(5), ClientOrderId(6));
    let bracket = Bracket { market: MARKET, side: Side::Buy, entry, exit, other_exit: None };
    venue.send(SUB, [sale(1, false, None), sale(2, true, None), sale(3, false, Some(MARK - 9))]);
    venue.send(ALICE, [Op::Bracket(bracket.into()), bid(5, 1), sale(6, true, Some(MARK - 50))]);
    for taker in [ALICE, SUB] {
        let held = venue.request(taker, BOT, [immediate(Side::Buy, MARK, 10)]);
        venue.run(&held);
    }
    let request = venue.request(ALICE, RISK, [kill(None)]);
    venue.run(&request);
    venue.close();
    let removed = |it: &&Event| matches!(it, Event::Removed { reason: RemoveReason::Firm, .. });
    assert_eq!(venue.events().filter(removed).count(), 7);
    assert_eq!([ALICE, SUB].map(|it| venue.position(it)), [0, 10]);

    venue.accepts(ALICE, Op::OpenSubAccount("later".into()));
    let mut venue = reloaded(venue);
    let leverage = Op::SetLeverage { market: MARKET, leverage: 2, mode: MarginMode::Cross };
    for account in [ALICE, SUB, AccountId(SUB.0 + 1)] {
        assert!(live_orders(&mut venue, account).is_empty());
        for op in [bid(1, 1), sale(2, true, None), sale(3, true, Some(5)), leverage.clone()] {
            venue.refuses(account, op, Reject::Blocked);
        }
    }
    venue.accepts(BOB, bid(2, 1));
    venue.accepts(
        ALICE,
        under("aid", Funds::SubAccountTransfer { sub_account: SUB, amount: Atoms(5) }),
    );
    venue.accepts(ALICE, lift(None));
    venue.accepts(SUB, bid(1, 1));
}

#[test]
fn each_switch_stands_by_itself() {
    let mut venue = firm();
    venue.send(SUB, [bid(1, 1)]);
    venue.accepts(ALICE, kill(Some(ALICE)));
    assert_eq!(live_orders(&mut venue, SUB), [1]);
    venue.send(ALICE, [kill(None), lift(Some(SUB))]);
    venue.refuses(SUB, bid(1, 1), Reject::Blocked);
    venue.accepts(ALICE, lift(None));
    venue.accepts(SUB, bid(1, 1));
    venue.refuses(ALICE, bid(1, 1), Reject::Blocked);
    let FirmInfo { family, accounts } = venue.firm_limits(ALICE);
    let accounts = Vec::from_iter(accounts.iter().map(|it| (it.0, it.1.is_blocked)));
    assert_eq!((family.is_blocked, accounts), (false, vec![(ALICE, true), (SUB, false)]));
}

#[test]
fn no_program_trades_for_a_blocked_account_by_a_queued_call_or_a_lasting_grant() {
    let mut venue = firm();
    let program = venue.deploy(probe::deploy(&[]));
    venue.accepts(SUB, grant(program, START + Millis(60_000)));
    venue.send(BOB, [limit(1, Side::Sell, MARK, 20)]);
    let buy = || probe::orders(SUB, &[immediate(Side::Buy, MARK, 1)]);
    venue.queue_script(SUB, program, &[buy()]);
    venue.queue_script(BOB, program, &[buy().granted()]);
    venue.accepts(ALICE, kill(Some(SUB)));
    let call = Op::Call(probe::call(program, &[], Grant::default()).into());
    venue.refuses(SUB, call, Reject::Blocked);
    let outcomes = Vec::from_iter(venue.settle().into_iter().map(|it| it.outcome));
    assert_eq!(outcomes, [Err(Revert::Expired), Err(Revert::Refused(Reject::Blocked))]);
    assert_eq!(venue.position(SUB), 0);

    // Only the calls from before a kill are cancelled, even within its block.
    venue.accepts(ALICE, lift(Some(SUB)));
    venue.queue_script(SUB, program, &[buy()]);
    venue.send(ALICE, [kill(None), lift(None)]);
    venue.queue_script(SUB, program, &[buy()]);
    assert_eq!(Vec::from_iter(venue.settle().iter().map(|it| it.outcome.is_ok())), [false, true]);
}

#[test]
fn a_blocked_account_is_still_liquidated() {
    let mut venue = firm();
    venue.accepts(OPERATOR, admin(Admin::Deposit { account: BOB, amount: FUNDS }));
    venue.buy(SUB, 40_000_000);
    assert_eq!(venue.position(SUB), 40_000_000);
    venue.accepts(ALICE, kill(None));
    (1..=4).for_each(|step| mark(&mut venue, MARK - 30 * step));
    assert!(venue.position(SUB) < 40_000_000);
}

#[test]
fn only_a_masters_owner_or_risk_key_changes_anything_and_only_in_its_own_family() {
    let mut venue = firm();
    let mut answer = |account, key, op: Op| rejection(&venue.send_with(account, key, [op]));
    let keep = Admin::KeepFirmLimits { scope: FirmScope::Family(ALICE), limits: <_>::default() };
    for (account, key, op) in [
        (ALICE, BOT, kill(None)),
        (ALICE, BOT, lift(None)),
        (ALICE, BOT, set(Some(ALICE), OrderMax(None))),
        (ALICE, BOT, Op::RevokeKey(RISK)),
        (SUB, RISK, lift(Some(SUB))),
        (SUB, KeyId(0), add(9, Role::Risk)),
        (SUB, KeyId(0), Op::RevokeKey(RISK)),
        (ALICE, RISK, kill(Some(BOB))),
        (BOB, KeyId(0), kill(Some(SUB))),
        (ALICE, RISK, bid(1, 1)),
        (ALICE, RISK, add(9, Role::Trader)),
        (ALICE, RISK, Op::Withdraw(Atoms(1).into())),
        (OPERATOR, KeyId(0), lift(Some(ALICE))),
        (OPERATOR, KeyId(0), admin(keep)),
        (OPERATOR, KeyId(0), add(9, Role::Risk)),
    ] {
        assert_eq!(answer(account, key, op.clone()), Some(Reject::NotPermitted), "{op:?}");
    }
    assert_eq!(answer(SUB, RISK, Op::CancelAll { market: None }), None);
    for (change, reason) in [
        (OrderMax(Some(Atoms(-1))), Reject::AmountOutOfRange),
        (PositionMax(Some(Atoms(i128::MAX))), Reject::AmountOutOfRange),
        (Markets(Some([MarketId(1)].into())), Reject::UnknownMarket),
    ] {
        assert_eq!(answer(ALICE, RISK, set(None, change)), Some(reason));
    }
}

#[test]
fn neither_the_firm_nor_the_operator_lifts_what_the_other_has_set() {
    let mut venue = firm();
    let status = |status| admin(Admin::SetAccountStatus { account: ALICE, status });
    venue.accepts(OPERATOR, status(AccountStatus::Frozen));
    venue.send(ALICE, [kill(None), lift(None), kill(Some(SUB))]);
    venue.refuses(ALICE, bid(1, 1), Reject::AccountRestricted);
    venue.accepts(OPERATOR, status(AccountStatus::Active));
    venue.refuses(SUB, bid(1, 1), Reject::Blocked);
    venue.accepts(
        OPERATOR,
        admin(Admin::SetPositionCap { market: MARKET, value: worth(5).unwrap() }),
    );
    venue.accepts(ALICE, set(None, PositionMax(worth(50))));
    venue.refuses(ALICE, bid(1, 6), Reject::PositionLimit);
}

#[test]
fn a_bot_that_has_used_up_the_rate_limit_cannot_hold_the_kill_switch_back() {
    let mut venue = firm();
    venue.accepts(OPERATOR, ceilings(ALICE, None, Some(1)));
    venue.accepts(ALICE, bid(1, 1));
    venue.refuses(ALICE, set(None, OrderMax(None)), Reject::RateLimit);
    venue.accepts(ALICE, kill(None));
    assert!(live_orders(&mut venue, ALICE).is_empty());
    let memos = |it: &Venue| it.events().filter(|it| matches!(it, Event::Memo(_))).count();
    let before = memos(&venue);
    venue.accepts(ALICE, kill(None));
    assert_eq!(memos(&venue), before, "a repeat adds nothing to the permanent records");
}

#[test]
fn the_lower_largest_order_holds_and_spares_exits() {
    let mut venue = firm();
    venue.buy(SUB, 50);
    let Op::Place { order, extras } = sale(3, false, Some(MARK - 5)) else { unreachable!() };
    venue.accepts(SUB, Op::Place { order: Order { lots: Lots(9), ..order }, extras });
    venue.send(ALICE, [set(None, OrderMax(worth(10))), set(Some(SUB), OrderMax(worth(5)))]);
    for (account, most) in [(ALICE, 10), (SUB, 5)] {
        venue.refuses(account, bid(1, most + 1), Reject::OrderTooLarge);
        venue.accepts(account, bid(1, most));
        let (order, price) = (OrderRef::Id(ClientOrderId(1)), Ticks(MARK - 6));
        venue.refuses(
            account,
            Op::Replace { order, price, lots: Lots(most + 1) },
            Reject::OrderTooLarge,
        );
    }
    let exit = Order { client_id: ClientOrderId(2), lots: Lots(50), reduce_only: true, ..order };
    venue.accepts(SUB, Op::place(exit));
    mark(&mut venue, MARK - 5);
    assert_eq!(live_orders(&mut venue, SUB), [1, 2], "the large trigger went when it fired");
}

#[test]
fn no_order_or_fill_passes_the_largest_position_of_an_account_or_of_its_family() {
    let mut venue = firm();
    venue.buy(SUB, 30);
    venue.accepts(ALICE, set(Some(SUB), PositionMax(worth(10))));
    venue.refuses(SUB, bid(1, 1), Reject::PositionLimit);
    venue.refuses(SUB, limit(1, Side::Sell, MARK + 1, 41), Reject::PositionLimit);
    venue.accepts(SUB, limit(1, Side::Sell, MARK + 1, 40));
    // That offer counted on a long which an exit now closes.
    let Op::Place { order, .. } = limit(2, Side::Sell, MARK, 30) else { unreachable!() };
    venue.accepts(SUB, Op::place(Order { reduce_only: true, ..order }));
    venue.send(BOB, [immediate(Side::Buy, MARK + 1, 70)]);
    assert_eq!(venue.position(SUB), 0);

    venue.accepts(ALICE, set(None, PositionMax(worth(15))));
    venue.accepts(SUB, bid(1, 10));
    venue.accepts(ALICE, bid(1, 10));
    venue.send(BOB, [immediate(Side::Sell, MARK - 5, 20)]);
    assert_eq!([SUB, ALICE].map(|it| venue.position(it)), [10, 0]);
}

#[test]
fn a_market_that_is_not_allowed_keeps_only_exits() {
    let mut venue = firm();
    venue.buy(SUB, 10);
    let [near, far] = [MARK - 5, MARK - 50].map(Some);
    venue.send(
        SUB,
        [sale(1, false, None), sale(2, true, None), sale(3, false, near), sale(4, true, far)],
    );
    venue.accepts(ALICE, set(Some(SUB), Markets(Some([MARKET].into()))));
    assert_eq!(live_orders(&mut venue, SUB), [1, 2, 3, 4]);
    venue.accepts(ALICE, set(None, Markets(Some([].into()))));
    mark(&mut venue, MARK - 5);
    assert_eq!(live_orders(&mut venue, SUB), [2, 4]);
    venue.refuses(SUB, sale(5, false, None), Reject::MarketNotAllowed);
    venue.accepts(SUB, sale(5, true, None));
}

#[test]
fn a_restore_keeps_the_stricter_of_each_limit_whether_records_or_a_folder_tell_of_it() {
    let backup = || {
        let mut venue = firm();
        venue.send(ALICE, [set(None, OrderMax(worth(5))), set(Some(ALICE), PositionMax(worth(9)))]);
        venue.send(SUB, [bid(1, 1)]);
        reloaded(venue)
    };
    let steps = |venue: &mut Venue| {
        venue.send(ALICE, [set(None, OrderMax(worth(50))), set(None, PositionMax(worth(20)))]);
        venue.send(ALICE, [kill(Some(SUB)), set(Some(ALICE), PositionMax(None))]);
    };
    let mut later = backup();
    steps(&mut later);
    for known in [findings_since(backup(), steps), findings_in_folder(&backup(), &later)] {
        let mut venue = restored_knowing(backup, &known);
        let none = FirmLimits::default;
        let kept = FirmInfo {
            family: FirmLimits { order_max: worth(5), position_max: worth(20), ..none() },
            accounts: vec![
                (ALICE, FirmLimits { position_max: worth(9), ..none() }),
                (SUB, FirmLimits { is_blocked: true, ..none() }),
            ],
        };
        assert_eq!(venue.firm_limits(ALICE), kept);
        assert!(live_orders(&mut venue, SUB).is_empty());
    }
}

#[test]
fn a_late_replica_carries_over_each_limit_that_the_firm_has_not_set_since() {
    let told = findings_since(firm(), |it| {
        it.send(
            ALICE,
            [kill(None), set(None, OrderMax(worth(5))), set(None, PositionMax(worth(9)))],
        );
    });
    let mut venue = restored(firm(), Restore::default());
    send(&mut venue, ALICE, set(None, OrderMax(worth(50))));
    let mut venue = reloaded(venue);
    let left = tell_late(&mut venue, &told);
    let kept = FirmLimits {
        is_blocked: true,
        order_max: worth(50),
        position_max: worth(9),
        markets: None,
    };
    assert_eq!(venue.firm_limits(ALICE).family, kept, "{left}");

    // Another replica, or the same one after a restart, tells of it again.
    send(&mut venue, ALICE, lift(None));
    let mut venue = reloaded(venue);
    tell_late(&mut venue, &told);
    assert!(!venue.firm_limits(ALICE).is_blocked());
}

#[test]
fn no_replica_brings_back_a_kill_whose_end_the_founders_knew_from_the_last_notes() {
    let steps = |ops: &[Op]| {
        findings_since(firm(), |venue| {
            for op in ops {
                venue.accepts(ALICE, op.clone());
                venue.pass(1);
            }
        })
    };
    let mut venue = restored_knowing(firm, &steps(&[kill(None), lift(None)]));
    tell_late(&mut venue, &steps(&[kill(None)]));
    assert!(!venue.firm_limits(ALICE).is_blocked());
}

#[test]
fn under_rules_7_a_late_replica_lists_a_kill() {
    let backup = || Venue::under(Rules(7), 1);
    let mut venue = restored(backup(), Restore::default());
    let left = tell_late(&mut venue, &findings_since(backup(), |it| it.accepts(ALICE, kill(None))));
    assert!(left.contains("is_blocked: true") && !venue.firm_limits(ALICE).is_blocked(), "{left}");
}

#[test]
fn an_account_that_stands_in_for_a_sub_account_has_its_familys_limits() {
    let backup = || {
        let mut venue = Venue::new(2);
        venue.send(ALICE, [set(None, OrderMax(worth(5)))]);
        venue
    };
    let open = |it: &mut Venue| it.accepts(ALICE, Op::OpenSubAccount("desk".into()));
    let all = findings_since(backup(), |it| {
        open(it);
        it.pass(1);
        it.accepts(ALICE, kill(None));
    });
    let mut late = restored_knowing(backup, &findings_since(backup(), open));
    tell_late(&mut late, &all);
    for mut venue in [restored_knowing(backup, &all), late] {
        let bound = FirmLimits { is_blocked: true, order_max: worth(5), ..<_>::default() };
        assert_eq!(venue.firm_limits(SUB).family, bound);
    }
}

#[test]
fn none_of_it_can_enter_a_log_of_rules_6_not_even_by_a_restore() {
    for op in [kill(None), add(7, Role::Risk)] {
        assert_eq!(Rules::needed_for(&[op]), Rules(7));
    }
    let known = findings_since(Venue::new(1), |it| it.accepts(ALICE, kill(None)));
    assert_eq!(known.rules_after(Rules(6)), Rules::NEWEST);
    let history = HistoryId::above(1 << 40);
    let ending = Venue::under(Rules(6), 1).machine.end_restore(None, &known, history);
    let Entry::Restore(restore) = &ending.entries[0] else { panic!() };
    assert_eq!((restore.ops.len(), ending.unset.len()), (0, 1));
}
