//! Whose trigger comes next. Markets take turns, and within a market accounts do. A customer who has had its part of
//! the work waits behind all the others.

use crate::state::{Firing, Phase};
use crate::{Engine, Output};
use kestrel_book::Slot;
use kestrel_types::*;
use std::collections::{BTreeSet, VecDeque};

/// An unfinished order's, among all those.
type Place = (MarketId, OrderId);

/// A walk through one market's firing order, in which each account fires once.
struct Pass {
    market: MarketId,
    mark: Ticks,
    start: Firing,
    from: Firing,
    served: BTreeSet<AccountId>,
}

impl Pass {
    fn new(market: MarketId, mark: Ticks, start: Firing) -> Self {
        Self { market, mark, start, from: start, served: BTreeSet::new() }
    }
}

/// The terms of some turns.
#[derive(Clone, Copy)]
struct Round {
    budget: Phase,
    /// Under which a customer's work is added up.
    tally: Phase,
    /// Whether it passes over the customers who have had their part.
    is_rationed: bool,
}

impl Engine {
    pub(super) fn fire_triggers(&mut self, out: &mut Output) {
        self.finish_triggers(out);
        let first = std::mem::take(&mut self.venue.turns.triggers);
        let is_shared = self.rules.shares_work_among_customers();
        let mut next = self.fire_from(first, is_shared, out);
        if is_shared && !self.block.work.is_spent(Phase::Triggers) {
            self.forget_rations(Phase::Triggers);
            next = self.fire_from(first, false, out);
        }
        if is_shared && self.block.work.is_spent(Phase::Triggers) {
            self.carry_rations(Phase::Triggers);
        }
        self.venue.turns.triggers = next.unwrap_or_default();
    }

    /// They have a budget of their own, as doubt can hold up any number of them for days.
    fn finish_triggers(&mut self, out: &mut Output) {
        let (mut skipped, mut passed) = (None, Vec::new());
        let is_spent = |this: &Self| {
            [Phase::Unfinished, Phase::Retries].into_iter().any(|it| this.block.work.is_spent(it))
        };
        let stopped = self.finish_rationed(&mut skipped, &mut passed, out).or_else(|| {
            if !is_spent(self) {
                self.forget_rations(Phase::Unfinished);
            }
            passed.into_iter().find(|&place| {
                let live = self.waiting.first_unfinished(place).filter(|it| it.0 == place);
                live.is_some_and(|order| !self.finish(order, &mut skipped, out))
            })
        });
        if self.rules.shares_work_among_customers() && is_spent(self) {
            self.carry_rations(Phase::Unfinished);
        }
        self.venue.turns.unfinished = stopped.or(skipped).unwrap_or_default();
    }

    /// Goes round them once, and lists those that it has `passed`. Gives the one at which the work ran out.
    fn finish_rationed(
        &mut self,
        skipped: &mut Option<Place>,
        passed: &mut Vec<Place>,
        out: &mut Output,
    ) -> Option<Place> {
        let first = self.venue.turns.unfinished;
        for (mut from, to) in [(first, None), (Default::default(), Some(first))] {
            while let Some((place @ (market, id), slot)) = self.waiting.first_unfinished(from)
                && to.is_none_or(|to| place < to)
            {
                from = (market, OrderId(id.0 + 1));
                let customer = self.controls.customer_of(self.books.owner(slot));
                if self.rules.shares_work_among_customers()
                    && self.passes_over(customer, Phase::Unfinished)
                {
                    passed.push(place);
                } else if !self.finish((place, slot), skipped, out) {
                    return Some(place);
                }
            }
        }
        None
    }

    /// Lets one go on, or says that no work is left. It notes the first fill-or-kill order that it has `skipped`.
    fn finish(
        &mut self,
        (place, slot): (Place, Slot),
        skipped: &mut Option<Place>,
        out: &mut Output,
    ) -> bool {
        let used = |this: &Self| {
            this.block.work.used(Phase::Unfinished) + this.block.work.used(Phase::Retries)
        };
        let (order, before) = (self.books.get(slot), used(self));
        if !self.block.work.take(Phase::Unfinished) {
            return false;
        }
        if self.live_mark(order.market).is_some() {
            let is_retry = order.flags.tif() == TimeInForce::FillOrKill;
            if is_retry && self.block.work.is_spent(Phase::Retries) {
                skipped.get_or_insert(place);
            } else {
                self.fire(slot, out);
            }
        }
        let (customer, units) = (self.controls.customer_of(order.account), used(self) - before);
        self.block.work.ascribe(Phase::Unfinished, customer, units);
        true
    }

    /// Gives the market at which the work ran out.
    fn fire_from(
        &mut self,
        first: MarketId,
        is_rationed: bool,
        out: &mut Output,
    ) -> Option<MarketId> {
        let pass = |market| Some(Pass::new(market, self.live_mark(market)?, Firing::START));
        let mut passes: VecDeque<Pass> = self.market_ids().filter_map(pass).collect();
        passes.rotate_left(passes.partition_point(|pass| pass.market < first));
        let round = Round { budget: Phase::Triggers, tally: Phase::Triggers, is_rationed };
        self.in_turns(passes, round, |this, slot| this.reach(slot, out))
    }

    /// Lets the orders that these markets' marks reach fire at a close, whatever the mark is by then.
    /// Firing them at once would let a taker pass for a stop, and beat the cancels of its block.
    pub(super) fn make_triggers_due(&mut self, markets: impl Iterator<Item = MarketId>) {
        if !self.rules.heeds_every_mark() {
            return;
        }
        let markets = Vec::from_iter(markets.filter(|&id| self.mark_can_liquidate(id)));
        for (budget, is_rationed) in [(Phase::Due, false), (Phase::SpareDue, true)] {
            let pass = |&id: &MarketId| Pass::new(id, self.market_row(id).mark, Firing::NOT_DUE);
            let round = Round { budget, tally: Phase::Due, is_rationed };
            let next = self.in_turns(markets.iter().map(pass).collect(), round, |this, slot| {
                match this.must_sleep(&this.books.get(slot)) {
                    true => this.put_to_sleep(slot),
                    false => this.make_due(slot),
                }
            });
            let is_done = next.is_none() && !is_rationed;
            if is_done || !self.rules.shares_work_among_customers() {
                return;
            }
        }
        if self.rules.drops_no_stops() {
            markets.into_iter().for_each(|market| self.note_missed_mark(market));
        }
    }

    /// `deal` must take each order out of its pass. Gives the market at which the work ran out.
    fn in_turns(
        &mut self,
        mut passes: VecDeque<Pass>,
        round: Round,
        mut deal: impl FnMut(&mut Self, Slot),
    ) -> Option<MarketId> {
        while let Some(mut pass) = passes.pop_front() {
            let Some((slot, customer)) = self.next_reached(&mut pass, round) else { continue };
            let before = self.block.work.used(round.budget);
            if !self.block.work.take(round.budget) {
                return Some(pass.market);
            }
            deal(self, slot);
            let work = &mut self.block.work;
            work.ascribe(round.tally, customer, work.used(round.budget) - before);
            passes.push_back(pass);
        }
        None
    }

    /// At the end of a pass it begins the next. It also gives the order's customer.
    fn next_reached(&mut self, pass: &mut Pass, round: Round) -> Option<(Slot, AccountId)> {
        loop {
            match self.waiting.first(pass.market, pass.from, Some(pass.mark)) {
                Some((place, slot)) => {
                    pass.from = place.next();
                    let account = self.books.get(slot).account;
                    let customer = self.controls.customer_of(account);
                    let is_passed = round.is_rationed && self.passes_over(customer, round.tally);
                    if !is_passed && pass.served.insert(account) {
                        return Some((slot, customer));
                    }
                }
                None if pass.served.is_empty() => return None,
                None => (pass.from, pass.served) = (pass.start, BTreeSet::new()),
            }
        }
    }
}
