//! What happens to a loan that has gone bad: its credit line is closed, its collateral is sold, and
//! what is left is written off.

use crate::Lender;
use crate::collateral::{Haircut, Pledge};
use crate::pool::{Debt, Loan};
use kestrel_example_messages::lender::{Outcome, SALE_BAND_PPM, SALE_COST_PPM, WrittenOff};
use kestrel_example_messages::vault::Recovered;
use kestrel_program::math::{MILLION, Round, mul_div, ppm};
use kestrel_program::storage::Map;
use kestrel_program::{AccountId, Atoms, abort, act, emit, require};

/// When each borrower's sale first needed more than it could spare, and what [`SOME_SHARES`] were worth then.
const SALES: Map<AccountId, (u64, Atoms)> = Map::new(b'a');
const SOME_SHARES: i128 = 1 << 60;
/// A sale's band starts here, and widens by 1% in ten minutes. So people can outbid a borrower who bids
/// low for its own collateral.
const FIRST_BAND_PPM: u32 = 20_000;
const MS_PER_BAND_PPM: u64 = 60;
/// After this long, a sale begins afresh.
const SALE_MS: u64 = 3_600_000;
/// What the vault's rounding may take off a sale.
const SALE_ROUNDING: Atoms = 2;
/// A third of the 0.2% of a vault that its specks may be worth.
const SPECKS_PPM: u32 = 700;

/// The loans that a withdrawal has enforced. The next `Enforce` finds its work done, which is no failure.
pub const FORESTALLED: Map<AccountId, ()> = Map::new(b'o');

const COVERED: &str = "that account has no loan that can be enforced";

impl Lender<'_> {
    pub fn enforce(&self, borrower: AccountId) -> Outcome {
        let was_forestalled = FORESTALLED.get(&borrower).is_some();
        if was_forestalled {
            FORESTALLED.remove(&borrower);
        }
        if !self.enforceable(borrower).contains(&borrower) {
            require(was_forestalled, COVERED);
            return Outcome::default();
        }
        self.act_on(&self.pool.debt(borrower)).unwrap_or_else(|| abort(COVERED))
    }

    /// Gives none if the loan calls for nothing.
    pub fn act_on(&self, found: &Debt) -> Option<Outcome> {
        let (borrower, (mut debt, _)) = (found.account, self.review_credit(found));
        let (pledge, haircut, credit) = (self.pledge(borrower), self.haircut(), self.credit(&debt));
        let mut recovered = 0;
        if self.all_owed(&debt) > haircut.cover(pledge.value) + credit && pledge.shares > 0 {
            (debt, recovered) = self.foreclose(&debt, &pledge, haircut);
        } else if debt.owed > 0 && self.is_on_ladder(&debt) && pledge.shares != debt.loan.pledged {
            // The vault does not tell a lender of a new pledge. The debt is covered, and so private.
            self.pool.book(&debt, Loan { pledged: pledge.shares, ..debt.loan }, 0, || ());
            return Some(Outcome::default());
        } else if debt.loan.defaulted == found.loan.defaulted {
            return None;
        }
        Some(Outcome { shares: 0, amount: recovered, debt: self.all_owed(&debt) })
    }

    fn is_on_ladder(&self, debt: &Debt) -> bool {
        !debt.loan.on_line && self.credit(debt) == 0
    }

    /// Sells what the vault can of a pledge. Gives the debt afterwards, and what suppliers got.
    fn foreclose(&self, debt: &Debt, pledge: &Pledge, haircut: Haircut) -> (Debt, Atoms) {
        let reward_ppm = self.collateral().reward_ppm;
        let owed = self.all_owed(debt);
        let reward_max = ppm(owed, reward_ppm, Round::Down);
        let sold = self.sell(debt, (pledge, haircut), owed, owed + reward_max);
        // The shares sold first pay their own part of the debt. So a reward never thins the cover
        // of the rest, and there is none while suppliers lose, whoever calls.
        let their_part = part_sold(owed, pledge, &sold, Round::Up);
        let with_reward = MILLION + i128::from(reward_ppm);
        let earned =
            mul_div(sold.amount, reward_ppm.into(), with_reward, Round::Down).min(reward_max);
        let reward = earned.min(sold.amount - their_part).max(0);
        let recovered = (sold.amount - reward).min(owed);
        let booked = recovered.min(debt.owed);
        self.recover(debt.account, recovered - booked);

        let (left, on_credit) = (pledge.shares - sold.shares, self.credit(debt) > 0);
        let units = self.pool.units_after(debt, booked);
        let loan =
            Loan { units, pledged: if self.is_on_ladder(debt) { left } else { 0 }, ..debt.loan };
        let debt = self.pool.book(debt, loan, booked, || {
            act::take(self.context.program, sold.amount);
            act::pay(self.context.sender, reward);
            act::pay(debt.account, sold.amount - reward - recovered);
        });
        // While any collateral is left, it may yet recover. Forgiving sooner would pay a borrower
        // for enforcing itself in a dip.
        let bare = !on_credit && sold.left == 0;
        if bare || recovered == owed {
            SALES.remove(&debt.account);
        }
        (
            if bare && debt.owed > 0 { self.write_off(&debt, debt.loan, debt.owed) } else { debt },
            recovered,
        )
    }

    /// Raises up to about `wanted`, and sells no share for less than the books count it as.
    fn sell(
        &self,
        debt: &Debt,
        (pledge, haircut): (&Pledge, Haircut),
        owed: Atoms,
        wanted: Atoms,
    ) -> Recovered {
        if pledge.value == 0 {
            return Recovered::default();
        }
        let spare = (pledge.value - owed).max(0);
        let spare_ppm = mul_div(spare, MILLION, pledge.value, Round::Down) as u32;
        // The vault may also keep a little back for specks that it cannot close.
        let cost_ppm = self.sale_cost(debt.account, (pledge, haircut), spare_ppm) - SPECKS_PPM;
        let amount = mul_div(wanted, MILLION, MILLION - i128::from(SALE_COST_PPM), Round::Up);
        let sold = self.redeem(debt.account, pledge, amount, cost_ppm);
        let booked = haircut.after_sale(pledge.value).min(debt.owed);
        let least = part_sold(booked, pledge, &sold, Round::Down);
        require(sold.amount + SALE_ROUNDING >= least, "the vault sold the collateral too cheaply");
        sold
    }

    /// What a sale may cost by now. Beyond what the borrower can spare that is the suppliers' money, of which
    /// it gives up the band and as much as waiting has already cost them.
    fn sale_cost(
        &self,
        borrower: AccountId,
        (pledge, haircut): (&Pledge, Haircut),
        spare_ppm: u32,
    ) -> u32 {
        let most = haircut.cost_ppm(SALE_BAND_PPM);
        if spare_ppm >= most {
            SALES.remove(&borrower);
            return spare_ppm;
        }
        let now = self.context.time;
        let worth = mul_div(pledge.value, SOME_SHARES, pledge.shares, Round::Up);
        let sale = SALES.get(&borrower).filter(|it| now < it.0 + SALE_MS);
        let (since, first_worth) = sale.unwrap_or((now, worth));
        SALES.set(&borrower, &(since, first_worth));
        let band_ppm = FIRST_BAND_PPM + ((now - since) / MS_PER_BAND_PPM) as u32;
        let fall_ppm = mul_div((first_worth - worth).clamp(0, worth), MILLION, worth, Round::Down);
        (haircut.cost_ppm(band_ppm) + fall_ppm as u32).clamp(spare_ppm, most)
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

/// The part of an amount that goes with what a sale took from a pledge. That is less than its shares
/// where the rest have gained what they left behind.
fn part_sold(amount: Atoms, pledge: &Pledge, sold: &Recovered, round: Round) -> Atoms {
    let by_value = mul_div(amount, (pledge.value - sold.left).max(0), pledge.value.max(1), round);
    mul_div(amount, sold.shares, pledge.shares, round).min(by_value)
}
