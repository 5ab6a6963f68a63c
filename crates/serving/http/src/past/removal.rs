//! Finds how a partly filled order ended, once that has left the archive.

use crate::error::Result;
use kestrel_types::*;

/// The records do not index orders, so the removal of one is looked for in only so many pages.
const PAGES_MAX: usize = 4;

/// The size of an order that only the records know, unless it filled. They lack its changes.
pub const UNKNOWN_SIZE: Lots = Lots(u64::MAX);

/// How an order ended that its `last` fill left open. If the venue did not remove it, it was cancelled. None
/// unless all of the account's later removals could be looked at.
pub(super) async fn ended<F: Future<Output = Result<RecordsPage>>>(
    account: AccountId,
    story: OrderStory,
    last: &Happening,
    read: impl Fn(RecordsQuery) -> F,
) -> Result<Option<OrderStory>> {
    let story = OrderStory { lots: UNKNOWN_SIZE, changed: None, ..story };
    let mut query = RecordsQuery {
        past: Some(RecordPlace { block: last.head.id, update: last.update, item: 0 }),
        limit: PAGE_MAX,
        ..RecordsQuery::new(Subject::Account(account), RecordKinds::of(&[RecordKind::Removal]))
    };
    let mut is_whole = true;
    for _ in 0..PAGES_MAX {
        let page = read(query.clone()).await?;
        for Recorded { place, time, event } in page.records {
            if let Event::FilledSoFar(told) = event
                && let (true, Some(reason)) = (told.client_id == story.id, told.removed)
            {
                let changed = Some((place.block, time));
                return Ok(Some(OrderStory { fate: OrderFate::Removed(reason), changed, ..story }));
            }
        }
        is_whole &= page.whole_since <= Some(last.head.time);
        query.past = page.next;
        if page.next.is_none() {
            return Ok(is_whole.then_some(OrderStory { fate: OrderFate::Cancelled, ..story }));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn an_order_counts_as_cancelled_only_if_no_removal_can_have_been_missed() {
        let (id, market, lots, terms, stated, changed) = Default::default();
        let story = OrderStory { id, market, fate: OrderFate::Open, lots, terms, stated, changed };
        let head = BlockHead { time: Millis(5), ..BlockHead::default() };
        let fill = Happening { head, update: UpdateSeq(1), place: 0, event: Event::Done };
        let fate = |next, whole_since| {
            let read =
                |_| async move { Ok(RecordsPage { records: Vec::new(), next, whole_since }) };
            ended(AccountId(1), story, &fill, read)
                .now_or_never()
                .unwrap()
                .unwrap()
                .map(|it| it.fate)
        };
        assert_eq!(fate(None, Some(Millis(5))), Some(OrderFate::Cancelled));
        assert_eq!(fate(None, Some(Millis(6))), None);
        assert_eq!(fate(Some(RecordPlace::default()), None), None);
    }
}
