//! The fund's takeovers and sales, and the waterfall's bounds on work.

use crate::desk::*;
use kestrel_types::*;

const FUND: i128 = 1_000_000_000;

/// Account 1 is long 100,000 lots at 20 times against account 2, and the mark slides by 1% at a time.
/// Account 3 bids half a percent under each new mark. Gives the fund's gain at each.
fn slide(rules: Rules, depth: u32) -> (Vec<i128>, Desk) {
    let mut desk = Desk::new(FREE, &[10_000], &[50_000_000, RICH, RICH]).under(rules);
    desk.admin(Admin::FundInsurance(Atoms(FUND)));
    desk.script("2 sell 100000@10000\n 1 buy 100000@10000");
    let step = |mark: u32| {
        desk.script(&format!("3 cancel-all\n 3 buy {depth}@{}\n mark 0 {mark}\n close", mark - 50));
        desk.exchange.venue().insurance.0 - FUND
    };
    ([9_900, 9_800, 9_700, 9_600, 9_500, 9_400].map(step).into(), desk)
}

#[test]
fn a_failing_account_is_taken_over_at_its_first_failing_mark_at_no_cost_to_the_fund() {
    let [third, newest] = since_3(|rules| slide(rules, 100).0);
    assert!(third[..5] == [0; 5] && third[5] < -9_000_000, "{third:?}");
    // It has 1% left at 9,600, which the fund gets less what the first two bids took.
    assert_eq!(newest[..4], [0, 0, 0, 9_990_000]);
    let (gains, desk) = slide(Rules::NEWEST, 100_000);
    assert_eq!((gains, desk.exchange.fund().account), (vec![0; 6], None));
}

#[test]
fn a_halted_position_does_not_let_a_pool_ride_a_slide_past_deep_bids() {
    let [third, newest] = since_3(|rules| {
        let mut desk = Desk::new(FREE, &[100, 100], &[101_000, RICH, RICH]).under(rules);
        desk.admin(Admin::FundInsurance(Atoms(FUND)));
        desk.script(
            "2 sell 10000@100\n 1 buy 10000@100\n 2 sell 10000@100 m1\n 1 buy 10000@100 m1",
        );
        desk.set_status(1, MarketStatus::Halted);
        for mark in (70..100).rev() {
            desk.script(&format!("3 cancel-all\n 3 buy 10000@{mark}\n mark 0 {mark}\n close"));
        }
        desk.set_status(1, MarketStatus::Open);
        desk.script("mark 1 100\n close");
        (desk.account(1).equity.0, desk.exchange.venue().insurance.0 - FUND)
    });
    assert_eq!([third, newest], [(0, -199_000), (31_000, 0)]);
}

/// The fund has taken 100 lots of this side at the mark of 10,000, and has this much equity.
fn fund_holding(side: Side, equity: i128) -> Desk {
    let (start, [own, other]) =
        if side == Side::Buy { (11_000, ["buy", "sell"]) } else { (9_000, ["sell", "buy"]) };
    let mut desk = Desk::new(FREE, &[start], &[60_000, RICH, RICH]);
    desk.admin(Admin::FundInsurance(Atoms(40_000 + equity)));
    desk.script(&format!("2 {other} 100@{start}\n 1 {own} 100@{start}\n mark 0 10000\n close"));
    assert_eq!(desk.exchange.venue().insurance.0, equity);
    desk
}

#[test]
fn the_fund_sells_within_half_the_backstop_and_within_its_equity() {
    let cases = [
        (Side::Buy, FUND, "buy", [9_899, 9_900]),
        (Side::Sell, FUND, "sell", [10_100, 10_099]),
        (Side::Buy, 799, "buy", [9_992, 9_993]),
        (Side::Buy, 0, "buy", [9_999, 10_000]),
    ];
    for (side, equity, verb, [too_far, within]) in cases {
        let mut desk = fund_holding(side, equity);
        desk.script(&format!(
            "3 {verb} 60@{too_far} #1\n close =>
             3 {verb} 100@{within} #2\n close => 3 Maker 100@{within}, 4 Liquidated 100@{within}"
        ));
        assert!(desk.exchange.venue().insurance >= Atoms::ZERO);
    }
}

#[test]
fn the_fund_pays_funding_and_nobody_liquidates_it() {
    let mut desk = fund_holding(Side::Buy, 10_000);
    desk.step(|it, out| {
        let outcome = it.liquidate(AccountId(3), AccountId(4), MarketId(0), 10, out);
        assert_eq!(outcome.unwrap().0, Err(Reject::NotLiquidatable));
    });
    assert_eq!(desk.exchange.venue().liquidations_pending, 0);

    let mut desk = fund_holding(Side::Sell, 10_000);
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    desk.script("3 buy 1@10080");
    (0..9).for_each(|_| drop(desk.close(100)));
    assert_eq!(desk.worth()[3] - 10_000, RICH + 100_000 - desk.worth()[1]);
    assert!(desk.worth()[3] > 10_000);
}

#[test]
fn a_position_in_a_settled_market_needs_no_margin() {
    let mut desk = Desk::new(FREE, &[100, 100], &[5_050, RICH]);
    desk.script("2 sell 1000@100\n 1 buy 1000@100\n 2 sell 10@100 m1\n 1 buy 10@100 m1");
    desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(96) });
    desk.script("close => 1 Settled 1000@96, 2 Settled 1000@96");
}

const MARKETS: u16 = 1_000;
/// Each costs 1,001, so a block deals with 50.
const WIDE: u32 = 75;

/// Accounts from 2 have a setting in every market, and are long 10 in the first against account 1.
fn wide_crowd() -> Desk {
    let deposits = [vec![RICH], vec![50; WIDE as usize]].concat();
    let mut desk = Desk::new(FREE, &[100; MARKETS as usize], &deposits);
    desk.script(&format!("1 sell {}@100", 10 * WIDE));
    desk.bulk((2..2 + WIDE).map(|id| (id, "buy 10@100".into())));
    desk.step(|it, out| {
        for (id, market) in (2..2 + WIDE).flat_map(|id| (0..MARKETS).map(move |it| (id, it))) {
            let (market, mode) = (MarketId(market), MarginMode::Cross);
            it.apply(AccountId(id), &Op::SetLeverage { market, leverage: 20, mode }, out);
        }
    });
    desk.script("close");
    desk
}

#[test]
fn work_that_is_carried_over_holds_back_withdrawals_and_nothing_else() {
    for mark in [96, 90] {
        let (mut desk, withdraw) = (wide_crowd(), Op::Withdraw(Atoms(1).into()));
        desk.script(&format!("mark 0 {mark}"));
        assert_eq!((desk.positions(51), desk.positions(52)), (vec![], vec![10]));
        desk.script("close\n 1 buy 1@10 m1 => 1 placed 77");
        assert_eq!(desk.exchange.venue().liquidations_pending, WIDE - 50);
        assert_eq!(desk.apply(1, withdraw.clone()), "1 LiquidationsPending");
        assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(1))), "0 LiquidationsPending");
        desk.script("close");
        assert_eq!(desk.apply(1, withdraw), "1 Done, 1 Withdrawal -1");
        let venue = desk.exchange.venue();
        assert_eq!((venue.liquidations_pending, venue.debt()), (0, Atoms::ZERO));
    }
}

#[test]
fn work_that_is_carried_over_goes_on_after_the_next_request_also_on_a_replica_that_has_just_loaded()
{
    let mut desk = wide_crowd();
    desk.script("mark 0 96\n close");
    let (mut loaded, mut records) = (Desk::new(FREE, &[], &[]), Vec::new());
    desk.exchange.dump(&mut |key, value| records.push((key.to_vec(), value.to_vec())));
    loaded.exchange.load_records(records.iter().map(|it| (&it.0[..], Some(&it.1[..])))).unwrap();
    for mut desk in [desk, loaded] {
        desk.step(|it, out| it.answer_moves(out));
        assert_eq!((desk.out.trades.len(), desk.exchange.fund().is_behind), (25, false));
    }
}

#[test]
fn a_bankrupt_that_waits_its_turn_can_neither_trade_nor_be_sold_by_a_program() {
    let mut desk = wide_crowd();
    desk.script("mark 0 90\n 1 buy 10@90");
    assert!(desk.apply(WIDE, op("sell 10@90 ioc reduce")).ends_with("removed 10 MarginShort"));
    desk.step(|it, out| {
        let outcome = it.liquidate(AccountId(1), AccountId(WIDE), MarketId(0), 10, out);
        assert_eq!(outcome.unwrap().0, Err(Reject::NotLiquidatable));
    });
}

#[test]
fn a_liquidation_pays_no_taker_fee_and_so_no_rebate() {
    // An isolated maker takes the slower way through matching.
    for is_isolated in [false, true] {
        let terms = MarketTerms { maker_fee: Ppm(-1_000), taker_fee: Ppm(1_000), ..FREE };
        let mut desk = Desk::new(terms, &[1_000], &[51_000, RICH, RICH]);
        if is_isolated {
            desk.isolate(3, 0, 1_000_000);
        }
        desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n 3 buy 1000@965\n mark 0 965");
        assert_eq!((desk.held(3), desk.exchange.venue().fees), (1_000, Atoms::ZERO));
    }
}

/// Account 1 is long 1,000 lots in each of two markets, with this much.
fn long_in_two(terms: MarketTerms, deposit: i128) -> Desk {
    let mut desk = Desk::new(terms, &[1_000; 2], &[deposit, RICH, RICH]);
    desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n 2 sell 1000@1000 m1\n 1 buy 1000@1000 m1");
    desk
}

#[test]
fn a_price_in_a_halted_market_lets_no_liquidation_give_away_more() {
    for bid in [890, 891, 899] {
        let mut desk = long_in_two(FREE, 100_000);
        desk.set_status(1, MarketStatus::Halted);
        for step in [&format!("3 buy 1000@{bid}\n mark 0 900 1 1030"), "close"] {
            desk.script(step);
            assert_eq!((desk.held(1), desk.held(3)), (0, 0));
        }
        desk.script("mark 1 1000");
        // The fund holds what the pool paid for the takeover, and nobody else has had any of it.
        assert_eq!((desk.account(1).equity.0, desk.exchange.venue().insurance.0), (-9_000, 9_000));
        desk.set_status(1, MarketStatus::Open);
        desk.close(100);
        assert_eq!(desk.worth(), [0, RICH + 100_000, RICH, 0]);
    }
}

#[test]
fn an_empty_fund_spends_what_a_halted_price_paid_it_once_that_has_proved_right() {
    let mut desk = long_in_two(FREE, 100_000);
    desk.set_status(1, MarketStatus::Halted);
    desk.script("3 buy 1000@891\n mark 0 900 1 1030\n close");
    assert_eq!(desk.held(3), 0);
    desk.set_status(1, MarketStatus::Open);
    desk.close(100);
    assert_eq!((desk.held(3), desk.exchange.venue().debt()), (1_000, Atoms::ZERO));
}

#[test]
fn nor_the_fund_nor_the_operator() {
    let mut desk = long_in_two(MarketTerms { taker_fee: Ppm(1_000), ..FREE }, 102_000);
    desk.script("mark 0 950 1 950");
    assert_eq!((desk.fund_holds(), desk.exchange.venue().insurance), (vec![1_000; 2], Atoms::ZERO));
    desk.set_status(1, MarketStatus::Halted);
    desk.script("3 buy 1000@945\n mark 1 1500");
    assert_eq!(desk.held(3), 0);
    desk.admin(Admin::SetGuards(Guards { doubt: Ppm(250_000), ..Guards::NONE }));
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(2_000))), "0 CashShort");
}

#[test]
fn a_small_step_costs_the_fund_nothing_where_markets_differ_in_maintenance() {
    let mut desk = Desk::new(FREE, &[100_000; 2], &[250_000_000, RICH, RICH]);
    let terms = MarketTerms { maintenance: Ppm(50_000), ..FREE };
    desk.admin(Admin::SetTerms { market: MarketId(1), terms });
    desk.admin(Admin::FundInsurance(Atoms(100_000_000)));
    desk.script(
        "2 sell 10000@100000\n 1 buy 10000@100000\n 2 sell 40000@100000 m1\n 1 buy 40000@100000 m1",
    );
    desk.script("mark 0 96950 1 96950\n 3 buy 10000@95070\n 3 buy 40000@94960 m1 #1");
    desk.script("mark 0 96030 1 96030");
    assert_eq!((desk.positions(1), desk.held(3)), (vec![], 10_000));
    assert!(desk.exchange.venue().insurance >= Atoms(100_000_000));
}

#[test]
fn where_the_cushion_is_capped_a_takeover_and_a_sale_still_cost_the_fund_nothing() {
    let terms =
        MarketTerms { leverage_max: 2, maintenance: Ppm(300_000), backstop: Ppm(200_000), ..FREE };
    for (way, [opens, closes]) in [(-1, ["buy", "sell"]), (1, ["sell", "buy"])] {
        for step in [1, 30, 70, 99] {
            let mut desk = Desk::new(terms, &[10_000], &[35_000, RICH, RICH]);
            desk.script(&format!("2 {closes} 7@10000\n 1 {opens} 7@10000"));
            let mut mark = 10_000;
            while desk.held(1) != 0 {
                mark += way * (mark * step / 1_000);
                desk.script(&format!("mark 0 {mark}"));
            }
            desk.script(&format!("3 {opens} 7@{}\n close", mark + way * (mark / 20)));
            assert_eq!((desk.held(3).abs(), desk.exchange.venue().debt()), (7, Atoms::ZERO));
        }
    }
}

#[test]
fn closing_one_position_gives_away_none_of_anothers_maintenance_margin() {
    for (price, is_sold) in [(967, false), (979, true)] {
        let terms = MarketTerms {
            leverage_max: 50,
            maintenance: Ppm(15_000),
            backstop: Ppm(10_000),
            ..FREE
        };
        let mut desk = Desk::new(terms, &[1_000; 2], &[73_400, RICH]);
        let terms = MarketTerms {
            leverage_max: 3,
            maintenance: Ppm(200_000),
            backstop: Ppm(20_000),
            ..FREE
        };
        desk.admin(Admin::SetTerms { market: MarketId(1), terms });
        for (market, leverage) in [(MarketId(0), 50), (MarketId(1), 3)] {
            desk.apply(1, Op::SetLeverage { market, leverage, mode: MarginMode::Cross });
        }
        desk.script("2 sell 2000@1000\n 1 buy 2000@1000\n 2 sell 100@1000 m1\n 1 buy 100@1000 m1");
        desk.script(&format!("2 buy 2000@{price}\n 1 sell 2000@{price} ioc"));
        assert_eq!(desk.held(1) == 0, is_sold, "at {price}");
    }
}

#[test]
fn quotes_from_before_a_halt_open_nothing_that_its_worst_price_leaves_without_a_backstop() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[100_000, RICH]);
    desk.script("2 sell 400@1000 m1\n 1 buy 400@1000 m1\n 1 buy 1500@999 #1\n close");
    desk.set_status(1, MarketStatus::Halted);
    desk.script("close\n 2 sell 1500@999 ioc\n 2 buy 1500@981");
    desk.apply(1, op("sell 1500@981 ioc"));
    assert_eq!(desk.account(1).equity, Atoms(100_000));
}

/// The fund is empty, and holds 9,000 that account 1 paid from a halted price of 1,030.
fn holding_from_a_halted_price() -> Desk {
    let terms = MarketTerms { taker_fee: Ppm(1_000), ..FREE };
    let mut desk = Desk::new(terms, &[1_000; 3], &[102_001, RICH, RICH]);
    desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n 2 sell 1000@1000 m1\n 1 buy 1000@1000 m1");
    desk.set_status(1, MarketStatus::Halted);
    desk.script("mark 0 900 1 1030");
    assert_eq!((desk.fund_holds(), desk.exchange.venue().insurance), (vec![1_000], Atoms(9_000)));
    desk
}

#[test]
fn what_the_fund_holds_from_a_doubted_price_spares_no_winner() {
    let mut desk = holding_from_a_halted_price();
    desk.script("mark 0 892\n mark 1 1000");
    desk.set_status(1, MarketStatus::Open);
    assert_eq!((desk.held(2), desk.exchange.venue().debt()), (0, Atoms::ZERO));
}

#[test]
fn nor_does_it_free_the_fees() {
    let mut desk = holding_from_a_halted_price();
    desk.set_status(0, MarketStatus::Halted);
    // Its doubt of 1% in its own position is just what it holds.
    desk.admin(Admin::SetGuards(Guards { doubt: Ppm(10_000), ..Guards::NONE }));
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(1))), "0 CashShort");
}

#[test]
fn a_halt_that_it_does_not_rest_on_holds_none_of_it() {
    let mut desk = holding_from_a_halted_price();
    desk.set_status(2, MarketStatus::Halted);
    desk.set_status(1, MarketStatus::Open);
    desk.script("3 buy 1000@891\n close");
    assert_eq!((desk.held(3), desk.exchange.venue().debt()), (1_000, Atoms::ZERO));
}
