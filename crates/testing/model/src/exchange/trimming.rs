//! Trimming: the quotes that a cross pool loses when a move leaves it short of initial margin.

use super::margin::Stake;
use super::*;
use std::cmp::Reverse;

const BLOCK_LOOKS: u64 = 250_000;
const ORDERS_MAX: usize = 20_000;

impl Stake {
    fn adds(&self, side: Side) -> bool {
        margin::signed(side, self.lots) + self.open[side as usize] > self.lots.abs()
    }
}

impl Exchange {
    pub(super) fn trim_short_pools(&mut self) {
        for who in self.account_ids() {
            if self.fund.spent.trimming >= self.budget(BLOCK_LOOKS) {
                return;
            }
            let best = self.free_in_doubt(who, Pool::Cross);
            let lack = -(self.health(who, Pool::Cross).free() + best);
            if lack <= 0 || self.account(who).orders.len() > ORDERS_MAX {
                continue;
            }
            if self.is_failing(who, Pool::Cross) {
                for market in self.quoted_cross_markets(who) {
                    self.trim(who, market, &[Side::Buy, Side::Sell], RemoveReason::Liquidation);
                }
                continue;
            }
            for market in self.markets_that_cover(who, lack) {
                let stake = self.stake(who, market);
                let sides = [Side::Buy, Side::Sell].into_iter().filter(|side| stake.adds(*side));
                self.trim(who, market, &Vec::from_iter(sides), RemoveReason::MarginShort);
            }
        }
    }

    /// Where the cross pool has an order that counts for margin.
    fn quoted_cross_markets(&self, who: AccountId) -> Vec<MarketId> {
        let stakes = self.account(who).wallet.stakes.iter();
        stakes
            .filter(|(_, it)| it.isolated.is_none() && it.open != [0; 2])
            .map(|it| *it.0)
            .collect()
    }

    fn order_margin(&self, who: AccountId, id: MarketId) -> i128 {
        let (stake, market) = (self.stake(who, id), self.market(id));
        stake.initial(market) - Stake { open: [0; 2], ..stake }.initial(market)
    }

    fn markets_that_cover(&self, who: AccountId, mut lack: i128) -> Vec<MarketId> {
        let mut ranked = self.quoted_cross_markets(who);
        ranked.sort_by_key(|id| (Reverse(self.order_margin(who, *id)), *id));
        let mut taken = Vec::new();
        for id in ranked {
            let margin = self.order_margin(who, id);
            if lack > 0 && margin > 0 {
                taken.push(id);
                lack -= margin;
            }
        }
        taken
    }

    fn trim(&mut self, who: AccountId, market: MarketId, sides: &[Side], reason: RemoveReason) {
        for live in self.orders_in(who, market) {
            self.fund.spent.trimming += 1;
            let stays = !live.is_quote() || live.is_held() || live.doomed().is_some();
            if !stays && sides.contains(&live.order.side) {
                self.remove(live, reason);
            }
        }
    }
}
