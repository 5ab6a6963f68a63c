//! What a borrower does: borrow, repay, and take its collateral back.

use crate::pool::{Debt, Loan};
use crate::{Lender, defaults};
use kestrel_example_messages::lender::{CREDIT_TERM_MS, Credit, Outcome};
use kestrel_example_messages::vault;
use kestrel_program::math::Round;
use kestrel_program::{Atoms, act, require};

impl Lender<'_> {
    pub fn borrow(&self, debt: &Debt, amount: Atoms) -> Outcome {
        require(amount > 0, "a loan must be positive");
        require(!debt.loan.defaulted, "this borrower has defaulted");
        let (borrower, now) = (debt.account, self.context.time);
        let (pledge, credit) = (self.pledge(borrower), self.credit(debt));
        let unsecured = (debt.owed + amount - pledge.lendable).max(0);
        require(unsecured <= credit, "not enough collateral or credit");
        if pledge.shares > 0 {
            // Suppliers could never leave a pool whose vault cannot answer this.
            self.ask_vault(vault::Command::Appraise { shares: pledge.shares });
        }

        let due = if debt.owed > pledge.lendable { debt.loan.due } else { now + CREDIT_TERM_MS };
        require(now <= due, "the credit is overdue");
        let units = debt.loan.units + self.pool.units(amount, Round::Up);
        let pledged = if credit > 0 { 0 } else { pledge.shares };
        // Earlier loans sit in the same margin, and must not count as cover for this one.
        let cover = if unsecured > 0 { unsecured + debt.owed } else { 0 };
        let debt = self.pool.book(debt, Loan { units, pledged, due, ..debt.loan }, -amount, || {
            act::require_margin(borrower, cover);
            act::pay(borrower, amount);
        });
        Outcome { shares: 0, amount, debt: debt.owed }
    }

    /// Asks the vault nothing, so that a borrower can repay during a halt.
    pub fn repay(&self, debt: &Debt) -> Outcome {
        let unpaid = defaults::unpaid(debt);
        let amount = (debt.owed + unpaid).min(self.context.spend);
        require(amount > 0, "nothing is owed, or the call grants nothing");
        // What was written off comes first, so that the collateral stands behind all that is left.
        let recovered = amount.min(unpaid);
        defaults::recover(debt.account, recovered);
        let loan = Loan { units: self.pool.units_after(debt, amount - recovered), ..debt.loan };
        let left =
            self.pool.book(debt, loan, amount - recovered, || act::take(debt.account, amount));
        Outcome { shares: 0, amount, debt: left.owed + unpaid - recovered }
    }

    pub fn release(&self) -> Outcome {
        let holder = self.context.sender;
        require(defaults::all_owed(&self.pool.debt(holder)) == 0, "repay the debt first");
        self.ask_vault(vault::Command::Release { holder });
        Outcome::default()
    }

    /// The most that this borrower may owe without collateral.
    pub fn credit(&self, debt: &Debt) -> Atoms {
        match &self.terms.credit {
            _ if debt.loan.defaulted => 0,
            Credit::Accounts(accounts) if !accounts.contains(&debt.account) => 0,
            _ => self.terms.credit_limit,
        }
    }
}
