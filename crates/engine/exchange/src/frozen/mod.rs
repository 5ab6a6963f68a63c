//! Rules 1 to 3, as they were released. They replay stored logs, and run a venue until it activates
//! newer ones. Their results are pinned: adapt this code to the state, and never change what it does.

mod actions;
mod admin;
mod bankruptcy;
mod close;
mod earlier;
mod funding;
mod funds;
mod isolated;
mod ledger;
mod leftovers;
mod limits;
mod liquidation;
mod loss_limit;
mod matching;
mod modify;
mod names;
mod orders;
mod prices;
mod settlement;
mod step_back;
mod sweep;
mod trade;
mod triggers;
mod unwind;

use crate::frozen::limits::check;
use crate::{Engine, Output};
use derive_more::{Deref, DerefMut};
use kestrel_types::*;
use ref_cast::RefCast;

/// The state, as these rules change it.
#[derive(Deref, DerefMut, RefCast)]
#[repr(transparent)]
pub struct Frozen(Engine);

impl Frozen {
    /// Runs one operation whose rights the caller has checked, and emits exactly one result
    /// first. Opening an account ignores its owners; keys, calls and references are
    /// `NotPermitted` here, and prices count as those of key 0.
    #[inline]
    pub fn apply(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        let stakes = self.shards[account].stakes.len();
        if let Err(reason) = self.run(account, op, out) {
            self.reject(account, op, reason, out);
        }
        self.return_vacated();
        if self.shards[account].stakes.len() > stakes {
            self.shards[account].drop_new_stake_if_unused();
        }
    }

    #[inline]
    fn run(&mut self, account: AccountId, op: &Op, out: &mut Output) -> Result<(), Reject> {
        self.check_account(account)?;
        match op {
            Op::Place { order, extras } => {
                self.count_op(account)?;
                self.place(account, order, extras, out)
            }
            Op::Cancel(order) => {
                self.cancel(account, order, out);
                Ok(())
            }
            Op::Replace { order, price, lots } => {
                self.count_op(account)?;
                self.replace(account, order, *price, *lots, out)
            }
            Op::Modify(modify) => {
                self.count_op(account)?;
                self.modify(account, modify, out)
            }
            Op::CancelAll { market } => self.cancel_all(account, *market, out),
            Op::SetDeadMan { at } => self.set_dead_man(account, *at, out),
            Op::SetLeverage { market, leverage, mode } => {
                self.count_op(account)?;
                self.set_leverage(account, *market, *leverage, *mode, out)
            }
            Op::AdjustIsolated { market, amount } => {
                self.count_op(account)?;
                self.adjust_isolated(account, *market, **amount, out)
            }
            Op::Withdraw(amount) => {
                self.count_op(account)?;
                self.withdraw(account, **amount, out)
            }
            Op::SetPrices(prices) => {
                self.quote_prices(KeyId(0), prices, out).map(|()| self.answer_moves(out))
            }
            Op::Admin(admin) => self.administer(account, admin, out),
            Op::AddKey(_)
            | Op::RevokeKey(_)
            | Op::Call(_)
            | Op::Move(_)
            | Op::SetViewer { .. }
            | Op::Quote(_)
            | Op::Protect { .. }
            | Op::Bracket(_)
            | Op::Supersede(_)
            | Op::CancelOnDisconnect(_)
            | Op::Disconnect { .. }
            | Op::Manage { .. }
            | Op::Grant { .. }
            | Op::ReserveMemory { .. }
            | Op::Permit { .. }
            | Op::OpenSubAccount(_)
            | Op::VetoRecovery
            | Op::Name(_)
            | Op::ApproveAgent(_)
            | Op::SetFirmLimits { .. }
            | Op::ExpireCall { .. } => Err(Reject::NotPermitted),
        }
    }

    #[cold]
    fn reject(&self, account: AccountId, op: &Op, reason: Reject, out: &mut Output) {
        let client_id = match op {
            Op::Place { order, .. } => Some(order.client_id),
            _ => (op.target().and_then(|name| self.find_order(account, name)))
                .map(|slot| self.books.get(slot).client_id),
        };
        out.events.push((account, Event::Rejected { client_id, reason }));
    }

    /// Counts an operation towards the account's rate limit. Programs pay gas instead.
    #[inline]
    fn count_op(&mut self, account: AccountId) -> Result<(), Reject> {
        if self.action.is_some() {
            return Ok(());
        }
        let account = &mut self.0.shards[account].accounts[account];
        let before = if account.ops_stamp == self.0.common.block.stamp { account.ops } else { 0 };
        (account.ops, account.ops_stamp) = (before.saturating_add(1), self.0.common.block.stamp);
        check(before < self.venue.limits.ops_per_block_max, Reject::RateLimit)
    }
}

impl Frozen {
    /// Runs `attempt`, and undoes it and its output if it fails.
    fn all_or_nothing<T, E>(
        &mut self,
        out: &mut Output,
        attempt: impl FnOnce(&mut Self, &mut Output) -> Result<T, E>,
    ) -> Result<T, E> {
        let (savepoint, events, trades) = (self.savepoint(), out.events.len(), out.trades.len());
        attempt(self, out).inspect_err(|_| {
            self.rollback(savepoint);
            out.events.truncate(events);
            out.trades.truncate(trades);
        })
    }
}
