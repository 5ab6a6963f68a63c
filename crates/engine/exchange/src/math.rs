//! Division with a stated rounding. Most amounts fit 64 bits, where it is several times faster.

use kestrel_types::{Atoms, Ppm, Side, Ticks};

/// One, in parts per million.
pub const MILLION: i64 = 1_000_000;

/// Divides by a positive number, rounding towards −∞.
#[inline(always)]
pub fn floor(dividend: i128, divisor: i64) -> i128 {
    match i64::try_from(dividend) {
        Ok(small) => (small / divisor - i64::from(small % divisor < 0)).into(),
        Err(_) => -ceil_wide(-dividend, divisor),
    }
}

/// Divides by a positive number, rounding towards +∞.
#[inline(always)]
pub fn ceil(dividend: i128, divisor: i64) -> i128 {
    match i64::try_from(dividend) {
        Ok(small) => (small / divisor + i64::from(small % divisor > 0)).into(),
        Err(_) => ceil_wide(dividend, divisor),
    }
}

/// The same, for what does not fit 64 bits.
#[cold]
pub fn ceil_wide(dividend: i128, divisor: i64) -> i128 {
    -(-dividend).div_euclid(divisor.into())
}

/// The signed value of some lots.
#[inline(always)]
pub fn value(lots: i64, lot_value: u64) -> Atoms {
    // Two 64-bit factors cannot overflow, and this form needs no check for it.
    Atoms(i128::from(lots).wrapping_mul((lot_value as i64).into()))
}

/// A share of an amount, rounded up.
#[inline(always)]
pub fn share(amount: Atoms, rate: Ppm) -> Atoms {
    #[cold]
    fn wide(amount: Atoms, rate: Ppm) -> i128 {
        ceil(amount.0 * i128::from(rate.0), MILLION)
    }
    let small = i64::try_from(amount.0).ok().and_then(|it| it.checked_mul(rate.0.into()));
    Atoms(small.map_or_else(|| wide(amount, rate), |it| ceil(it.into(), MILLION)))
}

/// `ceil(amount × part / whole)`, although the product may not fit.
#[inline(always)]
pub fn portion(amount: Atoms, part: i64, whole: i64) -> Atoms {
    if let Ok(small) = i64::try_from(amount.0) {
        return Atoms(ceil(i128::from(small).wrapping_mul(part.into()), whole));
    }
    wide_portion(amount, part, whole)
}

#[cold]
fn wide_portion(amount: Atoms, part: i64, whole: i64) -> Atoms {
    let each = floor(amount.0, whole);
    let rest = amount.0 - each * i128::from(whole);
    Atoms(each * i128::from(part) + ceil(rest * i128::from(part), whole))
}

/// `ceil(amount × part / whole)`, if none is negative and the result fits. No part gets nothing.
pub fn pro_rata(amount: Atoms, part: Atoms, whole: Atoms) -> Atoms {
    if part == Atoms::ZERO {
        return Atoms::ZERO;
    }
    if part == whole {
        return amount;
    }
    match amount.0.checked_mul(part.0) {
        Some(product) => Atoms(-(-product).div_euclid(whole.0)),
        None => wide_pro_rata(amount, part, whole, whole.0 - 1),
    }
}

/// The same, rounded down.
pub fn pro_rata_down(amount: Atoms, part: Atoms, whole: Atoms) -> Atoms {
    let small = amount.0.checked_mul(part.0).map(|product| Atoms(product / whole.0));
    small.unwrap_or_else(|| wide_pro_rata(amount, part, whole, 0))
}

#[cold]
fn wide_pro_rata(amount: Atoms, part: Atoms, whole: Atoms, rounding: i128) -> Atoms {
    let share = (num_bigint::BigInt::from(amount.0) * part.0 + rounding) / whole.0;
    Atoms(share.try_into().expect("the caller bounds the share"))
}

/// Hands out an amount in proportion to parts of a whole, so that the shares add up to it exactly.
pub struct Split {
    pub amount: Atoms,
    pub whole: Atoms,
}

impl Split {
    /// The next part's share.
    pub fn share(&mut self, part: Atoms) -> Atoms {
        let share = pro_rata(self.amount, part, self.whole);
        (self.amount, self.whole) = (self.amount - share, self.whole - part);
        share
    }
}

/// Of two prices, the one at which an order of this side is less likely to trade.
#[inline(always)]
pub fn less_eager(side: Side, first: Ticks, second: Ticks) -> Ticks {
    // Flipping both for a sell turns one comparison into the other, without a branch.
    let flip = (side as u32).wrapping_neg();
    Ticks((first.0 ^ flip).min(second.0 ^ flip) ^ flip)
}

/// 1 for a buy, −1 for a sell.
#[inline]
pub fn sign(side: Side) -> i64 {
    1 - 2 * side as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_portion_rounds_up_on_both_sides_of_zero_and_past_128_bits() {
        assert_eq!(portion(Atoms(1_000), 1, 3), Atoms(334));
        assert_eq!(portion(Atoms(-1_000), 1, 3), Atoms(-333));
        assert_eq!(portion(Atoms((1 << 100) + 1), 1 << 39, 1 << 40), Atoms((1 << 99) + 1));
    }

    #[test]
    fn shares_add_up_although_their_products_pass_128_bits() {
        let mut split = Split { amount: Atoms(1 << 100), whole: Atoms(3 << 100) };
        let shares = [1 << 100, 0, 1 << 100, 1 << 100].map(|part| split.share(Atoms(part)).0);
        let third = (1 << 100) / 3;
        assert_eq!(shares, [third + 1, 0, third, third]);
    }
}
