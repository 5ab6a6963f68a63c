//! What a source says of one asset, and how a line of text says it.

use crate::skip::{Reason, Skip, excerpt};
use kestrel_types::{MarketSpec, Millis, Ticks};
use time::OffsetDateTime;
use time::format_description::well_known::{Iso8601, Rfc3339};

/// Each part is as it was written.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Quote {
    pub symbol: String,
    pub price: String,
    pub time: Option<String>,
    /// Whether the source gave only the time, and the price is the last that it gave on this connection.
    pub is_carried: bool,
}

impl Quote {
    /// Reads `SYMBOL PRICE`, with or without a `TIME`. A blank line or a comment gives nothing.
    pub fn from_line(line: &str) -> Option<Result<Self, Skip>> {
        let quote = |symbol: &str, price: &str, time: Option<&str>| {
            let (symbol, price, time) = (symbol.into(), price.into(), time.map(Into::into));
            Ok(Self { symbol, price, time, is_carried: false })
        };
        let unreadable =
            |why| Err(Reason::Unreadable.because(format!("{} {why}", excerpt(line.trim()))));
        Some(match fields(line)[..] {
            [] => return None,
            [first, ..] if first.starts_with(['{', '[']) => {
                unreadable("is JSON: say where its quotes are with --symbol and --price")
            }
            [symbol, price] => quote(symbol, price, None),
            // `BTC,65,000` comes here too, and fails for its time instead of passing for 65.
            [symbol, price, time] => quote(symbol, price, Some(time)),
            [_] => unreadable("lacks a symbol or a price; for bare prices, see --fixed-symbol"),
            _ => unreadable("has more than a symbol, a price and a time"),
        })
    }

    /// The nearest tick. A float has far more digits than a price has ticks.
    pub fn ticks(&self, market: &MarketSpec) -> Result<Ticks, Skip> {
        let bad = |why| Reason::BadPrice.because(format!("{} {why}", excerpt(&self.price)));
        let price: f64 = self.price.parse().map_err(|_| bad("is not a price"))?;
        let tick: f64 = market.prices().format(1).parse().expect("a price is a decimal");
        let ticks = (price / tick).round();
        let is_in_range = (1.0..=u32::MAX.into()).contains(&ticks);
        is_in_range.then_some(Ticks(ticks as u32)).ok_or_else(|| bad("is out of range"))
    }

    /// When the source says that it was true, if it says.
    pub fn millis(&self) -> Result<Option<Millis>, Skip> {
        let Some(text) = &self.time else { return Ok(None) };
        parse_time(text).map(Some).ok_or_else(|| {
            let why = "is neither a time since 1970 nor a date and time with an offset";
            Reason::BadTime.because(format!("{} {why}", excerpt(text)))
        })
    }
}

/// The cells of a line. What follows the first of them says how all are separated.
pub(crate) fn fields(line: &str) -> Vec<&str> {
    const SEPARATORS: [char; 4] = [',', ';', '=', '\t'];
    let line = line.trim_start_matches('\u{feff}').trim();
    if line.starts_with('#') {
        return Vec::new();
    }
    let first = split_unquoted(line, |it| it.is_whitespace() || SEPARATORS.contains(&it))[0];
    let rest = &line[first.len()..];
    let cells: Vec<_> = match rest.trim_start_matches(' ').chars().next() {
        Some(separator) if SEPARATORS.contains(&separator) => {
            split_unquoted(line, |it| it == separator)
        }
        _ => split_unquoted(line, char::is_whitespace)
            .into_iter()
            .filter(|it| !it.is_empty())
            .collect(),
    };
    let mut cells = Vec::from_iter(cells.into_iter().map(|it| it.trim().trim_matches('"')));
    while cells.pop_if(|last| last.is_empty()).is_some() {}
    cells
}

fn split_unquoted(line: &str, separates: impl Fn(char) -> bool) -> Vec<&str> {
    let mut is_quoted = false;
    let ends_cell = |it| {
        is_quoted ^= it == '"';
        !is_quoted && separates(it)
    };
    line.split(ends_cell).collect()
}

/// A number may count seconds, milliseconds, microseconds or nanoseconds. At most one of those
/// readings falls between 1973 and 5138, and it must then match the venue's time.
fn parse_time(text: &str) -> Option<Millis> {
    if let Ok(number) = text.parse::<f64>() {
        let mut readings = [1e3, 1.0, 1e-3, 1e-6].into_iter().map(|scale| number * scale);
        return readings.find(|ms| (1e11..1e14).contains(ms)).map(|ms| Millis(ms.round() as u64));
    }
    let time = OffsetDateTime::parse(text, &Rfc3339)
        .or_else(|_| OffsetDateTime::parse(text, &Iso8601::PARSING));
    u64::try_from(time.ok()?.unix_timestamp_nanos() / 1_000_000).ok().map(Millis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_means_the_same_in_any_unit_or_zone() {
        for text in [
            "1800000000.5",
            "1800000000500",
            "1800000000500000",
            "1800000000500000000",
            "2027-01-15T08:00:00.500123Z",
            "2027-01-15 09:00:00.5+01:00",
            "2027-01-15T03:00:00.500-0500",
        ] {
            assert_eq!(parse_time(text), Some(Millis(1_800_000_000_500)), "{text}");
        }
        assert_eq!(["", "0", "2027-01-15", "2027-01-15T08:00:00"].map(parse_time), [None; 4]);
    }

    #[test]
    fn a_line_has_one_kind_of_separator() {
        for line in ["\u{feff}BTC  5\r", "\"BTC\", \"5\"", "BTC;5;;", " BTC = 5", "BTC\t5"] {
            assert_eq!(fields(line), ["BTC", "5"], "{line}");
        }
        assert_eq!(fields("BTC 65,000"), ["BTC", "65,000"]);
        assert_eq!(fields("BTC;65,5"), ["BTC", "65,5"]);
        assert_eq!(fields("BTC,,7"), ["BTC", "", "7"]);
        assert_eq!(["# a note", " ", ",,"].map(|line| fields(line).len()), [0; 3]);
    }
}
