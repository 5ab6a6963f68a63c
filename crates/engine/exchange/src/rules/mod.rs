//! What each operation and each block's close does. `docs/traders/rules.md` states the same in words.
//!
//! Every check comes before the first change, so a rejected operation leaves no trace.

mod abreast;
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
mod deleveraging;
mod depth;
mod direct;
mod doomed_turns;
mod dooms;
mod entry;
mod exits;
mod family_caps;
mod firm_limits;
mod fund;
mod funding;
mod funds;
mod holding;
mod in_shard;
mod isolated;
mod ledger;
mod leftovers;
mod liquidation;
mod loss_limit;
mod matcher;
mod matching;
mod missed_marks;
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
mod reckoning;
mod removing;
mod rungs;
mod settlement;
mod staged;
mod step_back;
mod sweep;
mod takeovers;
mod takers;
mod taking_back;
mod trade;
mod trigger_turns;
mod triggers;
mod trimming;
mod turns;
mod unwind;
mod waterfall;
mod whole;

pub use abreast::{Listener, Telling};
pub use piece::Finishing;
pub use rebooking::Rebooking;
pub use rungs::Rungs;
pub use staged::{Accepting, At};
pub(crate) use trade::Doubts;
pub use turns::Turns;
pub(crate) use whole::Takers;

use crate::state::AccountShard;
use crate::{Engine, Outcome, Output};
use accepting::{Acceptor, Stop};
use kestrel_types::*;

impl Engine {
    /// Runs one operation whose rights the caller has checked, and emits exactly one result
    /// first. Opening an account ignores its owners; keys, calls and references are
    /// `NotPermitted` here, and prices count as those of key 0.
    #[inline]
    pub(crate) fn apply(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        if self.apply_plainly(account, op, out).is_none() {
            self.apply_in_full(account, op, Takers::Trade, out);
        }
    }

    /// The same, for an operation that [`Self::apply_plainly`] has declined.
    pub(crate) fn apply_in_full(
        &mut self,
        account: AccountId,
        op: &Op,
        takers: Takers,
        out: &mut Output,
    ) -> Outcome {
        self.make_way(account, op, out);
        let stakes = self.shards[account].stakes.len();
        let outcome = self
            .run(account, op, takers, out)
            .unwrap_or_else(|stop| self.shards[account].reject(account, op, stop.reason(), out));
        self.return_vacated();
        if self.shards[account].stakes.len() > stakes {
            self.shards[account].drop_new_stake_if_unused();
        }
        outcome
    }

    #[inline]
    fn run(
        &mut self,
        account: AccountId,
        op: &Op,
        takers: Takers,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        self.check_account(account)?;
        let mut whole = self.accepting(op, takers);
        match op {
            Op::Place { order, extras } => {
                whole.count_op(account)?;
                whole.place(account, order, extras, out)
            }
            Op::Cancel(name) => whole.cancel(account, name, out),
            Op::Replace { order, price, lots } => {
                whole.count_op(account)?;
                whole.replace(account, order, (*price, *lots), out)
            }
            Op::Modify(modify) => {
                whole.count_op(account)?;
                whole.modify(account, modify, out)
            }
            Op::Supersede(modify) => {
                whole.count_op(account)?;
                whole.supersede(account, modify, out)
            }
            Op::Quote(ladder) => whole.quote_ladder(account, ladder, out),
            _ => Ok(self.run_other(account, op, out).map(|()| Outcome::Done)?),
        }
    }

    fn run_other(&mut self, account: AccountId, op: &Op, out: &mut Output) -> Result<(), Reject> {
        match op {
            Op::Bracket(orders) => {
                self.count_op(account)?;
                self.add_bracket(account, **orders, out)
            }
            Op::CancelAll { market } => self.cancel_all(account, *market, out),
            Op::Protect { market, protection } => {
                self.protect(account, *market, protection.as_deref().copied(), out)
            }
            Op::SetDeadMan { at } => self.shard_mut(account).set_dead_man(account, *at, out),
            Op::SetLeverage { market, leverage, mode } => {
                self.count_op(account)?;
                self.controls.check_milder(account, AccountStatus::Frozen)?;
                self.controls.check_unblocked(account)?;
                self.set_leverage(account, *market, *leverage, *mode, out)
            }
            Op::AdjustIsolated { market, amount } => {
                self.count_op(account)?;
                self.controls.check_milder(account, AccountStatus::Frozen)?;
                self.controls.check_unblocked(account)?;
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
            _ => Err(Reject::NotPermitted),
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
    fn reject(&self, account: AccountId, op: &Op, reason: Reject, out: &mut Output) -> Outcome {
        let client_id = match op {
            Op::Place { order, .. } => Some(order.client_id),
            _ => (op.target().and_then(|name| self.find_order(account, name)))
                .map(|slot| self.orders.get(slot).client_id),
        };
        out.events.push((account, Event::Rejected { client_id, reason }));
        Outcome::Rejected(reason)
    }
}
