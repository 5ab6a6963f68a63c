//! The fast lane. `docs/trading.md` has its rules.
#![allow(unused, missing_docs, clippy::all)]

use kestrel_types::{record::*, *};

/// The first bytes of the exchange's record keys.
pub const TABLES: std::ops::Range<u8> = 0x10..0x80;
/// Levels a side in a [`View`].
pub const VIEW_DEPTH: usize = 32;

/// What execution puts out. The exchange only appends; the caller drains.
#[derive(Debug, Default)]
pub struct Output {
    /// An operation's result comes first, then its consequences for any account.
    pub events: Vec<(AccountId, Event)>,
    pub trades: Vec<Trade>,
    pub books: Vec<BookLevels>,
}

/// A point to return to. Any number may be held; none needs releasing. Void after `take_changes`.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint;

/// An action needed more work than it was allowed. It had no effect and put out nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfWork;

/// A record that no exchange wrote.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad exchange record: {0}")]
pub struct BadRecord(&'static str);

/// What a program's liquidation achieved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Liquidated {
    pub lots: Lots,
    /// Paid into the liquidator's margin.
    pub reward: Atoms,
}

/// The exchange's money. `held() + cash + escrow == net_deposits`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Money {
    pub net_deposits: Atoms,
    /// All collateral, less the cost of all positions.
    pub accounts: Atoms,
    pub insurance: Atoms,
    /// Trading fees only.
    pub fees: Atoms,
    /// Funding paid and not yet collected.
    pub funding: Atoms,
}

impl Money {
    pub fn held(&self) -> Atoms {
        todo!()
    }
}

/// Something that a call did to an account, to lay over its boundary state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Cross collateral changed.
    Cash(Atoms),
    /// Live orders changed by `orders`, and open size by `lots`.
    Open { market: MarketId, side: Side, lots: i64, orders: i32 },
    /// The account traded.
    Fill { market: MarketId, side: Side, price: Ticks, lots: Lots, fee: Atoms },
    /// A fee was taken from whatever backs the position.
    Charge { market: MarketId, amount: Atoms },
}

pub struct Exchange;

impl Exchange {
    /// Account 0 exists.
    pub fn new(time: Millis) -> Self {
        todo!()
    }
    pub fn time(&self) -> Millis {
        todo!()
    }
    pub fn account_count(&self) -> u32 {
        todo!()
    }
    /// Runs one fast-lane operation whose rights the caller has checked, and emits exactly one
    /// result first. `Admin::OpenAccount` ignores `owners`. Keys and calls give `NotPermitted`.
    pub fn apply(&mut self, account: AccountId, op: &Op, out: &mut Output) {
        todo!()
    }
    /// Warms the cache for the next 16 to 64 operations. Changes nothing.
    pub fn prefetch<'a>(&self, ops: impl Iterator<Item = (AccountId, &'a Op)> + Clone) {
        todo!()
    }
    /// Advances time, does the block's bounded work, and ends with `publish_books`.
    pub fn close_block(&mut self, time: Millis, out: &mut Output) {
        todo!()
    }
    /// Emits book deltas. Call it when a slow block's seal commits, before `take_changes`.
    pub fn publish_books(&mut self, out: &mut Output) {
        todo!()
    }

    /// Covers everything below, down to `liquidate`; not `apply` or `close_block`.
    pub fn savepoint(&self) -> Savepoint {
        todo!()
    }
    /// The caller truncates its own `Output`.
    pub fn rollback(&mut self, to: Savepoint) {
        todo!()
    }
    /// What the actions since a savepoint did to accounts, in order.
    pub fn effects_since(&self, since: Savepoint) -> &[(AccountId, Effect)] {
        todo!()
    }
    /// A program's Place, Replace, Cancel, CancelAll, SetLeverage or AdjustIsolated. Returns its
    /// work: 1, plus 1 for each resting order that it fills or sweeps. Never does over `work_max`.
    pub fn act(
        &mut self,
        account: AccountId,
        op: &Op,
        work_max: u64,
        out: &mut Output,
    ) -> Result<u64, OutOfWork> {
        todo!()
    }
    pub fn open_account(&mut self) -> Result<AccountId, Reject> {
        todo!()
    }
    /// Adds to cross collateral, and emits a `Transfer` unless `amount` is 0.
    pub fn credit(
        &mut self,
        account: AccountId,
        amount: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Result<(), Reject> {
        todo!()
    }
    /// Takes at most what is withdrawable, and emits a `Transfer` unless `amount` is 0.
    pub fn debit(
        &mut self,
        account: AccountId,
        amount: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Result<(), Reject> {
        todo!()
    }
    /// Succeeds if equity less initial margin is at least `amount`. Constant time as a rule.
    pub fn require_free_margin(&mut self, account: AccountId, amount: Atoms) -> Result<(), Reject> {
        todo!()
    }
    /// Closes `target`'s position against the book. Emits consequences only. Also returns its work.
    pub fn liquidate(
        &mut self,
        liquidator: AccountId,
        target: AccountId,
        market: MarketId,
        work_max: u64,
        out: &mut Output,
    ) -> Result<(Result<Liquidated, Reject>, u64), OutOfWork> {
        todo!()
    }

    /// Hands over the journal at a sealed boundary.
    pub fn take_changes(&mut self) -> Changes {
        todo!()
    }
    /// Applies one boundary's changes, in key order, to the boundary before. They are journalled:
    /// `take_changes` then gives them with their old values, for the hash and the view.
    pub fn apply_records<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), BadRecord> {
        todo!()
    }
    /// The same without the journal, for pieces of a checkpoint. Take a new `view` afterwards.
    pub fn load_records<'a>(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
    ) -> Result<(), BadRecord> {
        todo!()
    }
    /// Every record in key order. A new exchange's first `Changes` create its first records.
    pub fn dump(&self, each: &mut dyn FnMut(&[u8], &[u8])) {
        todo!()
    }
    /// A view of the present state. Takes time in proportion to accounts and their markets.
    pub fn view(&self) -> View {
        todo!()
    }

    pub fn account(&self, account: AccountId) -> Result<AccountInfo, Reject> {
        todo!()
    }
    pub fn orders(
        &self,
        account: AccountId,
        after: OrderId,
        limit: u32,
    ) -> Result<Vec<OrderInfo>, Reject> {
        todo!()
    }
    pub fn order(&self, account: AccountId, order: &OrderRef) -> Option<OrderInfo> {
        todo!()
    }
    pub fn market(&self, market: MarketId) -> Result<MarketInfo, Reject> {
        todo!()
    }
    pub fn markets(&self) -> Vec<MarketInfo> {
        todo!()
    }
    pub fn book(&self, market: MarketId, depth: u32) -> Result<BookLevels, Reject> {
        todo!()
    }
    /// Leaves the slow lane's fields at zero; `fees` is trading fees only.
    pub fn venue(&self) -> VenueInfo {
        todo!()
    }
    /// Adds up every account: for tests and audits.
    pub fn money(&self) -> Money {
        todo!()
    }
    pub fn state_bytes(&self) -> u64 {
        todo!()
    }
}

/// What happened between two boundaries. `Send + Sync`: share it between the hash and the view.
pub struct Changes;

impl Changes {
    /// Gives each record's net change, in key order.
    pub fn net(&self, sink: &mut dyn ChangeSink) {
        todo!()
    }
}

/// A boundary as programs read it. `default()` is the state before the first `Changes`.
#[derive(Clone, Default)]
pub struct View;

impl View {
    pub fn advance(&mut self, changes: &Changes) {
        todo!()
    }
    pub fn time(&self) -> Millis {
        todo!()
    }
    pub fn account_count(&self) -> u32 {
        todo!()
    }
    pub fn market(&self, market: MarketId) -> Option<&MarketInfo> {
        todo!()
    }
    /// The best [`VIEW_DEPTH`] levels a side.
    pub fn book(&self, market: MarketId) -> Option<&BookLevels> {
        todo!()
    }
    /// The account with `effects` laid over it. One that the boundary lacks starts empty.
    pub fn account<'a>(
        &self,
        account: AccountId,
        effects: impl IntoIterator<Item = &'a Effect>,
    ) -> AccountInfo {
        todo!()
    }
}
