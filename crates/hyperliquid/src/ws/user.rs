//! The subscriptions to an account. Each begins with the recent past, since a client that comes
//! back from another gateway has missed some of it.

use super::Outbox;
use crate::error::Result;
use crate::past::{Partial, Past, page_of};
use crate::shapes::{self, Traded};
use crate::{Hex, venue::ask};
use futures_util::FutureExt;
use kestrel_gateway::Subscription;
use kestrel_types::*;
use serde_json::{Value, json};
use std::{collections::HashMap, convert::Infallible};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Events,
    Fills { combine: bool },
    Orders,
    Funding,
    Ledger,
}

pub struct UserFeed<'a> {
    kind: Kind,
    user: Hex<20>,
    past: Past<'a>,
    outbox: &'a Outbox,
    /// The orders that later events may be about.
    orders: HashMap<ClientOrderId, OrderStory>,
    /// For fills that are yet to be sent, since their orders may have ended.
    tags: HashMap<(MarketId, TradeSeq), OrderTag>,
}

/// What one batch of updates did.
#[derive(Default)]
struct News {
    orders: Vec<OrderStory>,
    fills: Vec<Traded>,
    /// Of the feed's kind.
    transfers: Vec<Happening>,
}

impl<'a> UserFeed<'a> {
    pub fn new(kind: Kind, user: Hex<20>, past: Past<'a>, outbox: &'a Outbox) -> Self {
        Self { kind, user, past, outbox, orders: HashMap::new(), tags: HashMap::new() }
    }

    /// `asked` is the newest block when the client subscribed. Clients order straight afterwards.
    pub async fn run(
        mut self,
        asked: BlockHead,
        confirm: impl Future<Output = ()>,
    ) -> Result<Infallible> {
        let (venue, stream) = (self.past.venue, Stream::Account(self.past.account));
        let (start, cursor) = ask!(venue, Query::StreamEnd(stream), Reply::StreamEnd(it) => it)?;
        let Partial { value: news, since } = self.recall(asked, start.id).await?;
        let mut items = venue.handle.subscribe(stream, Some(cursor)).await?;
        confirm.await;
        let mut marks = json!({"isSnapshot": true});
        if since.is_some() {
            marks["kestrelSince"] = json!(since);
        }
        self.send(news, Some(marks)).await?;
        loop {
            let news = self.follow(next_batch(&mut items).await?);
            self.send(news, None).await?;
        }
    }

    /// The past up to the end of block `start`. The stream brings all that is later.
    async fn recall(&mut self, asked: BlockHead, start: BlockId) -> Result<Partial<News>> {
        let (past, mut news, mut since) = (self.past, News::default(), None);
        let orders = match self.kind {
            Kind::Orders => past.all_orders().await?.value,
            // Only for their tags, which newer fills have themselves.
            Kind::Events | Kind::Fills { .. } if past.venue.rules().await?.are_frozen() => {
                past.open_orders().await?
            }
            _ => <_>::default(),
        };
        for story in orders.stories {
            let is_later = story.changed.is_some_and(|(block, _)| block > start);
            if is_later || story.fate.is_live() {
                self.orders.insert(story.id, story);
            }
            news.orders.extend((!is_later && self.kind == Kind::Orders).then_some(story));
        }
        // Its messages cannot say that they are a snapshot, so `userEvents` repeats nothing.
        let (from, after) =
            if self.kind == Kind::Events { (asked.time, asked.id) } else { Default::default() };
        let is_due = |head: BlockHead| head.id > after && head.id <= start;
        let recent = |topic| Activity { from, ..page_of(topic, None, None) };
        if matches!(self.kind, Kind::Events | Kind::Fills { .. }) {
            Partial { value: news.fills, since } =
                past.fills(recent(Topic::Fills), self.combines()).await?;
            past.tag(&mut news.fills).await?;
            let later = news.fills.iter().filter(|it| it.head.id > start);
            self.tags.extend(later.filter_map(|it| Some((trade_of(&it.first), it.tag?))));
            news.fills.retain(|it| is_due(it.head));
        }
        if let Some(topic) = self.transfers() {
            Happenings { items: news.transfers, since } = past.events(recent(topic)).await?;
            news.transfers.retain(|it| is_due(it.head));
        }
        Ok(Partial { value: news, since })
    }

    fn combines(&self) -> bool {
        self.kind == Kind::Fills { combine: true }
    }

    fn transfers(&self) -> Option<Topic> {
        match self.kind {
            Kind::Events | Kind::Funding => Some(Topic::Funding),
            Kind::Ledger => Some(Topic::Ledger),
            Kind::Fills { .. } | Kind::Orders => None,
        }
    }

    fn follow(&mut self, mut events: Vec<Happening>) -> News {
        let mut orders = Vec::new();
        for Happening { head, event, .. } in &events {
            let before = OrderStep::of(event).and_then(|step| self.orders.remove(&step.id));
            let Some(story) = OrderStory::after(before, *head, event) else { continue };
            if story.fate.is_live() {
                self.orders.insert(story.id, story);
            }
            if let (Event::Filled(fill), Some(tag)) = (event, story.tag()) {
                self.tags.insert(trade_of(fill), tag);
            }
            orders.push(story);
        }
        let mut fills = shapes::traded(&events, self.combines());
        fills
            .iter_mut()
            .for_each(|it| it.tag = it.tag.or(self.tags.get(&trade_of(&it.first)).copied()));
        shapes::traded(&events, false)
            .iter()
            .for_each(|it| _ = self.tags.remove(&trade_of(&it.first)));
        events.retain(|it| Topic::of(&it.event).any(|topic| Some(topic) == self.transfers()));
        News { orders, fills, transfers: events }
    }

    /// A snapshot, which has `marks`, is sent even if it is empty.
    async fn send(&self, news: News, marks: Option<Value>) -> Result<()> {
        let Past { venue, account } = self.past;
        let fills = async || shapes::fills(venue, self.user, &news.fills).await;
        let transfers = shapes::transfers(venue, account, &news.transfers).await?;
        let (channel, field, rows) = match self.kind {
            Kind::Events => return self.send_events(fills().await?, transfers, &news.orders).await,
            Kind::Orders => {
                for orders in news.orders.chunks(PAGE_MAX as usize) {
                    let states = shapes::order_states(venue, orders).await?;
                    self.outbox.send("orderUpdates", states.into()).await;
                }
                return Ok(());
            }
            Kind::Fills { .. } => ("userFills", "fills", fills().await?),
            Kind::Funding => {
                ("userFundings", "fundings", transfers.into_iter().map(flat_funding).collect())
            }
            Kind::Ledger => ("userNonFundingLedgerUpdates", "nonFundingLedgerUpdates", transfers),
        };
        if marks.is_some() || !rows.is_empty() {
            let mut data = marks.unwrap_or_default();
            (data["user"], data[field]) = (json!(self.user), rows.into());
            self.outbox.send(channel, data).await;
        }
        Ok(())
    }

    async fn send_events(
        &self,
        fills: Vec<Value>,
        funding: Vec<Value>,
        orders: &[OrderStory],
    ) -> Result<()> {
        for payment in funding {
            self.outbox.send("user", json!({"funding": flat_funding(payment)})).await;
        }
        let mut cancels = Vec::new();
        for story in orders {
            if matches!(story.fate, OrderFate::Removed(why) if !matches!(why, RemoveReason::Unfilled | RemoveReason::CancelAll))
            {
                let markets = self.past.venue.listings([story.market]).await?;
                cancels
                    .push(json!({"coin": markets.get(story.market)?.spec.name, "oid": story.id}));
            }
        }
        for (field, rows) in [("fills", fills), ("nonUserCancel", cancels)] {
            if !rows.is_empty() {
                self.outbox.send("user", json!({field: rows})).await;
            }
        }
        Ok(())
    }
}

fn trade_of(fill: &Fill) -> (MarketId, TradeSeq) {
    (fill.market, fill.trade)
}

/// Sockets give a payment's time among its other fields.
fn flat_funding(mut transfer: Value) -> Value {
    let mut payment = transfer["delta"].take();
    payment["time"] = transfer["time"].take();
    payment
}

/// The events of the next update, and of those that have come with it, as all of one block do.
async fn next_batch(items: &mut Subscription) -> Result<Vec<Happening>> {
    let (mut events, mut next) = (Vec::new(), Some(items.next().await));
    while let Some(item) = next {
        if let (head, StreamItem::Update(update)) = item? {
            events.extend(Happening::all_of(head, update));
        }
        next = items.next().now_or_never();
    }
    Ok(events)
}
