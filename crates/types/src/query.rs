//! Questions about the state or its history. An answer is exactly as of one closed block.

use crate::{
    activity::*, call::*, feed::*, keys::*, market::*, movement::*, op::*, request::*,
    rules::Rules, units::*,
};
use serde::{Deserialize, Serialize};

/// The most orders, levels or history items in one reply.
pub const PAGE_MAX: u32 = 5_000;
/// A [`Reply::Directory`] ends with this many accounts, or once their keys and positions come to [`PAGE_MAX`].
pub const DIRECTORY_PAGE: u32 = 1_000;
/// The most pages of the archive that one [`Query::FirstAnswer`] goes through. Each has an update.
pub const SEARCH_PAGES_MAX: u32 = 20_000;

/// The most receipts in a [`Reply::Receipts`].
pub const RECEIPTS_MAX: usize = 32;
/// How many slow blocks back a [`Query::Receipt`] looks, which is an hour.
pub const RECEIPT_SEARCH_BLOCKS: u64 = 3_600;

/// A question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Query {
    /// A key's rights. An address needs no `account`, and is then found as by [`Query::Holder`].
    /// Gives [`Reply::Key`].
    Key { account: Option<AccountId>, key: PublicKey },
    /// An account's live keys. Gives [`Reply::Keys`].
    Keys(AccountId),
    /// Gives [`Reply::Account`].
    Account(AccountId),
    /// Up to [`PAGE_MAX`] live orders with order ids above `after`, oldest first. Gives [`Reply::Orders`].
    Orders { account: AccountId, after: OrderId, limit: u32 },
    /// One live order. Gives [`Reply::Orders`], empty if it is gone.
    Order { account: AccountId, order: OrderRef },
    /// Gives [`Reply::Markets`].
    Markets,
    /// The best `depth` levels of each side. Gives [`Reply::Book`].
    Book { market: MarketId, depth: u32 },
    /// Gives [`Reply::Venue`].
    Venue,
    /// Gives [`Reply::Program`].
    Program(AccountId),
    /// One value of a program's storage. Gives [`Reply::Storage`].
    Storage { program: AccountId, key: bytes::Bytes },
    /// How many calls wait ahead of one. Gives [`Reply::QueuePlace`].
    QueuePlace(CallId),
    /// Runs a call alone and undoes it. Its reads show the last boundary. Gives [`Reply::DryRun`].
    DryRun { sender: AccountId, call: Call },
    /// The number of a stream's last item. Gives [`Reply::StreamEnd`].
    StreamEnd(Stream),
    /// From the archive: a stream's items numbered above `after`. Gives [`Reply::History`].
    History { stream: Stream, after: u64, limit: u32 },
    /// From the archive: the first answer to a resent request. Gives [`Reply::FirstAnswer`].
    FirstAnswer(NotRun),
    /// What has run under a reference that `sender` used. Gives [`Reply::Movement`].
    Movement { sender: AccountId, reference: Reference },
    /// The rules in force. Gives [`Reply::Rules`].
    Rules,
    /// The cursor after which a stream has its last `count` items, or all of them. A restore leaves
    /// a gap in the numbers, so subtracting will not do. Gives [`Reply::StreamEnd`].
    CursorBefore { stream: Stream, count: u64 },
    /// How far each mark is trusted. Gives [`Reply::Marks`].
    Marks,
    /// From the archive: a page of an account's events. The first page of a range that may lack
    /// some is [`QueryError::TooOld`]. Gives [`Reply::Activity`].
    Activity { account: AccountId, wanted: Activity },
    /// From the state and the archive: what became of orders. Gives [`Reply::Stories`].
    Stories { account: AccountId, orders: Orders },
    /// As `Book`, with the number of orders at each level. Gives [`Reply::Depth`].
    Depth { market: MarketId, depth: u32 },
    /// Gives [`Reply::Contexts`].
    Contexts,
    /// An account, if it is public or shown to `viewer`. A gateway asks this for a client that
    /// lacks the account's key, and is told of no orders and no dead-man time. Gives [`Reply::Account`].
    ShownAccount { account: AccountId, viewer: Option<AccountId> },
    /// Whom an account is shown to. Gives [`Reply::Accounts`].
    Viewers(AccountId),
    /// Which of the [`PAGE_MAX`] accounts from this one's [slot](AccountId::slot) on can be liquidated
    /// now. Gives [`Reply::Accounts`].
    Liquidatable(AccountId),
    /// The funding of each of an account's positions. Gives [`Reply::Funded`].
    Funded(AccountId),
    /// From the permanent records: a page of them. Gives [`Reply::Records`].
    Records(Box<crate::RecordsQuery>),
    /// A key, even if it is revoked, in the account that has the best claim to it: see
    /// `docs/traders/native-api.md`. A gateway asks this for its HTTP clients. Gives [`Reply::Key`].
    Holder { key: PublicKey, among: Among },
    /// When live orders took their places, for [`PAGE_MAX`] at most. Of any other order that the venue has named since
    /// rules 7, it tells the first place. Gives [`Reply::OrderTimes`].
    OrderTimes { account: AccountId, orders: Vec<ClientOrderId> },
    /// The insurance fund's account and positions. Gives [`Reply::Fund`].
    Fund,
    /// An account's limits and maker protection, and who holds takers. Gives [`Reply::Maker`].
    Maker(AccountId),
    /// The memory of the programs that an account has deployed. Gives [`Reply::Memory`].
    Memory(AccountId),
    /// Whether a request can no longer run, because it has or its session is too old. Gives
    /// [`Reply::IsSpent`].
    IsSpent { account: AccountId, id: RequestId },
    /// As `DryRun`, for a call that a trader's key would send. A gateway asks this for such a key.
    TradersDryRun { sender: AccountId, call: Call },
    /// From the archive: many streams' items in some blocks. Only gateways ask it. Gives
    /// [`Reply::Sweep`].
    Sweep(crate::Sweep),
    /// From the archive: a slow block's last [`RECEIPTS_MAX`] receipts, whoever they are for. Gives
    /// [`Reply::Receipts`].
    Receipts(BlockId),
    /// What an account's owner allows. Gives [`Reply::Permissions`].
    Permissions(AccountId),
    /// Whether withdrawals are held, and who owes any. Gives [`Reply::Withdrawals`].
    Withdrawals,
    /// What the insurance fund has withheld from one account's withdrawals, or from all, while the
    /// venue was in debt. Gives [`Reply::Withheld`].
    Withheld(Option<AccountId>),
    /// From the archive: when a block closed. Gives [`Reply::BlockTime`].
    BlockTime(BlockId),
    /// Some accounts from this [slot](AccountId::slot) on, or none at the end. Only the operator may
    /// ask. Gives [`Reply::Directory`].
    Directory { from_slot: u32 },
    /// From the archive: a call's receipt, if that is in the last [`RECEIPT_SEARCH_BLOCKS`] slow blocks. Gives
    /// [`Reply::Receipts`], with one or none.
    Receipt(CallId),
    /// From the candles: market history. Each kind names its reply.
    Chart(crate::ChartQuery),
    /// The table of fee tiers, and perhaps an account's tier. Gives [`Reply::Fees`].
    Fees(Option<AccountId>),
    /// The operators' keys, safeguards and proposals. Gives [`Reply::Operators`].
    Operators,
    /// From the archive and the permanent records: a page, filtered in the replica. Gives
    /// [`Reply::Scan`].
    Scan(Box<crate::RecordsScan>),
    /// Who controls a program, and which code it runs. Gives [`Reply::Ownership`].
    Ownership(AccountId),
    /// A program's first [`PAGE_MAX`] wake-ups from this name on. Gives [`Reply::WakeUps`].
    WakeUps { program: AccountId, from: u64 },
    /// What is left of an account's live grants. Gives [`Reply::Grants`].
    Grants(AccountId),
    /// An account's status, sub-accounts and agents. Gives [`Reply::Profile`].
    Profile(AccountId),
    /// The accounts to which the operator has given this address as an owner, and which still have
    /// it. Only the operator may ask. Gives [`Reply::Accounts`].
    Payees(PublicKey),
    /// One withdrawal in two steps. Gives [`Reply::WithdrawalRequests`], with one or none.
    WithdrawalRequest { account: AccountId, reference: Reference },
    /// Up to [`PAGE_MAX`] pending ones of an account or of all, by account and reference. Gives
    /// [`Reply::WithdrawalRequests`].
    PendingWithdrawals { account: Option<AccountId>, after: Option<(AccountId, Reference)> },
    /// The schema that is stored with a program's code. Gives [`Reply::Schema`].
    Schema(AccountId),
    /// As `DryRun`, with what the call did. Gives [`Reply::Trace`].
    Trace { sender: AccountId, call: Box<Call>, reader: crate::TraceReader },
    /// An account's shares in the funds among [`PAGE_MAX`] programs, from this one on. Gives
    /// [`Reply::Holdings`].
    Holdings { account: AccountId, from: AccountId },
    /// As [`Query::Key`], and whether this session of the key has a lease. Only gateways ask it, at a
    /// logon. Gives [`Reply::Logon`], or [`Reply::LeasedLogon`].
    Logon { account: AccountId, key: PublicKey, session: crate::SessionId },
    /// The most that an account could buy and sell as a taker at a market's mark. Gives
    /// [`Reply::LargestTrades`].
    LargestTrades { account: AccountId, market: MarketId },
    /// What an account owes after a reversal or a restore, with what it must pay for its customer's other
    /// accounts. Since rules 7. Gives [`Reply::Owed`].
    Owed(AccountId),
    /// The kill switches and limits of an account, its sub-accounts and its family. Since rules 7. Gives
    /// [`Reply::FirmLimits`].
    FirmLimits(AccountId),
    /// The sessions that a key remembers. Only gateways ask it, at a FIX logon. Gives [`Reply::Sessions`].
    Sessions { account: AccountId, key: KeyId },
    /// An account's delay for recoveries, and what is pending. Since rules 7. Gives [`Reply::Recoveries`].
    Recoveries(AccountId),
    /// How far an account's closing has got, and what stands in its way. Only for operators, since rules 7. Gives
    /// [`Reply::Closing`].
    Closing(AccountId),
    /// A page of everybody's orders in some markets. Only gateways ask it. Gives [`Reply::Census`].
    Census(Box<crate::CensusQuery>),
    /// The names of an account's FIX requests, from a place on. Only gateways ask it. Gives [`Reply::Names`].
    Names { account: AccountId, from: u64 },
    /// As `Orders`, for [`OPEN_PAGE_MAX`], with what each has traded. Only gateways ask it. Gives
    /// [`Reply::TradedOrders`].
    TradedOrders { account: AccountId, after: OrderId },
}

/// The accounts in which to look for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Among {
    /// This one.
    Only(AccountId),
    /// Those of which [`Query::ShownAccount`] shows this viewer anything.
    ShownTo(Option<AccountId>),
    /// The one in which an address has used this nonce, or else that with the best claim. The reply's
    /// `session_floor` is the nonce above which the answer is the same. Since rules 6.
    Signed(SessionId),
}

impl Query {
    /// Whether it makes sense only once [accounts are private](Rules::hides_accounts).
    pub fn needs_privacy(&self) -> bool {
        matches!(self, Self::ShownAccount { .. } | Self::Viewers(_) | Self::Liquidatable(_))
    }

    /// Whether its reply may have a whole page of rows.
    pub fn is_paged(&self) -> bool {
        use Query::*;
        match self {
            History { limit, .. } | Orders { limit, .. } | Book { depth: limit, .. } => {
                *limit > 100
            }
            Scan(_) | PendingWithdrawals { .. } | Names { .. } | TradedOrders { .. } => true,
            Chart(query) => matches!(query, crate::ChartQuery::Candles { .. }),
            _ => matches!(self, Activity { .. } | Stories { .. } | Records(_) | Directory { .. }),
        }
    }

    /// Whether a logon or a request may be waiting for its reply, which is small.
    pub fn is_pressing(&self) -> bool {
        use Query::*;
        matches!(
            self,
            Key { .. }
                | Logon { .. }
                | Holder { .. }
                | StreamEnd(_)
                | FirstAnswer(_)
                | Rules
                | BlockTime(_)
        )
    }

    /// The first version of links that has it. Nothing older than 5 is spoken.
    pub fn first_link(&self) -> crate::LinkVersion {
        use Query::*;
        crate::LinkVersion(match self {
            Key { .. } | Keys(_) | Holder { .. } | Viewers(_) | IsSpent { .. } | Rules => 5,
            Account(_) | ShownAccount { .. } | Funded(_) | Maker(_) | Movement { .. } => 5,
            Orders { .. } | Order { .. } | OrderTimes { .. } | Stories { .. } => 5,
            Markets | Book { .. } | Depth { .. } | Marks | Contexts => 5,
            Venue | Fund | Liquidatable(_) => 5,
            Program(_) | Storage { .. } | Memory(_) | QueuePlace(_) | Receipts(_) => 5,
            Ownership(_) | WakeUps { .. } | Grants(_) | Holdings { .. } => 5,
            DryRun { .. } | TradersDryRun { .. } => 5,
            Schema(_) | Trace { .. } => 5,
            StreamEnd(_) | CursorBefore { .. } | History { .. } | FirstAnswer(_) => 5,
            Activity { .. } | Records(_) | Sweep(_) => 5,
            Fees(_) | Operators | Scan(_) => 5,
            Profile(_) | Payees(_) | WithdrawalRequest { .. } | PendingWithdrawals { .. } => 5,
            Permissions(_) | Withdrawals | Withheld(_) | BlockTime(_) | Directory { .. } => 5,
            Receipt(_) | Chart(_) => 5,
            // Gateways refuse these until every replica knows them.
            Owed(_) | FirmLimits(_) | Recoveries(_) | Closing(_) => 5,
            Logon { .. } | Sessions { .. } => 6,
            LargestTrades { .. } => 6,
            Census(_) => 7,
            Names { .. } | TradedOrders { .. } => 8,
        })
    }
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each query names its reply")]
pub enum Reply {
    Key(KeyInfo),
    Keys(Vec<(KeyId, KeyGrant)>),
    Account(AccountInfo),
    Orders(Vec<OrderInfo>),
    Markets(Vec<MarketInfo>),
    Book(BookLevels),
    Venue(VenueInfo),
    Program(ProgramInfo),
    Storage(Option<bytes::Bytes>),
    /// None once the call has settled.
    QueuePlace(Option<u32>),
    DryRun(Receipt),
    StreamEnd(u64),
    /// May be shorter than asked for; empty only at the stream's end.
    History(Vec<(BlockHead, StreamItem)>),
    /// None if the request never ran.
    FirstAnswer(Option<(BlockHead, Update)>),
    /// None if the reference has not run so far.
    Movement(Option<Moved>),
    Rules(Rules),
    Marks(crate::MarksInfo),
    Activity(Happenings),
    Stories(Stories),
    /// The bids and the asks, best first.
    Depth([Vec<(Level, u32)>; 2]),
    Contexts(Vec<MarketContext>),
    /// In rising order.
    Accounts(Vec<AccountId>),
    /// In market order.
    Funded(Vec<(MarketId, Funded)>),
    Records(crate::RecordsPage),
    /// None for one that cannot be dated, and before rules 4.
    OrderTimes(Vec<Option<OrderTime>>),
    Fund(FundInfo),
    Maker(crate::MakerInfo),
    Memory(MemoryInfo),
    IsSpent(bool),
    Sweep(crate::Swept),
    /// Oldest first.
    Receipts(Vec<Receipt>),
    Permissions(Permissions),
    Withdrawals(crate::WithdrawalsInfo),
    Withheld(Atoms),
    BlockTime(Millis),
    Directory(Vec<AccountSummary>),
    Candles(crate::Candles),
    /// In market order.
    Days(Vec<crate::MarketDay>),
    Fees(crate::FeesInfo),
    Operators(crate::OperatorsInfo),
    /// One key for each record, or none if no request of its subject caused it.
    Scan(crate::RecordsPage, Vec<Option<KeyId>>),
    Ownership(crate::Ownership),
    /// The time on the programs' clock, and the wake-ups by name.
    WakeUps(Millis, Vec<crate::WakeUp>),
    /// By program.
    Grants(Vec<(AccountId, crate::LastingGrant)>),
    Profile(crate::AccountProfile),
    WithdrawalRequests(Vec<crate::WithdrawalRequest>),
    /// With how often the program's code has changed.
    Schema {
        text: Option<bytes::Bytes>,
        upgrades: u32,
    },
    Trace(Box<crate::CallTrace>),
    Holdings(crate::funds::HoldingsPage),
    Logon {
        key: KeyInfo,
        has_lease: bool,
        /// The account's master, or else itself.
        customer: AccountId,
    },
    /// The purchase and the sale, each with its initial margin.
    LargestTrades([(Lots, Atoms); 2]),
    Owed(Atoms),
    /// From rules 7 on, in place of a [`Reply::Logon`] that has a lease.
    LeasedLogon {
        key: KeyInfo,
        /// The number of the request that last renewed the lease.
        renewed_by: u64,
        customer: AccountId,
    },
    FirmLimits(Box<crate::FirmInfo>),
    /// Each with the number of its last request.
    Sessions(Vec<(SessionId, u64)>),
    Recoveries(crate::RecoveryInfo),
    Closing(Box<crate::ClosingInfo>),
    Census(Box<crate::CensusPage>),
    Names(Box<crate::Names>),
    TradedOrders(Vec<(OrderInfo, Lots)>),
}

impl Reply {
    /// About how many items it has, by which the work of passing it on can be judged.
    pub fn rows(&self) -> usize {
        match self {
            Self::Orders(it) => it.len(),
            Self::Census(it) => it.orders.len(),
            Self::Names(it) => it.first.len() + it.later.len(),
            Self::TradedOrders(it) => it.len(),
            Self::Markets(it) => it.len(),
            Self::WakeUps(_, it) => it.len(),
            Self::Holdings(it) => it.shares.len(),
            Self::Directory(it) => it.len(),
            Self::WithdrawalRequests(it) => it.len(),
            Self::Candles(it) => it.rows.len(),
            Self::Days(it) => it.len(),
            Self::Trace(it) => it.steps.len(),
            Self::Contexts(it) => it.len(),
            Self::Marks(it) => it.markets.len(),
            Self::Book(it) => it.bids.len() + it.asks.len(),
            Self::Depth([bids, asks]) => bids.len() + asks.len(),
            Self::History(it) => it.iter().map(|(_, item)| item.rows()).sum(),
            Self::Activity(it) => it.items.len(),
            Self::Stories(it) => it.orders.len(),
            Self::Records(it) | Self::Scan(it, _) => it.records.len(),
            _ => 1,
        }
    }
}

/// Why a query has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum QueryError {
    /// The engine turned the query down.
    #[error("{0}")]
    Rejected(crate::Reject),
    #[error("the cursor is older than the archive's retention")]
    TooOld,
    #[error("the cursor is beyond the end of the stream")]
    BeyondEnd,
    #[error("too many queries are waiting; try again")]
    Busy,
    #[error("no replica has caught up with the log, or can read the records asked for; try again")]
    Unavailable,
    #[error("the cursor is of an abandoned history: the venue was restored to a time before it")]
    Abandoned,
    #[error("it needs newer rules than those in force; see `kestrel cluster activate`")]
    RulesNotActive,
}

/// A reply, and the block that it is exact for.
pub type QueryResult = Result<(BlockHead, Reply), QueryError>;

/// A live key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    /// Its account.
    pub account: AccountId,
    /// Its number there.
    pub id: KeyId,
    /// Its rights.
    pub role: Role,
    /// A new session needs an id above this.
    pub session_floor: SessionId,
    /// The account's last update.
    pub last_update: UpdateSeq,
}

/// A line of the operator's list of accounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSummary {
    /// Its number.
    pub id: AccountId,
    /// Its live keys with an owner's rights.
    pub owners: Vec<PublicKey>,
    /// That of all its pools, cross and isolated.
    pub collateral: Atoms,
    /// That of all its pools.
    pub equity: Atoms,
    /// The markets in which it is long or short.
    pub positions: u32,
    /// Its live orders.
    pub open_orders: u32,
    /// Set if it is a program's.
    pub program: Option<ProgramInfo>,
}

/// An account's money and positions, at current mark prices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountInfo {
    /// Which.
    pub id: AccountId,
    /// Cross collateral.
    pub collateral: Atoms,
    /// Cross collateral, plus cross positions' unrealised profit and unpaid funding.
    pub equity: Atoms,
    /// What cross positions and open orders need.
    pub initial_margin: Atoms,
    /// Below this equity, the cross positions can be liquidated.
    pub maintenance_margin: Atoms,
    /// What could leave the account now.
    pub withdrawable: Atoms,
    /// Live orders.
    pub open_orders: u32,
    /// When the dead-man switch fires.
    pub dead_man: Option<Millis>,
    /// Each market in which it has a position, orders or settings, in market order.
    pub positions: Vec<PositionInfo>,
}

impl AccountInfo {
    /// The collateral of all its pools.
    pub fn total_collateral(&self) -> Atoms {
        self.collateral + self.positions.iter().filter_map(|it| it.isolated).sum()
    }

    /// The equity of all its pools.
    pub fn total_equity(&self) -> Atoms {
        self.equity + self.positions.iter().filter_map(PositionInfo::isolated_equity).sum()
    }

    /// The same, but for all that tells of its orders other than the margin that they need.
    pub fn without_orders(mut self) -> Self {
        self.positions.retain(|it| it.lots.0 != 0 || it.isolated.is_some());
        self.positions.iter_mut().for_each(|it| (it.bid_lots, it.ask_lots) = Default::default());
        Self { open_orders: 0, dead_man: None, ..self }
    }
}

/// An account's stake in one market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionInfo {
    /// Where.
    pub market: MarketId,
    /// The position.
    pub lots: NetLots,
    /// What it cost to open: negative when short.
    pub cost: Atoms,
    /// Its value at the mark price, less its cost.
    pub unrealised: Atoms,
    /// Funding that it has earned, or owes if negative, and that is not yet in its collateral.
    pub funding: Atoms,
    /// Open size of resting buy orders.
    pub bid_lots: Lots,
    /// Open size of resting sell orders.
    pub ask_lots: Lots,
    /// The chosen leverage.
    pub leverage: u16,
    /// Collateral set aside, if the position is isolated.
    pub isolated: Option<Atoms>,
}

impl PositionInfo {
    /// The equity of its own pool, if it is isolated.
    pub fn isolated_equity(&self) -> Option<Atoms> {
        Some(self.isolated? + self.unrealised + self.funding)
    }
}

/// The funding that an account has earned in a market under rules that keep a ledger, or paid if
/// negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Funded {
    /// With any position.
    pub all_time: Atoms,
    /// Since its position was opened, or flipped.
    pub since_open: Atoms,
    /// Since its last fill.
    pub since_change: Atoms,
}

/// A live order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderInfo {
    /// The order, with its open size.
    pub order: Order,
    /// Its place in the queue.
    pub order_id: OrderId,
    /// Its tag, and its trigger if that has not fired.
    pub extras: OrderExtras,
}

/// When a live order took its place in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTime {
    /// That place.
    pub order_id: OrderId,
    /// It may be late by a ten-thousandth of its age.
    pub time: Millis,
    /// It had not by the end of this block.
    pub after: BlockId,
    /// The place that it had before any replace under rules 4, and a block by whose end it had none. That
    /// block is the default if it may be older than those rules.
    pub origin: (OrderId, BlockId),
    /// It took that first place no earlier than this.
    pub not_before: Millis,
}

/// A market today.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketInfo {
    /// Which.
    pub id: MarketId,
    /// Its listing, with the current terms.
    pub spec: MarketSpec,
    /// What it accepts.
    pub status: MarketStatus,
    /// The mark price.
    pub mark: Ticks,
    /// When that was set.
    pub mark_time: Millis,
    /// The best bid.
    pub bid: Option<Ticks>,
    /// The best ask.
    pub ask: Option<Ticks>,
    /// The last funding rate: longs pay when it is positive.
    pub funding_rate: Ppm,
    /// The sum of long positions.
    pub open_interest: Lots,
    /// The last trade's number.
    pub last_trade: TradeSeq,
}

/// A market, with what stands behind its mark and its next funding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketContext {
    /// The market.
    pub info: MarketInfo,
    /// How far its mark is trusted.
    pub trust: crate::Trust,
    /// What the oracle keys say: the mark, unless a jump has yet to stand.
    pub oracle: Ticks,
    /// The mean of this interval's samples of the premium, if it has any.
    pub premium: Option<Ppm>,
    /// The rate that would be paid if the interval ended now.
    pub next_rate: Ppm,
    /// The bid and the ask by which the book has the depth that counts for funding, if both do.
    pub impact: Option<(Ticks, Ticks)>,
}

/// The venue's totals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VenueInfo {
    /// Accounts opened, programs included.
    pub accounts: u32,
    /// Live orders.
    pub open_orders: u64,
    /// All deposits, less all withdrawals.
    pub net_deposits: Atoms,
    /// The insurance fund's equity at the marks; or, if negative, the venue's [debt](Self::debt).
    pub insurance: Atoms,
    /// Trading and gas fees earned, and not withdrawn.
    pub fees: Atoms,
    /// Funding paid and not yet collected.
    pub funding: Atoms,
    /// All programs' cash.
    pub cash: Atoms,
    /// Held for the fees of queued calls.
    pub escrow: Atoms,
    /// Calls waiting to settle.
    pub queued_calls: u32,
    /// The accounts that are failing, and so wait for the engine to liquidate them.
    pub liquidations_pending: u32,
    /// The time of the oldest mark price of a market that is open, or unsettled and held.
    pub oldest_mark: Option<Millis>,
    /// The current limits.
    pub limits: Limits,
}

impl VenueInfo {
    /// Losses that neither the insurance fund nor the gains that caused them could bear. The fund's
    /// income repays it first.
    pub fn debt(&self) -> Atoms {
        (-self.insurance).max(Atoms::ZERO)
    }

    /// What the insurance fund holds, which is nothing while there is debt.
    pub fn fund(&self) -> Atoms {
        self.insurance.max(Atoms::ZERO)
    }
}

/// What the insurance fund holds, and how much it may be left with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FundInfo {
    /// Its account, from its first takeover on. [`VenueInfo::insurance`] is then that account's equity.
    pub account: Option<AccountId>,
    /// In market order.
    pub positions: Vec<PositionInfo>,
    /// Whether liquidations are carried over to the next block, and hold back withdrawals.
    pub is_behind: bool,
    /// By market, the most that any other account's position may be worth.
    pub position_caps: Vec<Option<Atoms>>,
}

/// A deployed program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramInfo {
    /// Its account.
    pub id: AccountId,
    /// Who deployed it.
    pub deployer: AccountId,
    /// The size of its code.
    pub code_bytes: u32,
    /// Its slow-lane cash.
    pub cash: Atoms,
}
