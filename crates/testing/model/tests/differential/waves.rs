//! Crashes in which accounts with many positions fail together, and the fund runs out.

use crate::abreast::{Crowd, LOT, MARK, Twist};
use crate::limits::{order, venue};
use crate::script::*;
use kestrel_types::*;
use rand::Rng;

/// Has some accounts buy in most markets, or sell, from the others, and then withdraw all that they can.
fn lever_up(crowd: &mut Crowd, side: Side) {
    let accounts = crowd.accounts;
    let levered = Vec::from_iter((0..3).map(|_| crowd.random.random_range(2..accounts)));
    for &account in &levered {
        crowd.log.admin(Admin::Deposit { account: AccountId(account), amount: Atoms(60 * LOT) });
        for market in (0..crowd.markets - crowd.pick(&[0, 0, 1, 2])).map(MarketId) {
            let (price, tif) = (Ticks(MARK), TimeInForce::GoodTillCancel);
            let order = Order { market, price, tif, ..crowd.order() };
            let other = crowd.random.random_range(1..=accounts);
            for (account, side) in [(other, side.opposite()), (account, side)] {
                crowd.log.ops(account, [Op::place(Order { side, ..order })]);
            }
        }
    }
    crowd.log.close(100, u32::MAX);
    for account in levered {
        if crowd.random.random_ratio(3, 4) {
            crowd.log.ops(account, [Op::CancelAll { market: None }]);
        }
        let Some(Reply::Account(info)) = crowd.log.model.query(&Query::Account(AccountId(account)))
        else {
            panic!("it is open")
        };
        crowd.log.ops(account, [Op::Withdraw(info.withdrawable.into())]);
    }
}

/// Moves every mark to about so many ticks from the first.
fn move_marks(crowd: &mut Crowd, ticks: i32) {
    let price = |market| {
        let noise = crowd.random.random_range(-5..=5);
        (MarketId(market), Ticks(MARK.strict_add_signed(ticks + noise)))
    };
    let prices = Op::SetPrices((0..crowd.markets).map(price).collect());
    crowd.log.send(AccountId::VENUE, ORACLE, vec![prices]);
}

fn history(seed: u64) -> Vec<Step> {
    // An account that uses 32 is in the second wave.
    let mut crowd = Crowd::new(Twist::of(seed), seed, &[3, 33, 36]);
    for _ in 0..3 {
        let (side, sign) = crowd.pick(&[(Side::Buy, -1), (Side::Sell, 1)]);
        move_marks(&mut crowd, 0);
        lever_up(&mut crowd, side);
        let mut ticks = 0;
        for _ in 0..3 {
            (0..crowd.pick(&[0, 20, 80])).for_each(|_| crowd.act());
            ticks += sign * crowd.pick(&[10, 20, 35, 70]);
            move_marks(&mut crowd, ticks.clamp(-90, 90));
            crowd.log.close(400, u32::MAX);
        }
    }
    crowd.log.steps
}

#[test]
fn waves_of_takeovers_and_deleveraging_make_the_models_trades() {
    let must_see = "Liquidated TakenOver Takeover Deleveraged LiquidationFee Insurance FundingPaid
        Removed:Liquidation FundSold";
    crate::agree_on(history, 0..48, must_see);
}

/// A price fails account 2, which is long in so many markets, and account 3, whose liquidation fills account 2's exit
/// in the first. Gives account 2's positions after that price's waterfall, and after the block's close.
fn positions_left_of(markets: u16) -> [usize; 2] {
    let mut log = venue(1);
    for n in 1..markets {
        let terms = MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() };
        let name = format!("M{n}").as_str().into();
        let spec = MarketSpec { name, tick_value: 100, lot_decimals: 0, terms };
        log.admin(Admin::ListMarket { spec, mark: Ticks(1_000) });
        log.admin(Admin::HoldTakers { market: MarketId(n), holds: false });
    }
    log.open_account(5_200 * i128::from(markets));
    log.open_account(5_200);
    for market in (0..markets).map(MarketId) {
        log.ops(1, [Op::place(Order { market, ..order(market.0.into(), Side::Sell, 1_000, 1) })]);
        log.ops(2, [Op::place(Order { market, ..order(0, Side::Buy, 1_000, 1) })]);
    }
    log.ops(1, [Op::place(order(99, Side::Buy, 1_000, 1))]);
    log.ops(3, [Op::place(order(0, Side::Sell, 1_000, 1))]);
    log.ops(2, [Op::place(Order { reduce_only: true, ..order(1, Side::Sell, 1_041, 1) })]);
    log.close(100, u32::MAX);
    let left = |log: &Writer| {
        let Some(Reply::Account(info)) = log.model.query(&Query::Account(AccountId(2))) else {
            panic!("it is open")
        };
        info.positions.iter().filter(|it| it.lots.0 != 0).count()
    };
    let price = |n| (MarketId(n), Ticks(if n == 0 { 1_040 } else { 958 }));
    log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices((0..markets).map(price).collect())]);
    let at_once = left(&log);
    log.close(100, u32::MAX);
    let at_the_close = left(&log);
    log.agree();
    [at_once, at_the_close]
}

#[test]
fn an_account_that_drops_to_31_markets_during_the_first_wave_is_in_the_second() {
    assert_eq!([31, 32, 33].map(positions_left_of), [[0, 0]; 3]);
}
