//! Questions to the permanent records. `docs/operators/records.md` says what those hold.

use crate::{event::*, feed::BlockId, op::OrderRef, units::*};
use serde::{Deserialize, Serialize};

/// The most records that one [`RecordsScan`] for an order goes through.
pub const SCAN_ROWS_MAX: u32 = 20_000;

// The order is part of the wire and storage formats.
/// What a record is of. Every row has `history`, `block`, `lane`, `time` and `kind`, and each kind names its other
/// columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordKind {
    /// One side of a trade, with `market`, `trade`, `role`, `side`, `price`, `lots`, `lots_left`, `position`,
    /// `client_id`, `order_id`, `tag`, `fee`, `amount` and `counterparty`. If the insurance fund took the position,
    /// the `liquidated` row has `"taken_over"` as its `detail`.
    Fill,
    /// A funding payment, with `amount`, `market`, `position` and the latest `rate_ppm`.
    Funding,
    /// The `amount` that entered the venue.
    Deposit,
    /// The `amount` that left the venue.
    Withdrawal,
    /// The `amount` that the insurance fund gave or took.
    Insurance,
    /// The fee for being liquidated, with `amount` and `market`.
    LiquidationFee,
    /// That fee, paid to a program, with `amount` and the liquidated account as `counterparty`.
    LiquidationReward,
    /// The `amount` that moved to or from the cash of the program in `counterparty`.
    Program,
    /// The `amount` that was held for a call's fee, or returned.
    Gas,
    /// A call's outcome, with `call_id`, `fee`, `receipt`, the program as `counterparty`, and why the call reverted
    /// as `detail`.
    Receipt,
    /// The reference under which money moved, in `detail`.
    Reference,
    /// What the account held, once a day, in `detail`.
    Balance,
    /// A key that was added or revoked, or a step of a recovery, in `detail`. Account 0 also has the `memo` events
    /// from which a restore learns of changed rights and of new sub-accounts' masters.
    Key,
    /// An operator's action, proposal or approval, a change of members or rules (`lineup`), a stage of closing an
    /// account, or a change to a program's owner, pause, code or lasting grant, in `detail`.
    Action,
    /// In account 0, money that entered or left the venue, with `amount`, the customer as `counterparty`, and the
    /// reference in `detail`.
    Custody,
    /// A mark price that could liquidate, as `price`, with `market`, the last `trade` and `funding_index`. Once a
    /// day it has the market's listing as `detail`.
    Mark,
    /// A mark at which funding fell due. It also has `rate_ppm`.
    FundingRate,
    /// Why the venue removed an order that had traded, and how much it had filled, in `detail`.
    Removal,
    /// The `amount` of a withdrawal that waits for custody.
    WithdrawalRequest,
    /// The `amount` that came back when custody voided one.
    WithdrawalVoid,
    /// The `amount` of a deposit that the operator took back.
    DepositReversal,
    /// The `amount` that moved to or from the account in `counterparty`.
    Transfer,
    /// The same, between a master and its sub-account.
    SubAccountTransfer,
    /// In account 0, a step of a withdrawal or the reversal of a deposit, with the customer as `counterparty` and
    /// the whole event in `detail`. Its `amount` is the change in what custody holds, which is 0 for a request or a
    /// void.
    CustodyStep,
}

impl RecordKind {
    /// What an event is kept as, if it is kept. Each market of a `Marked` is a record of its own.
    pub fn of(event: &Event) -> Option<Self> {
        Some(match event {
            Event::Filled(_) => Self::Fill,
            Event::Transfer { reason, .. } => match reason {
                TransferReason::Funding(_) | TransferReason::FundingPaid { .. } => Self::Funding,
                TransferReason::Deposit => Self::Deposit,
                TransferReason::Withdrawal => Self::Withdrawal,
                TransferReason::Insurance => Self::Insurance,
                TransferReason::LiquidationFee(_) => Self::LiquidationFee,
                TransferReason::LiquidationReward(_) => Self::LiquidationReward,
                TransferReason::Program(_) => Self::Program,
                TransferReason::Gas => Self::Gas,
                TransferReason::WithdrawalRequested => Self::WithdrawalRequest,
                TransferReason::WithdrawalVoided => Self::WithdrawalVoid,
                TransferReason::DepositReversed => Self::DepositReversal,
                TransferReason::Transfer(_) => Self::Transfer,
                TransferReason::SubAccount(_) => Self::SubAccountTransfer,
            },
            Event::Receipt(_) => Self::Receipt,
            Event::Moved(moved) if !moved.repeat => Self::Reference,
            Event::Balance(_) => Self::Balance,
            Event::KeyAdded(_) | Event::KeyRevoked(_) | Event::Memo(_) => Self::Key,
            Event::Administered(_) | Event::Lineup(_) => Self::Action,
            Event::Proposed(_) | Event::Approved(_) => Self::Action,
            Event::FilledSoFar(it) if it.removed.is_some() => Self::Removal,
            Event::ProgramChanged(_) | Event::Closing(_) => Self::Action,
            Event::Recovery(_) => Self::Key,
            Event::Custody(_) => Self::Custody,
            Event::CustodyStep(_) => Self::CustodyStep,
            Event::Marked(marks) if marks.first()?.funding_rate.is_some() => Self::FundingRate,
            Event::Marked(_) => Self::Mark,
            _ => return None,
        })
    }
}

/// A set of kinds. Bit n stands for the kind in place n, from 0, as `docs/reference/columns.md` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordKinds(pub(crate) u64);

impl RecordKinds {
    /// Every kind.
    pub const ALL: Self = Self(u64::MAX);

    /// These kinds.
    pub fn of(kinds: &[RecordKind]) -> Self {
        Self(kinds.iter().fold(0, |all, kind| all | 1 << *kind as u32))
    }

    /// The same, and this one.
    pub fn with(self, kind: RecordKind) -> Self {
        Self(self.0 | Self::of(&[kind]).0)
    }

    /// The same, but for these.
    pub fn without(self, kinds: &[RecordKind]) -> Self {
        Self(self.0 & !Self::of(kinds).0)
    }

    /// Whether it has this one.
    pub fn contains(self, kind: RecordKind) -> bool {
        self.0 & 1 << kind as u32 != 0
    }
}

/// Whose a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// An account's, and as private as its stream.
    Account(AccountId),
    /// A market's marks and funding rates, which are public.
    Market(MarketId),
}

impl Subject {
    /// The account that it is, if any.
    pub fn account(self) -> Option<AccountId> {
        match self {
            Self::Account(account) => Some(account),
            Self::Market(_) => None,
        }
    }
}

/// Where a record stands among its subject's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordPlace {
    /// Its block.
    pub block: BlockId,
    /// The update that told it.
    pub update: UpdateSeq,
    /// Its place there, from 0, among the events that are kept.
    pub item: u32,
}

impl RecordPlace {
    /// The place before everything in a block.
    pub fn before(block: BlockId) -> Self {
        Self { block, ..Self::default() }
    }
}

/// An event that is kept for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    /// Where.
    pub place: RecordPlace,
    /// The time of its block.
    pub time: Millis,
    /// What happened.
    pub event: Event,
}

/// Asks for a page of one subject's records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordsQuery {
    /// Whose.
    pub subject: Subject,
    /// Which.
    pub kinds: RecordKinds,
    /// The earliest time.
    pub from: Millis,
    /// The latest time, which is included.
    pub to: Millis,
    /// Whether the page goes back through the blocks.
    pub newest_first: bool,
    /// Leaves out what comes up to this place, in the page's order.
    pub past: Option<RecordPlace>,
    /// The most records, up to [`crate::PAGE_MAX`].
    pub limit: u32,
}

impl RecordsQuery {
    /// Asks for the first full page of all time, oldest first.
    pub fn new(subject: Subject, kinds: RecordKinds) -> Self {
        let (from, to, limit) = (Millis::ZERO, Millis(u64::MAX), crate::PAGE_MAX);
        Self { subject, kinds, from, to, newest_first: false, past: None, limit }
    }
}

/// Goes through the records of a query, wherever they are stored, and keeps those that pass a filter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordsScan {
    /// What it goes through. Its `limit`, and the page's `next`, count the records that it drops too.
    pub query: RecordsQuery,
    /// Keeps only this order's fills. The limit may then be up to [`SCAN_ROWS_MAX`].
    pub order: Option<OrderRef>,
}

impl From<RecordsQuery> for RecordsScan {
    fn from(query: RecordsQuery) -> Self {
        Self { query, order: None }
    }
}

/// The answer to a [`RecordsQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordsPage {
    /// In the order asked for.
    pub records: Vec<Recorded>,
    /// Set if the page is full, by count or by size. Ask again with this as `past`.
    pub next: Option<RecordPlace>,
    /// Set if some of the time asked for was never recorded, as when the venue is older than its
    /// records. They are whole from this time on.
    pub whole_since: Option<Millis>,
}
