//! The rules of `docs/traders/rules.md`.

use crate::desk::*;
use crate::histories::{Dice, Store, dump};
use kestrel_exchange::Exchange;
use kestrel_types::*;
use rand::SeedableRng;

/// Each tier's maker's and taker's rate.
pub fn table(tiers: &[(i32, i32)]) -> Admin {
    Admin::SetFeeTiers(
        tiers.iter().map(|it| FeeRates { maker: Ppm(it.0), taker: Ppm(it.1) }).collect(),
    )
}

pub fn tier(account: u32, tier: u8) -> Admin {
    Admin::SetFeeTier { account: AccountId(account), tier: FeeTier(tier) }
}

fn market_fees(maker: i32, taker: i32) -> Admin {
    let terms = MarketTerms { maker_fee: Ppm(maker), taker_fee: Ppm(taker), ..FREE };
    Admin::SetTerms { market: MarketId(0), terms }
}

/// Accounts 1 and 2 are in the tiers of those numbers.
fn tiered() -> Desk {
    let mut desk = Desk::new(MarketTerms::default(), &[1_000], &[RICH, RICH, RICH, 52_000]);
    for action in [table(&[(50, 350), (-100, 300)]), tier(1, 1), tier(2, 2)] {
        assert_eq!(desk.admin(action), "0 Done");
    }
    desk
}

fn charged(desk: &Desk) -> Vec<i128> {
    let fee =
        |it: &(_, Event)| if let Event::Filled(fill) = &it.1 { Some(fill.fee.0) } else { None };
    desk.out.events.iter().filter_map(fee).collect()
}

/// The two fees of a trade that is worth a million.
fn trade(desk: &mut Desk, maker: u32, taker: u32) -> Vec<i128> {
    desk.script(&format!("{maker} sell 1000@1000\n {taker} buy 1000@1000"));
    charged(desk)
}

#[test]
fn each_side_pays_its_own_tier_and_never_more_than_the_market_asks() {
    let mut desk = tiered();
    assert_eq!(trade(&mut desk, 2, 1), [-100, 350]);
    assert_eq!(trade(&mut desk, 1, 3), [50, 400]);
    assert_eq!(trade(&mut desk, 3, 2), [100, 300]);
    desk.admin(market_fees(0, 50));
    assert_eq!(trade(&mut desk, 2, 3), [-50, 50]);
    assert_eq!(trade(&mut desk, 1, 2), [0, 50]);
    desk.admin(market_fees(-400, 400));
    assert_eq!(trade(&mut desk, 3, 2), [-300, 300]);
    desk.script("2 sell 1000@1000");
    desk.admin(market_fees(100, 400));
    desk.admin(tier(2, 0));
    desk.script("3 buy 1000@1000");
    assert_eq!(charged(&desk), [100, 400]);
}

#[test]
fn no_trade_costs_the_venue_money_whatever_changes_later() {
    let (mut desk, mut dice, mut rebates) = (tiered(), Dice(SeedableRng::seed_from_u64(1)), 0);
    for _ in 0..3_000 {
        let [a, b] = [(); 2].map(|()| (dice.below(900) as i32 - 600, dice.below(700) as i32));
        desk.admin(match dice.below(3) {
            0 => table(&[a, b]),
            1 => market_fees(a.0, a.1),
            _ => tier(1 + dice.below(3), dice.below(3) as u8),
        });
        let (maker, lots) = (dice.below(3), 1 + dice.below(999));
        desk.script(&format!(
            "{} sell {lots}@1000\n {} buy {lots}@1000",
            1 + maker,
            1 + (maker + 1) % 3
        ));
        let [made, taken] = charged(&desk)[..] else { panic!("no trade") };
        assert!(made + taken >= 0, "{made} and {taken}");
        rebates += u32::from(made < 0);
    }
    assert!(rebates > 1_000);
}

#[test]
fn a_tier_earns_no_rebate_from_a_liquidation() {
    let mut desk = tiered();
    desk.script("3 sell 1000@1000\n 4 buy 1000@1000\n 2 buy 1000@965\n mark 0 965");
    assert_eq!(charged(&desk), [0, 0]);
    assert_eq!(desk.held(2), 1_000);
}

#[test]
fn a_bad_table_or_tier_is_refused_and_changes_nothing() {
    let mut desk = tiered();
    let before = dump(&desk.exchange);
    for (action, reason) in [
        (table(&[(-301, 400), (0, 300)]), "SettingOutOfRange"),
        (table(&[(5, -1), (5, 0)]), "SettingOutOfRange"),
        (table(&[(5, i32::MIN), (5, 0)]), "SettingOutOfRange"),
        (table(&[(100_001, 0), (0, 0)]), "SettingOutOfRange"),
        (table(&[(0, 100_001), (0, 0)]), "SettingOutOfRange"),
        (table(&[(0, 0); FEE_TIERS_MAX + 1]), "SettingOutOfRange"),
        (table(&[(0, 0)]), "AlreadyInUse"),
        (tier(1, 3), "SettingOutOfRange"),
        (tier(9, 3), "UnknownAccount"),
    ] {
        assert_eq!(desk.admin(action), format!("0 {reason}"));
    }
    assert!(dump(&desk.exchange) == before);
    assert_eq!(desk.admin(table(&[(0, 0); FEE_TIERS_MAX])), "0 Done");
}

#[test]
fn tiers_are_stored_and_loaded() {
    let (mut desk, mut store) = (tiered(), Store::default());
    desk.close(100);
    desk.exchange.take_changes().net(&mut store);
    assert!(store.records.clone().into_iter().eq(dump(&desk.exchange)));
    desk.exchange = Exchange::new(Millis(0));
    let records = store.records.iter().map(|(key, value)| (&key[..], Some(&value[..])));
    desk.exchange.load_records(records).unwrap();
    assert_eq!(trade(&mut desk, 2, 1), [-100, 350]);
}
