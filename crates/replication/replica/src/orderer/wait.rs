//! The one measure of a leader: what clients would wait under it.
//!
//! An order goes from its gateway to the leader, from there to a majority, and back. It may queue on those links. It needs the leader's
//! process twice, to be logged and to be committed. At a boundary, orders and calls also wait until the
//! leader has executed its log, the last block and the slow block.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The leader may pause this many times as much as most followers.
const PAUSE_TOLERANCE: u32 = 4;
/// Leading may take up to this fraction of the time of its work.
const LEADING_DIVISOR: u32 = 4;
/// A burst can queue for this long on any links.
const QUEUE_TOLERANCE: Duration = Duration::from_millis(100);
/// A burst can put any replica this far behind.
const LAG_TOLERANCE: Duration = Duration::from_millis(600);

/// How long an executor has taken of late. All execute the same log, so their times can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Work {
    /// The mean of the last second's fast blocks.
    pub block: Duration,
    /// The last slow block.
    pub boundary: Duration,
}

/// What clients would wait under one voter, by cause.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Wait {
    /// For messages to travel.
    pub way: Duration,
    /// For requests and entries to get through its links. Only a leader's carry any.
    pub queues: Duration,
    /// For its process to run.
    pub pauses: Duration,
    /// For a block and a boundary.
    pub work: Duration,
    /// For it to catch up with its log.
    pub lag: Duration,
}

/// The largest part of a leader's wait, beyond another voter's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Flaw {
    Far,
    Starved,
    Slow,
    Behind,
}

impl Flaw {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Far => "has slower links to the gateways and the voters",
            Self::Starved => "gets too little processor time",
            Self::Slow => "takes longer over a block and a boundary",
            Self::Behind => "fell behind in executing or syncing",
        }
    }
}

impl Wait {
    pub fn total(self) -> Duration {
        self.links() + self.pauses + self.work + self.lag
    }

    pub fn links(self) -> Duration {
        self.way + self.queues
    }

    /// The leader's, less what leading or a crowded host would do to any of these followers too.
    pub fn excused(self, followers: &[Self]) -> Self {
        let sorted = |part: fn(&Self) -> Duration, at: usize| {
            let mut all = Vec::from_iter(followers.iter().map(part));
            all.sort_unstable();
            all.get(at).copied().unwrap_or_default()
        };
        let usual_pauses = sorted(|it| it.pauses, followers.len() / 2);
        let usual_work = sorted(|it| it.work, followers.len().saturating_sub(1) / 2);
        // On a crowded host, some follower is always quicker than the rest.
        let luck = usual_work - sorted(|it| it.work, 0);
        let leading = self.work.saturating_sub(usual_work).min(self.work / LEADING_DIVISOR);
        let crowding = usual_pauses * PAUSE_TOLERANCE;
        Self {
            way: self.way,
            // Messages also queue while either end does not run.
            queues: self.queues.saturating_sub(QUEUE_TOLERANCE + self.pauses + crowding),
            pauses: self.pauses.saturating_sub(crowding),
            work: (self.work - leading).saturating_sub(luck),
            lag: self.lag.saturating_sub(LAG_TOLERANCE),
        }
    }

    pub fn flaw_beside(self, other: Self) -> Flaw {
        let parts = [
            (self.links().saturating_sub(other.links()), Flaw::Far),
            (self.work.saturating_sub(other.work), Flaw::Slow),
            (self.pauses.saturating_sub(other.pauses), Flaw::Starved),
            (self.lag.saturating_sub(other.lag), Flaw::Behind),
        ];
        parts.into_iter().max_by_key(|it| it.0).map_or(Flaw::Far, |it| it.1)
    }
}
