//! Finds one subject's records: in the store, and in the archive for blocks that are not there yet.
//!
//! How far a store has got never shows in a page, so that two replicas give the same one.

use crate::batch::each_record;
use crate::catalog::Catalog;
use crate::part::{Part, Span, Volume, before};
use crate::schema::{self, Cells, Col};
use crate::{Records, index};
use anyhow::{Context, Result, ensure};
use kestrel_archive::ArchiveReader;
use kestrel_types::*;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Keeps a reply well within a client's frame, however large its receipts are.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// The most of one subject's records that may wait in the archive for a read to succeed.
const UNSTORED_MAX: usize = 1 << 20;
/// Nobody waits for a page any longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// Files are read in waves, which double up to this, since the first may fill the page.
const WAVE_FILES_MAX: usize = 256;
const FOLDER_THREADS: usize = 8;
const BUCKET_THREADS: usize = 32;

/// One query's search.
struct Search<'a> {
    records: &'a Records,
    catalog: &'a Catalog,
    query: &'a RecordsQuery,
    /// The blocks that it may find records in.
    blocks: Range<BlockId>,
    deadline: Instant,
    page: RecordsPage,
    bytes: usize,
}

impl Records {
    /// Answers [`Query::Records`] as of the block `head`, which `archive` must have.
    pub fn page(
        &self,
        query: &RecordsQuery,
        head: BlockId,
        archive: &ArchiveReader,
    ) -> Result<RecordsPage> {
        // In this order, since the archive drops a block only after the catalog has it.
        let archived = archive.held().get(&head).cloned().context("the archive lacks the block")?;
        let catalog = self.catalog.read().clone().context("the store has yet to be listed")?;
        let stored_before = catalog.covered.last().map_or(BlockId::FIRST, |run| run.end);
        let unstored = stored_before.max(archived.start)..head.next();
        let blocks = match query.past {
            Some(past) if past.block > head && !query.newest_first => head..head,
            Some(past) if query.newest_first => BlockId::FIRST..past.block.min(head).next(),
            Some(past) => past.block..head.next(),
            None => BlockId::FIRST..head.next(),
        };
        let whole_since = self.whole_since(&catalog, unstored.start, archive)?;
        let page = RecordsPage {
            whole_since: whole_since.filter(|it| *it > query.from),
            ..<_>::default()
        };
        let deadline = Instant::now() + PATIENCE;
        let mut search =
            Search { records: self, catalog: &catalog, query, blocks, deadline, page, bytes: 0 };
        if query.newest_first {
            search.archive(archive, unstored)?;
            search.store()?;
        } else {
            search.store()?;
            search.archive(archive, unstored)?;
        }
        Ok(search.page)
    }

    /// The time after the last block that is missing, if any is. The archive has all from `unstored`.
    fn whole_since(
        &self,
        catalog: &Catalog,
        unstored: BlockId,
        archive: &ArchiveReader,
    ) -> Result<Option<Millis>> {
        let mut whole = catalog.covered.clone();
        whole.insert(unstored..unstored.next());
        catalog.last_partial().into_iter().for_each(|part| whole.remove(part.blocks()));
        let first = whole.get(&unstored).map_or(unstored, |run| run.start);
        Ok(match catalog.holder(first, &self.lineage) {
            _ if first == BlockId::FIRST => None,
            Some(part) => Some(self.times(&part.name())?[0]),
            None => {
                let blocks = archive.blocks(first, 0)?;
                let close = blocks.first().and_then(|block| block.last()?.close);
                Some(close.context("the archive lacks a block")?.time)
            }
        })
    }
}

impl Search<'_> {
    fn is_full(&self) -> bool {
        self.page.next.is_some()
    }

    fn wants(&self, record: &Recorded) -> bool {
        let is_beyond =
            |past| if self.query.newest_first { record.place < past } else { record.place > past };
        self.blocks.contains(&record.place.block)
            && (self.query.from..=self.query.to).contains(&record.time)
            && self.query.past.is_none_or(is_beyond)
            && RecordKind::of(&record.event).is_some_and(|kind| self.query.kinds.contains(kind))
    }

    fn in_order<T>(&self, mut oldest_first: Vec<T>) -> Vec<T> {
        if self.query.newest_first {
            oldest_first.reverse();
        }
        oldest_first
    }

    fn take(&mut self, oldest_first: Vec<Recorded>) {
        for record in self.in_order(oldest_first) {
            if self.is_full() {
                return;
            }
            self.bytes += codec::encode(&record).len();
            let is_last = self.page.records.len() + 1 >= self.query.limit.min(PAGE_MAX) as usize;
            self.page.next = (is_last || self.bytes >= PAGE_BYTES_MAX).then_some(record.place);
            self.page.records.push(record);
        }
    }

    fn archive(&mut self, archive: &ArchiveReader, unstored: Range<BlockId>) -> Result<()> {
        let blocks = unstored.start.max(self.blocks.start)..unstored.end.min(self.blocks.end);
        if self.is_full() || blocks.is_empty() {
            return Ok(());
        }
        let account = match self.query.subject {
            Subject::Account(account) => account,
            Subject::Market(_) => AccountId::VENUE,
        };
        let mut found = Vec::new();
        archive.each_update(account, blocks, |head, update| {
            each_record(head, update, |subject, record| {
                let is_wanted = subject == self.query.subject && self.wants(&record);
                found.extend(is_wanted.then_some(record).filter(|_| found.len() < UNSTORED_MAX));
            });
        })?;
        ensure!(found.len() < UNSTORED_MAX, "too many records wait for the store");
        found.sort_unstable_by_key(|record| record.place);
        self.take(found);
        Ok(())
    }

    fn store(&mut self) -> Result<()> {
        let (Some(first), Some(last)) = (self.catalog.covered.first(), self.catalog.covered.last())
        else {
            return Ok(());
        };
        let blocks = first.start.max(self.blocks.start)..last.end.min(self.blocks.end);
        if blocks.is_empty() {
            return Ok(());
        }
        let spans = Span::of(blocks.start)..=Span::of(before(blocks.end));
        let volumes = spans.start().volume().through(spans.end().volume()).collect();
        self.in_waves(self.in_order(volumes), Self::spans_in, |this, found| {
            let found = found.into_iter().flatten().filter(|span| spans.contains(span));
            let parts = found
                .flat_map(|span| this.in_order(this.catalog.parts(span, &this.records.lineage)));
            this.in_waves(parts.collect(), Self::records_in, |this, found| {
                found.into_iter().for_each(|records| this.take(records));
                Ok(())
            })
        })
    }

    /// Reads several files at a time, and hands on what they gave in order, until the page is full.
    fn in_waves<F: Copy + Sync, T: Send>(
        &mut self,
        files: Vec<F>,
        read: fn(&Self, F) -> Result<T>,
        mut take: impl FnMut(&mut Self, Vec<T>) -> Result<()>,
    ) -> Result<()> {
        let threads = if self.records.store.is_folder() { FOLDER_THREADS } else { BUCKET_THREADS };
        let (mut left, mut size) = (&files[..], 1);
        while !left.is_empty() && !self.is_full() {
            ensure!(Instant::now() < self.deadline, "the search takes too long");
            let (wave, this) = (left.split_off(..size.min(left.len())).unwrap_or_default(), &*self);
            let run = |files: &[F]| files.iter().map(|it| read(this, *it)).collect::<Vec<_>>();
            let found = std::thread::scope(|scope| {
                let mut shares = wave.chunks(wave.len().div_ceil(threads));
                let own = shares.next().unwrap_or_default();
                let others: Vec<_> = shares.map(|share| scope.spawn(|| run(share))).collect();
                let others = others.into_iter().flat_map(|it| it.join().expect("no read panics"));
                run(own).into_iter().chain(others).collect::<Result<_>>()
            })?;
            take(self, found)?;
            size = WAVE_FILES_MAX.min(2 * size);
        }
        Ok(())
    }

    /// The spans of a volume that are worth reading, in the page's order.
    fn spans_in(&self, volume: Volume) -> Result<Vec<Span>> {
        Ok(self.in_order(index::spans_for(self.records, self.catalog, volume, self.query)))
    }

    fn records_in(&self, part: Part) -> Result<Vec<Recorded>> {
        let (column, id) = schema::key(self.query.subject);
        let is_market = matches!(self.query.subject, Subject::Market(_));
        self.records.search(&part.name(), self.query, |file| {
            let mut found = Vec::new();
            let is_alike = |at: &usize| file.bounds(*at, Col::Account).is_none() == is_market;
            for at in file.groups_with(column, id).filter(is_alike) {
                let group = file.group(at)?.with(column, id)?;
                for cells in group.rows().map(|row| Cells(&group, row)) {
                    if self.query.kinds.contains(cells.kind()?) {
                        found.push(cells.record()?);
                    }
                }
            }
            found.retain(|it| {
                self.wants(it) && self.records.lineage.keeps(part.history, it.place.block)
            });
            Ok(found)
        })
    }
}
