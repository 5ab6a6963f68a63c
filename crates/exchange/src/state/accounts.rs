//! Accounts and their stakes, and the primitives that change their money and positions.
//!
//! Each `set_` primitive journals and then calls its `put_`, which undoing calls directly.

use super::headroom::Headroom;
use super::stakes::StakeSlot;
use super::{Exchange, Market, Position, Stake, StakeChange, StakeList, Standing};
use crate::limits::check;
use kestrel_book::Hash;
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
    pub ops_stamp: u64,
    pub row: AccountRow,
    pub isolated_stakes: u32,
    pub is_metered: bool,
    /// The version of the doubted marks for which the cross pool's loss in doubt is known.
    pub doubt_version: u64,
    pub loss_in_doubt: Atoms,
}

const _: () = assert!(size_of::<Account>() == 128);

/// Where a stake is stored. It differs between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StakeId(pub u32);

impl StakeId {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Collateral, and the stakes that it backs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Cross(AccountId),
    Isolated(StakeId),
}

impl Exchange {
    #[inline]
    pub(crate) fn check_account(&self, account: AccountId) -> Result<(), Reject> {
        check(account.0 < self.account_count(), Reject::UnknownAccount)
    }

    #[inline]
    pub(crate) fn account_row(&self, account: AccountId) -> &AccountRow {
        &self.accounts[account.0 as usize].row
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
    pub(super) fn stake_hash(&self, account: AccountId, market: MarketId) -> Hash {
        self.stake_index.hash((account.0.into(), market.0.into()))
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

    #[cold]
    fn add_stake(&mut self, account: AccountId, market: MarketId) -> StakeId {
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
        let is_held =
            self.stakes.orders(id).first().is_some() || *self.position(id) != Position::default();
        if is_held != self.stakes.is_held(id) {
            self.set_held(id, is_held);
        }
    }

    #[inline(never)]
    fn set_held(&mut self, id: StakeId, is_held: bool) {
        let (account, market) = self.stakes.key(id);
        self.stakes_of[account.0 as usize].refile(&mut self.stakes, id, is_held);
        self.users[usize::from(market.0)].refile(&mut self.stakes, id, is_held);
        self.held_stakes = if is_held { self.held_stakes + 1 } else { self.held_stakes - 1 };
    }

    /// The markets in which an account has an order, a position or a setting. A look at all of the
    /// account takes time in proportion.
    pub fn stake_count(&self, account: AccountId) -> usize {
        self.stakes_of.get(account.0 as usize).map_or(0, StakeList::held)
    }

    /// An account's stakes that hold anything, and a few others, in market order.
    pub(crate) fn stake_ids(&self, account: AccountId) -> impl Iterator<Item = StakeId> + Clone {
        self.stakes_of[account.0 as usize].entries().iter().map(|&(_, id)| id)
    }

    pub(super) fn cross_stakes(
        &self,
        account: AccountId,
    ) -> impl Iterator<Item = (Stake, &Market)> {
        self.stakes.prefetch_all(self.stake_ids(account));
        let slots = self.stake_ids(account).map(|id| self.slot(id));
        let cross = slots.filter(|slot| !slot.stake.position.isolated);
        cross.map(|slot| (slot.stake, self.market_row(slot.market)))
    }

    /// An account's isolated pools, in market order.
    pub(crate) fn isolated_pools(&self, account: AccountId) -> impl Iterator<Item = Pool> {
        let count = self.accounts[account.0 as usize].isolated_stakes as usize;
        let isolated = self.stake_ids(account).filter(|&id| self.stakes.is_isolated(id));
        isolated.take(count).map(Pool::Isolated)
    }

    /// A market's first stake, by account, with a chosen leverage and margin mode.
    pub(crate) fn first_chosen(&self, market: MarketId) -> Option<StakeId> {
        let mut stakes = self.chosen.range((market, AccountId(0))..=(market, AccountId(u32::MAX)));
        stakes.next().and_then(|&(_, account)| self.find_stake(account, market))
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

    pub(crate) fn collateral(&self, pool: Pool) -> Atoms {
        match pool {
            Pool::Cross(account) => self.account_row(account).collateral,
            Pool::Isolated(id) => self.position(id).collateral,
        }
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
            Pool::Isolated(id) => part(&self.slot(id).stake, self.market_row(self.slot(id).market)),
            Pool::Cross(account) => self
                .cross_stakes(account)
                .fold(Standing::of_collateral(self.collateral(pool)), |sum, (stake, market)| {
                    sum + part(&stake, market)
                }),
        }
    }

    pub(crate) fn add_account(&mut self) -> AccountId {
        let id = AccountId(self.account_count());
        self.accounts.push(Account::default());
        // The list outlives an account whose opening is undone, as its empty stakes do.
        if self.stakes_of.len() < self.accounts.len() {
            self.stakes_of.push(StakeList::default());
            self.watch.cover(self.accounts.len());
        }
        self.journal.accounts.push((id, None, AccountRow::default()));
        id
    }

    pub(super) fn drop_last_account(&mut self) {
        self.accounts.pop_above(0);
        self.watch.acquit(AccountId(self.account_count()));
    }

    #[inline(always)]
    pub(crate) fn set_account(&mut self, account: AccountId, new: AccountRow) {
        self.journal.accounts.push((account, Some(*self.account_row(account)), new));
        self.put_account(account, new);
    }

    #[inline(always)]
    pub(super) fn put_account(&mut self, account: AccountId, new: AccountRow) {
        let old = *self.account_row(account);
        self.headroom(account).free_at_least += new.collateral - old.collateral;
        self.accounts[account.0 as usize].row = new;
        if new.collateral < old.collateral {
            self.watch.suspect(account);
        } else {
            self.watch.doubt_if_failing(account);
        }
        if old.dead_man != new.dead_man {
            if let Some(time) = old.dead_man {
                self.dead_men.remove(&(time, account));
            }
            self.dead_men.extend(new.dead_man.map(|time| (time, account)));
        }
    }

    #[inline(always)]
    pub(crate) fn set_position(&mut self, id: StakeId, new: Position) {
        let (key, old) = (self.stakes.key(id), *self.position(id));
        self.journal.positions.push(StakeChange { id, key, old, new });
        self.put_position(id, new);
    }

    pub(super) fn put_position(&mut self, id: StakeId, new: Position) {
        let StakeSlot { account, market: market_id, stake: before, .. } = self.slot(id);
        let market = self.market_row(market_id);
        let in_cross = |stake: Stake| match stake.position.isolated {
            true => (Atoms::ZERO, Atoms::ZERO),
            false => (stake.free(market), market.value(stake.exposure(), market.mark)),
        };
        let (was, is) = (in_cross(before), in_cross(Stake { position: new, ..before }));
        let headroom = self.headroom(account);
        headroom.free_at_least += is.0 - was.0;
        headroom.exposed_at_most += is.1 - was.1;
        self.stakes.set_position(id, new);
        self.refile(id);

        let old = before.position;
        let long = |position: Position| position.closable(Side::Sell);
        let interest = &mut self.market_mut(market_id).open_interest;
        *interest = *interest + long(new) - long(old);
        let isolated = &mut self.accounts[account.0 as usize].isolated_stakes;
        *isolated = *isolated + u32::from(new.isolated) - u32::from(old.isolated);
        match (old.leverage != 0, new.leverage != 0) {
            (false, true) => _ = self.chosen.insert((market_id, account)),
            (true, false) => _ = self.chosen.remove(&(market_id, account)),
            _ => {}
        }
        if self.accounts[account.0 as usize].is_metered && old.lots.signum() != new.lots.signum() {
            self.list_if_past_limit(id);
        }
        if !self.is_trusted(market_id) {
            self.accounts[account.0 as usize].doubt_version = 0;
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
