//! Placing, replacing and cancelling.

use super::holding::Holding;
use super::matching::{Sweep, Taker};
use super::*;

const ACCOUNT_IN_VAIN: u64 = 1_000;
const BLOCK_IN_VAIN: u64 = 10_000;
const TRIGGER_STEPS: u64 = 1_000;
const FILL_OR_KILL_TRIGGER_STEPS: u64 = 5_000;

/// Why an order comes in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Operation,
    Trigger,
    Unfinished,
}

impl Live {
    pub fn lots(&self) -> i128 {
        self.order.lots.0.into()
    }

    /// What it adds to its stake's open size.
    pub fn counted_lots(&self) -> i128 {
        let is_idle = self.extras.trigger.is_some() || self.doomed().is_some();
        if self.order.reduce_only || is_idle { 0 } else { self.lots() }
    }

    pub fn name(&self) -> Name {
        (self.order.client_id, self.is_nameless().then_some(self.id))
    }

    /// Whether a replace to this price and size leaves it where it is.
    fn only_shrinks(&self, price: Ticks, lots: Lots) -> bool {
        price == self.order.price && lots <= self.order.lots
    }

    fn keeps_place(&self, price: Ticks, lots: Lots) -> bool {
        self.only_shrinks(price, lots) && !self.is_held()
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
        self.check_may_place(who, order)?;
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
        let has_room =
            self.account(who).orders.len() < self.limits_of(who).open_orders_max as usize;
        let exits = || self.exits_of(who, order.market, order.side).len();
        let has_room = has_room && (!order.reduce_only || exits() < dooms::EXITS_PER_SIDE);
        let has_room = has_room && !self.has_too_many_without_margin(who, &order, &extras);
        need(
            has_room || (is_immediate(&order) && extras.trigger.is_none()),
            Reject::OpenOrderLimit,
        )?;
        let result = |order_id| Event::Placed { order, order_id, extras: sent_extras.clone() };
        let (id, filled, is_due, is_asleep, doom, holding) = Default::default();
        let new = Live { owner: who, id, filled, is_due, is_asleep, order, extras, doom, holding };
        self.enter(Source::Operation, None, new, result)
    }

    /// A closing's order is the venue's, so only its market can refuse it. It takes the first name that is free.
    pub fn close_for_operator(
        &mut self,
        who: AccountId,
        mut order: Order,
        name_of: impl Fn(OrderId) -> ClientOrderId,
    ) -> Result<(), Reject> {
        need(self.market(order.market).status == MarketStatus::Open, Reject::MarketNotOpen)?;
        self.market(order.market).check_price(order.price)?;
        need(self.is_trusted(order.market), Reject::StalePrice)?;
        let id = loop {
            let id = self.next_order_id();
            order.client_id = name_of(id);
            if self.find(who, &OrderRef::Id(order.client_id)).is_none()
                && !self.is_in_a_bracket(who, order.market, order.client_id)
            {
                break id;
            }
        };
        let (extras, filled, is_due, is_asleep, doom, holding) = Default::default();
        let new = Live { owner: who, id, filled, is_due, is_asleep, order, extras, doom, holding };
        self.tell(who, Event::Placed { order, order_id: id, extras: None });
        self.insert(new);
        self.match_and_rest(Source::Operation, None, new, None)
    }

    fn has_too_many_without_margin(
        &self,
        who: AccountId,
        order: &Order,
        extras: &OrderExtras,
    ) -> bool {
        let is_free =
            |order: &Order, extras: &OrderExtras| order.reduce_only || extras.trigger.is_some();
        let account = self.account(who);
        is_free(order, extras)
            && account.master.is_some()
            && account.limits.open_orders_max == 0
            && account.orders.values().filter(|it| is_free(&it.order, &it.extras)).count() >= 10_000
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
        let filled = self.find(who, name).map_or(0, |old| old.filled.0);
        let lots = lots.total().map_or(lots, |total| Lots(total.0.saturating_sub(filled)));
        self.restate(who, name, (price, lots), Live::only_shrinks)
    }

    fn restate(
        &mut self,
        who: AccountId,
        name: &OrderRef,
        (price, lots): (Ticks, Lots),
        keeps_id: fn(&Live, Ticks, Lots) -> bool,
    ) -> Result<(), Reject> {
        let Some(old) = self.find(who, name) else {
            self.tell(who, Event::Gone(name.clone()));
            return Ok(());
        };
        let Order { client_id, market, .. } = old.order;
        self.check_replacement(who, Order { price, lots, ..old.order })?;
        let result = |order_id| Event::Replaced { client_id, market, order_id, price, lots };
        if keeps_id(&old, price, lots) {
            self.resize(old, lots);
            self.vacated.extend((lots < old.order.lots).then_some((who, market)));
            self.tell(who, result(old.id));
            self.tell_filled(old, None);
            return Ok(());
        }
        let new = Live { order: Order { price, lots, ..old.order }, holding: Holding::No, ..old };
        self.enter(Source::Operation, Some(old), new, result)
    }

    pub(super) fn modify(&mut self, who: AccountId, modify: &Modify) -> Result<(), Reject> {
        let Modify { name, order: new, extras } = modify;
        if let Some(old) = self.find(who, name) {
            need(modify.fits(&old.order, &old.extras), Reject::SettingOutOfRange)?;
            if extras.trigger.is_none() {
                self.check_rests(*new, old.keeps_place(new.price, new.lots))?;
            }
        }
        self.restate(who, name, (new.price, new.lots), Live::keeps_place)
    }

    pub(super) fn check_replacement(&self, who: AccountId, order: Order) -> Result<(), Reject> {
        self.check_may_place(who, order)?;
        need(self.market(order.market).status == MarketStatus::Open, Reject::MarketNotOpen)?;
        self.market(order.market).check_price(order.price)?;
        check_size(order.lots)?;
        self.check_value(who, order)
    }

    fn check_rests(&self, new: Order, keeps_place: bool) -> Result<(), Reject> {
        let crosses = self.would_cross(new) || self.may_hold(new) && self.reaches_any(new);
        need(!crosses, Reject::WouldCross)?;
        need(keeps_place || self.banded(new) == new.price, Reject::PriceOutOfRange)
    }

    pub(super) fn supersede(&mut self, who: AccountId, modify: &Modify) -> Result<(), Reject> {
        let is_by_tag = matches!(modify.name, OrderRef::Tag(_)) && modify.extras.tag.is_some();
        let differs = |it: &Live| {
            modify.is_of_kind(&it.order, &it.extras)
                && (is_by_tag || !modify.fits(&it.order, &it.extras))
        };
        let Some(old) = self.find(who, &modify.name).filter(differs) else {
            return self.modify(who, modify);
        };
        let order = Order { tif: old.order.tif, ..modify.order };
        let extras = OrderExtras { tag: modify.extras.tag.or(old.extras.tag), ..modify.extras };
        if extras.trigger.is_none() {
            self.check_rests(order, false)?;
        }
        self.check_replacement(who, order)?;
        if let Some(Trigger::Stop(level) | Trigger::TakeProfit(level)) = extras.trigger {
            self.market(order.market).check_price(level)?;
        }
        let tag =
            extras.tag.filter(|it| old.extras.tag != Some(*it)).map(|it| OrderRef::Tag(it.into()));
        let mut names = [OrderRef::Id(order.client_id)].into_iter().chain(tag);
        need(names.all(|name| self.find(who, &name).is_none()), Reject::DuplicateClientId)?;
        need(!self.is_in_a_bracket(who, order.market, order.client_id), Reject::DuplicateClientId)?;
        let new = Live { order, extras, filled: Lots::ZERO, holding: Holding::No, ..old };
        let result_at = self.events.len();
        self.enter(Source::Operation, Some(old), new, |order_id| Event::Placed {
            order,
            order_id,
            extras: Some(extras.into()),
        })?;
        let consequences = self.events.split_off(result_at + 1);
        self.tell_removed(old, RemoveReason::Superseded);
        self.events.extend(consequences);
        self.rename_in_brackets(old, order.client_id);
        Ok(())
    }

    pub(super) fn cancel(&mut self, who: AccountId, name: &OrderRef) {
        let Some(live) = self.find(who, name) else {
            return self.tell(who, Event::Gone(name.clone()));
        };
        let Order { client_id, market, lots, .. } = live.order;
        self.withdraw(live);
        self.tell(who, Event::Cancelled { client_id, market, lots });
    }

    pub(super) fn would_cross(&self, Order { market, side, price, .. }: Order) -> bool {
        self.within(market, side, price).any(|it| !it.is_passed_over())
    }

    /// An order's price, kept within the band.
    pub(super) fn banded(&self, order: Order) -> Ticks {
        self.within_band(order, self.guards.band)
    }

    pub fn within_band(&self, order: Order, band: Ppm) -> Ticks {
        let (mark, price) = (i128::from(self.market(order.market).mark.0), order.price.0.into());
        let width = floor(mark * i128::from(band.0), MILLION);
        Ticks(match order.side {
            Side::Buy => (mark + width).min(price),
            Side::Sell => (mark - width).max(price),
        } as u32)
    }

    /// Puts `new` in place of `old`, and matches it unless it waits for a trigger or is held. A reject
    /// changes nothing but the counts of work.
    pub(super) fn enter(
        &mut self,
        source: Source,
        old: Option<Live>,
        mut new: Live,
        result: impl Fn(OrderId) -> Event,
    ) -> Result<(), Reject> {
        let (waits, is_whole) =
            (new.extras.trigger.is_some(), new.order.tif == TimeInForce::FillOrKill);
        let may_hold = !waits && source == Source::Operation && self.may_hold(new.order);
        let awaits_position = may_hold && old.is_none() && self.has_nothing_to_reduce(new);
        let is_held = awaits_position
            || may_hold
                && (self.would_take(new.order) || old.is_none() && self.follows_a_held_entry(new));
        if !waits {
            let is_quote =
                source == Source::Operation && !new.order.reduce_only && !is_immediate(&new.order);
            need(!is_quote || !self.is_frozen(new.owner, new.order.market), Reject::Frozen)?;
            need(awaits_position || !self.has_nothing_to_reduce(new), Reject::WouldIncrease)?;
            self.check_post_only(new.order)?;
            self.check_margin(old, new)?;
            self.check_vanity(new)?;
            let is_post_only_replace =
                old.is_some_and(|it| !it.is_held()) && new.order.tif == TimeInForce::PostOnly;
            need(!(is_held && is_post_only_replace), Reject::WouldCross)?;
        }
        let saved = (is_whole && !waits && !is_held).then(|| self.clone());
        old.inspect(|old| self.withdraw(*old));
        if source != Source::Unfinished {
            (new.id, new.is_due, new.is_asleep) = (self.next_order_id(), false, false);
            self.tell(new.owner, result(new.id));
        }
        if source == Source::Operation {
            self.tell_filled(new, None);
        }
        if is_held {
            self.hold(new, result(new.id));
            return Ok(());
        }
        self.insert(new);
        if waits { Ok(()) } else { self.match_and_rest(source, old, new, saved) }
    }

    /// Matches an order that has come in. A fill-or-kill order that fails goes back to `saved`.
    pub(super) fn match_and_rest(
        &mut self,
        source: Source,
        old: Option<Live>,
        new: Live,
        saved: Option<Self>,
    ) -> Result<(), Reject> {
        let Sweep { stopped, met, passed, .. } = self.match_order(source, new);
        let left = self.as_it_is(&new);
        let is_filled = left.is_none_or(|left| self.closes_a_part && left.lots() == 1);
        let waits = self.closes_a_part && !is_immediate(&new.order);
        let stopped = stopped.or(waits.then_some(RemoveReason::WorkLimit));
        let is_cut_short = source != Source::Operation
            && match stopped {
                Some(RemoveReason::MarginShort) => {
                    new.order.reduce_only && self.withdrawals.owed_by(new.owner) > 0
                }
                _ => matches!(stopped, Some(RemoveReason::StalePrice | RemoveReason::WorkLimit)),
            };
        if let Some(saved) = saved.filter(|_| !is_filled) {
            *self = Self { steps: self.steps, removals: self.removals, dust: self.dust, ..saved };
            self.count_in_vain(new.owner, met);
            return Err(match stopped {
                _ if is_cut_short => Reject::StalePrice,
                _ if !self.is_in_request() => Reject::CannotFill,
                Some(RemoveReason::WorkLimit) => Reject::TooManyMatches,
                Some(RemoveReason::ReduceOnly | RemoveReason::Bracket) => Reject::WouldIncrease,
                Some(RemoveReason::StalePrice) => Reject::StalePrice,
                Some(RemoveReason::MarginShort) => Reject::MarginShort,
                _ => Reject::CannotFill,
            });
        }
        self.count_in_vain(new.owner, passed);
        match (left, stopped.or(is_immediate(&new.order).then_some(RemoveReason::Unfilled))) {
            (None, _) => {}
            (Some(left), _) if is_cut_short => {
                self.leave_unfinished(old.expect("it waited"), left, left.id);
            }
            (Some(left), Some(reason)) => {
                self.remove(left, reason);
                // It never rested.
                self.vacated.pop();
            }
            (Some(mut left), None) => {
                if source == Source::Unfinished {
                    self.delete(left);
                    left.id = self.next_order_id();
                    self.insert(left);
                    let (Order { client_id, market, .. }, order_id) = (left.order, left.id);
                    self.tell(left.owner, Event::Triggered { client_id, market, order_id });
                }
                self.borrow_for(left);
            }
        }
        self.clear_leftovers();
        Ok(())
    }

    pub(super) fn next_order_id(&mut self) -> OrderId {
        self.last_order += 1;
        OrderId(self.last_order)
    }

    /// Where the counter will stand once so many more ids are used up.
    pub fn order_id_after(&self, ids: usize) -> OrderId {
        OrderId(self.last_order + ids as u64)
    }

    pub fn use_up_order_ids(&mut self, last: OrderId) {
        assert!(self.last_order <= last.0, "an operation took more ids than it uses up");
        self.last_order = last.0;
    }

    fn match_order(&mut self, source: Source, live: Live) -> Sweep {
        let (Order { market, side, price, tif, .. }, limit) = (live.order, self.banded(live.order));
        let steps = match source {
            Source::Operation => self.steps_allowed(),
            _ if tif == TimeInForce::FillOrKill => FILL_OR_KILL_TRIGGER_STEPS,
            _ => TRIGGER_STEPS,
        };
        self.is_on_trial = tif == TimeInForce::FillOrKill;
        let taker = Taker { limit, ..Taker::order(live) };
        let mut sweep = if self.is_in_request() {
            self.sweep_for_request(taker)
        } else {
            self.sweep(taker, steps)
        };
        if std::mem::take(&mut self.is_on_trial) && !self.in_action {
            self.age_dooms();
        }
        let could_go_on = self.within(market, side, price).next().is_some();
        if limit != price && (could_go_on || !is_immediate(&live.order)) {
            sweep.stopped = sweep.stopped.or(Some(RemoveReason::PriceBand));
        }
        sweep
    }

    pub(super) fn is_in_request(&self) -> bool {
        !self.in_action && !self.in_close
    }

    fn count_in_vain(&mut self, who: AccountId, orders: u64) {
        self.account_mut(who).met_in_vain += if self.is_in_request() { orders } else { 0 };
    }

    pub(super) fn check_vanity(&self, Live { owner, order, .. }: Live) -> Result<(), Reject> {
        let may_be_vain = order.tif == TimeInForce::FillOrKill
            || !self.is_trusted(order.market)
            || order.tif != TimeInForce::PostOnly
                && self.market_ids().into_iter().any(|it| self.trust(it) == Trust::Jumping);
        let own = self.account(owner).met_in_vain;
        let all = || self.accounts.values().map(|it| it.met_in_vain).sum::<u64>();
        let is_spent = own >= ACCOUNT_IN_VAIN || own > 0 && all() >= self.budget(BLOCK_IN_VAIN);
        need(!(self.is_in_request() && may_be_vain && is_spent), Reject::RateLimit)
    }

    pub(super) fn has_nothing_to_reduce(&self, Live { owner, order, .. }: Live) -> bool {
        order.reduce_only && self.stake(owner, order.market).closable(order.side) == 0
    }

    pub(super) fn check_post_only(&mut self, order: Order) -> Result<(), Reject> {
        let Order { market, side, price, tif, .. } = order;
        if tif == TimeInForce::PostOnly {
            let is_pulled = |it: &Live| it.is_quote() && self.pulls_due.contains(&it.owner);
            let reached = self.within(market, side, price).filter(|it| !it.is_passed_over());
            let dead: Vec<_> = reached.map(|it| it.doomed().is_some() || is_pulled(&it)).collect();
            let looks = dead.iter().take_while(|it| self.in_action && **it).count();
            self.steps += looks as u64;
            need(looks == dead.len(), Reject::WouldCross)?;
        }
        Ok(())
    }

    fn check_margin(&self, old: Option<Live>, new: Live) -> Result<(), Reject> {
        let Order { market, side, .. } = new.order;
        let mut wallet = self.account(new.owner).wallet.clone();
        let before = wallet.stake(market);
        wallet.stake_mut(market).open[side as usize] +=
            new.counted_lots() - old.map_or(0, |old| old.counted_lots());
        let open = wallet.stake(market).open[side as usize];
        if open > before.open[side as usize] {
            let lots = margin::signed(side, before.lots) + open;
            need(self.firm_allows_position((new.owner, market), lots, 0), Reject::PositionLimit)?;
        }
        let exposure = wallet.stake(market).exposure();
        need(new.counted_lots() == 0 || exposure <= 1 << 42, Reject::PositionLimit)?;
        let free = wallet.health(wallet.pool_of(market), &self.markets).free();
        let margin = self.check_free(new.owner, wallet.pool_of(market), free);
        if exposure > before.exposure() {
            need(self.market(market).allows_position(exposure), Reject::PositionLimit)?;
            need(self.is_trusted(market), Reject::StalePrice)?;
            let adds = wallet.stake(market).initial(self.market(market))
                - before.initial(self.market(market));
            let could_take = |doubt| self.could_take((new.owner, market), free, adds, doubt);
            return match margin {
                Err(_) if could_take(0) => {
                    need(could_take(self.doubt(new.owner, Pool::Cross).loss), Reject::StalePrice)
                }
                Err(_) if free + self.free_in_doubt(new.owner, wallet.pool_of(market)) >= 0 => {
                    Err(Reject::StalePrice)
                }
                _ => margin,
            };
        }
        let adds_risk = new.counted_lots() > before.closable(side);
        need(!adds_risk || margin != Err(Reject::StalePrice), Reject::StalePrice)
    }

    pub(super) fn find(&self, who: AccountId, name: &OrderRef) -> Option<Live> {
        let orders = &self.account(who).orders;
        match name {
            OrderRef::Id(id) => orders.get(&(*id, None)).copied(),
            OrderRef::Tag(tag) => orders
                .values()
                .find(|it| it.extras.tag == Some(**tag) && !it.is_nameless())
                .copied(),
        }
    }

    /// A stake's orders, oldest first.
    pub(super) fn orders_in(&self, who: AccountId, market: MarketId) -> Vec<Live> {
        let orders = self.account(who).orders.values().filter(|it| it.order.market == market);
        let mut orders: Vec<Live> = orders.copied().collect();
        orders.sort_by_key(|live| live.id);
        orders
    }

    /// One side of a book, in matching order.
    pub(super) fn queue(&self, market: MarketId, side: Side) -> impl Iterator<Item = Live> {
        let queue = self.market(market).queues[side as usize].values();
        queue.map(|(who, name)| self.account(*who).orders[name])
    }

    /// Removes an order, and tells its owner why.
    pub(super) fn remove(&mut self, live: Live, reason: RemoveReason) {
        self.withdraw(live);
        self.tell_removed(live, reason);
    }

    fn tell_removed(&mut self, live: Live, reason: RemoveReason) {
        let Order { client_id, market, lots, .. } = live.order;
        if !matches!(reason, RemoveReason::Unfilled | RemoveReason::CancelAll) {
            self.tell_filled(live, Some(reason));
        }
        self.tell_about(live.owner, Some(live), Event::Removed { client_id, market, lots, reason });
    }

    /// Tells what an order has traded, as it is replaced or removed.
    pub(super) fn tell_filled(&mut self, live: Live, removed: Option<RemoveReason>) {
        let (Order { client_id, market, .. }, lots) = (live.order, live.filled);
        if lots > Lots::ZERO {
            let event = Event::FilledSoFar(FilledSoFar { client_id, market, lots, removed }.into());
            self.tell_about(live.owner, Some(live), event);
        }
    }

    pub(super) fn withdraw(&mut self, live: Live) {
        self.delete(live);
        if !live.doom.is_by_cancel_all {
            self.vacated.push((live.owner, live.order.market));
        }
    }

    /// Changes an order's size where it stands. Nothing is left of an order of no size.
    pub(super) fn resize(&mut self, live: Live, lots: Lots) {
        self.delete(live);
        if lots > Lots::ZERO {
            self.insert(Live { order: Order { lots, ..live.order }, ..live });
        }
    }

    pub(super) fn insert(&mut self, live: Live) {
        let Order { market, side, .. } = live.order;
        self.account_mut(live.owner).orders.insert(live.name(), live);
        if live.extras.trigger.is_none() && !live.is_held() {
            let queue = &mut self.market_mut(market).queues[side as usize];
            queue.insert(live.queue_place(), (live.owner, live.name()));
        }
        self.count_open(live, 1);
    }

    pub(super) fn delete(&mut self, live: Live) {
        let Order { market, side, .. } = live.order;
        self.account_mut(live.owner).orders.remove(&live.name());
        self.market_mut(market).queues[side as usize].remove(&live.queue_place());
        self.count_open(live, -1);
    }

    fn count_open(&mut self, live: Live, orders: i128) {
        let (Order { market, side, .. }, lots) = (live.order, orders * live.counted_lots());
        self.account_mut(live.owner).wallet.stake_mut(market).open[side as usize] += lots;
        self.note(live.owner, Effect::Open { market, side, lots, orders });
    }
}
