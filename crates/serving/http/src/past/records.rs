//! What has left the archive is read from the permanent records, in the same pages.

use super::{Past, last_fill::FillSearch, removal::ended};
use crate::error::{ApiError, Result};
use crate::venue::ask;
use kestrel_types::*;
use std::ops::RangeInclusive;

/// Rows beyond a page that are asked for with it, since they often share its last time.
const SPARE_ROWS: u32 = 200;

pub(super) fn happening(Recorded { place, time, event }: Recorded) -> Happening {
    let head = BlockHead { id: place.block, time, count: 0 };
    Happening { head, update: place.update, place: place.item, event }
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
        let mut search = FillSearch::new(self, name, since);
        let mut last = None;
        if let OrderRef::Tag(_) = name {
            last = search.last_within(since, Millis(u64::MAX)).await?;
        }
        if last.is_none() {
            last = search.last_within(Millis::ZERO, since).await?;
        }
        let Some(last) = last else { return Ok(None) };
        match OrderStory::after(None, last.head, &last.event) {
            Some(story) if story.fate.is_live() => {
                let read = |query| async move { self.records(&query).await };
                ended(self.account, story, &last, read)
                    .await?
                    .ok_or(ApiError::NotKept(since))
                    .map(Some)
            }
            filled => Ok(filled),
        }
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
