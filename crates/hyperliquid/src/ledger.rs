//! An account's recent orders, fills and receipts, rebuilt from its stream of updates.
//!
//! The engine forgets an order once it is closed, but this API reports on closed orders too.

use crate::{error::Result, venue::Venue};
use kestrel_types::*;
use lru::LruCache;
use std::collections::{BTreeMap, VecDeque};
use std::{num::NonZero, sync::Arc};
use tokio::sync::{Mutex, OwnedMutexGuard};

/// How far back a new ledger reads.
const UPDATES_READ_MAX: u64 = 20_000;
/// Fills, closed orders and receipts that a ledger keeps, of each.
const KEPT_MAX: usize = 2_000;
const LEDGERS_MAX: NonZero<usize> = NonZero::new(1_024).unwrap();

/// An order, and what last happened to it.
#[derive(Clone, Copy, Debug)]
pub struct Tracked {
    /// With its open size.
    pub order: Order,
    pub extras: OrderExtras,
    pub first_lots: Lots,
    pub placed: Millis,
    pub changed: BlockHead,
    /// In Hyperliquid's words.
    pub status: &'static str,
}

#[derive(Clone, Copy, Debug)]
pub struct Filled {
    pub head: BlockHead,
    pub fill: Fill,
    pub tag: Option<OrderTag>,
}

/// What one update did.
#[derive(Default)]
pub struct Changes {
    pub orders: Vec<Tracked>,
    pub fills: Vec<Filled>,
}

#[derive(Clone, Default)]
pub struct Ledger {
    /// The last update applied; none before the first read.
    pub cursor: Option<u64>,
    pub open: BTreeMap<ClientOrderId, Tracked>,
    /// These three are oldest first.
    pub closed: VecDeque<Tracked>,
    pub fills: VecDeque<Filled>,
    /// A receipt can hold thousands of fills, so this says only which update has it.
    pub receipts: VecDeque<(CallId, UpdateHead)>,
}

fn keep<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == KEPT_MAX {
        recent.pop_front();
    }
    recent.push_back(item);
}

impl Ledger {
    /// The live order of that name, or else the last closed one.
    pub fn find(&self, name: &OrderRef) -> Option<&Tracked> {
        self.open.values().chain(self.closed.iter().rev()).find(|it| match name {
            OrderRef::Id(id) => it.order.client_id == *id,
            OrderRef::Tag(tag) => it.extras.tag == Some(**tag),
        })
    }

    /// The fills after a block, and the present state of the orders that changed since. Times
    /// would not do, as they can step back.
    pub fn changes_after(&self, block: BlockId) -> Changes {
        let orders =
            self.closed.iter().chain(self.open.values()).filter(|it| it.changed.id > block);
        let fills = self.fills.iter().filter(|it| it.head.id > block);
        Changes { orders: orders.copied().collect(), fills: fills.copied().collect() }
    }

    /// Keeps only the live orders, which is all that following the stream needs.
    pub fn forget_past(&mut self) {
        (self.closed, self.fills, self.receipts) = Default::default();
    }

    pub fn apply(&mut self, head: BlockHead, update: &Update) -> Changes {
        let mut changes = Changes::default();
        for event in &update.events {
            match event {
                Event::Placed { order, extras, .. } => {
                    self.admit(*order, extras.as_deref().copied().unwrap_or_default(), head);
                }
                Event::Filled(fill) => {
                    let order = fill.client_id.and_then(|id| self.open.get(&id));
                    let filled =
                        Filled { head, fill: **fill, tag: order.and_then(|it| it.extras.tag) };
                    keep(&mut self.fills, filled);
                    changes.fills.push(filled);
                }
                Event::Receipt(receipt) => keep(&mut self.receipts, (receipt.call, update.head)),
                _ => {}
            }
            changes.orders.extend(self.follow(event, head));
        }
        self.cursor = Some(update.head.seq.0);
        changes
    }

    fn admit(&mut self, order: Order, extras: OrderExtras, head: BlockHead) {
        let (first_lots, status) = (order.lots, "open");
        let tracked =
            Tracked { order, extras, first_lots, placed: head.time, changed: head, status };
        self.open.insert(order.client_id, tracked);
    }

    /// Applies an event to the order that it is about, if any, and returns that order.
    fn follow(&mut self, event: &Event, head: BlockHead) -> Option<Tracked> {
        let (id, status, lots) = match *event {
            Event::Placed { order, .. } => (order.client_id, "open", Some(order.lots)),
            Event::Replaced { client_id, lots, .. } => (client_id, "open", Some(lots)),
            Event::Triggered { client_id, .. } => (client_id, "triggered", None),
            Event::Cancelled { client_id, lots, .. } => (client_id, "canceled", Some(lots)),
            Event::Removed { client_id, lots, reason, .. } => {
                (client_id, removal(reason), Some(lots))
            }
            Event::Filled(ref fill) => {
                let status = if fill.lots_left == Lots::ZERO { "filled" } else { "open" };
                (fill.client_id?, status, Some(fill.lots_left))
            }
            _ => return None,
        };
        let it = self.open.get_mut(&id)?;
        match *event {
            Event::Replaced { price, lots, .. } => (it.order.price, it.first_lots) = (price, lots),
            Event::Triggered { .. } => it.extras.trigger = None,
            _ => {}
        }
        (it.status, it.changed, it.order.lots) = (status, head, lots.unwrap_or(it.order.lots));
        it.first_lots = it.first_lots.max(it.order.lots);
        let tracked = *it;
        if !matches!(status, "open" | "triggered") {
            self.open.remove(&id);
            keep(&mut self.closed, tracked);
        }
        Some(tracked)
    }

    /// Brings it up to the venue's newest block.
    async fn catch_up(&mut self, venue: &Venue, account: AccountId) -> Result<()> {
        let stream = Stream::Account(account);
        let end = venue.stream_end(stream).await?;
        if self.cursor.is_some_and(|cursor| end <= cursor + UPDATES_READ_MAX) {
            match self.read_to(venue, stream, end).await {
                Err(error) if error.is_too_old() => {}
                done => return done,
            }
        }
        // The live orders are of a later block than the replay's start. Events carry absolute
        // sizes and prices, so replaying over them still ends at the truth.
        let mut fresh = Self::default();
        for it in venue.orders(account).await? {
            fresh.admit(it.order, it.extras, BlockHead::default());
        }
        let (mut depth, later_end) = (UPDATES_READ_MAX.min(end), venue.stream_end(stream).await?);
        loop {
            let start = Some(venue.cursor_before(stream, depth).await?.min(end));
            fresh.cursor = start;
            match fresh.read_to(venue, stream, later_end).await {
                Err(error) if error.is_too_old() && depth > 0 && fresh.cursor == start => {
                    depth /= 2
                }
                done => return done.map(|()| *self = fresh),
            }
        }
    }

    async fn read_to(&mut self, venue: &Venue, stream: Stream, end: u64) -> Result<()> {
        while let Some(after) = self.cursor.filter(|cursor| *cursor < end) {
            for (head, item) in venue.history(stream, after, PAGE_MAX).await? {
                if let StreamItem::Update(update) = item {
                    self.apply(head, &update);
                }
            }
        }
        Ok(())
    }
}

fn removal(reason: RemoveReason) -> &'static str {
    match reason {
        RemoveReason::Unfilled
        | RemoveReason::CancelAll
        | RemoveReason::WorkLimit
        | RemoveReason::PriceBand
        | RemoveReason::LossLimit
        | RemoveReason::StalePrice => "canceled",
        RemoveReason::SelfTrade => "selfTradeCanceled",
        RemoveReason::MarginShort => "marginCanceled",
        RemoveReason::ReduceOnly => "reduceOnlyCanceled",
        RemoveReason::DeadMan => "scheduledCancel",
        RemoveReason::Liquidation => "liquidatedCanceled",
        RemoveReason::MarketSettled => "delistedCanceled",
    }
}

/// The ledgers of the accounts that were asked about most recently.
pub struct Ledgers(parking_lot::Mutex<LruCache<AccountId, Arc<Mutex<Ledger>>>>);

impl Default for Ledgers {
    fn default() -> Self {
        Self(LruCache::new(LEDGERS_MAX).into())
    }
}

impl Ledgers {
    /// An account's ledger, as of now.
    pub async fn current(
        &self,
        venue: &Venue,
        account: AccountId,
    ) -> Result<OwnedMutexGuard<Ledger>> {
        let ledger = self.0.lock().get_or_insert(account, Arc::default).clone();
        let mut ledger = ledger.lock_owned().await;
        ledger.catch_up(venue, account).await?;
        Ok(ledger)
    }
}
