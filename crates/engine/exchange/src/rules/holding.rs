//! Holding a taker until the close. See `docs/traders/rules.md`.

use super::entry::Incoming;
use crate::state::{AccountShard, HeldOrder, Reads, Shard, StakeKey};
use crate::{Engine, Output};
use kestrel_book::{Flags, Resting};
use kestrel_types::*;

/// A shard that would have to look at more orders leaves the question to the whole engine.
const ENTRY_LOOKS: usize = 16;

impl Incoming<'_> {
    /// Whether it is held if its stake has a held entry.
    #[inline(always)]
    pub fn waits_for_entries(&self, rules: Rules) -> bool {
        self.order.reduce_only
            && self.replaces.is_none()
            && self.extras.trigger.is_none()
            && rules.holds_exits_behind_entries()
    }
}

impl AccountShard {
    /// False only if an exit's stake surely has no held entry. No order up to `unheld` is held, and the books
    /// have seen those up to `filed`.
    #[inline(never)]
    pub(super) fn may_have_held_entry(
        &self,
        exit: &Incoming,
        [unheld, filed]: [OrderId; 2],
    ) -> bool {
        let last = self.stakes.orders(exit.stake).last();
        let newest = std::iter::successors(last, |&slot| self.orders.previous_in_group(slot));
        let recent = newest.map(|slot| self.orders.get(slot)).take_while(|it| it.id > unheld);
        recent.enumerate().any(|(looks, Resting { id, side, flags, .. })| {
            let is_entry = side != exit.order.side && !flags.reduce_only();
            looks == ENTRY_LOOKS || is_entry && (flags.is_held() || id > filed)
        })
    }

    /// Whether an order is held even if it reaches no other.
    #[inline(always)]
    pub(super) fn is_held_in_any_book(&self, incoming: &Incoming) -> bool {
        incoming.order.tif.is_immediate()
            || (incoming.replaces.is_none() && self.check_reduces(incoming).is_err())
    }
}

impl<S: Reads> Shard<'_, S> {
    /// Whether an order is refused rather than held. Its turn could refuse it too, once its original has left the book.
    #[inline(always)]
    pub(super) fn is_never_held(&self, incoming: &Incoming) -> bool {
        incoming.order.tif == TimeInForce::PostOnly
            && incoming.replaces.is_some_and(|it| !self.orders.get(it).flags.is_held())
            && self.common.rules.keeps_refused_originals()
    }
}

impl Engine {
    /// The first turn of a stake's orders that wait for one, and would open what exits on this side close.
    pub(super) fn first_held_entry(
        &mut self,
        (account, market): StakeKey,
        exits: Side,
    ) -> Option<OrderId> {
        let books = &self.books;
        self.held.first_entry((account, market, exits.opposite()), |it| books.is_at(it.slot, it.id))
    }

    /// Accepts an order, and leaves its matching for its turn.
    pub(super) fn hold_order(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) {
        let id = self.accept(incoming, result, out);
        let extras = incoming.extras_while_held();
        let held = incoming.resting(id, Flags::new(incoming.order, extras).held());
        let slot = self.add_held(held, extras);
        self.held.push(HeldOrder::new(slot, &held, incoming.extras.tag));
        if self.is_isolated(incoming.stake) {
            self.borrow_for(&held);
        }
    }

    /// Call it when a held order has been made smaller.
    pub(super) fn note_shrunk(&mut self, id: OrderId) {
        if let Some(held) = self.held.find_mut(id).filter(|it| self.books.is_at(it.slot, id)) {
            held.order.lots = self.books.get(held.slot).lots;
        }
    }

    /// Removes the order whose turn is so many after the next, if it is still live.
    pub fn remove_held(&mut self, turn: usize, reason: RemoveReason, out: &mut Output) {
        let HeldOrder { slot, id, .. } = self.held.left()[turn];
        if self.books.is_at(slot, id) {
            self.evict(slot, reason, out);
            self.return_vacated();
        }
    }

    /// Has the order whose turn is so many after the next rejected there.
    pub fn bar_turn(&mut self, turn: usize, reason: Reject) {
        self.held.bar(self.held.left()[turn].id, reason);
    }

    /// An immediate order is first told at its turn, and an account's stream never has two live orders with one name.
    pub(super) fn bar_namesakes(&mut self) {
        /// A task has so many look-ups, four of which take as long as an operation.
        const TASK: usize = 512;
        let namesakes_among = |held: &[HeldOrder]| {
            let mut namesakes = Vec::new();
            for group in held.chunks(crate::HINT_DISTANCE) {
                let immediate = || group.iter().filter(|it| it.order.tif.is_immediate());
                immediate().for_each(|it| self.expect_name(it.account, it.order.client_id));
                let is_taken = |it: &&HeldOrder| self.has_live_namesake(it);
                namesakes.extend(immediate().filter(is_taken).map(|it| it.id));
            }
            namesakes
        };
        let workers = self.workers.for_operations(self.turns_left() / 4);
        let namesakes = workers.map(self.held.left().chunks(TASK), namesakes_among);
        namesakes.into_iter().flatten().for_each(|id| self.held.bar(id, Reject::DuplicateClientId));
    }

    fn has_live_namesake(&self, held: &HeldOrder) -> bool {
        self.find_named(held.account, held.order.client_id).is_some()
            || held.tag.is_some_and(|tag| {
                self.shards[held.account].find_tagged(held.account, tag).is_some()
            })
    }

    /// How many orders have been held, and have yet to have their turn.
    pub fn turns_left(&self) -> usize {
        self.held.left().len()
    }
}
