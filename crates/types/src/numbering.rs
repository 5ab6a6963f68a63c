//! Account and key numbers, which jump at a restore. See `docs/operators/backups.md`.
//!
//! Accounts lie side by side in memory, in the order of their opening. An account's number is that
//! place, its *slot*, plus a multiple of 2^25 that tells the [`Generation`] in which it was opened.
//! So a mask finds the slot, and numbers and slots are in the same order.

use crate::units::{AccountId, KeyId};
use serde::{Deserialize, Serialize};

const SLOT_BITS: u32 = 25;
const KEY_BITS: u32 = 16;

/// A range of account and key numbers. A venue begins in the first, and each restore takes a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Generation(pub u8);

impl Generation {
    /// That of a venue which was never restored under rules 5.
    pub const FIRST: Self = Self(0);
    /// The highest that an account's number has room for.
    pub const LAST: Self = Self((u32::MAX >> SLOT_BITS) as u8);

    /// The one after it, unless it is the last.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1)).min(Self::LAST)
    }

    /// The number that it gives to the account in a slot.
    #[inline(always)]
    pub fn account(self, slot: u32) -> AccountId {
        AccountId(u32::from(self.0) << SLOT_BITS | slot)
    }

    /// The number that it gives to a key, if the account has had so many before.
    pub fn key(self, earlier: u32) -> KeyId {
        KeyId((u32::from(self.0) << KEY_BITS) + earlier)
    }
}

impl AccountId {
    /// Its place in tables by account. Other generations' numbers share it, so first make sure that
    /// the account exists.
    #[inline(always)]
    pub fn slot(self) -> usize {
        (self.0 & ((1 << SLOT_BITS) - 1)) as usize
    }

    /// When it was opened.
    #[inline(always)]
    pub fn generation(self) -> Generation {
        Generation((self.0 >> SLOT_BITS) as u8)
    }
}

impl KeyId {
    /// When it was added.
    pub fn generation(self) -> Generation {
        Generation(u8::try_from(self.0 >> KEY_BITS).unwrap_or(u8::MAX))
    }
}

/// The accounts that exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AccountIds {
    count: u32,
    /// How many are of the first generation.
    originals: u32,
    /// The first account of each later generation that has any.
    jumps: Vec<AccountId>,
}

impl AccountIds {
    /// Those of a new venue.
    pub fn venue_alone() -> Self {
        Self { count: 1, originals: 1, jumps: Vec::new() }
    }

    /// How many they are.
    #[inline(always)]
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Whether this is one of them.
    #[inline(always)]
    pub fn has(&self, account: AccountId) -> bool {
        account.0 < self.originals || self.at(account.slot() as u32) == Some(account)
    }

    /// The one in a slot.
    #[inline]
    pub fn at(&self, slot: u32) -> Option<AccountId> {
        let jump = self.jumps.iter().rfind(|first| first.slot() <= slot as usize);
        (slot < self.count)
            .then(|| jump.map_or(AccountId(slot), |it| it.generation().account(slot)))
    }

    /// The one that was opened after this one.
    pub fn after(&self, account: AccountId) -> Option<AccountId> {
        self.at(account.slot() as u32 + 1)
    }

    /// All from a slot on, in order.
    pub fn starting_at(&self, slot: u32) -> impl Iterator<Item = AccountId> + Clone {
        (slot..self.count).filter_map(|slot| self.at(slot))
    }

    /// All, in order.
    pub fn iter(&self) -> impl Iterator<Item = AccountId> + Clone {
        self.starting_at(0)
    }

    /// The generation of the newest.
    pub fn generation(&self) -> Generation {
        self.jumps.last().map_or(Generation::FIRST, |it| it.generation())
    }

    /// Adds the next, and gives its number.
    pub fn push(&mut self, generation: Generation) -> AccountId {
        assert!(generation >= self.generation(), "account numbers only rise");
        let account = generation.account(self.count);
        if generation > self.generation() {
            self.jumps.push(account);
        }
        self.count += 1;
        self.originals += u32::from(generation == Generation::FIRST);
        account
    }

    /// Takes the newest away, and gives its number.
    pub fn pop(&mut self) -> AccountId {
        let account = self.generation().account(self.count - 1);
        self.count -= 1;
        self.originals = self.originals.min(self.count);
        self.jumps.pop_if(|first| *first == account);
        account
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_has_one_number_and_other_generations_numbers_for_it_name_no_account() {
        let mut ids = AccountIds::default();
        let opened = [0, 0, 1, 1, 3, 127].map(|it| ids.push(Generation(it)));
        assert_eq!(opened[..3], [0, 1, 33_554_434].map(AccountId));
        assert!(opened.is_sorted() && ids.iter().eq(opened));
        for left in (0..=opened.len()).rev() {
            for (generation, slot) in (0..128).flat_map(|it| (0..8).map(move |slot| (it, slot))) {
                let account = Generation(generation).account(slot);
                assert_eq!(ids.has(account), opened[..left].contains(&account), "{account}");
            }
            opened[..left].last().inspect(|last| assert_eq!(ids.pop(), **last));
        }
    }
}
