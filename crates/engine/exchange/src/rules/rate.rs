//! An account's own share of a block, and of the books.

use crate::Engine;
use crate::limits::{STAKES_PER_OP, SUB_ACCOUNT_MARGINLESS_MAX, check};
use crate::state::ALL_MARKETS;
use crate::state::{AccountShard, Common, Reads, Shard, ShardMut};
use kestrel_types::*;

impl Engine {
    /// Counts an operation towards the account's rate limit.
    #[inline]
    pub fn count_op(&mut self, account: AccountId) -> Result<(), Reject> {
        self.count_ops(account, 1)
    }

    /// Counts more for an operation that has been counted.
    pub fn add_ops(&mut self, account: AccountId, count: u32) {
        self.shard_mut(account).note_ops(account, count);
    }

    /// Counts an operation that may lead to such a look.
    pub fn count_walk(&mut self, account: AccountId) -> Result<(), Reject> {
        self.count_ops(account, 1 + self.ops_to_walk(account))
    }

    /// An account's limit below the venue's would have no effect.
    pub(super) fn check_raised(&self, limits: SomeAccountLimits) -> Result<(), Reject> {
        let has_effect = !limits.is_any_below(&self.venue.limits);
        check(has_effect || !self.rules.tells_true_outcomes(), Reject::SettingOutOfRange)
    }
}

impl Common {
    /// Zero stands for the venue's.
    pub(super) fn own_limits_of(&self, account: AccountId) -> AccountLimits {
        self.own_limits.get(&(account, ALL_MARKETS)).copied().unwrap_or_default()
    }

    #[cold]
    pub(crate) fn limits_of(&self, account: AccountId) -> AccountLimits {
        let own = self.own_limits_of(account);
        let Limits { open_orders_max, ops_per_block_max, .. } = self.venue.limits;
        let ceilings = self.controls.of(account).ceilings;
        AccountLimits {
            open_orders_max: open_orders_max.max(own.open_orders_max).min(ceilings.open_orders_max),
            ops_per_block_max: ops_per_block_max
                .max(own.ops_per_block_max)
                .min(ceilings.ops_per_block_max),
        }
    }
}

impl AccountShard {
    /// What a look at all of an account's stakes counts for.
    pub(crate) fn ops_to_walk(&self, account: AccountId) -> u32 {
        self.stakes_of[account].held() as u32 / STAKES_PER_OP
    }
}

impl<S: Reads> Shard<'_, S> {
    #[inline(always)]
    pub(crate) fn has_ops_left(&self, id: AccountId) -> bool {
        let ceiling = self.common.controls.of(id).ceilings.ops_per_block_max;
        self.ops_of(id) < self.common.venue.limits.ops_per_block_max.min(ceiling)
            || self.common.action.is_some()
            || self.ops_of(id) < self.common.limits_of(id).ops_per_block_max
    }

    #[inline]
    pub(crate) fn ops_of(&self, account: AccountId) -> u32 {
        let account = &self.accounts[account];
        if account.ops_stamp == self.common.block.stamp { account.ops } else { 0 }
    }

    #[inline]
    pub(crate) fn has_room_for_order(&self, account: AccountId) -> bool {
        let open = self.accounts[account].open_orders;
        let ceiling = self.common.controls.of(account).ceilings.open_orders_max;
        open < self.common.venue.limits.open_orders_max.min(ceiling)
            || open < self.common.limits_of(account).open_orders_max
    }

    /// Such orders need no money, and neither do sub-accounts.
    #[inline(never)]
    pub(super) fn has_room_without_margin(&self, account: AccountId) -> bool {
        self.marginless_orders(account) < SUB_ACCOUNT_MARGINLESS_MAX
            || self.common.controls.own(account).master.is_none()
            || self.common.own_limits_of(account).open_orders_max > 0
            || !self.common.rules.limits_families()
    }
}

impl ShardMut<'_> {
    /// Counts something that takes as long as several. It may pass the limit, but not start there.
    /// Programs pay gas instead.
    #[inline]
    pub(crate) fn count_ops(&mut self, id: AccountId, count: u32) -> Result<(), Reject> {
        let is_within = self.has_ops_left(id);
        self.note_ops(id, count);
        check(is_within, Reject::RateLimit)
    }

    /// Counts a mass quote, of which even the last part must start within the limit.
    pub(super) fn count_ladder(&mut self, id: AccountId, ladder: &Ladder) -> Result<(), Reject> {
        if !self.common.rules.fits_ladders_in_the_rate() {
            return self.count_ops(id, ladder.weight());
        }
        self.note_ops(id, ladder.weight() - 1);
        match self.count_ops(id, 1) {
            Err(_) if ladder.levels() == 0 && self.may_pull_late(id, ladder.market) => Ok(()),
            counted => counted,
        }
    }

    /// An empty ladder is a cancel, but takes a look at every order. Beyond the limit nothing can be placed, so one
    /// in each market is enough.
    #[cold]
    fn may_pull_late(&mut self, id: AccountId, market: MarketId) -> bool {
        let (stamp, pulls) = &mut self.own.late_pulls;
        if std::mem::replace(stamp, self.common.block.stamp) != self.common.block.stamp {
            pulls.clear();
        }
        self.common.rules.lets_empty_ladders_pass_the_rate() && pulls.insert((id, market))
    }

    #[inline(always)]
    pub(crate) fn note_ops(&mut self, id: AccountId, count: u32) {
        if self.common.action.is_none() {
            let ops = self.ops_of(id).saturating_add(count);
            let account = &mut self.own.accounts[id];
            (account.ops, account.ops_stamp) = (ops, self.common.block.stamp);
        }
    }
}
