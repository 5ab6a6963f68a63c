//! The orders that wait for a trigger, in firing order.
//!
//! A market lists only each stake's first in either direction. So giving every account a turn never
//! means passing over one account's many.

use super::Engine;
use kestrel_book::{Resting, Slot};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Which way the mark must go to fire an order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Direction {
    Up,
    Down,
}

impl Direction {
    /// Orders prices so that those which the mark reaches first are lowest.
    fn rank(self, price: Ticks) -> u32 {
        if self == Self::Up { price.0 } else { !price.0 }
    }
}

/// What the mark means to an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// It fires whatever the mark, as an earlier one has reached it.
    Due,
    Waiting,
    /// No mark fires it, as its bracket has nothing to close.
    Asleep,
}

impl Stage {
    /// Those that have records, in the order of their keys.
    pub const STORED: [Self; 2] = [Self::Asleep, Self::Due];
}

/// One of the six parts of a market's firing order.
type Queue = (Stage, Direction);

/// A place in a market's firing order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Firing(Queue, u32, OrderId);

/// What finds an order, and tells it from a later one with its client id.
pub type OrderName = (OrderId, AccountId, ClientOrderId);

fn name_of(order: &Resting) -> OrderName {
    (order.id, order.account, order.client_id)
}

impl Firing {
    pub const START: Self = Self::first((Stage::Due, Direction::Up));
    /// Where the orders begin that are not due.
    pub const NOT_DUE: Self = Self::first((Stage::Waiting, Direction::Up));

    /// A trigger that has fired, and whose order goes on whatever the mark. No level can be 0.
    pub fn unfinished(trigger: Trigger) -> Trigger {
        match trigger {
            Trigger::Stop(_) => Trigger::Stop(Ticks(0)),
            Trigger::TakeProfit(_) => Trigger::TakeProfit(Ticks(0)),
        }
    }

    pub fn is_unfinished(trigger: Trigger) -> bool {
        trigger == Self::unfinished(trigger)
    }

    fn of(order: &Resting, trigger: Trigger, stage: Stage) -> Self {
        let (direction, level) = match (trigger, order.side) {
            (Trigger::Stop(at), Side::Buy) | (Trigger::TakeProfit(at), Side::Sell) => {
                (Direction::Up, at)
            }
            (Trigger::Stop(at) | Trigger::TakeProfit(at), _) => (Direction::Down, at),
        };
        Self((stage, direction), direction.rank(level), order.id)
    }

    const fn first(queue: Queue) -> Self {
        Self(queue, 0, OrderId(0))
    }

    /// The last place that a mark fires, or the last of all.
    fn last(queue @ (stage, direction): Queue, mark: Option<Ticks>) -> Self {
        let mark = mark.filter(|_| stage == Stage::Waiting);
        Self(queue, mark.map_or(u32::MAX, |mark| direction.rank(mark)), OrderId(u64::MAX))
    }

    pub fn order_id(self) -> OrderId {
        self.2
    }

    /// Whether its order waits for a level that a mark has reached by going this low and this high.
    pub fn waits_within(self, [low, high]: [Ticks; 2]) -> bool {
        let Self((stage, direction), level, _) = self;
        let furthest = if direction == Direction::Up { high } else { low };
        stage == Stage::Waiting && level <= direction.rank(furthest)
    }

    pub fn next(self) -> Self {
        Self(self.0, self.1, OrderId(self.2.0 + 1))
    }
}

#[derive(Default)]
pub struct Triggers {
    by_stake: BTreeMap<(MarketId, AccountId, Firing), Slot>,
    firsts: BTreeMap<(MarketId, Firing), Slot>,
    /// These are in neither of the others.
    unfinished: BTreeMap<(MarketId, OrderId), Slot>,
    /// The only part that is in records of its own. An order's node has no bit to spare for it.
    stages: BTreeSet<(Stage, OrderName)>,
}

impl Triggers {
    pub fn entries(&self) -> usize {
        self.by_stake.len() + self.firsts.len() + self.unfinished.len() + self.stages.len()
    }

    pub fn at_stage(&self, stage: Stage) -> impl Iterator<Item = OrderName> {
        self.stages.iter().filter(move |it| it.0 == stage).map(|it| it.1)
    }

    fn place_of(&self, order: &Resting, trigger: Trigger) -> Firing {
        let is_at = |stage: &Stage| self.stages.contains(&(*stage, name_of(order)));
        Firing::of(order, trigger, Stage::STORED.into_iter().find(is_at).unwrap_or(Stage::Waiting))
    }

    /// The first in a queue of the stake that has this order.
    fn first_of(&self, order: &Resting, queue: Queue) -> Option<(Firing, Slot)> {
        let key = |place| (order.market, order.account, place);
        let all = key(Firing::first(queue))..=key(Firing::last(queue, None));
        self.by_stake.range(all).next().map(|(key, &slot)| (key.2, slot))
    }

    /// A market's orders that are not unfinished, by account and then in firing order, from a place on.
    pub fn by_account(
        &self,
        market: MarketId,
        (account, place): (AccountId, Firing),
    ) -> impl Iterator<Item = ((AccountId, Firing), Slot)> {
        let own = self.by_stake.range((market, account, place)..);
        own.take_while(move |it| it.0.0 == market).map(|(key, &slot)| ((key.1, key.2), slot))
    }

    pub fn insert(&mut self, order: &Resting, trigger: Trigger, slot: Slot) {
        if Firing::is_unfinished(trigger) {
            self.unfinished.insert((order.market, order.id), slot);
            return;
        }
        let place = self.place_of(order, trigger);
        let first = self.first_of(order, place.0).map(|it| it.0);
        self.by_stake.insert((order.market, order.account, place), slot);
        if first.is_none_or(|first| place < first) {
            first.inspect(|&first| _ = self.firsts.remove(&(order.market, first)));
            self.firsts.insert((order.market, place), slot);
        }
    }

    pub fn remove(&mut self, order: &Resting, trigger: Trigger) {
        if Firing::is_unfinished(trigger) {
            self.unfinished.remove(&(order.market, order.id));
            return;
        }
        let place = self.place_of(order, trigger);
        self.by_stake.remove(&(order.market, order.account, place));
        if self.firsts.remove(&(order.market, place)).is_some()
            && let Some((next, slot)) = self.first_of(order, place.0)
        {
            self.firsts.insert((order.market, next), slot);
        }
    }

    pub fn first_unfinished(
        &self,
        from: (MarketId, OrderId),
    ) -> Option<((MarketId, OrderId), Slot)> {
        self.unfinished.range(from..).next().map(|(&place, &slot)| (place, slot))
    }

    /// From a place on, the first order that leads its stake's: of those that are due or that `mark` fires, or of all.
    pub fn first(
        &self,
        market: MarketId,
        from: Firing,
        mark: Option<Ticks>,
    ) -> Option<(Firing, Slot)> {
        let asleep = mark.is_none().then_some(Stage::Asleep);
        let stages = [Stage::Due, Stage::Waiting].into_iter().chain(asleep);
        stages.flat_map(|it| [(it, Direction::Up), (it, Direction::Down)]).find_map(|queue| {
            let (from, to) = (from.max(Firing::first(queue)), Firing::last(queue, mark));
            let mut due = (from <= to).then(|| self.firsts.range((market, from)..=(market, to)))?;
            due.next().map(|(key, &slot)| (key.1, slot))
        })
    }
}

impl Engine {
    pub(crate) fn make_due(&mut self, slot: Slot) {
        self.set_stage((Stage::Due, name_of(&self.books.get(slot))), true);
    }

    pub(crate) fn put_to_sleep(&mut self, slot: Slot) {
        let name = name_of(&self.books.get(slot));
        self.set_stage((Stage::Due, name), false);
        self.set_stage((Stage::Asleep, name), true);
    }

    pub(crate) fn is_asleep(&self, order: &Resting) -> bool {
        self.waiting.stages.contains(&(Stage::Asleep, name_of(order)))
    }

    pub(crate) fn wake(&mut self, slot: Slot) {
        self.set_stage((Stage::Asleep, name_of(&self.books.get(slot))), false);
    }

    /// Call it when a waiting order has been removed.
    #[inline(never)]
    pub(crate) fn forget_stage(&mut self, order: &Resting) {
        Stage::STORED.into_iter().for_each(|it| self.set_stage((it, name_of(order)), false));
    }

    pub(crate) fn set_stage(&mut self, key: (Stage, OrderName), is_at: bool) {
        if self.waiting.stages.contains(&key) != is_at {
            self.journal.stages.push((key, is_at));
            self.put_stage(key, is_at);
        }
    }

    /// The order need not be live, since its record comes after this one.
    pub(super) fn put_stage(&mut self, key: (Stage, OrderName), is_at: bool) {
        let (id, account, client_id) = key.1;
        let slot = self.find_named(account, client_id).filter(|&it| self.books.get(it).id == id);
        let filed = slot.and_then(|it| Some((self.books.get(it), self.extras_of(it).trigger?, it)));
        filed.inspect(|(order, trigger, _)| self.waiting.remove(order, *trigger));
        _ = if is_at { self.waiting.stages.insert(key) } else { self.waiting.stages.remove(&key) };
        filed.inspect(|(order, trigger, slot)| self.waiting.insert(order, *trigger, *slot));
    }
}
