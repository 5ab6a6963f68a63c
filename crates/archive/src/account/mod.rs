//! Reading one account's past through the index of topics, and knowing whether that is all of it.

mod stories;

use crate::reader::{ArchiveReader, Found, Stop, answer};
use crate::segment::{Pages, Segment};
use crate::{page::damaged, topics};
use kestrel_types::*;
use std::{io, sync::Arc};

/// One account's past, as of a block that is archived.
pub struct Past<'a> {
    reader: &'a ArchiveReader,
    account: AccountId,
    head: BlockId,
    first_update: Option<UpdateSeq>,
    /// The newest segments, as far back as they have no hole and are indexed. Oldest first.
    segments: Vec<Arc<Segment>>,
    /// Why what came before those cannot be read, if anything did.
    before: Option<QueryError>,
}

impl ArchiveReader {
    /// An account's past as of block `head`. `first_update` tells an account that was quiet from
    /// one whose updates have been dropped.
    pub fn past(
        &self,
        account: AccountId,
        first_update: Option<UpdateSeq>,
        head: BlockId,
    ) -> Past<'_> {
        let (mut segments, mut before) = (Vec::new(), Some(QueryError::Unavailable));
        let stops = self.stops().into_iter().rev();
        for Stop { segment, hole_before } in stops.skip_while(|it| it.segment.first > head) {
            if !segment.has_topics() || (segments.is_empty() && segment.next() <= head) {
                before = Some(QueryError::Unavailable);
                break;
            }
            segments.push(segment);
            before = hole_before;
            if before.is_some() {
                break;
            }
        }
        segments.reverse();
        Past { reader: self, account, head, first_update, segments, before }
    }
}

impl Past<'_> {
    /// Answers [`Query::Activity`].
    pub fn activity(&self, wanted: Activity) -> Result<Happenings, QueryError> {
        answer(self.whole_page(wanted))
    }

    fn whole_page(&self, wanted: Activity) -> Found<Happenings> {
        let (since, limit) = (self.whole_since()?, wanted.limit.clamp(1, PAGE_MAX));
        let lacking = if wanted.from >= since { None } else { self.lacking()? };
        if let Some(error) = lacking.clone().filter(|_| !wanted.newest) {
            return Ok(Err(error));
        }
        let from = if lacking.is_some() { since } else { wanted.from };
        let items = self.page(Activity { from, limit, ..wanted })?;
        Ok(match lacking.filter(|_| items.len() < limit as usize) {
            Some(QueryError::Unavailable) => Err(QueryError::Unavailable),
            lacking => Ok(Happenings { items, since: lacking.map(|_| since) }),
        })
    }

    /// A page of what is here, oldest first.
    fn page(&self, wanted: Activity) -> io::Result<Vec<Happening>> {
        let name = topics::topic_name(self.account, wanted.topic);
        let mut leads = Vec::new();
        for (at, segment) in self.segments.iter().enumerate() {
            let bucket = topics::topic_bucket(self.account);
            segment.with_bucket(&*self.reader.disk, bucket, |bucket| {
                let own = bucket.timed().filter(|it| it.name == name);
                let due = own.filter(|it| (wanted.from..=wanted.to).contains(&it.time));
                leads.extend(due.map(|it| (it.time, at, it.offset)));
            })?;
        }
        // The venue's time can step back, so the order of blocks will not do.
        leads.sort_unstable();
        leads.dedup();
        if wanted.newest {
            leads.reverse();
        }
        let (mut page, mut times) = (Vec::new(), None::<[Millis; 2]>);
        for (time, at, offset) in leads {
            if times.is_some_and(|times| !wanted.has_room(page.len(), times, time)) {
                break;
            }
            let mut events = self.events(&self.segments[at].pages(&*self.reader.disk)?, offset)?;
            events.retain(|it| Topic::of(&it.event).any(|topic| topic == wanted.topic));
            if !events.is_empty() {
                times = Some([times.map_or(time, |[first, _]| first), time]);
                page.append(&mut events);
            }
        }
        page.sort_unstable_by_key(|it| (it.head.time, it.update, it.place));
        Ok(page)
    }

    /// The account's events in one page, in order.
    fn events(&self, pages: &Pages, offset: u64) -> io::Result<Vec<Happening>> {
        let (page, mut events) = (pages.read(offset)?.0, Vec::new());
        let (head, own) = (page.head, Stream::Account(self.account));
        for (_, _, raw) in page.items().filter(|it| it.0 == own && head.id <= self.head) {
            let update: Update = codec::decode(raw).map_err(damaged)?;
            events.extend(Happening::all_of(head, update));
        }
        Ok(events)
    }

    /// The time from which every block is here. Two can share one, so it is after the oldest.
    fn whole_since(&self) -> io::Result<Millis> {
        let oldest = self.segments.first().and_then(|it| Some((it, it.landmark(it.first)?)));
        let Some((segment, offset)) = oldest else { return Ok(Millis(u64::MAX)) };
        Ok(segment.pages(&*self.reader.disk)?.read(offset)?.0.head.time + Millis(1))
    }

    /// Why some of the account's updates cannot be read, if it has any such.
    fn lacking(&self) -> io::Result<Option<QueryError>> {
        let (Some(error), Some(first)) = (&self.before, self.first_update) else { return Ok(None) };
        for segment in &self.segments {
            if let Some(trail) = self.reader.trail(segment, Stream::Account(self.account))? {
                return Ok((trail.first_number(0)? > first.0).then(|| error.clone()));
            }
        }
        Ok(Some(error.clone()))
    }
}
