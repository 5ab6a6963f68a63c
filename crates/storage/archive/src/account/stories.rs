//! Finds what became of orders, by going back through only the pages that mention them.

use super::{Lead, Past};
use crate::reader::{Found, answer};
use crate::scan::{Key, Stop};
use crate::topics::{self, Part};
use kestrel_types::*;
use rustc_hash::FxHashMap;
use std::io;

/// The search for one order.
struct Search {
    id: ClientOrderId,
    /// Events after this block, or after this place in the stream, are not of this order.
    as_of: BlockId,
    ended: Option<(UpdateSeq, u32)>,
    /// A later order with the same id and another tag is not the one.
    tag: Option<OrderTag>,
    /// Its present, if it is live.
    live: Option<OrderStory>,
    /// The last event of each [`Part`], newest first.
    found: Vec<(Part, BlockHead, Event)>,
    /// What it traded before it was last replaced.
    filled: Lots,
    /// The same as that replace told it, which needs no earlier event.
    told: Lots,
    /// What has been told after a replace that the search is about to meet.
    telling: Lots,
    /// The last refused order with its id. That is told only if none was accepted.
    refused: Option<OrderStory>,
    /// The end of one that its turn rejected, until the search has passed its placing too.
    rejection: Option<Event>,
}

impl Search {
    fn new((id, as_of): (ClientOrderId, BlockId)) -> Self {
        let (found, filled, told, telling) = Default::default();
        Self {
            id,
            as_of,
            ended: None,
            tag: None,
            live: None,
            found,
            filled,
            told,
            telling,
            refused: None,
            rejection: None,
        }
    }

    fn has(&self, part: Part) -> bool {
        self.found.iter().any(|it| it.0 == part)
    }

    fn is_done(&self) -> bool {
        self.has(Part::Begun)
    }

    fn wants(&self, part: Part) -> bool {
        !self.is_done() && (!self.has(part) || (part == Part::Used && self.has(Part::Replaced)))
    }

    /// Whether an event is too late to be of this order.
    fn is_before(&self, it: &Happening) -> bool {
        it.head.id > self.as_of || self.ended.is_some_and(|end| (it.update, it.place) > end)
    }

    /// Takes an event with its id that is not too late. They come newest first.
    fn offer(&mut self, Happening { head, update, place, event }: &Happening) {
        if let Event::FilledSoFar(it) = event {
            self.telling = it.lots;
            return;
        }
        let part = Part::of(event);
        let told = (part == Part::Replaced).then(|| std::mem::take(&mut self.telling));
        if !self.wants(part) {
            return;
        }
        if let Some(end) = self.rejection.take_if(|_| matches!(event, Event::Placed { .. })) {
            // It has traded nothing, so it had shrunk to the size with which it ended.
            let placed = OrderStory::after(None, *head, event).zip(OrderStep::of(&end));
            let placed = placed.and_then(|(placed, end)| {
                Some(OrderStory { stated: Some((head.time, end.lots?)), ..placed })
            });
            self.refused = self.refused.or_else(|| OrderStory::after(placed, *head, &end));
            return;
        }
        if self.rejection.is_some() {
            return;
        }
        let is_refusal = OrderStep::of(event).is_some_and(|it| it.fate.is_refusal());
        if is_refusal && self.ended != Some((*update, *place)) {
            match event {
                Event::Declined { .. } => {
                    self.refused = self.refused.or_else(|| OrderStory::after(None, *head, event))
                }
                _ => self.rejection = Some(event.clone()),
            }
            return;
        }
        if part == Part::Used && self.has(Part::Replaced) {
            self.filled += if let Event::Filled(fill) = event { fill.lots } else { Lots::ZERO };
            return;
        }
        self.found.push((part, *head, event.clone()));
        self.told = told.unwrap_or(self.told);
        let begun = OrderTerms::of(event);
        if self.tag.is_some() && begun.is_some_and(|it| it.extras.tag != self.tag) {
            (self.found, self.filled, self.told) = Default::default();
        }
    }

    fn story(&self, has_numbered_ids: bool) -> Option<OrderStory> {
        let can_be_counted = self.id.is_numbered() || self.live.is_some();
        let is_cut = has_numbered_ids && can_be_counted && !self.is_done();
        let step = |story, (part, head, event): &(_, _, _)| {
            let story = OrderStory::after(story, *head, event)?;
            let size = if is_cut { Lots::ZERO } else { story.lots + self.filled.max(self.told) };
            let replaced = (*part == Part::Replaced).then_some((head.time, size));
            Some(OrderStory { stated: replaced.or(story.stated), ..story })
        };
        self.found.iter().rev().fold(self.live, step).or(self.refused)
    }
}

/// The searches for one id, by their places in a list. A maker may use an id thousands of times, so an event goes only
/// to those that have begun and are not done.
#[derive(Default)]
struct Seekers {
    /// The one that begins first, which is the newest, is last.
    waiting: Vec<usize>,
    active: Vec<usize>,
}

impl Seekers {
    fn want(&self, part: Part, searches: &[Search]) -> bool {
        !self.waiting.is_empty() || self.active.iter().any(|at| searches[*at].wants(part))
    }

    fn offer(&mut self, it: &Happening, searches: &mut [Search]) {
        while let Some(at) = self.waiting.pop_if(|at| !searches[*at].is_before(it)) {
            self.active.push(at);
        }
        self.active.retain(|&at| {
            searches[at].offer(it);
            !searches[at].is_done()
        });
    }
}

impl Past<'_> {
    /// Answers [`Query::Stories`]. `live` is what the state has of those orders.
    pub fn stories(&self, orders: &Orders, live: &[OrderInfo]) -> Result<Stories, QueryError> {
        let by_id = |ids: &[_]| self.tell(ids.iter().copied().map(Search::new).collect(), false);
        let mut stories = answer(match orders {
            Orders::Named(OrderRef::Id(id)) if live.is_empty() => by_id(&[(*id, self.head)]),
            Orders::Named(OrderRef::Tag(tag)) if live.is_empty() => self.tagged(**tag),
            Orders::Named(_) | Orders::Open(_) => self.live(live),
            Orders::AsOf(ids) => by_id(ids),
            Orders::Ended(limit) => self.ended(PAGE_MAX.min(*limit)),
        })?;
        if !self.rules.remembers_triggers() {
            for story in stories.orders.iter_mut().flatten() {
                story.terms = story.terms.map(OrderTerms::without_fired_trigger);
            }
        }
        stories.next = live.get(OPEN_PAGE_MAX as usize - 1).map(|last| last.order_id);
        Ok(stories)
    }

    fn live(&self, orders: &[OrderInfo]) -> Found<Stories> {
        let search = |it: &OrderInfo| Search {
            live: Some(OrderStory::live(it)),
            ..Search::new((it.order.client_id, self.head))
        };
        self.tell(orders.iter().map(search).collect(), false)
    }

    fn ended(&self, limit: u32) -> Found<Stories> {
        let (from, to) = (Millis::ZERO, Millis(u64::MAX));
        let page = self.page(Activity { topic: Topic::Endings, from, to, newest: true, limit })?;
        let search = |it: &Happening| {
            let search = Search::new((OrderStep::of(&it.event)?.id, it.head.id));
            Some(Search { ended: Some((it.update, it.place)), ..search })
        };
        let last = &page[page.len().saturating_sub(limit as usize)..];
        self.tell(last.iter().filter_map(search).collect(), page.len() < limit as usize)
    }

    fn tagged(&self, tag: OrderTag) -> Found<Stories> {
        let name = topics::tag_name(self.account, tag);
        let has_tag = |it: &&Happening| {
            OrderTerms::of(&it.event).is_some_and(|it| it.extras.tag == Some(tag))
        };
        let mut refused = None;
        for lead in self.leads(Key::Orders(self.account, &|it| it == name), true) {
            let Lead { segment, offset, .. } = lead?;
            for it in self.events(&self.scan.pages(segment)?, offset)?.iter().rev().filter(has_tag)
            {
                if let Event::Placed { order, .. } = it.event {
                    let search = Search::new((order.client_id, self.head));
                    let told = self.tell(vec![Search { tag: Some(tag), ..search }], false)?;
                    let story = told.as_ref().ok().and_then(|it| it.orders[0]);
                    if !story.is_some_and(|it| it.fate.is_refusal()) {
                        return Ok(told);
                    }
                    refused = refused.or(story);
                    continue;
                }
                refused = refused.or_else(|| OrderStory::after(None, it.head, &it.event));
            }
        }
        self.conclude(vec![refused], true)
    }

    /// `is_short` says that older orders would have been wanted too.
    fn tell(&self, mut searches: Vec<Search>, is_short: bool) -> Found<Stories> {
        self.search(&mut searches)?;
        let is_short = is_short || !searches.iter().all(Search::is_done);
        self.conclude(
            searches.iter().map(|it| it.story(self.rules.serves_wallets())).collect(),
            is_short,
        )
    }

    fn conclude(&self, orders: Vec<Option<OrderStory>>, is_short: bool) -> Found<Stories> {
        Ok(match if is_short { self.lacking()? } else { None } {
            Some(QueryError::Unavailable) => Err(QueryError::Unavailable),
            Some(_) => Ok(Stories { orders, since: Some(self.whole_since()?), next: None }),
            None => Ok(Stories { orders, since: None, next: None }),
        })
    }

    fn search(&self, searches: &mut [Search]) -> io::Result<()> {
        let mut open = Vec::from_iter(0..searches.len());
        open.sort_by_key(|&at| (searches[at].as_of, searches[at].ended));
        let mut by_id = FxHashMap::<ClientOrderId, Seekers>::default();
        for &at in &open {
            by_id.entry(searches[at].id).or_default().waiting.push(at);
        }
        let mut by_name = FxHashMap::<u32, Vec<(ClientOrderId, Part)>>::default();
        for (&id, part) in by_id.keys().flat_map(|id| Part::ALL.map(|part| (id, part))) {
            by_name.entry(topics::order_name(self.account, id, part)).or_default().push((id, part));
        }
        let key = Key::Orders(self.account, &|name| by_name.contains_key(&name));
        for Stop { segment, .. } in self.scan.stops.iter().rev() {
            self.check_time()?;
            open.retain(|at| !searches[*at].is_done());
            if !open.iter().any(|at| searches[*at].as_of >= segment.first) {
                continue;
            }
            let Some(trail) = self.scan.trail(segment, key)? else { continue };
            for leads in trail.leads.chunk_by(|one, other| one.offset == other.offset).rev() {
                self.check_time()?;
                let mut wishes = leads.iter().flat_map(|lead| &by_name[&lead.name]);
                if !wishes.any(|(id, part)| by_id[id].want(*part, searches)) {
                    continue;
                }
                for it in self.events(&trail.pages, leads[0].offset)?.iter().rev() {
                    let id = match &it.event {
                        Event::FilledSoFar(it) => it.removed.is_none().then_some(it.client_id),
                        event => OrderStep::of(event).map(|step| step.id),
                    };
                    let Some(seekers) = id.and_then(|id| by_id.get_mut(&id)) else { continue };
                    seekers.offer(it, searches);
                    if seekers.active.len() > 1 {
                        self.check_time()?;
                    }
                }
            }
        }
        Ok(())
    }
}
