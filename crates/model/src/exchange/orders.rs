//! Placing, replacing and cancelling.

use super::{matching::Taker, *};

pub const BLOCK_REMOVALS: u64 = 50_000;

impl Live {
    pub fn lots(&self) -> i128 {
        self.order.lots.0.into()
    }

    /// What it adds to its stake's open size.
    pub fn counted_lots(&self) -> i128 {
        if self.order.reduce_only || self.extras.trigger.is_some() { 0 } else { self.lots() }
    }

    /// Why it may neither trade nor trigger, if so.
    pub fn doomed(&self) -> Option<RemoveReason> {
        self.doom.or(self.is_left_over.then_some(RemoveReason::ReduceOnly))
    }

    fn queue_place(&self) -> (i64, OrderId) {
        let price = i64::from(self.order.price.0);
        (if self.order.side == Side::Buy { -price } else { price }, self.id)
    }
}

pub(super) fn is_immediate(order: &Order) -> bool {
    matches!(order.tif, TimeInForce::ImmediateOrCancel | TimeInForce::FillOrKill)
}

fn check_size(lots: Lots) -> Result<(), Reject> {
    need((1..1 << 36).contains(&lots.0), Reject::SizeOutOfRange)
}

impl Exchange {
    pub(super) fn place(
        &mut self,
        who: AccountId,
        order: Order,
        sent_extras: Option<Box<OrderExtras>>,
    ) -> Result<(), Reject> {
        let extras = sent_extras.as_deref().copied().unwrap_or_default();
        self.check_market(order.market)?;
        let market = self.market(order.market);
        need(market.status == MarketStatus::Open, Reject::MarketNotOpen)?;
        market.check_price(order.price)?;
        if let Some(Trigger::Stop(level) | Trigger::TakeProfit(level)) = extras.trigger {
            market.check_price(level)?;
        }
        check_size(order.lots)?;
        self.check_value(who, order)?;
        let tag = extras.tag.map(|tag| OrderRef::Tag(tag.into()));
        let mut names = [OrderRef::Id(order.client_id)].into_iter().chain(tag);
        need(names.all(|name| self.find(who, &name).is_none()), Reject::DuplicateClientId)?;
        let has_room = self.account(who).orders.len() < self.limits.open_orders_max as usize;
        let is_alike = |it: &&Live| {
            (it.order.reduce_only, it.order.market, it.order.side)
                == (true, order.market, order.side)
        };
        let has_room = has_room
            && (!order.reduce_only
                || self.account(who).orders.values().filter(is_alike).count() < 256);
        need(
            has_room || (is_immediate(&order) && extras.trigger.is_none()),
            Reject::OpenOrderLimit,
        )?;
        let result = |order_id| Event::Placed { order, order_id, extras: sent_extras };
        let new =
            Live { owner: who, id: OrderId(0), order, extras, doom: None, is_left_over: false };
        self.enter(None, new, result)
    }

    fn check_value(&self, who: AccountId, order: Order) -> Result<(), Reject> {
        let (market, lots) = (self.market(order.market), i128::from(order.lots.0));
        let value = market.value(lots, order.price).max(market.value(lots, market.mark));
        let closes_all = order.reduce_only && lots >= self.stake(who, order.market).lots.abs();
        let is_enough = value >= ceil(self.guards.funding_depth.0, 1_000);
        need(is_enough || closes_all || is_immediate(&order), Reject::SizeOutOfRange)
    }

    pub(super) fn replace(
        &mut self,
        who: AccountId,
        name: &OrderRef,
        price: Ticks,
        lots: Lots,
    ) -> Result<(), Reject> {
        let Some(old) = self.find(who, name) else {
            self.tell(who, Event::Gone(name.clone()));
            return Ok(());
        };
        let Order { client_id, market, .. } = old.order;
        need(self.market(market).status == MarketStatus::Open, Reject::MarketNotOpen)?;
        self.market(market).check_price(price)?;
        check_size(lots)?;
        self.check_value(who, Order { price, lots, ..old.order })?;
        let result = |order_id| Event::Replaced { client_id, market, order_id, price, lots };
        if price == old.order.price && lots <= old.order.lots {
            self.resize(old, lots);
            self.tell(who, result(old.id));
            return Ok(());
        }
        let new = Live {
            order: Order { price, lots, ..old.order },
            doom: None,
            is_left_over: false,
            ..old
        };
        self.enter(Some(old), new, result)
    }

    pub(super) fn modify(&mut self, who: AccountId, modify: &Modify) -> Result<(), Reject> {
        let Modify { name, order: new, extras } = modify;
        if let Some(old) = self.find(who, name) {
            need(modify.fits(&old.order, &old.extras), Reject::SettingOutOfRange)?;
            let crosses = self.best_within(new.market, new.side, new.price).is_some();
            need(extras.trigger.is_some() || !crosses, Reject::WouldCross)?;
        }
        self.replace(who, name, new.price, new.lots)
    }

    pub(super) fn cancel(&mut self, who: AccountId, name: &OrderRef) {
        let Some(live) = self.find(who, name) else {
            return self.tell(who, Event::Gone(name.clone()));
        };
        let Order { client_id, market, lots, .. } = live.order;
        self.withdraw(live);
        self.tell(who, Event::Cancelled { client_id, market, lots });
    }

    pub(super) fn cancel_all(
        &mut self,
        who: AccountId,
        reason: RemoveReason,
        in_scope: impl Fn(MarketId) -> bool,
    ) {
        for live in self.orders_by_market(who).into_iter().filter(|l| in_scope(l.order.market)) {
            if self.in_action || self.removals < BLOCK_REMOVALS {
                self.removals += 1;
                self.remove(live, reason);
            } else {
                let doomed = Live { doom: Some(reason), ..live };
                self.account_mut(who).orders.insert(live.order.client_id, doomed);
            }
        }
    }

    /// An order's price, kept within the band.
    pub(super) fn banded(&self, order: Order) -> Ticks {
        let (mark, price) = (i128::from(self.market(order.market).mark.0), order.price.0.into());
        let width = floor(mark * i128::from(self.guards.band.0), MILLION);
        Ticks(match order.side {
            Side::Buy => (mark + width).min(price),
            Side::Sell => (mark - width).max(price),
        } as u32)
    }

    /// Gives `new` the next order id, in place of `old`, and matches it unless it waits for a
    /// trigger. A reject changes nothing but the count of steps.
    pub(super) fn enter(
        &mut self,
        old: Option<Live>,
        new: Live,
        result: impl FnOnce(OrderId) -> Event,
    ) -> Result<(), Reject> {
        let new = Live { id: OrderId(self.last_order + 1), ..new };
        let waits = new.extras.trigger.is_some();
        let backing = if waits { None } else { self.check_entry(old, new)? };
        let saved = (new.order.tif == TimeInForce::FillOrKill).then(|| self.clone());
        old.inspect(|old| self.withdraw(*old));
        backing.inspect(|amount| self.back_order(new, *amount));
        self.last_order += 1;
        self.insert(new);
        self.tell(new.owner, result(new.id));
        if waits {
            return Ok(());
        }
        let Order { market, side, price, .. } = new.order;
        let limit = self.banded(new.order);
        let mut stopped =
            self.sweep(Taker { limit, ..Taker::order(new) }, self.steps_allowed()).stopped;
        let could_go_on =
            self.best_within(market, side, price).is_some() || !is_immediate(&new.order);
        if limit != price && could_go_on {
            stopped = stopped.or(Some(RemoveReason::PriceBand));
        }
        let Some(left) = self.find(new.owner, &OrderRef::Id(new.order.client_id)) else {
            self.clear_leftovers();
            return Ok(());
        };
        if let Some(saved) = saved {
            *self = Self { steps: self.steps, dust: self.dust, ..saved };
            return Err(Reject::CannotFill);
        }
        if let Some(reason) = stopped.or(is_immediate(&new.order).then_some(RemoveReason::Unfilled))
        {
            self.remove(left, reason);
            // It never rested.
            self.vacated.pop();
        }
        self.clear_leftovers();
        Ok(())
    }

    fn check_entry(&self, old: Option<Live>, new: Live) -> Result<Option<i128>, Reject> {
        let Order { market, side, price, tif, reduce_only, .. } = new.order;
        let mut wallet = self.account(new.owner).wallet.clone();
        let before = wallet.stake(market);
        need(!reduce_only || before.closable(side) > 0, Reject::WouldIncrease)?;
        let crosses = self.best_within(market, side, price).is_some();
        need(tif != TimeInForce::PostOnly || !crosses, Reject::WouldCross)?;
        wallet.stake_mut(market).open[side as usize] +=
            new.counted_lots() - old.map_or(0, |old| old.counted_lots());
        let exposure = wallet.stake(market).exposure();
        need(new.counted_lots() == 0 || exposure <= 1 << 42, Reject::PositionLimit)?;
        let free = wallet.health(wallet.pool_of(market), &self.markets).free();
        let margin = self.check_free(new.owner, wallet.pool_of(market), free);
        if exposure > before.exposure() {
            let position_max = self.market(market).spec.terms.position_max.0.into();
            need(exposure <= position_max, Reject::PositionLimit)?;
            need(self.is_trusted(market), Reject::StalePrice)?;
            let Err(reason) = margin else { return Ok(None) };
            let own = wallet.stake(market).initial(self.market(market))
                - before.initial(self.market(market));
            return self.backing(new.owner, market, free, own).map(Some).ok_or(reason);
        }
        let adds_risk = new.counted_lots() > before.closable(side);
        need(!adds_risk || margin != Err(Reject::StalePrice), Reject::StalePrice).map(|()| None)
    }

    pub(super) fn find(&self, who: AccountId, name: &OrderRef) -> Option<Live> {
        let orders = &self.account(who).orders;
        match name {
            OrderRef::Id(id) => orders.get(id).copied(),
            OrderRef::Tag(tag) => orders.values().find(|l| l.extras.tag == Some(**tag)).copied(),
        }
    }

    pub(super) fn orders_by_market(&self, who: AccountId) -> Vec<Live> {
        let mut orders: Vec<Live> = self.account(who).orders.values().copied().collect();
        orders.sort_by_key(|live| (live.order.market, live.id));
        orders
    }

    /// One side of a book, in matching order.
    pub(super) fn queue(&self, market: MarketId, side: Side) -> impl Iterator<Item = Live> {
        let queue = self.market(market).queues[side as usize].values();
        queue.map(|(who, client_id)| self.account(*who).orders[client_id])
    }

    /// Removes an order, and tells its owner why.
    pub(super) fn remove(&mut self, live: Live, reason: RemoveReason) {
        let Order { client_id, market, lots, .. } = live.order;
        self.withdraw(live);
        self.tell(live.owner, Event::Removed { client_id, market, lots, reason });
    }

    fn withdraw(&mut self, live: Live) {
        self.delete(live);
        self.vacated.push((live.owner, live.order.market));
    }

    /// Changes an order's size where it stands. Nothing is left of an order of no size.
    pub(super) fn resize(&mut self, live: Live, lots: Lots) {
        self.delete(live);
        if lots > Lots::ZERO {
            self.insert(Live { order: Order { lots, ..live.order }, ..live });
        }
    }

    fn insert(&mut self, live: Live) {
        let Order { client_id, market, side, .. } = live.order;
        self.account_mut(live.owner).orders.insert(client_id, live);
        if live.extras.trigger.is_none() {
            let queue = &mut self.market_mut(market).queues[side as usize];
            queue.insert(live.queue_place(), (live.owner, client_id));
        }
        self.count_open(live, 1);
    }

    fn delete(&mut self, live: Live) {
        let Order { client_id, market, side, .. } = live.order;
        self.account_mut(live.owner).orders.remove(&client_id);
        self.market_mut(market).queues[side as usize].remove(&live.queue_place());
        self.count_open(live, -1);
    }

    fn count_open(&mut self, live: Live, orders: i128) {
        let (Order { market, side, .. }, lots) = (live.order, orders * live.counted_lots());
        self.account_mut(live.owner).wallet.stake_mut(market).open[side as usize] += lots;
        self.note(live.owner, Effect::Open { market, side, lots, orders });
    }
}
