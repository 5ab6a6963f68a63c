//! Serves the streams of marks and of every order, from the closed blocks that the shard keeps anyway.
//!
//! The work is done a little at a time after a block's answers have gone out, and once for all who watch. Watches that
//! are starting read the blocks apart from the others, since they must stand still for each of their pages.

use super::{
    ConnId, Shard, Urgency,
    recent::{Bookmark, FEED},
};
use crate::{Leadership, Rebuilt, ToUplink};
use kestrel_types::{client_wire::*, codec::*, *};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The work of one poll, where a byte that is decoded is 1: about a quarter of a millisecond.
const POLL_WORK: usize = 32 << 10;
/// The work of passing over an item, and of an order in a page or a snapshot.
const ITEM_WORK: usize = 1;
const ORDER_WORK: usize = 8;
/// A book has one snapshot in a block, and waits one more block for every so many orders in the last.
const SNAPSHOT_ORDERS_A_BLOCK: usize = 5_000;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Those who have one watch.
#[derive(Debug, Default)]
struct Audience {
    /// They have had a snapshot.
    served: BTreeSet<ConnId>,
    next_snapshot: BlockNumber,
}

/// Some watches, and how far they have read the feed.
#[derive(Debug)]
struct Reader {
    rebuilt: Rebuilt,
    /// The last block that it has read whole.
    head: BlockHead,
    /// Its place in the next.
    bookmark: Bookmark,
}

/// The watches that lack pages.
#[derive(Debug)]
struct Census {
    /// It has no block before its first page.
    reader: Reader,
    page: Page,
}

#[derive(Debug)]
enum Page {
    DueAt(Duration),
    Asked(u64),
    Come(BlockHead, Box<CensusPage>),
}

#[derive(Debug, Default)]
pub(super) struct Watches {
    audiences: BTreeMap<Watch, Audience>,
    of_connection: BTreeMap<ConnId, BTreeSet<Watch>>,
    /// Those who wait for a snapshot, each with the last block that it had seen.
    newcomers: BTreeMap<Watch, BTreeMap<ConnId, BlockId>>,
    /// Those that are whole. They become one as soon as they are level.
    readers: Vec<Reader>,
    census: Option<Census>,
    /// What is left of this poll's [`POLL_WORK`].
    budget: usize,
    has_work: bool,
}

impl Watches {
    pub fn has_work(&self) -> bool {
        self.has_work
    }

    pub fn awaits(&self, token: u64) -> bool {
        self.census.as_ref().is_some_and(|it| matches!(it.page, Page::Asked(own) if own == token))
    }

    /// The share of the feed that they need.
    pub fn share(&self) -> Share {
        self.all().fold(Share::default(), |share, it| share | it.needs())
    }

    fn all(&self) -> impl Iterator<Item = &Rebuilt> {
        self.readers.iter().chain(self.census.as_ref().map(|it| &it.reader)).map(|it| &it.rebuilt)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.of_connection.remove(&conn).into_iter().flatten().for_each(|it| self.leave(conn, it));
    }

    fn leave(&mut self, conn: ConnId, watch: Watch) {
        self.of_connection.get_mut(&conn).map(|it| it.remove(&watch));
        self.audiences.get_mut(&watch).map(|it| it.served.remove(&conn));
        if self
            .newcomers
            .get_mut(&watch)
            .is_some_and(|it| it.remove(&conn).is_some() && it.is_empty())
        {
            self.newcomers.remove(&watch);
        }
        let is_served = self.audiences.get(&watch).is_some_and(|it| !it.served.is_empty());
        if !is_served && !self.newcomers.contains_key(&watch) {
            self.audiences.remove(&watch);
            let census = self.census.as_mut().map(|it| &mut it.reader);
            self.readers.iter_mut().chain(census).for_each(|it| it.rebuilt.remove(watch));
            self.readers.retain(|it| !it.rebuilt.is_empty());
        }
    }

    /// Has a watch that has been dropped begin again, with a snapshot of this block or a later one.
    fn restart(&mut self, watch: Watch, from: BlockId) {
        for conn in self.audiences.remove(&watch).into_iter().flat_map(|it| it.served) {
            self.newcomers.entry(watch).or_default().insert(conn, from);
        }
    }

    /// Charges some work, and notes if that leaves none for this poll.
    fn spend(&mut self, work: usize) {
        self.budget = self.budget.saturating_sub(work);
        self.has_work |= self.budget == 0;
    }
}

impl Shard {
    pub(super) fn set_watch(&mut self, conn: ConnId, watch: Watch, on: bool) {
        if !on {
            return self.watches.leave(conn, watch);
        }
        if self.open.is_some() && self.is_far_behind(conn) {
            return self.shut(conn, Goodbye::Behind);
        }
        let connection = &self.connections.all[conn];
        let own = self.watches.of_connection.entry(conn).or_default();
        // A book's orders make the gateway take and decode the whole feed.
        let why = if watch != Watch::Marks && !connection.is_known() {
            ReadError::NotPermitted
        } else if watch >= Watch::Orders(MarketId::END) {
            QueryError::Rejected(Reject::UnknownMarket).into()
        } else if own.len() >= SUBSCRIPTIONS_MAX {
            ReadError::TooManyStreams
        } else if !own.insert(watch) {
            ReadError::AlreadyFollowed
        } else {
            self.watches.newcomers.entry(watch).or_default().insert(conn, connection.seen);
            return;
        };
        self.connections.send(conn, &FromGateway::Watched(Watched::Ended { watch, why }));
    }

    /// Ends a watch that nobody has had a snapshot of, but for those who have seen a later block than the reason is of.
    fn refuse_watch(&mut self, watch: Watch, why: QueryError, as_of: BlockId) {
        let ended = FromGateway::Watched(Watched::Ended { watch, why: why.into() });
        let waiting = self.watches.newcomers.get(&watch).into_iter().flatten();
        for conn in Vec::from_iter(waiting.filter(|it| *it.1 <= as_of).map(|it| *it.0)) {
            self.connections.send(conn, &ended);
            self.watches.leave(conn, watch);
        }
    }

    pub(super) fn tend_watches(&mut self) {
        (self.watches.budget, self.watches.has_work) = (POLL_WORK, false);
        let Some(open) = self.open else { return };
        for mut reader in std::mem::take(&mut self.watches.readers) {
            if self.read_until(&mut reader, open) && !reader.rebuilt.is_empty() {
                self.add_reader(reader);
            }
        }
        self.tend_census(open);
        self.send_snapshots();
    }

    fn add_reader(&mut self, new: Reader) {
        let is_level = |it: &&mut Reader| {
            it.head == new.head && [it.bookmark, new.bookmark] == [Bookmark::default(); 2]
        };
        match self.watches.readers.iter_mut().find(is_level) {
            Some(reader) => reader.rebuilt.absorb(new.rebuilt),
            None => self.watches.readers.push(new),
        }
    }

    /// Reads the closed blocks before `end`, as far as the budget goes. False if the shard lacks one of them.
    fn read_until(&mut self, reader: &mut Reader, end: BlockId) -> bool {
        while reader.head.id.next() < end.min(self.open.unwrap_or_default())
            && self.watches.budget > 0
        {
            let Reader { rebuilt, head, bookmark } = reader;
            let Some((next, mut items)) =
                self.recent.items(head.id.next(), rebuilt.needs(), bookmark)
            else {
                let own = Vec::from_iter(
                    self.watches.audiences.keys().copied().filter(|it| rebuilt.has(*it)),
                );
                own.into_iter().for_each(|it| self.watches.restart(it, head.id));
                return false;
            };
            loop {
                if self.watches.budget == 0 {
                    return true;
                }
                let Some((stream, item)) = items.next() else { break };
                self.watches.spend(take_item(rebuilt, stream, item));
            }
            drop(items);
            (*head, *bookmark) = (next, Bookmark::default());
            let changes = rebuilt.close();
            for watch in changes.lost {
                tracing::info!(?watch, block = ?next.id, "a watch begins again");
                self.watches.restart(watch, next.id);
            }
            for item in changes.items {
                let served = self.watches.audiences.get(&item.watch()).map(|it| &it.served);
                let served = Vec::from_iter(served.into_iter().flatten().copied());
                self.send_watched(&served, next, item);
            }
        }
        true
    }

    /// Gives its number of orders.
    fn send_watched(&mut self, to: &[ConnId], head: BlockHead, item: Watched) -> usize {
        let orders = if let Watched::Orders(it) = &item { it.orders.len() } else { 0 };
        self.watches.spend(orders * ORDER_WORK);
        let mut bytes = Vec::new();
        frame::put(&FromGateway::Watched(item), &mut bytes);
        for conn in to {
            self.connections
                .send_with(Urgency::Low, *conn, head, |out| out.extend_from_slice(&bytes));
        }
        orders
    }

    fn send_snapshots(&mut self) {
        for watch in Vec::from_iter(self.watches.newcomers.keys().copied()) {
            let Watches { readers, audiences, newcomers, budget, .. } = &mut self.watches;
            let is_at_rest = |it: &&Reader| it.bookmark == Bookmark::default();
            let Some(Reader { rebuilt, head, .. }) =
                readers.iter().filter(is_at_rest).find(|it| it.rebuilt.has(watch))
            else {
                continue;
            };
            let (head, audience) = (*head, audiences.entry(watch).or_default());
            if head.id.number < audience.next_snapshot || *budget == 0 {
                continue;
            }
            let waiting = newcomers.get_mut(&watch).expect("it was just listed");
            let is_due = |conn: &ConnId, seen: &mut BlockId| {
                *seen <= head.id && !self.connections.all[*conn].is_unchecked
            };
            let due = Vec::from_iter(waiting.extract_if(.., is_due).map(|it| it.0));
            if waiting.is_empty() {
                newcomers.remove(&watch);
            }
            if !due.is_empty() {
                audience.served.extend(&due);
                let snapshot = rebuilt.snapshot(watch).expect("it has that watch");
                let blocks = 1 + self.send_watched(&due, head, snapshot) / SNAPSHOT_ORDERS_A_BLOCK;
                let audience = self.watches.audiences.entry(watch).or_default();
                audience.next_snapshot = BlockNumber(head.id.number.0 + blocks as u64);
            }
        }
    }

    /// One census at a time, of one page at a time, bounds what a shard can cost the replicas' matching threads.
    fn tend_census(&mut self, open: BlockId) {
        let Some(Census { mut reader, page }) =
            self.watches.census.take().or_else(|| self.begin_census())
        else {
            return;
        };
        let page = match page {
            Page::DueAt(due) if due <= self.now => {
                let Some(query) = reader.rebuilt.lacks().filter(|_| !reader.rebuilt.is_empty())
                else {
                    return;
                };
                let (token, query) = (self.reads.new_token(), Query::Census(query.into()).into());
                self.to_uplink.push(ToUplink::Query {
                    token,
                    at_least: open.max(reader.head.id),
                    query,
                });
                Page::Asked(token)
            }
            Page::Come(head, page) => {
                if reader.head == BlockHead::default() {
                    reader.head = head;
                } else if !self.read_until(&mut reader, head.id.next()) {
                    return;
                }
                match reader.head == head {
                    true => self.take_page(&mut reader, *page),
                    false => Page::Come(head, page),
                }
            }
            waiting => waiting,
        };
        self.watches.census = Some(Census { reader, page });
    }

    fn begin_census(&mut self) -> Option<Census> {
        let is_unserved = |watch: &Watch| !self.watches.all().any(|it| it.has(*watch));
        let unserved = Vec::from_iter(self.watches.newcomers.keys().copied().filter(is_unserved));
        unserved.first()?;
        if !self.route.rules.has_watches() {
            // A gateway that is out of touch may not have heard of an activation.
            if self.route.leadership == Leadership::Led {
                unserved
                    .into_iter()
                    .for_each(|it| self.refuse_watch(it, QueryError::RulesNotActive, self.closed));
            }
            return None;
        }
        let (head, bookmark) = Default::default();
        let reader = Reader { rebuilt: Rebuilt::new(unserved), head, bookmark };
        self.want_share(reader.rebuilt.needs());
        Some(Census { reader, page: Page::DueAt(self.now) })
    }

    fn take_page(&mut self, reader: &mut Reader, page: CensusPage) -> Page {
        let unlisted =
            self.watches.newcomers.range(Watch::Orders(MarketId(page.marks.len() as u16))..);
        // One that was asked for since this page was may be of a newer market.
        for watch in Vec::from_iter(unlisted.map(|it| *it.0).filter(|it| reader.rebuilt.has(*it))) {
            reader.rebuilt.remove(watch);
            self.refuse_watch(watch, QueryError::Rejected(Reject::UnknownMarket), reader.head.id);
        }
        self.watches.spend(page.orders.len() * ORDER_WORK);
        let rebuilt = reader.rebuilt.take_page(page);
        if !rebuilt.is_empty() {
            self.add_reader(Reader { rebuilt, ..*reader });
        }
        self.watches.has_work = true;
        Page::DueAt(self.now)
    }

    pub(super) fn census_found(&mut self, result: QueryResult) {
        let census = self.watches.census.as_mut().expect("it has asked");
        census.page = match result {
            Ok((head, Reply::Census(page))) => Page::Come(head, page),
            _ => Page::DueAt(self.now + RETRY_AFTER),
        };
    }
}

/// Gives the work that it has taken.
fn take_item(rebuilt: &mut Rebuilt, stream: Stream, item: &[u8]) -> usize {
    match stream {
        Stream::Account(account) if rebuilt.reads(account) => {
            rebuilt.take_update(&decode(item).expect(FEED))
        }
        Stream::Book(market) if rebuilt.has(Watch::Orders(market)) => {
            rebuilt.take_levels(decode(item).expect(FEED))
        }
        _ => return ITEM_WORK,
    }
    item.len()
}
