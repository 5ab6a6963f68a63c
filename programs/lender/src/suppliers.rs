//! What a supplier does: supply, withdraw and claim.

use crate::{Lender, UNPRICED, holdings};
use kestrel_example_messages::lender::{Credit, Outcome};
use kestrel_program::{AccountId, Atoms, abort, act, require, require_owner};

impl Lender<'_> {
    pub fn supply(&self, amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        let pool = self.value();
        // The loans may bring in more than the books count, and that belongs to those who bore the risk.
        require(pool.is_dust(pool.unpriced), UNPRICED);
        require(pool.is_dust(pool.shortfall), "a loan is short of collateral: enforce it first");
        require(pool.is_dust(pool.doubt()), "a borrower's equity may not cover its credit line");
        let shares = pool.entry_price().issue(amount);
        let (held, claimed) = holdings::change(supplier, shares);
        // Nobody can list the borrowers of such a pool, so its price may hide a loss.
        let unlisted = self.terms.credit == Credit::Everyone && self.terms.credit_limit > 0;
        let alone = held == pool.shares + shares;
        require(alone || !unlisted, "a pool that lends to everyone takes only one supplier");
        self.pool.swap(amount, shares);
        act::take(supplier, amount);
        act::pay(supplier, claimed);
        Outcome { shares, amount, debt: 0 }
    }

    pub fn withdraw(&self, shares: i128, min_amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        require_owner();
        require(shares > 0, "the number of shares must be positive");
        let mut pool = self.enforce_and_value();
        let (_, claimed) = holdings::change(supplier, -shares);
        let mut value = pool.exit_price().value(shares);
        require(value + claimed >= min_amount, "the shares are worth too little");
        if !pool.is_dust(pool.doubt()) {
            let full_price = pool.full_price();
            // A leaver who names its least amount may give up the rest.
            if !pool.leavers.admit(supplier, value, shares, full_price) && min_amount <= 0 {
                value = (pool.leavers.admit_to_group(supplier, value, shares, full_price))
                    .unwrap_or_else(|| abort("too many have left while loans are in doubt"));
            }
        }
        let amount = value + claimed;
        self.pool.swap(-value, -shares);
        act::pay(supplier, amount);
        Outcome { shares, amount, debt: 0 }
    }

    /// No program can catch a revert, so this is the way past a vault that fails.
    pub fn abandon(&self, shares: i128, min_amount: Atoms) -> Outcome {
        require(min_amount > 0, "name the least amount that you will take");
        require(self.terms.collateral.is_some(), "this pool has no vault");
        self.haircut.set(Some(None));
        self.withdraw(shares, min_amount)
    }

    pub fn claim(&self) -> Outcome {
        let (_, amount) = holdings::change(self.context.sender, 0);
        require(amount > 0, "there is nothing to claim");
        act::pay(self.context.sender, amount);
        Outcome { shares: 0, amount, debt: 0 }
    }

    pub fn balance(&self, account: AccountId) -> Outcome {
        act::require_sender_sees(self.context, account);
        let price = self.value().exit_price();
        let (shares, claimed) = holdings::get(account);
        let amount = price.value(shares) + claimed;
        Outcome { shares, amount, debt: self.all_owed(&self.pool.debt(account)) }
    }
}
