//! [Accepts](super::accepting) orders within their account's shard. See `journal/accepting-by-shard.md`.
//!
//! While takers wait, nothing fills, so the account decides all but whether an order crosses. The book's half
//! goes to a [`BookSide`], which does it [at once](super::direct) or [in a later stage](super::staged).

use super::accepting::{Acceptor, Crosses, Entering, Route, Stop, Stored, decided};
use super::entry::Incoming;
use crate::Output;
use crate::state::{Reserve, ShardMut, StakeId, counted_lots};
use kestrel_book::{Flags, Resting};
use kestrel_types::*;

/// The books, as a shard's operations see them.
pub(super) trait BookSide {
    /// Whether orders that would trade wait for the close.
    const HOLDS_TAKERS: bool;

    fn crosses(&self, market: MarketId, side: Side, price: Ticks) -> Crosses;
    /// Whether it takes a new order, if its account does.
    fn takes(&self, incoming: &Incoming) -> bool;
    /// Whether it takes any change to a live order.
    fn takes_change_of(&self, shard: &ShardMut, old: &Resting) -> bool;
    /// False only if an exit's stake surely has no held entry.
    fn may_have_held_entry(&self, shard: &ShardMut, exit: &Incoming) -> bool;
    fn has_room_in_table(&self) -> bool;
    /// None unless a book may yet refuse some of the account's orders.
    fn reserve(&self, account: AccountId) -> Option<Reserve>;
    /// Whether an order has yet to meet its book, which may then hold or refuse it.
    fn may_cross_yet(&self, order: &Resting) -> bool;
    /// Takes an order that the shard has stored. If it may be refused, the one that it replaces then comes back.
    fn add(&mut self, shard: &mut ShardMut, stored: Stored, new: &Entering, result_at: usize);
    /// Takes an order that the shard is about to remove.
    fn remove(&mut self, shard: &mut ShardMut, old: Stored);
    /// Is told of the cancel of an order that may yet be refused.
    fn note_cancel(&mut self, _: OrderId, _: &OrderRef, _result_at: usize) {}
    fn shrink(&mut self, old: Stored, lots: Lots);
}

pub(super) struct InShard<'a, B> {
    pub shard: ShardMut<'a>,
    pub books: B,
    pub last_id: OrderId,
}

impl<B: BookSide> InShard<'_, B> {
    /// Whether its book may yet refuse an order. It may say so of one that is safe.
    #[inline(always)]
    pub fn is_unconfirmed(&self, order: &Resting) -> bool {
        self.books.may_cross_yet(order) && self.books.reserve(order.account).is_some()
    }

    #[inline(always)]
    pub fn remove(&mut self, (slot, order): Stored) {
        self.shard.add_open(StakeId(order.group), order.side, -counted_lots(order));
        self.books.remove(&mut self.shard, (slot, order));
        self.shard.remove_uncounted(slot, order);
    }

    #[inline(always)]
    pub fn return_if_isolated(&mut self, stake: StakeId) {
        if self.shard.stakes.is_isolated(stake) {
            self.shard.return_if_idle(stake);
        }
    }
}

impl<B: BookSide> Acceptor for InShard<'_, B> {
    #[inline(always)]
    fn own(&mut self, _: AccountId) -> ShardMut<'_> {
        self.shard.reborrow()
    }

    #[inline(always)]
    fn holds_takers(&self, _: MarketId) -> bool {
        B::HOLDS_TAKERS
    }

    #[inline(always)]
    fn crosses(&self, order: &Order) -> Crosses {
        self.books.crosses(order.market, order.side, order.price)
    }

    #[inline(always)]
    fn is_held(&self, order: &Resting) -> Result<bool, Stop> {
        decided(!self.books.may_cross_yet(order)).map(|()| order.flags.is_held())
    }

    #[inline(always)]
    fn reaches_live(&mut self, order: &Order, route: Route) -> Result<bool, Stop> {
        match (route, self.crosses(order)) {
            // Its book will refuse it if need be, or has been seen to let it rest.
            (Route::Book(_), _) | (_, Crosses::No) => Ok(false),
            (_, Crosses::Yes) => Ok(true),
            (_, Crosses::Unknown) => Err(Stop::Undecided),
        }
    }

    #[inline(always)]
    fn has_held_entry(&mut self, exit: &Incoming) -> Result<bool, Stop> {
        decided(!self.books.may_have_held_entry(&self.shard, exit)).map(|()| false)
    }

    #[inline(always)]
    fn has_room_in_table(&self) -> bool {
        self.books.has_room_in_table()
    }

    #[inline(always)]
    fn reserve(&self, account: AccountId) -> Option<Reserve> {
        self.books.reserve(account)
    }

    /// An order that its book refuses takes no name and no room.
    #[cold]
    fn refusal(
        &self,
        account: AccountId,
        (order, extras): (&Order, &OrderExtras),
        reason: Reject,
    ) -> Stop {
        let by_tag = extras.tag.and_then(|tag| self.shard.find_tagged(account, tag));
        let mut holders = self.shard.find_named(account, order.client_id).into_iter().chain(by_tag);
        match reason {
            Reject::DuplicateClientId
                if holders.all(|it| self.is_unconfirmed(&self.shard.orders.get(it))) =>
            {
                Stop::Undecided
            }
            Reject::OpenOrderLimit if self.books.reserve(account).is_some() => Stop::Undecided,
            _ => Stop::Rejected(reason),
        }
    }

    #[inline(always)]
    fn may_replace(&self, old: &Resting) -> Result<(), Stop> {
        decided(self.books.takes_change_of(&self.shard, old))?;
        decided(!self.is_unconfirmed(old))?;
        decided(!self.shard.stakes.is_isolated(StakeId(old.group)))
    }

    #[inline(always)]
    fn may_admit(&self, &Entering { incoming, old, route, .. }: &Entering) -> Result<(), Stop> {
        let Incoming { stake, order, .. } = *incoming;
        decided(self.books.takes(incoming))?;
        let Route::Book(_) = route else { return Ok(()) };
        // An isolated stake borrows for an order only if that rests, and keeps its money while any does.
        let moves_money =
            self.shard.stakes.is_isolated(stake) && (!order.reduce_only || route.may_refuse());
        decided(!moves_money)?;
        decided(self.shard.common.within_band(order) == order.price)?;
        // Only an order that surely rests can be put back.
        let rests = |(_, old): Stored| !self.books.may_cross_yet(old) && !old.flags.is_held();
        decided(!route.may_refuse() || old.is_none_or(rests))
    }

    #[inline(always)]
    fn admit(
        &mut self,
        entering: &Entering,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Entering { incoming, old, route, opening } = *entering;
        let Incoming { account, stake, order, .. } = *incoming;
        let is_held = route == Route::Held;
        let extras = if is_held { incoming.extras_while_held() } else { incoming.extras };
        let flags = Flags::new(order, extras);
        let flags = if is_held { flags.held() } else { flags };
        let new = &incoming.resting(OrderId(self.last_id.0 + 1), flags);
        self.last_id = new.id;
        let result_at = out.events.len();
        out.emit(account, || result(new.id));
        match self.shard.stakes.is_isolated(stake) {
            true => self.shard.stakes.add_open(stake, order.side, opening.lots),
            false => self.shard.open(account, stake, order.side, opening),
        }
        if let Some((slot, old)) = old {
            if !route.may_refuse() {
                out.filled_so_far(account, order, old.filled, None);
                self.books.remove(&mut self.shard, (slot, old));
            }
            self.shard.remove_uncounted(slot, old);
        }
        let slot = match is_held {
            true => self.shard.link_order(new, extras, None),
            false => self.shard.add_counted(new, extras),
        };
        if is_held && self.shard.stakes.is_isolated(stake) {
            self.shard.borrow_for(new);
        }
        self.books.add(&mut self.shard, (slot, new), entering, result_at);
        Ok(())
    }

    #[inline(always)]
    fn admit_in_turn(
        &mut self,
        _: &Incoming,
        _: impl FnOnce(OrderId) -> Event,
        _: &mut Output,
    ) -> Result<(), Stop> {
        Err(Stop::Undecided)
    }

    #[inline(always)]
    fn withdraw(&mut self, (slot, old): Stored, name: &OrderRef, out: &Output) -> Result<(), Stop> {
        decided(self.books.takes_change_of(&self.shard, old))?;
        if self.is_unconfirmed(old) {
            // A refused place only makes this cancel `Gone`. After a refused replace it would find another order.
            decided(old.origin == old.id)?;
            self.books.note_cancel(old.id, name, out.events.len());
        }
        self.remove((slot, old));
        self.return_if_isolated(StakeId(old.group));
        Ok(())
    }

    #[inline(always)]
    fn shrink(&mut self, (slot, old): Stored, lots: Lots) {
        self.shard.recount(old, lots);
        self.shard.restate_uncounted(slot, old, lots, old.filled);
        self.books.shrink((slot, old), lots);
    }
}
