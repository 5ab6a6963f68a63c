//! What programs do to the exchange while a slow block settles. All of it can be rolled back.

use super::Takers;
use crate::limits::*;
use crate::state::{Action, Effect, Market, Pool, Standing};
use crate::{Engine, Liquidated, OutOfWork, Outcome, Output};
use kestrel_book::append;
use kestrel_types::*;

impl Engine {
    /// A program's place, replace, cancel or cancel-all, with its result first. Returns its work:
    /// 1, plus 1 for each resting order that it meets or sweeps. It never does over `work_max`.
    pub(crate) fn act(
        &mut self,
        account: AccountId,
        op: &Op,
        work_max: u64,
        out: &mut Output,
    ) -> Result<u64, OutOfWork> {
        let acted = self.all_or_nothing(out, |it, out| it.act_in_call(account, op, work_max, out));
        acted.map(|(_, work)| work)
    }

    /// The same, for a caller that goes back to a savepoint of its own after an error.
    pub(crate) fn act_in_call(
        &mut self,
        account: AccountId,
        op: &Op,
        work_max: u64,
        out: &mut Output,
    ) -> Result<(Outcome, u64), OutOfWork> {
        if self.lazy.is_in_use() {
            self.file_for(account, op);
        }
        // What is plain takes one unit of work.
        self.action = Some(Action::within(work_max));
        let done = if work_max > 0 { self.apply_plainly(account, op, out) } else { None };
        self.action = None;
        if let Some(outcome) = done {
            return Ok((outcome, 1));
        }
        self.within_work(work_max, out, |this, out| match op {
            Op::Place { .. }
            | Op::Replace { .. }
            | Op::Cancel(_)
            | Op::CancelAll { .. }
            | Op::Quote(_) => this.apply_in_full(account, op, Takers::Trade, out),
            _ => this.shards[account].reject(account, op, Reject::NotPermitted, out),
        })
    }

    /// Closes `target`'s position against the book, and pays the fee to `liquidator`. It emits
    /// consequences only, and returns its work as [`Self::act`] does.
    pub(crate) fn liquidate(
        &mut self,
        liquidator: AccountId,
        target: AccountId,
        market: MarketId,
        work_max: u64,
        out: &mut Output,
    ) -> Result<(Result<Liquidated, Reject>, u64), OutOfWork> {
        self.metered(work_max, out, |this, out| {
            this.check_account(liquidator)?;
            this.check_account(target)?;
            this.known_market(market)?;
            let stake = this.find_stake(target, market).filter(|&id| this.position(id).lots != 0);
            let stake = stake.ok_or(Reject::NotLiquidatable)?;
            let (pool, size) = (this.pool_of(stake), this.position(stake).size());
            this.check_below_maintenance(pool)?;
            this.check_closable(market)?;

            // It may be the owner's friend, and so may give away no more than the owner could.
            let doubts = [this.loss_in_doubt(pool), this.loss_seen(pool)];
            let (is_bounded, owed) = (this.rules.shares_debt(), this.owed(target));
            let allowance = |pool: &Standing, market: &Market, held, closed| {
                let most = pool.allowance(doubts, market, held, closed);
                let bound = market.spread_in_doubt(closed).max(pool.equity - doubts[0] - owed);
                if is_bounded { most.min(bound) } else { most }
            };
            let mut totals = this.judge(pool).at_marks;
            let (matched, reward) = this.close_into_book(
                &this.holding(stake),
                &mut totals,
                &allowance,
                ORDER_STEPS,
                out,
            );
            if reward > Atoms::ZERO {
                this.journal.effects.push((target, Effect::Charge { market, amount: reward }));
                this.add_collateral(Pool::Cross(liquidator), reward);
                let reason = TransferReason::LiquidationReward(target);
                this.report_cash(liquidator, reward, reason, out);
            }
            this.clear_leftovers(out);
            Ok(Liquidated { lots: size - matched.left, reward })
        })
    }

    /// One of three steps of loading what [`Self::liquidate`] checks. Each reads what the one before it loaded.
    #[inline]
    pub fn expect_liquidation(&self, target: AccountId, market: MarketId, step: usize) {
        let shard = &self.shards[target];
        let hash = shard.stake_hash(target, market);
        match step {
            0 => {
                shard.prefetch_account(target);
                shard.expect_stake_entry(target, hash);
            }
            1 => _ = shard.expect_stake(hash),
            _ if self.stake_count(target) == 1 => self.prefetch_stakes(self.stake_ids(target)),
            _ => {}
        }
    }

    /// Whether [`Self::liquidate`] would take on any position of an account that exists.
    pub(crate) fn is_liquidatable(&mut self, account: AccountId) -> bool {
        let isolated: Vec<Pool> = self.isolated_pools(account).collect();
        let mut pools = std::iter::once(Pool::Cross(account)).chain(isolated);
        pools.any(|pool| self.is_pool_liquidatable(pool))
    }

    pub(crate) fn is_pool_liquidatable(&mut self, pool: Pool) -> bool {
        self.check_below_maintenance(pool).is_ok()
            && self.stakes_in(pool).into_iter().any(|stake| {
                self.position(stake).lots != 0
                    && self.check_closable(self.slot(stake).market).is_ok()
            })
    }

    fn check_below_maintenance(&mut self, pool: Pool) -> Result<(), Reject> {
        // Initial margin covers maintenance, so most targets need no look at their stakes.
        check(!self.has_free(pool, Atoms::ZERO), Reject::NotLiquidatable)?;
        check(!self.is_fund(self.owner(pool)), Reject::NotLiquidatable)?;
        // Anyone may ask again and again, and this is remembered. Judging only ever favours a pool.
        check(self.solvency(pool).is_below_maintenance(), Reject::NotLiquidatable)?;
        let judged = self.judge(pool);
        check(judged.is_below_maintenance() && !judged.is_bankrupt(), Reject::NotLiquidatable)
    }

    fn check_closable(&self, market: MarketId) -> Result<(), Reject> {
        check(self.market_row(market).liquidates(), Reject::MarketNotOpen)?;
        check(self.is_trusted(market), Reject::StalePrice)
    }

    /// Adds to cross collateral, and emits a `Transfer` unless `amount` is zero.
    pub(crate) fn credit(
        &mut self,
        account: AccountId,
        amount: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Result<(), Reject> {
        if self.is_move(account, amount)? {
            if reason == TransferReason::Gas {
                self.note_escrow(account, -amount);
            } else if !self.unpayable.is_empty() {
                let customer = self.controls.head_of(account);
                check(!self.unpayable.has_any_of(customer), Reject::AccountClosed)?;
            }
            self.add_collateral(Pool::Cross(account), amount);
            self.report_cash(account, amount, reason, out);
        }
        Ok(())
    }

    /// Takes at most what is withdrawable, and emits a `Transfer` unless `amount` is zero.
    pub(crate) fn debit(
        &mut self,
        account: AccountId,
        amount: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Result<(), Reject> {
        if self.is_move(account, amount)? {
            self.controls.check_milder(account, AccountStatus::NoWithdrawals)?;
            self.draw(Pool::Cross(account), amount)?;
            match reason {
                TransferReason::Program(_) => self.note_away(account, amount),
                _ => self.note_escrow(account, amount),
            }
            self.report_cash(account, -amount, reason, out);
        }
        Ok(())
    }

    /// Succeeds if cross equity less initial margin is at least `amount`, even at its worst.
    pub(crate) fn require_free_margin(
        &mut self,
        account: AccountId,
        amount: Atoms,
    ) -> Result<(), Reject> {
        self.check_account(account)?;
        self.check_free(Pool::Cross(account), amount)
    }

    /// Checks a move of margin, and says whether there is anything to move.
    fn is_move(&self, account: AccountId, amount: Atoms) -> Result<bool, Reject> {
        self.check_account(account)?;
        check_amount_or_zero(amount)?;
        Ok(amount > Atoms::ZERO)
    }

    pub(super) fn report_cash(
        &mut self,
        account: AccountId,
        amount: Atoms,
        why: TransferReason,
        out: &mut Output,
    ) {
        append(&mut self.journal.effects, (account, Effect::Cash(amount)));
        out.transfer(account, amount, why);
    }

    pub(super) fn metered<T>(
        &mut self,
        work_max: u64,
        out: &mut Output,
        run: impl FnOnce(&mut Self, &mut Output) -> T,
    ) -> Result<(T, u64), OutOfWork> {
        self.all_or_nothing(out, |this, out| this.within_work(work_max, out, run))
    }

    /// An error leaves it half done.
    #[inline(always)]
    fn within_work<T>(
        &mut self,
        work_max: u64,
        out: &mut Output,
        run: impl FnOnce(&mut Self, &mut Output) -> T,
    ) -> Result<(T, u64), OutOfWork> {
        self.action = Some(Action::within(work_max));
        let result = self.spend_work().then(|| run(self, out));
        let work = self.action.take().map_or(0, |action| action.work);
        result.filter(|_| work <= work_max).map(|result| (result, work)).ok_or(OutOfWork)
    }

    /// Runs part of an action, whose orders may meet this many resting ones. Gives what is left of that.
    pub(super) fn with_steps(&mut self, steps: u64, run: impl FnOnce(&mut Self)) -> u64 {
        self.action.iter_mut().for_each(|action| action.steps = Some(steps));
        run(self);
        self.action.as_mut().and_then(|action| action.steps.take()).unwrap_or(steps)
    }

    /// Charges the running action, if any, for one more unit. False if that is too much.
    #[inline]
    pub(super) fn spend_work(&mut self) -> bool {
        self.action.as_mut().is_none_or(|action| {
            action.work += 1;
            action.work <= action.work_max
        })
    }
}
