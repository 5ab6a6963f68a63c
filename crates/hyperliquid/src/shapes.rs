//! Kestrel's data in the JSON shapes that both `/info` and `/ws` give.

use crate::hex_text::{Hex, to_text};
use crate::ledger::{Filled, Tracked};
use crate::{error::Result, venue::Markets, venue::Venue};
use kestrel_types::{decimal::Scale, *};
use serde_json::{Value, json};

/// Levels on each side of a book.
pub const BOOK_DEPTH: usize = 20;
/// Hyperliquid names the transaction of each fill. Kestrel has blocks, but no such hashes.
const NO_HASH: Hex<32> = Hex([0; 32]);

pub fn money(amount: Atoms) -> String {
    Scale::MONEY.format(amount.0)
}

pub fn side(side: Side) -> &'static str {
    if side == Side::Buy { "B" } else { "A" }
}

pub fn cloid(tag: OrderTag) -> Hex<16> {
    Hex(tag.0.to_be_bytes())
}

/// The price of one unit, for `lots` that are worth `value`, to a millionth.
pub fn unit_price(spec: &MarketSpec, value: Atoms, lots: u64) -> String {
    let (value, lots) = (value.0.abs(), i128::from(lots.max(1)));
    let per_unit = 10_i128.pow(spec.lot_decimals.into());
    money(Atoms(value / lots * per_unit + value % lots * per_unit / lots))
}

pub fn value(spec: &MarketSpec, lots: u64, price: Ticks) -> Atoms {
    Atoms(i128::from(lots) * i128::from(price.0) * i128::from(spec.tick_value))
}

/// Halfway between the best prices, or the mark if a side is empty.
pub fn mid(market: &MarketInfo) -> String {
    let (bid, ask) = market.bid.zip(market.ask).unwrap_or((market.mark, market.mark));
    unit_price(&market.spec, value(&market.spec, 1, bid) + value(&market.spec, 1, ask), 2)
}

pub fn mids(markets: &Markets) -> Value {
    markets.0.iter().map(|market| (market.spec.name.clone(), mid(market))).collect()
}

/// A market's prices and funding. The venue keeps no daily figures, so those are null.
pub fn context(market: &MarketInfo) -> Value {
    let price = |ticks: Ticks| market.spec.prices().format(ticks.0);
    let best = market.bid.zip(market.ask);
    json!({
        "funding": Scale::RATE.format(market.funding_rate.0),
        "openInterest": market.spec.sizes().format(market.open_interest.0),
        "markPx": price(market.mark),
        "oraclePx": price(market.mark),
        "midPx": best.map(|_| mid(market)),
        "impactPxs": best.map(|(bid, ask)| [price(bid), price(ask)]),
        "premium": null,
        "prevDayPx": null,
        "dayNtlVlm": null,
    })
}

pub fn book(spec: &MarketSpec, time: Millis, sides: [&[Level]; 2]) -> Value {
    // The feed does not count a level's orders, so `n` says only that there is at least one.
    let level = |it: &Level| json!({"px": spec.prices().format(it.price.0), "sz": spec.sizes().format(it.lots.0), "n": 1});
    let levels = sides.map(|side| side.iter().map(level).collect::<Value>());
    json!({"coin": spec.name, "time": time, "levels": levels})
}

pub fn trade(spec: &MarketSpec, time: Millis, trade: &Trade) -> Value {
    json!({
        "coin": spec.name,
        "side": side(trade.taker_side),
        "px": spec.prices().format(trade.price.0),
        "sz": spec.sizes().format(trade.lots.0),
        "time": time,
        "hash": NO_HASH,
        "tid": trade_id(trade.market, trade.seq),
        "users": [Hex([0; 20]), Hex([0; 20])],
    })
}

/// Clients drop fills whose id they have seen, so it must differ between markets. Those in
/// JavaScript keep only 53 bits, and the high numbers after a restore would round the market away.
fn trade_id(market: MarketId, seq: TradeSeq) -> u64 {
    (seq.0 << 12 | u64::from(market.0)) % (1 << 53)
}

fn order(spec: &MarketSpec, it: &Tracked) -> Value {
    let price = |ticks: Ticks| spec.prices().format(ticks.0);
    let rises = |on: Side| if it.order.side == on { "above" } else { "below" };
    let (kind, trigger) = match it.extras.trigger {
        None => ("", None),
        Some(Trigger::Stop(level)) => ("Stop ", Some((rises(Side::Buy), price(level)))),
        Some(Trigger::TakeProfit(level)) => {
            ("Take Profit ", Some((rises(Side::Sell), price(level))))
        }
    };
    let (tif, style) = match it.order.tif {
        TimeInForce::GoodTillCancel => ("Gtc", "Limit"),
        TimeInForce::PostOnly => ("Alo", "Limit"),
        _ => ("Ioc", if trigger.is_some() { "Market" } else { "Limit" }),
    };
    json!({
        "coin": spec.name,
        "side": side(it.order.side),
        "limitPx": price(it.order.price),
        "sz": spec.sizes().format(it.order.lots.0),
        "oid": it.order.client_id,
        "timestamp": it.placed,
        "origSz": spec.sizes().format(it.first_lots.0),
        "cloid": it.extras.tag.map(cloid),
        "reduceOnly": it.order.reduce_only,
        "orderType": format!("{kind}{style}"),
        "tif": tif,
        "isTrigger": trigger.is_some(),
        "triggerPx": trigger.as_ref().map_or("0.0", |(_, level)| level),
        "triggerCondition": trigger.as_ref().map_or("N/A".into(), |(way, at)| format!("Price {way} {at}")),
        "isPositionTpsl": false,
        "children": [],
    })
}

/// Each order with its status.
pub async fn order_states(venue: &Venue, orders: &[Tracked]) -> Result<Vec<Value>> {
    let markets = venue.listings(orders.iter().map(|it| it.order.market)).await?;
    let state = |it: &Tracked| {
        let order = order(&markets.get(it.order.market)?.spec, it);
        Ok(json!({"order": order, "status": it.status, "statusTimestamp": it.changed.time}))
    };
    orders.iter().map(state).collect()
}

pub async fn fills(venue: &Venue, fills: &[Filled]) -> Result<Vec<Value>> {
    let markets = venue.listings(fills.iter().map(|it| it.fill.market)).await?;
    fills.iter().map(|it| Ok(fill(&markets.get(it.fill.market)?.spec, it))).collect()
}

fn fill(spec: &MarketSpec, Filled { head, fill, tag }: &Filled) -> Value {
    let (after, lots) = (i128::from(fill.position.0), i128::from(fill.lots.0));
    let before = if fill.side == Side::Buy { after - lots } else { after + lots };
    let direction = match (fill.side, before.signum(), after.signum()) {
        (_, 1, -1) => "Long > Short",
        (_, -1, 1) => "Short > Long",
        (Side::Buy, -1, _) => "Close Short",
        (Side::Buy, ..) => "Open Long",
        (Side::Sell, 1, _) => "Close Long",
        (Side::Sell, ..) => "Open Short",
    };
    let mut json = json!({
        "coin": spec.name,
        "px": spec.prices().format(fill.price.0),
        "sz": spec.sizes().format(fill.lots.0),
        "side": side(fill.side),
        "time": head.time,
        "startPosition": spec.sizes().format(before),
        "dir": direction,
        "closedPnl": money(fill.realised),
        "hash": NO_HASH,
        "oid": fill.client_id.unwrap_or_default(),
        "crossed": fill.kind != FillKind::Maker,
        "fee": money(fill.fee),
        "tid": trade_id(fill.market, fill.trade),
        "feeToken": "USDC",
    });
    if let Some(tag) = tag {
        json["cloid"] = json!(cloid(*tag));
    }
    json
}

pub fn receipt(receipt: &Receipt) -> Value {
    let emitted = |(program, data): &(AccountId, _)| json!({"program": program, "data": to_text(AsRef::as_ref(data))});
    let filled = |(account, fill): &(AccountId, Fill)| json!({"account": account, "fill": fill});
    json!({
        "call": receipt.call,
        "program": receipt.program,
        "status": if receipt.outcome.is_ok() { "committed" } else { "reverted" },
        "output": receipt.outcome.as_ref().ok().map(|output| to_text(output)),
        "reason": receipt.outcome.as_ref().err().map(Revert::to_string),
        "readBoundary": receipt.read,
        "settledBoundary": receipt.settled,
        "gas": receipt.gas,
        "lateGas": receipt.late_gas,
        "fee": money(receipt.fee),
        "fills": receipt.fills.iter().map(filled).collect::<Value>(),
        "events": receipt.events.iter().map(emitted).collect::<Value>(),
    })
}

/// An item of a native stream, in ticks, lots and atoms.
pub fn stream_item(head: BlockHead, item: &StreamItem) -> Value {
    let (stream, number) = item.place();
    json!({"stream": stream, "number": number, "block": head, "item": item})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trade_ids_stay_apart_as_floats_after_a_restore() {
        let floor = kestrel_types::HistoryId::at(Millis(1_800_000_000_000)).floor();
        let trades = [(0, 1), (1, 1), (0, floor + 1), (1, floor + 1), (0, floor + 2)];
        let ids = trades.map(|(market, seq)| trade_id(MarketId(market), TradeSeq(seq)));
        let rounded = std::collections::BTreeSet::from(ids.map(|id| id as f64 as u64));
        assert_eq!((rounded.len(), ids[1]), (trades.len(), 4_097));
    }
}
