//! Live orders that were placed before the archive begins. The state dates them, and their first
//! fill since then, if they have had one, gives their size.

use super::{Past, page_of};
use crate::error::Result;
use crate::venue::ask;
use kestrel_types::*;
use lru::LruCache;
use parking_lot::Mutex;
use std::{collections::HashMap, num::NonZero};

const SIZES_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();
/// The pages of fills that one read goes through. The next goes on where it stopped.
const PAGES_MAX: usize = 8;

/// How far the search for an order's first size has come.
#[derive(Clone, Copy)]
enum Search {
    /// It has no fill before this time.
    From(Millis),
    Found(Lots),
}

/// The searches so far, since bots ask for their orders again and again.
pub struct FirstSizes(Mutex<LruCache<(AccountId, ClientOrderId, Millis), Search>>);

impl Default for FirstSizes {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SIZES_MAX)))
    }
}

/// Whether an order of this time, which is late by up to a ten-thousandth of its age, may be from before
/// a step back. Its fills may then have earlier times, where the search does not look.
fn may_predate(time: Millis, stepped_back_from: Millis, now: Millis) -> bool {
    time.0.saturating_sub(now.0.saturating_sub(time.0) / 10_000) <= stepped_back_from.0
}

impl Past<'_> {
    /// Tells when each such order among these was placed, and with what size. False if some size
    /// is only the least that it can have been.
    pub(super) async fn restate(self, stories: &mut [Option<OrderStory>]) -> Result<bool> {
        let aged =
            stories.iter_mut().flatten().filter(|it| it.fate.is_live() && it.stated.is_none());
        let mut aged = Vec::from_iter(aged);
        if aged.is_empty() || !self.venue.rules().await?.dates_orders() {
            return Ok(true);
        }
        let mut is_in_order = true;
        for page in aged.chunks_mut(PAGE_MAX as usize) {
            let orders = page.iter().map(|it| it.id).collect();
            let query = Query::OrderTimes { account: self.account, orders };
            let (head, (times, furthest)) =
                ask!(self.venue, query, Reply::OrderTimes(it, back) => (it, back))?;
            is_in_order &=
                !times.iter().flatten().any(|time| may_predate(*time, furthest, head.time));
            for (story, time) in page.iter_mut().zip(times) {
                story.stated = time.map(|time| (time, story.lots));
            }
        }
        let sizes = &self.venue.first_sizes.0;
        let begin = |it: &&mut OrderStory| {
            let time = it.stated?.0;
            let known = sizes.lock().get(&(self.account, it.id, time)).copied();
            Some((it.id, known.unwrap_or(Search::From(time))))
        };
        let mut searches = aged.iter().filter_map(begin).collect();
        // A bot needs its orders even while the records are away.
        let is_whole = self.find_first_fills(&mut searches).await.unwrap_or(false);
        for story in aged {
            let Some((time, size)) = &mut story.stated else { continue };
            let mut search = searches[&story.id];
            match search {
                Search::Found(first) => *size = first.max(*size),
                Search::From(_) if is_whole => search = Search::Found(*size),
                Search::From(_) => {}
            }
            sizes.lock().put((self.account, story.id, *time), search);
        }
        Ok(is_whole && is_in_order)
    }

    /// Notes each order's size before its first fill. True if those that are left have had none.
    async fn find_first_fills(self, searches: &mut HashMap<ClientOrderId, Search>) -> Result<bool> {
        for pages in 0.. {
            let starts = searches.values().filter_map(|it| match it {
                Search::From(time) => Some(*time),
                Search::Found(_) => None,
            });
            let Some(from) = starts.min() else { break };
            if pages == PAGES_MAX {
                return Ok(false);
            }
            let wanted = Activity { limit: PAGE_MAX, ..page_of(Topic::Fills, Some(from), None) };
            let fills = self.events(wanted).await?.items;
            for Happening { head, event, .. } in &fills {
                if let Event::Filled(fill) = event
                    && let Some(search) = fill.client_id.and_then(|id| searches.get_mut(&id))
                    && matches!(*search, Search::From(time) if time <= head.time)
                {
                    *search = Search::Found(fill.lots + fill.lots_left);
                }
            }
            let Some(last) = fills.last().filter(|_| fills.len() >= PAGE_MAX as usize) else {
                break;
            };
            for search in searches.values_mut() {
                if let Search::From(time) = search {
                    *time = (last.head.time + Millis(1)).max(*time);
                }
            }
        }
        Ok(true)
    }
}
