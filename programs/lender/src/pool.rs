//! The pool's books: its totals, debts and interest.
//!
//! A debt is stored in *units*, each worth `index / INDEX_ONE` atoms, so interest accrues to every
//! loan by changing one number. Rounding favours the pool.

use crate::ladder::{self, Secured};
use crate::stakes::{Asset, Split};
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::{LOANS_TAG, Terms};
use kestrel_program::math::{MILLION, Round, mul_div};
use kestrel_program::storage::{Cell, Counters, Map};
use kestrel_program::{AccountId, Atoms, Context, require};

/// The cash that is not lent out, the units of all debts, the shares, and the units and pledged shares of
/// the loans on the ladder.
const TOTALS: Counters<5> = Counters::new(b'p');
/// The index, and when it was that.
const INDEX: Cell<(i128, u64)> = Cell::new(b'i');
const LOANS: Map<AccountId, Loan> = Map::new(LOANS_TAG);

/// Fine enough that a second at 0.01% a year still counts.
const INDEX_ONE: i128 = 1 << 60;
const YEAR_MS: i128 = 365 * 24 * 3_600_000;

/// The pool during one slow block.
#[derive(Clone, Copy)]
pub struct Pool {
    index: i128,
    time: u64,
}

#[derive(Clone, Copy)]
pub struct Totals {
    pub idle: Atoms,
    pub debt_units: i128,
    pub shares: i128,
    pub secured: Secured,
}

/// What the books hold on one borrower.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Loan {
    pub units: i128,
    /// The vault shares that it stands on in the ladder. 0 for a loan on credit.
    pub pledged: i128,
    /// Whether it was drawn on a line that the pool watches. Those few are valued one by one, even once dead.
    pub on_line: bool,
    /// When its credit must be repaid.
    pub due: u64,
    /// Whether its credit line was found dead. That is for good.
    pub defaulted: bool,
}

impl Loan {
    fn secured(self) -> Secured {
        Secured { units: if self.pledged > 0 { self.units } else { 0 }, shares: self.pledged }
    }
}

/// One account's loan, and what that comes to now.
#[derive(Clone, Copy)]
pub struct Debt {
    pub account: AccountId,
    pub loan: Loan,
    pub owed: Atoms,
}

impl Debt {
    pub fn asset(&self) -> Asset {
        if self.loan.on_line { Asset::Line(self.account) } else { Asset::Secured }
    }
}

impl Pool {
    pub fn open(context: &Context) -> Self {
        INDEX.set(&(INDEX_ONE, context.time));
        Self { index: INDEX_ONE, time: context.time }
    }

    /// Adds the interest since the last slow block that changed the pool.
    pub fn accrue(context: &Context, terms: &Terms) -> Self {
        let Some((index, time)) = INDEX.get_at_boundary() else {
            return Self { index: INDEX_ONE, time: context.time };
        };
        let [idle, debt_units, ..] = TOTALS.get_at_boundary();
        let lent = mul_div(debt_units, index, INDEX_ONE, Round::Down);
        let slope = mul_div(terms.slope_ppm.into(), lent, (lent + idle).max(1), Round::Up);
        let rate = i128::from(terms.base_rate_ppm) + slope;
        let elapsed = i128::from(context.time.saturating_sub(time));
        let interest = mul_div(index, rate * elapsed, MILLION * YEAR_MS, Round::Down);
        Self { index: index + interest, time: context.time }
    }

    pub fn index(self) -> i128 {
        self.index
    }

    pub fn totals(self) -> Totals {
        let [idle, debt_units, shares, units, pledged] = TOTALS.get();
        Totals { idle, debt_units, shares, secured: Secured { units, shares: pledged } }
    }

    pub fn debt(self, account: AccountId) -> Debt {
        self.debt_of(account, LOANS.get(&account).unwrap_or_default())
    }

    pub fn debt_at_boundary(self, account: AccountId) -> Option<Debt> {
        LOANS.get_at_boundary(&account).map(|loan| self.debt_of(account, loan))
    }

    fn debt_of(self, account: AccountId, loan: Loan) -> Debt {
        Debt { account, loan, owed: self.atoms(loan.units, Round::Up) }
    }

    /// The units of a debt that are left once this much of it is paid.
    pub fn units_after(self, debt: &Debt, paid: Atoms) -> i128 {
        self.units(debt.owed - paid, Round::Up).min(debt.loan.units)
    }

    /// Replaces a debt's loan, while `actions` bring in `cash_in`, of which leavers get their part. A call is atomic,
    /// so the order of its steps is free: the actions come last, as they make gas late.
    pub fn book(self, debt: &Debt, loan: Loan, cash_in: Atoms, actions: impl FnOnce()) -> Debt {
        let (account, old) = (debt.account, debt.loan);
        let loan = if loan.units == 0 { Loan { pledged: 0, ..loan } } else { loan };
        if loan.units == 0 && !loan.defaulted {
            LOANS.remove(&account);
        } else {
            LOANS.set(&account, &loan);
        }
        let new = self.debt_of(account, loan);
        let cash_in = if cash_in > 0 { Split::of(debt.asset()).receive(cash_in) } else { cash_in };
        let [was, is] = [old, loan].map(Loan::secured);
        let amounts =
            [cash_in, loan.units - old.units, 0, is.units - was.units, is.shares - was.shares];
        self.add(amounts, || {
            ladder::replace(account, was, is);
            actions();
        });
        new
    }

    /// Books cash that came in for new shares, or left for old ones if both are negative.
    pub fn swap(self, cash_in: Atoms, shares: i128) {
        self.add([cash_in, 0, shares, 0, 0], || ());
    }

    fn add(self, amounts: [i128; 5], actions: impl FnOnce()) {
        INDEX.set(&(self.index, self.time));
        actions();
        require(TOTALS.add(amounts), "too much of the pool is lent out");
    }

    pub fn atoms(self, units: i128, round: Round) -> Atoms {
        if units == 0 { 0 } else { mul_div(units, self.index, INDEX_ONE, round) }
    }

    pub fn units(self, atoms: Atoms, round: Round) -> i128 {
        if atoms == 0 { 0 } else { mul_div(atoms, INDEX_ONE, self.index, round) }
    }
}

/// An amount with interest at a yearly rate, compounded every millisecond. No pool's index grows faster
/// at that rate. It stops at a billion times, short of any overflow.
pub fn compounded(amount: Atoms, rate_ppm: i128, mut elapsed_ms: u64) -> Atoms {
    let times = |one, other| mul_div(one, other, INDEX_ONE, Round::Up).min(INDEX_ONE << 30);
    let mut factor = INDEX_ONE + mul_div(INDEX_ONE, rate_ppm, MILLION * YEAR_MS, Round::Up);
    let mut growth = INDEX_ONE;
    while elapsed_ms > 0 {
        if elapsed_ms & 1 == 1 {
            growth = times(growth, factor);
        }
        (factor, elapsed_ms) = (times(factor, factor), elapsed_ms >> 1);
    }
    mul_div(amount, growth, INDEX_ONE, Round::Up)
}
