//! Sends a stopping gateway's clients to the others, a few at a time.
//!
//! Each one costs the next gateway a logon and some resends. All at once, as after a crash, they
//! would hold up that gateway's own clients too.

use super::{ConnId, Shard};
use kestrel_types::client_wire::Goodbye;

/// However many clients there are, all are gone after this many sweeps, or five seconds.
const SWEEPS_MAX: usize = 100;
const PER_SWEEP_MIN: usize = 25;

impl Shard {
    /// Starts to end every connection. The owner should bring no new ones.
    pub fn leave(&mut self) {
        self.leaving_per_sweep = self.connections.all.len().div_ceil(SWEEPS_MAX).max(PER_SWEEP_MIN);
    }

    /// Whether it has no connections.
    pub fn is_empty(&self) -> bool {
        self.connections.all.is_empty()
    }

    pub(super) fn send_some_away(&mut self) {
        let open = self.connections.all.keys().filter(|conn| !self.is_closing(*conn));
        let chosen: Vec<ConnId> = open.take(self.leaving_per_sweep).collect();
        chosen.into_iter().for_each(|conn| self.shut(conn, Goodbye::Stopping));
    }
}
