//! What follows a move of the marks, before anyone can trade on it: bankrupt pools go to the
//! insurance fund, the other side pays what the fund lacks, failing pools are closed, and the fund
//! sells.
//!
//! Nothing trades in the book until the bankruptcies are paid for. So every opposite lot has gained
//! exactly the move, and entry prices and counterparties have no say in how much anyone pays.

use super::deleveraging::Deleveraged;
use crate::limits::*;
use crate::state::{Case, Found, Phase, Pool, Sought, WaterfallCounts, Wave};
use crate::{Engine, Output};
use kestrel_types::*;
use kestrel_workers::path::stage;
use smallvec::SmallVec;

impl Engine {
    /// How the waterfall's work has been done so far.
    pub fn waterfall_counts(&self) -> WaterfallCounts {
        self.waterfall_counts
    }

    /// Runs the waterfall, if the request that has just ended calls for it.
    #[inline]
    pub(crate) fn answer_moves(&mut self, out: &mut Output) {
        if self.block.is_waterfall_due {
            self.run_waterfall(out);
        }
    }

    pub(super) fn run_waterfall(&mut self, out: &mut Output) {
        let _stage = stage("waterfall");
        self.block.is_waterfall_due = false;
        // Neither requests nor liquidations may use up what the others need.
        let dust = std::mem::replace(&mut self.block.work.dust, Phase::WaterfallDust);
        let (new_marks, first_trade) = (self.new_marks(), out.trades.len());
        self.note_passed_marks();
        self.make_triggers_due(new_marks.iter().copied());
        self.each_fresh_market(|market| market.risk.last_fresh = market.mark);
        self.release_held();
        if !new_marks.is_empty() && self.rules.trims_short_pools() {
            self.trim_short_pools(out);
        }

        let is_paid_for = loop {
            let took_all = self.go_round(Sought::Bankrupts, out);
            // A payer may have been sound only thanks to what it has now given up.
            match self.deleverage(out) {
                Deleveraged::Some => {}
                Deleveraged::Nobody => break took_all,
                Deleveraged::OutOfWork => break false,
            }
        };
        if is_paid_for {
            self.each_fresh_market(|market| market.risk.cleared = market.long_worth());
            self.note_debt();
        }
        let closed_all = self.go_round(Sought::Failing, out);
        if is_paid_for {
            self.lazily(out, Self::sell_for_fund);
        }
        self.repay_old_debt();
        self.venue.fund.is_behind = !(is_paid_for && closed_all);

        // Any sooner, the order of a round would decide whether it pays for its owner's cross pool.
        self.return_vacated();
        self.block.work.dust = dust;
        let traded = out.trades[first_trade..].chunk_by(|one, next| one.market == next.market);
        self.note_acted_on(traded.map(|it| it[0].market).chain(new_marks));
    }

    /// The markets whose mark can liquidate, and is not the one that the waterfall last trusted.
    fn new_marks(&self) -> Vec<MarketId> {
        let has_moved =
            |id: MarketId| self.market_row(id).mark != self.market_row(id).risk.last_fresh;
        self.market_ids().filter(|&id| has_moved(id) && self.mark_can_liquidate(id)).collect()
    }

    /// Says whether the work sufficed. Accounts in many markets cost far more, and so come last.
    fn go_round(&mut self, sought: Sought, out: &mut Output) -> bool {
        [false, true].into_iter().all(|is_wide| {
            let mut suspects = self.suspects(sought, is_wide);
            let mut wave = Wave { sought, pools: Vec::new(), positions: <_>::default() };
            let books = stage("failing");
            let has_sufficed = self.lazily(out, |this, out| {
                std::iter::from_fn(|| {
                    Some(match this.next_suspect(&mut suspects)? {
                        (account, Some(found)) => {
                            this.deal_with_found(account, found, &mut wave, out)
                        }
                        (account, None) => this.deal_with_pools(account, &mut wave, out),
                    })
                })
                .all(|had_work_left| had_work_left)
            });
            drop(books);
            self.take_over_wave(&wave, out);
            has_sufficed
        })
    }

    /// Spends the work of dealing with an account that has so many stakes, unless none is left.
    fn spend_on_account(&mut self, sought: Sought, stakes: u32) -> bool {
        let is_left = !self.block.work.is_spent(sought.phase());
        self.block.work.spend(sought.phase(), if is_left { 1 + stakes } else { 0 });
        is_left
    }

    /// False if no work is left for it.
    fn deal_with_found(
        &mut self,
        account: AccountId,
        Found { stakes, case }: Found,
        wave: &mut Wave,
        out: &mut Output,
    ) -> bool {
        let has_work_left = self.spend_on_account(wave.sought, stakes);
        if has_work_left {
            self.deal_with_pool((Pool::Cross(account), case), TURN_STEPS, wave, out);
        }
        has_work_left
    }

    /// Has a pool without orders meet the book if it may, and leaves the rest to the fund. Gives the steps that it took.
    fn deal_with_pool(
        &mut self,
        (pool, mut case): (Pool, Case),
        steps_max: u32,
        wave: &mut Wave,
        out: &mut Output,
    ) -> u32 {
        let steps = match wave.sought {
            Sought::Bankrupts => 0,
            Sought::Failing => self.close_pool(&mut case, steps_max, out),
        };
        self.block.work.spend(wave.sought.phase(), steps);
        let is_left = wave.sought == Sought::Bankrupts || case.judged.is_failing();
        if is_left && self.rules.takes_over_in_waves() {
            wave.pools.push(pool);
            wave.positions[pool] += case.holdings.len();
        } else if is_left {
            self.take_over_pool(wave.sought, pool, out);
        }
        self.clear_exits(out);
        steps
    }

    /// Deals with all of an account's pools. False if there is one, and no work left for it.
    fn deal_with_pools(&mut self, account: AccountId, wave: &mut Wave, out: &mut Output) -> bool {
        let stakes = self.stake_count(account) as u32;
        let (mut is_paid, mut has_work, mut steps) = (false, false, 0);
        self.waterfall_counts.judged += u64::from(stakes);
        for pool in self.pools_of(account).collect::<SmallVec<[_; 4]>>() {
            let case = self.case_of(pool);
            has_work |= case.due.is_some();
            if case.due != Some(wave.sought) {
                continue;
            }
            if !std::mem::replace(&mut is_paid, true) && !self.spend_on_account(wave.sought, stakes)
            {
                return false;
            }
            self.sweep_pool(pool, out);
            steps += self.deal_with_pool((pool, case), TURN_STEPS - steps, wave, out);
        }
        if !has_work {
            let is_held = |id| self.position(id).lots != 0 && self.is_trusted(self.key_of(id).1);
            let has_trusted_mark = self.stake_ids(account).any(is_held);
            self.shards[account].watch.excuse(account, has_trusted_mark);
        }
        true
    }

    /// Trimming has usually left it few orders or none.
    fn sweep_pool(&mut self, pool: Pool, out: &mut Output) {
        let stakes = match pool {
            Pool::Cross(account) => self.shards[account].stakes_with_orders(account),
            Pool::Isolated(stake) => SmallVec::from_slice(&[stake]),
        };
        for stake in stakes {
            if self.pool_of(stake) == pool {
                self.sweep_stake(stake, RemoveReason::Liquidation, out);
            }
        }
    }

    /// Refuses a withdrawal from the venue while it is not known who has to pay for a move.
    pub(super) fn check_caught_up(&self) -> Result<(), Reject> {
        check(!self.venue.fund.is_behind, Reject::LiquidationsPending)
    }
}
