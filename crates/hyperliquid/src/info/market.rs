//! Public reads.

use crate::venue::{Markets, Venue, ask};
use crate::{Hex, error::Result, shapes};
use kestrel_types::*;
use serde_json::{Value, json};

pub fn meta(markets: &Markets) -> Value {
    let asset = |market: &MarketInfo| {
        json!({
            "name": market.spec.name,
            "szDecimals": market.spec.lot_decimals,
            "maxLeverage": market.spec.terms.leverage_max,
            "isDelisted": market.status == MarketStatus::Settled,
        })
    };
    json!({"universe": markets.0.iter().map(asset).collect::<Value>(), "marginTables": []})
}

pub fn meta_and_contexts(markets: &Markets) -> Value {
    json!([meta(markets), markets.0.iter().map(shapes::context).collect::<Value>()])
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

pub async fn book(venue: &Venue, coin: &str) -> Result<Value> {
    let market = venue.listing(coin).await?;
    let query = Query::Book { market: market.id, depth: shapes::BOOK_DEPTH as u32 };
    let (head, book) = ask!(venue, query, Reply::Book(it) => it)?;
    Ok(shapes::book(&market.spec, head.time, [&book.bids, &book.asks]))
}

pub async fn marks(venue: &Venue) -> Result<Value> {
    Ok(json!(ask!(venue, Query::Marks, Reply::Marks(it) => it)?.1))
}

/// Clients take any special status for maintenance.
pub fn exchange_status(venue: &Venue) -> Value {
    let trouble = venue.handle.status().leader.is_none().then_some("no leader has a majority");
    json!({"specialStatuses": trouble, "time": venue.time()})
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
