//! What a fund promises its holders. The defaults are meant for outside money.

use crate::{MarketId, require};
use alloc::{string::ToString, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};

const DAY_MS: u64 = 24 * 3_600_000;
pub const EXIT_BAND_MAX_PPM: u32 = 250_000;

/// A fund's limits. They never change. Shares of a whole are in parts per million.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshSchema)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "serde", serde(default, deny_unknown_fields))]
pub struct Limits {
    /// The most of its value that the manager's trades may lose against the mark in any one period,
    /// with fees and funding. Half is for trades that only shrink positions, and half for all others.
    pub loss_ppm: u32,
    /// That period.
    pub period_ms: u64,
    /// The most that positions and resting orders may be worth, over equity: 3,000,000 is 3 times.
    pub leverage_ppm: u32,
    /// Where the manager may trade. None means the markets that are listed at deployment.
    pub markets: Option<Vec<MarketId>>,
    /// In how many of them at once, so that one call can close a part of every position. At most 256.
    pub markets_held_max: u16,
    /// How many orders may rest, so that one call can cancel them all. At most 5,000.
    pub orders_max: u32,
    /// The fee that vaults of the second release assume for a resting order. Later ones see the real fee.
    pub fee_ppm: u32,
    /// How long after a deposit its owner's shares can be neither redeemed nor pledged. It ends
    /// early if they lose `loss_ppm` of their value, for whatever reason.
    pub lock_up_ms: u64,
    /// How far through the mark a redemption may close its part of a position.
    pub exit_band_ppm: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            loss_ppm: 20_000,
            period_ms: DAY_MS,
            leverage_ppm: 3_000_000,
            markets: None,
            markets_held_max: 16,
            orders_max: 2_000,
            fee_ppm: 500,
            lock_up_ms: DAY_MS,
            exit_band_ppm: 10_000,
        }
    }
}

impl Limits {
    /// The highest `markets_held_max` and `orders_max` at which one call has the gas for leaving in kind.
    pub const LEAVABLE_MAX: (u16, u32) = (256, 5_000);

    pub(super) fn check_leavable(&self) {
        let (markets, orders) = Self::LEAVABLE_MAX;
        require(self.markets_held_max <= markets, "markets_held_max must be at most 256");
        require(self.orders_max <= orders, "orders_max must be at most 5,000");
    }

    pub(super) fn check(&self) {
        require(self.loss_ppm <= 1_000_000, "the loss budget must be at most 100%");
        require(self.period_ms >= 1_000, "the period must be at least a second");
        require(self.fee_ppm <= 100_000, "the fee must be at most 10%");
        // Beyond these, holders could not leave in practice.
        require(self.lock_up_ms <= 366 * DAY_MS, "the lock-up must be at most a year");
        let band = 1_000..=EXIT_BAND_MAX_PPM;
        require(band.contains(&self.exit_band_ppm), "the exit band must be from 0.1% to 25%");
    }
}
