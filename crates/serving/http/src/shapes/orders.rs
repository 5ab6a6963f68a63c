//! Orders and their statuses.

use super::{cloid, price, side, size};
use crate::error::Result;
use crate::json::{Json, object, text};
use crate::past::UNKNOWN_SIZE;
use crate::venue::{Markets, Venue};
use kestrel_types::*;
use serde::Serialize;
use std::borrow::Cow;

/// [`order`] or [`order_state`].
pub type OrderShape = fn(&MarketSpec, &OrderStory) -> Json;

/// None for an order that was rejected for naming no market, since it has no coin or units.
pub fn shaped(markets: &Markets, it: &OrderStory, shape: OrderShape) -> Option<Json> {
    Some(shape(&markets.get(it.market).ok()?.spec, it))
}

pub async fn order_states(venue: &Venue, stories: &[OrderStory]) -> Result<Vec<Json>> {
    let markets = venue.listings(stories.iter().map(|it| it.market)).await?;
    Ok(stories.iter().filter_map(|it| shaped(&markets, it, order_state)).collect())
}

/// An order with its status.
pub fn order_state(spec: &MarketSpec, it: &OrderStory) -> Json {
    text(&order_row(spec, it))
}

/// The same, to be written as a part of other text.
pub fn order_row(spec: &MarketSpec, it: &OrderStory) -> impl Serialize {
    let time = it.changed.map(|it| it.1).or(it.stated.map(|it| it.0));
    object! {"status": status(it), "statusTimestamp": time, "order": terms(spec, it)}
}

pub fn order(spec: &MarketSpec, it: &OrderStory) -> Json {
    text(&terms(spec, it))
}

/// What only dropped events could tell is null.
fn terms(spec: &MarketSpec, it: &OrderStory) -> impl Serialize {
    let trigger = it.terms.map(|terms| {
        let way = |rises_for: Side| if terms.side == rises_for { "above" } else { "below" };
        terms.extras.trigger.map(|trigger| match trigger {
            Trigger::Stop(level) => ("Stop", way(Side::Buy), price(spec, level)),
            Trigger::TakeProfit(level) => ("Take Profit", way(Side::Sell), price(spec, level)),
        })
    });
    let waiting = it.terms.map(|terms| terms.without_fired_trigger().extras.trigger);
    let tif = it.terms.map(|terms| match terms.tif {
        TimeInForce::GoodTillCancel => "Gtc",
        TimeInForce::PostOnly => "Alo",
        // Clients know no other word, and refuse a whole list for one.
        TimeInForce::ImmediateOrCancel | TimeInForce::FillOrKill => "Ioc",
    });
    let words = trigger.as_ref().map(|trigger| match trigger {
        None => ["Limit", "0.0", "N/A"].map(Cow::from),
        Some((kind, way, level)) => {
            let style = if matches!(tif, Some("Gtc" | "Alo")) { "Limit" } else { "Market" };
            let level = level.as_str();
            let condition =
                waiting.flatten().map_or("Triggered".into(), |_| format!("Price {way} {level}"));
            [format!("{kind} {style}"), level.into(), condition].map(Cow::from)
        }
    });
    let size = |lots: Lots| size(spec, if lots == Lots::WHOLE_POSITION { 0 } else { lots.0 });
    let tpsl = waiting.flatten().map(|it| if let Trigger::Stop(_) = it { "sl" } else { "tp" });
    let [kind, level, condition] = words.map(|it| it.map(Some)).unwrap_or_default();
    let fields = object! {
        "coin": &spec.name,
        "side": it.terms.map(|terms| side(terms.side)),
        "limitPx": it.terms.map(|terms| price(spec, terms.price)),
        "sz": (it.lots != UNKNOWN_SIZE || it.terms.is_some()).then(|| size(it.lots)),
        "oid": it.id,
        "timestamp": it.stated.map(|(time, _)| time),
        "origSz": it.stated.map(|(_, lots)| size(lots)),
        "cloid": it.tag().map(cloid),
        "reduceOnly": it.terms.map(|terms| terms.reduce_only),
        "orderType": kind,
        "tif": tif,
        "isTrigger": waiting.map(|it| it.is_some()),
        "triggerPx": level,
        "triggerCondition": condition,
        "isPositionTpsl": it.lots == Lots::WHOLE_POSITION,
        "children": [(); 0],
    };
    fields.and("tpsl", tpsl).and("isMarket", tpsl.map(|_| tif == Some("Ioc")))
}

/// In Hyperliquid's words.
fn status(it: &OrderStory) -> &'static str {
    let is_untouched = it.stated.is_some_and(|(_, lots)| lots == it.lots);
    let may_be_immediate = it.terms.is_none_or(|terms| terms.tif.is_immediate());
    match it.fate {
        OrderFate::Open => "open",
        OrderFate::Triggered => "triggered",
        OrderFate::Filled => "filled",
        OrderFate::Removed(RemoveReason::Unfilled) if is_untouched && may_be_immediate => {
            "iocCancelRejected"
        }
        OrderFate::Removed(RemoveReason::SelfTrade) => "selfTradeCanceled",
        OrderFate::Removed(RemoveReason::MarginShort) => "marginCanceled",
        OrderFate::Removed(RemoveReason::ReduceOnly) => "reduceOnlyCanceled",
        OrderFate::Removed(RemoveReason::DeadMan) => "scheduledCancel",
        OrderFate::Removed(RemoveReason::Liquidation) => "liquidatedCanceled",
        OrderFate::Removed(RemoveReason::MarketSettled) => "delistedCanceled",
        OrderFate::Cancelled | OrderFate::Removed(_) => "canceled",
        OrderFate::Rejected(Reject::MarginShort) => "perpMarginRejected",
        OrderFate::Rejected(Reject::WouldIncrease) => "reduceOnlyRejected",
        OrderFate::Rejected(Reject::WouldCross) => "badAloPxRejected",
        OrderFate::Rejected(Reject::CannotFill | Reject::TooManyMatches) => "iocCancelRejected",
        OrderFate::Rejected(Reject::PositionLimit) => "perpMaxPositionRejected",
        OrderFate::Rejected(_) => "rejected",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_ends_untouched_is_named_by_its_kind_and_its_reason() {
        let ended = |tif, reason| {
            let (client_id, market, lots) = (ClientOrderId(1), MarketId(0), Lots(1));
            let (side, price, reduce_only) = (Side::Buy, Ticks(9), false);
            let order = Order { client_id, market, side, price, lots, tif, reduce_only };
            let placed = Event::Placed { order, order_id: OrderId(1), extras: None };
            let removed = Event::Removed { client_id, market, lots, reason };
            let after = |story, event| OrderStory::after(story, BlockHead::default(), event);
            status(&[placed, removed].iter().fold(None, after).unwrap())
        };
        let rejected = RemoveReason::Rejected(Reject::WouldIncrease);
        assert_eq!(
            ended(TimeInForce::ImmediateOrCancel, RemoveReason::Unfilled),
            "iocCancelRejected"
        );
        assert_eq!(ended(TimeInForce::GoodTillCancel, RemoveReason::Unfilled), "canceled");
        assert_eq!(ended(TimeInForce::GoodTillCancel, rejected), "reduceOnlyRejected");
    }
}
