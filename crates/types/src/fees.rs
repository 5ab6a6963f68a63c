//! Fee tiers. See `docs/traders/rules.md`.

use crate::{FeeTier, MarketTerms, Ppm};
use serde::{Deserialize, Serialize};

/// The most tiers in the table. They are numbered from 1, and tier 0 pays each market's own fees.
pub const FEE_TIERS_MAX: usize = 31;

/// What the two sides of a trade pay, as shares of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeeRates {
    /// The resting side's. It is a rebate if negative.
    pub maker: Ppm,
    /// The incoming side's.
    pub taker: Ppm,
}

impl FeeRates {
    /// Those of tier 0, which lower no market's fees.
    pub const NO_DISCOUNT: Self = Self { maker: Ppm(i32::MAX), taker: Ppm(i32::MAX) };

    /// The lowest taker's rate in a table.
    pub fn lowest_taker(tiers: &[Self]) -> Ppm {
        tiers.iter().map(|it| it.taker).min().unwrap_or(Self::NO_DISCOUNT.taker)
    }

    /// What a tier with these rates pays in a market, given its table's [`Self::lowest_taker`].
    #[inline(always)]
    pub fn in_market(self, terms: &MarketTerms, lowest_taker: Ppm) -> Self {
        let rebate_max = terms.taker_fee.min(lowest_taker);
        Self {
            maker: self.maker.min(terms.maker_fee).max(Ppm(-rebate_max.0)),
            taker: self.taker.min(terms.taker_fee),
        }
    }
}

/// The answer to [`crate::Query::Fees`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeesInfo {
    /// The account's tier, or 0 if none was named.
    pub tier: FeeTier,
    /// The table, from tier 1 on.
    pub tiers: Vec<FeeRates>,
}

impl FeesInfo {
    /// What a tier pays in a market.
    pub fn rates(&self, tier: FeeTier, terms: &MarketTerms) -> FeeRates {
        let own = usize::from(tier.0).checked_sub(1).and_then(|at| self.tiers.get(at));
        own.unwrap_or(&FeeRates::NO_DISCOUNT).in_market(terms, FeeRates::lowest_taker(&self.tiers))
    }
}
