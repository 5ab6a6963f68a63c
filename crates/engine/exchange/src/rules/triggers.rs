//! Firing stops and take-profits, [in turns](super::trigger_turns).
//! One that is held up waits as *unfinished*, and goes on at the next close.

use super::entry::Incoming;
use crate::state::{Firing, StakeId};
use crate::{Engine, Output};
use kestrel_book::{Resting, Slot};
use kestrel_types::*;

impl Incoming<'_> {
    /// Whether it waits for the next close once its matching has stopped for this reason.
    pub fn goes_on_after(&self, stop: RemoveReason) -> bool {
        self.fired.is_some() && matches!(stop, RemoveReason::WorkLimit | RemoveReason::StalePrice)
    }
}

impl Engine {
    /// Deals with an order that is due, or that the close's mark reaches.
    pub(super) fn reach(&mut self, slot: Slot, out: &mut Output) {
        let order = &self.books.get(slot);
        if self.doom_of(order).is_none() {
            if self.must_sleep(order) {
                return self.put_to_sleep(slot);
            }
            self.prepare_exit(slot, out);
        }
        self.fire(slot, out);
    }

    pub(super) fn fire(&mut self, slot: Slot, out: &mut Output) {
        let waiting @ Resting { account, client_id, market, lots, .. } = self.books.get(slot);
        let extras = self.extras_of(slot);
        let incoming = &Incoming {
            account,
            stake: StakeId(waiting.group),
            order: &waiting.order(),
            extras: &OrderExtras { trigger: None, ..extras },
            replaces: Some(slot),
            origin: Some(waiting.origin),
            filled: waiting.filled,
            fired: extras.trigger,
        };
        let triggered = |order_id| Event::Triggered { client_id, market, order_id };
        let is_new = !extras.trigger.is_some_and(Firing::is_unfinished);
        self.block.is_firing_older = self.is_older_than_doubt(&waiting);
        let is_part = self.closes_a_part(incoming);
        let forbidden = self.controls.check_order(account, incoming.order, self.market_row(market));
        let forbidden = forbidden.err().map(|reason| match reason {
            Reject::AccountRestricted => RemoveReason::Operator,
            _ => RemoveReason::Firm,
        });
        if let Some(reason) = self.doom_of(&waiting).or(forbidden) {
            self.evict(slot, reason, out);
        } else if let Err(reject) = match is_new {
            true => self.enter(incoming, triggered, out),
            false => self.go_on(incoming, slot, triggered, out),
        } {
            match reject {
                Reject::StalePrice if is_new => {
                    self.accept(incoming, triggered, out);
                    self.leave_unfinished(incoming, lots);
                }
                Reject::StalePrice => {}
                Reject::WouldIncrease => self.evict(slot, RemoveReason::ReduceOnly, out),
                Reject::MarginShort | Reject::PositionLimit => {
                    self.evict(slot, RemoveReason::MarginShort, out);
                }
                _ => self.evict(slot, RemoveReason::Unfilled, out),
            }
        }
        if is_part {
            self.prepare_next_part(account, client_id, out);
        }
        self.block.is_firing_older = false;
        self.return_vacated();
    }

    /// Whether its owner last set it before it could know more than the marks that are now doubted.
    fn is_older_than_doubt(&self, order: &Resting) -> bool {
        let mut doubted = self.doubted_positions(self.pool_of(StakeId(order.group)));
        doubted.all(|it| it.1.last_close.doubted_after.is_none_or(|last| order.id <= last))
    }

    /// Lets the rest of the order that has just been accepted wait for the next close.
    #[cold]
    pub(super) fn leave_unfinished(&mut self, incoming: &Incoming, lots: Lots) {
        let trigger = incoming.fired.map(Firing::unfinished);
        self.rest(
            &Incoming { extras: &OrderExtras { trigger, ..*incoming.extras }, ..*incoming },
            lots,
        );
    }

    /// It keeps its id and tells nothing, so that one which doubt holds up fills no stream.
    fn go_on(
        &mut self,
        incoming: &Incoming,
        slot: Slot,
        triggered: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let Resting { id, lots: before, .. } = self.books.get(slot);
        self.check_entry(incoming)?;
        let (lots, stop) = self.execute(incoming, |_, _| id, out)?;
        if Lots::ZERO < lots && lots < before {
            self.shrink_by_fills(slot, lots);
        }
        match stop {
            _ if lots == Lots::ZERO => self.withdraw_order(slot),
            Some(why) if incoming.goes_on_after(why) => {}
            Some(why) => self.evict(slot, why, out),
            // A queue is in the order of its ids.
            None => {
                self.accept(incoming, triggered, out);
                self.rest(incoming, lots);
            }
        }
        self.clear_leftovers(out);
        Ok(())
    }
}
