//! Judging a pool, and closing one of its positions into the book or to the fund.

use super::margin::{Health, signed};
use super::matching::{Deal, Party, Taker};
use super::*;

impl Exchange {
    pub(super) fn pools(&self, who: AccountId) -> Vec<Pool> {
        let stakes = self.account(who).wallet.stakes.iter();
        let isolated = stakes.filter_map(|(id, stake)| stake.isolated.map(|_| Pool::Isolated(*id)));
        [Pool::Cross].into_iter().chain(isolated).collect()
    }

    /// A pool's totals at the marks, with no margin for positions in settled markets.
    fn backing_open_markets(&self, who: AccountId, pool: Pool) -> Health {
        let mut health = self.health(who, pool);
        for id in self.account(who).wallet.positions(pool) {
            let (market, lots) = (self.market(id), self.stake(who, id).lots.abs());
            if market.status == MarketStatus::Settled {
                health.maintenance -=
                    share(market.value(lots, market.mark), market.spec.terms.maintenance);
                health.backstop -=
                    share(market.value(lots, market.mark), market.spec.terms.backstop);
            }
        }
        health
    }

    /// The same, less what each doubted position has gained since its last fresh mark.
    fn cushioning(&self, who: AccountId, pool: Pool) -> Health {
        let mut health = self.backing_open_markets(who, pool);
        for id in self.account(who).wallet.positions(pool) {
            let (market, lots) = (self.market(id), self.stake(who, id).lots);
            if !self.is_trusted(id) {
                health.equity -= (-market.overpaid(lots, market.last_fresh)).max(0);
            }
        }
        health
    }

    /// The first, with each doubted position at its most favourable price seen, and a short's margin too.
    pub(super) fn judged(&self, who: AccountId, pool: Pool) -> Health {
        let mut health = self.backing_open_markets(who, pool);
        for id in self.account(who).wallet.positions(pool) {
            let (market, lots) = (self.market(id), -self.stake(who, id).lots);
            if lots < 0 || self.is_trusted(id) || market.status == MarketStatus::Settled {
                continue;
            }
            let lowest = self.lowest_seen(id);
            let (at_mark, least) = (market.value(lots, market.mark), market.value(lots, lowest));
            let terms = market.spec.terms;
            health.maintenance -=
                share(at_mark, terms.maintenance) - share(least, terms.maintenance);
            health.backstop -= share(at_mark, terms.backstop) - share(least, terms.backstop);
        }
        Health { equity: health.equity + self.seen_doubt(who, pool).gain, ..health }
    }

    pub(super) fn is_bankrupt(&self, who: AccountId, pool: Pool) -> bool {
        self.judged(who, pool).equity < 0
    }

    pub(super) fn is_failing(&self, who: AccountId, pool: Pool) -> bool {
        let health = self.judged(who, pool);
        health.equity < health.backstop
    }

    pub(super) fn is_below_maintenance(&self, who: AccountId, pool: Pool) -> bool {
        let health = self.judged(who, pool);
        health.equity < health.maintenance
    }

    /// How many accounts have a pool that fails at the marks, and at least 1 while work is left.
    pub fn liquidations_pending(&self) -> u32 {
        let fails = |who, pool| self.health(who, pool).equity < self.health(who, pool).backstop;
        let accounts = self.account_ids().into_iter().filter(|who| Some(*who) != self.fund.account);
        let failing = accounts.filter(|&who| self.pools(who).into_iter().any(|it| fails(who, it)));
        (failing.count() as u32).max(self.fund.is_behind.into())
    }

    pub(super) fn closable_positions(&self, who: AccountId, pool: Pool) -> Vec<MarketId> {
        let mut markets = self.account(who).wallet.positions(pool);
        markets
            .retain(|&id| self.is_trusted(id) && self.market(id).status != MarketStatus::Settled);
        markets
    }

    pub(super) fn closing_side(&self, who: AccountId, market: MarketId) -> Side {
        if self.stake(who, market).lots > 0 { Side::Sell } else { Side::Buy }
    }

    /// The order that closes a position at most so many ticks through the mark.
    pub(super) fn closing(&self, who: AccountId, market: MarketId, ticks: i128) -> Taker {
        let side = self.closing_side(who, market);
        let limit = self.market(market).off_the_mark(signed(side, ticks));
        Taker { who, market, side, limit, name: None }
    }

    /// Closes a position within its cushion, by `close`, which gives the value that it traded.
    /// Returns the fee that the pool then paid.
    pub(super) fn liquidate_by(
        &mut self,
        who: AccountId,
        id: MarketId,
        close: impl FnOnce(&mut Self, Taker) -> i128,
    ) -> i128 {
        let (pool, market) = (self.account(who).wallet.pool_of(id), self.market(id).clone());
        let (before, held) = (self.cushioning(who, pool), self.stake(who, id).lots.abs());
        let value = market.value(held, market.mark);
        let others = Health {
            backstop: before.backstop - share(value, market.spec.terms.backstop),
            maintenance: before.maintenance - share(value, market.spec.terms.maintenance),
            ..before
        };
        let (is_program, at_marks) = (self.in_action, self.backing_open_markets(who, pool));
        let doubts = [self.doubt(who, pool).loss, self.seen_doubt(who, pool).loss];
        let owed = self.withdrawals.owed_by(who);
        let cushion = |left: Health, value| match is_program {
            true => {
                let bound = |owed| at_marks.relief_max(doubts[0] + owed, value, 0);
                let allowance = at_marks.allowance(doubts, left, value, bound(0));
                if owed > 0 { allowance.min(bound(owed)) } else { allowance }
            }
            false => before.cushion(left.backstop, value),
        };
        let ticks = cushion(others, value) / market.value(held, Ticks(1));
        let traded = close(self, self.closing(who, id, ticks));

        let after = self.cushioning(who, pool);
        let closed = held - self.stake(who, id).lots.abs();
        let cushion = cushion(after, market.value(closed, market.mark));
        let equity = if is_program { at_marks.equity } else { before.equity };
        let unspent = cushion.min(equity) - (before.equity - after.equity);
        let fee = share(traded, market.spec.terms.liquidation_fee).min(unspent).max(0);
        self.transfer(who, pool, -fee, TransferReason::LiquidationFee(id));
        self.note(who, Effect::Credit { market: Some(id), amount: -fee });
        fee
    }

    /// The limit leaves room for the fund's sale, as far as the pool has a cushion as it is judged.
    pub(super) fn take_over_failing(&mut self, all: Taker) -> i128 {
        let Taker { who, market: id, .. } = all;
        let (market, lots) = (self.market(id), self.stake(who, id).lots);
        let judged = self.judged(who, self.account(who).wallet.pool_of(id));
        let value = market.value(lots.abs(), market.mark);
        let others = judged.backstop - share(value, market.spec.terms.backstop);
        let ticks = judged.cushion(others, value) / market.value(lots.abs(), Ticks(1));
        let least = self.closing(who, id, ticks.min(self.sale_ticks(id, lots))).limit;
        let limit = if lots > 0 { all.limit.min(least) } else { all.limit.max(least) };
        let traded = self.take_over(Taker { limit, ..all });
        let taken = lots - self.stake(who, id).lots;
        let value = |price| self.market(id).value(taken, price);
        let beyond = value(all.limit) - value(limit);
        self.fund.held += beyond;
        let wallet = &self.account(who).wallet;
        for other in wallet.positions(wallet.pool_of(id)) {
            let doubt = self.seen_doubt_in(who, vec![other]);
            self.market_mut(other).held += beyond.min(doubt.loss + doubt.gain);
        }
        traded
    }

    /// The fund takes a position at its limit, as far as it has room. Returns the value traded.
    pub(super) fn take_over(&mut self, Taker { who, market, side, limit, .. }: Taker) -> i128 {
        let fund = self.fund.account.unwrap_or_else(|| self.open_account());
        self.fund.account = Some(fund);
        let room = OPEN_INTEREST_MAX + signed(side, self.stake(fund, market).lots);
        let lots = self.stake(who, market).lots.abs().min(room);
        if lots > 0 {
            self.trade(
                Party { who: fund, side: side.opposite(), kind: FillKind::Takeover, order: None },
                Party { who, side, kind: FillKind::TakenOver, order: None },
                Deal { market, price: limit, lots },
            );
        }
        self.market(market).value(lots, limit)
    }

    /// The largest of the positions that close on `side`.
    pub(super) fn first_ranked(&self, market: MarketId, side: Side) -> Option<AccountId> {
        let size = |who: &AccountId| self.stake(*who, market).closable(side);
        self.account_ids().into_iter().filter(|who| size(who) > 0).min_by_key(|who| -size(who))
    }

    /// A program liquidates one position, and earns the fee.
    pub fn liquidate(
        &mut self,
        program: AccountId,
        who: AccountId,
        market: MarketId,
    ) -> Result<(), Reject> {
        self.check_liquidatable(who, market)?;
        let fee = self.liquidate_by(who, market, |it, all| it.sweep(all, it.steps_allowed()).value);
        self.transfer(program, Pool::Cross, fee, TransferReason::LiquidationReward(who));
        self.note(program, Effect::Credit { market: None, amount: fee });
        self.clear_leftovers();
        Ok(())
    }

    pub fn is_liquidatable(&self, who: AccountId) -> bool {
        self.market_ids().into_iter().any(|market| self.check_liquidatable(who, market).is_ok())
    }

    pub fn check_liquidatable(&self, who: AccountId, market: MarketId) -> Result<(), Reject> {
        self.check_account(who)?;
        self.check_market(market)?;
        let pool = self.account(who).wallet.pool_of(market);
        let holds = self.stake(who, market).lots != 0 && Some(who) != self.fund.account;
        let is_weak = || self.is_below_maintenance(who, pool) && !self.is_bankrupt(who, pool);
        need(holds && is_weak(), Reject::NotLiquidatable)?;
        let status = self.market(market).status;
        need(
            matches!(status, MarketStatus::Open | MarketStatus::CancelOnly),
            Reject::MarketNotOpen,
        )?;
        need(self.is_trusted(market), Reject::StalePrice)
    }
}
