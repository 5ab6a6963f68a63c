//! What accounts owe each other for the transfers that a restore makes again. See `docs/operators/customers.md`.
//!
//! A receiver gets only what its payer gives up, so no money appears. The exchange knows only the sum that each
//! account owes, and keeps it from spending that. The debts never form a circle, in which each would wait for the next.

use crate::Machine;
use crate::restore::circles::{Netting, net_among_customers};
use crate::side_table::{Letter, SIDE_TABLES, SideTable};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// A payer, and its receiver.
pub(crate) type Pair = (AccountId, AccountId);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DebtRow {
    pub amount: Atoms,
    /// Whether it comes only of transfers between a master and its sub-account.
    pub is_internal: bool,
}

impl Row for DebtRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b't'>, Pair);
}

impl SideTable<DebtRow> {
    /// A payer's debts, by receiver.
    pub fn of(&self, payer: AccountId) -> impl Iterator<Item = (AccountId, DebtRow)> {
        let [first, last] = [0, u32::MAX].map(|it| (Letter, (payer, AccountId(it))));
        self.range(first..=last).map(|((_, (_, receiver)), row)| (*receiver, *row))
    }

    pub fn lower(&mut self, pair: Pair, by: Atoms) {
        let mut row = self[&(Letter, pair)];
        row.amount -= by;
        self.set((Letter, pair), (row.amount > Atoms::ZERO).then_some(row));
    }

    pub fn page(&self) -> Vec<(AccountId, AccountId, Atoms)> {
        let all = self.iter().map(|(&(_, (payer, receiver)), row)| (payer, receiver, row.amount));
        all.take(PAGE_MAX as usize).collect()
    }
}

impl Machine {
    /// Makes transfers again, whatever their payers have. The venue stands in for a receiver that this history lacks.
    pub(crate) fn add_debts(&mut self, transfers: Vec<(Pair, DebtRow)>) {
        let (new, to_venue): (Vec<_>, Vec<_>) =
            transfers.into_iter().partition(|((_, receiver), _)| self.known(*receiver).is_ok());
        for ((payer, _), row) in to_venue {
            self.exchange.add_owed(payer, row.amount);
        }
        let old = Vec::from_iter(self.customers.debts.iter().map(|(key, row)| (key.1, *row)));
        old.iter().for_each(|(pair, row)| self.cancel_debt(*pair, row.amount));
        let mut left = Vec::from_iter(Netting::of(&old, &new).left());
        if self.rules().debts_bind_customers() {
            left = net_among_customers(left, |it| self.exchange.controls().head_of(it));
        }
        for (pair, row) in left {
            self.exchange.add_owed(pair.0, row.amount);
            self.customers.debts.set((Letter, pair), Some(row));
        }
    }

    fn cancel_debt(&mut self, pair: Pair, amount: Atoms) {
        self.customers.debts.lower(pair, amount);
        self.exchange.add_owed(pair.0, -amount);
    }

    pub(crate) fn owed_to_venue(&self, account: AccountId) -> Atoms {
        self.exchange.owed(account)
            - self.surety(account)
            - self.customers.debts.of(account).map(|it| it.1.amount).sum()
    }

    /// Once withdrawals are released, no more deposits are to come, and an owner need not wait for its own money.
    pub(crate) fn drop_internal_debts(&mut self) {
        if self.withdrawals.check(false).is_err() {
            return;
        }
        let internal = self.customers.debts.iter().filter(|it| it.1.is_internal);
        for (pair, amount) in Vec::from_iter(internal.map(|(key, row)| (key.1, row.amount))) {
            if !self.exchange.owes(pair.1) {
                self.cancel_debt(pair, amount);
            }
        }
    }
}
