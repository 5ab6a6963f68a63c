//! A hash index into an arena: eight bytes an entry, because the keys stay in the arena's items.
//!
//! A bucket is one cache line, whose entries are compared all at once, so a look-up has no branch
//! that is hard to predict. Only a full bucket spills into the next.
//!
//! An entry's home is the top bits of its hash, so growing keeps entries in order. The index
//! moves them from front to back, a few for each insert, and a key is in the old half exactly if
//! its hash is past the split. A look-up probes one half only, and both are walked in sequence.

use crate::Arena;
use bytemuck::Zeroable;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use wide::{CmpEq, i32x8};

const LANES: usize = 8;
const FIRST_BITS: u32 = 5;
/// Old buckets moved for each insert. The old half takes on at most 1/32 more load meanwhile.
const MOVE_BUCKETS: usize = 4;
const HEAD_START_BYTES_MAX: usize = 32 << 20;
const NO_SPLIT: u64 = 1 << 32;
/// The hash of an unused lane. Those of keys are odd.
const EMPTY: u32 = 0;

#[derive(Clone, Copy, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    hashes: [u32; LANES],
    items: [u32; LANES],
}

impl Bucket {
    /// One bit for each lane with this hash.
    #[inline(always)]
    fn lanes(&self, hash: u32) -> u32 {
        let hashes: i32x8 = bytemuck::cast(self.hashes);
        hashes.cmp_eq(i32x8::splat(hash as i32)).move_mask() as u32
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.lanes(EMPTY) == 0
    }

    #[inline(always)]
    fn set(&mut self, lane: usize, hash: u32, item: u32) {
        (self.hashes[lane], self.items[lane]) = (hash, item);
    }
}

#[inline(always)]
fn first(lanes: u32) -> usize {
    lanes.trailing_zeros() as usize % LANES
}

struct Half {
    /// Twice the homes, so that no probe wraps. The spare part is hardly touched.
    buckets: Arena<Bucket>,
    shift: u32,
}

impl Half {
    fn new(bits: u32) -> Self {
        Self { buckets: Arena::zeroed(2 << bits), shift: 32 - bits }
    }

    fn homes(&self) -> usize {
        self.buckets.len() / 2
    }

    /// The entries that it takes before it grows. A small index buys fewer spills cheaply.
    fn room(&self) -> usize {
        self.homes() * if self.homes() < 1 << 11 { 3 } else { 5 }
    }

    fn nearly_full(&self) -> usize {
        self.room() - self.room() / 8
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        hash.wrapping_shr(self.shift) as usize
    }

    /// The bucket and the lane of an item.
    #[inline(always)]
    fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<(usize, usize)> {
        let mut at = self.home(hash);
        loop {
            let bucket = &self.buckets[at];
            let mut lanes = bucket.lanes(hash);
            while lanes != 0 {
                if is_it(bucket.items[first(lanes)]) {
                    return Some((at, first(lanes)));
                }
                lanes &= lanes - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            at += 1;
        }
    }

    #[inline(always)]
    fn insert(&mut self, hash: u32, item: u32) {
        for at in self.home(hash).. {
            let bucket = &mut self.buckets[at];
            if let free @ 1.. = bucket.lanes(EMPTY) {
                return bucket.set(first(free), hash, item);
            }
        }
    }

    /// Empties a lane of a full bucket, and moves spilled entries back so that no probe is cut short.
    #[inline(never)]
    fn remove_from_full(&mut self, mut hole: usize, mut lane: usize) {
        for at in hole + 1.. {
            let bucket = self.buckets[at];
            let past = (hole as u64 + 1) << self.shift;
            let spilled = |&hash: &u32| u64::from(hash.wrapping_sub(1)) < past.min(u32::MAX.into());
            let fits =
                bucket.hashes.iter().rev().fold(0, |set, it| set << 1 | u32::from(spilled(it)));
            if fits != 0 {
                let from = first(fits);
                self.buckets[hole].set(lane, bucket.hashes[from], bucket.items[from]);
                (hole, lane) = (at, from);
            }
            if !bucket.is_full() {
                break;
            }
        }
        self.buckets[hole].hashes[lane] = EMPTY;
    }
}

/// Keys every hash of this process, so that clients cannot choose ids that collide.
static SEED: LazyLock<(u64, u64)> = LazyLock::new(|| {
    let random = RandomState::new();
    (random.hash_one(0), random.hash_one(1))
});

/// A key's hash, in any index.
#[derive(Clone, Copy, PartialEq, Eq, std::hash::Hash)]
pub struct Hash(u32);

impl Hash {
    /// As [`Index::hash`], for a thread that has no index.
    #[inline]
    pub fn of(key: (u64, u64)) -> Self {
        Self::under(*SEED, key)
    }

    /// The hash of a key with one more number.
    #[inline]
    pub(crate) fn with(self, number: u64) -> Self {
        Self::of((self.0.into(), number))
    }

    #[inline(always)]
    fn under(seed: (u64, u64), (a, b): (u64, u64)) -> Self {
        let wide = u128::from(a ^ seed.0).wrapping_mul(u128::from(b ^ seed.1));
        let folded = (wide >> 64) as u64 ^ wide as u64;
        Self(((folded ^ folded >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 | 1)
    }
}

impl Default for Hash {
    fn default() -> Self {
        Self(1)
    }
}

/// Finds items by a key of two numbers.
pub struct Index {
    new: Half,
    /// The half that is being emptied, or else the one that is being made ready.
    old: Half,
    /// Hashes from here up are still in the old half.
    split: u64,
    len: usize,
    /// The length from which an insert has growing to do.
    room: usize,
    /// A copy of [`SEED`], which is quicker to read.
    seed: (u64, u64),
}

impl Default for Index {
    fn default() -> Self {
        let (new, seed) = (Half::new(FIRST_BITS), *SEED);
        Self { room: new.nearly_full(), new, old: Half::new(1), split: NO_SPLIT, len: 0, seed }
    }
}

impl Index {
    /// What the other methods take for a key.
    #[inline(always)]
    pub fn hash(&self, key: (u64, u64)) -> Hash {
        Hash::under(self.seed, key)
    }

    #[inline(always)]
    fn half(&self, hash: u32) -> &Half {
        if u64::from(hash) < self.split { &self.new } else { &self.old }
    }

    #[inline(always)]
    fn half_mut(&mut self, hash: u32) -> &mut Half {
        if u64::from(hash) < self.split { &mut self.new } else { &mut self.old }
    }

    /// The item with this key. `has_key` tells it from others with the same hash.
    #[inline(always)]
    pub fn get(&self, Hash(hash): Hash, has_key: impl Fn(u32) -> bool) -> Option<u32> {
        let half = self.half(hash);
        half.find(hash, has_key).map(|(at, lane)| half.buckets[at].items[lane])
    }

    /// The item that probably has this key, or else 0. It takes no branch.
    #[inline(always)]
    pub fn likely(&self, Hash(hash): Hash) -> u32 {
        let half = self.half(hash);
        let bucket = &half.buckets[half.home(hash)];
        let lanes = bucket.lanes(hash);
        half.buckets.prefetch_at(half.home(hash) + usize::from(bucket.is_full()), 0);
        std::hint::select_unpredictable(lanes != 0, bucket.items[first(lanes)], 0)
    }

    /// Adds an item whose key is absent.
    #[inline(always)]
    pub fn insert(&mut self, Hash(hash): Hash, item: u32) {
        if self.len >= self.room {
            self.grow();
        }
        self.len += 1;
        self.half_mut(hash).insert(hash, item);
    }

    /// Removes an item that is present.
    #[inline(always)]
    pub fn remove(&mut self, Hash(hash): Hash, item: u32) {
        self.len -= 1;
        let half = self.half_mut(hash);
        let (at, lane) = half.find(hash, |it| it == item).expect("only present items are removed");
        if half.buckets[at].is_full() {
            half.remove_from_full(at, lane);
        } else {
            half.buckets[at].hashes[lane] = EMPTY;
        }
    }

    /// Starts to load a key's entry, for a caller that will ask what is [likely](Self::likely) first.
    #[inline(always)]
    pub fn prefetch_home(&self, Hash(hash): Hash) {
        let half = self.half(hash);
        half.buckets.prefetch_at(half.home(hash), 0);
    }

    /// Starts to load a key's entry.
    #[inline(always)]
    pub fn prefetch(&self, Hash(hash): Hash) {
        let half = self.half(hash);
        half.buckets.prefetch_at(half.home(hash), 0);
        // Few buckets are full, but waiting for the next would cost more than always loading it.
        half.buckets.prefetch_at(half.home(hash) + 1, 0);
    }

    #[cold]
    fn grow(&mut self) {
        let Self { new, old, .. } = self;
        if self.split == NO_SPLIT && self.room < new.room() {
            // Moving fills pages faster than the kernel supplies them, so they get a head start.
            (*old, self.room) = (Half::new(33 - new.shift), new.room());
            return old.buckets.prepare_bytes(HEAD_START_BYTES_MAX.min(old.buckets.bytes() / 2));
        } else if self.split == NO_SPLIT {
            std::mem::swap(new, old);
            (self.split, self.room) = (0, 0);
        }
        // Stop only behind a bucket with room: everything after it has its home after it too.
        let mut at = old.home(self.split as u32);
        let enough = at + MOVE_BUCKETS;
        new.buckets.will_write(2 * at);
        while at < enough || old.buckets[at - 1].is_full() {
            let Bucket { hashes, items } = old.buckets[at];
            let entries = hashes.into_iter().zip(items).filter(|&(hash, _)| hash != EMPTY);
            entries.for_each(|(hash, item)| new.insert(hash, item));
            at += 1;
        }
        self.split = ((at as u64) << old.shift).min(NO_SPLIT);
        if self.split == NO_SPLIT {
            (*old, self.room) = (Half::new(1), new.nearly_full());
        }
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        let emptying = if self.split == NO_SPLIT { 0 } else { self.old.homes() };
        ((self.split >> self.new.shift) as usize + emptying) * size_of::<Bucket>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_found_at_every_stage_of_growth() {
        let mut index = Index::default();
        let key = |index: &Index, item: u32| index.hash((u64::from(item % 7), u64::from(item)));
        let find = |index: &Index, item| index.get(key(index, item), |found| found == item);
        for item in 0..200_000 {
            index.insert(key(&index, item), item);
            if item % 3 == 2 {
                index.remove(key(&index, item / 3), item / 3);
                assert_eq!(find(&index, item / 3), None);
            }
            assert_eq!(find(&index, item - item / 4), Some(item - item / 4));
        }
        assert!((0..200_000).all(|item| find(&index, item).is_some() == (item >= 66_666)));
    }
}
