//! The credit that each deposit has earned during the venue's present debt, which its reversal takes back.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_exchange::pro_rata_down;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Once the debt has ended, a close forgets so many.
const FORGOTTEN_A_CLOSE: usize = 2_000;
/// Each looks at every customer with late money.
const STRUCK_A_CLOSE: usize = 4;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum CreditRow {
    /// It is positive.
    Earned(Atoms),
    /// The deposit has been reversed, perhaps before the debt, and no longer counts in the reckoning.
    Struck,
}

impl Row for CreditRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'l'>, Reference);
}

impl Machine {
    /// Call it after a movement, with what [the sum of all credits](kestrel_exchange::Engine::late_credit) was before.
    pub(crate) fn note_credit(&mut self, reference: &Reference, before: Atoms) {
        let credit = self.exchange.late_credit() - before;
        if credit > Atoms::ZERO && self.rules().reckons_every_flow() {
            self.customers
                .credits
                .set((Letter, reference.clone()), Some(CreditRow::Earned(credit)));
        }
    }

    /// Call it as rules 8 are activated. Rules 7 noted no credits, so a customer's late money counts as its last deposits.
    pub(crate) fn inherit_credits(&mut self) {
        if !self.exchange.is_reckoning() {
            return;
        }
        let all = self.movements.of(AccountId::VENUE).filter_map(|(reference, _)| {
            let (account, amount) = self.unrecovered(reference).ok()?;
            let block = self.movements.get(AccountId::VENUE, reference)?.block;
            let customer = self.exchange.controls().head_of(account);
            let is_late = self.exchange.late_money_in_all(customer)[0] > Atoms::ZERO;
            (is_late && amount > Atoms::ZERO).then(|| (block, reference.clone(), customer, amount))
        });
        let mut left = BTreeMap::new();
        for (_, reference, customer, amount) in BTreeSet::from_iter(all).into_iter().rev() {
            let [late, credit] =
                left.entry(customer).or_insert(self.exchange.late_money_in_all(customer));
            let amount = amount.min(*late);
            let its = pro_rata_down(*credit, amount, Atoms(1).max(*late));
            (*late, *credit) = (*late - amount, *credit - its);
            if its > Atoms::ZERO {
                self.customers.credits.set((Letter, reference), Some(CreditRow::Earned(its)));
            }
        }
    }

    fn is_struck(&self, deposit: &Reference) -> bool {
        matches!(self.customers.credits.get(&(Letter, deposit.clone())), Some(CreditRow::Struck))
    }

    /// Strikes what is to be taken back of a deposit from the reckoning, once in each debt.
    pub(crate) fn undo_deposit(&mut self, account: AccountId, deposit: &Reference, amount: Atoms) {
        if !self.rules().reckons_every_flow()
            || amount <= Atoms::ZERO
            || !self.exchange.is_in_debt()
        {
            return;
        }
        let key = (Letter, deposit.clone());
        let credit = match self.customers.credits.get(&key) {
            Some(CreditRow::Struck) => return,
            Some(&CreditRow::Earned(credit)) => credit,
            None => Atoms::ZERO,
        };
        self.customers.credits.set(key, Some(CreditRow::Struck));
        self.exchange.undo_deposit(account, [amount, credit], &mut self.outbox.open.raw);
    }

    /// Call it at each close, after the exchange's. A debt strikes what is still owed of earlier reversals, and its end
    /// forgets the credits.
    pub(crate) fn follow_the_debt(&mut self) {
        let credits = &mut self.customers.credits;
        let is_owed = self.exchange.owing().next().is_some();
        if credits.is_empty() && !is_owed {
            return;
        }
        if !self.exchange.is_in_debt() {
            let forgotten = Vec::from_iter(credits.keys().take(FORGOTTEN_A_CLOSE).cloned());
            return forgotten.into_iter().for_each(|key| credits.set(key, None));
        }
        let owed = self.exchange.owing().flat_map(|it| self.rests_of(it.0));
        let due = owed.filter(|((_, name), _)| !self.is_struck(&name.1)).take(STRUCK_A_CLOSE);
        let due = Vec::from_iter(due.map(|(key, rest)| (key.1.clone(), rest.owed)));
        due.into_iter()
            .for_each(|((account, deposit), owed)| self.undo_deposit(account, &deposit, owed));
    }
}
