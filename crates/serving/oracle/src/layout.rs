//! Finds the quotes in a source's message, only where the operator says that they are.

use crate::json;
use crate::quote::Quote;
use crate::skip::{Reason, Skip, excerpt};
use crate::source::{End, Message};
use anyhow::{Result, bail};
use serde_json::Value;
use serde_json_path::{JsonPath, LocatedNode, PathElement};
use std::collections::HashMap;

/// The most channels that one connection may announce, and the most prices that are kept of it.
const CHANNELS_MAX: usize = 100_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Where a message has its quotes, in JSONPath (RFC 9535)")]
#[command(group = clap::ArgGroup::new("naming").args(["symbol", "fixed_symbol"]))]
pub(crate) struct Layout {
    /// Each quote of a message, such as '$.data[*]' [default: the message is one quote]
    #[arg(long, value_name = "PATH", requires = "price", value_parser = from_message)]
    quotes: Option<JsonPath>,
    /// A quote's symbol: '@.s' within it, '$.s' within its message, or `key` for its own key
    #[arg(long, value_name = "PATH", requires = "price", value_parser = Place::of_symbol)]
    symbol: Option<Place>,
    /// The symbol of every quote, for a source that has one asset and does not name it
    #[arg(long, value_name = "SYMBOL", requires = "price")]
    fixed_symbol: Option<String>,
    /// Its price, such as '@.last', or '@' if it is nothing else
    #[arg(long, value_name = "PATH", requires = "naming", value_parser = Place::parse)]
    price: Option<Place>,
    /// Its time. Give this whenever the source has one
    #[arg(long, value_name = "PATH", requires = "price", value_parser = Place::parse)]
    time: Option<Place>,
    /// Skip messages that fail this filter, such as '$.type == "ticker"'
    #[arg(long, value_name = "FILTER", requires = "price", value_parser = json::message_filter)]
    only: Option<JsonPath>,
    /// Where a stream announces a channel's id and its symbol. --symbol then finds that id
    #[arg(long, value_names = ["ID", "SYMBOL"], num_args = 2, action = clap::ArgAction::Set,
        requires = "symbol", value_parser = from_message)]
    channel: Vec<JsonPath>,
    /// Messages are lines of `SYMBOL PRICE [TIME]` [default for standard input]
    #[arg(long, conflicts_with = "price")]
    lines: bool,
    #[command(flatten)]
    _retired: Retired,
    /// The symbols of this connection's channels.
    #[arg(skip)]
    channels: HashMap<String, String>,
    /// Each symbol's last price on this connection, unless a later one may have gone unread.
    #[arg(skip)]
    prices: HashMap<String, String>,
}

/// Flags of the second release, each of which fails with what to write now.
#[derive(clap::Args)]
struct Retired {
    #[arg(long, hide = true, value_parser = retired(
        "--quotes '$.data[*]' --symbol @.symbol --price @.price for a list at /data, \
         or --quotes '$.data.*' --symbol key --price @ for a map"))]
    at: Option<String>,
    #[arg(long, hide = true, value_parser = retired("--symbol @.FIELD"))]
    symbol_field: Option<String>,
    #[arg(long, hide = true, value_parser = retired("--price @.FIELD"))]
    price_field: Option<String>,
    #[arg(long, hide = true, value_parser = retired("--time @.FIELD"))]
    time_field: Option<String>,
}

fn retired(instead: &'static str) -> impl Fn(&str) -> Result<String, String> + Clone {
    move |_| Err(format!("this flag is gone. Write {instead}, and check it with --dry-run"))
}

/// Where one part of a quote is.
#[derive(Clone)]
enum Place {
    InQuote(JsonPath),
    /// Segments from the quote on, with a filter that looks at its message.
    InBoth(String),
    InMessage(JsonPath),
    /// The name under which an object holds the quote. JSONPath selects only values.
    Key,
}

impl Place {
    fn parse(text: &str) -> Result<Self> {
        match text.trim().split_at_checked(1) {
            Some(("@", rest)) => {
                let path = JsonPath::parse(&format!("${rest}"))?;
                Ok(if json::names_root(rest) {
                    Self::InBoth(rest.into())
                } else {
                    Self::InQuote(path)
                })
            }
            Some(("$", _)) => from_message(text).map(Self::InMessage),
            _ => bail!("a path starts with @ for the quote or $ for the message, as in '@.{text}'"),
        }
    }

    fn of_symbol(text: &str) -> Result<Self> {
        if text == "key" { Ok(Self::Key) } else { Self::parse(text) }
    }

    /// Gives what is here for each quote of one message, which is searched only once.
    fn reader<'a>(&'a self, message: &'a Value) -> impl Fn(&LocatedNode) -> Found + 'a {
        let shared = if let Self::InMessage(path) = self { scalar(path, message) } else { ABSENT };
        move |quote| match self {
            Self::InQuote(path) => scalar(path, quote.node()),
            Self::InBoth(rest) => match json::onward(quote.location(), rest) {
                Ok(path) => scalar(&path, message),
                Err(_) => Err(Lack::Odd),
            },
            Self::InMessage(_) => shared.clone(),
            Self::Key => {
                let key = quote.location().last().and_then(PathElement::as_name);
                key.map(Into::into).ok_or(Lack::Absent)
            }
        }
    }
}

/// The text or number at a path.
type Found = Result<String, Lack>;

#[derive(Clone, Copy, PartialEq)]
enum Lack {
    Absent,
    /// It matches several values, or one of another type.
    Odd,
}

const ABSENT: Found = Err(Lack::Absent);

fn from_message(text: &str) -> Result<JsonPath> {
    Ok(JsonPath::parse(text.trim())?)
}

fn scalar(path: &JsonPath, within: &Value) -> Found {
    match path.query(within).at_most_one() {
        Ok(Some(Value::String(text))) => Ok(text.trim().to_owned()),
        Ok(Some(Value::Number(number))) => Ok(number.to_string()),
        Ok(None) => ABSENT,
        _ => Err(Lack::Odd),
    }
}

/// Notes the price that a stream's row has, or gives the last one for a row that leaves it out.
fn carry(prices: &mut HashMap<String, String>, symbol: &Found, price: &Found) -> Option<String> {
    match (symbol, price) {
        (Ok(symbol), Err(Lack::Absent)) => return prices.get(symbol).cloned(),
        (Err(_), Err(Lack::Absent)) => {}
        (Ok(symbol), Ok(price)) if prices.len() < CHANNELS_MAX => {
            prices.insert(symbol.clone(), price.clone());
        }
        (Ok(symbol), _) => _ = prices.remove(symbol),
        (Err(_), _) => prices.clear(),
    }
    None
}

impl Layout {
    /// Whether the operator has said what messages are.
    pub fn is_given(&self) -> bool {
        self.lines || self.is_json()
    }

    pub fn is_json(&self) -> bool {
        self.price.is_some()
    }

    /// Each quote stands or falls alone.
    pub fn quotes(&mut self, message: &Message) -> Vec<Result<Quote, Skip>> {
        if message.may_repeat {
            self.channels.clear();
            self.prices.clear();
        }
        let cut_off = |text| Reason::CutOff.because(format!("{} has no line end", excerpt(text)));
        if !self.is_json() {
            let line = |line| match Quote::from_line(line)? {
                Ok(_) if message.end != End::Frame && !str::ends_with(line, '\n') => {
                    Some(Err(cut_off(line)))
                }
                read => Some(read),
            };
            return message.text.split_inclusive('\n').filter_map(line).collect();
        }
        let text = message.text.trim_start_matches('\u{feff}').trim();
        let quotes = match json::parse(text) {
            _ if text.is_empty() => return Vec::new(),
            // Any other JSON shows its own end. Services that answer a bare number add no line end.
            Ok(Value::Number(_))
                if message.end == End::Unmarked && !message.text.ends_with('\n') =>
            {
                Err(cut_off(text))
            }
            Ok(json) => Some(self.quotes_in(json, message.end == End::Frame))
                .filter(|quotes| !quotes.is_empty())
                .ok_or_else(|| Reason::NoQuote.because(excerpt(text))),
            Err(error) => {
                self.prices.clear();
                Err(Reason::Unreadable.because(format!("{} is not JSON: {error}", excerpt(text))))
            }
        };
        quotes.unwrap_or_else(|skip| vec![Err(skip)])
    }

    fn quotes_in(&mut self, message: Value, is_stream: bool) -> Vec<Result<Quote, Skip>> {
        let list = Value::Array(vec![message]);
        if self.only.as_ref().is_some_and(|only| only.query(&list).is_empty()) {
            return Vec::new();
        }
        let message = &list[0];
        if let [id, symbol] = &self.channel[..]
            && let (Ok(id), Ok(symbol)) = (scalar(id, message), scalar(symbol, message))
            && self.channels.len() < CHANNELS_MAX
        {
            self.channels.insert(id, symbol);
        }
        let [symbol, price, time] = [&self.symbol, &self.price, &self.time]
            .map(|place| place.as_ref().map(|place| place.reader(message)));
        let read = |node: &LocatedNode| {
            let lacks = |what| {
                let quote = excerpt(&node.node().to_string());
                Reason::NoQuote.because(format!("{what} in {quote}"))
            };
            let price = price.as_ref().map_or(ABSENT, |read| read(node));
            let fixed = self.fixed_symbol.clone().ok_or(Lack::Absent);
            let name = symbol.as_ref().map_or(fixed, |read| read(node));
            // Such a stream may send a row whole only once, and then the fields that change.
            let may_carry = is_stream && time.is_some();
            let carried = may_carry.then(|| carry(&mut self.prices, &name, &price)).flatten();
            let is_carried = carried.is_some();
            let price = price.ok().or(carried).ok_or_else(|| lacks("no single price"))?;
            let mut symbol = name.map_err(|_| lacks("no single symbol"))?;
            if !self.channel.is_empty() {
                let announced = self.channels.get(&symbol).cloned();
                symbol = announced.ok_or_else(|| lacks("a channel that was not announced"))?;
            }
            let time = time.as_ref().map(|read| read(node).map_err(|_| lacks("no single time")));
            Ok(Quote { symbol, price, time: time.transpose()?, is_carried })
        };
        let whole = JsonPath::default();
        self.quotes.as_ref().unwrap_or(&whole).query_located(message).iter().map(read).collect()
    }
}
