//! The subscriptions to an account. Each begins with the recent past, since a client that comes
//! back from another gateway has missed some of it.

use super::orders::{LiveOrders, removed_unasked, successor_to_repeat};
use super::{FillsFirst, Outbox, frames::message, lag::Lag};
use crate::error::{ApiError, Result};
use crate::json::{Json, object, text};
use crate::past::{OrderList, PAGE_ROWS, Partial, Past, page_of};
use crate::shapes::{self, Traded};
use crate::{Hex, Venue, shares::Share, venue::ask};
use axum::body::Bytes;
use futures_util::FutureExt;
use kestrel_gateway::Subscription;
use kestrel_types::*;
use serde_json::{Value, json};
use std::{collections::HashMap, convert::Infallible, time::Instant};

/// The most rows in one message, which is then about 1 MB. Clients drop a socket at a large one.
const MESSAGE_ROWS: usize = PAGE_ROWS;
/// So many rows or events are sent without a turn, and so many live orders followed without room.
const FEW_ROWS: usize = 64;
const FEW_ORDERS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    Events,
    Fills { combine: bool },
    Orders,
    OrderHistory,
    Funding,
    Ledger,
}

impl Kind {
    fn transfers(self) -> Option<Topic> {
        match self {
            Self::Events | Self::Funding => Some(Topic::Funding),
            Self::Ledger => Some(Topic::Ledger),
            Self::Fills { .. } | Self::Orders | Self::OrderHistory => None,
        }
    }

    fn needs(self, event: &Event) -> bool {
        match self {
            Self::Fills { .. } => matches!(event, Event::Filled(_)),
            Self::Funding | Self::Ledger => matches!(event, Event::Transfer { .. }),
            Self::Events | Self::Orders | Self::OrderHistory => true,
        }
    }
}

/// What marks a subscription's first messages.
#[derive(Clone, Copy)]
struct Snapshot {
    since: Option<Millis>,
}

pub struct UserFeed<'a> {
    kind: Kind,
    user: Hex<20>,
    past: Past<'a>,
    outbox: &'a Outbox,
    /// The orders that later events may be about, if the feed needs them.
    orders: Option<LiveOrders>,
    /// For the most that those have been, since their tables do not shrink.
    room: Share,
}

/// When a client subscribed. Clients order straight afterwards.
#[derive(Clone, Copy)]
pub struct Asked {
    /// The gateway's newest block then, which may be far behind the venue's.
    pub head: BlockHead,
    pub at: Instant,
}

impl Asked {
    pub fn now(venue: &Venue) -> Self {
        Self { at: Instant::now(), head: venue.handle.head().unwrap_or_default() }
    }

    /// A time and a block before which nothing is news, if `start` closed within `waited` ms of it.
    /// The time alone would take in all that the venue stamped ahead before a step back.
    fn news_after(self, start: BlockHead, waited: u64) -> (Millis, BlockId) {
        // Twice as many as are due, for slack.
        let number = BlockNumber(start.id.number.0.saturating_sub(2 * waited.div_ceil(BLOCK_MS)));
        let after = self.head.id.max(BlockId { number, lane: Lane::Fast });
        (Millis(start.time.0.saturating_sub(waited)), after)
    }
}

/// What one batch of updates did.
#[derive(Default)]
struct News {
    orders: Vec<OrderStory>,
    removed: Vec<(MarketId, ClientOrderId)>,
    /// Only whole updates show which removals were asked for, so the stream is to bring those of the past.
    first_removal: Option<UpdateSeq>,
    fills: Vec<Traded>,
    /// Of the feed's kind.
    transfers: Vec<Happening>,
}

impl<'a> UserFeed<'a> {
    pub fn new(kind: Kind, user: Hex<20>, past: Past<'a>, outbox: &'a Outbox, room: Share) -> Self {
        Self { kind, user, past, outbox, orders: None, room }
    }

    /// `confirm` is given the time from which its first messages are whole, unless they are.
    pub async fn run(
        mut self,
        asked: Asked,
        fills_first: &FillsFirst,
        confirm: impl FnOnce(Option<Millis>),
    ) -> Result<Infallible> {
        let (venue, stream) = (self.past.venue, Stream::Account(self.past.account));
        let has_fills = matches!(self.kind, Kind::Events | Kind::Fills { .. });
        let told = has_fills.then(|| fills_first.join(self.past.account));
        let stream_end =
            || async move { ask!(venue, Query::StreamEnd(stream), Reply::StreamEnd(it) => it) };
        let (start, end) = stream_end().await?;
        let Partial { value: news, since } = self.recall(asked, start).await?;
        if self.kind == Kind::Orders && fills_first.has_feed_of(self.past.account) {
            fills_first.told(self.past.account, stream_end().await?.1).await;
        }
        let cursor = news.first_removal.map_or(end, |update| update.0 - 1);
        let rows = news.orders.len() + news.fills.len() + news.transfers.len();
        let turn = if rows > FEW_ROWS { Some(self.outbox.turn().await) } else { None };
        let mut items = venue.handle.subscribe(stream, Some(cursor)).await?;
        confirm(since);
        self.send(news, Some(Snapshot { since }), turn).await?;
        let (mut next, mut lag) = (None::<(BlockHead, StreamItem)>, Lag::default());
        loop {
            if let Some(told) = &told {
                told.send_replace(end.max(items.cursor() - u64::from(next.is_some())));
            }
            let first = match &mut next {
                Some(first) => first,
                None => next.insert(items.next().await?),
            };
            // Before it takes a turn, which a feed of fills may need.
            let until = match self.kind {
                Kind::Orders => fills_first.told(self.past.account, first.1.place().1).await,
                _ => u64::MAX,
            };
            let needs = |event: &Event| self.orders.is_some() || self.kind.needs(event);
            let (head, events, turn) =
                next_batch(&mut items, &mut next, until, needs, self.outbox).await?;
            lag.check(head, venue, self.outbox).await;
            if events.is_empty() {
                continue;
            }
            let news = self.follow(events, start).await?;
            self.send(news, None, turn).await?;
        }
    }

    fn make_room(&mut self, orders: usize) -> Result<()> {
        self.room.grow_to(orders.saturating_sub(FEW_ORDERS)).or(Err(ApiError::TooManyFollowed))
    }

    fn follow_from(&mut self, list: &OrderList) -> Result<()> {
        self.make_room(list.live())?;
        self.orders = Some(LiveOrders::new(list));
        Ok(())
    }

    /// The past up to the end of block `start`, or of a later one for orders. The stream brings the rest.
    async fn recall(&mut self, asked: Asked, start: BlockHead) -> Result<Partial<News>> {
        let (past, mut news, mut since) = (self.past, News::default(), None);
        // Its messages cannot say that they are a snapshot, so `userEvents` repeats nothing. No block
        // that closed after the client asked is older than `start` by more than the time since.
        let waited = asked.at.elapsed().as_millis() as u64 + BLOCK_MS;
        let (from, after, count) = match self.kind {
            Kind::Events => {
                let (from, after) = asked.news_after(start, waited);
                (from, after, usize::MAX)
            }
            _ => (Millis::ZERO, BlockId::default(), PAGE_ROWS),
        };
        let (recent, extent) = (
            |topic| Activity { from, ..page_of(topic, None, None) },
            (count, Some((after, start.id))),
        );
        if matches!(self.kind, Kind::Orders | Kind::OrderHistory) {
            let list = past.all_orders().await?;
            self.follow_from(&list.value)?;
            (since, news.orders) = (list.since.max(list.value.cut), list.value.stories);
        }
        if matches!(self.kind, Kind::Events | Kind::Fills { .. }) {
            // Only for their tags, which newer fills have themselves.
            if past.venue.rules().await?.are_frozen() {
                self.follow_from(&past.open_orders().await?.value)?;
            }
            let traded = |events: Vec<_>| shapes::traded(&events, self.combines());
            Partial { value: news.fills, since } =
                past.rows(recent(Topic::Fills), extent, traded).await?;
            past.tag(&mut news.fills).await?;
        }
        if self.kind == Kind::Events {
            let removal =
                |it: Happening| matches!(it.event, Event::Removed { .. }).then_some(it.update);
            let first = |events: Vec<_>| Vec::from_iter(events.into_iter().find_map(removal));
            news.first_removal =
                past.rows(recent(Topic::Endings), extent, first).await?.value.first().copied();
        }
        if let Some(topic) = self.kind.transfers() {
            Partial { value: news.transfers, since } =
                past.rows(recent(topic), extent, |events| events).await?;
        }
        Ok(Partial { value: news, since })
    }

    fn combines(&self) -> bool {
        self.kind == Kind::Fills { combine: true }
    }

    async fn follow(&mut self, mut events: Vec<Happening>, start: BlockHead) -> Result<News> {
        let removed = removed_unasked(&events);
        events.retain(|it| it.head.id > start.id);
        let (mut orders, mut fills) = (Vec::new(), shapes::traded(&events, self.combines()));
        if let Some(live) = &mut self.orders {
            let mut tags = HashMap::new();
            for it in &events {
                let Some(story) = live.follow(it) else { continue };
                if let (Event::Filled(fill), Some(tag)) = (&it.event, story.tag()) {
                    tags.insert(trade_of(fill), tag);
                }
                orders.push(story);
                orders.extend(successor_to_repeat(&orders));
            }
            for it in &mut fills {
                it.tag = it.tag.or(tags.get(&trade_of(&it.first)).copied());
            }
            let early = fills.partition_point(|it| live.were_listed_after(it.head.id));
            self.past.tag(&mut fills[..early]).await?;
        }
        self.make_room(self.orders.as_ref().map_or(0, LiveOrders::count))?;
        events.retain(|it| Topic::of(&it.event).any(|topic| Some(topic) == self.kind.transfers()));
        Ok(News { orders, removed, first_removal: None, fills, transfers: events })
    }

    /// A snapshot is sent even if it is empty.
    async fn send(
        &self,
        news: News,
        snapshot: Option<Snapshot>,
        turn: Option<Outbox>,
    ) -> Result<()> {
        let Past { venue, account, .. } = self.past;
        let outbox = turn.as_ref().unwrap_or(self.outbox);
        let liquidations = match self.kind {
            Kind::Events => shapes::liquidations(venue, self.user, &news.fills).await?,
            _ => Vec::new(),
        };
        let fills = || shapes::fills(venue, self.user, news.fills);
        let transfers =
            shapes::transfers(venue, (account, self.user), &news.transfers).await?.into_iter();
        let (channel, field, rows): (_, _, Box<dyn Iterator<Item = Json> + Send>) = match self.kind
        {
            Kind::Events => {
                for payment in transfers {
                    outbox.send("user", &json!({"funding": flat_funding(payment)})).await;
                }
                send_rows(outbox, fills().await?, false, |it| {
                    message("user", &object! {"fills": it})
                })
                .await;
                for liquidation in liquidations {
                    outbox.send("user", &json!({"liquidation": liquidation})).await;
                }
                let markets = venue.listings(news.removed.iter().map(|it| it.0)).await?;
                let cancel = |(market, oid)| {
                    Ok(text(&object! {"coin": &markets.get(market)?.spec.name, "oid": oid}))
                };
                let rows = news.removed.into_iter().map(cancel).collect::<Result<Vec<_>>>()?;
                send_rows(outbox, rows, false, |it| {
                    message("user", &object! {"nonUserCancel": it})
                })
                .await;
                return Ok(());
            }
            Kind::Orders | Kind::OrderHistory => {
                let markets = venue.listings(news.orders.iter().map(|it| it.market)).await?;
                let row = move |it| shapes::shaped(&markets, &it, shapes::order_state);
                let rows = Box::new(news.orders.into_iter().filter_map(row));
                if self.kind == Kind::Orders {
                    send_rows(outbox, rows, false, |it| message("orderUpdates", &it)).await;
                    return Ok(());
                }
                ("userHistoricalOrders", "orderHistory", rows)
            }
            Kind::Fills { .. } => ("userFills", "fills", Box::new(fills().await?)),
            Kind::Funding => {
                ("userFundings", "fundings", Box::new(transfers.map(|it| text(&flat_funding(it)))))
            }
            Kind::Ledger => {
                let rows = Box::new(transfers.map(|it| text(&it)));
                ("userNonFundingLedgerUpdates", "nonFundingLedgerUpdates", rows)
            }
        };
        let frames = |rows: &[Json]| {
            let marks = object! {}.and("isSnapshot", snapshot.map(|_| true));
            let marks = marks.and("kestrelSince", snapshot.and_then(|it| it.since));
            message(channel, &marks.and("user", Some(self.user)).and(field, Some(rows)))
        };
        send_rows(outbox, rows, snapshot.is_some(), frames).await;
        Ok(())
    }
}

async fn send_rows(
    outbox: &Outbox,
    rows: impl IntoIterator<Item = Json>,
    mut even_if_none: bool,
    frames: impl Fn(&[Json]) -> Bytes,
) {
    let mut rows = rows.into_iter().peekable();
    while std::mem::take(&mut even_if_none) || rows.peek().is_some() {
        let frames = frames(&Vec::from_iter(rows.by_ref().take(MESSAGE_ROWS)));
        outbox.send_frames(frames).await;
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

/// The last block and the events of the next update, and of those that have come with it, as all of
/// one block do. It leaves out the updates of which the feed `needs` nothing.
/// If they are many, the rest stay undecoded until it has a turn, which it gives too. After a page
/// of them it ends with their block, and leaves the following item in `next`. It takes no update
/// after the one numbered `until`.
async fn next_batch(
    items: &mut Subscription,
    next: &mut Option<(BlockHead, StreamItem)>,
    until: u64,
    needs: impl Fn(&Event) -> bool,
    outbox: &Outbox,
) -> Result<(BlockHead, Vec<Happening>, Option<Outbox>)> {
    let (mut last, mut events, mut turn) = (BlockHead::default(), Vec::<Happening>::new(), None);
    while let Some(item) = next.take_if(|(head, item)| {
        let is_same_block = events.last().is_some_and(|it| it.head.id == head.id);
        item.place().1 <= until && (events.len() < MESSAGE_ROWS || is_same_block)
    }) {
        last = item.0;
        if let (head, StreamItem::Update(update)) = item
            && update.events.iter().any(&needs)
        {
            if turn.is_none() && events.len() + update.events.len() > FEW_ROWS {
                turn = Some(outbox.turn().await);
            }
            events.extend(Happening::all_of(head, update));
        }
        *next = items.next().now_or_never().transpose()?;
    }
    Ok((last, events, turn))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_without_a_recent_block_takes_no_old_one_for_news() {
        let head = |number, time| BlockHead {
            id: BlockId { number: BlockNumber(number), lane: Lane::Fast },
            time: Millis(time),
            count: 0,
        };
        let news = |head, start| Asked { head, at: Instant::now() }.news_after(start, 300);
        let start = head(1_000, 50_000);
        for known in [BlockHead::default(), head(900, 3_600_000)] {
            assert_eq!(news(known, start), (Millis(49_700), head(994, 0).id));
        }
        assert_eq!(news(head(999, 49_900), start).1, head(999, 0).id);
    }
}
