//! What goes with a position that has ended, and with a market that has settled.

use super::*;

const EXITS_MAX: usize = 2_500;
const ACTION_EXITS_MAX: usize = 32;

impl Exchange {
    pub(super) fn exits_of(&self, who: AccountId, market: MarketId, side: Side) -> Vec<Live> {
        let mut orders = self.orders_in(who, market);
        orders.retain(|Live { order, .. }| order.reduce_only && order.side == side);
        orders
    }

    pub(super) fn leave_over(&mut self, mut exit: Live) {
        exit.doom.left_over = Some(OrderId(self.last_order));
        self.account_mut(exit.owner).orders.insert(exit.name(), exit);
    }

    fn is_behind_a_held_entry(&self, exit: &Live) -> bool {
        let is_its_entry = |it: &Live| {
            it.is_held()
                && !it.order.reduce_only
                && it.order.side != exit.order.side
                && self.arrival(it) < self.arrival(exit)
        };
        (exit.is_held() || exit.extras.trigger.is_some())
            && self.orders_in(exit.owner, exit.order.market).iter().any(is_its_entry)
    }

    fn is_spared(&self, exit: &Live) -> bool {
        self.is_behind_a_held_entry(exit)
            || exit.extras.trigger.is_some() && self.has_live_entry(*exit)
    }

    fn may_remove_more(&self, who: AccountId, market: MarketId, side: Side) -> bool {
        !self.in_action
            && self.exits_of(who, market, side).iter().any(|it| self.is_spared(it))
            && !self.is_sated(who, &self.spared_for)
            && self.spared_for.values().sum::<u64>() < self.budget(50_000)
    }

    pub(super) fn clear_exits(&mut self) {
        for (who, market, side) in std::mem::take(&mut self.ended) {
            let exits_max = if self.in_action { ACTION_EXITS_MAX } else { self.budget(EXITS_MAX) };
            while let Some(live) =
                self.exits_of(who, market, side).into_iter().find(|it| !self.is_spared(it))
            {
                if self.exits < exits_max {
                    self.exits += 1;
                } else if self.may_remove_more(who, market, side) {
                    *self.spared_for.entry(self.whose_work(who)).or_default() += 1;
                } else {
                    self.remove_entries(who, market, side.opposite());
                    self.exits_of(who, market, side).into_iter().for_each(|it| self.leave_over(it));
                    break;
                }
                self.remove(live, RemoveReason::ReduceOnly);
            }
            self.vacated.push((who, market));
        }
    }

    pub(super) fn clear_leftovers(&mut self) {
        self.clear_exits();
        for (who, market) in std::mem::take(&mut self.vacated) {
            let stake = self.stake(who, market);
            if stake.isolated.is_some() && stake.lots == 0 && !self.has_orders(who, market) {
                self.return_isolated(who, market);
            } else {
                self.give_back(who, market);
            }
        }
    }

    pub(super) fn remove_left_over(&mut self) {
        let mut doomed: Vec<Live> =
            self.all_orders().filter(|it| it.doom.left_over.is_some()).copied().collect();
        doomed.sort_by_key(|live| (live.owner, live.order.market, live.order.side, live.id));
        doomed
            .into_iter()
            .take(self.budget(EXITS_MAX))
            .for_each(|it| self.remove(it, RemoveReason::ReduceOnly));
    }

    fn return_isolated(&mut self, who: AccountId, market: MarketId) {
        self.keep_what_is_spare(who, market);
        if let Some(amount @ 1..) = self.stake(who, market).isolated {
            self.isolate(who, market, -amount);
        }
    }

    pub(super) fn release_settled(&mut self, items_left: usize) {
        let mut stakes = Vec::new();
        for market in self.market_ids() {
            if self.market(market).status == MarketStatus::Settled {
                stakes.extend(self.account_ids().into_iter().map(|who| (who, market)));
            }
        }
        stakes.retain(|&(who, market)| self.stake(who, market).leverage.is_some());
        for (who, market) in stakes.into_iter().take(items_left) {
            let collateral = self.stake(who, market).isolated.unwrap_or(0);
            self.insure(who, Pool::Isolated(market), (-collateral).max(0));
            self.return_isolated(who, market);
            self.account_mut(who).wallet.stakes.remove(&market);
        }
    }
}
