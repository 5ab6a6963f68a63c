//! An [accepted](super::accepting) order's matching, what becomes of the rest, and the checks of its entry.

use super::matching::{Matched, Taker, TakingOrder};
use super::trade::Doubts;
use crate::limits::*;
use crate::math::{self, MILLION};
use crate::state::{AccountShard, Common, ShardMut};
use crate::state::{Firing, Phase, StakeId, counted_lots};
use crate::{Engine, Output};
use kestrel_book::{Flags, Resting, Slot};
use kestrel_types::*;

#[derive(Clone, Copy)]
pub(super) struct Incoming<'a> {
    pub account: AccountId,
    pub stake: StakeId,
    pub order: &'a Order,
    pub extras: &'a OrderExtras,
    /// The live order whose place it takes, if it is accepted.
    pub replaces: Option<Slot>,
    /// That order's first place.
    pub origin: Option<OrderId>,
    /// The sum of that order's fills.
    pub filled: Lots,
    /// The trigger that has brought it in.
    pub fired: Option<Trigger>,
}

impl<'a> Incoming<'a> {
    pub const NO_EXTRAS: OrderExtras = OrderExtras { tag: None, trigger: None };

    /// A place.
    #[inline(always)]
    pub fn new(
        account: AccountId,
        stake: StakeId,
        order: &'a Order,
        extras: &'a OrderExtras,
    ) -> Self {
        let (replaces, origin, filled, fired) = (None, None, Lots::ZERO, None);
        Self { account, stake, order, extras, replaces, origin, filled, fired }
    }

    #[inline(always)]
    pub fn replacing(slot: Slot, old: &Resting, order: &'a Order, extras: &'a OrderExtras) -> Self {
        let new = Self::new(old.account, StakeId(old.group), order, extras);
        Self { replaces: Some(slot), origin: Some(old.origin), filled: old.filled, ..new }
    }

    /// As it is stored, whole, under an id.
    #[inline(always)]
    pub fn resting(&self, id: OrderId, flags: Flags) -> Resting {
        let new = Resting::new(id, self.account, self.stake.0, self.order, flags);
        Resting { origin: self.origin.unwrap_or(id), filled: self.filled, ..new }
    }

    /// A held immediate order has no name, and a tag is one.
    #[inline(always)]
    pub fn extras_while_held(&self) -> &'a OrderExtras {
        if self.order.tif.is_immediate() { &Self::NO_EXTRAS } else { self.extras }
    }
}

/// What matching left of an order, and why that may not rest.
pub(super) type Left = (Lots, Option<RemoveReason>);

impl Engine {
    #[inline(always)]
    pub(super) fn check_post_only(&mut self, order: &Order) -> Result<(), Reject> {
        check(order.tif != TimeInForce::PostOnly || !self.would_trade(order), Reject::WouldCross)
    }

    #[inline(always)]
    pub(super) fn would_trade(&mut self, order: &Order) -> bool {
        let next = self.next_alive(order.market, order.side, order.price, None);
        next.is_some_and(|slot| self.action.is_none() || self.reaches_live_order(order, slot))
    }

    /// The book does not pass over what the running slow block has doomed, so an action pays to look past each.
    #[cold]
    fn reaches_live_order(&mut self, order: &Order, mut slot: Slot) -> bool {
        while self.why_dead(&self.books.get(slot)).is_some() && self.spend_work() {
            match self.next_alive(order.market, order.side, order.price, Some(slot)) {
                Some(next) => slot = next,
                None => return false,
            }
        }
        true
    }

    /// Gives the order's id.
    #[inline(always)]
    pub(super) fn accept(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> OrderId {
        self.venue.last_order.0 += 1;
        out.emit(incoming.account, || result(self.venue.last_order));
        if let Some(slot) = incoming.replaces {
            if incoming.fired.is_none() {
                out.filled_so_far(incoming.account, incoming.order, incoming.filled, None);
            }
            self.withdraw_order(slot);
        }
        self.venue.last_order
    }

    #[inline(always)]
    pub(super) fn rest(&mut self, incoming: &Incoming, lots: Lots) {
        let resting = self.as_resting(incoming, lots);
        self.add_order(resting, incoming.extras);
        if self.is_isolated(incoming.stake) {
            self.borrow_for(&resting);
        }
    }

    /// So many lots of the order that has just taken its id.
    #[inline(always)]
    pub(super) fn as_resting(&self, incoming: &Incoming, lots: Lots) -> Resting {
        let whole =
            incoming.resting(self.venue.last_order, Flags::new(incoming.order, incoming.extras));
        Resting { lots, filled: self.filled_leaving(incoming, lots), ..whole }
    }

    /// The sum of an order's fills, once matching has left it so many lots.
    #[inline(always)]
    pub(super) fn filled_leaving(&self, incoming: &Incoming, left: Lots) -> Lots {
        self.filled_after(incoming.filled, incoming.order.lots - left)
    }

    #[inline(never)]
    pub(super) fn accept_and_match(
        &mut self,
        incoming: &Incoming,
        result: impl FnOnce(OrderId) -> Event,
        out: &mut Output,
    ) -> Result<(), Reject> {
        match self.execute(incoming, |this, out| this.accept(incoming, result, out), out)? {
            (Lots::ZERO, _) => {}
            (lots, None) => self.rest(incoming, lots),
            (lots, Some(why)) if incoming.goes_on_after(why) => {
                self.leave_unfinished(incoming, lots)
            }
            (lots, Some(why)) => {
                let filled = self.filled_leaving(incoming, lots);
                out.filled_so_far(incoming.account, incoming.order, filled, Some(why));
                out.removed(incoming.account, &Order { lots, ..*incoming.order }, why);
            }
        }
        self.clear_leftovers(out);
        Ok(())
    }

    /// Matches an order under the id that `accept` gives it.
    #[inline(always)]
    pub(super) fn execute(
        &mut self,
        incoming: &Incoming,
        accept: impl FnOnce(&mut Self, &mut Output) -> OrderId,
        out: &mut Output,
    ) -> Result<Left, Reject> {
        let order = incoming.order;
        // Its last fill would tell everybody that it has ended.
        let kept = Lots(self.closes_a_part(incoming).into());
        let goes_on = (kept > Lots::ZERO).then_some(RemoveReason::WorkLimit);
        let attempt = |this: &mut Self, out: &mut Output| {
            let id = accept(this, out);
            let mut matched = this.take(incoming, id, kept, out);
            matched.stop = matched.stop.map(|why| this.spare_debtors_stop(incoming, why));
            matched
        };
        if order.tif == TimeInForce::FillOrKill {
            // Only matching knows which makers can afford to trade, so it tries and undoes.
            let all = |this: &mut Self, out: &mut Output| match attempt(this, out) {
                matched if matched.left == kept => Ok(matched),
                matched => Err(matched),
            };
            let matched =
                self.while_trying(|this| this.all_or_nothing(out, all)).map_err(|failed| {
                    self.count_in_vain(incoming, failed.met);
                    let waits = failed.stop.is_some_and(|why| incoming.goes_on_after(why));
                    // That reason makes a trigger wait, and reaches no client.
                    if waits { Reject::StalePrice } else { self.why_killed(incoming, failed.stop) }
                })?;
            self.count_in_vain(incoming, matched.passed);
            return Ok((kept, goes_on));
        }
        let Matched { left, stop, passed, .. } = attempt(self, out);
        self.count_in_vain(incoming, passed);
        if left == kept && goes_on.is_some() {
            return Ok((kept, goes_on));
        }
        // Left to rest beyond the band, it would only trade there a moment later.
        let is_immediate = order.tif.is_immediate();
        let is_banded = self.within_band(order) != order.price
            && (!is_immediate || {
                self.books.catch_up(order.market, order.side);
                self.books.crossed(order.market, order.side, order.price).is_some()
            });
        let stop = stop.or(is_banded.then_some(RemoveReason::PriceBand));
        Ok((left, stop.or(is_immediate.then_some(RemoveReason::Unfilled)).or(goes_on)))
    }

    /// A deployed program expects `CannotFill`, and would revert on any other reason.
    fn why_killed(&self, incoming: &Incoming, stop: Option<RemoveReason>) -> Reject {
        let is_told = self.rules.tells_true_outcomes() && self.is_requested(incoming);
        match stop.filter(|_| is_told) {
            Some(RemoveReason::WorkLimit) => Reject::TooManyMatches,
            Some(RemoveReason::StalePrice) => Reject::StalePrice,
            Some(RemoveReason::MarginShort) => Reject::MarginShort,
            Some(RemoveReason::ReduceOnly | RemoveReason::Bracket) => Reject::WouldIncrease,
            _ => Reject::CannotFill,
        }
    }

    /// What an account owes keeps it from closing far from the mark. Its stop then waits for a better price.
    fn spare_debtors_stop(&self, incoming: &Incoming, why: RemoveReason) -> RemoveReason {
        let waits = why == RemoveReason::MarginShort
            && incoming.fired.is_some()
            && incoming.order.reduce_only
            && self.owes(incoming.account)
            && self.rules.keeps_debtors_stops();
        if waits { RemoveReason::StalePrice } else { why }
    }

    fn take(&mut self, incoming: &Incoming, id: OrderId, kept: Lots, out: &mut Output) -> Matched {
        let Order { client_id, market, side, lots, tif, reduce_only, .. } = *incoming.order;
        let is_busy = self.block.work.is_spent(Phase::Takers);
        let steps_max = match (self.action, incoming.fired) {
            (Some(action), _) => action.steps.map_or(ORDER_STEPS, |it| it as u32),
            // It must fill within one close, so it may have all of this one.
            (_, Some(_)) if tif == TimeInForce::FillOrKill => Phase::Triggers.share(),
            (_, None) if is_busy && !self.has_spare_steps(incoming.account) => {
                ORDER_STEPS_WHEN_BUSY
            }
            _ => ORDER_STEPS,
        };
        let order = Some(TakingOrder { id, client_id, tag: incoming.extras.tag, tif, kept });
        let (stake, limit) = (incoming.stake, self.within_band(incoming.order));
        let account = incoming.account;
        let taker = Taker {
            account,
            stake,
            market,
            side,
            limit,
            lots,
            order,
            reduce_only,
            may_wait: false,
        };
        let matched = self.take_within(&taker, steps_max, out);
        if self.action.is_none() {
            let phase = match incoming.fired.map(Firing::is_unfinished) {
                None => Phase::Takers,
                Some(false) => Phase::Triggers,
                Some(true) if tif == TimeInForce::FillOrKill => Phase::Retries,
                Some(true) => Phase::Unfinished,
            };
            self.block.work.spend(phase, matched.steps);
            if phase == Phase::Takers && matched.steps > ORDER_STEPS_WHEN_BUSY {
                let customer = self.controls.customer_of(account);
                self.block.work.ascribe(phase, customer, matched.steps);
                self.block.work.spend(Phase::SpareTakers, if is_busy { matched.steps } else { 0 });
            }
        }
        matched
    }

    /// Whether an account's order has all its steps although the block's takers have used their share.
    #[cold]
    fn has_spare_steps(&self, account: AccountId) -> bool {
        let (work, customer) = (&self.block.work, self.controls.customer_of(account));
        self.rules.shares_work_among_customers()
            && !work.is_spent(Phase::SpareTakers)
            && work.used_by(Phase::Takers, customer) < CUSTOMER_WORK
    }

    #[inline]
    fn count_in_vain(&mut self, incoming: &Incoming, orders: u32) {
        if orders > 0 && self.is_requested(incoming) {
            *self.block.in_vain.entry(incoming.account).or_default() += orders;
            self.block.work.spend(Phase::InVain, orders);
        }
    }
}

impl Common {
    /// Orders that leave the book as it was could be sent without end, at no cost.
    #[inline(always)]
    pub(super) fn check_effort(&self, incoming: &Incoming) -> Result<(), Reject> {
        if self.block.in_vain.is_empty() { Ok(()) } else { self.check_effort_spent(incoming) }
    }

    #[cold]
    fn check_effort_spent(&self, incoming: &Incoming) -> Result<(), Reject> {
        let Order { tif, market, .. } = *incoming.order;
        let may_be_vain = tif == TimeInForce::FillOrKill
            || !self.is_trusted(market)
            || tif != TimeInForce::PostOnly && self.is_any_jumping();
        let allowed = if self.block.work.is_spent(Phase::InVain) { 0 } else { ACCOUNT_IN_VAIN };
        let is_spent = self.block.in_vain.get(&incoming.account).is_some_and(|it| *it >= allowed);
        check(!(may_be_vain && is_spent && self.is_requested(incoming)), Reject::RateLimit)
    }

    /// Triggers have budgets of their own, and programs pay gas.
    pub(super) fn is_requested(&self, incoming: &Incoming) -> bool {
        incoming.fired.is_none() && self.action.is_none()
    }

    /// The worst price at which an order trades.
    #[inline(always)]
    pub(super) fn within_band(&self, order: &Order) -> Ticks {
        math::less_eager(order.side, order.price, self.band(order.market, order.side))
    }

    /// The furthest through the mark that an order of this side trades.
    #[inline(always)]
    pub(super) fn band(&self, market: MarketId, side: Side) -> Ticks {
        let mark = i64::from(self.market_row(market).mark.0);
        let width = (mark as u64 * self.guards.band.0 as u64 / MILLION as u64) as i64;
        Ticks((mark + width * math::sign(side)).clamp(0, u32::MAX.into()) as u32)
    }
}

impl AccountShard {
    #[inline(always)]
    pub(super) fn check_reduces(&self, incoming: &Incoming) -> Result<(), Reject> {
        let Incoming { stake, order, .. } = *incoming;
        let has_position = || self.position(stake).closable(order.side) > Lots::ZERO;
        check(!order.reduce_only || has_position(), Reject::WouldIncrease)
    }
}

impl ShardMut<'_> {
    /// For an order that has no margin to spare, or is isolated.
    #[inline(never)]
    pub(super) fn check_margin(&mut self, incoming: &Incoming) -> Result<(), Reject> {
        let Incoming { account, stake: id, order, replaces, .. } = *incoming;
        let freed = replaces.map_or(0, |slot| counted_lots(&self.orders.get(slot)));
        let (reach, market) = (self.stakes.reach(id), self.common.market_row(order.market));
        let before = reach.exposure();
        let more = order.lots.0 as i64 - freed;
        let after = reach.exposure_with(order.side, more);
        let on_its_side = || reach.sides[order.side as usize] + more;
        let suits_firm = self.common.controls.firm_allows_position(account, market, on_its_side);
        check(suits_firm || more <= 0, Reject::PositionLimit)?;
        // Whether exposure rises is a coin toss for a maker, so that is tested last.
        if !market.allows(after) && after > before.min(EXPOSURE_MAX) {
            return Err(Reject::PositionLimit);
        }
        check(self.common.is_trusted(order.market) || after <= before, Reject::StalePrice)?;
        // No order needs more margin than its value, and that takes no division.
        let pool = self.pool_of(id);
        let at_most = market.value(order.lots.0 as i64, market.mark) + self.loss_in_doubt(pool);
        if self.plainly_has_free(pool, at_most) {
            return Ok(());
        }
        let market = self.common.market_row(order.market);
        let needed = reach.initial(market, after) - reach.initial(market, before);
        let Err(reason) = self.check_free(pool, needed) else { return Ok(()) };
        if after <= before {
            // Resting orders fill on less margin, so a pool in doubt gets no new ones that add risk.
            let adds_risk = order.lots > self.position(id).closable(order.side);
            return check(!(adds_risk && reason == Reject::StalePrice), reason);
        }
        let at_best = needed + self.doubt_if(Doubts::Favoured, pool);
        let reason = if self.has_free(pool, at_best) { Reject::StalePrice } else { reason };
        check(self.can_back(id, needed, needed, Doubts::Ignored), reason)?;
        check(self.can_back(id, needed, needed, Doubts::Counted), Reject::StalePrice)
    }
}
