//! Reads the gateway's messages into native units.

use super::{PRICES, SIZES};
use crate::workload::TICK_VALUE;
use anyhow::{Context, Result, bail};
use kestrel_check::{FillRow, OrderRow, OrderState, Status, Statuses, TICK_PARTS};
use kestrel_types::{client_wire::Refusal, decimal::Scale, *};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{from_str, value::RawValue};

/// A snapshot of fills has at most so many.
const PAGE_ROWS: usize = 2_000;

#[derive(Debug)]
pub enum Message {
    Subscribed {
        feed: String,
        is_whole: bool,
    },
    Post {
        id: u64,
        outcome: Outcome,
    },
    Orders(Vec<OrderRow>),
    /// A snapshot says whether it has every fill so far.
    Fills {
        rows: Vec<FillRow>,
        snapshot: Option<bool>,
    },
    Book {
        market: MarketId,
        time: Millis,
    },
    /// A subscription has yet to begin.
    Pending,
    Error(String),
    Pong,
}

/// What became of one attempt to post an action.
#[derive(Debug)]
pub enum Outcome {
    /// With the reason for each item that the engine turned down.
    Ran(Statuses, Vec<String>),
    /// This attempt had no effect.
    NotNow(Refusal),
    /// No attempt has had any, or will.
    NonceTooLow,
    InDoubt,
}

#[derive(Deserialize)]
struct Envelope<'a> {
    channel: &'a str,
    #[serde(borrow)]
    data: Option<&'a RawValue>,
}

/// A message's channel and data. As a gateway spells it, that needs no pass over the data.
fn open(text: &str) -> Result<(&str, &str)> {
    let inside = text.strip_prefix(r#"{"channel":""#).and_then(|it| it.strip_suffix('}'));
    if let Some((channel, rest)) = inside.and_then(|it| it.split_once('"'))
        && let Some(data) = rest.strip_prefix(r#","data":"#)
    {
        return Ok((channel, data));
    }
    let Envelope { channel, data } = from_str(text)?;
    Ok((channel, data.map_or("null", RawValue::get)))
}

pub fn read(text: &[u8]) -> Result<Message> {
    let (channel, data) = open(str::from_utf8(text)?)?;
    match channel {
        "post" => from_str::<Post>(data)?.read(),
        "orderUpdates" => {
            let rows = from_str::<Vec<OrderText>>(data)?.into_iter().map(OrderText::read);
            Ok(Message::Orders(rows.collect::<Result<_>>()?))
        }
        "userFills" => from_str::<Fills>(data)?.read(),
        "l2Book" => from_str::<Book>(data)?.read(),
        "subscriptionResponse" => {
            let data: serde_json::Value = from_str(data)?;
            if data["kestrelPending"] == true {
                return Ok(Message::Pending);
            }
            let feed = data["subscription"]["type"].as_str().context("it names no feed")?.into();
            Ok(Message::Subscribed { feed, is_whole: data["kestrelSince"].is_null() })
        }
        "error" => Ok(Message::Error(from_str(data)?)),
        "pong" => Ok(from_str(data).map(|IgnoredAny| Message::Pong)?),
        _ => bail!("it does not follow that channel"),
    }
}

#[derive(Deserialize)]
struct Post<'a> {
    id: u64,
    #[serde(borrow)]
    response: Response<'a>,
}

#[derive(Deserialize)]
struct Response<'a> {
    #[serde(borrow)]
    payload: Payload<'a>,
}

#[derive(Deserialize)]
struct Payload<'a> {
    code: Option<u16>,
    status: Option<&'a str>,
    #[serde(borrow)]
    response: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Ran<'a> {
    #[serde(borrow, default)]
    data: StatusTexts<'a>,
}

#[derive(Default, Deserialize)]
struct StatusTexts<'a> {
    #[serde(borrow)]
    statuses: Vec<StatusText<'a>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum StatusText<'a> {
    Resting { oid: ClientOrderId },
    Filled { oid: ClientOrderId, total_sz: &'a str, avg_px: &'a str },
    Success,
    Error(String),
}

impl Post<'_> {
    fn read(self) -> Result<Message> {
        let Payload { code, status, response } = self.response.payload;
        let outcome = match (code, status, response.map(RawValue::get)) {
            (_, Some("ok"), Some(ran)) => from_str::<Ran>(ran)?.read()?,
            (_, Some("err"), Some(why)) if why.contains("Invalid nonce: too low") => {
                Outcome::NonceTooLow
            }
            (Some(429), ..) => Outcome::NotNow(Refusal::Overloaded),
            (Some(503), ..) => Outcome::NotNow(Refusal::NoMajority),
            (Some(504), ..) => Outcome::InDoubt,
            _ => bail!("a valid action should not get that"),
        };
        Ok(Message::Post { id: self.id, outcome })
    }
}

impl Ran<'_> {
    fn read(self) -> Result<Outcome> {
        /// A native maker's order is not counted as rejected for these either.
        const MISSES: [&str; 4] =
            ["Order was never placed", "Cannot modify", "Order could not immediately", "Post only"];
        const { assert!(TICK_VALUE == TICK_PARTS, "a part of a tick is an atom") };
        let (mut statuses, mut rejections) = (Statuses::new(), Vec::new());
        for status in self.data.statuses {
            statuses.push(match status {
                StatusText::Resting { oid } => Status::Resting(oid),
                StatusText::Filled { oid, total_sz, avg_px } => {
                    // A price below 1 has twice the places.
                    let fine: u128 = Scale::places(2 * Atoms::DECIMALS).parse(avg_px)?;
                    let mean_price = (fine / 10_u128.pow(Atoms::DECIMALS)).try_into()?;
                    Status::Filled { id: oid, lots: Lots(SIZES.parse(total_sz)?), mean_price }
                }
                StatusText::Success => Status::Success,
                StatusText::Error(why) => {
                    rejections.extend(
                        Some(why).filter(|why| !MISSES.iter().any(|it| why.starts_with(it))),
                    );
                    Status::Error
                }
            });
        }
        Ok(Outcome::Ran(statuses, rejections))
    }
}

#[derive(Deserialize)]
#[serde(remote = "Side")]
enum SideText {
    #[serde(rename = "B")]
    Buy,
    #[serde(rename = "A")]
    Sell,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct OrderText<'a> {
    order: Terms<'a>,
    status: &'a str,
    status_timestamp: Millis,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Terms<'a> {
    coin: &'a str,
    #[serde(with = "SideText")]
    side: Side,
    limit_px: &'a str,
    sz: &'a str,
    oid: ClientOrderId,
    cloid: Option<&'a str>,
}

impl OrderText<'_> {
    fn read(self) -> Result<OrderRow> {
        let Self { order, status, status_timestamp } = self;
        Ok(OrderRow {
            time: status_timestamp,
            id: order.oid,
            tag: order.cloid.and_then(OrderTag::from_hex),
            market: market(order.coin)?,
            side: order.side,
            price: Ticks(PRICES.parse(order.limit_px)?),
            lots: Lots(SIZES.parse(order.sz)?),
            state: match status {
                "open" => OrderState::Open,
                "filled" => OrderState::Filled,
                _ => OrderState::Ended,
            },
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fills<'a> {
    #[serde(default)]
    is_snapshot: bool,
    kestrel_since: Option<IgnoredAny>,
    #[serde(borrow)]
    fills: Vec<FillText<'a>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct FillText<'a> {
    coin: &'a str,
    px: &'a str,
    sz: &'a str,
    #[serde(with = "SideText")]
    side: Side,
    time: Millis,
    start_position: &'a str,
    closed_pnl: &'a str,
    oid: ClientOrderId,
    cloid: Option<&'a str>,
    crossed: bool,
    fee: &'a str,
    kestrel_trade: TradeSeq,
}

impl Fills<'_> {
    fn read(self) -> Result<Message> {
        let is_whole = self.kestrel_since.is_none() && self.fills.len() < PAGE_ROWS;
        let row = |it: FillText| {
            Ok(FillRow {
                time: it.time,
                order: it.cloid.and_then(OrderTag::from_hex).map(|tag| (it.oid, tag)),
                market: market(it.coin)?,
                trade: it.kestrel_trade,
                side: it.side,
                price: Ticks(PRICES.parse(it.px)?),
                lots: Lots(SIZES.parse(it.sz)?),
                crossed: it.crossed,
                fee: Atoms(Scale::MONEY.parse(it.fee)?),
                realised: Atoms(Scale::MONEY.parse(it.closed_pnl)?),
                position_before: NetLots(SIZES.parse(it.start_position)?),
            })
        };
        let rows = self.fills.into_iter().map(row).collect::<Result<_>>()?;
        Ok(Message::Fills { rows, snapshot: self.is_snapshot.then_some(is_whole) })
    }
}

#[derive(Deserialize)]
struct Book<'a> {
    coin: &'a str,
    time: Millis,
    levels: [Vec<LevelText<'a>>; 2],
}

#[derive(Deserialize)]
struct LevelText<'a> {
    px: &'a str,
}

impl Book<'_> {
    fn read(self) -> Result<Message> {
        let prices = |side: Vec<LevelText>| {
            side.iter().map(|it| PRICES.parse(it.px)).collect::<Result<Vec<u32>, _>>()
        };
        let [bids, asks] = self.levels.map(prices);
        if !(bids?.is_sorted_by(|a, b| a > b) && asks?.is_sorted_by(|a, b| a < b)) {
            bail!("its levels are out of order");
        }
        Ok(Message::Book { market: market(self.coin)?, time: self.time })
    }
}

fn market(coin: &str) -> Result<MarketId> {
    Ok(MarketId(coin.strip_prefix('M').context("no market has that coin")?.parse()?))
}
