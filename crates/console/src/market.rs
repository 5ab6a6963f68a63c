//! Markets, books and trades for the console. Only a few viewers are served at a time.

use crate::observer::Observer;
use axum::extract::{Path, State};
use axum::{Json, http::StatusCode};
use kestrel_types::*;
use serde::Serialize;
use std::sync::Arc;

const DEPTH: u32 = 8;
const TRADES: u32 = 16;

type Served<T> = Result<Json<T>, (StatusCode, String)>;

/// A market, with what a page needs to show ticks and lots as decimals.
#[derive(Serialize)]
pub struct Listing {
    id: MarketId,
    name: String,
    status: MarketStatus,
    mark: String,
    trust: Trust,
    /// A wild price that has yet to stand.
    jump: Option<String>,
    /// The price of one tick.
    tick: String,
    /// The size of one lot.
    lot: String,
}

#[derive(Serialize)]
pub struct Activity {
    bids: Vec<Level>,
    asks: Vec<Level>,
    /// Newest first, each with the time of its block.
    trades: Vec<(Millis, Trade)>,
}

pub async fn list(State(observer): State<Arc<Observer>>) -> Served<Vec<Listing>> {
    let _turn = observer.viewers.try_acquire().map_err(|_| failure(QueryError::Busy))?;
    let asked = tokio::try_join!(observer.ask(Query::Markets), observer.ask(Query::Marks));
    let ((_, Reply::Markets(markets)), (_, Reply::Marks(marks))) = asked.map_err(failure)? else {
        return Err(failure(QueryError::Unavailable));
    };
    let listing =
        |(MarketInfo { id, spec, status, .. }, MarkInfo { mark, trust, jump, .. })| Listing {
            id,
            status,
            mark: spec.prices().format(mark.0),
            trust,
            jump: jump.map(|price| spec.prices().format(price.0)),
            tick: spec.prices().format(1),
            lot: spec.sizes().format(1),
            name: spec.name,
        };
    Ok(Json(markets.into_iter().zip(marks.markets).map(listing).collect()))
}

pub async fn one(
    State(observer): State<Arc<Observer>>,
    Path(market): Path<MarketId>,
) -> Served<Activity> {
    let _turn = observer.viewers.try_acquire().map_err(|_| failure(QueryError::Busy))?;
    let (book, trades) = tokio::join!(
        observer.ask(Query::Book { market, depth: DEPTH }),
        last_trades(&observer, market)
    );
    let (_, Reply::Book(BookLevels { bids, asks, .. })) = book.map_err(failure)? else {
        return Err(failure(QueryError::Unavailable));
    };
    Ok(Json(Activity { bids, asks, trades: trades.map_err(failure)? }))
}

async fn last_trades(
    observer: &Observer,
    market: MarketId,
) -> Result<Vec<(Millis, Trade)>, QueryError> {
    let stream = Stream::Trades(market);
    let (_, Reply::StreamEnd(end)) = observer.ask(Query::StreamEnd(stream)).await? else {
        return Err(QueryError::Unavailable);
    };
    let after = end.saturating_sub(TRADES.into());
    let items = match observer.ask(Query::History { stream, after, limit: TRADES }).await {
        Ok((_, Reply::History(items))) => items,
        // A quiet market's last trades may be older than the archive.
        Ok(_) | Err(QueryError::TooOld) => Vec::new(),
        Err(error) => return Err(error),
    };
    let trades = items.into_iter().rev().filter_map(|(head, item)| match item {
        StreamItem::Trade(trade) => Some((head.time, trade)),
        _ => None,
    });
    Ok(trades.collect())
}

fn failure(error: QueryError) -> (StatusCode, String) {
    let status = match error {
        QueryError::Rejected(_) => StatusCode::NOT_FOUND,
        QueryError::Busy => StatusCode::TOO_MANY_REQUESTS,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    };
    (status, format!("{error}\n"))
}
