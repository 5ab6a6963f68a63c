//! Finds the accounts that funding takes past their loss limit, without looking at the others.
//!
//! What is left of a limit is shared out among the account's positions. Each is then filed under the
//! *level* of its market's funding at which it would have used its share, and is not looked at again
//! until funding gets there or it trades. No result depends on the shares, and no record holds them.

use super::{Common, Engine, Position, StakeId, StakeKey};
use crate::math::{self, MILLION};
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// The level of every position of an account that was found past its limit.
const PAST: i128 = i128::MIN;
/// No share is more than this part of its position's value, so that an ample limit can change freely.
const SHARE_MAX: Ppm = Ppm(10_000);
/// A replica that catches up by records closes no block. Past this many changes it starts afresh.
const CHANGES_MAX: usize = 1 << 16;

/// The premium that each market shows at one close.
pub struct Samples(pub Vec<Option<i64>>);

impl Samples {
    pub fn of(&self, market: MarketId) -> Option<i64> {
        self.0[usize::from(market.0)]
    }
}

#[derive(Default)]
pub struct Payers {
    /// Positions by market, sign and level.
    by_level: BTreeSet<(MarketId, i64, i128, AccountId)>,
    shares: BTreeMap<StakeKey, Share>,
    /// The sum of each account's shares. None if it was found past its limit.
    shared: BTreeMap<AccountId, Option<Atoms>>,
}

/// An account whose meter has changed, or else whose position in a market has.
type Change = (AccountId, Option<MarketId>);

/// One shard's changes. None until the first close, or once they are too many.
#[derive(Default)]
pub struct PayerChanges(Option<Vec<Change>>);

impl PayerChanges {
    #[inline]
    pub fn note(&mut self, account: AccountId, market: Option<MarketId>) {
        self.0.take_if(|changes| changes.len() >= CHANGES_MAX);
        if let Some(changes) = &mut self.0
            && !changes.iter().rev().take(2).any(|it| *it == (account, market))
        {
            changes.push((account, market));
        }
    }
}

#[derive(Clone, Copy)]
struct Share {
    sign: i64,
    level: i128,
    /// The most that the position owes up to that level.
    owed: Atoms,
}

impl Payers {
    /// The first account from this one on that was found past its limit, with such a position.
    pub fn next_past(&self, market: MarketId, sign: i64, from: AccountId) -> Option<AccountId> {
        let past = (market, sign, PAST, from)..=(market, sign, PAST, AccountId(u32::MAX));
        self.by_level.range(past).next().map(|it| it.3)
    }

    fn file(&mut self, key @ (account, market): StakeKey, share: Share) {
        self.by_level.insert((market, share.sign, share.level, account));
        self.shares.insert(key, share);
        self.shared.entry(account).and_modify(|sum| *sum = sum.map(|it| it + share.owed));
    }

    fn unfile(&mut self, key @ (account, market): StakeKey) {
        if let Some(share) = self.shares.remove(&key) {
            self.by_level.remove(&(market, share.sign, share.level, account));
            self.shared.entry(account).and_modify(|sum| *sum = sum.map(|it| it - share.owed));
        }
    }
}

impl Common {
    /// A market's funding index after the next payment, if that charges this side, signed so that it rises as
    /// the side pays.
    fn funding_level(&self, id: MarketId, sign: i64, sample: Option<i64>) -> i128 {
        let (sign, next) = (i128::from(sign), self.next_funding(id, sample));
        sign * self.market_row(id).funding_index + (sign * next.per_lot).max(0)
    }

    /// The funding that a position will owe after the next payment.
    pub(crate) fn owed_after_funding(
        &self,
        id: MarketId,
        position: &Position,
        sample: Option<i64>,
    ) -> Atoms {
        let sign = position.lots.signum();
        let per_lot =
            self.funding_level(id, sign, sample) - i128::from(sign) * position.funding_index;
        Atoms(math::ceil(per_lot.max(0) * i128::from(position.lots.abs()), MILLION))
    }
}

impl Engine {
    /// Brings the files up to these samples.
    pub(crate) fn find_payers_past_limits(&mut self, samples: &Samples) {
        self.refile_payers(samples);
        let mut changes = Vec::new();
        for (id, sign) in self.market_ids().flat_map(|id| [(id, -1), (id, 1)]) {
            let level = self.funding_level(id, sign, samples.of(id));
            let reached = (id, sign, PAST + 1, AccountId(0))..(id, sign, level, AccountId(0));
            changes.extend(self.payers.by_level.range(reached).map(|it| (it.3, Some(id))));
        }
        self.refile_changed(changes, samples);
        debug_assert!(self.shards.iter().flat_map(|it| &it.meters).all(|(&account, meter)| {
            let owed: Atoms = self.stake_ids(account).map(|it| self.will_owe(it, samples)).sum();
            meter.lost + owed <= meter.limit || self.payers.shared[&account].is_none()
        }));
    }

    /// Takes in the changes since the last time, which had the same samples or was an earlier close.
    pub(crate) fn refile_payers(&mut self, samples: &Samples) {
        let mut changes = Vec::new();
        if self.shards.iter().any(|it| it.payer_changes.0.is_none()) {
            self.payers = Payers::default();
            changes
                .extend(self.shards.iter().flat_map(|it| it.meters.keys()).map(|it| (*it, None)));
        }
        for shard in self.shards.all_mut().iter_mut() {
            changes.append(shard.payer_changes.0.get_or_insert_default());
        }
        self.refile_changed(changes, samples);
    }

    fn refile_changed(&mut self, mut changes: Vec<Change>, samples: &Samples) {
        changes.sort_unstable();
        changes.dedup();
        for group in changes.chunks(crate::HINT_DISTANCE) {
            let keys = group.iter().filter_map(|it| Some((it.0, it.1?)));
            self.expect_stakes(keys.clone());
            self.prefetch_stakes(keys.filter_map(|it| self.find_stake(it.0, it.1)));
        }
        for own in changes.chunk_by(|one, next| one.0 == next.0) {
            let account = own[0].0;
            let markets = own.iter().filter_map(|it| it.1);
            markets.clone().for_each(|market| self.payers.unfile((account, market)));
            let stakes = markets.filter_map(|market| self.find_stake(account, market));
            let stakes = self.held(stakes);
            match self.payers.shared.get(&account).copied() {
                // It is looked at again when a premium would charge it.
                Some(None) => self.file_as_past(&stakes),
                Some(Some(shared)) if self.share_room((account, shared), &stakes, samples) => {}
                _ => _ = self.is_past_limit(account, samples),
            }
        }
    }

    /// Whether an account is past its limit, with what it will owe. It files all its positions afresh.
    pub(crate) fn is_past_limit(&mut self, account: AccountId, samples: &Samples) -> bool {
        let filed =
            self.payers.shares.range((account, MarketId(0))..=(account, MarketId(u16::MAX)));
        let filed: Vec<StakeKey> = filed.map(|it| *it.0).collect();
        filed.into_iter().for_each(|key| self.payers.unfile(key));
        // The undoing of a call may have taken away its limit, or the account itself.
        if !self.shards[account].meters.contains_key(&account) {
            self.payers.shared.remove(&account);
            return false;
        }
        self.payers.shared.insert(account, Some(Atoms::ZERO));
        let stakes = self.held(self.stake_ids(account));
        let is_past = !self.share_room((account, Atoms::ZERO), &stakes, samples);
        if is_past {
            self.payers.shared.insert(account, None);
            self.file_as_past(&stakes);
        }
        is_past
    }

    fn held(&self, stakes: impl Iterator<Item = StakeId>) -> Vec<StakeId> {
        stakes.filter(|&stake| self.position(stake).lots != 0).collect()
    }

    fn file_as_past(&mut self, stakes: &[StakeId]) {
        for &stake in stakes {
            let share =
                Share { sign: self.position(stake).lots.signum(), level: PAST, owed: Atoms::ZERO };
            self.payers.file(self.key_of(stake), share);
        }
    }

    /// Files some of an account's positions, unless the others' shares leave too little for what they owe.
    fn share_room(
        &mut self,
        (account, shared): (AccountId, Atoms),
        stakes: &[StakeId],
        samples: &Samples,
    ) -> bool {
        let Some(meter) = self.shards[account].meters.get(&account) else { return false };
        let owed: Atoms = stakes.iter().map(|&stake| self.will_owe(stake, samples)).sum();
        let spare = meter.limit - meter.lost - shared - owed;
        if spare < Atoms::ZERO {
            return false;
        }
        // Half is kept back, so that most fills and new limits disturb no other position.
        let each = Atoms(spare.0 / (2 * self.stake_count(account).max(1)) as i128);
        for &stake in stakes {
            let (key @ (_, id), lots) = (self.key_of(stake), self.position(stake).lots);
            let (market, sign) = (self.market_row(id), lots.signum());
            let extra = each.min(math::share(market.value(lots.abs(), market.mark), SHARE_MAX));
            let level = self.funding_level(id, sign, samples.of(id))
                + math::floor(extra.0 * i128::from(MILLION), lots.abs());
            let owed = self.will_owe(stake, samples) + extra;
            self.payers.file(key, Share { sign, level, owed });
        }
        true
    }

    fn will_owe(&self, stake: StakeId, samples: &Samples) -> Atoms {
        let id = self.key_of(stake).1;
        self.owed_after_funding(id, self.position(stake), samples.of(id))
    }
}
