//! Prices shares in a pool of money, safely.
//!
//! Rounding always favours those who stay in. The pool also counts a million virtual shares and
//! one virtual atom, so that a gift to an empty pool cannot make the next deposit round to nothing.

use crate::math::{MILLION, Round};
use crate::script::{Num, require, when};
use crate::{Atoms, Context, act, loans, read};

const VIRTUAL_SHARES: i128 = 1_000_000;

/// What a pool is worth, and how many shares own it, within a [script](crate::script).
#[derive(Clone, Copy)]
pub struct Price {
    assets: Num,
    shares: Num,
    /// The same, with the virtual ones.
    all_assets: Num,
    all_shares: Num,
}

impl Price {
    /// The price of so many shares in these assets.
    pub fn new(assets: Num, shares: Num) -> Self {
        Self { assets, shares, all_assets: assets.max(0) + 1, all_shares: shares + VIRTUAL_SHARES }
    }

    /// What the pool is worth.
    pub fn assets(self) -> Num {
        self.assets
    }

    /// Its assets and its shares, with the virtual ones.
    pub(crate) fn totals(self) -> (Num, Num) {
        (self.all_assets, self.all_shares)
    }

    /// The shares that a deposit buys. Aborts if the pool is insolvent, or if rounding would cost
    /// the depositor more than an atom and one part in a million.
    pub fn issue(self, deposit: Atoms) -> Num {
        require((deposit > 0).into(), "a deposit must be positive");
        let is_empty = self.assets.equals(0) & self.shares.equals(0);
        require(self.assets.above(0) | is_empty, "the pool is insolvent");
        let shares = self.shares_worth(deposit, Round::Down);
        // Rounding loses less than one share, which matters only if the deposit buys few.
        when(shares.below(MILLION), || {
            let after = Self::new(self.assets + deposit, self.shares + shares);
            let fair =
                shares.above(0) & after.value(shares).at_least(deposit - 1 - deposit / MILLION);
            require(fair, "the deposit is too small for the price of a share");
        });
        shares
    }

    /// What these shares pay out.
    pub fn value(self, shares: impl Into<Num>) -> Num {
        shares.into().mul_div(self.all_assets, self.all_shares, Round::Down)
    }

    /// How many shares are worth this amount.
    pub fn shares_worth(self, amount: impl Into<Num>, round: Round) -> Num {
        amount.into().mul_div(self.all_shares, self.all_assets, round)
    }
}

/// A [`Price`] in plain numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharePrice {
    assets: Atoms,
    cash: Atoms,
    shares: i128,
}

impl SharePrice {
    /// The price of shares in all that this program owns: its real equity now and its cash, less its [loans].
    ///
    /// This is an action. Ask before taking a deposit, and after any trading.
    pub fn current(context: &Context, shares: i128) -> Self {
        let debts = loans::ask();
        crate::require(debts.are_known, loans::UNKNOWN);
        let equity = act::current_account(context.program).equity;
        let cash = read::cash();
        Self { assets: equity + cash - debts.total, cash, shares }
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

    /// See [`Price::issue`].
    pub fn issue(self, deposit: Atoms) -> i128 {
        self.price().issue(deposit).get()
    }

    /// What these shares pay out.
    pub fn value(self, shares: i128) -> Atoms {
        self.price().value(shares).get()
    }

    /// How many shares are worth this amount.
    pub fn shares_worth(self, amount: Atoms, round: Round) -> i128 {
        self.price().shares_worth(amount, round).get()
    }

    fn price(self) -> Price {
        Price::new(self.assets.into(), self.shares.into())
    }
}
