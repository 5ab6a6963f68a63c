//! How far the venue's time must have got, by this replica's monotonic clock.
//!
//! While that time is ahead of the voters' clocks, those cannot show that an outage has passed.

use kestrel_types::Millis;
use std::time::Duration;

/// The least that the time gains in 100 ms. A leader gives it a little more, so this only tells in an outage.
const GAIN: u64 = 70;

#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The last committed block's time.
    committed: Millis,
    /// The committed time that shows the most, and when it was seen. Blocks may be heard of late.
    best: Option<(Millis, Duration)>,
}

impl Pace {
    pub fn see(&mut self, committed: Millis, now: Duration) {
        let has_stepped_back = committed < std::mem::replace(&mut self.committed, committed);
        if has_stepped_back || committed > self.least_after(committed, now) {
            self.best = Some((committed, now));
        }
    }

    /// Takes in that the time had got to `time` a while ago, as an earlier process saw.
    pub fn recall(&mut self, time: Millis, age: Duration, now: Duration) {
        if after(time, age) > self.least_after(self.committed, now) {
            self.best = Some((after(time, age), now));
        }
    }

    /// The least time for a block after one of the time `last`, which may be a step back that has yet to commit.
    pub fn least_after(&self, last: Millis, now: Duration) -> Millis {
        let best = self.best.filter(|_| last >= self.committed);
        best.map_or(Millis::ZERO, |(time, seen)| after(time, now.saturating_sub(seen)))
    }
}

fn after(time: Millis, passed: Duration) -> Millis {
    time + Millis(passed.as_millis() as u64 * GAIN / 100)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_that_are_heard_of_late_hide_no_outage_and_a_step_back_stands() {
        let (mut pace, at) = (Pace::default(), Duration::from_secs);
        pace.see(Millis(500_000), at(0));
        pace.see(Millis(500_150), at(10));
        assert_eq!(pace.least_after(Millis(500_150), at(10)), Millis(507_000));
        assert_eq!(pace.least_after(Millis(10_000), at(10)), Millis::ZERO);
        pace.see(Millis(10_000), at(10));
        assert_eq!(pace.least_after(Millis(10_000), at(11)), Millis(10_700));
    }
}
