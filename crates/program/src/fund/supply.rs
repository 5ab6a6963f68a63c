//! Issuing and redeeming shares. Whoever comes or goes bears the rounding and the cost.

use super::{Fund, Trade, budget::Budget, holders, net};
use crate::math::Round;
use crate::risk::{self, Figures, WHOLE};
use crate::script::{self, Bool, Field, Num, Values, either, require, when};
use crate::shares::Price;
use crate::{Atoms, loans};
use core::cell::Cell;

/// A leaver's fraction of a lot may stay open if the fund is worth this many such lots.
pub const FINE_LOT_RATIO: u64 = 10_000;

const ASSETS_PER_DOUBT: Atoms = 1_000;

crate::values! {
    /// All that the fund's calls change. The program stores it, beside whatever else each deposit changes.
    pub struct State {
        /// Until this time, the manager may only shrink positions.
        pub(super) paused_until: Num,
        pub(super) budget: Budget,
        pub(super) shares: Num,
        /// Shares that were redeemed without closing anything, less those issued since.
        pub(super) unclosed: Num,
    }

    /// What a redemption did.
    pub struct Redeemed {
        /// The shares destroyed. The caller still has any others.
        pub shares: Num,
        /// The money paid.
        pub amount: Num,
        /// The lots closed.
        pub lots: Num,
        /// What closing them lost against the marks, with fees.
        pub cost: Num,
        /// Nothing was redeemed, because closing whole lots would cost more than the shares are worth.
        pub too_small: Bool,
    }
}

/// How a redemption gets rid of its part of the positions.
#[derive(Clone, Copy)]
pub enum Exit {
    /// Into the books. It aborts unless they take all of it.
    Whole {
        /// The least to be paid. If it is over half the shares' value, the orders may go as far
        /// beyond the exit band as it allows.
        min_amount: Atoms,
    },
    /// To the sender, which must grant trading. It trades at the marks, past the books, and if need be
    /// is paid first, so that its own money backs them.
    InKind {
        /// The least to be paid.
        min_amount: Atoms,
    },
    /// Into the books, for as many of the shares as they take.
    Part {
        /// Whether others wait too. If the books cannot take all, it then leaves them half.
        shared: Bool,
        /// The most that closing may cost, as a share of the value redeemed. The orders go as far beyond
        /// the exit band as that allows. From a million up, they keep to the band instead.
        cost_ppm: u32,
    },
}

impl State {
    /// All the shares, but for fees that are yet to be minted.
    pub fn shares(&self) -> Num {
        self.shares
    }
}

impl Fund<'_> {
    /// What a share is worth at the marks of this moment, net of the fees that are due. It is refused while they are in doubt.
    pub fn price(&self, state: &State) -> Price {
        let assets = self.assets();
        Price::new(assets, self.after_fees(state, assets).1)
    }

    /// What the fund is worth at the marks of this moment, net of its loans. It is refused while that is in doubt.
    pub fn assets(&self) -> Num {
        sure_assets(risk::measure())
    }

    /// The account and its assets, once the losses since the last call are counted. It is refused
    /// while in doubt.
    pub(super) fn look(&self, state: &mut State) -> (Figures, Num) {
        let now = risk::measure();
        let assets = sure_assets(now);
        self.count_losses(&mut state.budget, now, assets);
        (now, assets)
    }

    /// Takes a deposit from the sender, starts its lock-up, and makes shares that the caller must
    /// give to it.
    pub fn issue(&self, state: &mut State, deposit: Atoms) -> Num {
        // The depositor would have less than the whole delay in which to leave.
        require(
            (self.ownership().is_upgrading == 0).into(),
            "an upgrade is under way, so no deposit is taken",
        );
        // It would buy at the worst case, at the cost of the other holders.
        require(loans::debts().are_known.into(), loans::UNKNOWN);
        let ((_, assets), amount) = (self.look(state), Num::from(deposit));
        self.mint_fees(state, assets);
        // Unowned money would make one share dearer than any small deposit.
        let to_the_manager = || {
            let shares = Price::new(Num::ZERO, Num::ZERO).shares_worth(assets, Round::Down);
            holders::credit(self.manager, shares);
            shares
        };
        let is_unowned = state.shares.equals(0) & assets.above(0);
        state.shares = either(is_unowned, to_the_manager, || state.shares);
        let shares = Price::new(assets, state.shares).issue(deposit);
        if self.limits.lock_up_ms > 0 {
            self.lock(state.shares, amount, shares);
        }
        state.shares += shares;
        state.unclosed = (state.unclosed - shares).max(0);
        script::take(self.context.sender, amount);
        script::pay(self.context.program, amount);
        // The exchange's limit on losses stays as it is, which is now a smaller part of the fund.
        shares
    }

    /// Pays `to` for shares that the caller has taken from someone, and destroys them. If the
    /// manager has only just traded, `trade` saves another look at the account.
    pub fn redeem(
        &self,
        state: &mut State,
        (to, shares): (Field, Num),
        exit: Exit,
        trade: Option<Trade>,
    ) -> Redeemed {
        let (now, assets) = match trade {
            None => self.look(state),
            Some(Trade { after, .. }) => {
                when(!after.is_sure(), || _ = risk::measure());
                (after, sure_assets(after))
            }
        };
        self.mint_fees(state, assets);
        let price = Price::new(assets, state.shares);
        let amount = price.value(shares);
        let has_margin = amount.at_most(now.cash() + now.withdrawable());
        // Nothing is closed until the leavers' part reaches a lot of the largest position. The one who
        // passes that closes for them all, so small steps cannot raise the leverage either.
        let unclosed = state.unclosed + shares;
        let lots = unclosed.mul_div(
            now.largest().max(FINE_LOT_RATIO),
            state.unclosed + state.shares,
            Round::Down,
        );
        let slight =
            || (State { unclosed, ..*state }, Redeemed { shares, amount, ..Redeemed::ZERO });
        let (cash, advanced) = (&Cell::new(now.cash()), &Cell::new(Num::ZERO));
        let close = || {
            self.close(
                *state,
                &Leaving { now, price, shares, amount, has_margin, exit, cash, advanced },
            )
        };
        let (after, redeemed) = either(lots.above(0) | !has_margin, close, slight);
        if let Exit::Whole { min_amount } | Exit::InKind { min_amount } = exit {
            require(redeemed.amount.at_least(min_amount), "the shares are worth too little");
        }
        *state = State { shares: after.shares - redeemed.shares, ..after };
        let rest = match exit {
            Exit::InKind { .. } => redeemed.amount - advanced.get(),
            _ => redeemed.amount,
        };
        script::take(self.context.program, (rest - cash.get()).max(0));
        script::pay(to, rest);
        self.limit_losses(&state.budget, worst_value(now) - redeemed.cost - redeemed.amount);
        redeemed
    }
}

fn sure_assets(now: Figures) -> Num {
    require(are_debts_sure(now), loans::UNKNOWN);
    net(now.assets())
}

/// A paused lender's interest is a doubt like that of a mark. Up to a thousandth of the fund, the worst case counts.
fn are_debts_sure(now: Figures) -> Bool {
    match loans::debts().doubt {
        Some(0) => true.into(),
        Some(doubt) => net(now.assets()).at_least(doubt * ASSETS_PER_DOUBT),
        None => false.into(),
    }
}

/// Whether the fund's value is known well enough for deposits and for new risk.
pub fn is_sure(now: Figures) -> Bool {
    if loans::debts().are_known { now.is_sure() } else { false.into() }
}

/// What the fund is worth if every doubted mark is wrong against it.
pub fn worst_value(now: Figures) -> Num {
    net(now.worst() + now.cash())
}

/// A redemption before anything is closed.
pub struct Leaving<'a> {
    pub now: Figures,
    pub price: Price,
    pub shares: Num,
    /// What they are worth, and whether that could leave the account as it is.
    pub amount: Num,
    pub has_margin: Bool,
    pub exit: Exit,
    /// The fund's cash. Only plain code changes it.
    pub cash: &'a Cell<Num>,
    /// What a leaver in kind has been paid ahead. Likewise.
    pub advanced: &'a Cell<Num>,
}

/// A fraction, of [`WHOLE`].
pub fn part_of(some: Num, all: impl Into<Num>) -> Num {
    some.mul_div(WHOLE, all, Round::Down)
}
