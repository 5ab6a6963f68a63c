//! Nothing outlives the position that it belongs to.

use crate::desk::*;
use kestrel_types::*;

/// Account 1 has 1,000, and is long 10 at 100 on 400 of it.
fn isolated_long(rules: Rules) -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[1_000, RICH, 1_000]).under(rules);
    desk.isolate(1, 0, 400);
    desk.script("2 sell 10@100\n 1 buy 10@100");
    desk
}

fn cross_and_isolated(desk: &Desk, account: u32) -> (i128, Option<i128>) {
    let account = desk.account(account);
    (account.collateral.0, account.positions.first().and_then(|it| Some(it.isolated?.0)))
}

#[test]
fn a_settled_market_returns_isolated_collateral_even_if_it_settled_under_the_first_rules() {
    for rules in Rules::supported() {
        let mut desk = isolated_long(rules);
        desk.isolate(3, 0, 70);
        desk.apply(
            2,
            Op::SetLeverage { market: MarketId(0), leverage: 3, mode: MarginMode::Cross },
        );
        desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(110) });
        desk.close(100);
        if rules == Rules::FIRST {
            assert_eq!(cross_and_isolated(&desk, 1), (600, Some(500)));
            desk = desk.under(Rules::NEWEST);
            desk.close(100);
        }
        assert_eq!([1, 3].map(|id| cross_and_isolated(&desk, id)), [(1_100, None), (1_000, None)]);
        assert_eq!(desk.account(2).positions, []);
    }
}

#[test]
fn isolated_collateral_returns_after_a_close_or_a_liquidation() {
    for ending in ["2 buy 10@61\n mark 0 61\n 1 sell 10@61", "2 buy 10@61\n mark 0 61\n close"] {
        let ended = |rules| {
            let mut desk = isolated_long(rules);
            desk.script(ending);
            cross_and_isolated(&desk, 1)
        };
        assert_eq!([Rules::FIRST, Rules::NEWEST].map(ended), [(600, Some(10)), (610, Some(0))]);
    }
}

#[test]
fn isolated_collateral_stays_for_a_flipped_position_and_for_live_orders() {
    for script in ["2 buy 15@100\n 1 sell 15@100", "1 buy 5@90 #1\n 2 buy 10@100\n 1 sell 10@100"] {
        let mut desk = isolated_long(Rules::NEWEST);
        desk.script(script);
        assert_eq!(cross_and_isolated(&desk, 1), (600, Some(400)));
    }
}

#[test]
fn the_exits_of_a_position_never_hit_a_later_one() {
    let closed = "2 buy 10@100\n 1 sell 10@100\n 2 sell 10@100\n 1 buy 10@100";
    let taken = "1 sell 10@100\n 2 buy 10@100\n 2 sell 10@100\n 1 buy 10@100";
    let flipped = "2 buy 15@100\n 1 sell 15@100\n 2 sell 15@100\n 1 buy 15@100";
    let deleveraged = "3 sell 100@100\n 2 buy 100@100\n mark 0 111\n close
        mark 0 100\n 2 sell 10@100\n 1 buy 10@100";
    for story in [closed, taken, flipped, deleveraged] {
        let exits_left = |rules| {
            let mut desk = Desk::new(FREE, &[100], &[1_000, RICH, 1_000]).under(rules);
            desk.script(
                "2 sell 10@100\n 1 buy 10@100\n 1 sell 10@130 reduce #1
                 1 sell 10@70 reduce stop=80 #2\n 1 sell 10@120 reduce profit=125 #3",
            );
            desk.script(story);
            assert_eq!(desk.account(1).positions[0].lots, NetLots(10), "{story}");
            desk.account(1).open_orders
        };
        assert_eq!([Rules::FIRST, Rules::NEWEST].map(exits_left), [3, 0], "{story}");
    }
}

#[test]
fn orders_that_were_not_the_positions_exits_stay() {
    let mut desk = Desk::new(FREE, &[100], &[1_000, RICH]);
    desk.script(
        "1 sell 10@70 reduce stop=80 #1
         2 sell 10@100
         1 buy 10@100
         1 sell 10@60 stop=70 #2
         1 buy 10@130 reduce stop=120 #3
         2 buy 10@100
         1 sell 4@100
         1 sell 7@100 fok => 1 CannotFill
         1 sell 6@100 => 1 placed 8, 2 Maker 6@100, 1 Taker 6@100, 1 removed 10 ReduceOnly",
    );
    assert_eq!(desk.account(1).open_orders, 2);
}

#[test]
fn an_isolated_debt_from_the_first_rules_stays_out_of_the_cross_pool_until_the_fund_has_paid() {
    let mut desk = Desk::new(FREE, &[100], &[1_000, RICH, 10]).under(Rules::FIRST);
    desk.isolate(1, 0, 6);
    desk.script(
        "1 sell 1@100\n 2 buy 1@100\n mark 0 200\n 2 sell 1@200\n 3 buy 1@200\n mark 0 100
         close => 1 Deleveraged 1@190, 3 Liquidated 1@190",
    );
    let mut desk = desk.under(Rules::NEWEST);
    let cross = Op::SetLeverage { market: MarketId(0), leverage: 20, mode: MarginMode::Cross };
    assert_eq!(desk.apply(1, cross.clone()), "1 MarginMode");
    desk.script("close => 1 Insurance 84");
    assert_eq!(desk.apply(1, cross), "1 Done");
    assert_eq!(desk.account(1).collateral, Atoms(994));
}
