//! The price levels of a group of books, and which of them changed.
//!
//! A level is found by the hash of its key. The ordered ladders are touched only when one fills or empties.

use crate::ladder::{Ladders, LineId, Rung};
use crate::order::{Chain, Resting};
use crate::{Arena, BOOK_GROUPS, Hash, Index, ORDERS_MAX, group_of};
use kestrel_types::*;

/// Names a level. Keys sort by market, then bids before asks, then best price first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub(crate) u64);

impl Key {
    /// The level at a price.
    #[inline]
    pub fn new(market: MarketId, side: Side, price: Ticks) -> Self {
        let rank = price.0 ^ (side as u32).wrapping_sub(1);
        Self((side_number(market, side) as u64) << 32 | u64::from(rank))
    }

    /// An order's level.
    #[inline]
    pub fn of(order: &Resting) -> Self {
        Self::new(order.market, order.side, order.price)
    }

    /// The worst price of a side.
    #[inline]
    pub(crate) fn worst(market: MarketId, side: Side) -> Self {
        Self((side_number(market, side) as u64) << 32 | u64::from(u32::MAX))
    }

    /// The same price on the other side.
    #[inline(always)]
    pub(crate) fn opposite(self) -> Self {
        Self(self.0 ^ ((1 << 33) - 1))
    }

    /// The number of its side among all.
    #[inline]
    pub(crate) fn side(self) -> usize {
        (self.0 >> 32) as usize
    }

    /// The number of its side among those of its group.
    #[inline(always)]
    pub(crate) fn ladder(self) -> usize {
        self.side() / (2 * BOOK_GROUPS) * 2 + self.side() % 2
    }

    /// The number of its group.
    #[inline(always)]
    pub fn group(self) -> usize {
        group_of(self.parts().0)
    }

    #[inline]
    pub(crate) fn price(self) -> Ticks {
        self.parts().2
    }

    /// Its market, side and price.
    #[inline]
    pub fn parts(self) -> (MarketId, Side, Ticks) {
        let side = if self.0 >> 32 & 1 == 0 { Side::Buy } else { Side::Sell };
        let price = Ticks(self.0 as u32 ^ (side as u32).wrapping_sub(1));
        (MarketId((self.0 >> 33) as u16), side, price)
    }
}

#[inline]
pub(crate) fn side_number(market: MarketId, side: Side) -> usize {
    usize::from(market.0) * 2 + side as usize
}

/// Where a level is stored. It is reused once the level is gone.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LevelId(pub u32);

/// One level. One that empties while it is noted lasts until the changes are drained.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
pub(crate) struct Queue {
    pub key: Key,
    pub lots: u64,
    pub chain: Chain,
    /// Twice its orders, plus [`NOTED`].
    tally: u32,
    /// While it is in a ladder.
    pub line: LineId,
}

/// It has changed since the last delta.
const NOTED: u32 = 1;

impl Queue {
    #[inline]
    pub fn count(&self) -> u32 {
        self.tally / 2
    }
}

pub(crate) struct Levels {
    /// The first is unused, for hints that find none.
    queues: Arena<Queue>,
    free: Vec<LevelId>,
    index: Index,
    pub ladders: Ladders,
    /// Each with its size at the last delta.
    noted: Vec<(LevelId, u64)>,
    /// Room for sorting the changes.
    changes: Vec<(u64, u64)>,
    pub noting: bool,
}

impl std::ops::Index<LevelId> for Levels {
    type Output = Queue;

    #[inline(always)]
    fn index(&self, id: LevelId) -> &Queue {
        &self.queues[id.0 as usize]
    }
}

impl Levels {
    pub fn new() -> Self {
        let mut queues = Arena::new(ORDERS_MAX / 8);
        queues.push(Queue::default());
        let (free, index, noted, changes) = Default::default();
        Self { queues, free, index, ladders: Ladders::new(), noted, changes, noting: true }
    }

    pub fn add_market(&mut self) {
        (0..2).for_each(|_| self.ladders.add_side());
    }

    #[inline(always)]
    pub fn hash(&self, key: Key) -> Hash {
        self.index.hash((key.0, 0))
    }

    /// The first step of loading a level ahead of its use.
    #[inline(always)]
    pub fn prefetch_entry(&self, hash: Hash) {
        self.index.prefetch_home(hash);
    }

    /// The second step: reads the index entry, and starts to load the level that it probably names.
    #[inline(always)]
    pub fn prefetch_likely(&self, hash: Hash) -> LevelId {
        let likely = LevelId(self.index.likely(hash));
        self.prefetch(likely);
        likely
    }

    #[inline(always)]
    pub fn prefetch(&self, id: LevelId) {
        self.queues.prefetch_at(id.0 as usize, 0);
    }

    /// Starts to load a few levels, whose misses then overlap.
    pub fn prefetch_all(&self, keys: impl Iterator<Item = Key> + Clone) {
        keys.clone().for_each(|key| self.prefetch_entry(self.hash(key)));
        keys.for_each(|key| _ = self.prefetch_likely(self.hash(key)));
    }

    #[inline(always)]
    pub fn find(&self, key: Key) -> Option<LevelId> {
        self.index.get(self.hash(key), |id| self[LevelId(id)].key == key).map(LevelId)
    }

    /// The level of an order that is in its book.
    #[inline(always)]
    pub fn known(&self, key: Key) -> LevelId {
        self.find(key).expect("a level lasts as long as its orders")
    }

    pub fn noted(&self) -> usize {
        self.noted.len()
    }

    /// The level for an order that [`Self::add`] is about to count in.
    #[inline(always)]
    pub fn open(&mut self, key: Key) -> LevelId {
        self.find(key).unwrap_or_else(|| self.create(key))
    }

    #[inline(never)]
    fn create(&mut self, key: Key) -> LevelId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.queues.push(Queue::default());
            LevelId(self.queues.len() as u32 - 1)
        });
        crate::coming_batch(&self.free)
            .iter()
            .for_each(|it| self.queues.claim_at(it.0 as usize, 0));
        self.queues[id.0 as usize] = Queue { key, ..Queue::default() };
        self.index.insert(self.hash(key), id.0);
        id
    }

    #[inline(always)]
    fn note(&mut self, id: LevelId) -> &mut Queue {
        let queue = &mut self.queues[id.0 as usize];
        if queue.tally & NOTED == 0 && self.noting {
            queue.tally |= NOTED;
            self.noted.push((id, queue.lots));
            crate::claim_appends(&self.noted, 1);
        }
        queue
    }

    /// Counts an order into a level, and gives its list to link the order into.
    #[inline(always)]
    pub fn add(&mut self, id: LevelId, lots: Lots) -> &mut Chain {
        if self[id].lots == 0 {
            self.show(id);
        }
        let queue = self.note(id);
        (queue.lots, queue.tally) = (queue.lots + lots.0, queue.tally + 2);
        &mut queue.chain
    }

    /// Counts an order out of a level, and lets `unlink` change its list.
    #[inline(always)]
    pub fn take<R>(&mut self, id: LevelId, lots: Lots, unlink: impl FnOnce(&mut Chain) -> R) -> R {
        let queue = self.note(id);
        (queue.lots, queue.tally) = (queue.lots - lots.0, queue.tally - 2);
        let result = unlink(&mut queue.chain);
        if queue.lots == 0 {
            self.hide(id);
        }
        result
    }

    /// Counts one of a level's orders at another size, which is above zero.
    #[inline]
    pub fn resize(&mut self, id: LevelId, from: Lots, to: Lots) {
        let queue = self.note(id);
        queue.lots = queue.lots - from.0 + to.0;
    }

    #[inline(never)]
    fn show(&mut self, id: LevelId) {
        let queue = &mut self.queues[id.0 as usize];
        queue.line = self.ladders.insert(queue.key);
    }

    #[inline(never)]
    fn hide(&mut self, id: LevelId) {
        let Queue { key, line, tally, .. } = self[id];
        self.ladders.remove(Rung { key, line });
        if tally & NOTED == 0 {
            self.delete(id);
        }
    }

    fn delete(&mut self, id: LevelId) {
        self.index.remove(self.hash(self[id].key), id.0);
        self.free.push(id);
    }

    /// Gives each side's levels whose size differs from that at the last call, in key order.
    pub fn drain_changes(&mut self, mut each: impl FnMut(MarketId, Side, Vec<Level>)) {
        const LOOK_AHEAD: usize = 16;
        let mut emptied = 0;
        for at in 0..self.noted.len() {
            if let Some(&(later, _)) = self.noted.get(at + LOOK_AHEAD) {
                self.prefetch(later);
            }
            let (id, before) = self.noted[at];
            let Queue { key, lots, .. } = self[id];
            self.queues[id.0 as usize].tally &= !NOTED;
            if lots != before {
                self.changes.push((key.0, lots));
            }
            self.noted[emptied] = (id, key.0);
            emptied += usize::from(lots == 0);
        }
        for at in 0..emptied {
            if let Some(&(_, later)) = self.noted[..emptied].get(at + LOOK_AHEAD) {
                self.prefetch_entry(self.hash(Key(later)));
            }
            self.delete(self.noted[at].0);
        }
        self.noted.clear();
        radsort::sort_by_key(&mut self.changes, |&(key, _)| key);
        for changes in self.changes.chunk_by(|one, next| Key(one.0).side() == Key(next.0).side()) {
            let (market, side, _) = Key(changes[0].0).parts();
            let level =
                |&(key, lots): &(u64, u64)| Level { price: Key(key).price(), lots: Lots(lots) };
            each(market, side, changes.iter().map(level).collect());
        }
        self.changes.clear();
    }

    pub fn bytes(&self) -> usize {
        self.queues.bytes()
            + size_of_val(&self.free[..])
            + self.index.bytes()
            + self.ladders.bytes()
    }
}
