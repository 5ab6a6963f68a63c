//! The messages of the actions with which a program manages its own account's risk. Each replies
//! with totals, so that the program needs no loop over fills, positions or orders.

use crate::messages::messages;
use crate::{Atoms, Lots, MarketId, Ticks};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// All of a position, in the parts that an [`Unwind`] counts in.
pub const WHOLE: u64 = 1_000_000_000_000_000_000;
/// The [`Unwound::part`] of an unwinding that was put off, by [`manner::MAY_DEFER`].
pub const DEFERRED: u64 = u64::MAX;
/// The most [`Print`]s of a reply. They fit in one stored value.
pub const PRINTS_MAX: usize = 1_000;
/// The most [`Carry`]s of a request or a reply. Further positions are rounded up.
pub const CARRIES_MAX: usize = 512;
/// The client id of the orders that the venue sends for an account.
pub const CLOSING_ID: u64 = u64::MAX - 1;

messages! {
    /// The program's own account, at the marks of this moment.
    pub struct Figures {
        /// Its cash, which is not in its equity.
        pub cash: Atoms,
        /// Its collateral, less what it owes the venue.
        pub collateral: Atoms,
        /// Collateral, plus unrealised profit and unpaid funding.
        pub equity: Atoms,
        /// What its positions and open orders need.
        pub initial_margin: Atoms,
        /// What could leave it.
        pub withdrawable: Atoms,
        /// Its equity if every doubted mark is wrong against it.
        pub worst: Atoms,
        /// The value of its positions, long and short alike.
        pub notional: Atoms,
        /// The same, if in each market the worse side's orders all filled.
        pub exposure: Atoms,
        /// A running total: what each fill lost against the mark of its moment, with its fee, plus
        /// funding paid. No gain takes anything off. It counts from the first [`crate::Op::LimitLoss`].
        pub lost: Atoms,
        /// What the next funding would cost it, by the interval's samples so far.
        pub funding_due: Atoms,
        /// The size of its largest position.
        pub largest: Lots,
        /// Its live orders.
        pub orders: u32,
        /// The markets in which it has a position or an order.
        pub markets: u16,
        /// 1 if its equity is known to a thousandth.
        pub sure: u16,
    }

    /// What a batch of orders traded.
    pub struct Totals {
        /// What it added to [`Figures::lost`].
        pub lost: Atoms,
        /// The lots traded.
        pub lots: Lots,
        /// Those that opened or enlarged a position.
        pub opened: Lots,
        /// Those that traded on a mark that is not trusted.
        pub doubted: Lots,
        /// The lots bought, less those sold.
        pub net: i64,
        /// How many operations were refused, if the program handles that.
        pub refused: u32,
        /// The number of the first one's [`crate::Refusal`], or 0.
        pub refusal: u32,
        #[doc(hidden)]
        pub reserved: u32,
        /// How many [`Print`]s follow. With them, it is a list as `borsh` encodes one.
        pub prints: u32,
    }

    /// Asks to close the same part of every position. Where rounding one up would take over a fiftieth
    /// of the equity that stays, all are closed further to match. A smaller part is lowered likewise.
    pub struct Unwind {
        /// The most that all of `part` may cost, in fees and against the marks.
        pub cost_max: Atoms,
        /// Where a lot is worth no more than this, only whole lots are closed, and the fraction is
        /// carried. Elsewhere the lots are rounded up, and later unwindings close that much less,
        /// unless theirs is 0.
        pub lot_value_max: Atoms,
        /// Positions that are together worth no more than this hold nothing up if they cannot be closed.
        pub specks_max: Atoms,
        /// How much, of [`WHOLE`].
        pub part: u64,
        /// How much of that is owed from before. A smaller part is closed only if what it has beyond
        /// this is worth at least half of the lots that it takes.
        pub arrears: u64,
        /// How far through the mark the orders may go, in parts per million.
        pub band_ppm: u32,
        /// The most resting orders to meet, in all.
        pub steps_max: u32,
        /// One of [`manner`]'s ways, plus any of its options.
        pub manner: u64,
    }

    /// What an [`Unwind`] did.
    pub struct Unwound {
        /// The fall in the account's equity, or its rise if negative.
        pub cost: Atoms,
        /// What it added to [`Figures::lost`].
        pub lost: Atoms,
        /// The value of the part of specks that stays open.
        pub left_open: Atoms,
        /// The part that was closed: all that was asked, or less, or 0 with no trade.
        pub part: u64,
        /// The lots closed.
        pub lots: Lots,
        /// The narrowest band that `cost_max` left a position. Negative if it does not cover the fee.
        pub band_ppm: i64,
        /// The resting orders that it met, in attempts that were undone too.
        pub steps: u64,
    }

    /// A fraction of a lot that is yet to be closed. A program hands an [`Unwound`]'s back with its
    /// next [`Unwind`].
    pub struct Carry {
        /// Of [`WHOLE`], as the bits of an `i64`. It is negative if that much was closed ahead.
        pub fraction: u64,
        /// Where. They are in market order.
        pub market: MarketId,
        #[doc(hidden)]
        pub reserved: [u16; 3],
    }
}

/// One fill, laid out as `borsh` encodes the pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub struct Print {
    /// The price.
    pub price: Ticks,
    /// The size: positive if it bought, negative if it sold.
    pub lots: i64,
}

/// The values of [`Unwind::manner`].
pub mod manner {
    /// Into the books: all of the part, or nothing.
    pub const ALL: u64 = 0;
    /// Into the books: as much as the thinnest takes.
    pub const MOST: u64 = 1;
    /// The same, but a book that cannot take all is left half of what it has.
    pub const HALF: u64 = 2;
    /// To the sender, which must have granted trading, at the marks and past the books: all or nothing.
    pub const IN_KIND: u64 = 3;
    /// An option: if whole lots would more than double the part, close nothing. It needs rules 4.
    pub const MAY_DEFER: u64 = 4;
    /// An option: move the closed part of the equity to the program's cash, whatever margin the rest
    /// lacks. Its cost, and the value of what stays open of it, are taken off. It needs rules 4.
    pub const FREES: u64 = 8;
}

impl Unwind {
    /// Its manner, without the options.
    pub fn way(&self) -> u64 {
        self.manner % manner::MAY_DEFER
    }

    /// Whether its manner has this option.
    pub fn has(&self, option: u64) -> bool {
        self.manner & option != 0
    }
}
