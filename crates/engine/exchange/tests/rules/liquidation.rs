//! The book, the fund and deleveraging; bots; settled markets.

use crate::desk::*;
use kestrel_exchange::Liquidated;
use kestrel_types::*;

/// Account 1 is long 10 at 100 with 50 of collateral.
fn lone_long(terms: MarketTerms, insurance: i128) -> Desk {
    let mut desk = Desk::new(terms, &[100], &[50, RICH, 0]);
    desk.admin(Admin::FundInsurance(Atoms(insurance)));
    desk.script("2 sell 10@100\n 1 buy 10@100");
    desk
}

/// Elsewhere, liquidating a market's whole open interest has halted a chain.
#[test]
fn the_fund_covers_a_liquidation_of_the_whole_open_interest() {
    let mut desk = lone_long(FREE, 100);
    desk.script(
        "1 sell 1@120 #1
         2 buy 10@94
         mark 0 94 => 0 Done, 1 removed 1 Liquidation, 4 Takeover 10@94, 1 TakenOver 10@94, 1 Insurance 10, 2 Maker 10@94, 4 Liquidated 10@94
         close => 4 Insurance 90",
    );
    assert_eq!(desk.account(1).equity, Atoms(0));
    assert_eq!((desk.exchange.venue().insurance, desk.open_interest()), (Atoms(90), 0));
}

/// Account 1 is long 10,000 against account 2, which takes all that it can by these trades.
fn milked(rules: Rules, trades: &str, mark: u32) -> i128 {
    let terms = MarketTerms { liquidation_fee: Ppm(5_000), ..FREE };
    let mut desk = Desk::new(terms, &[10_000], &[5_001_000, RICH]).under(rules);
    desk.admin(Admin::FundInsurance(Atoms(RICH)));
    desk.script(&format!("2 sell 10001@10000\n 1 buy 10001@10000\n {trades}\n 2 cancel-all"));
    desk.script(&format!("mark 0 {mark}\n 2 buy 7000@{}", mark * 9_706 / 10_000));
    desk.step(|it, out| _ = it.liquidate(AccountId(2), AccountId(1), MarketId(0), 99, out));
    desk.script(&format!("2 cancel-all\n 2 buy 10000@{}\n close", mark * 9_501 / 10_000));
    desk.script(&format!("2 cancel-all\n mark 0 {}\n close", mark - 1));
    RICH - desk.exchange.venue().insurance.0
}

#[test]
fn a_pair_takes_nothing_from_the_fund_on_a_tick() {
    // The first hands its margin over down to maintenance, and the second loses it to the mark.
    for (trades, mark) in [("2 buy 206@1\n 1 sell 206@1", 9_999), ("", 9_790)] {
        let [second, newest] = since_2(|rules| milked(rules, trades, mark));
        assert!(second > 500_000 && newest <= 0, "{trades}: {second}, {newest}");
    }
}

#[test]
fn closing_a_part_costs_a_pool_without_free_margin_at_most_that_parts_share() {
    let mut desk = Desk::new(FREE, &[10_000], &[50_000, RICH]);
    desk.script(
        "2 sell 100@10000\n 1 buy 100@10000\n mark 0 9900
         2 buy 10@9499
         1 sell 10@1 ioc => 1 placed 4, 1 removed 10 MarginShort
         2 buy 10@9500 #1
         1 sell 10@1 ioc => 1 placed 6, 2 Maker 10@9500, 1 Taker 10@9500",
    );
}

#[test]
fn nobody_is_liquidated_on_a_stale_price() {
    let mut desk = lone_long(FREE, 100);
    desk.script("2 buy 10@96\n mark 0 97");
    assert_eq!(desk.close(60_000), "");
    desk.admin(Admin::SetTerms {
        market: MarketId(0),
        terms: MarketTerms { backstop: Ppm(30_000), ..FREE },
    });
    desk.script("close =>");
    assert_eq!(desk.exchange.venue().liquidations_pending, 1);
    desk.script("mark 0 96 => 0 Done, 2 Maker 10@96, 1 Liquidated 10@96");
}

#[test]
fn a_halted_position_counts_at_its_last_trusted_mark_or_a_better_one_since() {
    let mut desk = Desk::new(FREE, &[100, 100], &[55, RICH]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 2 sell 1@100 m1\n 1 buy 1@100 m1");
    desk.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
    desk.admin(Admin::FundInsurance(Atoms(1_000)));
    desk.script(
        "2 buy 10@96
         mark 1 1
         close =>
         mark 1 150 0 92 => 0 Done
         close =>
         mark 0 96 1 1 => 0 Done, 2 Maker 10@96, 1 Liquidated 10@96
         close =>",
    );
    let account = desk.account(1);
    assert_eq!((account.collateral, account.positions[0].lots), (Atoms(15), NetLots(1)));
}

#[test]
fn what_the_book_leaves_goes_to_the_fund_at_the_cushions_price_and_the_fee_takes_the_rest() {
    let mut desk =
        Desk::new(MarketTerms { liquidation_fee: Ppm(5_000), ..FREE }, &[100], &[53, RICH]);
    desk.script(
        "2 sell 10@100\n 1 buy 10@100\n 2 buy 2@95\n 2 buy 10@94 #1
         mark 0 96 => 0 Done, 2 Maker 2@95, 1 Liquidated 2@95, 3 Takeover 8@95, 1 TakenOver 8@95, 1 Insurance -3",
    );
    assert_eq!(desk.worth(), [0, RICH + 42, 11]);
}

#[test]
fn a_bot_may_act_between_maintenance_and_the_backstop_and_earns_the_fee() {
    let mut desk = lone_long(MarketTerms { liquidation_fee: Ppm(5_000), ..FREE }, 100);
    let bot = |desk: &mut Desk, expected| {
        desk.step(|exchange, out| {
            let outcome = exchange.liquidate(AccountId(3), AccountId(1), MarketId(0), 10, out);
            assert_eq!(outcome.unwrap().0, expected);
        })
    };
    desk.script("2 buy 10@96\n mark 0 98");
    bot(&mut desk, Err(Reject::NotLiquidatable));
    desk.script("mark 0 97\n close =>");
    assert_eq!(
        bot(&mut desk, Ok(Liquidated { lots: Lots(10), reward: Atoms(5) })),
        "2 Maker 10@96, 1 Liquidated 10@96, 1 Insurance -5, 3 Program(AccountId(1)) 5"
    );
    bot(&mut desk, Err(Reject::NotLiquidatable));
}

/// Elsewhere, failed attempts have not counted towards the bound.
#[test]
fn a_crowd_that_the_book_cannot_take_goes_to_the_fund_in_bounded_turns() {
    const CROWD: u32 = 30_000;
    let deposits: Vec<i128> = (0..=CROWD).map(|at| if at == 0 { RICH } else { 50 }).collect();
    let mut desk = Desk::new(FREE, &[100], &deposits);
    desk.script("1 sell 600000@100");
    desk.bulk((2..2 + CROWD).map(|id| (id, "buy 10@100".into())));
    let mut counts = Vec::new();
    for step in ["mark 0 96", "mark 0 96", "close", "mark 0 100", "close", "mark 0 96", "close"] {
        desk.script(step);
        counts.push(desk.out.trades.len() as u32);
        if step == "close" {
            let is_failing = |it: &AccountInfo| it.maintenance_margin.0 > 0 && it.equity.0 < 20;
            let failing = (2..2 + CROWD).map(|id| desk.account(id)).filter(is_failing).count();
            assert_eq!(desk.exchange.venue().liquidations_pending as usize, failing);
        }
    }
    assert_eq!(counts, [25_000, 0, 0, 0, 0, 5_000, 0]);
}

/// Elsewhere, a backstop that shared collateral with other vaults has never been deleveraged.
#[test]
fn a_squeezed_short_loses_only_its_own_and_the_largest_long_goes_first() {
    let first = "close => 3 Deleveraged 600@199, 1 Liquidated 600@199, 2 Deleveraged 400@199, 1 Liquidated 400@199";
    let newest = "=> 0 Done, 5 Takeover 1000@400, 1 TakenOver 1000@400, 1 Insurance 200200, 3 Deleveraged 600@200, 5 Liquidated 600@200, 3 Insurance -120, 2 Deleveraged 400@200, 5 Liquidated 400@200, 2 Insurance -80";
    for (rules, events, left) in
        [(Rules::FIRST, format!("\n{first}"), 800), (Rules::NEWEST, newest.into(), 0)]
    {
        let mut desk = Desk::new(FREE, &[100], &[100_000, RICH, RICH, 5_000_000]).under(rules);
        desk.script("2 buy 400@101\n 3 buy 600@99\n 1 sell 1000@99\n mark 0 150\n close =>");
        desk.script(&format!("mark 0 400 {events}"));
        assert_eq!([1, 4].map(|id| desk.account(id).equity.0), [left, 5_000_000]);
        assert_eq!((desk.exchange.venue().insurance, desk.open_interest()), (Atoms(0), 0));
    }
}

#[test]
fn a_slow_slide_is_caught_at_the_first_mark_below_the_backstop() {
    let mut desk = Desk::new(FREE, &[100_000], &[500_000, RICH]);
    desk.script("2 sell 10@100000\n 1 buy 10@100000\n 2 buy 10@51000");
    let caught = (50_000..100_000).rev().find(|mark| {
        desk.script(&format!("mark 0 {mark}"));
        !desk.out.trades.is_empty()
    });
    // Equity is 10 × mark − 500,000, and the backstop is 2% of 10 × mark.
    assert_eq!(caught, Some(51_020));
}

#[test]
fn a_settled_market_ends_with_no_orders_and_no_positions() {
    let mut desk = lone_long(FREE, 100);
    desk.script("2 sell 1@120 #1\n 2 buy 2@80 #2\n 2 buy 3@80 stop=130 #3");
    desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(90) });
    desk.script(
        "2 buy 1@80 => 2 MarketNotOpen
         close => 4 Takeover 10@90, 1 TakenOver 10@90, 1 Insurance 50, 2 removed 2 MarketSettled, 2 removed 1 MarketSettled, 2 removed 3 MarketSettled, 4 Settled 10@90, 2 Settled 10@90, 4 Insurance 50",
    );
}

#[test]
fn a_takeover_stops_once_the_pool_has_its_backstop_margin() {
    let left = since_5(|rules| {
        let (maintenance, backstop) = (Ppm(160_000), Ppm(110_000));
        let terms = MarketTerms { leverage_max: 3, maintenance, backstop, ..FREE };
        let mut desk = Desk::new(terms, &[1_400, 1_000], &[46_900, RICH]).under(rules);
        desk.script("2 sell 90@1400\n 1 buy 90@1400\n 2 sell 10@1000 m1\n 1 buy 10@1000 m1");
        desk.script("mark 0 1000");
        (desk.positions(1), desk.account(1).equity.0)
    });
    assert_eq!(left, [(vec![], 5_900), (vec![10], 6_400)]);
}
