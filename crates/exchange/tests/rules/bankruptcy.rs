//! Who pays for a bankruptcy: the fund, the gains that caused it, and the venue's debt.

use crate::desk::*;
use kestrel_types::*;

/// The equity of accounts from 1, and then the insurance fund less the debt.
fn worth(desk: &Desk) -> Vec<i128> {
    let equities = (1..desk.exchange.account_count()).map(|id| desk.account(id).equity.0);
    equities.chain([desk.exchange.venue().insurance.0]).collect()
}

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
    worth(&desk)
}

fn after(mut desk: Desk, script: &str) -> Vec<i128> {
    desk.script(script);
    closed(desk)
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
    // It had 70,000. The move gave it 5,000, and it is a 21st of the shorts.
    assert_eq!([second, newest], [56_666, 75_000 - 2_381]);
}

#[test]
fn a_wild_entry_price_in_a_halted_market_shields_nothing() {
    let [second, newest] = since_2(|rules| {
        let mut desk = Desk::new(FREE, &[1_000, 1_000], &[600_000, RICH]).under(rules);
        desk.script("2 sell 1@500000 m1\n 1 buy 1@500000 m1\n 2 sell 1900@1000\n 1 buy 1900@1000");
        desk.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
        for mark in (740..1_000).step_by(10).rev() {
            desk.script(&format!("mark 0 {mark}\n 2 cancel-all\n 2 buy 1900@{mark}\n close"));
        }
        worth(&desk)[0]
    });
    assert_eq!([second, newest], [-393_000, 25_000]);
}

#[test]
fn whoever_held_through_the_move_pays_and_whoever_came_after_it_does_not() {
    let [second, newest] = since_2(|rules| {
        let desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000]).under(rules);
        after(desk, "2 sell 10@100\n 1 buy 10@100\n mark 0 50\n 3 sell 10@50\n 2 buy 10@50")
    });
    assert_eq!([second, newest], [[0, 1_500, 1_000, -400], [0, 1_100, 1_000, 0]]);
}

#[test]
fn a_gain_in_a_market_that_caused_no_loss_pays_nothing() {
    assert_eq!(after(two_longs(Rules::NEWEST, [0, 1], 0), "mark 0 101 1 50"), [0, 90, 1_120, 0]);
}

#[test]
fn bankrupts_of_one_move_share_the_fund_whatever_their_numbers() {
    for (first, second) in [(1, 2), (2, 1)] {
        let mut desk = Desk::new(FREE, &[100, 100], &[100, 100, 1_000, 1_000]);
        desk.admin(Admin::FundInsurance(Atoms(300)));
        desk.script(&format!(
            "3 sell 10@100\n {first} buy 10@100\n 4 sell 10@100 m1\n {second} buy 10@100 m1"
        ));
        assert_eq!(after(desk, "mark 0 50 1 70"), [0, 0, 1_300, 1_200, 0]);
    }
}

#[test]
fn every_lot_pays_alike_whatever_its_entry_and_whoever_is_deleveraged() {
    let desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 10_000]);
    let story = "2 sell 10@100\n 1 buy 10@100\n 3 sell 30@90\n 4 buy 30@90\n mark 0 50";
    assert_eq!(after(desk, story), [0, 1_500 - 100, 2_200 - 300, 8_800, 0]);
}

#[test]
fn a_gain_that_backs_a_hedge_passes_its_share_on_to_the_other_leg() {
    let mut desk = Desk::new(FREE, &[100; 3], &[100, 100, 100, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
    desk.script("4 sell 10@100 m2\n 3 buy 10@100 m2\n mark 0 50 1 50 2 50\n close");
    // Each hedger gives up what it has above its maintenance margin, and keeps its other leg.
    assert_eq!(worth(&desk), [0, 30, 30, 1_240, 0]);
    assert_eq!(desk.account(3).positions.len(), 2);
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
fn a_winner_keeps_nothing_for_a_jump_that_it_cannot_survive() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, 200, RICH]);
    desk.script(
        "2 sell 10@100\n 1 buy 10@100\n 3 sell 20@100 m1\n 2 buy 20@100 m1\n mark 0 80 1 70",
    );
    desk.jump_to(1, 70);
    assert_eq!(closed(desk), [0, 0, RICH + 250, 0]);
}

#[test]
fn a_hedger_passes_its_share_on_whichever_leg_waits_to_jump() {
    // It keeps the margin of what it holds when the jump stands. The first story has closed one leg.
    let stories = [("mark 0 80 1 70", 1, 200, 21), ("mark 0 70 1 80", 0, 100, 45)];
    for (marks, jumping, deposit, kept) in stories {
        let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, deposit, 50]);
        desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
        desk.script(marks);
        desk.jump_to(jumping, 70);
        assert_eq!(closed(desk), [0, kept, deposit + 100 - kept, 0]);
    }
}

#[test]
fn a_wild_price_against_a_winner_does_not_excuse_it() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[50, 200, 50]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
    desk.script("mark 0 80 1 70\n close");
    assert_eq!(worth(&desk), [0, 250, 50, 0]);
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
fn old_debt_is_neither_charged_to_later_gains_nor_keeps_their_levies() {
    let mut desk = in_debt(FREE);
    (0..3).for_each(|_| desk.script("mark 0 80\n mark 0 100\n close"));
    assert_eq!(pair_and_debt(&desk), [100, 1_000, 400]);
    desk.script("mark 0 80\n close");
    assert_eq!(pair_and_debt(&desk), [0, 1_100, 400]);
}

/// Account 1 is not liquidated after X has fallen, as it also holds the halted Y.
fn lingering() -> Desk {
    let mut desk = in_debt(FREE);
    desk.script("4 sell 10@100 m1\n 1 buy 10@100 m1");
    desk.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
    desk.script("mark 0 80\n close");
    assert_eq!(pair_and_debt(&desk), [-100, 1_100, 300]);
    desk
}

#[test]
fn wobbles_over_a_lingering_deficit_do_not_add_up() {
    let mut desk = lingering();
    desk.script("5 sell 10@80\n 2 buy 10@80");
    (0..200).for_each(|_| desk.script("mark 0 81\n close\n mark 0 80\n close"));
    // The levy became final at 81, so the newcomer has paid for that one tick.
    assert_eq!((pair_and_debt(&desk), desk.account(5).equity.0), ([-100, 1_110, 300], RICH - 10));
}

#[test]
fn a_lingering_deficit_does_not_decide_who_gets_a_later_levy_back() {
    let mut desk = lingering();
    let wait = |desk: &mut Desk| (0..60).for_each(|_| desk.script("mark 0 80 2 50\n close"));
    wait(&mut desk);
    desk.admin(Admin::Deposit { account: AccountId(3), amount: Atoms(25) });
    desk.script("5 sell 10@50 m2\n 3 buy 10@50 m2");
    let before = worth(&desk);
    desk.script("mark 2 40\n mark 2 50");
    assert_eq!(worth(&desk), before);
    desk.admin(Admin::FundInsurance(Atoms(1_000)));
    wait(&mut desk);
    assert_eq!(desk.exchange.venue().fund(), Atoms(700));
}

#[test]
fn a_wrong_mark_in_a_halted_market_costs_nobody_anything_however_long_it_stays() {
    let mut desk = in_debt(FREE);
    desk.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Halted });
    desk.script("mark 0 50");
    (0..10).for_each(|_| drop(desk.close(1_000)));
    desk.script("mark 0 100");
    assert_eq!(pair_and_debt(&desk), [100, 1_000, 400]);
}

#[test]
fn a_jump_that_is_taken_back_leaves_no_debt() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[60, 1_000, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 1@100 m1\n 1 buy 1@100 m1");
    assert_eq!(after(desk, "mark 0 80 1 1000\n close\n mark 1 100"), [0, 1_060, 1_000, 0]);
}

#[test]
fn an_isolated_gain_pays_before_its_collateral_returns() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000]);
    desk.isolate(2, 0, 50);
    assert_eq!(after(desk, "2 sell 10@100\n 1 buy 10@100\n mark 0 50"), [0, 1_100, 0]);
}

#[test]
fn a_deficit_from_funding_falls_on_those_who_received_it() {
    let mut desk = Desk::new(FREE, &[10_000], &[5_200, 100_000, 100_000]);
    let (funding_interval, price_age_max) = (Millis(1_000), Millis(u64::MAX));
    desk.admin(Admin::SetLimits(Limits { funding_interval, price_age_max, ..Limits::default() }));
    desk.script("2 sell 10@10000\n 1 buy 10@10000\n 3 buy 1@10400");
    desk.admin(Admin::SetTerms {
        market: MarketId(0),
        terms: MarketTerms { backstop: Ppm(1), ..FREE },
    });
    (0..10).for_each(|_| drop(desk.close(1_000)));
    // The last payment of 500 is 300 more than it has.
    desk.script("close\n 3 cancel-all");
    desk.close(900);
    assert_eq!(worth(&desk)[0], 0);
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
fn gains_get_back_what_the_book_or_the_next_price_makes_good() {
    let story = |then| {
        let desk = Desk::new(FREE, &[100], &[100, 50, 1_000]);
        after(desk, &format!("2 sell 10@100\n 1 buy 10@100\n mark 0 50\n {then}"))
    };
    assert_eq!(story("3 buy 10@70"), [0, 350, 800, 0]);
    assert_eq!(story("3 buy 10@95"), [50, 550, 550, 0]);
    assert_eq!(story("mark 0 80"), [0, 150, 1_000, 0]);
    assert_eq!(story("mark 0 100"), [100, 50, 1_000, 0]);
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
    assert_eq!(settled(Rules::NEWEST), [0, 1_300, 1_600, 200, 0]);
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
fn a_bankrupt_keeps_nothing_that_a_stale_position_later_gains() {
    let fates = |real| {
        let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
        desk.close(6_000);
        after(desk, &format!("mark 1 50\n close\n close\n mark 0 {real}"))
    };
    assert_eq!(fates(100), [0, 100, 1_110, 0]);
    assert_eq!(fates(90), [0, 100, 1_110, 0]);
    assert_eq!(fates(105), [0, 50, 1_160, 0]);
}

#[test]
fn a_loss_that_a_doubted_profit_backed_falls_on_whoever_gains_when_it_vanishes() {
    let jumping: fn(&mut Desk) = |desk| {
        desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }));
        desk.script("mark 0 70");
        desk.admin(Admin::SetGuards(Guards { jump_wait: Millis(60_000), ..Guards::NONE }));
    };
    let stale: fn(&mut Desk) = |desk| drop(desk.close(6_000));
    for (doubt, ending) in [jumping, stale].into_iter().zip(["", "3 buy 10@10 m1"]) {
        let fates = |real: u32| {
            let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
            desk.script("mark 0 105");
            doubt(&mut desk);
            after(desk, &format!("mark 1 10\n {ending}\n close\n close\n mark 0 {real}"))
        };
        // Y's short pays the 740 that was missing at the marks. X's pays if its own gain comes.
        assert_eq!([fates(70), fates(105)], [[0, 50, 1_160, 0]; 2]);
    }
}

#[test]
fn a_hedge_whose_other_leg_waits_to_jump_costs_nobody_anything() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], &[110, 1_000, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 buy 10@100 m1\n 1 sell 10@100 m1");
    desk.script("mark 0 80 1 70\n close =>\n mark 1 70");
    assert_eq!([desk.close(1_000), desk.close(1_000)], ["", "2 Insurance 90"]);
    assert_eq!(worth(&desk), [210, 1_200, 700, 0]);
}

#[test]
fn gains_get_back_what_they_paid_for_a_hedge_whose_other_leg_was_stale() {
    let mut desk = Desk::new(FREE, &[100, 100], &[110, 1_000, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 buy 10@100 m1\n 1 sell 10@100 m1");
    desk.close(6_000);
    desk.script(
        "mark 0 80 => 0 Done, 2 Insurance -90\n close =>\n mark 1 80 => 0 Done, 2 Insurance 90",
    );
    assert_eq!(closed(desk), [110, 1_200, 800, 0]);
}

#[test]
fn a_deficit_that_rules_2_left_open_falls_on_its_winners_whichever_rules_close_it() {
    let fates = |rules, ending| {
        let mut desk =
            Desk::new(FREE, &[100, 100], &[100, 1_000, 1_000, 1_000, 1_000]).under(Rules(2));
        desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 1 buy 10@100 m1");
        // Account 4 has gained too, but on the bankrupt's side. Its counterparty has lost.
        desk.script("5 sell 10@70\n 4 buy 10@70");
        let status = |status| Admin::SetStatus { market: MarketId(1), status };
        desk.admin(status(MarketStatus::Halted));
        desk.script("mark 0 80\n close");
        assert_eq!(desk.account(1).equity.0, -100);
        let mut desk = desk.under(rules);
        desk.script("close");
        desk.admin(status(MarketStatus::Open));
        after(desk, ending)
    };
    for rules in [Rules(2), Rules::NEWEST] {
        assert_eq!(fates(rules, "mark 0 80"), [0, 1_100, 1_000, 1_100, 900, 0]);
        assert_eq!(fates(rules, "mark 0 100"), [100, 1_000, 1_000, 1_300, 700, 0]);
    }
}
