//! What a session must know of an account's orders and names when it begins.
//!
//! All that it relies on comes from the replicated state. The archive only adds to that, if it answers in time.

use super::{ask, venue::Venue};
use crate::known::{Known, KnownOrders};
use crate::{markets::Markets, names, session::Start};
use futures_util::future::try_join_all;
use kestrel_types::*;
use std::time::Duration;
use tokio::time::timeout;

/// The archive is asked about so many live orders at most, which bounds its work.
const STORIES_MAX: usize = 1_000;
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(1);

/// Reads each account's orders, and gives the markets.
pub async fn read(
    handle: &impl Venue,
    starts: &mut [Start],
    at_least: BlockId,
    trades: bool,
) -> Result<Markets, QueryError> {
    let accounts = starts.iter_mut().map(|start| async move {
        let reader = Reader { handle, account: start.account, at_least };
        start.orders = reader.all(start.after, trades).await?;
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
    /// Orders have the names that they had after this update.
    async fn all(&self, after: UpdateSeq, trades: bool) -> Result<KnownOrders, QueryError> {
        let (live, mut names) = match self.handle.rules().keeps_names() {
            true => tokio::try_join!(self.live_orders(), self.names())?,
            false => (self.live_stories().await?, Names::default()),
        };
        // It may have sent orders before the venue kept names.
        if trades && names.first.len() < NAMES_KEPT as usize {
            let ended = match self.handle.rules().keeps_names() {
                true => if_quick(self.last_ended()).await.unwrap_or_default(),
                false => self.last_ended().await?,
            };
            names.first.splice(..0, ended);
        }
        Ok(KnownOrders::inherit(live, names, after))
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
        if_quick(self.add_pasts(&mut all, at_least)).await;
        Ok(all)
    }

    /// The state does not say when an order last changed, or that it had a trigger which has fired.
    async fn add_pasts(&self, live: &mut [Known], as_of: BlockId) -> Result<(), QueryError> {
        let tagged = live.iter_mut().rev().filter(|it| it.story.tag().is_some());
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
            (all.ahead_until, all.next, at_least) = (page.ahead_until, page.next, head.id);
        }
        Ok(all)
    }

    /// The names among the last orders that have ended, oldest first.
    async fn last_ended(&self) -> Result<Vec<ClientOrderId>, QueryError> {
        let (from, to, limit) = (Millis::ZERO, Millis(u64::MAX), NAMES_KEPT as u32);
        let wanted = Activity { topic: Topic::Endings, from, to, newest: true, limit };
        let query = Query::Activity { account: self.account, wanted };
        let (_, page) = ask!(self.handle, self.at_least, query, Reply::Activity)?;
        let ids = page.items.iter().filter_map(|it| Some(OrderStep::of(&it.event)?.id));
        Ok(ids.filter(|id| names::is_given(*id)).collect())
    }
}

/// For what the archive only adds.
pub async fn if_quick<T>(read: impl Future<Output = Result<T, QueryError>>) -> Option<T> {
    timeout(ARCHIVE_PATIENCE, read).await.ok()?.ok()
}
