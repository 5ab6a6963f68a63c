//! What happens to an account. Its events are enough to rebuild its orders and positions.

use crate::{
    accounting::*, call::Receipt, fill::*, movement::Moved, op::*, rules::Rules, units::*,
};
use serde::{Deserialize, Serialize};

/// Why an order was removed other than by a cancel that named it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RemoveReason {
    /// The rest of an immediate order.
    Unfilled,
    /// The account asked to cancel all.
    CancelAll,
    /// The account's own incoming order would have traded with it.
    SelfTrade,
    /// The account lacked the margin when it matched or triggered.
    MarginShort,
    /// It would no longer reduce the position.
    ReduceOnly,
    /// The dead-man switch fired.
    DeadMan,
    /// The account is being liquidated.
    Liquidation,
    /// The market was settled.
    MarketSettled,
    /// It reached the bound on matching work.
    WorkLimit,
    /// It would have traded, or rested, too far through the mark.
    PriceBand,
    /// Its next trade needed a mark that can be trusted.
    StalePrice,
    /// Its fill would have taken a program's account past the loss limit that the program set.
    LossLimit,
    /// The account's maker protection pulled its quotes.
    Protection,
    /// A session that had asked for this was cut off.
    Disconnected,
    /// The operator cancelled it, or restricted its account.
    Operator,
    /// Its bracket has no more use for it.
    Bracket,
    /// A new order has taken its place.
    Superseded,
    /// It was held, and its placing has been rejected at its turn.
    Rejected(Reject),
    /// The account's own firm has turned its kill switch on, or has set a limit that forbids the order.
    Firm,
}

/// Why collateral changed other than by a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferReason {
    /// Money entered the venue.
    Deposit,
    /// Money left the venue.
    Withdrawal,
    /// A funding payment, as rules 1 and 2 tell it.
    Funding(MarketId),
    /// The insurance fund covered a loss, took a share of the gain that caused one, or withheld or
    /// returned a withdrawal's share of the debt. In the fund's own account:
    /// a block's fees and deposits, less the losses that it covered.
    Insurance,
    /// Money moved to or from this program's cash.
    Program(AccountId),
    /// A call's largest possible fee was held, or the unused part returned.
    Gas,
    /// A position's funding since its last payment or fill.
    FundingPaid {
        /// Where.
        market: MarketId,
        /// The market's latest rate.
        rate: Ppm,
        /// The position that paid or was paid.
        position: NetLots,
    },
    /// The fee for being liquidated in this market.
    LiquidationFee(MarketId),
    /// That fee, paid to the program that liquidated this account.
    LiquidationReward(AccountId),
    /// A withdrawal was requested, and is for custody to confirm or void.
    WithdrawalRequested,
    /// Custody voided one.
    WithdrawalVoided,
    /// The operator took a deposit back.
    DepositReversed,
    /// A transfer to or from this account.
    Transfer(AccountId),
    /// A transfer between a master and its sub-account, of which this is the other.
    SubAccount(AccountId),
}

impl TransferReason {
    /// The same reason, as these rules tell it.
    pub fn under(self, rules: Rules) -> Self {
        match self {
            _ if rules.keeps_ledger() => self,
            Self::FundingPaid { market, .. } => Self::Funding(market),
            Self::LiquidationFee(_) => Self::Insurance,
            Self::LiquidationReward(target) => Self::Program(target),
            older => older,
        }
    }
}

/// Why the engine turned an operation down. It had no effect, and the answer is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Reject {
    #[error("the request expired before it ran")]
    Expired,
    #[error("this key may not do that")]
    NotPermitted,
    #[error("unknown market")]
    UnknownMarket,
    #[error("unknown account")]
    UnknownAccount,
    #[error("unknown program")]
    UnknownProgram,
    #[error("unknown key")]
    UnknownKey,
    #[error("the market is not open")]
    MarketNotOpen,
    #[error("price out of range")]
    PriceOutOfRange,
    #[error("size out of range, or worth too little to rest")]
    SizeOutOfRange,
    #[error("amount out of range")]
    AmountOutOfRange,
    #[error("leverage out of range")]
    LeverageOutOfRange,
    #[error("time out of range")]
    TimeOutOfRange,
    #[error("a setting is out of range")]
    SettingOutOfRange,
    #[error("a live order already has this client id or tag")]
    DuplicateClientId,
    #[error("the name or key is already in use")]
    AlreadyInUse,
    #[error("a post-only order would trade")]
    WouldCross,
    #[error("a fill-or-kill order cannot fill in full")]
    CannotFill,
    #[error("a reduce-only order would not reduce the position")]
    WouldIncrease,
    #[error("not enough margin")]
    MarginShort,
    #[error("not enough cash")]
    CashShort,
    #[error("the position would pass the market's limit, or the firm's own")]
    PositionLimit,
    #[error("too many open orders")]
    OpenOrderLimit,
    #[error("too many operations in this block, or changes of settings of late")]
    RateLimit,
    #[error("no room for another key, account or market")]
    TableFull,
    #[error("the margin mode cannot change, or does not allow this")]
    MarginMode,
    #[error("the mark price is stale, halted or jumping")]
    StalePrice,
    #[error("the account is healthy or has no such position")]
    NotLiquidatable,
    #[error("the account's last owner or operator key cannot be revoked")]
    LastKey,
    #[error("the gas limit is out of range")]
    GasOutOfRange,
    #[error("the input or code is too large")]
    TooLarge,
    #[error("too much gas is queued")]
    QueueFull,
    #[error("the reference has already been used for a different movement")]
    ReferenceInUse,
    #[error("the account has made too many small withdrawals; withdraw 10 or more")]
    TooManySmallWithdrawals,
    #[error("the account has no such call in the queue")]
    UnknownCall,
    #[error("withdrawals wait until the engine has caught up with liquidations; try again")]
    LiquidationsPending,
    #[error("maker protection has frozen the account's quotes")]
    Frozen,
    #[error("the deployer's programs have used their memory; see `kestrel program reserve`")]
    MemoryFull,
    #[error("the venue is in debt, and a withdrawal must leave its share behind; withdraw less")]
    VenueInDebt,
    #[error("a fill-or-kill order would have to meet too many resting orders; send a smaller one")]
    TooManyMatches,
    #[error(
        "the operator holds withdrawals, or the account still owes one from before a restore or a reversed deposit"
    )]
    WithdrawalsHeld,
    #[error(
        "the account, or a fund that it would pay into, still owes a withdrawal from before a restore or a reversed deposit, and may only cancel and reduce"
    )]
    OwesWithdrawal,
    #[error("that takes a second operator's key with the same roles")]
    NeedsSecondKey,
    #[error("no such proposal is waiting; it may have been approved, or have expired")]
    UnknownProposal,
    #[error("the program has no such live order")]
    UnknownOrder,
    #[error("an upgrade of the program is under way")]
    Upgrading,
    #[error("an upgrade needs old and new code that both export `migrate`")]
    NotUpgradable,
    #[error("this venue's withdrawals are in two steps; request one, with its destination")]
    NeedsDestination,
    #[error("this venue's withdrawals are in one step, and take no destination")]
    NotTwoStep,
    #[error("the account has no pending withdrawal with that reference and amount")]
    NotPending,
    #[error("no deposit to an account has that reference")]
    UnknownDeposit,
    #[error("the operator has restricted this account")]
    AccountRestricted,
    #[error("the account has made as many transfers as a day allows")]
    TooManyTransfers,
    #[error("the firm's kill switch has blocked this account")]
    Blocked,
    #[error("the firm allows only reduce-only orders in this market")]
    MarketNotAllowed,
    #[error("the order is larger than the firm allows")]
    OrderTooLarge,
    #[error("that needs the safeguards to be on")]
    NeedsSafeguards,
    #[error("an operator's key is newer than the account's delay for recoveries")]
    KeyTooNew,
    #[error("the account has no pending recovery")]
    NoRecovery,
    #[error("the account has vault shares, owns a program or has paid a deposit for memory")]
    TiedToProgram,
    /// The account, or the one that would get the money, the key or the program, is closed or is being closed.
    #[error("the account is closed, or is being closed")]
    AccountClosed,
}

/// Something that happened to an account.
///
/// An answer has one *result* for each operation, in order, and each is followed by its *consequences*. Events have
/// no lengths, so a client must be able to read past all that its account can get. Those after `Unknown` always
/// come inside that envelope, which a client can skip. So does an earlier event that holds something newer than
/// itself, such as a new reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Event {
    /// Result: the order was accepted. It is live until it is filled, cancelled or removed.
    Placed { order: Order, order_id: OrderId, extras: Option<Box<OrderExtras>> },
    /// Result: the order was cancelled with `lots` open.
    Cancelled { client_id: ClientOrderId, market: MarketId, lots: Lots },
    /// Result: the order now has this price and open size.
    Replaced {
        client_id: ClientOrderId,
        market: MarketId,
        order_id: OrderId,
        price: Ticks,
        lots: Lots,
    },
    /// Result: the order to cancel or replace is not live.
    Gone(OrderRef),
    /// Result: the operation was turned down.
    Rejected { client_id: Option<ClientOrderId>, reason: Reject },
    /// Result: the operation succeeded, and has nothing more to tell.
    Done,
    /// Result: the call is in the queue, behind `ahead` others.
    Queued { call: CallId, ahead: u32 },
    /// Result: the key was added.
    KeyAdded(KeyId),
    /// Result: the key was revoked.
    KeyRevoked(KeyId),
    /// Result: the account was opened.
    AccountOpened(AccountId),
    /// Result: the market was listed.
    MarketListed(MarketId),
    /// Consequence: a trade.
    Filled(Box<Fill>),
    /// Consequence: an order was removed with `lots` open.
    Removed { client_id: ClientOrderId, market: MarketId, lots: Lots, reason: RemoveReason },
    /// Consequence: a waiting order's trigger fired, and it entered the book.
    Triggered { client_id: ClientOrderId, market: MarketId, order_id: OrderId },
    /// Consequence: collateral changed by `amount`.
    Transfer { amount: Box<Atoms>, reason: TransferReason },
    /// Consequence: one of the account's calls settled.
    Receipt(Box<Receipt>),
    /// Consequence: the reference under which money has just moved, or had moved before.
    Moved(Box<Moved>),
    /// Consequence: what the account holds. It comes soon after each midnight UTC, and after a step back of the time.
    Balance(Box<Balance>),
    /// Consequence, for the venue's account: the markets whose worth changed in this block.
    Marked(Box<[Marked]>),
    /// Consequence, for the venue's account: what the operator has just done.
    Administered(Box<Admin>),
    /// Consequence, for the venue's account: money has entered or left the venue.
    Custody(Box<Custody>),
    /// Consequence: the order that has just been rejected, so that its story can be told.
    Declined { order: Order, extras: Option<Box<OrderExtras>>, reason: Reject },
    /// Result: a ladder is set. `kept` orders stay as they were, and the next `changes` results are
    /// those of its cancels, replaces and places.
    Quoted { kept: u16, changes: u16 },
    /// Consequence: maker protection has pulled the quotes in a market, or in all. New ones are
    /// refused until this time, or else until it is set again.
    Frozen { market: Option<MarketId>, until: Option<Millis> },
    /// Consequence, for the venue's account: the members or the rules have changed.
    Lineup(Box<crate::Lineup>),
    /// Consequence, for the venue's account: something that a restore must not undo.
    Memo(Box<crate::Memo>),
    /// Consequence: an envelope. Each of its fields holds an event. Take the first that you can decode, or else
    /// skip it.
    Unknown(Box<crate::envelope::Envelope>),
    /// Consequence: what an order has traded that has just been replaced, or is about to be removed.
    FilledSoFar(Box<FilledSoFar>),
    /// Result, for the venue's account: the operation has not run, and waits for a second key.
    Proposed(Box<crate::Proposal>),
    /// Consequence, for the venue's account: the operation that has just run was this proposal's.
    Approved(Box<crate::Proposal>),
    /// Consequence: a program's owner, code, pause or lasting grant has changed.
    ProgramChanged(Box<crate::ProgramChanged>),
    /// Consequence, for the venue's account: a step of a withdrawal, or the reversal of a deposit.
    CustodyStep(Box<crate::CustodyStep>),
    /// Consequence, for the venue's account: how much of a deposit its reversals have yet to recover.
    Unrecovered(Box<Atoms>),
    /// Consequence, at the end of an answer: so many of its orders are held, and each will have a turn in this block.
    /// The result of an immediate one is `Done` so far.
    Held { orders: u32 },
    /// Consequence, at the start of an update: the rest of that is what a held order's turn did to its account.
    Turn(Box<crate::Turn>),
    /// Consequence, also for the venue's account: a step in giving the account a new owner.
    Recovery(Box<crate::RecoveryStep>),
    /// Consequence, also for the venue's account: the closing of the account has reached another stage.
    Closing(Box<crate::Closing>),
    /// Result: the cancel or the replace before it has this name. If that succeeded, so has its order.
    Named(Box<crate::GivenName>),
}

/// What an order has traded in all. With it, the order's last events are enough to tell its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilledSoFar {
    /// Which order.
    pub client_id: ClientOrderId,
    /// Where.
    pub market: MarketId,
    /// The sum of its fills, through every replace.
    pub lots: Lots,
    /// Why it is removed, or none if it was replaced.
    pub removed: Option<RemoveReason>,
}

impl Event {
    /// Whether this is the one result of an operation, and not a consequence.
    pub fn is_result(&self) -> bool {
        !matches!(
            self,
            Self::Filled(_)
                | Self::Removed { .. }
                | Self::Triggered { .. }
                | Self::Transfer { .. }
                | Self::Receipt(_)
                | Self::Moved(_)
                | Self::Balance(_)
                | Self::Marked(_)
                | Self::Administered(_)
                | Self::Approved(_)
                | Self::Custody(_)
                | Self::Lineup(_)
                | Self::Memo(_)
                | Self::Unknown(_)
                | Self::FilledSoFar(_)
                | Self::ProgramChanged(_)
                | Self::CustodyStep(_)
                | Self::Unrecovered(_)
                | Self::Held { .. }
                | Self::Turn(_)
                | Self::Recovery(_)
                | Self::Closing(_)
                | Self::Declined { .. }
                | Self::Frozen { .. }
        )
    }
}
