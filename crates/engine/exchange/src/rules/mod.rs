//! What each operation and each block's close does. `docs/traders/rules.md` states the same in words.
//!
//! Every check comes before the first change, so a rejected operation leaves no trace.

mod accepting;
mod actions;
mod activation;
mod admin;
mod booking;
mod brackets;
mod capacity;
mod close;
mod controls;
mod debt;
mod depth;
mod direct;
mod dooms;
mod entry;
mod family_caps;
mod fund;
mod funding;
mod funds;
mod holding;
mod isolated;
mod ledger;
mod leftovers;
mod liquidation;
mod loss_limit;
mod matcher;
mod matching;
mod modify;
mod names;
mod orders;
mod owing;
mod piece;
mod prices;
mod protection;
mod quote;
mod rate;
mod rations;
mod rebooking;
mod rungs;
mod settlement;
mod staged;
mod step_back;
mod sweep;
mod takers;
mod trade;
mod trigger_turns;
mod triggers;
mod turns;
mod unwind;
mod waterfall;

pub use piece::Finishing;
pub use rebooking::Rebooking;
pub use rungs::Rungs;
pub use staged::{Accepting, At};
pub(crate) use trade::Doubts;
pub use turns::Turns;

use crate::state::AccountShard;
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// Runs one operation whose rights the caller has checked, and emits exactly one result
    /// first. Opening an account ignores its owners; keys, calls and references are
    /// `NotPermitted` here, and prices count as those of key 0.
    #[inline]
    pub(crate) fn apply(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        if !self.apply_plainly(account, op, out) {
            self.apply_in_full(account, op, out);
        }
    }

    /// The same, for an operation that [`Self::apply_plainly`] has declined.
    pub(crate) fn apply_in_full(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        self.make_way(account, op, out);
        let stakes = self.shards[account].stakes.len();
        if let Err(reason) = self.run(account, op, out) {
            self.shards[account].reject(account, op, reason, out);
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
                self.replace(account, order, (*price, *lots), false, out)
            }
            Op::Modify(modify) => {
                self.count_op(account)?;
                self.modify(account, modify, out)
            }
            Op::Supersede(modify) => {
                self.count_op(account)?;
                self.supersede(account, modify, out)
            }
            Op::Bracket(orders) => {
                self.count_op(account)?;
                self.add_bracket(account, **orders, out)
            }
            Op::CancelAll { market } => self.cancel_all(account, *market, out),
            Op::Quote(ladder) => self.quote_ladder(account, ladder, out),
            Op::Protect { market, protection } => {
                self.protect(account, *market, protection.as_deref().copied(), out)
            }
            Op::SetDeadMan { at } => self.shard_mut(account).set_dead_man(account, *at, out),
            Op::SetLeverage { market, leverage, mode } => {
                self.count_op(account)?;
                self.controls.check_milder(account, AccountStatus::Frozen)?;
                self.set_leverage(account, *market, *leverage, *mode, out)
            }
            Op::AdjustIsolated { market, amount } => {
                self.count_op(account)?;
                self.controls.check_milder(account, AccountStatus::Frozen)?;
                self.adjust_isolated(account, *market, **amount, out)
            }
            Op::Withdraw(amount) => {
                self.count_op(account)?;
                self.withdraw(account, **amount, TransferReason::Withdrawal, out)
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
            | Op::CancelOnDisconnect(_)
            | Op::Disconnect { .. }
            | Op::Manage { .. }
            | Op::Grant { .. }
            | Op::ReserveMemory { .. }
            | Op::Permit { .. }
            | Op::OpenSubAccount(_)
            | Op::ApproveAgent(_)
            | Op::ExpireCall { .. } => Err(Reject::NotPermitted),
        }
    }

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

impl AccountShard {
    #[cold]
    fn reject(&self, account: AccountId, op: &Op, reason: Reject, out: &mut Output) {
        let client_id = match op {
            Op::Place { order, .. } => Some(order.client_id),
            _ => (op.target().and_then(|name| self.find_order(account, name)))
                .map(|slot| self.orders.get(slot).client_id),
        };
        out.events.push((account, Event::Rejected { client_id, reason }));
    }
}
