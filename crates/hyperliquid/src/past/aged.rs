//! Live orders that were placed before the archive begins. The state dates them, and their first
//! fill since then, if they have had one, gives their size.

use super::{Past, page_of, records::SEARCH_PAGES_MAX};
use crate::error::Result;
use crate::venue::ask;
use kestrel_types::*;
use lru::LruCache;
use parking_lot::Mutex;
use std::{collections::HashMap, num::NonZero};

const SIZES_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();

/// The sizes that have been found, since bots ask for their orders again and again.
pub struct FirstSizes(Mutex<LruCache<(AccountId, ClientOrderId, Millis), Lots>>);

impl Default for FirstSizes {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SIZES_MAX)))
    }
}

impl Past<'_> {
    /// Tells when each such order among these was placed, and with what size.
    pub(super) async fn restate(self, stories: &mut [Option<OrderStory>]) -> Result<()> {
        let aged =
            stories.iter_mut().flatten().filter(|it| it.fate.is_live() && it.stated.is_none());
        let mut aged = Vec::from_iter(aged);
        if aged.is_empty() || !self.venue.rules().await?.dates_orders() {
            return Ok(());
        }
        for page in aged.chunks_mut(PAGE_MAX as usize) {
            let orders = page.iter().map(|it| it.id).collect();
            let query = Query::OrderTimes { account: self.account, orders };
            let (_, times) = ask!(self.venue, query, Reply::OrderTimes(it) => it)?;
            for (story, time) in page.iter_mut().zip(times) {
                story.stated = time.map(|time| (time, story.lots));
            }
        }
        let (sizes, mut sought) = (&self.venue.first_sizes.0, HashMap::new());
        for story in aged {
            let Some((time, size)) = &mut story.stated else { continue };
            match sizes.lock().get(&(self.account, story.id, *time)) {
                Some(known) => *size = *known,
                None => _ = sought.insert(story.id, (*time, size)),
            }
        }
        let mut found = HashMap::new();
        let times = sought.iter().map(|(id, (time, _))| (*id, *time)).collect();
        // A bot needs its orders even while the records are away.
        let is_final = self.find_first_fills(times, &mut found).await.is_ok();
        for (id, (time, size)) in sought {
            *size = found.get(&id).map_or(*size, |first| *first.max(size));
            if is_final {
                sizes.lock().put((self.account, id, time), *size);
            }
        }
        Ok(())
    }

    /// Notes each order's size before its first fill from its time on.
    async fn find_first_fills(
        self,
        mut sought: HashMap<ClientOrderId, Millis>,
        found: &mut HashMap<ClientOrderId, Lots>,
    ) -> Result<()> {
        let mut read_to = Millis::ZERO;
        for _ in 0..SEARCH_PAGES_MAX {
            let Some(from) = sought.values().min().map(|first| read_to.max(*first)) else { break };
            let wanted = Activity { limit: PAGE_MAX, ..page_of(Topic::Fills, Some(from), None) };
            let fills = self.events(wanted).await?.items;
            for Happening { head, event, .. } in &fills {
                if let Event::Filled(fill) = event
                    && let Some(id) = fill.client_id
                    && sought.get(&id).is_some_and(|placed| *placed <= head.time)
                {
                    sought.remove(&id);
                    found.insert(id, fill.lots + fill.lots_left);
                }
            }
            match fills.last().filter(|_| fills.len() >= PAGE_MAX as usize) {
                Some(last) => read_to = last.head.time + Millis(1),
                None => break,
            }
        }
        Ok(())
    }
}
