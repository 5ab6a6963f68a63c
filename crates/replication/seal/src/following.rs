//! A follower's side: it settles beside its leader, and not behind the log.

use crate::trial::OVERRUN;
use kestrel_types::Gas;
use std::time::Duration;

/// How long after an entry the leader is taken to be settling still. It logs more often than this.
const TRUST: Duration = Duration::from_millis(6);

/// Lets a follower try the calls that the next entry is likely to name. It stays within the calls of about
/// one such entry, since the seal undoes whatever the leader did not reach.
#[derive(Default)]
pub struct Following {
    until: Duration,
}

impl Following {
    /// It has come to an entry that tells of the leader's progress.
    pub fn heard(&mut self, now: Duration) {
        self.until = now + TRUST;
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
