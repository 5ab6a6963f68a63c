//! The checks of a place and a replace that come before those of [entry](super::accepting).

use crate::limits::{REDUCING_MAX, check, check_size};
use crate::state::{AccountShard, Common, Reads, Shard};
use kestrel_types::*;

impl Common {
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
        self.common.controls.check_order(account, order, market)?;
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
        self.common.controls.check_order(account, order, market)?;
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
