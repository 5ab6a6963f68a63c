//! What has left the archive is read from the permanent records, in the same pages.

use super::{Past, page_of};
use crate::error::{ApiError, Result};
use crate::venue::ask;
use kestrel_types::*;
use std::ops::RangeInclusive;

/// The records do not index orders, so one is looked for among only so many pages of fills.
const FILL_PAGES_MAX: usize = 4;
/// Rows beyond a page that are asked for with it, since they often share its last time.
const SPARE_ROWS: u32 = 200;

fn happening(Recorded { place, time, event }: Recorded) -> Happening {
    let head = BlockHead { id: place.block, time, count: 0 };
    Happening { head, update: place.update, place: place.item, event }
}

/// The search for an order's last fill.
struct FillSearch<'a> {
    past: Past<'a>,
    name: &'a OrderRef,
    /// The archive is whole from this time on.
    since: Millis,
    /// The records keep an account's fills together, and the archive has a page for each. So that is
    /// read only once the records have failed, or have turned out to lack more.
    has_records: bool,
}

impl FillSearch<'_> {
    async fn last_within(&mut self, from: Millis, to: Millis) -> Result<Option<Happening>> {
        let all = RecordsQuery::new(Subject::Account(self.past.account), Topic::Fills.kinds());
        let mut next = Some(RecordsQuery { from, to, newest_first: true, ..all });
        for _ in 0..FILL_PAGES_MAX {
            let Some(query) = next else { break };
            let fills;
            (fills, next) = self.page(query).await?;
            let last = fills.into_iter().find(|it| match (&it.event, self.name) {
                (Event::Filled(fill), OrderRef::Id(id)) => fill.client_id == Some(*id),
                (Event::Filled(fill), OrderRef::Tag(tag)) => fill.tag == Some(**tag),
                _ => false,
            });
            if last.is_some() {
                return Ok(last);
            }
        }
        Ok(None)
    }

    /// Fills, newest first, and the query for those before them.
    async fn page(
        &mut self,
        query: RecordsQuery,
    ) -> Result<(Vec<Happening>, Option<RecordsQuery>)> {
        if self.has_records
            && let Ok(page) = self.past.records(&query).await
            && page.whole_since <= Some(self.since)
        {
            let next = page.next.map(|past| RecordsQuery { past: Some(past), ..query });
            return Ok((page.records.into_iter().map(happening).collect(), next));
        }
        self.has_records = false;
        let newest = page_of(Topic::Fills, None, Some(query.to));
        let wanted = Activity { from: query.from, limit: PAGE_MAX, ..newest };
        let mut fills = self.past.archived(wanted).await?.1.items;
        fills.reverse();
        let oldest = fills.last().filter(|_| fills.len() >= PAGE_MAX as usize);
        let to = oldest.map(|it| Millis(it.head.time.0.saturating_sub(1)));
        Ok((fills, to.map(|to| RecordsQuery { to, ..query })))
    }
}

impl Past<'_> {
    pub(super) async fn records(self, query: &RecordsQuery) -> Result<RecordsPage> {
        Ok(ask!(self.venue, Query::Records(query.clone().into()), Reply::Records(it) => it)?.1)
    }

    /// Where the next record of a query is that has one of these times.
    async fn first_in(
        self,
        query: &RecordsQuery,
        times: RangeInclusive<Millis>,
    ) -> Result<Option<RecordPlace>> {
        let (from, to) = times.into_inner();
        let page = self.records(&RecordsQuery { from, to, limit: 1, ..query.clone() }).await?;
        Ok(page.records.first().map(|it| it.place))
    }

    /// A page as the archive would have given it. [`Paging`] has the rule.
    pub(super) async fn recorded(self, wanted: Activity) -> Result<Happenings> {
        let mut query = RecordsQuery {
            newest_first: wanted.newest,
            limit: PAGE_MAX.min(wanted.limit + SPARE_ROWS),
            ..RecordsQuery::new(Subject::Account(self.account), wanted.topic.kinds())
        };
        if let Some(cursor) = wanted.cursor()
            && let Some(RecordPlace { block, .. }) = self.first_in(&query, cursor).await?
        {
            let start = if wanted.newest { block.next() } else { block };
            query.past = Some(RecordPlace::before(start));
        } else {
            (query.from, query.to) = (wanted.from, wanted.to);
        }
        let (mut items, mut paging) = (Vec::new(), Paging::new(wanted));
        // Rows that are beyond the range are taken on the way to this one, which is not.
        let (mut within, mut since) = (None, None);
        'pages: loop {
            let page = self.records(&query).await?;
            since = since.max(page.whole_since.filter(|since| *since > wanted.from));
            if let Some(since) = since.filter(|_| !wanted.newest) {
                return Err(ApiError::NotKept(since));
            }
            for record in page.records {
                if items.is_empty() && wanted.was_seen(record.time) {
                    continue;
                }
                within.take_if(|it| *it == record.place);
                if within.is_none() && wanted.is_beyond(record.time) {
                    query.past = Some(record.place);
                    within = self.first_in(&query, wanted.goal()).await?;
                    if within.is_none() {
                        break 'pages;
                    }
                }
                if !paging.takes(items.len(), record.time) {
                    since = since.filter(|since| {
                        items.last().is_some_and(|it: &Happening| it.head.time < *since)
                    });
                    break 'pages;
                }
                items.push(happening(record));
            }
            query.past = page.next;
            if page.next.is_none() {
                break;
            }
        }
        if wanted.newest {
            items.reverse();
        }
        items.drain(..items.iter().take_while(|it| Some(it.head.time) < since).count());
        Ok(Happenings { items, since })
    }

    /// The story of an order that the archive, which is whole `since`, does not have by that name,
    /// as far as its last fill and any removal after that tell it.
    pub(super) async fn last_traded(
        self,
        name: &OrderRef,
        since: Millis,
    ) -> Result<Option<OrderStory>> {
        let mut search = FillSearch { past: self, name, since, has_records: true };
        let mut last = None;
        if let OrderRef::Tag(_) = name {
            last = search.last_within(since, Millis(u64::MAX)).await?;
        }
        if last.is_none() {
            last = search.last_within(Millis::ZERO, since).await?;
        }
        let Some(last) = last else { return Ok(None) };
        match OrderStory::after(None, last.head, &last.event) {
            Some(story) if story.fate.is_live() => self.ended(story, &last).await.map(Some),
            filled => Ok(filled),
        }
    }

    /// How an order ended that its `last` fill left open. If the venue did not remove it, it was cancelled.
    async fn ended(self, story: OrderStory, last: &Happening) -> Result<OrderStory> {
        let removals = RecordKinds::of(&[RecordKind::Removal]);
        let mut query = RecordsQuery {
            past: Some(RecordPlace { block: last.head.id, update: last.update, item: 0 }),
            limit: PAGE_MAX,
            ..RecordsQuery::new(Subject::Account(self.account), removals)
        };
        for _ in 0..FILL_PAGES_MAX {
            let page = self.records(&query).await?;
            for Recorded { place, time, event } in page.records {
                if let Event::FilledSoFar(told) = event
                    && let (true, Some(reason)) = (told.client_id == story.id, told.removed)
                {
                    let changed = Some((place.block, time));
                    return Ok(OrderStory { fate: OrderFate::Removed(reason), changed, ..story });
                }
            }
            query.past = page.next;
            if page.next.is_none() {
                break;
            }
        }
        Ok(OrderStory { fate: OrderFate::Cancelled, ..story })
    }

    /// Calls settle in order, so a receipt is found by halving the blocks up to `head`.
    pub(super) async fn recorded_receipt(
        self,
        call: CallId,
        head: BlockNumber,
    ) -> Result<Option<Receipt>> {
        let all = RecordsQuery::new(Subject::Account(self.account), Topic::Receipt(call).kinds());
        // It comes after `low`, and the first receipt from `high` on is not an earlier call's.
        let (mut low, mut high, mut low_time) = (RecordPlace::default(), head.0 + 1, Millis::ZERO);
        loop {
            let number = BlockNumber(low.block.number.0.midpoint(high));
            let from = low.max(RecordPlace::before(BlockId { number, lane: Lane::Fast }));
            let query = RecordsQuery { past: Some(from), limit: 1, ..all.clone() };
            let page = self.records(&query).await?;
            match page.records.into_iter().next().map(|it| (it.event, it.place, it.time)) {
                Some((Event::Receipt(it), ..)) if it.call == call => return Ok(Some(*it)),
                Some((Event::Receipt(it), place, time)) if it.call < call => {
                    (low, low_time) = (place, time);
                }
                _ if from > low => high = number.0,
                _ => {
                    let lacking = page.whole_since.filter(|since| low_time < *since);
                    return lacking.map_or(Ok(None), |since| Err(ApiError::NotKept(since)));
                }
            }
        }
    }
}
