//! The steps of loading what an operation will touch in its book, while earlier ones run.
//!
//! An operation follows a chain of dependent cache misses. Each step here reads one link, which has
//! arrived by now, and starts to load the next. A stale or wrong guess only wastes a load.

use super::{BookGroup, Books};
use crate::levels::{Key, LevelId};
use crate::nodes::QUEUE;
use crate::order::*;
use kestrel_types::*;

/// An order's level, and the last price that it would trade with.
#[derive(Clone, Copy, Default)]
pub struct Arrival {
    pub(super) limit: Key,
    pub(super) lots: u32,
}

impl Arrival {
    /// Any thread can work it out.
    #[inline]
    pub fn new(order: &Order) -> Self {
        Self {
            limit: Key::new(order.market, order.side.opposite(), order.price),
            lots: order.lots.0.min(u32::MAX.into()) as u32,
        }
    }

    /// Where it would rest.
    #[inline(always)]
    pub fn key(&self) -> Key {
        self.limit.opposite()
    }
}

/// A guess at a level.
#[derive(Clone, Copy, Default)]
pub struct Likely(LevelId);

impl BookGroup {
    /// The first step for a level that an order will join or leave. Any market is allowed.
    #[inline(always)]
    pub fn expect_key(&self, key: Key) {
        self.levels.prefetch_entry(self.levels.hash(key));
        self.levels.ladders.expect_place(key);
    }

    /// The second.
    #[inline(always)]
    pub fn expect_level(&self, key: Key) -> Likely {
        self.levels.ladders.expect_line(key);
        Likely(self.levels.prefetch_likely(self.levels.hash(key)))
    }

    /// The third, if the order will join it.
    #[inline(always)]
    pub fn expect_in_level(&self, level: Likely) {
        self.nodes.expect_in_queue(self.tail_of(level));
    }

    #[inline(always)]
    pub(super) fn tail_of(&self, level: Likely) -> Slot {
        self.levels[level.0].chain.tail
    }
}

impl Books {
    /// The group that has a level.
    #[inline(always)]
    pub fn group(&self, key: Key) -> &BookGroup {
        &self.groups[key.group()]
    }

    /// The first step for the removal of an order that has been loaded.
    #[inline(always)]
    pub fn expect_departure(&self, slot: Slot) {
        let key = self.node(slot).key();
        self.group(key).expect_key(key);
        self.expect_in_queue(slot);
    }

    /// The second.
    #[inline(always)]
    pub fn expect_level_of(&self, slot: Slot) {
        let key = self.node(slot).key();
        self.group(key).expect_level(key);
        self.expect_around(QUEUE, slot);
    }
}
