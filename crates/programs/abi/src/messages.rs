//! Requests and replies. Fields named `reserved` are padding, and zero.

use crate::Refusal;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// An account or a program.
pub type AccountId = u32;
/// A market.
pub type MarketId = u16;
/// Money, in millionths of the settlement currency.
pub type Atoms = i128;
/// A price.
pub type Ticks = u32;
/// A size.
pub type Lots = u64;

macro_rules! messages {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        #[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
        #[repr(C)]
        $item
    )*};
}
pub(crate) use messages;

messages! {
    /// What a program knows without asking.
    pub struct Context {
        /// The most that the sender lets it take.
        pub spend: Atoms,
        /// The boundary that its reads show.
        pub boundary: u64,
        /// That boundary's time in milliseconds, on a steady clock that counts blocks. It starts from
        /// Unix time, and falls behind that by every outage.
        pub time: u64,
        /// Its own account.
        pub program: AccountId,
        /// The account or program that called it.
        pub sender: AccountId,
        /// The length of its input.
        pub input_len: u32,
        /// 1 if it may trade for the sender.
        pub trade: u32,
    }

    /// A call to another program, and what that may do to the caller's account.
    pub struct Call {
        /// The most that it may take.
        pub spend: Atoms,
        /// Which.
        pub program: AccountId,
        /// 1 if it may trade.
        pub trade: u32,
        #[doc(hidden)]
        pub reserved: u64,
    }

    /// An amount, and whose margin it concerns.
    pub struct Money {
        /// How much.
        pub amount: Atoms,
        /// Whose.
        pub account: AccountId,
        #[doc(hidden)]
        pub reserved: [u32; 3],
    }

    /// Asks for a market.
    pub struct MarketQuery {
        /// Which.
        pub market: MarketId,
        /// The most levels of each side.
        pub depth: u16,
    }

    /// A market at the boundary.
    pub struct Market {
        /// When the mark price was set.
        pub mark_time: u64,
        /// The mark price.
        pub mark: Ticks,
        /// Atoms that one lot is worth at a price of one tick.
        pub tick_value: u32,
        /// The last funding rate, in parts per million. Longs pay when it is positive.
        pub funding_rate: i32,
        /// 0 if open, 1 if it takes cancels only, 2 if halted or its mark is jumping, 3 if settled.
        pub status: u16,
        /// How many of the levels that follow are bids.
        pub bid_levels: u16,
    }

    /// The open size at one price.
    pub struct Level {
        /// The size.
        pub lots: Lots,
        /// The price.
        pub price: Ticks,
        #[doc(hidden)]
        pub reserved: u32,
    }

    /// Asks for an account.
    pub struct AccountQuery {
        /// Which.
        pub account: AccountId,
        /// 1 to get its positions too.
        pub positions: u32,
    }

    /// An account's cross margin, at mark prices.
    pub struct Account {
        /// Its collateral.
        pub collateral: Atoms,
        /// Collateral, plus unrealised profit and unpaid funding.
        pub equity: Atoms,
        /// What its positions and open orders need.
        pub initial_margin: Atoms,
        /// Below this equity, it can be liquidated.
        pub maintenance_margin: Atoms,
        /// What could leave it.
        pub withdrawable: Atoms,
    }

    /// An account, and what it may be worth while a mark is stale, halted or jumping.
    pub struct Appraisal {
        /// At the last marks.
        pub account: Account,
        /// Its equity if every such mark is wrong against it, less what it owes the venue.
        pub worst: Atoms,
        /// The same if every one is wrong in its favour.
        pub best: Atoms,
        /// The value of its cross positions at their marks, long and short alike.
        pub notional: Atoms,
    }

    /// An account's stake in one market.
    pub struct Position {
        /// What it cost to open: negative when short.
        pub cost: Atoms,
        /// Positive when long, negative when short.
        pub lots: i64,
        /// Open size of resting buy orders.
        pub bid_lots: Lots,
        /// Open size of resting sell orders.
        pub ask_lots: Lots,
        /// Where.
        pub market: MarketId,
        /// 1 if it is backed by its own collateral, and so not part of the account's figures.
        pub isolated: u16,
        #[doc(hidden)]
        pub reserved: u32,
    }

    /// One operation on orders. Its kind says which fields count.
    pub struct Order {
        /// The account's name for the order.
        pub client_id: u64,
        /// The size.
        pub lots: Lots,
        /// The worst price.
        pub price: Ticks,
        /// Where.
        pub market: MarketId,
        /// One of [`kind`].
        pub kind: u8,
        /// A sum of [`flag`]s.
        pub flags: u8,
    }

    /// Names a position to liquidate.
    pub struct Liquidate {
        /// Whose.
        pub account: AccountId,
        /// Where.
        pub market: MarketId,
        #[doc(hidden)]
        pub reserved: u16,
    }

    /// Heads the reply to orders.
    pub struct Traded {
        /// How many fills follow.
        pub fills: u32,
        /// How many operations were refused.
        pub refused: u32,
        #[doc(hidden)]
        pub reserved: u64,
    }

    /// The acting account's part in a trade.
    pub struct Fill {
        /// What it paid, or earned if negative.
        pub fee: Atoms,
        /// The profit that it realised, before the fee.
        pub realised: Atoms,
        /// The order that traded, or 0 if none did.
        pub client_id: u64,
        /// The size: positive if it bought, negative if it sold.
        pub lots: i64,
        /// Its position afterwards.
        pub position: i64,
        /// The price.
        pub price: Ticks,
        /// Where.
        pub market: MarketId,
        #[doc(hidden)]
        pub reserved: u16,
    }

    /// Who controls a program, and which code it runs.
    pub struct Ownership {
        /// The SHA-256 hash of its WebAssembly.
        pub code_hash: [u8; 32],
        /// That of the upgrade which is under way, or zeroes.
        pub next_hash: [u8; 32],
        /// The delay of its upgrades in milliseconds, or 0 if its code can never change.
        pub delay_ms: u64,
        /// What is left of it for the upgrade that is under way.
        pub left_ms: u64,
        /// Its owner, or 0 if it has none.
        pub owner: AccountId,
        /// How often its code has changed.
        pub upgrades: u32,
        /// 1 if an upgrade is under way.
        pub is_upgrading: u32,
        /// 1 if its owner has paused it.
        pub is_paused: u32,
    }

    /// A call of a program to itself.
    pub struct Wake {
        /// The program's name for it. It replaces any other of that name.
        pub name: u64,
        /// When, on the clock of [`Context::time`].
        pub at: u64,
        /// The most gas that it may use. With 0 nothing is scheduled.
        pub gas_limit: u32,
        /// The most late gas.
        pub late_gas_limit: u32,
    }

    /// The result of one [`Order`]: done, gone, or the number of a [`Refusal`].
    pub struct OrderStatus(pub u8);
}

/// The values of [`Order::kind`].
pub mod kind {
    /// Places an order that trades what it can, and rests.
    pub const GOOD_TILL_CANCEL: u8 = 0;
    /// Places an order that trades what it can, and is removed.
    pub const IMMEDIATE_OR_CANCEL: u8 = 1;
    /// Places an order that rests, or is refused if it would trade.
    pub const POST_ONLY: u8 = 2;
    /// Places an order that trades in full, or not at all.
    pub const FILL_OR_KILL: u8 = 3;
    /// Gives the order with this client id a new price and size.
    pub const REPLACE: u8 = 4;
    /// Removes the order with this client id.
    pub const CANCEL: u8 = 5;
    /// Removes the account's orders in this market.
    pub const CANCEL_MARKET: u8 = 6;
    /// Removes all of the account's orders.
    pub const CANCEL_ALL: u8 = 7;
    /// Makes the next `lots` orders the account's post-only ones in this market. New ones take their
    /// client ids from this one's on.
    pub const LADDER: u8 = 8;
}

/// The bits of [`Order::flags`].
pub mod flag {
    /// The order sells. Without this, it buys.
    pub const SELL: u8 = 1;
    /// The order may only shrink the position.
    pub const REDUCE_ONLY: u8 = 2;
}

impl OrderStatus {
    /// The operation was applied.
    pub const DONE: Self = Self(0);
    /// The order to cancel or replace is not live.
    pub const GONE: Self = Self(1);

    /// Why the operation was turned down, if it was.
    pub fn rejection(self) -> Option<Refusal> {
        (self.0 > Self::GONE.0).then(|| Refusal::from_code(self.0))
    }
}

impl Appraisal {
    /// Whether its equity is known to a thousandth, so that [`crate::Op::CurrentAccount`] gives it.
    pub fn is_sure(&self) -> bool {
        self.best == self.worst || (self.best - self.worst) * 1_000 <= self.account.equity
    }
}

impl Ownership {
    /// Whether an upgrade is under way, and half of its delay has passed.
    pub fn is_upgrade_near(&self) -> bool {
        self.is_upgrading == 1 && self.left_ms <= self.delay_ms / 2
    }
}

impl Market {
    /// What one lot is worth at the mark price.
    pub fn lot_value(&self) -> Atoms {
        Atoms::from(u64::from(self.mark) * u64::from(self.tick_value))
    }
}
