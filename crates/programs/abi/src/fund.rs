//! The requests that every fund answers alike, whatever its own commands are. The command line and
//! the HTTP API send them as a call's input.

use crate::messages::messages;
use crate::{AccountId, Atoms};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Begins each request and each answer. Its last byte is the version.
pub const MAGIC: [u8; 8] = *b"\xffKfund\x00\x01";

/// The storage key of a fund's terms.
pub const CHARTER_TAG: u8 = 240;
/// Where those have the lock-up, a `u64` of milliseconds.
pub const LOCK_UP_AT: usize = 31;
/// With an account's number, the key of the shares in its balance, as an `i128`.
pub const BALANCES_TAG: u8 = 242;
/// Likewise of those that it has pledged or queued.
pub const ASIDE_TAG: u8 = 245;
/// With [`MAGIC`], the key of the lenders that it owes: their count, and then each one's number, all as `u32`.
/// With a lender's number after that, the key of the debt that it last noted, as an `i128`.
pub const LENDERS_TAG: u8 = 249;
/// The most lenders of one program. Each is asked in every call.
pub const LENDERS_MAX: usize = 8;

/// The shares that one unit of money buys of a new fund. Prices are those of so many.
pub const SHARES_PRICED: i128 = 1_000_000_000_000;

/// The values of [`Request::kind`]. The first gives a [`Standing`], and the others a [`Moved`].
pub mod kind {
    /// Tells the sender how the fund and its own holding stand.
    pub const STANDING: u64 = 0;
    /// Swaps `amount` of the sender's margin for shares.
    pub const DEPOSIT: u64 = 1;
    /// Redeems the sender's shares worth `amount`.
    pub const WITHDRAW: u64 = 2;
    /// Redeems all the shares in the sender's balance.
    pub const WITHDRAW_ALL: u64 = 3;
    /// Mints the fees that are due.
    pub const COLLECT_FEES: u64 = 4;
    /// Does that, and then sets the rates.
    pub const LOWER_FEES: u64 = 5;
}

messages! {
    /// A call's whole input. Its kind says which fields count.
    pub struct Request {
        /// [`MAGIC`].
        pub magic: [u8; 8],
        /// One of [`kind`].
        pub kind: u64,
        /// The money to move.
        pub amount: Atoms,
        /// The new management fee.
        pub management_ppm: u32,
        /// The new performance fee.
        pub performance_ppm: u32,
        #[doc(hidden)]
        pub reserved: u64,
    }

    /// What a request issued, redeemed or minted.
    pub struct Moved {
        /// The shares.
        pub shares: i128,
        /// The money paid for them, or what those of a fee are worth.
        pub amount: Atoms,
    }

    /// A fund and the sender's holding in it, as if the fees that are due had been minted.
    pub struct Standing {
        /// [`MAGIC`].
        pub magic: [u8; 8],
        /// How long a deposit locks its owner's shares.
        pub lock_up_ms: u64,
        /// What the fund is worth.
        pub assets: Atoms,
        /// The value of [`SHARES_PRICED`] shares.
        pub price: Atoms,
        /// The price above which a performance fee is due. 0 if the fund was founded without fees.
        pub high_water_mark: Atoms,
        /// The sender's shares, with those that are pledged or queued.
        pub shares: i128,
        /// Their value.
        pub value: Atoms,
        /// That of those which are neither pledged nor queued.
        pub free_value: Atoms,
        /// When its lock-up ends, in milliseconds since the Unix epoch. 0 if it had none.
        pub locked_until: u64,
        /// Who trades, and gets the fees.
        pub manager: AccountId,
        /// The yearly fee on the fund's value, in parts per million.
        pub management_ppm: u32,
        /// The fee on gains above the high-water mark.
        pub performance_ppm: u32,
        /// 1 unless marks leave these values in doubt, so that nobody can come or go.
        pub is_sure: u32,
        /// 1 if the sender's lock-up binds now. It can end early.
        pub is_locked: u32,
        /// 1 if an upgrade is under way, so that no deposit is taken.
        pub is_upgrading: u32,
    }
}

impl Request {
    /// None if this is some other input.
    pub fn read(input: &[u8]) -> Option<Self> {
        Self::read_from_bytes(input).ok().filter(|it| it.magic == MAGIC)
    }

    /// As a call's input.
    pub fn bytes(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl Moved {
    /// None if this is some other output.
    pub fn read(output: &[u8]) -> Option<Self> {
        Self::read_from_bytes(output.strip_prefix(&MAGIC)?).ok()
    }
}

impl Standing {
    /// None if this is some other output.
    pub fn read(output: &[u8]) -> Option<Self> {
        Self::read_from_bytes(output).ok().filter(|it| it.magic == MAGIC)
    }
}
