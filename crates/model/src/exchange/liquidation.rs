//! Liquidation, by the engine and by programs.

use super::margin::Health;
use super::matching::{Deal, Party, Taker};
use super::*;

const ENGINE_WORK: i64 = 10_000;

impl Exchange {
    pub(super) fn liquidate_failing(&mut self) {
        [false, true].into_iter().for_each(|is_wide| self.go_round(is_wide));
        self.clear_leftovers();
    }

    fn go_round(&mut self, is_wide: bool) {
        let (mut round, at) = (self.account_ids(), usize::from(is_wide));
        if self.cursors[at] >= round.len() {
            self.cursors[at] = 0;
        }
        round.rotate_left(self.cursors[at]);
        let mut work = ENGINE_WORK;
        for who in round {
            if work <= 0 || !self.has_failing_pool(who) {
                continue;
            }
            let stakes = self.stake_count(who) as i64;
            if (stakes >= 32) != is_wide {
                continue;
            }
            self.cursors[at] = who.0 as usize + 1;
            for pool in self.pools(who) {
                if self.is_failing(who, pool) {
                    work -= 1;
                    let Health { equity, backstop, .. } = self.standing_at_best(who, pool);
                    if equity < backstop {
                        self.liquidate_pool(who, pool, &mut work);
                    }
                }
            }
            work -= stakes / 8;
        }
    }

    fn has_failing_pool(&self, who: AccountId) -> bool {
        self.pools(who).into_iter().any(|pool| self.is_failing(who, pool))
    }

    pub fn failing_accounts(&self) -> u32 {
        self.account_ids().into_iter().filter(|&who| self.has_failing_pool(who)).count() as u32
    }

    pub(super) fn pools(&self, who: AccountId) -> Vec<Pool> {
        let stakes = self.account(who).wallet.stakes.iter();
        let isolated = stakes.filter_map(|(id, stake)| stake.isolated.map(|_| Pool::Isolated(*id)));
        [Pool::Cross].into_iter().chain(isolated).collect()
    }

    pub(super) fn is_failing(&self, who: AccountId, pool: Pool) -> bool {
        let health = self.health(who, pool);
        health.equity < health.backstop
    }

    fn is_below_maintenance(&self, who: AccountId, pool: Pool) -> bool {
        let health = self.standing_at_best(who, pool);
        health.equity < health.maintenance
    }

    fn liquidates(&self, market: MarketId) -> bool {
        matches!(self.market(market).status, MarketStatus::Open | MarketStatus::CancelOnly)
    }

    fn liquidate_pool(&mut self, who: AccountId, pool: Pool, work: &mut i64) {
        let wallet = self.account(who).wallet.clone();
        self.cancel_all(who, RemoveReason::Liquidation, |market| wallet.pool_of(market) == pool);
        let mut markets = wallet.positions(pool);
        markets.retain(|&market| self.liquidates(market) && self.is_trusted(market));
        for &market in &markets {
            if *work <= 0 || !self.is_below_maintenance(who, pool) {
                break;
            }
            let steps = self.steps;
            self.insurance += self.close_into_book(who, market, *work as u64);
            *work -= 1 + (self.steps - steps) as i64;
            while *work > 0 && self.deficit(who, pool) > 0 && self.stake(who, market).lots != 0 {
                *work -= 1;
                self.deleverage(who, market);
            }
        }
        if markets.iter().all(|&market| self.stake(who, market).lots == 0) {
            self.insure(who, pool, self.deficit(who, pool));
        }
        self.clear_exits();
    }

    fn deficit(&self, who: AccountId, pool: Pool) -> i128 {
        (-self.standing_at_best(who, pool).equity).max(0)
    }

    pub(super) fn closing_side(&self, who: AccountId, market: MarketId) -> Side {
        if self.stake(who, market).lots > 0 { Side::Sell } else { Side::Buy }
    }

    /// Returns the fee that the pool paid.
    fn close_into_book(&mut self, who: AccountId, id: MarketId, steps: u64) -> i128 {
        let (pool, market) = (self.account(who).wallet.pool_of(id), self.market(id).clone());
        let (before, side) = (self.health(who, pool), self.closing_side(who, id));
        let held = self.stake(who, id).lots.abs();
        let value = market.value(held, market.mark);
        let others = before.maintenance - share(value, market.spec.terms.maintenance);
        let ticks = before.cushion(others, value) / market.value(held, Ticks(1));
        let limit = i128::from(market.mark.0) + margin::signed(side, ticks);
        let limit = Ticks(limit.clamp(1, price_max(&market.spec)) as u32);
        let sweep = self.sweep(Taker { who, market: id, side, limit, client_id: None }, steps);

        let (after, closed) = (self.health(who, pool), held - self.stake(who, id).lots.abs());
        let cushion = before.cushion(after.maintenance, market.value(closed, market.mark));
        let kept = (before.equity - cushion).max(0);
        let fee = share(sweep.value, market.spec.terms.liquidation_fee);
        let fee = fee.min(after.equity - kept).max(0);
        self.transfer(who, pool, -fee, TransferReason::LiquidationFee(id));
        self.note(who, Effect::Credit { market: Some(id), amount: -fee });
        fee
    }

    fn deleverage(&mut self, who: AccountId, market: MarketId) {
        let side = self.closing_side(who, market);
        let other = self.first_ranked(market, side.opposite()).expect("positions sum to zero");
        let lots = self.stake(who, market).lots.abs().min(self.stake(other, market).lots.abs());
        self.trade(
            Party { who: other, side: side.opposite(), kind: FillKind::Deleveraged, order: None },
            Party { who, side, kind: FillKind::Liquidated, order: None },
            Deal { market, price: self.market(market).mark, lots },
        );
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
        let fee = self.close_into_book(who, market, self.steps_allowed());
        self.transfer(program, Pool::Cross, fee, TransferReason::LiquidationReward(who));
        self.note(program, Effect::Credit { market: None, amount: fee });
        self.clear_leftovers();
        Ok(())
    }

    pub fn is_liquidatable(&self, who: AccountId) -> bool {
        self.market_ids().into_iter().any(|market| self.check_liquidatable(who, market).is_ok())
    }

    fn check_liquidatable(&self, who: AccountId, market: MarketId) -> Result<(), Reject> {
        self.check_account(who)?;
        self.check_market(market)?;
        let pool = self.account(who).wallet.pool_of(market);
        let holds = self.stake(who, market).lots != 0;
        need(holds && self.is_below_maintenance(who, pool), Reject::NotLiquidatable)?;
        need(self.liquidates(market), Reject::MarketNotOpen)?;
        need(self.is_trusted(market), Reject::StalePrice)?;
        Ok(())
    }
}
