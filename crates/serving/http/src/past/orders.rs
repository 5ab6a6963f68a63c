//! What has become of an account's orders.

use super::{PAGE_ROWS, Partial, Past};
use crate::error::Result;
use crate::venue::{ask, holding};
use kestrel_gateway::Share;
use kestrel_types::*;
use std::collections::{HashMap, HashSet};

/// Orders, with their turn at the gateway's memory if they are more than a page.
#[derive(Default)]
pub struct OrderList {
    pub stories: Vec<OrderStory>,
    /// The block of the list. Only in one of several pages can a live order be as of an earlier one.
    pub head: BlockHead,
    /// The block of the page on which each live order was last read.
    read_at: HashMap<ClientOrderId, BlockId>,
    /// If a full page of endings has left older ones out, the time from which it has them all.
    pub cut: Option<Millis>,
    /// The ids of the ended orders that are left out, since their placing has left the archive.
    pub unlisted: Vec<ClientOrderId>,
    turn: Option<Share>,
}

impl OrderList {
    pub fn live(&self) -> usize {
        self.stories.iter().filter(|it| it.fate.is_live()).count()
    }

    /// It keeps its turn until the last is taken.
    pub fn newest_first(self) -> impl Iterator<Item = OrderStory> {
        holding(self.turn, self.stories.into_iter().rev())
    }

    /// Adds those of [`Past::forced_orders`] that lie within the time of its ended orders.
    pub fn add_forced(&mut self, mut forced: Vec<OrderStory>) {
        let is_within = |(block, time)| block <= self.head.id && Some(time) >= self.cut;
        forced.retain(|it| it.changed.is_some_and(is_within));
        let ended = self.stories.len() - self.live();
        let together = ended + forced.len();
        self.stories.splice(ended..ended, forced);
        self.stories[..together].sort_by_key(block_of);
    }

    fn add_page(&mut self, block: BlockId, page: Vec<Option<OrderStory>>) {
        self.read_at.extend(page.iter().flatten().map(|it| (it.id, block)));
        self.stories.extend(page.into_iter().flatten());
    }

    /// An order of an early page may have ended before the last. An ending from before its page is
    /// that of an earlier order with its id.
    fn drop_ended(&mut self, ended: &[OrderStory]) {
        let accepted = ended.iter().filter(|it| !it.fate.is_refusal());
        let endings: HashMap<_, _> = accepted.map(|it| (it.id, block_of(it))).collect();
        let read_at = std::mem::take(&mut self.read_at);
        self.stories.retain(|it| endings.get(&it.id).is_none_or(|at| *at <= Some(read_at[&it.id])));
    }

    /// Gives the time from which it has left none of them out, if it has left out any.
    fn add_ended(&mut self, ended: Vec<OrderStory>) -> Option<Millis> {
        self.drop_ended(&ended);
        self.stories.splice(..0, ended);
        drop_refused_namesakes(&mut self.stories);
        // Clients cannot read a list in which one order has no side or price.
        let unlisted = Vec::from_iter(self.stories.extract_if(.., |it| it.terms.is_none()));
        self.unlisted = unlisted.iter().map(|it| it.id).collect();
        unlisted.iter().filter_map(|it| Some(it.changed?.1 + Millis(1))).max()
    }
}

fn block_of(story: &OrderStory) -> Option<BlockId> {
    story.changed.map(|it| it.0)
}

/// Clients keep orders by name, and would take such a refusal for the end of the real order.
fn drop_refused_namesakes(stories: &mut Vec<OrderStory>) {
    let (mut ids, mut tags) = (HashSet::new(), HashSet::new());
    for it in stories.iter().filter(|it| !it.fate.is_refusal()) {
        ids.insert(it.id);
        tags.extend(it.tag());
    }
    // Only its placing told an ended order's tag, so one that has lost that may have had any.
    let unknown_until = stories.iter().filter(|it| it.terms.is_none()).filter_map(block_of).max();
    let is_namesake = |it: &OrderStory| {
        ids.contains(&it.id)
            || it.tag().is_some_and(|tag| tags.contains(&tag))
            || (it.tag().is_some() && block_of(it) <= unknown_until)
    };
    stories.retain(|it| !(it.fate.is_refusal() && is_namesake(it)));
}

impl Past<'_> {
    /// Live orders, in the order in which they took their places in their queues.
    pub async fn open_orders(self) -> Result<Partial<OrderList>> {
        let mut since = None;
        let (mut list, mut next) = (OrderList::default(), Some(OrderId(0)));
        while let Some(after) = next {
            let (head, page) = self.stories(Orders::Open(after)).await?;
            (list.head, next, since) = (head, page.next, since.max(page.since));
            if next.is_some() && list.turn.is_none() {
                list.turn = Some(self.venue.long_list_turn(self.party).await?);
                // Growing by halves would leave as much memory behind again.
                let (_, account) =
                    ask!(self.venue, Query::Account(self.account), Reply::Account(it) => it)?;
                list.stories.reserve_exact(account.open_orders as usize + PAGE_ROWS);
                list.read_at.reserve(account.open_orders as usize);
            }
            list.add_page(head.id, page.orders);
        }
        // One that was replaced between two pages is in both.
        let mut seen = HashSet::with_capacity(list.stories.len());
        list.stories.reverse();
        list.stories.retain(|it| seen.insert(it.id));
        list.stories.reverse();
        Ok(Partial { value: list, since })
    }

    /// The last page of orders that have ended, oldest first, and then the live ones.
    pub async fn all_orders(self) -> Result<Partial<OrderList>> {
        let Partial { value: mut list, since: sizes_since } = self.open_orders().await?;
        let Partial { value: (ended, cut), since } = self.ended_by(list.head).await?;
        let since = since.max(list.add_ended(ended));
        // Clients take a short page for the whole past.
        let is_short = list.stories.iter().filter(|it| !it.fate.is_live()).count() < PAGE_ROWS;
        let since = since.max(cut.filter(|_| is_short));
        Ok(Partial { value: OrderList { cut, ..list }, since: since.max(sizes_since) })
    }

    /// The last page of orders that had ended by a block, and its [`OrderList::cut`].
    async fn ended_by(self, head: BlockHead) -> Result<Partial<(Vec<OrderStory>, Option<Millis>)>> {
        let mut limit = PAGE_ROWS;
        loop {
            let (_, Stories { orders, since, .. }) =
                self.stories(Orders::Ended(limit as u32)).await?;
            let is_full = orders.len() >= limit;
            let mut ended = Vec::from_iter(orders.into_iter().flatten());
            ended.retain(|it| block_of(it) <= Some(head.id));
            if is_full && ended.len() < PAGE_ROWS && limit < PAGE_MAX as usize {
                limit = PAGE_MAX as usize;
                continue;
            }
            let has_more = is_full || ended.len() > PAGE_ROWS;
            ended.drain(..ended.len().saturating_sub(PAGE_ROWS));
            let oldest = ended.first().and_then(|it| it.changed).map_or(head.time, |it| it.1);
            let cut = has_more.then_some(oldest + Millis(1));
            return Ok(Partial { value: (ended, cut), since });
        }
    }

    /// The last order of that name. With `since`, another may yet have ended before then.
    pub async fn order(self, name: OrderRef) -> Result<Partial<Option<OrderStory>>> {
        let (story, since) = self.named(name.clone()).await?;
        if let (OrderRef::Id(id), None) = (&name, story)
            && let Some(forced) = self.forced_orders().await?.into_iter().find(|it| it.id == *id)
        {
            return Ok(Some(forced).into());
        }
        let Some(from) = since.filter(|_| story.is_none_or(|it| it.fate.is_refusal())) else {
            return Ok(Partial { value: story, since });
        };
        let traded = match self.last_traded(&name, from).await {
            Err(_) if story.is_some() => None,
            traded => traded?,
        };
        let Some(traded) = traded else { return Ok(Partial { value: story, since }) };
        // The archive finds a tag only by its placing, but may have the end under an id that cannot recur.
        if let OrderRef::Tag(_) = name
            && traded.id.is_numbered()
            && let (Some(end), since) = self.named(OrderRef::Id(traded.id)).await?
            && end.terms.is_none()
        {
            return Ok(Partial { value: Some(end), since });
        }
        Ok(Partial { value: Some(traded), since })
    }

    async fn named(self, name: OrderRef) -> Result<(Option<OrderStory>, Option<Millis>)> {
        let (_, Stories { orders, since, .. }) = self.stories(Orders::Named(name)).await?;
        Ok((orders.into_iter().flatten().next(), since))
    }

    /// If it has an accepted order for each that is open or named, `since` says that a size is in doubt.
    pub(super) async fn stories(self, orders: Orders) -> Result<(BlockHead, Stories)> {
        let is_present = matches!(orders, Orders::Open(_) | Orders::Named(_));
        let query = Query::Stories { account: self.account, orders };
        let (head, mut stories) = ask!(self.venue, query, Reply::Stories(it) => it)?;
        let are_found = stories.orders.iter().all(|it| it.is_some_and(|it| !it.fate.is_refusal()));
        if is_present && self.restate(head, &mut stories.orders).await? && are_found {
            stories.since = None;
        }
        Ok((head, stories))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(number: u64) -> BlockId {
        BlockId { number: BlockNumber(number), lane: Lane::Fast }
    }

    fn story(id: u64, fate: OrderFate, changed: Option<u64>) -> OrderStory {
        let (id, market, lots) = (ClientOrderId(id), MarketId(0), Lots(1));
        let changed = changed.map(|number| (block(number), Millis(number)));
        OrderStory { id, market, fate, lots, terms: None, stated: None, changed }
    }

    fn refused(id: u64, tag: Option<u128>, block: u64) -> OrderStory {
        let extras = OrderExtras { tag: tag.map(OrderTag), trigger: None };
        let (side, price, tif) = (Side::Buy, Ticks(9), TimeInForce::PostOnly);
        let terms = Some(OrderTerms { side, price, tif, reduce_only: false, extras });
        OrderStory { terms, ..story(id, OrderFate::Rejected(Reject::WouldCross), Some(block)) }
    }

    #[test]
    fn no_refusal_is_listed_under_an_accepted_orders_tag_whenever_that_was_stated() {
        for at in [1, 9].map(Millis) {
            let stated = Some((at, Lots(1)));
            let accepted = OrderStory { fate: OrderFate::Open, stated, ..refused(1, Some(7), 1) };
            let namesake =
                OrderStory { stated: Some((Millis(5), Lots(1))), ..refused(2, Some(7), 5) };
            let mut stories = vec![namesake, refused(3, Some(8), 6), accepted];
            drop_refused_namesakes(&mut stories);
            assert_eq!(Vec::from_iter(stories.iter().map(|it| it.id.0)), [3, 1]);
        }
    }

    #[test]
    fn no_refusal_is_listed_under_a_name_that_an_aged_order_may_have_had() {
        let mut list = OrderList::default();
        list.add_ended(vec![
            refused(1, None, 2),
            refused(2, Some(7), 3),
            refused(3, None, 4),
            story(1, OrderFate::Filled, Some(5)),
            refused(4, Some(8), 6),
        ]);
        assert_eq!(Vec::from_iter(list.stories.iter().map(|it| it.id.0)), [3, 4]);
        assert_eq!(list.unlisted, [ClientOrderId(1)]);
    }

    #[test]
    fn a_list_is_whole_only_from_after_the_last_ending_that_it_leaves_out() {
        let ended = [(1, 5), (2, 9)].map(|(id, at)| story(id, OrderFate::Cancelled, Some(at)));
        assert_eq!(OrderList::default().add_ended(ended.into()), Some(Millis(10)));
    }

    #[test]
    fn only_an_ending_after_its_page_takes_a_live_order_off_the_list() {
        // An archive that has dropped an order's events does not know when it last changed.
        for changed in [None, Some(5)] {
            let page = |ids: [u64; 3]| ids.map(|id| Some(story(id, OrderFate::Open, changed)));
            let mut list = OrderList::default();
            list.add_page(block(10), page([1, 2, 3]).into());
            list.add_page(block(20), page([4, 5, 6]).into());
            let ended = [(1, 4), (4, 4), (2, 5), (3, 11)];
            list.drop_ended(&ended.map(|(id, at)| story(id, OrderFate::Cancelled, Some(at))));
            assert_eq!(Vec::from_iter(list.stories.iter().map(|it| it.id.0)), [1, 2, 4, 5, 6]);
        }
    }
}
