//! Finds the quotes in a source's message, which is JSON or lines of text.

use anyhow::{Context, Result, bail};
use kestrel_types::Millis;
use serde_json::Value;

/// What a source says of one asset.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Quote {
    /// None if the message is a bare price.
    pub symbol: Option<String>,
    /// As it was written.
    pub price: String,
    /// When the source says that it was true, as it was written. None unless that was asked for.
    pub time: Option<String>,
}

#[derive(clap::Args, Default)]
#[command(next_help_heading = "The source's JSON")]
pub(crate) struct Layout {
    /// Where the prices are, as a JSON pointer such as /data/mids [default: the whole message]
    #[arg(long, value_name = "POINTER", default_value = "", hide_default_value = true)]
    at: String,
    /// The field of a quote that names its asset
    #[arg(long, value_name = "FIELD", default_value = "symbol")]
    symbol_field: String,
    /// The field that holds its price
    #[arg(long, value_name = "FIELD", default_value = "price")]
    price_field: String,
    /// The field that holds its time, since 1970. With one, old quotes are dropped
    #[arg(long, value_name = "FIELD")]
    time_field: Option<String>,
}

impl Layout {
    pub fn quotes(&self, message: &str) -> Result<Vec<Quote>> {
        let message = message.trim_start_matches('\u{feff}').trim();
        if !message.starts_with(['{', '[']) {
            return message.lines().filter_map(|line| self.line(line).transpose()).collect();
        }
        let json: Value = serde_json::from_str(message).context("its JSON is malformed")?;
        // Streams also carry confirmations and heartbeats, which are no error.
        Ok(match json.pointer(&self.at) {
            Some(Value::Array(all)) => all.iter().filter_map(|it| self.quote(None, it)).collect(),
            Some(Value::Object(all)) if !all.contains_key(&self.price_field) => {
                all.iter().filter_map(|(symbol, it)| self.quote(Some(symbol), it)).collect()
            }
            one => one.and_then(|it| self.quote(None, it)).into_iter().collect(),
        })
    }

    fn quote(&self, key: Option<&str>, quote: &Value) -> Option<Quote> {
        let field = |name: &str| text(quote.get(name)?);
        Some(Quote {
            symbol: key.map(str::to_owned).or_else(|| field(&self.symbol_field)),
            price: text(quote).or_else(|| field(&self.price_field))?,
            time: self.time_field.as_ref().map(|name| field(name).unwrap_or_default()),
        })
    }

    fn line(&self, line: &str) -> Result<Option<Quote>> {
        // One comma or semicolon may follow the symbol. Any later one stays in the price, and spoils
        // it: 65,000 and 65,5 must not pass for 65.
        let is_gap = |it: char| it.is_whitespace() || it == ',' || it == ';';
        let (symbol, price) = match line.trim() {
            "" => return Ok(None),
            line if line.starts_with('#') => return Ok(None),
            line if line.parse::<f64>().is_ok() => (None, line),
            line => match line.split_once(is_gap) {
                Some((symbol, price)) => (Some(symbol), price.trim_start_matches(is_gap)),
                None => bail!("`{line:.40}` is not a symbol and a price"),
            },
        };
        let plain = |text: &str| text.trim_matches('"').to_owned();
        let time = self.time_field.as_ref().map(|_| String::new());
        Ok(Some(Quote { symbol: symbol.map(plain), price: plain(price), time }))
    }
}

fn text(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.trim().to_owned()),
        Value::Number(number) => Some(number.to_string()),
        _ => None,
    }
}

/// Reads seconds, milliseconds, microseconds or nanoseconds since 1970. For any date from 1973 to
/// 5138, the size says which.
pub(crate) fn parse_time(text: &str) -> Option<Millis> {
    let number: f64 = text.parse().ok()?;
    let mut readings = [1e3, 1.0, 1e-3, 1e-6].into_iter().map(|scale| number * scale);
    readings.find(|ms| (1e11..1e14).contains(ms)).map(|ms| Millis(ms.round() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn found(at: &str, message: &str) -> String {
        let (symbol_field, price_field) = ("symbol".into(), "price".into());
        let layout = Layout { at: at.into(), symbol_field, price_field, time_field: None };
        let show = |it: Quote| format!("{}={}", it.symbol.unwrap_or_default(), it.price);
        layout.quotes(message).unwrap().into_iter().map(show).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn each_shape_of_message_gives_its_quotes() {
        for (at, message, quotes) in [
            ("", r#"{"BTC": "65000.5", "ETH": 3e3, "ok": true}"#, "BTC=65000.5 ETH=3000.0"),
            ("", r#"{"BTC": {"price": 1}, "ETH": {}}"#, "BTC=1"),
            ("/data", r#"{"data": [{"symbol": "BTC", "price": "2"}, {}]}"#, "BTC=2"),
            ("", r#"{"symbol": "BTC", "price": 3, "size": 9}"#, "BTC=3"),
            ("/last", r#"{"last": "4"}"#, "=4"),
            ("/data", r#"{"subscribed": true}"#, ""),
            (
                "",
                "\u{feff}BTC 5\r\n\r\n# a note\r\n\"ETH\", \"6\"\r\nSOL;7\n8",
                "BTC=5 ETH=6 SOL=7 =8",
            ),
            ("", "BTC,65,000", "BTC=65,000"),
        ] {
            assert_eq!(found(at, message), quotes, "{message}");
        }
    }

    #[test]
    fn a_time_means_the_same_in_any_unit() {
        for text in ["1800000000.5", "1800000000500", "1800000000500000", "1800000000500000000"] {
            assert_eq!(parse_time(text), Some(Millis(1_800_000_000_500)));
        }
        assert_eq!(["", "0", "2027-01-05"].map(parse_time), [None; 3]);
    }
}
