//! Accounts and their stakes, and the primitives that change their money and positions.
//!
//! Each `set_` primitive journals and then calls its `put_`, which undoing calls directly.

use super::headroom::Headroom;
use super::stakes::StakeSlot;
use super::{AccountShard, Common, Reads, Shard, ShardMut};
use super::{Engine, Market, Position, Stake, StakeChange, StakeList, Standing};
use crate::limits::{ACCOUNTS_MAX, check};
use kestrel_book::{Hash, InShard, SHARDS, ShardId};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The replicated part of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountRow {
    pub collateral: Atoms,
    pub dead_man: Option<Millis>,
}

/// What every order needs is in the first cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Account {
    pub headroom: Headroom,
    pub open_orders: u32,
    /// Operations counted in the block with this stamp.
    pub ops: u32,
    pub ops_stamp: u32,
    pub is_metered: bool,
    pub has_solvency: bool,
    pub is_protected: bool,
    /// Whether either of those counts is above zero.
    pub has_isolated_or_exits: bool,
    pub row: AccountRow,
    pub isolated_stakes: u32,
    /// Its reduce-only orders.
    exits: u32,
    /// The version of the doubted marks for which the cross pool's loss in doubt is known.
    pub doubt_version: u64,
    pub loss_in_doubt: Atoms,
}

const _: () = assert!(size_of::<Account>() == 128);

impl Account {
    /// Changes its counts of isolated stakes and of reduce-only orders.
    pub(super) fn count(&mut self, isolated: i32, exits: i32) {
        self.isolated_stakes = self.isolated_stakes.strict_add_signed(isolated);
        self.exits = self.exits.strict_add_signed(exits);
        self.has_isolated_or_exits = self.isolated_stakes > 0 || self.exits > 0;
    }
}

/// Where a stake is stored. It differs between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StakeId(pub u32);

impl StakeId {
    /// The stake at a place in an account's shard.
    #[inline]
    pub fn new(account: AccountId, index: usize) -> Self {
        let id = index * SHARDS + account.shard().index();
        Self(id.try_into().expect("memory ends before the stakes' numbers do"))
    }

    /// Its place in its shard.
    #[inline(always)]
    pub fn index(self) -> usize {
        self.0 as usize / SHARDS
    }
}

impl InShard for StakeId {
    #[inline(always)]
    fn shard(self) -> ShardId {
        ShardId::at(self.0 as usize)
    }
}

/// What the index of stakes hashes.
#[inline(always)]
pub fn stake_key(account: AccountId, market: MarketId) -> (u64, u64) {
    (account.0.into(), market.0.into())
}

/// Collateral, and the stakes that it backs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Cross(AccountId),
    Isolated(StakeId),
}

impl InShard for Pool {
    #[inline(always)]
    fn shard(self) -> ShardId {
        match self {
            Self::Cross(account) => account.shard(),
            Self::Isolated(stake) => stake.shard(),
        }
    }
}

impl Engine {
    /// The markets in which an account has an order, a position or a setting. A look at all of the
    /// account takes time in proportion.
    pub fn stake_count(&self, account: AccountId) -> usize {
        if self.account_ids.has(account) {
            self.shards[account].stakes_of[account].held()
        } else {
            0
        }
    }

    /// A market's first stake, by account, with a chosen leverage and margin mode.
    pub(crate) fn first_chosen(&self, market: MarketId) -> Option<StakeId> {
        let all = (market, AccountId(0))..=(market, AccountId(u32::MAX));
        self.find_stake(self.shards.least(|it| it.chosen.range(all.clone()).next())?.1, market)
    }

    /// A shard's own method leaves the market's totals to its caller.
    pub(crate) fn set_position(&mut self, id: StakeId, new: Position) {
        let (market, held) = (self.key_of(id).1, self.position(id).lots);
        self.count_interest(market, [held, new.lots]);
        self.shard_mut(id).set_position(id, new);
    }

    pub(crate) fn add_account(&mut self) -> AccountId {
        self.add_account_in(self.generation)
    }

    pub(crate) fn add_account_in(&mut self, generation: Generation) -> AccountId {
        self.begin_generation(generation);
        let id = self.account_ids.push(generation);
        let shard = &mut self.shards[id];
        shard.accounts.push(Account::default());
        // The list outlives an account whose opening is undone, as its empty stakes do.
        if shard.stakes_of.len() < shard.accounts.len() {
            shard.stakes_of.push(StakeList::default());
            shard.watch.cover(shard.accounts.len());
        }
        shard.journal.accounts.push((id, None, AccountRow::default()));
        id
    }

    /// Opens the next account, with nothing in it.
    pub fn open_account(&mut self) -> Result<AccountId, Reject> {
        check((self.account_count() as usize) < ACCOUNTS_MAX, Reject::TableFull)?;
        Ok(self.add_account())
    }

    /// The accounts that exist.
    #[inline]
    pub fn account_ids(&self) -> &AccountIds {
        &self.account_ids
    }

    /// Has new accounts numbered in this generation, unless a later one has begun.
    pub fn begin_generation(&mut self, generation: Generation) {
        if generation > self.generation {
            self.generation = generation;
            // What undone openings left behind is under numbers that nobody gets now.
            for shard in self.shards.all_mut().iter_mut() {
                shard.stakes_of.truncate(shard.accounts.len());
            }
        }
    }

    /// How many positions an account has.
    pub fn position_count(&self, account: AccountId) -> usize {
        self.stake_ids(account).filter(|&id| self.position(id).lots != 0).count()
    }
}

/// A change in a market's totals.
#[derive(Clone, Copy, Default)]
pub struct Interest {
    lots: i64,
    holders: i32,
}

impl Interest {
    /// Adds that of a position, given its lots before and after.
    #[inline(always)]
    pub fn add(&mut self, [old, new]: [i64; 2]) {
        self.lots += new.max(0) - old.max(0);
        self.holders += i32::from(new != 0) - i32::from(old != 0);
    }

    #[inline(always)]
    pub fn count_in(self, market: &mut Market) {
        market.open_interest.0 = market.open_interest.0.strict_add_signed(self.lots);
        market.holders = market.holders.strict_add_signed(self.holders);
    }
}

impl Common {
    /// Keeps up a market's totals, as the lots of a position change.
    #[inline(always)]
    pub(crate) fn count_interest(&mut self, market: MarketId, sizes: [i64; 2]) {
        let mut change = Interest::default();
        change.add(sizes);
        change.count_in(&mut self.markets[usize::from(market.0)]);
    }

    #[inline]
    pub(crate) fn check_account(&self, account: AccountId) -> Result<(), Reject> {
        check(self.account_ids.has(account), Reject::UnknownAccount)
    }
}

impl AccountShard {
    #[inline]
    pub(crate) fn account_row(&self, account: AccountId) -> &AccountRow {
        &self.accounts[account].row
    }

    #[inline(always)]
    pub(crate) fn slot(&self, id: StakeId) -> StakeSlot {
        self.stakes.get(id)
    }

    #[inline]
    pub(crate) fn position(&self, id: StakeId) -> &Position {
        self.stakes.position(id)
    }

    #[inline]
    pub(crate) fn stake_hash(&self, account: AccountId, market: MarketId) -> Hash {
        self.stake_index.hash(stake_key(account, market))
    }

    #[inline(always)]
    pub(crate) fn find_stake(&self, account: AccountId, market: MarketId) -> Option<StakeId> {
        let is_it = |id| self.stakes.key(StakeId(id)) == (account, market);
        self.stake_index.get(self.stake_hash(account, market), is_it).map(StakeId)
    }

    /// The stake of a known account in a known market.
    #[inline(always)]
    pub(crate) fn stake_id(&mut self, account: AccountId, market: MarketId) -> StakeId {
        self.find_stake(account, market).unwrap_or_else(|| self.add_stake(account, market))
    }

    #[inline(never)]
    pub(crate) fn add_stake(&mut self, account: AccountId, market: MarketId) -> StakeId {
        let id = self.stakes.add(account, market);
        self.stake_index.insert(self.stake_hash(account, market), id.0);
        self.journal.stakes.push((id, account, market));
        id
    }

    /// An operation that came to nothing must not keep memory for good.
    #[cold]
    pub(crate) fn drop_new_stake_if_unused(&mut self) {
        if self.stakes.pop_if_unused()
            && let Some((id, account, market)) = self.journal.stakes.pop()
        {
            self.stake_index.remove(self.stake_hash(account, market), id.0);
        }
    }

    /// Call it after a change to a stake's orders or position.
    #[inline(always)]
    pub(super) fn refile(&mut self, id: StakeId) {
        let is_held = self.stakes.orders(id).first().is_some() | self.stakes.has_position(id);
        if is_held != self.stakes.is_held(id) && !self.lazy_ladders.contains_key(&id.0) {
            self.set_held(id, is_held);
        }
    }

    /// Lists a stake that has rungs, so that its account's totals count them.
    #[inline(always)]
    pub(crate) fn hold_for_rungs(&mut self, id: StakeId) {
        if !self.stakes.is_held(id) {
            self.set_held(id, true);
        }
    }

    #[inline(never)]
    fn set_held(&mut self, id: StakeId, is_held: bool) {
        let account = self.stakes.key(id).0;
        self.stakes_of[account].refile(&mut self.stakes, id, is_held);
        if is_held {
            self.note_user(id);
        }
        self.held_stakes = if is_held { self.held_stakes + 1 } else { self.held_stakes - 1 };
    }

    /// An account's stakes that hold anything, and a few others, in market order.
    pub(crate) fn stake_ids(&self, account: AccountId) -> impl Iterator<Item = StakeId> + Clone {
        self.stakes_of[account].entries().iter().map(|&(_, id)| id)
    }

    /// An account's isolated pools, in market order.
    pub(crate) fn isolated_pools(&self, account: AccountId) -> impl Iterator<Item = Pool> {
        let count = self.accounts[account].isolated_stakes as usize;
        let isolated = self.stake_ids(account).filter(|&id| self.stakes.is_isolated(id));
        isolated.take(count).map(Pool::Isolated)
    }

    #[inline]
    pub(crate) fn pool_of(&self, id: StakeId) -> Pool {
        if self.stakes.is_isolated(id) {
            Pool::Isolated(id)
        } else {
            Pool::Cross(self.stakes.key(id).0)
        }
    }

    pub(crate) fn owner(&self, pool: Pool) -> AccountId {
        match pool {
            Pool::Cross(account) => account,
            Pool::Isolated(stake) => self.stakes.key(stake).0,
        }
    }

    /// A pool's stakes, in market order.
    pub(crate) fn stakes_in(&self, pool: Pool) -> SmallVec<[StakeId; 8]> {
        match pool {
            Pool::Isolated(stake) => SmallVec::from_slice(&[stake]),
            Pool::Cross(account) => {
                self.stake_ids(account).filter(|&id| !self.stakes.is_isolated(id)).collect()
            }
        }
    }

    /// Those of them that have a position.
    pub(crate) fn positions_in(&self, pool: Pool) -> SmallVec<[StakeId; 8]> {
        let mut stakes = self.stakes_in(pool);
        stakes.retain(|id| self.position(*id).lots != 0);
        stakes
    }

    pub(crate) fn collateral(&self, pool: Pool) -> Atoms {
        match pool {
            Pool::Cross(account) => self.account_row(account).collateral,
            Pool::Isolated(id) => self.position(id).collateral,
        }
    }

    #[cold]
    fn refile_dead_man(&mut self, account: AccountId, old: Option<Millis>) {
        old.inspect(|&time| _ = self.dead_men.remove(&(time, account)));
        self.dead_men.extend(self.account_row(account).dead_man.map(|time| (time, account)));
    }

    #[cold]
    fn refile_settings(&mut self, id: StakeId, was_isolated: bool) {
        let ((account, market), position) = (self.stakes.key(id), *self.position(id));
        self.accounts[account].count(i32::from(position.isolated) - i32::from(was_isolated), 0);
        match position.leverage {
            0 => self.chosen.remove(&(market, account)),
            _ => self.chosen.insert((market, account)),
        };
    }
}

impl<S: Reads> Shard<'_, S> {
    pub(super) fn cross_stakes(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = (Stake, &Market)> {
        debug_assert!(self.is_booked(account));
        self.stakes.prefetch_all(self.stake_ids(account));
        let slots = self.stake_ids(account).map(|id| self.slot(id));
        let cross = slots.filter(|slot| !slot.stake.position.isolated);
        cross.map(|slot| (slot.stake, self.common.market_row(slot.market)))
    }

    /// A pool's exact totals, from all its stakes.
    pub(crate) fn standing(&self, pool: Pool) -> Standing {
        self.total_of(pool, Stake::standing)
    }

    #[inline]
    pub(super) fn total_of(
        &self,
        pool: Pool,
        part: impl Fn(&Stake, &Market) -> Standing,
    ) -> Standing {
        match pool {
            Pool::Isolated(id) => {
                part(&self.slot(id).stake, self.common.market_row(self.slot(id).market))
            }
            Pool::Cross(account) => self
                .cross_stakes(account)
                .fold(Standing::of_collateral(self.collateral(pool)), |sum, (stake, market)| {
                    sum + part(&stake, market)
                }),
        }
    }
}

impl ShardMut<'_> {
    #[inline(always)]
    pub(crate) fn set_account(&mut self, account: AccountId, new: AccountRow) {
        let old = *self.account_row(account);
        self.journal.accounts.push((account, Some(old), new));
        self.put_account(account, new);
    }

    #[inline(always)]
    pub(super) fn put_account(&mut self, account: AccountId, new: AccountRow) {
        let old = *self.account_row(account);
        self.headroom(account).free_at_least += new.collateral - old.collateral;
        self.accounts[account].row = new;
        if new.collateral < old.collateral {
            self.watch.suspect(account);
        } else {
            self.watch.doubt_if_failing(account);
        }
        if old.dead_man != new.dead_man {
            self.refile_dead_man(account, old.dead_man);
        }
    }

    pub(crate) fn set_position(&mut self, id: StakeId, new: Position) {
        let (key, old) = (self.stakes.key(id), *self.position(id));
        self.journal.positions.push(StakeChange { id, key, old, new });
        self.put_position(id, new);
    }

    pub(super) fn put_position(&mut self, id: StakeId, new: Position) {
        let StakeSlot { account, market: market_id, stake: before, .. } = self.slot(id);
        debug_assert!(self.is_booked(account));
        let (old, after) = (before.position, Stake { position: new, ..before });
        self.move_headroom(account, market_id, [&before, &after]);
        if self.accounts[account].has_solvency {
            self.adjust_solvency(account, market_id, [before, after]);
        }
        if self.common.is_trusted(market_id) {
            self.stakes.set_position(id, new);
        } else {
            self.set_doubted_position(id, new);
        }
        self.refile(id);

        if (old.isolated, old.leverage) != (new.isolated, new.leverage) {
            self.refile_settings(id, old.isolated);
        }
        self.note_size(id, account, old.lots);
    }

    /// Gives a cross stake on a trusted mark the position that some fills have left, with `cash` more
    /// collateral and a change in one side's open size. Its bounds must already allow for the fills' cost.
    #[inline(always)]
    pub(crate) fn set_traded(
        &mut self,
        id: StakeId,
        new: Position,
        open: (Side, i64),
        cash: Atoms,
    ) {
        let (key @ (account, market), old) = (self.stakes.key(id), *self.position(id));
        self.journal.positions.push(StakeChange { id, key, old, new });
        if self.accounts[account].has_solvency {
            let stakes = [old, new].map(|position| Stake { position, ..Stake::default() });
            self.adjust_solvency(account, market, stakes);
        }
        let reach = self.stakes.reach(id);
        self.stakes.set_position(id, new);
        self.stakes.add_open(id, open.0, open.1);
        let [was, is] = [reach, self.stakes.reach(id)].map(|it| it.exposure());
        let market = self.common.market_row(market);
        let Account { headroom, row, .. } = &mut self.own.accounts[account];
        headroom.free_at_least -= reach.more_initial(market, was, is);
        headroom.exposed_at_most += market.value(is - was, market.mark);
        // Reading the row back would wait for every earlier store.
        let after = AccountRow { collateral: row.collateral + cash, ..*row };
        self.own.journal.accounts.push((account, Some(*row), after));
        row.collateral = after.collateral;
        self.refile(id);
        self.note_size(id, account, old.lots);
    }

    /// Keeps up all that follows from the lots of a position, which have just changed.
    #[inline(always)]
    fn note_size(&mut self, id: StakeId, account: AccountId, old: i64) {
        if self.is_metered(account) {
            self.note_metered_position(id, old);
        }
        self.watch.suspect(account);
        self.rerank(id);
    }

    #[inline(always)]
    pub(crate) fn add_collateral(&mut self, pool: Pool, amount: Atoms) {
        let collateral = self.collateral(pool) + amount;
        match pool {
            _ if amount == Atoms::ZERO => {}
            Pool::Cross(account) => {
                self.set_account(account, AccountRow { collateral, ..*self.account_row(account) });
            }
            Pool::Isolated(id) => {
                self.set_position(id, Position { collateral, ..*self.position(id) })
            }
        }
    }
}
