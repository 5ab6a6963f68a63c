//! Credit lines: who has one, and when it is dead.

use crate::Lender;
use crate::pool::{Debt, Loan};
use kestrel_example_messages::lender::Credit;
use kestrel_program::{AccountId, Atoms, act};

/// How a borrower's credit stands.
pub enum Line {
    /// Or it has none.
    Live,
    /// Untrusted marks leave that open.
    Unpriced,
    /// With its pledged shares, and the debt that those do not cover.
    Dead { pledged: i128, bare: Atoms },
}

impl Lender<'_> {
    /// The most that this borrower may owe without collateral.
    pub fn credit(&self, debt: &Debt) -> Atoms {
        match &self.terms.credit {
            _ if debt.loan.defaulted => 0,
            Credit::Accounts(accounts) if !accounts.contains(&debt.account) => 0,
            _ => self.terms.credit_limit,
        }
    }

    /// A pool that lends to everyone looks at nobody's account, and goes by due dates alone.
    pub fn watches_lines(&self) -> bool {
        matches!(self.terms.credit, Credit::Accounts(_))
    }

    pub fn line(&self, debt: &Debt) -> Line {
        let (overdue, watches) = (self.context.time > debt.loan.due, self.watches_lines());
        let is_rich = || !watches || act::try_require_margin(debt.account, debt.owed).is_ok();
        if debt.owed == 0 || self.credit(debt) == 0 || (!overdue && is_rich()) {
            return Line::Live;
        }
        let Some(haircut) = self.try_haircut() else { return Line::Unpriced };
        let pledge = self.pledge(debt.account);
        let bare = (debt.owed - haircut.after_sale(pledge.value)).max(0);
        let is_dead = match overdue && debt.owed > haircut.cover(pledge.value) {
            false if watches && bare > 0 => has_less_than(debt.account, bare),
            is_late => Some(is_late),
        };
        match is_dead {
            None => Line::Unpriced,
            Some(false) => Line::Live,
            Some(true) => Line::Dead { pledged: pledge.shares, bare },
        }
    }

    /// Closes a credit line if it is dead. From then on the loan stands on its collateral alone.
    /// Gives none if untrusted marks leave that open.
    pub fn review_credit(&self, debt: &Debt) -> Option<Debt> {
        match self.line(debt) {
            Line::Live => Some(*debt),
            Line::Unpriced => None,
            // At once, so that whatever is repaid of it belongs to those who bear it.
            Line::Dead { pledged, bare } => {
                Some(self.write_off(debt, Loan { pledged, defaulted: true, ..debt.loan }, bare))
            }
        }
    }
}

/// Whether an account's equity is below an amount, unless untrusted marks leave that open. One that
/// hides from the pool has nothing, or its choice would keep the pool from being priced.
fn has_less_than(account: AccountId, amount: Atoms) -> Option<bool> {
    let Some(equity) = act::appraise(account) else { return Some(true) };
    (equity.best < amount || equity.worst >= amount).then_some(equity.best < amount)
}
