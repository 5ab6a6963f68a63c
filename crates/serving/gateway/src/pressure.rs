//! Whether the loops are so busy that books should give way.

use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(500);
/// It begins at this part of the loops' time, well before answers queue. Fewer books then free some of
/// that time, so it lasts down to a smaller part, and for a while longer.
const BEGINS_PERCENT: u128 = 60;
const LASTS_PERCENT: u128 = 30;
const HOLD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Pressure {
    busy_us: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    window_start: Duration,
    until: Duration,
}

impl Pressure {
    /// Takes the time for which a loop's round has worked on requests and feeds.
    pub fn add(&self, busy: Duration) {
        self.busy_us.fetch_add(busy.as_micros() as u64, Relaxed);
    }

    pub fn is_on(&self, now: Duration, loops: usize) -> bool {
        let State { window_start, until } = &mut *self.state.lock();
        if now >= *window_start + WINDOW {
            let time = (now - std::mem::replace(window_start, now)).as_micros() * loops as u128;
            let percent = 100 * u128::from(self.busy_us.swap(0, Relaxed)) / time;
            if percent >= if now < *until { LASTS_PERCENT } else { BEGINS_PERCENT } {
                *until = now + HOLD;
            }
        }
        now < *until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_begins_once_most_loops_are_busy_and_ends_only_well_after_they_have_time() {
        let (pressure, mut now) = (Pressure::default(), Duration::ZERO);
        let mut after = |windows, busy_loops: f64| {
            let step = |_| {
                now += WINDOW;
                pressure.add(WINDOW.mul_f64(busy_loops));
                pressure.is_on(now, 4)
            };
            (0..windows).map(step).collect::<Vec<_>>().pop().unwrap()
        };
        assert!(!after(20, 2.0), "two floods do not slow everybody's books");
        let later = [after(1, 2.5), after(40, 1.5), after(9, 1.0), after(1, 1.0)];
        assert_eq!(later, [true, true, true, false]);
    }
}
