//! Reading one account's past through the index of topics, and knowing whether that is all of it.

mod stories;

use crate::reader::{ArchiveReader, Found, LATE, answer};
use crate::scan::{Key, Scan, Step, in_order, updates_in};
use crate::segment::{Pages, Segment};
use kestrel_types::*;
use std::{io, ops::RangeInclusive};

/// One account's past, as of a block that is archived.
pub struct Past<'a> {
    account: AccountId,
    head: BlockId,
    first_update: Option<UpdateSeq>,
    /// The newest segments, as far back as they have no hole and are indexed.
    scan: Scan<'a>,
    /// Why what came before those cannot be read, if anything did.
    before: Option<QueryError>,
    /// The latest time from which the venue has stepped back.
    furthest: Millis,
    rules: Rules,
    is_late: &'a dyn Fn() -> bool,
}

/// A page that may have what is looked for.
#[derive(Clone, Copy)]
struct Lead<'a> {
    time: Millis,
    segment: &'a Segment,
    offset: u64,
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
        let mut scan = self.scan();
        let lacks_head = scan.end_before(head.next()).is_some();
        let (mut start, mut before) = (scan.stops.len(), Some(QueryError::Unavailable));
        for (at, stop) in scan.stops.iter().enumerate().rev() {
            if lacks_head || !stop.segment.has_topics() {
                before = Some(QueryError::Unavailable);
                break;
            }
            (start, before) = (at, stop.gap_before.clone());
            if before.is_some() {
                break;
            }
        }
        scan.stops.drain(..start);
        let (furthest, rules) = (Millis::ZERO, Rules::FIRST);
        Past { account, head, first_update, scan, before, furthest, rules, is_late: &|| false }
    }
}

impl<'a> Past<'a> {
    /// Makes a look-up fail with [`QueryError::Busy`] once it is late. That is asked at each small step.
    pub fn until(self, is_late: &'a dyn Fn() -> bool) -> Self {
        Self { is_late, ..self }
    }
}

impl Past<'_> {
    /// Takes the latest time from which the venue has stepped back, which a dropped block may have.
    pub fn stepped_back_from(self, furthest: Millis) -> Self {
        Self { furthest, ..self }
    }

    /// Takes the rules in force.
    pub fn under(self, rules: Rules) -> Self {
        Self { rules, ..self }
    }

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
        let mut items = self.page(Activity { limit, ..wanted })?;
        if lacking.is_some() {
            // A dropped block may share the oldest one's time, and a page has all of a time or none.
            let oldest = self.oldest_time()?;
            items.drain(..items.iter().take_while(|it| Some(it.head.time) == oldest).count());
        }
        Ok(match lacking.filter(|_| items.len() < limit as usize) {
            Some(QueryError::Unavailable) => Err(QueryError::Unavailable),
            lacking => Ok(Happenings { items, since: lacking.map(|_| since) }),
        })
    }

    /// A page of what is here, oldest first. [`Paging`] has the rule.
    fn page(&self, wanted: Activity) -> io::Result<Vec<Happening>> {
        let topics = [wanted.topic];
        let leads = self.leads(Key::Topics(self.account, &topics), wanted.newest);
        let is_within = |it: &Lead| wanted.times().contains(&it.time);
        match wanted.cursor() {
            None => self.fill(wanted, leads.filter(|it| it.as_ref().map_or(true, is_within))),
            Some(cursor) => {
                let leads = self.resume(wanted, cursor, leads.collect::<io::Result<_>>()?)?;
                self.fill(wanted, leads.into_iter().map(Ok))
            }
        }
    }

    fn fill<'a>(
        &self,
        wanted: Activity,
        leads: impl Iterator<Item = io::Result<Lead<'a>>>,
    ) -> io::Result<Vec<Happening>> {
        let (mut page, mut paging) = (Vec::new(), Paging::new(wanted));
        for lead in leads {
            let mut events = self.follow(lead?, wanted.topic)?;
            if events.first().is_some_and(|it| !paging.takes(page.len(), it.head.time)) {
                break;
            }
            page.append(&mut events);
        }
        page.sort_unstable_by_key(|it| (it.update, it.place));
        Ok(page)
    }

    /// Those of all a topic's leads that a page with a cursor may take.
    fn resume<'a>(
        &self,
        wanted: Activity,
        cursor: RangeInclusive<Millis>,
        mut leads: Vec<Lead<'a>>,
    ) -> io::Result<Vec<Lead<'a>>> {
        let find = |leads: &[Lead], times: RangeInclusive<Millis>| {
            for (at, lead) in leads.iter().enumerate().filter(|it| times.contains(&it.1.time)) {
                if !self.follow(*lead, wanted.topic)?.is_empty() {
                    return Ok(Some(at));
                }
            }
            io::Result::Ok(None)
        };
        match find(&leads, cursor)? {
            Some(at) => {
                let seen = leads[at..].iter().take_while(|it| wanted.was_seen(it.time)).count();
                leads.drain(..at + seen);
            }
            None => leads.retain(|it| wanted.times().contains(&it.time)),
        }
        let mut reach = 0;
        while let Some(beyond) = leads[reach..].iter().position(|it| wanted.is_beyond(it.time)) {
            reach += beyond;
            match find(&leads[reach..], wanted.goal())? {
                Some(within) => reach += within + 1,
                None => leads.truncate(reach),
            }
        }
        Ok(leads)
    }

    fn leads(&self, key: Key, newest_first: bool) -> impl Iterator<Item = io::Result<Lead<'_>>> {
        in_order(self.scan.steps(key), newest_first).flat_map(move |step| match step {
            Ok(Step::Trail(trail)) => in_order(trail.leads.iter(), newest_first)
                .map(|it| Ok(Lead { time: it.time, segment: trail.segment, offset: it.offset }))
                .collect(),
            // The only one is `before`.
            Ok(Step::Gap(_)) => Vec::new(),
            Err(error) => vec![Err(error)],
        })
    }

    fn follow(&self, lead: Lead, topic: Topic) -> io::Result<Vec<Happening>> {
        let mut events = self.events(&self.scan.pages(lead.segment)?, lead.offset)?;
        events.retain(|it| Topic::of(&it.event).any(|it| it == topic));
        Ok(events)
    }

    fn check_time(&self) -> io::Result<()> {
        if (self.is_late)() { Err(LATE.into()) } else { Ok(()) }
    }

    /// The account's events in one page, in order.
    fn events(&self, pages: &Pages, offset: u64) -> io::Result<Vec<Happening>> {
        self.check_time()?;
        let (head, updates) = updates_in(pages, offset, self.account)?;
        let updates = updates.into_iter().filter(|_| head.id <= self.head);
        Ok(updates.flat_map(|update| Happening::all_of(head, update)).collect())
    }

    /// The time from which every block is here. Two can share one, so it is after the oldest. A
    /// page from the millisecond after a step back resumes before it, so it is after that too.
    fn whole_since(&self) -> io::Result<Millis> {
        let after = |oldest: Millis| oldest.max(self.furthest + Millis(1)) + Millis(1);
        Ok(self.oldest_time()?.map_or(Millis(u64::MAX), after))
    }

    fn oldest_time(&self) -> io::Result<Option<Millis>> {
        let Some(oldest) = self.scan.stops.first() else { return Ok(None) };
        let first = self.scan.pages(&oldest.segment)?.starting_at(oldest.segment.first).next();
        Ok(first.transpose()?.map(|(page, _)| page.head.time))
    }

    /// Why some of the account's updates cannot be read, if it has any such.
    fn lacking(&self) -> io::Result<Option<QueryError>> {
        let (Some(error), Some(first)) = (&self.before, self.first_update) else { return Ok(None) };
        for step in self.scan.steps(Key::Stream(Stream::Account(self.account))) {
            if let Step::Trail(trail) = step? {
                return Ok((trail.first_number(0)? > first.0).then(|| error.clone()));
            }
        }
        Ok(Some(error.clone()))
    }
}
