//! What a running program asks of its driver, and the answers.
//!
//! By the time that a driver sees a host call, its sizes, amounts and rights have been checked and
//! its fixed gas has been charged. "The program" is [`crate::Run::program`].

use crate::{Code, RiskAction, RiskReply};
use bytes::Bytes;
use kestrel_types::*;

/// A key of a program's storage. Most are short.
pub type StoredKey = smallvec::SmallVec<[u8; 16]>;

/// A question or an action.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum HostCall {
    /// The program's value, with all earlier writes. Gives [`Reply::Value`].
    Get(StoredKey),
    /// The program's value at the call's boundary. Gives [`Reply::Value`].
    GetAtBoundary(StoredKey),
    /// Writes the program's value, or deletes it. Gives [`Reply::Stored`].
    Set { key: StoredKey, value: Option<Bytes> },
    /// The program's cash. Gives [`Reply::Cash`].
    Cash,
    /// A market at the boundary, with at most `depth` levels a side. Gives [`Reply::Market`].
    Market { market: MarketId, depth: u32 },
    /// An account at the boundary, plus what the slow block did to it. Gives [`Reply::Account`].
    Account(AccountId),
    /// The code of a program that this one calls. Gives [`Reply::Code`].
    Code(AccountId),
    /// Action: runs `Place`, `Cancel`, `Replace` and `CancelAll` operations for `account`, in
    /// order. If `strict`, stops after the first refusal. Gives [`Reply::Traded`].
    Orders { account: AccountId, ops: Vec<Op>, strict: bool },
    /// Action: moves a positive amount from an account's margin to the program's cash. Gives
    /// [`Reply::Acted`].
    Take { from: AccountId, amount: Atoms },
    /// Action: moves a positive amount from the program's cash to an account's margin. Gives
    /// [`Reply::Acted`].
    Pay { to: AccountId, amount: Atoms },
    /// Action: refused unless equity less initial margin is at least `free`. Gives [`Reply::Acted`].
    RequireMargin { account: AccountId, free: Atoms },
    /// Action: the real account, now. Gives [`Reply::Account`].
    CurrentAccount(AccountId),
    /// Action: the same without its positions. Gives [`Reply::Totals`].
    CurrentTotals(AccountId),
    /// Action: the real account and its worth, whatever its marks' trust. Gives
    /// [`Reply::Appraisal`].
    Appraise { account: AccountId, positions: bool },
    /// Action: adds to each of the counters that a value holds. No value is all zeroes. Refused if
    /// the value has another length, or a counter would overflow or end below zero. If it `prunes`, a
    /// value that ends as all zeroes is deleted. Gives [`Reply::Acted`].
    Add { key: StoredKey, amounts: Vec<i128>, prunes: bool },
    /// Action: the program liquidates an account's position. Gives [`Reply::Traded`], with one
    /// result.
    Liquidate { account: AccountId, market: MarketId },
    /// Action: one on the program's own account, whose variant says what it gives.
    Risk(RiskAction),
    /// Action: refused unless the account is open to the viewer. Gives [`Reply::Acted`].
    Sees { account: AccountId, viewer: AccountId },
    /// The venue's time at the boundary. Gives [`Reply::Time`].
    UnixTime,
    /// Action: notes the state, for the program at this depth of the call. Gives [`Reply::Stored`].
    Mark(usize),
    /// Action: leaves no trace of anything since that depth's last mark. Gives [`Reply::Stored`].
    Undo(usize),
    /// Who controls a program at the boundary. Gives [`Reply::Ownership`].
    Ownership(AccountId),
    /// Action: schedules a call of the program to itself, or with no gas cancels it. Gives [`Reply::Acted`].
    Wake(Box<WakeUp>),
    /// Action: `Take` under the account's lasting grant, which the driver checks.
    TakeGranted { from: AccountId, amount: Atoms },
    /// Action: `Orders` under the account's lasting grant. Without one, gives [`Reply::Acted`].
    OrdersGranted { account: AccountId, ops: Vec<Op>, strict: bool },
}

impl HostCall {
    /// The account whose margin or positions its reply shows, however little. The driver checks
    /// that the program may see it. Orders and takes need a grant, which only a sender can give.
    pub fn reveals(&self) -> Option<AccountId> {
        match *self {
            Self::Account(account)
            | Self::CurrentAccount(account)
            | Self::CurrentTotals(account)
            | Self::Appraise { account, .. }
            | Self::RequireMargin { account, .. } => Some(account),
            Self::Get(_)
            | Self::GetAtBoundary(_)
            | Self::Set { .. }
            | Self::Add { .. }
            | Self::Cash
            | Self::Market { .. }
            | Self::Code(_)
            | Self::Orders { .. }
            | Self::Take { .. }
            | Self::Pay { .. }
            | Self::Liquidate { .. }
            | Self::Risk(_)
            | Self::Sees { .. }
            | Self::Mark(_)
            | Self::Undo(_)
            | Self::Ownership(_)
            | Self::Wake(_)
            | Self::TakeGranted { .. }
            | Self::OrdersGranted { .. }
            | Self::UnixTime => None,
        }
    }

    /// The real account, if any, whose totals this action takes from all of its stakes. Its driver counts them
    /// beforehand, for [`Reply::after_walking`].
    pub fn walks(&self, program: AccountId) -> Option<AccountId> {
        match *self {
            Self::CurrentAccount(account)
            | Self::CurrentTotals(account)
            | Self::Appraise { account, .. } => Some(account),
            Self::Risk(RiskAction::Measure { .. } | RiskAction::Unwind { .. }) => Some(program),
            _ => None,
        }
    }

    /// Whether this is one whose reply only settling can give.
    pub fn is_action(&self) -> bool {
        matches!(
            self,
            Self::Orders { .. }
                | Self::Take { .. }
                | Self::Pay { .. }
                | Self::RequireMargin { .. }
                | Self::CurrentAccount(_)
                | Self::CurrentTotals(_)
                | Self::Appraise { .. }
                | Self::Add { .. }
                | Self::Liquidate { .. }
                | Self::Risk(_)
                | Self::Sees { .. }
                | Self::Mark(_)
                | Self::Undo(_)
                | Self::Wake(_)
                | Self::TakeGranted { .. }
                | Self::OrdersGranted { .. }
        )
    }
}

/// The answer to a [`HostCall`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// A stored value, if there is one.
    Value(Option<Bytes>),
    /// The write, the mark or the undoing was made.
    Stored,
    /// The program's cash.
    Cash(Atoms),
    /// None if there is no such market.
    Market(Option<MarketView>),
    /// None if there is no such account.
    Account(Option<AccountInfo>),
    /// An account without its positions, and how many it has. None if there is no such account.
    Totals(Option<(AccountInfo, usize)>),
    /// None if there is no such account.
    Appraisal(Option<Box<Appraisal>>),
    /// None if there is no such program.
    Code(Option<Code>),
    /// What orders or a liquidation did.
    Traded(Traded),
    /// Whether an action was applied.
    Acted(Result<(), Reject>),
    /// What a [`RiskAction`] found or did.
    Risk(RiskReply),
    /// A time.
    Time(Millis),
    /// Another reply, and how many stakes were looked at for it beyond those that it shows.
    Walked(Box<Reply>, usize),
    /// None if there is no such program.
    Ownership(Option<Box<Ownership>>),
}

impl Reply {
    /// Charges for so many stakes, even if this is a refusal or some of them hold only a stop.
    pub fn after_walking(self, stakes: usize) -> Self {
        match stakes.saturating_sub(self.positions()) {
            0 => self,
            unseen => Self::Walked(Box::new(self), unseen),
        }
    }

    /// Charges for so many stakes, in place of any that were walked.
    pub fn as_if_walking(self, stakes: usize) -> Self {
        match self {
            Self::Walked(reply, _) => reply.after_walking(stakes),
            reply => reply.after_walking(stakes),
        }
    }

    pub(crate) fn positions(&self) -> usize {
        match self {
            Self::Account(Some(account)) => account.positions.len(),
            Self::Totals(Some((_, positions))) => *positions,
            Self::Appraisal(Some(appraisal)) => appraisal.positions,
            Self::Risk(reply) => reply.positions,
            _ => 0,
        }
    }
}

/// An account, and the range of its equity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appraisal {
    /// At the last marks, with its positions only if they were asked for.
    pub account: AccountInfo,
    /// How many positions it has.
    pub positions: usize,
    /// What it is worth.
    pub worth: kestrel_types::Worth,
}

/// A market as a program reads it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MarketView {
    /// What it accepts.
    pub status: MarketStatus,
    /// Atoms that one lot is worth at a price of one tick.
    pub tick_value: u32,
    /// The mark price.
    pub mark: Ticks,
    /// When that was set.
    pub mark_time: Millis,
    /// The last funding rate.
    pub funding_rate: Ppm,
    /// Bid levels, best first.
    pub bids: Vec<(Ticks, Lots)>,
    /// Ask levels, best first.
    pub asks: Vec<(Ticks, Lots)>,
}

/// What a batch of orders, or a liquidation, did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traded {
    /// One result for each operation that ran.
    pub results: Vec<OpResult>,
    /// The acting account's fills, in order.
    pub fills: Vec<Fill>,
    /// The resting orders that it met, even in a match that was undone, plus those that a
    /// cancel-all removed.
    pub work: u64,
}

/// The result of one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpResult {
    /// It was applied.
    Done,
    /// The order to cancel or replace is not live.
    Gone,
    /// It was turned down.
    Rejected(Reject),
}

impl OpResult {
    /// The reason, if this result aborts a call that does not handle refusals.
    pub fn refusal(self) -> Option<Reject> {
        match self {
            // An immediate order that does not fill is an ordinary reply.
            Self::Done | Self::Gone | Self::Rejected(Reject::CannotFill) => None,
            Self::Rejected(reason) => Some(reason),
        }
    }
}
