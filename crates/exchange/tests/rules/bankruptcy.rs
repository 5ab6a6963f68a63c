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
        "2 sell 10@100 m{x}\n 1 buy 10@100 m{x}\n 3 sell 10@100 m{y}\n 1 buy 10@100 m{y}
         mark {x} 99\n mark {y} 50"
    ));
    desk
}

fn closed(mut desk: Desk) -> Vec<i128> {
    desk.script("close\n close");
    worth(&desk)
}

#[test]
fn a_bystander_pays_only_for_the_loss_that_its_own_gain_caused() {
    assert_eq!(closed(two_longs(Rules::FIRST, [0, 1], 0)), [0, 0, 1_370, -160]);
    // Of the 400 that is missing, X caused 10 parts in 510. Only the rounding follows the order.
    assert_eq!(closed(two_longs(Rules::NEWEST, [0, 1], 0)), [0, 102, 1_108, 0]);
    assert_eq!(closed(two_longs(Rules::NEWEST, [1, 0], 0)), [0, 103, 1_107, 0]);
}

#[test]
fn the_fund_pays_before_any_gain() {
    assert_eq!(closed(two_longs(Rules::NEWEST, [0, 1], 450)), [0, 110, 1_500, 50]);
    assert_eq!(closed(two_longs(Rules::NEWEST, [0, 1], 300)), [0, 108, 1_402, 0]);
}

#[test]
fn a_gain_in_a_market_that_caused_no_loss_pays_nothing() {
    let mut desk = Desk::new(FREE, &[100, 100], &[110, 100, 1_000, 1_000]);
    desk.script(
        "mark 0 120\n 2 sell 10@120\n 4 buy 10@120\n mark 0 100\n 4 sell 10@100\n 1 buy 10@100
         3 sell 10@100 m1\n 1 buy 10@100 m1\n mark 0 101\n mark 1 50",
    );
    assert_eq!(closed(desk), [0, 290, 1_120, 800, 0]);
}

#[test]
fn bankrupts_of_one_close_share_the_fund_whatever_their_numbers() {
    for (first, second) in [(1, 2), (2, 1)] {
        let mut desk = Desk::new(FREE, &[100, 100], &[100, 100, 1_000, 1_000]);
        desk.admin(Admin::FundInsurance(Atoms(300)));
        desk.script(&format!(
            "3 sell 10@100\n {first} buy 10@100\n 4 sell 10@100 m1\n {second} buy 10@100 m1
             mark 0 50\n mark 1 70"
        ));
        assert_eq!(closed(desk), [0, 0, 1_300, 1_200, 0]);
    }
}

#[test]
fn equally_ranked_positions_pay_alike() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 1_000]);
    desk.script("2 sell 10@100\n 3 sell 10@100\n 1 buy 10@100\n 4 buy 10@100\n mark 0 50");
    assert_eq!(closed(desk), [0, 1_300, 1_300, 500, 0]);
}

#[test]
fn what_gains_cannot_bear_is_debt_until_the_funds_income_repays_it() {
    let terms = MarketTerms { liquidation_fee: Ppm(10_000), ..FREE };
    let mut desk = Desk::new(terms, &[100], &[100, 1_000, 1_000, 30]);
    // The short that gained most of the fall has left with it.
    desk.script(
        "2 sell 10@100\n 1 buy 10@100\n mark 0 60\n 3 sell 10@60\n 2 buy 10@60\n mark 0 50\n close",
    );
    assert_eq!(worth(&desk), [0, 1_400, 1_000, 30, -300]);
    assert_eq!(
        (desk.exchange.venue().debt(), desk.exchange.venue().fund()),
        (Atoms(300), Atoms(0))
    );
    desk.script("2 sell 12@50\n 4 buy 12@50\n 3 buy 12@48\n mark 0 48\n close");
    assert_eq!(desk.exchange.venue().debt(), Atoms(294));
    desk.admin(Admin::FundInsurance(Atoms(300)));
    assert_eq!((desk.exchange.venue().debt(), desk.exchange.venue().fund()), (Atoms(0), Atoms(6)));
}

#[test]
fn old_debt_is_not_charged_to_later_gains() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 50]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n mark 0 50\n 3 sell 10@50\n 2 buy 10@50\n close");
    desk.script("2 sell 10@50\n 4 buy 10@50\n mark 0 40");
    assert_eq!(closed(desk), [0, 1_550, 1_000, 0, -400]);
}

#[test]
fn a_gain_that_backs_a_hedge_is_taken_only_down_to_maintenance() {
    let mut desk = Desk::new(FREE, &[100, 100], &[100, 100, 1_000]);
    desk.script("2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 2 buy 10@100 m1");
    desk.script("mark 0 50\n mark 1 50\n close\n close");
    assert_eq!(worth(&desk), [0, 15, 1_500, -315]);
    assert_eq!(desk.account(2).positions[0].lots, NetLots(10));
}

#[test]
fn a_counterparty_that_is_bankrupt_too_pays_nothing_and_passes_nothing_on() {
    let mut desk = Desk::new(FREE, &[100], &[100, 100, 1_000]);
    desk.script(
        "3 sell 10@100\n 1 buy 10@100\n mark 0 60\n 2 sell 10@60\n 3 buy 10@60\n mark 0 80",
    );
    assert_eq!(closed(desk), [0, 0, 1_400, -200]);
}

#[test]
fn an_isolated_gain_pays_before_its_collateral_returns() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000]);
    desk.isolate(2, 0, 50);
    desk.script("2 sell 10@100\n 1 buy 10@100\n mark 0 50");
    assert_eq!(closed(desk), [0, 1_100, 0]);
}

#[test]
fn a_deficit_from_funding_falls_on_those_who_received_it() {
    let mut desk = Desk::new(FREE, &[10_000], &[5_000, 100_000, 100_000]);
    let (funding_interval, price_age_max) = (Millis(1_000), Millis(u64::MAX));
    desk.admin(Admin::SetLimits(Limits { funding_interval, price_age_max, ..Limits::default() }));
    desk.script("2 sell 10@10000\n 1 buy 10@10000\n 3 buy 1@10400");
    while desk.account(1).equity > Atoms(2_400) {
        desk.close(1_000);
    }
    desk.script("3 cancel-all\n mark 0 9700");
    assert_eq!(closed(desk), [0, 105_000, 100_000, 0]);
}

#[test]
fn a_deficit_that_no_open_position_caused_is_the_venues() {
    let mut desk = Desk::new(FREE, &[100, 100], &[110, 1_000, 1_000, 1_000]);
    // It loses 300 in the second market against a gain in the first, which then shrinks.
    desk.script(
        "2 sell 10@100\n 1 buy 10@100\n 3 sell 10@100 m1\n 1 buy 10@100 m1
         mark 0 140\n mark 1 70\n 3 buy 10@70 m1\n 1 sell 10@70 m1
         4 sell 10@140\n 2 buy 10@140\n mark 0 110",
    );
    assert_eq!(closed(desk), [0, 600, 1_300, 1_300, -90]);
}

#[test]
fn the_book_takes_a_bankrupts_position_only_if_it_pays_that_markets_share() {
    let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
    // By value, Y's share would be met at 69, and X would be left to answer for the rest.
    desk.script("3 buy 10@89 m1\n 2 buy 10@100\n close");
    let kinds = desk.out.events.iter().filter_map(|(_, event)| match event {
        Event::Filled(fill) if fill.kind != FillKind::Liquidated => Some((fill.kind, fill.price.0)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(kinds), [(FillKind::Maker, 100), (FillKind::Maker, 89)]);
    let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
    desk.script("3 buy 10@70 m1");
    assert_eq!(closed(desk), [0, 102, 1_108, 0]);
}

#[test]
fn a_program_does_not_leave_one_markets_loss_to_another() {
    let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
    desk.script("3 buy 10@70 m1");
    let events = desk.step(|exchange, out| {
        exchange.liquidate(AccountId(2), AccountId(1), MarketId(1), 9, out).unwrap().0.unwrap();
    });
    assert_eq!(events, "");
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
    let mut desk = Desk::new(FREE, &[100], &[100; 2 * PAIRS as usize]);
    // The last shorts in the ranking have no gain, and the last long is the bankrupt.
    desk.script("1 sell 10@100\n 2 buy 10@100\n mark 0 60");
    let sellers = (1..PAIRS).map(|at| (2 * at + 1, "sell 1@60".to_owned()));
    let buyers = (1..PAIRS).map(|at| (2 * at + 2, "buy 1@60".to_owned()));
    desk.bulk(sellers.chain(buyers));
    desk.admin(Admin::SettleMarket { market: MarketId(0), price: Ticks(60) });
    desk.script("close\n close");
    let equities = [1, 2].map(|id| desk.account(id).equity.0);
    assert_eq!((equities, desk.exchange.venue().insurance.0), ([200, 0], 0));
}

#[test]
fn the_share_of_a_stale_market_waits_for_its_price() {
    let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
    desk.close(6_000);
    desk.script("mark 0 99\n close");
    assert_eq!((desk.account(1).positions.len(), desk.exchange.venue().insurance), (1, Atoms(0)));
    desk.script("mark 1 50");
    assert_eq!(closed(desk), [0, 102, 1_108, 0]);
}

#[test]
fn what_a_stale_position_might_have_gained_does_not_become_debt() {
    let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
    desk.close(6_000);
    desk.script("mark 1 50\n close\n mark 0 99");
    assert_eq!(closed(desk), [0, 103, 1_107, 0]);
}

#[test]
fn a_doubted_profit_becomes_neither_debt_nor_the_bankrupts_gain() {
    // Without the profit of 50 in X, the account lacks 790. So one of its ten lots of Y stays open.
    let fates = |doubt: fn(&mut Desk), real: u32| {
        let mut desk = two_longs(Rules::NEWEST, [0, 1], 0);
        desk.script("mark 0 105\n mark 1 10");
        doubt(&mut desk);
        desk.script("close\n close");
        desk.admin(Admin::SetGuards(Guards::NONE));
        desk.script(&format!("mark 0 {real}\n mark 1 10"));
        closed(desk)
    };
    let jumping: fn(&mut Desk) = |desk| {
        desk.admin(Admin::SetGuards(Guards::default()));
        desk.script("mark 0 70");
    };
    let stale: fn(&mut Desk) = |desk| {
        desk.script("mark 1 100");
        desk.close(6_000);
        desk.script("mark 1 10");
    };
    for doubt in [jumping, stale] {
        assert_eq!(fates(doubt, 70), [0, 108, 1_102, 0]);
        assert_eq!(fates(doubt, 105), [0, 50, 1_160, 0]);
    }
}

#[test]
fn equally_ranked_positions_pay_alike_although_the_fund_covered_the_first_bankrupt() {
    let mut desk = Desk::new(FREE, &[100], &[100, 1_000, 1_000, 300]);
    desk.admin(Admin::FundInsurance(Atoms(100)));
    desk.script("2 sell 10@100\n 3 sell 10@100\n 1 buy 10@100\n 4 buy 10@100");
    desk.script("mark 0 80\n close\n mark 0 50");
    assert_eq!(closed(desk), [0, 1_250, 1_250, 0, 0]);
}
