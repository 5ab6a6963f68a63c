//! Holding a taker until the close. See `docs/traders/rules.md`.

use super::entry::Incoming;
use crate::limits::check;
use crate::state::{AccountShard, HeldOrder, Reads, Shard, StakeKey};
use crate::{Engine, Output};
use kestrel_book::{Flags, ORDERS_MAX, Resting};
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
    /// Whether an order without a trigger is held, if it passes its checks.
    #[inline(always)]
    pub(super) fn must_be_held(&mut self, incoming: &Incoming) -> bool {
        let order = incoming.order;
        self.held.is_allowed
            && self.market_row(order.market).risk.holds_takers
            && self.is_requested(incoming)
            && (self.shards[incoming.account].is_held_in_any_book(incoming)
                || self.books.crossed(order.market, order.side, order.price).is_some()
                || incoming.waits_for_entries(self.rules) && self.has_held_entry(incoming))
    }

    fn has_held_entry(&mut self, exit: &Incoming) -> bool {
        self.first_held_entry((exit.account, exit.order.market), exit.order.side).is_some()
    }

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
    ) -> Result<(), Reject> {
        if incoming.replaces.is_some() {
            self.check_entry(incoming)?;
            check(!self.shard(incoming.account).is_never_held(incoming), Reject::WouldCross)?;
        } else {
            self.check_entry_but_position(incoming)?;
            check(self.order_count < ORDERS_MAX, Reject::TableFull)?;
        }
        self.hold_unchecked(incoming, result, out);
        Ok(())
    }

    pub(super) fn hold_unchecked(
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

    /// Removes the order whose turn is so many after the next, if it is still live.
    pub fn remove_held(&mut self, turn: usize, reason: RemoveReason, out: &mut Output) {
        let HeldOrder { slot, id, .. } = self.held.left()[turn];
        if self.books.is_at(slot, id) {
            self.evict(slot, reason, out);
            self.return_vacated();
        }
    }

    /// How many orders have been held, and have yet to have their turn.
    pub fn turns_left(&self) -> usize {
        self.held.left().len()
    }
}
