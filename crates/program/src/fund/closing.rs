//! Closes a leaver's part of every position, and charges the leaver what that cost.
//!
//! Lots are rounded up, so the leverage of those who stay does not rise. The cost is the fall in the
//! fund's real equity, so their value does not fall.

use super::cutting::excess_ppm;
use super::leg::Leg;
use super::limits::EXIT_BAND_MAX_PPM;
use super::{Exit, Fund, Redeemed, Supply, holders};
use crate::math::{MILLION, Round, mul_div, ppm};
use crate::shares::SharePrice;
use crate::{Atoms, Lots, act, require};
use alloc::vec::Vec;

/// How long the manager may add no risk after the books were too thin for a redemption.
const PAUSE_MS: u64 = 10_000;
/// A mark this old is stale on a venue with default limits.
const STALE_MS: u64 = 5_000;
/// A position that cannot be closed is left alone if those who stay have this many times its value.
const DUST_RATIO: Atoms = 500;

const TOO_THIN: &str = "the books cannot take this part of the positions";

/// One redemption's view of the fund.
struct Closing {
    supply: Supply,
    price: SharePrice,
    /// The positions to close, and their value.
    legs: Vec<Leg>,
    notional: Atoms,
    /// The value of those that are left alone.
    dust: Atoms,
    /// How far through the mark its orders go.
    band_ppm: u32,
}

impl Fund<'_> {
    /// Closes the part of `shares`, or of as many as `exit` allows, and says what to pay for them.
    #[inline(never)]
    pub(super) fn close(
        &mut self,
        mut supply: Supply,
        shares: i128,
        exit: Exit,
        cash: Atoms,
    ) -> Redeemed {
        let program = self.context.program;
        let (mut account, stakes) = act::current_positions(program);
        let legs = self.legs(&stakes);
        let is_part = matches!(exit, Exit::Part { .. });
        let cancelled = excess_ppm(&account, cash) > 0;
        if cancelled {
            self.cancel_all(&stakes);
            account = act::current_account(program);
        }
        // An account that is short of margin can pay nobody until more than their part is closed.
        // That is as if shares had been redeemed without closing, so the leaver bears it too.
        let excess = excess_ppm(&account, cash);
        supply.unclosed += mul_div(supply.shares, excess, MILLION - excess, Round::Up);
        let price = SharePrice::of_ledger(account.equity + cash, supply.shares);
        let mut closing = self.closing(supply, price, legs, shares, exit);

        // A caller's own narrow band must not be a free way to disturb the manager.
        let at_any_cost = closing.band_ppm >= self.limits.exit_band_ppm;
        if excess > 0 && !closing.legs.is_empty() && !closing.bear_excess(shares) {
            require(is_part, "the fund is short of margin: have it cut first");
            return Redeemed::default();
        }
        if self.may_stay_open(&closing, shares, exit, account.equity) {
            closing.legs.clear();
        }
        let size = match exit {
            Exit::Part { shared, .. } => closing.size(shares, shared),
            _ => shares,
        };
        if is_part && size == shares && closing.may_cost_more_than(shares, self.limits.fee_ppm) {
            return Redeemed { too_small: true, ..Redeemed::default() };
        }
        if !cancelled && (size > 0 || at_any_cost) {
            self.cancel_all(&stakes);
        }
        let (closed, lots) = self.close_legs(&closing, size, exit);
        if closed < shares && at_any_cost {
            self.pause();
        }
        let amount = closing.payment(closed, act::current_account(program).equity + cash);
        Redeemed { shares: closed, amount, lots, too_small: false }
    }

    /// Sets aside the specks that cannot be closed, which would otherwise lock everyone in, and
    /// chooses the band.
    fn closing(
        &self,
        supply: Supply,
        price: SharePrice,
        mut legs: Vec<Leg>,
        shares: i128,
        exit: Exit,
    ) -> Closing {
        let (exit_band, fee) = (self.limits.exit_band_ppm, self.limits.fee_ppm);
        let (dust_max, mut dust) = (price.value(supply.shares - shares) / DUST_RATIO, 0);
        legs.retain(|leg| {
            let shut =
                leg.market.status != 0 || leg.market.mark_time + STALE_MS < self.context.time;
            let thin = || leg.depth(exit_band) < leg.lots_for(supply, shares);
            let is_dust = dust + leg.value(leg.held) <= dust_max
                && (shut || !matches!(exit, Exit::InKind { .. }) && thin());
            dust += if is_dust { leg.value(leg.held) } else { 0 };
            !is_dust
        });

        let notional: Atoms = legs.iter().map(|leg| leg.value(leg.held)).sum();
        let band_for = |cost_ppm: i128| {
            mul_div(cost_ppm, price.assets(), notional.max(1), Round::Down) - i128::from(fee)
        };
        let value = price.value(shares);
        let band = match exit {
            Exit::Part { cost_ppm, .. } => band_for(cost_ppm.into()).clamp(0, exit_band.into()),
            // A token minimum, such as 1, is no consent to sell at any price.
            Exit::Whole { min_amount } | Exit::InKind { min_amount }
                if (value / 2 + 1..value).contains(&min_amount) =>
            {
                let cost_ppm = mul_div(value - min_amount, MILLION, value, Round::Down);
                band_for(cost_ppm).clamp(exit_band.into(), EXIT_BAND_MAX_PPM.into())
            }
            _ => exit_band.into(),
        };
        Closing { supply, price, legs, notional, dust, band_ppm: band as u32 }
    }

    /// A sole holder harms nobody by keeping the positions, if the books will not take its part and
    /// the leverage stays within its cap.
    fn may_stay_open(&self, closing: &Closing, shares: i128, exit: Exit, equity: Atoms) -> bool {
        let Closing { supply, price, notional, dust, band_ppm, .. } = *closing;
        let is_thin = |leg: &Leg| leg.depth(band_ppm) < leg.lots_for(supply, shares);
        let cap = || ppm(equity - price.value(shares), self.limits.leverage_ppm, Round::Down);
        matches!(exit, Exit::Whole { .. })
            && closing.legs.iter().any(is_thin)
            && holders::balance(self.context.sender) + shares == supply.shares
            && notional + dust <= cap()
    }

    /// Gives the shares whose part was closed, and the lots. For a part, the first leg is the
    /// thinnest: if it has less by now, the others close no more than their part of what it took.
    fn close_legs(&mut self, closing: &Closing, mut shares: i128, exit: Exit) -> (i128, Lots) {
        let mut total = 0;
        for (place, leg) in closing.legs.iter().enumerate() {
            if shares == 0 {
                break;
            }
            let asked = leg.lots_for(closing.supply, shares);
            let lots = match exit {
                Exit::InKind { .. } => self.hand_over(leg, asked, closing.band_ppm),
                _ => self.sell_off(leg, asked, closing.band_ppm),
            };
            if lots < asked {
                require(place == 0 && matches!(exit, Exit::Part { .. }), TOO_THIN);
                shares = leg.shares_for(closing.supply, lots);
                require(lots == 0 || closing.is_fair_part(shares), TOO_THIN);
            }
            total += lots;
        }
        (shares, total)
    }

    /// Keeps the manager from competing for the books with those who wait to leave.
    fn pause(&self) {
        let mut budget = self.budget();
        budget.paused_until = self.context.time + PAUSE_MS;
        budget.save();
    }
}

impl Closing {
    /// How many of the shares the boundary's books would take. It puts the thinnest leg first.
    fn size(&mut self, wanted: i128, shared: bool) -> i128 {
        let Self { supply, band_ppm, .. } = *self;
        let room = |leg: &Leg| leg.shares_for(supply, leg.depth(band_ppm));
        let Some(thinnest) = (0..self.legs.len()).min_by_key(|&place| room(&self.legs[place]))
        else {
            return wanted;
        };
        self.legs.swap(0, thinnest);
        let leg = &self.legs[0];
        if room(leg) >= wanted {
            return wanted;
        }
        let part = leg.shares_for(supply, leg.depth(band_ppm) >> u8::from(shared));
        if self.is_fair_part(part) { part } else { 0 }
    }

    /// Narrows the band so that closing more than their part costs these shares no more. Says whether
    /// they are enough to bear it.
    fn bear_excess(&mut self, shares: i128) -> bool {
        let bearable = self.is_fair_part(shares);
        if bearable && shares < self.supply.shares {
            self.band_ppm /= 2;
        }
        bearable
    }

    /// Anyone can ask for a part, so it must not be so small that its holder pays mostly for others' lots.
    fn is_fair_part(&self, shares: i128) -> bool {
        let exact = mul_div(self.notional, shares, self.supply.shares, Round::Up);
        shares > 0 && self.value_closed(shares) <= 2 * exact
    }

    fn may_cost_more_than(&self, shares: i128, fee_ppm: u32) -> bool {
        let worst = ppm(self.value_closed(shares), self.band_ppm + 2 * fee_ppm, Round::Up);
        worst + self.for_dust(shares) > self.price.value(shares)
    }

    fn value_closed(&self, shares: i128) -> Atoms {
        self.legs.iter().map(|leg| leg.value(leg.lots_for(self.supply, shares))).sum()
    }

    /// A leaver leaves behind its part of what the dust might yet lose: a third of its value.
    fn for_dust(&self, shares: i128) -> Atoms {
        mul_div(self.dust, shares, 3 * self.supply.shares, Round::Up)
    }

    /// A loss against the mark is the leaver's alone. A gain is shared, since rounding up closes
    /// lots that were not all the leaver's.
    fn payment(&self, shares: i128, assets_now: Atoms) -> Atoms {
        let assets = self.price.assets();
        let value = SharePrice::of_ledger(assets.max(assets_now), self.supply.shares).value(shares);
        let amount = value - (assets - assets_now).max(0) - self.for_dust(shares);
        require(amount >= 0, "closing would cost more than the shares are worth");
        amount
    }
}
