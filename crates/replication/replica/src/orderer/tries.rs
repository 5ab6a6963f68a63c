//! Tells a leader whose own links are bad from load, or from a gateway's link, that would be as bad under any.
//!
//! A follower's links carry little, so only leading shows what they can do. So another voter is tried, and if
//! orders wait for its links too, a third, since two hosts may be broken. After that the leaders are not the likely
//! cause, and the lead rests. The counts go from each leader to its successor.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// For how long a leader's links are not held against it, by the tries that led to it.
const STAYS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(5), Duration::from_secs(120), Duration::from_secs(1_800)];
/// Load that fills any links fills a successor's within this time.
const FILLING: Duration = Duration::from_secs(5);
/// Once it has, it is over after this long without a wait.
const RELIEF: Duration = Duration::from_secs(10);
/// A gateway that alone has trouble most likely has a bad link of its own. So that must last this long.
pub(super) const LONE_PATIENCE: Duration = Duration::from_secs(10);

/// How many leaders in a row have made way because of their links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// For those that all orders take.
    pub shared: u8,
    /// For those of only some gateways.
    pub lone: u8,
}

/// What the leader of `term` is told by the one before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tries {
    pub term: u64,
    pub counts: Counts,
    /// Whether the log filled the last one's links to a majority.
    pub were_links_full: bool,
}

/// Whether the tries that led to this leader have brought relief.
#[derive(Default)]
pub(super) struct Probation {
    /// Those that have brought none.
    pub tries: u8,
    began_at: Duration,
    relieved_at: Duration,
    sound_at: Duration,
}

impl Probation {
    pub fn new(now: Duration, tries: u8) -> Self {
        Self { tries, began_at: now, relieved_at: now + FILLING, sound_at: now }
    }

    /// Takes a verdict on the leader's links, and says whether they are bad and held against it.
    pub fn blames(&mut self, now: Duration, are_bad: bool, patience: Duration) -> bool {
        if now >= self.relieved_at {
            self.tries = 0;
        } else if are_bad {
            self.relieved_at = now + RELIEF;
        }
        if !are_bad {
            self.sound_at = now;
        }
        let stay = STAYS[usize::from(self.tries).min(STAYS.len() - 1)];
        are_bad && now >= (self.began_at + stay).max(self.sound_at + patience)
    }
}
