//! The makers' tools, which `docs/traders/rules.md` describes, as a wallet signs them and hears of them.

use super::action::{lots_of, on_tick};
use super::{ITEMS_MAX, Ids, statuses::rejection};
use crate::error::{Result, invalid};
use crate::json::{Array, Json, object, text};
use crate::{shapes, venue::Markets};
use kestrel_types::{decimal::Scale, *};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotes {
    pub quotes: Vec<LadderWire>,
    #[serde(rename = "type")]
    _kind: Option<serde::de::IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LadderWire {
    pub asset: MarketId,
    /// Prices and sizes.
    bids: Vec<(String, String)>,
    asks: Vec<(String, String)>,
}

impl LadderWire {
    pub fn is_empty(&self) -> bool {
        self.bids.is_empty() && self.asks.is_empty()
    }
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
    replaces: Option<Nonces>,
}

/// Those of the wallet's leases that a new one takes over from. Several can be in doubt after a failed move.
#[derive(Deserialize)]
#[serde(untagged, expecting = "a nonce or a list of nonces")]
enum Nonces {
    One(u64),
    Many(Vec<u64>),
}

const REPLACED_MAX: usize = 32;

impl LeaseWire {
    pub fn into_ops(self, nonce: u64, rules: Rules) -> Result<Vec<Op>> {
        let Self { within_ms, assets: markets, replaces } = self;
        let replaced = match replaces {
            None => Vec::new(),
            Some(Nonces::One(old)) => vec![old],
            Some(Nonces::Many(old)) => old,
        };
        if replaced.iter().any(|old| *old >= nonce || within_ms.is_none()) {
            return invalid("replaces needs withinMs, and must be the nonce of an earlier lease.");
        }
        if replaced.len() > REPLACED_MAX {
            return invalid(format!("replaces can name {REPLACED_MAX} leases at most."));
        }
        let lease =
            Op::CancelOnDisconnect(within_ms.map(|within| Lease { within, markets }.into()));
        // The engine echoes this name, which tells this attempt's answer from an earlier one's.
        let attempt = Op::Cancel(OrderRef::Tag(OrderTag(rand::random()).into()));
        // Earlier rules take any later lease for a replacement.
        let replaced =
            replaced.into_iter().filter(|_| rules.names_replaced_leases()).map(SessionId);
        Ok([lease, attempt].into_iter().chain(replaced.map(Op::replacing_lease)).collect())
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

/// Before rules 7 the venue does not number a ladder's orders, so they take a run of ids that only this nonce of this
/// key gets. The runs lie below the venue's own ids, and those of an account's keys are years apart.
fn first_id(key: KeyId, nonce: u64) -> u64 {
    const RUNS: u64 = 1 << 42;
    /// That, divided by the golden ratio.
    const KEYS_APART: u64 = 2_718_142_227_989;
    nonce.wrapping_add(KEYS_APART.wrapping_mul(key.0.into())) % RUNS * Ids::RUN
}

impl Quotes {
    pub fn to_ops(
        &self,
        markets: &Markets,
        (key, nonce): (KeyId, u64),
        rules: Rules,
    ) -> Result<Vec<Result<Op>>> {
        let levels = |it: &LadderWire| it.bids.len() + it.asks.len();
        if self.quotes.iter().map(levels).sum::<usize>() > ITEMS_MAX {
            return invalid(format!("A mass quote has at most {ITEMS_MAX} levels in all."));
        }
        let mut next_id = first_id(key, nonce);
        let ladder = |wire: &LadderWire| {
            let first_id = match rules.names_orders_across_accounts() {
                true => ClientOrderId::TO_BE_NUMBERED,
                false => ClientOrderId(next_id),
            };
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
