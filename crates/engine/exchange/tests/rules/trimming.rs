//! A move of the marks takes the quotes that a cross pool can no longer pay for.

use crate::desk::*;
use kestrel_types::*;
use kestrel_workers::Workers;

/// The manual's example: at a mark of 1,000 it has 590, and needs 750, 100 and 40.
fn maker(rules: Rules) -> Desk {
    let mut desk = Desk::new(FREE, &[1_040, 1_000, 800], &[990, RICH]).under(rules);
    desk.script(
        "2 sell 10@1040
         1 buy 10@1040
         1 buy 1@700 m2 #1
         1 sell 2@1100 m1 #2
         1 buy 1@900 m1 #3
         1 sell 15@1200 #4
         1 buy 5@800 #5
         1 buy 7@2000 #6 stop=1900
         1 sell 9@1300 #7 reduce",
    );
    desk
}

#[test]
fn the_largest_order_margins_go_until_they_cover_what_the_pool_lacks() {
    let (bid, others) =
        ("1 removed 5 MarginShort", "1 removed 2 MarginShort, 1 removed 1 MarginShort");
    for (mark, removed) in [
        (1_033, String::new()),
        (1_032, bid.into()),
        (1_006, bid.into()),
        (1_005, format!("{bid}, {others}")),
        (1_000, format!("{bid}, {others}")),
        (990, format!("{bid}, {others}, 1 removed 1 MarginShort")),
    ] {
        maker(Rules::NEWEST).script(&format!("mark 0 {mark} => 0 Done{}", told(&removed)));
        maker(Rules(6)).script(&format!("mark 0 {mark} => 0 Done"));
    }
}

fn told(events: &str) -> String {
    if events.is_empty() { String::new() } else { format!(", {events}") }
}

#[test]
fn a_failing_pool_loses_its_quotes_before_an_earlier_liquidation_can_meet_them() {
    let taken = [Rules(6), Rules::NEWEST].map(|rules| {
        let mut desk = Desk::new(FREE, &[1_000], &[500, 550, RICH]).under(rules);
        desk.script("3 sell 20@1000\n 1 buy 10@1000\n 2 buy 10@1000\n 2 buy 1@960");
        let told = desk.apply(0, Op::SetPrices(vec![(MarketId(0), Ticks(960))]));
        (told.contains("2 removed 1 Liquidation"), desk.exchange.match_counts().exact)
    });
    assert_eq!(taken, [(false, 1), (true, 0)]);
}

/// Each is long 1 with 100, and bids for 1 in one of two other markets.
fn crowd(accounts: u32) -> Desk {
    let deposits = Vec::from_iter((0..accounts).map(|_| 100).chain([RICH]));
    let mut desk = Desk::new(FREE, &[1_000; 3], &deposits);
    desk.apply(accounts + 1, op(&format!("sell {accounts}@1000")));
    let orders =
        |it| ["buy 1@1000".into(), format!("buy 1@1000 m{} #1", 1 + it % 2)].map(|op| (it, op));
    desk.bulk((1..=accounts).flat_map(orders));
    desk
}

#[test]
fn takers_then_need_no_exact_check() {
    let checks = [Rules(6), Rules::NEWEST].map(|rules| {
        let mut desk = crowd(100);
        desk.exchange.set_rules(rules);
        desk.script("mark 0 990\n 101 sell 50@900 m1 ioc");
        desk.exchange.match_counts().exact
    });
    assert_eq!(checks, [50, 0]);
}

#[test]
fn the_budget_goes_to_the_lowest_accounts_and_the_next_move_reaches_the_others() {
    let mut desk = crowd(100);
    desk.exchange.shrink_budgets(70);
    desk.exchange.set_workers(Workers::shuffled(1));
    for (script, accounts) in [("mark 0 990", 1..71), ("close", 0..0), ("mark 0 989", 71..101)] {
        desk.script(script);
        let removed = desk.out.events.iter().filter(|it| matches!(it.1, Event::Removed { .. }));
        assert_eq!(Vec::from_iter(removed.map(|it| it.0.0)), Vec::from_iter(accounts));
    }
}

#[test]
fn an_account_with_very_many_orders_is_left_to_the_takers() {
    let left = [19_999, 20_000].map(|stops| {
        let mut desk = crowd(1);
        desk.bulk((0..stops).map(|id| (1, format!("buy 1@2000 #{} stop=1900", id + 2))));
        desk.script("mark 0 990");
        desk.account(1).open_orders - stops
    });
    assert_eq!(left, [0, 1]);
}

#[test]
fn a_wrong_price_in_a_halted_market_raises_no_margin_for_which_quotes_or_stops_go() {
    for has_position in [true, false] {
        let left = [Rules(7), Rules::NEWEST].map(|rules| {
            let mut desk = Desk::guarded(rules, &[1_000, 1_000], &[5_600, RICH]);
            let bid = if has_position { "2 buy 100@1000" } else { "2 buy 1@1" };
            desk.script(&format!("{bid}\n 1 sell 100@1000 #1\n 1 buy 10@990 m1 #2"));
            desk.script("1 buy 1@1001 m1 #3 stop=1001");
            desk.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Halted });
            desk.script("mark 0 1200\n mark 1 1001\n close");
            desk.account(1).open_orders
        });
        let kept = u32::from(!has_position) + 2;
        assert!(left[0] < kept && left[1] == kept, "{left:?}");
    }
}
