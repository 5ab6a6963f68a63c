//! When anyone may cut the fund's positions. That is only ever at the mark or better, so whoever
//! takes the other side gains nothing.
//!
//! - **Short of margin,** the fund can pay no small leaver.
//! - **Funding** would let a manager pay an accomplice who keeps a book away from the mark. A program
//!   cannot see it being paid, but it can see the last rate.

use super::Fund;
use crate::math::{MILLION, Round, mul_div, ppm};
use crate::{Account, Atoms, Lots, Position, act, read, require};

/// The venue's default.
const FUNDING_INTERVAL_MS: i128 = 3_600_000;

impl Fund<'_> {
    /// Closes the positions that pay funding, if that would pass the loss budget, and as much of all
    /// as the fund is short of margin for. Gives the lots closed. Aborts if that is none.
    #[inline(never)]
    pub fn cut(&mut self) -> Lots {
        let (_, stakes) = act::current_positions(self.context.program);
        let legs = self.legs(&stakes);
        self.cancel_all(&stakes);
        let before = act::current_account(self.context.program);
        let excess = excess_ppm(&before, read::cash());
        let dear = self.is_funding_dear(&stakes, before.equity);
        require(dear || excess > 0, "funding is within the budget, and margin is not short");
        let mut closed = 0;
        for (leg, stake) in legs.iter().zip(stakes.iter().filter(|stake| stake.lots != 0)) {
            let part = if dear && funding(stake) > 0 { MILLION } else { excess };
            let lots = mul_div(leg.held.into(), part, MILLION, Round::Up) as Lots;
            closed += if lots > 0 { self.sell_off(leg, lots, 0) } else { 0 };
        }
        require(closed > 0, "nobody would trade at the mark");
        self.charge_forced(&before, &act::current_account(self.context.program));
        closed
    }

    pub(super) fn is_funding_dear(&self, stakes: &[Position], equity: Atoms) -> bool {
        let (each, period) = (stakes.iter().map(funding).sum(), self.limits.period_ms.into());
        mul_div(each, period, FUNDING_INTERVAL_MS, Round::Down)
            > ppm(equity, self.limits.loss_ppm, Round::Down)
    }
}

/// The part of every position to close before any money can leave, which is below the whole. Equity
/// must cover the initial margin, and the profit that is not yet realised.
pub fn excess_ppm(account: &Account, cash: Atoms) -> i128 {
    let tied = account.initial_margin.max(account.equity - account.collateral);
    let assets = (account.equity + cash).max(0);
    if tied <= assets {
        return 0;
    }
    // A hundredth more leaves room for fees and rounding.
    MILLION - mul_div(assets, MILLION / 100 * 99, tied, Round::Down).max(1)
}

/// What a position pays in one interval at its market's last rate.
fn funding(stake: &Position) -> Atoms {
    let market = read::market(stake.market);
    let value = Atoms::from(stake.lots) * market.lot_value();
    mul_div(value, market.funding_rate.into(), MILLION, Round::Down)
}
