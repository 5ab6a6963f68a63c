//! The range of every scenario key, and the rules between keys.

use super::{Action, CallKind, Fault, Phase, Scenario, Target};
use anyhow::{Context, Result, ensure};
use kestrel_types::REQUEST_OPS_MAX;
use std::fmt::Display;
use std::ops::RangeInclusive;

/// The longest run, in seconds.
const DURATION_MAX_S: f64 = 14_400.0;
/// Of five replicas, four follow.
const FOLLOWERS_MAX: u32 = 4;

fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    let (least, most) = (range.start(), range.end());
    ensure!(range.contains(&value), "`{key}` is {value}, but must be from {least} to {most}");
    Ok(())
}

pub fn check(scenario: &Scenario) -> Result<()> {
    within("markets", scenario.markets, 1..=4_000)?;
    within("makers", scenario.makers, 1..=1_000_000)?;
    within("watchers", scenario.watchers, 0..=100_000)?;
    within("web_share", scenario.web_share, 0.0..=1.0)?;
    within("web_books", scenario.web_books, 0..=scenario.markets.min(990))?;
    within("holders", scenario.holders, 0..=4_000_000)?;
    ensure!(scenario.holders.is_multiple_of(2), "`holders` come in pairs, so it must be even");
    scenario.holder_leverage.values().try_for_each(|x| within("holder_leverage", x, 0.1..=50.0))?;
    let resting_max = (u64::from(scenario.makers) * 500_000).min(1_000_000_000);
    within("resting_orders", scenario.resting_orders, 0..=resting_max)?;
    scenario.maker_headroom.iter().try_for_each(|x| within("maker_headroom", *x, 0.1..=1e6))?;
    within("quiet_markets", scenario.quiet_markets, 0..=scenario.markets)?;
    scenario.spins_per_us.iter().try_for_each(|x| within("spins_per_us", *x, 0.001..=10_000.0))?;
    within("programs", scenario.programs, 0..=10_000)?;
    let vault_markets = scenario.vault_markets.unwrap_or(scenario.markets);
    within("vault_markets", vault_markets, 1..=scenario.markets)?;
    if let Some(value) = scenario.vault_value {
        ensure!(scenario.programs > 0, "`vault_value` needs `programs` above 0");
        // From a lot in each market.
        within("vault_value", value, u64::from(vault_markets) * 1_000..=10_000_000_000)?;
    }
    if scenario.after_faults_s.is_some() {
        let faults = &scenario.faults;
        let are_of_nodes = faults.iter().all(|fault| fault.target != Target::Makers);
        ensure!(are_of_nodes && !faults.is_empty(), "after_faults_s needs faults, all of nodes");
    }
    within("the number of phases", scenario.phases.len(), 1..=1_000)?;
    within("the number of faults", scenario.faults.len(), 0..=1_000)?;
    for (number, phase) in (1..).zip(&scenario.phases) {
        check_orders(scenario, phase)
            .and_then(|()| check_calls(scenario, phase))
            .with_context(|| format!("in phase {number}"))?;
    }
    within("the sum of duration_s", scenario.duration_s(), 0.0..=DURATION_MAX_S)?;
    for (number, fault) in (1..).zip(&scenario.faults) {
        check_fault(scenario, fault).with_context(|| format!("in fault {number}"))?;
    }
    Ok(())
}

fn check_orders(scenario: &Scenario, phase: &Phase) -> Result<()> {
    within("duration_s", phase.duration_s, 0.001..=DURATION_MAX_S)?;
    within("ops_per_s", phase.ops_per_s, 0.0..=50_000_000.0)?;
    let [period_ms, length_ms, factor] = phase.burst.0;
    within("burst's period_ms", period_ms, 0.1..=DURATION_MAX_S * 1_000.0)?;
    within("burst's length_ms", length_ms, 0.0..=period_ms)?;
    within("burst's factor", factor, 0.0..=1_000.0)?;
    within("hot_market", phase.hot_market, 0..=scenario.markets - 1)?;
    within("hot_share", phase.hot_share, 0.0..=1.0)?;
    within("market_skew", phase.market_skew, 0.0..=20.0)?;
    within("maker_skew", phase.maker_skew, 0.0..=20.0)?;
    phase.batch.values().try_for_each(|x| within("batch", x as usize, 1..=REQUEST_OPS_MAX))?;
    phase.depth_ticks.values().try_for_each(|x| within("depth_ticks", x, 1..=1_000_000))?;
    phase.take_lots.values().try_for_each(|x| within("take_lots", x, 1..=1_000_000))?;
    within("post_only_share", phase.post_only_share, 0.0..=1.0)?;
    within("sell_share", phase.sell_share, 0.0..=1.0)?;
    phase.price_move.0.into_iter().try_for_each(|x| within("price_move", x, -0.99..=10.0))?;
    within("volatility", phase.volatility, 0.0..=0.1)
}

fn check_calls(scenario: &Scenario, phase: &Phase) -> Result<()> {
    within("calls_per_s", phase.calls_per_s, 0.0..=1_000_000.0)?;
    phase.rebalance_orders.values().try_for_each(|x| within("rebalance_orders", x, 0..=1_000))?;
    phase.compute_us.values().try_for_each(|x| within("compute_us", x, 0.0..=200_000.0))?;
    phase.loan_lots.values().try_for_each(|x| within("loan_lots", x, 1..=10_000))?;
    within("secured_share", phase.secured_share, 0.0..=1.0)?;
    within("program_skew", phase.program_skew, 0.0..=20.0)?;
    within("revert_share", phase.revert_share, 0.0..=1.0)?;
    within("flaky_share", phase.flaky_share, 0.0..=1.0)?;
    ensure!(
        phase.calls_per_s == 0.0 || scenario.programs > 0,
        "calls need `programs` above 0; for none, set `calls_per_s = 0`"
    );
    ensure!(
        !phase.calls(CallKind::Liquidate) || scenario.holders > 0,
        "`liquidate` calls need `holders` above 0"
    );
    Ok(())
}

fn check_fault(scenario: &Scenario, fault: &Fault) -> Result<()> {
    within("at_s", fault.at_s, 0.0..=scenario.duration_s())?;
    within("for_s", fault.for_s, 0.0..=DURATION_MAX_S)?;
    let Fault { at_s, action, .. } = *fault;
    ensure!(
        !action.is_operation() || *fault == Fault { at_s, action, ..Fault::default() },
        "an upgrade, a rollback or an activation takes only `at_s`"
    );
    match fault.target {
        Target::Leader => ensure!(fault.count == 1, "there is one leader, so `count` must be 1"),
        Target::Follower => within("count", fault.count, 1..=FOLLOWERS_MAX)?,
        Target::Gateway => {
            let known = matches!(fault.action, Action::Kill | Action::Pause | Action::Limp);
            ensure!(known, "for a gateway, `action` must be \"kill\", \"pause\" or \"limp\"");
            ensure!(fault.count == 1, "a fault strikes one gateway, so `count` must be 1");
        }
        Target::Makers => {
            within("count", fault.count, 1..=scenario.makers)?;
            let known = matches!(fault.action, Action::Kill | Action::Pause);
            ensure!(known, "for makers, `action` must be \"kill\" or \"pause\"");
        }
    }
    Ok(())
}
