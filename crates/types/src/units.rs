//! Typed integers. Replicated code never uses a bare number for money, size, price or time.

use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($($(#[$doc:meta])* $name:ident($(#[$field:meta])* $inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name($(#[$field])* pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.trim().replace('_', "").parse().map(Self)
            }
        }
    )*};
}

/// JSON readers round 128-bit integers or refuse them, so in text formats those are strings.
mod wide {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
    use std::{fmt::Display, str::FromStr};

    pub fn serialize<T: Display + Serialize, S: Serializer>(
        value: &T,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(value) } else { value.serialize(to) }
    }

    pub fn deserialize<'de, T, D: Deserializer<'de>>(from: D) -> Result<T, D::Error>
    where
        T: FromStr<Err: Display> + Deserialize<'de>,
    {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            T::deserialize(from)
        }
    }
}

macro_rules! additive {
    ($($name:ident),*) => {$(
        impl $name {
            /// Nothing.
            pub const ZERO: Self = Self(0);
        }
        impl std::ops::Add for $name {
            type Output = Self;
            fn add(self, other: Self) -> Self { Self(self.0 + other.0) }
        }
        impl std::ops::Sub for $name {
            type Output = Self;
            fn sub(self, other: Self) -> Self { Self(self.0 - other.0) }
        }
        impl std::ops::AddAssign for $name {
            fn add_assign(&mut self, other: Self) { self.0 += other.0 }
        }
        impl std::ops::SubAssign for $name {
            fn sub_assign(&mut self, other: Self) { self.0 -= other.0 }
        }
        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(items: I) -> Self { Self(items.map(|x| x.0).sum()) }
        }
    )*};
}

unit! {
    /// An account, numbered from 0 in order of opening, with a [jump](crate::numbering) at each restore.
    /// A program is an account too.
    AccountId(u32);
    /// A market, numbered from 0 in order of listing.
    MarketId(u16);
    /// A price.
    Ticks(u32);
    /// A size.
    Lots(u64);
    /// A position: positive when long, negative when short.
    NetLots(i64);
    /// Money, in millionths of the settlement currency.
    Atoms(#[serde(with = "wide")] i128);
    /// What one long lot has paid in funding since its market's listing, in millionths of an atom.
    FundingIndex(#[serde(with = "wide")] i128);
    /// A rate, in parts per million.
    Ppm(i32);
    /// A row of the table of fees.
    FeeTier(u8);
    /// The number of an operation that waits for a second operator's key.
    ProposalId(u64);
    /// The name that an account gives an order. Unique among its live orders, and kept by a replace.
    ClientOrderId(u64);
    /// An optional second name for an order, for clients whose ids need 128 bits.
    OrderTag(#[serde(with = "wide")] u128);
    /// The venue's number for a place in a queue: lower is older. A replace that loses its
    /// place gets a new one.
    OrderId(u64);
    /// A trade's number within its market, from 1 and without gaps.
    TradeSeq(u64);
    /// A book delta's number within its market, from 1 and without gaps.
    BookSeq(u64);
    /// An update's number within its account, from 1 and without gaps.
    UpdateSeq(u64);
    /// A fast block's number, from 1 and without gaps.
    BlockNumber(u64);
    /// A boundary's number. Boundary 0 is the empty venue; boundary `n` follows fast block `10n`.
    Boundary(u64);
    /// A call's number in the one call queue, from 1 and without gaps.
    CallId(u64);
    /// Metered work of a program.
    Gas(u64);
    /// Milliseconds since the Unix epoch. Replicated code takes it from the log.
    Millis(u64);
    /// A key's number within its account. Never reused.
    KeyId(u32);
    /// Names one ordered run of requests under a key. See [`crate::RequestId`].
    SessionId(u64);
    /// A replica or observer, from 1.
    NodeId(u64);
    /// A digest of the whole replicated state at a boundary.
    StateHash(#[serde(with = "wide")] u128);
}

additive!(Lots, NetLots, Atoms, Gas, Millis);

impl std::ops::Neg for Atoms {
    type Output = Self;
    fn neg(self) -> Self {
        Self(-self.0)
    }
}

/// The length of a fast block.
pub const BLOCK_MS: u64 = 100;
/// Fast blocks from one boundary to the next.
pub const BLOCKS_PER_BOUNDARY: u64 = 10;

impl AccountId {
    /// The venue's own account, which holds the operator's and the oracle's keys.
    pub const VENUE: Self = Self(0);
}

impl Atoms {
    /// Decimal places between an atom and one unit of the settlement currency.
    pub const DECIMALS: u32 = 6;
}

impl BlockNumber {
    /// The boundary that this block's close opens, if it is a tenth block.
    pub fn boundary(self) -> Option<Boundary> {
        self.0.is_multiple_of(BLOCKS_PER_BOUNDARY).then_some(Boundary(self.0 / BLOCKS_PER_BOUNDARY))
    }
}

impl Boundary {
    /// The last fast block before this boundary.
    pub fn block(self) -> BlockNumber {
        BlockNumber(self.0 * BLOCKS_PER_BOUNDARY)
    }
}

/// The side of an order or a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// A bid.
    Buy,
    /// An ask.
    Sell,
}

impl Side {
    /// The side that this one trades with.
    pub fn opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}
