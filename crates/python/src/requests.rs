//! Checks a request, and follows it to its answer.

use crate::failure::{Failure, Kind};
use crate::{json, task::Reporter};
use anyhow::ensure;
use kestrel_client::{Ack, Pending};
use kestrel_types::{LADDER_LEVELS_MAX, Op, REQUEST_OPS_MAX, Request};

/// Names the faults that the venue would turn down however often they were sent.
pub fn check(ops: &[Op]) -> anyhow::Result<()> {
    let fits = !ops.is_empty() && !Request::is_too_long(ops);
    ensure!(fits, "a request has 1 to {REQUEST_OPS_MAX} operations, not {}", ops.len());
    for op in ops {
        let Op::Quote(ladder) = op else { continue };
        ensure!(
            ladder.levels() <= LADDER_LEVELS_MAX,
            "a quote has at most {LADDER_LEVELS_MAX} levels"
        );
        let prices = ladder.bids.iter().rev().chain(&ladder.asks).map(|level| level.price);
        ensure!(
            prices.is_sorted_by(|a, b| a < b),
            "a quote's levels go best first, with each price once and the bids below the asks"
        );
    }
    Ok(())
}

/// Tells of a doubt that time will settle, and goes on waiting.
pub async fn answer(mut pending: Pending, reporter: &Reporter) -> Result<Ack, Failure> {
    let mut has_doubted = false;
    loop {
        match pending.wait().await.map_err(Failure::of_request) {
            Err(doubt) if doubt.kind == Kind::InDoubtSoFar && !has_doubted => {
                has_doubted = true;
                reporter.meanwhile(doubt);
            }
            other => return other.map_err(Failure::for_good),
        }
    }
}

/// Its block, and each operation's events.
pub fn ack_json(ack: Ack) -> String {
    json::write(&(ack.head, Vec::from_iter(ack.update.per_op())))
}
