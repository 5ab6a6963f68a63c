//! Prices, sizes and money as people write them. Conversions are exact, or they are errors.

use crate::{market::MarketSpec, units::*};
use smallvec::SmallVec;
use std::borrow::Cow;

/// A number in decimal digits. It is serialized as text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecimalText(SmallVec<[u8; 24]>);

impl DecimalText {
    /// Its text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it is ASCII")
    }
}

impl serde::Serialize for DecimalText {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// Text that is not a usable number.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecimalError {
    /// It is not a plain decimal.
    #[error("`{0}` is not a number such as 1234.5")]
    NotANumber(String),
    /// It lies between two steps.
    #[error("`{text}` is not a multiple of {step}")]
    OffStep {
        /// What was written.
        text: String,
        /// The tick, the lot or the atom.
        step: String,
    },
    /// It is too large, or has the wrong sign.
    #[error("`{0}` is out of range")]
    OutOfRange(String),
}

/// A grid of numbers: the multiples of `units × 10^-decimals`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale {
    units: i128,
    decimals: u32,
}

impl Scale {
    /// Money, counted in [`Atoms`].
    pub const MONEY: Self = Self::places(Atoms::DECIMALS);
    /// Rates, counted in [`Ppm`].
    pub const RATE: Self = Self::places(6);

    /// Numbers with so many decimal places.
    pub const fn places(decimals: u32) -> Self {
        Self { units: 1, decimals }
    }

    /// Writes a count of steps, without trailing zeros.
    pub fn format(self, steps: impl Into<i128>) -> String {
        self.text(steps, 0).as_str().into()
    }

    /// The same without allocating, and with zeros up to `places_min` decimal places.
    pub fn text(self, steps: impl Into<i128>, places_min: u32) -> DecimalText {
        let value = steps.into().saturating_mul(self.units);
        let mut buffer = itoa::Buffer::new();
        let digits = match u64::try_from(value.unsigned_abs()) {
            Ok(small) => buffer.format(small),
            Err(_) => buffer.format(value.unsigned_abs()),
        };
        let (whole, fraction) =
            digits.split_at(digits.len().saturating_sub(self.decimals as usize));
        let (leading, fraction) =
            (self.decimals as usize - fraction.len(), fraction.trim_end_matches('0'));
        let mut text = SmallVec::new();
        text.extend((value < 0).then_some(b'-'));
        text.extend(if whole.is_empty() { "0" } else { whole }.bytes());
        text.extend((places_min > 0 || !fraction.is_empty()).then_some(b'.'));
        let point = text.len();
        if !fraction.is_empty() {
            text.resize(point + leading, b'0');
            text.extend(fraction.bytes());
        }
        text.resize(text.len().max(point + places_min as usize), b'0');
        DecimalText(text)
    }

    /// How many of a finer scale's steps make one of its own, rounded down.
    pub fn step_in(self, finer: Self) -> Option<i128> {
        let shift = 10_i128.checked_pow(finer.decimals.checked_sub(self.decimals)?)?;
        Some(self.units.checked_mul(shift)? / finer.units)
    }

    /// As [`Self::parse`], for what a program printed from a float, which may have an exponent.
    pub fn parse_float<T: TryFrom<i128>>(self, text: &str) -> Result<T, DecimalError> {
        let Some((digits, exponent)) = text.split_once(['e', 'E']) else { return self.parse(text) };
        let out_of_range = || DecimalError::OutOfRange(text.into());
        let exponent: i8 = exponent.parse().or(Err(DecimalError::NotANumber(text.into())))?;
        let places = self.decimals as i32 + i32::from(exponent);
        let coarser = 10_i128.checked_pow(places.min(0).unsigned_abs());
        let units = coarser.and_then(|it| it.checked_mul(self.units)).ok_or_else(out_of_range)?;
        Self { units, decimals: places.max(0) as u32 }.parse(digits).map_err(|error| match error {
            DecimalError::NotANumber(_) => DecimalError::NotANumber(text.into()),
            DecimalError::OffStep { .. } => {
                DecimalError::OffStep { text: text.into(), step: self.format(1) }
            }
            DecimalError::OutOfRange(_) => out_of_range(),
        })
    }

    /// Reads a count of steps. Underscores may group digits; commas are ambiguous, so they may not.
    pub fn parse<T: TryFrom<i128>>(self, text: &str) -> Result<T, DecimalError> {
        let plain: Cow<str> = if text.contains('_') {
            text.trim().replace('_', "").into()
        } else {
            text.trim().into()
        };
        let unsigned = plain.strip_prefix(['-', '+']).unwrap_or(&plain);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        if whole.len() + fraction.len() == 0 || !is_digits(whole) || !is_digits(fraction) {
            return Err(DecimalError::NotANumber(text.into()));
        }
        let off_step = || DecimalError::OffStep { text: text.into(), step: self.format(1) };
        let out_of_range = || DecimalError::OutOfRange(text.into());
        let (fraction, width) = (fraction.trim_end_matches('0'), self.decimals as usize);
        if fraction.len() > width {
            return Err(off_step());
        }
        let zeros = std::iter::repeat_n(b'0', width - fraction.len());
        let append = |sum: u128, digit: u8| sum.checked_mul(10)?.checked_add((digit - b'0').into());
        let value = whole.bytes().chain(fraction.bytes()).chain(zeros).try_fold(0, append);
        let value = value.and_then(|it| i128::try_from(it).ok()).ok_or_else(out_of_range)?;
        if value % self.units != 0 {
            return Err(off_step());
        }
        let sign = if plain.starts_with('-') { -1 } else { 1 };
        T::try_from(sign * value / self.units).map_err(|_| out_of_range())
    }
}

impl MarketSpec {
    /// Prices of one unit of the asset, counted in [`Ticks`].
    pub fn prices(&self) -> Scale {
        // `lot_decimals` is at most 18 in a listed market, so this fits.
        let lots_per_unit = 10_i128.pow(self.lot_decimals.min(18).into());
        Scale { units: i128::from(self.tick_value.max(1)) * lots_per_unit, ..Scale::MONEY }
    }

    /// Amounts of the asset, counted in [`Lots`].
    pub fn sizes(&self) -> Scale {
        Scale::places(self.lot_decimals.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_number_agree_and_the_rest_name_their_fault() {
        let spec = MarketSpec {
            name: "X".into(),
            tick_value: 5,
            lot_decimals: 5,
            terms: Default::default(),
        };
        let prices = spec.prices();
        for text in ["65000.5", " +65_000.500000000 ", "065000.50"] {
            assert_eq!(prices.parse(text), Ok(130_001_u32));
        }
        assert_eq!(prices.format(130_001), "65000.5");
        let error = |text: &str| prices.parse::<u32>(text).unwrap_err().to_string();
        assert_eq!(error("1.2"), "`1.2` is not a multiple of 0.5");
        assert_eq!(error("-1"), "`-1` is out of range");
        assert!(error(&"9".repeat(60)).ends_with("out of range"));
        for text in ["", ".", "1,000", "1e3", "--1", "1.2.3", "NaN"] {
            assert!(error(text).contains("is not a number"), "{text}");
        }
    }

    #[test]
    fn an_exponent_is_read_exactly() {
        let texts =
            ["1e-05", "2.5E-05", "1e+16", "100e-8", "0.5", "1e-07", "1e99", "1e-99", "e5", "1e"];
        let read = texts.map(|it| Scale::MONEY.parse_float::<i128>(it).ok());
        assert_eq!(read[..5], [10, 25, 10_i128.pow(22), 1, 500_000].map(Some));
        assert_eq!(read[5..], [None; 5]);
    }

    #[test]
    fn money_reads_back_as_written() {
        for atoms in [0, 1, -1, 999_999, -1_000_000, 1_230_000, i128::MAX] {
            assert_eq!(Scale::MONEY.parse(&Scale::MONEY.format(atoms)), Ok(atoms));
        }
        assert_eq!(Scale::MONEY.format(-1_500), "-0.0015");
        assert_eq!(Scale::places(0).format(120), "120");
        let padded = [(Scale::places(0), 120), (Scale::MONEY, -50_000), (Scale::MONEY, 1)];
        let padded = padded.map(|(scale, steps)| scale.text(steps, 3).as_str().to_owned());
        assert_eq!(padded, ["120.000", "-0.050", "0.000001"]);
    }
}
