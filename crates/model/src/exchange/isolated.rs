//! What an isolated stake takes from its account's cross pool, and gives back.

use super::margin::{Stake, signed};
use super::matching::{Deal, Party};
use super::*;

impl Exchange {
    /// What a stake may take for something that would leave it `free`, and itself needs `own`.
    pub(super) fn backing(
        &self,
        who: AccountId,
        market: MarketId,
        free: i128,
        own: i128,
    ) -> Option<i128> {
        self.stake(who, market).isolated?;
        let health = |pool| self.account(who).wallet.health(pool, &self.markets);
        let (amount, now) = ((-free).min(own).max(0), health(Pool::Isolated(market)));
        let spare = health(Pool::Cross).withdrawable(self.doubt(who, Pool::Cross).loss);
        (now.equity >= now.maintenance && amount <= spare).then_some(amount)
    }

    /// A fill's own margin, its loss against the mark, and its fee.
    pub(super) fn own_cost(&self, party: Party, deal: Deal) -> i128 {
        let (market, lots) = (self.market(deal.market), signed(party.side, deal.lots));
        let alone = Stake { lots, open: [0; 2], ..self.stake(party.who, deal.market) };
        let loss = market.value(lots, deal.price) - market.value(lots, market.mark);
        alone.initial(market) + loss + self.fee(party, deal)
    }

    pub(super) fn back_order(&mut self, live: Live, amount: i128) {
        let (who, market) = (live.owner, live.order.market);
        let stake = self.account_mut(who).wallet.stake_mut(market);
        stake.is_self_funded |= stake.lots == 0 && stake.isolated == Some(0);
        if !live.order.tif.is_immediate() {
            self.isolate(who, market, amount);
            self.vacated.push((who, market));
        }
    }

    pub(super) fn back_fill(&mut self, party: Party, deal: Deal) {
        if self.stake(party.who, deal.market).isolated.is_some() {
            let health =
                self.account(party.who).wallet.health(Pool::Isolated(deal.market), &self.markets);
            let amount = (-health.free()).min(self.own_cost(party, deal));
            self.isolate(party.who, deal.market, amount.max(0));
        }
    }

    pub(super) fn release(&mut self, who: AccountId, id: MarketId) {
        let (stake, market, pool) = (self.stake(who, id), self.market(id), Pool::Isolated(id));
        let Some(collateral) = stake.isolated.filter(|_| stake.is_self_funded) else { return };
        let for_orders = stake.initial(market) - Stake { open: [0; 2], ..stake }.initial(market);
        let at_entry = ceil(stake.cost.abs(), stake.leverage_in(market).into());
        let free = self.account(who).wallet.health(pool, &self.markets).free();
        let amount = (collateral - at_entry - for_orders).min(free - self.doubt(who, pool).loss);
        self.isolate(who, id, -amount.max(0));
    }

    /// Moves collateral from the cross pool, or back if it is negative.
    pub(super) fn isolate(&mut self, who: AccountId, market: MarketId, amount: i128) {
        let wallet = &mut self.account_mut(who).wallet;
        wallet.collateral -= amount;
        *wallet.collateral_mut(Pool::Isolated(market)) += amount;
        self.note(who, Effect::Credit { market: Some(market), amount });
        self.note(who, Effect::Credit { market: None, amount: -amount });
    }
}
