//! A linear-probing hash table that grows a little at a time.
//!
//! An entry's home is the top bits of its hash, so doubling keeps entries in order. The table
//! moves them from front to back, a few for each insert, and a key is in the old half exactly if
//! its hash is past the split. A look-up probes one half only, and both are walked in sequence.

use crate::Arena;
use bytemuck::Zeroable;
use std::hash::{BuildHasher, RandomState};

const FIRST_BITS: u32 = 8;
/// Old slots moved for each insert. The old half takes on at most 1/32 more load meanwhile.
const MOVE_SLOTS: usize = 32;
const NO_SPLIT: u64 = 1 << 32;

/// Keys the hash, so that clients cannot choose ids that collide.
#[derive(Clone, Copy)]
pub(crate) struct Seed(u64, u64);

impl Seed {
    #[inline]
    pub fn hash(self, a: u64, b: u64) -> u32 {
        let wide = u128::from(a ^ self.0) * u128::from(b ^ self.1);
        let folded = (wide >> 64) as u64 ^ wide as u64;
        ((folded ^ folded >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
    }
}

/// What a table holds. All zeroes is an empty slot.
pub(crate) trait Entry: Copy + Zeroable {
    fn is_empty(&self) -> bool;
    fn hash(&self, seed: Seed) -> u32;
}

struct Half<E> {
    /// Twice the homes, so that no probe wraps. The spare part is hardly touched.
    slots: Arena<E>,
    shift: u32,
}

impl<E: Entry> Half<E> {
    fn new(bits: u32) -> Self {
        Self { slots: Arena::zeroed(2 << bits), shift: 32 - bits }
    }

    fn homes(&self) -> usize {
        self.slots.len() / 2
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        (hash >> self.shift) as usize
    }

    /// The slot that matches, or else the empty one where the probe ends.
    #[inline]
    fn probe(&self, hash: u32, matches: impl Fn(&E) -> bool) -> Result<usize, usize> {
        let mut at = self.home(hash);
        loop {
            let entry = &self.slots[at];
            if entry.is_empty() {
                return Err(at);
            } else if matches(entry) {
                return Ok(at);
            }
            at += 1;
        }
    }

    #[inline]
    fn insert(&mut self, hash: u32, entry: E) {
        let (Ok(at) | Err(at)) = self.probe(hash, |_| false);
        self.slots[at] = entry;
    }
}

pub(crate) struct Table<E> {
    /// The current half, then the one that is being emptied.
    halves: [Half<E>; 2],
    /// Hashes from here up are still in the old half.
    split: u64,
    len: usize,
    pub seed: Seed,
}

impl<E: Entry> Table<E> {
    pub fn new() -> Self {
        let random = RandomState::new();
        let seed = Seed(random.hash_one(0), random.hash_one(1));
        Self { halves: [Half::new(FIRST_BITS), Half::new(1)], split: NO_SPLIT, len: 0, seed }
    }

    #[inline]
    fn side(&self, hash: u32) -> usize {
        usize::from(u64::from(hash) >= self.split)
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        let half = &self.halves[self.side(hash)];
        half.slots.prefetch_at(half.home(hash), 0);
        // A probe or a removal often runs on into the next cache line.
        half.slots.prefetch_at(half.home(hash), 31);
    }

    #[inline]
    pub fn get(&self, hash: u32, matches: impl Fn(&E) -> bool) -> Option<&E> {
        let half = &self.halves[self.side(hash)];
        Some(&half.slots[half.probe(hash, matches).ok()?])
    }

    #[inline]
    pub fn get_mut(&mut self, hash: u32, matches: impl Fn(&E) -> bool) -> Option<&mut E> {
        let half = &mut self.halves[self.side(hash)];
        let at = half.probe(hash, matches).ok()?;
        Some(&mut half.slots[at])
    }

    /// Adds an entry whose key is absent.
    #[inline]
    pub fn insert(&mut self, hash: u32, entry: E) {
        self.len += 1;
        if self.split != NO_SPLIT || self.len * 8 > self.halves[0].homes() * 5 {
            self.grow();
        }
        self.halves[self.side(hash)].insert(hash, entry);
    }

    /// Removes an entry that is present, and shifts later ones back so that no probe is cut short.
    #[inline]
    pub fn remove(&mut self, hash: u32, matches: impl Fn(&E) -> bool) {
        let half = &mut self.halves[self.side(hash)];
        let mut hole = half.probe(hash, matches).expect("only present entries are removed");
        let mut at = hole + 1;
        while !half.slots[at].is_empty() {
            let entry = half.slots[at];
            // Writing a full slot over the hole is harmless, and spares a hard-to-predict branch.
            half.slots[hole] = entry;
            let fits = half.home(entry.hash(self.seed)) <= hole;
            hole = std::hint::select_unpredictable(fits, at, hole);
            at += 1;
        }
        half.slots[hole] = E::zeroed();
        self.len -= 1;
    }

    #[cold]
    fn grow(&mut self) {
        let [new, old] = &mut self.halves;
        if self.split == NO_SPLIT {
            *old = std::mem::replace(new, Half::new(33 - new.shift));
            self.split = 0;
        }
        // Stop only at an empty slot: everything after it has its home after it too.
        let mut at = old.home(self.split as u32);
        let enough = at + MOVE_SLOTS;
        new.slots.will_write(2 * at);
        while at < enough || !old.slots[at].is_empty() {
            if !old.slots[at].is_empty() {
                new.insert(old.slots[at].hash(self.seed), old.slots[at]);
            }
            at += 1;
        }
        self.split = ((at as u64) << old.shift).min(NO_SPLIT);
        if self.split == NO_SPLIT {
            *old = Half::new(1);
        }
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        let [new, old] = &self.halves;
        ((self.split >> new.shift) as usize + old.homes()) * size_of::<E>()
    }
}
