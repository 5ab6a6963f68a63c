//! Tells a client that it has fallen behind its subscriptions.

use super::Outbox;
use crate::{error::ApiError, venue::Venue};
use kestrel_types::{BLOCK_MS, BlockHead};
use std::time::Duration;
use tokio::time::Instant;

/// How far behind a subscription that may skip nothing can be, before its client is told.
pub const BEHIND_MAX: Duration = Duration::from_secs(5);
/// A gateway that has caught up passes on many blocks at once, and its subscribers need a moment for them.
const GRACE: Duration = Duration::from_secs(1);
const TELL_EVERY: Duration = Duration::from_secs(10);

/// How one subscription keeps up.
#[derive(Default)]
pub enum Lag {
    #[default]
    Current,
    /// It is behind, and is told so at this time.
    Behind(Instant),
}

impl Lag {
    /// Its client has asked for old items, so it has some time to catch up.
    pub fn from_cursor(now: Instant) -> Self {
        Self::Behind(now + TELL_EVERY)
    }

    /// Takes the block of what is about to be sent.
    pub async fn check(&mut self, block: BlockHead, venue: &Venue, outbox: &Outbox) {
        let blocks =
            venue.handle.head().unwrap_or_default().id.number.0.saturating_sub(block.id.number.0);
        if self.is_to_be_told(Duration::from_millis(blocks * BLOCK_MS), Instant::now()) {
            outbox.fail(&ApiError::Behind).await;
        }
    }

    fn is_to_be_told(&mut self, behind: Duration, now: Instant) -> bool {
        match *self {
            _ if behind <= BEHIND_MAX => *self = Self::Current,
            Self::Current => *self = Self::Behind(now + GRACE),
            Self::Behind(due) if now >= due => {
                *self = Self::Behind(now + TELL_EVERY);
                return true;
            }
            Self::Behind(_) => {}
        }
        false
    }
}

/// The time for which a socket has lately been too full to take books or prices. It then skips some,
/// but those in its buffers grow old.
pub struct Stalls {
    since: Instant,
    sum: Duration,
}

impl Stalls {
    pub fn new(since: Instant) -> Self {
        Self { since, sum: Duration::ZERO }
    }

    /// Takes one that has just ended, and says whether to tell the client.
    pub fn add(&mut self, stall: Duration, now: Instant) -> bool {
        if now >= self.since + TELL_EVERY {
            *self = Self::new(now);
        }
        let was_told = self.sum >= GRACE;
        self.sum += stall;
        !was_told && self.sum >= GRACE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At each of these seconds it is so many behind. Gives those at which it is told.
    fn told(mut lag: Lag, start: Instant, steps: &[(u64, u64)]) -> Vec<u64> {
        let told = steps.iter().filter(|&&(at, behind)| {
            lag.is_to_be_told(Duration::from_secs(behind), start + Duration::from_secs(at))
        });
        told.map(|it| it.0).collect()
    }

    #[test]
    fn a_subscription_that_stays_behind_is_told_though_it_was_never_current() {
        let steps = [(0, 6), (1, 7), (10, 9), (11, 9), (12, 0), (30, 0)];
        assert_eq!(told(Lag::default(), Instant::now(), &steps), [1, 11]);
        let (start, steps) = (Instant::now(), [(0, 60), (9, 50), (10, 50), (19, 60), (20, 60)]);
        assert_eq!(told(Lag::from_cursor(start), start, &steps), [10, 20]);
    }

    #[test]
    fn a_subscription_that_soon_catches_up_is_not_told() {
        let start = Instant::now();
        let steps =
            [(0, 60), (5, 30), (9, 0), (10, 6), (11, 0), (20, 6), (21, 7), (30, 9), (31, 9)];
        assert_eq!(told(Lag::from_cursor(start), start, &steps), [21, 31]);
    }
}
