//! What the manager has lost lately, and has at stake in resting orders.
//!
//! Losses are kept as parts of the fund's value when they were made, so that money which comes or
//! goes changes no holder's bound.

use super::Fund;
use crate::math::{Round, mul_div};
use crate::{Account, Atoms, storage::Cell};
use borsh::{BorshDeserialize, BorshSerialize};

const BUDGET: Cell<Budget> = Cell::new(244);

/// The fund's whole value, in the parts that losses are counted in.
const WHOLE: u64 = 1_000_000_000_000;
const PARTS_PER_PPM: u64 = WHOLE / 1_000_000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    period: u64,
    /// By trades that may add risk, and by resting orders.
    pub opening: Losses,
    /// By trades that only shrink positions. Apart, so that a manager can always get out.
    pub closing: Losses,
    /// The sums over all markets of what their quotes hold back, and of their resting orders.
    pub reserved: u64,
    pub orders: u32,
    /// How many markets have a record of quotes, as each does where the fund has anything
    /// and that could pass the limit.
    pub markets: u16,
    /// Until this time, the manager may only shrink positions.
    pub paused_until: u64,
    /// The fund's equity after the manager's last trade.
    pub equity: Atoms,
}

/// Any stretch of one period lies within two numbered ones, so both count.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Losses {
    earlier: u64,
    current: u64,
}

impl Losses {
    pub fn add(&mut self, parts: u64) {
        self.current = self.current.saturating_add(parts);
    }

    pub fn total(&self) -> u64 {
        self.earlier.saturating_add(self.current)
    }

    /// What went beyond the allowance is carried on, and worked off at one allowance a period.
    #[inline(never)]
    fn age(&mut self, periods: u64, allowance: u64) {
        let kept = self.earlier.saturating_sub(allowance).saturating_add(self.current);
        self.earlier = kept.saturating_sub(allowance.saturating_mul(periods - 1));
        self.current = 0;
    }
}

impl Budget {
    pub fn equity_at_boundary() -> Atoms {
        BUDGET.get_at_boundary().map_or(0, |budget| budget.equity)
    }

    pub fn save(&self) {
        BUDGET.set(self);
    }
}

impl Fund<'_> {
    /// How much of the loss budget is used or held back for resting orders, in parts per million of
    /// the fund's value.
    pub fn loss_used_ppm(&self) -> u64 {
        let Budget { opening, closing, reserved, .. } = self.budget();
        let used = opening.total().saturating_add(closing.total()).saturating_add(reserved);
        used.div_ceil(PARTS_PER_PPM)
    }

    pub(super) fn budget(&self) -> Budget {
        let mut budget = BUDGET.get().unwrap_or_default();
        // The venue's time can step back, which must not bring a new period.
        let period = self.context.time / self.limits.period_ms;
        if period > budget.period {
            budget.opening.age(period - budget.period, self.allowance());
            budget.closing.age(period - budget.period, self.allowance());
            budget.period = period;
        }
        budget
    }

    /// Counts what it cost to close positions that the manager should not have left open.
    pub(super) fn charge_forced(&self, before: &Account, after: &Account) {
        let mut budget = self.budget();
        budget.opening.add(parts(before.equity - after.equity, before.equity));
        budget.save();
    }

    /// Each half of the budget.
    pub(super) fn allowance(&self) -> u64 {
        u64::from(self.limits.loss_ppm) * (PARTS_PER_PPM / 2)
    }
}

/// A loss as parts of a value. A gain is no loss, and nothing loses more than the whole.
pub fn parts(loss: Atoms, value: Atoms) -> u64 {
    match loss {
        ..=0 => 0,
        _ if loss >= value => WHOLE,
        _ => mul_div(loss, WHOLE.into(), value, Round::Up) as u64,
    }
}
