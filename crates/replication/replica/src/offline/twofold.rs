//! Takes a folder past an entry for which its release had two results, of which this build gives only one.
//!
//! Clients have been told the result that the folder saved, so that stands, and no replay is wrong for differing.

use super::tail::Tail;
use crate::{Result, checkpointer::position_at};
use kestrel_archive::Archive;
use kestrel_checkpoint::{Snapshot, commit_saved, stamps_after};
use kestrel_disk::Disk;
use kestrel_log::{Body, LogEntry};
use kestrel_types::{Boundary, Entry, Scope};
use std::sync::Arc;

fn has_both_sweeps(entry: &LogEntry) -> bool {
    let Body::Venue(Entry::Requests(requests)) = &entry.body else { return false };
    let has = |of_program| {
        let mut scopes = requests.iter().flatten().flat_map(|it| it.ops).map(|op| op.scope());
        scopes.any(|it| matches!(it, Scope::Sweep(program) if program.is_some() == of_program))
    };
    has(true) && has(false)
}

/// Makes the state that a stopped replica saved at a boundary its checkpoint, if one of that boundary's own
/// entries is such. Says whether it did.
pub(crate) fn keep_if_twofold(disk: &Arc<dyn Disk>, boundary: Boundary) -> Result<bool> {
    let checkpoint = Snapshot::open(disk.clone())?;
    let mut stamps = stamps_after(&**disk, checkpoint.stamp());
    stamps.retain(|it| it.boundary <= boundary);
    let Some(saved) = stamps.pop() else { return Ok(false) };
    let before = position_at(stamps.last().unwrap_or(checkpoint.stamp()))?;
    let mut tail = Tail::after(&before, disk.clone())?;
    tail.end_at(boundary);
    if tail.end().cursor.rules.sweeps_in_log_order() {
        return Ok(false);
    }
    for batch in tail.batches() {
        if batch?.iter().any(has_both_sweeps) {
            Archive::open(disk.clone(), u64::MAX)?.sync()?;
            commit_saved(&checkpoint, saved)?;
            tracing::warn!(%boundary, "keeping the last build's result of two cancel-alls");
            return Ok(true);
        }
    }
    Ok(false)
}
