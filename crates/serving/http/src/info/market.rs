//! Public reads.

use super::{Answer, Grouping};
use crate::json::{Array, Json, object, text};
use crate::past::Partial;
use crate::venue::{BOOK_DEPTH, Venue, ask};
use crate::{Api, Hex, error::Result, gather::Gathered, shapes};
use futures_util::TryFutureExt;
use kestrel_types::*;
use serde_json::{Value, json, value::RawValue};
use std::sync::Arc;

const RECENT_TRADES: u32 = 10;
const HOUR_MS: u64 = 60 * 60 * 1_000;

type Shared = Result<Arc<RawValue>>;

/// Those that bots poll, and that are the same for all of them.
pub type PublicReads = Gathered<PublicRead, Shared>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum PublicRead {
    Meta,
    MetaAndContexts,
    Mids,
    Book(MarketId, Option<Grouping>),
}

fn shared(
    api: &Api,
    key: PublicRead,
    read: impl Future<Output = Result<Json>>,
) -> impl Future<Output = Shared> {
    api.public_reads.get(key, Box::pin(read).map_ok(Arc::from))
}

pub async fn meta(api: &Api) -> Shared {
    let read = async { Ok(text(&shapes::meta(api.venue.markets().await?.0.iter()))) };
    shared(api, PublicRead::Meta, read).await
}

pub async fn meta_and_contexts(api: &Api) -> Shared {
    let read = async {
        let (all, days) = tokio::join!(api.venue.contexts(), api.venue.days());
        let all = all?;
        Ok(text(&(
            shapes::meta(all.iter().map(|it| &it.info)),
            shapes::contexts(&all, days.as_ref()),
        )))
    };
    shared(api, PublicRead::MetaAndContexts, read).await
}

pub async fn mids(api: &Api) -> Shared {
    let read = async { Ok(text(&shapes::mids(&api.venue.markets().await?))) };
    shared(api, PublicRead::Mids, read).await
}

pub async fn book(api: &Api, market: &MarketInfo, grouping: Option<Grouping>) -> Shared {
    let (spec, depth) = (&market.spec, if grouping.is_some() { PAGE_MAX } else { BOOK_DEPTH });
    let read = async {
        let (head, sides) = api.venue.depth(market.id, depth, BlockId::default()).await?;
        let Some(grouping) = grouping else {
            return Ok(text(&shapes::book(spec, head.time, &sides)));
        };
        let levels = [(Side::Buy, &sides[0]), (Side::Sell, &sides[1])].map(|(side, levels)| {
            Vec::from_iter(grouping.groups(spec, side, levels).into_iter().map(|it| {
                object! {"px": shapes::money(it.price), "sz": shapes::size(spec, it.lots), "n": it.orders}
            }))
        });
        Ok(text(&object! {"coin": &spec.name, "time": head.time, "levels": levels}))
    };
    shared(api, PublicRead::Book(market.id, grouping), read).await
}

/// Newest first, as far back as the archive has them.
pub async fn recent_trades(venue: &Venue, coin: &str) -> Result<Partial<Answer>> {
    let market = venue.listing(coin).await?;
    let (stream, mut items, mut since) = (Stream::Trades(market.id), Vec::new(), None);
    for count in (1..=RECENT_TRADES).rev() {
        let start = Query::CursorBefore { stream, count: count.into() };
        let (head, after) = ask!(venue, start, Reply::StreamEnd(it) => it)?;
        match items_after(venue, stream, after, count).await {
            Err(error) if error.of_query() == Some(&QueryError::TooOld) => since = Some(head.time),
            found => {
                items = found?;
                break;
            }
        }
    }
    let rows = items.iter().rev().filter_map(|(head, item)| match item {
        StreamItem::Trade(trade) => Some(shapes::trade(&market.spec, head.time, *trade)),
        _ => None,
    });
    let since = since.map(|now| items.first().map_or(now, |it| it.0.time));
    Ok(Partial { value: Answer::of(Array(rows)), since })
}

/// A page of history can be short, as it is at a restore.
async fn items_after(
    venue: &Venue,
    stream: Stream,
    mut after: u64,
    count: u32,
) -> Result<Vec<(BlockHead, StreamItem)>> {
    let mut items = Vec::new();
    while let left @ 1.. = count.saturating_sub(items.len() as u32) {
        let page = venue.history(stream, after, left).await?;
        let Some((_, last)) = page.last() else { break };
        after = last.place().1;
        items.extend(page);
    }
    Ok(items)
}

/// Clients look for a venue's own rates under the name `HlPerp`. It knows no other venue's.
pub async fn predicted_fundings(venue: &Venue) -> Result<Answer> {
    let limits = async { ask!(venue, Query::Venue, Reply::Venue(it) => it.limits) };
    let (all, (head, limits)) = tokio::try_join!(venue.recent_contexts(), limits)?;
    let interval = limits.funding_interval.0;
    let hours = interval.is_multiple_of(HOUR_MS).then_some(interval / HOUR_MS);
    let next = (head.time.0 / interval + 1) * interval;
    Ok(Answer::of(Array(all.iter().map(|it| {
        let own = object! {"fundingRate": shapes::rate(it.next_rate.0), "nextFundingTime": next};
        (&it.info.spec.name, [("HlPerp", own.and("fundingIntervalHours", hours))])
    }))))
}

/// There are no referrals, so no volume has counted for any.
pub fn no_referral() -> Value {
    json!({
        "referredBy": null,
        "cumVlm": "0.0",
        "unclaimedRewards": "0.0",
        "claimedRewards": "0.0",
        "builderRewards": "0.0",
        "referrerState": {"stage": "needToCreateCode", "data": {"required": "0.0"}},
        "rewardHistory": [],
        "tokenToState": [],
    })
}

/// There is no spot trading, only the settlement currency, which clients know as USDC.
pub fn spot_meta() -> Value {
    let currency = json!({
        "name": "USDC",
        "szDecimals": Atoms::DECIMALS,
        "weiDecimals": Atoms::DECIMALS,
        "index": 0,
        "tokenId": Hex([0; 16]),
        "isCanonical": true,
    });
    json!({"universe": [], "tokens": [currency]})
}

pub async fn marks(venue: &Venue) -> Result<Value> {
    Ok(json!(ask!(venue, Query::Marks, Reply::Marks(it) => it)?.1))
}

/// Clients take any special status for maintenance, so there is one only if nothing can trade.
pub async fn exchange_status(venue: &Venue) -> Value {
    let is_led = venue.handle.status().leader.is_some();
    let markets = if is_led { venue.contexts().await.ok() } else { None };
    let listed = markets
        .iter()
        .flat_map(|all| all.iter())
        .filter(|it| it.info.status != MarketStatus::Settled);
    let is_sound =
        |it: &&MarketContext| (it.info.status, it.trust) == (MarketStatus::Open, Trust::Fresh);
    let (sound, troubled): (Vec<_>, Vec<_>) = listed.partition(is_sound);
    let trouble = match markets {
        None if is_led => Some("the replicas do not answer"),
        None => Some("no leader has a majority"),
        Some(_) => sound.is_empty().then_some("no market is open with a fresh mark"),
    };
    let describe = |it: &MarketContext| json!({"coin": it.info.spec.name, "status": it.info.status, "trust": it.trust});
    let troubled = troubled.into_iter().map(describe).collect::<Value>();
    json!({"specialStatuses": trouble, "time": venue.time(), "kestrelTroubled": troubled})
}

/// The newest block, and each reachable replica's recent state hashes.
pub fn boundaries(venue: &Venue) -> Value {
    let status = venue.handle.status();
    let hash = |(boundary, hash): &(Boundary, StateHash)| json!({"boundary": boundary, "hash": Hex(hash.0.to_be_bytes())});
    let replicas = status.replicas.iter().flat_map(|(_, replica)| replica).map(|replica| {
        json!({"replica": replica.id, "hashes": replica.hashes.iter().map(hash).collect::<Value>()})
    });
    json!({"block": status.head, "leader": status.leader, "replicas": replicas.collect::<Value>()})
}
