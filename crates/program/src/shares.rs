//! Prices shares in a pool of money, safely.
//!
//! Rounding always favours those who stay in. The pool also counts a million virtual shares and
//! one virtual atom, so that a gift to an empty pool cannot make the next deposit round to nothing.

use crate::math::{MILLION, Round, mul_div};
use crate::{Atoms, Context, act, read, require};

const VIRTUAL_SHARES: i128 = 1_000_000;

/// What a pool is worth, and how many shares own it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharePrice {
    assets: Atoms,
    cash: Atoms,
    shares: i128,
}

impl SharePrice {
    /// The price of shares in all that this program owns: its real equity now, and its cash.
    ///
    /// This is an action. Ask before taking a deposit, and after any trading.
    pub fn current(context: &Context, shares: i128) -> Self {
        let equity = act::current_account(context.program).equity;
        let cash = read::cash();
        Self { assets: equity + cash, cash, shares }
    }

    /// The price for a program that counts its assets in its own storage.
    pub fn of_ledger(assets: Atoms, shares: i128) -> Self {
        Self { assets, cash: 0, shares }
    }

    /// What the pool is worth.
    pub fn assets(self) -> Atoms {
        self.assets
    }

    /// The part of that which [`SharePrice::current`] found as cash.
    pub fn cash(self) -> Atoms {
        self.cash
    }

    /// The shares that a deposit buys. Aborts if the pool is insolvent, or if rounding would cost
    /// the depositor more than an atom and one part in a million.
    pub fn issue(self, deposit: Atoms) -> i128 {
        require(deposit > 0, "a deposit must be positive");
        require(self.assets > 0 || (self.assets, self.shares) == (0, 0), "the pool is insolvent");
        let shares = self.shares_worth(deposit, Round::Down);
        // Rounding loses less than one share, which matters only if the deposit buys few.
        let fair = shares >= MILLION || {
            let after = Self::of_ledger(self.assets + deposit, self.shares + shares);
            shares > 0 && after.value(shares) >= deposit - 1 - deposit / MILLION
        };
        require(fair, "the deposit is too small for the price of a share");
        shares
    }

    /// What these shares pay out.
    pub fn value(self, shares: i128) -> Atoms {
        mul_div(shares, self.assets.max(0) + 1, self.shares + VIRTUAL_SHARES, Round::Down)
    }

    /// How many shares are worth this amount.
    pub fn shares_worth(self, amount: Atoms, round: Round) -> i128 {
        mul_div(amount, self.shares + VIRTUAL_SHARES, self.assets.max(0) + 1, round)
    }
}
