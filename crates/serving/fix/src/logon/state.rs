//! What a session must know of an account's orders and names when it begins.
//!
//! All that it relies on comes from the replicated state. The archive only adds to that, if it answers in time.

use super::{ask, venue::Venue};
use crate::known::{Known, KnownOrders};
use crate::{markets::Markets, names, past::EarlierFills, session::Start};
use futures_util::future::try_join_all;
use kestrel_types::*;
use std::time::Duration;
use tokio::time::timeout;

/// The archive is asked about so many live orders and fills at most, which bounds its work.
const STORIES_MAX: usize = 1_000;
const FILLS_MAX: u32 = 1_000;
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);

/// Reads each account's orders, and gives the markets.
pub async fn read(
    handle: &impl Venue,
    starts: &mut [Start],
    at_least: BlockId,
    trades: bool,
) -> Result<Markets, QueryError> {
    let accounts = starts.iter_mut().map(|start| async move {
        let reader = Reader { handle, account: start.account, at_least };
        start.orders = reader.all(start, trades).await?;
        Ok(())
    });
    let markets = async { ask!(handle, at_least, Query::Markets, Reply::Markets) };
    Ok(Markets::new(tokio::try_join!(try_join_all(accounts), markets)?.1.1))
}

struct Reader<'a, V> {
    handle: &'a V,
    account: AccountId,
    at_least: BlockId,
}

impl<V: Venue> Reader<'_, V> {
    async fn all(&self, start: &Start, trades: bool) -> Result<KnownOrders, QueryError> {
        let (mut live, mut names) = match self.handle.rules().keeps_names() {
            true => tokio::try_join!(self.live_orders(), self.names())?,
            false => (self.live_stories().await?, Names::default()),
        };
        let as_of = live.iter().filter_map(Known::read_at).fold(self.at_least, BlockId::max);
        // It may have sent orders before the venue kept names.
        let lacks_names = trades && names.first.len() < NAMES_KEPT as usize;
        let lacks_fills = start.has_missed || live.iter().any(|it| it.traded.is_none());
        let (_, fills, ended) = tokio::join!(
            if_quick(self.add_pasts(&mut live, as_of)),
            if_quick(self.last(Topic::Fills, if lacks_fills { FILLS_MAX } else { 0 }, as_of)),
            if_quick(self.last(
                Topic::Endings,
                if lacks_names { NAMES_KEPT as u32 } else { 0 },
                as_of
            )),
        );
        // Before rules 8 they are all that tells which names are taken.
        let ended = ended.or(self.handle.rules().keeps_names().then(Vec::new));
        let ended = ended.ok_or(QueryError::Unavailable)?;
        let ids = ended.iter().filter_map(|it| Some(OrderStep::of(&it.event)?.id));
        names.first.splice(..0, ids.filter(|id| names::is_given(*id)));
        let fills = EarlierFills::from_iter(fills.unwrap_or_default());
        Ok(KnownOrders::inherit(live, names, fills, start.after))
    }

    async fn live_orders(&self) -> Result<Vec<Known>, QueryError> {
        let (mut all, mut at_least, mut next) = (Vec::new(), self.at_least, Some(OrderId(0)));
        while let Some(after) = next {
            let query = Query::TradedOrders { account: self.account, after };
            let (head, page) = ask!(self.handle, at_least, query, Reply::TradedOrders)?;
            at_least = head.id;
            next = page.get(OPEN_PAGE_MAX as usize - 1).map(|it| it.0.order_id);
            all.extend(page.into_iter().map(|(order, traded)| {
                let stated = Some((Millis::ZERO, order.order.lots + traded));
                Known::new(OrderStory { stated, ..OrderStory::live(&order) }, Some(head.id))
            }));
        }
        Ok(all)
    }

    /// The state does not say when an order last changed, or that it had a trigger which has fired.
    async fn add_pasts(&self, live: &mut [Known], as_of: BlockId) -> Result<(), QueryError> {
        let tagged = live.iter_mut().rev().filter(|it| it.story.tag().is_some());
        let tagged = tagged.filter(|it| it.story.changed.is_none());
        let tagged = Vec::from_iter(tagged.take(STORIES_MAX));
        if !tagged.is_empty() {
            let ids = tagged.iter().map(|it| (it.story.id, as_of)).collect();
            let (_, found) = self.stories(as_of, Orders::AsOf(ids)).await?;
            let pairs = tagged.into_iter().zip(found.orders);
            pairs.for_each(|(order, story)| story.into_iter().for_each(|it| order.add_past(it)));
        }
        Ok(())
    }

    /// Before rules 8, only the archive tells what a live order has traded.
    async fn live_stories(&self) -> Result<Vec<Known>, QueryError> {
        let (mut all, mut at_least, mut next) = (Vec::new(), self.at_least, Some(OrderId(0)));
        while let Some(after) = next {
            let (head, page) = self.stories(at_least, Orders::Open(after)).await?;
            all.extend(page.orders.into_iter().flatten().map(|it| Known::new(it, Some(head.id))));
            (at_least, next) = (head.id, page.next);
        }
        Ok(all)
    }

    async fn stories(
        &self,
        at_least: BlockId,
        orders: Orders,
    ) -> Result<(BlockHead, Stories), QueryError> {
        let query = Query::Stories { account: self.account, orders };
        ask!(self.handle, at_least, query, Reply::Stories)
    }

    async fn names(&self) -> Result<Names, QueryError> {
        let (mut all, mut at_least) = (Names { next: Some(0), ..Names::default() }, self.at_least);
        while let Some(from) = all.next {
            let query = Query::Names { account: self.account, from };
            let (head, page) = ask!(self.handle, at_least, query, Reply::Names)?;
            all.first.extend(page.first);
            all.later.extend(page.later);
            (all.ahead, all.next, at_least) = (page.ahead, page.next, head.id);
        }
        Ok(all)
    }

    /// The last so many events of a topic, oldest first.
    async fn last(
        &self,
        topic: Topic,
        limit: u32,
        at_least: BlockId,
    ) -> Result<Vec<Happening>, QueryError> {
        if limit == 0 {
            return Ok(Vec::new());
        }
        let wanted =
            Activity { topic, from: Millis::ZERO, to: Millis(u64::MAX), newest: true, limit };
        let query = Query::Activity { account: self.account, wanted };
        Ok(ask!(self.handle, at_least, query, Reply::Activity)?.1.items)
    }
}

/// For what the archive only adds.
pub async fn if_quick<T>(read: impl Future<Output = Result<T, QueryError>>) -> Option<T> {
    timeout(ARCHIVE_PATIENCE, read).await.ok()?.ok()
}
