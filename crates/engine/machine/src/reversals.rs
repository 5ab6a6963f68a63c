//! Takes a wrong deposit back. See `docs/operators/customers.md`.
//!
//! Only a reversal writes to the custody feed, and it adds what the closes have collected since the last. A line
//! of a close could not be told from its repeat after a restore.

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

/// What an account still owes of a deposit, from a reversal that fell short until the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RestRow(Atoms);

impl Row for RestRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'u'>, (AccountId, Reference));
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

    /// The account that a deposit went to, and how much of it no reversal has reported as taken back.
    pub(crate) fn unrecovered(&self, deposit: &Reference) -> Result<(AccountId, Atoms), Reject> {
        let moved = self.movements.get(AccountId::VENUE, deposit).ok_or(Reject::UnknownDeposit)?;
        match moved.movement.funds {
            Funds::Deposit { amount, .. } | Funds::OpenAccount { deposit: amount, .. } => {
                Ok((moved.account, amount - self.recovered(deposit)))
            }
            _ => Err(Reject::UnknownDeposit),
        }
    }

    /// How much of that no close has collected either.
    pub(crate) fn uncollected(&self, deposit: &Reference) -> Result<Atoms, Reject> {
        let (account, due) = self.unrecovered(deposit)?;
        Ok(self.customers.rests.get(&(Letter, (account, deposit.clone()))).map_or(due, |it| it.0))
    }

    /// Takes what a debtor owes of reversed deposits, from the account beside it.
    pub(crate) fn collect_reversed(&mut self, pair @ [debtor, payer]: [AccountId; 2]) {
        let later = self.customers.rests.range((Letter, (debtor, Reference::lowest()))..);
        let own =
            later.take_while(|((_, name), _)| name.0 == debtor).filter(|it| it.1.0 > Atoms::ZERO);
        for (key, due) in Vec::from_iter(own.map(|(key, row)| (key.clone(), row.0))) {
            let reason = TransferReason::DepositReversed;
            let taken =
                self.out_of(pair, due, |exchange, out| exchange.collect(payer, due, reason, out));
            if taken == Atoms::ZERO {
                return;
            }
            self.withdrawals.note_taken(taken);
            self.customers.rests.set(key, Some(RestRow(due - taken)));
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
        let (key, wanted) = ((Letter, (account, deposit.clone())), self.uncollected(deposit)?);
        if self.customers.rests.contains_key(&key) {
            self.customers.rests.set(key.clone(), None);
            self.exchange.add_owed(account, -wanted);
            self.withdrawals.note_taken(wanted - due);
        }
        let (reason, out) = (TransferReason::DepositReversed, &mut self.outbox.open.raw);
        let left = wanted - self.exchange.take_back(&family, wanted, reason, out);
        family.into_iter().for_each(|it| self.slow.note_withdrawal(it));
        self.add_recovered(deposit, due - left);
        if run == Run::Again {
            // What it recovered the first time may have come from a deposit that is yet to be sent again.
            self.exchange.add_owed(account, left);
            self.add_recovered(deposit, left);
        } else if left > Atoms::ZERO && self.rules().pursues_reversals() {
            self.exchange.add_owed(account, left);
            self.customers.rests.set(key, Some(RestRow(left)));
        }
        self.emit(AccountId::VENUE, Event::Unrecovered(left.into()));
        let step = CustodyStepKind::Reversed { under };
        if !self.tell_custody((account, deposit.clone()), due - left, step, run) {
            self.withdrawals.note_taken(due - left);
        }
        Ok(account)
    }
}
