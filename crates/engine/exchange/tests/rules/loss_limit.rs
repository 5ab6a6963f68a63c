//! What a close does about accounts that have set a loss limit.

use crate::desk::*;
use kestrel_types::*;

/// Accounts from 2 are each one lot long and past their limit. Then a deep bid makes a premium.
fn premium_over(payers: u32) -> Desk {
    let mut desk = Desk::new(FREE, &[10_000], &vec![RICH; payers as usize + 2]);
    let (funding_interval, price_age_max) = (Millis(10_000), Millis(u64::MAX));
    desk.hasten_funding(Limits { funding_interval, price_age_max, ..Limits::default() });
    desk.script(&format!("1 sell {payers}@10000"));
    desk.bulk((2..payers + 2).map(|id| (id, "buy 1@10000".into())));
    (2..payers + 2).for_each(|id| desk.exchange.limit_loss(AccountId(id), Atoms(-1)));
    // The last ends an interval, so the next sample stands alone.
    (0..20).for_each(|_| drop(desk.close(500)));
    desk.script(&format!("{} buy 5000@10400", payers + 2));
    desk
}

#[test]
fn a_premium_counts_only_once_nobody_past_a_limit_would_pay_it() {
    let next_funding = |desk: &mut Desk, waiting: u32| {
        desk.close(10_000);
        let is_long = |id: &u32| desk.account(*id).positions.iter().any(|it| it.lots.0 > 0);
        assert_eq!((2..1_002 + waiting).filter(is_long).count(), waiting as usize);
        desk.exchange.market(MarketId(0)).unwrap().funding_rate
    };
    assert_eq!(next_funding(&mut premium_over(1_000), 0), Ppm(5_000));
    let mut desk = premium_over(1_001);
    assert_eq!(next_funding(&mut desk, 1), Ppm(0));
    assert_eq!(next_funding(&mut desk, 0), Ppm(5_000));
    assert_eq!(desk.account(1_002).equity, Atoms(RICH + 400));
}

#[test]
fn an_order_with_the_venues_closing_id_keeps_no_payer_open() {
    let mut desk = premium_over(1);
    let spec = MarketSpec { name: "OTHER".into(), tick_value: 1, lot_decimals: 0, terms: FREE };
    desk.admin(Admin::ListMarket { spec, mark: Ticks(100) });
    desk.script(&format!("2 buy 1@50 m1 #{}\n close", kestrel_abi::CLOSING_ID));
    assert_eq!((desk.held(2), desk.account(2).open_orders), (0, 0));
}

#[test]
fn a_wrong_price_in_a_halted_market_uses_up_no_limit() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000], &[4_000_000, RICH, RICH]);
    desk.script("2 sell 10000@1000\n 1 buy 10000@1000\n close");
    desk.exchange.limit_loss(AccountId(1), Atoms(40_000));
    desk.script("close\n close");
    desk.set_status(0, MarketStatus::Halted);
    for price in [100, 1_000] {
        for _ in 0..8 {
            desk.script(&format!("mark 0 {price}"));
            desk.close(700);
        }
        assert_eq!(desk.exchange.market(MarketId(0)).unwrap().mark, Ticks(price));
    }
    desk.set_status(0, MarketStatus::Open);
    desk.script("3 buy 1000000@1005");
    (0..20).for_each(|_| drop(desk.close(100)));
    assert_eq!(desk.held(1), 10_000);
}
