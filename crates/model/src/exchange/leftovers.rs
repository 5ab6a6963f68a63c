//! What goes with a position that has ended, and with a market that has settled.

use super::orders::BLOCK_REMOVALS;
use super::*;

const ORDERS_FREE: usize = 16;

impl Exchange {
    pub(super) fn clear_leftovers(&mut self) {
        for (who, market, side) in std::mem::take(&mut self.ended) {
            let mut orders = self.orders_by_market(who);
            orders.retain(|Live { order, .. }| {
                order.reduce_only && order.market == market && order.side == side
            });
            for (at, live) in orders.into_iter().enumerate() {
                if self.in_action || (at >= ORDERS_FREE && self.removals < BLOCK_REMOVALS) {
                    self.removals += 1;
                } else if at >= ORDERS_FREE {
                    self.cancel_all(who, RemoveReason::ReduceOnly, |it| it == market);
                    break;
                }
                self.remove(live, RemoveReason::ReduceOnly);
            }
            let has_orders = self.account(who).orders.values().any(|it| it.order.market == market);
            if self.stake(who, market).lots == 0 && !has_orders {
                self.return_isolated(who, market);
            }
        }
    }

    fn return_isolated(&mut self, who: AccountId, market: MarketId) {
        if let Some(amount @ 1..) = self.stake(who, market).isolated {
            let wallet = &mut self.account_mut(who).wallet;
            wallet.stake_mut(market).isolated = Some(0);
            wallet.collateral += amount;
            self.note(who, Effect::Credit { market: Some(market), amount: -amount });
            self.note(who, Effect::Credit { market: None, amount });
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
