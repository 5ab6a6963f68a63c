//! The makers' tools, which `docs/traders/rules.md` describes, as a wallet signs them and hears of them.

use super::action::{lots_of, on_tick};
use super::{ITEMS_MAX, Ids, statuses::rejection};
use crate::error::{Result, invalid};
use crate::json::{Array, Json, object, text};
use crate::{shapes, venue::Markets};
use kestrel_types::{decimal::Scale, *};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Quotes {
    pub quotes: Vec<LadderWire>,
}

/// A field with a wrong name would pull a side, or leave a limit off, so those are refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LadderWire {
    pub asset: MarketId,
    /// Prices and sizes.
    bids: Vec<(String, String)>,
    asks: Vec<(String, String)>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ProtectWire {
    asset: Option<MarketId>,
    window_ms: Option<Millis>,
    size: Option<String>,
    net: Option<String>,
    freeze_ms: Option<Millis>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelAllWire {
    pub asset: Option<MarketId>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LeaseWire {
    within_ms: Option<Millis>,
    #[serde(default)]
    assets: Vec<MarketId>,
}

impl From<LeaseWire> for Op {
    fn from(LeaseWire { within_ms, assets: markets }: LeaseWire) -> Self {
        Self::CancelOnDisconnect(within_ms.map(|within| Lease { within, markets }.into()))
    }
}

impl ProtectWire {
    pub fn into_op(self) -> Result<Op> {
        let money = |text: Option<String>| text.map(|it| Scale::MONEY.parse(&it).map(Atoms));
        let (size, net) = (money(self.size).transpose()?, money(self.net).transpose()?);
        let protection = match (self.window_ms, self.freeze_ms) {
            (Some(window), freeze) => Some(Protection { window, size, net, freeze }.into()),
            (None, None) if size.or(net).is_none() => None,
            (None, _) => return invalid("A protection needs windowMs."),
        };
        Ok(Op::Protect { market: self.asset, protection })
    }
}

/// The venue does not number a ladder's orders, so they take a run of ids that only this nonce of this
/// key gets. The runs lie below the venue's own ids, and those of an account's keys are years apart.
fn first_id(key: KeyId, nonce: u64) -> u64 {
    const RUNS: u64 = 1 << 42;
    /// That, divided by the golden ratio.
    const KEYS_APART: u64 = 2_718_142_227_989;
    nonce.wrapping_add(KEYS_APART.wrapping_mul(key.0.into())) % RUNS * Ids::RUN
}

impl Quotes {
    pub fn to_ops(&self, markets: &Markets, key: KeyId, nonce: u64) -> Result<Vec<Result<Op>>> {
        let levels = |it: &LadderWire| it.bids.len() + it.asks.len();
        if self.quotes.iter().map(levels).sum::<usize>() > ITEMS_MAX {
            return invalid(format!("A mass quote has at most {ITEMS_MAX} levels in all."));
        }
        let mut next_id = first_id(key, nonce);
        let ladder = |wire: &LadderWire| {
            let first_id = ClientOrderId(next_id);
            next_id += levels(wire) as u64;
            let spec = &markets.get(wire.asset)?.spec;
            let (bids, asks) = (side(spec, &wire.bids, false)?, side(spec, &wire.asks, true)?);
            Ok(Op::Quote(Ladder { market: wire.asset, first_id, bids, asks }.into()))
        };
        Ok(self.quotes.iter().map(ladder).collect())
    }
}

fn side(spec: &MarketSpec, levels: &[(String, String)], sells: bool) -> Result<Vec<Level>> {
    let level = |(price, size): &(String, String)| match on_tick(spec, price, sells) {
        Some(price) => Ok(Level { price, lots: lots_of(spec, size)? }),
        None => invalid(rejection(Reject::PriceOutOfRange)),
    };
    levels.iter().map(level).collect()
}

/// A ladder's status, from the events that follow its `Quoted`.
pub fn quoted(spec: &MarketSpec, kept: u16, events: &[Event]) -> Json {
    let level = |oid: ClientOrderId, price, lots: Lots| {
        object! {"oid": oid, "px": shapes::price(spec, price), "sz": shapes::size(spec, lots.0)}
    };
    let change = |event: &Event| match *event {
        Event::Placed { order: Order { client_id, price, lots, side, .. }, .. } => {
            let placed = level(client_id, price, lots).and("side", Some(shapes::side(side)));
            Some(text(&object! {"placed": placed}))
        }
        Event::Replaced { client_id, price, lots, .. } => {
            Some(text(&object! {"resized": level(client_id, price, lots)}))
        }
        Event::Cancelled { client_id, .. } | Event::Removed { client_id, .. } => {
            Some(text(&object! {"canceled": object! {"oid": client_id}}))
        }
        Event::Rejected { client_id, reason } => {
            Some(text(&object! {"error": rejection(reason)}.and("oid", client_id)))
        }
        _ => None,
    };
    let changes = Array(events.iter().filter_map(change));
    text(&object! {"quoted": object! {"kept": kept, "changes": changes}})
}
