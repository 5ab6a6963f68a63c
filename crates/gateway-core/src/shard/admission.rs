//! Decides when the venue is overloaded.
//!
//! While answers come promptly, everything is admitted. Once they are late, the operations in
//! flight are held to what the venue has lately finished in a second. It then admits as fast as it
//! answers, so the queue neither drains nor grows, and the excess is refused on arrival. Cancels
//! count against the window of other operations, but only cancels count against theirs. And a
//! connection within an equal share of the window is always admitted, so that one client's flood
//! gets no quiet client refused.

use crate::Settings;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(1);
/// A new leader may have a backlog to work off. For this long, the window is this many times
/// what it was when the leader changed.
const GRACE: Duration = Duration::from_secs(5);
const GRACE_WINDOWS: u64 = 4;

/// What is waiting.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The age of the oldest request in flight, or the leader's lag if that is more.
    pub age: Duration,
    /// The operations in flight that count against the new request.
    pub ops: u64,
    /// What would be in flight if every connection had as much as this one asks for.
    pub ops_if_all_alike: u64,
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// Operations finished in this period and the two before it.
    finished: [u64; 3],
    period_end: Duration,
    grace_end: Duration,
    grace_window: u64,
}

impl Admission {
    pub fn finished(&mut self, ops: u32) {
        self.finished[0] += u64::from(ops);
    }

    pub fn leader_changed(&mut self, settings: &Settings, now: Duration) {
        let earlier = if now < self.grace_end { self.grace_window } else { 0 };
        self.grace_window = earlier.max(self.usual_window(settings) * GRACE_WINDOWS);
        self.grace_end = now + GRACE;
    }

    fn usual_window(&self, settings: &Settings) -> u64 {
        self.finished.into_iter().fold(settings.window_ops_min, u64::max)
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.period_end {
            self.finished = [0, self.finished[0], self.finished[1]];
            self.period_end = now + PERIOD;
        }
    }

    pub fn admits(&self, settings: &Settings, now: Duration, load: Load) -> bool {
        if load.age < settings.healthy_age {
            return true;
        }
        let grace = if now < self.grace_end { self.grace_window } else { 0 };
        let window = self.usual_window(settings).max(grace);
        load.ops < window || load.ops_if_all_alike <= window
    }
}
