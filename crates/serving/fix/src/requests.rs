//! What the fields of an order or a mass quote ask of the venue.

use crate::markets::{Market, Markets};
use crate::message::{Fault, Fields, Result};
use crate::{names::Name, tags::*};
use hotfix_message::message::Message;
use kestrel_types::{
    ClientOrderId, Ladder, Level, Lots, MarketId, Order, OrderExtras, Side, Ticks, TimeInForce,
    Trigger,
};
use std::collections::BTreeMap;

/// An `OrdType`: whether it needs a `Price`, and the kind of its trigger.
type Kind = (bool, Option<fn(Ticks) -> Trigger>);

const KINDS: [(&str, Kind); 5] = [
    ("1", (false, None)),
    ("2", (true, None)),
    ("3", (false, Some(Trigger::Stop))),
    ("4", (true, Some(Trigger::Stop))),
    ("J", (false, Some(Trigger::TakeProfit))),
];
const LIVES: [(&str, TimeInForce); 3] = [
    ("1", TimeInForce::GoodTillCancel),
    ("3", TimeInForce::ImmediateOrCancel),
    ("4", TimeInForce::FillOrKill),
];
/// An `ExecInst`: whether it is post-only, and whether it is reduce-only.
const INSTRUCTIONS: [(&str, (bool, bool)); 4] =
    [("6", (true, false)), ("E", (false, true)), ("6 E", (true, true)), ("E 6", (true, true))];
pub const SIDES: [(&str, Side); 2] = [("1", Side::Buy), ("2", Side::Sell)];

/// The order that a `NewOrderSingle` or an `OrderCancelReplaceRequest` states.
pub fn order(message: &Message, name: Name, markets: &Markets) -> Result<(Order, OrderExtras)> {
    let (side, (needs_price, trigger)) =
        (message.choice(SIDE, &SIDES)?, message.choice(ORD_TYPE, &KINDS)?);
    let life = message.maybe(TIME_IN_FORCE, |it, tag| it.choice(tag, &LIVES))?;
    let instructions = message.maybe(EXEC_INST, |it, tag| it.choice(tag, &INSTRUCTIONS))?;
    let (is_post_only, reduce_only) = instructions.unwrap_or_default();
    message.time(TRANSACT_TIME)?;
    let market = markets.named_in(message)?;
    let price = |tag| message.steps(tag, market.prices).map(Ticks);
    let lots = message.steps::<u64>(ORDER_QTY, market.sizes).map(Lots)?;
    // Some engines give a market order the price 0.
    let limit = match needs_price {
        true => Some(price(PRICE)?),
        false => message.maybe(PRICE, |_, tag| price(tag))?.filter(|it| it.0 > 0),
    };
    let tif = match life {
        Some(life) if life.is_immediate() => life,
        None if !needs_price => TimeInForce::ImmediateOrCancel,
        _ if limit.is_none() => TimeInForce::ImmediateOrCancel,
        _ => TimeInForce::GoodTillCancel,
    };
    if is_post_only && tif.is_immediate() {
        return Err(Fault::Value.of(EXEC_INST, "only an order that can rest can be post-only"));
    } else if trigger.is_none() && message.find(STOP_PX).is_some() {
        return Err(Fault::Value.of(STOP_PX, "this OrdType has no trigger"));
    } else if lots >= Lots::WHOLE_POSITION {
        return Err(Fault::Unusable.of(ORDER_QTY, "it is out of range"));
    }
    let trigger = trigger.map(|kind| price(STOP_PX).map(kind)).transpose()?;
    let tif = if is_post_only { TimeInForce::PostOnly } else { tif };
    let price = limit.unwrap_or(market.any_price(side));
    let order =
        Order { client_id: name.id, market: market.id, side, price, lots, tif, reduce_only };
    Ok((order, OrderExtras { tag: Some(name.tag), trigger }))
}

/// The market that a mass cancel or a mass status is for, unless it is for all.
pub fn scope(message: &Message, kind: Tag, markets: &Markets) -> Result<Option<MarketId>> {
    match (message.choice(kind, &[("1", true), ("7", false)])?, message.find(SYMBOL)) {
        (true, _) => Ok(Some(markets.named_in(message)?.id)),
        (false, None | Some(NO_SYMBOL)) => Ok(None),
        (false, Some(_)) => Err(Fault::Value.of(SYMBOL, "a request for all markets names none")),
    }
}

/// One ladder for each market that a `MassQuote` names. Their ids are yet to be chosen.
pub fn ladders(message: &Message, markets: &Markets) -> Result<Vec<Ladder>> {
    let mut ladders = BTreeMap::new();
    for set in message.group(NO_QUOTE_SETS)? {
        for entry in set.group(NO_QUOTE_ENTRIES)? {
            let market = markets.named_in(entry)?;
            let (first_id, bids, asks) = (ClientOrderId(0), Vec::new(), Vec::new());
            let ladder = ladders.entry(market.id).or_insert(Ladder {
                market: market.id,
                first_id,
                bids,
                asks,
            });
            ladder.bids.extend(level(entry, (BID_PX, BID_SIZE), market)?);
            ladder.asks.extend(level(entry, (OFFER_PX, OFFER_SIZE), market)?);
        }
    }
    for ladder in ladders.values_mut() {
        ladder.bids.sort_by_key(|it| std::cmp::Reverse(it.price));
        ladder.asks.sort_by_key(|it| it.price);
    }
    Ok(ladders.into_values().collect())
}

/// A side that is left out, or has the size 0, is not quoted.
fn level(entry: &impl Fields, (price, size): (Tag, Tag), market: &Market) -> Result<Option<Level>> {
    if entry.find(price).or(entry.find(size)).is_none() {
        return Ok(None);
    }
    match Lots(entry.steps(size, market.sizes)?) {
        Lots::ZERO => Ok(None),
        lots => Ok(Some(Level { price: Ticks(entry.steps(price, market.prices)?), lots })),
    }
}
