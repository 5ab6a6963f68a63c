//! Keeps customers from using up the planners with computing that they never pay for.
//!
//! A call that is heavy only after a wrong guess pays for what it really does. So after much of that, heavy
//! calls are *restrained*: they park at their first guess. One that then ends a block pays for doing so.

use super::ahead::STAKE_MAX;
use crate::queue::Queued;
use foldhash::HashMap;
use kestrel_types::{AccountId, Gas};
use std::sync::Arc;

/// A customer that has wasted this much has all of its calls restrained.
const CUSTOMERS_MAX: Gas = Gas(250_000_000);
/// Once all have wasted this much, each customer's calls of a block are restrained past [`UNRESTRAINED`] of limits.
const ALL_MAX: Gas = Gas(1_000_000_000);
const UNRESTRAINED: Gas = Gas(500_000_000);
/// All is forgotten so many blocks after the first waste.
const BLOCKS: u32 = 600;

#[derive(Default)]
pub(crate) struct Waste {
    by_customer: HashMap<AccountId, Gas>,
    all: Gas,
    blocks: u32,
}

impl Waste {
    /// Notes that a call settled with less gas than was planned.
    pub fn note(&mut self, queued: &Queued, unused: Gas) {
        if unused > STAKE_MAX {
            *self.by_customer.entry(whose(queued)).or_default() += unused;
            self.all += unused;
        }
    }

    pub fn sealed(&mut self) {
        self.blocks += u32::from(self.all > Gas::ZERO);
        if self.blocks == BLOCKS {
            *self = Self::default();
        }
    }

    /// Whether each of a block's calls is restrained, or nothing if none is. The first has nothing to guess.
    pub fn restrain(&self, calls: &[Arc<Queued>]) -> Vec<bool> {
        if self.all < CUSTOMERS_MAX {
            return Vec::new();
        }
        let mut limits = HashMap::<_, Gas>::default();
        let is_restrained = |(index, queued): (usize, &Arc<Queued>)| {
            let sum = limits.entry(whose(queued)).or_default();
            *sum += queued.call.gas_limit;
            let is_wasteful =
                self.by_customer.get(&whose(queued)).is_some_and(|it| *it >= CUSTOMERS_MAX);
            index > 0 && (is_wasteful || self.all >= ALL_MAX && *sum > UNRESTRAINED)
        };
        calls.iter().enumerate().map(is_restrained).collect()
    }
}

pub(super) fn whose(queued: &Queued) -> AccountId {
    queued.customer.unwrap_or(queued.sender)
}
