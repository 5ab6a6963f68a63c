//! When a replica steps in for the one that ships the log.

use super::LAG_AIM;
use std::time::Duration;

/// For how long the first watcher lets the head stand still.
pub(super) const PATIENCE: Duration = Duration::from_millis(2_500);
/// The same for a head that moves, but falls ever further behind.
const SLOW_PATIENCE: Duration = Duration::from_secs(10);
const DOUBLINGS_MAX: u32 = 4;

/// What a replica has seen of the one that ships now.
pub(super) struct Watch {
    pub moved_at: Duration,
    /// An earlier lag, and when it was seen.
    mark: (Duration, Duration),
}

impl Watch {
    pub fn new(lag: Duration, now: Duration) -> Self {
        Self { moved_at: now, mark: (lag, now) }
    }

    /// Whether to step in, for a replica that waits `longer` than the first. Each change of shipper
    /// that was `in_vain` doubles the wait: the link may be what is slow, and every change sends more.
    pub fn is_due(&mut self, lag: Duration, now: Duration, longer: Duration, in_vain: u32) -> bool {
        if lag <= LAG_AIM.max(self.mark.0) {
            self.mark = (lag, now);
        }
        let wait = |patience| (patience + longer) * (1 << in_vain.min(DOUBLINGS_MAX));
        now >= (self.moved_at + wait(PATIENCE)).min(self.mark.1 + wait(SLOW_PATIENCE))
    }
}
