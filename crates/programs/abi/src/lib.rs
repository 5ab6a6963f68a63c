//! The bytes that pass between a program and the interpreter.
//!
//! A program imports one function, [`MODULE`]`.`[`FUNCTION`]:
//!
//! ```text
//! (op, head, head_len, tail, tail_len, out, out_len) -> status
//! ```
//!
//! [`Op`] says what `head` and `tail` hold. A status of zero or more is the reply's length. The
//! reply is written to `out` if it fits, and otherwise waits for [`Op::Fetch`]. A negative status
//! is [`NONE`] or a [`Refusal`].
//!
//! Every message has a fixed, little-endian layout, so that interpreted code spends no gas on
//! decoding. Deployed programs depend on these layouts: a change needs a new function name.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]
#![no_std]

pub mod fund;
mod messages;
mod mul_div;
mod risk;
pub mod script;

pub use messages::*;
pub use mul_div::MulDiv;
pub use risk::*;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

const _: () = assert!(cfg!(target_endian = "little"), "messages are read in place");

/// The module of a program's one import.
pub const MODULE: &str = "kestrel";
/// Its name, which carries the version of this interface.
pub const FUNCTION: &str = "host_v1";

/// The custom section that holds a program's schema. It has no effect on what the program does.
pub const SCHEMA: &str = "kestrel.schema";

/// The note of a panic, which only a trace reads: its line as a `u32`, its file, a zero, and its message.
pub mod panic {
    /// A longer one is cut.
    pub const BYTES_MAX: usize = 384;
    /// Stands before and after each part of the message that was made from a value. No UTF-8 has it.
    pub const VALUE: u8 = 0xff;
}

/// Added to an action's [`Op`] to get a refusal back, where it would otherwise revert the call.
pub const HANDLE_REFUSAL: u32 = 1 << 8;
/// The status for a value, market or account that does not exist.
pub const NONE: i32 = -1;

/// What a program asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes)]
#[repr(u8)]
pub enum Op {
    /// Replies with the [`Context`].
    /// Since version 7 of the rules, a `u64` in `head` instead uses up gas until the call has used that much, and
    /// replies with what it has used by then, an `i128`. Earlier rules pass over `head`.
    Context = 0,
    /// Replies with what is waiting: at first the call's input, later a reply that did not fit.
    Fetch = 1,
    /// Ends the program, with `tail` as its output.
    Return = 2,
    /// Reverts the call, with `tail` as the message. `head` may hold the note of a [`mod@panic`].
    Abort = 3,
    /// Adds `tail` to the receipt's events.
    Emit = 4,
    /// Runs the program that the [`Call`] in `head` names on `tail`, and replies with its output.
    Call = 5,
    /// Replies with the value of the key in `head`.
    Get = 6,
    /// The same, as of the boundary.
    GetAtBoundary = 7,
    /// Stores `tail` under the key in `head`.
    Set = 8,
    /// Deletes the key in `head`.
    Delete = 9,
    /// Replies with the program's cash, an `i128`.
    Cash = 10,
    /// Takes a [`MarketQuery`]. Replies with a [`Market`], its bid [`Level`]s and its asks.
    Market = 11,
    /// Takes an [`AccountQuery`]. Replies with an [`Account`] and its [`Position`]s.
    Account = 12,
    /// The same as an action, on the real account.
    CurrentAccount = 13,
    /// Runs the [`Order`]s in `tail` for the `u32` account in `head`. Replies with a [`Traded`],
    /// its [`Fill`]s and an [`OrderStatus`] for each order.
    Orders = 14,
    /// Moves the [`Money`] in `head` from that account's margin to the program's cash.
    Take = 15,
    /// Moves the [`Money`] in `head` from the program's cash to that account's margin.
    Pay = 16,
    /// Requires that that account has the [`Money`] in `head` as free margin.
    RequireMargin = 17,
    /// Takes a [`Liquidate`]. Replies as [`Op::Orders`] does, with one status.
    Liquidate = 18,
    /// Replies with the result of the [`MulDiv`] in `head`, an `i128`, or none if it has none.
    MulDiv = 19,
    /// An action: adds the `i128`s in `tail` to as many in the value of the key in `head`.
    Add = 20,
    /// An action that takes an [`AccountQuery`], and that no mark can get refused. Replies with an
    /// [`Appraisal`] and its [`Position`]s. Since version 2 of the rules.
    Appraise = 21,
    /// Runs the [`Order`]s in `tail` for the program, and reverts if one is refused: since version 4
    /// of the rules, only without [`HANDLE_REFUSAL`]. Replies with
    /// [`Totals`] and the first fills' [`Print`]s, as many as the `u32` in `head` says.
    /// This and the rest are since version 3 of the rules.
    Trade = 22,
    /// An action that replies with the program's [`Figures`]. If the `u32` in `head` is 1, it is
    /// refused unless they are sure.
    Measure = 23,
    /// An action: holds [`Figures::lost`] to the `i128` in `head`, against the fills of the program's
    /// resting orders and against funding.
    LimitLoss = 24,
    /// Does the [`Unwind`] in `head`, with the [`Carry`]s in `tail`. Replies with an [`Unwound`] and
    /// the new ones.
    Unwind = 25,
    /// Replies with the boundary's time by the voters' clocks, a `u64` of milliseconds since the Unix
    /// epoch. It jumps, either way, when those are wrong or corrected.
    UnixTime = 26,
    /// Runs the [`script::Instruction`]s in `head` on the memory in `tail`. If the script runs off its
    /// end, the reply is that memory.
    Script = 27,
    /// An action that takes two `u32`s: an account, and the program or its sender. It is refused unless
    /// the first is open to the second, as to a viewer. This and the rest are since version 4 of the rules.
    Sees = 28,
    /// Takes what [`Op::Script`] does, and replies at once. The script runs when the program's caller
    /// ends, or the program itself if no program called it. It has no grant, and cannot call, return,
    /// retry or defer.
    Defer = 29,
    /// [`Op::Add`], which then deletes the value if all its counters are zero.
    Tally = 30,
    /// Replies with nothing, or with none if the sender sent the call with a key that may only trade.
    /// Since version 5 of the rules, a `u32` in `head` asks instead for that program's [`Ownership`], or none.
    /// Earlier rules pass over `head`, so a program that asks runs under those too.
    Owner = 31,
    /// An action: schedules the [`Wake`] in `head`, with the input in `tail`. This and the rest are since
    /// version 5 of the rules.
    Wake = 32,
    /// [`Op::Take`], under that account's lasting grant.
    TakeGranted = 33,
    /// [`Op::Orders`], under that account's lasting grant.
    OrdersGranted = 34,
}

/// Why an action was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable)]
#[repr(u8)]
#[allow(missing_docs, reason = "each is the venue's rejection of the same name")]
pub enum Refusal {
    /// A reason that is newer than this interface.
    Other = 2,
    NotPermitted = 3,
    UnknownMarket = 4,
    UnknownAccount = 5,
    MarketNotOpen = 6,
    PriceOutOfRange = 7,
    SizeOutOfRange = 8,
    AmountOutOfRange = 9,
    DuplicateClientId = 10,
    WouldCross = 11,
    CannotFill = 12,
    WouldIncrease = 13,
    MarginShort = 14,
    CashShort = 15,
    PositionLimit = 16,
    OpenOrderLimit = 17,
    RateLimit = 18,
    StalePrice = 19,
    NotLiquidatable = 21,
}

impl Refusal {
    /// The status that reports it.
    pub fn status(self) -> i32 {
        -(self as i32)
    }

    /// The refusal with this number.
    pub fn from_code(code: u8) -> Self {
        Self::try_read_from_bytes(&[code]).unwrap_or(Self::Other)
    }
}
