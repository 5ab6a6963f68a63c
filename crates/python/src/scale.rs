//! Exact conversions between decimals and ticks, lots or atoms.

use crate::json::{self, bad_input};
use kestrel_types::{MarketSpec, decimal};
use pyo3::prelude::*;

/// The multiples of a tick, a lot or an atom.
#[pyclass(frozen)]
pub struct Scale(decimal::Scale);

#[pymethods]
impl Scale {
    /// Money and rates, which both count in millionths.
    #[staticmethod]
    fn millionths() -> Self {
        Self(decimal::Scale::MONEY)
    }

    /// A market's prices and sizes.
    #[staticmethod]
    fn of_market(spec: &str) -> PyResult<(Self, Self)> {
        let spec: MarketSpec = json::read(spec)?;
        Ok((Self(spec.prices()), Self(spec.sizes())))
    }

    /// How many steps a number is, by the digits that it prints as. It never rounds.
    fn steps(&self, number: &Bound<PyAny>) -> PyResult<i128> {
        self.0.parse_float(number.str()?.to_str()?).map_err(bad_input)
    }

    /// The digits of so many steps.
    fn text(&self, steps: i128) -> String {
        self.0.format(steps)
    }
}
