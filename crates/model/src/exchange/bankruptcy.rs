//! Who pays when the marks take more from a pool than it had.

use super::*;

type Payments = Vec<((AccountId, MarketId), i128)>;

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
            let (mut returned, passed_on) = self.return_levies();
            let (mut lack, hedged) = self.levy(&passed_on);
            returned.retain(|((_, id), _)| self.moved(*id) == 0);
            for mut payers in [returned, hedged] {
                let mut taken = Vec::new();
                for ((who, id), most) in &mut payers {
                    let pool = (*who, self.payer(*who, *id));
                    let gone = taken.iter().filter(|(it, _)| *it == pool).map(|(_, it)| it);
                    *most =
                        (*most).min(self.health(pool.0, pool.1).equity - gone.sum::<i128>()).max(0);
                    taken.push((pool, *most));
                }
                let paid: i128 = self.charge_all(lack, 1, payers).iter().map(|it| it.1).sum();
                lack -= paid;
                self.uncovered -= paid;
            }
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

    /// Returns what is still lacking, and the gains that hedgers have kept.
    fn levy(&mut self, passed_on: &[i128]) -> (i128, Payments) {
        let count = self.markets.len();
        let (mut bearable, mut hedged) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (who, pool) in self.all_pools() {
            let ((markets, gains), health) = (self.gains(who, pool), self.health(who, pool));
            let all: i128 = gains.iter().map(|&gain| gain.max(0)).sum();
            for (id, gain) in markets.into_iter().zip(gains).filter(|it| it.1 > 0) {
                let spare = (health.equity - health.maintenance).clamp(0, all);
                let kept = pro_rata(gain, all - spare, all);
                bearable[usize::from(id.0)].push(((who, id), gain - kept));
                hedged[usize::from(id.0)].push(((who, id), kept));
            }
        }
        let (deficits, mut owing) = self.deficits();
        let caused: i128 = owing.iter().map(|it| it.2).sum();
        if self.levies.is_empty() {
            let lacked = deficits - caused - self.insurance;
            self.uncovered = self.uncovered.min(lacked + deficits - caused).max(lacked).max(0);
            (self.levied_at, self.lingering) = (Some(self.now), deficits - caused);
        }
        let late = self.uncovered.min(passed_on.iter().sum());
        self.uncovered -= late;
        let lack = (deficits - self.insurance - self.uncovered).clamp(0, caused + late);
        let mut claims: Vec<i128> =
            self.claims(&owing).iter().zip(passed_on).map(|(a, b)| a + b).collect();
        let is_halted =
            |(market, claim): (&Market, i128)| market.status == MarketStatus::Halted && claim > 0;
        if lack > 0 && self.markets.iter().zip(claims.clone()).any(is_halted) {
            self.levied_at = None;
        }
        let mut dues = vec![0; count];
        let mut kept = Vec::new();
        while claims.iter().any(|&it| it > 0) && dues.iter().sum::<i128>() < lack {
            let shares =
                divide((lack - dues.iter().sum::<i128>()).min(claims.iter().sum()), &claims);
            owing.clear();
            for at in 0..count {
                let most = bearable[at].iter().map(|it| it.1).sum();
                dues[at] = (dues[at] + shares[at]).min(most);
                if dues[at] == most && claims[at] > 0 {
                    owing.extend(
                        hedged[at].iter().map(|&((who, id), it)| (who, self.payer(who, id), it)),
                    );
                    kept.append(&mut hedged[at]);
                }
                claims[at] = if dues[at] == most { 0 } else { claims[at] - shares[at] };
            }
            claims.iter_mut().zip(self.claims(&owing)).for_each(|(claim, more)| *claim += more);
        }
        let unpaid = lack - dues.iter().sum::<i128>();
        let mut shares = Payments::new();
        for (due, payers) in dues.into_iter().zip(bearable) {
            let (payers, most): (Vec<_>, Vec<_>) = payers.into_iter().unzip();
            shares.extend(payers.into_iter().zip(divide(due, &most)));
        }
        shares.sort();
        self.charge_all(lack - unpaid, 1, shares);
        if lack > 0 {
            self.uncovered = self.uncovered.max(deficits - self.insurance);
            self.jumping =
                self.market_ids().into_iter().filter(|&it| self.is_jumping(it)).collect();
        }
        (unpaid, kept)
    }

    fn is_jumping(&self, id: MarketId) -> bool {
        self.market(id).oracle.jump().is_some()
    }

    /// Also gives, by market, the claims for what hedgers got back.
    pub(super) fn return_levies(&mut self) -> (Payments, Vec<i128>) {
        let (deficits, new) = self.deficits();
        let older = deficits - new.iter().map(|it| it.2).sum::<i128>();
        let may_wait = self.levied_at.is_none_or(|at| self.now.0.abs_diff(at.0) < 5_000);
        let is_final = (older - self.lingering) * 1_000 <= self.levies.values().sum() || !may_wait;
        let is_due = |((who, id), _): &((AccountId, MarketId), i128)| {
            let pool = self.account(*who).wallet.pool_of(*id);
            is_final || self.stake(*who, *id).lots != 0 && self.is_failing(*who, pool)
        };
        let payers = self.levies.clone().into_iter().filter(is_due).collect();
        let returned = self.charge_all(self.insurance + self.uncovered - older, -1, payers);
        let claims = self.restore_hedgers();
        let stay = may_wait && !(is_final && self.jumping.is_empty());
        self.levies.retain(|_, paid| stay && *paid > 0);
        (returned, claims)
    }

    fn restore_hedgers(&mut self) -> Vec<i128> {
        let (waiting, over): (Vec<_>, _) =
            self.jumping.iter().partition(|&&id| self.is_jumping(id));
        self.jumping = waiting;
        if over.is_empty() {
            return vec![0; self.markets.len()];
        }
        // The venue as if only those jumps had moved.
        let mut jumps = self.clone();
        for id in self.market_ids().into_iter().filter(|id| !over.contains(id)) {
            let market = jumps.market_mut(id);
            market.answered = (market.mark, market.funding_index);
        }
        let mut owing = Vec::new();
        for who in self.account_ids() {
            let health = self.health(who, Pool::Cross);
            let lost = -jumps.gains(who, Pool::Cross).1.iter().sum::<i128>();
            let mut paid: Payments = self.levies.clone().into_iter().collect();
            paid.retain(|&((payer, id), _)| payer == who && self.payer(who, id) == Pool::Cross);
            let back = self.charge_all(lost.min(health.maintenance - health.equity), -1, paid);
            owing.push((who, Pool::Cross, back.iter().map(|it| it.1).sum()));
        }
        self.uncovered += owing.iter().map(|it| it.2).sum::<i128>();
        jumps.claims(&owing)
    }

    /// Levies an amount or gives it back, up to the most of each payer.
    fn charge_all(&mut self, amount: i128, sign: i128, most: Payments) -> Payments {
        let (payers, most): (Vec<_>, Vec<_>) = most.into_iter().unzip();
        let shares = divide(amount.clamp(0, most.iter().sum()), &most);
        let shares: Payments = payers.into_iter().zip(shares).collect();
        for &((who, market), share) in &shares {
            *self.levies.entry((who, market)).or_default() += sign * share;
            self.insure(who, self.payer(who, market), -sign * share);
        }
        shares
    }

    fn payer(&self, who: AccountId, market: MarketId) -> Pool {
        let is_held = self.stake(who, market).lots != 0;
        if is_held { self.account(who).wallet.pool_of(market) } else { Pool::Cross }
    }
}
