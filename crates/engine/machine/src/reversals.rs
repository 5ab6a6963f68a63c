//! Takes a wrong deposit back. See `docs/operators/customers.md`.

use crate::Machine;
use crate::movements::Run;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// What the reversals of one deposit have taken back. It is positive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecoveredRow(Atoms);

impl Row for RecoveredRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'r'>, Reference);
}

impl Machine {
    fn recovered(&self, deposit: &Reference) -> Atoms {
        self.customers.recovered.get(&(Letter, deposit.clone())).map_or(Atoms::ZERO, |it| it.0)
    }

    pub(crate) fn add_recovered(&mut self, deposit: &Reference, amount: Atoms) {
        if amount > Atoms::ZERO {
            let row = RecoveredRow(self.recovered(deposit) + amount);
            self.customers.recovered.set((Letter, deposit.clone()), Some(row));
        }
    }

    /// The account that a deposit went to, and how much of it has not been taken back.
    pub(crate) fn unrecovered(&self, deposit: &Reference) -> Result<(AccountId, Atoms), Reject> {
        let moved = self.movements.get(AccountId::VENUE, deposit).ok_or(Reject::UnknownDeposit)?;
        match moved.movement.funds {
            Funds::Deposit { amount, .. } | Funds::OpenAccount { deposit: amount, .. } => {
                Ok((moved.account, amount - self.recovered(deposit)))
            }
            _ => Err(Reject::UnknownDeposit),
        }
    }

    /// Gives the deposit's account.
    pub(crate) fn reverse_deposit(
        &mut self,
        deposit: &Reference,
        under: Reference,
        run: Run,
    ) -> Result<AccountId, Reject> {
        let (account, due) = self.unrecovered(deposit)?;
        self.answer_done(AccountId::VENUE, run);
        let mut family = self.exchange.controls().with_sub_accounts(account);
        if self.rules().reaches_all_pools() {
            family = self.exchange.controls().family_of(account).collect();
            family.sort_by_key(|it| *it != account);
        }
        let (reason, out) = (TransferReason::DepositReversed, &mut self.outbox.open.raw);
        let left = due - self.exchange.take_back(&family, due, reason, out);
        family.into_iter().for_each(|it| self.slow.note_withdrawal(it));
        self.add_recovered(deposit, due - left);
        if run == Run::Again {
            // What it recovered the first time may have come from a deposit that is yet to be sent again.
            self.exchange.add_owed(account, left);
            self.add_recovered(deposit, left);
        }
        self.emit(AccountId::VENUE, Event::Unrecovered(left.into()));
        let step = CustodyStepKind::Reversed { under };
        if !self.tell_custody((account, deposit.clone()), due - left, step, run) {
            self.withdrawals.note_taken(due - left);
        }
        Ok(account)
    }
}
