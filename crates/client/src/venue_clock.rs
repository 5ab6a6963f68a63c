//! The venue's time as a client knows it, so that its own clock need not be right.

use kestrel_types::{BLOCK_MS, CLOCK_TOLERANCE, Millis};
use std::sync::{Arc, Mutex};
use std::time::{SystemTime, UNIX_EPOCH};
use tokio::time::Instant;

/// This machine's time, which need not be the venue's.
pub fn wall_clock() -> Millis {
    Millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

/// The clock of a client and its clones.
#[derive(Clone, Default)]
pub(crate) struct SharedClock(Arc<Mutex<Option<VenueClock>>>);

impl SharedClock {
    /// It is this machine's time until a block has been seen.
    pub fn read(&self) -> Millis {
        let clock = self.0.lock().expect("no holder panics");
        clock.map_or_else(wall_clock, |clock| clock.read(Instant::now()))
    }

    /// Takes the time of a block that was the newest at `sent` or later.
    pub fn see(&self, time: Millis, sent: Instant) {
        let (mut clock, now) = (self.0.lock().expect("no holder panics"), Instant::now());
        clock.get_or_insert(VenueClock::new(time, now)).see(time, sent, now);
    }
}

/// A time that runs on the monotonic clock, and is set again when a block contradicts it.
#[derive(Clone, Copy)]
struct VenueClock {
    time: Millis,
    at: Instant,
}

impl VenueClock {
    fn new(time: Millis, at: Instant) -> Self {
        Self { time, at }
    }

    fn read(&self, now: Instant) -> Millis {
        self.time + Millis(now.saturating_duration_since(self.at).as_millis() as u64)
    }

    /// Takes the time of a block that answered, at `now`, what was sent at `sent`.
    fn see(&mut self, time: Millis, sent: Instant, now: Instant) {
        // An answer that was held up says little, and must not set the clock back.
        let latest = Self::new(time + Millis(BLOCK_MS) + CLOCK_TOLERANCE, sent).read(now);
        if !(time..=latest).contains(&self.read(now)) {
            *self = Self::new(time, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_wrong_clock_is_set_by_the_first_answer_and_a_late_answer_sets_none() {
        let (start, time) = (Instant::now(), Millis(100_000_000));
        for own in [Millis(0), time, time + Millis(28_800_000)] {
            let mut clock = VenueClock::new(own, start);
            clock.see(time, start, start);
            let later = start + Duration::from_secs(30);
            clock.see(time + Millis(100), start, later);
            assert_eq!(clock.read(later), time + Millis(30_000));
        }
    }
}
