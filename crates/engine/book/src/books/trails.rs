//! Copies of the fronts of books, through which many takers can run without touching a level or an order.
//!
//! A side's *trail* lists its best orders in matching order, as a [survey](super::survey) found them. A taker takes
//! lots off the trail, and the book *catches up* later, on its group's own thread. Until then the book still shows
//! those lots, and the slots of the orders that have filled must not be used again. Every other change to the
//! book goes into the trail at once.

use super::survey::{ORDERS_SPARE, Wanted};
use super::{BookGroup, Books};
use crate::HINT_DISTANCE;
use crate::levels::{Key, LevelId};
use crate::nodes::QUEUE;
use crate::order::{Flags, Resting, Slot};
use kestrel_types::*;
use std::collections::VecDeque;

/// How many owners are on their way before a taker meets their orders.
const LEAD: usize = 12;
/// What was loaded for a side is taken to stay in the cache for so many takers.
const WARM_TAKERS: u32 = 32;
/// A change that is further from the front than this ends the trail there, so that none takes long.
const EDITED_MAX: usize = 512;

/// An order on a trail.
#[derive(Clone, Copy, Default)]
pub(super) struct Stop {
    pub key: Key,
    pub id: OrderId,
    pub lots: Lots,
    /// Only a hint.
    pub level: LevelId,
    pub slot: Slot,
    pub account: AccountId,
    pub group: u32,
    pub flags: Flags,
}

impl Stop {
    #[inline(always)]
    pub fn new(slot: Slot, order: &Resting) -> Self {
        let Resting { id, lots, account, group, flags, .. } = *order;
        Self {
            key: Key::of(order),
            id,
            lots,
            level: LevelId::default(),
            slot,
            account,
            group,
            flags,
        }
    }

    #[inline(always)]
    pub fn order(&self) -> Resting {
        let (Self { id, lots, account, group, flags, .. }, (market, side, price)) =
            (*self, self.key.parts());
        let (origin, client_id, filled) = Default::default();
        Resting { id, origin, client_id, lots, filled, price, account, group, market, side, flags }
    }
}

/// A fill that its book does not show yet.
pub(super) struct Taken {
    key: Key,
    level: LevelId,
    slot: Slot,
    lots: Lots,
    left: Lots,
}

impl Stop {
    /// Takes some of its lots.
    #[inline(always)]
    pub fn take(&mut self, lots: Lots) -> Taken {
        self.lots -= lots;
        Taken { key: self.key, level: self.level, slot: self.slot, lots, left: self.lots }
    }
}

/// The front of one side.
#[derive(Default)]
pub(super) struct Trail {
    pub stops: VecDeque<Stop>,
    /// No order that it lacks comes before this place, but those that have been passed.
    pub unlisted: (Key, OrderId),
    has_passed: bool,
    taken: Vec<Taken>,
    /// How many of the stops' owners have been loaded.
    loaded: usize,
    /// The number of its last taker.
    last_taker: u32,
    /// Roughly the logarithm of its orders' mean size.
    pub mean_log: u32,
    pub wanted: Option<Wanted>,
}

impl Trail {
    pub fn clear(&mut self) {
        debug_assert!(self.taken.is_empty());
        self.stops.clear();
        self.stops.shrink_to(EDITED_MAX);
        self.taken.shrink_to(EDITED_MAX);
        (self.unlisted, self.has_passed, self.loaded) = Default::default();
    }

    pub fn end_at(&mut self, place: (Key, OrderId)) {
        self.unlisted = self.unlisted.min(place);
    }

    #[inline(always)]
    fn pop(&mut self) {
        self.stops.pop_front();
        self.loaded = self.loaded.saturating_sub(1);
    }

    /// How many of the next few orders so many lots are likely to reach.
    #[inline(always)]
    fn reach(&self, lots: Lots) -> usize {
        (lots.0 >> self.mean_log).saturating_add(ORDERS_SPARE).min(LEAD as u64) as usize
    }

    /// Names the owners of the next few orders, as far as so many lots are likely to reach.
    #[inline(always)]
    fn load(&mut self, lots: Lots, met: impl Fn(AccountId)) {
        let likely = self.reach(lots);
        while let Some(stop) = self.stops.get(self.loaded).filter(|_| self.loaded < likely) {
            crate::prefetch_line(std::ptr::from_ref(stop).wrapping_add(LEAD).cast());
            met(stop.account);
            self.loaded += 1;
        }
    }
}

/// Those of one group.
#[derive(Default)]
pub(super) struct Trails {
    pub by_side: Vec<Trail>,
    /// The sides that are wanted, and those that have been surveyed.
    pub wanted: Vec<usize>,
    pub surveyed: Vec<usize>,
}

/// What a trail knows of the order that a taker meets next.
pub enum Front {
    /// It lacks its client id, its first id and the sum of its fills.
    Order(Slot, Resting),
    /// None is within the limit.
    Empty,
    /// None is, but perhaps for some that have been [passed](Books::pass_front).
    OnlyPassed,
    /// Only the book can tell.
    Unknown,
}

impl Books {
    /// Ends the use of trails until the next survey. Every group must have caught up.
    pub fn leave_trails(&mut self) {
        self.has_trails = false;
    }

    #[inline(always)]
    fn trail(&self, side: Key) -> Option<&Trail> {
        self.has_trails.then(|| self.group(side).trails.by_side.get(side.ladder()))?
    }

    #[inline(always)]
    fn trail_mut(&mut self, side: Key) -> Option<&mut Trail> {
        self.has_trails.then(|| self.groups[side.group()].trails.by_side.get_mut(side.ladder()))?
    }

    /// The order that an incoming one meets next within its `limit`.
    #[inline(always)]
    pub fn front(&self, market: MarketId, incoming: Side, limit: Ticks) -> Front {
        let limit = Key::new(market, incoming.opposite(), limit);
        let Some(trail) = self.trail(limit) else { return Front::Unknown };
        match trail.stops.front() {
            Some(stop) if stop.key <= limit => Front::Order(stop.slot, stop.order()),
            None if trail.unlisted.0 <= limit => Front::Unknown,
            _ if trail.has_passed => Front::OnlyPassed,
            _ => Front::Empty,
        }
    }

    /// Has all later takers pass over the order at a front. It stays in its book.
    #[cold]
    pub fn pass_front(&mut self, order: &Resting) {
        let trail = self.trail_mut(Key::of(order)).expect("it has a front");
        trail.pop();
        trail.has_passed = true;
    }

    /// Takes some lots of the order at a front, for a taker that wants so many `more`. `met` is told the owners of
    /// some later orders.
    #[inline(always)]
    pub fn take_front(
        &mut self,
        order: &Resting,
        [lots, more]: [Lots; 2],
        met: impl Fn(AccountId),
    ) {
        let trail = self.trail_mut(Key::of(order)).expect("it has a front");
        let taken @ Taken { left, .. } = trail.stops[0].take(lots);
        trail.taken.push(taken);
        crate::prefetch_to_write(trail.taken.as_ptr_range().end.wrapping_add(4).cast());
        if left == Lots::ZERO {
            trail.pop();
            // A lone prefetch waits for its page to be looked up, and several wait together.
            if trail.loaded <= LEAD / 3 {
                trail.load(more, met);
            }
        }
    }

    /// Has the side that an incoming order meets show all that has been taken off its trail.
    #[inline(always)]
    pub fn catch_up(&mut self, market: MarketId, incoming: Side) {
        let side = Key::worst(market, incoming.opposite());
        if self.trail(side).is_some_and(|it| !it.taken.is_empty()) {
            self.catch_up_alone(side);
        }
    }

    /// The orders' owners may not have booked those fills either.
    #[inline(never)]
    fn catch_up_alone(&mut self, side: Key) {
        let group = &mut self.groups[side.group()];
        for taken in
            group.trails.by_side[side.ladder()].taken.iter().filter(|it| it.left > Lots::ZERO)
        {
            let node = self.nodes.node(taken.slot);
            node.set_lots(node.lots().min(taken.left));
        }
        self.caught_up += group.trails.by_side[side.ladder()].taken.len() as u64;
        group.catch_up_with(&[side.ladder()]);
    }

    /// How many fills have been taken off a trail, and then out of their book by the same thread.
    pub fn fills_caught_up(&self) -> u64 {
        self.caught_up
    }

    /// Keeps a trail true before an order joins its book in this slot, or else is left with so many lots.
    #[inline(always)]
    pub(super) fn edit_trail(&mut self, order: &Resting, joins: Option<Slot>, left: Lots) {
        if self.has_trails {
            self.edit_laid_trail(&{ *order }, joins, left);
        }
    }

    #[inline(never)]
    fn edit_laid_trail(&mut self, order: &Resting, joins: Option<Slot>, left: Lots) {
        if joins.is_none() {
            self.catch_up(order.market, order.side.opposite());
        }
        let place = (Key::of(order), order.id);
        let Some(trail) = self.trail_mut(place.0).filter(|it| place < it.unlisted) else { return };
        let at =
            trail.stops.iter().take(EDITED_MAX).take_while(|it| (it.key, it.id) < place).count();
        match (trail.stops.get_mut(at), joins) {
            (Some(&mut Stop { key, id, .. }), _) if at == EDITED_MAX => {
                trail.stops.truncate(at);
                trail.end_at(place.min((key, id)));
            }
            (_, Some(slot)) => trail.stops.insert(at, Stop::new(slot, order)),
            (Some(stop), None) if stop.id == order.id && left > Lots::ZERO => stop.lots = left,
            (Some(stop), None) if stop.id == order.id => _ = trail.stops.remove(at),
            // It has been passed.
            (_, None) => {}
        }
    }

    /// Starts to load so many orders from the start of a trail. `met` is told their owners.
    pub fn expect_whole_trail(
        &self,
        (market, incoming): (MarketId, Side),
        orders: usize,
        met: impl Fn(AccountId),
    ) {
        let side = Key::worst(market, incoming.opposite());
        for stop in self.trail(side).into_iter().flat_map(|it| &it.stops).take(orders) {
            self.expect_slot(stop.slot);
            self.group(side).expect_place(stop.key, stop.level, stop.slot);
            met(stop.account);
        }
    }

    /// The first step of loading what a taker will meet.
    #[inline(always)]
    pub fn expect_side(&self, (market, incoming): (MarketId, Side)) {
        self.trail(Key::worst(market, incoming.opposite())).inspect(|it| crate::claim(*it));
    }

    /// The second, for a taker of so many lots.
    #[inline(always)]
    pub fn expect_trail(&self, (market, incoming): (MarketId, Side), lots: Lots) {
        if let Some(trail) = self.trail(Key::worst(market, incoming.opposite())) {
            trail
                .stops
                .iter()
                .take(trail.reach(lots) + 1)
                .for_each(|stop| crate::prefetch_line(std::ptr::from_ref(stop).cast()));
            let end = trail.taken.as_ptr_range().end;
            [0, 2].into_iter().for_each(|at| crate::prefetch_to_write(end.wrapping_add(at).cast()));
        }
    }

    /// The third, for the taker with this number and so many lots. `met` is told the owners of the orders.
    #[inline(always)]
    pub fn begin_trail(
        &mut self,
        (market, incoming): (MarketId, Side),
        (taker, lots): (u32, Lots),
        met: impl Fn(AccountId),
    ) {
        let Some(trail) = self.trail_mut(Key::worst(market, incoming.opposite())) else { return };
        let is_warm =
            taker.wrapping_sub(std::mem::replace(&mut trail.last_taker, taker)) < WARM_TAKERS;
        if !is_warm {
            trail.loaded = 0;
        }
        // In a busy market, other takers come first.
        trail.load(if is_warm { Lots(u64::MAX) } else { lots }, met);
    }
}

impl BookGroup {
    /// Takes out of its books all that has been taken off their trails. The orders' owners see to their sizes.
    pub fn catch_up(&mut self) {
        let sides = std::mem::take(&mut self.trails.surveyed);
        self.catch_up_with(&sides);
        self.trails.surveyed = sides;
    }

    fn catch_up_with(&mut self, sides: &[usize]) {
        let mut all =
            Vec::with_capacity(sides.iter().map(|&it| self.trails.by_side[it].taken.len()).sum());
        sides.iter().for_each(|&side| all.append(&mut self.trails.by_side[side].taken));
        self.take_out(&all);
    }

    pub(super) fn take_out(&mut self, all: &[Taken]) {
        const BATCH: usize = HINT_DISTANCE / 2;
        for at in 0..all.len().div_ceil(BATCH) + 2 {
            let batch = |steps| all.chunks(BATCH).nth(at.wrapping_sub(steps)).unwrap_or_default();
            batch(0).iter().for_each(|it| self.expect_place(it.key, it.level, it.slot));
            for filled in batch(1).iter().filter(|it| it.left == Lots::ZERO) {
                self.nodes.expect_around(QUEUE, filled.slot);
                self.levels.ladders.expect_line(filled.key);
            }
            for &Taken { key, slot, lots, left, .. } in batch(2) {
                match left {
                    Lots::ZERO => _ = self.unfile(slot, key, lots),
                    _ => self.resize(key, lots + left, left),
                }
            }
        }
    }

    #[inline(always)]
    fn expect_place(&self, key: Key, level: LevelId, slot: Slot) {
        self.expect_key(key);
        self.levels.prefetch(level);
        self.nodes.expect_in_queue(slot);
    }
}
