//! Credit lines that were written off, and who owns what is still repaid on them.
//!
//! A borrower can look dead at will, by moving its margin away. If a later repayment went to the
//! pool, it could buy shares cheaply in between. So it goes to those who bore the loss.

use crate::pool::Debt;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::CREDIT_LINES_MAX;
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::Cell;
use kestrel_program::{AccountId, Atoms, require};

/// Oldest first. A line defaults only once, and later loses what its collateral stood for, which bounds the list.
const DEFAULTS: Cell<Vec<Unpaid>> = Cell::new(b'w');

#[derive(BorshSerialize, BorshDeserialize)]
struct Unpaid {
    borrower: AccountId,
    amount: Atoms,
    /// This is in the program's cash until it is claimed, but is no part of the pool.
    recovered: Atoms,
    /// The pool's shares when it was written off.
    shares: i128,
}

/// One supplier's part in the defaults.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// Its shares at each of them.
    shares: Vec<i128>,
    paid: Atoms,
}

impl Claims {
    /// Gives what is due, and counts it as paid. Call it before the supplier's shares change: it
    /// has held `shares` at every default since it last did.
    pub fn settle(&mut self, shares: i128) -> Atoms {
        let defaults = DEFAULTS.get().unwrap_or_default();
        self.shares.resize(defaults.len(), shares);
        let repaid = defaults.iter().zip(&self.shares).filter(|(it, _)| it.recovered > 0);
        let earned: Atoms =
            repaid.map(|(it, &held)| mul_div(it.recovered, held, it.shares, Round::Down)).sum();
        earned - core::mem::replace(&mut self.paid, earned)
    }
}

pub fn record(borrower: AccountId, amount: Atoms, shares: i128) {
    DEFAULTS.update(|defaults| {
        // Only a pool that lends to everyone can get this far.
        require(
            defaults.len() < 2 * CREDIT_LINES_MAX,
            "too many credit lines are written off already",
        );
        defaults.push(Unpaid { borrower, amount, recovered: 0, shares: shares.max(1) });
    });
}

/// Takes a repayment of up to what is [`unpaid`], for the oldest write-off first.
pub fn recover(borrower: AccountId, mut amount: Atoms) {
    if amount > 0 {
        DEFAULTS.update(|defaults| {
            for unpaid in defaults.iter_mut().filter(|it| it.borrower == borrower) {
                let part = amount.min(unpaid.amount - unpaid.recovered);
                (unpaid.recovered, amount) = (unpaid.recovered + part, amount - part);
            }
        });
    }
}

/// What a borrower still owes of what was written off.
pub fn unpaid(debt: &Debt) -> Atoms {
    if !debt.loan.defaulted {
        return 0;
    }
    let defaults = DEFAULTS.get().unwrap_or_default();
    let own = defaults.iter().filter(|it| it.borrower == debt.account);
    own.map(|it| it.amount - it.recovered).sum()
}

/// A borrower's debt, on the books and written off.
pub fn all_owed(debt: &Debt) -> Atoms {
    debt.owed + unpaid(debt)
}
