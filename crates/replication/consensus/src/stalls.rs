//! For how long nothing has committed, and how long a leader may go on so.
//!
//! Another leader cures a path that loses entries. But a link that brings not one TLS record in time looks the same,
//! and so does any narrow link to a follower of 0.7.0. So that those do not depose one leader after another, each gets
//! twice as long as the last, until entries commit promptly again.
//!
//! All times here are on the [`crate::election::AwakeClock`].

use crate::election::doubled;
use std::time::Duration;

/// Nothing may commit for this long, though a majority answers, before a leader invites no more requests.
pub(crate) const STALL: Duration = Duration::from_secs(2);
/// Stalls are forgotten once entries have committed promptly for this long.
const CALM: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Stalls {
    commit: u64,
    rose_at: Duration,
    calm_since: Duration,
    /// The leaders that have taken over in a stall.
    count: u32,
}

impl Stalls {
    pub fn see(&mut self, now: Duration, commit: u64) {
        if self.length(now) >= STALL / 2 {
            self.calm_since = now;
        } else if now >= self.calm_since + CALM {
            self.count = 0;
        }
        if commit > self.commit {
            (self.commit, self.rose_at) = (commit, now);
        }
    }

    /// The time since an entry was last seen to commit.
    pub fn length(&self, now: Duration) -> Duration {
        now - self.rose_at
    }

    pub fn leader_changed(&mut self, now: Duration) {
        self.count += u32::from(self.length(now) >= STALL);
    }

    /// How long a leader's entries may fail to reach a majority.
    pub fn patience(&self) -> Duration {
        doubled(STALL, self.count)
    }
}
