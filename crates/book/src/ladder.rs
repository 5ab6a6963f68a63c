//! The prices in use on one side of a book, in order.
//!
//! A tree of 64-price bitmaps: a dense book is a few words, and a sparse one wastes nothing.

use kestrel_types::{Side, Ticks};
use std::collections::BTreeMap;

pub(crate) struct Ladder {
    /// XORed with a price to give its rank: the best price has the lowest.
    flip: u32,
    words: BTreeMap<u32, u64>,
    best: Option<Ticks>,
}

impl Ladder {
    pub fn new(side: Side) -> Self {
        let flip = if side == Side::Buy { u32::MAX } else { 0 };
        Self { flip, words: BTreeMap::new(), best: None }
    }

    #[inline]
    pub fn best(&self) -> Option<Ticks> {
        self.best
    }

    pub fn insert(&mut self, price: Ticks) {
        let rank = price.0 ^ self.flip;
        *self.words.entry(rank / 64).or_default() |= 1 << (rank % 64);
        if self.best.is_none_or(|best| rank < best.0 ^ self.flip) {
            self.best = Some(price);
        }
    }

    pub fn remove(&mut self, price: Ticks) {
        let rank = price.0 ^ self.flip;
        let word = self.words.get_mut(&(rank / 64)).expect("only present prices are removed");
        *word &= !(1 << (rank % 64));
        if *word == 0 {
            self.words.remove(&(rank / 64));
        }
        if self.best == Some(price) {
            let best = self.iter().next();
            self.best = best;
        }
    }

    /// The prices, best first.
    pub fn iter(&self) -> impl Iterator<Item = Ticks> {
        self.prices_of(self.words.iter())
    }

    /// The prices that are worse than this one, best first.
    pub fn after(&self, price: Ticks) -> impl Iterator<Item = Ticks> {
        let rank = price.0 ^ self.flip;
        self.prices_of(self.words.range(rank / 64..)).skip_while(move |it| it.0 ^ self.flip <= rank)
    }

    fn prices_of<'a>(
        &self,
        words: impl Iterator<Item = (&'a u32, &'a u64)>,
    ) -> impl Iterator<Item = Ticks> {
        words.flat_map(move |(&high, &word)| {
            let remaining = std::iter::successors(Some(word), |&bits| {
                Some(bits & (bits - 1)).filter(|&rest| rest != 0)
            });
            remaining.map(move |bits| Ticks((high * 64 + bits.trailing_zeros()) ^ self.flip))
        })
    }

    /// The memory in use, taking tree nodes as half full.
    pub fn bytes(&self) -> usize {
        self.words.len() * 2 * (size_of::<u32>() + size_of::<u64>())
    }
}
