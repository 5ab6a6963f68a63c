//! The steps of loading accounts and stakes ahead of their use.

use super::{AccountShard, Common, Engine, Phase, Reads, Shard, StakeId};
use crate::limits::ORDER_STEPS;
use kestrel_book::{
    Arrival, BookGroup, Books, Hash, Scouts, place_in_shard, prefetch, prefetch_line,
};
use kestrel_types::*;
use kestrel_workers::Workers;

/// A survey for so many lots takes about as long as one operation.
const LOTS_PER_OPERATION: u64 = 16;

/// The loading ahead of takers.
#[derive(Default)]
pub struct Scouting {
    pub books: Scouts,
    /// Makers' stakes on their way, whose positions are next.
    stakes: Vec<StakeId>,
    /// How many takers have begun on a trail.
    takers: u32,
}

/// The most orders that some takers can meet, and each taker with the most that a survey is to list for it.
pub fn with_orders_to_list<S>(
    takers: impl Iterator<Item = (S, Ticks, Lots)> + Clone,
    phase: Phase,
) -> (u64, impl Iterator<Item = (S, Ticks, Lots, u32)>) {
    let most = |lots: Lots| lots.0.min(ORDER_STEPS.into());
    // Takers that come to nothing must not make the trails much longer than their phase's steps.
    let all: u64 = takers.clone().map(|it| most(it.2)).sum();
    let too_many = all.div_ceil(2 * u64::from(phase.share()));
    (
        all,
        takers.map(move |(side, limit, lots)| {
            (side, limit, lots, most(lots).div_ceil(too_many) as u32)
        }),
    )
}

impl Engine {
    /// Loads a few accounts' stakes, so that their cache misses overlap.
    pub(crate) fn expect_stakes(&self, keys: impl Iterator<Item = (AccountId, MarketId)> + Clone) {
        let hashes = keys.map(|key| (key.0, self.shards[key].stake_hash(key.0, key.1)));
        hashes
            .clone()
            .for_each(|(account, hash)| self.shards[account].expect_stake_entry(account, hash));
        hashes.for_each(|(account, hash)| _ = self.shards[account].expect_stake(hash));
    }

    /// Starts to load some whole stakes, whose misses then overlap.
    pub(crate) fn prefetch_stakes(&self, ids: impl Iterator<Item = StakeId> + Clone) {
        ids.clone().for_each(|id| self.shards[id].stakes.prefetch(id));
        ids.for_each(|id| self.shards[id].stakes.prefetch_position(id));
    }

    /// Starts to load what moving an account's margin touches. Any number is allowed.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.shards[account].prefetch_account(account);
    }

    /// Starts to load all that the standings of a few accounts read.
    pub(crate) fn expect_accounts(&self, group: impl Iterator<Item = AccountId> + Clone) {
        expect_accounts(group.map(|account| (&self.shards[account], account)));
    }

    /// Lays trails for some takers, each with its market, side, limit and size.
    pub(crate) fn survey(
        books: &mut Books,
        workers: &Workers,
        takers: impl Iterator<Item = ((MarketId, Side), Ticks, Lots)> + Clone,
        phase: Phase,
    ) {
        let _stage = kestrel_workers::path::stage("survey");
        let (all, takers) = with_orders_to_list(takers, phase);
        takers.for_each(|(side, limit, lots, orders)| {
            books.announce_taker(side, limit, lots, orders)
        });
        workers
            .for_operations((all / LOTS_PER_OPERATION) as usize)
            .each(books.groups_mut(), BookGroup::survey);
    }

    /// Loads the bounds of the first makers that a taker will meet.
    #[inline(always)]
    pub(crate) fn begin_trail(&mut self, side: (MarketId, Side), lots: Lots) {
        let Self { books, shards, common, scouts, .. } = self;
        scouts.takers = scouts.takers.wrapping_add(1);
        let met = |it| Shard::new(&shards[it], common).claim_bounds(it);
        books.begin_trail(side, (scouts.takers, lots), met);
    }

    /// Sends a scout for an order that a call will soon place.
    pub fn expect_taker(&mut self, order: &Arrival) {
        self.scouts.books.forget_takers_of(order);
        self.books.scout_for(&mut self.scouts.books, order);
    }

    /// Gives the scouts a turn. Call it no more often than memory answers.
    #[inline(always)]
    pub fn expect_fills(&mut self) {
        if self.scouts.books.is_busy() || !self.scouts.stakes.is_empty() {
            self.advance_scouts();
        }
    }

    #[inline(never)]
    fn advance_scouts(&mut self) {
        let Scouting { books, stakes, .. } = &mut self.scouts;
        stakes.drain(..).for_each(|stake| self.shards[stake].stakes.prefetch_position(stake));
        self.books.advance_scouts(books, |slot| {
            let account = self.books.owner(slot);
            let shard = &self.shards[account];
            let group = shard.orders.expect_removal(slot);
            shard.prefetch_account(account);
            shard.stakes.prefetch(StakeId(group));
            shard.expect_stake_list(account);
            stakes.push(StakeId(group));
        });
    }
}

impl Common {
    /// Starts to load what an order's checks read of a market. Any number is allowed.
    #[inline(always)]
    pub(crate) fn prefetch_market(&self, market: MarketId) {
        if let Some(row) = self.markets.get(usize::from(market.0)) {
            prefetch_line(std::ptr::from_ref(&row.spec.terms).cast());
            prefetch_line(std::ptr::from_ref(&row.mark).cast());
            prefetch_line(std::ptr::from_ref(&row.risk.position_cap).cast());
        }
    }

    /// The same for what booking a fill reads of a known one.
    #[inline(always)]
    pub(crate) fn prefetch_for_fill(&self, market: MarketId) {
        let row = self.market_row(market);
        prefetch_line(std::ptr::from_ref(&row.spec.terms).cast());
        prefetch_line(std::ptr::from_ref(&row.funding_index).cast());
    }
}

impl<S: Reads> Shard<'_, S> {
    /// Starts to load an account's bounds.
    #[inline(always)]
    pub(crate) fn expect_bounds(&self, account: AccountId) {
        match self.common.markets.doubted.is_empty() {
            true => self.accounts.prefetch_at(place_in_shard(account), 0),
            false => self.prefetch_account(account),
        }
    }

    /// The same, to change them.
    #[inline(always)]
    pub(crate) fn claim_bounds(&self, account: AccountId) {
        self.accounts.claim_at(place_in_shard(account), 0);
        if !self.common.markets.doubted.is_empty() {
            self.accounts.prefetch_at(place_in_shard(account), 64);
        }
    }
}

impl AccountShard {
    /// The first step of loading all that an account's standing reads.
    #[inline(always)]
    pub(super) fn expect_standing(&self, account: AccountId) {
        self.prefetch_account(account);
        self.watch.alarms.prefetch(account);
        self.expect_stake_list(account);
    }

    /// Starts to load what moving an account's margin touches. Any number is allowed.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.accounts.prefetch_whole(place_in_shard(account));
    }

    #[inline(always)]
    pub(crate) fn expect_stake_entry(&self, account: AccountId, stake: Hash) {
        self.accounts.prefetch_at(place_in_shard(account), 0);
        self.stake_index.prefetch_home(stake);
        self.expect_stake_list(account);
    }

    /// Reads the index entry, and starts to load the stake that it probably names. 0 may be none.
    #[inline(always)]
    pub(crate) fn expect_stake(&self, stake: Hash) -> u32 {
        let likely = self.stake_index.likely(stake);
        self.stakes.prefetch(StakeId(likely));
        likely
    }

    /// Says that an order will soon join a stake. A first one changes its account's list.
    #[inline(always)]
    pub(crate) fn expect_in_stake(&self, account: AccountId, stake: u32) {
        match self.stakes.orders_if_listed(StakeId(stake)).filter(|_| stake != 0) {
            Some(orders) => self.orders.expect_in_group(orders),
            None => {
                _ = self.stakes_of.get(place_in_shard(account)).inspect(|it| it.expect_listing())
            }
        }
    }

    #[inline(always)]
    pub(crate) fn expect_stake_list(&self, account: AccountId) {
        prefetch_line(self.stakes_of.as_ptr().wrapping_add(place_in_shard(account)).cast());
    }
}

/// Starts to load all that the standings of a few accounts read, in their shards.
pub fn expect_accounts<'a>(group: impl Iterator<Item = (&'a AccountShard, AccountId)> + Clone) {
    for (shard, account) in group.clone() {
        shard.expect_standing(account);
    }
    let lists = group.map(|(shard, account)| (&shard.stakes, shard.stakes_of[account].entries()));
    // Accounts with more are makers, whom their bounds acquit as a rule.
    let short = lists.filter(|it| it.1.len() <= super::examine::LEVELS_MAX);
    short.clone().flat_map(|it| it.1.first()).for_each(prefetch);
    let each = short.flat_map(|(stakes, list)| list.iter().map(move |&(_, id)| (stakes, id)));
    each.clone().for_each(|(stakes, id)| stakes.prefetch(id));
    each.for_each(|(stakes, id)| stakes.prefetch_position(id));
}
