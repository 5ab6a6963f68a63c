//! What the manager has lost lately. The exchange keeps the running total, and holds it to what is
//! left of the budget between calls.
//!
//! Losses are kept as parts of the fund's value when they were made, so that money which comes or
//! goes changes no holder's bound. So every call that changes that value first counts them.

use super::{Fund, State};
use crate::Atoms;
use crate::math::{Round, mul_div};
use crate::risk::{self, Figures};
use borsh::{BorshDeserialize, BorshSerialize};

/// The fund's whole value, in the parts that losses are counted in.
const WHOLE: u64 = 1_000_000_000_000;
const PARTS_PER_PPM: u64 = WHOLE / 1_000_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    period: u64,
    /// By trades that add risk, by resting orders and by funding.
    pub opening: Losses,
    /// By trades that only shrink positions. Apart, so that a manager can always get out.
    pub closing: Losses,
    /// How much of the exchange's running total has been counted, or was paid by leavers.
    pub counted: Atoms,
}

/// Any stretch of one period lies within two numbered ones, so both count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Losses {
    earlier: u64,
    current: u64,
}

impl Losses {
    /// Counts a loss that left this value. A gain is no loss, and nothing loses more than the whole.
    pub fn add(&mut self, loss: Atoms, value_left: Atoms) {
        if loss > 0 {
            let parts = mul_div(loss, WHOLE.into(), loss + value_left.max(0), Round::Up);
            self.current = self.current.saturating_add(parts as u64);
        }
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

impl Fund<'_> {
    /// How much of the loss budget is used, in parts per million of the fund's value.
    pub fn loss_used_ppm(&self, state: &State) -> u64 {
        let mut budget = state.budget;
        self.count_losses(&mut budget, &risk::measure_anyway());
        budget.opening.total().saturating_add(budget.closing.total()).div_ceil(PARTS_PER_PPM)
    }

    /// Counts what resting orders and funding have lost since the last call.
    pub(super) fn count_losses(&self, budget: &mut Budget, now: &Figures) {
        if self.period > budget.period {
            budget.opening.age(self.period - budget.period, self.allowance);
            budget.closing.age(self.period - budget.period, self.allowance);
            budget.period = self.period;
        }
        budget.opening.add(now.lost - budget.counted, now.equity + now.cash);
        budget.counted = now.lost;
    }

    /// Tells the exchange how much more a fund of this value may lose by resting orders and funding,
    /// and gives that.
    pub(super) fn limit_losses(&self, budget: &Budget, value: Atoms) -> Atoms {
        let left = self.allowance.saturating_sub(budget.opening.total());
        let room = mul_div(value.max(0), left.into(), WHOLE.into(), Round::Down);
        risk::limit_loss(budget.counted + room);
        room
    }
}

/// Each half of a budget, in parts.
pub fn allowance(loss_ppm: u32) -> u64 {
    u64::from(loss_ppm) * (PARTS_PER_PPM / 2)
}
