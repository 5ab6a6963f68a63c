//! Multiplying and dividing money without overflow, and without hidden rounding.

/// Which way a quotient that is not whole goes. Round against whoever is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Round {
    /// Towards negative infinity.
    Down,
    /// Towards positive infinity.
    Up,
}

/// One whole, in parts per million.
pub const MILLION: i128 = 1_000_000;

/// `a × b / divisor`, exact through 256 bits. Aborts if the divisor is zero or the result too large.
pub fn mul_div(a: i128, b: i128, divisor: i128, round: Round) -> i128 {
    checked_mul_div(a, b, divisor, round)
        .unwrap_or_else(|| crate::abort("a quotient is out of range"))
}

/// `amount × ppm / 1,000,000`.
pub fn ppm(amount: i128, ppm: u32, round: Round) -> i128 {
    mul_div(amount, ppm.into(), MILLION, round)
}

/// [`mul_div`], with none in place of an abort.
pub fn checked_mul_div(a: i128, b: i128, divisor: i128, round: Round) -> Option<i128> {
    let negative = (a < 0) ^ (b < 0) ^ (divisor < 0);
    let (low, high) = a.unsigned_abs().carrying_mul(b.unsigned_abs(), 0);
    let (quotient, remainder) = divide(high, low, divisor.unsigned_abs())?;
    let away_from_zero = remainder != 0 && negative == (round == Round::Down);
    let magnitude = quotient.checked_add(away_from_zero.into())?;
    if negative { 0i128.checked_sub_unsigned(magnitude) } else { magnitude.try_into().ok() }
}

/// Divides `high × 2^128 + low` by a divisor of at most 2^127, if the quotient fits.
fn divide(high: u128, low: u128, divisor: u128) -> Option<(u128, u128)> {
    if high >= divisor {
        return None;
    }
    if high == 0 {
        let quotient = low / divisor;
        return Some((quotient, low.wrapping_sub(quotient.wrapping_mul(divisor))));
    }
    // Long division, bringing down as many bits at a time as the remainder has room for.
    let (mut quotient, mut remainder, mut low, mut bits) = (0, high, low, u128::BITS);
    while bits > 0 {
        let step = remainder.leading_zeros().min(bits).min(u128::BITS - 1);
        remainder = remainder << step | low >> (u128::BITS - step);
        quotient = (quotient << step) | (remainder / divisor);
        remainder %= divisor;
        low <<= step;
        bits -= step;
    }
    Some((quotient, remainder))
}

#[cfg(test)]
mod tests {
    use super::*;
    use num_bigint::BigInt;
    use proptest::{prelude::*, test_runner::RngSeed};

    fn any_width() -> impl Strategy<Value = i128> {
        let edges = prop::sample::select(&[0, 1, -1, i128::MAX, i128::MIN]);
        prop_oneof![1 => edges, 9 => (any::<i128>(), 0..128u32).prop_map(|(n, shift)| n >> shift)]
    }

    fn floor(product: BigInt, divisor: i128) -> BigInt {
        let (quotient, remainder) = (&product / divisor, &product % divisor);
        let rounded_up = remainder != BigInt::ZERO && (remainder < BigInt::ZERO) != (divisor < 0);
        quotient - i32::from(rounded_up)
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn mul_div_equals_big_integer_arithmetic(a in any_width(), b in any_width(), divisor in any_width()) {
            let product = BigInt::from(a) * b;
            let down = (divisor != 0).then(|| floor(product.clone(), divisor));
            let up = (divisor != 0).then(|| -floor(-product, divisor));
            prop_assert_eq!(checked_mul_div(a, b, divisor, Round::Down), down.and_then(|n| n.try_into().ok()));
            prop_assert_eq!(checked_mul_div(a, b, divisor, Round::Up), up.and_then(|n| n.try_into().ok()));
        }
    }
}
