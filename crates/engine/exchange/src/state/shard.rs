//! All that belongs to one shard of accounts, and the two ways to borrow it.
//!
//! A method that needs only the accounts is one of [`AccountShard`]. One that also reads marks, limits or
//! rules is one of [`Shard`]. Neither can touch another shard or change a book, so shards can run side by side.

use super::accounts::Account;
use super::journal::ShardJournal;
use super::moves::Users;
use super::orders::ReducingKey;
use super::payers::PayerChanges;
use super::ranking::{Ranking, Unranked};
use super::watch::Watch;
use super::*;
use derive_more::{Deref, DerefMut};
use kestrel_book::{Arena, Index, Nodes, Orders, SHARDS, ShardId, Slot, append, place_in_shard};
use std::ops;

/// A table with a row for each of a shard's accounts.
#[derive(Clone, Default, Deref, DerefMut)]
pub struct ByAccount<Rows>(pub Rows);

impl<T, Rows: ops::Deref<Target = [T]>> ops::Index<AccountId> for ByAccount<Rows> {
    type Output = T;

    #[inline(always)]
    fn index(&self, account: AccountId) -> &T {
        &self.0[place_in_shard(account)]
    }
}

impl<T, Rows: ops::DerefMut<Target = [T]>> ops::IndexMut<AccountId> for ByAccount<Rows> {
    #[inline(always)]
    fn index_mut(&mut self, account: AccountId) -> &mut T {
        &mut self.0[place_in_shard(account)]
    }
}

/// Some accounts, with their stakes and orders, and every index and cache of those.
#[repr(align(128))]
pub struct AccountShard {
    pub id: ShardId,
    pub accounts: ByAccount<Arena<Account>>,
    pub stakes: Stakes,
    pub orders: Orders,
    pub extras: kestrel_book::Extras,
    pub funded: Table<Funded>,
    pub meters: BTreeMap<AccountId, Meter>,
    pub dooms: Table<Doom>,
    pub exit_dooms: Table<ExitDoom>,
    /// What isolated stakes have taken from their cross pools for orders that still rest.
    pub borrowed: Table<Atoms>,
    /// What their positions have lived on of that, and so could not give back.
    pub absorbed: Table<Atoms>,
    pub protections: Table<Guard>,
    pub(super) brackets: Table<super::Brackets>,

    pub(super) stake_index: Index,
    pub stakes_of: ByAccount<Vec<StakeList>>,
    /// By stake and order id.
    pub(super) bookmarks: BTreeMap<(u32, OrderId), Slot>,
    /// Reduce-only orders, by stake, side and order id.
    pub(super) reducing: BTreeMap<ReducingKey, Slot>,
    /// How many of each account's orders are reduce-only or wait for a trigger.
    pub(super) marginless: foldhash::HashMap<AccountId, u32>,
    /// A block's stamp, and where accounts have sent an empty ladder in that block beyond their rate limits.
    pub late_pulls: (u32, BTreeSet<(AccountId, MarketId)>),
    /// By stake, its [lazy ladder](LazyLadders) if it has one.
    pub lazy_ladders: BTreeMap<u32, usize>,
    /// At least the stakes whose brackets a review would change.
    pub unreviewed_brackets: BTreeSet<StakeKey>,
    /// The stakes with a chosen leverage, as every isolated one has.
    pub(super) chosen: BTreeSet<(MarketId, AccountId)>,
    /// Up to rules 3, the positions of the accounts that were found past their loss limit, with their signs.
    pub past_limits: BTreeSet<(MarketId, i64, AccountId)>,
    pub(super) payer_changes: PayerChanges,
    /// The totals of the cross pools that have needed a cushion since the marks last moved.
    pub(super) solvencies: BTreeMap<AccountId, Standing>,
    pub dead_men: BTreeSet<(Millis, AccountId)>,
    pub watch: Watch,
    /// These two are by market.
    pub(super) rankings: Vec<Ranking>,
    pub(super) users: Vec<Users>,
    /// The stakes that have yet to join `users`.
    pub(super) new_users: Vec<(MarketId, StakeId)>,
    pub(super) unranked: Unranked,
    pub(super) held_stakes: u64,

    pub journal: ShardJournal,
}

impl AccountShard {
    pub fn new(id: ShardId, nodes: &Nodes) -> Self {
        Self {
            id,
            // The fund finds room even in a full table.
            accounts: ByAccount(Arena::new(crate::ACCOUNTS_MAX / SHARDS + 1)),
            stakes: Stakes::default(),
            orders: Orders::new(nodes),
            extras: Default::default(),
            funded: Table::new(Some(b'f')),
            meters: BTreeMap::new(),
            dooms: Table::new(None),
            exit_dooms: Table::new(Some(b'e')),
            borrowed: Table::new(Some(b'b')),
            absorbed: Table::new(Some(b'a')),
            protections: Table::new(Some(b'p')),
            brackets: Table::new(Some(b'k')),
            unreviewed_brackets: BTreeSet::new(),
            stake_index: Index::default(),
            stakes_of: ByAccount::default(),
            bookmarks: BTreeMap::new(),
            reducing: BTreeMap::new(),
            marginless: Default::default(),
            late_pulls: Default::default(),
            lazy_ladders: BTreeMap::new(),
            chosen: BTreeSet::new(),
            past_limits: BTreeSet::new(),
            payer_changes: PayerChanges::default(),
            solvencies: BTreeMap::new(),
            dead_men: BTreeSet::new(),
            watch: Watch::default(),
            rankings: Vec::new(),
            users: Vec::new(),
            new_users: Vec::new(),
            unranked: Unranked::default(),
            held_stakes: 0,
            journal: ShardJournal::default(),
        }
    }

    /// The memory that it takes, without its orders' nodes and its journal.
    pub fn bytes(&self) -> usize {
        let trees = self.reducing.len()
            + self.chosen.len()
            + self.dead_men.len()
            + self.bookmarks.len()
            + self.tables().iter().map(|table| table.row_count()).sum::<usize>();
        self.orders.bytes()
            + self.extras.bytes()
            + self.accounts.bytes()
            + self.stakes.bytes()
            + self.stake_index.bytes()
            + size_of_val(self.stakes_of.as_slice())
            + self.stakes.len() * (size_of::<(MarketId, StakeId)>() + size_of::<StakeId>())
            + self.rankings.iter().map(Ranking::bytes).sum::<usize>()
            + trees * TREE_ENTRY_BYTES
    }
}

/// One shard, and what all of them read.
pub struct Shard<'a, S> {
    pub own: S,
    pub common: &'a Common,
    /// The books, if they show every order that counts for margin. They only spare some work.
    pub books: Option<&'a Books>,
    /// Where a program's action notes what it does.
    effects: Option<&'a mut Vec<(AccountId, Effect)>>,
}

pub type ShardMut<'a> = Shard<'a, &'a mut AccountShard>;

/// Either borrow of a shard.
pub trait Reads: ops::Deref<Target = AccountShard> {}

impl<S: ops::Deref<Target = AccountShard>> Reads for S {}

impl<'a, S> Shard<'a, S> {
    /// For work beside other shards, which no program's action is.
    #[inline(always)]
    pub fn new(own: S, common: &'a Common) -> Self {
        Self { own, common, books: None, effects: None }
    }

    #[inline(always)]
    pub fn with_effects(self, effects: &'a mut Vec<(AccountId, Effect)>) -> Self {
        Self { effects: Some(effects), ..self }
    }

    #[inline(always)]
    pub(crate) fn note_effect(&mut self, account: AccountId, effect: impl FnOnce() -> Effect) {
        if self.common.action.is_some() {
            let effects = self.effects.as_mut().expect("actions run on the whole engine");
            append(effects, (account, effect()));
        }
    }
}

impl ShardMut<'_> {
    #[inline(always)]
    pub(crate) fn reborrow(&mut self) -> ShardMut<'_> {
        let Self { common, books, .. } = *self;
        Shard { own: self.own, common, books, effects: self.effects.as_deref_mut() }
    }
}

impl<S: Reads> ops::Deref for Shard<'_, S> {
    type Target = AccountShard;

    #[inline(always)]
    fn deref(&self) -> &AccountShard {
        &self.own
    }
}

impl ops::DerefMut for ShardMut<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut AccountShard {
        self.own
    }
}

impl Engine {
    #[inline(always)]
    pub(crate) fn shard(&self, key: impl InShard) -> Shard<'_, &AccountShard> {
        Shard::new(&self.shards[key], &self.common)
    }

    #[inline(always)]
    pub(crate) fn shard_mut(&mut self, key: impl InShard) -> ShardMut<'_> {
        self.shard_with_unbooked(key).0
    }

    #[inline(always)]
    pub(crate) fn shard_with_unbooked(
        &mut self,
        key: impl InShard,
    ) -> (ShardMut<'_>, &mut Unbooked) {
        let shard = Shard {
            own: &mut self.shards[key],
            common: &self.common,
            books: self.held.is_empty().then_some(&self.books),
            effects: Some(&mut self.journal.effects),
        };
        (shard, &mut self.unbooked)
    }

    /// Runs a task for each shard, on as many threads as so many operations are worth.
    pub(crate) fn each_shard(&mut self, operations: usize, task: impl Fn(ShardMut) + Sync) {
        let shards = self.shards.all_mut().iter_mut();
        let workers = self.workers.for_operations(operations);
        workers.each(shards, |own| task(Shard::new(own, &self.common)));
    }
}
