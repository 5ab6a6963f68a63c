//! Order types, queue places and the bounds on work.

use crate::desk::*;
use kestrel_exchange::OutOfWork;
use kestrel_types::*;

fn desk() -> Desk {
    Desk::new(FREE, &[100, 100], &[RICH; 3])
}

#[test]
fn price_comes_before_time_and_trades_are_at_the_resting_price() {
    desk().script(
        "1 sell 5@102 #1
         2 sell 1@101 #1
         1 sell 1@101 #2
         3 buy 9@102 #1 => 3 placed 4, 2 Maker 1@101, 3 Taker 1@101, 1 Maker 1@101, 3 Taker 1@101, 1 Maker 5@102, 3 Taker 5@102
         3 cancel #1 => 3 cancelled 2
         3 cancel #1 => 3 gone",
    );
}

#[test]
fn each_time_in_force_keeps_its_promise() {
    desk().script(
        "1 sell 5@101 #1
         2 buy 1@101 post => 2 WouldCross
         2 buy 6@101 fok => 2 CannotFill
         2 buy 2@101 fok => 2 placed 2, 1 Maker 2@101, 2 Taker 2@101
         2 buy 4@101 ioc => 2 placed 3, 1 Maker 3@101, 2 Taker 3@101, 2 removed 1 Unfilled",
    );
}

#[test]
fn a_replace_by_the_total_leaves_open_only_what_has_not_filled() {
    let fill = "1 sell 10@101 #1\n 2 buy 4@101\n";
    desk().script(&format!(
        "{fill} 1 replace 4@101 #1 in-all => 1 SizeOutOfRange
         1 replace 7@101 #1 in-all => 1 replaced 1, 1 traded 4
         1 cancel #1 => 1 cancelled 3"
    ));
    desk().under(Rules(6)).script(&format!("{fill} 1 replace 7@101 #1 in-all => 1 SizeOutOfRange"));
}

#[test]
fn only_a_reduction_keeps_its_place_and_a_rejected_replace_changes_nothing() {
    desk().script(
        "1 sell 5@101 #1 post
         2 sell 5@101 #1
         3 buy 1@99 #1
         1 replace 4@101 #1 => 1 replaced 1
         1 replace 4@99 #1 => 1 WouldCross
         3 buy 1@101 ioc => 3 placed 4, 1 Maker 1@101, 3 Taker 1@101
         1 replace 4@101 #1 => 1 replaced 5, 1 traded 1
         3 buy 1@101 ioc => 3 placed 6, 2 Maker 1@101, 3 Taker 1@101",
    );
}

#[test]
fn a_replace_tells_all_that_its_order_has_traded_as_maker_and_as_taker() {
    desk().script(
        "2 sell 2@101
         1 buy 9@101 #1
         2 sell 3@101
         1 replace 4@101 #1 => 1 replaced 2, 1 traded 5
         2 buy 1@101 fok => 2 CannotFill
         2 sell 5@101 fok => 2 CannotFill
         2 sell 1@102
         1 replace 7@102 #1 => 1 replaced 5, 1 traded 5, 2 Maker 1@102, 1 Taker 1@102
         1 replace 7@99 #1 => 1 replaced 6, 1 traded 6
         1 cancel #1 => 1 cancelled 7
         1 buy 9@99 #1
         1 replace 7@98 #1 => 1 replaced 8",
    );
}

/// Elsewhere, a modify has been reported as an accept and then a cancel under one client id.
#[test]
fn a_replace_is_one_event_and_keeps_both_names() {
    desk().script(
        "1 buy 5@99 #7 tag=9
         1 replace 5@98 #7 => 1 replaced 2
         1 buy 1@90 #7 => 1 DuplicateClientId
         1 buy 1@90 #8 tag=9 => 1 DuplicateClientId
         1 cancel tag=9 => 1 cancelled 5
         1 cancel #7 => 1 gone",
    );
}

#[test]
fn an_account_never_trades_with_itself() {
    desk().script(
        "1 sell 5@101 #1
         2 sell 5@101 #1
         1 buy 2@101 #2 => 1 placed 3, 1 removed 5 SelfTrade, 2 Maker 2@101, 1 Taker 2@101",
    );
}

#[test]
fn a_reduce_only_order_never_opens_a_position() {
    desk().script(
        "1 sell 1@100 reduce => 1 WouldIncrease
         2 sell 3@100
         1 buy 3@100
         1 sell 9@101 #1 reduce
         1 sell 9@102 #2 reduce
         3 buy 9@102 ioc => 3 placed 5, 1 Maker 3@101, 3 Taker 3@101, 1 traded 3, 1 removed 6 ReduceOnly, 1 removed 9 ReduceOnly, 3 removed 6 Unfilled
         1 buy 9@99 #3
         3 sell 9@99 reduce => 3 placed 7, 1 Maker 3@99, 3 Taker 3@99, 3 traded 3, 3 removed 6 ReduceOnly",
    );
}

#[test]
fn triggers_fire_at_the_close_that_sees_their_mark() {
    desk().script(
        "2 buy 9@90 #1
         1 sell 2@80 ioc stop=95 #1
         1 sell 2@80 reduce profit=105 #2
         mark 0 96
         close =>
         mark 0 95
         close => 1 triggered 4, 2 Maker 2@90, 1 Taker 2@90
         mark 0 105
         close => 1 removed 2 ReduceOnly",
    );
}

#[test]
fn the_dead_man_switch_fires_once_at_its_time() {
    let mut desk = desk();
    assert_eq!(desk.apply(1, Op::SetDeadMan { at: Some(Millis(0)) }), "1 TimeOutOfRange");
    desk.apply(1, Op::SetDeadMan { at: Some(Millis(200)) });
    desk.script(
        "1 buy 2@90 m1 #1
         1 buy 1@90 #2
         close =>
         close => 1 removed 1 DeadMan, 1 removed 2 DeadMan
         1 buy 1@90 #2
         close =>",
    );
}

/// Elsewhere, tiny prices have given fills whose value rounded to zero.
#[test]
fn the_smallest_trade_is_worth_a_whole_atom() {
    let mut desk = Desk::new(MarketTerms { taker_fee: Ppm(1), ..FREE }, &[1], &[10, 10]);
    let spec = MarketSpec { name: "DUST".into(), tick_value: 0, lot_decimals: 0, terms: FREE };
    assert_eq!(desk.admin(Admin::ListMarket { spec, mark: Ticks(1) }), "0 SettingOutOfRange");
    desk.script("1 sell 1@0 => 1 PriceOutOfRange\n 1 sell 1@1\n 2 buy 1@1");
    assert_eq!(
        (desk.account(2).positions[0].cost, desk.account(2).collateral),
        (Atoms(1), Atoms(9))
    );
}

#[test]
fn limits_throttle_orders_but_never_cancels() {
    let mut desk = desk();
    let limits = Limits { open_orders_max: 1, ops_per_block_max: 2, ..Limits::default() };
    desk.admin(Admin::SetLimits(limits));
    desk.script(
        "1 buy 1@90 #1
         1 buy 1@90 #2 => 1 OpenOrderLimit
         1 buy 1@90 #2 => 1 RateLimit
         1 cancel #1 => 1 cancelled 1
         close
         1 buy 1@90 #2 => 1 placed 2",
    );
    desk.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Halted });
    desk.script("1 replace 1@91 #2 => 1 MarketNotOpen\n 1 cancel #2 => 1 cancelled 1");
}

#[test]
fn a_sweep_stops_after_a_thousand_orders() {
    let mut desk = desk();
    desk.bulk((0..1_500).map(|id| (1, format!("sell 1@101 #{id}"))));
    assert!(desk.apply(2, op("buy 1500@101")).ends_with("2 removed 500 WorkLimit"));
    assert_eq!(desk.out.trades.len(), 1_000);
}

#[test]
fn a_huge_cancel_all_carries_over_and_what_it_dooms_never_trades() {
    let mut desk = desk();
    desk.admin(Admin::SetLimits(Limits { ops_per_block_max: 1_000_000, ..Limits::default() }));
    desk.bulk((0..505_000).map(|id| (1, format!("sell 1@{} #{id}", 530_000 - id))));
    desk.apply(1, op("cancel-all"));
    assert_eq!(desk.account(1).open_orders, 455_000);
    desk.script(
        "1 sell 1@25001 #0
         2 buy 1@25001 ioc => 2 placed 505002, 1 Maker 1@25001, 2 Taker 1@25001
         2 buy 1@25001 ioc => 2 placed 505003, 2 removed 1 Unfilled
         2 buy 1@25001 => 2 placed 505004, 1 removed 1 CancelAll
         2 cancel #0
         1 sell 1@200 #0
         close",
    );
    assert_eq!(desk.account(1).open_orders, 5_000);
    desk.script("close\n 1 cancel-all => 1 Done, 1 removed 1 CancelAll");
}

#[test]
fn an_action_past_its_work_leaves_no_trace() {
    let mut desk = desk();
    desk.script("1 sell 1@101 #1\n 2 sell 1@101 #1");
    let mut act = |work_max, expected| {
        desk.step(|exchange, out| {
            assert_eq!(exchange.act(AccountId(3), &op("buy 2@101"), work_max, out), expected)
        })
    };
    assert_eq!(act(2, Err(OutOfWork)), "");
    assert_eq!(
        act(3, Ok(3)),
        "3 placed 3, 1 Maker 1@101, 3 Taker 1@101, 2 Maker 1@101, 3 Taker 1@101"
    );
    assert_eq!(desk.out.trades[0].seq, TradeSeq(1));
}

#[test]
fn a_delta_has_only_the_levels_that_differ() {
    let mut desk = desk();
    desk.script("1 buy 1@98 #1\n 1 buy 1@97 #2\n close\n 1 cancel #1\n 1 cancel #2\n 2 buy 1@98\n 2 buy 3@99 #1\n close");
    let bids =
        [(99, 3), (97, 0)].map(|(price, lots)| Level { price: Ticks(price), lots: Lots(lots) });
    let delta =
        BookLevels { market: MarketId(0), seq: BookSeq(2), bids: bids.into(), asks: Vec::new() };
    assert_eq!(desk.out.books, [delta]);
}

#[test]
fn pages_of_orders_join_up_across_markets() {
    let mut desk = desk();
    desk.bulk((1..=20_000).map(|id| (1, format!("buy 1@90 m{} #{id}", id % 3 % 2))));
    desk.bulk((1..=20_000).step_by(2).map(|id| (1, format!("cancel #{id}"))));
    for after in (0..=20_020).step_by(7) {
        let page = desk.exchange.orders(AccountId(1), OrderId(after), 9).unwrap();
        let expected = (after + 1..=20_000).filter(|id| id % 2 == 0).take(9);
        assert!(page.iter().map(|order| order.order_id.0).eq(expected), "after {after}");
    }
}

#[test]
fn failed_fill_or_kill_orders_use_up_the_steps_of_their_block() {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 203]);
    desk.bulk((0..1_000).map(|id| (1, format!("sell 1@101 #{id}"))));
    desk.bulk((4..204).map(|account| (account, "buy 1001@101 fok".into())));
    assert!(desk.apply(3, op("buy 20@101 ioc")).ends_with("3 removed 4 WorkLimit"));
    desk.close(100);
    assert!(desk.apply(3, op("buy 20@101 ioc")).ends_with("3 Taker 1@101"));
}

#[test]
fn triggers_and_dead_men_past_the_bound_wait_for_the_next_close_in_order() {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 1_200]);
    desk.bulk((0..6_000).map(|id| (1 + id % 1_200, format!("buy 1@90 stop=100 #{id}"))));
    assert!(desk.close(100).ends_with("200 triggered 11000"));
    assert!(desk.close(100).starts_with("201 triggered 11001"));
    // Later rules bound only programs' switches.
    let mut desk = desk.under(Rules(5));
    for account in 1..=1_200 {
        desk.apply(account, Op::SetDeadMan { at: Some(Millis(250)) });
    }
    assert!(desk.close(100).ends_with(" 1000 removed 1 DeadMan"));
    assert!(desk.close(100).starts_with("1001 removed 1 DeadMan"));
}
