//! The running hash of all fills and receipts, which is part of the state.
//!
//! A slow block's share takes milliseconds, so it is left to the thread that hashes the boundary.
//! The matching thread goes on without it: adding is linear, so what follows can be summed apart.

use kestrel_slow_lane::{BlockOutput, Digest};
use kestrel_types::{AccountId, Event};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::{Arc, LazyLock};

type Later = Box<dyn FnOnce() -> u128 + Send>;

/// It is encoded as its value, which the first thread to ask for it works out.
#[derive(Clone)]
pub(crate) struct RunningDigest {
    at_seal: Arc<LazyLock<u128, Later>>,
    /// What that has been multiplied by since.
    factor: u128,
    since: Digest,
}

impl RunningDigest {
    fn from_later(at_seal: impl FnOnce() -> u128 + Send + 'static) -> Self {
        let at_seal = Arc::new(LazyLock::new(Box::new(at_seal) as Later));
        Self { at_seal, factor: 1, since: Digest::default() }
    }

    pub fn add(&mut self, next: Digest) {
        self.factor = self.factor.wrapping_mul(Digest::FACTOR);
        self.since.add(next);
    }

    #[inline]
    pub fn add_if_fill(&mut self, event: &(AccountId, Event)) {
        Digest::of_fill(event).into_iter().for_each(|it| self.add(it));
    }

    /// Every boundary is hashed soon, so few of these wait on one another.
    pub fn add_block(&mut self, block: Arc<BlockOutput>) {
        let mut before = self.clone();
        *self = Self::from_later(move || {
            before.add(block.digest());
            before.value()
        });
    }

    fn value(&self) -> u128 {
        self.at_seal.wrapping_mul(self.factor).wrapping_add(self.since.0)
    }
}

impl Default for RunningDigest {
    fn default() -> Self {
        Self::from_later(|| 0)
    }
}

impl Serialize for RunningDigest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.value().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RunningDigest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        u128::deserialize(deserializer).map(|value| Self::from_later(move || value))
    }
}
