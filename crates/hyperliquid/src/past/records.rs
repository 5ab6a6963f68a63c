//! What has left the archive is read from the permanent records, in the same pages.

use super::{Past, page_of};
use crate::error::{ApiError, Result};
use crate::venue::ask;
use kestrel_types::*;

/// The records do not index orders, so one is looked for among only so many pages of fills.
const SEARCH_PAGES_MAX: usize = 4;
/// Rows beyond a page that are asked for with it, since they often share its last time.
const SPARE_ROWS: u32 = 200;

fn kinds(topic: Topic) -> RecordKinds {
    use RecordKind::*;
    RecordKinds::of(match topic {
        Topic::Fills => &[Fill],
        Topic::Funding => &[Funding],
        Topic::Ledger => {
            &[Deposit, Withdrawal, Insurance, LiquidationFee, LiquidationReward, Program, Gas]
        }
        Topic::Receipt(_) => &[Receipt],
        Topic::Endings => &[],
    })
}

fn happening(Recorded { place, time, event }: Recorded) -> Happening {
    let head = BlockHead { id: place.block, time, count: 0 };
    Happening { head, update: place.update, place: place.item, event }
}

/// Sorts events by time, and keeps one page of them. Gives its last time if others were left out.
fn trim(items: &mut Vec<Happening>, wanted: &Activity) -> Option<Millis> {
    items.sort_unstable_by_key(|it| (it.head.time, it.update, it.place));
    if wanted.newest {
        items.reverse();
    }
    let time = |at: usize| items[at].head.time;
    let end =
        (1..items.len()).find(|&at| !wanted.has_room(at, [time(0), time(at - 1)], time(at)))?;
    let last = time(end - 1);
    items.truncate(end);
    Some(last)
}

impl Past<'_> {
    /// A page as the archive would have given it, but with every receipt for [`Topic::Receipt`].
    pub(super) async fn recorded(self, wanted: Activity) -> Result<Happenings> {
        let mut query = RecordsQuery {
            from: wanted.from,
            to: wanted.to,
            newest_first: wanted.newest,
            limit: PAGE_MAX.min(wanted.limit + SPARE_ROWS),
            ..RecordsQuery::new(Subject::Account(self.account), kinds(wanted.topic))
        };
        let (mut items, mut gap) = (Vec::new(), None);
        // Records come in the order of blocks, and time can step back. So a full page only narrows
        // the range, which is then read to its end.
        let since = loop {
            let asked = Query::Records(query.clone().into());
            let (_, page) = ask!(self.venue, asked, Reply::Records(it) => it)?;
            if let Some(since) = page.whole_since.filter(|_| !wanted.newest) {
                return Err(ApiError::NotKept(since));
            }
            items.extend(page.records.into_iter().map(happening));
            if let Some(last) = trim(&mut items, &wanted) {
                *if wanted.newest { &mut query.from } else { &mut query.to } = last;
            }
            (query.past, gap) = (page.next, gap.max(page.whole_since));
            if page.next.is_none() {
                break gap.filter(|since| *since > query.from);
            }
        };
        if wanted.newest {
            items.reverse();
        }
        items.retain(|it| Some(it.head.time) >= since);
        Ok(Happenings { items, since })
    }

    /// The story of an order that the archive, which is whole `since`, does not have by that name,
    /// as far as its last fill tells it.
    pub(super) async fn last_traded(
        self,
        name: &OrderRef,
        since: Millis,
    ) -> Result<Option<OrderStory>> {
        if let OrderRef::Tag(_) = name
            && let Some(story) = self.traded_within(name, since, Millis(u64::MAX)).await?
        {
            return Ok(Some(story));
        }
        self.traded_within(name, Millis::ZERO, since).await
    }

    async fn traded_within(
        self,
        name: &OrderRef,
        from: Millis,
        mut to: Millis,
    ) -> Result<Option<OrderStory>> {
        for _ in 0..SEARCH_PAGES_MAX {
            let wanted =
                Activity { from, limit: PAGE_MAX, ..page_of(Topic::Fills, None, Some(to)) };
            let fills = self.events(wanted).await?.items;
            let is_its = |it: &&Happening| match (&it.event, name) {
                (Event::Filled(fill), OrderRef::Id(id)) => fill.client_id == Some(*id),
                (Event::Filled(fill), OrderRef::Tag(tag)) => fill.tag == Some(**tag),
                _ => false,
            };
            if let Some(last) = fills.iter().rfind(is_its) {
                return Ok(OrderStory::after(None, last.head, &last.event));
            }
            let Some(oldest) = fills.first().filter(|_| fills.len() >= PAGE_MAX as usize) else {
                break;
            };
            to = Millis(oldest.head.time.0.saturating_sub(1));
        }
        Ok(None)
    }

    /// Calls settle in order, so a receipt from before a time is found by halving the times.
    pub(super) async fn receipt_before(
        self,
        call: CallId,
        mut high: Millis,
    ) -> Result<Option<Receipt>> {
        let (mut low, mut from, mut lacking) = (Millis::ZERO, Millis::ZERO, None);
        while low <= high {
            let wanted =
                Activity { limit: 1, ..page_of(Topic::Receipt(call), Some(from), Some(high)) };
            let items = match self.recorded(wanted).await {
                Err(ApiError::NotKept(since)) if since > from => {
                    (low, from, lacking) = (since, since, Some(since));
                    continue;
                }
                page => page?.items,
            };
            let mut earlier = None;
            for Happening { head, event, .. } in items {
                match event {
                    Event::Receipt(it) if it.call == call => return Ok(Some(*it)),
                    Event::Receipt(it) if it.call < call => earlier = Some(head.time),
                    _ => {}
                }
            }
            match earlier {
                Some(time) => (low, lacking) = (time + Millis(1), None),
                None if from == low => break,
                None => high = from - Millis(1),
            }
            from = Millis(low.0.midpoint(high.0));
        }
        lacking.map_or(Ok(None), |since| Err(ApiError::NotKept(since)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_goes_by_time_and_ends_with_a_whole_time_that_is_not_its_first() {
        let page = |from, limit| {
            let at = |(update, time)| {
                let place = RecordPlace { update: UpdateSeq(update), ..<_>::default() };
                happening(Recorded { place, time: Millis(time), event: Event::Done })
            };
            // The time steps back after the third.
            let mut items = Vec::from_iter((0..).zip([1, 1, 9, 2, 2, 3]).map(at));
            let last = trim(&mut items, &Activity { limit, ..page_of(Topic::Fills, from, None) });
            (Vec::from_iter(items.iter().map(|it| it.update.0)), last.map(|it| it.0))
        };
        assert_eq!(page(Some(Millis(0)), 1), (vec![0, 1, 3, 4], Some(2)));
        assert_eq!(page(Some(Millis(0)), 6), (vec![0, 1, 3, 4, 5, 2], None));
        assert_eq!(page(None, 3), (vec![2, 5, 4, 3], Some(2)));
    }
}
