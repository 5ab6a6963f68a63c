//! When a client was last known to be alive, for the leases that a gateway renews in its place.
//!
//! What a client has sent may wait in a backlog long after it has hung. So input proves life only as of when its socket
//! was last empty, and the answer to a ping only as of that ping.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// One client's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pulse(Instant);

impl Pulse {
    /// For a client that has just connected.
    pub fn new(now: Instant) -> Self {
        LazyLock::force(&EPOCH);
        Self(now)
    }

    /// What a ping says, for the client to say back.
    pub fn stamp(now: Instant) -> String {
        now.saturating_duration_since(*EPOCH).as_millis().to_string()
    }

    /// Takes what [`Codec::hear`](crate::Codec::hear) is told.
    pub fn hear(&mut self, as_of: Instant) {
        self.0 = self.0.max(as_of);
    }

    /// Takes the text of an answer to a ping, which need not be a stamp.
    pub fn hear_echo(&mut self, text: &[u8], now: Instant) {
        let millis = str::from_utf8(text).ok().and_then(|it| it.parse().ok());
        let sent_at = millis.and_then(|it| EPOCH.checked_add(Duration::from_millis(it)));
        sent_at.filter(|it| *it <= now).inspect(|it| self.hear(*it));
    }

    /// For how long the client may have been dead.
    pub fn silence(self, now: Instant) -> Duration {
        now.saturating_duration_since(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_as_of_its_ping_and_any_other_text_not_at_all() {
        let mut pulse = Pulse::new(Instant::now());
        let at = |seconds: u64| *EPOCH + Duration::from_secs(3_600 + seconds);
        for text in [Pulse::stamp(at(2)), Pulse::stamp(at(1)), Pulse::stamp(at(11)), "".into()] {
            pulse.hear_echo(text.as_bytes(), at(10));
            assert_eq!(pulse.silence(at(10)), Duration::from_secs(8));
        }
    }
}
