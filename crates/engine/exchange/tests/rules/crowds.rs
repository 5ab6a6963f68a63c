//! A bystander does not wait for others' work, however much of it there is.

use crate::desk::*;
use kestrel_types::*;

/// How many closes it takes until one tells this.
fn closes_until(desk: &mut Desk, told: &str) -> usize {
    (1..100).find(|_| desk.close(100).contains(told)).expect("it happens in the end")
}

#[test]
fn a_stop_fires_at_once_behind_thousands_of_another_account_in_any_market() {
    for market in ["m0", "m1"] {
        let closes = since_2(|rules| {
            let mut desk = Desk::new(FREE, &[100, 100], &[RICH, 0, RICH]).under(rules);
            desk.bulk((0..12_000).map(|id| (2, format!("sell 1@90 ioc stop=99 #{id}"))));
            desk.script(&format!("1 buy 1@90 {market}\n3 sell 1@90 ioc stop=98 {market}"));
            desk.script("mark 0 98 1 98");
            closes_until(&mut desk, "3 Taker 1@90")
        });
        assert_eq!(closes, [3, 1], "{market}");
    }
}

#[test]
fn a_market_that_got_no_turn_to_trigger_is_first_at_the_next_close() {
    let mut desk = Desk::new(FREE, &[100; 7], &[RICH; 9]);
    for market in 0..6 {
        desk.bulk((0..3_000).map(|id| (1, format!("buy 1@90 m{market} #{market}{id:04}"))));
        desk.bulk(
            (0..3).map(|id| {
                (4 + market, format!("sell 999@90 ioc stop=100 m{market} #{market}{id}"))
            }),
        );
    }
    desk.script("1 buy 1@91 m6 #99999\n3 sell 1@91 ioc stop=100 m6");
    assert_eq!(closes_until(&mut desk, "3 Taker 1@91"), 2);
}

/// Account 1 has cancelled so many bids, of which more are left than its request removes.
fn after_a_huge_cancel_all(rules: Rules, bids: u32) -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 3]).under(rules);
    desk.admin(Admin::SetLimits(Limits { ops_per_block_max: 1_000_000, ..Limits::default() }));
    desk.bulk((0..bids).map(|id| (1, format!("buy 1@{} #{id}", 91 + id % 9))));
    desk.script("2 buy 1@91\n1 cancel-all");
    desk
}

#[test]
fn a_taker_reaches_the_live_bid_behind_a_huge_cancel_all() {
    for order in ["sell 1@91 ioc", "sell 1@91 fok", "sell 1@91"] {
        let told = since_2(|rules| after_a_huge_cancel_all(rules, 110_000).apply(3, op(order)));
        assert!(!told[0].contains("Taker"), "{order}");
        assert_eq!(told[1], "3 placed 110002, 2 Maker 1@91, 3 Taker 1@91", "{order}");
    }
}

#[test]
fn a_small_cancel_all_does_not_wait_for_the_end_of_a_huge_one() {
    let closes = since_2(|rules| {
        let more_than_a_close_removes = if rules == Rules::NEWEST { 510_000 } else { 110_000 };
        let mut desk = after_a_huge_cancel_all(rules, more_than_a_close_removes);
        desk.script("2 cancel-all => 2 Done");
        closes_until(&mut desk, "2 removed 1 CancelAll")
    });
    assert_eq!(closes, [4, 1]);
}

/// Accounts from 2 on buy one lot at 1,000 from account 1, in each of some markets.
fn buy_everywhere(desk: &mut Desk, holders: u32, markets: std::ops::Range<u16>) {
    desk.bulk(markets.flat_map(|market| {
        let buys = (2..2 + holders).map(move |id| (id, format!("buy 1@1000 m{market}")));
        [(1, format!("sell {holders}@1000 m{market}"))].into_iter().chain(buys)
    }));
}

#[test]
fn a_change_in_one_market_has_only_those_examined_whom_it_endangers() {
    let mut desk = Desk::new(FREE, &[1_000; 12], &[vec![RICH], vec![2_000; 500]].concat());
    buy_everywhere(&mut desk, 500, 0..10);
    desk.script("1 sell 20@1000 m11\n2 buy 20@1000 m11\nclose");
    let before = desk.exchange.stakes_examined();
    for (market, step) in [0, 10, 11].into_iter().flat_map(|it| (0..10).map(move |at| (it, at))) {
        desk.script(&format!("mark {market} {}\nclose", [1_100, 1_000][step % 2]));
        let terms = MarketTerms { leverage_max: [19, 20][step % 2], ..FREE };
        desk.admin(Admin::SetTerms { market: MarketId(market), terms });
    }
    desk.script("mark 11 925\nclose");
    assert_eq!(desk.positions(2), [0; 0]);
    assert!(desk.exchange.stakes_examined() - before < 100);
}

#[test]
fn failing_accounts_in_many_markets_are_counted_by_size_and_delay_no_small_one() {
    const WIDE: u32 = 300;
    let deposits = [vec![RICH], vec![200 * 50; WIDE as usize], vec![50]].concat();
    let mut desk = Desk::new(FREE, &[1_000; 200], &deposits);
    buy_everywhere(&mut desk, WIDE, 0..200);
    let small = WIDE + 2;
    desk.script(&format!("1 sell 1@1000\n{small} buy 1@1000"));
    let fall: String = (0..200).map(|market| format!(" {market} 960")).collect();
    desk.script(&format!("mark{fall}"));
    // Each costs 1, and 200 for its size.
    let taken = (50_000u32 - 2).div_ceil(1 + 200);
    assert_eq!((desk.positions(small), desk.out.trades.len() as u32), (vec![], 1 + 200 * taken));
    let before = desk.exchange.stakes_examined();
    (0..10).for_each(|at| desk.script(&format!("mark 1 {}", 961 - at % 2)));
    desk.script("close");
    assert_eq!(desk.exchange.venue().liquidations_pending, WIDE - taken);
    assert!(desk.exchange.stakes_examined() - before <= 200 * u64::from(WIDE));
}

#[test]
fn orders_that_come_to_nothing_in_new_markets_keep_no_memory() {
    let mut desk = Desk::new(FREE, &[100; 200], &[0, RICH]);
    let before = desk.exchange.state_bytes();
    for (account, kind, told) in
        [(1, "", "MarginShort"), (1, "reduce", "WouldIncrease"), (2, "ioc", "Unfilled")]
    {
        for market in 0..200 {
            assert!(
                desk.apply(account, op(&format!("buy 1@100 m{market} {kind}"))).ends_with(told)
            );
        }
    }
    assert_eq!(desk.exchange.state_bytes(), before);
}
