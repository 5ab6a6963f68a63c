//! Notices that a gateway has gone silent, without sockets or clocks.
//!
//! A gateway answers a ping by itself, so neither an election nor a queue makes it look silent.

use kestrel_types::BLOCK_MS;
use std::time::{Duration, Instant};

/// A gateway that owes an answer, and says nothing for this long, is pinged.
const QUIET: Duration = Duration::from_millis(2 * BLOCK_MS);
const PATIENCE_MIN: Duration = Duration::from_millis(200);
const PATIENCE_MAX: Duration = Duration::from_secs(3);
/// How long a slow ping is remembered.
const MEMORY: Duration = Duration::from_secs(10);

/// When to ping a gateway, and when to look for another.
///
/// Keep one across connections. A ping gets twice as long as the slowest of late, and one that was
/// given up counts too. So a client on a slow host or link soon stops moving.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pulse {
    owed_since: Option<Instant>,
    /// The first ping since the gateway's last word.
    pinged_at: Option<Instant>,
    greeting_took: Duration,
    /// How long the slowest recent ping took, and when it ended.
    slowest: Option<(Duration, Instant)>,
}

impl Pulse {
    /// Notes a new connection, which `took` so long from its dial to its greeting.
    pub fn greeted(&mut self, took: Duration, now: Instant) {
        self.heard(now);
        self.greeting_took = took;
    }

    /// Notes any bytes from the gateway.
    pub fn heard(&mut self, now: Instant) {
        self.owed_since = None;
        if let Some(took) = self.pinged_at.take().map(|at| now - at)
            && took >= self.slowest_at(now)
        {
            self.slowest = Some((took, now));
        }
    }

    /// Notes that the gateway owes an answer.
    pub fn expect(&mut self, now: Instant) {
        self.owed_since.get_or_insert(now);
    }

    /// When to ping, unless the gateway speaks first.
    pub fn ping_at(&self) -> Option<Instant> {
        self.owed_since.filter(|_| self.pinged_at.is_none()).map(|at| at + QUIET)
    }

    /// Notes a ping, whatever it was sent for.
    pub fn pinged(&mut self, now: Instant) {
        self.pinged_at.get_or_insert(now);
    }

    /// From when the gateway counts as silent, unless it speaks first.
    pub fn silent_at(&self) -> Option<Instant> {
        let at = self.pinged_at?;
        let patience = self.greeting_took.max(2 * self.slowest_at(at));
        Some(at + patience.clamp(PATIENCE_MIN, PATIENCE_MAX))
    }

    fn slowest_at(&self, now: Instant) -> Duration {
        self.slowest.filter(|(_, at)| now < *at + MEMORY).map_or(Duration::ZERO, |it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a request that is never answered. Gives the milliseconds until that is noticed.
    fn wait_in_vain(pulse: &mut Pulse, now: &mut Instant) -> u128 {
        pulse.expect(*now);
        pulse.pinged(pulse.ping_at().unwrap());
        assert_eq!(pulse.ping_at(), None);
        let began = std::mem::replace(now, pulse.silent_at().unwrap());
        (*now - began).as_millis()
    }

    #[test]
    fn each_move_doubles_the_patience_until_that_is_forgotten() {
        let (mut pulse, mut now) = (Pulse::default(), Instant::now());
        let waits = [(); 6].map(|()| {
            let waited = wait_in_vain(&mut pulse, &mut now);
            pulse.greeted(Duration::ZERO, now);
            waited
        });
        assert_eq!(waits, [400, 600, 1_000, 1_800, 3_200, 3_200]);
        assert_eq!(wait_in_vain(&mut pulse, &mut (now + MEMORY)), 400);
    }

    #[test]
    fn a_far_gateway_gets_as_long_as_its_greeting_took() {
        let (mut pulse, mut now) = (Pulse::default(), Instant::now());
        pulse.greeted(Duration::from_millis(900), now);
        assert_eq!((pulse.ping_at(), pulse.silent_at()), (None, None));
        assert_eq!(wait_in_vain(&mut pulse, &mut now), 1_100);
    }
}
