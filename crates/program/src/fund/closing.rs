//! Closes a leaver's part of every position, and charges the leaver what that cost.
//!
//! The cost is the fall in the fund's real equity, so the value of those who stay does not fall.

use super::limits::EXIT_BAND_MAX_PPM;
use super::supply::{FINE_LOT_RATIO, part_of};
use super::{Exit, Fund, Redeemed, State, holders};
use crate::math::{MILLION, Round, mul_div, ppm};
use crate::risk::{self, Carries, Figures, Unwind, Unwound, WHOLE, manner};
use crate::shares::SharePrice;
use crate::storage::Cell;
use crate::{Atoms, Lots, order, require};

const CARRIES: Cell<Carries> = Cell::new(244);

/// How long the manager may add no risk after the books were too thin for a redemption.
const PAUSE_MS: u64 = 10_000;
/// A position that cannot be closed is left alone if those who stay have this many times its value.
const SPECK_RATIO: Atoms = 500;
/// More than any fund holds.
const UNLIMITED: Atoms = 1 << 90;

impl Fund<'_> {
    /// Closes the part of `shares`, or of as many as `exit` allows, and says what to pay for them.
    #[inline(never)]
    pub(super) fn close(
        &mut self,
        state: &mut State,
        now: Figures,
        shares: i128,
        exit: Exit,
    ) -> Redeemed {
        let now = without_orders_if_short(now);
        let price = SharePrice::of_ledger(now.equity + now.cash, state.shares);
        // An account that is short of margin can pay nobody until more than their part is closed.
        // That is as if shares had been redeemed without closing, so the leaver bears it too.
        let excess = excess_ppm(&now);
        let arrears = state.unclosed + mul_div(state.shares, excess, MILLION - excess, Round::Up);
        let whole = state.shares + arrears;
        let mut ask = self.ask(&now, price, shares, exit);
        ask.part = part_of(shares + arrears, whole).max(1);
        ask.arrears = part_of(arrears, whole);
        if excess > 0 && now.notional > 0 {
            if ask.part > 2 * part_of(shares, state.shares) {
                require(
                    matches!(exit, Exit::Part { .. }),
                    "the fund is short of margin: have it cut first",
                );
                return Redeemed::default();
            }
            // So that closing more than their part costs these shares no more.
            ask.band_ppm >>= u8::from(shares < state.shares);
        }

        let done = self.unwind(&ask);
        state.budget.counted += done.lost;
        let closed = if done.part == ask.part {
            shares
        } else if let Exit::Part { cost_ppm, .. } = exit {
            let is_narrowed = done.band_ppm < ask.band_ppm.min(self.limits.exit_band_ppm).into();
            if done.part == 0 && is_narrowed {
                return Redeemed { too_small: cost_ppm >= MILLION as u32, ..Redeemed::default() };
            }
            // A caller's own narrow band must not be a free way to disturb the manager.
            if !is_narrowed {
                self.pause(state, &now);
            }
            (mul_div(done.part.into(), whole, WHOLE.into(), Round::Up) - arrears).clamp(0, shares)
        } else {
            self.check_may_stay_open(state, &now, (shares, price.value(shares)), exit);
            shares
        };
        let amount = payment(price, state.shares, closed, &done);
        if closed > 0 {
            state.unclosed = 0;
            self.cancel_if_overreaching(&now, (amount - now.cash).max(0));
        }
        Redeemed { shares: closed, amount, lots: done.lots, cost: done.cost, too_small: false }
    }

    /// How a leaver's part is to be closed.
    fn ask(&self, now: &Figures, price: SharePrice, shares: i128, exit: Exit) -> Unwind {
        let (value, exit_band) = (price.value(shares), self.limits.exit_band_ppm);
        let (band_ppm, cost_max) = match exit {
            Exit::Part { cost_ppm: cost_ppm @ ..1_000_000, .. } => {
                (EXIT_BAND_MAX_PPM, ppm(value, cost_ppm, Round::Down))
            }
            // A token minimum, such as 1, is no consent to sell at any price.
            Exit::Whole { min_amount } if (value / 2 + 1..value).contains(&min_amount) => {
                let own = mul_div(now.notional, value, price.assets(), Round::Up);
                let is_wider = value - min_amount > ppm(own, exit_band, Round::Up);
                if is_wider { (EXIT_BAND_MAX_PPM, value - min_amount) } else { (exit_band, value) }
            }
            _ => (exit_band, value),
        };
        let stays = (price.assets() - value).max(0);
        // Without margin to spare, not even a fraction of a lot can stay open.
        let has_margin = value <= now.cash + now.withdrawable;
        Unwind {
            cost_max,
            lot_value_max: if has_margin { stays / Atoms::from(FINE_LOT_RATIO) } else { 0 },
            specks_max: stays / SPECK_RATIO,
            band_ppm,
            steps_max: self.steps_left,
            manner: match exit {
                Exit::Whole { .. } => manner::ALL,
                Exit::InKind { .. } => manner::IN_KIND,
                Exit::Part { shared: false, .. } => manner::MOST,
                Exit::Part { shared: true, .. } => manner::HALF,
            },
            ..Unwind::default()
        }
    }

    fn unwind(&mut self, ask: &Unwind) -> Unwound {
        let before = CARRIES.get().unwrap_or_default();
        let (done, carries) = risk::unwind(ask, &before);
        if carries != before {
            CARRIES.set(&carries);
        }
        self.steps_left -= done.steps as u32;
        done
    }

    /// A sole holder harms nobody by keeping the positions, if the leverage stays within its cap.
    fn check_may_stay_open(
        &self,
        state: &State,
        now: &Figures,
        (shares, value): (i128, Atoms),
        exit: Exit,
    ) {
        let is_whole = matches!(exit, Exit::Whole { .. });
        require(is_whole, "the sender cannot take its part of a position");
        let is_alone = holders::balance(self.context.sender) + shares == state.shares;
        let may_stay = is_alone && self.is_within_cap(now.notional, now.equity - value);
        require(may_stay, "the books cannot take this part of the positions");
    }

    /// Keeps the manager from competing for the books with those who wait to leave.
    fn pause(&self, state: &mut State, now: &Figures) {
        state.paused_until = self.context.time + PAUSE_MS;
        if now.orders > 0 {
            risk::trade(&[order::cancel_all()]);
        }
    }

    /// The resting orders go if they would be too large for the fund once `leaving` has left its margin.
    fn cancel_if_overreaching(&self, before: &Figures, leaving: Atoms) {
        if before.orders > 0 {
            let now = risk::measure_anyway();
            if leaving > now.withdrawable || !self.is_within_cap(now.exposure, now.equity - leaving)
            {
                risk::trade(&[order::cancel_all()]);
            }
        }
    }

    /// Closes as much of every position as the fund is short of margin for, since it can then pay no
    /// small leaver. That is only at the mark or better, so anyone may ask. Gives the lots closed, and
    /// aborts if that is none.
    #[inline(never)]
    pub fn cut(&mut self, state: &mut State) -> Lots {
        let excess = excess_ppm(&without_orders_if_short(risk::measure()));
        require(excess > 0, "the fund is not short of margin");
        // Each position is closed as far as its own book allows.
        let (cost_max, specks_max, steps_max) = (UNLIMITED, UNLIMITED, self.steps_left);
        let part = part_of(excess, MILLION);
        let done =
            self.unwind(&Unwind { cost_max, specks_max, part, steps_max, ..Unwind::default() });
        require(done.lots > 0, "nobody would trade at the mark");
        self.measured = None;
        let now = self.look(state);
        self.limit_losses(&state.budget, now.worst + now.cash);
        done.lots
    }
}

/// Resting orders tie up margin too, and cancelling them costs nothing.
fn without_orders_if_short(now: Figures) -> Figures {
    if now.orders == 0 || excess_ppm(&now) == 0 {
        return now;
    }
    risk::trade(&[order::cancel_all()]);
    risk::measure()
}

/// The part of every position to close before any money can leave, which is below the whole. Equity
/// must cover the initial margin, and the profit that is not yet realised.
fn excess_ppm(now: &Figures) -> i128 {
    let tied = now.initial_margin.max(now.equity - now.collateral);
    let assets = (now.equity + now.cash).max(0);
    if tied <= assets {
        return 0;
    }
    // A hundredth more leaves room for fees and rounding.
    MILLION - mul_div(assets, MILLION / 100 * 99, tied, Round::Down).max(1)
}

/// A loss against the mark is the leaver's alone. A gain is shared, since not all the lots closed
/// were the leaver's. It also leaves behind what its part of specks might yet lose: a third.
fn payment(before: SharePrice, all_shares: i128, shares: i128, done: &Unwound) -> Atoms {
    let price = SharePrice::of_ledger(before.assets() - done.cost.min(0), all_shares);
    let amount = price.value(shares) - done.cost.max(0);
    require(amount >= 0, "closing would cost more than the shares are worth");
    (amount - (done.left_open + 2) / 3).max(0)
}
