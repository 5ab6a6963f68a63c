//! Every change since the last boundary, with its old and new value.
//!
//! The journal serves undoing and, once handed over, the hash, checkpoints and the view. It
//! holds no derived data, so placing or cancelling an order appends a single entry. Tables are
//! independent of one another, so each has its own log in each shard, and a savepoint is their lengths.
//! Only orders must be undone in one order across shards, as they share queues.

use super::notes::{AnyLog, SHARD_TABLES, VENUE_TABLES};
use super::{AccountRow, AccountShard, Engine, Meter, OrderName, Position, StakeId, counted_lots};
use kestrel_book::{Arena, Behind, PackedOrder, Resting, SHARDS, ShardId};
use kestrel_types::*;
use parking_lot::Mutex;
use std::sync::Arc;

/// Address space for each large log: several times what a boundary's blocks can fill.
const ENTRIES_RESERVED: usize = 1 << 22;

#[derive(Clone, Copy, Debug)]
pub enum OrderStep {
    Added,
    /// With its place among its stake's orders.
    Removed(Behind),
    /// With its open size and the sum of its fills before.
    Resized {
        from: Lots,
        filled: Lots,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct OrderChange {
    /// As it is afterwards, or as it last was.
    pub order: Resting,
    pub step: OrderStep,
}

/// An [`OrderChange`] in one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct LoggedOrder {
    order: PackedOrder,
    /// The step's kind in the two lowest bits, and then its fields.
    step: [u64; 2],
}

impl LoggedOrder {
    #[inline(always)]
    pub fn new(change: &OrderChange) -> Self {
        let step = match change.step {
            OrderStep::Added => [0, 0],
            OrderStep::Removed(behind) => [1, behind.to_bits().into()],
            OrderStep::Resized { from, filled } => [2 | from.0 << 2, filled.0],
        };
        Self { order: PackedOrder::new(&change.order), step }
    }

    #[inline(always)]
    pub fn get(&self) -> OrderChange {
        let step = match self.step {
            [0, _] => OrderStep::Added,
            [1, behind] => OrderStep::Removed(Behind::from_bits(behind as u32)),
            [from, filled] => OrderStep::Resized { from: Lots(from >> 2), filled: Lots(filled) },
        };
        OrderChange { order: self.order.get(), step }
    }
}

impl OrderChange {
    pub fn before(&self) -> Option<Resting> {
        match self.step {
            OrderStep::Added => None,
            OrderStep::Removed(_) => Some(self.order),
            OrderStep::Resized { from, filled } => {
                Some(Resting { lots: from, filled, ..self.order })
            }
        }
    }

    pub fn after(&self) -> Option<Resting> {
        (!matches!(self.step, OrderStep::Removed(_))).then_some(self.order)
    }

    /// How it changed its stake's open size, and its account's count of orders.
    pub fn open_delta(&self) -> (i64, i32) {
        let weigh =
            |order: Option<Resting>| order.map_or((0, 0), |order| (counted_lots(&order), 1));
        let (before, after) = (weigh(self.before()), weigh(self.after()));
        (after.0 - before.0, after.1 - before.1)
    }
}

/// Something that a program's action did to an account, to lay over its boundary state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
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

#[derive(Clone, Copy)]
pub struct StakeChange {
    pub id: StakeId,
    pub key: (AccountId, MarketId),
    pub old: Position,
    pub new: Position,
}

/// One shard's changes.
pub struct ShardJournal {
    pub orders: Arena<LoggedOrder>,
    /// One for each entry of `orders` whose order has extras.
    pub extras: Vec<(OrderId, OrderExtras)>,
    pub positions: Arena<StakeChange>,
    pub accounts: Arena<(AccountId, Option<AccountRow>, AccountRow)>,
    pub meters: Vec<(AccountId, Option<Meter>, Meter)>,
    /// The rare tables keep their own logs until the boundary.
    pub notes: Vec<Box<dyn AnyLog>>,
    /// How dooms changed open sizes.
    pub discounts: Vec<(StakeId, Side, i64)>,
    /// Stakes that were given room, for the view to do likewise. Undoing keeps them.
    pub stakes: Vec<(StakeId, AccountId, MarketId)>,
}

impl Default for ShardJournal {
    fn default() -> Self {
        Self {
            orders: Arena::new(ENTRIES_RESERVED),
            extras: Vec::new(),
            positions: Arena::new(ENTRIES_RESERVED),
            accounts: Arena::new(ENTRIES_RESERVED),
            meters: Vec::new(),
            notes: Vec::new(),
            discounts: Vec::new(),
            stakes: Vec::new(),
        }
    }
}

impl ShardJournal {
    /// Forgets everything, and keeps the memory.
    fn clear(&mut self) {
        self.orders.clear();
        self.extras.clear();
        self.positions.clear();
        self.accounts.clear();
        self.meters.clear();
        self.notes.clear();
        self.discounts.clear();
        self.stakes.clear();
    }

    pub(super) fn pop_order(&mut self) -> (OrderChange, OrderExtras) {
        let change =
            self.orders.pop_above(0).expect("the engine's journal has named this shard").get();
        let extras = self.extras.pop_if(|_| change.order.flags.has_extras());
        (change, extras.unwrap_or_default().1)
    }
}

/// The changes that are of no shard, or whose order across shards matters.
#[derive(Default)]
pub struct Journal {
    /// The shard of each change that the whole engine has made to an order, and where a removed one stood.
    pub orders: Vec<(ShardId, Behind)>,
    /// Waiting orders that have come to a stage, or have left it.
    pub stages: Vec<((super::Stage, OrderName), bool)>,
    /// The market of each trade, which took a number there.
    pub trades: Vec<MarketId>,
    pub effects: Vec<(AccountId, Effect)>,
}

/// All changes between two boundaries that records show.
pub struct SealedJournal {
    pub shards: Vec<ShardJournal>,
    pub notes: Vec<Box<dyn AnyLog>>,
    pub stages: Vec<((super::Stage, OrderName), bool)>,
    spares: Spares,
}

/// Journals that their readers are done with. Fresh memory costs more than the matching that
/// fills it, so they go round.
pub type Spares = Arc<Mutex<Vec<Vec<ShardJournal>>>>;

impl Drop for SealedJournal {
    fn drop(&mut self) {
        const KEPT_MAX: usize = 4;
        self.shards.iter_mut().for_each(ShardJournal::clear);
        let mut kept = self.spares.lock();
        if kept.len() < KEPT_MAX {
            kept.push(std::mem::take(&mut self.shards));
        }
    }
}

/// A point to return to. Any number may be held, and none needs releasing. It is void once the
/// exchange has gone back past it, closed a block, run [`crate::Exchange::apply`] or given up its changes.
#[derive(Clone, Copy, Debug)]
pub struct Savepoint {
    /// All of the venue's own row that an action can change. Each call of a slow block keeps one.
    pools: [Atoms; 3],
    last_order: OrderId,
    accounts: u32,
    shards: u32,
    orders: u32,
    ladders: u32,
    stages: u32,
    notes: [u32; VENUE_TABLES],
    trades: u32,
    effects: u32,
}

/// The lengths of a shard's logs, but for that of its orders.
pub struct ShardSavepoint {
    positions: u32,
    accounts: u32,
    meters: u32,
    notes: [u32; SHARD_TABLES],
    discounts: u32,
}

impl AccountShard {
    pub(super) fn savepoint(&self) -> ShardSavepoint {
        ShardSavepoint {
            positions: self.journal.positions.len() as u32,
            accounts: self.journal.accounts.len() as u32,
            meters: self.journal.meters.len() as u32,
            notes: self.tables().map(|table| table.change_count() as u32),
            discounts: self.journal.discounts.len() as u32,
        }
    }
}

impl Engine {
    /// Marks the present, before programs' actions.
    pub fn savepoint(&self) -> Savepoint {
        let Journal { orders, stages, trades, effects } = &self.journal;
        Savepoint {
            pools: [self.venue.insurance, self.venue.fees, self.venue.funding],
            last_order: self.venue.last_order,
            accounts: self.account_count(),
            shards: self.shards.savepoint(),
            orders: orders.len() as u32,
            ladders: self.lazy.change_count() as u32,
            stages: stages.len() as u32,
            notes: self.tables().map(|table| table.change_count() as u32),
            trades: trades.len() as u32,
            effects: effects.len() as u32,
        }
    }

    /// Takes up to an amount of what an account can withdraw, and tells nobody. It is for a dry run, and
    /// must be undone.
    pub fn hold_back(&mut self, account: AccountId, most: Atoms) {
        if let Ok(info) = self.account(account) {
            self.add_collateral(super::Pool::Cross(account), -most.min(info.withdrawable));
        }
    }

    /// Undoes everything since a savepoint: queue places, order ids and trade numbers too. The
    /// caller truncates its own [`crate::Output`].
    pub fn rollback(&mut self, to: Savepoint) {
        while self.journal.orders.len() > to.orders as usize
            && let Some((shard, in_queue)) = self.journal.orders.pop()
        {
            self.undo_order(shard, in_queue);
        }
        let filed = self.roll_ladders_back(to.ladders as usize);
        while self.journal.stages.len() > to.stages as usize
            && let Some((name, is_at)) = self.journal.stages.pop()
        {
            self.put_stage(name, !is_at);
        }
        for (table, count) in self.tables_mut().into_iter().zip(to.notes) {
            table.undo_to(count as usize);
        }
        while let Some((shard, savepoint)) = self.shards.pop_since(to.shards) {
            self.roll_shard_back(shard, savepoint);
        }
        while self.account_count() > to.accounts {
            self.account_ids.pop();
        }
        for market in self.journal.trades.drain(to.trades as usize..) {
            self.common.markets[usize::from(market.0)].last_trade.0 -= 1;
        }
        self.journal.effects.truncate(to.effects as usize);
        self.ended.clear();
        self.vacated.clear();
        [self.venue.insurance, self.venue.fees, self.venue.funding] = to.pools;
        self.venue.last_order = to.last_order;
        self.file_again(filed);
    }

    fn roll_shard_back(&mut self, id: ShardId, to: ShardSavepoint) {
        while let Some(change) = self.shards[id].journal.positions.pop_above(to.positions as usize)
        {
            self.count_interest(change.key.1, [change.new.lots, change.old.lots]);
            self.shard_mut(id).put_position(change.id, change.old);
        }
        let mut shard = self.shard_mut(id);
        while shard.journal.meters.len() > to.meters as usize
            && let Some((account, old, _)) = shard.journal.meters.pop()
        {
            shard.put_meter(account, old);
        }
        for (table, count) in shard.tables_mut().into_iter().zip(to.notes) {
            table.undo_to(count as usize);
        }
        while shard.journal.discounts.len() > to.discounts as usize
            && let Some((stake, side, lots)) = shard.journal.discounts.pop()
        {
            shard.add_open(stake, side, -lots);
        }
        // Last, because it may drop the owner of the others.
        while let Some((account, old, _)) = shard.journal.accounts.pop_above(to.accounts as usize) {
            if let Some(row) = old {
                shard.put_account(account, row);
            } else {
                shard.accounts.pop_above(0);
                shard.watch.acquit(account);
            }
        }
    }

    /// Takes every log at a boundary, and begins new ones.
    pub(crate) fn seal_journal(&mut self) -> SealedJournal {
        assert_eq!(self.lazy.change_count(), 0, "a slow block ends by finishing its ladders");
        let mut shards = self.spare_journals.lock().pop().unwrap_or_default();
        shards.resize_with(SHARDS, ShardJournal::default);
        for (shard, journal) in self.shards.all_mut().iter_mut().zip(&mut shards) {
            std::mem::swap(&mut shard.journal, journal);
            let changed = shard.tables_mut().into_iter().filter(|it| it.change_count() > 0);
            journal.notes.extend(changed.map(|table| table.take_log()));
            shard.orders.share_free_slots();
        }
        self.shards.forget_savepoints();
        self.journal.orders.clear();
        self.journal.trades.clear();
        self.journal.effects.clear();
        SealedJournal {
            shards,
            notes: self.tables_mut().map(|table| table.take_log()).into(),
            stages: std::mem::take(&mut self.journal.stages),
            spares: self.spare_journals.clone(),
        }
    }

    /// What programs' actions have done to accounts since a savepoint, in order.
    pub fn effects_since(&self, since: Savepoint) -> &[(AccountId, Effect)] {
        &self.journal.effects[since.effects as usize..]
    }
}
