//! Tells a replica's present folder from the ones that it has left behind.
//!
//! A replica can be run from a copy of its folder, at another path or on another host, and later
//! from the first folder again. That folder and its witness agree with each other, so only the
//! peers can know that it is old.

use kestrel_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One unbroken line of a replica's promises. Each start in doubt begins a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    pub(crate) number: u64,
    /// Orders two that began from copies of one folder.
    pub(crate) seed: u64,
}

/// The latest known incarnation of each replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    /// A replica's. One that was never heard of has the earliest.
    pub fn of(&self, id: NodeId) -> Incarnation {
        self.0.get(&id).copied().unwrap_or_default()
    }

    /// Gives a replica an incarnation later than its known one. `seed` must be random.
    pub fn renew(&mut self, id: NodeId, seed: u64) {
        self.0.insert(id, Incarnation { number: self.of(id).number.saturating_add(1), seed });
    }

    /// The replicas of which `other` knows a later incarnation.
    pub fn outlived_in(&self, other: &Self) -> Vec<NodeId> {
        other.0.keys().copied().filter(|id| other.of(*id) > self.of(*id)).collect()
    }

    /// Takes the later of each.
    pub fn merge(&mut self, other: &Self) {
        for (id, theirs) in &other.0 {
            self.0.insert(*id, self.of(*id).max(*theirs));
        }
    }
}
