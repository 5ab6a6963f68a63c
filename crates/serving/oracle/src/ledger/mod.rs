//! What has been heard, skipped and sent for each market. It owns no socket or clock.

mod changes;
mod feed;
mod replays;
mod strangers;
#[cfg(test)]
mod tests;

use crate::quote::Quote;
use crate::skip::{Reason, Skip, excerpt};
use crate::{source::Message, symbols::Symbols};
use anyhow::{Result, bail};
use feed::{Feed, MarketHealth, Offer};
use kestrel_types::{BLOCK_MS, KeyId, MarkInfo, MarketId, MarketInfo, MarketStatus, Millis, Ticks};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;
use strangers::Strangers;
use tokio::time::Instant;

/// A price to send now.
pub(crate) struct Due {
    number: u64,
    pub name: String,
    pub market: MarketId,
    pub price: Ticks,
    /// The price as people write it.
    pub text: String,
    /// When it will be too old.
    pub expires: Instant,
}

/// Is told of each skip, and of how many of its kind there have been.
pub(crate) type Report = Box<dyn FnMut(&Skip, u64) + Send>;

#[derive(Clone, Copy)]
pub(crate) struct Ages {
    /// The oldest that a quote may be when it reaches the venue.
    pub max: Duration,
    /// How long a price without a time may stand still.
    pub quiet_max: Duration,
    /// Whether the quotes are another party's. Lines on standard input are the operator's own word
    /// that a price holds, so they need no other price to have changed. But a repeat confirms no jump.
    pub is_relayed: bool,
    /// Whether the source may replay its past to each new connection.
    pub is_stream: bool,
    /// Whether it is standard input, which may end after one message.
    pub is_pipe: bool,
}

/// How things stood when a message came. Its quotes are judged by that, however late.
#[derive(Clone, Copy)]
struct Arrival {
    at: Instant,
    /// As in [`Message`].
    since: Instant,
    /// The ledger's, with this message.
    changes: u64,
    resumption: Resumption,
}

/// The last message from which on the source may repeat its quotes, such as a connection's opening.
#[derive(Clone, Copy, PartialEq)]
struct Resumption {
    number: u64,
    at: Instant,
}

pub(crate) struct Ledger {
    symbols: Symbols,
    ages: Ages,
    changes: changes::Changes,
    /// How many quotes there have been.
    heard: u64,
    resumption: Resumption,
    /// The number of the last since which some market has had prices that are no replay.
    live: Option<u64>,
    /// The venue's time at some instant.
    clock: (Millis, Instant),
    /// How many milliseconds [the clocks](crate::clocks) are ahead of that.
    lead: i64,
    /// Since the clocks' last step, whether a market's quotes have shown them to be right, or the venue.
    follows_clocks: HashMap<String, bool>,
    /// By name, which outlasts a restore where a number may not.
    feeds: BTreeMap<String, Feed>,
    /// The markets of each symbol in upper case.
    markets: HashMap<String, Vec<String>>,
    strangers: Strangers,
    source_failure: Option<String>,
    skipped: BTreeMap<Reason, Skipped>,
    report: Report,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Skipped {
    pub count: u64,
    last: String,
}

/// How the feeder is.
#[derive(Debug, Serialize)]
pub(crate) struct Health {
    pub healthy: bool,
    /// The source's last failure, if it has given no quote since.
    pub source: Option<String>,
    pub markets: BTreeMap<String, MarketHealth>,
    pub skipped: BTreeMap<Reason, Skipped>,
}

impl Ledger {
    pub fn new(symbols: Symbols, ages: Ages, report: Report) -> Self {
        let (changes, heard, feeds, markets, source_failure, skipped) = Default::default();
        let clock = (Millis(0), Instant::now());
        Self {
            symbols,
            ages,
            changes,
            heard,
            resumption: Resumption { number: 0, at: clock.1 },
            live: None,
            clock,
            lead: 0,
            follows_clocks: HashMap::new(),
            feeds,
            markets,
            strangers: Default::default(),
            source_failure,
            skipped,
            report,
        }
    }

    pub fn set_time(&mut self, venue_time: Millis, lead: i64, now: Instant) {
        // Once the venue's time has stepped back, no right time would be newer than the wrong ones.
        if venue_time + Millis(self.ages.max.as_millis() as u64) < self.clock.0 {
            self.feeds.values_mut().for_each(Feed::forget_newest);
        }
        if lead == 0 || lead.abs_diff(self.lead) > kestrel_types::CLOCK_TOLERANCE.0 {
            self.follows_clocks.clear();
        }
        (self.clock, self.lead) = ((venue_time, now), lead);
    }

    pub fn set_markets(&mut self, all: Vec<MarketInfo>) {
        let mut old = std::mem::take(&mut self.feeds);
        self.markets.clear();
        for info in all.into_iter().filter(|info| info.status != MarketStatus::Settled) {
            let name = info.spec.name.clone();
            let Some(symbol) = self.symbols.of(&name) else { continue };
            self.markets.entry(symbol.clone()).or_default().push(name.clone());
            let known = old.remove(&name).filter(|feed| feed.is_of(&info));
            let feed = known.unwrap_or_else(|| {
                let may_lack = self.strangers.may_lack(&symbol);
                let mut feed = Feed::new(info, symbol);
                if may_lack {
                    let why = "its quote may have been dropped among too many of other symbols";
                    feed.note_fate(0, Some(why.into()));
                }
                feed
            });
            self.feeds.insert(name, feed);
        }
    }

    /// Whether a quote may be for a market that was listed since they were last read.
    pub fn has_strangers(&self) -> bool {
        !self.strangers.is_empty()
    }

    /// After new markets: hears the quotes again that came before their markets were known.
    pub fn hear_strangers(&mut self) {
        for heard in self.strangers.take_listed(|symbol| self.markets.contains_key(symbol)) {
            self.take(heard.quotes.into_iter().map(Ok).collect(), heard.arrival);
        }
    }

    /// Takes this key's votes, so that a restart neither confirms a jump nor refreshes a mark with a copy.
    pub fn set_votes(&mut self, key: KeyId, marks: &[MarkInfo]) {
        for mark in marks {
            for vote in mark.votes.iter().filter(|it| it.key == key) {
                let sent = vote.time + Millis(self.lead.max(0) as u64);
                let latest = sent + Millis(self.ages.max.as_millis() as u64 + BLOCK_MS);
                for feed in self.feeds.values_mut() {
                    feed.note_earlier(mark.market, vote.price, mark.jump.and(Some(latest)));
                }
            }
        }
    }

    /// Whether [`Self::drop_confirming_repeats`] must come before [`Self::take_due`].
    pub fn has_repeats(&self) -> bool {
        self.feeds.values().any(|it| it.repeat().is_some())
    }

    /// A writer that is stuck on a wild price repeats it too. The marks must show all that was sent.
    pub fn drop_confirming_repeats(&mut self, marks: &[MarkInfo]) {
        let drop = |(name, feed): (&String, &mut Feed)| {
            Some((feed.drop_confirming_repeat(marks)?, name.clone()))
        };
        for (number, name) in Vec::from_iter(self.feeds.iter_mut().filter_map(drop)) {
            let skip = Reason::Repeated
                .because("a jump needs another price, or the same with a time of its own");
            self.skip(Some((&name, number)), skip);
        }
    }

    pub fn source_failed(&mut self, error: &anyhow::Error) {
        self.source_failure = Some(format!("{error:#}"));
    }

    /// Takes the quotes of one message, and says whether the source seems alive.
    pub fn hear(&mut self, quotes: Vec<Result<Quote, Skip>>, of: &Message, now: Instant) -> bool {
        if of.may_repeat {
            self.resumption = Resumption { number: self.resumption.number + 1, at: now };
        }
        self.changes.hear(quotes.iter().flatten().filter(|it| it.time.is_none()));
        let (changes, resumption) = (self.changes.count, self.resumption);
        let arrival = Arrival { at: now, since: of.since, changes, resumption };
        let is_stranger = |it: &&Quote| !self.markets.contains_key(&it.symbol.to_uppercase());
        self.strangers.keep(quotes.iter().flatten().filter(is_stranger), arrival);
        self.take(quotes, arrival)
    }

    fn take(&mut self, quotes: Vec<Result<Quote, Skip>>, arrival: Arrival) -> bool {
        let mut offers = Vec::new();
        for quote in quotes {
            match quote {
                Ok(quote) => self.weigh(&quote, arrival, &mut offers),
                Err(skip) => self.skip(None, skip),
            }
        }
        // The order within a message is the source's habit, and says nothing of which is newer.
        let mut first = HashMap::new();
        let differs = |(name, it): &&(String, Offer)| {
            *first.entry((name.clone(), it.time)).or_insert(it.price) != it.price
        };
        let ambiguous: HashSet<_> = offers
            .iter()
            .filter(|it| !it.1.is_carried)
            .filter(differs)
            .map(|(name, it)| (name.clone(), it.time))
            .collect();
        let mut is_usable = false;
        for (name, offer) in offers {
            let feed = self.feeds.get_mut(&name).expect("it was just weighed");
            let is_live = self.live == Some(arrival.resumption.number);
            let taken = match ambiguous.contains(&(name.clone(), offer.time)) {
                true => Err(Reason::Ambiguous.because("one message has two prices for one time")),
                false => feed.offer(offer, self.ages, is_live, arrival.at),
            };
            if feed.replays.shows_life(arrival.resumption) {
                self.live = self.live.max(Some(arrival.resumption.number));
            }
            is_usable |= taken.is_ok() || feed.is_opening(arrival.at);
            if let Err(skip) | Ok(Some(skip)) = taken {
                self.skip(Some((&name, offer.number)), skip);
            }
        }
        is_usable
    }

    /// Adds what a quote offers to each market of its symbol.
    fn weigh(&mut self, quote: &Quote, arrival: Arrival, to: &mut Vec<(String, Offer)>) {
        let Some(names) = self.markets.get(&quote.symbol.to_uppercase()).cloned() else {
            let detail = format!("no market has the symbol {}", excerpt(&quote.symbol));
            return self.skip(None, Reason::OtherSymbol.because(detail));
        };
        (self.source_failure, self.heard) = (None, self.heard + 1);
        let (number, Arrival { at, since, changes, resumption }) = (self.heard, arrival);
        for name in names {
            let offer = quote.ticks(self.feeds[&name].spec()).and_then(|price| {
                let time = quote.millis()?;
                let expires = self.expiry(&name, time, since, at)?;
                let exact = quote.price.parse().unwrap_or_default();
                let is_carried = quote.is_carried;
                Ok(Offer { number, price, exact, time, is_carried, changes, resumption, expires })
            });
            match offer {
                Ok(offer) => to.push((name, offer)),
                Err(skip) => self.skip(Some((&name, number)), skip),
            }
        }
    }

    /// A market's first quote that is fresh by only one of the venue's time and the clocks decides which of them is right.
    fn expiry(
        &mut self,
        name: &str,
        time: Option<Millis>,
        since: Instant,
        now: Instant,
    ) -> Result<Instant, Skip> {
        let [by_venue, by_clocks] = [0, self.lead].map(|it| self.expiry_by(it, time, since, now));
        if by_venue.is_ok() != by_clocks.is_ok() {
            self.follows_clocks.entry(name.into()).or_insert(by_clocks.is_ok());
        }
        if self.follows_clocks.get(name) == Some(&true) { by_clocks } else { by_venue }
    }

    /// A quote is as old as its own time says, or else as long as it may have waited to be read.
    fn expiry_by(
        &self,
        lead: i64,
        time: Option<Millis>,
        since: Instant,
        now: Instant,
    ) -> Result<Instant, Skip> {
        // The clock may have been read before or after.
        let ms = |from, to: Instant| to.saturating_duration_since(from).as_millis() as u64;
        let (read, read_at) = (self.clock.0.0.saturating_add_signed(lead), self.clock.1);
        let present = Millis((read + ms(read_at, now)).saturating_sub(ms(now, read_at)));
        let off = |time: Millis| Duration::from_millis(time.0.abs_diff(present.0));
        let (age, reason, what) = match time {
            None => (now - since, Reason::TooOld, "it may have waited to be read for"),
            Some(time) if time <= present => {
                (off(time), Reason::TooOld, "its time is behind the venue's by")
            }
            Some(time) if off(time) < self.ages.max => return Ok(now + self.ages.max),
            // It would pass for fresh however long the source had been stuck.
            Some(time) => (off(time), Reason::BadTime, "its time is ahead of the venue's by"),
        };
        let life = self.ages.max.checked_sub(age);
        life.map(|life| now + life).ok_or_else(|| reason.because(format!("{what} {age:.1?}")))
    }

    fn skip(&mut self, quote: Option<(&str, u64)>, mut skip: Skip) {
        if let Some((name, number)) = quote
            && let Some(feed) = self.feeds.get_mut(name)
        {
            feed.skipped(number, &skip);
            skip.detail = format!("{name}: {}", skip.detail);
        }
        let skipped = self.skipped.entry(skip.reason).or_default();
        skipped.count += 1;
        (self.report)(&skip, skipped.count);
        skipped.last = skip.detail;
    }

    /// Each price is given out once.
    pub fn take_due(&mut self, now: Instant) -> Vec<Due> {
        let waiting = self.feeds.values_mut().filter_map(Feed::take_waiting);
        let (due, expired): (Vec<_>, Vec<_>) = waiting.partition(|it| it.expires > now);
        for Due { name, number, .. } in expired {
            let skip = Reason::TooOld.because("it grew old before it could be sent");
            self.skip(Some((&name, number)), skip);
        }
        due
    }

    pub fn answered(&mut self, due: &Due, failure: Option<String>, now: Instant) {
        if let Some(feed) = self.feeds.get_mut(&due.name) {
            feed.answered(due, failure, now);
        }
    }

    /// Whether all input could be read, each market's last quote reached the venue, and any did.
    pub fn outcome(&self) -> Result<()> {
        let last = |reason| self.skipped.get(&reason).map(|it| it.last.clone());
        let failed = |(name, feed): (_, &Feed)| Some(format!("{name}: {}", feed.failure()?));
        let unread = last(Reason::CutOff).or_else(|| last(Reason::Unreadable));
        if let Some(failure) = unread.or_else(|| self.feeds.iter().find_map(failed)) {
            bail!(failure);
        }
        if !self.feeds.values().any(Feed::was_taken) {
            if let Some(copy) = last(Reason::NotNewer) {
                bail!(copy);
            }
            let cause = last(Reason::OtherSymbol).or_else(|| last(Reason::NoQuote));
            bail!("it named none of the markets: {}", cause.unwrap_or("it was empty".into()));
        }
        Ok(())
    }

    pub fn health(&self, now: Instant) -> Health {
        let source = self.source_failure.clone();
        let market = |(name, feed): (&String, &Feed)| (name.clone(), feed.health(&source, now));
        let markets: BTreeMap<_, _> = self.feeds.iter().map(market).collect();
        let healthy = markets.values().all(|market| market.problem.is_none());
        Health { healthy, source, markets, skipped: self.skipped.clone() }
    }
}
