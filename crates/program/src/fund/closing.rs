//! Closes a leaver's part of every position, and charges the leaver what that cost.
//!
//! The cost is the fall in the fund's real equity, so the value of those who stay does not fall.

use super::limits::EXIT_BAND_MAX_PPM;
use super::supply::{FINE_LOT_RATIO, Leaving, part_of, worst_value};
use super::{Exit, Fund, Redeemed, State, holders};
use crate::Atoms;
use crate::math::{MILLION, Round};
use crate::risk::{self, DEFERRED, Figures, Unwind, Unwound, WHOLE, manner};
use crate::script::{self, Bool, BytesMap, Num, Values, either, rarely, require, when};
use crate::shares::Price;

/// It has one key.
const CARRIES: BytesMap = BytesMap::new(244);

/// How long the manager may add no risk after the books were too thin for a redemption.
const PAUSE_MS: u64 = 10_000;
/// A position that cannot be closed is left alone if those who stay have this many times its value.
const SPECK_RATIO: Atoms = 500;
/// Where lots are too large for a leaver's part, this much of the fund may leave with nothing closed.
const DEFERRED_MAX: u64 = WHOLE / 20;
/// More than any fund holds.
const UNLIMITED: Atoms = 1 << 90;
/// How much of its money a leaver in kind may get ahead of its positions.
const ADVANCE_PPM: u32 = 900_000;

const CANNOT_TAKE: &str = "the sender cannot take its part of a position";

impl Fund<'_> {
    /// Closes the shares' part, or that of as many as the exit allows, and says what to pay for them.
    pub(super) fn close(&self, mut state: State, leaving: &Leaving) -> (State, Redeemed) {
        let Leaving { now, shares, exit, .. } = *leaving;
        let (arrears, mut ask) = (state.unclosed, self.ask(leaving));
        // Nothing can be taken from an account that is short of margin, even once their part is closed.
        let is_tied = rarely(tied(now).above(now.assets().max(0)));
        if is_tied {
            ask.manner += manner::FREES;
        }
        let whole = state.shares + arrears;
        (ask.part, ask.arrears) =
            (part_of(shares + arrears, whole).max(1), part_of(arrears, whole));

        let may_defer = leaving.has_margin & ask.part.at_most(DEFERRED_MAX);
        ask.manner += may_defer.select(manner::MAY_DEFER, 0);

        // The books' work is paid for even if it is undone, so nothing from here on is left to `rarely`.
        let mut done = self.unwind(&ask);
        // In kind no book does any.
        let is_advanced =
            matches!(exit, Exit::InKind { .. }) && rarely(done.part().below(ask.part));
        if is_advanced {
            self.advance(leaving);
            done = self.unwind(&ask);
        }
        let is_short = done.part().below(ask.part);
        let (mut closed, mut too_small) = (shares, Bool::ZERO);
        if let Exit::Part { cost_ppm, .. } = exit {
            let cut_short = || {
                let closed =
                    (done.part().mul_div(whole, WHOLE, Round::Up) - arrears).max(0).min(shares);
                // A caller's own narrow band must not be a free way to disturb the manager.
                let is_narrowed =
                    done.band_ppm().below(ask.band_ppm.min(self.limits.exit_band_ppm));
                when(!is_narrowed, || risk::cancel(None));
                let paused_until =
                    is_narrowed.select(state.paused_until, self.context.time + PAUSE_MS);
                (
                    closed,
                    paused_until,
                    is_narrowed & closed.equals(0) & (cost_ppm >= MILLION as u32),
                )
            };
            (closed, state.paused_until, too_small) =
                either(is_short, cut_short, || (shares, state.paused_until, Bool::ZERO));
        } else {
            when(is_short, || self.check_may_stay_open(&state, leaving));
        }
        let (mut amount, has_closed) =
            (payment(leaving, state.shares, closed, done), closed.above(0));
        let mut from_margin = amount - now.cash();
        if is_advanced {
            let rest = amount - leaving.advanced.get();
            require(rest.at_least(0), CANNOT_TAKE);
            from_margin = rest - leaving.cash.get();
        }
        if is_tied {
            let advanced = leaving.advanced.get();
            amount = advanced + self.keep_freed(amount - advanced, leaving);
        }
        state.budget.counted += done.lost();
        let deferred = done.part().equals(DEFERRED).select(arrears + shares, 0);
        state.unclosed = has_closed.select(deferred, arrears);
        when(has_closed & now.orders().above(0), || {
            self.cancel_if_overreaching(from_margin.max(0))
        });
        (
            state,
            Redeemed { shares: closed, amount, lots: done.lots(), cost: done.cost(), too_small },
        )
    }

    /// Pays a leaver in kind most of its money ahead, as far as the fund can spare it. The rest is for fees.
    fn advance(&self, &Leaving { amount, cash, advanced, .. }: &Leaving) {
        let wanted = amount.ppm(ADVANCE_PPM, Round::Down);
        let spare = || cash.get() + risk::measure_anyway().withdrawable();
        when(spare().below(wanted), || risk::cancel(None));
        let amount = wanted.min(spare());
        script::take(self.context.program, (amount - cash.get()).max(0));
        script::pay(self.context.sender, amount);
        cash.set((cash.get() - amount).max(0));
        advanced.set(amount);
    }

    /// Keeps as much of the cash that an unwinding freed as pays a leaver, and gives what it can be paid.
    /// The freed part is rounded down, and has nothing for specks.
    fn keep_freed(&self, amount: Num, leaving: &Leaving) -> Num {
        let now = risk::measure_anyway();
        let amount = amount.min(now.cash() + now.withdrawable());
        let cash = amount.max(leaving.cash.get()).min(now.cash());
        script::pay(self.context.program, now.cash() - cash);
        leaving.cash.set(cash);
        amount
    }

    /// How a leaver's part is to be closed.
    fn ask(&self, &Leaving { now, price, amount, has_margin, exit, .. }: &Leaving) -> Unwind {
        let exit_band = self.limits.exit_band_ppm;
        let (band_ppm, cost_max) = match exit {
            Exit::Part { cost_ppm: cost_ppm @ ..1_000_000, .. } => {
                (EXIT_BAND_MAX_PPM.into(), amount.ppm(cost_ppm, Round::Down))
            }
            Exit::Whole { min_amount: min_amount @ 1.. } => {
                let spare = amount - min_amount;
                let own = now.notional().mul_div(amount, price.assets().max(1), Round::Up);
                // A token minimum, such as 1, is no consent to sell at any price.
                let is_wider = spare.below(min_amount) & spare.above(own.ppm(exit_band, Round::Up));
                (is_wider.select(EXIT_BAND_MAX_PPM, exit_band), is_wider.select(spare, amount))
            }
            _ => (exit_band.into(), amount),
        };
        let stays = (price.assets() - amount).max(0);
        Unwind {
            cost_max,
            // Without margin to spare, not even a fraction of a lot can stay open.
            lot_value_max: has_margin.select(stays.mul_div(1, FINE_LOT_RATIO, Round::Down), 0),
            specks_max: stays.mul_div(1, SPECK_RATIO, Round::Down),
            band_ppm,
            manner: match exit {
                Exit::Whole { .. } => manner::ALL.into(),
                Exit::InKind { .. } => manner::IN_KIND.into(),
                Exit::Part { shared, .. } => shared.select(manner::HALF, manner::MOST),
            },
            ..self.free_unwind(Num::ZERO)
        }
    }

    /// All of a part or nothing, at the mark or better and without fees.
    fn free_unwind(&self, part: Num) -> Unwind {
        let [cost_max, lot_value_max, specks_max, arrears, band_ppm] = [Num::ZERO; 5];
        let (steps_max, manner) = (self.steps_left.get(), manner::ALL.into());
        Unwind { cost_max, lot_value_max, specks_max, part, arrears, band_ppm, steps_max, manner }
    }

    fn unwind(&self, ask: &Unwind) -> Unwound {
        let done = risk::unwind(ask, CARRIES.get(0u8, risk::CARRIES_ROOM));
        CARRIES.set(0u8, done.carries());
        self.steps_left.set(self.steps_left.get() - done.steps().known().unwrap_or(0) as u32);
        done
    }

    /// A sole holder harms nobody by keeping the positions, if the leverage stays within its cap.
    fn check_may_stay_open(
        &self,
        state: &State,
        &Leaving { now, shares, amount, exit, .. }: &Leaving,
    ) {
        let is_whole = matches!(exit, Exit::Whole { .. });
        require(is_whole.into(), CANNOT_TAKE);
        let is_alone = (holders::balance(self.context.sender) + shares).equals(state.shares);
        let may_stay = is_alone & self.is_within_cap(now.notional(), now.equity() - amount);
        require(may_stay, "the books cannot take this part of the positions");
    }

    /// The resting orders go if they would be too large for the fund once `leaving` has left its margin.
    fn cancel_if_overreaching(&self, leaving: Num) {
        let now = risk::measure_anyway();
        let fits = self.is_within_cap(now.exposure(), now.equity() - leaving);
        when(leaving.above(now.withdrawable()) | !fits, || risk::cancel(None));
    }

    /// Closes as much of every position as the fund is short of margin for. That is only at the mark or
    /// better, so anyone may ask. Gives the lots closed, and aborts if that is none.
    pub fn cut(&self, state: &mut State) -> Num {
        let now = risk::measure();
        let excess = if rarely(tied(now).above(now.assets().max(0))) { excess_ppm(now) } else { 0 };
        require((excess > 0).into(), "the fund is not short of margin");
        // Each position is closed as far as its own book allows.
        let (cost_max, specks_max) = (UNLIMITED.into(), UNLIMITED.into());
        let part = part_of(excess.into(), MILLION);
        let lots = self.unwind(&Unwind { cost_max, specks_max, ..self.free_unwind(part) }).lots();
        require(lots.above(0), "nobody would trade at the mark");
        let (now, _) = self.look(state);
        self.limit_losses(&state.budget, worst_value(now));
        lots
    }
}

/// Before any money can leave, equity must cover the initial margin, and the profit that is not yet realised.
fn tied(now: Figures) -> Num {
    now.initial_margin().max(now.equity() - now.collateral())
}

/// The part of every position to close for that, which is below the whole. It first cancels the resting
/// orders, which tie up margin too.
fn excess_ppm(mut now: Figures) -> i128 {
    if now.orders().get() > 0 {
        risk::cancel(None);
        now = risk::measure();
    }
    let (tied, assets) = (tied(now), now.assets().max(0));
    if tied.at_most(assets).get() {
        return 0;
    }
    // A hundredth more leaves room for fees and rounding.
    MILLION - assets.mul_div(MILLION / 100 * 99, tied, Round::Down).get().max(1)
}

/// A loss against the mark is the leaver's alone. A gain is shared, since not all the lots closed
/// were the leaver's. It also leaves behind what its part of specks might yet lose: a third.
fn payment(leaving: &Leaving, all_shares: Num, shares: Num, done: Unwound) -> Num {
    let price = Price::new(leaving.price.assets() - done.cost().min(0), all_shares);
    let amount = price.value(shares) - done.cost().max(0);
    require(amount.at_least(0), "closing would cost more than the shares are worth");
    (amount - done.left_open().mul_div(1, 3, Round::Up)).max(0)
}
