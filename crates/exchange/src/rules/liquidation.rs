//! Liquidation by the engine: into the book, then the insurance fund, then deleveraging.
//!
//! A pool's closing prices share its equity among its positions by value. So the book and the
//! fund together never lose more than they have, and the rest falls on the other side.

use super::matching::{Matched, Taker};
use crate::limits::*;
use crate::math::{self, MILLION};
use crate::state::{Pool, StakeId, Standing};
use crate::{Exchange, Output};
use kestrel_types::*;
use smallvec::SmallVec;

/// One position of a pool, and the pool's totals without it. They stay true while it is closed.
pub(super) struct Closing {
    stake: StakeId,
    others: Standing,
}

impl Exchange {
    /// Goes once round the suspects from the cursor, or as far as the close's work allows.
    pub(super) fn liquidate_failing(&mut self, out: &mut Output) {
        self.ring_alarms();
        let count = self.account_count();
        if self.venue.liquidation_cursor.0 >= count {
            self.venue.liquidation_cursor = AccountId(0);
        }
        let (start, mut work) = (self.venue.liquidation_cursor.0, 0);
        for mut range in [start..count, 0..start] {
            let mut expected = 0;
            while work < CLOSE_LIQUIDATION_WORK
                && let Some(account) = self.watch.first_suspect(range.clone())
            {
                if account.0 >= expected {
                    expected = self.expect_suspects(range.clone());
                }
                range.start = account.0 + 1;
                if self.acquit_if_healthy(account) {
                    continue;
                }
                self.venue.liquidation_cursor = AccountId(account.0 + 1);
                let isolated: Vec<Pool> = self.isolated_pools(account).collect();
                for pool in std::iter::once(Pool::Cross(account)).chain(isolated) {
                    self.liquidate_pool(account, pool, &mut work, out);
                }
            }
        }
    }

    fn liquidate_pool(&mut self, account: AccountId, pool: Pool, work: &mut u64, out: &mut Output) {
        if !self.standing(pool).is_failing() {
            return;
        }
        *work += 1;
        if !self.is_priced(pool) {
            return;
        }
        let mut standing = self.standing_to_liquidate(pool);
        if !standing.is_failing() {
            return;
        }
        let stakes = self.stakes_in(pool);
        for &stake in &stakes {
            self.sweep_stake(stake, RemoveReason::Liquidation, out);
        }
        for &stake in &stakes {
            if *work >= CLOSE_LIQUIDATION_WORK || standing.above_maintenance() >= Atoms::ZERO {
                break;
            }
            let market = self.slot(stake).market;
            let liquidates = self.market_row(market).liquidates() && self.is_trusted(market);
            if self.position(stake).lots != 0 && liquidates {
                let closing = self.closing(stake, standing);
                *work += 1 + self.liquidate_position(&closing, out);
                standing = self.standing_while(&closing);
            }
        }
        if standing.equity < Atoms::ZERO && stakes.iter().all(|&id| self.position(id).lots == 0) {
            self.add_collateral(pool, -standing.equity);
            self.venue.insurance += standing.equity;
            out.transfer(account, -standing.equity, TransferReason::Insurance);
        }
    }

    /// Returns its steps and deleveraging trades.
    fn liquidate_position(&mut self, closing: &Closing, out: &mut Output) -> u64 {
        let (matched, fee) = self.close_into_book(closing, self.cover(), out);
        self.venue.insurance += fee;
        let mut trades = 0;
        if matched.left > Lots::ZERO
            && matched.stop.is_none()
            && self.standing_while(closing).equity < Atoms::ZERO
        {
            let price = self.closing_price(closing, self.cover(), Ppm(0));
            let market = self.slot(closing.stake).market;
            let side = self.position(closing.stake).closing_side();
            while trades < DELEVERAGE_TRADES && self.position(closing.stake).lots != 0 {
                let other = self.first_ranked(market, side).expect("positions sum to zero");
                let pair = [(other, FillKind::Deleveraged), (closing.stake, FillKind::Liquidated)];
                self.offset(pair, price, side, out);
                trades += 1;
            }
        }
        u64::from(matched.steps) + trades
    }

    fn cover(&self) -> Atoms {
        self.venue.insurance.max(Atoms::ZERO)
    }

    /// Matches a whole position, and takes the liquidation fee, which the caller pays out.
    pub(super) fn close_into_book(
        &mut self,
        closing: &Closing,
        cover: Atoms,
        out: &mut Output,
    ) -> (Matched, Atoms) {
        let (stake, slot) = (closing.stake, self.slot(closing.stake));
        let taker = Taker {
            stake,
            market: slot.market,
            side: slot.stake.position.closing_side(),
            limit: self.closing_price(closing, cover, LIQUIDATION_BAND),
            lots: slot.stake.position.size(),
            client_id: None,
            reduce_only: true,
        };
        let matched = self.take(&taker, out);
        let due = math::share(matched.value, self.market_row(slot.market).terms().liquidation_fee);
        let fee = due.min(self.standing_while(closing).equity.max(Atoms::ZERO));
        self.add_collateral(self.pool_of(stake), -fee);
        out.transfer(slot.account, -fee, TransferReason::Insurance);
        (matched, fee)
    }

    fn closing_price(&self, closing: &Closing, cover: Atoms, cap: Ppm) -> Ticks {
        let Standing { equity, notional, .. } = self.standing_while(closing);
        // Clamping first keeps the product small, and changes no result.
        let backing = (equity + cover).clamp(-notional, notional);
        let cushion = (backing.0 * i128::from(MILLION)).div_euclid(notional.0).min(cap.0.into());
        let market = self.market_row(self.slot(closing.stake).market);
        let (mark, one) = (i128::from(market.mark.0), i128::from(MILLION));
        let price = match self.position(closing.stake).closing_side() {
            Side::Sell => math::ceil(mark * (one - cushion), MILLION),
            Side::Buy => math::floor(mark * (one + cushion), MILLION),
        };
        Ticks(price.clamp(1, market.price_max().0.into()) as u32)
    }

    /// Starts to close one position of a pool with these totals.
    pub(super) fn closing(&self, stake: StakeId, pool: Standing) -> Closing {
        let alone = self.standing_while(&Closing { stake, others: Standing::default() });
        Closing { stake, others: pool - alone }
    }

    /// The pool's present totals, without a look at its other stakes.
    fn standing_while(&self, closing: &Closing) -> Standing {
        let slot = self.slot(closing.stake);
        let shared = match self.pool_of(closing.stake) {
            pool @ Pool::Cross(_) => self.collateral(pool),
            Pool::Isolated(_) => Atoms::ZERO,
        };
        let own = slot.stake.standing(self.market_row(slot.market));
        closing.others + own + Standing::of_collateral(shared)
    }

    fn stakes_in(&self, pool: Pool) -> SmallVec<[StakeId; 8]> {
        match pool {
            Pool::Isolated(stake) => SmallVec::from_slice(&[stake]),
            Pool::Cross(account) => {
                self.stake_ids(account).filter(|&id| !self.position(id).isolated).collect()
            }
        }
    }

    /// A pool's totals with only the gains of its positions in halted markets. A halt may be for a
    /// wrong mark, which must cost nobody a position, and yet must not shield the others.
    pub(super) fn standing_to_liquidate(&self, pool: Pool) -> Standing {
        if self.rules.doubts_marks() {
            return self.standing_at_best(pool);
        }
        self.stakes_in(pool).into_iter().fold(self.standing(pool), |sum, id| {
            let (stake, market) = (&self.slot(id).stake, self.market_row(self.slot(id).market));
            if market.status != MarketStatus::Halted {
                return sum;
            }
            let own = stake.standing(market);
            sum - own + Standing::of_collateral(own.equity.max(stake.position.collateral))
        })
    }
}
