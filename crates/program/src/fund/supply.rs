//! Issuing and redeeming shares. Whoever comes or goes bears the rounding and the cost.

use super::{Fund, budget::Budget, holders};
use crate::math::{Round, mul_div};
use crate::risk::{self, Figures, WHOLE};
use crate::shares::SharePrice;
use crate::{AccountId, Atoms, Lots, act, require};
use borsh::{BorshDeserialize, BorshSerialize};

/// A leaver's fraction of a lot may stay open if the fund is worth this many such lots.
pub const FINE_LOT_RATIO: u64 = 10_000;

/// All that the fund's calls change. The program stores it, beside whatever else each deposit changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub(super) shares: i128,
    /// Shares that were redeemed without closing anything, less those issued since.
    pub(super) unclosed: i128,
    pub(super) budget: Budget,
    /// Until this time, the manager may only shrink positions.
    pub(super) paused_until: u64,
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
    /// To the sender, which must grant trading and have the margin. It trades at the marks, past the books.
    InKind {
        /// The least to be paid.
        min_amount: Atoms,
    },
    /// Into the books, for as many of the shares as they take.
    Part {
        /// Whether others wait too. If the books cannot take all, it then leaves them half.
        shared: bool,
        /// The most that closing may cost, as a share of the value redeemed. The orders go as far beyond
        /// the exit band as that allows. From a million up, they keep to the band instead.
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
    /// What closing them lost against the marks, with fees.
    pub cost: Atoms,
    /// Nothing was redeemed, because closing whole lots might cost more than the shares are worth.
    pub too_small: bool,
}

impl State {
    /// All the shares.
    pub fn shares(&self) -> i128 {
        self.shares
    }
}

impl Fund<'_> {
    /// What a share is worth at the marks of this moment. It is refused while they are in doubt.
    pub fn price(&self, state: &State) -> SharePrice {
        price_of(&risk::measure(), state)
    }

    /// The account, once the losses since the last call are counted. It is refused while in doubt.
    pub(super) fn look(&mut self, state: &mut State) -> Figures {
        self.measured.take().filter(|it| it.sure == 1).unwrap_or_else(|| {
            let now = risk::measure();
            self.count_losses(&mut state.budget, &now);
            now
        })
    }

    /// Takes a deposit from the sender, starts its lock-up, and makes shares that the caller must
    /// give to it.
    pub fn issue(&mut self, state: &mut State, amount: Atoms) -> i128 {
        let (context, now) = (self.context, self.look(state));
        if state.shares == 0 && now.equity + now.cash > 0 {
            // Unowned money would make one share dearer than any small deposit.
            state.shares = SharePrice::of_ledger(0, 0).issue(now.equity + now.cash);
            holders::credit(self.manager, state.shares);
        }
        let shares = price_of(&now, state).issue(amount);
        if self.limits.lock_up_ms > 0 {
            self.lock(state.shares, amount, shares);
        }
        state.shares += shares;
        state.unclosed = (state.unclosed - shares).max(0);
        act::take(context.sender, amount);
        act::pay(context.program, amount);
        self.limit_losses(&state.budget, now.worst + now.cash + amount);
        shares
    }

    /// Pays `to` for shares that the caller has taken from someone, and destroys them.
    pub fn redeem(
        &mut self,
        state: &mut State,
        to: AccountId,
        shares: i128,
        exit: Exit,
    ) -> Redeemed {
        let now = self.look(state);
        let amount = price_of(&now, state).value(shares);
        // Nothing is closed until the leavers' part reaches a lot of the largest position. The one who
        // passes that closes for them all, so small steps cannot raise the leverage either.
        let part = part_of(state.unclosed + shares, state.unclosed + state.shares);
        let is_slight = part < WHOLE / now.largest.max(FINE_LOT_RATIO);
        let redeemed = if is_slight && amount <= now.cash + now.withdrawable {
            state.unclosed += shares;
            Redeemed { shares, amount, ..Redeemed::default() }
        } else {
            self.close(state, now, shares, exit)
        };
        if let Exit::Whole { min_amount } | Exit::InKind { min_amount } = exit {
            require(redeemed.amount >= min_amount, "the shares are worth too little");
        }
        state.shares -= redeemed.shares;
        act::take(self.context.program, (redeemed.amount - now.cash).max(0));
        act::pay(to, redeemed.amount);
        self.limit_losses(&state.budget, now.worst + now.cash - redeemed.cost - redeemed.amount);
        redeemed
    }
}

fn price_of(now: &Figures, state: &State) -> SharePrice {
    SharePrice::of_ledger(now.equity + now.cash, state.shares)
}

/// A fraction, of [`WHOLE`].
pub fn part_of(some: i128, all: i128) -> u64 {
    mul_div(some, WHOLE.into(), all, Round::Down) as u64
}
