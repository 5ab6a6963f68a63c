//! The subscriptions to an account. Each begins with the recent past, since a client that comes
//! back from another gateway has missed some of it.

use super::orders::{LiveOrders, removed_unasked, successor_to_repeat};
use super::{Outbox, follower::Seat, frames::message};
use crate::error::{ApiError, Result};
use crate::json::{Array, Json, object, text};
use crate::past::{OrderList, PAGE_ROWS, Partial, Past, page_of};
use crate::shapes::{self, Traded};
use crate::{Hex, Venue, venue::ask};
use axum::body::Bytes;
use kestrel_gateway::Share;
use kestrel_types::*;
use serde_json::{Value, json};
use std::{sync::Weak, time::Instant};

/// The most rows in one message, which is then about 1 MB. Clients drop a socket at a large one.
pub const MESSAGE_ROWS: usize = PAGE_ROWS;
/// So many rows or events are sent without a turn, and so many live orders followed without room.
pub const FEW_ROWS: usize = 64;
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

    pub fn has_fills(self) -> bool {
        matches!(self, Self::Events | Self::Fills { .. })
    }

    pub fn needs(self, event: &Event) -> bool {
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

pub struct UserFeed {
    pub kind: Kind,
    /// The last update that it has told.
    pub cursor: u64,
    /// The last block of its past.
    start: BlockId,
    user: Hex<20>,
    account: AccountId,
    /// It ends when the client unsubscribes.
    life: Weak<()>,
    /// The orders that later events may be about, if the feed needs them.
    orders: Option<LiveOrders>,
    /// For the most that those have been, since their tables do not shrink.
    room: Share,
}

/// A subscription that has read its past, and is yet to be confirmed.
pub struct Opening {
    pub feed: UserFeed,
    /// The last update that a snapshot of orders may show, if the socket has other subscriptions to the account.
    pub reaches: u64,
    past: Partial<News>,
    confirm: Confirm,
}

/// It is given the time from which the first messages are whole, unless they are.
type Confirm = Box<dyn FnOnce(Option<Millis>) + Send + Sync>;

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

impl News {
    fn rows(&self) -> usize {
        self.orders.len() + self.removed.len() + self.fills.len() + self.transfers.len()
    }
}

impl Opening {
    pub fn is_large(&self) -> bool {
        self.past.value.rows() > FEW_ROWS
    }

    pub async fn begin(self, venue: &Venue, outbox: &Outbox) -> Result<UserFeed> {
        let Self { feed, past: Partial { value: news, since }, confirm, .. } = self;
        if feed.is_wanted() {
            confirm(since);
            feed.send(venue, news, Some(Snapshot { since }), outbox).await?;
        }
        Ok(feed)
    }
}

impl UserFeed {
    pub fn new(
        kind: Kind,
        (user, account): (Hex<20>, AccountId),
        life: Weak<()>,
        room: Share,
    ) -> Self {
        let (cursor, start, orders) = Default::default();
        Self { kind, cursor, start, user, account, life, orders, room }
    }

    pub async fn open(
        mut self,
        past: Past<'_>,
        asked: Asked,
        seat: &Seat,
        confirm: Confirm,
    ) -> Result<Opening> {
        let query = Query::StreamEnd(Stream::Account(past.account));
        let stream_end = async || ask!(past.venue, query.clone(), Reply::StreamEnd(it) => it);
        let (start, end) = stream_end().await?;
        let past = self.recall(past, asked, start).await?;
        let may_pass_fills = self.kind == Kind::Orders && !seat.is_alone();
        let reaches = if may_pass_fills { stream_end().await?.1 } else { 0 };
        (self.cursor, self.start) = (past.value.first_removal.map_or(end, |it| it.0 - 1), start.id);
        Ok(Opening { feed: self, reaches, past, confirm })
    }

    pub fn is_wanted(&self) -> bool {
        self.life.strong_count() > 0
    }

    /// Takes the events of the updates up to the `last`.
    pub async fn tell(
        &mut self,
        venue: &Venue,
        (events, last): (&[Happening], u64),
        outbox: &Outbox,
    ) -> Result<()> {
        let events = &events[events.partition_point(|it| it.update.0 <= self.cursor)..];
        self.cursor = self.cursor.max(last);
        if !events.iter().any(|it| self.kind.needs(&it.event)) || !self.is_wanted() {
            return Ok(());
        }
        let news = self.follow(events)?;
        match self.kind {
            Kind::Orders => send_orders(venue, outbox, news.orders).await,
            _ => Box::pin(self.send(venue, news, None, outbox)).await,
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
    async fn recall(
        &mut self,
        past: Past<'_>,
        asked: Asked,
        start: BlockHead,
    ) -> Result<Partial<News>> {
        let (mut news, mut since) = (News::default(), None);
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
        if self.kind.has_fills() {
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

    fn follow(&mut self, events: &[Happening]) -> Result<News> {
        let removed = if self.kind == Kind::Events { removed_unasked(events) } else { Vec::new() };
        let events = &events[events.partition_point(|it| it.head.id <= self.start)..];
        let (mut orders, mut fills) = (Vec::new(), Vec::new());
        match &mut self.orders {
            None => fills = shapes::traded(events, self.combines()),
            Some(live) => {
                for story in events.iter().filter_map(|it| live.follow(it)) {
                    orders.push(story);
                    orders.extend(successor_to_repeat(&orders));
                }
            }
        }
        self.make_room(self.orders.as_ref().map_or(0, LiveOrders::count))?;
        let of_topic =
            |topic| events.iter().filter(move |it| Topic::of(&it.event).any(|own| own == topic));
        let transfers = self.kind.transfers().into_iter().flat_map(of_topic).cloned().collect();
        Ok(News { orders, removed, first_removal: None, fills, transfers })
    }

    /// A snapshot is sent even if it is empty.
    async fn send(
        &self,
        venue: &Venue,
        news: News,
        snapshot: Option<Snapshot>,
        outbox: &Outbox,
    ) -> Result<()> {
        if self.kind == Kind::Orders {
            return send_orders(venue, outbox, news.orders).await;
        }
        let liquidations = match self.kind {
            Kind::Events => shapes::liquidations(venue, self.user, &news.fills).await?,
            _ => Vec::new(),
        };
        let fills = || shapes::fills(venue, self.user, news.fills);
        let transfers =
            shapes::transfers(venue, (self.account, self.user), &news.transfers).await?.into_iter();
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

/// Every action has such a row, so they are written straight into their message.
async fn send_orders(venue: &Venue, outbox: &Outbox, mut orders: Vec<OrderStory>) -> Result<()> {
    let markets = venue.listings(orders.iter().map(|it| it.market)).await?;
    // One that was rejected for naming no market has no coin or units.
    orders.retain(|it| markets.get(it.market).is_ok());
    let spec = |it: &OrderStory| &markets.0[usize::from(it.market.0)].spec;
    for orders in orders.chunks(MESSAGE_ROWS) {
        let rows = orders.iter().map(|it| shapes::order_row(spec(it), it));
        let frames = message("orderUpdates", &Array(rows));
        outbox.send_frames(frames).await;
    }
    Ok(())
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

/// Sockets give a payment's time among its other fields.
fn flat_funding(mut transfer: Value) -> Value {
    let mut payment = transfer["delta"].take();
    payment["time"] = transfer["time"].take();
    payment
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
