//! What has been heard and sent for each market. It owns no socket or clock.

use crate::layout::{Quote, parse_time};
use anyhow::{Context, Result, anyhow, ensure};
use kestrel_types::{Limits, MarketId, MarketInfo, MarketStatus, Millis, Ticks};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// A market that the operator named, and the source's symbol for it.
#[derive(Clone)]
pub(crate) struct Naming {
    market: String,
    symbol: String,
}

impl From<&str> for Naming {
    fn from(text: &str) -> Self {
        let (market, symbol) = text.split_once('=').unwrap_or((text, text));
        Self { market: market.trim().to_owned(), symbol: symbol.trim().to_owned() }
    }
}

/// A price to send now.
pub(crate) struct Due {
    pub market: MarketId,
    pub price: Ticks,
    /// How much longer it may be on its way.
    pub life: Duration,
}

struct Feed {
    info: MarketInfo,
    /// The newest price that is not sent yet, and when it will be too old.
    waiting: Option<(Ticks, Instant)>,
    /// The last price that the venue took, when, and since when it has been the same.
    taken: Option<(Ticks, Instant, Instant)>,
    /// Why the last quote did not get there.
    failure: Option<String>,
}

pub(crate) struct Ledger {
    named: Vec<Naming>,
    age_max: Duration,
    feeds: BTreeMap<MarketId, Feed>,
    /// By symbol in upper case.
    markets: BTreeMap<String, Vec<MarketId>>,
    listed: Vec<String>,
    source_failure: Option<String>,
}

/// How the feeder is.
#[derive(Debug, serde::Serialize)]
pub(crate) struct Health {
    pub healthy: bool,
    /// Why the source's last message gave nothing, if it failed.
    pub source: Option<String>,
    pub markets: BTreeMap<String, MarketHealth>,
}

#[derive(Debug, serde::Serialize)]
pub(crate) struct MarketHealth {
    pub price: Option<String>,
    pub age_ms: Option<u64>,
    pub unchanged_ms: Option<u64>,
    /// Why the venue has no recent price from this feeder, if so.
    pub problem: Option<String>,
}

impl Ledger {
    pub fn new(named: Vec<Naming>, age_max: Duration) -> Self {
        let (feeds, markets, listed, source_failure) = Default::default();
        Self { named, age_max, feeds, markets, listed, source_failure }
    }

    pub fn set_markets(&mut self, all: Vec<MarketInfo>) {
        self.listed = all.iter().map(|info| info.spec.name.clone()).collect();
        let mut old = std::mem::take(&mut self.feeds);
        self.markets.clear();
        for info in all.into_iter().filter(|info| info.status != MarketStatus::Settled) {
            let name = &info.spec.name;
            let symbol = match self.named.iter().find(|it| it.market.eq_ignore_ascii_case(name)) {
                Some(naming) => &naming.symbol,
                None if self.named.is_empty() => name,
                None => continue,
            };
            self.markets.entry(symbol.to_uppercase()).or_default().push(info.id);
            let fresh = || Feed { info: info.clone(), waiting: None, taken: None, failure: None };
            self.feeds.insert(info.id, old.remove(&info.id).unwrap_or_else(fresh));
        }
    }

    /// The named markets that the venue does not have.
    pub fn unlisted(&self) -> impl Iterator<Item = &str> {
        let is_listed = |name: &str| self.listed.iter().any(|it| it.eq_ignore_ascii_case(name));
        self.named.iter().map(|it| it.market.as_str()).filter(move |name| !is_listed(name))
    }

    /// Takes a message that the source gave no earlier than `asked`.
    pub fn hear(&mut self, quotes: Result<Vec<Quote>>, asked: Instant, venue_time: Millis) {
        self.source_failure = quotes.as_ref().err().map(|error| format!("{error:#}"));
        for quote in quotes.unwrap_or_default() {
            let markets = match &quote.symbol {
                Some(symbol) => self.markets.get(&symbol.to_uppercase()),
                None if self.named.len() == 1 => self.markets.values().next(),
                None => {
                    self.source_failure =
                        Some("a price without a symbol needs one --market".into());
                    None
                }
            };
            for id in markets.into_iter().flatten() {
                let feed = self.feeds.get_mut(id).expect("each symbol's markets are fed");
                let life = life(&quote, self.age_max, venue_time);
                match life.and_then(|life| Ok((ticks(&feed.info, &quote.price)?, asked + life))) {
                    Ok(waiting) => feed.waiting = Some(waiting),
                    Err(error) => feed.failure = Some(error.to_string()),
                }
            }
        }
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<Due> {
        let due = |feed: &mut Feed| {
            let (price, too_old) = feed.waiting.take()?;
            let life = too_old.checked_duration_since(now);
            if life.is_none() {
                feed.failure = Some("its last quote grew too old before it could be sent".into());
            }
            Some(Due { market: feed.info.id, price, life: life? })
        };
        self.feeds.values_mut().filter_map(due).collect()
    }

    pub fn answered(&mut self, due: &Due, failure: Option<String>, now: Instant) {
        let Some(feed) = self.feeds.get_mut(&due.market) else { return };
        if failure.is_none() {
            let same = feed.taken.filter(|(price, ..)| *price == due.price);
            feed.taken = Some((due.price, now, same.map_or(now, |(.., since)| since)));
        }
        feed.failure = failure;
    }

    /// Whether the last quote of each market that had one reached the venue, and any did.
    pub fn outcome(&self) -> Result<()> {
        let named =
            |feed: &Feed| Some(format!("{}: {}", feed.info.spec.name, feed.failure.as_ref()?));
        let failure = self.source_failure.clone().or_else(|| self.feeds.values().find_map(named));
        failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))?;
        ensure!(self.feeds.values().any(|it| it.taken.is_some()), "it named none of the markets");
        Ok(())
    }

    pub fn health(&self, now: Instant) -> Health {
        let ms = |since: Instant| (now - since).as_millis() as u64;
        let market = |feed: &Feed| {
            let age_ms = feed.taken.map(|(_, at, _)| ms(at));
            // Half of what makes a mark stale, so that the alarm comes first.
            let is_late = age_ms.is_none_or(|ms| ms > Limits::default().price_age_max.0 / 2);
            let cause = self.source_failure.as_ref().map(|it| format!("the source failed: {it}"));
            let cause = cause.or_else(|| feed.failure.clone());
            let health = MarketHealth {
                price: feed.taken.map(|(price, ..)| feed.info.spec.prices().format(price.0)),
                age_ms,
                unchanged_ms: feed.taken.map(|(.., since)| ms(since)),
                problem: is_late.then(|| cause.unwrap_or("no recent price has got there".into())),
            };
            (feed.info.spec.name.clone(), health)
        };
        let markets: BTreeMap<_, _> = self.feeds.values().map(market).collect();
        let healthy = markets.values().all(|market| market.problem.is_none());
        Health { healthy, source: self.source_failure.clone(), markets }
    }
}

/// How long a quote may still take, going by the source's own time for it.
fn life(quote: &Quote, age_max: Duration, venue_time: Millis) -> Result<Duration> {
    let Some(text) = &quote.time else { return Ok(age_max) };
    let time =
        parse_time(text).with_context(|| format!("`{text:.40}` is not a time since 1970"))?;
    let off = Duration::from_millis(time.0.abs_diff(venue_time.0));
    // One from far in the future would pass for fresh however long the source had been stuck.
    ensure!(off < age_max, "its quote's time is {:.1} s from the venue's", off.as_secs_f64());
    Ok(if time < venue_time { age_max - off } else { age_max })
}

/// The nearest tick. A float has far more digits than a price has ticks.
fn ticks(market: &MarketInfo, text: &str) -> Result<Ticks> {
    let price: f64 = text.parse().map_err(|_| anyhow!("`{text:.40}` is not a price"))?;
    let tick: f64 = market.spec.prices().format(1).parse()?;
    let ticks = (price / tick).round();
    ensure!((1.0..=u32::MAX.into()).contains(&ticks), "the price `{text:.40}` is out of range");
    Ok(Ticks(ticks as u32))
}
