//! Removing many orders at once: cancel-all, the dead-man switch, and what they carry over.

use crate::limits::*;
use crate::state::ShardMut;
use crate::state::{AccountRow, Phase, StakeId};
use crate::{Engine, HINT_DISTANCE, Output};
use kestrel_types::*;
use std::{collections::BTreeMap, ops::Range};

impl Engine {
    pub(super) fn cancel_all(
        &mut self,
        account: AccountId,
        market: Option<MarketId>,
        out: &mut Output,
    ) -> Result<(), Reject> {
        market.map(|market| self.known_market(market)).transpose()?;
        out.done(account);
        match market.map(|market| self.find_stake(account, market)) {
            None => self.cancel_everywhere(account, out),
            Some(Some(stake)) => self.sweep_stake(stake, RemoveReason::CancelAll, out),
            Some(None) => {}
        }
        Ok(())
    }

    /// It is never refused. But it counts, and has nothing to look for unless an order came since.
    fn cancel_everywhere(&mut self, account: AccountId, out: &mut Output) {
        let is_repeat = self.block.swept.get(&account).is_some_and(|&ops| {
            ops == self.ops_of(account) || ops >= self.limits_of(account).ops_per_block_max
        });
        _ = self.count_ops(account, self.ops_to_walk(account));
        if !is_repeat || self.action.is_some() {
            self.sweep_account(account, RemoveReason::CancelAll, out);
        }
        if self.action.is_none() && self.shards[account].accounts[account].open_orders > 0 {
            let ops = self.ops_of(account);
            self.block.swept.insert(account, ops);
        }
    }

    pub(super) fn sweep_account(
        &mut self,
        account: AccountId,
        reason: RemoveReason,
        out: &mut Output,
    ) {
        let stakes = self.shards[account].stakes_with_orders(account);
        for group in stakes.chunks(HINT_DISTANCE) {
            if !self.block.work.is_spent(Phase::Removals) {
                self.shards[account].expect_sweeps(group, Some(&self.books));
            }
            group.iter().for_each(|&stake| self.sweep_stake(stake, reason, out));
        }
    }

    /// Removes a stake's orders while the block has removals left, and dooms the rest.
    pub(super) fn sweep_stake(&mut self, stake: StakeId, reason: RemoveReason, out: &mut Output) {
        let mut rungs = if self.action.is_some() { self.sweep_ladder(stake) } else { 0..0 };
        let mut scout = self.shards[stake].scout_sweep(stake, Some(&self.books));
        while let Some(slot) = self.orders_of(stake).first() {
            scout.advance(&self.shards[stake], Some(&self.books));
            if !rungs.is_empty() {
                self.tell_swept(stake, (&mut rungs, self.books.get(slot).id), reason, out);
            }
            if !self.spend_work() {
                return;
            }
            if self.action.is_none() && !self.block.work.take(Phase::Removals) {
                return self.doom_all(stake, reason);
            }
            self.evict(slot, reason, out);
        }
        self.tell_swept(stake, (&mut rungs, OrderId(u64::MAX)), reason, out);
    }

    /// Tells of those of a swept ladder's rungs that are older than an order.
    fn tell_swept(
        &mut self,
        stake: StakeId,
        (rungs, before): (&mut Range<usize>, OrderId),
        reason: RemoveReason,
        out: &mut Output,
    ) {
        let account = self.key_of(stake).0;
        while let Some(&(id, order)) = self.lazy.rungs[rungs.clone()].first()
            && id < before
            && self.spend_work()
        {
            out.removed(account, &order, reason);
            rungs.start += 1;
        }
    }

    /// Fires the dead-man switches of a close at `time` ahead of its turns, and so leaves none to the close itself.
    pub fn fire_switches_due_by(&mut self, time: Millis, out: &mut Output) {
        self.fire_dead_men(time.max(self.venue.time), out);
        self.return_vacated();
    }

    pub(super) fn fire_dead_men(&mut self, now: Millis, out: &mut Output) {
        for (is_budgeted, account) in self.due_switches(now) {
            if is_budgeted {
                if self.block.work.is_spent(Phase::DeadMen) {
                    return;
                }
                let stakes = self.stake_count(account) / WIDE_STAKES;
                self.block.work.spend(Phase::DeadMen, 1 + stakes as u32);
            }
            self.set_account(account, AccountRow { dead_man: None, ..*self.account_row(account) });
            self.sweep_account(account, RemoveReason::DeadMan, out);
        }
    }

    /// In firing order, each with whether it draws on the budget. A trader's does no more than a cancel-all, which no
    /// budget holds back. But one customer can have many thousands of programs.
    fn due_switches(&self, now: Millis) -> Vec<(bool, AccountId)> {
        let until = (now, AccountId(u32::MAX));
        let due = self.shards.in_order(|it| it.dead_men.range(..=until)).map(|it| it.1);
        if !self.rules.shares_work_among_customers() {
            return due.take(Phase::DeadMen.share() as usize).map(|it| (true, it)).collect();
        }
        let mut rounds = BTreeMap::<AccountId, u32>::new();
        let mut all = Vec::from_iter(due.map(|account| {
            let round = self.controls.is_program(account).then(|| {
                let customer = self.controls.customer_of(account);
                *rounds.entry(customer).and_modify(|it| *it += 1).or_default()
            });
            (round, account)
        }));
        all.sort_by_key(|it| it.0);
        all.into_iter().map(|(round, account)| (round.is_some(), account)).collect()
    }
}

impl ShardMut<'_> {
    pub(super) fn set_dead_man(
        &mut self,
        account: AccountId,
        at: Option<Millis>,
        out: &mut Output,
    ) -> Result<(), Reject> {
        check(at.is_none_or(|at| at > self.common.venue.time), Reject::TimeOutOfRange)?;
        self.set_account(account, AccountRow { dead_man: at, ..*self.account_row(account) });
        out.done(account);
        Ok(())
    }
}
