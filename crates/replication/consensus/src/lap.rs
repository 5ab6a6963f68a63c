//! Times how long entries take to be stored, or to arrive.

use crate::election::SYNC_WAIT_MAX;
use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct Lap {
    /// An entry that has yet to be stored, and since when.
    timed: Option<(u64, Duration)>,
    /// How long the last such entry took.
    took: Duration,
    took_before: Duration,
}

impl Lap {
    /// Notes how far entries are stored, and how far the log goes.
    pub fn see(&mut self, now: Duration, stored: u64, last: u64) {
        if let Some((_, since)) = self.timed.take_if(|(index, _)| *index <= stored) {
            self.took_before = std::mem::replace(&mut self.took, now - since);
        }
        self.timed = self.timed.or((stored < last).then_some((last, now)));
    }

    /// How long the entry that is being timed has taken so far.
    pub fn waited(&self, now: Duration) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// How long entries take as a rule. One that a hanging disk held up does not count.
    pub fn usual(&self) -> Duration {
        self.took.min(self.took_before).min(SYNC_WAIT_MAX)
    }

    /// The entry that is being timed now waits for something other than disks.
    pub fn abandon(&mut self) {
        self.timed = None;
    }

    /// How long those disks may take for a vote, which can wait for a write that is under way.
    pub fn vote_time(&self, travel: Duration) -> Duration {
        (2 * self.took.max(self.took_before).saturating_sub(travel)).min(SYNC_WAIT_MAX)
    }
}
