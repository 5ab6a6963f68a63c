//! The waterfall's walk through the accounts that [the watch](super::watch) suspects.
//!
//! Shards list their own side by side, with the positions that will meet a book. So the one thread that
//! liquidates knows far ahead what to load. Most have lost their orders by then, and their shards judge those too.

use super::hints::expect_accounts;
use super::{
    AccountShard, Case, Common, Engine, Holding, Phase, Pool, Reads, Shard, Sought, StakeId,
};
use crate::HINT_DISTANCE;
use crate::limits::WIDE_STAKES;
use crate::math::{self, MILLION};
use itertools::Itertools;
use kestrel_book::{Books, SHARDS, ShardId, Sharded, prefetch, prefetch_all_of};
use kestrel_types::*;
use std::collections::{BTreeSet, VecDeque};

/// So many suspects take each step of loading together.
const BATCH: usize = 8;

/// A walk through the failing accounts of one width, in order.
pub struct Suspects {
    sought: Sought,
    is_wide: bool,
    /// As of its start, and how many of those it has passed.
    listed: Vec<Suspect>,
    passed: usize,
    /// The makers whom it has yet to reach, and whose standing may have changed since.
    changed: BTreeSet<AccountId>,
    last: Option<AccountId>,
    found: Sharded<VecDeque<Found>>,
}

/// An account that the walk seeks. It has one pool and no orders, so no other's liquidation can change its case.
pub struct Found {
    pub stakes: u32,
    pub case: Case,
}

/// An account, perhaps with one of the positions that it is likely to close in a book.
#[derive(Clone, Copy)]
struct Suspect {
    account: AccountId,
    is_found: bool,
    closes: Option<(StakeId, (MarketId, Side), Lots)>,
}

/// One shard's part of a walk.
#[derive(Default)]
struct Listing {
    suspects: Vec<Suspect>,
    found: VecDeque<Found>,
}

/// No cushion of a failing pool is more than its backstop margin.
fn furthest_limit(common: &Common, (id, side): (MarketId, Side)) -> Ticks {
    let market = common.market_row(id);
    let backstop = i128::from(market.mark.0) * i128::from(market.terms().backstop.0);
    market.through_mark(side, math::ceil(backstop, MILLION))
}

impl AccountShard {
    /// An account's stakes, if they are few. Those with many wait through many walks, and load their own.
    fn narrow_stakes(&self, account: AccountId) -> &[(MarketId, StakeId)] {
        let list = &self.stakes_of[account];
        if list.held() < WIDE_STAKES { list.entries() } else { &[] }
    }
}

impl Suspects {
    /// Whether an account with so many stakes is in its wave.
    fn takes(&self, stakes: usize, rules: Rules) -> bool {
        match self.is_wide {
            false => stakes < WIDE_STAKES,
            true => stakes >= WIDE_STAKES || rules.takes_over_in_waves(),
        }
    }
}

impl<S: Reads> Shard<'_, S> {
    /// It looks at accounts for a little more than its share of the round's work, and only names the rest.
    fn suspects(&self, walk: &Suspects, books: &Books, judges: bool) -> Listing {
        let only_owing = walk.sought == Sought::Bankrupts;
        let accounts = Vec::from_iter(self.accounts_in(|it, at| it.to_visit(only_owing, at), 0));
        let mut left =
            self.common.block.work.left(walk.sought.phase()) as usize * 5 / 4 / SHARDS + 1;
        let mut listing = Listing::default();
        for group in accounts.chunks(HINT_DISTANCE) {
            if left == 0 {
                let named = |&account| Suspect { account, is_found: false, closes: None };
                listing.suspects.extend(group.iter().map(named));
                continue;
            }
            expect_accounts(group.iter().map(|&account| (&*self.own, account)));
            for &account in group {
                left = left.saturating_sub(self.list(account, (walk, books, judges), &mut listing));
            }
        }
        listing
    }

    /// By its last examination. Bankrupts that wait their turn must not each cost a look at every run.
    fn may_be(&self, sought: Sought, account: AccountId) -> bool {
        let may_gain = |pool| self.doubt_seen(pool).gain > Atoms::ZERO;
        match sought {
            Sought::Bankrupts => self.watch.owing.has(account),
            Sought::Failing => {
                self.watch.solvent.has(account)
                    || !self.common.markets.doubted.is_empty()
                        && self.pools_of(account).any(may_gain)
            }
        }
    }

    /// Lists an account unless the walk surely has no work for it. Gives about how much it has.
    fn list(
        &self,
        account: AccountId,
        (walk, books, judges): (&Suspects, &Books, bool),
        Listing { suspects, found }: &mut Listing,
    ) -> usize {
        let (row, stakes) = (&self.accounts[account], self.stakes_of[account].held());
        let has_width = walk.takes(stakes, self.common.rules);
        let is_fixed = judges && row.open_orders == 0 && row.isolated_stakes == 0;
        let mut add = |is_found, holdings: &mut dyn Iterator<Item = Holding>| {
            let is_near = |it: &Holding| {
                let limit = furthest_limit(self.common, (it.market, it.side));
                it.lots > Lots::ZERO && books.crossed(it.market, it.side, limit).is_some()
            };
            let meets_books = walk.sought == Sought::Failing;
            let near = holdings.take_while(|_| meets_books).filter(is_near);
            let mut closes = near.map(|it| (it.stake, (it.market, it.side), it.lots));
            suspects.push(Suspect { account, is_found, closes: closes.next() });
            suspects.extend(closes.map(|it| Suspect { account, is_found, closes: Some(it) }));
        };
        let is_likely = has_width && self.may_be(walk.sought, account);
        if !is_fixed {
            add(
                false,
                &mut self.stake_ids(account).take_while(|_| is_likely).map(|it| self.holding(it)),
            );
        } else if is_likely {
            let case = self.case_of(Pool::Cross(account));
            match case.due {
                Some(due) if due == walk.sought => add(true, &mut case.holdings.iter().copied()),
                Some(_) => return stakes,
                // The walk excuses it.
                None => add(false, &mut std::iter::empty()),
            }
            found.extend(case.due.map(|_| Found { stakes: stakes as u32, case }));
        }
        if is_likely { 1 + stakes } else { 1 }
    }
}

impl Engine {
    /// Begins a walk. Every fill must be booked.
    pub(crate) fn suspects(&mut self, sought: Sought, is_wide: bool) -> Suspects {
        self.examine_suspects();
        let _stage = kestrel_workers::path::stage("suspects");
        self.unbooked.met_exactly.clear();
        let (listed, passed, changed, last, found) = Default::default();
        let mut walk = Suspects { sought, is_wide, listed, passed, changed, last, found };
        let failing: usize = self.shards.iter().map(|it| it.watch.failing_count as usize).sum();
        if failing == 0 {
            return walk;
        }
        let judges = !self.unbooked.ignores_bounds;
        let of_shard = |id| self.shard(id).suspects(&walk, &self.books, judges);
        let operations = failing * if is_wide { WIDE_STAKES } else { 1 };
        let listings = self.workers.for_operations(operations).map(ShardId::all(), of_shard);
        walk.listed.reserve(listings.iter().map(|it| it.suspects.len()).sum());
        for (Listing { suspects, found }, own) in listings.into_iter().zip(walk.found.iter_mut()) {
            walk.listed.extend(suspects);
            *own = found;
        }
        radsort::sort_by_key(&mut walk.listed, |it| it.account.0);
        let closes = walk.listed.iter().filter_map(|it| it.closes);
        let takers = closes.map(|(_, side, lots)| (side, furthest_limit(&self.common, side), lots));
        Self::survey(&mut self.books, &self.workers, takers, Phase::Failing);
        walk
    }

    /// The next account that may have a bankrupt pool, or a failing one that is not.
    pub(crate) fn next_suspect(
        &mut self,
        walk: &mut Suspects,
    ) -> Option<(AccountId, Option<Found>)> {
        // A fill that passed by its bounds has left its maker sound.
        let met = self.unbooked.met_exactly.drain(..);
        walk.changed.extend(met.filter(|&it| Some(it) > walk.last));
        loop {
            let listed = walk.listed.get(walk.passed).copied();
            let accounts = listed.map(|it| it.account).into_iter();
            let account = accounts.chain(walk.changed.first().copied()).min()?;
            if !walk.changed.remove(&account) {
                if walk.passed.is_multiple_of(BATCH) {
                    self.expect_listed(&walk.listed[walk.passed..]);
                }
                walk.passed += 1;
            }
            if walk.last.replace(account) == Some(account) {
                continue;
            }
            if listed.is_some_and(|it| it.account == account && it.is_found) {
                let found = &mut walk.found[account];
                found.get(1).inspect(|it| prefetch_all_of(*it));
                return Some((account, found.pop_front()));
            }
            self.catch_up(account);
            if walk.takes(self.stake_count(account), self.rules)
                && !self.acquit_if_healthy(account)
                && self.shard(account).may_be(walk.sought, account)
            {
                return Some((account, None));
            }
        }
    }

    #[inline(never)]
    fn expect_listed(&mut self, left: &[Suspect]) {
        let batch = |steps| left.chunks(BATCH).nth(steps).unwrap_or_default().iter();
        let closes = |steps| batch(steps).filter_map(|it| it.closes);
        let stakes = |steps| {
            let unjudged = batch(steps).filter(|it| !it.is_found).map(|it| it.account).dedup();
            unjudged.flat_map(|it| self.shards[it].narrow_stakes(it))
        };
        batch(5).for_each(prefetch);
        let touched = batch(4).filter(|it| !it.is_found || it.closes.is_some());
        touched.for_each(|it| self.shards[it.account].expect_standing(it.account));
        stakes(3).for_each(prefetch);
        closes(3).for_each(|it| self.books.expect_side(it.1));
        stakes(2).for_each(|it| self.shards[it.1].stakes.prefetch(it.1));
        closes(2).for_each(|(stake, side, lots)| {
            self.shards[stake].stakes.prefetch(stake);
            self.books.expect_trail(side, lots);
        });
        stakes(1).for_each(|it| self.shards[it.1].stakes.prefetch_position(it.1));
        closes(1).for_each(|(_, side, lots)| self.begin_trail(side, lots));
    }
}
