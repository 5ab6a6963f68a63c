//! Rules 5 had real bugs, so they show that the checks in `promises.rs` can fail.

use crate::generate::{Mix, World, history_with};
use crate::limits::{MARKET, order, venue};
use crate::script::{Step, Writer};
use kestrel_examples::probe;
use kestrel_types::*;

#[test]
fn rules_5_break_the_promises_that_rules_6_mend() {
    let mix = Mix { size: 1, admin: 2, extreme: 1, calls: 8, restores: 0 };
    let history = |seed: u64| {
        let steps = match seed % 4 {
            1 => crate::sharing::crowded_limit(seed),
            2 => history_with(World::owners_act, seed, Mix { admin: 6, ..mix }),
            _ => history_with(World::customers_act, seed, Mix { restores: 3, ..mix }),
        };
        [steps, vec![Step::Activate(Rules(5))]].concat()
    };
    let must_see = "Broken:CustomersShareALimit Broken:DeadlinesAreMet Broken:DebtorsMoneyStays
        Broken:FundingSparesHalfTheBackstop Broken:FillsAreInTradeOrder";
    crate::agree_on(history, 0..80, must_see);
}

/// What random histories seldom do, and rules 5 get wrong.
fn seldom_broken() -> Writer {
    let (mut log, program) = (venue(2), AccountId(3));
    log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
    (0..20).for_each(|_| _ = log.close(100, 1));
    let second = KeyGrant { key: crate::script::key(9), role: Role::Owner };
    let grant = LastingGrant { until: Millis(DAY_MS), ..LastingGrant::default() };
    log.ops(1, [Op::AddKey(second.into())]);
    log.send(AccountId(1), KeyId(1), vec![Op::Grant { program, grant: Some(grant.into()) }]);
    log.ops(1, [Op::RevokeKey(KeyId(1))]);

    let [entry, exit] = [2, 3].map(ClientOrderId);
    let bracket = Bracket { market: MARKET, side: Side::Buy, entry, exit, other_exit: None };
    log.ops(2, [Op::place(order(1, Side::Sell, 1_000, 10))]);
    log.ops(1, [Op::place(order(1, Side::Buy, 1_000, 9)), Op::Bracket(bracket.into())]);
    log.ops(1, [order(2, Side::Buy, 1_000, 1), order(3, Side::Sell, 1_001, 5)].map(Op::place));
    log.ops(2, [Op::place(order(2, Side::Buy, 1_001, 5))]);

    log.open_account(60_000);
    log.admin(Admin::HoldTakers { market: MARKET, holds: true });
    log.ops(4, [Op::SetLeverage { market: MARKET, leverage: 10, mode: MarginMode::Isolated }]);
    log.ops(2, [Op::CancelAll { market: None }, Op::place(order(3, Side::Sell, 1_000, 1))]);
    log.close(100, 0);
    log.ops(4, (0..3).map(|id| Op::place(order(id, Side::Buy, 1_000, 5))));
    log.close(100, 0);
    log
}

#[test]
fn grants_brackets_and_isolated_pools_break_their_promises_only_under_rules_5() {
    let history = |_| [seldom_broken().steps, vec![Step::Activate(Rules(5))]].concat();
    let must_see = "Broken:RightsEndWithTheirKey Broken:ExitsCloseWhatWasOpened Broken:IsolatedOrdersHoldMargin";
    crate::agree_on(history, 0..1, must_see);
    seldom_broken().agree();
}

/// A known issue, in rules 7 too.
#[test]
#[should_panic(expected = "IsolatedOrdersHoldMargin")]
fn known_an_isolated_pool_lacks_initial_margin_for_an_order_after_a_wild_price() {
    let (mut log, lots) = (Writer::new(), 1 << 20);
    let guards = Guards { jump: Ppm(60_000), band: Ppm(400_000), ..Guards::default() };
    log.admin(Admin::SetGuards(Guards { jump_wait: Millis(1_500), doubt: Ppm(900_000), ..guards }));
    let (maintenance, backstop, position_max) = (Ppm(50_000), Ppm(5_000), Lots(1 << 40));
    let terms =
        MarketTerms { leverage_max: 20, maintenance, backstop, position_max, ..<_>::default() };
    let terms = MarketTerms {
        liquidation_fee: backstop,
        maker_fee: Ppm(100),
        taker_fee: Ppm(400),
        ..terms
    };
    let spec = MarketSpec { name: "M".into(), tick_value: 1_000_000_000, lot_decimals: 2, terms };
    log.admin(Admin::ListMarket { spec, mark: Ticks(83_700) });
    log.admin(Admin::HoldTakers { market: MARKET, holds: false });
    log.admin(Admin::SetPositionCap { market: MARKET, value: Atoms(10_i128.pow(24)) });
    [123_749_793_792_000_000_001, 10_i128.pow(21)].into_iter().for_each(|it| log.open_account(it));
    let price = |log: &mut Writer, it| {
        log.send(AccountId::VENUE, KeyId(1), vec![Op::SetPrices(vec![(MARKET, Ticks(it))])])
    };
    let quote = |bids: &[(u32, u64)], asks: &[(u32, u64)]| {
        let level = |it: &(u32, u64)| Level { price: Ticks(it.0), lots: Lots(it.1) };
        let [bids, asks] = [bids, asks].map(|it| it.iter().map(level).collect());
        Op::Quote(Ladder { market: MARKET, first_id: ClientOrderId(20), bids, asks }.into())
    };

    log.ops(1, [Op::SetLeverage { market: MARKET, leverage: 10, mode: MarginMode::Isolated }]);
    log.ops(2, [Op::place(order(1, Side::Sell, 83_160, 7 * lots))]);
    log.ops(1, [Op::place(order(1, Side::Buy, 84_000, 2 * lots))]);
    log.ops(
        1,
        [quote(&[], &[(86_100, 2 * lots)]), Op::place(order(4, Side::Sell, 85_260, 8 * lots))],
    );
    price(&mut log, 93_660);
    let bids = [(83_580, u64::MAX), (82_740, 5 * lots), (81_480, 7 * lots)];
    log.ops(1, [quote(&bids, &[(84_420, lots), (84_840, 7 * lots)])]);
    price(&mut log, 83_160);
    log.ops(1, [Op::CancelAll { market: None }]);
    log.close(100, 0);
    log.ops(1, [Op::place(order(5, Side::Buy, 81_755, 7 * lots))]);
    log.close(100, 0);
    crate::compare::run(&log.steps, 0).unwrap();
}
