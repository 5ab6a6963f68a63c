//! Tells a leader whose own links are bad from load that would fill any leader's.
//!
//! A follower's links carry little, so only leading shows what they can do. So another voter is tried, and if
//! orders wait for its links too, a third, since two hosts may be broken. After that the load is the likely cause,
//! and the lead rests. The count goes from each leader to its successor.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// For how long a leader's links are not held against it, by the tries that led to it.
const STAYS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(5), Duration::from_secs(120), Duration::from_secs(1_800)];
/// Load that fills any links fills a successor's within this time.
const FILLING: Duration = Duration::from_secs(5);
/// Once it has, it is over after this long without a wait.
const RELIEF: Duration = Duration::from_secs(10);

/// How many leaders in a row have made way because of their links, before the one of `term`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tries {
    pub term: u64,
    pub count: u8,
    /// Whether the log filled the last one's links to a majority.
    pub were_links_full: bool,
}

/// Whether the tries that led to this leader have brought relief.
#[derive(Default)]
pub(super) struct Probation {
    tries: u8,
    began_at: Duration,
    relieved_at: Duration,
}

impl Probation {
    pub fn new(now: Duration, tries: u8) -> Self {
        Self { tries, began_at: now, relieved_at: now + FILLING }
    }

    /// The tries that have brought none.
    pub fn tries(&self) -> u8 {
        self.tries
    }

    /// Takes a verdict on the leader's links, and says whether that is set aside.
    pub fn excuses(&mut self, now: Duration, are_links_worse: bool) -> bool {
        if now >= self.relieved_at {
            self.tries = 0;
        } else if are_links_worse {
            self.relieved_at = now + RELIEF;
        }
        now < self.began_at + STAYS[usize::from(self.tries).min(STAYS.len() - 1)]
    }
}
