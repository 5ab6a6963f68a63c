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

    pub(super) fn leave_over(&mut self, mut exit: Live, through: OrderId) {
        exit.doom.left_over = Some(through);
        self.account_mut(exit.owner).orders.insert(exit.name(), exit);
    }

    /// When the first held order arrived that would open a position for this exit.
    fn first_held_entry(&self, exit: &Live) -> Option<OrderId> {
        let is_entry =
            |it: &&Live| it.is_held() && !it.order.reduce_only && it.order.side != exit.order.side;
        let orders = self.orders_in(exit.owner, exit.order.market);
        orders.iter().filter(is_entry).map(|it| it.id).min()
    }

    fn is_behind_a_held_entry(&self, exit: &Live) -> bool {
        (exit.is_held() || exit.extras.trigger.is_some())
            && self.first_held_entry(exit).is_some_and(|it| it < exit.id)
    }

    fn is_spared(&self, exit: &Live) -> bool {
        self.is_behind_a_held_entry(exit)
            || exit.extras.trigger.is_some() && self.has_live_entry(*exit)
    }

    pub(super) fn clear_exits(&mut self) {
        for (who, market, side) in std::mem::take(&mut self.ended) {
            let exits_max = if self.in_action { ACTION_EXITS_MAX } else { self.budget(EXITS_MAX) };
            for live in self.exits_of(who, market, side) {
                if self.is_spared(&live) {
                    continue;
                }
                let through = self.first_held_entry(&live).unwrap_or(OrderId(self.last_order));
                if self.exits >= exits_max && live.id <= through {
                    self.leave_over(live, through);
                } else {
                    self.exits += 1;
                    self.remove(live, RemoveReason::ReduceOnly);
                }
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

    pub fn return_idle_collateral(&mut self, who: AccountId) {
        let markets = Vec::from_iter(self.account(who).wallet.stakes.keys().copied());
        self.vacated.extend(markets.into_iter().map(|it| (who, it)));
        self.clear_leftovers();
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
