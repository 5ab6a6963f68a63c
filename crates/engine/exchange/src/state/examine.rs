//! A look at an account that is in doubt: whether it fails at the marks, and how long that will hold.

use super::headroom::{Drift, Headroom};
use super::hints::expect_accounts;
use super::watch::Failing;
use super::{AccountShard, Reads, Shard, ShardMut};
use super::{Engine, Markets, Pool, Stake, StakeId, Standing};
use crate::limits::STAKES_PER_OP;
use crate::math::MILLION;
use kestrel_book::{HINT_DISTANCE, ShardId, place_in_shard};
use kestrel_types::*;
use smallvec::SmallVec;

/// An account with more stakes waits for drift, as each of its changes would have to set every level.
pub const LEVELS_MAX: usize = 16;
/// So does one with this many orders, if its bounds acquit it: it is about to change again.
const MAKER_ORDERS: u32 = 8;
/// An exact look gives a later alarm than bounds that hold for less than 1%, and is worth its cost.
const BOUNDS_MIN: Drift = Drift((1 << Drift::BITS) / 100);

impl Markets {
    /// Call it when a market is listed, or its terms have changed.
    pub(super) fn allow_for_terms(&mut self, id: MarketId) {
        let MarketTerms { leverage_max, backstop: Ppm(backstop), .. } =
            *self[usize::from(id.0)].terms();
        let spare = (MILLION / i64::from(leverage_max) - i64::from(backstop)).max(0);
        let slack = Drift(((spare << Drift::BITS) / (MILLION + i64::from(backstop))) as u64);
        self.slack = Some(self.slack.map_or(slack, |least| least.min(slack)));
    }
}

type Totals = SmallVec<[(Pool, Standing); 1]>;

/// What a look at all of an account's stakes has found.
struct Look {
    /// New bounds, in place of worn ones.
    bounds: Option<Headroom>,
    failing: Failing,
    holds_for: Drift,
}

impl Engine {
    pub(crate) fn examine_suspects(&mut self) {
        let _stage = kestrel_workers::path::stage("examine");
        self.ring_alarms();
        // A shard's first account stands for the others.
        let work_in = |id| {
            let shard = self.shard(id);
            let stakes = shard.doubted_from(0).next().map_or(0, |it| shard.stakes_of[it].held());
            shard.watch.doubted.count() * (1 + stakes / STAKES_PER_OP as usize)
        };
        let doubting = ShardId::all().filter(|&id| self.shards[id].watch.has_doubts);
        if let Some(work) = doubting.map(work_in).reduce(|sum, more| sum + more) {
            self.each_shard(work, |mut shard| shard.examine_doubted());
        }
    }
}

impl AccountShard {
    /// An account's cross pool, and then its isolated ones in market order.
    pub(crate) fn pools_of(&self, account: AccountId) -> impl Iterator<Item = Pool> {
        std::iter::once(Pool::Cross(account)).chain(self.isolated_pools(account))
    }

    /// What a pool has above its backstop, less the atoms that rounding can take as prices move.
    fn spare(&self, account: AccountId, pool: Standing) -> Atoms {
        pool.equity - pool.backstop - Atoms(2 * self.stakes_of[account].held() as i128)
    }
}

impl<S: Reads> Shard<'_, S> {
    fn look_at(&self, account: AccountId) -> Look {
        // With new bounds, a move in one market need not call for another look at all the others.
        let known = self.accounts[account].headroom.widened(self.common.markets.drift);
        let renews = !self.watch.failing.has(account) && known.is_none_or(|it| !it.exact);
        let bounds = renews.then(|| self.exact_headroom(account));
        match bounds.and_then(|it| self.safe_by_bounds(account, it)) {
            Some(holds_for) => Look { bounds, failing: Failing::new(), holds_for },
            None => Look { bounds, ..self.look_by(account, &self.totals_of(account)) },
        }
    }

    fn safe_by_bounds(&self, account: AccountId, bounds: Headroom) -> Option<Drift> {
        let is_all_cross = self.accounts[account].isolated_stakes == 0;
        self.safe_with(bounds).filter(|drift| is_all_cross && *drift >= BOUNDS_MIN)
    }

    /// Free margin covers a move of all the exposure, and initial margin some more of the positions.
    pub(super) fn safe_with(&self, bounds: Headroom) -> Option<Drift> {
        let rounding = Atoms(2 * self.common.markets.len() as i128);
        let (free, exposed) = (bounds.free_at_least - rounding, bounds.exposed_at_most);
        let by_free = (free >= Atoms::ZERO).then(|| Drift::within(free, exposed + exposed))?;
        let share = by_free.0 + self.common.markets.slack.unwrap_or_default().0;
        Some(Drift((share << Drift::BITS) / ((1 << Drift::BITS) + share)).max(by_free))
    }

    fn totals_of(&self, account: AccountId) -> Totals {
        let mut totals = Totals::new();
        self.pools_of(account).for_each(|it| totals.push((it, self.total_of(it, Stake::solvency))));
        totals
    }

    /// Finds the failing pools, and the drift through which each stays sound, failing or in deficit.
    fn look_by(&self, account: AccountId, totals: &Totals) -> Look {
        let (mut failing, mut holds_for) = (Failing::new(), Drift::HORIZON);
        for &(pool, mut standing) in totals {
            let moving = standing.notional + standing.backstop;
            if standing.is_failing() {
                failing.push((pool, standing.deficit()));
                // The frozen rules need a deficit's size, and these only that there is one.
                let Standing { equity, backstop, .. } = standing;
                let to_zero =
                    if self.common.rules.are_frozen() { equity } else { Atoms(equity.0.abs()) };
                standing = Standing::of_collateral((backstop - equity).min(to_zero) - Atoms(1));
            }
            let spare = self.spare(account, standing).max(Atoms::ZERO);
            holds_for = holds_for.min(Drift::within(spare, moving));
        }
        Look { bounds: None, failing, holds_for }
    }
}

impl ShardMut<'_> {
    fn examine_doubted(&mut self) {
        let mut from = 0;
        if !std::mem::take(&mut self.watch.has_doubts) {
            return;
        }
        loop {
            let group: SmallVec<[_; HINT_DISTANCE]> =
                self.doubted_from(from).take(HINT_DISTANCE).collect();
            let Some(&last) = group.last() else { return };
            expect_accounts(group.iter().map(|&account| (&*self.own, account)));
            group.into_iter().for_each(|account| _ = self.acquit_if_healthy(account));
            from = place_in_shard(last) + 1;
        }
    }

    /// Whether no pool of a suspect is failing. If so, it is a suspect no more.
    pub(crate) fn acquit_if_healthy(&mut self, account: AccountId) -> bool {
        if self.watch.doubted.has(account) && !self.examine_at_once(account) {
            self.note_look(account, self.look_at(account));
        }
        !self.watch.failing.has(account)
    }

    /// Examines an account, unless that takes a look at many stakes.
    fn examine_at_once(&mut self, account: AccountId) -> bool {
        let (stakes, row) = (self.stakes_of[account].held(), &self.accounts[account]);
        if stakes == 0 && row.row.collateral >= Atoms::ZERO || self.common.is_fund(account) {
            self.watch.alarms.clear(account);
            self.watch.acquit(account);
        } else if (stakes > LEVELS_MAX || row.open_orders >= MAKER_ORDERS)
            && let Some(bounds) = row.headroom.widened(self.common.markets.drift)
            && let Some(drift) = self.safe_by_bounds(account, bounds)
        {
            self.own.watch.alarms.set_drift(account, self.common.markets.drift.then(drift));
            self.watch.acquit(account);
        } else if stakes <= LEVELS_MAX {
            self.examine_narrow(account);
        } else {
            return false;
        }
        true
    }

    fn note_look(&mut self, account: AccountId, Look { bounds, failing, holds_for }: Look) {
        if let Some(bounds) = bounds {
            self.accounts[account].headroom = bounds;
        }
        if !failing.is_empty() {
            // Its liquidation would else have to measure worn bounds, on the matching thread.
            self.headroom(account);
        }
        self.watch.examined += self.stakes_of[account].held() as u64;
        self.own.watch.alarms.set_drift(account, self.common.markets.drift.then(holds_for));
        self.own.watch.note(account, failing, self.common.rules.are_frozen());
    }

    /// Shares what each pool can lose among its positions, by their value, if all are sound.
    fn examine_narrow(&mut self, account: AccountId) {
        const SHARE_MAX: i128 = 16;
        let (totals, mut levels) = (self.totals_of(account), SmallVec::<[_; LEVELS_MAX]>::new());
        for &(pool, standing) in &totals {
            let spare = self.spare(account, standing).0;
            if standing.is_failing() || spare < 0 && standing.notional > Atoms::ZERO {
                return self.note_look(account, self.look_by(account, &totals));
            }
            let spare = spare.min(SHARE_MAX * standing.notional.0);
            let is_in = |&id: &StakeId| self.pool_of(id) == pool && self.position(id).lots != 0;
            if let Some(share) = (spare << Drift::BITS).checked_div(standing.notional.0) {
                self.stake_ids(account)
                    .filter(is_in)
                    .for_each(|id| levels.push((id, share as u64)));
            }
        }
        self.watch.examined += self.stakes_of[account].held() as u64;
        self.watch.acquit(account);
        let ticket = self.watch.alarms.new_ticket(account, levels.len());
        for (stake, share) in levels {
            let (id, side) = (self.stakes.key(stake).1, self.position(stake).closing_side());
            let market = &self.common.markets[usize::from(id.0)];
            self.watch.alarms.set_level(ticket, id, market, side.opposite(), share);
        }
    }
}
