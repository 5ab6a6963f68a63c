//! Placing, replacing and cancelling one order.

use super::entry::Incoming;
use crate::limits::{REDUCING_MAX, check, check_size};
use crate::state::StakeId;
use crate::state::{AccountShard, Common, Reads, Shard};
use crate::{Engine, Output};
use kestrel_book::{ORDERS_MAX, Resting};
use kestrel_types::*;

impl Engine {
    #[inline]
    pub(super) fn place(
        &mut self,
        account: AccountId,
        order: &Order,
        sent_extras: &Option<Box<OrderExtras>>,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let extras = sent_extras.as_deref().unwrap_or(&Incoming::NO_EXTRAS);
        self.file_for_place(account, order);
        self.shard(account).check_place(account, order, extras)?;
        if !order.tif.is_immediate() || extras.trigger.is_some() {
            check(self.order_count < ORDERS_MAX, Reject::TableFull)?;
        }
        let stake = self.stake_id(account, order.market);
        let placed =
            |order_id| Event::Placed { order: *order, order_id, extras: sent_extras.clone() };
        self.enter(&Incoming::new(account, stake, order, extras), placed, out)
    }

    #[inline]
    pub(super) fn cancel(&mut self, account: AccountId, order: &OrderRef, out: &mut Output) {
        let Some(slot) = self.find_order(account, order) else {
            return out.emit(account, || Event::Gone(order.clone()));
        };
        let Resting { client_id, market, lots, .. } = self.books.get(slot);
        out.emit(account, || Event::Cancelled { client_id, market, lots });
        self.withdraw_order(slot);
    }

    pub(super) fn replace(
        &mut self,
        account: AccountId,
        order: &OrderRef,
        (price, lots): (Ticks, Lots),
        is_modify: bool,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let Some(slot) = self.find_order(account, order) else {
            out.events.push((account, Event::Gone(order.clone())));
            return Ok(());
        };
        let old @ Resting { client_id, market, .. } = self.books.get(slot);
        let order = &Order { price, lots, ..old.order() };
        self.shard(account).check_replace(account, order)?;
        let replaced = |order_id| Event::Replaced { client_id, market, order_id, price, lots };
        if keeps_place(&old, price, lots) {
            self.resize_order(slot, lots);
            if lots < old.lots {
                self.vacate(StakeId(old.group));
            }
            out.events.push((account, replaced(old.id)));
            out.filled_so_far(account, &old.order(), old.filled, None);
            return Ok(());
        }
        let extras = &self.extras_of(slot);
        let incoming = &Incoming::replacing(slot, &old, order, extras);
        if !is_modify && self.keeps_turn(&old, price, lots) {
            self.hold_unchecked(incoming, replaced, out);
            self.held.pass_turn_on(old.id);
            return Ok(());
        }
        self.enter(incoming, replaced, out)
    }
}

/// Whether a replace leaves an order its id and its place.
pub(super) fn keeps_place(old: &Resting, price: Ticks, lots: Lots) -> bool {
    only_shrinks(old, price, lots) && !old.flags.is_held()
}

fn only_shrinks(old: &Resting, price: Ticks, lots: Lots) -> bool {
    price == old.price && lots <= old.lots
}

impl Common {
    /// Whether a replace leaves a held order its turn.
    #[inline(always)]
    pub(super) fn keeps_turn(&self, old: &Resting, price: Ticks, lots: Lots) -> bool {
        old.flags.is_held() && only_shrinks(old, price, lots) && self.rules.keeps_turns()
    }

    #[inline(always)]
    pub(super) fn is_dust(&self, market: MarketId, lots: Lots, price: Ticks) -> bool {
        let market = self.market_row(market);
        self.guards.is_dust(market.value(lots.0 as i64, price.max(market.mark)))
    }
}

impl AccountShard {
    /// Reduce-only orders need no margin, so without a bound one lot could back a book full of them.
    #[inline(never)]
    pub(super) fn has_room_to_reduce(&self, account: AccountId, order: &Order) -> bool {
        let is_full = |id| self.reducing(id, order.side).nth(REDUCING_MAX - 1).is_some();
        !self.find_stake(account, order.market).is_some_and(is_full)
    }
}

impl<S: Reads> Shard<'_, S> {
    /// A place's checks before those of entry, but for the size of the table.
    #[inline(always)]
    pub(super) fn check_place(
        &self,
        account: AccountId,
        order: &Order,
        extras: &OrderExtras,
    ) -> Result<(), Reject> {
        let market = self.common.known_market(order.market)?;
        check(self.common.controls.status(account).allows(order), Reject::AccountRestricted)?;
        market.check_open()?;
        market.check_price(order.price)?;
        if let Some(Trigger::Stop(level) | Trigger::TakeProfit(level)) = extras.trigger {
            market.check_price(level)?;
        }
        check_size(order.lots)?;
        self.check_value(account, order)?;
        let taken = self.find_named(account, order.client_id).is_some()
            || extras.tag.is_some_and(|tag| self.find_tagged(account, tag).is_some());
        check(!taken, Reject::DuplicateClientId)?;
        if !order.tif.is_immediate() || extras.trigger.is_some() {
            check(self.has_room_for_order(account), Reject::OpenOrderLimit)?;
            let holds_margin = !order.reduce_only && extras.trigger.is_none();
            check(holds_margin || self.has_room_without_margin(account), Reject::OpenOrderLimit)?;
            check(
                !order.reduce_only || self.has_room_to_reduce(account, order),
                Reject::OpenOrderLimit,
            )?;
        }
        Ok(())
    }

    /// A replace's checks before those of entry, for what the order is to become.
    #[inline(always)]
    pub(super) fn check_replace(&self, account: AccountId, order: &Order) -> Result<(), Reject> {
        let market = self.common.market_row(order.market);
        check(self.common.controls.status(account).allows(order), Reject::AccountRestricted)?;
        market.check_open()?;
        market.check_price(order.price)?;
        check_size(order.lots)?;
        self.check_value(account, order)
    }

    /// Dust in a book would use up the steps of whoever has to trade through it.
    #[inline(always)]
    fn check_value(&self, account: AccountId, order: &Order) -> Result<(), Reject> {
        if !self.common.is_dust(order.market, order.lots, order.price) || order.tif.is_immediate() {
            return Ok(());
        }
        let held = self.find_stake(account, order.market).map(|id| self.position(id).size());
        let closes_all = order.reduce_only && order.lots >= held.unwrap_or_default();
        check(closes_all, Reject::SizeOutOfRange)
    }
}
