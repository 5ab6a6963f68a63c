//! The pool's books: its totals, suppliers' shares, debts and interest.
//!
//! A debt is stored in *units*, each worth `index / INDEX_ONE` atoms, so interest accrues to every
//! loan by changing one number. Rounding favours the pool.

use kestrel_example_messages::lender::{Outcome, Terms};
use kestrel_program::math::{MILLION, Round, mul_div};
use kestrel_program::storage::{Cell, Counters, Map};
use kestrel_program::{AccountId, Atoms, Context, act, require, shares::SharePrice};

/// The cash that is not lent out, the units of all debts, and the shares.
const TOTALS: Counters<3> = Counters::new(b'p');
/// The index, and when it was that.
const INDEX: Cell<(i128, u64)> = Cell::new(b'i');
const SHARES: Map<AccountId, i128> = Map::new(b's');
const DEBT_UNITS: Map<AccountId, i128> = Map::new(b'd');

/// Fine enough that a second at 0.01% a year still counts.
const INDEX_ONE: i128 = 1 << 60;
const YEAR_MS: i128 = 365 * 24 * 3_600_000;

/// The pool during one slow block.
#[derive(Clone, Copy)]
pub struct Pool {
    index: i128,
    time: u64,
}

/// One account's debt.
#[derive(Clone, Copy)]
pub struct Debt {
    account: AccountId,
    units: i128,
    pub owed: Atoms,
}

impl Pool {
    pub fn open(context: &Context) {
        INDEX.set(&(INDEX_ONE, context.time));
    }

    /// Adds the interest since the last slow block that changed the pool.
    pub fn accrue(context: &Context, terms: &Terms) -> Self {
        let Some((index, time)) = INDEX.get_at_boundary() else {
            return Self { index: INDEX_ONE, time: context.time };
        };
        let [idle, debt_units, _] = TOTALS.get_at_boundary();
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

    pub fn debt(self, account: AccountId) -> Debt {
        let units = DEBT_UNITS.get(&account).unwrap_or(0);
        Debt { account, units, owed: self.atoms(units, Round::Up) }
    }

    pub fn balance(self, account: AccountId) -> Outcome {
        let shares = SHARES.get(&account).unwrap_or(0);
        let amount = self.price().value(shares);
        Outcome { shares, amount, debt: self.debt(account).owed }
    }

    pub fn supply(self, supplier: AccountId, amount: Atoms) -> Outcome {
        let shares = self.price().issue(amount);
        self.add([amount, 0, shares]);
        SHARES.update(&supplier, |held| *held += shares);
        act::take(supplier, amount);
        Outcome { shares, amount, debt: 0 }
    }

    pub fn withdraw(self, supplier: AccountId, shares: i128) -> Outcome {
        SHARES.update(&supplier, |held| {
            require((1..=*held).contains(&shares), "not enough shares");
            *held -= shares;
        });
        let amount = self.price().value(shares);
        self.add([-amount, 0, -shares]);
        act::pay(supplier, amount);
        Outcome { shares, amount, debt: 0 }
    }

    /// Books a loan, which `pay` checks and pays out.
    pub fn lend(self, debt: Debt, amount: Atoms, pay: impl FnOnce()) -> Outcome {
        let units = debt.units + self.units(amount, Round::Up);
        Outcome { shares: 0, amount, debt: self.book(debt, units, -amount, pay) }
    }

    /// Books a loss, and an amount that `collect` brings into the pool's cash, against a debt.
    pub fn recover(
        self,
        debt: Debt,
        amount: Atoms,
        loss: Atoms,
        collect: impl FnOnce(),
    ) -> Outcome {
        let units = self.units(debt.owed - amount - loss, Round::Up).min(debt.units);
        Outcome { shares: 0, amount, debt: self.book(debt, units, amount, collect) }
    }

    /// Changes a debt, and gives what is then owed. A call is atomic, so the order of its steps is
    /// free: the actions come last, as they make gas late.
    fn book(self, debt: Debt, units: i128, cash_in: Atoms, actions: impl FnOnce()) -> Atoms {
        let owed = self.atoms(units, Round::Up);
        match units {
            0 => DEBT_UNITS.remove(&debt.account),
            _ => DEBT_UNITS.set(&debt.account, &units),
        }
        actions();
        self.add([cash_in, units - debt.units, 0]);
        owed
    }

    fn add(self, amounts: [i128; 3]) {
        INDEX.set(&(self.index, self.time));
        require(TOTALS.add(amounts), "too much of the pool is lent out");
    }

    fn price(self) -> SharePrice {
        let [idle, debt_units, shares] = TOTALS.get();
        SharePrice::of_ledger(idle + self.atoms(debt_units, Round::Down), shares)
    }

    fn atoms(self, units: i128, round: Round) -> Atoms {
        if units == 0 { 0 } else { mul_div(units, self.index, INDEX_ONE, round) }
    }

    fn units(self, atoms: Atoms, round: Round) -> i128 {
        if atoms == 0 { 0 } else { mul_div(atoms, INDEX_ONE, self.index, round) }
    }
}
