//! Funding, through which a manager could pay an accomplice who keeps a book away from the mark.
//!
//! A program cannot see funding being paid, but it can see the last rate. While that rate would cost
//! more than the loss budget in a period, the manager may add no risk, and anyone may close the
//! positions that pay it.

use super::Fund;
use crate::math::{Round, mul_div, ppm};
use crate::{Atoms, Lots, Position, act, read, require};

/// The venue's default.
const FUNDING_INTERVAL_MS: i128 = 3_600_000;

impl Fund<'_> {
    /// Closes the positions that pay funding, at the mark or better, which is where a book must be
    /// to make them pay. Gives the lots closed. Aborts unless funding is too dear.
    #[inline(never)]
    pub fn cut(&mut self) -> Lots {
        let (before, stakes) = act::current_positions(self.context.program);
        require(self.is_funding_dear(&stakes, before.equity), "funding is within the budget");
        let paying: alloc::vec::Vec<_> =
            stakes.iter().copied().filter(|it| funding(it) > 0).collect();
        let legs = self.legs(&paying);
        self.cancel_all(&stakes);
        let lots = legs.iter().map(|leg| self.sell_off(leg, leg.held, 0)).sum();
        require(lots > 0, "nobody would trade at the mark");
        self.charge_forced(&before, &act::current_account(self.context.program));
        lots
    }

    pub(super) fn is_funding_dear(&self, stakes: &[Position], equity: Atoms) -> bool {
        let (each, period) = (stakes.iter().map(funding).sum(), self.limits.period_ms.into());
        mul_div(each, period, FUNDING_INTERVAL_MS, Round::Down)
            > ppm(equity, self.limits.loss_ppm, Round::Down)
    }
}

/// What a position pays in one interval at its market's last rate.
fn funding(stake: &Position) -> Atoms {
    let market = read::market(stake.market);
    let value = Atoms::from(stake.lots) * market.lot_value();
    mul_div(value, market.funding_rate.into(), 1_000_000, Round::Down)
}
