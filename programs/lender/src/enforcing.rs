//! What happens to a loan that has gone bad: its credit line is closed, its collateral is sold, and
//! what is left is written off.

use crate::collateral::{Pledge, after_sale};
use crate::pool::{Debt, Loan};
use crate::{Lender, UNPRICED, defaults};
use kestrel_example_messages::lender::{Outcome, SALE_COST_PPM, WrittenOff};
use kestrel_example_messages::vault;
use kestrel_program::math::{MILLION, Round, mul_div, ppm};
use kestrel_program::{AccountId, Atoms, abort, act, emit, require};

/// What the vault's rounding may take off a sale.
const SALE_ROUNDING: Atoms = 2;
/// A third of the 0.2% of a vault that its specks may be worth.
const SPECKS_PPM: u32 = 700;

impl Lender<'_> {
    pub fn enforce(&self, borrower: AccountId) -> Outcome {
        let found = self.pool.debt(borrower);
        let can_recover = || defaults::unpaid(&found) > 0 && self.pledge(borrower).shares > 0;
        require(found.owed > 0 || can_recover(), "the pool's books hold no loan to this account");
        let mut debt = self.review_credit(&found).unwrap_or_else(|| abort(UNPRICED));
        let (pledge, credit) = (self.pledge(borrower), self.credit(&debt));
        let mut recovered = 0;
        if defaults::all_owed(&debt) > pledge.cover + credit && pledge.shares > 0 {
            (debt, recovered) = self.foreclose(&debt, &pledge);
        } else if debt.owed > 0 && credit == 0 && pledge.shares != debt.loan.pledged {
            // The vault does not tell a lender of a new pledge.
            debt = self.pool.book(&debt, Loan { pledged: pledge.shares, ..debt.loan }, 0, || ());
        } else {
            require(debt.loan.defaulted != found.loan.defaulted, "the loan is covered");
        }
        Outcome { shares: 0, amount: recovered, debt: defaults::all_owed(&debt) }
    }

    /// Closes a credit line if it is dead. From then on the loan stands on its collateral alone.
    /// Gives none if untrusted marks leave that open.
    pub fn review_credit(&self, debt: &Debt) -> Option<Debt> {
        let overdue = self.context.time > debt.loan.due;
        let unused = debt.owed == 0 || self.credit(debt) == 0;
        if unused || (!overdue && act::try_require_margin(debt.account, debt.owed).is_ok()) {
            return Some(*debt);
        }
        if self.vault_in_doubt() {
            return None;
        }
        let pledge = self.pledge(debt.account);
        let dead = (overdue && debt.owed > pledge.cover)
            || has_less_than(debt.account, debt.owed - after_sale(pledge.value))?;
        if !dead {
            return Some(*debt);
        }
        // What the collateral does not cover is written off now, so that whatever is repaid of it
        // belongs to those who bear it.
        let loan = Loan { pledged: pledge.shares, defaulted: true, ..debt.loan };
        Some(self.write_off(debt, loan, (debt.owed - after_sale(pledge.value)).max(0)))
    }

    /// Sells what the vault can of a pledge. Gives the debt afterwards, and what suppliers got.
    fn foreclose(&self, debt: &Debt, pledge: &Pledge) -> (Debt, Atoms) {
        let reward_ppm = self.collateral().reward_ppm;
        let owed = defaults::all_owed(debt);
        let sold = self.sell(debt, pledge, owed, owed + ppm(owed, reward_ppm, Round::Down));
        // The shares sold first pay their own part of the debt. So a reward never thins the cover
        // of the rest, and there is none while suppliers lose, whoever calls.
        let their_part = mul_div(owed, sold.shares, pledge.shares, Round::Up);
        let with_reward = MILLION + i128::from(reward_ppm);
        let earned = mul_div(sold.amount, reward_ppm.into(), with_reward, Round::Down).min(ppm(
            owed,
            reward_ppm,
            Round::Down,
        ));
        let reward = earned.min(sold.amount - their_part).max(0);
        let recovered = (sold.amount - reward).min(owed);
        let booked = recovered.min(debt.owed);
        defaults::recover(debt.account, recovered - booked);

        let (left, on_credit) = (pledge.shares - sold.shares, self.credit(debt) > 0);
        let units = self.pool.units_after(debt, booked);
        let loan = Loan { units, pledged: if on_credit { 0 } else { left }, ..debt.loan };
        let debt = self.pool.book(debt, loan, booked, || {
            act::take(self.context.program, sold.amount);
            act::pay(self.context.sender, reward);
            act::pay(debt.account, sold.amount - reward - recovered);
        });
        // While any collateral is left, it may yet recover. Forgiving sooner would pay a borrower
        // for enforcing itself in a dip.
        let bare = !on_credit && mul_div(pledge.value, left, pledge.shares, Round::Down) == 0;
        (
            if bare && debt.owed > 0 { self.write_off(&debt, debt.loan, debt.owed) } else { debt },
            recovered,
        )
    }

    /// Raises up to about `wanted`, and sells no share for less than the books count it as.
    /// Otherwise a borrower could bid low for the vault's positions, and then enforce itself.
    fn sell(&self, debt: &Debt, pledge: &Pledge, owed: Atoms, wanted: Atoms) -> vault::Outcome {
        if pledge.value == 0 {
            return vault::Outcome::default();
        }
        let spare = (pledge.value - owed).max(0);
        let spare_ppm = mul_div(spare, MILLION, pledge.value, Round::Down) as u32;
        // The vault may also keep a little back for specks that it cannot close.
        let cost_ppm = spare_ppm.max(SALE_COST_PPM) - SPECKS_PPM;
        let amount = mul_div(wanted, MILLION, MILLION - i128::from(SALE_COST_PPM), Round::Up);
        let sold =
            self.ask_vault(vault::Command::Foreclose { holder: debt.account, amount, cost_ppm });
        let booked = after_sale(pledge.value).min(debt.owed);
        let least = mul_div(booked, sold.shares, pledge.shares, Round::Down);
        require(sold.amount + SALE_ROUNDING >= least, "the vault sold the collateral too cheaply");
        sold
    }

    /// Takes an amount off a debt, whose loan is otherwise to be `loan`.
    fn write_off(&self, debt: &Debt, loan: Loan, amount: Atoms) -> Debt {
        if amount > 0 {
            if loan.defaulted {
                defaults::record(debt.account, amount, self.pool.totals().shares);
            }
            emit(&WrittenOff { borrower: debt.account, amount });
        }
        self.pool.book(debt, Loan { units: self.pool.units_after(debt, amount), ..loan }, 0, || ())
    }
}

/// Whether an account's equity is below a positive amount, unless untrusted marks leave that open.
/// One that hides from the pool has nothing, or its choice would keep the pool from being priced.
fn has_less_than(account: AccountId, amount: Atoms) -> Option<bool> {
    if amount <= 0 {
        return Some(false);
    }
    let Some(equity) = act::appraise(account) else { return Some(true) };
    (equity.best < amount || equity.worst >= amount).then_some(equity.best < amount)
}
