//! The markets' half of the live orders: price levels, and the queue at each.
//!
//! Markets are dealt into groups, each of which one thread can work on alone.

mod commands;
mod hints;
pub(crate) mod passed;
mod scouts;
mod sketch;
mod survey;
mod trails;

pub use commands::{Command, Crossing, Filing, IfCrossing, merge};
pub use hints::{Arrival, Likely};
pub use scouts::Scouts;
pub use sketch::Sketch;
pub use trails::Front;

use crate::levels::{Key, Levels, Queue};
use crate::nodes::{Nodes, QUEUE};
use crate::order::*;
use kestrel_types::*;

/// The most live orders.
pub const ORDERS_MAX: usize = (1 << 28) - 1;
/// How many groups the markets are dealt into.
pub const BOOK_GROUPS: usize = 16;

/// The number of a market's group.
#[inline(always)]
pub fn group_of(market: MarketId) -> usize {
    usize::from(market.0) % BOOK_GROUPS
}

/// The books of all markets. It reads as the [`Nodes`] of all live orders.
#[derive(derive_more::Deref)]
pub struct Books {
    #[deref]
    nodes: Nodes,
    groups: Box<[BookGroup; BOOK_GROUPS]>,
    /// Whether the groups' trails are in use.
    has_trails: bool,
    /// See [`Self::fills_caught_up`].
    caught_up: u64,
}

/// The books of some markets.
#[repr(align(128))]
pub struct BookGroup {
    nodes: Nodes,
    levels: Levels,
    /// By market, side and search. It is empty in calm times.
    passed: Vec<passed::Passed>,
    trails: trails::Trails,
}

impl Default for Books {
    fn default() -> Self {
        let nodes = Nodes::default();
        let group = |_| BookGroup {
            nodes: nodes.clone(),
            levels: Levels::new(),
            passed: Vec::new(),
            trails: <_>::default(),
        };
        Self {
            groups: Box::new(std::array::from_fn(group)),
            nodes,
            has_trails: false,
            caught_up: 0,
        }
    }
}

impl BookGroup {
    /// Puts a stored order at the end of its queue, or back at the place it was removed from.
    #[inline(always)]
    pub fn file(&mut self, slot: Slot, key: Key, lots: Lots, place: Option<Behind>) {
        let level = self.levels.open(key);
        self.nodes.link(QUEUE, self.levels.add(level, lots), slot, place);
        if !self.passed.is_empty() {
            self.revive(slot);
        }
    }

    /// Takes an order out of its queue.
    #[inline(always)]
    pub fn unfile(&mut self, slot: Slot, key: Key, lots: Lots) -> Behind {
        if !self.passed.is_empty() {
            self.note_departure(slot);
        }
        self.levels
            .take(self.levels.known(key), lots, |queue| self.nodes.unlink(QUEUE, queue, slot))
    }

    /// Counts some of a level's lots as another number. The level must keep some.
    #[inline(always)]
    pub fn resize(&mut self, key: Key, from: Lots, to: Lots) {
        self.levels.resize(self.levels.known(key), from, to);
    }

    /// Each level whose size differs from that at the last call, by market and best first. The caller
    /// numbers the deltas.
    pub fn take_deltas(&mut self) -> Vec<BookLevels> {
        let mut deltas: Vec<BookLevels> = Vec::new();
        self.levels.drain_changes(|market, side, levels| {
            if deltas.last().is_none_or(|last| last.market != market) {
                deltas.push(BookLevels {
                    market,
                    seq: BookSeq(0),
                    bids: Vec::new(),
                    asks: Vec::new(),
                });
            }
            let delta = deltas.last_mut().expect("a market's first level starts its delta");
            *(if side == Side::Buy { &mut delta.bids } else { &mut delta.asks }) = levels;
        });
        deltas
    }

    /// How many levels [`Self::take_deltas`] will look at.
    pub fn changed_levels(&self) -> usize {
        self.levels.noted()
    }
}

impl Books {
    /// Opens the next market's book.
    pub fn add_market(&mut self, market: MarketId) {
        self.groups[group_of(market)].levels.add_market();
    }

    /// All groups, by [number](group_of).
    pub fn groups_mut(&mut self) -> &mut [BookGroup; BOOK_GROUPS] {
        &mut self.groups
    }

    #[inline(always)]
    fn levels_of(&self, key: Key) -> &Levels {
        &self.groups[key.group()].levels
    }

    /// Puts a stored order in its book, unless it is hidden: at the end of its queue, or back at the place
    /// it was removed from.
    #[inline(always)]
    pub fn file(&mut self, slot: Slot, order: &Resting, place: Option<Behind>) {
        if !order.flags.is_hidden() {
            self.edit_trail(order, Some(slot), order.lots);
            self.groups[group_of(order.market)].file(slot, Key::of(order), order.lots, place);
        }
    }

    /// Takes an order out of its book, unless it is hidden.
    #[inline(always)]
    pub fn unfile(&mut self, slot: Slot, order: &Resting) -> Behind {
        match order.flags.is_hidden() {
            true => Behind::default(),
            false => {
                self.edit_trail(order, None, Lots::ZERO);
                self.groups[group_of(order.market)].unfile(slot, Key::of(order), order.lots)
            }
        }
    }

    /// Counts an order at another size, which is above zero, unless it is hidden.
    #[inline(always)]
    pub fn resize(&mut self, old: &Resting, lots: Lots) {
        if !old.flags.is_hidden() {
            self.edit_trail(old, None, lots);
            self.groups[group_of(old.market)].resize(Key::of(old), old.lots, lots);
        }
    }

    /// The best price of one side.
    #[inline]
    pub fn best(&self, market: MarketId, side: Side) -> Option<Ticks> {
        self.best_within(Key::worst(market, side)).map(Key::price)
    }

    /// The price of the level that has so many better ones.
    pub fn nth_best(&self, market: MarketId, side: Side, better: usize) -> Option<Ticks> {
        self.keys(market, side).nth(better).map(Key::price)
    }

    #[inline(always)]
    fn best_within(&self, limit: Key) -> Option<Key> {
        self.levels_of(limit).ladders.best_within(limit).map(|best| best.key)
    }

    /// The best price that an incoming order would meet, if that is within its `limit`.
    #[inline(always)]
    pub fn crossed(&self, market: MarketId, incoming: Side, limit: Ticks) -> Option<Ticks> {
        self.best_within(Key::new(market, incoming.opposite(), limit)).map(Key::price)
    }

    /// The order that an incoming one would meet first, if any is within its `limit`.
    #[inline(always)]
    pub fn facing(&self, market: MarketId, incoming: Side, limit: Ticks) -> Option<Slot> {
        self.queue(self.best_within(Key::new(market, incoming.opposite(), limit))?).chain.first()
    }

    #[inline(always)]
    fn queue(&self, key: Key) -> &Queue {
        let levels = self.levels_of(key);
        &levels[levels.known(key)]
    }

    /// The order that an incoming one would meet after this one, if any is within its `limit`.
    pub fn behind(&self, slot: Slot, limit: Ticks) -> Option<Slot> {
        self.next_in_queue(slot).or_else(|| {
            let own = self.node(slot).key();
            let (market, side, _) = own.parts();
            let key = self.levels_of(own).ladders.worse_than(own).next()?;
            self.queue(key).chain.first().filter(|_| key <= Key::new(market, side, limit))
        })
    }

    /// One side's best levels.
    pub fn levels(&self, market: MarketId, side: Side, depth: usize) -> Vec<Level> {
        self.expect_levels(market, side, depth);
        self.walk(market, side).take(depth).collect()
    }

    /// Starts to load one side's best levels.
    pub fn expect_levels(&self, market: MarketId, side: Side, depth: usize) {
        self.groups[group_of(market)].levels.prefetch_all(self.keys(market, side).take(depth));
    }

    fn keys(&self, market: MarketId, side: Side) -> impl Iterator<Item = Key> + Clone {
        self.groups[group_of(market)].levels.ladders.up_to(Key::worst(market, side))
    }

    fn level(&self, key: Key) -> Level {
        Level { price: key.price(), lots: Lots(self.queue(key).lots) }
    }

    /// How many orders rest at a price.
    pub fn orders_at(&self, market: MarketId, side: Side, price: Ticks) -> u32 {
        let levels = &self.groups[group_of(market)].levels;
        levels.find(Key::new(market, side, price)).map_or(0, |id| levels[id].count())
    }

    /// One side's levels, best first, for a reader that will stop early.
    pub fn walk(&self, market: MarketId, side: Side) -> impl Iterator<Item = Level> {
        self.keys(market, side).map(|key| self.level(key))
    }

    /// One side's orders in matching order, for a reader that will stop early.
    pub fn orders(&self, market: MarketId, side: Side) -> impl Iterator<Item = Resting> {
        self.keys(market, side).flat_map(move |key| {
            let first = self.queue(key).chain.first();
            std::iter::successors(first, |&slot| self.next_in_queue(slot))
                .map(|slot| self.get(slot))
        })
    }

    /// Forgets the changes so far, and sets whether later ones count for deltas. At first they do.
    pub fn note_changes(&mut self, on: bool) {
        for group in self.groups.iter_mut() {
            group.levels.drain_changes(|_, _, _| {});
            group.levels.noting = on;
        }
    }

    /// The memory that all orders and levels take, without the orders' names.
    pub fn bytes(&self) -> usize {
        self.nodes.bytes() + self.groups.iter().map(|it| it.levels.bytes()).sum::<usize>()
    }
}
