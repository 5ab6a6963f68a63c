//! Where the version of the rules chooses the code that runs.
//!
//! Both sets of rules work on the one state, so an activation moves and rewrites nothing. Rules without
//! [fast paths](Rules::has_fast_paths) accept one order at a time, on the whole engine.

use crate::frozen::Frozen;
use crate::rules::Takers;
use crate::{Engine, Liquidated, OutOfWork, Outcome, Output};
use derive_more::{Deref, DerefMut};
use kestrel_abi::{Carry, Totals, Unwind, Unwound};
use kestrel_types::*;
use ref_cast::RefCast;

/// Hands each of these methods to the rules in force, where it is described.
macro_rules! by_rules {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        $(#[$doc])*
        #[inline]
        pub fn $name(&mut self, $($argument: $type),*) $(-> $result)? {
            match self.rules.are_frozen() {
                true => Frozen::ref_cast_mut(&mut self.0).$name($($argument),*),
                false => self.0.$name($($argument),*),
            }
        }
    )*};
}

/// The fast lane, under whichever rules are in force. All that is no rule is the [`Engine`]'s.
#[derive(Deref, DerefMut)]
pub struct Exchange(Engine);

impl Exchange {
    /// A venue with account 0, no markets and the newest rules. Its first [`crate::Changes`]
    /// create its records.
    pub fn new(time: Millis) -> Self {
        Self(Engine::new(time))
    }

    by_rules! {
        /// Runs one operation whose rights the caller has checked, and emits its result first.
        fn apply(account: AccountId, op: &Op, out: &mut Output);
        /// Takes one oracle key's prices. The caller tells of a rejection.
        fn quote_prices(key: KeyId, prices: &[(MarketId, Ticks)], out: &mut Output)
            -> Result<(), Reject>;
        /// Drops a revoked key's prices.
        fn forget_oracle(key: KeyId);
        /// Call it after each request that may have moved a mark.
        fn answer_moves(out: &mut Output);
        /// Pays out fees, of which the slow lane has earned `gas_fees`.
        fn withdraw_fees(amount: Atoms, gas_fees: Atoms, out: &mut Output) -> Result<(), Reject>;
        /// Sets the time, does the block's bounded work, and publishes the books.
        fn close_block(time: Millis, out: &mut Output);
        /// Makes the next close tell every mark and start on every balance.
        fn open_ledger();
        /// Moves the time that programs see, as each close does.
        fn advance_program_time(by: Millis);

        /// A program's place, replace, cancel or cancel-all. Returns its work.
        fn act(account: AccountId, op: &Op, work_max: u64, out: &mut Output)
            -> Result<u64, OutOfWork>;
        /// A program closes `target`'s position against the book. Returns its work too.
        fn liquidate(
            liquidator: AccountId, target: AccountId, market: MarketId, work_max: u64,
            out: &mut Output
        ) -> Result<(Result<Liquidated, Reject>, u64), OutOfWork>;
        /// Whether [`Self::liquidate`] would take on any position of an account that exists.
        fn is_liquidatable(account: AccountId) -> bool;
        /// Closes the same part of all a program's positions, for its sender. Returns its work too.
        fn unwind(
            program_and_heir: [AccountId; 2], ask: (&Unwind, &[Carry]), work_max: u64,
            out: &mut Output
        ) -> Result<((Unwound, Vec<Carry>), u64), OutOfWork>;
        /// Adds to cross collateral.
        fn credit(account: AccountId, amount: Atoms, reason: TransferReason, out: &mut Output)
            -> Result<(), Reject>;
        /// Takes from cross collateral, if that much is withdrawable.
        fn debit(account: AccountId, amount: Atoms, reason: TransferReason, out: &mut Output)
            -> Result<(), Reject>;
        /// Succeeds if cross equity less initial margin is at least `amount`, even at its worst.
        fn require_free_margin(account: AccountId, amount: Atoms) -> Result<(), Reject>;
        /// Sets the most that an account's running total of losses may come to.
        fn limit_loss(account: AccountId, limit: Atoms);
        /// Call it when a seal commits, before taking the changes.
        fn anchor_loss_limits();
    }

    /// [`Self::act`] without a savepoint for each order. After an error, the caller must roll back.
    #[inline]
    pub fn act_in_call(
        &mut self,
        account: AccountId,
        op: &Op,
        work_max: u64,
        out: &mut Output,
    ) -> Result<(Outcome, u64), OutOfWork> {
        let told = out.events.len();
        match self.rules.are_frozen() {
            true => {
                let work = self.act(account, op, work_max, out)?;
                Ok((Outcome::told_in(&out.events[told..]), work))
            }
            false => self.0.act_in_call(account, op, work_max, out),
        }
    }

    /// Removes the doomed orders that [`Self::apply`] would remove before this operation's result.
    /// Says whether there were any.
    #[inline]
    pub fn make_way(&mut self, account: AccountId, op: &Op, out: &mut Output) -> bool {
        let told = out.events.len();
        if !self.rules.are_frozen() {
            self.0.make_way(account, op, out);
        }
        out.events.len() > told
    }

    /// Does all that [`Self::apply`] would if that changes only one resting order, or else nothing.
    #[inline(always)]
    pub fn apply_plainly(&mut self, account: AccountId, op: &Op, out: &mut Output) -> bool {
        self.0.apply_plainly(account, op, out).is_some()
    }

    /// [`Self::apply`], for a request's operation that [`Self::apply_plainly`] has declined. It may
    /// hold an order, which the caller must then [give its turn](Engine::take_turn_at_close).
    pub fn apply_in_full(&mut self, account: AccountId, op: &Op, out: &mut Output) -> Outcome {
        if self.rules.are_frozen() {
            let told = out.events.len();
            self.apply(account, op, out);
            return Outcome::told_in(&out.events[told..]);
        }
        let takers = if self.rules.holds_orders() { Takers::Wait } else { Takers::Trade };
        self.0.apply_in_full(account, op, takers, out)
    }

    /// Adds up fills that were made at the present marks.
    pub fn total(&self, fills: &[Fill]) -> Totals {
        match self.rules.are_frozen() {
            true => Frozen::ref_cast(&self.0).total(fills),
            false => self.0.total(fills),
        }
    }

    /// Puts newer rules in force, at a boundary of a running venue. A replica that catches up by
    /// records skips it, so all that it does must show in them.
    pub fn activate(&mut self, rules: Rules, out: &mut Output) {
        if rules.returns_excess_shares() && !self.rules.returns_excess_shares() {
            self.0.inherit_shares();
        }
        match self.rules.are_frozen() {
            true => Frozen::ref_cast_mut(&mut self.0).activate(rules, out),
            false => return self.set_rules(rules),
        }
        if !rules.are_frozen() {
            self.0.inherit_dooms();
            self.0.inherit();
        }
    }
}
