//! What a supplier does: supply, withdraw and claim.

use crate::holdings::Holding;
use crate::stakes::{WHOLE, part_of};
use crate::valuing::{Valuation, Valued};
use crate::{Lender, UNPRICED};
use kestrel_example_messages::lender::{Credit, Outcome};
use kestrel_program::math::{Round, checked_mul_div};
use kestrel_program::shares::SharePrice;
use kestrel_program::{AccountId, Atoms, act, require, require_owner};

impl Lender<'_> {
    pub fn supply(&self, amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        let pool = self.value();
        // The loans may bring in more than the books count, and that belongs to those who bore the risk.
        require(pool.is_dust(pool.unpriced), UNPRICED);
        require(pool.is_dust(pool.shortfall), "a loan is short of collateral: enforce it first");
        require(pool.is_dust(pool.doubt()), "a borrower's equity may not cover its credit line");
        let shares = pool.entry_price().issue(amount);
        let (mut holding, claimed) = Holding::collect(supplier);
        // Nobody can list the borrowers of such a pool, so its price may hide a loss.
        let unlisted = self.terms.credit == Credit::Everyone && self.terms.credit_limit > 0;
        let alone = holding.shares == pool.shares;
        require(alone || !unlisted, "a pool that lends to everyone takes only one supplier");
        holding.shares += shares;
        holding.store(supplier);
        self.pool.swap(amount, shares);
        act::take(supplier, amount);
        act::pay(supplier, claimed);
        Outcome { shares, amount, debt: 0 }
    }

    pub fn withdraw(&self, shares: i128, min_amount: Atoms) -> Outcome {
        require_owner();
        require(
            shares > 0 || shares == 0 && min_amount > 0,
            "the number of shares must be positive",
        );
        self.pay_out(self.review_and_value(), shares, min_amount)
    }

    /// No program can catch a revert, so this is the way past a vault that fails.
    pub fn abandon(&self, shares: i128, min_amount: Atoms) -> Outcome {
        require(min_amount > 0, "name the least amount that you will take");
        require(self.terms.collateral.is_some(), "this pool has no vault");
        self.haircut.set(Some(None));
        self.withdraw(shares, min_amount)
    }

    pub fn claim(&self) -> Outcome {
        require_owner();
        let has_stakes = !Holding::collect(self.context.sender).0.stakes.is_empty();
        let pool = if has_stakes { self.value() } else { Valuation::default() };
        let outcome = self.pay_out(pool, 0, 0);
        require(outcome.amount > 0, "there is nothing to claim");
        outcome
    }

    /// Swaps the sender's shares for cash and for stakes in the loans that are in doubt. The pool then buys its
    /// stakes in those that are sure, and the others too if the sender would get less than `min_amount`.
    fn pay_out(&self, mut pool: Valuation, shares: i128, min_amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        let (mut holding, claimed) = Holding::collect(supplier);
        holding.shares -= shares;
        require(holding.shares >= 0, "not enough shares");
        let part = |all| SharePrice::of_ledger(all, pool.shares).value(shares);
        let mut sure = pool.assets - pool.doubt();
        for loan in pool.loans.iter_mut().filter(|it| shares > 0 && !it.is_sure) {
            sure -= loan.split.own(loan.counted());
            loan.split.hand_over(loan.asset, part(WHOLE - loan.split.staked), &mut holding.stakes);
        }
        let mut cash = part(sure);
        for is_sure in [true, false] {
            if is_sure || cash + claimed < min_amount {
                for loan in pool.loans.iter_mut().filter(|it| it.is_sure == is_sure) {
                    cash += sell_stake(&mut holding, loan, pool.idle - cash);
                }
            }
        }
        let amount = cash + claimed;
        require(amount >= min_amount, "the shares are worth too little");
        holding.store(supplier);
        self.pool.swap(-cash, -shares);
        act::pay(supplier, amount);
        Outcome { shares, amount, debt: 0 }
    }

    pub fn shares(&self) -> Outcome {
        let account = self.context.sender;
        let shares = Holding::collect(account).0.shares;
        Outcome { shares, amount: 0, debt: self.all_owed(&self.pool.debt(account)) }
    }

    pub fn balance(&self, account: AccountId) -> Outcome {
        act::require_sender_sees(self.context, account);
        let pool = self.value();
        let (holding, claimed) = Holding::collect(account);
        let stakes = pool.loans.iter().map(|it| part_of(it.counted(), holding.part_in(it.split)));
        let amount = pool.exit_price().value(holding.shares) + stakes.sum::<Atoms>() + claimed;
        Outcome { shares: holding.shares, amount, debt: self.all_owed(&self.pool.debt(account)) }
    }
}

/// Sells as much of a stake as this cash buys, at what the loan counts for, and gives the price. None goes for nothing.
fn sell_stake(holding: &mut Holding, loan: &mut Valued, cash: Atoms) -> Atoms {
    let held = holding.part_in(loan.split);
    if held == 0 || cash <= 0 {
        return 0;
    }
    let part = checked_mul_div(cash, WHOLE, loan.counted(), Round::Up).unwrap_or(held).min(held);
    let price = part_of(loan.counted(), part);
    if price > 0 {
        loan.split.hand_over(loan.asset, -part, &mut holding.stakes);
    }
    price
}
