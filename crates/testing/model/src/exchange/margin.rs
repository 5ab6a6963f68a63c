//! Stakes, pools and the arithmetic of a fill.

use super::*;

pub const CUSHION_MAX: Ppm = Ppm(50_000);

/// An account's money and stakes: all that margin depends on.
#[derive(Clone, Debug, Default)]
pub struct Wallet {
    pub collateral: i128,
    pub stakes: BTreeMap<MarketId, Stake>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stake {
    pub lots: i128,
    pub cost: i128,
    pub funding_index: i128,
    /// The open size of bids and of asks.
    pub open: [i128; 2],
    pub leverage: Option<u16>,
    pub isolated: Option<i128>,
    /// The funding paid out in all, since the position was opened, and since its last fill.
    pub funded: [i128; 3],
    /// The part of its isolated collateral that it may give back when orders go.
    pub borrowed: i128,
    /// What its position has kept of that for want of margin.
    pub absorbed: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Cross,
    Isolated(MarketId),
}

/// A pool's totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    pub collateral: i128,
    pub equity: i128,
    pub initial: i128,
    pub notional: i128,
    pub maintenance: i128,
    pub backstop: i128,
}

impl Health {
    pub fn free(&self) -> i128 {
        self.equity - self.initial
    }

    /// What it may lose on closing this much value, which leaves this backstop margin.
    pub fn cushion(&self, backstop_left: i128, value: i128) -> i128 {
        let equity = self.equity.max(0);
        (equity - pro_rata(equity, backstop_left, self.backstop)).min(share(value, CUSHION_MAX))
    }

    /// The same for its owner or a program, with this loss in doubt and this at the prices seen.
    /// Up to `relief_max`, only the second may count.
    pub fn allowance(
        &self,
        [doubt, seen]: [i128; 2],
        left: Health,
        value: i128,
        relief_max: i128,
    ) -> i128 {
        let by_both = |loss: i128| {
            let sure = Health { equity: self.equity - loss, ..*self };
            let by_maintenance = Health { backstop: self.maintenance, ..sure };
            sure.cushion(left.backstop, value).min(by_maintenance.cushion(left.maintenance, value))
        };
        let relief = by_both(seen.min(doubt)).min(self.backstop - left.backstop).min(relief_max);
        by_both(doubt).max(relief)
    }

    /// The most that relief from doubt covers, when it closes this much value at a fresh mark.
    pub fn relief_max(&self, doubt: i128, value: i128, fee: i128) -> i128 {
        (self.equity - doubt).max(fee + ceil(value, 1_000)).max(0)
    }

    pub fn withdrawable(&self, doubt: i128) -> i128 {
        self.collateral.min(self.free() - doubt).max(0)
    }
}

/// Lots as they change a position.
pub fn signed(side: Side, lots: i128) -> i128 {
    if side == Side::Buy { lots } else { -lots }
}

impl Stake {
    pub fn exposure(&self) -> i128 {
        (self.lots + self.open[0]).abs().max((self.lots - self.open[1]).abs())
    }

    pub(super) fn leverage_in(&self, market: &Market) -> u16 {
        self.leverage.unwrap_or(u16::MAX).min(market.spec.terms.leverage_max)
    }

    pub(super) fn initial(&self, market: &Market) -> i128 {
        self.initial_at(market, market.mark)
    }

    pub(super) fn initial_at(&self, market: &Market, price: Ticks) -> i128 {
        ceil(market.value(self.exposure(), price), self.leverage_in(market).into())
    }

    pub(super) fn unrealised(&self, market: &Market) -> i128 {
        market.value(self.lots, market.mark) - self.cost
    }

    pub(super) fn funding(&self, market: &Market) -> i128 {
        floor(self.lots * (self.funding_index - market.funding_index), MILLION)
    }

    /// Buys `lots`, or sells if negative, and returns the profit realised.
    pub(super) fn trade(&mut self, market: &Market, lots: i128, price: Ticks) -> i128 {
        let closed = if self.lots * lots < 0 { lots.abs().min(self.lots.abs()) } else { 0 };
        let released = if closed > 0 { ceil(self.cost * closed, self.lots.abs()) } else { 0 };
        let realised = market.value(closed * self.lots.signum(), price) - released;
        self.cost += market.value((lots.abs() - closed) * lots.signum(), price) - released;
        self.lots += lots;
        realised
    }

    /// How much of the position an order on this side can close.
    pub fn closable(&self, side: Side) -> i128 {
        (-signed(side, self.lots)).max(0)
    }
}

impl Wallet {
    pub fn stake(&self, market: MarketId) -> Stake {
        self.stakes.get(&market).copied().unwrap_or_default()
    }

    pub fn stake_mut(&mut self, market: MarketId) -> &mut Stake {
        self.stakes.entry(market).or_default()
    }

    pub fn pool_of(&self, market: MarketId) -> Pool {
        if self.stake(market).isolated.is_some() { Pool::Isolated(market) } else { Pool::Cross }
    }

    pub fn collateral_mut(&mut self, pool: Pool) -> &mut i128 {
        match pool {
            Pool::Cross => &mut self.collateral,
            Pool::Isolated(market) => self.stake_mut(market).isolated.get_or_insert(0),
        }
    }

    /// The markets in which a pool has a position.
    pub fn positions(&self, pool: Pool) -> Vec<MarketId> {
        let held = self.stakes.iter().filter(|(_, stake)| stake.lots != 0).map(|(id, _)| *id);
        held.filter(|market| self.pool_of(*market) == pool).collect()
    }

    pub(super) fn health(&self, pool: Pool, markets: &[Market]) -> Health {
        let collateral = match pool {
            Pool::Cross => self.collateral,
            Pool::Isolated(market) => self.stake(market).isolated.unwrap_or(0),
        };
        let mut health = Health { collateral, equity: collateral, ..Health::default() };
        for (id, stake) in self.stakes.iter().filter(|(id, _)| self.pool_of(**id) == pool) {
            let market = &markets[usize::from(id.0)];
            let notional = market.value(stake.lots.abs(), market.mark);
            health.equity += stake.unrealised(market) + stake.funding(market);
            health.initial += stake.initial(market);
            health.notional += notional;
            health.maintenance += share(notional, market.spec.terms.maintenance);
            health.backstop += share(notional, market.spec.terms.backstop);
        }
        health
    }

    /// Buys `lots`, or sells if negative. Returns the funding collected and the profit realised.
    pub(super) fn trade(
        &mut self,
        (id, market): (MarketId, &Market),
        lots: i128,
        price: Ticks,
        fee: i128,
    ) -> (i128, i128) {
        let stake = self.stake_mut(id);
        let funding = stake.funding(market);
        stake.funding_index = market.funding_index;
        let ends = stake.lots == 0 || (stake.lots + lots).signum() != stake.lots.signum();
        let [all, since_open, _] = stake.funded.map(|total| total + funding);
        stake.funded = [all, if ends { 0 } else { since_open }, 0];
        let realised = stake.trade(market, lots, price);
        *self.collateral_mut(self.pool_of(id)) += funding + realised - fee;
        (funding, realised)
    }
}

impl Exchange {
    pub(super) fn stake(&self, who: AccountId, market: MarketId) -> Stake {
        self.account(who).wallet.stake(market)
    }

    pub(super) fn health(&self, who: AccountId, pool: Pool) -> Health {
        self.account(who).wallet.health(pool, &self.markets)
    }

    pub(super) fn check_withdrawable(
        &self,
        who: AccountId,
        pool: Pool,
        amount: i128,
    ) -> Result<(), Reject> {
        need(amount <= self.health(who, pool).collateral, Reject::MarginShort)?;
        self.check_free(who, pool, self.health(who, pool).free() - amount)
    }

    /// A program requires that an account has this much free margin.
    pub fn require_margin(&self, who: AccountId, amount: i128) -> Result<(), Reject> {
        self.check_account(who)?;
        self.check_free(who, Pool::Cross, self.health(who, Pool::Cross).free() - amount)
    }

    pub(super) fn set_leverage(
        &mut self,
        who: AccountId,
        id: MarketId,
        leverage: u16,
        mode: MarginMode,
    ) -> Result<(), Reject> {
        self.check_market(id)?;
        let market = self.market(id);
        need((1..=market.spec.terms.leverage_max).contains(&leverage), Reject::LeverageOutOfRange)?;
        let mut wallet = self.account(who).wallet.clone();
        let before = wallet.stake(id);
        if before.isolated.is_some() != (mode == MarginMode::Isolated) {
            let has_orders = self.has_orders(who, id);
            let collateral = before.isolated.unwrap_or(0);
            need(before.lots == 0 && !has_orders && collateral >= 0, Reject::MarginMode)?;
            wallet.collateral += collateral;
            wallet.stake_mut(id).borrowed = 0;
            wallet.stake_mut(id).isolated = (mode == MarginMode::Isolated).then_some(0);
        }
        wallet.stake_mut(id).leverage = Some(leverage);
        let rises = wallet.stake(id).initial(market) > before.initial(market);
        let free = wallet.health(wallet.pool_of(id), &self.markets).free();
        if rises {
            self.check_free(who, wallet.pool_of(id), free - self.withdrawals.owed_by(who))?;
        }
        self.account_mut(who).wallet = wallet;
        Ok(())
    }

    pub(super) fn adjust_isolated(
        &mut self,
        who: AccountId,
        market: MarketId,
        amount: i128,
    ) -> Result<(), Reject> {
        self.check_market(market)?;
        check_amount(amount.saturating_abs())?;
        need(self.stake(who, market).isolated.is_some(), Reject::MarginMode)?;
        let source = if amount > 0 { Pool::Cross } else { Pool::Isolated(market) };
        let owed = if amount > 0 { self.withdrawals.owed_by(who) } else { 0 };
        self.check_withdrawable(who, source, amount.abs() + owed)?;
        let wallet = &mut self.account_mut(who).wallet;
        wallet.collateral -= amount;
        *wallet.collateral_mut(Pool::Isolated(market)) += amount;
        let borrowed = &mut wallet.stake_mut(market).borrowed;
        *borrowed = (*borrowed + amount.min(0)).max(0);
        wallet.stake_mut(market).absorbed = 0;
        self.keep_what_is_spare(who, market);
        Ok(())
    }
}
