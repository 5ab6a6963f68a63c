//! Whose trigger comes next. Markets take turns, and within a market accounts do. A customer who has had its part of
//! the work waits behind all the others.

use crate::export::Versioned;
use crate::limits::CUSTOMER_WORK;
use crate::state::{ALL_MARKETS, Firing, Phase};
use crate::{Engine, Output};
use kestrel_book::Slot;
use kestrel_types::*;
use std::collections::{BTreeSet, VecDeque};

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
            self.forget_firing_work();
            next = self.fire_from(first, false, out);
        }
        if is_shared && self.block.work.is_spent(Phase::Triggers) {
            self.carry_firing_work();
        }
        self.venue.turns.triggers = next.unwrap_or_default();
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

    fn carried_firing_work(&self, customer: AccountId) -> u32 {
        self.firing_work.get(&(customer, ALL_MARKETS)).map_or(0, |it| it.0)
    }

    fn carry_firing_work(&mut self) {
        for (customer, used) in self.block.work.take_customers(Phase::Triggers) {
            let all = self.carried_firing_work(customer).saturating_add(used);
            self.firing_work.set((customer, ALL_MARKETS), Versioned::stored(all));
        }
    }

    fn forget_firing_work(&mut self) {
        self.block.work.take_customers(Phase::Triggers);
        while let Some(&key) = self.firing_work.keys().next() {
            self.firing_work.set(key, None);
        }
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
            if next.is_none() || !self.rules.shares_work_among_customers() {
                break;
            }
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
                    if !self.passes_over(customer, round) && pass.served.insert(account) {
                        return Some((slot, customer));
                    }
                }
                None if pass.served.is_empty() => return None,
                None => (pass.from, pass.served) = (pass.start, BTreeSet::new()),
            }
        }
    }

    fn passes_over(
        &mut self,
        customer: AccountId,
        Round { tally, is_rationed, .. }: Round,
    ) -> bool {
        let carried = if tally == Phase::Triggers { self.carried_firing_work(customer) } else { 0 };
        let used = carried.saturating_add(self.block.work.used_by(tally, customer));
        is_rationed && used >= CUSTOMER_WORK && self.block.work.take(Phase::Passing)
    }
}
