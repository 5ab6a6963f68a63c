//! Cheap signs of trouble, for operators. No result depends on them.

use crate::Machine;
use kestrel_types::CallId;

impl Machine {
    /// The names of the markets whose mark is stale while orders or positions depend on it.
    pub fn stale_markets(&self) -> impl Iterator<Item = &str> {
        self.exchange.stale_markets()
    }

    /// The oldest and the newest call that wait to settle.
    pub fn call_queue_ends(&self) -> Option<(CallId, CallId)> {
        self.slow.queue_ends()
    }

    /// Whether the venue is in debt.
    pub fn has_bad_debt(&self) -> bool {
        self.exchange.venue().debt().0 > 0
    }
}
