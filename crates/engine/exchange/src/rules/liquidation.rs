//! Closing one pool: into the book, and to the insurance fund.
//!
//! Closing a part of a pool never costs more than that part's share of its equity, and a bankrupt's
//! positions never meet the book. So nobody can take money from the fund by bidding for them.

use super::fund::sale_width;
use super::matching::{Matched, Taker};
use crate::math;
use crate::state::{Deal, Judged, Leg, Market, Party, Pool, StakeId, Standing};
use crate::{Engine, Output};
use kestrel_types::*;
use smallvec::SmallVec;

/// The most that closing some lots of a position may cost a pool.
type Cushion<'a> = &'a dyn Fn(&Standing, &Market, Lots, Lots) -> Atoms;

/// A position that is being closed. Its stake may not show what has traded since.
#[derive(Clone, Copy)]
pub(super) struct Holding {
    account: AccountId,
    stake: StakeId,
    market: MarketId,
    /// The side that closes it, and what is left.
    side: Side,
    lots: Lots,
    may_wait: bool,
}

impl Engine {
    pub(super) fn holding(&self, stake: StakeId) -> Holding {
        let ((account, market), position) = (self.key_of(stake), self.position(stake));
        let may_wait = self.unbooked.is_lazy
            && !self.unbooked.ignores_bounds
            && !self.shards[account].accounts[account].has_isolated_or_exits
            && self.is_trusted(market);
        Holding {
            account,
            stake,
            market,
            side: position.closing_side(),
            lots: position.size(),
            may_wait,
        }
    }

    /// Whether a bankrupt goes to the fund now. One with only doubted positions may yet recover.
    pub(super) fn can_forfeit(&self, pool: Pool) -> bool {
        let held = self.positions_in(pool);
        held.is_empty() || held.iter().any(|&it| self.is_trusted(self.key_of(it).1))
    }

    pub(super) fn can_close(&self, pool: Pool) -> bool {
        match pool {
            Pool::Isolated(stake) => self.is_closable(stake),
            Pool::Cross(account) => {
                self.stake_ids(account).any(|it| !self.is_isolated(it) && self.is_closable(it))
            }
        }
    }

    pub(super) fn is_closable(&self, stake: StakeId) -> bool {
        self.position(stake).lots != 0 && self.mark_can_liquidate(self.key_of(stake).1)
    }

    pub(super) fn mark_can_liquidate(&self, market: MarketId) -> bool {
        self.market_row(market).liquidates() && self.is_trusted(market)
    }

    /// Gives a bankrupt pool to the fund, with its deficit.
    pub(super) fn forfeit(&mut self, pool: Pool, judged: Judged, out: &mut Output) {
        for stake in self.positions_in(pool) {
            let holding = &self.holding(stake);
            self.take_over(holding, self.market_row(holding.market).mark, out);
        }
        self.insure(pool, judged.at_marks.deficit(), out);
    }

    /// Closes a failing pool into the book, and then to the fund. Returns the steps that it took.
    pub(super) fn close_pool(
        &mut self,
        pool: Pool,
        judged: Judged,
        steps_max: u32,
        out: &mut Output,
    ) -> u32 {
        let mut judged = self.for_closing(pool, judged);
        let closable = self.stakes_in(pool).into_iter().filter(|&it| self.is_closable(it));
        let (mut holdings, mut steps) =
            (SmallVec::<[_; 4]>::from_iter(closable.map(|it| self.holding(it))), 0);
        for holding in &mut holdings {
            if judged.is_below_maintenance() && self.may_meet_book(holding, &judged.at_marks) {
                let (totals, left) = (&mut judged.at_marks, steps_max - steps);
                let (matched, fee) =
                    self.close_into_book(holding, totals, &Standing::cushion, left, out);
                self.venue.insurance += fee;
                (steps, holding.lots) = (steps + matched.steps, matched.left);
            }
        }
        if !judged.is_failing() {
            return steps;
        }
        for holding in holdings.iter().filter(|it| it.lots > Lots::ZERO) {
            if !judged.is_failing() && self.rules.stops_takeovers() {
                break;
            }
            let closed = self.take_over_failing(holding, &judged, out);
            let fee =
                self.charge_fee(holding, &mut judged.at_marks, &Standing::cushion, closed, out);
            self.venue.insurance += fee;
        }
        steps
    }

    /// In a crash most positions find no order in reach, which this tells without their exact limit.
    fn may_meet_book(
        &self,
        &Holding { market: id, side, lots, .. }: &Holding,
        pool: &Standing,
    ) -> bool {
        let market = self.market_row(id);
        let ticks = market.ticks_in(pool.equity.max(Atoms::ZERO), lots);
        self.books.crossed(id, side, market.through_mark(side, ticks)).is_some()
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
        let market = self.market_row(holding.market);
        let limit =
            market.through_mark(holding.side, cushion_ticks(pool, cushion, market, holding.lots));
        let matched = self.match_position(holding, limit, steps_max, out);
        let fee = self.charge_fee(
            holding,
            pool,
            cushion,
            (holding.lots - matched.left, matched.value),
            out,
        );
        (matched, fee)
    }

    /// Matches a whole position as an immediate order that pays no fee and need afford nothing.
    pub(super) fn match_position(
        &mut self,
        holding: &Holding,
        limit: Ticks,
        steps_max: u32,
        out: &mut Output,
    ) -> Matched {
        let Holding { account, stake, market, side, lots, may_wait } = *holding;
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

    /// A doubted price that has kept a pool from failing also pays for the fund's sale, and for
    /// nothing else. If it is wrong, the fund gets that much back as a deficit, at most.
    fn take_over_failing(
        &mut self,
        holding: &Holding,
        pool: &Judged,
        out: &mut Output,
    ) -> (Lots, Atoms) {
        let (market, side) = (self.market_row(holding.market), holding.side);
        let [sure, at_best] = [pool.at_marks, pool.at_best()]
            .map(|it| cushion_ticks(&it, &Standing::cushion, market, holding.lots));
        let ticks = sure.max(at_best.min(sale_width(market, side)));
        let [sure, price] = [sure, ticks].map(|it| market.through_mark(side, it));
        let taken = self.take_over(holding, price, out);
        let value_at = |price| self.market_row(holding.market).value(taken.0 as i64, price);
        let (value, beyond) = (value_at(price), value_at(Ticks(price.0.abs_diff(sure.0))));
        self.hold(self.pool_of(holding.stake), beyond);
        (taken, value)
    }

    /// Takes the fee for so many lots of a position that have just been closed, for this value.
    fn charge_fee(
        &mut self,
        holding: &Holding,
        pool: &mut Standing,
        cushion: Cushion,
        (closed, value): (Lots, Atoms),
        out: &mut Output,
    ) -> Atoms {
        let Holding { account, stake, market: id, side, lots: held, .. } = *holding;
        if closed == Lots::ZERO {
            return Atoms::ZERO;
        }
        let market = self.market_row(id);
        let cost = market.cost_of_closing(-math::sign(side) * closed.0 as i64, value);
        let unspent = cushion(pool, market, held, closed).min(pool.equity) - cost;
        let fee = math::share(value, market.terms().liquidation_fee).min(unspent.max(Atoms::ZERO));
        *pool = pool.after_closing(market, held, closed, cost + fee);
        self.add_collateral(self.pool_of(stake), -fee);
        out.transfer(account, -fee, TransferReason::LiquidationFee(id));
        fee
    }

    /// Moves a position to the fund, and returns how many lots that took.
    fn take_over(&mut self, holding: &Holding, price: Ticks, out: &mut Output) -> Lots {
        let Holding { account, stake, market, side, lots, may_wait } = *holding;
        let own = self.fund_stake(market);
        let fund = self.key_of(own).0;
        let kind = if self.rules.tells_true_outcomes() {
            FillKind::TakenOver
        } else {
            FillKind::Liquidated
        };
        let deal = &Deal { market, price, lots, taker_side: side };
        if may_wait && self.surely_has_room(market, lots) {
            let trade = self.note_trade(deal, out);
            self.unbooked.lots += lots;
            for (account, party) in [
                (fund, Party::forced(own, side.opposite(), FillKind::Takeover)),
                (account, Party::forced(stake, side, kind)),
            ] {
                let legs = &mut self.unbooked.shards[account].legs;
                legs.push(Leg::new(account, (deal, trade), Lots::ZERO, out));
                let (first, loss) = (legs.len() - 1, party.loss(deal, self.market_row(market)));
                self.add_legs((account, &party), first, loss, true);
            }
            return lots;
        }
        [fund, account].into_iter().for_each(|it| self.catch_up(it));
        let lots = lots.min(self.room_in_fund(own, side.opposite()));
        if lots > Lots::ZERO {
            self.offset([(own, FillKind::Takeover), (stake, kind)], &Deal { lots, ..*deal }, out);
        }
        lots
    }
}

/// A whole position's cushion, in ticks.
fn cushion_ticks(pool: &Standing, cushion: Cushion, market: &Market, size: Lots) -> i128 {
    market.ticks_in(cushion(pool, market, size, size), size)
}
