//! Cancel-alls, and orders that wait to be removed.

use super::matching::Deal;
use super::*;
use std::collections::VecDeque;

pub(super) const BLOCK_REMOVALS: u64 = 50_000;
const CLOSE_LOOKS: usize = 50_000;
const BURST_LOOKS: usize = 400_000;
const TURN_LOOKS: usize = 250;
pub const EXITS_PER_SIDE: usize = 256;

/// Whether an order is doomed, and how.
#[derive(Clone, Copy, Debug, Default)]
pub struct Doom {
    /// The latest reason, unless that was only the end of its position.
    pub reason: Option<RemoveReason>,
    pub is_by_cancel_all: bool,
    /// Whether the running slow block or fill-or-kill order was the first to doom it.
    pub is_new: bool,
    /// If it is an exit whose position has ended, the last order id at the latest such end.
    pub left_over: Option<OrderId>,
}

impl Live {
    /// Why it may neither trade nor trigger, if so.
    pub fn doomed(&self) -> Option<RemoveReason> {
        self.doom.reason.or(self.doom.left_over.map(|_| RemoveReason::ReduceOnly))
    }

    pub fn is_passed_over(&self) -> bool {
        self.doom.reason.is_some() && !self.doom.is_new
    }
}

impl Exchange {
    pub(super) fn cancel_all(
        &mut self,
        who: AccountId,
        reason: RemoveReason,
        in_scope: impl Fn(MarketId) -> bool,
    ) {
        for market in self.market_ids().into_iter().filter(|id| in_scope(*id)) {
            for live in self.orders_in(who, market) {
                if self.in_action || self.removals < self.budget(BLOCK_REMOVALS) {
                    self.removals += 1;
                    self.remove(live, reason);
                }
            }
            if self.has_orders(who, market) {
                // All will go, so the closes begin again at once.
                self.to_look_at.remove(&(who, market));
                self.to_look_at_again.remove(&(who, market));
                self.doom_those(who, market, |_| true, reason);
                let orders = self.account_mut(who).orders.values_mut();
                orders.for_each(|it| it.doom.is_by_cancel_all |= it.order.market == market);
            }
        }
    }

    /// Removes an order that cannot make a deal, and says whether it has doomed those like it.
    pub(super) fn remove_unfit(&mut self, unfit: Live, deal: Deal, reason: RemoveReason) -> bool {
        let is_doubt =
            reason == RemoveReason::MarginShort && self.could_afford_without_doubt(unfit, deal);
        self.remove(unfit, reason);
        let dooms = !self.is_on_trial && !is_doubt && reason != RemoveReason::PriceBand;
        if dooms {
            let kind = |it: &Live| (it.order.side, it.order.reduce_only, it.extras.trigger);
            self.doom_those(unfit.owner, deal.market, |it| kind(it) == kind(&unfit), reason);
        }
        dooms
    }

    /// Dooms the resting exits that are as dead as one which a taker has just removed.
    pub(super) fn doom_exits_like(&mut self, met: Live) {
        let (who, Order { market, side, .. }) = (met.owner, met.order);
        if self.in_action || self.is_on_trial || self.exits_of(who, market, side).is_empty() {
            return;
        }
        let is_entry = |it: &Live| it.is_held() && !it.order.reduce_only && it.order.side != side;
        let entry = self.orders_in(who, market).into_iter().filter(is_entry).map(|it| it.id).min();
        let last = met.doom.left_over.or(entry).unwrap_or(OrderId(self.last_order));
        if met.id > last {
            return;
        }
        let looked_to = self.to_look_at.get(&(who, market)).map_or(last, |it| last.max(*it.end()));
        let kind = |it: &Live| (it.order.side, it.order.reduce_only, it.extras.trigger);
        let is_meant = |it: &Live| kind(it) == kind(&met) && it.id <= last;
        self.doom_those(who, market, is_meant, RemoveReason::ReduceOnly);
        self.look_up_to((who, market), looked_to);
    }

    pub(super) fn doom_those(
        &mut self,
        who: AccountId,
        market: MarketId,
        is_meant: impl Fn(&Live) -> bool,
        reason: RemoveReason,
    ) {
        for live in self.orders_in(who, market).into_iter().filter(is_meant) {
            let is_new = (self.in_action || self.is_on_trial) && !live.is_passed_over();
            self.delete(live);
            self.insert(Live { doom: Doom { reason: Some(reason), is_new, ..live.doom }, ..live });
        }
        self.look_up_to((who, market), OrderId(self.last_order));
        self.vacated.push((who, market));
    }

    fn look_up_to(&mut self, stake: (AccountId, MarketId), last: OrderId) {
        let first = self.to_look_at.get(&stake).map_or(OrderId(0), |ids| *ids.start());
        self.to_look_at_again.extend((first > OrderId(0)).then_some(stake));
        self.to_look_at.insert(stake, first..=last);
    }

    /// Ends a slow block, or a fill-or-kill order outside one.
    pub fn age_dooms(&mut self) {
        let orders = self.accounts.values_mut().flat_map(|account| account.orders.values_mut());
        orders.for_each(|live| live.doom.is_new = false);
    }

    /// Whether a stake has an order that no cancel-all has doomed.
    pub(super) fn has_orders(&self, who: AccountId, market: MarketId) -> bool {
        let mut orders = self.account(who).orders.values();
        orders.any(|it| it.order.market == market && !it.doom.is_by_cancel_all)
    }

    /// Gives the looks that are left.
    pub(super) fn remove_doomed(&mut self) -> usize {
        let first = std::mem::take(&mut self.next_doomed);
        let is_burst = first == Default::default() && self.removals >= self.budget(BLOCK_REMOVALS);
        let burst = if is_burst { self.budget(BURST_LOOKS) } else { 0 };
        self.remove_doomed_from(first, self.budget(CLOSE_LOOKS) + burst)
    }

    pub(super) fn remove_doomed_from(
        &mut self,
        first: (AccountId, MarketId),
        mut left: usize,
    ) -> usize {
        let mut turns: Vec<_> = self.to_look_at.keys().copied().collect();
        turns.sort_by_key(|stake| *stake < first);
        let mut turns = VecDeque::from(turns);
        while let Some(stake) = turns.pop_front() {
            let ids = self.to_look_at.remove(&stake).expect("it is listed");
            let mut orders = self.orders_in(stake.0, stake.1);
            orders.retain(|live| ids.contains(&live.id));
            let (now, later) = orders.split_at(orders.len().min(TURN_LOOKS).min(left));
            for live in now {
                live.doom.reason.into_iter().for_each(|reason| self.remove(*live, reason));
            }
            let onwards = now.last().map_or(*ids.start(), |it| OrderId(it.id.0 + 1));
            let next = later.first().map(|_| onwards);
            if let Some(next) =
                next.or_else(|| self.to_look_at_again.remove(&stake).then_some(OrderId(0)))
            {
                self.to_look_at.insert(stake, next..=*ids.end());
                turns.push_back(stake);
                if left == 0 {
                    self.next_doomed = stake;
                    return 0;
                }
            }
            left -= now.len();
        }
        left
    }

    /// Removes the doomed orders that would be in the way of an operation.
    pub fn make_way(&mut self, who: AccountId, op: &Op) {
        if let Op::Place { order: Order { reduce_only: true, market, side, .. }, .. } = *op
            && self.in_action
        {
            self.removals += self.exits_of(who, market, side).len() as u64 / 8;
        }
        let names = match op {
            Op::Place { order, extras } => {
                let tag = extras.as_ref().and_then(|it| it.tag).map(|it| OrderRef::Tag(it.into()));
                [OrderRef::Id(order.client_id)].into_iter().chain(tag).collect()
            }
            Op::Supersede(it) => {
                let tag = it.extras.tag.map(|it| OrderRef::Tag(it.into()));
                [it.name.clone(), OrderRef::Id(it.order.client_id)].into_iter().chain(tag).collect()
            }
            _ => Vec::from_iter(op.target().cloned()),
        };
        for name in names {
            self.remove_if_doomed(self.find(who, &name));
        }
        let Op::Place { order, .. } = op else { return };
        if self.has_ops_left(who)
            && self.account(who).orders.len() == self.limits_of(who).open_orders_max as usize
        {
            let stakes = self.to_look_at.keys().filter(|it| it.0 == who);
            let oldest: Vec<_> =
                stakes.map(|it| self.orders_in(who, it.1).first().copied()).collect();
            let passed = oldest
                .iter()
                .take_while(|it| !it.is_some_and(|it| it.doom.is_by_cancel_all))
                .count();
            self.count_ops(who, passed / 8);
            self.remove_if_doomed(oldest.get(passed).copied().flatten());
        }
        if order.reduce_only && self.has_ops_left(who) {
            let exits = self.exits_of(who, order.market, order.side);
            if exits.len() == EXITS_PER_SIDE {
                let passed = exits.iter().take_while(|it| it.doomed().is_none()).count();
                self.count_ops(who, passed / 8);
                self.remove_if_doomed(exits.get(passed).copied());
            }
        }
    }

    fn remove_if_doomed(&mut self, live: Option<Live>) {
        if let Some((live, reason)) = live.and_then(|it| Some((it, it.doomed()?))) {
            self.remove(live, reason);
            self.clear_leftovers();
        }
    }
}
