//! Places, cancels, replaces and modifies: their checks, in the order that the rules give them, and their results.
//!
//! They are written once, for any [`Acceptor`]. The [whole engine](super::whole) can decide and do everything.
//! [One shard](super::in_shard) is faster, and leaves what it cannot decide to the whole engine, before any change.

use super::entry::Incoming;
use crate::limits::check;
use crate::state::{Opening, Pool, Reserve, ShardMut, counted_lots};
use crate::{Outcome, Output};
use kestrel_book::{IfCrossing, Resting, Slot};
use kestrel_types::*;

/// Why an operation has changed nothing.
#[derive(Clone, Copy)]
pub(super) enum Stop {
    Rejected(Reject),
    /// Only the whole engine can tell.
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

/// Whether an order's price reaches the other side of its book.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Crosses {
    No,
    Yes,
    /// Its book will tell, in a later stage.
    Unknown,
}

/// Where an accepted order goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Route {
    Book(IfCrossing),
    Held,
    Trigger,
}

impl Route {
    /// For an order that its book neither refuses nor holds.
    pub const STRAIGHT: Self = Self::Book(IfCrossing::Hold);

    #[inline(always)]
    pub fn may_refuse(self) -> bool {
        matches!(self, Self::Book(IfCrossing::RefuseIfLive | IfCrossing::Refuse))
    }
}

pub(super) type Stored<'a> = (Slot, &'a Resting);

#[inline(always)]
fn only_shrinks(old: &Resting, price: Ticks, lots: Lots) -> bool {
    price == old.price && lots <= old.lots
}

/// An order on its way in.
#[derive(Clone, Copy)]
pub(super) struct Entering<'a> {
    pub incoming: &'a Incoming<'a>,
    /// The order that it replaces.
    pub old: Option<Stored<'a>>,
    pub route: Route,
    pub opening: Opening,
}

/// What orders are accepted on. It supplies the books' answers and makes the changes, and states no rule.
pub(super) trait Acceptor {
    /// An account's shard.
    fn own(&mut self, account: AccountId) -> ShardMut<'_>;
    /// Whether orders that would trade in a market wait for the close.
    fn holds_takers(&self, market: MarketId) -> bool;
    fn crosses(&self, order: &Order) -> Crosses;
    /// Whether a live order waits for its turn.
    fn is_held(&self, order: &Resting) -> Result<bool, Stop>;
    /// Whether an order reaches one that is not doomed.
    fn reaches_live(&mut self, order: &Order, route: Route) -> Result<bool, Stop>;
    /// Whether an exit's stake has an entry that waits for its turn.
    fn has_held_entry(&mut self, exit: &Incoming) -> Result<bool, Stop>;
    fn has_room_in_table(&self) -> bool;
    /// None unless a book may yet refuse some of the account's orders.
    fn reserve(&self, account: AccountId) -> Option<Reserve>;
    /// Whether the limit on orders met in vain spares this one.
    fn is_spared(&mut self, _: &Entering) -> bool {
        false
    }

    /// Is told of each place before its checks.
    fn expect_place(&mut self, _: AccountId, _: &Order) {}
    /// What comes of a place's failed check.
    fn refusal(&self, _: AccountId, _: (&Order, &OrderExtras), reason: Reject) -> Stop {
        reason.into()
    }
    /// Succeeds if it knows enough of a live order to replace it.
    fn may_replace(&self, old: &Resting) -> Result<(), Stop>;
    /// Succeeds if it can [admit](Self::admit) this order.
    fn may_admit(&self, new: &Entering) -> Result<(), Stop>;

    /// Takes an order that has passed its checks, and emits `result` for its new id.
    fn admit(
        &mut self,
        new: &Entering,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop>;
    /// Under rules 6, holds an order in the turn of the one that it replaces.
    fn admit_in_turn(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop>;
    /// Removes the order that a cancel names. Its result will be the next event.
    fn withdraw(&mut self, old: Stored, name: &OrderRef, out: &Output) -> Result<(), Stop>;
    /// Gives an order no larger a size, and keeps its place or its turn.
    fn shrink(&mut self, old: Stored, lots: Lots);

    #[inline(always)]
    fn place(
        &mut self,
        account: AccountId,
        order: &Order,
        sent_extras: &Option<Box<OrderExtras>>,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        let extras = sent_extras.as_deref().unwrap_or(&Incoming::NO_EXTRAS);
        self.expect_place(account, order);
        if let Err(reason) = self.own(account).check_place(account, order, extras) {
            return Err(self.refusal(account, (order, extras), reason));
        }
        let may_stay = !order.tif.is_immediate() || extras.trigger.is_some();
        check(!may_stay || self.has_room_in_table(), Reject::TableFull)?;
        let found = self.own(account).find_stake(account, order.market);
        let stake = found.unwrap_or_else(|| self.own(account).add_stake(account, order.market));
        let placed =
            |order_id| Event::Placed { order: *order, order_id, extras: sent_extras.clone() };
        let incoming = &Incoming::new(account, stake, order, extras);
        let entered = self.enter(incoming, None, false, placed, out);
        if entered.is_err() && found.is_none() {
            self.own(account).drop_new_stake_if_unused();
        }
        entered.map(|()| Outcome::Done)
    }

    /// The live order with a name. If there is none, it emits the result that says so.
    #[inline(always)]
    fn find(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        out: &mut Output,
    ) -> Option<(Slot, Resting)> {
        let shard = self.own(account);
        let found = shard.find_order(account, name);
        if found.is_none() {
            out.emit(account, || Event::Gone(name.clone()));
        }
        found.map(|slot| (slot, shard.orders.get(slot)))
    }

    #[inline(always)]
    fn cancel(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        let Some((slot, ref old)) = self.find(account, name, out) else { return Ok(Outcome::Gone) };
        let Resting { client_id, market, lots, .. } = *old;
        self.withdraw((slot, old), name, out)?;
        out.emit(account, || Event::Cancelled { client_id, market, lots });
        Ok(Outcome::Done)
    }

    #[inline(always)]
    fn replace(
        &mut self,
        account: AccountId,
        name: &OrderRef,
        (price, lots): (Ticks, Lots),
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        let Some((slot, ref old)) = self.find(account, name, out) else { return Ok(Outcome::Gone) };
        self.may_replace(old)?;
        let total = lots.total().filter(|_| self.own(account).common.rules.replaces_by_total());
        let lots = total.map_or(lots, |total| Lots(total.0.saturating_sub(old.filled.0)));
        self.replace_found((slot, old), (price, lots), false, out).map(|()| Outcome::Done)
    }

    /// A replace that states the whole order, and only ever adds liquidity.
    #[inline(always)]
    fn modify(
        &mut self,
        account: AccountId,
        modify: &Modify,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        let found = self.find(account, &modify.name, out);
        let Some((slot, ref old)) = found else { return Ok(Outcome::Gone) };
        let Order { price, lots, .. } = modify.order;
        self.may_replace(old)?;
        let extras = self.own(account).extras_of(slot);
        check(modify.fits(&old.order(), &extras), Reject::SettingOutOfRange)?;
        let crosses = self.modify_crosses(modify)?;
        let keeps_place = only_shrinks(old, price, lots) && !self.is_held(old)?;
        self.check_only_adds(account, modify, crosses, keeps_place)
            .and_then(|()| self.replace_found((slot, old), (price, lots), true, out))
            // `WouldCross` would come first.
            .map_err(|stop| if crosses == Crosses::Unknown { Stop::Undecided } else { stop })?;
        Ok(Outcome::Done)
    }

    #[inline(always)]
    fn modify_crosses(&mut self, Modify { order, extras, .. }: &Modify) -> Result<Crosses, Stop> {
        Ok(match extras.trigger {
            Some(_) => Crosses::No,
            // Even for doomed orders it would be held, and could then trade at its turn.
            None if self.holds_takers(order.market) => self.crosses(order),
            None if self.reaches_live(order, Route::STRAIGHT)? => Crosses::Yes,
            None => Crosses::No,
        })
    }

    #[inline(always)]
    fn check_only_adds(
        &mut self,
        account: AccountId,
        Modify { order, extras, .. }: &Modify,
        crosses: Crosses,
        keeps_place: bool,
    ) -> Result<(), Stop> {
        check(crosses != Crosses::Yes, Reject::WouldCross)?;
        // Entry would take the order out of its place, and then remove it.
        let is_entered = extras.trigger.is_none() && !keeps_place;
        let is_in_band = self.own(account).common.within_band(order) == order.price;
        Ok(check(!is_entered || is_in_band, Reject::PriceOutOfRange)?)
    }

    #[inline(always)]
    fn replace_found(
        &mut self,
        (slot, old): Stored,
        (price, lots): (Ticks, Lots),
        is_modify: bool,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let Resting { account, client_id, market, .. } = *old;
        let order = &Order { price, lots, ..old.order() };
        self.own(account).check_replace(account, order)?;
        let replaced = |order_id| Event::Replaced { client_id, market, order_id, price, lots };
        let (rules, shrinks) = (self.own(account).common.rules, only_shrinks(old, price, lots));
        let may_keep_turn = shrinks && !is_modify;
        if may_keep_turn && rules.shrinks_keep_ids() || shrinks && !self.is_held(old)? {
            self.shrink((slot, old), lots);
            out.events.push((account, replaced(old.id)));
            out.filled_so_far(account, order, old.filled, None);
            return Ok(());
        }
        let extras = &match old.flags.has_extras() {
            true => self.own(account).extras_of(slot),
            false => Incoming::NO_EXTRAS,
        };
        let incoming = &Incoming::replacing(slot, old, order, extras);
        if may_keep_turn && rules.keeps_turns() {
            return self.admit_in_turn(incoming, replaced, out);
        }
        self.enter(incoming, Some((slot, old)), is_modify, replaced, out)
    }

    /// Checks an order against its book and its account, and admits it if it passes.
    #[inline(always)]
    fn enter(
        &mut self,
        incoming: &Incoming,
        old: Option<Stored>,
        is_modify: bool,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Stop> {
        let route = self.route(incoming, is_modify)?;
        let new = &self.entering(incoming, old, route);
        self.may_admit(new)?;
        if route != Route::Trigger {
            self.check_entry(new)?;
        }
        self.admit(new, result, out)
    }

    #[inline(always)]
    fn route(&mut self, incoming: &Incoming, is_modify: bool) -> Result<Route, Stop> {
        let Incoming { account, order, .. } = *incoming;
        if incoming.extras.trigger.is_some() {
            return Ok(Route::Trigger);
        }
        if !self.holds_takers(order.market) {
            return Ok(Route::STRAIGHT);
        }
        if self.own(account).is_held_in_any_book(incoming) {
            return Ok(Route::Held);
        }
        let crosses = self.crosses(order);
        let waits_for_entries = incoming.waits_for_entries(self.own(account).common.rules);
        if crosses == Crosses::Yes || waits_for_entries && self.has_held_entry(incoming)? {
            return Ok(Route::Held);
        }
        Ok(match order.tif {
            _ if crosses == Crosses::No => Route::STRAIGHT,
            _ if is_modify || self.own(account).is_never_held(incoming) => {
                Route::Book(IfCrossing::Refuse)
            }
            TimeInForce::PostOnly => Route::Book(IfCrossing::RefuseIfLive),
            _ => Route::Book(IfCrossing::Hold),
        })
    }

    #[inline(always)]
    fn entering<'a>(
        &mut self,
        incoming: &'a Incoming<'a>,
        old: Option<Stored<'a>>,
        route: Route,
    ) -> Entering<'a> {
        let Incoming { account, stake, order, .. } = *incoming;
        let is_counted = !order.reduce_only && route != Route::Trigger;
        let lots = if is_counted { order.lots.0 as i64 } else { 0 };
        let more = lots - old.map_or(0, |old| counted_lots(old.1));
        let shard = self.own(account);
        let (market, reach) = (shard.common.market_row(order.market), shard.stakes.reach(stake));
        Entering { incoming, old, route, opening: Opening::new(market, reach, order.side, more) }
    }

    #[inline(always)]
    fn check_entry(&mut self, new: &Entering) -> Result<(), Stop> {
        let (incoming, is_held) = (new.incoming, new.route == Route::Held);
        let Incoming { account, order, replaces, fired, .. } = *incoming;
        // A held exit may find its position at its turn. No exit is ever frozen, so this check can go first.
        if !is_held || replaces.is_some() {
            self.own(account).check_reduces(incoming)?;
        }
        if self.own(account).is_protected(account) && fired.is_none() {
            self.own(account).check_not_frozen(account, order)?;
        }
        if order.tif == TimeInForce::PostOnly {
            check(!self.reaches_live(order, new.route)?, Reject::WouldCross)?;
        }
        if !order.reduce_only && !self.has_room(new) {
            decided(self.reserve(account).is_none())?;
            let checked = self.own(account).check_margin(incoming);
            // `WouldCross` would come first.
            decided(checked.is_ok() || !new.route.may_refuse())?;
            checked?;
        }
        if let Err(reason) = self.own(account).common.check_effort(incoming) {
            check(self.is_spared(new), reason)?;
        }
        if is_held {
            check(!self.own(account).is_never_held(incoming), Reject::WouldCross)?;
            check(replaces.is_some() || self.has_room_in_table(), Reject::TableFull)?;
        }
        Ok(())
    }

    /// Whether an order's stake is cross, and has margin to spare for it, whichever of its account's orders are refused.
    #[inline(always)]
    fn has_room(&mut self, Entering { incoming, opening, .. }: &Entering) -> bool {
        let Incoming { account, stake, order, .. } = **incoming;
        let reserve = self.reserve(account).unwrap_or_default();
        let mut shard = self.own(account);
        let (market, exposure) =
            (shard.common.market_row(order.market), opening.exposure + reserve.lots);
        !shard.stakes.is_isolated(stake)
            && shard.common.is_trusted(order.market)
            && market.allows(exposure)
            && shard.common.controls.firm_allows_position(account, market, || exposure)
            && shard.surely_has_free(Pool::Cross(account), opening.margin + reserve.margin)
    }
}
