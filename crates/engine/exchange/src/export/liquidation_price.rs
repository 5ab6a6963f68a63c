//! The liquidation price of a position that a query has described.

use crate::math::{self, MILLION};
use crate::state::Market;
use kestrel_types::*;

/// What a position is worth at the mark where its pool meets its maintenance margin, if no other mark moves.
/// None if the market can have no such mark.
pub fn value_at_liquidation(
    spec: &MarketSpec,
    account: &AccountInfo,
    position: &PositionInfo,
) -> Option<Atoms> {
    let (lots, rate) = (position.lots.0, spec.terms.maintenance);
    let value = Atoms((position.cost + position.unrealised).0.abs());
    let others = account.maintenance_margin - math::share(value, rate);
    let equity = position.isolated_equity().unwrap_or(account.equity - others);
    // There a long has a value v for which equity + v − value = v × rate. A short gains what a long loses.
    let bankrupt = if lots > 0 { value - equity } else { value + equity };
    let kept = MILLION - lots.signum() * i64::from(rate.0);
    let found = Atoms(bankrupt.0.checked_mul(MILLION.into())?.checked_div(kept.into())?);
    let market = Market::new(spec.clone(), Ticks(1), Millis::ZERO);
    (Atoms(1)..=market.value(lots.abs(), market.price_max())).contains(&found).then_some(found)
}
