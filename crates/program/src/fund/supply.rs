//! Issuing and redeeming shares. Whoever comes or goes bears the rounding and the cost.

use super::{Fund, holders};
use crate::math::Round;
use crate::shares::SharePrice;
use crate::{Account, AccountId, Atoms, Lots, act, read, require};
use borsh::{BorshDeserialize, BorshSerialize};

/// Redemptions close nothing until together they pass the shares shifted by this: about a millionth.
/// The one that passes it closes for them all, so small steps cannot raise the leverage either.
const UNCLOSED_SHIFT: u32 = 20;

/// How many shares there are. The program stores it, beside whatever else each deposit changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    pub(super) shares: i128,
    /// Shares that were redeemed without closing anything, less those issued since.
    pub(super) unclosed: i128,
}

/// How a redemption gets rid of its part of the positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Into the books. It aborts unless they take all of it.
    Whole {
        /// The least to be paid. If it is over half the shares' value, the orders may go as far
        /// beyond the exit band as it allows.
        min_amount: Atoms,
    },
    /// To the sender, which must grant trading and have the margin. It needs nothing in the books.
    InKind {
        /// As for `Whole`.
        min_amount: Atoms,
    },
    /// Into the books, for as many of the shares as they take.
    Part {
        /// Whether others wait too. If the books cannot take all, it then leaves them half.
        shared: bool,
        /// The most that closing should cost, as a share of the value redeemed.
        cost_ppm: u32,
    },
}

/// What a redemption did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Redeemed {
    /// The shares destroyed. The caller still has any others.
    pub shares: i128,
    /// The money paid.
    pub amount: Atoms,
    /// The lots closed.
    pub lots: Lots,
    /// Nothing was redeemed, because closing whole lots might cost more than the shares are worth.
    pub too_small: bool,
}

impl Supply {
    /// All the shares.
    pub fn shares(self) -> i128 {
        self.shares
    }
}

impl Fund<'_> {
    /// What a share is worth at the marks of this moment. It is refused while they are in doubt.
    pub fn price(&self, supply: Supply) -> SharePrice {
        SharePrice::current(self.context, supply.shares)
    }

    /// The shares that are worth an amount, rounded up.
    pub fn shares_worth(&self, supply: Supply, amount: Atoms) -> i128 {
        self.price(supply).shares_worth(amount, Round::Up)
    }

    /// Takes a deposit from the sender, starts its lock-up, and makes shares that the caller must
    /// give to it.
    pub fn issue(&self, supply: &mut Supply, amount: Atoms) -> i128 {
        let context = self.context;
        let mut price = self.price(*supply);
        if supply.shares == 0 && price.assets() > 0 {
            // Unowned money would make one share dearer than any small deposit.
            supply.shares = SharePrice::of_ledger(0, 0).issue(price.assets());
            holders::credit(self.manager, supply.shares);
            price = SharePrice::of_ledger(price.assets(), supply.shares);
        }
        let shares = price.issue(amount);
        if self.limits.lock_up_ms > 0 {
            self.lock(*supply, amount, shares);
        }
        supply.shares += shares;
        supply.unclosed = (supply.unclosed - shares).max(0);
        act::take(context.sender, amount);
        act::pay(context.program, amount);
        shares
    }

    /// Pays `to` for shares that the caller has taken from someone, and destroys them. `account` is
    /// the fund's, if the caller has just asked for it.
    pub fn redeem(
        &mut self,
        supply: &mut Supply,
        (to, shares): (AccountId, i128),
        exit: Exit,
        account: Option<Account>,
    ) -> Redeemed {
        let program = self.context.program;
        let account = account.unwrap_or_else(|| act::current_account(program));
        let cash = read::cash();
        let amount = SharePrice::of_ledger(account.equity + cash, supply.shares).value(shares);
        let unclosed = supply.unclosed + shares;
        let slight = unclosed <= supply.shares >> UNCLOSED_SHIFT;

        let redeemed = if slight && amount <= cash + account.withdrawable {
            supply.unclosed = unclosed;
            Redeemed { shares, amount, ..Redeemed::default() }
        } else {
            let redeemed = self.close(*supply, shares, exit, cash);
            if redeemed.shares > 0 {
                supply.unclosed = 0;
            }
            redeemed
        };
        if let Exit::Whole { min_amount } | Exit::InKind { min_amount } = exit {
            require(redeemed.amount >= min_amount, "the shares are worth too little");
        }
        supply.shares -= redeemed.shares;
        act::take(program, (redeemed.amount - cash).max(0));
        act::pay(to, redeemed.amount);
        redeemed
    }
}
