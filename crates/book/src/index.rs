//! A hash index into an arena: eight bytes an entry, because the keys stay in the arena's items.

use crate::table::{Entry, Seed, Table};
use bytemuck::Zeroable;

#[derive(Clone, Copy, Zeroable)]
struct Pointer {
    hash: u32,
    /// The item's number plus one, so that zero is empty.
    item: u32,
}

impl Entry for Pointer {
    #[inline]
    fn is_empty(&self) -> bool {
        self.item == 0
    }

    #[inline]
    fn hash(&self, _: Seed) -> u32 {
        self.hash
    }
}

/// Finds items by a key of two numbers.
pub struct Index(Table<Pointer>);

impl Default for Index {
    fn default() -> Self {
        Self(Table::new())
    }
}

impl Index {
    /// The item with this key. `has_key` tells it from others with the same hash.
    #[inline]
    pub fn get(&self, key: (u64, u64), has_key: impl Fn(u32) -> bool) -> Option<u32> {
        let hash = self.hash(key);
        let found = self.0.get(hash, |entry| entry.hash == hash && has_key(entry.item - 1));
        found.map(|entry| entry.item - 1)
    }

    /// Adds an item whose key is absent.
    #[inline]
    pub fn insert(&mut self, key: (u64, u64), item: u32) {
        let hash = self.hash(key);
        self.0.insert(hash, Pointer { hash, item: item + 1 });
    }

    /// Removes an item that is present.
    #[inline]
    pub fn remove(&mut self, key: (u64, u64), item: u32) {
        self.0.remove(self.hash(key), |entry| entry.item == item + 1);
    }

    /// Starts to load a key's entry.
    #[inline]
    pub fn prefetch(&self, key: (u64, u64)) {
        self.0.prefetch(self.hash(key));
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    #[inline]
    fn hash(&self, (a, b): (u64, u64)) -> u32 {
        self.0.seed.hash(a, b)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_found_at_every_stage_of_growth() {
        let mut index = Index::default();
        let key = |item: u32| (u64::from(item % 7), u64::from(item));
        let find = |index: &Index, item| index.get(key(item), |found| found == item);
        for item in 0..200_000 {
            index.insert(key(item), item);
            if item % 3 == 2 {
                index.remove(key(item / 3), item / 3);
                assert_eq!(find(&index, item / 3), None);
            }
            assert_eq!(find(&index, item - item / 4), Some(item - item / 4));
        }
        assert!((0..200_000).all(|item| find(&index, item).is_some() == (item >= 66_666)));
    }
}
