//! The one way through the index: a scan gives the pages that may have a key, and the gaps among them.
//!
//! It goes either way, and reads a segment's index only when it comes to that segment.

use crate::index::{self, Bucket, Timed};
use crate::reader::{Found, answer};
use crate::segment::{Pages, Segment};
use crate::shelf::{Shelf, Sorted};
use crate::{ArchiveReader, Catalogue, page::damaged, topics};
use kestrel_types::*;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::{io, sync::Arc};

/// What the index can find.
#[derive(Clone, Copy)]
pub(crate) enum Key<'a> {
    Stream(Stream),
    /// In a segment whose topics are yet to be indexed, this stands for the account's whole stream.
    Topics(AccountId, &'a [Topic]),
    /// Those names of orders and tags that pass a test.
    Orders(AccountId, &'a dyn Fn(u32) -> bool),
}

/// What a scan comes to next.
pub(crate) enum Step<'a> {
    Trail(Trail<'a>),
    /// Blocks that are not here, and what to answer for them.
    Gap(QueryError),
}

/// A segment as a scan found it. Its gap is fixed before its index is read, so one that is filled
/// meanwhile still counts.
pub(crate) struct Stop {
    pub segment: Arc<Segment>,
    pub gap_before: Option<QueryError>,
}

/// Some of the archive's segments, as they were at one moment.
pub(crate) struct Scan<'a> {
    reader: &'a ArchiveReader,
    /// Oldest first.
    pub stops: Vec<Stop>,
}

/// Which updates [`ArchiveReader::each_update`] must give.
#[derive(Clone, Debug)]
pub struct Filter {
    /// Whose.
    pub account: AccountId,
    /// If set, it may leave out updates that have none of these.
    pub topics: Option<Vec<Topic>>,
    /// The blocks to go through.
    pub blocks: Range<BlockId>,
    /// The times that those must have.
    pub times: RangeInclusive<Millis>,
    /// Whether it goes back through them.
    pub newest_first: bool,
}

impl ArchiveReader {
    pub(crate) fn scan(&self) -> Scan<'_> {
        let Catalogue { segments, start, lost, .. } = &*self.catalogue.read();
        let mut due = BlockId::FIRST;
        let stop = |segment: &Arc<Segment>| {
            let hole = std::mem::replace(&mut due, segment.next())..segment.first;
            let wanted = hole.start.max(*start)..hole.end;
            let expected = !wanted.is_empty() && lost.gaps(&wanted).next().is_some();
            let error = if expected { QueryError::Unavailable } else { QueryError::TooOld };
            Stop { segment: segment.clone(), gap_before: (!hole.is_empty()).then_some(error) }
        };
        Scan { reader: self, stops: segments.iter().map(stop).collect() }
    }

    /// Gives an account's updates in order, until `each` has had enough. Fails on coming to blocks
    /// that are not here.
    pub fn each_update(
        &self,
        filter: &Filter,
        each: impl FnMut(BlockHead, Update) -> ControlFlow<()>,
    ) -> Result<(), QueryError> {
        if filter.blocks.is_empty() {
            return Ok(());
        }
        answer(self.scan().starting_at(filter.blocks.start).each_update(filter, each))
    }
}

impl Scan<'_> {
    /// Leaves out the segments and gaps that are wholly before a block.
    pub fn starting_at(mut self, block: BlockId) -> Self {
        self.stops.retain(|it| it.segment.next() > block);
        if let Some(first) = self.stops.first_mut().filter(|it| it.segment.first <= block) {
            first.gap_before = None;
        }
        self
    }

    /// Leaves out the segments from a block on, and returns the gap that it then ends in, if any.
    pub fn end_before(&mut self, end: BlockId) -> Option<QueryError> {
        let kept = self.stops.partition_point(|it| it.segment.first < end);
        let next = self.stops.drain(kept..).next().and_then(|it| it.gap_before);
        let is_short = self.stops.last().is_none_or(|it| it.segment.next() < end);
        is_short.then(|| next.unwrap_or(QueryError::Unavailable))
    }

    /// Oldest first.
    pub fn steps(&self, key: Key) -> impl DoubleEndedIterator<Item = io::Result<Step<'_>>> {
        self.stops.iter().flat_map(move |Stop { segment, gap_before }| {
            let trail = self.trail(segment, key).transpose().map(|it| it.map(Step::Trail));
            gap_before.clone().map(|why| Ok(Step::Gap(why))).into_iter().chain(trail)
        })
    }

    pub fn trail<'a>(
        &'a self,
        segment: &'a Arc<Segment>,
        key: Key,
    ) -> io::Result<Option<Trail<'a>>> {
        let disk = &*self.reader.disk;
        let named = |bucket, wants: &dyn Fn(u32) -> bool| {
            let own = |bucket: &Bucket| Vec::from_iter(bucket.timed().filter(|it| wants(it.name)));
            segment.with_bucket(disk, bucket, own)
        };
        let (stream, leads) = match key {
            Key::Stream(stream) => {
                let (bucket, name) = index::locate(stream);
                let offsets = segment.with_bucket(disk, bucket, |bucket| bucket.pages(name))?;
                let lead = |offset| Timed { name, offset, time: Millis::ZERO };
                (stream, offsets.into_iter().map(lead).collect())
            }
            Key::Topics(account, _) if !segment.has_topics() => {
                return self.trail(segment, Key::Stream(Stream::Account(account)));
            }
            Key::Topics(account, wanted) => {
                let names =
                    Vec::from_iter(wanted.iter().map(|it| topics::topic_name(account, *it)));
                let mut leads = named(topics::topic_bucket(account), &|it| names.contains(&it))?;
                leads.dedup_by_key(|it| it.offset);
                (Stream::Account(account), leads)
            }
            Key::Orders(account, wants) => {
                (Stream::Account(account), named(topics::order_bucket(account), wants)?)
            }
        };
        if leads.is_empty() {
            return Ok(None);
        }
        let (shelf, has_times) = (self.reader.shelf.as_deref(), !matches!(key, Key::Stream(_)));
        Ok(Some(Trail { stream, segment, shelf, pages: self.pages(segment)?, leads, has_times }))
    }

    pub fn pages<'a>(&self, segment: &'a Segment) -> io::Result<Pages<'a>> {
        segment.pages(&*self.reader.disk)
    }

    fn each_update(
        mut self,
        filter: &Filter,
        mut each: impl FnMut(BlockHead, Update) -> ControlFlow<()>,
    ) -> Found<()> {
        let &Filter { account, ref topics, ref blocks, ref times, newest_first } = filter;
        let whole = Key::Stream(Stream::Account(account));
        let key = topics.as_deref().map_or(whole, |topics| Key::Topics(account, topics));
        let last = self.end_before(blocks.end).map(|why| Ok(Step::Gap(why)));
        for step in in_order(self.steps(key).chain(last), newest_first) {
            let mut trail = match step? {
                Step::Trail(trail) => trail,
                Step::Gap(why) => return Ok(Err(why)),
            };
            trail.narrow(blocks, times)?;
            for lead in in_order(trail.leads.iter(), newest_first) {
                let (head, updates) = updates_in(&trail.pages, lead.offset, account)?;
                let mut updates = in_order(updates.into_iter(), newest_first);
                if times.contains(&head.time) && updates.any(|it| each(head, it).is_break()) {
                    return Ok(Ok(()));
                }
            }
        }
        Ok(Ok(()))
    }
}

/// One key's pages within one segment. There is at least one, until it is narrowed.
pub(crate) struct Trail<'a> {
    pub stream: Stream,
    pub segment: &'a Arc<Segment>,
    shelf: Option<&'a Shelf>,
    pub pages: Pages<'a>,
    /// In the order of their pages. Only those of orders name a page more than once.
    pub leads: Vec<Timed>,
    /// The index of streams has no times.
    has_times: bool,
}

impl Trail<'_> {
    pub fn page(&self, at: usize) -> io::Result<Arc<Sorted>> {
        let offset = self.leads[at].offset;
        let read = || Ok(Arc::new(Sorted::new(&self.pages.read(offset)?.0)));
        self.shelf.map_or_else(read, |shelf| shelf.page(self.segment, offset, read))
    }

    /// The number of the stream's first item in one of its pages.
    pub fn first_number(&self, at: usize) -> io::Result<u64> {
        let number = self.page(at)?.items_of(self.stream).next().map(|(number, _)| number);
        number.ok_or_else(|| damaged("an index names the wrong page"))
    }

    pub fn last_number(&self) -> io::Result<u64> {
        let page = self.page(self.leads.len() - 1)?;
        let number = page.items_of(self.stream).last().map(|(number, _)| number);
        number.ok_or_else(|| damaged("an index names the wrong page"))
    }

    /// The last page that starts at or before item `number`, else the first.
    pub fn page_of(&self, number: u64) -> io::Result<usize> {
        Ok(bisect(1..self.leads.len(), |at| Ok(self.first_number(at)? <= number))? - 1)
    }

    /// Drops the pages of other blocks, and those that the index shows to be of other times.
    fn narrow(
        &mut self,
        blocks: &Range<BlockId>,
        times: &RangeInclusive<Millis>,
    ) -> io::Result<()> {
        self.leads.retain(|it| !self.has_times || times.contains(&it.time));
        if self.segment.next() > blocks.end {
            self.leads.truncate(self.count_before(blocks.end)?);
        }
        if self.segment.first < blocks.start {
            self.leads.drain(..self.count_before(blocks.start)?);
        }
        Ok(())
    }

    fn count_before(&self, block: BlockId) -> io::Result<usize> {
        bisect(0..self.leads.len(), |at| {
            Ok(self.pages.read(self.leads[at].offset)?.0.head.id < block)
        })
    }
}

/// The first of a range that is not early, or else its end.
fn bisect(
    mut range: Range<usize>,
    is_early: impl Fn(usize) -> io::Result<bool>,
) -> io::Result<usize> {
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_early(middle)? { middle + 1..range.end } else { range.start..middle };
    }
    Ok(range.start)
}

/// A page's block, and an account's updates in it.
pub(crate) fn updates_in(
    pages: &Pages,
    offset: u64,
    account: AccountId,
) -> io::Result<(BlockHead, Vec<Update>)> {
    let (page, _) = pages.read(offset)?;
    let own = page.items().filter(|it| it.0 == Stream::Account(account));
    let updates = own.map(|(.., raw)| codec::decode(raw).map_err(damaged));
    Ok((page.head, updates.collect::<io::Result<_>>()?))
}

pub(crate) fn in_order<T>(
    mut oldest_first: impl DoubleEndedIterator<Item = T>,
    newest_first: bool,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(
        move || if newest_first { oldest_first.next_back() } else { oldest_first.next() },
    )
}
