//! What the engine tells clients of their margin is what it then does.

use crate::desk::*;
use kestrel_exchange::value_at_liquidation;
use kestrel_types::*;
use rand::prelude::*;

/// Account 1 has a position and an order, and perhaps a loss, a haircut or a cap. Account 2 is rich.
fn some_account(seed: u64) -> Desk {
    let random = &mut StdRng::seed_from_u64(seed);
    let terms = MarketTerms { taker_fee: Ppm(random.random_range(0..2_000)), ..FREE };
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 2], &[100_000, RICH, RICH]);
    desk.admin(Admin::SetTerms { market: MarketId(0), terms });
    let mode = *[MarginMode::Cross, MarginMode::Isolated].choose(random).unwrap();
    desk.apply(1, Op::SetLeverage { market: MarketId(0), leverage: 20, mode });
    let [held, bid, mark] = [1..1_700, 1..50, 985..1_015].map(|it| random.random_range(it));
    desk.script(&format!(
        "3 sell {held}@1000\n 1 buy {held}@1000\n 1 buy {bid}@900 #9
         3 sell 30@1000 m1\n 1 buy 30@1000 m1\n mark 0 {mark}"
    ));
    if random.random_bool(0.3) {
        desk.set_status(1, MarketStatus::Halted);
    }
    if random.random_bool(0.3) {
        desk.admin(Admin::SetPositionCap { market: MarketId(0), value: Atoms(1_000_000) });
    }
    desk
}

#[test]
fn the_largest_trade_fills_and_one_more_lot_does_not() {
    for (seed, side) in (0..60).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let mut desk = some_account(seed);
        let most = desk.exchange.largest_trades(AccountId(1), MarketId(0)).unwrap()[side].0.0;
        let (mark, words) = (desk.exchange.markets()[0].mark, ["buy", "sell"]);
        for _ in 0..5 {
            desk.admin(Admin::OpenAccount { owners: Vec::new(), deposit: Atoms(RICH) });
            let maker = desk.exchange.account_count() - 1;
            desk.script(&format!("{maker} {} 900@{mark}", words[1 - side]));
        }
        for (lots, filled) in [(most + 1, 0), (most, most)] {
            let before = desk.held(1);
            desk.apply(1, op(&format!("{} {lots}@{mark} fok", words[side])));
            assert_eq!(desk.held(1).abs_diff(before), filled, "seed {seed}, {}", words[side]);
        }
    }
}

#[test]
fn a_liquidation_price_is_where_the_pool_meets_maintenance_if_a_mark_can_be_there() {
    let price = |deposit, [own, other]: [&str; 2]| {
        let mut desk = Desk::new(FREE, &[100_000], &[deposit, RICH]);
        desk.script(&format!("2 {other} 1@100000\n 1 {own} 1@100000"));
        let (account, spec) = (desk.account(1), desk.exchange.markets().remove(0).spec);
        value_at_liquidation(&spec, &account, &account.positions[0]).map(|it| it.0)
    };
    let (long, short) = (["buy", "sell"], ["sell", "buy"]);
    assert_eq!([price(12_700, long), price(13_300, short)], [Some(90_000), Some(110_000)]);
    assert_eq!([long, short].map(|it| price(10i128.pow(24), it)), [None; 2]);
}
