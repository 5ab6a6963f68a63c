//! A change of members that the operator asked for. It waits until those that it counts on have stored a
//! new entry, since a change that needs a hung disk would stop the venue, and could not be taken back.

use crate::Now;
use kestrel_consensus::{Change, ChangeError, Consensus};
use std::time::Duration;

/// Longer than a block, a round trip and two slow syncs.
const REFUSE_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Changing {
    change: Change,
    refuse_at: Duration,
}

impl Changing {
    pub fn new(change: Change, consensus: &mut Consensus, now: Now) -> Self {
        consensus.doubt_disks();
        Self { change, refuse_at: now.elapsed + REFUSE_AFTER }
    }

    /// The index at which the change was logged, or why it was refused, once either has happened.
    pub fn pursue(&self, consensus: &mut Consensus, now: Now) -> Option<Result<u64, ChangeError>> {
        use ChangeError::*;
        match consensus.change(now, self.change.clone()) {
            Err(NotLevel(_) | NoMajority | NotWhole) if now.elapsed < self.refuse_at => None,
            outcome => Some(outcome),
        }
    }
}
