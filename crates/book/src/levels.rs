//! The price levels of all books, and which of them changed.
//!
//! Levels live in one hash table, so reaching one costs a single cache miss that can be
//! prefetched. The ordered ladders are touched only when a level appears or empties.

use crate::ladder::Ladder;
use crate::order::{Chain, Resting};
use crate::table::{Entry, Seed, Table};
use bytemuck::Zeroable;
use kestrel_types::*;

/// Names a level. Keys sort by market, then bids before asks, then best price first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(u64);

impl Key {
    #[inline]
    pub fn new(market: MarketId, side: Side, price: Ticks) -> Self {
        let rank = price.0 ^ (side as u32).wrapping_sub(1);
        Self((ladder_of(market, side) as u64) << 32 | u64::from(rank))
    }

    #[inline]
    pub fn of(order: &Resting) -> Self {
        Self::new(order.market, order.side, order.price)
    }

    fn parts(self) -> (MarketId, Side, Ticks) {
        let side = if self.0 >> 32 & 1 == 0 { Side::Buy } else { Side::Sell };
        let price = Ticks(self.0 as u32 ^ (side as u32).wrapping_sub(1));
        (MarketId((self.0 >> 33) as u16), side, price)
    }
}

#[inline]
fn ladder_of(market: MarketId, side: Side) -> usize {
    usize::from(market.0) * 2 + side as usize
}

/// One level.
#[derive(Clone, Copy, Zeroable)]
pub(crate) struct Queue {
    /// The key, with [`Queue::LIVE`] and perhaps [`Queue::NOTED`].
    tagged_key: u64,
    pub lots: u64,
    pub chain: Chain,
}

impl Queue {
    const LIVE: u64 = 1 << 63;
    /// Its size at the last delta is in `Levels::before`.
    const NOTED: u64 = 1 << 62;

    #[inline]
    fn key(&self) -> Key {
        Key(self.tagged_key & !(Self::LIVE | Self::NOTED))
    }
}

impl Entry for Queue {
    #[inline]
    fn is_empty(&self) -> bool {
        self.tagged_key == 0
    }

    #[inline]
    fn hash(&self, seed: Seed) -> u32 {
        seed.hash(self.key().0, 0)
    }
}

pub(crate) struct Levels {
    table: Table<Queue>,
    ladders: Vec<Ladder>,
    /// Sizes before a change. A level that emptied and came back is here again; the first counts.
    before: Vec<(Key, u64)>,
    pub noting: bool,
}

impl Levels {
    pub fn new() -> Self {
        Self { table: Table::new(), ladders: Vec::new(), before: Vec::new(), noting: true }
    }

    pub fn add_market(&mut self) {
        self.ladders.extend([Ladder::new(Side::Buy), Ladder::new(Side::Sell)]);
    }

    #[inline]
    pub fn ladder(&self, market: MarketId, side: Side) -> &Ladder {
        &self.ladders[ladder_of(market, side)]
    }

    #[inline]
    fn hash(&self, key: Key) -> u32 {
        self.table.seed.hash(key.0, 0)
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        self.table.prefetch(self.hash(key));
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&Queue> {
        self.table.get(self.hash(key), |queue| queue.key() == key)
    }

    /// Changes a level, which exists for as long as it has orders.
    #[inline(always)]
    pub fn update<R>(&mut self, key: Key, change: impl FnOnce(&mut Queue) -> R) -> R {
        let hash = self.hash(key);
        let mut fresh = Queue { tagged_key: key.0 | Queue::LIVE, ..Queue::zeroed() };
        let found = self.table.get_mut(hash, |queue| queue.key() == key);
        let existed = found.is_some();
        let queue = found.unwrap_or(&mut fresh);
        if queue.tagged_key & Queue::NOTED == 0 && self.noting {
            queue.tagged_key |= Queue::NOTED;
            self.before.push((key, queue.lots));
        }
        let result = change(queue);
        if !existed {
            self.create(hash, fresh);
        } else if queue.chain.first().is_none() {
            self.delete(hash, key);
        }
        result
    }

    #[inline(never)]
    fn create(&mut self, hash: u32, queue: Queue) {
        let (market, side, price) = queue.key().parts();
        self.table.insert(hash, queue);
        self.ladders[ladder_of(market, side)].insert(price);
    }

    #[inline(never)]
    fn delete(&mut self, hash: u32, key: Key) {
        let (market, side, price) = key.parts();
        self.table.remove(hash, |queue| queue.key() == key);
        self.ladders[ladder_of(market, side)].remove(price);
    }

    /// Gives each level whose size differs from that at the last call, in key order.
    pub fn drain_changes(&mut self, mut each: impl FnMut(MarketId, Side, Level)) {
        const LOOK_AHEAD: usize = 16;
        self.before.sort_by_key(|&(key, _)| key);
        self.before.dedup_by_key(|&mut (key, _)| key);
        for (at, &(key, before)) in self.before.iter().enumerate() {
            if let Some(&(later, _)) = self.before.get(at + LOOK_AHEAD) {
                self.prefetch(later);
            }
            let queue = self.table.get_mut(self.hash(key), |queue| queue.key() == key);
            let lots = queue.map_or(0, |queue| {
                queue.tagged_key &= !Queue::NOTED;
                queue.lots
            });
            if lots != before {
                let (market, side, price) = key.parts();
                each(market, side, Level { price, lots: Lots(lots) });
            }
        }
        self.before.clear();
    }

    pub fn bytes(&self) -> usize {
        self.table.bytes() + self.ladders.iter().map(Ladder::bytes).sum::<usize>()
    }
}
