//! Finds failing accounts without looking at them all.
//!
//! Invariant: every account with a pool that fails at the marks is a *suspect*. An account is *in doubt*
//! once its money or a position changes, or its [alarm](super::alarms) rings. An
//! [examination](super::examine) then acquits it or finds it failing, and that stands until it is in
//! doubt again. The rules judge each suspect exactly, so no result depends on any of this.

use super::alarms::Alarms;
use super::{Engine, Pool, Reads, Shard};
use crate::HINT_DISTANCE;
use kestrel_book::{SHARDS, place_in_shard};
use kestrel_types::*;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Range;

/// An account's failing pools, and their deficits.
pub type Failing = SmallVec<[(Pool, Atoms); 1]>;

/// A set of one shard's accounts.
#[derive(Default)]
pub struct Bits(Vec<u64>);

impl Bits {
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn has(&self, account: AccountId) -> bool {
        self.0[place_in_shard(account) / 64] >> (place_in_shard(account) % 64) & 1 != 0
    }

    #[inline]
    pub fn set(&mut self, account: AccountId, is_in: bool) {
        let word = &mut self.0[place_in_shard(account) / 64];
        *word = *word & !(1 << (place_in_shard(account) % 64))
            | u64::from(is_in) << (place_in_shard(account) % 64);
    }
}

#[derive(Default)]
pub struct Watch {
    pub(super) doubted: Bits,
    /// Unless it is set, none is in doubt.
    pub(super) has_doubts: bool,
    /// Those that were failing at their last examination, and those of them that had a deficit.
    pub(super) failing: Bits,
    pub(super) owing: Bits,
    /// And those that had a failing pool without one.
    pub(super) solvent: Bits,
    pub(super) failing_count: u32,
    /// Those of them that the waterfall has passed over for a doubted mark, since any last changed.
    excused: Bits,
    /// And those of these that have no other mark, and so wait until one is trusted again.
    parked: Bits,
    has_excused: bool,
    /// At least the accounts that have live orders.
    pub quoting: Bits,
    /// Only the frozen rules need each deficit.
    findings: BTreeMap<AccountId, Failing>,
    pub(super) alarms: Alarms,
    /// How many stakes examinations have gone through.
    pub examined: u64,
}

impl Watch {
    pub fn cover(&mut self, accounts: usize) {
        self.alarms.cover(accounts);
        let Self { doubted, failing, owing, solvent, excused, parked, quoting, .. } = self;
        for bits in [doubted, failing, owing, solvent, excused, parked, quoting] {
            bits.0.resize(accounts.div_ceil(64), 0);
        }
    }

    /// One word of the set of suspects.
    fn suspects(&self, at: usize) -> u64 {
        self.doubted.0[at] | self.failing.0[at]
    }

    /// One word of the set that a walk visits.
    pub(super) fn to_visit(&self, only_owing: bool, at: usize) -> u64 {
        let known = if only_owing { &self.owing } else { &self.failing };
        self.doubted.0[at] | known.0[at] & !self.excused.0[at]
    }

    /// Call it when the rules change.
    pub fn forget_findings(&mut self) {
        self.findings.clear();
        self.has_doubts = true;
        self.doubted.0.iter_mut().zip(&self.failing.0).for_each(|(doubted, it)| *doubted |= it);
    }

    #[inline]
    pub fn suspect(&mut self, account: AccountId) {
        self.has_doubts = true;
        self.doubted.0[place_in_shard(account) / 64] |= 1 << (place_in_shard(account) % 64);
    }

    /// Notes a change that can only have helped.
    #[inline]
    pub fn doubt_if_failing(&mut self, account: AccountId) {
        let word = place_in_shard(account) / 64;
        self.has_doubts |= self.failing_count > 0;
        self.doubted.0[word] |= self.failing.0[word] & 1 << (place_in_shard(account) % 64);
    }

    /// Has the walks pass over a failing account, for which the waterfall has no work.
    pub fn excuse(&mut self, account: AccountId, has_trusted_mark: bool) {
        self.excused.set(account, true);
        self.parked.set(account, !has_trusted_mark);
        self.has_excused = true;
    }

    /// Call it when any price seen has changed, or any market's trust or terms.
    pub fn end_excuses(&mut self, is_trusted_again: bool) {
        if is_trusted_again && self.failing_count > 0 {
            self.parked.0.fill(0);
            self.has_excused = true;
        }
        if std::mem::take(&mut self.has_excused) {
            self.excused.0.copy_from_slice(&self.parked.0);
        }
    }

    pub fn acquit(&mut self, account: AccountId) {
        self.note(account, Failing::new(), true);
    }

    /// Notes what an examination has found.
    pub(super) fn note(&mut self, account: AccountId, found: Failing, keeps_findings: bool) {
        self.doubted.set(account, false);
        let [was, is] = [self.failing.has(account), !found.is_empty()];
        if !was && !is {
            return;
        }
        self.failing.set(account, is);
        self.owing.set(account, found.iter().any(|it| it.1 > Atoms::ZERO));
        self.solvent.set(account, found.iter().any(|it| it.1 == Atoms::ZERO));
        self.excused.set(account, false);
        self.parked.set(account, false);
        self.failing_count = self.failing_count + u32::from(is) - u32::from(was);
        if !is {
            self.findings.remove(&account);
        } else if keeps_findings {
            self.findings.insert(account, found);
        }
    }
}

impl<S: Reads> Shard<'_, S> {
    /// The accounts that are in doubt, in order, from a place in the shard on.
    pub(super) fn doubted_from(&self, place: usize) -> impl Iterator<Item = AccountId> {
        self.accounts_in(|watch, at| watch.doubted.0[at], place)
    }
    pub(crate) fn quoting_accounts(&self) -> Vec<AccountId> {
        self.accounts_in(|it, at| it.quoting.0[at], 0).collect()
    }

    /// The same for any set, given by its words.
    pub(super) fn accounts_in(
        &self,
        word: impl Fn(&Watch, usize) -> u64,
        place: usize,
    ) -> impl Iterator<Item = AccountId> {
        let words =
            (place / 64..self.watch.doubted.0.len()).map(move |at| (at, word(&self.watch, at)));
        let places = words.filter(|it| it.1 != 0).flat_map(|(at, word)| {
            let rests =
                std::iter::successors(Some(word), |it| Some(it & (it - 1)).filter(|it| *it != 0));
            rests.map(move |rest| at * 64 + rest.trailing_zeros() as usize)
        });
        let slots = places.filter(move |it| *it >= place).map(|it| it * SHARDS + self.id.index());
        slots.map_while(|slot| self.common.account_ids.at(slot as u32))
    }
}

impl Engine {
    /// The first suspect in a range of slots.
    pub(crate) fn first_suspect(&self, range: Range<u32>) -> Option<u32> {
        const SLOTS: u32 = 64 * SHARDS as u32;
        let first = (range.start / SLOTS..range.end.div_ceil(SLOTS)).find_map(|at| {
            let shards = self.shards.iter().zip(at * SLOTS..);
            let shards = shards.filter(|it| (at as usize) < it.0.watch.doubted.0.len());
            let firsts = shards.filter_map(|(shard, lowest)| {
                let passed = range.start.saturating_sub(lowest).div_ceil(SHARDS as u32);
                let bits = shard.watch.suspects(at as usize) & u64::MAX.unbounded_shl(passed);
                (bits != 0).then(|| lowest + bits.trailing_zeros() * SHARDS as u32)
            });
            firsts.min()
        });
        first.filter(|slot| *slot < range.end)
    }

    /// How many stakes the search for failing accounts has gone through. It differs between replicas.
    pub fn stakes_examined(&self) -> u64 {
        self.shards.iter().map(|it| it.watch.examined).sum()
    }

    /// Puts in doubt the accounts whose alarms the drift has passed.
    pub(crate) fn ring_alarms(&mut self) {
        for shard in self.shards.all_mut().iter_mut() {
            let Watch { alarms, doubted, has_doubts, .. } = &mut shard.watch;
            alarms.ring_drift(self.common.markets.drift, |account| {
                doubted.set(account, true);
                *has_doubts = true;
            });
        }
    }

    /// Starts to load the first few suspects of a range. Gives the slot at which to call it again.
    pub(crate) fn expect_suspects(&self, mut range: Range<u32>) -> u32 {
        let end = range.end;
        let next = || self.first_suspect(range.clone()).inspect(|it| range.start = it + 1);
        let slots = std::iter::from_fn(next).take(HINT_DISTANCE);
        let group: SmallVec<[_; HINT_DISTANCE]> =
            slots.filter_map(|it| self.account_ids.at(it)).collect();
        self.expect_accounts(group.iter().copied());
        range.start.min(end)
    }

    /// Examines the suspects that are in doubt, and counts the failing. It only brings forward
    /// work of the next close.
    pub fn count_pending(&mut self) {
        self.examine_suspects();
        let failing: u32 = self.shards.iter().map(|it| it.watch.failing_count).sum();
        self.liquidations_pending = failing.max(self.venue.fund.is_behind.into());
    }

    /// Each failing pool, and its deficit.
    pub(crate) fn failing_pools(&mut self) -> Vec<(Pool, Atoms)> {
        self.examine_suspects();
        let accounts = self.shards.in_order(|it| it.watch.findings.keys());
        accounts.flat_map(|it| &self.shards[*it].watch.findings[it]).copied().collect()
    }
}
