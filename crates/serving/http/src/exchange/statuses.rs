//! Words a native answer as Hyperliquid's statuses. Clients match several of these texts.

use super::items::{Batch, Item};
use super::making;
use crate::error::{Result, invalid};
use crate::json::{Json, object, text};
use crate::{Hex, shapes};
use kestrel_types::{decimal::DecimalText, *};
use serde::Serialize;
use std::borrow::Cow;

const MODIFY_MISSING: &str = "Cannot modify canceled or filled order";
const MODIFY_UNFIT: &str = "A modify can change only the price, the size, the trigger and the cloid; cancel and place \
    for the rest, or set always_place.";
const ENTRY_FAILED: &str = "Order is canceled, since its parent order failed.";
const LADDER_UNFIT: &str = "A ladder has at most 500 levels, each side best first, and their prices must neither \
    repeat nor cross once they are on ticks.";
const CANCEL_MISSING: &str = "Order was never placed, already canceled, or filled.";

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
enum Status {
    Success,
    Resting(Accepted),
    Filled(Accepted),
    Error(Cow<'static, str>),
    #[serde(untagged)]
    Other(Json),
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Accepted {
    #[serde(skip_serializing_if = "Option::is_none")]
    total_sz: Option<DecimalText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    avg_px: Option<DecimalText>,
    oid: ClientOrderId,
    #[serde(skip_serializing_if = "Option::is_none")]
    cloid: Option<Hex<16>>,
}

fn failure(why: impl Into<Cow<'static, str>>) -> Status {
    Status::Error(why.into())
}

/// The body of an action's response, around the `response` itself.
pub fn ok(response: impl Serialize) -> Json {
    text(&object! {"status": "ok", "response": response})
}

/// The response to an action that had no effect.
pub fn err(why: &str) -> Json {
    text(&object! {"status": "err", "response": why})
}

/// Why nothing of an action has run, if that was for its time or its key.
pub fn barred(answer: &Update) -> Option<Reject> {
    let rejection = |events: &[Event]| match events[0] {
        Event::Rejected { reason, .. } => Some(reason),
        _ => None,
    };
    let mut reasons = answer.per_op().map(rejection);
    match reasons.next()?? {
        Reject::NotPermitted => Some(Reject::NotPermitted),
        // A held order can expire by itself, after the rest of its action has run.
        Reject::Expired => reasons.all(|it| it.is_some()).then_some(Reject::Expired),
        _ => None,
    }
}

pub fn response(batch: &Batch, answer: &Update) -> Result<Json> {
    if let Some(reason) = barred(answer) {
        return invalid(rejection(reason));
    }
    let is_bracket = matches!(batch.ops[..], [Op::Bracket(_), ..]);
    let told = batch.items.iter().zip(&*batch.ops).zip(answer.per_op()).filter(|it| it.0.0.is_told);
    let mut statuses = Vec::from_iter(told.map(|((item, op), events)| {
        status(batch, item, op, events).unwrap_or_else(|error| failure(error.to_string()))
    }));
    if let (true, [Status::Error(_), exits @ ..]) = (is_bracket, &mut statuses[..]) {
        exits.fill_with(|| failure(ENTRY_FAILED));
    }
    // A single modify has no status of its own, and `err` would say that it had no effect.
    let is_undone = matches!(
        (&statuses[..], &answer.events[..]),
        ([Status::Error(_)], [Event::Replaced { .. }, ..])
    );
    let kind = if is_undone { "order" } else { batch.kind };
    Ok(match (kind, statuses.first()) {
        ("order" | "cancel" | "kestrelQuote", _) => {
            ok(object! {"type": kind, "data": object! {"statuses": statuses}})
        }
        (_, Some(Status::Error(why))) => return invalid(&**why),
        ("kestrelCall", Some(data)) => ok(object! {"type": kind, "data": data}),
        _ => ok(object! {"type": kind}),
    })
}

fn status(batch: &Batch, item: &Item, op: &Op, events: &[Event]) -> Result<Status> {
    Ok(match (&events[0], op) {
        (Event::Placed { order, extras, .. }, _) => {
            let tag = extras.as_ref().and_then(|extras| extras.tag);
            outcome(batch, order.market, order.client_id, tag, &events[1..])?
        }
        (&Event::Replaced { client_id, market, .. }, _) => {
            match outcome(batch, market, client_id, None, &events[1..])? {
                Status::Error(why) => {
                    failure(format!("The order was modified, and then removed. {why}"))
                }
                status => status,
            }
        }
        (Event::Queued { call, ahead }, _) => {
            Status::Other(text(&object! {"call": call, "ahead": ahead}))
        }
        (Event::Quoted { kept, .. }, Op::Quote(ladder)) => Status::Other(making::quoted(
            &batch.markets.get(ladder.market)?.spec,
            *kept,
            &events[1..],
        )),
        (&Event::Rejected { reason, .. }, _) => match (reason, op) {
            (Reject::SettingOutOfRange, Op::Quote(_)) => failure(LADDER_UNFIT),
            (Reject::SettingOutOfRange, _) if op.target().is_some() => failure(MODIFY_UNFIT),
            (Reject::MarginShort, Op::Move(_)) => failure(match op.class().purpose {
                Purpose::Withdraws => "Insufficient balance for withdrawal.",
                _ => "Insufficient balance for transfer.",
            }),
            _ => failure(rejection(reason)),
        },
        (Event::Gone(_), _) => match (&item.fault, op) {
            (Some(fault), _) => failure(fault.clone()),
            (None, _) if batch.owners.is_some() => {
                failure("The action was invalid when it was first sent.")
            }
            (None, Op::Cancel(_)) => failure(CANCEL_MISSING),
            (None, Op::Place { .. } | Op::Quote(_)) => {
                failure("Order was invalid when it was first sent.")
            }
            (None, _) => failure(MODIFY_MISSING),
        },
        _ => Status::Success,
    })
}

/// What became of an accepted order: it rests, even if partly filled, or it traded, or neither.
fn outcome(
    batch: &Batch,
    market: MarketId,
    id: ClientOrderId,
    tag: Option<OrderTag>,
    consequences: &[Event],
) -> Result<Status> {
    let spec = &batch.markets.get(market)?.spec;
    let (mut lots, mut value, mut rests, mut removed) = (0, Atoms::ZERO, true, None);
    for event in consequences {
        match event {
            Event::Filled(fill) if fill.client_id == Some(id) => {
                lots += fill.lots.0;
                value += shapes::value(spec, fill.lots.0, fill.price);
                rests = fill.lots_left > Lots::ZERO;
            }
            Event::Removed { client_id, reason, .. } if *client_id == id => {
                (rests, removed) = (false, Some(*reason));
            }
            _ => {}
        }
    }
    let order = Accepted { total_sz: None, avg_px: None, oid: id, cloid: tag.map(shapes::cloid) };
    Ok(match (rests, lots, removed) {
        (true, ..) => Status::Resting(order),
        (_, 0, Some(RemoveReason::MarginShort)) => failure(rejection(Reject::MarginShort)),
        (_, 0, Some(RemoveReason::StalePrice)) => failure(rejection(Reject::StalePrice)),
        (_, 0, Some(RemoveReason::PriceBand)) => {
            failure("Order price is too far from the mark price.")
        }
        (_, 0, _) => failure("Order could not immediately match against any resting orders."),
        _ => {
            let (size, price) = (shapes::size(spec, lots), shapes::unit_price(spec, value, lots));
            Status::Filled(Accepted { total_sz: Some(size), avg_px: Some(price), ..order })
        }
    })
}

pub fn rejection(reason: Reject) -> String {
    match reason {
        Reject::MarginShort => "Insufficient margin to place order.".into(),
        Reject::WouldIncrease => "Reduce only order would increase position.".into(),
        Reject::WouldCross => {
            "Post only order would have immediately matched, bbo was crossed.".into()
        }
        Reject::PriceOutOfRange => "Order has invalid price.".into(),
        Reject::SizeOutOfRange => "Order has invalid size. Order must have minimum value of $10, by default, if it can rest.".into(),
        Reject::Expired => "Action already expired.".into(),
        other => format!("Rejected: {other}."),
    }
}
