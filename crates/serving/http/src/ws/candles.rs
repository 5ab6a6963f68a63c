//! The source of a `candle` subscription.

use super::{broadcast::Audience, frames, sources::next_beat};
use crate::{error::Result, shapes, venue::Venue};
use kestrel_types::*;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// How long reads may fail before subscribers are told, since silence would pass for a quiet market.
const FAILING_MAX: Duration = Duration::from_secs(10);

type Row = (Millis, Candle);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    Candle(Row),
    Unreadable,
}

/// What subscribers have been told.
#[derive(Default)]
struct Told {
    last: Option<Word>,
    failing_since: Option<Instant>,
}

impl Told {
    /// What all are to hear of a read, which has no rows if it failed.
    fn news(&mut self, rows: Option<&[Row]>, now: Instant) -> Vec<Word> {
        self.failing_since = rows.is_none().then(|| self.failing_since.unwrap_or(now));
        let has_lasted = self.failing_since.is_some_and(|at| now >= at + FAILING_MAX);
        let candles = rows.into_iter().flatten().copied().map(Word::Candle);
        let words = candles.chain(has_lasted.then_some(Word::Unreadable));
        let news = words.clone().filter(|it| Some(*it) != self.last).collect();
        self.last = words.last().or(self.last);
        news
    }

    fn for_newcomers(&self) -> Option<Word> {
        self.last.filter(|it| (*it == Word::Unreadable) == self.failing_since.is_some())
    }
}

/// A gateway that is behind the reply's `time` has asked for candles before the last one told, which began `from`.
/// Those are news only after a step back.
fn not_yet_closed(rows: &[Row], from: Millis, time: Millis) -> &[Row] {
    &rows[rows.iter().rposition(|(start, _)| *start <= from && from <= time).unwrap_or(0)..]
}

/// Asks again from the last candle that it told, so an outage skips none. The daily figures, which all topics
/// share, say whether the market has traded.
pub async fn follow(
    venue: &Venue,
    market: &MarketInfo,
    interval: Interval,
    audience: &Arc<Audience>,
) -> Result<Infallible> {
    let message = |word| match word {
        Word::Candle(row) => {
            frames::message("candle", &shapes::candle(&market.spec, interval, &row))
        }
        Word::Unreadable => frames::error(&format!(
            "The candles of {} cannot be read for now. Those that are missed will follow.",
            market.spec.name
        )),
    };
    let (mut from, mut told, mut seen) = (venue.head().await?.time, Told::default(), None);
    loop {
        let round = audience.begin_round();
        let day = venue.days().await.filter(|it| it.is_fresh()).map(|days| days.of(market.id));
        let (now, mut news) = (venue.time(), Vec::new());
        let sign = day.map(|day| (day, now.0 / interval.length().0));
        if sign.is_none() || sign != seen {
            let read = venue.candles(market.id, interval, [from.min(now), Millis(u64::MAX)]).await;
            let rows =
                read.as_ref().ok().map(|(head, it)| not_yet_closed(&it.rows, from, head.time));
            (news, seen) = (told.news(rows, Instant::now()), rows.and(sign));
            from = rows.and_then(<[_]>::last).map_or(from, |(start, _)| *start);
        }
        if !news.is_empty() {
            round.publish(news.into_iter().map(message).collect(), true).await;
        } else if let Some(word) = told.for_newcomers() {
            round.publish(vec![message(word)], false).await;
        }
        _ = timeout_at(next_beat(venue), audience.wait_for_newcomer()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_candle_comes_again_after_the_next_unless_the_time_has_stepped_back() {
        let rows = [0, 60, 120].map(|start| (Millis(start), Candle::flat(Ticks(1))));
        assert_eq!(not_yet_closed(&rows, Millis(60), Millis(130)), &rows[1..]);
        assert_eq!(not_yet_closed(&rows, Millis(70), Millis(130)), &rows[1..]);
        assert_eq!(not_yet_closed(&rows, Millis(120), Millis(10)), rows);
    }

    #[test]
    fn candles_that_cannot_be_read_are_told_so_once_and_no_old_one_passes_for_the_present() {
        let (mut told, start) = (Told::default(), Instant::now());
        let rows = [(Millis(0), Candle::flat(Ticks(1)))];
        let mut read = |second, works: bool| {
            let news = told.news(works.then_some(&rows[..]), start + Duration::from_secs(second));
            (news, told.for_newcomers())
        };
        let (candle, error) = (Word::Candle(rows[0]), Word::Unreadable);
        assert_eq!(read(0, true), (vec![candle], Some(candle)));
        assert_eq!(read(1, true), (vec![], Some(candle)));
        assert_eq!(read(2, false), (vec![], None));
        assert_eq!(read(12, false), (vec![error], Some(error)));
        assert_eq!(read(30, false), (vec![], Some(error)));
        assert_eq!(read(31, true), (vec![candle], Some(candle)));
    }
}
