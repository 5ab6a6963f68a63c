//! Deleveraging, and who pays for a bankruptcy.

use super::matching::{Deal, Party};
use super::*;

const TRADES_MAX: usize = 10_000;
const TIES_MAX: usize = 500;

/// A market, and whether its longs are meant.
type Camp = (MarketId, bool);

/// What one close has gathered.
#[derive(Clone, Debug, Default)]
pub struct Bankruptcies {
    unsold: BTreeMap<Camp, Vec<AccountId>>,
    kept: BTreeMap<(AccountId, MarketId), i128>,
    claims: BTreeMap<Camp, i128>,
    profits: BTreeMap<(AccountId, Camp), i128>,
    ended: Vec<(AccountId, MarketId, Side)>,
}

impl Exchange {
    pub(super) fn deficit(&self, who: AccountId, pool: Pool) -> i128 {
        (-self.standing_at_best(who, pool).equity).max(0)
    }

    /// A position's best profit at any price that its market has really seen.
    fn profit_seen(&self, who: AccountId, id: MarketId) -> i128 {
        let (stake, market) = (self.stake(who, id), self.market(id));
        let profit = |at| market.value(stake.lots, at) - stake.cost + stake.funding(market);
        let [a, b] = self.plausible_within(id, Ppm(0)).map(profit);
        if self.trust(id) == Trust::Halted { a.max(b).max(0) } else { a.max(b) }
    }

    pub(super) fn loss(&self, who: AccountId, id: MarketId) -> i128 {
        (-self.profit_seen(who, id)).max(0)
    }

    pub(super) fn losses(&self, who: AccountId, pool: Pool) -> i128 {
        self.account(who).wallet.positions(pool).into_iter().map(|id| self.loss(who, id)).sum()
    }

    /// What a pool lacks at the prices seen: with the profits of its doubted positions, and without.
    fn lacks(&self, who: AccountId, pool: Pool) -> (i128, i128) {
        let collateral = self.health(who, pool).collateral;
        let (mut with, mut without) = (-collateral, -collateral);
        for id in self.account(who).wallet.positions(pool) {
            let profit = self.profit_seen(who, id);
            with -= profit;
            without -= if self.is_trusted(id) { profit } else { profit.min(0) };
        }
        (with.max(0), without.max(0))
    }

    /// The fund pays a pool, or is paid if the amount is negative.
    pub(super) fn insure(&mut self, who: AccountId, pool: Pool, amount: i128) {
        self.insurance -= amount;
        self.transfer(who, pool, amount, TransferReason::Insurance);
    }

    pub(super) fn declare_bankrupt(&mut self, who: AccountId, pool: Pool, unsold: &[MarketId]) {
        let (with, without) = self.lacks(who, pool);
        let claimable = without.min(self.losses(who, pool));
        for &market in unsold {
            let backed = if self.loss(who, market) > 0 { (claimable - with).max(0) } else { 0 };
            let kept = pro_rata(self.stake(who, market).lots.abs(), backed, claimable);
            self.bankruptcies.kept.insert((who, market), kept);
            let camp = (market, self.stake(who, market).lots > 0);
            self.bankruptcies.unsold.entry(camp).or_default().push(who);
        }
    }

    pub(super) fn resolve_bankruptcies(&mut self) {
        let last_trade = self.trades.len() + TRADES_MAX;
        for (camp, bankrupts) in self.bankruptcies.unsold.clone() {
            let ties = TIES_MAX.div_ceil(self.bankruptcies.unsold.len());
            self.deleverage(camp, &bankrupts, ties, last_trade);
        }
        self.charge_gains();
        self.ended = std::mem::take(&mut self.bankruptcies).ended;
        self.clear_leftovers();
    }

    fn deleverage(&mut self, camp: Camp, bankrupts: &[AccountId], ties: usize, last_trade: usize) {
        let (market, side) = (camp.0, if camp.1 { Side::Sell } else { Side::Buy });
        let size = |this: &Self, who: AccountId| this.stake(who, market).lots.abs();
        let to_close = |this: &Self, who| size(this, who) - this.bankruptcies.kept[&(who, market)];
        let mut bankrupts = bankrupts.to_vec();
        bankrupts.retain(|who| to_close(self, *who) > 0);
        while !bankrupts.is_empty() && self.trades.len() < last_trade {
            let open: i128 = bankrupts.iter().map(|who| to_close(self, *who)).sum();
            let mut others = self.first_ties(market, side.opposite());
            others.truncate(ties);
            let sizes: Vec<i128> = others.iter().map(|who| size(self, *who)).collect();
            let dues = divide(open.min(sizes.iter().sum()), &sizes);
            for (who, mut due) in others.into_iter().zip(dues) {
                while due > 0 && self.trades.len() < last_trade {
                    let lots = due.min(to_close(self, bankrupts[0]));
                    let kind = FillKind::Deleveraged;
                    self.close_out(
                        Party { who, side: side.opposite(), kind, order: None },
                        Party { who: bankrupts[0], side, kind: FillKind::Liquidated, order: None },
                        Deal { market, price: self.market(market).mark, lots },
                    );
                    due -= lots;
                    if to_close(self, bankrupts[0]) == 0 {
                        bankrupts.remove(0);
                    }
                }
            }
        }
    }

    /// Trades at the mark, and has the fund pay for what that realises of a deficit.
    pub(super) fn close_out(&mut self, first: Party, second: Party, deal: Deal) {
        let market = deal.market;
        let before = [first, second].map(|Party { who, side, kind, .. }| {
            let pool = self.account(who).wallet.pool_of(market);
            let losses = (self.loss(who, market), self.losses(who, pool));
            let collateral = self.health(who, pool).collateral;
            let deficit = if kind == FillKind::Liquidated {
                self.lacks(who, pool).1
            } else {
                self.deficit(who, pool)
            };
            (who, side, pool, collateral, deficit, losses)
        });
        self.trade(first, second, deal);
        self.bankruptcies.ended.append(&mut self.ended);
        for (who, side, pool, collateral, deficit, (loss, losses)) in before {
            let (profit, long) =
                (self.health(who, pool).collateral - collateral, side == Side::Sell);
            *self.bankruptcies.profits.entry((who, (market, long))).or_default() += profit;
            let claim = pro_rata(deficit.min(losses), (-profit).clamp(0, loss), losses);
            if claim > 0 {
                self.insure(who, pool, claim);
                *self.bankruptcies.claims.entry((market, !long)).or_default() += claim;
            }
        }
    }

    fn charge_gains(&mut self) {
        let (camps, claims): (Vec<Camp>, Vec<i128>) =
            self.bankruptcies.claims.clone().into_iter().unzip();
        let lack = (-self.insurance).clamp(0, claims.iter().sum());
        let mut gains = Vec::new();
        for (&(who, camp), profit) in &self.bankruptcies.profits {
            let pool = self.account(who).wallet.pool_of(camp.0);
            if camps.contains(&camp) {
                gains.push((who, pool, camp, (profit - self.loss(who, camp.0)).max(0)));
            }
        }
        gains.sort_by_key(|(who, pool, camp, _)| (*who, *pool != Pool::Cross, *camp));
        for of_pool in gains.chunk_by_mut(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let health = self.health(of_pool[0].0, of_pool[0].1);
            let amounts: Vec<i128> = of_pool.iter().map(|gain| gain.3).collect();
            let doubt = self.doubt(of_pool[0].0, of_pool[0].1);
            let spare =
                (health.equity - health.maintenance - doubt.loss).clamp(0, amounts.iter().sum());
            of_pool.iter_mut().zip(divide(spare, &amounts)).for_each(|(gain, part)| gain.3 = part);
        }
        for (camp, due) in camps.into_iter().zip(divide(lack, &claims)) {
            let payers: Vec<_> = gains.iter().filter(|gain| gain.2 == camp).collect();
            let bearable: Vec<i128> = payers.iter().map(|gain| gain.3).collect();
            let shares = divide(due.min(bearable.iter().sum()), &bearable);
            for (&(who, pool, ..), share) in payers.into_iter().zip(shares) {
                self.insure(who, pool, -share);
            }
        }
    }
}
