//! Tools for market makers. See `docs/traders/rules.md`.
//!
//! An account's *quotes* are its resting orders that are not reduce-only.

use crate::{feed::Level, units::*};
use serde::{Deserialize, Serialize};

/// The most levels of a [`Ladder`], on both sides together.
pub const LADDER_LEVELS_MAX: usize = 500;

/// All the post-only quotes that an account wants in one market.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ladder {
    /// Where.
    pub market: MarketId,
    /// New orders take their client ids from here on, past those of the orders that stay.
    pub first_id: ClientOrderId,
    /// Best first.
    pub bids: Vec<Level>,
    /// Best first.
    pub asks: Vec<Level>,
}

impl Ladder {
    /// See [`crate::Op::weight`].
    pub fn weight(&self) -> u32 {
        1 + self.levels().min(LADDER_LEVELS_MAX) as u32
    }

    /// On both sides together.
    pub fn levels(&self) -> usize {
        self.bids.len() + self.asks.len()
    }
}

/// How much of an account's quotes may fill before the rest are pulled. Fills count at the mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    /// Fills add up for this long from the first.
    pub window: Millis,
    /// The value bought plus the value sold.
    pub size: Option<Atoms>,
    /// The value bought less the value sold, either way.
    pub net: Option<Atoms>,
    /// How long new quotes are then refused. None: until the protection is set again.
    pub freeze: Option<Millis>,
}

/// A session's wish to have quotes pulled when it is cut off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// It counts as cut off unless it says so again within this time.
    pub within: Millis,
    /// Where, or everywhere if there is none.
    pub markets: Vec<MarketId>,
}

impl Lease {
    /// Room for the renewals of 18 hours without an order, at the highest rate.
    const SEQS_PER_NONCE: u64 = 1 << 20;

    /// The least `seq` of a request in a wallet's lease, once its socket has posted an order with this nonce.
    pub fn first_seq_after(nonce: u64) -> u64 {
        nonce.saturating_mul(Self::SEQS_PER_NONCE)
    }

    /// The nonce that such a number tells of.
    pub fn last_order_before(seq: u64) -> crate::SessionId {
        crate::SessionId(seq / Self::SEQS_PER_NONCE)
    }
}

/// One account's limits, where they are above the venue's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountLimits {
    /// As in [`crate::Limits`].
    pub open_orders_max: u32,
    /// As in [`crate::Limits`].
    pub ops_per_block_max: u32,
}

/// What applies to one account's quoting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MakerInfo {
    /// Its limits, its own or the venue's.
    pub limits: AccountLimits,
    /// By market, and last that of all markets together. Each says whether it freezes quotes now.
    pub protections: Vec<(Option<MarketId>, Protection, bool)>,
    /// The markets in which takers wait for the close.
    pub holding: Vec<MarketId>,
}
