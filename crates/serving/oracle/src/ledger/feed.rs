//! One market's quotes, of which only a new one is ever sent.

use super::replays::{Replays, Verdict};
use super::{Ages, Due, Resumption};
use crate::skip::{Reason, Skip};
use kestrel_types::{Limits, MarkInfo, MarketId, MarketInfo, MarketSpec, Millis, Ticks};
use std::time::Duration;
use tokio::time::Instant;

/// For this long after a restarted feeder's first quote, others may be ones that the last feeder had.
const WATCH: Duration = Duration::from_millis(300);

/// A quote that is readable and recent.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    /// Its place among all the quotes heard.
    pub number: u64,
    pub price: Ticks,
    /// The price before it was rounded to a tick.
    pub exact: f64,
    /// The source's own time for it.
    pub time: Option<Millis>,
    /// As in [`crate::quote::Quote`].
    pub is_carried: bool,
    /// How often the source's prices had changed by then.
    pub changes: u64,
    pub resumption: Resumption,
    pub expires: Instant,
}

pub(super) struct Feed {
    info: MarketInfo,
    symbol: String,
    /// The newest quote so far, and whether it has yet to be sent.
    newest: Option<Offer>,
    is_waiting: bool,
    /// Whether it may only repeat what has been sent, and so must confirm no jump.
    is_repeat: bool,
    /// Since when its price has been the same. None if that may be since before the feeder started.
    still_since: Option<Instant>,
    /// The number of the last offer's. After another, the next quote may be a copy.
    resumptions: u64,
    /// The time of the last update that carried a price over.
    carried_at: Option<Millis>,
    pub replays: Replays,
    /// Until the first quote: the last price that this key sent before the feeder started. If a jump
    /// waits, also the latest time that its quote can have had.
    earlier: Option<(Ticks, Option<Millis>)>,
    /// Until then, a quote without a time may be one that an earlier feeder has had.
    watches_until: Option<Instant>,
    /// The last price that the venue took, when, and since when it has been the same.
    taken: Option<(Ticks, Instant, Instant)>,
    /// The number of the last quote that did not get there, and why, until a later one has.
    failure: Option<(u64, String)>,
    /// The number of the quote that is on its way to the venue.
    unanswered: Option<u64>,
}

#[derive(Debug, serde::Serialize)]
pub(crate) struct MarketHealth {
    pub symbol: String,
    pub price: Option<String>,
    pub age_ms: Option<u64>,
    pub unchanged_ms: Option<u64>,
    /// Why the venue has no recent price from this feeder, if so.
    pub problem: Option<String>,
}

impl Feed {
    pub fn new(info: MarketInfo, symbol: String) -> Self {
        let (newest, is_waiting, still_since, resumptions, taken, failure) = Default::default();
        let (earlier, watches_until, is_repeat, carried_at, replays) = Default::default();
        Self {
            info,
            symbol,
            newest,
            is_waiting,
            is_repeat,
            still_since,
            resumptions,
            carried_at,
            replays,
            earlier,
            watches_until,
            taken,
            failure,
            unanswered: None,
        }
    }

    pub fn spec(&self) -> &MarketSpec {
        &self.info.spec
    }

    /// After a restore, a name may have been listed again with another number or tick.
    pub fn is_of(&self, info: &MarketInfo) -> bool {
        self.info.id == info.id && self.spec().prices().format(1) == info.spec.prices().format(1)
    }

    pub fn forget_newest(&mut self) {
        (self.newest, self.carried_at, self.is_waiting) = (None, None, false);
    }

    pub fn note_earlier(&mut self, market: MarketId, price: Ticks, latest: Option<Millis>) {
        if market == self.info.id {
            self.earlier = Some((price, latest));
        }
    }

    /// Keeps a quote for sending if it is new, and gives the one that it displaces. A mark's age
    /// counts from when it is set, and a second price confirms a jump, so a copy must not pass.
    pub fn offer(
        &mut self,
        offer: Offer,
        ages: Ages,
        is_live: bool,
        now: Instant,
    ) -> Result<Option<Skip>, Skip> {
        if offer.is_carried {
            return self.carry(offer);
        }
        let resumptions = offer.resumption.number;
        let may_repeat = std::mem::replace(&mut self.resumptions, resumptions) != resumptions;
        let verdict = match ages.is_stream && offer.time.is_none() {
            true => self.replays.judge(offer.exact, offer.resumption, is_live, now),
            false => Verdict::New,
        };
        let earlier = self.earlier.take();
        if earlier.is_some() {
            self.watches_until = Some(now + WATCH);
        }
        // A server's price may have stood for any time, whatever this key has sent meanwhile.
        if offer.time.is_none() && !ages.is_pipe && self.watches_until >= Some(now) {
            self.newest = Some(offer);
            return Err(Reason::NotNewer.because("it has no time, and has yet to move"));
        }
        if let Some((price, latest)) = earlier
            && price == offer.price
            && offer.time.map_or(ages.is_relayed || latest.is_some(), |time| Some(time) <= latest)
        {
            self.newest = Some(offer);
            let quote = if latest.is_some() { "wild quote" } else { "quote" };
            return Err(
                Reason::NotNewer.because(format!("this key may have sent that {quote} before"))
            );
        }
        let same = self.newest.filter(|newest| newest.price == offer.price);
        let is_new = match self.newest.and_then(|it| it.time).zip(offer.time) {
            // A time may be as coarse as a second, and then the order of arrival decides.
            Some((last, time)) => time > last || (time == last && same.is_none() && !may_repeat),
            None if verdict == Verdict::Replayed => false,
            None => same.is_none() || !may_repeat,
        };
        if !is_new {
            return Err(Reason::NotNewer.because("its quote is no newer than the last"));
        }
        if same.is_none_or(|same| same.exact != offer.exact) {
            self.still_since = Some(now);
        }
        let still = self.still_since.map(|since| now - since);
        if let (Some(same), None) = (same, offer.time)
            && (still.is_none_or(|still| still > ages.quiet_max)
                || (ages.is_relayed && same.changes == offer.changes))
        {
            let span =
                still.map_or("since the feeder started".into(), |it| format!("for {it:.0?}"));
            let why = format!("it has no time, and has not changed {span}");
            return Err(Reason::Unchanged.because(why));
        }
        let is_same_line = !ages.is_relayed && offer.time.is_none() && same.is_some();
        Ok(self.send_next(offer, is_same_line || verdict == Verdict::Familiar))
    }

    /// Sends the last price again, for an update that says nothing against it. It stays the
    /// newest as of its own time, so that no update hides a price that comes a little out of order.
    fn carry(&mut self, update: Offer) -> Result<Option<Skip>, Skip> {
        let is_held = |it: &Offer| it.exact == update.exact && it.resumption == update.resumption;
        let Some(held) = self.newest.filter(is_held) else {
            return Err(Reason::NoQuote.because("it has no price, and the last was not taken"));
        };
        if update.time <= held.time.max(self.carried_at) {
            return Err(Reason::NotNewer.because("its update is no newer than the last"));
        }
        self.carried_at = update.time;
        Ok(self.send_next(Offer { time: held.time, ..update }, true))
    }

    /// Gives the skip of the quote that it displaces.
    fn send_next(&mut self, offer: Offer, may_be_copy: bool) -> Option<Skip> {
        let is_unsent = self.is_waiting && !self.is_repeat;
        let stands_in = is_unsent && self.newest.is_some_and(|it| it.price == offer.price);
        (self.newest, self.is_repeat) = (Some(offer), may_be_copy && !stands_in);
        let displaced = std::mem::replace(&mut self.is_waiting, true);
        displaced.then(|| Reason::Superseded.because("a newer quote came in the same block"))
    }

    /// Whether the last quote was one of its first on a connection, which a live source's may be dropped for.
    pub fn is_opening(&self, now: Instant) -> bool {
        self.replays.has_moved() || self.watches_until >= Some(now)
    }

    /// The number and price of a repeat that waits to be sent.
    pub fn repeat(&self) -> Option<(u64, Ticks)> {
        self.newest.filter(|_| self.is_waiting && self.is_repeat).map(|it| (it.number, it.price))
    }

    /// Drops a repeat that would confirm a jump, and gives its number.
    pub fn drop_confirming_repeat(&mut self, marks: &[MarkInfo]) -> Option<u64> {
        let (number, Ticks(price)) = self.repeat()?;
        let own = marks.iter().find(|it| it.market == self.info.id)?;
        self.is_waiting = price.abs_diff(own.jump?.0) > price.abs_diff(own.mark.0);
        (!self.is_waiting).then_some(number)
    }

    pub fn skipped(&mut self, number: u64, skip: &Skip) {
        if !skip.reason.is_routine() {
            self.note_fate(number, Some(skip.detail.clone()));
        }
    }

    /// The answer for a quote can come after a later one has been dropped.
    pub fn note_fate(&mut self, number: u64, failure: Option<String>) {
        self.unanswered.take_if(|it| *it == number);
        if self.failure.as_ref().is_none_or(|last| last.0 <= number) {
            self.failure = failure.map(|why| (number, why));
        }
    }

    pub fn take_waiting(&mut self) -> Option<Due> {
        let Offer { number, price, expires, .. } = self.newest.filter(|_| self.is_waiting)?;
        (self.is_waiting, self.unanswered) = (false, Some(number));
        let (name, text) = (self.spec().name.clone(), self.spec().prices().format(price.0));
        Some(Due { number, name, market: self.info.id, price, text, expires })
    }

    pub fn answered(&mut self, due: &Due, failure: Option<String>, now: Instant) {
        let price = due.price;
        if failure.is_none() {
            let same = self.taken.filter(|taken| taken.0 == price);
            self.taken = Some((price, now, same.map_or(now, |(.., since)| since)));
        }
        self.note_fate(due.number, failure);
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(_, why)| why.as_str())
    }

    pub fn was_taken(&self) -> bool {
        self.taken.is_some()
    }

    pub fn health(&self, source_failure: &Option<String>, now: Instant) -> MarketHealth {
        let ms = |since: Instant| (now - since).as_millis() as u64;
        let age_ms = self.taken.map(|(_, at, _)| ms(at));
        // Half of what makes a mark stale, so that the alarm comes first.
        let is_late = age_ms.is_none_or(|ms| ms > Limits::default().price_age_max.0 / 2);
        let cause = || match (source_failure, self.failure()) {
            (Some(failure), _) => format!("the source failed: {failure}"),
            (_, Some(failure)) => failure.to_owned(),
            _ if self.is_waiting || self.unanswered.is_some() => {
                "a quote has come, but the venue has not answered".into()
            }
            _ => format!("no new quote of {} has come", self.symbol),
        };
        MarketHealth {
            symbol: self.symbol.clone(),
            price: self.taken.map(|(price, ..)| self.spec().prices().format(price.0)),
            age_ms,
            unchanged_ms: self.taken.map(|(.., since)| ms(since)),
            problem: is_late.then(cause),
        }
    }
}
