//! What happens to a loan that has gone bad: its credit line is closed, an enforcer pays its debt in
//! exchange for its pledge, and what is left is written off.
//!
//! The shares change hands and the vault trades nothing. So no book, lot or position can hold a buyer up.
//! But an auction takes minutes, so an enforcer without money has a short loan offered to the books too.

use crate::Lender;
use crate::auction;
use crate::collateral::{Haircut, Pledge};
use crate::pool::{Debt, Loan};
use kestrel_example_messages::lender::{AUCTION_FALL_MS, Outcome, WrittenOff};
use kestrel_example_messages::vault;
use kestrel_program::math::{Round, mul_div};
use kestrel_program::{AccountId, Atoms, abort, act, emit, require};

const COVERED: &str = "that account has no loan that can be enforced";
const UNFUNDED: &str = "an enforcer buys the pledge: grant the call money to spend";
const POOR_SALE: &str =
    "redeeming would bring too little: open the auction with `enforce_at_least`";
/// What a redemption can lose to rounding alone.
const ROUNDING: Atoms = 2;

impl Lender<'_> {
    pub fn enforce(&self, borrower: AccountId, min_shares: Option<i128>) -> Outcome {
        require(self.enforceable(borrower).contains(&borrower), COVERED);
        let outcome =
            self.act_on(&self.pool.debt(borrower), self.context.spend, min_shares.is_none());
        let outcome = outcome.unwrap_or_else(|why| abort(why));
        require(outcome.shares >= min_shares.unwrap_or(0), "the money buys too few shares");
        outcome
    }

    /// Does what a loan calls for, with up to `spend` of the sender's money. If that changes nothing, it says why.
    pub fn act_on(
        &self,
        found: &Debt,
        spend: Atoms,
        may_redeem: bool,
    ) -> Result<Outcome, &'static str> {
        let (debt, _) = self.review_credit(found);
        let (pledge, haircut) = (self.pledge(debt.account), self.haircut());
        // A loan without a pledge would leave the ladder, and then count in full.
        require(pledge.shares >= debt.loan.pledged, "the vault denies a part of that pledge");
        let is_uncounted =
            debt.owed > 0 && self.is_on_ladder(&debt) && pledge.shares != debt.loan.pledged;
        if is_uncounted {
            // The vault does not tell a lender of a new pledge.
            self.pool.book(&debt, Loan { pledged: pledge.shares, ..debt.loan }, 0, || ());
        }
        let (debt, has_died) =
            (self.pool.debt(debt.account), debt.loan.defaulted != found.loan.defaulted);
        let owed = self.all_owed(&debt);
        if pledge.shares == 0 || owed <= self.debt_max(pledge.value) + self.credit(&debt) {
            // A debt that is covered is private.
            let outcome = Outcome { debt: if has_died { owed } else { 0 }, ..Outcome::default() };
            return if has_died || is_uncounted { Ok(outcome) } else { Err(COVERED) };
        }
        let (price, is_new) = self.price(&debt, owed, (&pledge, haircut), spend);
        if spend == 0 && price > 0 {
            if may_redeem
                && self.is_short(&debt, owed, (&pledge, haircut))
                && let Some(outcome) = self.redeem(&debt, owed, (&pledge, haircut))
            {
                return Ok(outcome);
            }
            let has_changed = has_died || is_uncounted || is_new;
            return has_changed
                .then_some(Outcome { debt: owed, ..Outcome::default() })
                .ok_or(UNFUNDED);
        }
        Ok(self.sell(&debt, &pledge, price, spend.min(owed).min(price)))
    }

    fn is_on_ladder(&self, debt: &Debt) -> bool {
        !debt.loan.on_line && self.credit(debt) == 0
    }

    fn is_sound(&self, debt: &Debt, owed: Atoms, (pledge, haircut): (&Pledge, Haircut)) -> bool {
        owed <= haircut.cover(pledge.value) + self.credit(debt)
    }

    fn is_short(&self, debt: &Debt, owed: Atoms, (pledge, haircut): (&Pledge, Haircut)) -> bool {
        owed > haircut.after_sale(pledge.value) && !self.is_sound(debt, owed, (pledge, haircut))
    }

    /// Redeems as much of a pledge as the books take at its sale value or better. None if that is nothing.
    fn redeem(
        &self,
        debt: &Debt,
        owed: Atoms,
        (pledge, haircut): (&Pledge, Haircut),
    ) -> Option<Outcome> {
        let (holder, pool, cost_ppm) = (debt.account, self.context.program, haircut.discount_ppm);
        let vault::Outcome { shares, amount, .. } = self.ask_vault(vault::Command::Foreclose {
            holder,
            amount: 2 * pledge.value,
            cost_ppm,
        });
        let value = mul_div(pledge.value, shares, pledge.shares, Round::Down);
        require(amount + ROUNDING >= haircut.after_sale(value), POOR_SALE);
        (shares > 0).then(|| {
            let paid = amount.min(owed);
            let debt = self.settle(debt, pledge.shares - shares, paid, || {
                act::take(pool, amount);
                act::pay(holder, amount - paid);
            });
            Outcome { shares: 0, amount: paid, debt }
        })
    }

    /// What the whole pledge costs now, and whether this call opened its auction. The sale value's discount comes
    /// at once as far as the borrower can spare it. Any more is auctioned, whoever pays for it.
    fn price(
        &self,
        debt: &Debt,
        owed: Atoms,
        (pledge, haircut): (&Pledge, Haircut),
        spend: Atoms,
    ) -> (Atoms, bool) {
        let (now, sale_value) = (self.context.time, haircut.after_sale(pledge.value));
        let drop = |age: Option<u64>| {
            let age = age.unwrap_or(0).into();
            mul_div(pledge.value - sale_value, age, AUCTION_FALL_MS.into(), Round::Down)
        };
        // Only an upgrade of the vault has made such a loan due, so its borrower owes nobody a reward.
        let (borrower, is_sound) = (debt.account, self.is_sound(debt, owed, (pledge, haircut)));
        if self.is_short(debt, owed, (pledge, haircut)) {
            let (start, age) = auction::of_short(borrower, now, pledge);
            let floor = haircut.floor(pledge.value, pledge.shares, start);
            return ((pledge.value - drop(age)).min(owed).max(floor), age.is_none());
        }
        let age = auction::of_covered(borrower, now, owed, pledge);
        // Whoever pays is content with the first price.
        let opens = age.is_none() && spend == 0;
        if opens {
            auction::open_covered(borrower, now, owed, pledge);
        }
        let (first, last) = if is_sound { (pledge.value, sale_value) } else { (sale_value, owed) };
        ((first - drop(age)).max(last), opens)
    }

    /// Takes `paid` from the sender, for that part of a pledge whose whole costs `price`.
    fn sell(&self, debt: &Debt, pledge: &Pledge, price: Atoms, paid: Atoms) -> Outcome {
        let (holder, to) = (debt.account, self.context.sender);
        let shares = match paid == price {
            true => pledge.shares,
            false => mul_div(pledge.shares, paid, price, Round::Down),
        };
        let owed = self.settle(debt, pledge.shares - shares, paid, || act::take(to, paid));
        self.ask_vault(vault::Command::Transfer { holder, to, shares });
        Outcome { shares, amount: paid, debt: owed }
    }

    /// Books a sale that leaves so many shares pledged, and gives the debt that is left.
    fn settle(&self, debt: &Debt, left: i128, paid: Atoms, take: impl FnOnce()) -> Atoms {
        let (holder, booked) = (debt.account, paid.min(debt.owed));
        self.recover(holder, paid - booked);
        let pledged = if self.is_on_ladder(debt) { left } else { 0 };
        let loan = Loan { units: self.pool.units_after(debt, booked), pledged, ..debt.loan };
        let mut debt = self.pool.book(debt, loan, booked, take);
        // While any collateral is left, it may yet recover.
        if left == 0 && self.credit(&debt) == 0 && debt.owed > 0 {
            debt = self.write_off(&debt, debt.loan, debt.owed);
        }
        let owed = self.all_owed(&debt);
        if left == 0 || owed == 0 {
            auction::close(holder, self.context.time);
        }
        owed
    }

    /// Takes an amount off a debt, whose loan is otherwise to be `loan`.
    pub fn write_off(&self, debt: &Debt, loan: Loan, amount: Atoms) -> Debt {
        if amount > 0 {
            if loan.defaulted {
                self.record_default(debt, amount);
            }
            emit(&WrittenOff { borrower: debt.account, amount });
        }
        self.pool.book(debt, Loan { units: self.pool.units_after(debt, amount), ..loan }, 0, || ())
    }
}
