//! Which quotes set the funding of a market that holds takers, and what an interval pays.

use crate::desk::*;
use kestrel_types::*;

/// The rate after ten blocks, which run these scripts in turn.
fn rate(rules: Rules, blocks: &[&str]) -> i32 {
    let mut desk = Desk::new(FREE, &[10_000], &[RICH; 2]).under(rules);
    desk.admin(Admin::HoldTakers { market: MarketId(0), holds: true });
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    for block in blocks.iter().cycle().take(20) {
        desk.script(&format!("{block}\n close"));
    }
    desk.exchange.markets()[0].funding_rate.0
}

#[test]
fn a_quote_that_moves_in_every_block_sets_funding() {
    let bids = ["1 cancel\n 1 buy 1000@10100 post", "1 cancel\n 1 buy 1000@10101 post"];
    assert_eq!(since_4(|rules| rate(rules, &bids)), [0, 1_250]);
    let asks = ["1 cancel\n 1 sell 1000@9900 post", "1 cancel\n 1 sell 1000@9899 post"];
    assert_eq!(since_4(|rules| rate(rules, &asks)), [0, -1_250]);
}

#[test]
fn a_bid_that_no_held_taker_could_have_hit_moves_no_funding() {
    let rate = |blocks: &[&str]| rate(Rules::NEWEST, blocks);
    let (high, low) = ("1 cancel\n 1 buy 1000@10400 post", "1 cancel\n 1 buy 1000@10100 post");
    assert_eq!(rate(&[high, "1 cancel"]), 0, "it is gone when those who saw it arrive");
    assert_eq!(rate(&[high, low]), 1_250, "only the lower price is there twice");
    let mut standing = [""; 20];
    standing[0] = high;
    assert_eq!(since_4(|rules| self::rate(rules, &standing)), [5_000; 2]);
    // A bid that is placed again at its price can be hit, but rules 4 did not count it.
    assert_eq!(since_4(|rules| self::rate(rules, &[high])), [0, 5_000]);
}

#[test]
fn a_bid_that_no_book_shows_moves_no_funding() {
    let mut desk = Desk::new(FREE, &[10_000], &[RICH]);
    desk.admin(Admin::HoldTakers { market: MarketId(0), holds: true });
    for _ in 0..10 {
        desk.apply(1, Op::SetDeadMan { at: Some(desk.exchange.time() + Millis(1)) });
        desk.script("1 buy 1000@10400 post\n close => 1 removed 1000 DeadMan");
    }
    assert_eq!(desk.exchange.contexts()[0].premium, Some(Ppm(0)));
}

#[test]
fn a_day_costs_the_same_whatever_the_interval() {
    const MINUTE: u64 = 60_000;
    let paid_in_a_day = |rules, minutes: u64| {
        let mut desk = Desk::new(FREE, &[1_000_000], &[RICH; 3]).under(rules);
        let (funding_interval, price_age_max) = (Millis(minutes * MINUTE), Millis(u64::MAX));
        let limits = Limits { funding_interval, price_age_max, ..Limits::default() };
        desk.admin(Admin::SetLimits(limits));
        // At a premium of 0.04%, a minute's rate is under a millionth.
        desk.script("1 buy 6@1000000\n 2 sell 6@1000000\n 3 buy 1000@1000400");
        (0..DAY_MS / MINUTE).for_each(|_| _ = desk.close(MINUTE));
        RICH - desk.account(1).equity.0
    };
    let paid = since_4(|rules| [1, 15, 60, 480, 1_440].map(|it| paid_in_a_day(rules, it)));
    assert_eq!(paid, [[432_000, 28_800, 7_200, 900, 300], [7_200; 5]]);
}

/// Account 1 is long 6,000,000, under a bid at this price.
fn long_under_a_bid(rules: Rules, interval_ms: u64, bid: u32) -> Desk {
    let mut desk = Desk::new(FREE, &[1_000_000], &[300_000, RICH, RICH]).under(rules);
    let (funding_interval, price_age_max) = (Millis(interval_ms), Millis(u64::MAX));
    desk.admin(Admin::SetLimits(Limits { funding_interval, price_age_max, ..Limits::default() }));
    desk.script(&format!("1 buy 6@1000000\n 2 sell 6@1000000\n 3 buy 1@{bid}"));
    desk
}

#[test]
fn an_interval_of_seconds_pays_only_its_part_of_the_hourly_rate() {
    let paid = since_5(|rules| {
        let mut desk = long_under_a_bid(rules, 1_000, 1_004_800);
        (0..36).for_each(|_| _ = desk.close(1_000));
        300_000 - desk.account(1).equity.0
    });
    assert_eq!(paid, [36 * 3_600, 36]);
}

#[test]
fn a_rate_under_a_millionth_is_carried_until_it_can_be_told() {
    let paid = since_5(|rules| {
        let mut desk = long_under_a_bid(rules, 60_000, 1_000_400);
        let rates = [(); 6].map(|()| {
            desk.close(60_000);
            desk.exchange.markets()[0].funding_rate.0
        });
        (rates, 300_000 - desk.account(1).equity.0, 300_000 - desk.account(1).collateral.0)
    });
    assert_eq!(paid, [([0; 6], 30, 0), ([1, 1, 0, 1, 1, 1], 30, 30)]);
}

#[test]
fn a_days_funding_takes_nothing_from_the_fund() {
    let left = since_5(|rules| {
        let mut desk = long_under_a_bid(rules, DAY_MS, 1_030_000);
        desk.admin(Admin::FundInsurance(Atoms(1_000_000)));
        desk.close(DAY_MS);
        (desk.account(1).equity.0, desk.exchange.venue().insurance.0)
    });
    assert_eq!(left, [(0, 790_000), (240_000, 1_000_000)]);
}
