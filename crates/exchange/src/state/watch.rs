//! Finds failing accounts without looking at them all.
//!
//! Invariant: every account with a failing pool is a *suspect*. An account becomes one when its
//! money or a position changes, or when drift passes the point up to which its last examination
//! showed it safe. Suspects may be healthy; the rules judge each one exactly.
//!
//! The same watch runs the other way, to count the failing accounts exactly: one that was found
//! failing is *in doubt* again only once it changes, or drift may have saved it or changed its
//! deficit. Until then nobody needs to look at its stakes.

use super::{Exchange, Pool, Stake, headroom::Drift};
use kestrel_book::prefetch;
use kestrel_types::*;
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Alarms are rounded down to about 0.1% of drift, so that they share buckets.
const BUCKET: u64 = 1 << 14;
const NEVER: Drift = Drift(u64::MAX);

/// An account's failing pools, and their deficits.
type Failing = SmallVec<[(Pool, Atoms); 1]>;

#[derive(Default)]
pub struct Watch {
    /// One bit an account: the suspects that need a new examination.
    doubted: Vec<u64>,
    /// And those that were failing at their last one.
    failing: Vec<u64>,
    findings: BTreeMap<AccountId, Failing>,
    /// Each account's earliest alarm. Its entries in other buckets are void.
    alarm_of: Vec<Drift>,
    alarms: BTreeMap<Drift, Vec<AccountId>>,
    rung_at: Drift,
    /// The accounts that the last block left failing.
    pub pending: u32,
    /// How many stakes examinations have gone through.
    pub examined: u64,
}

fn has(bits: &[u64], account: AccountId) -> bool {
    bits[account.0 as usize / 64] >> (account.0 % 64) & 1 != 0
}

impl Watch {
    pub fn cover(&mut self, accounts: usize) {
        self.alarm_of.resize(accounts, NEVER);
        self.doubted.resize(accounts.div_ceil(64), 0);
        self.failing.resize(accounts.div_ceil(64), 0);
    }

    #[inline]
    pub fn suspect(&mut self, account: AccountId) {
        self.doubted[account.0 as usize / 64] |= 1 << (account.0 % 64);
    }

    /// Notes a change that can only have helped.
    #[inline]
    pub fn doubt_if_failing(&mut self, account: AccountId) {
        let word = account.0 as usize / 64;
        self.doubted[word] |= self.failing[word] & 1 << (account.0 % 64);
    }

    /// Notes that prices have changed an account, whose cross pool is safe up to this drift.
    pub fn recheck_by(&mut self, account: AccountId, safe_until: Drift) {
        self.doubt_if_failing(account);
        self.set_alarm(account, safe_until);
    }

    pub fn acquit(&mut self, account: AccountId) {
        self.judge(account, Failing::new());
    }

    fn judge(&mut self, account: AccountId, found: Failing) {
        let (word, bit) = (account.0 as usize / 64, 1 << (account.0 % 64));
        self.doubted[word] &= !bit;
        if !found.is_empty() {
            self.failing[word] |= bit;
            self.findings.insert(account, found);
        } else if has(&self.failing, account) {
            self.failing[word] &= !bit;
            self.findings.remove(&account);
        }
    }

    /// The first suspect in a range of account numbers.
    pub fn first_suspect(&self, range: std::ops::Range<u32>) -> Option<AccountId> {
        let mut at = range.start;
        while at < range.end {
            let word = at as usize / 64;
            match (self.doubted[word] | self.failing[word]) >> (at % 64) {
                0 => at = (at | 63) + 1,
                bits => {
                    return Some(AccountId(at + bits.trailing_zeros())).filter(|a| a.0 < range.end);
                }
            }
        }
        None
    }

    fn set_alarm(&mut self, account: AccountId, safe_until: Drift) {
        let bucket = Drift(safe_until.0 / BUCKET * BUCKET);
        if bucket < self.alarm_of[account.0 as usize] {
            self.alarm_of[account.0 as usize] = bucket;
            self.alarms.entry(bucket).or_default().push(account);
        }
    }

    fn ring(&mut self, now: Drift) {
        if std::mem::replace(&mut self.rung_at, now) == now {
            return;
        }
        while let Some(due) = self.alarms.first_entry().filter(|first| *first.key() < now) {
            let (bucket, accounts) = due.remove_entry();
            for account in accounts {
                if self.alarm_of.get(account.0 as usize) == Some(&bucket) {
                    self.alarm_of[account.0 as usize] = NEVER;
                    self.suspect(account);
                }
            }
        }
    }
}

impl Exchange {
    /// How many stakes the search for failing accounts has gone through. It differs between replicas.
    pub fn stakes_examined(&self) -> u64 {
        self.watch.examined
    }

    /// Makes suspects of the accounts that prices may have hurt.
    pub(crate) fn ring_alarms(&mut self) {
        self.watch.ring(self.drift);
    }

    /// Starts to load the first few suspects of a range, so that their cache misses overlap. Gives
    /// the account at which to call it again.
    pub(crate) fn expect_suspects(&self, mut range: std::ops::Range<u32>) -> u32 {
        const GROUP: usize = 32;
        let next = || self.watch.first_suspect(range.clone()).inspect(|it| range.start = it.0 + 1);
        let group: SmallVec<[_; GROUP]> = std::iter::from_fn(next).take(GROUP).collect();
        self.expect_accounts(group.iter().copied());
        range.start
    }

    /// Starts to load all that the standings of a few accounts read.
    pub(crate) fn expect_accounts(&self, group: impl Iterator<Item = AccountId> + Clone) {
        /// Accounts with more are makers, whom their bounds acquit as a rule.
        const STAKES_MAX: usize = 4;
        group.clone().for_each(|account| self.prefetch_account(account));
        let lists = group.map(|account| self.stakes_of[account.0 as usize].entries());
        let short = lists.filter(|list| list.len() <= STAKES_MAX);
        short.clone().flat_map(|list| list.first()).for_each(prefetch);
        self.stakes.prefetch_all(short.flatten().map(|&(_, id)| id));
    }

    /// Whether no pool of a suspect is failing. If so, it is a suspect no more.
    pub(crate) fn acquit_if_healthy(&mut self, account: AccountId) -> bool {
        if has(&self.watch.doubted, account) {
            let by_bounds = self.safe_by_bounds(account).map(|drift| (drift, Failing::new()));
            let (holds_for, found) = by_bounds.unwrap_or_else(|| self.examine_pools(account));
            self.watch.judge(account, found);
            self.watch.set_alarm(account, self.drift.then(holds_for));
        }
        !has(&self.watch.failing, account)
    }

    /// Examines the suspects that are in doubt, and counts the failing. It only brings forward
    /// work of the next close.
    pub(crate) fn count_pending(&mut self) {
        self.examine_suspects();
        self.watch.pending = self.watch.findings.len() as u32;
    }

    /// Each failing pool, and its deficit.
    pub(crate) fn failing_pools(&mut self) -> Vec<(Pool, Atoms)> {
        self.examine_suspects();
        self.watch.findings.values().flatten().copied().collect()
    }

    fn examine_suspects(&mut self) {
        self.ring_alarms();
        let mut expected = 0;
        for word in 0..self.watch.doubted.len() {
            while let bits @ 1.. = self.watch.doubted[word] {
                let account = word as u32 * 64 + bits.trailing_zeros();
                if account >= expected {
                    expected = self.expect_suspects(account..self.account_count());
                }
                self.acquit_if_healthy(AccountId(account));
            }
        }
    }

    /// The drift that an account with plenty of free margin survives, without a look at its stakes.
    fn safe_by_bounds(&mut self, account: AccountId) -> Option<Drift> {
        if self.accounts[account.0 as usize].isolated_stakes > 0
            || has(&self.watch.failing, account)
        {
            return None;
        }
        // This renews bounds that have worn out, so that the next move finds them of use.
        self.has_free(Pool::Cross(account), Atoms::ZERO);
        let bounds = *self.headroom(account);
        // A tighter account gets a later alarm from an exact look, which is worth its cost.
        bounds.safe_for().filter(|_| 2 * bounds.free_at_least.0 >= bounds.exposed_at_most.0)
    }

    /// The failing pools, and the drift through which they and their deficits stay the same.
    fn examine_pools(&mut self, account: AccountId) -> (Drift, Failing) {
        self.watch.examined += self.stake_count(account) as u64;
        let (mut holds_for, mut found) = (Drift::HORIZON, Failing::new());
        // Each position's backstop is rounded up, and so can move one atom more than its share.
        let rounding = Atoms(self.stake_count(account) as i128);
        for pool in std::iter::once(Pool::Cross(account)).chain(self.isolated_pools(account)) {
            let standing = self.total_of(pool, Stake::solvency);
            let mut gap = standing.equity - standing.backstop;
            if standing.is_failing() {
                found.push((pool, standing.deficit()));
                gap = (-gap - Atoms(1)).min(standing.equity);
            }
            let moving = standing.notional + standing.backstop;
            holds_for = holds_for.min(Drift::within((gap - rounding).max(Atoms::ZERO), moving));
        }
        (holds_for, found)
    }
}
