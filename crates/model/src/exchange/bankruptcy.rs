//! Who pays when the marks take more from a pool than it had.

use super::*;

impl Exchange {
    /// The fund pays a pool, or is paid if the amount is negative.
    pub(super) fn insure(&mut self, who: AccountId, pool: Pool, amount: i128) {
        self.insurance -= amount;
        self.transfer(who, pool, amount, TransferReason::Insurance);
    }

    fn all_pools(&self) -> Vec<(AccountId, Pool)> {
        let pools = |who| self.pools(who).into_iter().map(move |pool| (who, pool));
        self.account_ids().into_iter().flat_map(pools).collect()
    }

    /// What one long lot has gained since the last move was answered, in millionths of an atom.
    fn moved(&self, id: MarketId) -> i128 {
        let market = self.market(id);
        let (mark, index) = market.answered;
        (market.value(1, market.mark) - market.value(1, mark)) * MILLION
            - (market.funding_index - index)
    }

    /// What that gave each of a pool's positions.
    fn gains(&self, who: AccountId, pool: Pool) -> (Vec<MarketId>, Vec<i128>) {
        let gain = |id| (id, floor(self.moved(id) * self.stake(who, id).lots, MILLION));
        self.account(who).wallet.positions(pool).into_iter().map(gain).unzip()
    }

    /// Follows whatever may have moved marks or funding.
    pub fn answer_moves(&mut self) {
        if self.market_ids().into_iter().any(|id| self.moved(id) != 0) {
            self.return_levies();
            self.levy();
        }
        self.markets.iter_mut().for_each(|it| it.answered = (it.mark, it.funding_index));
    }

    /// A pool's deficit, with each jumping position at the better of its two prices.
    fn likely_deficit(&self, who: AccountId, pool: Pool) -> i128 {
        let mut equity = self.health(who, pool).equity;
        for id in self.account(who).wallet.positions(pool) {
            let (market, lots) = (self.market(id), self.stake(who, id).lots);
            let jump = market.oracle.jump().unwrap_or(market.mark);
            equity += (market.value(lots, jump) - market.value(lots, market.mark)).max(0);
        }
        (-equity).max(0)
    }

    fn levy(&mut self) {
        let (mut claims, mut lacking) = (vec![0; self.markets.len()], -self.insurance);
        for (who, pool) in self.all_pools() {
            let (deficit, (markets, gains)) =
                (self.likely_deficit(who, pool), self.gains(who, pool));
            let losses: Vec<i128> = gains.iter().map(|gain| (-gain).max(0)).collect();
            let parts = divide(deficit.min(losses.iter().sum()), &losses);
            markets.iter().zip(parts).for_each(|(id, part)| claims[usize::from(id.0)] += part);
            lacking += deficit;
        }
        let mut payers = vec![Vec::new(); self.markets.len()];
        for (who, pool) in self.all_pools() {
            let (markets, gains) = self.gains(who, pool);
            let liable =
                |(id, gain): (&MarketId, i128)| gain.max(0) * claims[usize::from(id.0)].min(1);
            let gains: Vec<i128> = markets.iter().zip(gains).map(liable).collect();
            let health = self.health(who, pool);
            let spare = health.equity - health.maintenance - self.doubt(who, pool).loss;
            for (id, part) in markets.iter().zip(divide(spare.clamp(0, gains.iter().sum()), &gains))
            {
                payers[usize::from(id.0)].push((who, part));
            }
        }
        let dues = divide(lacking.clamp(0, claims.iter().sum()), &claims);
        for ((market, due), payers) in self.market_ids().into_iter().zip(dues).zip(payers) {
            let (payers, bearable): (Vec<_>, Vec<_>) = payers.into_iter().unzip();
            let shares = divide(due.min(bearable.iter().sum()), &bearable);
            payers.into_iter().zip(shares).for_each(|(who, share)| self.charge(who, market, share));
        }
    }

    pub(super) fn return_levies(&mut self) {
        let (mut spare, mut is_final) = (self.insurance, true);
        for (who, pool) in self.all_pools() {
            let (equity, wallet) = (self.health(who, pool).equity, &self.account(who).wallet);
            let own =
                self.levies.iter().filter(|(it, _)| it.0 == who && wallet.pool_of(it.1) == pool);
            spare += (equity + own.map(|(_, paid)| paid).sum::<i128>()).min(0);
            is_final &= equity >= 0;
        }
        let (payers, paid): (Vec<_>, Vec<_>) = self.levies.clone().into_iter().unzip();
        let shares = divide(spare.clamp(0, paid.iter().sum()), &paid);
        payers.into_iter().zip(shares).for_each(|((who, id), share)| self.charge(who, id, -share));
        self.levies.retain(|_, paid| !is_final && *paid > 0);
    }

    fn charge(&mut self, who: AccountId, market: MarketId, amount: i128) {
        *self.levies.entry((who, market)).or_default() += amount;
        let is_held = self.stake(who, market).lots != 0;
        let pool = if is_held { self.account(who).wallet.pool_of(market) } else { Pool::Cross };
        self.insure(who, pool, -amount);
    }
}
