//! The credit that each deposit has earned during the venue's present debt, which its reversal takes back.

use crate::Machine;
use crate::customers::Customers;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// Once the debt has ended, a close forgets so many.
const FORGOTTEN_A_CLOSE: usize = 2_000;

/// It is positive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CreditRow(Atoms);

impl Row for CreditRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'l'>, Reference);
}

/// It exists during a debt that began under rules 7, which noted no deposit's credit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct UnnotedRow(bool);

impl Row for UnnotedRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = Letter<b'm'>;
}

impl Machine {
    /// Call it after a movement, with what [the sum of all credits](kestrel_exchange::Engine::late_credit) was before.
    pub(crate) fn note_credit(&mut self, reference: &Reference, before: Atoms) {
        let credit = self.exchange.late_credit() - before;
        if credit > Atoms::ZERO && self.rules().reckons_every_flow() {
            self.customers.credits.set((Letter, reference.clone()), Some(CreditRow(credit)));
        }
    }

    /// Call it as rules 8 are activated.
    pub(crate) fn inherit_credits(&mut self) {
        if self.exchange.is_reckoning() {
            self.customers.unnoted.set(Letter, Some(UnnotedRow(true)));
        }
    }

    /// Strikes a deposit that is about to be taken back from the reckoning of the debt.
    pub(crate) fn undo_deposit(&mut self, account: AccountId, deposit: &Reference, amount: Atoms) {
        let credit = match self.customers.credits.get(&(Letter, deposit.clone())) {
            Some(row) => row.0,
            None if self.customers.unnoted.is_empty() => Atoms::ZERO,
            None => self.exchange.average_credit(account, amount),
        };
        self.exchange.undo_deposit(account, [amount, credit], &mut self.outbox.open.raw);
    }

    /// Call it at each close, after the exchange's.
    pub(crate) fn forget_credits(&mut self) {
        if self.exchange.is_reckoning() {
            return;
        }
        let Customers { credits, unnoted, .. } = &mut self.customers;
        for key in Vec::from_iter(credits.keys().take(FORGOTTEN_A_CLOSE).cloned()) {
            credits.set(key, None);
        }
        if !unnoted.is_empty() {
            unnoted.set(Letter, None);
        }
    }
}
