//! What stale, halted and jumping marks do to money. Each story is told under both versions of the
//! rules, so it also shows what the first got wrong.

use crate::desk::*;
use kestrel_types::*;

fn under_both<T>(story: impl Fn(Rules) -> T) -> [T; 2] {
    [Rules::FIRST, Rules::NEWEST].map(story)
}

fn withdraw(desk: &mut Desk, amount: i128) -> String {
    desk.apply(1, Op::Withdraw(Atoms(amount).into()))
}

fn halt(desk: &mut Desk, market: u16) {
    desk.admin(Admin::SetStatus { market: MarketId(market), status: MarketStatus::Halted });
}

/// Each way in which market 1's mark of 100 can come into doubt, while market 0 stays at `live`.
const DOUBTS: [fn(&mut Desk, live: u32); 3] = [
    |desk, live| {
        desk.close(5_001);
        desk.script(&format!("mark 0 {live}"));
    },
    |desk, _| halt(desk, 1),
    |desk, _| desk.script("mark 1 70"),
];

/// In cents: 10,000 is long 190,000 in a live market, which falls by 30% in steps of 0.5%.
fn equity_after_a_fall(rules: Rules, dust: Option<fn(&mut Desk, u32)>) -> i128 {
    let mut desk = Desk::guarded(rules, &[10_000, 100], &[1_000_000, RICH]);
    desk.script("2 sell 1900@10000\n 1 buy 1900@10000");
    if let Some(doubt) = dust {
        desk.script("2 sell 1@100 m1\n 1 buy 1@100 m1");
        doubt(&mut desk, 10_000);
    }
    for mark in (7_000..10_000).step_by(50).rev() {
        desk.script(&format!("mark 0 {mark}\n 2 cancel-all\n 2 buy 1900@{mark}\n close"));
    }
    assert!(rules == Rules::FIRST || desk.exchange.venue().insurance >= Atoms::ZERO);
    desk.account(1).equity.0
}

#[test]
fn dust_without_a_trusted_mark_shields_nothing() {
    assert_eq!(equity_after_a_fall(Rules::FIRST, Some(DOUBTS[0])), -4_700_000);
    let without = equity_after_a_fall(Rules::NEWEST, None);
    assert!(without > 0);
    for doubt in DOUBTS {
        assert!(equity_after_a_fall(Rules::NEWEST, Some(doubt)).abs_diff(without) <= 100);
    }
}

#[test]
fn dust_without_a_trusted_mark_locks_no_more_than_its_value() {
    let holder = |rules, doubt: fn(&mut Desk, u32)| {
        let mut desk = Desk::guarded(rules, &[10_000, 100], &[100_000_000, RICH]);
        desk.script("2 sell 1@100 m1\n 1 buy 1@100 m1");
        doubt(&mut desk, 10_000);
        desk
    };
    let mut first = holder(Rules::FIRST, DOUBTS[0]);
    assert_eq!(withdraw(&mut first, 100), "1 StalePrice");
    first.script("1 buy 1@9000 => 1 StalePrice");
    for doubt in DOUBTS {
        let mut desk = holder(Rules::NEWEST, doubt);
        desk.script("1 buy 1@9000\n 1 cancel #0");
        let account = desk.account(1);
        assert!(account.withdrawable.0 > 100_000_000 - 100 && desk.exchange.can_value(&account));
        assert_eq!(withdraw(&mut desk, account.withdrawable.0 + 1), "1 StalePrice");
        assert!(withdraw(&mut desk, account.withdrawable.0).starts_with("1 Done"));
    }
}

#[test]
fn a_large_hedge_without_a_trusted_mark_is_not_drawn_on_and_fails_by_that_mark() {
    for doubt in DOUBTS {
        let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[20_000, RICH]);
        desk.script("2 sell 1000@100\n 1 buy 1000@100\n 2 buy 1000@100 m1\n 1 sell 1000@100 m1");
        doubt(&mut desk, 100);
        assert_eq!(withdraw(&mut desk, 1), "1 StalePrice");
        desk.script("1 buy 1@90 => 1 StalePrice\n 2 buy 1000@85\n mark 0 85 => 0 Done");
        // Its owner can still close the live side.
        desk.script("1 sell 1@85 reduce ioc => 1 placed 6, 2 Maker 1@85, 1 Taker 1@85");
        // Only the jump has shown a price that would save it.
        desk.script("mark 0 83");
        let is_jumping = desk.exchange.jumping_markets().next().is_some();
        assert_eq!(desk.positions(1), [999, -1_000][usize::from(!is_jumping)..]);
    }
}

#[test]
fn no_fill_adds_risk_on_a_stale_mark() {
    let [first, newest] = under_both(|rules| {
        let mut desk = Desk::guarded(rules, &[100], &[10_000, RICH, RICH]);
        desk.script("3 sell 1890@100\n 2 buy 1890@100\n 1 buy 1890@100");
        desk.close(5_001);
        (desk.apply(2, op("sell 1890@100 ioc")), desk)
    });
    assert_eq!(first.0, "2 placed 4, 1 Maker 1890@100, 2 Taker 1890@100");
    assert_eq!(newest.0, "2 placed 4, 2 removed 1890 StalePrice");
    let mut desk = newest.1;
    desk.script(
        "3 buy 1900@101
         2 sell 1900@100 => 2 placed 6, 3 Maker 1890@101, 2 Taker 1890@101, 2 traded 1890, 2 removed 10 StalePrice
         mark 0 100
         2 sell 10@100 => 2 placed 7, 3 Maker 10@101, 2 Taker 10@101",
    );
}

#[test]
fn a_mistyped_price_that_is_corrected_liquidates_and_triggers_nothing() {
    let [first, newest] = under_both(|rules| {
        let mut desk = Desk::guarded(rules, &[65_000], &[39_974, RICH]);
        desk.admin(Admin::FundInsurance(Atoms(100_000)));
        desk.script("2 sell 1@65000\n 1 buy 1@65000\n 2 sell 1@60000 stop=60000\n mark 0 6500");
        let events: String = (0..24).map(|_| desk.close(50)).collect();
        desk.script("mark 0 65000\n close");
        (events.is_empty(), desk.account(1).equity.0, desk.exchange.venue().insurance.0)
    });
    assert_eq!(first, (false, 0, 100_000 - 18_526));
    assert_eq!(newest, (true, 39_974, 100_000));
}

#[test]
fn a_mistyped_price_elsewhere_takes_no_order_from_a_sound_maker() {
    for bid in [999, 1_010] {
        let [second, newest] = since_2(|rules| {
            let mut desk = Desk::guarded(rules, &[1_000, 1_000], &[100_000, RICH]);
            desk.script(&format!(
                "2 buy 100@1000\n 1 sell 100@1000\n 1 buy 100@{bid} m1\n mark 0 10000"
            ));
            (desk.apply(2, op("sell 100@900 m1 ioc")), desk)
        });
        assert!(second.0.contains("1 removed 100 MarginShort"), "{}", second.0);
        let (during, mut desk) = newest;
        assert_eq!(during, "2 placed 4, 2 removed 100 StalePrice");
        desk.script(&format!(
            "mark 0 1000\n 2 sell 100@900 m1 ioc => 2 placed 5, 1 Maker 100@{bid}, 2 Taker 100@{bid}"
        ));
    }
}

#[test]
fn nor_does_it_take_one_that_is_far_through_the_mark() {
    for kind in ["", "reduce"] {
        for ask in [989, 985, 979, 900] {
            let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[100_000, RICH]);
            desk.script(&format!(
                "2 sell 200@1000\n 1 buy 200@1000\n 2 sell 100@1000 m1\n 1 buy 100@1000 m1
                 1 sell 100@{ask} m1 {kind}\n mark 0 100
                 2 buy 1@1000 m1 ioc => 2 placed 6, 2 removed 1 StalePrice
                 close =>
                 mark 0 1000
                 2 buy 100@1000 m1 ioc => 2 placed 7, 1 Maker 100@{ask}, 2 Taker 100@{ask}"
            ));
        }
    }
}

/// Account 1 is short in both markets, and has an exit in the second, where account 2 bids too.
/// There account 3 is long, and fails at 9,600 with 190,000. Its cushion ends at 9,410.
fn exit_ahead_of_a_bid(exit: u32, bid: u32) -> Desk {
    let mut desk = Desk::guarded(Rules::NEWEST, &[10_000; 2], &[10_000_000, RICH, 590_000]);
    desk.admin(Admin::FundInsurance(Atoms(1_000_000)));
    desk.script(&format!(
        "2 buy 2000@10000\n 1 sell 2000@10000\n 3 buy 1000@10000 m1\n 1 sell 1000@10000 m1
         1 buy 1000@{exit} m1 reduce\n 2 buy 1000@{bid} m1"
    ));
    desk
}

/// What the long keeps if it fails while the other market has this price.
fn kept_by_the_long(exit: u32, bid: u32, price: u32) -> i128 {
    let mut desk = exit_ahead_of_a_bid(exit, bid);
    desk.script(&format!("mark 0 {price}\n mark 1 9600\n mark 0 10000\n close"));
    desk.account(3).equity.0
}

#[test]
fn a_mistyped_price_elsewhere_keeps_no_failing_pool_from_a_bid_that_can_trade() {
    for exit in [9_650, 9_750] {
        let kept = [9_504, 9_495, 9_411].map(|bid| kept_by_the_long(exit, bid, 100_000));
        assert_eq!(kept, [94_000, 85_000, 1_000], "an exit at {exit}");
    }
}

/// A known issue. The long should keep as much as without the mistyped price.
#[test]
fn known_liquidation_passes_a_waiting_bid() {
    let kept = [10_000, 100_000].map(|price| kept_by_the_long(9_750, 9_495, price));
    assert_eq!(kept, [340_000, 85_000]);
}

#[test]
fn an_order_that_waits_for_a_jump_delays_no_takeover() {
    let mut desk = exit_ahead_of_a_bid(9_750, 9_300);
    desk.script(
        "mark 0 100000\n mark 1 9600\n 2 replace 1000@9504 m1 #0\n close
         2 cancel #0\n mark 1 9200",
    );
    assert_eq!(desk.exchange.venue().insurance.0, 1_094_000);
}

#[test]
fn money_that_is_in_doubt_cannot_leave_through_resting_orders() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[100_000, RICH]);
    desk.script(
        "2 buy 100@1000\n 1 sell 100@1000\n 1 buy 100@1300 m1\n 1 sell 500@2000 m1 #1\n mark 0 10000
         2 sell 100@1300 m1 ioc => 2 placed 5, 2 removed 100 StalePrice
         1 buy 100@1040 m1 #2 => 1 StalePrice",
    );
    desk.close(5_001);
    desk.script(
        "mark 1 1000
         2 sell 100@1300 m1 ioc => 2 placed 6, 1 removed 100 MarginShort, 2 removed 100 Unfilled",
    );
}

#[test]
fn money_that_is_in_doubt_cannot_leave_by_closing_another_position() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[30_000, RICH]);
    desk.script(
        "2 sell 500@1000\n 1 buy 500@1000\n 2 sell 100@1000 m1\n 1 buy 100@1000 m1\n mark 1 700
         1 sell 500@979 reduce
         2 buy 500@979 => 2 placed 6, 2 removed 500 StalePrice
         1 cancel #0\n 2 buy 500@979
         1 sell 500@900 reduce ioc => 1 placed 8, 1 removed 500 StalePrice
         2 replace 500@980 #0
         1 sell 500@900 reduce ioc => 1 placed 10, 1 removed 500 StalePrice
         mark 1 1000",
    );
    // With no price seen that would leave it short, it may give away what it has at the worst.
    halt(&mut desk, 1);
    desk.script(
        "2 replace 500@989 #0
         1 sell 500@900 reduce ioc => 1 placed 12, 1 removed 500 StalePrice
         2 replace 500@990 #0
         1 sell 500@900 reduce ioc => 1 placed 14, 2 Maker 500@990, 1 Taker 500@990",
    );
}

#[test]
fn a_taker_goes_past_an_order_that_waits_for_a_jump_but_not_far() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[100_000, RICH, RICH]);
    desk.script(
        "2 buy 100@1000\n 1 sell 100@1000\n 1 buy 100@999 m1
         3 buy 10@990 m1 #1\n 3 buy 10@989 m1 #2\n mark 0 10000
         2 sell 100@900 m1 => 2 placed 6, 3 Maker 10@990, 2 Taker 10@990, 2 traded 10, 2 removed 90 StalePrice",
    );
    // A doubt that lasts keeps nobody waiting.
    desk.close(5_001);
    desk.script(
        "mark 1 1000
         2 sell 10@900 m1 => 2 placed 7, 1 removed 100 MarginShort, 3 Maker 10@989, 2 Taker 10@989",
    );
}

#[test]
fn nothing_trades_or_is_liquidated_on_either_mark_of_a_jump() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100], &[500, RICH]);
    desk.script(
        "2 sell 100@100\n 1 buy 100@100\n 2 buy 100@96\n mark 0 97\n mark 0 50 => 0 Done
         close =>
         1 sell 1@96 reduce ioc => 1 placed 4, 1 removed 1 StalePrice
         1 buy 1@90 => 1 StalePrice",
    );
    desk.step(|exchange, out| {
        let tried = exchange.liquidate(AccountId(2), AccountId(1), MarketId(0), 99, out);
        assert_eq!(tried.unwrap().0, Err(Reject::StalePrice));
    });
}

#[test]
fn no_order_trigger_replace_or_program_takes_beyond_the_band() {
    type Way = fn(&mut Desk) -> String;
    let ways: [Way; 5] = [
        |desk| desk.apply(1, op("buy 2@1000 ioc")),
        |desk| desk.apply(1, op("buy 2@1000")),
        |desk| desk.apply(1, op("buy 2@90")) + &desk.apply(1, op("replace 2@1000")),
        |desk| desk.apply(1, op("buy 2@1000 stop=100")) + &desk.close(100),
        |desk| desk.step(|it, out| _ = it.act(AccountId(1), &op("buy 2@1000 ioc"), 99, out)),
    ];
    for way in ways {
        let [first, newest] = under_both(|rules| {
            let mut desk = Desk::guarded(rules, &[100], &[RICH, RICH]);
            desk.script("2 sell 1@140 #1\n 2 sell 1@1000 #2");
            way(&mut desk)
        });
        assert!(first.ends_with("1 Taker 1@1000"), "{first}");
        assert!(newest.ends_with("1 Taker 1@140, 1 traded 1, 1 removed 1 PriceBand"), "{newest}");
    }
    let mut desk = Desk::guarded(Rules::NEWEST, &[100], &[RICH, RICH]);
    desk.script("2 buy 1@60 #1\n 2 buy 1@59 #2\n 1 sell 2@1 fok => 1 CannotFill");
    assert!(
        desk.apply(1, op("sell 2@1 ioc"))
            .ends_with("1 Taker 1@60, 1 traded 1, 1 removed 1 PriceBand")
    );
}

#[test]
fn no_program_values_an_account_on_a_halted_mark() {
    let valued = under_both(|rules| {
        let mut desk = Desk::guarded(rules, &[100], &[100_000, RICH]);
        desk.script("2 sell 2000@100\n 1 buy 2000@100");
        desk.jump_to(0, 70);
        halt(&mut desk, 0);
        let account = desk.account(1);
        assert_eq!(account.equity, Atoms(40_000));
        desk.exchange.can_value(&account)
    });
    assert_eq!(valued, [true, false]);
}

#[test]
fn a_halted_mark_that_is_wrong_in_a_holders_favour_frees_nothing() {
    let withdrawn = under_both(|rules| {
        // The short has lost 5,000 of its 6,000, and a wrong mark hides that.
        let mut desk = Desk::guarded(rules, &[50], &[6_000, RICH]);
        desk.script("2 buy 100@50\n 1 sell 100@50");
        desk.jump_to(0, 100);
        desk.jump_to(0, 10);
        halt(&mut desk, 0);
        withdraw(&mut desk, 2_000)
    });
    assert_eq!(withdrawn, ["1 Done, 1 Withdrawal -2000", "1 StalePrice"]);
}

/// A lot is worth 100, so the default depth is 100 lots.
fn funding_desk(rules: Rules, bids: &str) -> Desk {
    let mut desk = Desk::guarded(rules, &[100_000_000], &[RICH, RICH]);
    desk.admin(Admin::SetGuards(Guards::default()));
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    desk.script("2 sell 1@100000000\n 1 buy 1@100000000");
    desk.script(bids);
    desk
}

#[test]
fn only_real_depth_sets_the_funding_rate() {
    let rates = |bids| {
        under_both(|rules| {
            let mut desk = funding_desk(rules, bids);
            desk.close(1_000);
            desk.exchange.market(MarketId(0)).unwrap().funding_rate.0
        })
    };
    assert_eq!(rates("2 buy 1@104000000"), [5_000, 0]);
    assert_eq!(rates("2 buy 1@140000000\n 2 buy 900@99000000 #1"), [5_000, 0]);
    assert_eq!(rates("2 buy 80@140000000"), [5_000, 0], "depth is valued at the mark");
    assert_eq!(rates("2 buy 1@104000000\n 2 buy 99@100800000 #1"), [5_000, 1_000]);
    assert_eq!(rates("2 buy 1000@104000000 reduce"), [5_000, 0]);
    assert_eq!(rates("2 sell 1@96000000\n 2 sell 99@99200000 #1"), [-5_000, -1_000]);
}

#[test]
fn funding_is_not_priced_on_a_halted_mark() {
    let mut desk = funding_desk(Rules::NEWEST, "2 buy 100@100800000\n close");
    halt(&mut desk, 0);
    desk.close(1_000);
    assert_eq!(desk.account(1).positions[0].funding, Atoms::ZERO);
    desk.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Open });
    let before = desk.account(1).collateral;
    desk.close(100);
    assert_eq!(desk.account(1).collateral - before, Atoms(-100_000));
}

#[test]
fn doubt_grows_with_each_hour_of_a_marks_age_up_to_the_whole_position() {
    const HOUR: u64 = 3_600_000;
    let withdrawable = |rules, age, is_halted| {
        let mut desk = Desk::guarded(rules, &[100], &[100_000, 1_000_000]);
        desk.script("2 sell 1000@100\n 1 buy 1000@100");
        if is_halted {
            halt(&mut desk, 0);
        }
        desk.close(5_000 + age);
        let most = desk.account(1).withdrawable.0;
        assert!(!withdraw(&mut desk, most + 1).starts_with("1 Done"));
        [most, desk.account(2).withdrawable.0]
    };
    for is_halted in [false, true] {
        let got = [HOUR - 1, HOUR, 3 * HOUR, 72 * HOUR];
        assert_eq!(
            got.map(|age| withdrawable(Rules::NEWEST, age, is_halted)),
            [[70_000, 961_000], [45_000, 895_000], [0, 95_000], [0, 95_000]]
        );
        assert_eq!(withdrawable(Rules(3), 72 * HOUR, is_halted), [70_000, 961_000]);
    }
}

/// The pool outlasts its equity at the last fresh marks, or at the halted one, by 60,000.
#[test]
fn small_steps_cost_the_fund_nothing_while_a_doubted_price_keeps_a_pool_alive() {
    for (way, [opens, closes]) in [(1, ["buy", "sell"]), (-1, ["sell", "buy"])] {
        for halted_at in [10_600, 9_400] {
            let mut desk = Desk::guarded(Rules::NEWEST, &[10_000; 2], &[105_000, RICH, RICH]);
            desk.admin(Admin::FundInsurance(Atoms(500_000)));
            for market in ["m0", "m1"] {
                desk.script(&format!("2 {closes} 100@10000 {market}"));
                desk.script(&format!("1 {opens} 100@10000 {market}"));
            }
            halt(&mut desk, 1);
            desk.script(&format!("mark 1 {halted_at}"));
            let mut mark = 10_000;
            while desk.held(1) != 0 {
                mark -= way * 75;
                desk.script(&format!("mark 0 {mark}"));
            }
            desk.script(&format!("3 {opens} 100@{}\n close", mark - way * (mark * 98 / 10_000)));
            let gained = desk.exchange.venue().insurance.0 - 500_000;
            assert_eq!(desk.held(3), way * 100);
            assert!(gained >= 0, "{opens}, {halted_at}: {gained}");
        }
    }
}

#[test]
fn a_doubted_gain_pays_a_takeover_no_more_than_the_funds_sale_may_cost() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 2], &[100_000, RICH]);
    let terms = MarketTerms { liquidation_fee: Ppm(10_000), ..FREE };
    desk.admin(Admin::SetTerms { market: MarketId(0), terms });
    desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n 2 sell 1000@1000 m1\n 1 buy 1000@1000 m1");
    halt(&mut desk, 1);
    desk.script("mark 0 900 1 1030");
    assert_eq!((desk.held(1), desk.exchange.venue().insurance), (0, Atoms(9_000)));
}

#[test]
fn dust_in_a_halted_market_lets_no_mistyped_price_take_an_order() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 3], &[100_000, RICH]);
    desk.script("2 buy 100@1000\n 1 sell 100@1000\n 2 buy 1@1000 m2\n 1 sell 1@1000 m2");
    halt(&mut desk, 2);
    desk.script("close\n 1 buy 100@999 m1\n mark 0 10000\n 2 sell 100@999 m1 ioc");
    assert_eq!((desk.positions(1), desk.account(1).open_orders), (vec![-100, -1], 1));
    desk.script("mark 0 1000\n 2 sell 100@999 m1 ioc");
    assert_eq!(desk.positions(1), [-100, 100, -1]);
}

#[test]
fn a_wild_price_on_a_stale_mark_frees_nothing_for_old_quotes() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 2], &[100_000, RICH]);
    desk.script("2 sell 400@1000 m1\n 1 buy 400@1000 m1\n 1 buy 1500@999 #1");
    desk.close(5_001);
    desk.script("mark 0 1000 1 700\n 2 sell 1500@999 ioc");
    assert_eq!(desk.held(1), 0);
}

/// The halt's worst price leaves 12,000. A close may give 1% away, which is more than the backstop.
#[test]
fn old_quotes_trade_no_halted_loss_out_where_the_backstop_is_small() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 2], &[112_000, RICH]);
    let terms =
        MarketTerms { leverage_max: 100, maintenance: Ppm(5_000), backstop: Ppm(2_000), ..FREE };
    desk.admin(Admin::SetTerms { market: MarketId(0), terms });
    desk.script("2 sell 400@1000 m1\n 1 buy 400@1000 m1\n 1 buy 1500@1000 #1\n close");
    halt(&mut desk, 1);
    desk.script("close\n 2 sell 1500@1000 ioc\n 2 buy 1500@990");
    desk.apply(1, op("sell 1500@990 ioc"));
    assert!(desk.account(1).equity >= Atoms(100_000));
}
