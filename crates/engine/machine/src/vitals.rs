//! Cheap signs of trouble, for operators. No result depends on them.

use crate::Machine;
use kestrel_types::{CallId, KeyId, node_wire::FundVitals};

impl Machine {
    /// The names of the markets whose mark is stale while orders or positions depend on it.
    pub fn stale_markets(&self) -> impl Iterator<Item = &str> {
        self.exchange.stale_markets()
    }

    /// The names of the markets in which a wild price waits to stand.
    pub fn jumping_markets(&self) -> impl Iterator<Item = &str> {
        self.exchange.jumping_markets()
    }

    /// The oracle keys that have stopped pricing a market which they share with others.
    pub fn silent_oracles(&self) -> Vec<KeyId> {
        self.exchange.silent_oracles().into_iter().collect()
    }

    /// The oldest and the newest call that wait to settle.
    pub fn call_queue_ends(&self) -> Option<(CallId, CallId)> {
        self.slow.queue_ends()
    }

    /// Whether no money may leave the venue.
    pub fn are_withdrawals_held(&self) -> bool {
        self.withdrawals.check(false).is_err()
    }

    /// What the insurance fund has, owes and once had.
    pub fn fund_vitals(&self) -> FundVitals {
        self.exchange.fund_vitals()
    }
}
