//! Reads of an account's orders and past. An address without an account has none, as on Hyperliquid.

use super::Answer;
use crate::calls;
use crate::error::{ApiError, Result};
use crate::past::{OrderList, PAGE_ROWS, Partial, Past, page_of};
use crate::shapes::{self, OrderShape};
use crate::venue::{ask, holding};
use crate::{Caller, Hex, json::object};
use kestrel_types::*;
use serde::Deserialize;
use serde_json::json;

/// A user's events in a range of times.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Range {
    user: Hex<20>,
    start_time: Option<Millis>,
    end_time: Option<Millis>,
    aggregate_by_time: Option<bool>,
}

async fn past(caller: &Caller, user: Hex<20>) -> Result<Option<Past<'_>>> {
    let (venue, party) = (&caller.api.venue, caller.sender.party);
    Ok(caller.account(user).await?.map(|account| Past { venue, account, party }))
}

fn nothing() -> Partial<Answer> {
    Answer::of(json!([])).into()
}

async fn listed(past: Past<'_>, list: OrderList, shape: OrderShape) -> Result<Answer> {
    let markets = past.venue.listings(list.stories.iter().map(|it| it.market).max()).await?;
    let row = move |it| shapes::shaped(&markets, &it, shape);
    Ok(Answer::Rows(
        Box::new(list.newest_first().filter_map(row)),
        past.venue.pen(past.account),
        past.venue.long_lists.clone(),
    ))
}

/// Newest first.
pub async fn open_orders(caller: &Caller, user: Hex<20>) -> Result<Partial<Answer>> {
    let Some(past) = past(caller, user).await? else { return Ok(nothing()) };
    // A new gateway learns the markets meanwhile, and not afterwards.
    let (open, _) = tokio::try_join!(past.open_orders(), past.venue.listings([MarketId(0)]))?;
    Ok(Partial { value: listed(past, open.value, shapes::order).await?, since: open.since })
}

/// The live ones, and then those that have ended. Each newest first.
pub async fn all_orders(caller: &Caller, user: Hex<20>) -> Result<Partial<Answer>> {
    let Some(past) = past(caller, user).await? else { return Ok(nothing()) };
    let Partial { value: mut orders, since } = past.all_orders().await?;
    orders.add_forced(past.forced_orders().await?);
    Ok(Partial { value: listed(past, orders, shapes::order_state).await?, since })
}

pub async fn order_status(
    caller: &Caller,
    user: Hex<20>,
    name: OrderRef,
) -> Result<Partial<Answer>> {
    let is_id = matches!(name, OrderRef::Id(_));
    let Partial { value: story, since } = match past(caller, user).await? {
        Some(past) => past.order(name).await?,
        None => None.into(),
    };
    // A bot has an id only of an order that there was, and clients take a 206 for the whole truth.
    if let Some(since) = since.filter(|_| is_id && story.is_none()) {
        return Err(ApiError::NotKept(since));
    }
    let value = match shapes::order_states(&caller.api.venue, story.as_slice()).await?.pop() {
        Some(order) => Answer::of(object! {"status": "order", "order": order}),
        None => Answer::of(object! {"status": "unknownOid"}),
    };
    Ok(Partial { value, since })
}

/// Oldest first from a start, and otherwise newest first.
pub async fn fills(caller: &Caller, range: Range) -> Result<Partial<Answer>> {
    let Some(past) = past(caller, range.user).await? else { return Ok(nothing()) };
    let wanted = page_of(Topic::Fills, range.start_time, range.end_time);
    let combine = range.aggregate_by_time == Some(true);
    let Partial { value: mut fills, since } =
        past.rows(wanted, (PAGE_ROWS, None), |it| shapes::traded(&it, combine)).await?;
    past.tag(&mut fills).await?;
    if wanted.newest {
        fills.reverse();
    }
    let is_long = fills.len() > OPEN_PAGE_MAX as usize;
    let turn = if is_long { Some(past.venue.long_list_turn(past.party).await?) } else { None };
    let rows = shapes::fills(past.venue, range.user, fills).await?;
    Ok(Partial {
        value: Answer::Rows(
            Box::new(holding(turn, rows)),
            past.venue.pen(past.account),
            past.venue.long_lists.clone(),
        ),
        since,
    })
}

/// Oldest first.
pub async fn transfers(caller: &Caller, topic: Topic, range: Range) -> Result<Partial<Answer>> {
    let Some(past) = past(caller, range.user).await? else { return Ok(nothing()) };
    let Happenings { items, since } =
        past.events(page_of(topic, range.start_time, range.end_time)).await?;
    let rows = shapes::transfers(past.venue, (past.account, range.user), &items).await?;
    Ok(Partial { value: Answer::of(rows), since })
}

pub async fn receipt(
    caller: &Caller,
    user: Hex<20>,
    call: CallId,
    command: Option<String>,
) -> Result<Answer> {
    // The queue is asked first, so that a call that settles in between is not missed by both.
    let (_, place) = ask!(caller.api.venue, Query::QueuePlace(call), Reply::QueuePlace(it) => it)?;
    if let Some(ahead) = place {
        return Ok(Answer::of(json!({"call": call, "status": "queued", "ahead": ahead})));
    }
    let found = match past(caller, user).await? {
        Some(past) => past.receipt(call).await?,
        None => None,
    };
    let Some(receipt) = found else {
        return Ok(Answer::of(json!({"call": call, "status": "unknown"})));
    };
    Ok(Answer::Json(calls::decoded(caller, receipt, command).await?.into()))
}
