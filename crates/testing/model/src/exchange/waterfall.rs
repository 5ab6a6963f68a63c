//! The waterfall: the book, the insurance fund, deleveraging and debt.

use super::margin::{CUSHION_MAX, signed};
use super::matching::{Deal, Party};
use super::*;

const STEP_WORK: u64 = 50_000;
const ACCOUNT_STEPS: u64 = 10_000;
const SALES_WORK: u64 = 10_000;
const SALE_STEPS: u64 = 1_000;
const FEW_STAKES: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct Fund {
    pub account: Option<AccountId>,
    /// Its money that is not in that account yet.
    pub untold: i128,
    pub old_debt: i128,
    /// What takeovers have taken beyond their cushions, and doubted prices may yet take back.
    pub held: i128,
    /// What withdrawals have left behind, by account. It is owed to them.
    pub withheld: BTreeMap<AccountId, i128>,
    pub late: BTreeMap<AccountId, debt::Late>,
    /// What each customer has withdrawn during the debt, and the late money and credit that this used up.
    pub withdrawn: BTreeMap<AccountId, (i128, debt::Late)>,
    /// What it has paid to accounts and programs while it had late money.
    pub away: BTreeMap<AccountId, i128>,
    /// How much of what it owes was withdrawn during the debt, and has yet to leave its share.
    pub unshared: BTreeMap<AccountId, i128>,
    /// How much of it was never there, and counts as late money until it is taken.
    pub struck: BTreeMap<AccountId, i128>,
    /// The credit that each deposit has earned during the debt. None once it has been struck from the reckoning.
    pub credits: BTreeMap<Reference, Option<i128>>,
    pub reckoning: Option<reckoning::Reckoning>,
    /// Whether the last run left bankrupt pools, deleveraging or failing pools for want of work.
    pub is_behind: bool,
    /// Whether the waterfall runs after the open request, or else the next.
    pub is_due: bool,
    pub spent: Spent,
}

/// What each step has used of the block's work, and the dust that all have met.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub(super) trimming: u64,
    bankrupt: u64,
    deleveraging: u64,
    failing: u64,
    sales: u64,
    dust: u64,
}

impl Exchange {
    pub fn end_request(&mut self) {
        if self.fund.is_due {
            self.waterfall();
        }
    }

    pub(super) fn waterfall(&mut self) {
        let block = (self.steps, std::mem::replace(&mut self.dust, self.fund.spent.dust));
        let mut new = self.markets_with_triggers();
        new.retain(|id| self.market(*id).mark != self.market(*id).last_fresh);
        self.make_due(&new);
        self.markets.iter_mut().for_each(Market::note_a_passed_mark);
        let first_trade = self.trades.len();
        let is_new = |id: &MarketId| {
            let Market { mark, last_fresh, status, .. } = self.market(*id);
            mark != last_fresh && matches!(status, MarketStatus::Open | MarketStatus::CancelOnly)
        };
        let has_moved = self.trusted_markets().iter().any(is_new);
        for id in self.trusted_markets() {
            self.market_mut(id).last_fresh = self.market(id).mark;
            self.market_mut(id).held = 0;
        }
        self.fund.held = self.fund.held.min(self.markets.iter().map(|it| it.held).sum());
        (self.fund.is_due, self.fund.is_behind) = (false, false);
        if has_moved {
            self.trim_short_pools();
        }
        self.take_bankrupt_pools();
        while self.deleverage() {
            self.take_bankrupt_pools();
        }
        let losses_are_placed = !self.fund.is_behind;
        if losses_are_placed {
            self.clear_markets();
        }
        self.liquidate_failing_pools();
        if losses_are_placed {
            self.sell_the_funds_positions();
        }
        self.repay_old_debt();
        self.clear_leftovers();
        new.extend(self.trades[first_trade..].iter().map(|trade| trade.market));
        new.into_iter().for_each(|id| self.market_mut(id).acted_on = Some(self.market(id).mark));
        self.fund.spent.dust = self.dust;
        (self.steps, self.dust) = block;
    }

    fn trusted_markets(&self) -> Vec<MarketId> {
        self.market_ids().into_iter().filter(|id| self.is_trusted(*id)).collect()
    }

    /// In each wave, cancels the orders of each pool that `is_next` and has it `meet_the_book`, and then has the fund
    /// `take_over` each. Gives the work that is spent afterwards.
    fn visit_pools(
        &mut self,
        mut spent: u64,
        is_next: fn(&Self, AccountId, Pool) -> bool,
        [meet_the_book, take_over]: [fn(&mut Self, AccountId, Pool); 2],
    ) -> u64 {
        let mut is_out_of_work = false;
        for is_wide in [false, true] {
            let mut wave = Vec::new();
            for who in self.account_ids() {
                let is_in_wave = Some(who) != self.fund.account
                    && (is_wide || self.stake_count(who) < FEW_STAKES)
                    && self.pools(who).into_iter().any(|pool| is_next(self, who, pool));
                is_out_of_work |= is_in_wave && spent >= self.budget(STEP_WORK);
                if !is_in_wave || is_out_of_work {
                    continue;
                }
                spent += 1 + self.stake_count(who) as u64;
                self.steps = 0;
                for pool in self.pools(who) {
                    if is_next(self, who, pool) {
                        let wallet = self.account(who).wallet.clone();
                        self.cancel_all(who, RemoveReason::Liquidation, |it| {
                            wallet.pool_of(it) == pool
                        });
                        meet_the_book(self, who, pool);
                        self.clear_exits();
                        wave.push((who, pool));
                    }
                }
                spent += self.steps;
            }
            for (who, pool) in wave {
                take_over(self, who, pool);
                self.clear_exits();
            }
        }
        self.fund.is_behind |= is_out_of_work;
        spent
    }

    fn take_bankrupt_pools(&mut self) {
        let is_next = |it: &Self, who, pool| {
            let markets = it.account(who).wallet.positions(pool);
            let has_a_price = markets.is_empty() || markets.iter().any(|id| it.is_trusted(*id));
            it.is_bankrupt(who, pool) && has_a_price
        };
        let close = |it: &mut Self, who, pool| {
            for market in it.account(who).wallet.positions(pool) {
                it.take_over(it.closing(who, market, 0));
            }
            it.insure(who, pool, -it.health(who, pool).equity);
        };
        self.fund.spent.bankrupt =
            self.visit_pools(self.fund.spent.bankrupt, is_next, [|_, _, _| {}, close]);
    }

    fn liquidate_failing_pools(&mut self) {
        let is_next = |it: &Self, who, pool| {
            it.is_failing(who, pool)
                && !it.is_bankrupt(who, pool)
                && !it.closable_positions(who, pool).is_empty()
        };
        let sell = |it: &mut Self, who, pool| {
            for market in it.closable_positions(who, pool) {
                if it.is_below_maintenance(who, pool) {
                    let steps = ACCOUNT_STEPS - it.steps;
                    it.fund.untold +=
                        it.liquidate_by(who, market, |it, all| it.sweep(all, steps).value);
                }
            }
        };
        let take_over = |it: &mut Self, who, pool| {
            for market in it.closable_positions(who, pool) {
                if it.is_failing(who, pool) {
                    it.fund.untold += it.liquidate_by(who, market, Self::take_over_failing);
                }
            }
        };
        self.fund.spent.failing =
            self.visit_pools(self.fund.spent.failing, is_next, [sell, take_over]);
    }

    /// The fund pays a pool, or is paid if the amount is negative.
    pub(super) fn insure(&mut self, who: AccountId, pool: Pool, amount: i128) {
        self.fund.untold -= amount;
        self.transfer(who, pool, amount, TransferReason::Insurance);
    }

    /// The fund's equity at the marks.
    pub fn insurance(&self) -> i128 {
        self.fund.untold + self.fund.account.map_or(0, |it| self.health(it, Pool::Cross).equity)
    }

    pub fn fund_info(&self) -> FundInfo {
        let Fund { account, is_behind, .. } = self.fund;
        let positions = account.and_then(|it| self.account_info(it)).map(|it| it.positions);
        let position_caps = self.markets.iter().map(|it| it.position_cap.map(Atoms)).collect();
        FundInfo { account, positions: positions.unwrap_or_default(), is_behind, position_caps }
    }

    /// The fund's equity at its least and its most favourable prices seen, less what is held or withheld.
    pub(super) fn insurance_seen(&self) -> [i128; 2] {
        let doubt =
            self.fund.account.map(|it| self.seen_doubt(it, Pool::Cross)).unwrap_or_default();
        [-doubt.loss, doubt.gain]
            .map(|it| self.insurance() - self.fund.held - self.withheld(None) + it)
    }

    /// What some lots have lost since their market was cleared.
    fn lost_since_cleared(&self, id: MarketId, lots: i128) -> i128 {
        let fall = self.market(id).cleared - self.market(id).long_worth();
        if lots * fall.signum() > 0 { pro_rata(fall.abs(), lots.abs(), MILLION) } else { 0 }
    }

    /// Returns whether it traded.
    fn deleverage(&mut self) -> bool {
        let lack = -(self.insurance_seen()[1] + self.fund.old_debt);
        let Some(fund) = self.fund.account.filter(|_| lack > 0) else { return false };
        let lost = |id| (id, self.lost_since_cleared(id, self.stake(fund, id).lots));
        let (markets, losses): (Vec<_>, Vec<_>) =
            self.trusted_markets().into_iter().map(lost).filter(|it| it.1 > 0).unzip();
        let trades = self.trades.len();
        let shares = divide(lack.min(losses.iter().sum()), &losses);
        for (market, share) in markets.into_iter().zip(shares) {
            self.deleverage_in(fund, market, share);
        }
        self.trades.len() > trades
    }

    fn deleverage_in(&mut self, fund: AccountId, market: MarketId, mut share: i128) {
        let side = self.closing_side(fund, market);
        let positions =
            self.accounts.values().filter(|it| it.wallet.stake(market).lots != 0).count();
        while let held @ 1.. = self.stake(fund, market).lots.abs() {
            if self.fund.spent.deleveraging >= self.budget(STEP_WORK) {
                return self.fund.is_behind = true;
            }
            self.fund.spent.deleveraging += 1;
            let who = self.first_ranked(market, side.opposite()).expect("positions sum to zero");
            let lots = held.min(self.stake(who, market).lots.abs());
            let due = pro_rata(share, lots, held);
            share -= due;
            let ticks = due / self.market(market).value(lots, Ticks(1));
            let price = self.market(market).off_the_mark(-signed(side, ticks));
            self.trade(
                Party { who, side: side.opposite(), kind: FillKind::Deleveraged, order: None },
                Party { who: fund, side, kind: FillKind::Liquidated, order: None },
                Deal { market, price, lots },
            );
            let paid = self.market(market).overpaid(-signed(side, lots), price);
            self.insure(who, self.account(who).wallet.pool_of(market), paid - due);
            self.clear_exits();
        }
        self.fund.spent.deleveraging += positions as u64 / 16;
    }

    fn clear_markets(&mut self) {
        for id in self.trusted_markets() {
            let market = self.market_mut(id);
            market.cleared = market.long_worth();
        }
        let [most, least] = self.insurance_seen().map(|equity| (-equity).max(0));
        self.fund.old_debt = self.fund.old_debt.clamp(least, most);
    }

    pub(super) fn repay_old_debt(&mut self) {
        self.fund.old_debt = self.fund.old_debt.min((-self.insurance_seen()[0]).max(0));
    }

    /// How far through the mark the fund sells such a position, at most.
    pub(super) fn sale_ticks(&self, id: MarketId, lots: i128) -> i128 {
        let market = self.market(id);
        let (mark, backstop) = (i128::from(market.mark.0), market.spec.terms.backstop.0.into());
        let ticks = mark * backstop / (2 * MILLION + if lots < 0 { backstop } else { 0 });
        ticks.min(mark * i128::from(CUSHION_MAX.0) / MILLION)
    }

    fn sell_the_funds_positions(&mut self) {
        let Some(fund) = self.fund.account else { return };
        for id in self.closable_positions(fund, Pool::Cross) {
            if self.fund.spent.sales >= self.budget(SALES_WORK) {
                return;
            }
            let (market, lots) = (self.market(id), self.stake(fund, id).lots);
            let spare = self.insurance_seen()[0];
            let affordable = spare.max(0) / market.value(lots.abs(), Ticks(1));
            let ticks = self.sale_ticks(id, lots).min(affordable);
            self.steps = 0;
            self.sweep(self.closing(fund, id, ticks), SALE_STEPS);
            self.fund.spent.sales += self.steps;
            self.clear_exits();
        }
    }

    /// Ends a close.
    pub(super) fn tell_the_fund(&mut self) {
        (self.fund.spent, self.fund.is_due) = (Spent::default(), self.fund.is_behind);
        if let Some(fund) = self.fund.account {
            self.insure(fund, Pool::Cross, self.fund.untold);
        }
    }
}
