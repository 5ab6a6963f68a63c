//! Follows an account's orders from a list of them on, through its events.

use crate::past::{OrderList, PAGE_ROWS};
use foldhash::HashMap;
use kestrel_types::*;
use std::collections::VecDeque;

#[derive(Default)]
pub struct LiveOrders {
    /// Boxed, since over half of a table can be empty.
    stories: HashMap<ClientOrderId, Box<OrderStory>>,
    tags: HashMap<OrderTag, ClientOrderId>,
    /// The names of the last page of accepted orders that have ended.
    ended: VecDeque<(ClientOrderId, Option<OrderTag>)>,
    /// The block of the list.
    listed: BlockId,
    /// Until the events have passed that, the block of the last one in each listed story.
    told_to: HashMap<ClientOrderId, Option<BlockId>>,
}

impl LiveOrders {
    pub fn new(list: &OrderList) -> Self {
        let mut this = Self { listed: list.head.id, ..Self::default() };
        // Growing by halves would leave as much memory behind again.
        this.stories.reserve(list.live());
        this.told_to.reserve(list.live());
        this.ended.extend(list.unlisted.iter().map(|id| (*id, None)));
        for story in list.stories.iter().filter(|it| !it.fate.is_refusal()) {
            if story.fate.is_live() {
                this.told_to.insert(story.id, story.changed.map(|it| it.0));
            }
            this.note(*story);
        }
        this
    }

    pub fn count(&self) -> usize {
        self.stories.len()
    }

    /// Takes an accepted order's latest state.
    fn note(&mut self, story: OrderStory) {
        if story.fate.is_live() {
            self.tags.extend(story.tag().zip(Some(story.id)));
            self.stories.insert(story.id, story.into());
            return;
        }
        if let Some(tag) = self.stories.remove(&story.id).and_then(|it| it.tag())
            && self.tags.get(&tag) == Some(&story.id)
        {
            self.tags.remove(&tag);
        }
        if self.ended.len() >= PAGE_ROWS {
            self.ended.pop_front();
        }
        self.ended.push_back((story.id, story.tag()));
    }

    fn has_namesake(&self, refused: &OrderStory) -> bool {
        let tag = refused.tag();
        tag.is_some_and(|tag| self.tags.contains_key(&tag))
            || self.ended.iter().any(|it| it.0 == refused.id || (tag.is_some() && it.1 == tag))
    }

    /// The order that an event is about, as it is afterwards, unless that is no news.
    pub fn follow(&mut self, Happening { head, event, .. }: &Happening) -> Option<OrderStory> {
        let id = OrderStep::of(event)?.id;
        if head.id > self.listed {
            self.told_to = HashMap::default();
        } else if self.told_to.get(&id).is_none_or(|told| Some(head.id) <= *told) {
            return None;
        }
        let story = OrderStory::after(self.stories.get(&id).map(|it| **it), *head, event)?;
        if matches!(event, Event::Declined { .. }) {
            return Some(story).filter(|it| !self.has_namesake(it));
        }
        self.note(story);
        Some(story)
    }
}

/// Tells each order that its turn has rejected as one that was never placed, as its answer does.
pub fn decline_rejected(events: &mut [Happening]) {
    let is_rejection = |it: &Happening| {
        matches!(it.event, Event::Removed { reason: RemoveReason::Rejected(_), .. })
    };
    if !events.iter().any(is_rejection) {
        return;
    }
    let mut placed_at = HashMap::default();
    for at in 0..events.len() {
        let Some(OrderStep { id, .. }) = OrderStep::of(&events[at].event) else { continue };
        let earlier = placed_at.remove(&id);
        match events[at].event {
            Event::Placed { .. } => _ = placed_at.insert(id, at),
            Event::Removed { reason: RemoveReason::Rejected(reason), .. } => {
                let placing =
                    earlier.map(|it| std::mem::replace(&mut events[it].event, Event::Done));
                if let Some(Event::Placed { order, extras, .. }) = placing {
                    events[at].event = Event::Declined { order, extras, reason };
                }
            }
            _ => {}
        }
    }
}

/// Hyperliquid too tells a superseded order's end after its successor, and clients count on that. Others go by the
/// last word on a tag, so a successor that has the same one is told again.
pub fn successor_to_repeat(told: &[OrderStory]) -> Option<OrderStory> {
    let [.., new, old] = told else { return None };
    let is_superseded = old.fate == OrderFate::Removed(RemoveReason::Superseded);
    (is_superseded && old.tag().is_some() && old.tag() == new.tag()).then_some(*new)
}

/// The orders that the venue removed, and of which their sender did not ask for that.
pub fn removed_unasked(events: &[Happening]) -> Vec<(MarketId, ClientOrderId)> {
    let (mut removed, mut immediate) = (Vec::new(), None);
    for Happening { event, .. } in events {
        match *event {
            Event::Placed { order, ref extras, .. } => {
                let waits = extras.as_ref().is_some_and(|it| it.trigger.is_some());
                immediate = (order.tif.is_immediate() && !waits).then_some(order.client_id);
            }
            // The rest of an immediate order is told in its answer, but that of a stop is not.
            Event::Removed { client_id, reason: RemoveReason::Unfilled, .. }
                if immediate == Some(client_id) => {}
            Event::Removed {
                reason:
                    RemoveReason::CancelAll | RemoveReason::Superseded | RemoveReason::Rejected(_),
                ..
            } => {}
            Event::Removed { client_id, market, .. } => removed.push((market, client_id)),
            _ => {}
        }
    }
    removed
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ClientOrderId = ClientOrderId(7);
    const MARKET: MarketId = MarketId(0);

    fn at(block: usize, event: Event) -> Happening {
        let id = std::iter::successors(Some(BlockId::FIRST), |it| Some(it.next())).nth(block);
        let head = BlockHead { id: id.unwrap(), time: Millis(block as u64), count: 0 };
        Happening { head, update: UpdateSeq(block as u64), place: 0, event }
    }

    fn resized(lots: u64) -> Event {
        let (order_id, price, lots) = (OrderId(1), Ticks(9), Lots(lots));
        Event::Replaced { client_id: ID, market: MARKET, order_id, price, lots }
    }

    #[test]
    fn an_event_is_news_only_if_the_listed_order_does_not_have_it() {
        let events = [50, 40, 30, 20, 10].map(resized).into_iter().enumerate();
        let events = Vec::from_iter(events.map(|(block, event)| at(block, event)));
        let mut list = OrderList::default();
        // Its page was read at block 1, and the list's last at block 3.
        list.stories.extend(OrderStory::after(None, events[1].head, &events[1].event));
        list.head = events[3].head;
        let mut orders = LiveOrders::new(&list);
        let ended = Event::Cancelled { client_id: ClientOrderId(8), market: MARKET, lots: Lots(1) };
        assert_eq!(orders.follow(&at(0, ended)), None);
        let told = events.iter().filter_map(|it| orders.follow(it)).map(|it| it.lots.0);
        assert_eq!(Vec::from_iter(told), [30, 20, 10]);
    }
}
