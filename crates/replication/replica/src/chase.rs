//! Whether a replica that is behind takes its peers' changes, or executes its log.
//!
//! Taking them is quicker as a rule, but moves far more bytes. So each way gives way to the other
//! once it has lost ground.

use kestrel_types::{BLOCK_MS, Boundary};
use std::time::Duration;

/// More than a cold start of either way costs.
const LOSS_MAX: Duration = Duration::from_secs(5);

/// The boundary at which a replica was least behind, and when that was.
#[derive(Default)]
pub(crate) struct Ground(Option<(Boundary, Duration)>);

impl Ground {
    pub fn is_lost(&mut self, reached: Boundary, now: Duration) -> bool {
        let (best, then) = *self.0.get_or_insert((reached, now));
        let blocks = reached.block().0.saturating_sub(best.block().0);
        let loss = now.saturating_sub(then + Duration::from_millis(blocks * BLOCK_MS));
        if loss.is_zero() {
            self.0 = Some((reached, now));
        }
        loss > LOSS_MAX
    }
}

/// The executor's choice.
#[derive(Default)]
pub(crate) struct Chase {
    executes: bool,
    ground: Ground,
}

impl Chase {
    /// Decides at a seal, by whether a peer and the replica's own log are far ahead of it.
    pub fn takes_changes(
        &mut self,
        sealed: Boundary,
        [peer, log]: [bool; 2],
        now: Duration,
    ) -> bool {
        if !peer {
            *self = Self::default();
        } else if self.executes && !log {
            // It waits for the log, which a fetch would only hold up.
            self.ground = Ground::default();
        } else if self.ground.is_lost(sealed, now) {
            *self = Self { executes: !self.executes, ground: Ground(Some((sealed, now))) };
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
        assert_eq!(seconds_to_level(2_000, 200), Some(21));
    }

    #[test]
    fn known_replica_whose_fetching_just_keeps_up_stays_behind() {
        assert_eq!(seconds_to_level(1_000, 200), None);
    }
}
