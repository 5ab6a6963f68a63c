//! The insurance fund: its account, its debt, and its sales.

use crate::limits::*;
use crate::math::{self, MILLION};
use crate::state::{Deal, Doubt, FundsSide, Market, Party, Phase, Pool, StakeId};
use crate::{Engine, Output};
use kestrel_types::*;
use kestrel_workers::path::stage;

impl Engine {
    pub(super) fn fund_stake(&mut self, market: MarketId) -> StakeId {
        let account = self.venue.fund.account.unwrap_or_else(|| self.add_account());
        self.venue.fund.account = Some(account);
        self.stake_id(account, market)
    }

    /// It binds only where the open interest passed its cap under earlier rules.
    pub(super) fn room_in_fund(&self, market: MarketId, side: Side) -> Lots {
        let stake = self.venue.fund.account.and_then(|fund| self.find_stake(fund, market));
        let held = stake.map_or(0, |it| self.position(it).lots);
        Lots((OPEN_INTEREST_MAX.0 as i64 - held * math::sign(side)) as u64)
    }

    /// Gives the fund its side of the trade that has just been made. Its account shows only the first in each market,
    /// which also collects the funding, until [`Self::book_funds_side`].
    #[inline(always)]
    pub(super) fn fill_fund(
        &mut self,
        deal: &Deal,
        party: impl FnOnce(StakeId) -> Party,
        fund: &mut FundsSide,
        out: &mut Output,
    ) {
        fund.positions.resize(self.markets.len(), None);
        match &mut fund.positions[usize::from(deal.market.0)] {
            Some((stake, position)) => {
                let (party, market) = (party(*stake), self.market_row(deal.market));
                let realised = position.trade(market, party.side, deal.price, deal.lots);
                fund.realised += realised;
                let fill =
                    party.fill(deal, market.last_trade, [Atoms::ZERO, realised], position.lots);
                out.filled(self.key_of(*stake).0, fill);
            }
            first @ None => {
                let stake = self.fund_stake(deal.market);
                self.fill(deal, &party(stake), out);
                *first = Some((stake, *self.position(stake)));
                fund.traded.push(deal.market);
            }
        }
    }

    pub(super) fn book_funds_side(&mut self, fund: &mut FundsSide) {
        for market in fund.traded.drain(..) {
            let (stake, position) =
                fund.positions[usize::from(market.0)].take().expect("it has traded");
            if position != *self.position(stake) {
                self.set_position(stake, position);
            }
            self.add_collateral(self.pool_of(stake), std::mem::take(&mut fund.realised));
        }
    }

    /// Moves money from the fund to a pool, or back if negative.
    pub(super) fn insure(&mut self, pool: Pool, amount: Atoms, out: &mut Output) {
        self.add_collateral(pool, amount);
        self.venue.insurance -= amount;
        out.transfer(self.owner(pool), amount, TransferReason::Insurance);
    }

    /// One transfer a block keeps the fund's statement whole, and spares each liquidation an event.
    pub(super) fn bank_insurance(&mut self, out: &mut Output) {
        if let Some(pool) = self.fund_pool() {
            self.insure(pool, self.venue.insurance, out);
        }
    }

    /// Holds what a takeover has had from a pool's doubted prices.
    pub(super) fn hold(&mut self, pool: Pool, amount: Atoms) {
        if amount == Atoms::ZERO {
            return;
        }
        self.venue.fund.held += amount;
        let doubted = self.doubted_positions(pool);
        let doubts: Vec<_> = doubted.map(|(it, row)| (it, self.doubt_seen_of(it, row))).collect();
        for (stake, Doubt { loss, gain }) in doubts {
            self.market_mut(self.key_of(stake).1).risk.held += amount.min(loss + gain);
        }
    }

    /// Frees what no price that is still in doubt can take back.
    pub(super) fn release_held(&mut self) {
        self.each_fresh_market(|market| market.risk.held = Atoms::ZERO);
        let at_stake = self.markets.iter().map(|market| market.risk.held).sum();
        self.venue.fund.held = self.venue.fund.held.min(at_stake);
    }

    /// The fund's own equity at the least and the most favourable prices seen.
    pub(super) fn insurance_span(&self) -> [Atoms; 2] {
        let seen = self.fund_pool().map_or(Doubt::default(), |pool| self.doubt_seen(pool));
        let equity = self.own_insurance();
        [equity - seen.loss, equity + seen.gain]
    }

    /// A price that is then withdrawn must neither make debt nor pass it on to later gains.
    pub(super) fn note_debt(&mut self) {
        let [most, least] = self.insurance_span().map(|equity| (-equity).max(Atoms::ZERO));
        self.venue.fund.old_debt = self.venue.fund.old_debt.clamp(least, most);
    }

    /// Call it after the fund has had income, or the next loss could pass for the debt that this repaid.
    pub(super) fn repay_old_debt(&mut self) {
        if self.venue.fund.old_debt > Atoms::ZERO {
            let most = (-self.insurance_span()[0]).max(Atoms::ZERO);
            self.venue.fund.old_debt = self.venue.fund.old_debt.min(most);
        }
    }

    /// A position's gain may be gone before it is sold, and so sets no peak.
    pub(super) fn note_fund_peak(&mut self) {
        let is_flat = self.fund_pool().is_none_or(|pool| self.positions_in(pool).is_empty());
        if self.rules.shares_debt() && is_flat {
            self.venue.reserves.peak = self.venue.reserves.peak.max(self.own_insurance());
        }
    }

    /// Works the fund's positions off in the book.
    pub(super) fn sell_for_fund(&mut self, out: &mut Output) {
        let Some(pool) = self.fund_pool() else { return };
        let _stage = stage("sales");
        let mut equity = self.insurance_span()[0];
        let stakes = self.positions_in(pool);
        let takers = Vec::from_iter(stakes.iter().map(|&stake| {
            let (id, position) = (self.key_of(stake).1, self.position(stake));
            let (market, side) = (self.market_row(id), position.closing_side());
            ((id, side), market.through_mark(side, sale_width(market, side)), position.size())
        }));
        Self::survey(&mut self.books, &self.workers, takers.into_iter(), Phase::FundSales);
        for stake in stakes {
            if self.block.work.is_spent(Phase::FundSales)
                || !self.mark_can_liquidate(self.key_of(stake).1)
            {
                continue;
            }
            let (id, before) = (self.key_of(stake).1, *self.position(stake));
            let (market, side) = (self.market_row(id), before.closing_side());
            let affordable = market.ticks_in(equity.max(Atoms::ZERO), before.size());
            let limit = market.through_mark(side, sale_width(market, side).min(affordable));
            self.begin_trail((id, side), before.size());
            let matched = self.match_position(&self.holding(stake), limit, ORDER_STEPS, out);
            self.block.work.spend(Phase::FundSales, matched.steps);
            let closed = before.lots.signum() * (before.size() - matched.left).0 as i64;
            equity -= self.market_row(id).cost_of_closing(closed, matched.value);
            self.clear_exits(out);
        }
    }
}

/// The least cushion, in ticks, that a pool has after a step of half the backstop. A short's is a
/// little less than a long's, as its value has grown.
pub(super) fn sale_width(market: &Market, side: Side) -> i128 {
    let (mark, backstop) = (i128::from(market.mark.0), i64::from(market.terms().backstop.0));
    let grown = if side == Side::Buy { backstop } else { 0 };
    let half = math::floor(mark * i128::from(backstop), 2 * MILLION + grown);
    half.min(math::floor(mark * i128::from(LIQUIDATION_BAND.0), MILLION))
}
