//! A market's terms, and the venue's limits.

use crate::units::*;
use serde::{Deserialize, Serialize};

/// What is fixed when a market is listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketSpec {
    /// A unique name, such as `BTC`.
    pub name: String,
    /// Atoms that one lot is worth at a price of one tick. At least 1, so every trade is exact.
    pub tick_value: u32,
    /// For display: one lot is `10^-lot_decimals` units of the asset.
    pub lot_decimals: u8,
    /// The terms at listing.
    pub terms: MarketTerms,
}

/// What the operator may change later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketTerms {
    /// The highest leverage that an account may choose, and its leverage until it chooses.
    pub leverage_max: u16,
    /// Below this share of its positions' value, programs may liquidate an account.
    pub maintenance: Ppm,
    /// Below this smaller share, the engine liquidates it.
    pub backstop: Ppm,
    /// Charged on the value that a liquidation closes.
    pub liquidation_fee: Ppm,
    /// Charged to the resting side of a trade. Negative is a rebate.
    pub maker_fee: Ppm,
    /// Charged to the incoming side of a trade.
    pub taker_fee: Ppm,
    /// The largest position, counting open orders, that one account may hold.
    pub position_max: Lots,
}

impl MarketTerms {
    /// Those of a market that a restore lists only to use up its number. They are in the state's hash.
    pub const OF_A_PLACEHOLDER: Self = Self {
        leverage_max: 20,
        maintenance: Ppm(30_000),
        backstop: Ppm(20_000),
        liquidation_fee: Ppm(5_000),
        maker_fee: Ppm(100),
        taker_fee: Ppm(400),
        position_max: Lots(1 << 40),
    };

    /// The maintenance rate that Hyperliquid's clients derive from a market's highest leverage. It is
    /// rounded down, so that no liquidation comes sooner than they expect.
    pub fn implied_maintenance(leverage_max: u16) -> Ppm {
        Ppm(500_000 / i32::from(leverage_max.max(1)))
    }

    /// A new market's. A margin rate that is not given follows from the highest leverage.
    pub fn of_a_new_market(given: crate::SomeTerms) -> Self {
        let leverage_max = given.leverage_max.unwrap_or(20);
        let maintenance = given.maintenance.unwrap_or(Self::implied_maintenance(leverage_max));
        given.over(Self {
            leverage_max,
            maintenance,
            backstop: Ppm(maintenance.0 - maintenance.0 / 5),
            liquidation_fee: Ppm(5_000),
            maker_fee: Ppm(100),
            taker_fee: Ppm(400),
            position_max: Lots(1 << 40),
        })
    }
}

impl Default for MarketTerms {
    fn default() -> Self {
        Self::of_a_new_market(Default::default())
    }
}

/// What a market accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarketStatus {
    /// Everything.
    Open,
    /// Cancels only.
    CancelOnly,
    /// Nothing trades, triggers or is liquidated.
    Halted,
    /// Closed for good, at a final price.
    Settled,
}

/// Venue-wide settings that the operator may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Live orders of one account.
    pub open_orders_max: u32,
    /// Operations of one account in one fast block. Cancels are exempt.
    pub ops_per_block_max: u32,
    /// A mark older than this is stale, and an oracle key's price no longer counts.
    pub price_age_max: Millis,
    /// Time between funding payments.
    pub funding_interval: Millis,
}

impl Limits {
    /// How much time one funding pays for.
    pub fn funding_span(&self, rules: crate::Rules) -> Millis {
        let is_long = self.funding_interval >= Millis(60_000);
        match rules.pays_the_rate_told() || rules.funds_by_the_hour() && is_long {
            true => self.funding_interval.min(Millis(crate::DAY_MS)),
            false => Self::default().funding_interval,
        }
    }

    /// What a venue that begins under rules 4 has. An earlier one began with the default.
    pub fn of_a_new_venue() -> Self {
        Self { open_orders_max: 500_000, ops_per_block_max: 20_000, ..Self::default() }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            open_orders_max: 1_000_000,
            ops_per_block_max: 200_000,
            price_age_max: Millis(5_000),
            funding_interval: Millis(3_600_000),
        }
    }
}

impl crate::MarketId {
    /// No market has this number or a higher one.
    pub const END: Self = Self(4_096);
}
