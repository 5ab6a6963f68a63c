//! Orders that were placed before the archive begins. The state dates them, and the records have
//! the fills that make up their first sizes.

use super::Past;
use crate::error::Result;
use crate::venue::ask;
use kestrel_types::*;
use lru::LruCache;
use parking_lot::Mutex;
use std::{collections::HashMap, num::NonZero};

const TALLIES_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();
/// The pages of fills that one read goes through. The next goes on where it stopped.
const PAGES_MAX: usize = 9;
/// The first is short, since mostly only the newest fills are wanted.
const FIRST_PAGE_ROWS: u32 = 100;
/// The fills from before its place among which an order with a native id is looked for.
const LOOK_BACK_ROWS: usize = PAGE_MAX as usize;

/// An order. An id that the venue did not give out can recur, so that goes with its first place.
type Name = (AccountId, ClientOrderId, Option<OrderId>);

/// The counts so far, since bots ask for their orders again and again.
pub struct FirstSizes(Mutex<LruCache<Name, Tally>>);

impl Default for FirstSizes {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(TALLIES_MAX)))
    }
}

/// An order's fills, counted in passes that each go back to where the last began.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// Its first place, unless its id is enough.
    order_id: Option<OrderId>,
    /// The pass takes the blocks after `floor`, up to `top`.
    floor: BlockId,
    top: BlockId,
    /// Its time and open size at `top`. While those stand, it has had no fill.
    state: Option<(Millis, Lots)>,
    /// Where the pass goes on, unless it is done.
    past: Option<RecordPlace>,
    filled: Lots,
    /// Its size when a pass was last done.
    size: Lots,
    /// Whether it may have fills that cannot be counted.
    is_cut: bool,
    /// The records that it has read may have lacked fills from before this time.
    whole_since: Millis,
    /// While it is not known whether it traded before it took its place, how many more fills to look at.
    look_back: Option<usize>,
}

impl Tally {
    /// Begins a pass if the last is done, and the order has changed since.
    fn catch_up(&mut self, head: BlockId, story: &OrderStory) {
        let state = story.stated.map(|(time, _)| (time, story.lots));
        if self.past.is_none() && self.state != state {
            (self.floor, self.top, self.state) = (self.floor.max(self.top), head, state);
            self.past = Some(RecordPlace::before(head.next()));
        }
    }

    fn open_lots(&self) -> Lots {
        self.state.unwrap_or_default().1
    }

    /// Takes a fill with its id.
    fn count(&mut self, story: &OrderStory, place: RecordPlace, fill: &Fill) {
        let is_own = match (self.order_id, fill.order_id) {
            (None, _) => true,
            (first, named @ Some(_)) => first <= named,
            // Before rules 4 only its size ties a fill to its order.
            (_, None) => fill.lots_left == self.open_lots() + self.filled,
        };
        if Some(place) >= self.past {
        } else if is_own && place.block > self.floor {
            self.filled += fill.lots;
        } else if self.look_back.take().is_some() {
            // Before rules 4, nothing tells a replace from a cancel and a new order of that id.
            self.is_cut |= fill.lots_left != Lots::ZERO
                && (fill.market, fill.tag.or(story.tag())) == (story.market, story.tag())
                && story.terms.is_none_or(|it| it.side == fill.side);
        }
    }

    /// `last` is the account's last update.
    fn turn_page(&mut self, id: ClientOrderId, page: &RecordsPage, last: UpdateSeq) {
        let Some(past) = self.past else { return };
        self.whole_since = self.whole_since.max(page.whole_since.unwrap_or_default());
        // Any id may look like one of the venue's, and then mostly names an update that is yet to come.
        let is_undated = self.order_id.is_none() && self.floor == BlockId::default();
        let is_numbered = is_undated && !id.was_numbered_after(last);
        let is_before = |RecordPlace { block, update, .. }| {
            block <= self.floor || (is_numbered && id.was_numbered_after(update))
        };
        let is_through = page.records.last().is_some_and(|it| is_before(it.place));
        if let Some(left) = self.look_back {
            let seen = page.records.iter().filter(|it| it.place < past && is_before(it.place));
            let left = left.saturating_sub(seen.count());
            self.look_back = Some(left).filter(|left| *left > 0 && page.next.is_some());
            self.is_cut |=
                self.look_back.is_none() && (page.next.is_some() || page.whole_since.is_some());
        }
        let is_done = is_through && self.look_back.is_none();
        self.past = page.next.filter(|_| !is_done).map(|next| next.min(past));
        if self.past.is_none() {
            self.size = self.open_lots() + self.filled;
        }
    }
}

/// Whether an archive that lacks some order's placing may have begun this one's size at a replace.
/// Only of a live order, or an id that the venue gave out, does it say so.
fn may_lack_fills(story: &OrderStory, dates_orders: bool) -> bool {
    story.stated.is_some() && !(dates_orders && (story.id.is_numbered() || story.fate.is_live()))
}

impl Past<'_> {
    /// Tells when each such order among these, which are as of `head`, was placed and with what
    /// size. False if some of that is not known.
    pub(super) async fn restate(
        self,
        head: BlockHead,
        stories: &mut [Option<OrderStory>],
    ) -> Result<bool> {
        let is_aged = |it: &&mut OrderStory| match it.stated {
            Some((_, size)) => size == Lots::ZERO && !it.fate.is_refusal(),
            None => it.fate.is_live(),
        };
        let dates_orders = self.venue.rules().await?.dates_orders();
        let is_sure = !stories.iter().flatten().any(|it| may_lack_fills(it, dates_orders));
        let mut aged = Vec::from_iter(stories.iter_mut().flatten().filter(is_aged));
        if aged.is_empty() || !dates_orders {
            return Ok(aged.is_empty() && is_sure);
        }
        let places = self.date(head, &mut aged).await?;
        let kept = &self.venue.first_sizes.0;
        let resume = |it: &&mut OrderStory| {
            it.stated?;
            let origin = places.get(&it.id).map(|place| place.origin);
            let order_id = if it.id.is_numbered() { None } else { Some(origin?.0) };
            let floor = origin.unwrap_or_default().1;
            let may_be_older = order_id.is_some() && floor == BlockId::default();
            let look_back = may_be_older.then_some(LOOK_BACK_ROWS);
            let new = Tally { order_id, floor, look_back, ..Tally::default() };
            let known = kept.lock().get(&(self.account, it.id, order_id)).copied();
            Some((it.id, (**it, known.filter(|it| it.top <= head.id).unwrap_or(new))))
        };
        let mut tallies = aged.iter().filter_map(resume).collect();
        // A bot needs its orders even while the records are away.
        let mut is_whole = self.count_fills(head.id, &mut tallies).await.is_ok();
        for story in aged {
            let Some(((_, size), (_, tally))) = story.stated.as_mut().zip(tallies.get(&story.id))
            else {
                story.stated.iter_mut().for_each(|(_, size)| *size = story.lots.max(*size));
                is_whole = false;
                continue;
            };
            *size = tally.size.max(story.lots + tally.filled);
            let not_before = places.get(&story.id).map_or(Millis::ZERO, |it| it.not_before);
            is_whole &= tally.past.is_none() && !tally.is_cut && tally.whole_since <= not_before;
            kept.lock().put((self.account, story.id, tally.order_id), *tally);
        }
        Ok(is_whole && is_sure)
    }

    /// Finds their places, and gives a time to those that have none, unless they have ended or moved
    /// since `head`.
    async fn date(
        self,
        head: BlockHead,
        aged: &mut [&mut OrderStory],
    ) -> Result<HashMap<ClientOrderId, OrderTime>> {
        let mut places = HashMap::new();
        for page in aged.chunks_mut(PAGE_MAX as usize) {
            let orders = page.iter().map(|it| it.id).collect();
            let query = Query::OrderTimes { account: self.account, orders };
            let (_, times) = ask!(self.venue, query, Reply::OrderTimes(it) => it)?;
            for (story, place) in page.iter_mut().zip(times) {
                let place = place.filter(|it| it.after < head.id);
                story.stated = story.stated.or(place.map(|it| (it.time, story.lots)));
                places.extend(place.map(|it| (story.id, it)));
            }
        }
        Ok(places)
    }

    async fn count_fills(
        self,
        head: BlockId,
        tallies: &mut HashMap<ClientOrderId, (OrderStory, Tally)>,
    ) -> Result<()> {
        let all =
            RecordsQuery::new(Subject::Account(self.account), RecordKinds::of(&[RecordKind::Fill]));
        for pages in 0.. {
            tallies.values_mut().for_each(|(story, tally)| tally.catch_up(head, story));
            let past = tallies.values().filter_map(|it| it.1.past).max();
            if past.is_none() || pages == PAGES_MAX {
                break;
            }
            let limit = if pages == 0 { FIRST_PAGE_ROWS } else { PAGE_MAX };
            let query = RecordsQuery { newest_first: true, past, limit, ..all.clone() };
            let end = Query::StreamEnd(Stream::Account(self.account));
            let end = async { ask!(self.venue, end, Reply::StreamEnd(it) => UpdateSeq(it)) };
            let (page, (_, last)) = tokio::try_join!(self.records(&query), end)?;
            for Recorded { place, event, .. } in &page.records {
                if let Event::Filled(fill) = event
                    && let Some((story, tally)) = fill.client_id.and_then(|id| tallies.get_mut(&id))
                {
                    tally.count(story, *place, fill);
                }
            }
            tallies.iter_mut().for_each(|(id, (_, tally))| tally.turn_page(*id, &page, last));
        }
        Ok(())
    }
}
