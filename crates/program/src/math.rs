//! Multiplying and dividing money without overflow, and without hidden rounding.

use crate::host;
use kestrel_abi::{MulDiv, Op};
use zerocopy::IntoBytes;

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
    let sum = MulDiv { a, b, divisor, round_up: (round == Round::Up).into() };
    if cfg!(target_arch = "wasm32") {
        host::ask_for(Op::MulDiv, sum.as_bytes())
    } else {
        sum.result()
    }
}
