//! Market history: candles, the last day's figures and past funding rates.

use super::Answer;
use crate::json::{Array, object};
use crate::past::Partial;
use crate::venue::{Venue, ask};
use crate::{error::Result, shapes};
use kestrel_gateway::Handle;
use kestrel_types::*;
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout};

const FUNDING_ROWS: u32 = 500;
const HOUR_MS: u64 = 3_600_000;
/// The hourly funding rate is the mean premium divided by this.
const PREMIUM_HOURS: u64 = 8;
/// How long the daily figures are shared, and how long a read of prices waits for newer ones.
const DAYS_SHARED: Duration = Duration::from_millis(250);
const DAYS_PATIENCE: Duration = Duration::from_millis(400);
const DAYS_FRESH: Duration = Duration::from_secs(2);
/// While no replica can tell them, the last ones stand in for this long.
const DAYS_KEPT: Duration = Duration::from_secs(60);

/// The last 24 hours of the markets that have ever traded, in order, and when that was read.
#[derive(Clone)]
pub struct Days(Arc<[MarketDay]>, Instant);

impl Days {
    /// False if they only stand in for newer ones.
    pub fn is_fresh(&self) -> bool {
        self.1.elapsed() < DAYS_FRESH
    }

    pub fn of(&self, market: MarketId) -> Option<Candle> {
        self.0.binary_search_by_key(&market, |it| it.market).ok().map(|at| self.0[at].candle)
    }
}

/// A gateway's daily figures. Bots need the prices that these come with, so no trouble here may hold those up.
#[derive(Default)]
pub struct RecentDays {
    /// When the last read ended. It is locked while one is under way.
    read_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    last: Arc<parking_lot::Mutex<Option<Days>>>,
}

impl RecentDays {
    /// None if they are unknown.
    pub async fn get(&self, handle: &Handle) -> Option<Days> {
        let last = || self.last.lock().clone().filter(|it| it.1.elapsed() < DAYS_KEPT);
        let refresh = async {
            let mut read_at = self.read_at.clone().lock_owned().await;
            if read_at.is_some_and(|at| at.elapsed() < DAYS_SHARED) {
                return;
            }
            let (handle, last) = (handle.clone(), self.last.clone());
            let read = tokio::spawn(async move {
                let reply = handle.query(BlockId::default(), Query::Chart(ChartQuery::Days)).await;
                if let Ok((_, Reply::Days(days))) = reply {
                    *last.lock() = Some(Days(days.into(), Instant::now()));
                }
                *read_at = Some(Instant::now());
            });
            _ = read.await;
        };
        // Some clients cannot parse an answer without them, so the first are worth a longer wait.
        _ = timeout(if last().is_some() { DAYS_PATIENCE } else { 4 * DAYS_PATIENCE }, refresh)
            .await;
        last()
    }
}

/// Some of a market's time. Both ends are included. Clients count back from now, even to before 1970.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Period {
    coin: String,
    start_time: i64,
    end_time: Option<i64>,
}

impl Period {
    fn times(&self) -> [Millis; 2] {
        [self.start_time, self.end_time.unwrap_or(i64::MAX)].map(|it| Millis(it.max(0) as u64))
    }
}

#[derive(Deserialize)]
pub struct CandleRequest {
    interval: Interval,
    #[serde(flatten)]
    period: Period,
}

pub async fn candles(venue: &Venue, request: CandleRequest) -> Result<Partial<Answer>> {
    let CandleRequest { interval, period } = request;
    let market = venue.listing(&period.coin).await?;
    let (_, Candles { rows, whole_since }) =
        venue.candles(market.id, interval, period.times()).await?;
    let rows = rows.iter().map(|row| shapes::candle(&market.spec, interval, row));
    Ok(Partial { value: Answer::of(Array(rows)), since: whole_since })
}

pub async fn funding(venue: &Venue, period: Period) -> Result<Partial<Answer>> {
    let (market, [from, to]) = (venue.listing(&period.coin).await?, period.times());
    let kinds = RecordKinds::of(&[RecordKind::FundingRate]);
    let all = RecordsQuery::new(Subject::Market(market.id), kinds);
    let query = Query::Records(RecordsQuery { from, to, limit: FUNDING_ROWS, ..all }.into());
    let page = async { ask!(venue, query, Reply::Records(it) => it) };
    let limits = async { ask!(venue, Query::Venue, Reply::Venue(it) => it.limits) };
    let ((_, page), (_, limits)) = tokio::try_join!(page, limits)?;
    let span = limits.funding_span(venue.rules().await?).0;
    let rows = page.records.iter().filter_map(|Recorded { time, event, .. }| {
        let Event::Marked(marks) = event else { return None };
        let rate = i128::from(marks.first()?.funding_rate?.0);
        Some(object! {
            "coin": &market.spec.name,
            "fundingRate": shapes::rate(rate),
            "premium": shapes::rate(rate * i128::from(PREMIUM_HOURS * HOUR_MS) / i128::from(span)),
            "time": time,
        })
    });
    Ok(Partial { value: Answer::of(Array(rows)), since: page.whole_since })
}
