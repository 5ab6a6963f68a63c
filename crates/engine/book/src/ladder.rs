//! The prices in use on each side of each book, in order.
//!
//! A side is a tree of *lines*, each a bitmap of 512 prices. The tree changes only when a line fills
//! or empties, and is seldom searched: a level remembers its line, and a new level finds it in the side's
//! *directory*, at a place that follows from its price. Of the lines that share a place, that has the last one used.

use crate::Arena;
use crate::levels::Key;
use std::collections::BTreeMap;

const LINE_BITS: u32 = 9;
const WORDS: usize = 8;
/// The places in a side's directory. Lines share one only if they are a multiple of 131,072 ticks apart.
const PLACES: usize = 256;
const VACANT: (u32, LineId) = (u32::MAX, LineId(0));

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; WORDS]);

impl Line {
    /// The first key that it has from `from` on, which is one of its own.
    #[inline]
    fn first_from(&self, from: Key) -> Option<Key> {
        let (mut at, start) = (word_of(from), from.0 >> LINE_BITS << LINE_BITS);
        let mut bits = self.0[at] & u64::MAX << (from.0 % 64);
        while bits == 0 {
            at += 1;
            bits = *self.0.get(at)?;
        }
        Some(Key(start + at as u64 * 64 + u64::from(bits.trailing_zeros())))
    }
}

#[inline]
fn word_of(key: Key) -> usize {
    (key.0 / 64) as usize % WORDS
}

/// Its place among the lines of its side.
#[inline]
fn line_number(key: Key) -> u32 {
    key.0 as u32 >> LINE_BITS
}

#[inline(always)]
fn place_of(key: Key) -> usize {
    key.ladder() * PLACES + line_number(key) as usize % PLACES
}

/// Where a line is stored.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LineId(u32);

/// A price in use, and the line that has it.
#[derive(Clone, Copy)]
pub(crate) struct Rung {
    pub key: Key,
    pub line: LineId,
}

impl Rung {
    /// Worse than every price.
    const NONE: Self = Self { key: Key(u64::MAX), line: LineId(0) };
}

pub(crate) struct Ladders {
    lines: Arena<Line>,
    /// Those of all sides, with each line's number.
    directories: Arena<(u32, LineId)>,
    free: Vec<LineId>,
    /// By side.
    trees: Vec<BTreeMap<u32, LineId>>,
    best: Vec<Rung>,
    #[cfg(test)]
    searches: usize,
}

impl Ladders {
    pub fn new() -> Self {
        Self {
            lines: Arena::new(1 << 20),
            directories: Arena::new(1 << 17),
            free: Vec::new(),
            trees: Vec::new(),
            best: Vec::new(),
            #[cfg(test)]
            searches: 0,
        }
    }

    pub fn add_side(&mut self) {
        (0..PLACES).for_each(|_| self.directories.push(VACANT));
        self.trees.push(BTreeMap::new());
        self.best.push(Rung::NONE);
    }

    /// The best price of `limit`'s side, if it is no worse than that.
    #[inline(always)]
    pub fn best_within(&self, limit: Key) -> Option<Rung> {
        Some(self.best[limit.ladder()]).filter(|best| best.key <= limit)
    }

    /// The same, for a side that may not exist.
    #[inline(always)]
    pub fn any_within(&self, limit: Key) -> Option<Rung> {
        self.best.get(limit.ladder()).copied().filter(|best| best.key <= limit)
    }

    #[inline(always)]
    fn line(&self, id: LineId) -> &Line {
        &self.lines[id.0 as usize]
    }

    #[inline(always)]
    fn line_mut(&mut self, id: LineId) -> &mut Line {
        &mut self.lines[id.0 as usize]
    }

    /// Finds a line that its directory lacks, or makes it.
    #[inline(never)]
    fn search(&mut self, key: Key) -> LineId {
        #[cfg(test)]
        {
            self.searches += 1;
        }
        let line = *self.trees[key.ladder()].entry(line_number(key)).or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.lines.push(Line::default());
                LineId(self.lines.len() as u32 - 1)
            })
        });
        self.directories[place_of(key)] = (line_number(key), line);
        line
    }

    #[inline]
    pub fn insert(&mut self, key: Key) -> LineId {
        let (number, listed) = self.directories[place_of(key)];
        let line = if number == line_number(key) { listed } else { self.search(key) };
        self.line_mut(line).0[word_of(key)] |= 1 << (key.0 % 64);
        let best = &mut self.best[key.ladder()];
        if key < best.key {
            *best = Rung { key, line };
        }
        line
    }

    pub fn remove(&mut self, rung @ Rung { key, line }: Rung) {
        let words = &mut self.line_mut(line).0;
        words[word_of(key)] &= !(1 << (key.0 % 64));
        if words[word_of(key)] == 0 && *words == [0; WORDS] {
            self.trees[key.ladder()].remove(&line_number(key));
            self.free.push(line);
            if self.directories[place_of(key)].0 == line_number(key) {
                self.directories[place_of(key)] = VACANT;
            }
        }
        if self.best[key.ladder()].key == key {
            self.best[key.ladder()] = self.after(rung).unwrap_or(Rung::NONE);
        }
    }

    /// The next worse price in the same line.
    #[inline]
    fn next_in_line(&self, Rung { key, line }: Rung) -> Option<Rung> {
        let from = Some(Key(key.0 + 1)).filter(|from| line_number(*from) == line_number(key))?;
        Some(Rung { key: self.line(line).first_from(from)?, line })
    }

    #[inline]
    pub fn after(&self, rung: Rung) -> Option<Rung> {
        self.next_in_line(rung).or_else(|| self.in_later_line(rung.key))
    }

    fn in_later_line(&self, key: Key) -> Option<Rung> {
        let (&number, &line) = self.trees[key.ladder()].range(line_number(key) + 1..).next()?;
        let start = Key(key.0 >> 32 << 32 | u64::from(number << LINE_BITS));
        Some(Rung { key: self.line(line).first_from(start)?, line })
    }

    fn from(&self, first: Option<Rung>) -> impl Iterator<Item = Key> + Clone {
        std::iter::successors(first, |&rung| self.after(rung)).map(|rung| rung.key)
    }

    /// The prices of `limit`'s side up to that, best first.
    pub fn up_to(&self, limit: Key) -> impl Iterator<Item = Key> + Clone {
        self.from(self.best_within(limit)).take_while(move |key| *key <= limit)
    }

    /// The prices that are worse than this one, best first.
    pub fn worse_than(&self, key: Key) -> impl Iterator<Item = Key> {
        let line = self.trees[key.ladder()].get(&line_number(key));
        self.from(
            line.map_or_else(|| self.in_later_line(key), |&line| self.after(Rung { key, line })),
        )
    }

    #[inline(always)]
    pub fn prefetch(&self, line: LineId) {
        self.lines.prefetch_at(line.0 as usize, 0);
    }

    /// The first step of loading what a level needs when it fills or empties. Any key is allowed.
    #[inline(always)]
    pub fn expect_place(&self, key: Key) {
        self.directories.prefetch_at(place_of(key), 0);
    }

    /// The second.
    #[inline(always)]
    pub fn expect_line(&self, key: Key) {
        self.prefetch(self.directories.get(place_of(key)).unwrap_or(&VACANT).1);
    }

    /// The memory in use, taking tree nodes as half full.
    pub fn bytes(&self) -> usize {
        self.lines.len() * (size_of::<Line>() + 2 * size_of::<(u32, LineId)>())
            + self.directories.bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::*;
    use rand::prelude::*;

    #[test]
    fn a_book_that_a_crash_has_spread_out_searches_its_tree_once_for_each_line() {
        let mut ladders = Ladders::new();
        (0..2).for_each(|_| ladders.add_side());
        let mut prices = Vec::from_iter((51_200..153_600).step_by(50));
        prices.shuffle(&mut SmallRng::seed_from_u64(1));
        for price in prices {
            ladders.insert(Key::new(MarketId(0), Side::Sell, Ticks(price)));
        }
        assert_eq!(ladders.searches, 200);
    }

    #[test]
    fn it_keeps_prices_in_order_at_the_ends_of_lines_and_of_the_range() {
        let (mut ladders, mut rng) = (Ladders::new(), SmallRng::seed_from_u64(1));
        (0..4).for_each(|_| ladders.add_side());
        let mut present = BTreeMap::new();
        for _ in 0..20_000 {
            let near = *[0, 512, 1_024, 5_000, 65_536, 131_072].choose(&mut rng).unwrap();
            let price = Ticks(u32::wrapping_sub(near + rng.random_range(0..4), 2));
            let side = *[Side::Buy, Side::Sell].choose(&mut rng).unwrap();
            let key =
                Key::new(MarketId(rng.random_range(0..2) * crate::BOOK_GROUPS as u16), side, price);
            match present.remove(&key.0) {
                Some(line) => ladders.remove(Rung { key, line }),
                None => _ = present.insert(key.0, ladders.insert(key)),
            }
            let side = present.keys().map(|it| Key(*it)).filter(|it| it.ladder() == key.ladder());
            assert!(ladders.up_to(key).eq(side.clone().filter(|it| *it <= key)));
            assert!(ladders.worse_than(key).eq(side.filter(|it| *it > key)));
        }
    }
}
