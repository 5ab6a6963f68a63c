//! Histories past the bounds of due triggers, shown prices and what the fund withholds.

use crate::generate::World;
use crate::limits::*;
use crate::script::*;
use crate::waterfall::place_in;
use kestrel_types::*;

impl Writer {
    /// Two new accounts trade, and the long goes bankrupt in a halt under rules 1. That leaves the newest
    /// rules a debt.
    fn fall_into_debt(&mut self, mark: u32, lots: u64, deposits: [i128; 2]) {
        for (deposit, side) in deposits.into_iter().zip([Side::Sell, Side::Buy]) {
            let account = self.model.next_account();
            self.open_account(deposit);
            self.ops(account.0, [Op::place(order(0, side, mark.into(), lots))]);
        }
        self.admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted });
        self.mark(mark * 4 / 5);
        self.steps.push(Step::Activate(Rules::FIRST));
        (0..10).for_each(|_| _ = self.close(100, 0));
        self.admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Open });
        self.mark(mark * 4 / 5);
        self.close(100, 0);
    }
}

impl World {
    pub fn fall_into_debt(&mut self) {
        let MarketInfo { mark, spec, .. } = self.markets().remove(0);
        let value = 30 * i128::from(mark.0) * i128::from(spec.tick_value);
        self.log.fall_into_debt(mark.0, 30, [value, value / 7]);
        self.log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    }
}

/// The mark reaches all the stops, and is back before the close.
#[test]
fn a_passing_mark_fires_more_triggers_than_its_block_makes_due() {
    let mut log = venue(3);
    for (account, count) in [(1, 15_000), (2, 6_000), (3, 10)] {
        let stop = |id| {
            let order =
                Order { tif: TimeInForce::ImmediateOrCancel, ..order(id, Side::Sell, 900, 1) };
            let trigger = Some(Trigger::Stop(Ticks(990 - id as u32 % 5)));
            Op::Place { order, extras: Some(OrderExtras { tag: None, trigger }.into()) }
        };
        log.ops(account, (0..count).map(stop));
    }
    [980, 1_000].into_iter().for_each(|price| log.mark(price));
    assert_eq!(log.agree()["Triggered"], 21_010);
}

/// A halted long leaves the pool less than nothing at the worst, and the only bid is 1% below the mark.
#[test]
fn only_a_stop_from_before_a_halt_sells_another_position_far_below_its_mark() {
    for (placed_first, is_replaced, sells) in
        [(true, false, true), (true, true, false), (false, false, false)]
    {
        let mut log = venue(1);
        log.list_up_to(2);
        log.open_account(100_000);
        for market in 0..2 {
            log.ops(1, [place_in(market, order(0, Side::Sell, 1_000, 4))]);
            log.ops(2, [place_in(market, order(0, Side::Buy, 1_000, 4))]);
        }
        let (tif, trigger) = (TimeInForce::ImmediateOrCancel, Some(Trigger::Stop(Ticks(985))));
        let exit = Order { tif, reduce_only: true, ..order(9, Side::Sell, 900, 4) };
        let stop =
            Op::Place { order: exit, extras: Some(OrderExtras { tag: None, trigger }.into()) };
        log.ops(2, placed_first.then(|| stop.clone()));
        log.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
        (0..12).for_each(|_| _ = log.close(100, 0));
        log.ops(2, (!placed_first).then_some(stop));
        let (name, price, lots) = (OrderRef::Id(exit.client_id), Ticks(901), exit.lots);
        log.ops(2, is_replaced.then_some(Op::Replace { order: name, price, lots }));
        log.ops(1, [Op::place(order(9, Side::Buy, 970, 4))]);
        log.mark(980);
        let seen = log.agree();
        assert_eq!((seen["Taker"], seen["Triggered"]), (2 + u64::from(sells), 1));
    }
}

/// The depth is 1,200 lots. A thousand levels of one lot stand for it, and 999 do not.
#[test]
fn a_side_is_shown_down_to_its_thousandth_level() {
    for (levels, moves_funding) in [(1_000, true), (999, false)] {
        let mut log = venue(3);
        log.admin(Admin::HoldTakers { market: MARKET, holds: true });
        let (funding_depth, jump_wait) = (Atoms(1_200 * 1_000_000), Millis(0));
        log.admin(Admin::SetGuards(Guards { funding_depth, jump_wait, ..Guards::default() }));
        log.admin(Admin::SetLimits(Limits::default()));
        log.mark(10_000);
        log.ops(1, [Op::place(order(0, Side::Sell, 10_000, 9))]);
        log.ops(2, [Op::place(order(0, Side::Buy, 10_000, 9))]);
        log.close(100, 0);
        log.admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
        log.ops(2, (1..=levels).map(|id| Op::place(order(id, Side::Buy, 10_000 + id, 1))));
        log.admin(Admin::SetGuards(Guards { funding_depth, ..Guards::default() }));
        log.close(100, 0);
        // Takers were not shown this bid, and it is gone before the next sample.
        log.ops(3, [Op::place(order(5_000, Side::Buy, 11_500, 1_200))]);
        log.close(100, 0);
        log.ops(3, [Op::CancelAll { market: None }]);
        log.close(3_600_000, 0);
        assert_eq!(log.agree().contains_key("FundingPaid"), moves_funding, "{levels} levels");
    }
}

#[test]
fn more_accounts_leave_a_share_of_the_debt_than_one_close_repays() {
    let mut log = venue(0);
    (0..2_100).for_each(|_| log.open_account(1_000));
    log.fall_into_debt(1_000, 1, [RICH, 5_100]);
    for account in 1..=2_100 {
        log.ops(account, [1_000, 900].map(|it| Op::Withdraw(Atoms(it).into())));
    }
    // The fees cover the debt, but what is withheld must stay too.
    for (account, side) in [(2_104, Side::Sell), (2_105, Side::Buy)] {
        log.open_account(RICH);
        log.ops(account, [Op::place(order(0, side, 800, 1_000))]);
    }
    (0..100).for_each(|_| log.admin(Admin::WithdrawFees(Atoms(1_000))));
    log.close(100, 0);
    log.admin(Admin::FundInsurance(Atoms(1 << 30)));
    let seen = log.agree();
    assert_eq!((seen["VenueInDebt"], seen["Withdrawal"]), (2_100, 2_100));
    assert!(seen["Admin:WithdrawFees"] > 0 && seen["CashShort"] > 0);
}
