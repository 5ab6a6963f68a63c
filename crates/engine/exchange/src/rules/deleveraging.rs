//! Who pays when the fund runs out: the largest positions on the other side of those that it has lost on.
//!
//! No market's payers depend on another's trades. So all markets list theirs side by side, and shards book their fills.

use crate::limits::HOLDERS_PER_WORK;
use crate::math::{self, MILLION, Split};
use crate::state::{Deal, FundsSide, Holding, Leg, Party, Phase, Pool, StakeId};
use crate::{Engine, HINT_DISTANCE, Output};
use kestrel_types::*;
use kestrel_workers::path::stage;
use std::collections::VecDeque;

/// How far deleveraging got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Deleveraged {
    /// The fund lacks nothing that anyone could pay.
    Nobody,
    Some,
    OutOfWork,
}

impl Engine {
    /// Closes the fund's losing positions, for what it lacks.
    pub(super) fn deleverage(&mut self, out: &mut Output) -> Deleveraged {
        let lack = -(self.insurance_span()[1] + self.venue.fund.old_debt);
        let Some(pool) = self.fund_pool().filter(|_| lack > Atoms::ZERO) else {
            return Deleveraged::Nobody;
        };
        let losses =
            self.positions_in(pool).into_iter().map(|it| (self.holding(it), self.lost_by(it)));
        let (holdings, losses): (Vec<_>, Vec<_>) = losses.filter(|it| it.1 > Atoms::ZERO).unzip();
        if losses.is_empty() {
            return Deleveraged::Nobody;
        }
        let work = self.block.work.left(Phase::Deleveraging) as usize;
        if work == 0 {
            return Deleveraged::OutOfWork;
        }
        // A market that needs more than twice its share lists the rest by itself.
        let payers = self.take_largest(&holdings, 2 * work.div_ceil(holdings.len()));
        let _stage = stage("delever");
        let whole = losses.iter().copied().sum();
        let mut split = Split { amount: lack.min(whole), whole };
        let mut room = self.wave_room.take().unwrap_or_default();
        self.lazily(out, |this, out| {
            for ((holding, lost), payers) in holdings.into_iter().zip(losses).zip(payers) {
                this.close_against_largest(
                    (holding, payers),
                    split.share(lost),
                    &mut room.fund,
                    out,
                );
            }
        });
        self.wave_room = Some(room);
        Deleveraged::Some
    }

    /// What a position has lost since its market was cleared, if its mark is fresh.
    fn lost_by(&self, stake: StakeId) -> Atoms {
        let id = self.key_of(stake).1;
        let fall = self.market_row(id).risk.cleared - self.market_row(id).long_worth();
        let lost = math::ceil(fall * i128::from(self.position(stake).lots), MILLION);
        Atoms(if self.is_trusted(id) { lost } else { 0 })
    }

    /// Every lot pays the same part of `amount`, as far as the work goes. `payers` has the first of them.
    fn close_against_largest(
        &mut self,
        (mut own, mut payers): (Holding, VecDeque<Holding>),
        amount: Atoms,
        fund: &mut FundsSide,
        out: &mut Output,
    ) {
        let (Holding { market, side, .. }, holders) = (own, self.market_row(own.market).holders);
        let mut split = Split { amount, whole: Atoms(own.lots.0.into()) };
        payers.iter().take(HINT_DISTANCE).for_each(|it| self.prefetch_account(it.account));
        while own.lots > Lots::ZERO && self.block.work.take(Phase::Deleveraging) {
            if payers.is_empty() {
                self.book_all(out);
                let work = 1 + self.block.work.left(Phase::Deleveraging) as usize;
                payers = self.take_largest(&[own], work).remove(0);
            }
            payers.get(HINT_DISTANCE).inspect(|later| self.prefetch_account(later.account));
            let payer = payers.pop_front().expect("positions sum to zero");
            let lots = own.lots.min(payer.lots);
            own.lots -= lots;
            let (due, row) = (split.share(Atoms(lots.0.into())), self.market_row(market));
            let price = row.through_mark(payer.side, row.ticks_in(due, lots));
            let in_price = row.value(lots.0 as i64, Ticks(price.0.abs_diff(row.mark.0)));
            let deal = &Deal { market, price, lots, taker_side: side };
            let pool = self.fill_payer(&payer, deal, out);
            let party = |stake| Party {
                lots_left: own.lots,
                ..Party::forced(stake, side, FillKind::Liquidated)
            };
            self.fill_fund(deal, party, fund, out);
            self.insure(pool, in_price - due, out);
            self.clear_exits(out);
        }
        self.book_funds_side(fund);
        payers.into_iter().for_each(|it| self.shards[it.account].rerank(it.stake));
        self.block.work.spend(Phase::Deleveraging, holders / HOLDERS_PER_WORK);
    }

    /// Makes the trade, and gives the payer's pool.
    fn fill_payer(
        &mut self,
        &Holding { account, stake, side, .. }: &Holding,
        deal: &Deal,
        out: &mut Output,
    ) -> Pool {
        let (trade, party) =
            (self.note_trade(deal, out), &Party::forced(stake, side, FillKind::Deleveraged));
        if !self.may_book_later(account, deal.market) {
            self.waterfall_counts.deleveraged += 1;
            self.catch_up(account);
            self.fill(deal, party, out);
            return self.pool_of(stake);
        }
        let legs = &mut self.unbooked.shards[account].legs;
        legs.push(Leg::new(account, (deal, trade), Lots::ZERO, out));
        let (first, loss) = (legs.len() - 1, party.loss(deal, self.market_row(deal.market)));
        self.add_legs((account, party), first, loss, true);
        Pool::Cross(account)
    }
}
