//! Histories in which customers use up their parts of what they share, which takes more than usual ones have.

use crate::limits::{MARKET, RICH, order, venue};
use crate::script::{Step, Writer};
use kestrel_examples::probe;
use kestrel_types::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Three rich customers in two markets. Accounts 4 and 5 are sub-accounts of the first.
fn customers() -> Writer {
    let mut log = venue(3);
    let spec = MarketSpec {
        name: "N".into(),
        tick_value: 100,
        lot_decimals: 0,
        terms: MarketTerms::default(),
    };
    log.admin(Admin::ListMarket { spec, mark: Ticks(1_000) });
    log.ops(1, ["a", "b"].map(|name| Op::OpenSubAccount(name.into())));
    for account in [4, 5].map(AccountId) {
        log.admin(Admin::Deposit { account, amount: Atoms(RICH) });
    }
    log.close(100, 0);
    log
}

fn stop(id: u64, market: MarketId, level: u32) -> Op {
    let order =
        Order { market, tif: TimeInForce::ImmediateOrCancel, ..order(id, Side::Sell, 900, 1) };
    let extras = OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(level))) };
    Op::Place { order, extras: Some(extras.into()) }
}

fn crowds_of_stops(seed: u64) -> Vec<Step> {
    let (mut log, mut random) = (customers(), ChaCha8Rng::seed_from_u64(seed));
    for first in (0..8).map(|it| it * 10_000) {
        let (who, market) = (random.random_range(1..=5), MarketId(random.random_range(0..2)));
        let ids = first..first + [3, 300, 900, 1_800].choose(&mut random).unwrap();
        log.ops(who, ids.map(|id| stop(id, market, random.random_range(975..995))));
    }
    for mark in [985, 970, 1_000, 970, 970] {
        let prices = [0, 1].map(|market| (MarketId(market), Ticks(mark)));
        log.send(AccountId::VENUE, crate::script::ORACLE, vec![Op::SetPrices(prices.into())]);
        log.close(100, 0);
    }
    log.steps
}

#[test]
fn customers_with_more_stops_than_their_part() {
    crate::agree_on(crowds_of_stops, 0..4, "Triggered");
}

#[test]
fn customers_whose_long_orders_come_in_a_full_block() {
    let history = |seed| {
        let (mut log, mut random) = (customers(), ChaCha8Rng::seed_from_u64(seed));
        log.offer(3, 5_000);
        for id in 0..12 {
            let [who, lots] =
                [[1, 2, 4, 5], [16, 17, 400, 700]].map(|it| *it.choose(&mut random).unwrap());
            log.ops(who as u32, [Op::place(order(id, Side::Buy, 1_010, lots))]);
        }
        log.close(100, 0);
        [vec![Step::ShrinkBudgets(1_200)], log.steps].concat()
    };
    crate::agree_on(history, 0..6, "Removed:WorkLimit");
}

#[test]
fn customers_with_more_wake_ups_than_a_boundary_takes() {
    let history = |seed| {
        let (mut log, mut random) = (customers(), ChaCha8Rng::seed_from_u64(seed));
        [1, 2, 4].into_iter().for_each(|who| log.ops(who, [Op::Call(probe::deploy(&[]).into())]));
        (0..20).for_each(|_| _ = log.close(100, 3));
        for program in (6..9).map(AccountId) {
            log.admin(Admin::Deposit { account: program, amount: Atoms(RICH) });
            let gas = *[150_000, 400_000, 1_000_000].choose(&mut random).unwrap();
            let wake =
                |name| probe::wake(name, Millis(random.random_range(50_000..56_000)), gas, &[]);
            let call = probe::call(program, &Vec::from_iter((0..60).map(wake)), Grant::default());
            log.ops(3, [Op::Call(call.into())]);
        }
        for _ in 0..120 {
            if random.random_ratio(1, 10) {
                let (program, paused) =
                    (AccountId(random.random_range(6..9)), random.random_ratio(1, 3));
                log.admin(Admin::PauseProgram { program, paused });
            }
            log.close(100, *[10, u32::MAX, u32::MAX].choose(&mut random).unwrap());
        }
        log.steps
    };
    crate::agree_on(history, 0..10, "WakeUp Paused Committed");
}

/// Small positions under a small limit, in isolated pools that have little to spare.
pub fn crowded_limit(seed: u64) -> Vec<Step> {
    let (mut log, mut random) = (customers(), ChaCha8Rng::seed_from_u64(seed));
    let terms = MarketTerms { position_max: Lots(40), ..MarketTerms::default() };
    log.admin(Admin::SetTerms { market: MARKET, terms });
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.open_account(60_000);
    log.ops(6, [Op::SetLeverage { market: MARKET, leverage: 10, mode: MarginMode::Isolated }]);
    for id in 0..200 {
        let side = *[Side::Buy, Side::Sell].choose(&mut random).unwrap();
        let orders = [0, 1_000, 2_000]
            .map(|more| Op::place(order(id + more, side, 1_000, random.random_range(1..6))));
        log.ops(random.random_range(1..=6), orders);
        if random.random() {
            log.close(10, 0);
        }
    }
    log.steps
}

#[test]
fn a_customers_accounts_share_a_limit_on_positions() {
    crate::agree_on(crowded_limit, 0..20, "PositionLimit Removed:MarginShort");
}

#[test]
fn a_customer_has_ten_thousand_free_operations_and_one_more_each_second() {
    let (mut log, viewer) = (customers(), AccountId(2));
    let [add, remove] = [true, false].map(|sees| Op::SetViewer { viewer, sees });
    let expired = log.fresh(AccountId(1), KeyId(0), vec![add.clone()]);
    log.log(Request { expires: Some(Millis(1)), ..expired });
    log.ops(1, vec![add.clone(); 9_998]);
    log.ops(4, [Op::Withdraw(Atoms(1).into()), add.clone(), add.clone(), remove]);
    log.ops(3, [add.clone()]);
    (0..10).for_each(|_| _ = log.close(100, 0));
    log.ops(5, [add.clone(), add]);
    let seen = log.agree();
    assert_eq!((seen["Expired"], seen["NotPermitted"], seen["RateLimit"]), (1, 1, 2));
}

#[test]
fn a_sub_account_has_ten_thousand_stops_until_it_gets_a_limit_of_its_own() {
    let mut log = customers();
    log.ops(4, (0..10_001).map(|id| stop(id, MARKET, 900)));
    let open_orders_max = Some(Limits::default().open_orders_max);
    let limits = SomeAccountLimits { open_orders_max, ops_per_block_max: None };
    log.admin(Admin::Amend(Amendment::AccountLimits { account: AccountId(4), limits }));
    log.ops(4, [stop(10_001, MARKET, 900)]);
    assert_eq!(log.agree()["OpenOrderLimit"], 1);
}
