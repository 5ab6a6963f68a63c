//! Which gateway a client uses, without sockets or clocks.
//!
//! Each client has a home. Those that a gateway loses spread over all the others, and come back
//! once it serves again. Otherwise restarts in turn would heap them on the last gateway.

use std::time::{Duration, Instant};

/// How often a client that is away tries its home. All are back this soon after it serves.
pub const RETURN_WITHIN: Duration = Duration::from_secs(4);
/// A home that fails a client this soon after its return is left alone for twice as long.
const SHORT_STAY: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 4;

/// One client's way among the gateways, which are numbered from 0 to `count`.
#[derive(Clone, Copy, Debug)]
pub struct Itinerary {
    home: usize,
    /// Where the current round of attempts began.
    origin: usize,
    current: usize,
    /// Decides in which order the round visits the others.
    offset: usize,
    failures: usize,
    scout_at: Option<Instant>,
    returned_at: Option<Instant>,
    short_stays: u32,
}

impl Itinerary {
    /// Starts at home.
    pub fn new(home: usize) -> Self {
        let (origin, current, scout_at, returned_at) = (home, home, None, None);
        Self {
            home,
            origin,
            current,
            offset: 0,
            failures: 0,
            scout_at,
            returned_at,
            short_stays: 0,
        }
    }

    /// The gateway to go back to.
    pub fn home(&self) -> usize {
        self.home
    }

    /// Takes another home, which counts from the next logon that is noted.
    pub fn set_home(&mut self, home: usize) {
        self.home = home;
    }

    /// The gateway to use now.
    pub fn current(&self) -> usize {
        self.current
    }

    /// Attempts since the last logon. `count` of them have tried every gateway.
    pub fn failures(&self) -> usize {
        self.failures
    }

    /// When to send a [`crate::Scout`] home, if the client is logged on elsewhere.
    pub fn scout_at(&self) -> Option<Instant> {
        self.scout_at
    }

    /// Gives up the current gateway, which `is_stopping` or has failed.
    pub fn move_on(&mut self, count: usize, is_stopping: bool, now: Instant) {
        if let Some(at) = self.returned_at.take() {
            let was_short = !is_stopping && now < at + SHORT_STAY;
            self.short_stays = if was_short { DOUBLINGS_MAX.min(self.short_stays + 1) } else { 0 };
        }
        let others = count.saturating_sub(1).max(1);
        if self.failures == 0 {
            (self.origin, self.offset) = (self.current, rand::random_range(0..others));
        }
        (self.failures, self.scout_at) = (self.failures + 1, None);
        let step = match self.failures % count {
            0 => 0,
            attempt => 1 + (self.offset + attempt) % others,
        };
        self.current = (self.origin + step) % count;
    }

    /// Notes a logon at the current gateway.
    pub fn arrive(&mut self, count: usize, now: Instant) {
        self.failures = 0;
        if self.current % count != self.home % count {
            // Each at its own moment: all at once they would hold each other up.
            let rest = RETURN_WITHIN * (1 << self.short_stays);
            self.scout_at = Some(now + rest.mul_f64(rand::random()));
        }
    }

    /// Notes that a scout has left, and sets the time of the next.
    pub fn scouted(&mut self, now: Instant) {
        self.scout_at = self.scout_at.map(|_| now + RETURN_WITHIN);
    }

    /// Makes home the current gateway, since a scout found it serving.
    pub fn go_home(&mut self, now: Instant) {
        (self.current, self.scout_at, self.returned_at) = (self.home, None, Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_round_tries_every_gateway_and_begins_with_any_other() {
        for count in 1..=8 {
            let rounds = (0..1_000).map(|_| {
                let mut way = Itinerary::new(0);
                let mut next = || {
                    way.move_on(count, false, Instant::now());
                    way.current()
                };
                let round: Vec<_> = (0..count).map(|_| next()).collect();
                assert_eq!((BTreeSet::from_iter(&round).len(), round[count - 1]), (count, 0));
                round[0]
            });
            assert_eq!(rounds.collect::<BTreeSet<_>>().len(), (count - 1).max(1));
        }
    }

    #[test]
    fn only_a_home_that_keeps_failing_is_tried_later() {
        let longest_rest = |is_stopping| {
            let (mut way, now) = (Itinerary::new(0), Instant::now());
            let rests = (0..100).map(|_| {
                way.move_on(2, is_stopping, now);
                way.arrive(2, now);
                let rest = way.scout_at().unwrap() - now;
                way.go_home(now);
                way.arrive(2, now);
                assert_eq!(way.scout_at(), None);
                rest
            });
            rests.max().unwrap()
        };
        assert!(longest_rest(true) <= RETURN_WITHIN);
        assert!(longest_rest(false) > 4 * RETURN_WITHIN);
    }
}
