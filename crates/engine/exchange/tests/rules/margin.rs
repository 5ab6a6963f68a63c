//! Margin, fees and funding.

use crate::desk::*;
use kestrel_types::*;

fn set_leverage(leverage: u16, mode: MarginMode) -> Op {
    Op::SetLeverage { market: MarketId(0), leverage, mode }
}

fn withdraw(amount: i128) -> Op {
    Op::Withdraw(Atoms(amount).into())
}

/// Elsewhere, a margin loop has overwritten its running total, so the order of markets mattered.
#[test]
fn profit_and_loss_add_up_over_markets_in_either_order() {
    for (a, b) in [(0, 1), (1, 0)] {
        let mut desk = Desk::new(FREE, &[1, 1, 100], &[1_000, RICH]);
        desk.script(&format!(
            "mark {a} 3700\n mark {b} 2900
             2 sell 1@3700 m{a}\n 1 buy 1@3700 m{a}
             2 sell 1@2900 m{b}\n 1 buy 1@2900 m{b}
             mark {a} 3000\n mark {b} 3000
             1 buy 30@100 m2 => 1 MarginShort
             1 buy 18@100 m2 => 1 placed 5"
        ));
        assert_eq!(
            (desk.account(1).equity, desk.account(1).initial_margin),
            (Atoms(400), Atoms(390))
        );
    }
}

#[test]
fn open_orders_hold_margin_for_the_worse_side_only() {
    let mut desk = Desk::new(FREE, &[100], &[100]);
    desk.script("1 buy 20@99 #1\n 1 sell 20@101 #2\n 1 buy 1@99 #3 => 1 MarginShort");
    assert_eq!(desk.apply(1, withdraw(1)), "1 MarginShort");
    assert_eq!(desk.apply(1, set_leverage(19, MarginMode::Cross)), "1 MarginShort");
    desk.script("1 cancel-all");
    assert_eq!(desk.apply(1, withdraw(100)), "1 Done, 1 Withdrawal -100");
}

#[test]
fn a_maker_is_checked_again_at_the_match() {
    Desk::new(FREE, &[100], &[100, RICH]).script(
        "1 buy 20@100
         mark 0 99
         2 sell 20@100 ioc => 2 placed 2, 1 removed 20 MarginShort, 2 removed 20 Unfilled",
    );
}

#[test]
fn nobody_can_give_away_money_that_backs_a_position() {
    Desk::new(FREE, &[100], &[100, RICH]).script(
        "2 sell 1@5000 #1
         1 buy 1@5000 => 1 placed 2, 1 removed 1 MarginShort
         2 sell 20@100
         1 buy 20@100
         2 buy 1@10
         1 sell 1@10 => 1 placed 6, 1 removed 1 MarginShort",
    );
}

#[test]
fn an_account_short_of_margin_can_still_close() {
    Desk::new(FREE, &[100], &[100, RICH]).script(
        "2 sell 20@100
         1 buy 20@100
         mark 0 97
         2 buy 5@97
         1 sell 5@97 => 1 placed 4, 2 Maker 5@97, 1 Taker 5@97",
    );
}

#[test]
fn orders_left_behind_by_a_reduce_only_close_cannot_pass_the_position_limit() {
    Desk::new(MarketTerms { position_max: Lots(10), ..FREE }, &[100], &[RICH; 3]).script(
        "1 buy 11@100 => 1 PositionLimit
         2 sell 10@100
         1 buy 10@100
         1 sell 20@105 #1
         2 buy 10@100
         1 sell 10@100 reduce
         3 buy 10@105
         2 buy 10@105 ioc => 2 placed 7, 1 traded 10, 1 removed 10 MarginShort, 2 removed 10 Unfilled",
    );
}

#[test]
fn fees_and_profit_round_against_the_trader() {
    let terms = MarketTerms { maker_fee: Ppm(-100), taker_fee: Ppm(400), ..FREE };
    let mut desk = Desk::new(terms, &[333], &[RICH; 2]);
    desk.script("2 sell 2@333 #1\n 2 sell 1@334 #2\n 1 buy 3@334\n 2 buy 1@400\n 1 sell 1@400");
    let money = |at: usize| match &desk.out.events[at].1 {
        Event::Filled(fill) => (fill.realised.0, fill.fee.0),
        other => panic!("{other:?}"),
    };
    assert_eq!([money(1), money(2)], [(-67, 0), (66, 1)]);
}

#[test]
fn an_isolated_position_loses_only_its_own_collateral() {
    let mut desk = Desk::new(FREE, &[100], &[1_000, RICH]);
    assert_eq!(desk.apply(1, set_leverage(10, MarginMode::Isolated)), "1 Done");
    desk.script("2 sell 10@100\n 1 buy 101@100 => 1 MarginShort\n 1 buy 10@100");
    assert_eq!(desk.apply(1, set_leverage(10, MarginMode::Cross)), "1 MarginMode");
    desk.script("mark 0 50 => 0 Done, 3 Takeover 10@50, 1 TakenOver 10@50, 1 Insurance 400, 2 Deleveraged 10@90, 3 Liquidated 10@90");
    assert_eq!(desk.account(1).collateral, Atoms(900));
}

/// Account 1's cross and isolated collateral.
fn pools(desk: &Desk) -> [i128; 2] {
    [desk.account(1).collateral.0, desk.account(1).positions[0].isolated.unwrap().0]
}

#[test]
fn an_isolated_order_holds_its_margin_until_it_goes() {
    let [old, new] = since_2(|rules| {
        let mut desk = Desk::new(FREE, &[100], &[1_000, RICH]).under(rules);
        desk.apply(1, set_leverage(10, MarginMode::Isolated));
        (desk.apply(1, op("buy 50@101")), desk)
    });
    assert_eq!([old.0, new.0], ["1 MarginShort", "1 placed 1"]);
    let mut desk = new.1;
    assert_eq!(desk.apply(1, Op::Withdraw(Atoms(501).into())), "1 MarginShort");
    desk.script("2 sell 10@101");
    assert_eq!(pools(&desk), [450, 550]);
    desk.script("1 cancel");
    assert_eq!(pools(&desk), [890, 110]);
    desk.apply(1, Op::AdjustIsolated { market: MarketId(0), amount: Atoms(300).into() });
    desk.script("1 buy 10@99\n 1 cancel");
    assert_eq!(pools(&desk), [590, 410]);
}

#[test]
fn a_fill_does_not_make_the_cross_pool_pay_an_isolated_loss() {
    let after_a_fall_to = |mark: u32, told: &str| {
        let mut desk = Desk::new(FREE, &[100], &[100_000, RICH]);
        desk.apply(1, set_leverage(10, MarginMode::Isolated));
        desk.script(&format!("2 sell 1000@100\n 1 buy 1000@100\n 1 buy 2@{mark}\n mark 0 {mark}"));
        desk.script(&format!("2 sell 2@{mark} ioc => 2 placed 4, {told}"));
        pools(&desk)[0]
    };
    assert_eq!(after_a_fall_to(95, "1 Maker 2@95, 2 Taker 2@95"), 89_980);
    assert_eq!(after_a_fall_to(92, "1 removed 2 MarginShort, 2 removed 2 Unfilled"), 90_000);
}

#[test]
fn under_rules_2_funding_counts_at_once_and_is_collected_at_the_next_fill() {
    let mut desk = Desk::new(FREE, &[10_001], &[RICH; 3]);
    desk.exchange.set_rules(Rules(2));
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    desk.script("2 sell 10@10001\n 1 buy 10@10001\n 3 buy 99@10101");
    desk.close(1_000);
    assert_eq!(desk.exchange.markets()[0].funding_rate, Ppm(9_999 / 8));
    assert_eq!([1, 2].map(|id| desk.account(id).equity.0 - RICH), [-125, 124]);
    desk.script("1 sell 1@10101 => 1 placed 4, 3 Maker 1@10101, 1 Funding -125, 1 Taker 1@10101");
}

#[test]
fn the_largest_values_overflow_nothing() {
    assert_eq!(since_5(fund_and_crash_the_largest_values), [Ppm(-5_000), Ppm(-7)]);
}

/// Gives the funding rate.
fn fund_and_crash_the_largest_values(rules: Rules) -> Ppm {
    let mut desk = Desk::new(FREE, &[], &[10i128.pow(24); 2]);
    // Rules 6 pay at most half of this, so the least would leave nothing to overflow.
    let backstop = Ppm(if rules == Rules(5) { 1 } else { 15 });
    let terms = MarketTerms { leverage_max: u16::MAX, maintenance: Ppm(15), backstop, ..FREE };
    let spec = MarketSpec { name: "HUGE".into(), tick_value: 25_000, lot_decimals: 0, terms };
    desk.admin(Admin::ListMarket { spec, mark: Ticks(4_000_000_000) });
    desk.admin(Admin::HoldTakers { market: MarketId(0), holds: false });
    // Only a market of earlier rules is without a cap.
    let mut desk = desk.under(Rules(3)).under(rules);
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    for _ in 0..16 {
        desk.script("1 sell 68719476735@4000000000\n 2 buy 68719476735@4000000000");
    }
    desk.script("1 sell 1@4000000001 => 1 PriceOutOfRange\n 1 sell 1@2000000000");
    desk.close(1_000);
    let rate = desk.exchange.markets()[0].funding_rate;
    desk.script("mark 0 1\n close\n close");
    assert_eq!(desk.open_interest(), 0);
    rate
}

#[test]
fn a_stale_mark_stops_withdrawals_and_new_risk_but_not_the_way_out() {
    // The first rules stop any pool. Later ones stop those with no more free than the 250 in doubt.
    stale_holders_are_stopped(Rules::FIRST, 1_000, 500);
    stale_holders_are_stopped(Rules::NEWEST, 305, 450);
}

fn stale_holders_are_stopped(rules: Rules, cross: i128, isolated: i128) {
    let mut desk = Desk::guarded(rules, &[100, 100], &[cross, RICH, 1_000, 1_000]);
    let withdraw = || Op::Withdraw(Atoms(1).into());
    let adjust = |amount| Op::AdjustIsolated { market: MarketId(0), amount: Atoms(amount).into() };
    desk.apply(4, Op::SetLeverage { market: MarketId(0), leverage: 5, mode: MarginMode::Isolated });
    desk.apply(4, adjust(isolated));
    desk.script("2 sell 20@100\n 1 buy 10@100\n 4 buy 10@100\n 2 buy 10@99 #1\n 1 buy 1@90 #1");
    desk.close(5_001);
    desk.script(
        "mark 1 100
         3 buy 1@90 => 3 StalePrice
         1 buy 1@90 m1 => 1 StalePrice
         1 replace 2@90 #1 => 1 StalePrice
         1 replace 1@91 #1
         3 buy 1@90 m1
         4 buy 1@90 m1",
    );
    assert_eq!(desk.apply(1, withdraw()), "1 StalePrice");
    assert_eq!(desk.apply(4, adjust(-1)), "4 StalePrice");
    assert_eq!(desk.apply(4, adjust(1)), "4 Done");
    desk.step(|exchange, out| {
        let (holder, stale) = (AccountId(1), Err(Reject::StalePrice));
        assert_eq!(exchange.debit(holder, Atoms(1), TransferReason::Program(holder), out), stale);
        assert_eq!(exchange.require_free_margin(holder, Atoms(1)), stale);
    });
    desk.script("1 sell 10@99 ioc");
    assert_eq!(desk.apply(1, withdraw()), "1 Done, 1 Withdrawal -1");
    desk.script("mark 0 100\n 3 buy 1@90 #1");
    assert_eq!(desk.apply(4, adjust(-1)), "4 Done");
}

/// A reduce-only fill raises exposure past `position_max`, and the other side may then match it.
#[test]
fn open_sizes_cannot_be_ratcheted_up_without_end() {
    let mut desk = Desk::new(FREE, &[100], &[10i128.pow(24); 2]);
    desk.lift_cap(0);
    let mut ids = 1..;
    let mut send = |account, count, text: &str| {
        let text = text.replace('@', " 68719476735@");
        let mut orders = ids.by_ref().take(count).map(|id| op(&format!("{text} #{id}")));
        orders.any(|order| desk.apply(account, order) == "1 PositionLimit")
    };
    assert!(!send(1, 16, "buy@99") && !send(1, 16, "sell@101"));
    let is_stopped = (0..200).any(|_| {
        send(2, 16, "buy@101 ioc");
        let refused = send(1, 16, "buy@99");
        send(2, 16, "sell@100");
        send(1, 16, "buy@100 ioc reduce");
        refused || send(1, 32, "sell@101")
    });
    let position = &desk.account(1).positions[0];
    assert!(is_stopped && (1 << 41..1 << 43).contains(&position.bid_lots.0), "{position:?}");
}
