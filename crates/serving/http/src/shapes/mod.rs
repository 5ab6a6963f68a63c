//! Kestrel's data in the JSON shapes that both `/info` and `/ws` give.

mod money;
mod orders;

pub use money::{Traded, fills, liquidations, traded, transfers};
pub use orders::{OrderShape, order, order_row, order_state, order_states, shaped};

use crate::hex_text::{Hex, to_text};
use crate::info::Days;
use crate::json::{Array, object};
use crate::venue::{Markets, Sides};
use kestrel_types::{decimal::*, *};
use serde::Serialize;
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Hyperliquid names the transaction of each fill. Kestrel has blocks, but no such hashes.
const NO_HASH: Hex<32> = Hex([0; 32]);
/// What JavaScript keeps of a number, and how much of that a `tid` gives to its market.
const ID_BITS: u32 = 53;
const MARKET_BITS: u32 = 12;

/// Some clients tell the places of a number by its point, so even a whole one has it.
fn decimal(scale: Scale, steps: impl Into<i128>) -> DecimalText {
    scale.text(steps, 1)
}

/// With all the places that its scale has. Some clients count them to learn the smallest step.
fn in_full(scale: Scale, steps: impl Into<i128>) -> DecimalText {
    let places = scale.text(1, 1).as_str().bytes().rev().take_while(u8::is_ascii_digit).count();
    scale.text(steps, places as u32)
}

pub fn money(amount: Atoms) -> DecimalText {
    decimal(Scale::MONEY, amount.0)
}

pub fn price(spec: &MarketSpec, ticks: Ticks) -> DecimalText {
    decimal(spec.prices(), ticks.0)
}

pub fn size(spec: &MarketSpec, lots: impl Into<i128>) -> DecimalText {
    decimal(spec.sizes(), lots)
}

pub fn rate(ppm: impl Into<i128>) -> DecimalText {
    decimal(Scale::RATE, ppm)
}

pub fn side(side: Side) -> &'static str {
    if side == Side::Buy { "B" } else { "A" }
}

pub fn cloid(tag: OrderTag) -> Hex<16> {
    Hex(tag.0.to_be_bytes())
}

/// The price of one unit, for `lots` that are worth `value`. To six places, or twelve below 1.
pub fn unit_price(spec: &MarketSpec, value: Atoms, lots: u64) -> DecimalText {
    let (mut rest, lots, mut digits) = (value.0.abs(), i128::from(lots.max(1)), 0);
    let mut divide = |places: u32| {
        let scale = 10_i128.pow(places);
        (digits, rest) = (
            (digits + rest / lots) * scale + rest % lots * scale / lots,
            rest % lots * scale % lots,
        );
        digits
    };
    match divide(spec.lot_decimals.into()) {
        atoms @ 1_000_000.. => money(Atoms(atoms)),
        _ => decimal(Scale::places(2 * Atoms::DECIMALS), divide(Atoms::DECIMALS)),
    }
}

pub fn value(spec: &MarketSpec, lots: u64, price: Ticks) -> Atoms {
    Atoms(i128::from(lots) * i128::from(price.0) * i128::from(spec.tick_value))
}

/// Halfway between the best prices, or the mark if a side is empty.
pub fn mid(market: &MarketInfo) -> DecimalText {
    let (bid, ask) = market.bid.zip(market.ask).unwrap_or((market.mark, market.mark));
    unit_price(&market.spec, value(&market.spec, 1, bid) + value(&market.spec, 1, ask), 2)
}

pub fn mids(markets: &Markets) -> Value {
    markets.0.iter().map(|market| (market.spec.name.clone(), json!(mid(market)))).collect()
}

/// A market has one leverage limit for any size, which is also the id of its margin table.
pub fn margin_table(leverage: u16) -> impl Serialize {
    object! {"description": "", "marginTiers": [object! {"lowerBound": "0.0", "maxLeverage": leverage}]}
}

pub fn meta<'a>(markets: impl Iterator<Item = &'a MarketInfo> + Clone) -> impl Serialize {
    let asset = |market: &'a MarketInfo| {
        object! {
            "name": &market.spec.name,
            "szDecimals": market.spec.lot_decimals,
            "maxLeverage": market.spec.terms.leverage_max,
            "marginTableId": market.spec.terms.leverage_max,
            "isDelisted": market.status == MarketStatus::Settled,
            "kestrelTick": price(&market.spec, Ticks(1)),
            "kestrelStatus": market.status,
            "kestrelMaintenanceRate": rate(market.spec.terms.maintenance.0),
            "kestrelBackstopRate": rate(market.spec.terms.backstop.0),
            "kestrelLiquidationFee": rate(market.spec.terms.liquidation_fee.0),
        }
    };
    let leverages = BTreeSet::from_iter(markets.clone().map(|it| it.spec.terms.leverage_max));
    let tables = Vec::from_iter(leverages.into_iter().map(|it| (it, margin_table(it))));
    object! {"universe": Array(markets.map(asset)), "marginTables": tables, "collateralToken": 0}
}

fn signed(sum: u128) -> i128 {
    sum.try_into().unwrap_or(i128::MAX)
}

pub fn candle(
    spec: &MarketSpec,
    interval: Interval,
    (start, it): &(Millis, Candle),
) -> impl Serialize {
    object! {
        "t": start,
        "T": start.0 + interval.length().0 - 1,
        "s": &spec.name,
        "i": interval,
        "o": price(spec, it.open),
        "c": price(spec, it.close),
        "h": price(spec, it.high),
        "l": price(spec, it.low),
        "v": size(spec, signed(it.lots)),
        "n": it.trades,
    }
}

pub fn contexts(all: &[MarketContext], days: Option<&Days>) -> impl Serialize {
    Array(all.iter().map(move |it| context(it, days)))
}

/// A market's prices, funding and last day. One that has never traded has not moved from its mark.
pub fn context(it: &MarketContext, days: Option<&Days>) -> impl Serialize {
    let (market, spec) = (&it.info, &it.info.spec);
    let day = days.map(|days| days.of(market.id).unwrap_or(Candle::flat(market.mark)));
    let worth = |day: Candle| Atoms(signed(day.lot_ticks).saturating_mul(spec.tick_value.into()));
    object! {
        "funding": rate(it.next_rate.0),
        "openInterest": in_full(spec.sizes(), market.open_interest.0),
        "markPx": in_full(spec.prices(), market.mark.0),
        "oraclePx": price(spec, it.oracle),
        "midPx": market.bid.and(market.ask).map(|_| mid(market)),
        "impactPxs": it.impact.map(|(bid, ask)| [price(spec, bid), price(spec, ask)]),
        "premium": it.premium.map(|ppm| rate(ppm.0)),
        "prevDayPx": day.map(|day| price(spec, day.before.unwrap_or(day.open))),
        "dayNtlVlm": day.map(|day| money(worth(day))),
        "dayBaseVlm": day.map(|day| size(spec, signed(day.lots))),
        "kestrelStatus": market.status,
        "kestrelTrust": it.trust,
        "kestrelMarkTime": market.mark_time,
    }
}

fn level(spec: &MarketSpec, (it, orders): (Level, u32)) -> impl Serialize + use<> {
    object! {"px": price(spec, it.price), "sz": size(spec, it.lots.0), "n": orders}
}

pub fn book(spec: &MarketSpec, time: Millis, sides: &Sides) -> impl Serialize {
    let levels = sides.each_ref().map(|side| Array(side.iter().map(|it| level(spec, *it))));
    object! {"coin": &spec.name, "time": time, "levels": levels}
}

/// The best bid and ask. A side without orders is null.
pub fn best(spec: &MarketSpec, time: Millis, sides: &Sides) -> impl Serialize {
    let best = sides.each_ref().map(|side| side.first().map(|it| level(spec, *it)));
    object! {"coin": &spec.name, "time": time, "bbo": best}
}

pub fn trade(spec: &MarketSpec, time: Millis, trade: Trade) -> impl Serialize {
    object! {
        "coin": &spec.name,
        "side": side(trade.taker_side),
        "px": price(spec, trade.price),
        "sz": size(spec, trade.lots.0),
        "time": time,
        "hash": NO_HASH,
        "tid": trade_id(trade.market, trade.seq),
        "kestrelTrade": trade.seq,
        "users": [Hex([0; 20]), Hex([0; 20])],
    }
}

/// Clients drop fills whose id they have seen, so it must differ between markets. Those in
/// JavaScript keep only 53 bits, and the high numbers after a restore would round the market away.
pub fn trade_id(market: MarketId, seq: TradeSeq) -> u64 {
    (seq.0 << MARKET_BITS | u64::from(market.0)) % (1 << ID_BITS)
}

/// The numbers up to `last` that a market's trade with this `tid` may have: as they were first given
/// out, or after the newest restore, whose high bits a `tid` lacks.
pub fn trades_with_id(market: MarketId, tid: u64, last: TradeSeq) -> Vec<TradeSeq> {
    let low = tid >> MARKET_BITS;
    let behind = last.0.wrapping_sub(low) % (1 << (ID_BITS - MARKET_BITS));
    let mut all = vec![TradeSeq(last.0.saturating_sub(behind)), TradeSeq(low)];
    all.dedup();
    all.retain(|seq| (1..=last.0).contains(&seq.0) && trade_id(market, *seq) == tid);
    all
}

pub fn receipt(receipt: &Receipt) -> Value {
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
    })
}

/// An item of a native stream, in ticks, lots and atoms.
pub fn stream_item(head: BlockHead, item: &StreamItem) -> impl Serialize {
    let (stream, number) = item.place();
    object! {"stream": stream, "number": number, "block": head, "item": item}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mean_price_keeps_its_digits_and_every_number_its_point() {
        let spec = |lot_decimals| MarketSpec {
            name: "X".into(),
            tick_value: 1,
            lot_decimals,
            terms: <_>::default(),
        };
        assert_eq!(unit_price(&spec(0), Atoms(37), 3).as_str(), "0.000012333333");
        assert_eq!(unit_price(&spec(5), Atoms(-1_950_001), 3).as_str(), "65000.033333");
        let texts = json!([price(&spec(5), Ticks(650_000)), money(Atoms::ZERO)]);
        assert_eq!(texts, json!(["65000.0", "0.0"]));
    }

    #[test]
    fn trade_ids_stay_apart_as_floats_after_a_restore() {
        let floor = kestrel_types::HistoryId::at(Millis(1_800_000_000_000)).floor();
        let trades = [(0, 1), (1, 1), (0, floor + 1), (1, floor + 1), (0, floor + 2)];
        let ids = trades.map(|(market, seq)| trade_id(MarketId(market), TradeSeq(seq)));
        let rounded = std::collections::BTreeSet::from(ids.map(|id| id as f64 as u64));
        assert_eq!((rounded.len(), ids[1]), (trades.len(), 4_097));
        let back = |at: usize| trades_with_id(MarketId(1), ids[at], TradeSeq(floor + 9));
        assert!(back(1).contains(&TradeSeq(1)) && back(3).contains(&TradeSeq(floor + 1)));
        assert_eq!(back(0), []);
    }
}
