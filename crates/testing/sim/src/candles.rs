//! Reads every member's own candles at the end of a run. They must add up to the market's trades.

use crate::{auditor::Auditor, env::Env, workload::MARKET};
use kestrel_types::*;

/// Between the ids of the closing readings and those of the streams.
const QUERY_ID: u64 = 999;

/// Whether a member has given its candles. It asks for them if not.
pub(crate) fn check(
    node: NodeId,
    from: BlockId,
    trades: &[(Millis, Trade)],
    auditor: &mut Auditor,
    env: &mut Env,
) -> bool {
    let Some(Ok((now, Reply::Candles(candles)))) = auditor.watches[&node].replies.get(&QUERY_ID)
    else {
        let (market, interval) = (MARKET, Interval::all().next().expect("there are several"));
        let all =
            ChartQuery::Candles { market, interval, from: Millis::ZERO, to: Millis(u64::MAX) };
        auditor.query(node, QUERY_ID, from, Query::Chart(all), env);
        return false;
    };
    let given = sum(candles.rows.iter().map(|(_, it)| [it.trades.into(), it.lots, it.lot_ticks]));
    // After a step back, some trades can lie in a minute that has yet to come again.
    let past = trades.iter().filter(|(time, _)| time.0 / 60_000 <= now.time.0 / 60_000);
    let due =
        sum(past
            .map(|(_, it)| [1, it.lots.0.into(), u128::from(it.lots.0) * u128::from(it.price.0)]));
    if given != due || candles.whole_since.is_some() {
        env.violation(format!(
            "replica {node} has {candles:?}, but the trades' count, size and value are {due:?}"
        ));
    }
    env.count("candles compared with the trades");
    true
}

fn sum(all: impl Iterator<Item = [u128; 3]>) -> [u128; 3] {
    all.fold([0; 3], |sum, more| std::array::from_fn(|at| sum[at] + more[at]))
}
