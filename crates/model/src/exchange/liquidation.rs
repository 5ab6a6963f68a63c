//! Liquidation, by the engine and by programs.

use super::margin::Health;
use super::matching::Taker;
use super::*;

const ENGINE_WORK: i64 = 10_000;
const BOOK_CUSHION_MAX: i128 = 50_000;

impl Exchange {
    pub(super) fn liquidate_failing(&mut self) {
        let mut round = self.account_ids();
        if self.cursor >= round.len() {
            self.cursor = 0;
        }
        round.rotate_left(self.cursor);
        let mut work = ENGINE_WORK;
        for who in round {
            if work <= 0 {
                break;
            }
            for pool in self.pools(who) {
                if self.is_failing(who, pool) {
                    work -= 1;
                    self.cursor = who.0 as usize + 1;
                    let Health { equity, backstop, .. } = self.standing_at_best(who, pool);
                    if equity < backstop {
                        self.liquidate_pool(who, pool, &mut work);
                    }
                }
            }
        }
    }

    pub fn failing_accounts(&self) -> u32 {
        let fails = |who: &_| self.pools(*who).into_iter().any(|pool| self.is_failing(*who, pool));
        self.account_ids().into_iter().filter(fails).count() as u32
    }

    fn pools(&self, who: AccountId) -> Vec<Pool> {
        let stakes = self.account(who).wallet.stakes.iter();
        let isolated = stakes.filter_map(|(id, stake)| stake.isolated.map(|_| Pool::Isolated(*id)));
        [Pool::Cross].into_iter().chain(isolated).collect()
    }

    fn is_failing(&self, who: AccountId, pool: Pool) -> bool {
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
        let (deficit_before, losses_before) = (self.deficit(who, pool), self.losses(who, pool));
        let mut unsold = Vec::new();
        for market in wallet.positions(pool) {
            if *work <= 0 || !self.is_below_maintenance(who, pool) {
                break;
            }
            if self.market(market).status == MarketStatus::Settled {
                unsold.push(market);
            }
            if !self.liquidates(market) || !self.is_trusted(market) {
                continue;
            }
            let steps = self.steps;
            let (stopped, fee) = self.close_into_book(who, market, self.insurance.max(0));
            self.insurance += fee;
            *work -= 1 + (self.steps - steps) as i64;
            if self.stake(who, market).lots != 0 && stopped != Some(RemoveReason::WorkLimit) {
                unsold.push(market);
            }
        }
        let deficit = self.deficit(who, pool);
        if deficit > 0 {
            let still_open = self.losses(who, pool).min(losses_before);
            let caused = pro_rata(deficit_before.min(losses_before), still_open, losses_before);
            self.insure(who, pool, (deficit - caused).max(0));
            *work -= unsold.len() as i64;
            self.declare_bankrupt(who, pool, &unsold);
        } else if self.account(who).wallet.positions(pool).is_empty() {
            self.insure(who, pool, deficit);
        }
        self.clear_leftovers();
    }

    /// The side on which a position closes, and the worst price that the book may give.
    fn book_limit(&self, who: AccountId, id: MarketId, cover: i128) -> (Side, Ticks) {
        let (side, by_value) = self.closing(who, id, cover, BOOK_CUSHION_MAX);
        let pool = self.account(who).wallet.pool_of(id);
        let (lacking, losses) = (self.deficit(who, pool) - cover, self.losses(who, pool));
        if lacking <= 0 {
            return (side, by_value);
        }
        let (market, lots) = (self.market(id), self.stake(who, id).lots);
        let share = pro_rata(lacking.min(losses), self.loss(who, id), losses);
        let ticks = ceil(share, market.value(lots.abs(), Ticks(1)));
        let price = i128::from(market.mark.0) + if lots > 0 { ticks } else { -ticks };
        (side, Ticks(price.clamp(1, price_max(&market.spec)) as u32))
    }

    /// The side on which a position closes, and its closing price.
    fn closing(&self, who: AccountId, id: MarketId, cover: i128, cap: i128) -> (Side, Ticks) {
        let health = self.standing_at_best(who, self.account(who).wallet.pool_of(id));
        let cushion =
            floor((health.equity + cover) * MILLION, health.notional).clamp(-MILLION, cap);
        let market = self.market(id);
        let mark = i128::from(market.mark.0);
        let (side, price) = if self.stake(who, id).lots > 0 {
            (Side::Sell, ceil(mark * (MILLION - cushion), MILLION))
        } else {
            (Side::Buy, floor(mark * (MILLION + cushion), MILLION))
        };
        (side, Ticks(price.clamp(1, price_max(&market.spec)) as u32))
    }

    /// Returns why matching stopped, and the fee that the pool paid.
    fn close_into_book(
        &mut self,
        who: AccountId,
        market: MarketId,
        cover: i128,
    ) -> (Option<RemoveReason>, i128) {
        let (side, limit) = self.book_limit(who, market, cover);
        let sweep = self.sweep(Taker { who, market, side, limit, client_id: None });
        let pool = self.account(who).wallet.pool_of(market);
        let fee = share(sweep.value, self.market(market).spec.terms.liquidation_fee);
        let fee = fee.min(self.standing_at_best(who, pool).equity.max(0));
        self.transfer(who, pool, -fee, TransferReason::LiquidationFee(market));
        self.note(who, Effect::Credit { market: Some(market), amount: -fee });
        (sweep.stopped, fee)
    }

    /// The first-ranked of the positions that close on `side`.
    pub(super) fn first_ranked(&self, market: MarketId, side: Side) -> Option<AccountId> {
        self.first_ties(market, side).first().copied()
    }

    /// It and all that tie with it, by account.
    pub(super) fn first_ties(&self, market: MarketId, side: Side) -> Vec<AccountId> {
        let rank = |who: &AccountId| {
            let stake = self.stake(*who, market);
            stake.cost.abs() / stake.lots.abs() * stake.lots.signum()
        };
        let mut holders = self.account_ids();
        holders.retain(|who| self.stake(*who, market).closable(side) > 0);
        let first = holders.iter().map(rank).min();
        holders.retain(|who| Some(rank(who)) == first);
        holders
    }

    /// A program liquidates one position, and earns the fee.
    pub fn liquidate(
        &mut self,
        program: AccountId,
        who: AccountId,
        market: MarketId,
    ) -> Result<(), Reject> {
        self.check_account(who)?;
        self.check_market(market)?;
        let pool = self.account(who).wallet.pool_of(market);
        let holds = self.stake(who, market).lots != 0;
        need(holds && self.is_below_maintenance(who, pool), Reject::NotLiquidatable)?;
        need(self.liquidates(market), Reject::MarketNotOpen)?;
        need(self.is_trusted(market), Reject::StalePrice)?;
        let (_, fee) = self.close_into_book(who, market, 0);
        self.transfer(program, Pool::Cross, fee, TransferReason::LiquidationReward(who));
        self.note(program, Effect::Credit { market: None, amount: fee });
        self.clear_leftovers();
        Ok(())
    }
}
