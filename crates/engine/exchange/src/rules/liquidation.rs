//! Closing one pool's positions into the book. [The fund takes over](super::takeovers) what that leaves.
//!
//! Closing a part of a pool never costs more than that part's share of its equity, and a bankrupt's
//! positions never meet the book. So nobody can take money from the fund by bidding for them.

use super::matching::{Matched, Taker};
use crate::math;
use crate::state::{Case, Holding, Market, Standing};
use crate::{Engine, Output};
use kestrel_book::Front;
use kestrel_types::*;

/// The most that closing some lots of a position may cost a pool.
type Cushion<'a> = &'a dyn Fn(&Standing, &Market, Lots, Lots) -> Atoms;

impl Engine {
    /// Sends a failing pool's positions to their books, and brings its totals up to date. Returns the steps that it took.
    pub(super) fn close_pool(&mut self, case: &mut Case, steps_max: u32, out: &mut Output) -> u32 {
        let (Case { judged, holdings, .. }, mut steps) = (case, 0);
        for holding in &*holdings {
            if judged.is_below_maintenance() && self.may_meet_book(holding, &judged.at_marks) {
                self.waterfall_counts.sent_to_books += 1;
                let (totals, left) = (&mut judged.at_marks, steps_max - steps);
                let (matched, fee) =
                    self.close_into_book(holding, totals, &Standing::cushion, left, out);
                self.venue.insurance += fee;
                steps += matched.steps;
            }
        }
        steps
    }

    /// In a crash most positions find no order in reach.
    fn may_meet_book(&self, holding: &Holding, pool: &Standing) -> bool {
        let Holding { market: id, side, lots, .. } = *holding;
        let market = self.market_row(id);
        let limit = holding.limit(market, pool.cushion(market, lots, lots));
        // The book itself still shows what has been taken off its trail.
        self.books.crossed(id, side, limit).is_some()
            && !matches!(self.front(id, side, limit), Front::Empty | Front::OnlyPassed)
    }

    /// Matches a whole position of a pool, and brings its totals up to date. It takes the liquidation
    /// fee, which the caller pays out.
    pub(super) fn close_into_book(
        &mut self,
        holding: &Holding,
        pool: &mut Standing,
        cushion: Cushion,
        steps_max: u32,
        out: &mut Output,
    ) -> (Matched, Atoms) {
        let Holding { account, stake, market: id, lots, .. } = *holding;
        let market = self.market_row(id);
        let limit = holding.limit(market, cushion(pool, market, lots, lots));
        let matched = self.match_position(holding, limit, steps_max, out);
        let (market, closed) = (self.market_row(id), lots - matched.left);
        if closed == Lots::ZERO {
            return (matched, Atoms::ZERO);
        }
        let most = cushion(pool, market, lots, closed);
        let fee = holding.count_closed(market, pool, most, (closed, matched.value));
        self.add_collateral(self.pool_of(stake), -fee);
        out.transfer(account, -fee, TransferReason::LiquidationFee(id));
        (matched, fee)
    }

    /// Whether the fills that the venue forces on an account only move a cross position, and can be left to its shard.
    pub(super) fn may_book_later(&self, account: AccountId, market: MarketId) -> bool {
        self.unbooked.is_lazy
            && !self.unbooked.ignores_bounds
            && !self.shards[account].accounts[account].has_isolated_or_exits
            && self.is_trusted(market)
    }

    /// Matches a whole position as an immediate order that pays no fee and need afford nothing.
    pub(super) fn match_position(
        &mut self,
        holding: &Holding,
        limit: Ticks,
        steps_max: u32,
        out: &mut Output,
    ) -> Matched {
        let Holding { account, stake, market, side, lots } = *holding;
        let may_wait = self.may_book_later(account, market);
        let taker = Taker {
            account,
            stake,
            market,
            side,
            limit,
            lots,
            order: None,
            reduce_only: true,
            may_wait,
        };
        self.take_within(&taker, steps_max, out)
    }
}

impl Holding {
    /// The worst price at which closing all of it costs no more than its cushion.
    fn limit(&self, market: &Market, cushion: Atoms) -> Ticks {
        market.through_mark(self.side, market.ticks_in(cushion, self.lots))
    }

    /// Takes some lots that have been closed, for this value, out of their pool's totals. Gives their fee.
    pub(super) fn count_closed(
        &self,
        market: &Market,
        pool: &mut Standing,
        cushion: Atoms,
        (closed, value): (Lots, Atoms),
    ) -> Atoms {
        let cost = market.cost_of_closing(-math::sign(self.side) * closed.0 as i64, value);
        let unspent = cushion.min(pool.equity) - cost;
        let fee = math::share(value, market.terms().liquidation_fee).min(unspent.max(Atoms::ZERO));
        *pool = pool.after_closing(market, self.lots, closed, cost + fee);
        fee
    }
}
