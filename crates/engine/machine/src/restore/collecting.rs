//! Collects what customers owe after a restore or a reversal, and keeps them from passing it on. See `docs/operators/backups.md`.
//!
//! A debt is one account's. The customer's other accounts stand *surety* for it: they pay what the debtor
//! cannot, and the exchange counts the rest against each as if it were its own.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// What the customer's other accounts owe to anybody else. It is positive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SuretyRow(Atoms);

impl Row for SuretyRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b's'>, AccountId);
}

impl Machine {
    pub(crate) fn surety(&self, account: AccountId) -> Atoms {
        self.customers.sureties.get(&(Letter, account)).map_or(Atoms::ZERO, |it| it.0)
    }

    /// What an account needs to be free of debt. What it pays its customer's other accounts goes on to pay their
    /// debts, for which it stands surety, and so counts once.
    pub(crate) fn needed_to_clear(&self, account: AccountId) -> Atoms {
        let controls = self.exchange.controls();
        let debts = self.customers.debts.of(account);
        let to_kin = debts.filter(|it| controls.head_of(it.0) == controls.head_of(account));
        let counted_twice = self.surety(account).min(to_kin.map(|it| it.1.amount).sum());
        self.exchange.owed(account) - counted_twice
    }

    pub(crate) fn add_surety(&mut self, account: AccountId, amount: Atoms) {
        let sum = self.surety(account) + amount;
        self.customers
            .sureties
            .set((Letter, account), (sum > Atoms::ZERO).then_some(SuretyRow(sum)));
        self.exchange.add_owed(account, amount);
    }

    /// Each account that owes, with each other account of its customer.
    fn debtors_and_sureties(&self) -> Vec<[AccountId; 2]> {
        let debtors = self.exchange.owing().filter(|_| self.rules().debts_bind_customers());
        let pairs = debtors.flat_map(|(debtor, _)| {
            self.exchange.controls().family_of(debtor).map(move |it| [debtor, it])
        });
        pairs.filter(|[debtor, other]| debtor != other).collect()
    }

    /// The receivers and amounts of an account's debts that it, or else a surety, has to pay.
    fn debts_due_from(
        &self,
        [debtor, payer]: [AccountId; 2],
    ) -> impl Iterator<Item = (AccountId, crate::restore::debts::DebtRow)> {
        let is_kin =
            move |account| self.exchange.controls().family_of(debtor).any(|it| it == account);
        self.customers.debts.of(debtor).filter(move |it| debtor == payer || !is_kin(it.0))
    }

    /// Takes what accounts owe, as far as they could withdraw it. One that is paid may then pay in its turn.
    pub(crate) fn collect_owed(&mut self) {
        for (account, row) in
            Vec::from_iter(self.customers.sureties.iter().map(|(key, row)| (key.1, *row)))
        {
            self.add_surety(account, -row.0);
        }
        let debtors = |this: &Self| this.exchange.owing().map(|it| [it.0; 2]).collect();
        while self.collect_from(debtors(self)) {}
        // Only once, since two customers can owe each other, and one atom would then go round without end.
        self.collect_from(self.debtors_and_sureties());
        for pair @ [debtor, other] in self.debtors_and_sureties() {
            let to_accounts = self.debts_due_from(pair).map(|it| it.1.amount).sum();
            self.add_surety(other, self.owed_to_venue(debtor) + to_accounts);
        }
    }

    /// A close's collection. A debt that is paid can save its receiver from failing.
    pub(crate) fn collect_at_close(&mut self) {
        if self.exchange.owing().next().is_some() {
            self.collect_owed();
            self.exchange.count_pending();
        }
    }

    /// Takes each debtor's debts from the account beside it. Says whether any account was paid.
    fn collect_from(&mut self, pairs: Vec<[AccountId; 2]>) -> bool {
        let mut has_paid = false;
        for pair in pairs {
            self.collect_reversed(pair);
            self.collect_for_venue(pair);
            while self.pay_next_debt(pair) {
                has_paid = true;
            }
        }
        has_paid
    }

    /// Lets `take` collect up to so much of a debt, as if the payer owed it.
    pub(crate) fn out_of(
        &mut self,
        [debtor, payer]: [AccountId; 2],
        most: Atoms,
        take: impl FnOnce(&mut Exchange, &mut Output) -> Atoms,
    ) -> Atoms {
        let shift = |exchange: &mut Exchange, amount: Atoms| {
            if debtor != payer {
                exchange.add_owed(payer, amount);
                exchange.add_owed(debtor, -amount);
            }
        };
        shift(&mut self.exchange, most);
        let taken = take(&mut self.exchange, &mut self.outbox.open.raw);
        shift(&mut self.exchange, taken - most);
        if taken > Atoms::ZERO {
            self.slow.note_withdrawal(payer);
        }
        taken
    }

    fn collect_for_venue(&mut self, pair @ [debtor, payer]: [AccountId; 2]) {
        // A custody system that knows of one step only might pay a `Withdrawal`.
        let reason = match self.two_step().is_on {
            true => TransferReason::WithdrawalRequested,
            false => TransferReason::Withdrawal,
        };
        let due = self.owed_to_venue(debtor);
        let taken =
            self.out_of(pair, due, |exchange, out| exchange.collect(payer, due, reason, out));
        self.withdrawals.note_taken(taken);
    }

    /// Says whether any money moved.
    fn pay_next_debt(&mut self, pair @ [debtor, payer]: [AccountId; 2]) -> bool {
        let Some((receiver, debt)) = self.debts_due_from(pair).next() else { return false };
        let paid = self.out_of(pair, debt.amount, |exchange, _| {
            exchange.pay_debt([payer, receiver], debt.amount)
        });
        if paid == Atoms::ZERO {
            return false;
        }
        self.customers.debts.lower((debtor, receiver), paid);
        let reason =
            if debt.is_internal { TransferReason::SubAccount } else { TransferReason::Transfer };
        self.emit(payer, Event::Transfer { amount: (-paid).into(), reason: reason(receiver) });
        self.emit(receiver, Event::Transfer { amount: paid.into(), reason: reason(payer) });
        true
    }

    /// Whether an account that owes may send an operation. The slow lane reverts a call unless it alone gains money.
    #[cold]
    pub(crate) fn is_open_to_debtor(&self, op: &Op) -> bool {
        match op {
            Op::Call(call) if self.rules().debts_bind_customers() => {
                matches!(call.target, Target::Program(_)) && call.grant.spend == Atoms::ZERO
            }
            Op::Manage { action, .. }
                if matches!(**action, Manage::HandOver(_) | Manage::Announce(_))
                    && self.rules().debts_bind_customers() =>
            {
                false
            }
            _ => op.class().purpose != Purpose::AddsRisk,
        }
    }
}
