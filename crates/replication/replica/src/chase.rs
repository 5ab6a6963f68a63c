//! Whether a replica that is behind takes its peers' changes, or executes its log.
//!
//! Taking them is quicker as a rule, but moves far more bytes. So each way gives way to the other
//! once it has lost ground, against the venue or against the pace that the other last had.

use kestrel_types::{BLOCK_MS, BLOCKS_PER_BOUNDARY, Boundary};
use std::time::Duration;

/// More than a cold start of either way costs.
const LOSS_MAX: Duration = Duration::from_secs(5);
const LIVE: Duration = Duration::from_millis(BLOCKS_PER_BOUNDARY * BLOCK_MS);

/// The time for each boundary that a way has to beat.
#[derive(Clone, Copy)]
pub(crate) struct Rival(Duration);

/// A way that has not been tried may well be half as fast again as the venue.
impl Default for Rival {
    fn default() -> Self {
        Self(LIVE * 2 / 3)
    }
}

fn boundaries(from: Boundary, to: Boundary) -> u32 {
    to.0.saturating_sub(from.0).try_into().unwrap_or(u32::MAX)
}

/// The boundary at which a replica stood best against its rival, and when that was.
#[derive(Default)]
pub(crate) struct Ground {
    best: Option<(Boundary, Duration)>,
    is_lost: bool,
}

impl Ground {
    /// Once it is, it stays so.
    pub fn is_lost(&mut self, reached: Boundary, Rival(pace): Rival, now: Duration) -> bool {
        let (best, then) = *self.best.get_or_insert((reached, now));
        let loss = now.saturating_sub(then + pace * boundaries(best, reached));
        if loss.is_zero() {
            self.best = Some((reached, now));
        }
        self.is_lost |= loss > LOSS_MAX;
        self.is_lost
    }
}

/// The executor's choice.
#[derive(Default)]
pub(crate) struct Chase {
    executes: bool,
    ground: Ground,
    pub rival: Rival,
    /// Where and when the present way began.
    start: Option<(Boundary, Duration)>,
}

impl Chase {
    /// Hears how taking changes went. After a start, that was tried before the first seal.
    pub fn took_changes(&mut self, ground: Ground) {
        if ground.is_lost {
            (self.executes, self.start, self.ground) = (false, ground.best, ground);
        }
    }

    /// Decides at a seal, by whether a peer and the replica's own log are far ahead of it.
    pub fn takes_changes(
        &mut self,
        sealed: Boundary,
        [peer, log]: [bool; 2],
        now: Duration,
    ) -> bool {
        let (first, then) = *self.start.get_or_insert((sealed, now));
        if !peer {
            *self = Self::default();
        } else if self.executes && !log {
            // It waits for the log, which a fetch would only hold up.
            (self.ground, self.start) = Default::default();
        } else if self.ground.is_lost(sealed, self.rival, now) {
            let rival = Rival(LIVE.min((now - then) / boundaries(first, sealed).max(1)));
            let start = Some((sealed, now));
            let ground = Ground { best: start, is_lost: false };
            *self = Self { executes: !self.executes, ground, rival, start };
        }
        peer && !self.executes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds until a replica that starts 30 s behind is level, if a boundary takes so many
    /// milliseconds to fetch and to execute.
    fn seconds_to_level(fetch_ms: u64, execute_ms: u64) -> Option<u64> {
        let (mut chase, mut now) = (Chase::default(), Duration::ZERO);
        (0..1_000).find_map(|sealed| {
            let is_behind = sealed < 30 + now.as_secs();
            let takes = chase.takes_changes(Boundary(sealed), [is_behind; 2], now);
            now += Duration::from_millis(if takes { fetch_ms } else { execute_ms });
            (!is_behind).then_some(now.as_secs())
        })
    }

    #[test]
    fn a_replica_catches_up_if_either_way_gains_ground() {
        assert_eq!(seconds_to_level(200, 900), Some(8));
        assert_eq!(seconds_to_level(2_000, 200), Some(16));
    }

    #[test]
    fn changes_that_lost_ground_before_the_first_seal_are_not_taken_again() {
        let (mut chase, mut ground, at) =
            (Chase::default(), Ground::default(), Duration::from_secs);
        let lost_at = (0..20).find(|it| ground.is_lost(Boundary(*it), chase.rival, at(2 * it)));
        assert_eq!(lost_at, Some(4));
        chase.took_changes(ground);
        assert!(!chase.takes_changes(Boundary(5), [true; 2], at(8)));
    }

    #[test]
    fn a_replica_does_not_stay_with_a_way_that_only_just_keeps_up() {
        for (fetch_ms, execute_ms, most) in [(1_000, 200, 25), (950, 500, 50), (900, 2_000, 450)] {
            let seconds = seconds_to_level(fetch_ms, execute_ms);
            assert!(seconds.is_some_and(|it| it <= most), "{fetch_ms} {execute_ms} {seconds:?}");
        }
    }
}
