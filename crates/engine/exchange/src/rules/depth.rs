//! The depth that a funding sample looks for, and the orders that are none.
//!
//! No number of orders hides the depth behind them for long. Reduce-only orders and those of a
//! discredited stake are passed at no cost. Any others can use up one sample's looks, and that
//! discredits a stake.

use crate::limits::*;
use crate::math;
use crate::state::{Market, Phase, StakeKey, VenueTable, counted_lots};
use crate::{Engine, Output};
use foldhash::HashMap;
use kestrel_book::{Flags, HINT_DISTANCE, Resting, Search, Slot};
use kestrel_types::*;
use std::collections::BTreeMap;

/// A sample passes this many orders before it has the book remember them, which slows every order.
const PASSED_UNAIDED: u32 = 64;
/// How long the book remembers them after the last such sample.
const REMEMBERED: Millis = Millis(60_000);

/// About what it costs to measure a side that is through the mark, and to find its shown price.
const OPERATIONS_A_SAMPLE: usize = 16;
const OPERATIONS_A_PRICE: usize = 4;

impl Engine {
    /// The price at which one side has its depth if that is through the mark, or else the mark.
    /// None if that depends on orders that wait for a jump: until that ends, nobody knows the depth.
    pub(super) fn depth_price(
        &mut self,
        id: MarketId,
        side: Side,
        out: &mut Output,
    ) -> Option<Ticks> {
        let found = self.summing_families_once(|this| this.find_depth(id, side, out))?;
        Some(self.as_shown(id, side, found))
    }

    /// The same for some sides, all at once, where their makers' bounds show it. That changes nothing.
    pub(super) fn depths_by_bounds(&mut self, sides: &[(MarketId, Side)]) -> Vec<Option<Ticks>> {
        let takers = Vec::from_iter(sides.iter().map(|&(id, side)| {
            let lots = Lots(self.lots_for_depth(id).try_into().unwrap_or(u64::MAX));
            ((id, side.opposite()), self.market_row(id).through_mark(side, 1), lots)
        }));
        Self::survey(&mut self.books, &self.workers, takers.into_iter(), Phase::Samples);
        let workers = self.workers.for_operations(sides.len() * OPERATIONS_A_SAMPLE);
        let found = workers.map(sides, |&(id, side)| self.depth_by_bounds(id, side));
        self.books.leave_trails();
        found
    }

    fn depth_by_bounds(&self, id: MarketId, side: Side) -> Option<Ticks> {
        self.books.expect_whole_trail((id, side.opposite()), FUNDING_ORDERS / 4, |it| {
            self.shard(it).expect_bounds(it)
        });
        let (market, newest) = (self.market_row(id), self.newest_exposed(id));
        let (mut wanted, mut added) =
            (self.lots_for_depth(id), HashMap::<AccountId, Lots>::default());
        let (mut looks, mut passed) = (0..FUNDING_ORDERS - 1, 0..PASSED_UNAIDED);
        let mut rooms = HashMap::<AccountId, bool>::default();
        let mut family_has_room = |account| {
            let room = rooms.entry(self.controls.head_of(account));
            *room.or_insert_with(|| self.family_surely_has_room((account, id), Lots::ZERO))
        };
        for order in
            self.books.orders(id, side).take_while(|it| is_through(side, it.price, market.mark))
        {
            let is_discredited = self
                .discredited
                .get(&(order.account, id))
                .is_some_and(|it| self.program_time() < *it);
            if order.flags.reduce_only() || is_discredited || self.doom_of(&order).is_some() {
                passed.next()?;
            } else if order.id <= newest {
                looks.next()?;
                let (all, lots) =
                    (added.entry(order.account).or_default(), wanted.min(order.lots.0.into()));
                let before = std::mem::replace(all, *all + Lots(lots as u64));
                // A trail's copy of an order has no client id.
                let may_be_exit =
                    self.shards[&order].brackets_of((order.account, id)).next().is_some();
                if may_be_exit
                    || self.would_pull_after(&order, before)
                    || !self.is_surely_fit(&order, *all)
                    || self.controls.has_family(order.account) && !family_has_room(order.account)
                {
                    return None;
                }
                wanted -= lots;
                if wanted == 0 {
                    return Some(self.as_shown(id, side, order.price));
                }
            }
        }
        Some(market.mark)
    }

    /// The sides that have an order through the mark, by market.
    pub(super) fn sides_through_marks(&self) -> impl Iterator<Item = (MarketId, Side)> {
        let sides = self.market_ids().flat_map(|id| [(id, Side::Buy), (id, Side::Sell)]);
        sides.filter(|&(id, side)| {
            self.books
                .best(id, side)
                .is_some_and(|best| is_through(side, best, self.market_row(id).mark))
        })
    }

    /// The newest order that takers have been able to meet.
    fn newest_exposed(&self, id: MarketId) -> OrderId {
        let risk = &self.market_row(id).risk;
        let newest = if self.rules.funds_by_the_hour() {
            self.block.before_turns
        } else {
            Some(risk.exposed)
        };
        newest.filter(|_| risk.holds_takers).unwrap_or(OrderId(u64::MAX))
    }

    /// A quote that is gone by the next close beats all takers who saw it.
    fn as_shown(&self, id: MarketId, side: Side, found: Ticks) -> Ticks {
        let Market { mark, ref risk, ref last_close, .. } = *self.market_row(id);
        if !(risk.holds_takers && self.rules.funds_by_the_hour()) {
            return found;
        }
        let shown = last_close.shown[side as usize].filter(|&it| is_through(side, it, mark));
        math::less_eager(side, found, shown.unwrap_or(mark))
    }

    /// At the mark, so that a wild price does not make one lot look deep.
    fn lots_for_depth(&self, id: MarketId) -> i128 {
        let market = self.market_row(id);
        math::ceil(self.guards.funding_depth.0, market.lot_value(market.mark) as i64)
    }

    /// Notes what takers are about to see of the books. Call it at the end of a close.
    pub(super) fn note_shown_depth(&mut self) {
        let (last_order, is_by_price) = (self.last_order(), self.rules.funds_by_the_hour());
        for market in self.markets.iter_mut() {
            if is_by_price {
                market.last_close.shown = [None; 2];
            } else if market.risk.holds_takers {
                market.risk.exposed = last_order;
            }
        }
        let is_noted = |id| is_by_price && self.market_row(id).risk.holds_takers;
        let sides = Vec::from_iter(self.sides_through_marks().filter(|it| is_noted(it.0)));
        let workers = self.workers.for_operations(sides.len() * OPERATIONS_A_PRICE);
        for (price, (id, side)) in
            workers.map(&sides, |&(id, side)| self.shown_price(id, side)).into_iter().zip(sides)
        {
            self.market_mut(id).last_close.shown[side as usize] = price;
        }
    }

    fn shown_price(&self, id: MarketId, side: Side) -> Option<Ticks> {
        self.books.expect_levels(id, side, HINT_DISTANCE / 2);
        let mark = self.market_row(id).mark;
        let levels = self.books.walk(id, side).take_while(|it| is_through(side, it.price, mark));
        let mut counted = self.with_depth(id, levels).zip(1..);
        counted.find(|&((_, is_deep), count)| is_deep || count == FUNDING_ORDERS).map(|it| it.0.0)
    }

    /// Each level's price, and whether the levels so far add up to the depth for funding.
    pub(crate) fn with_depth(
        &self,
        id: MarketId,
        levels: impl Iterator<Item = Level>,
    ) -> impl Iterator<Item = (Ticks, bool)> {
        let (market, mut wanted) = (self.market_row(id), self.guards.funding_depth);
        levels.map(move |level| {
            wanted -= Atoms(i128::from(level.lots.0) * i128::from(market.lot_value(market.mark)));
            (level.price, wanted <= Atoms::ZERO)
        })
    }

    /// As [`Self::depth_price`], whatever takers were shown.
    fn find_depth(&mut self, id: MarketId, side: Side, out: &mut Output) -> Option<Ticks> {
        let mark = self.market_row(id).mark;
        let Some(limit) = mark.0.checked_add_signed(math::sign(side) as i32).map(Ticks) else {
            return Some(mark);
        };
        let mut wanted = self.lots_for_depth(id);
        // Were each look to add this much, there would be enough.
        let least = math::ceil(wanted, FUNDING_ORDERS as i64);
        let (mut last, mut added) = (None, BTreeMap::<AccountId, Lots>::new());
        let newest = self.newest_exposed(id);
        let (mut looks, mut passed, mut wasted) = (0, 0, BTreeMap::<AccountId, u32>::new());
        // The lots of the orders that wait, and where the depth would be if those counted.
        let (mut waiting, mut with_waiting) = (0, None);
        let unless_moved =
            |price, other: Option<Ticks>| other.is_none_or(|it| it == price).then_some(price);
        while looks < FUNDING_ORDERS {
            let Some(slot) = self.next_to_sample((id, side), limit, last, &mut passed) else {
                return unless_moved(mark, with_waiting);
            };
            let (order, previous) = (self.books.get(slot), last.replace(slot));
            let before = added.get(&order.account).copied().unwrap_or_default();
            // A bracket may stop its exit from filling just as protection may.
            let is_pulled = self.would_pull_after(&order, before) || self.is_exit(&order);
            if order.id > newest || is_pulled && self.block.work.take(Phase::Samples) {
                continue;
            }
            looks += 1;
            // The same money must not back each of many orders.
            let lots = wanted.min(counted_lots(&order).into());
            let all = before + Lots(lots as u64);
            let (maker, deal) = self.offer(slot, &order, all);
            let fit = (!is_pulled).then(|| self.check_fit(&order, &maker, &deal));
            if fit != Some(Ok(())) || lots < least {
                *wasted.entry(order.account).or_default() += 1;
            }
            match fit {
                None => {}
                Some(Ok(())) if wanted == lots => return unless_moved(order.price, with_waiting),
                Some(Ok(())) => {
                    wanted -= lots;
                    added.insert(order.account, all);
                }
                Some(Err(RemoveReason::MarginShort))
                    if self.waits_for_jump(&maker, &deal, -(all.0 as i64)) =>
                {
                    if !self.rules.samples_past_waiting_orders() {
                        return None;
                    }
                    waiting += lots;
                }
                // A price that is soon corrected must take no order from the book.
                Some(Err(RemoveReason::MarginShort))
                    if self.why_unaffordable(&maker, &deal, -(all.0 as i64))
                        == RemoveReason::StalePrice => {}
                Some(Err(reason)) => {
                    self.remove_unfit(slot, (&maker, &deal), reason, out);
                    last = previous;
                }
            }
            if waiting >= wanted {
                with_waiting.get_or_insert(order.price);
            }
        }
        // A price that is soon corrected must discredit nobody.
        if waiting > 0 {
            return None;
        }
        if let Some((worst, _)) = wasted.into_iter().max_by_key(|it| it.1) {
            self.discredit_stake((worst, id));
        }
        Some(mark)
    }

    /// The next order of a side that is neither doomed, reduce-only nor discredited. A reduce-only
    /// order needs no margin, and can be far larger than what it can trade.
    fn next_to_sample(
        &mut self,
        (market, side): (MarketId, Side),
        limit: Ticks,
        mut after: Option<Slot>,
        passed: &mut u32,
    ) -> Option<Slot> {
        let now = self.program_time();
        let discredit = |it: &VenueTable<Millis>, account| {
            it.get(&(account, market)).copied().filter(|until| now < *until)
        };
        while *passed < PASSED_UNAIDED {
            let slot = self.next_alive(market, side.opposite(), limit, after)?;
            let Resting { account, flags, .. } = self.books.get(slot);
            if !flags.reduce_only() && discredit(&self.discredited, account).is_none() {
                return Some(slot);
            }
            (after, *passed) = (Some(slot), *passed + 1);
        }
        self.sampled.remembered_until = Some(now + REMEMBERED);
        let is_dead = |account, id, flags: Flags| {
            let (key, until) = ((account, market), discredit(&self.discredited, account));
            self.sampled.discredits.extend(until.map(|it| (it, key)));
            flags.reduce_only()
                || until.is_some()
                || self.shards[key]
                    .dooms
                    .get(&key)
                    .is_some_and(|it| it.reason_for(side, flags, id).is_some())
        };
        self.books.facing_alive(Search::Samples, (market, side.opposite()), limit, after, is_dead)
    }

    /// Keeps what the book remembers for samples true. It changes no result.
    pub(super) fn end_discredits(&mut self) {
        let now = self.program_time();
        if self.sampled.remembered_until.take_if(|until| *until <= now).is_some() {
            self.sampled.discredits.clear();
            self.books.forget_passed(Search::Samples);
        }
        while let Some(&(until, (account, market))) = self.sampled.discredits.first()
            && until <= now
        {
            self.sampled.discredits.pop_first();
            let mut next =
                self.find_stake(account, market).and_then(|it| self.orders_of(it).first());
            while let Some(slot) = next {
                if !self.books.get(slot).flags.waiting() {
                    self.books.revive(slot);
                }
                next = self.books.next_in_group(slot);
            }
        }
    }

    /// A taker has found an order's owner short of money. If that is through the mark, the owner may
    /// have arranged to have it at every sample and for no taker.
    #[cold]
    pub(super) fn discredit(&mut self, order: &Resting) {
        let mark = self.market_row(order.market).mark;
        if is_through(order.side, order.price, mark) {
            self.discredit_stake((order.account, order.market));
        }
    }

    fn discredit_stake(&mut self, key: StakeKey) {
        self.discredited.set(key, Some(self.program_time() + DISCREDIT));
    }
}

/// Whether an order of this side pays more than the mark at a price.
fn is_through(side: Side, price: Ticks, mark: Ticks) -> bool {
    math::less_eager(side, price, mark) != price
}
