//! A market's limits on a position bind a master and its sub-accounts together, as does the one that a firm
//! sets for its whole family.
//!
//! They are in different shards, which accept orders side by side. So only a fill can look at them all.

use crate::state::{Deal, Party, StakeId, StakeKey};
use crate::{Engine, math};
use kestrel_types::*;
use std::sync::atomic::Ordering::Relaxed;

impl Engine {
    #[inline(always)]
    fn shares_caps(&self, account: AccountId) -> bool {
        self.controls.has_family(account) && self.rules.limits_families()
    }

    fn stakes_of_family(&self, (account, market): StakeKey) -> impl Iterator<Item = StakeId> {
        self.sampled.families_summed.fetch_add(1, Relaxed);
        self.controls.family_of(account).filter_map(move |it| self.find_stake(it, market))
    }

    /// Whether a family stays within the limits, with a deal that opens or enlarges a position.
    #[inline(always)]
    pub(super) fn family_has_room(&mut self, party: &Party, deal: &Deal) -> bool {
        let key = self.key_of(party.stake);
        !self.shares_caps(key.0) || {
            let held = self.held_by_family_after(key, party, deal);
            self.controls.allows_family(key.0, self.market_row(deal.market), held)
        }
    }

    #[cold]
    fn held_by_family_after(&mut self, key: StakeKey, party: &Party, deal: &Deal) -> i64 {
        let (master, sign) = (self.controls.head_of(key.0), math::sign(party.side));
        let known = self.sampled.families.as_ref().and_then(|it| it.get(&master).copied());
        let held = known.unwrap_or_else(|| {
            Vec::from_iter(self.controls.family_of(master))
                .into_iter()
                .for_each(|it| self.catch_up(it));
            self.stakes_of_family(key).map(|it| (self.position(it).lots * sign).max(0)).sum()
        });
        self.sampled.families.iter_mut().for_each(|it| _ = it.insert(master, held));
        let own = self.position(party.stake).lots * sign;
        held - own.max(0) + (own + deal.lots.0 as i64).max(0)
    }

    /// Runs a look at one side of a book that trades nothing, and so needs each family's sum only once.
    pub(super) fn summing_families_once<T>(&mut self, look: impl FnOnce(&mut Self) -> T) -> T {
        self.sampled.families = Some(<_>::default());
        let found = look(self);
        self.sampled.families = None;
        found
    }

    /// How often a family's stakes have been added up. For tests.
    pub fn families_summed(&self) -> u64 {
        self.sampled.families_summed.load(Relaxed)
    }

    /// Whether it would if all its orders filled, and so many more lots. Fills that are yet to be booked can
    /// only lower an exposure.
    #[inline(always)]
    pub(super) fn family_surely_has_room(&self, key: StakeKey, more: Lots) -> bool {
        !self.shares_caps(key.0) || {
            let exposure = self.exposure_of_family(key) + more.0 as i64;
            self.controls.allows_family(key.0, self.market_row(key.1), exposure)
        }
    }

    #[inline(never)]
    fn exposure_of_family(&self, key: StakeKey) -> i64 {
        self.stakes_of_family(key).map(|it| self.reach_of(it).exposure()).sum()
    }
}
