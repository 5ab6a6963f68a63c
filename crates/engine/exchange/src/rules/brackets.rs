//! Exits that close only what their entry has opened. See `docs/traders/rules.md`.

use super::entry::Incoming;
use crate::limits::check;
use crate::state::{LiveBracket, StakeKey};
use crate::{Engine, Output};
use kestrel_book::{Resting, Slot};
use kestrel_types::*;
use smallvec::SmallVec;
use std::collections::BTreeSet;

impl Engine {
    pub(super) fn add_bracket(
        &mut self,
        account: AccountId,
        orders: Bracket,
        out: &mut Output,
    ) -> Result<(), Reject> {
        self.known_market(orders.market)?;
        let (key, mut shard) = ((account, orders.market), self.shard_mut(account));
        let others = || shard.brackets_of(key);
        let is_new = |id| {
            let all = others().flat_map(|it| it.orders.ids()).chain(orders.ids());
            all.filter(|it| *it == id).count() == 1 && shard.find_named(account, id).is_none()
        };
        check(orders.ids().all(is_new), Reject::DuplicateClientId)?;
        check(others().count() < BRACKETS_MAX, Reject::OpenOrderLimit)?;
        let new = LiveBracket { orders, open: Lots::ZERO, marks_missed_before: 0 };
        shard.change_brackets(key, |all| all.push(new));
        out.done(account);
        Ok(())
    }

    /// Whether it is the exit of a bracket that has nothing to close.
    pub(super) fn must_sleep(&self, order: &Resting) -> bool {
        self.shards[order].bracket_with_exit(order).is_some_and(|it| it.open == Lots::ZERO)
    }

    /// What its bracket has open, if an order is an exit. The sum is true once its account's fills are booked.
    #[inline(always)]
    pub(super) fn bound_on_exit(&self, key: StakeKey, id: ClientOrderId) -> Option<Lots> {
        let bracket = self.shards[key].bracket_with_exit_id(key, id)?;
        self.rules.bounds_exits().then_some(bracket.open)
    }

    /// Whether its position or its bracket may let it trade less than its size.
    #[inline(always)]
    pub(super) fn is_exit(&self, order: &Resting) -> bool {
        order.flags.reduce_only()
            || self.bound_on_exit((order.account, order.market), order.client_id).is_some()
    }

    /// The live entry of the bracket of which this order is an exit.
    pub(super) fn entry_of(&self, exit: &Resting) -> Option<Slot> {
        let shard = &self.shards[exit];
        shard.find_in((exit.account, exit.market), shard.bracket_with_exit(exit)?.orders.entry)
    }

    /// Ends the entry of an order that is about to fire, and cuts the order to what it is to close.
    pub(super) fn prepare_exit(&mut self, slot: Slot, out: &mut Output) {
        let exit @ Resting { account, .. } = self.books.get(slot);
        if let Some(entry) = self.entry_of(&exit) {
            self.evict(entry, RemoveReason::Bracket, out);
        }
        let closes_all = exit.lots == Lots::WHOLE_POSITION
            && exit.flags.reduce_only()
            && self.rules.has_brackets();
        let lots = match self.shards[account].bracket_with_exit(&exit) {
            Some(bracket) => bracket.open,
            None if closes_all => {
                self.position(crate::state::StakeId(exit.group)).closable(exit.side)
            }
            None => return,
        };
        if Lots::ZERO < lots && lots < exit.lots {
            self.resize_exit(slot, lots, out);
        }
    }

    /// Whether it is a stop for a whole position that is larger than any order.
    #[inline(always)]
    pub(super) fn closes_a_part(&self, incoming: &Incoming) -> bool {
        let Incoming { account, stake, order, fired, .. } = *incoming;
        fired.is_some()
            && order.lots == Lots::WHOLE_POSITION
            && order.reduce_only
            && self.rules.closes_in_parts()
            && self.position(stake).closable(order.side) > order.lots
            && (self.bound_on_exit((account, order.market), order.client_id))
                .is_none_or(|open| open > order.lots)
    }

    /// Raises such a stop to its next part, if it is still live.
    #[cold]
    pub(super) fn prepare_next_part(
        &mut self,
        account: AccountId,
        id: ClientOrderId,
        out: &mut Output,
    ) {
        let Some(slot) = self.find_named(account, id) else { return };
        let stop = self.books.get(slot);
        let lots = self.order_tradable(&stop, Lots::WHOLE_POSITION).unwrap_or_default();
        if lots > stop.lots {
            self.resize_exit(slot, lots, out);
            out.filled_so_far(account, &stop.order(), stop.filled, None);
        }
    }

    fn resize_exit(&mut self, slot: Slot, lots: Lots, out: &mut Output) {
        let Resting { account, client_id, market, id, price, .. } = self.books.get(slot);
        self.resize_order(slot, lots);
        out.emit(account, || Event::Replaced { client_id, market, order_id: id, price, lots });
    }

    /// Call it when a stake's exits on a side are all doomed, as before rules 7, so that no entry goes on without its own.
    pub(super) fn remove_entries(&mut self, key: StakeKey, exits: Side, out: &mut Output) {
        for bracket in Vec::from_iter(self.shards[key].brackets_of(key)) {
            if bracket.orders.side != exits {
                self.remove_bracketed(key, bracket.orders.entry, out);
            }
        }
    }

    fn remove_bracketed(&mut self, key: StakeKey, id: ClientOrderId, out: &mut Output) {
        if let Some(slot) = self.shards[key].find_in(key, id) {
            self.evict(slot, RemoveReason::Bracket, out);
        }
    }

    /// By the rule it reviews them all. Only a fill or a removal changes what it finds, and those have
    /// been paid for, so it needs no budget.
    pub(super) fn review_brackets(&mut self, out: &mut Output) {
        let mut stakes = BTreeSet::new();
        for shard in self.shards.all_mut().iter_mut() {
            stakes.append(&mut shard.unreviewed_brackets);
        }
        for key in stakes {
            let mut brackets = Vec::from_iter(self.shards[key].brackets_of(key));
            brackets.retain(|it| self.review_bracket(key, it, out));
            // That notes the stake again, since one bracket's exit may have been another's entry.
            if brackets.len() < self.shards[key].brackets_of(key).count() {
                self.shard_mut(key).change_brackets(key, |all| *all = brackets);
            }
            self.return_vacated();
        }
    }

    /// Whether it goes on.
    fn review_bracket(&mut self, key: StakeKey, bracket: &LiveBracket, out: &mut Output) -> bool {
        let (exits, goes_on) = self.find_review(key, bracket);
        for slot in exits {
            match goes_on {
                true => self.wake(slot),
                false => self.evict(slot, RemoveReason::Bracket, out),
            }
        }
        goes_on
    }

    /// The exits that a review wakes if the bracket goes on, or else removes, and whether it does.
    fn find_review(&self, key: StakeKey, bracket: &LiveBracket) -> (SmallVec<[Slot; 2]>, bool) {
        let (LiveBracket { orders, open, .. }, shard) = (*bracket, &self.shards[key]);
        let mut exits = SmallVec::from_iter(orders.exits().filter_map(|id| shard.find_in(key, id)));
        let goes_on =
            !exits.is_empty() && (open > Lots::ZERO || shard.find_in(key, orders.entry).is_some());
        // Under rules 5 it can be an older bracket's exit too, and that one decides.
        let wakes = |exit| open > Lots::ZERO && self.is_asleep(&exit) && !self.must_sleep(&exit);
        exits.retain(|&mut slot| !goes_on || wakes(self.books.get(slot)));
        (exits, goes_on)
    }

    /// Whether a review would change no stake that is not due for one. Replicas differ in which are.
    pub(super) fn are_brackets_reviewed(&self) -> bool {
        self.shards.iter().all(|shard| {
            shard.reviewed_stakes().all(|key| {
                shard
                    .brackets_of(key)
                    .all(|it| self.find_review(key, &it) == (SmallVec::new(), true))
            })
        })
    }
}
