//! `/info`: reads, each as of a closed block.

mod account;
mod market;

use crate::error::{ApiError, Result, invalid};
use crate::exchange::action::{CallWire, OrderName};
use crate::ledger::Ledger;
use crate::venue::ask;
use crate::{Caller, Hex, shapes};
use kestrel_types::*;
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Info {
    Meta,
    MetaAndAssetCtxs,
    AllMids,
    ExchangeStatus,
    L2Book {
        coin: String,
        n_sig_figs: Option<u8>,
    },
    SpotMeta,
    SpotMetaAndAssetCtxs,
    SpotClearinghouseState,
    PerpDexs,
    UserAbstraction,
    ClearinghouseState {
        user: Hex<20>,
    },
    #[serde(alias = "frontendOpenOrders")]
    OpenOrders {
        user: Hex<20>,
    },
    HistoricalOrders {
        user: Hex<20>,
    },
    OrderStatus {
        user: Hex<20>,
        oid: OrderName,
    },
    #[serde(alias = "userFillsByTime")]
    UserFills {
        user: Hex<20>,
        start_time: Option<Millis>,
        end_time: Option<Millis>,
    },
    KestrelAccount {
        user: Hex<20>,
    },
    KestrelBoundaries,
    KestrelMarks,
    KestrelDryRun {
        user: Hex<20>,
        call: CallWire,
    },
    KestrelReceipt {
        user: Hex<20>,
        call: CallId,
    },
    KestrelHistory {
        stream: Stream,
        after: u64,
        limit: Option<u32>,
    },
    #[serde(other)]
    Unsupported,
}

pub async fn answer(caller: &Caller, request: Value) -> Result<Value> {
    let _permit = caller.api.reads.try_acquire().map_err(|_| ApiError::Busy)?;
    let venue = &caller.api.venue;
    let (info, kind) = (Info::deserialize(&request)?, request["type"].to_string());
    // Parsed JSON can be many times its text, so it does not wait with the read.
    drop(request);
    Ok(match info {
        Info::Meta => market::meta(&venue.markets().await?),
        Info::MetaAndAssetCtxs => market::meta_and_contexts(&venue.markets().await?),
        Info::AllMids => shapes::mids(&venue.markets().await?),
        Info::L2Book { n_sig_figs: Some(_), .. } => return invalid("nSigFigs is not supported."),
        Info::L2Book { coin, .. } => market::book(venue, &coin).await?,
        Info::ExchangeStatus => market::exchange_status(venue),
        Info::SpotMeta => market::spot_meta(),
        Info::SpotMetaAndAssetCtxs => json!([market::spot_meta(), []]),
        Info::SpotClearinghouseState => json!({"balances": []}),
        Info::PerpDexs => json!([null]),
        Info::UserAbstraction => json!("disabled"),
        Info::ClearinghouseState { user } => {
            account::state(venue, caller.account(user).await?).await?
        }
        Info::OpenOrders { user } => {
            let mut open =
                read(caller, user, |it| Vec::from_iter(it.open.values().copied())).await?;
            open.sort_by_key(|it| std::cmp::Reverse(it.placed));
            let states = shapes::order_states(venue, &open).await?;
            states.into_iter().map(|mut state| state["order"].take()).collect()
        }
        Info::HistoricalOrders { user } => {
            let all = |it: &Ledger| {
                Vec::from_iter(it.open.values().chain(it.closed.iter().rev()).copied())
            };
            shapes::order_states(venue, &read(caller, user, all).await?).await?.into()
        }
        Info::OrderStatus { user, oid } => {
            let order = read(caller, user, |it| it.find(&oid.into()).copied()).await?;
            match shapes::order_states(venue, order.as_slice()).await?.pop() {
                Some(order) => json!({"status": "order", "order": order}),
                None => json!({"status": "unknownOid"}),
            }
        }
        Info::UserFills { user, start_time, end_time } => {
            let mut fills = read(caller, user, |it| Vec::from(it.fills.clone())).await?;
            let times = start_time.unwrap_or_default()..=end_time.unwrap_or(Millis(u64::MAX));
            fills.retain(|it| times.contains(&it.head.time));
            if start_time.is_none() {
                fills.reverse();
            }
            shapes::fills(venue, &fills).await?.into()
        }
        Info::KestrelAccount { user } => json!({"account": caller.account(user).await?}),
        Info::KestrelBoundaries => market::boundaries(venue),
        Info::KestrelMarks => market::marks(venue).await?,
        Info::KestrelDryRun { user, call } => {
            let Some(sender) = caller.account(user).await? else { return invalid("Unknown user.") };
            let query = Query::DryRun { sender, call: call.try_into()? };
            shapes::receipt(&ask!(venue, query, Reply::DryRun(it) => it)?.1)
        }
        Info::KestrelReceipt { user, call } => receipt(caller, user, call).await?,
        Info::KestrelHistory { stream, after, limit } => {
            caller.check_may_read(stream)?;
            let items = venue.history(stream, after, limit.unwrap_or(PAGE_MAX)).await?;
            items.iter().map(|(head, item)| shapes::stream_item(*head, item)).collect()
        }
        Info::Unsupported => {
            return invalid(format!("Unsupported info request {kind}."));
        }
    })
}

/// Reads from a user's ledger. An address without an account has an empty one, as on Hyperliquid.
async fn read<T>(caller: &Caller, user: Hex<20>, take: impl FnOnce(&Ledger) -> T) -> Result<T> {
    Ok(match caller.account(user).await? {
        Some(account) => take(&*caller.api.ledgers.current(&caller.api.venue, account).await?),
        None => take(&Ledger::default()),
    })
}

async fn receipt(caller: &Caller, user: Hex<20>, call: CallId) -> Result<Value> {
    // The queue is asked first, so that a call that settles in between is not missed by both.
    let (_, place) = ask!(caller.api.venue, Query::QueuePlace(call), Reply::QueuePlace(it) => it)?;
    if let Some(ahead) = place {
        return Ok(json!({"call": call, "status": "queued", "ahead": ahead}));
    }
    let find = |ledger: &Ledger| ledger.receipts.iter().find(|it| it.0 == call).map(|it| it.1);
    let mut found = None;
    if let Some(UpdateHead { account, seq, .. }) = read(caller, user, find).await? {
        let items = caller.api.venue.history(Stream::Account(account), seq.0 - 1, 1).await?;
        if let Some((_, StreamItem::Update(update))) = items.first() {
            found = update.events.iter().find_map(|event| match event {
                Event::Receipt(receipt) if receipt.call == call => Some(shapes::receipt(receipt)),
                _ => None,
            });
        }
    }
    Ok(found.unwrap_or_else(|| json!({"call": call, "status": "unknown"})))
}
