//! What a request can ask for. Each operation gets exactly one result [`crate::Event`].

use crate::{call::*, keys::*, making::*, market::*, movement::Movement, units::*};
use serde::{Deserialize, Serialize};

/// How long an order lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    /// Trades what it can, and rests.
    GoodTillCancel,
    /// Trades what it can, and is removed.
    ImmediateOrCancel,
    /// Rests, or is rejected if it would trade.
    PostOnly,
    /// Trades in full, or not at all.
    FillOrKill,
}

impl TimeInForce {
    /// Whether the order never rests in the book.
    pub fn is_immediate(self) -> bool {
        matches!(self, Self::ImmediateOrCancel | Self::FillOrKill)
    }
}

/// A limit order. A market order is an immediate one whose price is its bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The account's name for it.
    pub client_id: ClientOrderId,
    /// Where.
    pub market: MarketId,
    /// Which way.
    pub side: Side,
    /// The worst price at which it trades.
    pub price: Ticks,
    /// How much.
    pub lots: Lots,
    /// How long it lives.
    pub tif: TimeInForce,
    /// Whether it may only shrink the position.
    pub reduce_only: bool,
}

/// The mark price at which a waiting order enters the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    /// A buy fires at or above this mark, a sell at or below it.
    Stop(Ticks),
    /// A buy fires at or below this mark, a sell at or above it.
    TakeProfit(Ticks),
}

/// The rarely used parts of an order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderExtras {
    /// A second name, unique among the account's live orders.
    pub tag: Option<OrderTag>,
    /// Holds the order back until the mark price reaches a level.
    pub trigger: Option<Trigger>,
}

/// Names one of the sender's live orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderRef {
    /// By client id.
    Id(ClientOrderId),
    /// By tag.
    // Boxed to keep the common operations small.
    Tag(Box<OrderTag>),
}

impl OrderRef {
    /// Whether it is the name of this order.
    pub fn names(&self, order: &Order, extras: Option<&OrderExtras>) -> bool {
        self.is_either(Some(order.client_id), extras.and_then(|it| it.tag))
    }

    /// Whether it is this client id or this tag.
    #[inline]
    pub fn is_either(&self, id: Option<ClientOrderId>, tag: Option<OrderTag>) -> bool {
        match self {
            Self::Id(own) => id == Some(*own),
            Self::Tag(own) => tag == Some(**own),
        }
    }

    /// Whether an event is a fill of the order that it names.
    pub fn is_filled_by(&self, event: &crate::Event) -> bool {
        matches!(event, crate::Event::Filled(fill) if self.is_either(fill.client_id, fill.tag))
    }
}

/// How a position is backed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarginMode {
    /// By the whole account.
    Cross,
    /// By collateral set aside for it alone.
    Isolated,
}

/// One operation of a request. If it fails, its result is the event `Rejected`. Otherwise it is the event that is
/// named here, or else `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Op {
    /// Places an order. Gives `Placed`.
    Place { order: Order, extras: Option<Box<OrderExtras>> },
    /// Removes an order. Gives `Cancelled` or `Gone`.
    Cancel(OrderRef),
    /// Gives an order a new price and a new open size. Only a reduction keeps its queue place. Gives `Replaced` or
    /// `Gone`.
    Replace { order: OrderRef, price: Ticks, lots: Lots },
    /// Removes the account's orders in one market, or in all.
    CancelAll { market: Option<MarketId> },
    /// Arms the dead-man switch to cancel everything at a time, or disarms it.
    SetDeadMan { at: Option<Millis> },
    /// Chooses the leverage and margin mode for a market.
    SetLeverage { market: MarketId, leverage: u16, mode: MarginMode },
    /// Moves collateral into an isolated position, or out of it if negative.
    AdjustIsolated { market: MarketId, amount: Box<Atoms> },
    /// Takes money out of the venue. `Move` does so only once for a reference.
    Withdraw(Box<Atoms>),
    /// Lets another key act for the account. Gives `KeyAdded`.
    AddKey(Box<KeyGrant>),
    /// Ends a key's rights, from this place in the log on. Gives `KeyRevoked`.
    RevokeKey(KeyId),
    /// Queues a call or a deployment in the slow lane. Gives `Queued`, and later a `Receipt`.
    Call(Box<Call>),
    /// Gives this key's prices, whose median over all keys is the mark. Oracle only.
    SetPrices(Vec<(MarketId, Ticks)>),
    /// Runs the venue. Operator only.
    Admin(Box<Admin>),
    /// Moves money in or out, unless its reference has already done so.
    Move(Box<Movement>),
    /// As `Replace`, but it states the whole order and never takes liquidity.
    Modify(Box<Modify>),
    /// Shows the account's margin and positions to `viewer` and the programs that `viewer` has
    /// deployed, or stops.
    SetViewer { viewer: AccountId, sees: bool },
    /// Keeps one of the account's queued calls from committing at any time later than `at`. Time 0
    /// cancels it. `None` is the last call that this request has queued. An expiry is never put off.
    ExpireCall { call: Option<crate::CallId>, at: Millis },
    /// Makes the account's post-only quotes in a market these. Unchanged ones keep their place. Gives `Quoted`.
    Quote(Box<Ladder>),
    /// Sets or ends the protection of the quotes in a market, or in all together. It ends a freeze.
    Protect { market: Option<MarketId>, protection: Option<Box<Protection>> },
    /// Has the account's quotes pulled when this session is cut off, or no longer.
    CancelOnDisconnect(Option<Box<Lease>>),
    /// Gateways send it when a session of this key is cut off after its request `seq`. From another session of a
    /// wallet, it replaces that session's lease with the sender's. With `seq` 0 it ends nothing. If only a `Cancel`
    /// follows that, the request is *under the session's lease*, and this operation does not count towards its
    /// 1,000. The whole request is then rejected as `Expired` if it needs the lease and that has ended, or if its
    /// wallet has moved to another socket.
    Disconnect { session: SessionId, seq: u64 },
    /// Sets how much memory the sender pays a deposit for, for the programs that an account deploys.
    ReserveMemory { deployer: AccountId, bytes: u64 },
    /// Allows something for the account, or denies it.
    Permit { permission: Permission, allowed: bool },
    /// Acts on a program that the sender owns.
    Manage { program: AccountId, action: Box<crate::Manage> },
    /// Gives a program a lasting grant in place of any other, or revokes it.
    Grant { program: AccountId, grant: Option<Box<crate::LastingGrant>> },
    /// Opens a sub-account with a name that none of the account's others has.
    OpenSubAccount(Box<str>),
    /// Adds a trader's key under a name, and ends the one that had the name.
    ApproveAgent(Box<crate::Agent>),
    /// Makes a bracket of orders that the request goes on to place.
    Bracket(Box<crate::Bracket>),
    /// As `Modify`, but for another trigger or tag it places a new order instead of the old one.
    Supersede(Box<Modify>),
    /// Makes 1 to 4 changes to the kill switch or the limits of one account of the sender's family, or else of the
    /// whole family. The sender must be its master.
    SetFirmLimits { account: Option<AccountId>, changes: Box<[crate::FirmChange]> },
    /// Stops the pending [recovery](crate::KeyRecovery) of the sender's account.
    VetoRecovery,
    /// Gateways send it after a FIX client's order, cancel or replace, as the second of two operations. It has the
    /// venue remember the client's name for that. After a cancel or a replace, it gives `Named`.
    Name(Box<crate::Naming>),
}

impl Lots {
    const IN_ALL: u64 = 1 << 62;

    /// For a replace: the size that the order is to have together with what it has traded by then.
    pub fn in_all(self) -> Self {
        Self(self.0 | Self::IN_ALL)
    }

    /// The total that it states, if it comes from [`Self::in_all`].
    #[inline(always)]
    pub fn total(self) -> Option<Self> {
        (self.0 & Self::IN_ALL != 0).then_some(Self(self.0 & !Self::IN_ALL))
    }
}

/// A live order as its sender wants it to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Modify {
    /// Which order.
    pub name: OrderRef,
    /// What it becomes. It keeps its own time in force, and its client id unless it is superseded.
    pub order: Order,
    /// Its trigger, and perhaps its tag.
    pub extras: OrderExtras,
}

impl Modify {
    /// Whether it asks for no more than a new price, size and tag, and another trigger in place of one.
    pub fn is_of_kind(&self, live: &Order, extras: &OrderExtras) -> bool {
        let kind = |it: &Order| (it.market, it.side, it.reduce_only, it.tif.is_immediate());
        kind(&self.order) == kind(live) && self.extras.trigger.is_some() == extras.trigger.is_some()
    }

    /// Whether a new price and size are all that it asks of a live order.
    pub fn fits(&self, live: &Order, extras: &OrderExtras) -> bool {
        self.is_of_kind(live, extras)
            && self.extras.trigger == extras.trigger
            && self.extras.tag.is_none_or(|tag| Some(tag) == extras.tag)
    }
}

impl Op {
    /// Places a plain order.
    pub fn place(order: Order) -> Self {
        Self::Place { order, extras: None }
    }

    /// Cancels by client id.
    pub fn cancel(client_id: ClientOrderId) -> Self {
        Self::Cancel(OrderRef::Id(client_id))
    }

    /// Ends nothing, as requests are numbered from 1. Just before the cancel that ends a wallet's action, it
    /// makes the action expire if its wallet has moved on from this session's lease, or if it
    /// [needs](Self::needs_running_lease) that lease and it has ended.
    pub fn under_lease(session: SessionId) -> Self {
        Self::Disconnect { session, seq: 0 }
    }

    /// Cancels nothing. After the items of a wallet's action, it says that this token stands for the signature. The
    /// action then runs only while the token is live.
    pub fn under_token(token: KeyId) -> Self {
        Self::cancel(ClientOrderId(crate::TOKEN_MARK << u32::BITS | u64::from(token.0)))
    }

    /// After a wallet's lease, it ends that wallet's lease in another session for good, and spares the quotes in the
    /// new one's markets. It does nothing if the new one was rejected.
    pub fn replacing_lease(session: SessionId) -> Self {
        Self::Disconnect { session, seq: u64::MAX }
    }

    /// Whether, if it is sent under a lease, it runs only while that does.
    pub fn needs_running_lease(&self) -> bool {
        self.order_ids() > 0 && self.class().purpose == crate::Purpose::AddsRisk
    }

    /// The live order that it acts on, if it names one.
    pub fn target(&self) -> Option<&OrderRef> {
        self.class().target
    }
}

/// An operator's action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Admin {
    /// Opens the next account, with these owner keys and a first deposit.
    OpenAccount { owners: Vec<PublicKey>, deposit: Atoms },
    /// Credits money that has arrived at the venue.
    Deposit { account: AccountId, amount: Atoms },
    /// Adds outside money to the insurance fund.
    FundInsurance(Atoms),
    /// Lists the next market, with its first mark price.
    ListMarket { spec: MarketSpec, mark: Ticks },
    /// Opens, restricts or halts a market.
    SetStatus { market: MarketId, status: MarketStatus },
    /// Cancels a market's orders and closes its positions at a final price.
    SettleMarket { market: MarketId, price: Ticks },
    /// Changes a market's margin rates, fees and position limit.
    SetTerms { market: MarketId, terms: MarketTerms },
    /// Changes the venue's limits.
    SetLimits(Limits),
    /// Changes the guards on marks and prices.
    SetGuards(crate::Guards),
    /// Takes trading and gas fees out of the venue, as far as they exceed its debt.
    WithdrawFees(Atoms),
    /// From the next boundary on, runs a program for nobody, or lets it run again.
    PauseProgram { program: AccountId, paused: bool },
    /// Changes the most that one account's position in a market may be worth at the mark.
    SetPositionCap { market: MarketId, value: Atoms },
    /// Chooses whether a market's takers wait for their block's close, behind cancels and quotes.
    HoldTakers { market: MarketId, holds: bool },
    /// Raises one account's limits above the venue's. Zeroes take that back.
    SetAccountLimits { account: AccountId, limits: AccountLimits },
    /// Gives an owner to an account that has none who can log on.
    GrantOwner { account: AccountId, key: PublicKey },
    /// Changes only some settings. It is told as the action that sets them all, as they then are.
    Amend(crate::Amendment),
    /// Gives a read-only key, and so a token, to an account that has no owner who can log on.
    GrantReader { account: AccountId, key: PublicKey },
    /// Stops all money from leaving the venue, or lets it leave again, also after a restore.
    HoldWithdrawals { held: bool },
    /// Replaces the table of fee tiers, which begins with tier 1.
    SetFeeTiers(Vec<crate::FeeRates>),
    /// Puts an account in a fee tier. Tier 0 pays each market's own fees.
    SetFeeTier { account: AccountId, tier: FeeTier },
    /// Gives an operator's key just these roles, and adds the key if it is new.
    SetOperator { key: PublicKey, roles: crate::OperatorRoles },
    /// Changes what one operator's key may do alone, or lets each do all that its roles allow.
    SetSafeguards(Option<crate::Safeguards>),
    /// Runs what another key has proposed.
    Approve(ProposalId),
    /// Takes back what this key has proposed.
    Retract(ProposalId),
    /// Sets the least delay of upgrades, for the programs that are deployed from now on.
    SetUpgradeDelay(Millis),
    /// Chooses whether withdrawals are requests that custody confirms or voids.
    SetTwoStepWithdrawals { on: bool },
    /// Restricts a customer's account and its sub-accounts, or makes it active again.
    SetAccountStatus { account: AccountId, status: crate::AccountStatus },
    /// Removes their orders in one market, or in all.
    CancelOrders { account: AccountId, market: Option<MarketId> },
    /// Sets the most that their limits can be, whatever the venue's are.
    SetAccountCeilings { account: AccountId, ceilings: crate::SomeAccountLimits },
    /// Lets the delay of a program's announced upgrade run although some of its users cannot leave.
    WaiveExits { program: AccountId },
    /// Keeps what a firm had set in blocks that a restore abandons. No operator's key can send it.
    KeepFirmLimits { scope: crate::FirmScope, limits: crate::FirmLimits },
    /// Begins a [recovery](crate::KeyRecovery), once a second key has approved it.
    Recover { account: AccountId, key: PublicKey },
    /// Stops an account's pending one.
    CancelRecovery { account: AccountId },
    /// Sets their delay for the accounts that are opened from now on, and lengthens every shorter one.
    SetRecoveryDelay(Millis),
    /// Begins the [closing](crate::Closing) of an account, or changes its terms.
    CloseAccount(crate::ClosingTerms),
}
