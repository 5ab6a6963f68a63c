//! Times how long disks take to store an entry.

use crate::election::SYNC_WAIT_MAX;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lap {
    /// An entry that has yet to be stored, and since when.
    timed: Option<(u64, Duration)>,
    /// How long the last such entry took.
    took: Duration,
}

impl Lap {
    /// Notes how far entries are stored, and how far the log goes.
    pub fn see(&mut self, now: Duration, stored: u64, last: u64) {
        if let Some((_, since)) = self.timed.take_if(|(index, _)| *index <= stored) {
            self.took = now - since;
        }
        self.timed = self.timed.or((stored < last).then_some((last, now)));
    }

    /// The entry that is being timed now waits for something other than disks.
    pub fn abandon(&mut self) {
        self.timed = None;
    }

    /// How long those disks may take for a vote, which can wait for a write that is under way.
    pub fn vote_time(&self, travel: Duration) -> Duration {
        (2 * self.took.saturating_sub(travel)).min(SYNC_WAIT_MAX)
    }
}
