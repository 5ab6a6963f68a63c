//! Tells a lasting flood of calls, which no window can keep up with, from a burst or a backlog.

use std::time::Duration;

/// The most that one second adds to the excess, so that one slow second is no flood.
const STEP_MAX: Duration = Duration::from_millis(40);
/// A flood begins when the excess has grown to this, and ends when it is gone.
const ONSET: Duration = Duration::from_millis(80);
/// However long it has lasted, a few light seconds end it.
const EXCESS_MAX: Duration = Duration::from_millis(160);

/// What a replica saw of one slow block, just before its seal and of the time that it took.
#[derive(Clone, Copy, Debug)]
pub struct Tally {
    /// The calls that it could have settled.
    pub due: u32,
    /// Those that it did settle.
    pub settled: u32,
    /// The calls that came since the boundary before, with those that a full queue refused.
    pub arrived: u32,
    /// The matching thread's time for it.
    pub took: Duration,
}

/// Every replica keeps one, so that a new leader knows what the old one did.
#[derive(Default)]
pub struct Flood {
    /// The time that new calls have lately needed beyond the longest window.
    excess: Duration,
    is_on: bool,
}

impl Flood {
    /// Notes a slow block, for which a trial had at most `longest`.
    pub fn note(&mut self, Tally { due, settled, arrived, took }: Tally, longest: Duration) {
        if settled >= due {
            self.excess = Duration::ZERO;
        } else if let Some(needed) = took.saturating_mul(arrived).checked_div(settled) {
            let needed = needed.min(longest + STEP_MAX);
            self.excess = (self.excess + needed).saturating_sub(longest).min(EXCESS_MAX);
        }
        self.is_on = self.excess >= ONSET || (self.is_on && !self.excess.is_zero());
    }

    /// Whether orders go first.
    pub fn is_on(&self) -> bool {
        self.is_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A mark for each second of a backlog, in which new calls need so many milliseconds.
    fn floods(needs: &[u32]) -> String {
        let (mut flood, ms) = (Flood::default(), Duration::from_millis);
        let mark = |arrived: &u32| {
            flood.note(Tally { due: 900, settled: 50, arrived: *arrived, took: ms(50) }, ms(140));
            if flood.is_on() { '#' } else { '.' }
        };
        needs.iter().map(mark).collect()
    }

    #[test]
    fn a_flood_is_known_the_sooner_the_higher_it_is_but_never_from_one_second() {
        assert_eq!(floods(&[9_000, 50, 50, 9_000, 9_000]), "....#");
        assert_eq!(floods(&[160; 5]), "...##");
        assert_eq!(floods(&[140; 50]), ".".repeat(50));
    }

    #[test]
    fn a_load_near_the_limit_neither_begins_nor_ends_one() {
        let near = [160, 120].repeat(4);
        assert_eq!(floods(&near), "........");
        assert_eq!(floods(&[&[300, 300], &near[..], &[50, 50]].concat()), ".#########..");
    }

    #[test]
    fn a_lost_window_tells_nothing_and_an_empty_queue_ends_it() {
        let (mut flood, ms) = (Flood::default(), Duration::from_millis);
        let states = [0, 0, 1, 1, 0, 900].map(|settled| {
            flood.note(Tally { due: 900, settled, arrived: 900, took: ms(50) }, ms(140));
            flood.is_on()
        });
        assert_eq!(states, [false, false, false, true, true, false]);
    }
}
