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
        let mut waited = vec![0; self.markets.len()];
        for claim @ (id, sign, amount) in std::mem::take(&mut self.waiting_claims) {
            if self.market(id).oracle.jump().is_some() {
                self.waiting_claims.push(claim);
            } else if self.moved(id).signum() == sign {
                waited[usize::from(id.0)] += amount;
            }
        }
        if self.market_ids().into_iter().any(|id| self.moved(id) != 0) {
            let mut returned = self.return_levies();
            let lack = self.levy(&waited);
            returned.retain(|((_, id), _)| self.moved(*id) == 0);
            let (payers, most): (Vec<_>, Vec<_>) = returned.into_iter().unzip();
            let again = lack.min(most.iter().sum());
            payers
                .into_iter()
                .zip(divide(again, &most))
                .for_each(|((who, id), it)| self.charge(who, id, it));
            self.uncovered -= again;
            self.levies.retain(|_, paid| *paid > 0);
        }
        self.markets.iter_mut().for_each(|it| it.answered = (it.mark, it.funding_index));
    }

    /// The sum of all deficits, and how much of each the move made.
    fn deficits(&self) -> (i128, Vec<(AccountId, Pool, i128)>) {
        let (mut all, mut new) = (0, Vec::new());
        for (who, pool) in self.all_pools() {
            let is = self.health(who, pool).equity;
            let was = is - self.gains(who, pool).1.iter().sum::<i128>();
            all -= is.min(0);
            new.push((who, pool, (was.min(0) - is).max(0)));
        }
        (all, new)
    }

    /// By market, how much of these amounts the move has cost their pools there.
    fn claims(&self, owing: &[(AccountId, Pool, i128)]) -> Vec<i128> {
        let mut claims = vec![0; self.markets.len()];
        for &(who, pool, amount) in owing {
            let (markets, gains) = self.gains(who, pool);
            let losses: Vec<i128> = gains.iter().map(|gain| (-gain).max(0)).collect();
            let parts = divide(amount.min(losses.iter().sum()), &losses);
            markets.iter().zip(parts).for_each(|(id, part)| claims[usize::from(id.0)] += part);
        }
        claims
    }

    /// Equity above maintenance, with each jumping position at the worse of its two prices.
    fn spare(&self, who: AccountId, pool: Pool) -> i128 {
        let health = self.health(who, pool);
        let mut spare = health.equity - health.maintenance;
        for id in self.account(who).wallet.positions(pool) {
            let (market, lots) = (self.market(id), self.stake(who, id).lots);
            let [now, then] =
                [market.mark, market.oracle.jump().unwrap_or(market.mark)].map(|at| {
                    market.value(lots, at)
                        - share(market.value(lots.abs(), at), market.spec.terms.maintenance)
                });
            spare += (then - now).min(0);
        }
        if spare < 0 { health.equity - health.maintenance } else { spare }
    }

    /// Returns what nobody is left to pay.
    fn levy(&mut self, waited: &[i128]) -> i128 {
        let count = self.markets.len();
        let (mut bearable, mut hedged) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (who, pool) in self.all_pools() {
            let (markets, gains) = self.gains(who, pool);
            let all: i128 = gains.iter().map(|&gain| gain.max(0)).sum();
            let needed = all - self.spare(who, pool).clamp(0, all);
            for (id, gain) in markets.into_iter().zip(gains).filter(|it| it.1 > 0) {
                let kept = pro_rata(gain, needed, all);
                bearable[usize::from(id.0)].push((who, gain - kept));
                hedged[usize::from(id.0)].push((who, pool, kept));
            }
        }
        let (deficits, mut owing) = self.deficits();
        let caused: i128 = owing.iter().map(|it| it.2).sum();
        if self.levies.is_empty() {
            let lacked = deficits - caused - self.insurance;
            self.uncovered = self.uncovered.min(lacked + deficits - caused).max(lacked).max(0);
            (self.levied_at, self.lingering) = (Some(self.now), deficits - caused);
        }
        let late = self.uncovered.min(waited.iter().sum());
        self.uncovered -= late;
        let lack = (deficits - self.insurance - self.uncovered).clamp(0, caused + late);
        let mut claims: Vec<i128> =
            self.claims(&owing).iter().zip(waited).map(|(a, b)| a + b).collect();
        let is_halted =
            |(market, claim): (&Market, i128)| market.status == MarketStatus::Halted && claim > 0;
        if lack > 0 && self.markets.iter().zip(claims.clone()).any(is_halted) {
            self.levied_at = None;
        }
        let mut dues = vec![0; count];
        let mut kept = Vec::new();
        while claims.iter().any(|&it| it > 0) {
            let shares =
                divide((lack - dues.iter().sum::<i128>()).min(claims.iter().sum()), &claims);
            owing.clear();
            for at in (0..count).filter(|&at| claims[at] > 0) {
                let most = bearable[at].iter().map(|it| it.1).sum();
                dues[at] = (dues[at] + shares[at]).min(most);
                if dues[at] == most {
                    owing.append(&mut hedged[at]);
                }
            }
            claims = self.claims(&owing);
            kept.append(&mut owing);
        }
        let mut unpaid = lack - dues.iter().sum::<i128>();
        if unpaid > 0 {
            unpaid -= self.claim_on_jumps(unpaid, &kept);
        }
        for ((market, due), payers) in self.market_ids().into_iter().zip(dues).zip(bearable) {
            let (payers, most): (Vec<_>, Vec<_>) = payers.into_iter().unzip();
            payers
                .into_iter()
                .zip(divide(due, &most))
                .for_each(|(who, it)| self.charge(who, market, it));
        }
        if lack > 0 {
            self.uncovered = self.uncovered.max(deficits - self.insurance);
        }
        unpaid
    }

    fn claim_on_jumps(&mut self, lack: i128, kept: &[(AccountId, Pool, i128)]) -> i128 {
        let mut later = self.clone();
        for market in &mut later.markets {
            market.answered = (market.mark, market.funding_index);
            market.mark = market.oracle.jump().unwrap_or(market.mark);
        }
        let claims = later.claims(kept);
        let amounts =
            self.market_ids().into_iter().zip(divide(lack.min(claims.iter().sum()), &claims));
        let claim = |(id, amount)| (id, later.moved(id).signum(), amount);
        self.waiting_claims.extend(amounts.filter(|it| it.1 > 0).map(claim));
        lack.min(claims.iter().sum())
    }

    pub(super) fn return_levies(&mut self) -> Vec<((AccountId, MarketId), i128)> {
        let (deficits, new) = self.deficits();
        let older = deficits - new.iter().map(|it| it.2).sum::<i128>();
        let may_wait = self.levied_at.is_none_or(|at| self.now.0.abs_diff(at.0) < 5_000);
        let is_final = (older - self.lingering) * 1_000 <= self.levies.values().sum() || !may_wait;
        let is_due = |((who, id), _): &((AccountId, MarketId), i128)| {
            let pool = self.account(*who).wallet.pool_of(*id);
            is_final || self.stake(*who, *id).lots != 0 && self.is_failing(*who, pool)
        };
        let (payers, paid): (Vec<_>, Vec<_>) =
            self.levies.clone().into_iter().filter(is_due).unzip();
        let spare = (self.insurance + self.uncovered - older).clamp(0, paid.iter().sum());
        let returned: Vec<_> = payers.into_iter().zip(divide(spare, &paid)).collect();
        returned.iter().for_each(|&((who, id), it)| self.charge(who, id, -it));
        self.levies.retain(|_, paid| !is_final && *paid > 0);
        returned
    }

    fn charge(&mut self, who: AccountId, market: MarketId, amount: i128) {
        *self.levies.entry((who, market)).or_default() += amount;
        let is_held = self.stake(who, market).lots != 0;
        let pool = if is_held { self.account(who).wallet.pool_of(market) } else { Pool::Cross };
        self.insure(who, pool, -amount);
    }
}
