//! An account's orders and history. Each answer is whole, or says from when it is.

mod aged;
mod forced;
mod last_fill;
mod marks;
mod orders;
mod records;
mod removal;

pub use aged::FirstSizes;
pub use marks::{Marks, marks_of};
pub use orders::OrderList;
pub use removal::UNKNOWN_SIZE;

use crate::error::{ApiError, Result};
use crate::shapes::Traded;
use crate::venue::{Venue, ask};
use kestrel_gateway::Party;
use kestrel_types::*;
use std::collections::{HashMap, HashSet};

/// The rows of a full page, as on Hyperliquid.
pub const PAGE_ROWS: usize = 2_000;
/// The most fills that are read to make one page of combined ones.
const COMBINED_FILLS_MAX: usize = 200_000;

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

#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub venue: &'a Venue,
    pub account: AccountId,
    /// Who reads it.
    pub party: Party,
}

impl Past<'_> {
    /// Oldest first.
    pub async fn events(self, wanted: Activity) -> Result<Happenings> {
        match self.archived(wanted).await.map(|it| it.1) {
            // The records have none, and their empty page would pass for whole.
            archived if wanted.topic == Topic::Endings => archived,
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
        let (head, Happenings { mut items, since }) = self.archived(wanted).await?;
        match (items.pop().map(|it| it.event), since) {
            (Some(Event::Receipt(receipt)), _) => Ok(Some(*receipt)),
            (_, Some(_)) => self.recorded_receipt(call, head.id.number).await,
            _ => Ok(None),
        }
    }

    async fn archived(self, wanted: Activity) -> Result<(BlockHead, Happenings)> {
        let query = Query::Activity { account: self.account, wanted };
        ask!(self.venue, query, Reply::Activity(it) => it)
    }

    /// Oldest first, and of the `blocks` after the one and up to the other. Clients take a short page
    /// for the last, so it reads on until it has so many rows, however few the events make.
    pub async fn rows<T>(
        self,
        mut wanted: Activity,
        (count, blocks): (usize, Option<(BlockId, BlockId)>),
        rows_of: impl Fn(Vec<Happening>) -> Vec<T>,
    ) -> Result<Partial<Vec<T>>> {
        let (mut rows, mut read, mut edge) = (Vec::new(), 0, None);
        loop {
            let Happenings { mut items, since } = self.events(wanted).await?;
            let is_early = |it: &Happening| blocks.is_some_and(|(after, _)| it.head.id <= after);
            let is_full =
                items.len() >= wanted.limit as usize && !items.first().is_some_and(is_early);
            let times = items.first().zip(items.last()).map(|it| (it.0.head.time, it.1.head.time));
            read += items.len();
            // A time that the venue has had twice may resume too early.
            let is_new = |it: &Happening, edge| {
                if wanted.newest { it.update < edge } else { it.update > edge }
            };
            items.retain(|it| edge.is_none_or(|edge| is_new(it, edge)));
            edge = if wanted.newest { items.first() } else { items.last() }
                .map(|it| it.update)
                .or(edge);
            items.retain(|it| !is_early(it) && blocks.is_none_or(|(_, last)| it.head.id <= last));
            let at = if wanted.newest { 0 } else { rows.len() };
            rows.splice(at..at, rows_of(items));
            let Some((oldest, newest)) = times.filter(|_| is_full && rows.len() < count) else {
                return Ok(Partial { value: rows, since });
            };
            if read >= COMBINED_FILLS_MAX {
                return Err(ApiError::TooMany(COMBINED_FILLS_MAX));
            }
            match wanted.newest {
                true => wanted.to = Millis(oldest.0.saturating_sub(1)),
                false => wanted.from = newest + Millis(1),
            }
            wanted.limit = PAGE_MAX;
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
        let stories = pages.into_iter().flat_map(|it| it.1.orders);
        let stories: HashMap<_, _> = names.iter().copied().zip(stories).collect();
        fills.iter_mut().for_each(|it| it.tag = it.tag.or_else(|| stories[&name(it)?]?.tag()));
        Ok(())
    }
}
