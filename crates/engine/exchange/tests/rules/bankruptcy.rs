//! Who pays for a bankruptcy: the fund, the largest positions that the move paid, and the venue's debt.

use crate::desk::*;
use kestrel_types::*;

/// Account 1 has 110, and is long 10 of X against account 2 and of Y against account 3.
fn two_longs(rules: Rules, [x, y]: [u16; 2], fund: i128) -> Desk {
    let mut desk = Desk::new(FREE, &[100, 100], &[110, 100, 1_000]).under(rules);
    desk.admin(Admin::FundInsurance(Atoms(fund)));
    desk.script(&format!(
        "2 sell 10@100 m{x}\n 1 buy 10@100 m{x}\n 3 sell 10@100 m{y}\n 1 buy 10@100 m{y}"
    ));
    desk
}

fn closed(mut desk: Desk) -> Vec<i128> {
    desk.script("close\n close");
    desk.worth()
}

fn after(mut desk: Desk, script: &str) -> Vec<i128> {
    desk.script(script);
    closed(desk)
}

#[test]
fn a_dip_in_its_favour_never_leaves_a_short_worse_off() {
    // Account 2 is the last short to be needed in one story, and is not needed in the other.
    for (others, ends_with) in [("", 15_000), ("3 sell 5000@100\n 4 buy 5000@100", 10_000)] {
        let [third, newest] = since_3(|rules| {
            let desk = Desk::new(FREE, &[100], &[50_000, 10_000, RICH, RICH]).under(rules);
            let open = format!("2 sell 1000@100\n 3 sell 9000@100\n 1 buy 10000@100\n {others}");
            after(desk, &format!("{open}\n mark 0 85\n close\n mark 0 100"))[1]
        });
        assert!(newest == ends_with && (others.is_empty() || third < 4_000), "{third}, {newest}");
    }
}

#[test]
fn a_dip_that_outlasts_a_stale_position_costs_a_short_nothing() {
    let [third, newest] = since_3(|rules| {
        let mut desk = Desk::new(FREE, &[100, 100], &[100_000, 100_000, RICH]).under(rules);
        desk.script(
            "2 sell 10000@100\n 1 buy 10000@100\n 3 sell 10000@100 m1\n 1 buy 10000@100 m1",
        );
        desk.close(6_000);
        for _ in 0..7 {
            desk.script("mark 0 85");
            desk.close(1_000);
        }
        after(desk, "mark 0 100 1 100")
    });
    assert_eq!(third, [100_000, 50_000, RICH, 50_000]);
    assert_eq!(newest, [0, 200_000, RICH, 0]);
}

#[test]
fn a_hedge_stays_whole_while_the_fund_can_pay() {
    let [third, newest] = since_3(|rules| {
        let mut desk = Desk::new(FREE, &[10_000; 2], &[50_000, 200_000, RICH]).under(rules);
        desk.admin(Admin::FundInsurance(Atoms(10_000_000)));
        desk.script(
            "2 sell 100@10000\n 1 buy 100@10000\n 3 sell 100@10000 m1\n 2 buy 100@10000 m1
             3 buy 1000@8999\n mark 0 9000 1 9000\n close",
        );
        let (held, fund) = (desk.positions(2), desk.exchange.venue().insurance.0);
        (held, fund, after(desk, "mark 0 8100 1 8100")[1])
    });
    assert_eq!(third, (vec![100], 9_950_000, 110_000));
    assert_eq!(newest, (vec![-100, 100], 9_950_000 - 100, 200_000));
}

#[test]
fn a_bystander_pays_only_for_the_loss_that_its_own_gain_caused() {
    assert_eq!(after(two_longs(Rules::FIRST, [0, 1], 0), "mark 0 99 1 50"), [0, 0, 1_370, -160]);
    // Of the 400 that is missing, X caused 10 parts in 510. Only the rounding follows the order.
    assert_eq!(after(two_longs(Rules::NEWEST, [0, 1], 0), "mark 0 99 1 50"), [0, 102, 1_108, 0]);
    assert_eq!(after(two_longs(Rules::NEWEST, [1, 0], 0), "mark 1 99 0 50"), [0, 103, 1_107, 0]);
}

#[test]
fn the_fund_pays_before_any_gain() {
    let with = |fund| after(two_longs(Rules::NEWEST, [0, 1], fund), "mark 0 99 1 50");
    assert_eq!([with(450), with(300)], [[0, 110, 1_500, 50], [0, 108, 1_402, 0]]);
}

#[test]
fn a_payer_gives_up_whole_ticks_in_its_price_and_the_rest_by_a_transfer() {
    let mut desk = Desk::new(FREE, &[100], &[53, 1_000]);
    desk.script(
        "2 sell 10@100\n 1 buy 10@100
         mark 0 93 => 0 Done, 3 Takeover 10@93, 1 TakenOver 10@93, 1 Insurance 17, 2 Deleveraged 10@94, 3 Liquidated 10@94, 2 Insurance -7
         close => 3 Insurance -10",
    );
    assert_eq!((desk.worth(), desk.account(3).equity.0), (vec![0, 1_053, 0], 0));
}

#[test]
fn a_pair_cannot_choose_entry_prices_that_hide_its_gain() {
    let [second, newest] = since_2(|rules| {
        let desk = Desk::new(FREE, &[1_000], &[1_000_000, 5_000_000, 1_000_000]).under(rules);
        after(
            desk,
            "2 sell 20000@800\n 1 buy 20000@800\n 2 buy 10000@651\n 1 sell 10000@651\n mark 0 800",
        )
    });
    assert_eq!(second, [0, 6_490_000, 1_000_000, -490_000]);
    assert_eq!(newest, [0, 6_000_000, 1_000_000, 0]);
}

#[test]
fn an_old_profit_pays_for_no_later_loss() {
    let [second, newest] = since_2(|rules| {
        let desk = Desk::new(FREE, &[200], &[20_000, RICH, 50_000, 50_000]).under(rules);
        let story =
            "1 sell 500@200\n 2 buy 500@200\n mark 0 100\n 3 sell 10000@100\n 4 buy 10000@100";
        after(desk, &format!("{story}\n mark 0 90"))[0]
    });
    // It had 70,000, and the move gave it 5,000. The larger short is enough to pay.
    assert_eq!([second, newest], [56_666, 75_000]);
}

#[test]
fn a_wild_entry_price_in_a_halted_market_shields_nothing() {
    let [second, newest] = since_2(|rules| {
        let mut desk = Desk::new(FREE, &[1_000, 1_000], &[600_000, RICH]).under(rules);
        desk.script("2 sell 1@500000 m1\n 1 buy 1@500000 m1\n 2 sell 1900@1000\n 1 buy 1900@1000");
        desk.set_status(1, MarketStatus::Halted);
        for mark in (740..1_000).step_by(10).rev() {
            desk.script(&format!("2 cancel-all\n 2 buy 1900@{mark}\n mark 0 {mark}\n close"));
        }
        desk.worth()[0]
    });
    assert_eq!([second, newest], [-393_000, 25_000]);
}

#[test]
fn a_winner_cannot_leave_first_and_whoever_came_after_the_move_does_not_pay() {
    let [second, newest] = since_2(|rules| {
        let desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000]).under(rules);
        after(desk, "2 sell 10@100\n 1 buy 10@100\n mark 0 50\n 3 sell 10@50\n 2 buy 10@50")
    });
    assert_eq!([second, newest], [[0, 1_500, 1_000, -400], [0, 1_100, 1_000, 0]]);
}

#[test]
fn a_maker_that_a_liquidation_of_the_same_move_fills_does_not_pay_for_it() {
    // Account 2 goes bankrupt in X. Account 1 fails by its loss in Y, and buys its X from account 5.
    let mut desk = Desk::new(FREE, &[100, 100], &[210, 150, 1_000, RICH, 1_000]);
    desk.script(
        "3 sell 10@100\n 1 sell 20@100\n 2 buy 30@100\n 4 sell 20@100 m1\n 1 buy 20@100 m1
         5 sell 20@94\n mark 0 94 1 85\n close",
    );
    assert_eq!(desk.account(5).equity.0, 1_000);
    assert_eq!(desk.exchange.venue().debt(), Atoms(0));
}

#[test]
fn a_gain_in_a_market_that_caused_no_loss_pays_nothing() {
    assert_eq!(after(two_longs(Rules::NEWEST, [0, 1], 0), "mark 0 101 1 50"), [0, 90, 1_120, 0]);
}

#[test]
fn bankrupts_of_one_move_share_the_fund_whatever_their_numbers() {
    for (first, second) in [(1, 2), (2, 1)] {
        let mut desk = Desk::new(FREE, &[100, 100], &[100, 100, 1_000, 1_000]);
        desk.admin(Admin::FundInsurance(Atoms(200)));
        desk.script(&format!(
            "3 sell 10@100\n {first} buy 10@100\n 4 sell 10@100 m1\n {second} buy 10@100 m1"
        ));
        // Both prices go back by half.
        assert_eq!(after(desk, "mark 0 50 1 70"), [0, 0, 1_250, 1_150, 0]);
    }
}

#[test]
fn only_the_largest_pays_whatever_its_entry_and_only_on_what_is_closed() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 10_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 30@90\n 4 buy 30@90\n mark 0 50");
    assert_eq!([desk.positions(2), desk.positions(3)], [[-10], [-20]]);
    assert_eq!(closed(desk), [0, 1_500, 2_200 - 400, 8_800, 0]);
}

#[test]
fn a_payer_that_then_fails_passes_the_loss_on_to_its_other_leg() {
    let desk = Desk::new(FREE, &[100; 3], &[100, 100, 100, 1_000]);
    let story = "2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1
         4 sell 10@100 m2\n 3 buy 10@100 m2\n mark 0 50 1 50 2 50";
    assert_eq!(after(desk, story), [0, 0, 0, 1_300, 0]);
}

#[test]
fn a_winner_pays_although_it_also_holds_a_doubted_market() {
    for doubt in ["mark 0 80 1 70", "mark 0 80"] {
        let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, 100, RICH]);
        desk.script("2 sell 10@100\n 1 buy 10@100\n 2 sell 10@100 m1\n 3 buy 10@100 m1");
        desk.close(6_000);
        assert_eq!(after(desk, doubt), [0, 150, RICH, 0]);
    }
}

#[test]
fn a_crash_in_two_legs_leaves_as_debt_only_a_loss_that_a_waiting_jump_has_backed() {
    let stories = [("mark 0 80 1 70", 1, [0, 0, 200, 0]), ("mark 0 70 1 80", 0, [0, 0, 250, -50])];
    for (marks, jumping, fates) in stories {
        let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, 100, 50]);
        desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
        desk.script(marks);
        desk.jump_to(jumping, 70);
        assert_eq!(closed(desk), fates);
    }
}

#[test]
fn a_wild_price_against_a_winner_does_not_excuse_it() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, 200, 50]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
    desk.script("mark 0 80 1 70\n close");
    assert_eq!(desk.worth(), [0, 250, 50, 0]);
    assert_eq!(after(desk, "mark 1 100"), [0, 250, 50, 0]);
}

/// The venue owes 400 from rules 2, and account 1 is long 10 of X against account 2.
fn in_debt(terms: MarketTerms) -> Desk {
    let mut desk = Desk::new(terms, &[100; 3], &[100, 1_000, 100, RICH, RICH]).under(Rules(2));
    desk.script(
        "4 sell 10@100 m2\n 3 buy 10@100 m2\n mark 2 50\n 5 sell 10@50 m2\n 4 buy 10@50 m2",
    );
    desk.script("close\n 2 sell 10@100\n 1 buy 10@100");
    desk.under(Rules::NEWEST)
}

/// What accounts 1 and 2 have, and the debt.
fn pair_and_debt(desk: &Desk) -> [i128; 3] {
    [desk.account(1).equity.0, desk.account(2).equity.0, desk.exchange.venue().debt().0]
}

#[test]
fn the_funds_income_repays_debt() {
    let mut desk = in_debt(MarketTerms { liquidation_fee: Ppm(10_000), ..FREE });
    desk.script("4 buy 10@91\n mark 0 91\n close");
    assert_eq!(pair_and_debt(&desk), [0, 1_090, 390]);
    desk.admin(Admin::FundInsurance(Atoms(396)));
    assert_eq!(desk.exchange.venue().fund(), Atoms(6));
}

#[test]
fn debt_that_has_just_been_repaid_does_not_come_back_with_a_crash() {
    for (repaid, left) in [(400, 0), (300, 100)] {
        let mut desk = in_debt(FREE);
        desk.admin(Admin::FundInsurance(Atoms(repaid)));
        desk.script("mark 0 80\n close");
        assert_eq!(pair_and_debt(&desk), [0, 1_100, left]);
    }
}

#[test]
fn nor_does_debt_that_a_liquidations_fee_has_just_repaid() {
    let mut desk = in_debt(MarketTerms { liquidation_fee: Ppm(10_000), ..FREE });
    desk.script("4 sell 10@100 m1\n 2 buy 10@100 m1\n 2 sell 190@100 m1\n 5 buy 190@100 m1");
    desk.script("4 buy 10@91");
    desk.step(|exchange, out| {
        exchange.apply(
            AccountId::VENUE,
            &Op::SetPrices([(MarketId(0), Ticks(91))].into_iter().collect()),
            out,
        )
    });
    assert_eq!(desk.exchange.venue().debt(), Atoms(390));
    desk.script("mark 1 120\n close");
    assert_eq!(desk.exchange.venue().debt(), Atoms(390));
}

#[test]
fn old_debt_is_not_charged_to_later_gains() {
    let mut desk = in_debt(FREE);
    desk.script("mark 0 80\n close");
    assert_eq!(pair_and_debt(&desk), [0, 1_100, 400]);
}

#[test]
fn a_wild_price_for_the_funds_position_does_not_pass_old_debt_on() {
    let mut desk = in_debt(FREE);
    desk.script("4 sell 10@100 m1\n 1 buy 10@100 m1\n mark 0 101 1 80\n close");
    assert_eq!((desk.fund_holds(), pair_and_debt(&desk)), (vec![10], [0, 990, 400]));
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 200\n close\n mark 0 91");
    desk.set_status(0, MarketStatus::Open);
    desk.script("close");
    assert_eq!(pair_and_debt(&desk), [0, 990, 400]);
}

#[test]
fn a_wrong_mark_in_a_halted_market_costs_nobody_anything_however_long_it_stays() {
    let mut desk = in_debt(FREE);
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 50");
    (0..10).for_each(|_| drop(desk.close(1_000)));
    desk.script("mark 0 100");
    assert_eq!(pair_and_debt(&desk), [100, 1_000, 400]);
}

#[test]
fn a_move_during_a_halt_is_paid_for_when_the_market_opens() {
    let mut desk = in_debt(FREE);
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 70\n close\n mark 0 50\n close");
    desk.set_status(0, MarketStatus::Open);
    desk.script("close");
    assert_eq!(pair_and_debt(&desk), [0, 1_100, 400]);
}

#[test]
fn an_isolated_gain_pays_before_its_collateral_returns() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000]);
    desk.isolate(2, 0, 50);
    assert_eq!(after(desk, "2 sell 10@100\n 1 buy 10@100\n mark 0 50"), [0, 1_100, 0]);
}

/// Later rules keep a payment within the backstop margin.
#[test]
fn a_deficit_from_funding_falls_on_those_who_received_it() {
    let mut desk = Desk::new(FREE, &[10_000], &[5_200, 100_000, 100_000]).under(Rules(5));
    let (funding_interval, price_age_max) = (Millis(1_000), Millis(u64::MAX));
    desk.hasten_funding(Limits { funding_interval, price_age_max, ..Limits::default() });
    desk.script("2 sell 10@10000\n 1 buy 10@10000\n 3 buy 1@10400");
    desk.admin(Admin::SetTerms {
        market: MarketId(0),
        terms: MarketTerms { backstop: Ppm(1), ..FREE },
    });
    (0..10).for_each(|_| drop(desk.close(1_000)));
    // The last payment of 500 is 300 more than it has.
    desk.close(1_000);
    assert_eq!(closed(desk), [0, 105_200, 100_000, 0]);
}

#[test]
fn a_profit_that_shrinks_is_a_loss_like_any_other() {
    let desk = Desk::new(FREE, &[100, 100], &[110, 1_000, 1_000, 1_000]);
    // It loses 300 in the second market against a gain in the first, which then shrinks.
    let story = "2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 1 buy 10@100 m1
         mark 0 140 1 70\n 3 buy 10@70 m1\n 1 sell 10@70 m1
         4 sell 10@140\n 2 buy 10@140\n mark 0 110";
    assert_eq!(after(desk, story), [0, 600, 1_300, 1_210, 0]);
}

#[test]
fn a_bankruptcy_at_a_final_price_falls_on_that_markets_gains() {
    let settled = |rules| {
        let mut desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 1_000]).under(rules);
        desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 30@100\n 4 buy 20@100\n 3 cancel-all");
        desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(60) });
        closed(desk)
    };
    assert_eq!(settled(Rules::FIRST), [0, 1_400, 1_800, 200, -300]);
    assert_eq!(settled(Rules::NEWEST), [0, 1_400, 1_500, 200, 0]);
}

#[test]
fn a_wind_down_that_takes_several_closes_does_not_pay_out_the_gains_first() {
    const PAIRS: u32 = 6_000;
    let mut desk = Desk::new(FREE, &[100], &[1_000; 2 * PAIRS as usize]);
    desk.script("1 sell 1@100\n 2 buy 1@100");
    desk.apply(2, Op::Withdraw(Atoms(990).into()));
    let sellers = (1..PAIRS).map(|at| (2 * at + 1, "sell 2@100".to_owned()));
    let buyers = (1..PAIRS).map(|at| (2 * at + 2, "buy 2@100".to_owned()));
    desk.bulk(sellers.chain(buyers));
    desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(60) });
    desk.script("close\n close");
    assert_eq!((desk.account(2).equity.0, desk.exchange.venue().insurance.0), (0, 0));
}

#[test]
fn a_bankrupts_stale_position_goes_to_the_fund_with_what_it_later_gains_or_loses() {
    let fates = |real| {
        let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
        desk.close(6_000);
        after(desk, &format!("mark 1 50\n close\n close\n mark 0 {real}"))
    };
    assert_eq!(fates(100), [0, 100, 1_110, 0]);
    assert_eq!(fates(90), [0, 100, 1_110, 0]);
    assert_eq!(fates(105), [0, 50, 1_110, 50]);
}

#[test]
fn a_hedge_whose_other_leg_waits_to_jump_costs_nobody_anything() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[110, 1_000, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 buy 10@100 m1\n 1 sell 10@100 m1");
    desk.script("mark 0 80 1 70 => 0 Done\n close =>\n mark 1 70 => 0 Done");
    assert_eq!([desk.close(1_000), desk.close(1_000)], ["", ""]);
    assert_eq!(desk.worth(), [210, 1_200, 700, 0]);
}

#[test]
fn no_old_profit_pays_for_a_deficit_that_is_open_at_the_activation() {
    for from in [Rules::FIRST, Rules(2)] {
        let [third, newest] = since_3(|rules| {
            let mut desk = Desk::new(FREE, &[200], &[20_000, RICH, 50_000, 50_000]).under(from);
            desk.script("1 sell 500@200\n 2 buy 500@200\n mark 0 100");
            desk.script("3 sell 10000@100\n 4 buy 10000@100");
            desk.set_status(0, MarketStatus::Halted);
            desk.script("mark 0 90\n close");
            let mut desk = desk.under(rules);
            desk.set_status(0, MarketStatus::Open);
            closed(desk)
        });
        assert!(third[0] < 60_000, "{third:?}");
        assert_eq!(newest, [75_000, RICH - 55_000, 150_000, 0, -50_000]);
    }
}

#[test]
fn a_levy_that_is_open_at_the_activation_is_final_and_pays_for_its_deficit() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000]).under(Rules(3));
    desk.script("2 sell 10@100\n 1 buy 10@100");
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 50 => 0 Done, 2 Insurance -400\n close");
    let mut desk = desk.under(Rules::NEWEST);
    desk.script("close =>");
    desk.exchange.dump(&mut |key, _| assert!(key != b"\x10u" && !key.starts_with(b"\x14l")));
    desk.set_status(0, MarketStatus::Open);
    assert_eq!(closed(desk), [0, 1_100, 0]);
}

#[test]
fn a_wrong_mark_in_a_market_that_is_halted_at_the_activation_fails_nobody() {
    let mut desk = two_longs(Rules(3), [0, 1], 1_000);
    desk.set_status(1, MarketStatus::Halted);
    desk.script("mark 1 50\n close");
    let mut desk = desk.under(Rules::NEWEST);
    desk.script("mark 0 100 => 0 Done\n close =>");
    assert_eq!(after(desk, "mark 1 100"), [110, 100, 1_000, 1_000]);
}
