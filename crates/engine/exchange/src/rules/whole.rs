//! [Accepts](super::accepting) orders on the whole engine, which decides everything, and matches at once.

use super::accepting::{Acceptor, Crosses, Entering, Route, Stop, Stored};
use super::entry::Incoming;
use crate::state::{Reserve, ShardMut, StakeId};
use crate::{Engine, Output};
use derive_more::{Deref, DerefMut};
use kestrel_book::{ORDERS_MAX, Resting};
use kestrel_types::*;

/// What becomes of an order that would trade.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Takers {
    Trade,
    /// If its market holds takers. The caller sees that it gets its turn.
    Wait,
}

#[derive(Deref, DerefMut)]
pub(super) struct Whole<'a> {
    #[deref(forward)]
    #[deref_mut(forward)]
    engine: &'a mut Engine,
    takers: Takers,
    /// Whether the operation is a place without extras, or a replace by id.
    is_plain: bool,
}

impl Stop {
    /// For the whole engine.
    pub(super) fn reason(self) -> Reject {
        match self {
            Self::Rejected(reason) => reason,
            Self::Undecided => unreachable!("the whole engine decides everything"),
        }
    }
}

impl Engine {
    #[inline(always)]
    pub(super) fn accepting(&mut self, op: &Op, takers: Takers) -> Whole<'_> {
        let is_plain = matches!(
            op,
            Op::Place { extras: None, .. } | Op::Replace { order: OrderRef::Id(_), .. }
        );
        Whole { engine: self, takers, is_plain }
    }

    /// For an order that is no operation's own, and is never held.
    #[inline(always)]
    pub(super) fn at_once(&mut self) -> Whole<'_> {
        Whole { engine: self, takers: Takers::Trade, is_plain: false }
    }

    /// Checks an order that is never held, and if it passes, emits `result` for its new id, matches it and rests
    /// what is left.
    pub(super) fn enter(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let old = incoming.replaces.map(|slot| (slot, self.books.get(slot)));
        let old = old.as_ref().map(|(slot, old)| (*slot, old));
        self.at_once().enter(incoming, old, false, result, out).map_err(Stop::reason)
    }

    /// Those checks alone.
    pub(super) fn check_entry(&mut self, incoming: &Incoming) -> Result<(), Reject> {
        let old = incoming.replaces.map(|slot| (slot, self.books.get(slot)));
        let old = old.as_ref().map(|(slot, old)| (*slot, old));
        let new = &self.at_once().entering(incoming, old, Route::STRAIGHT);
        self.at_once().check_entry(new).map_err(Stop::reason)
    }

    #[inline(always)]
    fn must_match(&self, order: &Order) -> bool {
        order.tif.is_immediate()
            || self.books.crossed(order.market, order.side, order.price).is_some()
            // Matching removes what is beyond the band.
            || self.within_band(order) != order.price
    }
}

impl Acceptor for Whole<'_> {
    #[inline(always)]
    fn own(&mut self, account: AccountId) -> ShardMut<'_> {
        self.shard_mut(account)
    }

    #[inline(always)]
    fn holds_takers(&self, market: MarketId) -> bool {
        self.takers == Takers::Wait && self.market_row(market).risk.holds_takers
    }

    #[inline(always)]
    fn crosses(&self, order: &Order) -> Crosses {
        match self.books.crossed(order.market, order.side, order.price) {
            Some(_) => Crosses::Yes,
            None => Crosses::No,
        }
    }

    #[inline(always)]
    fn is_held(&self, order: &Resting) -> Result<bool, Stop> {
        Ok(order.flags.is_held())
    }

    #[inline(always)]
    fn reaches_live(&mut self, order: &Order, _: Route) -> Result<bool, Stop> {
        Ok(self.would_trade(order))
    }

    fn has_held_entry(&mut self, exit: &Incoming) -> Result<bool, Stop> {
        Ok(self.first_held_entry((exit.account, exit.order.market), exit.order.side).is_some())
    }

    #[inline(always)]
    fn has_room_in_table(&self) -> bool {
        self.order_count < ORDERS_MAX
    }

    #[inline(always)]
    fn reserve(&self, _: AccountId) -> Option<Reserve> {
        None
    }

    /// Rules 4 let through a plain quote that rests with margin to spare.
    #[cold]
    fn is_spared(&mut self, new: &Entering) -> bool {
        let Incoming { account, order, .. } = *new.incoming;
        let is_moved = |(_, old): Stored| !old.flags.has_extras() && old.price != order.price;
        !self.rules.limits_quotes_in_vain()
            && self.is_plain
            && !order.reduce_only
            && new.old.is_none_or(is_moved)
            && !self.shards[account].dooms.has_any_of(account)
            && self.has_room_in_table()
            && !self.must_match(order)
            && self.has_room(new)
    }

    #[inline(always)]
    fn expect_place(&mut self, account: AccountId, order: &Order) {
        self.file_for_place(account, order);
    }

    #[inline(always)]
    fn may_replace(&self, _: &Resting) -> Result<(), Stop> {
        Ok(())
    }

    #[inline(always)]
    fn may_admit(&self, _: &Entering) -> Result<(), Stop> {
        Ok(())
    }

    #[inline(always)]
    fn admit(
        &mut self,
        &Entering { incoming, route, .. }: &Entering,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop> {
        match route {
            Route::Held => self.hold_order(incoming, result, out),
            Route::Book(_) if self.must_match(incoming.order) => {
                self.accept_and_match(incoming, result, out)?
            }
            Route::Book(_) | Route::Trigger => {
                self.accept(incoming, result, out);
                self.rest(incoming, incoming.order.lots);
            }
        }
        Ok(())
    }

    fn admit_in_turn(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let replaced = self.books.get(incoming.replaces.expect("it has an original")).id;
        self.hold_order(incoming, result, out);
        self.held.pass_turn_on(replaced);
        Ok(())
    }

    #[inline(always)]
    fn withdraw(&mut self, (slot, _): Stored, _: &OrderRef, _: &Output) -> Result<(), Stop> {
        self.withdraw_order(slot);
        Ok(())
    }

    fn shrink(&mut self, (slot, old): Stored, lots: Lots) {
        self.resize_order(slot, lots);
        if old.flags.is_held() {
            self.note_shrunk(old.id);
        }
        if lots < old.lots {
            self.vacate(StakeId(old.group));
        }
    }
}
