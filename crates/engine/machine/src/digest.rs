//! The running hash of all fills and receipts, which is part of the state.
//!
//! Hashing a fill takes nearly as long as making it, so the matching thread only lists what is to be
//! hashed. Adding is linear: each piece's share is summed apart, by the first thread to need it.

use crate::piece::Lent;
use kestrel_slow_lane::{BlockOutput, Digest};
use kestrel_types::Rules;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::{Arc, LazyLock};

/// What some items multiply the digest before them by, and what they add.
#[derive(Clone, Copy)]
pub(crate) struct Sum {
    factor: u128,
    digest: Digest,
}

impl Default for Sum {
    fn default() -> Self {
        Self::NOTHING
    }
}

impl Sum {
    pub const NOTHING: Self = Self { factor: 1, digest: Digest(0) };

    #[inline]
    pub fn add_fill(&mut self, fill: Digest, rules: Rules) {
        // With held orders, accounts' updates have no order among themselves. A fill has its trade's number.
        let factor = if rules.holds_orders() { 1 } else { Digest::FACTOR };
        *self = self.then(Self { factor, digest: fill });
    }

    /// These items, and then those.
    #[inline]
    pub fn then(self, next: Self) -> Self {
        let digest = self.digest.0.wrapping_mul(next.factor).wrapping_add(next.digest.0);
        Self { factor: self.factor.wrapping_mul(next.factor), digest: Digest(digest) }
    }
}

type Later = Box<dyn FnOnce() -> Sum + Send>;

/// A [`Sum`] that may be yet to be worked out.
#[derive(Clone)]
pub(crate) struct Share(Arc<LazyLock<Sum, Later>>);

impl Share {
    fn new(sum: impl FnOnce() -> Sum + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(sum))))
    }

    /// Works it out, and lets go of what that needed.
    pub fn settle(&self) {
        LazyLock::force(&self.0);
    }
}

/// It is encoded as its value.
#[derive(Clone, Default)]
pub(crate) struct RunningDigest(Vec<Share>);

impl RunningDigest {
    fn of(value: impl FnOnce() -> u128 + Send + 'static) -> Self {
        Self(vec![Share::new(|| Sum { factor: 0, digest: Digest(value()) })])
    }

    pub fn add(&mut self, digest: Digest) {
        self.add_sum(Sum { factor: Digest::FACTOR, digest });
    }

    pub fn add_sum(&mut self, sum: Sum) {
        self.0.push(Share::new(move || sum));
    }

    /// Gives the piece's share, for its encoder to settle once it has hashed the fills that it wrote.
    pub fn add_fills(&mut self, lent: Arc<Lent>, rules: Rules) -> Share {
        let share = Share::new(move || {
            *lent.fills.get_or_init(|| {
                let mut sum = Sum::NOTHING;
                lent.piece.each_fill(|fill| sum.add_fill(fill, rules));
                sum
            })
        });
        self.0.push(share.clone());
        share
    }

    /// Every boundary is hashed soon, so few of these wait on one another.
    pub fn add_block(&mut self, block: Arc<BlockOutput>) {
        let mut before = std::mem::take(self);
        *self = Self::of(move || {
            before.add(block.digest());
            before.value()
        });
    }

    fn value(&self) -> u128 {
        self.0.iter().fold(Sum::NOTHING, |sum, share| sum.then(**share.0)).digest.0
    }
}

impl Serialize for RunningDigest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.value().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RunningDigest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        u128::deserialize(deserializer).map(|value| Self::of(move || value))
    }
}
