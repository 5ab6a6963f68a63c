//! Places, cancels and replaces within their account's shard. See `journal/accepting-by-shard.md`.
//!
//! While takers wait, nothing fills, so the account decides all but whether an order crosses. The book's half
//! goes to a [`BookSide`], which does it [at once](super::direct) or [in a later stage](super::staged).
//!
//! This file states no rule of its own: it asks the full rules' checks. What it cannot decide it leaves to the
//! full rules, before any change.

use super::entry::Incoming;
use super::orders::keeps_place;
use crate::Output;
use crate::state::{Opening, Pool, Reserve, ShardMut, StakeId, counted_lots};
use kestrel_book::{Flags, IfCrossing, Resting, Slot};
use kestrel_types::*;

/// Why an operation has changed nothing.
pub(super) enum Stop {
    Rejected(Reject),
    /// Only the full rules can tell.
    Undecided,
}

impl From<Reject> for Stop {
    fn from(reason: Reject) -> Self {
        Self::Rejected(reason)
    }
}

#[inline(always)]
pub(super) fn decided(holds: bool) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Stop::Undecided) }
}

/// Where an accepted order goes.
#[derive(Clone, Copy)]
pub(super) enum Route<'a> {
    Book(IfCrossing),
    /// With the tag that it was sent with.
    Held(Option<&'a OrderTag>),
    Trigger,
}

impl Route<'_> {
    #[inline(always)]
    pub fn may_refuse(self) -> bool {
        matches!(self, Self::Book(IfCrossing::RefuseIfLive | IfCrossing::Refuse))
    }
}

/// The books, as a shard's operations see them.
pub(super) trait BookSide {
    /// Whether it takes only orders that it has seen not to cross, and that have margin to spare.
    const IS_DIRECT: bool;

    /// Whether it takes this order, if its account does.
    fn takes(&self, shard: &ShardMut, incoming: &Incoming) -> bool;
    /// None unless a book may yet refuse some of the account's orders.
    fn reserve(&self, account: AccountId) -> Option<Reserve>;
    /// Whether an order has yet to meet its book.
    fn is_unfiled(&self, order: &Resting) -> bool;
    /// Takes an order that the shard has stored, and the one that comes back if that is refused.
    fn add(
        &mut self,
        shard: &mut ShardMut,
        new: Stored,
        old: Option<Stored>,
        route: Route,
        result_at: usize,
    );
    /// Takes an order that the shard is about to remove.
    fn remove(&mut self, shard: &mut ShardMut, old: Stored);
    fn shrink(&mut self, old: Stored, lots: Lots);
}

pub(super) type Stored<'a> = (Slot, &'a Resting);

pub(super) struct Acceptor<'a, B> {
    pub shard: ShardMut<'a>,
    pub books: B,
    pub last_id: OrderId,
}

impl<B: BookSide> Acceptor<'_, B> {
    #[inline(always)]
    pub fn place(
        &mut self,
        account: AccountId,
        order: &Order,
        sent_extras: &Option<Box<OrderExtras>>,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let extras = sent_extras.as_deref().unwrap_or(&Incoming::NO_EXTRAS);
        if let Err(reason) = self.shard.check_place(account, order, extras) {
            return Err(self.why_not_placed(account, order, extras, reason));
        }
        let found = self.shard.find_stake(account, order.market);
        let stake = found.unwrap_or_else(|| self.shard.add_stake(account, order.market));
        let placed =
            |order_id| Event::Placed { order: *order, order_id, extras: sent_extras.clone() };
        let entered =
            self.enter(&Incoming::new(account, stake, order, extras), None, false, placed, out);
        if entered.is_err() && found.is_none() {
            self.shard.drop_new_stake_if_unused();
        }
        entered
    }

    /// An order that its book refuses takes no name and no room.
    #[cold]
    fn why_not_placed(
        &self,
        account: AccountId,
        order: &Order,
        extras: &OrderExtras,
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

    /// Whether its book may yet refuse an order. It may say so of one that is safe.
    #[inline(always)]
    pub fn is_unconfirmed(&self, order: &Resting) -> bool {
        self.books.is_unfiled(order) && self.books.reserve(order.account).is_some()
    }

    /// Cancels an order that has been found.
    #[inline(always)]
    pub fn cancel(&mut self, (slot, order): Stored, out: &mut Output) {
        let Resting { account, client_id, market, lots, .. } = *order;
        out.emit(account, || Event::Cancelled { client_id, market, lots });
        self.remove((slot, order));
    }

    #[inline(always)]
    pub fn remove(&mut self, (slot, order): Stored) {
        self.shard.add_open(StakeId(order.group), order.side, -counted_lots(order));
        self.books.remove(&mut self.shard, (slot, order));
        self.shard.remove_uncounted(slot, order);
    }

    /// Replaces an order that has been found. A modify does so too, once its own checks have passed.
    #[inline(always)]
    pub fn replace(
        &mut self,
        (slot, old): Stored,
        (price, lots): (Ticks, Lots),
        is_modify: bool,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Resting { account, client_id, market, .. } = *old;
        decided(!self.is_unconfirmed(old) && !self.shard.stakes.is_isolated(StakeId(old.group)))?;
        let order = &Order { price, lots, ..old.order() };
        self.shard.check_replace(account, order)?;
        let replaced = |order_id| Event::Replaced { client_id, market, order_id, price, lots };
        if !keeps_place(old, price, lots) {
            decided(!self.shard.common.keeps_turn(old, price, lots))?;
            let extras = &if old.flags.has_extras() {
                self.shard.extras_of(slot)
            } else {
                Incoming::NO_EXTRAS
            };
            let incoming = &Incoming::replacing(slot, old, order, extras);
            return self.enter(incoming, Some((slot, old)), is_modify, replaced, out);
        }
        // It would lose its place if it turned out to be held.
        decided(!self.books.is_unfiled(old))?;
        self.shard.recount(old, lots);
        self.shard.restate_uncounted(slot, old, lots, old.filled);
        self.books.shrink((slot, old), lots);
        out.events.push((account, replaced(old.id)));
        out.filled_so_far(account, order, old.filled, None);
        Ok(())
    }

    #[inline(always)]
    fn enter(
        &mut self,
        incoming: &Incoming,
        old: Option<Stored>,
        is_modify: bool,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Incoming { account, stake, order, .. } = *incoming;
        decided(self.books.takes(&self.shard, incoming))?;
        let route = self.route(incoming, is_modify)?;
        // Only an order that surely rests can be put back.
        let rests = |(_, old): Stored| !self.books.is_unfiled(old) && !old.flags.is_held();
        decided(!route.may_refuse() || old.is_none_or(rests))?;
        let is_held = matches!(route, Route::Held(_));
        let extras = if is_held { incoming.extras_while_held() } else { incoming.extras };
        let flags = Flags::new(order, extras);
        let flags = if is_held { flags.held() } else { flags };
        let new = &incoming.resting(OrderId(self.last_id.0 + 1), flags);
        let more = counted_lots(new) - old.map_or(0, |old| counted_lots(old.1));
        let (market, reach) =
            (self.shard.common.market_row(order.market), self.shard.stakes.reach(stake));
        let opening = Opening::new(market, reach, order.side, more);
        if !matches!(route, Route::Trigger) {
            self.check_entry(incoming, route, &opening)?;
        }

        self.last_id = new.id;
        let result_at = out.events.len();
        out.emit(account, || result(new.id));
        match self.shard.stakes.is_isolated(stake) {
            true => self.shard.stakes.add_open(stake, order.side, more),
            false => self.shard.open(account, stake, order.side, opening),
        }
        if let Some((slot, old)) = old {
            if !route.may_refuse() {
                out.filled_so_far(account, order, old.filled, None);
                self.books.remove(&mut self.shard, (slot, old));
            }
            self.shard.remove_uncounted(slot, old);
        }
        let slot = match route {
            Route::Held(_) => self.shard.link_order(new, extras, None),
            _ => self.shard.add_counted(new, extras),
        };
        if is_held && self.shard.stakes.is_isolated(stake) {
            self.shard.borrow_for(new);
        }
        self.books.add(
            &mut self.shard,
            (slot, new),
            old.filter(|_| route.may_refuse()),
            route,
            result_at,
        );
        Ok(())
    }

    #[inline(always)]
    pub fn route<'a>(&self, incoming: &Incoming<'a>, is_modify: bool) -> Result<Route<'a>, Stop> {
        let Incoming { stake, order, .. } = *incoming;
        if incoming.extras.trigger.is_some() {
            return Ok(Route::Trigger);
        } else if self.shard.is_held_in_any_book(incoming) {
            return decided(order.tif != TimeInForce::PostOnly)
                .map(|()| Route::Held(incoming.extras.tag.as_ref()));
        }
        let route = Route::Book(match order.tif {
            _ if B::IS_DIRECT => IfCrossing::Hold,
            _ if is_modify || self.shard.is_never_held(incoming) => IfCrossing::Refuse,
            TimeInForce::PostOnly => IfCrossing::RefuseIfLive,
            _ => IfCrossing::Hold,
        });
        // An isolated stake borrows for an order only if that rests, and keeps its money while any does.
        let moves_money =
            self.shard.stakes.is_isolated(stake) && (!order.reduce_only || route.may_refuse());
        decided(!moves_money && self.shard.common.within_band(order) == order.price).map(|()| route)
    }

    #[inline(always)]
    pub fn check_entry(
        &mut self,
        incoming: &Incoming,
        route: Route,
        opening: &Opening,
    ) -> Result<(), Stop> {
        let Incoming { account, stake, order, .. } = *incoming;
        if incoming.replaces.is_some() {
            self.shard.check_reduces(incoming)?;
        }
        if self.shard.is_protected(account) {
            self.shard.check_not_frozen(account, order)?;
        }
        let is_cross = !self.shard.stakes.is_isolated(stake);
        if order.reduce_only
            || is_cross && self.has_room((account, order.market), opening.exposure, opening.margin)
        {
            return Ok(());
        }
        decided(!B::IS_DIRECT && self.books.reserve(account).is_none())?;
        let checked = self.shard.check_margin_closely(incoming);
        // `WouldCross` would come first.
        decided(checked.is_ok() || !route.may_refuse())?;
        Ok(checked?)
    }

    /// Whether a cross stake may have an exposure that takes so much more margin, whichever of its account's
    /// orders are refused.
    #[inline(always)]
    pub fn has_room(
        &mut self,
        (account, market): (AccountId, MarketId),
        exposure: i64,
        margin: Atoms,
    ) -> bool {
        let (common, reserve) =
            (self.shard.common, self.books.reserve(account).unwrap_or_default());
        common.is_trusted(market)
            && common.market_row(market).allows(exposure + reserve.lots)
            && self.shard.surely_has_free(Pool::Cross(account), margin + reserve.margin)
    }
}
