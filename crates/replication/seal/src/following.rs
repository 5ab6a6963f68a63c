//! A follower's side: it settles beside its leader, and not behind the log.

use crate::{Flood, Lengths, trial::OVERRUN};
use kestrel_types::Gas;
use std::time::Duration;

/// How long after an entry the leader is taken to be settling still. It logs more often than this.
const TRUST: Duration = Duration::from_millis(6);

/// Lets a follower try the calls that the leader is likely to name, from the close on. If the leader dies,
/// its successor has then done the work. The seal undoes whatever the leader did not reach.
#[derive(Default)]
pub struct Following {
    until: Duration,
}

impl Following {
    /// It has reached a boundary, and goes on unbidden for as long as a leader is sure to.
    pub fn from_close(now: Duration, lengths: Lengths, flood: &Flood) -> Self {
        Self { until: now + if flood.is_on() { lengths.least() } else { lengths.most() } }
    }

    /// It has come to an entry that tells of the leader's progress.
    pub fn heard(&mut self, now: Duration) {
        self.until = self.until.max(now + TRUST);
    }

    /// Tries a few more calls, and says whether there were any. `settle` takes the next if that is planned and
    /// its gas limit is within the given one, and gives that limit.
    pub fn step(&self, now: Duration, mut settle: impl FnMut(Gas) -> Option<Gas>) -> bool {
        let mut left = OVERRUN;
        while now < self.until
            && let Some(limit) = settle(left)
        {
            left -= limit;
        }
        left < OVERRUN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_tries_a_bounded_step_of_calls_and_only_for_a_window_or_while_its_leader_is_heard()
    {
        let (mut following, ms) = (Following::default(), Duration::from_millis);
        let tried = |following: &Following, at, limit: Gas| {
            let mut calls = 0;
            following.step(ms(at), |most| (limit <= most).then_some(limit).inspect(|_| calls += 1));
            calls
        };
        assert_eq!(tried(&following, 9, Gas(100_000)), 0);
        following.heard(ms(10));
        assert_eq!([12, 16].map(|at| tried(&following, at, Gas(100_000))), [100, 0]);
        assert_eq!(tried(&following, 12, Gas(20_000_000)), 0);

        let lengths = Lengths { usual: ms(85), longest: ms(155) };
        following = Following::from_close(ms(20), lengths, &Flood::default());
        following.heard(ms(30));
        assert_eq!([159, 160].map(|at| tried(&following, at, Gas(100_000))), [100, 0]);
    }
}
