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
