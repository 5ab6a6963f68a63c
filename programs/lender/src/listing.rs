//! Finds the loans that can be enforced.
//!
//! It looks at a whole page of accounts, and so does `Enforce` before anything else. So neither a
//! refusal nor its gas tells a stranger who on the page has a sound loan.

use crate::Lender;
use crate::lines::Line;
use crate::pool::Debt;
use alloc::vec::Vec;
use kestrel_example_messages::lender::{LISTED_ACCOUNTS, Loans};
use kestrel_program::math::{Round, mul_div};
use kestrel_program::{AccountId, act};

impl Lender<'_> {
    pub fn list(&self, around: AccountId) -> Loans {
        let borrowers = self.enforceable(around);
        // Accounts are numbered without gaps.
        let next = (around / LISTED_ACCOUNTS + 1).checked_mul(LISTED_ACCOUNTS);
        Loans { borrowers, next: next.filter(|&first| act::exists(first)) }
    }

    /// The loans are those of the boundary, which never makes gas late, and the prices are real.
    pub fn enforceable(&self, around: AccountId) -> Vec<AccountId> {
        let page = around / LISTED_ACCOUNTS;
        let mut lines = self.lines().to_vec();
        lines.retain(|it| it / LISTED_ACCOUNTS == page);
        let mut has_line = [false; LISTED_ACCOUNTS as usize];
        lines.iter().for_each(|it| has_line[(it % LISTED_ACCOUNTS) as usize] = true);
        let others = (0..LISTED_ACCOUNTS).filter(|&place| !has_line[place as usize]);
        let accounts = others.map(|place| page * LISTED_ACCOUNTS + place);
        let debts: Vec<Debt> = accounts.filter_map(|it| self.pool.debt_at_boundary(it)).collect();
        let shares: i128 = debts.iter().map(|debt| debt.loan.pledged).sum();
        let worth = (shares > 0).then(|| self.worth(shares));
        let cover = worth.map_or(0, |worth| self.debt_max(worth));
        let is_past = |Debt { loan, owed, .. }: &Debt| {
            loan.pledged > 0 && *owed > mul_div(cover, loan.pledged, shares, Round::Down)
        };
        let found = debts.iter().filter(|debt| is_past(debt) || self.has_bad_line(debt));
        let mut found = Vec::from_iter(found.map(|debt| debt.account));
        self.discreetly(lines.len(), || {
            let drawn = lines.iter().filter_map(|&it| self.pool.debt_at_boundary(it));
            for Debt { account, .. } in drawn.filter(|debt| self.has_bad_line(debt)) {
                found.insert(found.partition_point(|it| *it < account), account);
            }
        });
        found
    }

    /// The books do not follow the pledges of those who have or had credit, so this asks the vault.
    fn has_bad_line(&self, debt: &Debt) -> bool {
        let credit = self.credit(debt);
        if credit == 0 && !debt.loan.defaulted {
            return false;
        }
        let is_past = || {
            let owed = self.all_owed(debt);
            let pledge = (owed > credit).then(|| self.pledge(debt.account));
            pledge.is_some_and(|it| it.shares > 0 && owed > credit + self.debt_max(it.value))
        };
        matches!(self.line(debt), Line::Dead { .. }) || is_past()
    }
}
