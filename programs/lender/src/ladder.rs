//! Sums the secured loans that are short of collateral, without visiting any.
//!
//! All loans share one interest index and one vault's share price, so their order by pledged shares
//! per unit of debt holds whatever prices do. A Fenwick tree over that ratio keeps the sums. Any
//! number of borrowers costs at most 33 values to read or change, so none can crowd the others out.

use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_program::storage::Map;

/// Node `n` sums the rungs above `n - lowest_bit(n)`, up to `n`. Empty nodes are not stored.
const NODES: Map<u64, Secured> = Map::new(b'l');
const TOP: u64 = 1 << 32;

/// The debt units and pledged shares of one loan, or of several.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Secured {
    pub units: i128,
    pub shares: i128,
}

pub fn insert(loan: Secured) {
    add(rung(loan), loan);
}

pub fn remove(loan: Secured) {
    add(rung(loan), Secured { units: -loan.units, shares: -loan.shares });
}

pub fn all() -> Secured {
    sum_up_to(TOP)
}

/// The loans with no more shares for each unit than `limit` has.
pub fn no_better_than(limit: Secured) -> Secured {
    sum_up_to(if limit.units == 0 { TOP } else { rung(limit) })
}

/// Shares per unit, as a binary floating-point number with 8 bits of exponent and 24 of fraction.
/// Loans on one rung differ by under a part in 16 million.
fn rung(Secured { units, shares }: Secured) -> u64 {
    let leading_bits = |number: i128| ((number as u128) << number.leading_zeros() >> 96) as u64;
    let ratio = (leading_bits(shares) << 32) / leading_bits(units);
    let exponent = 96 + shares.ilog2() + ratio.ilog2() - units.ilog2();
    let fraction = (ratio >> (ratio.ilog2() - 24)) - (1 << 24);
    u64::from(exponent) << 24 | fraction
}

fn add(mut node: u64, change: Secured) {
    while node <= TOP {
        match plus_node(change, node) {
            Secured { units: 0, .. } => NODES.remove(&node),
            sum => NODES.set(&node, &sum),
        }
        node += 1 << node.trailing_zeros();
    }
}

fn sum_up_to(mut node: u64) -> Secured {
    let mut sum = Secured::default();
    while node > 0 {
        sum = plus_node(sum, node);
        node &= node - 1;
    }
    sum
}

fn plus_node(sum: Secured, node: u64) -> Secured {
    let stored = NODES.get(&node).unwrap_or_default();
    Secured { units: sum.units + stored.units, shares: sum.shares + stored.shares }
}
