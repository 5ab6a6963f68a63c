//! The wording of execution reports.

use crate::outgoing::{Outgoing, timestamp};
use crate::{known::Known, markets::Market, tags::*};
use kestrel_types::{
    AccountId, Event, Fill, FillKind, Lots, OrderFate, OrderTerms, Reject, RemoveReason, Side,
    TimeInForce, Trigger, decimal::Scale,
};

/// The `OrderID` of what is no order.
pub const NO_ORDER: &str = "NONE";
/// The `Side` of an order that the archive no longer tells.
pub const UNDISCLOSED: &str = "7";
pub const STATUS: &str = "I";
pub const REJECTED: &str = "8";
/// The decimal places of an `AvgPx`, and those of a tick in which it is reckoned.
const MEAN_PLACES: u32 = 8;
const MEAN_TICK_PLACES: u32 = 6;

pub fn side(side: Side) -> &'static str {
    if side == Side::Buy { "1" } else { "2" }
}

pub fn status(order: &Known) -> &'static str {
    match order.story.fate {
        OrderFate::Open | OrderFate::Triggered if order.filled() == Lots::ZERO => "0",
        OrderFate::Open | OrderFate::Triggered => "1",
        OrderFate::Filled => "2",
        OrderFate::Cancelled | OrderFate::Removed(_) => "4",
        OrderFate::Rejected(_) => REJECTED,
    }
}

/// An `OrdRejReason`.
pub fn rejection_code(reason: Reject) -> &'static str {
    match reason {
        Reject::UnknownMarket => "1",
        Reject::MarketNotOpen => "2",
        Reject::MarginShort | Reject::PositionLimit | Reject::OpenOrderLimit => "3",
        Reject::OrderTooLarge => "3",
        Reject::DuplicateClientId => "6",
        Reject::SizeOutOfRange => "13",
        _ => "99",
    }
}

/// The `ExecType` of an event's report, if it has one.
pub fn exec_type(event: &Event) -> Option<&'static str> {
    Some(match event {
        Event::Placed { .. } => "0",
        Event::Declined { .. } | Event::Removed { reason: RemoveReason::Rejected(_), .. } => {
            REJECTED
        }
        Event::Cancelled { .. } | Event::Removed { .. } => "4",
        Event::Replaced { .. } => "5",
        Event::Triggered { .. } => "D",
        Event::Filled(_) => "F",
        _ => return None,
    })
}

/// A report that has yet to name its order's market and side.
pub fn of_no_order(account: AccountId, exec_type: &str, status: &str) -> Outgoing {
    (Outgoing::new("8").with(ORDER_ID, NO_ORDER))
        .with(EXEC_TYPE, exec_type)
        .with(ORD_STATUS, status)
        .with(ACCOUNT, u64::from(account.0))
        .with(LEAVES_QTY, 0)
        .with(CUM_QTY, 0)
        .with(AVG_PX, 0)
}

/// How an order stands. It lacks only an `ExecID`.
pub fn of_order(account: AccountId, exec_type: &str, order: &Known, market: &Market) -> Outgoing {
    let story = &order.story;
    let open = if story.fate.is_live() { story.lots } else { Lots::ZERO };
    // An order for the whole position has no size until it fires.
    let size =
        |lots: Lots| market.sizes.text(if lots == Lots::WHOLE_POSITION { 0 } else { lots.0 }, 0);
    let mut report = (Outgoing::new("8").with(ORDER_ID, story.id.0))
        .with(CL_ORD_ID, order.name())
        .with(EXEC_TYPE, exec_type)
        .with(ORD_STATUS, status(order))
        .with(ACCOUNT, u64::from(account.0))
        .with(SYMBOL, &*market.name)
        .with(SIDE, story.terms.map_or(UNDISCLOSED, |it| side(it.side)))
        .with(ORDER_QTY, size(order.size()))
        .with(LEAVES_QTY, size(open))
        .with(CUM_QTY, market.sizes.text(order.filled().0, 0))
        .with(AVG_PX, Scale::places(MEAN_PLACES).text(mean_price(order, market).unwrap_or(0), 0))
        .with_any(TRANSACT_TIME, story.changed.map(|it| timestamp(it.1)));
    story.terms.inspect(|terms| add_terms(&mut report, terms, market));
    match story.fate {
        OrderFate::Rejected(reason) => {
            report.with(ORD_REJ_REASON, rejection_code(reason)).with_text(reason)
        }
        OrderFate::Removed(reason) => report.with_text(format_args!("{reason:?}")),
        _ => report,
    }
}

fn mean_price(order: &Known, market: &Market) -> Option<i128> {
    let fine =
        (order.traded? * 10_u128.pow(MEAN_TICK_PLACES)).checked_div(order.filled().0.into())?;
    let tick = market.prices.step_in(Scale::places(MEAN_PLACES))?;
    Some(i128::try_from(fine).ok()?.checked_mul(tick)? / 10_i128.pow(MEAN_TICK_PLACES))
}

fn add_terms(report: &mut Outgoing, terms: &OrderTerms, market: &Market) {
    let has_limit = market.is_limit(terms.side, terms.tif, terms.price);
    let (kind, level) = match (terms.extras.trigger, has_limit) {
        (None, false) => ("1", None),
        (None, true) => ("2", None),
        (Some(Trigger::Stop(level)), false) => ("3", Some(level)),
        (Some(Trigger::Stop(level)), true) => ("4", Some(level)),
        (Some(Trigger::TakeProfit(level)), _) => ("J", Some(level)),
    };
    report.set(ORD_TYPE, kind);
    if has_limit {
        report.set(PRICE, market.prices.text(terms.price.0, 0));
    }
    if let Some(level) = level.filter(|it| *it != OrderTerms::FIRED) {
        report.set(STOP_PX, market.prices.text(level.0, 0));
    }
    let life = match terms.tif {
        TimeInForce::GoodTillCancel | TimeInForce::PostOnly => "1",
        TimeInForce::ImmediateOrCancel => "3",
        TimeInForce::FillOrKill => "4",
    };
    report.set(TIME_IN_FORCE, life);
    match (terms.tif == TimeInForce::PostOnly, terms.reduce_only) {
        (true, true) => report.set(EXEC_INST, "6 E"),
        (true, false) => report.set(EXEC_INST, "6"),
        (false, true) => report.set(EXEC_INST, "E"),
        (false, false) => {}
    }
}

/// A trade that the venue made for the account, as in a liquidation.
pub fn of_forced_trade(account: AccountId, fill: &Fill, market: &Market) -> Outgoing {
    (of_no_order(account, "F", "2").with(SYMBOL, &*market.name))
        .with(ORDER_QTY, market.sizes.text(fill.lots.0, 0))
        .with(CUM_QTY, market.sizes.text(fill.lots.0, 0))
        .with(AVG_PX, market.prices.text(fill.price.0, 0))
}

pub fn with_fill(report: Outgoing, fill: &Fill, market: &Market) -> Outgoing {
    let report = (report.with(SIDE, side(fill.side)))
        .with(LAST_QTY, market.sizes.text(fill.lots.0, 0))
        .with(LAST_PX, market.prices.text(fill.price.0, 0))
        .with(TRD_MATCH_ID, fill.trade.0)
        .with(COMMISSION, Scale::MONEY.text(fill.fee.0, 0))
        .with(COMM_TYPE, "3");
    match fill.kind {
        FillKind::Maker => report.with(LAST_LIQUIDITY_IND, "1"),
        FillKind::Taker => report.with(LAST_LIQUIDITY_IND, "2"),
        forced => report.with_text(format_args!("{forced:?}")),
    }
}
