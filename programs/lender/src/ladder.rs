//! Sums the secured loans that are short of collateral, without visiting any.
//!
//! All loans share one interest index and one vault's share price, so their order by pledged shares
//! per unit of debt holds whatever prices do. A tree over that ratio, with 256 ways at each of four
//! levels, keeps the sums. A loan adds to five tallies and reads none, so loans are planned side by side.
//! A sum reads at most a thousand, for any number of borrowers.

use alloc::vec::Vec;
use kestrel_program::storage::{Cell, Tallies};
use kestrel_program::{AccountId, require};

/// By level and node. A node sums the rungs that begin with its bits.
const NODES: Tallies<(u8, u32), 2> = Tallies::new(b'l');
/// By rung and an account's last byte: how many borrowers are there, and the sum of their numbers.
const BORROWERS: Tallies<(u32, u8), 2> = Tallies::new(b'b');
/// How many tallies a search for borrowers reads.
const SEARCH_MAX: u32 = 2_500;
/// How many bits of a rung each level leaves out.
const LEVELS: [u8; 4] = [24, 16, 8, 0];
/// No loan has ever been below this rung. So a sum reads no node until the vault has fallen that far.
const FLOOR: Cell<u32> = Cell::new(b'f');
/// It is lowered by a quarter or more at a time, since the loans of that block must all read it.
const FLOOR_SLACK: u32 = 1 << 23;

/// The debt units and pledged shares of one loan, or of several.
#[derive(Clone, Copy, Default)]
pub struct Secured {
    pub units: i128,
    pub shares: i128,
}

/// Puts a loan in place of another. Either has no shares if it is not on the ladder.
pub fn replace(borrower: AccountId, old: Secured, new: Secured) {
    if new.shares > 0 {
        let rung = rung(new);
        make_room(rung);
        add(borrower, rung, new, 1);
    }
    if old.shares > 0 {
        add(borrower, rung(old), old, -1);
    }
}

/// Readies the ladder for loans like this one, so that the first of them need not wait for each other.
pub fn expect(loan: Secured) {
    make_room(rung(loan));
}

/// The loans with no more shares for each unit than `limit` has.
pub fn no_better_than(limit: Secured) -> Secured {
    let (last, floor) = (rung(limit), FLOOR.get().unwrap_or(u32::MAX));
    let mut sum = Secured::default();
    for level in LEVELS {
        let (node, lowest) = (last >> level, floor >> level);
        let whole = (node >> 8 << 8).max(lowest)..node + u32::from(level == 0);
        for [units, shares] in whole.map(|node| NODES.get(&(level, node))) {
            sum = Secured { units: sum.units + units, shares: sum.shares + shares };
        }
        if node < lowest || NODES.get(&(level, node)) == [0; 2] {
            break;
        }
    }
    sum
}

/// Up to `count` borrowers of such loans, the worst first. It passes over those who share a tally.
pub fn worst(limit: Secured, count: usize) -> Vec<AccountId> {
    let last = if limit.units == 0 { u32::MAX } else { rung(limit) };
    let floor = FLOOR.get().unwrap_or(u32::MAX);
    let mut search = Search { floor, last, count, reads: 0, found: Vec::new() };
    search.below(0, &LEVELS);
    search.found
}

struct Search {
    floor: u32,
    last: u32,
    count: usize,
    reads: u32,
    found: Vec<AccountId>,
}

impl Search {
    fn may_read(&mut self) -> bool {
        self.reads += 1;
        self.reads <= SEARCH_MAX && self.found.len() < self.count
    }

    fn below(&mut self, parent: u32, levels: &[u8]) {
        let Some((&level, lower)) = levels.split_first() else { return self.on_rung(parent) };
        let first = (parent << 8).max(self.floor >> level);
        for node in first..=(parent << 8 | 0xff).min(self.last >> level) {
            if self.may_read() && NODES.get(&(level, node)) != [0; 2] {
                self.below(node, lower);
            }
        }
    }

    fn on_rung(&mut self, rung: u32) {
        for byte in 0..=u8::MAX {
            if self.may_read()
                && let [1, borrower] = BORROWERS.get(&(rung, byte))
            {
                self.found.push(borrower as AccountId);
            }
        }
    }
}

/// Shares per unit, as a binary floating-point number with 8 bits of exponent and 24 of fraction.
/// Loans on one rung differ by under a part in 16 million.
fn rung(Secured { units, shares }: Secured) -> u32 {
    let leading_bits = |number: i128| ((number as u128) << number.leading_zeros() >> 96) as u64;
    let ratio = (leading_bits(shares) << 32) / leading_bits(units);
    let exponent = 96 + shares.ilog2() + ratio.ilog2() - units.ilog2();
    let fraction = (ratio >> (ratio.ilog2() - 24)) - (1 << 24);
    exponent << 24 | fraction as u32
}

fn make_room(rung: u32) {
    let is_below = |floor: Option<u32>| floor.is_none_or(|floor| rung < floor);
    if is_below(FLOOR.get_at_boundary()) && is_below(FLOOR.get()) {
        FLOOR.set(&rung.saturating_sub(FLOOR_SLACK));
    }
}

fn add(borrower: AccountId, rung: u32, Secured { units, shares }: Secured, sign: i128) {
    const OUT_OF_RANGE: &str = "the loans' sums are out of range";
    let signed = |amount: i128| if sign < 0 { -amount } else { amount };
    for level in LEVELS {
        require(NODES.add(&(level, rung >> level), [signed(units), signed(shares)]), OUT_OF_RANGE);
    }
    require(BORROWERS.add(&(rung, borrower as u8), [sign, signed(borrower.into())]), OUT_OF_RANGE);
}
