//! What the manager has lost lately. The exchange keeps the running total, and holds it to what is
//! left of the budget between calls.
//!
//! Losses are kept as parts of the fund's value when they were made, so that money which comes or
//! goes changes no holder's bound. So every call that changes that value first counts them.

use super::{Fund, State, net};
use crate::math::Round;
use crate::risk::{self, Figures};
use crate::script::{Num, either};

/// The fund's whole value, in the parts that losses are counted in.
const WHOLE: u64 = 1_000_000_000_000;
const PARTS_PER_PPM: u64 = WHOLE / 1_000_000;

crate::values! {
    pub struct Budget {
        period: Num,
        /// By trades that only shrink positions. Apart, so that a manager can always get out.
        pub closing: Losses,
        /// By trades that add risk, by resting orders and by funding.
        pub opening: Losses,
        /// How much of the exchange's running total has been counted, or was paid by leavers.
        pub counted: Num,
    }

    /// Any stretch of one period lies within two numbered ones, so both count.
    pub struct Losses {
        earlier: Num,
        pub total: Num,
    }
}

impl Losses {
    /// Counts a loss that left this value. A gain is no loss, and nothing loses more than the whole.
    pub fn add(&mut self, loss: Num, value_left: Num) {
        let loss = loss.max(0);
        self.total += loss.mul_div(WHOLE, loss + value_left.max(1), Round::Up);
    }

    /// The earlier period's losses go, up to the allowance. What went beyond it is carried on, and so
    /// is worked off at one allowance a period, of which `later` have passed besides.
    fn aged(self, allowance: Num, later: Num) -> Self {
        let total = (self.total - self.earlier.min(allowance) - later).max(0);
        Self { earlier: total, total }
    }
}

impl Fund<'_> {
    /// How much of the loss budget is used, in parts per million of the fund's value.
    pub fn loss_used_ppm(&self, state: &State) -> Num {
        let (mut budget, now) = (state.budget, risk::measure_anyway());
        self.count_losses(&mut budget, now, net(now.assets()));
        (budget.opening.total + budget.closing.total).mul_div(1, PARTS_PER_PPM, Round::Up)
    }

    /// Counts what resting orders and funding have lost since the last call.
    pub(super) fn count_losses(&self, budget: &mut Budget, now: Figures, assets: Num) {
        let (Budget { opening, closing, .. }, period) = (*budget, Num::from(self.period));
        let age = || {
            let allowance = Num::from(self.allowance);
            let later = allowance * (period - budget.period - 1);
            (opening.aged(allowance, later), closing.aged(allowance, later))
        };
        (budget.opening, budget.closing) =
            either(period.above(budget.period), age, || (opening, closing));
        budget.opening.add(now.lost() - budget.counted, assets);
        (budget.period, budget.counted) = (period, now.lost());
    }

    /// Tells the exchange how much more a fund of this value may lose by resting orders and funding,
    /// and gives that.
    pub(super) fn limit_losses(&self, budget: &Budget, value: Num) -> Num {
        let left = (Num::from(self.allowance) - budget.opening.total).max(0);
        let room = value.max(0).mul_div(left, WHOLE, Round::Down);
        risk::limit_loss(budget.counted + room);
        room
    }
}

/// Each half of a budget, in parts.
pub fn allowance(loss_ppm: u32) -> u64 {
    u64::from(loss_ppm) * (PARTS_PER_PPM / 2)
}
