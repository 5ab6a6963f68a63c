//! How far a mark price can be trusted, and the settings that guard it. See `docs/traders/rules.md`.

use crate::units::*;
use serde::{Deserialize, Serialize};

/// What may be priced on a market's mark. Anything but `Fresh` is *doubted*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    /// Everything. A final price is fresh for ever.
    Fresh,
    /// It is too old: only trades that shrink both positions.
    Stale,
    /// Nothing, as the halt may be for a wrong mark.
    Halted,
    /// Nothing, until a wild price has stood or been taken back.
    Jumping,
}

/// Venue-wide settings that keep bad prices away from money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guards {
    /// A move of the mark by more than this, at once or in quick steps, is a jump.
    pub jump: Ppm,
    /// How long a jump must stand before it counts. Zero lets every price through.
    pub jump_wait: Millis,
    /// How far the true price may be below a doubted mark, and the mark below the true price.
    pub doubt: Ppm,
    /// How far apart two oracle keys still agree, and how far a key that is left alone is followed.
    pub tolerance: Ppm,
    /// How far through the mark an order may trade or rest.
    pub band: Ppm,
    /// The value that must be bid above the mark, or offered below it, to count for funding. An
    /// order that can rest must be worth a thousandth of it.
    pub funding_depth: Atoms,
}

impl Default for Guards {
    fn default() -> Self {
        Self {
            jump: Ppm(250_000),
            // A feeder that sends once a second gets its correction in.
            jump_wait: Millis(1_500),
            doubt: Ppm(250_000),
            // Less than an account at the default initial margin can lose and stay sound.
            tolerance: Ppm(20_000),
            band: Ppm(400_000),
            funding_depth: Atoms(10_000_000_000),
        }
    }
}

impl Guards {
    /// For test venues: prices count at once, orders of any size trade anywhere, and one lot sets
    /// funding.
    pub const NONE: Self = Self {
        jump: Ppm(i32::MAX),
        jump_wait: Millis(0),
        doubt: Ppm(250_000),
        tolerance: Ppm(20_000),
        band: Ppm(i32::MAX),
        funding_depth: Atoms(1),
    };

    /// Whether an order of this value is too small to rest. An incoming order meets up to a thousand,
    /// so it can always get as deep as the funding depth.
    #[inline]
    pub fn is_dust(&self, value: Atoms) -> bool {
        // No order is worth 2⁸³ atoms, and this form needs no check for overflow.
        value.0.wrapping_mul(1_000) < self.funding_depth.0
    }
}

/// One oracle key's last price for a market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The key's number on the venue's account.
    pub key: KeyId,
    /// What it sent.
    pub price: Ticks,
    /// When.
    pub time: Millis,
}

/// A market's mark, and what stands behind it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkInfo {
    /// Where.
    pub market: MarketId,
    /// How far it is trusted.
    pub trust: Trust,
    /// The mark price.
    pub mark: Ticks,
    /// When that was set.
    pub mark_time: Millis,
    /// The lowest plausible price: the mark, if that is fresh.
    pub low: Ticks,
    /// The highest.
    pub high: Ticks,
    /// A wild price that has yet to stand.
    pub jump: Option<Ticks>,
    /// The last price of each unrevoked key that has sent one, in key order.
    pub votes: Vec<Vote>,
}

/// Every market's mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarksInfo {
    /// The current guards.
    pub guards: Guards,
    /// In market order.
    pub markets: Vec<MarkInfo>,
}

/// What an account's cross pool is worth, whatever its marks' trust.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Worth {
    /// Its equity if every doubted mark is wrong against it.
    pub worst: Atoms,
    /// Its equity if every one is wrong in its favour.
    pub best: Atoms,
    /// The value of its positions at their marks, long and short alike.
    pub notional: Atoms,
}
