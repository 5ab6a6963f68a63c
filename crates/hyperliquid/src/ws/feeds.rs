//! What each subscription sends.

use super::Outbox;
use crate::error::{ApiError, Result, invalid};
use crate::ledger::{Changes, Ledger};
use crate::venue::{Markets, Venue};
use crate::{Caller, Hex, shapes};
use kestrel_gateway::Subscription;
use kestrel_types::*;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};

/// Books and prices are sent this often even if nothing changed, because bots act on their arrival.
const REPEAT: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Feed {
    AllMids,
    ActiveAssetCtx { coin: String },
    L2Book { coin: String, n_sig_figs: Option<u8> },
    Trades { coin: String },
    UserEvents { user: Hex<20> },
    UserFills { user: Hex<20> },
    OrderUpdates { user: Hex<20> },
    KestrelStream { stream: Stream, after: Option<u64> },
}

impl Feed {
    /// Confirms the subscription once nothing later can be missed, then sends until it fails.
    pub async fn run(
        self,
        caller: &Caller,
        subscription: Value,
        outbox: &Outbox,
        confirmed: &mut bool,
    ) -> Result<Infallible> {
        let _permit = caller.api.feeds.try_acquire().map_err(|_| ApiError::Busy)?;
        let venue = &caller.api.venue;
        let echo = json!({"method": "subscribe", "subscription": subscription});
        let confirm = async {
            *confirmed = true;
            outbox.send("subscriptionResponse", echo).await;
        };
        match self {
            Self::AllMids => {
                confirm.await;
                prices(venue, "allMids", outbox, |all| json!({"mids": shapes::mids(all)})).await
            }
            Self::ActiveAssetCtx { coin } => {
                let id = venue.listing(&coin).await?.id;
                confirm.await;
                let context = |all: &Markets| json!({"coin": coin, "ctx": all.get(id).ok().map(shapes::context)});
                prices(venue, "activeAssetCtx", outbox, context).await
            }
            Self::L2Book { n_sig_figs: Some(_), .. } => invalid("nSigFigs is not supported."),
            Self::L2Book { coin, .. } => {
                let market = venue.listing(&coin).await?;
                let items = venue.handle.subscribe(Stream::Book(market.id), None).await?;
                confirm.await;
                book(venue, &market.spec, items, outbox).await
            }
            Self::Trades { coin } => {
                let market = venue.listing(&coin).await?;
                let mut items = venue.handle.subscribe(Stream::Trades(market.id), None).await?;
                confirm.await;
                loop {
                    if let (head, StreamItem::Trade(trade)) = items.next().await? {
                        outbox
                            .send("trades", json!([shapes::trade(&market.spec, head.time, &trade)]))
                            .await;
                    }
                }
            }
            Self::UserEvents { user } | Self::UserFills { user } | Self::OrderUpdates { user } => {
                let asked = venue.head().await?.id;
                let Some(account) = caller.account(user).await? else {
                    return invalid(format!("User {user} does not exist."));
                };
                let ledger = caller.api.ledgers.current(venue, account).await?.clone();
                let items = venue.handle.subscribe(Stream::Account(account), ledger.cursor).await?;
                confirm.await;
                self.user(venue, asked, ledger, items, outbox).await
            }
            Self::KestrelStream { stream, after } => {
                caller.check_may_read(stream)?;
                if let Some(after) = after {
                    // A subscription would find a bad cursor only after it was confirmed.
                    venue.history(stream, after, 1).await?;
                }
                let mut items = venue.handle.subscribe(stream, after).await?;
                confirm.await;
                loop {
                    let (head, item) = items.next().await?;
                    outbox.send("kestrelStream", shapes::stream_item(head, &item)).await;
                }
            }
        }
    }

    async fn user(
        &self,
        venue: &Venue,
        asked: BlockId,
        mut ledger: Ledger,
        mut items: Subscription,
        outbox: &Outbox,
    ) -> Result<Infallible> {
        if let Self::UserFills { user } = self {
            let fills = shapes::fills(venue, ledger.fills.make_contiguous()).await?;
            outbox
                .send("userFills", json!({"isSnapshot": true, "user": user, "fills": fills}))
                .await;
        } else {
            // Clients order straight after subscribing, while the ledger is still being read.
            self.send_changes(venue, ledger.changes_after(asked), outbox).await?;
        }
        loop {
            ledger.forget_past();
            let (head, StreamItem::Update(update)) = items.next().await? else { continue };
            self.send_changes(venue, ledger.apply(head, &update), outbox).await?;
            if matches!(self, Self::UserEvents { .. }) {
                unasked_cancels(venue, &update, outbox).await?;
            }
        }
    }

    async fn send_changes(
        &self,
        venue: &Venue,
        Changes { orders, fills }: Changes,
        outbox: &Outbox,
    ) -> Result<()> {
        let (channel, data) = match self {
            Self::OrderUpdates { .. } if !orders.is_empty() => {
                ("orderUpdates", shapes::order_states(venue, &orders).await?.into())
            }
            Self::UserFills { user } if !fills.is_empty() => {
                ("userFills", json!({"user": user, "fills": shapes::fills(venue, &fills).await?}))
            }
            Self::UserEvents { .. } if !fills.is_empty() => {
                ("user", json!({"fills": shapes::fills(venue, &fills).await?}))
            }
            _ => return Ok(()),
        };
        outbox.send(channel, data).await;
        Ok(())
    }
}

/// Each message stands alone, so an outage is no reason to close the socket.
async fn prices(
    venue: &Venue,
    channel: &str,
    outbox: &Outbox,
    shape: impl Fn(&Markets) -> Value,
) -> Result<Infallible> {
    loop {
        if let Ok(markets) = venue.markets_within(REPEAT / 5).await {
            outbox.send(channel, shape(&markets)).await;
        }
        tokio::time::sleep(REPEAT).await;
    }
}

async fn unasked_cancels(venue: &Venue, update: &Update, outbox: &Outbox) -> Result<()> {
    let mut cancels = Vec::new();
    for event in &update.events {
        if let Event::Removed { client_id, market, reason, .. } = *event
            && !matches!(reason, RemoveReason::Unfilled | RemoveReason::CancelAll)
        {
            let markets = venue.listings([market]).await?;
            cancels.push(json!({"coin": markets.get(market)?.spec.name, "oid": client_id}));
        }
    }
    if !cancels.is_empty() {
        outbox.send("user", json!({"nonUserCancel": cancels})).await;
    }
    Ok(())
}

/// Keeps a book from its snapshot and deltas, and sends its best levels.
async fn book(
    venue: &Venue,
    spec: &MarketSpec,
    mut items: Subscription,
    outbox: &Outbox,
) -> Result<Infallible> {
    let [mut bids, mut asks] = [BTreeMap::new(), BTreeMap::new()];
    let mut time = None;
    loop {
        match tokio::time::timeout(REPEAT, items.next()).await {
            Ok(item) => {
                let (head, StreamItem::Book(delta)) = item? else { continue };
                for (side, levels) in [(&mut bids, delta.bids), (&mut asks, delta.asks)] {
                    for level in levels {
                        match level.lots {
                            Lots::ZERO => side.remove(&level.price),
                            _ => side.insert(level.price, level),
                        };
                    }
                }
                time = Some(head.time);
            }
            Err(_) => time = time.and(venue.handle.head().map(|head| head.time)),
        }
        let Some(time) = time else { continue };
        let best_bids = Vec::from_iter(bids.values().rev().take(shapes::BOOK_DEPTH).copied());
        let best_asks = Vec::from_iter(asks.values().take(shapes::BOOK_DEPTH).copied());
        outbox.send("l2Book", shapes::book(spec, time, [&best_bids, &best_asks])).await;
    }
}
