//! The waterfall's walk through the accounts that [the watch](super::watch) suspects.
//!
//! Shards list their own side by side, with the positions that will meet a book. So the one thread that
//! liquidates knows far ahead what to load.

use super::hints::expect_accounts;
use super::{AccountShard, Engine, Phase, Reads, Shard};
use crate::HINT_DISTANCE;
use crate::limits::WIDE_STAKES;
use crate::math::{self, MILLION};
use itertools::Itertools;
use kestrel_book::{SHARDS, ShardId, prefetch};
use kestrel_types::*;
use std::collections::BTreeSet;

/// So many suspects take each step of loading together.
const BATCH: usize = 8;
/// About as many of a shard's accounts as one block can liquidate.
const DETAILED_MAX: usize = Phase::Failing.share() as usize / 2 / SHARDS;

/// A walk through the failing accounts of one width, in order.
pub struct Suspects {
    only_owing: bool,
    is_wide: bool,
    /// As of its start, and how many of those it has passed.
    listed: Vec<Suspect>,
    passed: usize,
    /// The makers whom it has yet to reach, and whose standing may have changed since.
    changed: BTreeSet<AccountId>,
    last: Option<AccountId>,
}

/// An account, perhaps with one of the positions that it is likely to close in a book.
#[derive(Clone, Copy)]
struct Suspect {
    account: AccountId,
    closes: Option<((MarketId, Side), Lots)>,
}

impl AccountShard {
    /// An account's stakes, if they are few. Those with many wait through many walks, and load their own.
    fn narrow_stakes(&self, account: AccountId) -> &[(MarketId, super::StakeId)] {
        let list = &self.stakes_of[account];
        if list.held() < WIDE_STAKES { list.entries() } else { &[] }
    }
}

impl<S: Reads> Shard<'_, S> {
    fn suspects(&self, only_owing: bool) -> Vec<Suspect> {
        let accounts = Vec::from_iter(self.accounts_in(|it, at| it.to_visit(only_owing, at), 0));
        let (detailed, rest) =
            accounts.split_at(if only_owing { 0 } else { accounts.len().min(DETAILED_MAX) });
        let mut suspects = Vec::with_capacity(accounts.len());
        for group in detailed.chunks(HINT_DISTANCE) {
            expect_accounts(group.iter().map(|&account| (&*self.own, account)));
            for &account in group {
                let held = self.narrow_stakes(account).iter().map(|it| it.1);
                let held = held.filter(|&it| self.position(it).lots != 0);
                let mut closes = held.map(|id| {
                    let position = self.position(id);
                    ((self.stakes.key(id).1, position.closing_side()), position.size())
                });
                suspects.push(Suspect { account, closes: closes.next() });
                suspects.extend(closes.map(|it| Suspect { account, closes: Some(it) }));
            }
        }
        suspects.extend(rest.iter().map(|&account| Suspect { account, closes: None }));
        suspects
    }
}

impl Engine {
    /// Begins a walk. Every fill must be booked.
    pub(crate) fn suspects(&mut self, only_owing: bool, is_wide: bool) -> Suspects {
        self.examine_suspects();
        self.unbooked.met_exactly.clear();
        let mut listed = Vec::new();
        if let failing @ 1.. = self.shards.iter().map(|it| it.watch.failing_count as usize).sum() {
            let of_shard = |id| self.shard(id).suspects(only_owing);
            listed = self.workers.for_operations(failing).map(ShardId::all(), of_shard).concat();
            radsort::sort_by_key(&mut listed, |it| it.account.0);
            let takers = listed.iter().filter_map(|it| it.closes).map(|(side, lots)| {
                // No cushion of a failing pool is more than its backstop margin.
                let market = self.common.market_row(side.0);
                let ticks = math::ceil(
                    i128::from(market.mark.0) * i128::from(market.terms().backstop.0),
                    MILLION,
                );
                (side, market.through_mark(side.1, ticks), lots)
            });
            Self::survey(&mut self.books, &self.workers, takers, Phase::Failing);
        }
        Suspects { only_owing, is_wide, listed, passed: 0, changed: BTreeSet::new(), last: None }
    }

    /// The next account that may have a bankrupt pool, or a failing one that is not.
    pub(crate) fn next_suspect(&mut self, walk: &mut Suspects) -> Option<AccountId> {
        // A fill that passed by its bounds has left its maker sound.
        let met = self.unbooked.met_exactly.drain(..);
        walk.changed.extend(met.filter(|&it| Some(it) > walk.last));
        loop {
            let listed = walk.listed.get(walk.passed).map(|it| it.account);
            let account = listed.into_iter().chain(walk.changed.first().copied()).min()?;
            if !walk.changed.remove(&account) {
                if walk.passed.is_multiple_of(BATCH) {
                    self.expect_listed(&walk.listed[walk.passed..]);
                }
                walk.passed += 1;
            }
            if walk.last.replace(account) == Some(account) {
                continue;
            }
            self.catch_up(account);
            if (self.stake_count(account) >= WIDE_STAKES) == walk.is_wide
                && !self.acquit_if_healthy(account)
                && match walk.only_owing {
                    true => self.shards[account].watch.owing.has(account),
                    false => self.may_be_solvent(account),
                }
            {
                return Some(account);
            }
        }
    }

    /// Bankrupts that wait their turn must not each cost a look at every run.
    fn may_be_solvent(&self, account: AccountId) -> bool {
        let may_gain = |pool| self.doubt_seen(pool).gain > Atoms::ZERO;
        self.shards[account].watch.solvent.has(account)
            || !self.markets.doubted.is_empty() && self.pools_of(account).any(may_gain)
    }

    #[inline(never)]
    fn expect_listed(&mut self, left: &[Suspect]) {
        let batch = |steps| left.chunks(BATCH).nth(steps).unwrap_or_default().iter();
        let closes = |steps| batch(steps).filter_map(|it| it.closes);
        let stakes = |steps| {
            batch(steps)
                .dedup_by(|a, b| a.account == b.account)
                .flat_map(|it| self.shards[it.account].narrow_stakes(it.account))
        };
        batch(5).for_each(prefetch);
        batch(4).for_each(|it| self.shards[it.account].expect_standing(it.account));
        stakes(3).for_each(prefetch);
        closes(3).for_each(|it| self.books.expect_side(it.0));
        stakes(2).for_each(|it| self.shards[it.1].stakes.prefetch(it.1));
        closes(2).for_each(|(side, lots)| self.books.expect_trail(side, lots));
        stakes(1).for_each(|it| self.shards[it.1].stakes.prefetch_position(it.1));
        closes(1).for_each(|(side, lots)| self.begin_trail(side, lots));
    }
}
