//! An account's orders and history. Each answer is whole, or says from when it is.

mod aged;
mod marks;
mod records;

pub use aged::FirstSizes;
pub use marks::Marks;

use crate::error::{ApiError, Result};
use crate::shapes::{self, Traded};
use crate::venue::{Venue, ask};
use kestrel_types::*;
use std::collections::{HashMap, HashSet};
use std::time::Duration;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

/// The rows of a full page, as on Hyperliquid.
pub const PAGE_ROWS: usize = 2_000;
/// The most fills that are read to make one page of combined ones.
const COMBINED_FILLS_MAX: usize = 200_000;
/// How long a long list of orders waits for its turn.
const TURN_PATIENCE: Duration = Duration::from_secs(10);

/// An answer that may lack what happened before `since`.
#[derive(Default)]
pub struct Partial<T> {
    pub value: T,
    pub since: Option<Millis>,
}

impl<T> From<T> for Partial<T> {
    fn from(value: T) -> Self {
        Self { value, since: None }
    }
}

/// A page of a range of times: its first if it has a start, and otherwise its last.
pub fn page_of(topic: Topic, from: Option<Millis>, to: Option<Millis>) -> Activity {
    let (newest, limit) = (from.is_none(), PAGE_ROWS as u32);
    Activity {
        topic,
        from: from.unwrap_or_default(),
        to: to.unwrap_or(Millis(u64::MAX)),
        newest,
        limit,
    }
}

/// Orders, with their turn at the gateway's memory if they are more than a page.
#[derive(Default)]
pub struct OrderList {
    pub stories: Vec<OrderStory>,
    turn: Option<OwnedSemaphorePermit>,
}

impl OrderList {
    pub fn take_last(&mut self, count: usize) -> Option<Vec<OrderStory>> {
        let last = self.stories.split_off(self.stories.len().saturating_sub(count));
        (!last.is_empty()).then_some(last)
    }
}

#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub venue: &'a Venue,
    pub account: AccountId,
}

impl Past<'_> {
    /// Oldest first.
    pub async fn events(self, wanted: Activity) -> Result<Happenings> {
        match self.archived(wanted).await {
            Err(error) if error.of_query() == Some(&QueryError::TooOld) => {
                self.recorded(wanted).await
            }
            // The page says what it lacks, so it can stand while the records are away.
            Ok(page) if page.since.is_some() => {
                let recorded = self.recorded(wanted).await.ok();
                Ok(recorded.filter(|it| it.since < page.since).unwrap_or(page))
            }
            whole => whole,
        }
    }

    /// None only if the account has never had it.
    pub async fn receipt(self, call: CallId) -> Result<Option<Receipt>> {
        let wanted = Activity { limit: 1, ..page_of(Topic::Receipt(call), None, None) };
        let Happenings { mut items, since } = self.archived(wanted).await?;
        match (items.pop().map(|it| it.event), since) {
            (Some(Event::Receipt(receipt)), _) => Ok(Some(*receipt)),
            (_, Some(since)) => self.receipt_before(call, since).await,
            _ => Ok(None),
        }
    }

    async fn archived(self, wanted: Activity) -> Result<Happenings> {
        let query = Query::Activity { account: self.account, wanted };
        Ok(ask!(self.venue, query, Reply::Activity(it) => it)?.1)
    }

    /// Oldest first. Clients take a short page for the last, so one of combined fills is full too.
    pub async fn fills(self, mut wanted: Activity, combine: bool) -> Result<Partial<Vec<Traded>>> {
        let (mut fills, mut read) = (Vec::new(), 0);
        loop {
            let Happenings { items, since } = self.events(wanted).await?;
            let at = if wanted.newest { 0 } else { fills.len() };
            fills.splice(at..at, shapes::traded(&items, combine));
            if items.len() < wanted.limit as usize || fills.len() >= PAGE_ROWS {
                return Ok(Partial { value: fills, since });
            }
            read += items.len();
            if read >= COMBINED_FILLS_MAX {
                return Err(ApiError::TooMany(COMBINED_FILLS_MAX));
            }
            wanted.limit = PAGE_MAX;
            match wanted.newest {
                true => wanted.to = Millis(items[0].head.time.0.saturating_sub(1)),
                false => wanted.from = items[items.len() - 1].head.time + Millis(1),
            }
        }
    }

    /// Gives fills from before rules 4, which do not name their orders, the tags of those.
    pub async fn tag(self, fills: &mut [Traded]) -> Result<()> {
        let name = |it: &Traded| {
            Some((it.first.client_id.filter(|_| it.first.order_id.is_none())?, it.head.id))
        };
        let names = Vec::from_iter(fills.iter().filter_map(name).collect::<HashSet<_>>());
        let pages = names.chunks(PAGE_MAX as usize).map(|it| self.stories(Orders::AsOf(it.into())));
        let pages = futures_util::future::try_join_all(pages).await?;
        let stories = pages.into_iter().flat_map(|it| it.orders);
        let stories: HashMap<_, _> = names.iter().copied().zip(stories).collect();
        fills.iter_mut().for_each(|it| it.tag = it.tag.or_else(|| stories[&name(it)?]?.tag()));
        Ok(())
    }

    /// Live orders, in the order in which they took their places in their queues.
    pub async fn open_orders(self) -> Result<OrderList> {
        let (mut orders, mut turn, mut next) = (Vec::new(), None, Some(OrderId(0)));
        while let Some(after) = next {
            let page = self.stories(Orders::Open(after)).await?;
            orders.extend(page.orders.into_iter().flatten());
            next = page.next;
            if next.is_some() && turn.is_none() {
                let waited = timeout(TURN_PATIENCE, self.venue.long_lists.clone().acquire_owned());
                turn = Some(waited.await.ok().and_then(|it| it.ok()).ok_or(ApiError::Busy)?);
            }
        }
        // One that was replaced between two pages is in both.
        let mut seen = HashSet::new();
        orders.reverse();
        orders.retain(|it| seen.insert(it.id));
        orders.reverse();
        Ok(OrderList { stories: orders, turn })
    }

    /// The last page of orders that have ended, oldest first, and then the live ones.
    pub async fn all_orders(self) -> Result<Partial<OrderList>> {
        // In this order, one that ends in between is in both lists and not in neither.
        let OrderList { stories: mut open, turn } = self.open_orders().await?;
        let Stories { orders, since, .. } = self.stories(Orders::Ended(PAGE_ROWS as u32)).await?;
        let mut all = Vec::from_iter(orders.into_iter().flatten());
        let last_ending: HashMap<_, _> = all.iter().map(|it| (it.id, it.changed)).collect();
        let block = |changed: Option<(BlockId, Millis)>| changed.map(|it| it.0);
        open.retain(|it| last_ending.get(&it.id).is_none_or(|at| block(*at) <= block(it.changed)));
        // Clients cannot read a list in which one order has no side or price.
        all.retain(|it| it.terms.is_some());
        open.splice(..0, all);
        Ok(Partial { value: OrderList { stories: open, turn }, since })
    }

    /// The last order of that name. If there is none, one may yet have ended before `since`.
    pub async fn order(self, name: OrderRef) -> Result<Partial<Option<OrderStory>>> {
        let Stories { orders, since, .. } = self.stories(Orders::Named(name.clone())).await?;
        let story = orders.into_iter().flatten().next();
        let (None, Some(since)) = (story, since) else { return Ok(story.into()) };
        let value = self.traded_before(&name, since).await?;
        Ok(Partial { value, since: value.is_none().then_some(since) })
    }

    async fn stories(self, orders: Orders) -> Result<Stories> {
        let is_present = matches!(orders, Orders::Open(_) | Orders::Named(_));
        let query = Query::Stories { account: self.account, orders };
        let (_, mut stories) = ask!(self.venue, query, Reply::Stories(it) => it)?;
        if is_present {
            self.restate(&mut stories.orders).await?;
        }
        Ok(stories)
    }
}
