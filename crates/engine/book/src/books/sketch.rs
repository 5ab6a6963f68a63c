//! A private copy of the fronts of one group's books, on which takers can be tried while the books are only read.
//!
//! The books can then follow any first part of what was tried.

use super::trails::{Stop, Taken, Trail, Trails};
use super::{BookGroup, Books};
use crate::HINT_DISTANCE;
use crate::levels::Key;
use crate::order::{Resting, Slot};
use kestrel_types::*;
use std::collections::BTreeMap;

/// The books must not change while it is in use.
#[derive(Default)]
pub struct Sketch {
    trails: Trails,
    sides: Vec<Extension>,
    taken: Vec<Taken>,
    rested: Vec<Stop>,
}

/// What a side has besides its trail.
#[derive(Default)]
struct Extension {
    /// The last order that has been put on the trail.
    last: Option<Slot>,
    /// The orders that have come to rest in the sketch.
    rested: BTreeMap<(Key, OrderId), Stop>,
    has_passed: bool,
}

impl Sketch {
    /// Begins anew for some takers of one group, each with its market, side, limit, size and the most orders to
    /// copy out for it.
    pub fn draw(
        &mut self,
        (books, group): (&Books, usize),
        takers: impl Iterator<Item = ((MarketId, Side), Ticks, Lots, u32)>,
    ) {
        let (BookGroup { levels, nodes, .. }, mut sides) = (&books.groups[group], self.sides.len());
        for ((market, side), limit, lots, orders) in takers {
            let limit = Key::new(market, side.opposite(), limit);
            sides = sides.max(1 + limit.ladder().max(limit.opposite().ladder()));
            self.trails.announce(levels, limit, lots, orders);
        }
        self.trails.by_side.resize_with(sides, Trail::default);
        // The survey clears only what the last has laid.
        self.trails.by_side.iter_mut().for_each(|it| it.stops.clear());
        self.trails.survey(levels, nodes);
        let last = |trail: &Trail| trail.stops.back().map(|it| it.slot);
        self.sides.clear();
        self.sides.extend(
            self.trails.by_side.iter().map(|it| Extension { last: last(it), ..<_>::default() }),
        );
        self.taken.clear();
        self.rested.clear();
    }

    /// The order that an incoming one meets next within its `limit`. It lacks its client id, its first id and the sum
    /// of its fills.
    #[inline(always)]
    pub fn front(
        &mut self,
        books: &Books,
        market: MarketId,
        incoming: Side,
        limit: Ticks,
    ) -> Option<(Slot, Resting)> {
        let worst = Key::new(market, incoming.opposite(), limit);
        let (trail, side) =
            (&mut self.trails.by_side[worst.ladder()], &mut self.sides[worst.ladder()]);
        if trail.stops.is_empty() && trail.unlisted.0 <= worst {
            let next = match side.last {
                Some(last) => books.behind(last, limit),
                None => books.facing(market, incoming, limit),
            };
            trail.stops.extend(next.map(|slot| Stop::new(slot, &books.get(slot))));
            side.last = next.or(side.last);
        }
        // At one price, the book's own orders are the older.
        let stop = match (trail.stops.front(), side.rested.values().next()) {
            (Some(own), Some(rested)) if rested.key < own.key => rested,
            (own, rested) => own.or(rested)?,
        };
        (stop.key <= worst).then(|| (stop.slot, stop.order()))
    }

    /// Takes some lots of the order at a front.
    #[inline(always)]
    pub fn take(&mut self, order: &Resting, lots: Lots) {
        let ladder = Key::of(order).ladder();
        let (stops, rested) =
            (&mut self.trails.by_side[ladder].stops, &mut self.sides[ladder].rested);
        if let Some(stop) = stops.front_mut().filter(|it| it.id == order.id) {
            self.taken.push(stop.take(lots));
            stops.pop_front_if(|it| it.lots == Lots::ZERO);
        } else {
            let mut first = rested.first_entry().expect("it is at the front");
            self.taken.push(first.get_mut().take(lots));
            if first.get().lots == Lots::ZERO {
                first.remove();
            }
        }
    }

    /// Has all later takers pass over the book's own order at a front.
    #[cold]
    pub fn pass(&mut self, order: &Resting) {
        let ladder = Key::of(order).ladder();
        self.trails.by_side[ladder]
            .stops
            .pop_front_if(|it| it.id == order.id)
            .expect("it is at the front");
        self.sides[ladder].has_passed = true;
    }

    /// Whether any order that an incoming one could meet has been passed.
    pub fn has_passed(&self, market: MarketId, incoming: Side) -> bool {
        self.sides[Key::worst(market, incoming.opposite()).ladder()].has_passed
    }

    /// Lets a taker rest. Its id must be above all others.
    pub fn rest(&mut self, slot: Slot, order: &Resting) {
        let stop = Stop::new(slot, order);
        self.sides[stop.key.ladder()].rested.insert((stop.key, stop.id), stop);
        self.rested.push(stop);
    }

    /// How often lots have been taken, and how many orders have come to rest.
    #[inline(always)]
    pub fn changes(&self) -> [u32; 2] {
        [self.taken.len(), self.rested.len()].map(|it| it as u32)
    }
}

impl BookGroup {
    /// Makes a sketch's first so many [changes](Sketch::changes). The orders that rest must have their final ids
    /// in their slots. Their owners see to all orders' sizes.
    pub fn follow(&mut self, sketch: &Sketch, [taken, rested]: [u32; 2]) {
        for group in sketch.rested[..rested as usize].chunks(HINT_DISTANCE / 2) {
            for stop in group {
                self.expect_key(stop.key);
                self.nodes.expect_in_queue(stop.slot);
            }
            group.iter().for_each(|it| _ = self.expect_level(it.key));
            group.iter().for_each(|it| self.expect_in_level(self.expect_level(it.key)));
            group.iter().for_each(|it| self.file(it.slot, it.key, it.lots, None));
        }
        self.take_out(&sketch.taken[..taken as usize]);
    }
}
