//! Holding a taker until the close. See `docs/traders/rules.md`.

use super::entry::Incoming;
use crate::limits::check;
use crate::state::{AccountShard, HeldOrder};
use crate::{Engine, Output};
use kestrel_book::{Flags, ORDERS_MAX};
use kestrel_types::*;

impl AccountShard {
    /// Whether an order is held even if it reaches no other.
    #[inline(always)]
    pub(super) fn is_held_in_any_book(&self, incoming: &Incoming) -> bool {
        incoming.order.tif.is_immediate()
            || (incoming.replaces.is_none() && self.check_reduces(incoming).is_err())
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
                || self.books.crossed(order.market, order.side, order.price).is_some())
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
        } else {
            self.check_entry_but_position(incoming)?;
            check(self.order_count < ORDERS_MAX, Reject::TableFull)?;
        }
        let id = self.accept(incoming, result, out);
        let extras = incoming.extras_while_held();
        let held = incoming.resting(id, Flags::new(incoming.order, extras).held());
        let slot = self.add_held(held, extras);
        self.held.push(HeldOrder::new(slot, &held, incoming.extras.tag));
        Ok(())
    }

    /// How many orders have been held, and have yet to have their turn.
    pub fn turns_left(&self) -> usize {
        self.held.left().len()
    }
}
