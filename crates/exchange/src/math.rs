//! Division with a stated rounding. Most amounts fit 64 bits, where it is several times faster.

use kestrel_types::{Atoms, Ppm, Side};

/// One, in parts per million.
pub const MILLION: i64 = 1_000_000;

/// Divides by a positive number, rounding towards −∞.
#[inline]
pub fn floor(dividend: i128, divisor: i64) -> i128 {
    match i64::try_from(dividend) {
        Ok(small) => small.div_euclid(divisor).into(),
        Err(_) => dividend.div_euclid(divisor.into()),
    }
}

/// Divides by a positive number, rounding towards +∞.
#[inline]
pub fn ceil(dividend: i128, divisor: i64) -> i128 {
    -floor(-dividend, divisor)
}

/// A share of an amount, rounded up.
#[inline]
pub fn share(amount: Atoms, rate: Ppm) -> Atoms {
    Atoms(ceil(amount.0 * i128::from(rate.0), MILLION))
}

/// `ceil(amount × part / whole)`, although the product may not fit.
#[inline]
pub fn portion(amount: Atoms, part: i64, whole: i64) -> Atoms {
    if let Ok(small) = i64::try_from(amount.0) {
        return Atoms(ceil(i128::from(small).wrapping_mul(part.into()), whole));
    }
    let each = floor(amount.0, whole);
    let rest = amount.0 - each * i128::from(whole);
    Atoms(each * i128::from(part) + ceil(rest * i128::from(part), whole))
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
}
