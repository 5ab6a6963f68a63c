//! Credit lines: who has one, and when it is dead.

use crate::Lender;
use crate::collateral::{Haircut, Pledge};
use crate::pool::{Debt, Loan};
use kestrel_example_messages::lender::Credit;
use kestrel_program::{AccountId, Atoms, act, with_even_gas};

/// More than looking at one live line takes, in a pool without collateral and in one with it.
const LINE_GAS: u64 = 25_000;
const PLEDGED_LINE_GAS: u64 = 80_000;
/// Likewise asking the vault for its haircut, which one call does once.
const HAIRCUT_GAS: u64 = 150_000;

/// How a borrower's credit stands.
pub enum Line {
    /// With the debt that is not surely covered now. That is also a borrower without a line, or whose line is closed.
    Standing { uncovered: Atoms },
    /// With its pledged shares, the debt beyond their sale value, and how much more a slide has put in doubt.
    Dead { pledged: i128, bare: Atoms, doubt: Atoms },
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

    /// The accounts whose lines it watches.
    pub fn lines(&self) -> &[AccountId] {
        match &self.terms.credit {
            Credit::Accounts(all) if self.terms.credit_limit > 0 => all,
            _ => &[],
        }
    }

    /// Looks at so many lines. The call's gas, and why it was slow, show neither which are drawn nor how they stand.
    pub fn discreetly<T: Default>(&self, lines: usize, look: impl FnOnce() -> T) -> T {
        if lines == 0 {
            return T::default();
        }
        // Otherwise gas would be late, and the call would wait for settling, only from the first drawn line on.
        _ = act::appraise(self.context.program);
        let gas = match self.terms.collateral {
            None => lines as u64 * LINE_GAS,
            Some(_) => lines as u64 * PLEDGED_LINE_GAS + HAIRCUT_GAS,
        };
        with_even_gas(gas, look)
    }

    pub fn line(&self, debt: &Debt) -> Line {
        if debt.loan.defaulted && debt.loan.on_line && debt.owed > 0 {
            let backing =
                self.try_haircut().map(|it| self.backing(it, debt, &self.pledge(debt.account)));
            return Line::Standing { uncovered: (debt.owed - backing.unwrap_or(0)).max(0) };
        }
        let (overdue, watches) = (self.context.time > debt.loan.due, self.watches_lines());
        if debt.owed == 0 || self.credit(debt) == 0 || (!overdue && !watches) {
            return Line::Standing { uncovered: 0 };
        }
        // One that hides from the pool has nothing, or its choice would keep the pool from being priced.
        let means = watches.then(|| act::appraise(debt.account).unwrap_or_default());
        let lacks = |debt: Atoms| means.map_or(0, |it| (debt - it.worst.max(0)).max(0));
        if !overdue && lacks(debt.owed) == 0 {
            return Line::Standing { uncovered: 0 };
        }
        let Some(haircut) = self.try_haircut() else {
            return Line::Standing {
                uncovered: if overdue { debt.owed } else { lacks(debt.owed) },
            };
        };
        let pledge = self.pledge(debt.account);
        let bare = (debt.owed - haircut.after_sale(pledge.value)).max(0);
        let unbacked = (debt.owed - self.backing(haircut, debt, &pledge)).max(0);
        // A dip can pass. But no move of prices brings back money that is gone.
        let is_gone = means.is_some_and(|it| 2 * (it.best + it.notional).max(0) < bare);
        match is_gone || overdue && debt.owed > haircut.cover(pledge.value) {
            true => Line::Dead { pledged: pledge.shares, bare, doubt: unbacked - bare },
            false => Line::Standing { uncovered: lacks(unbacked) },
        }
    }

    /// The most of a line's debt that its pledge surely repays.
    fn backing(&self, haircut: Haircut, debt: &Debt, pledge: &Pledge) -> Atoms {
        let sale_value = haircut.after_sale(pledge.value);
        let may_be_short = debt.owed > sale_value || self.has_unpaid(debt);
        if may_be_short { haircut.counted(pledge.value, pledge.shares) } else { sale_value }
    }

    /// Closes a credit line if it is dead. From then on the loan stands on its collateral alone.
    /// Gives the debt afterwards, and what a line leaves uncovered.
    pub fn review_credit(&self, debt: &Debt) -> (Debt, Atoms) {
        match self.line(debt) {
            Line::Standing { uncovered } => (*debt, uncovered),
            // At once, so that whatever is repaid of it belongs to those who bear it.
            Line::Dead { pledged, bare, doubt } => {
                let pledged = if debt.loan.on_line { 0 } else { pledged };
                (self.write_off(debt, Loan { pledged, defaulted: true, ..debt.loan }, bare), doubt)
            }
        }
    }
}
