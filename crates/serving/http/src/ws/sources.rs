//! What each [`Topic`] reads, and when.

use super::broadcast::{Audience, Topic};
use super::{candles, frames::message, outbox::SMALL_BYTES};
use crate::error::{ApiError, Result};
use crate::json::{Array, object};
use crate::venue::{BOOK_DEPTH, Venue};
use crate::{Api, info, shapes};
use axum::body::Bytes;
use futures_util::FutureExt;
use kestrel_gateway::Party;
use kestrel_types::*;
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// Books and prices are sent this often even if nothing changed, because bots act on their arrival.
pub const REPEAT: Duration = Duration::from_millis(500);
/// A book that has changed within so many blocks is expected to change in the next.
const BUSY_BLOCKS: u64 = 3;
/// A trade takes under 400 bytes, so a message is small.
const MESSAGE_TRADES: usize = SMALL_BYTES / 400;
/// The most that are worded without a pause.
const ROUND_TRADES: usize = 32 * MESSAGE_TRADES;

pub async fn run(api: Arc<Api>, topic: Topic, audience: Arc<Audience>) -> Result<Infallible> {
    let (venue, audience) = (&api.venue, &audience);
    let listing = async |id| venue.listings([id]).await?.get(id).cloned();
    match topic {
        Topic::Book(id) => book(venue, &listing(id).await?, false, audience).await,
        Topic::Bbo(id) => book(venue, &listing(id).await?, true, audience).await,
        Topic::Trades(id) => trades(venue, &listing(id).await?, audience).await,
        Topic::Candles(id, interval) => {
            candles::follow(venue, &listing(id).await?, interval, audience).await
        }
        Topic::GroupedBook(id, grouping) => {
            let market = &listing(id).await?;
            let read =
                async || Ok(message("l2Book", &&*info::book(&api, market, Some(grouping)).await?));
            repeat(venue, audience, read).await
        }
        Topic::Mids => {
            let read = async || {
                let markets = venue.recent_markets().await?;
                Ok(message("allMids", &object! {"mids": shapes::mids(&markets)}))
            };
            repeat(venue, audience, read).await
        }
        Topic::Context(id) => {
            let read = async || {
                let (all, days) = tokio::join!(venue.recent_contexts(), venue.days());
                let all = all?;
                let own = all.get(usize::from(id.0)).ok_or(ApiError::Busy)?;
                let data = object! {"coin": &own.info.spec.name, "ctx": shapes::context(own, days.as_ref())};
                Ok(message("activeAssetCtx", &data))
            };
            repeat(venue, audience, read).await
        }
        Topic::Contexts { by_dex } => {
            let read = async || {
                let (all, days) = tokio::join!(venue.recent_contexts(), venue.days());
                let all = all?;
                let all = shapes::contexts(&all, days.as_ref());
                Ok(match by_dex {
                    true => message("allDexsAssetCtxs", &object! {"ctxs": [("", all)]}),
                    false => message("assetCtxs", &object! {"dex": "", "ctxs": all}),
                })
            };
            repeat(venue, audience, read).await
        }
    }
}

/// Each message stands alone, so an outage only delays it.
async fn repeat<F: Future<Output = Result<Bytes>>>(
    venue: &Venue,
    audience: &Arc<Audience>,
    read: impl Fn() -> F,
) -> Result<Infallible> {
    let mut due = Instant::now();
    loop {
        let (round, is_for_all) = (audience.begin_round(), Instant::now() >= due);
        if let Ok(message) = read().await {
            round.publish(vec![message], is_for_all).await;
        }
        if is_for_all {
            due = next_beat(venue);
        }
        _ = timeout_at(due, audience.wait_for_newcomer()).await;
    }
}

/// All topics keep the same beat, and so share their reads and their writes.
pub fn next_beat(venue: &Venue) -> Instant {
    let beats = venue.started.elapsed().as_millis() / REPEAT.as_millis();
    venue.started + REPEAT * (beats as u32 + 1)
}

/// Asks for the best levels whenever a book has changed. A copy kept from deltas would run dry once
/// its snapshot's levels had gone, and deltas do not count orders.
///
/// Amid trading, replicas answer only as a block closes. A question that is put once a block's delta has
/// come is too late for that block, so a busy book is asked for ahead.
///
/// Under pressure, all but the best prices are told only on the beat.
async fn book(
    venue: &Venue,
    market: &MarketInfo,
    only_best: bool,
    audience: &Arc<Audience>,
) -> Result<Infallible> {
    let mut deltas = venue.handle.subscribe(Party::VENUE, Stream::Book(market.id), None).await?;
    let mut changed = deltas.next().await?.0.id;
    let (mut told, mut wanted, mut repeat_at) = (None, changed, Instant::now());
    loop {
        let round = audience.begin_round();
        let read = venue.depth(market.id, if only_best { 1 } else { BOOK_DEPTH }, wanted).await;
        while let Some(delta) = deltas.next().now_or_never() {
            changed = delta?.0.id;
        }
        let Ok((head, sides)) = read else {
            sleep(Duration::from_millis(BLOCK_MS)).await;
            continue;
        };
        let is_repeated = !only_best && Instant::now() >= repeat_at;
        let gives_way = !only_best && venue.handle.is_pressed();
        let is_for_all = is_repeated || !gives_way && told.as_ref() != Some(&sides);
        let made = match only_best {
            true => message("bbo", &shapes::best(&market.spec, head.time, &sides)),
            false => message("l2Book", &shapes::book(&market.spec, head.time, &sides)),
        };
        round.publish(vec![made], is_for_all).await;
        if is_for_all {
            told = Some(sides);
            repeat_at = if gives_way { next_beat(venue) } else { Instant::now() + REPEAT };
        }
        if gives_way {
            let mut pause = pin!(timeout_at(repeat_at, audience.wait_for_newcomer()));
            loop {
                tokio::select! {
                    delta = deltas.next() => changed = delta?.0.id,
                    _ = &mut pause => break,
                }
            }
            continue;
        }
        if head.id.number.0 < changed.number.0 + BUSY_BLOCKS {
            wanted = BlockId { number: BlockNumber(head.id.number.0 + 1), lane: Lane::Fast };
            continue;
        }
        tokio::select! {
            delta = deltas.next() => changed = delta?.0.id,
            () = audience.wait_for_newcomer() => {}
            () = sleep_until(repeat_at), if !only_best => {}
        }
    }
}

async fn trades(
    venue: &Venue,
    market: &MarketInfo,
    audience: &Arc<Audience>,
) -> Result<Infallible> {
    let mut items = venue.handle.subscribe(Party::VENUE, Stream::Trades(market.id), None).await?;
    audience.begin_round();
    loop {
        let (mut next, mut trades) = (Some(items.next().await?), Vec::new());
        while let Some((head, item)) = next {
            if let StreamItem::Trade(trade) = item {
                trades.push((head.time, trade));
            }
            let has_room = trades.len() < ROUND_TRADES;
            next = has_room.then(|| items.next().now_or_never()).flatten().transpose()?;
        }
        let round = audience.begin_round();
        let row = |(time, trade): &(Millis, Trade)| shapes::trade(&market.spec, *time, *trade);
        let messages =
            trades.chunks(MESSAGE_TRADES).map(|it| message("trades", &Array(it.iter().map(row))));
        let messages = messages.collect();
        round.publish(messages, true).await;
        tokio::task::yield_now().await;
    }
}
