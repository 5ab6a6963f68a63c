//! Finds one subject's records: in the store, and in the archive for blocks that are not there yet.
//!
//! How far a store has got never shows in a page, so that two replicas give the same one.

use crate::batch::each_record;
use crate::catalog::Catalog;
use crate::due::gaps;
use crate::part::{Part, Span, Volume, before};
use crate::schema::{self, Cells, Col, KINDS};
use crate::summary::{self, Lead};
use crate::{Records, index};
use anyhow::{Context, Result, bail, ensure};
use kestrel_archive::{ArchiveReader, Blocks, Filter};
use kestrel_types::*;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::Duration;

/// Keeps a reply well within a client's frame, however large its receipts are.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// Nobody waits for a page any longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// Files are read in waves, which double up to this, since the first may fill the page.
const WAVE_FILES_MAX: usize = 256;
const FOLDER_THREADS: usize = 8;
const BUCKET_THREADS: usize = 32;
const SHORT: &str = "the store lacks some of the blocks";

/// A record, and the key whose request caused it.
type Keyed = (Recorded, Option<KeyId>);
/// A row that the query asks for, with its record if that passes the filter.
type Seen = (RecordPlace, Option<Keyed>);

/// One query's search.
struct Search<'a> {
    records: &'a Records,
    catalog: &'a Catalog,
    query: &'a RecordsQuery,
    order: Option<&'a OrderRef>,
    /// The blocks that it may find records in.
    blocks: Range<BlockId>,
    deadline: Option<Duration>,
    found: Found,
}

/// The rows that a search has gone through, up to a page of them.
struct Found {
    rows: Vec<Seen>,
    limit: usize,
    bytes: usize,
}

impl Found {
    fn new(query: &RecordsQuery, order: Option<&OrderRef>) -> Self {
        let most = if order.is_some() { SCAN_ROWS_MAX } else { PAGE_MAX };
        Self { rows: Vec::new(), limit: query.limit.clamp(1, most) as usize, bytes: 0 }
    }

    fn is_full(&self) -> bool {
        self.rows.len() >= self.limit || self.bytes >= PAGE_BYTES_MAX
    }

    fn extend(&mut self, rows: impl IntoIterator<Item = Seen>) {
        for row in rows {
            if !self.is_full() {
                self.bytes += row.1.as_ref().map_or(0, |kept| codec::encode(&kept.0).len());
                self.rows.push(row);
            }
        }
    }
}

impl Records {
    /// Answers [`Query::Records`] as of the block `head`, which `archive` must have. Fails if the
    /// page could have records that this replica lacks, since other replicas may have them.
    pub fn page(
        &self,
        query: &RecordsQuery,
        head: BlockId,
        archive: &ArchiveReader,
    ) -> Result<RecordsPage> {
        Ok(self.scan(&query.clone().into(), head, archive)?.0)
    }

    /// The same for [`Query::Scan`].
    pub fn scan(
        &self,
        RecordsScan { query, order }: &RecordsScan,
        head: BlockId,
        archive: &ArchiveReader,
    ) -> Result<(RecordsPage, Vec<Option<KeyId>>)> {
        // In this order, since the archive drops a block only after the catalog has it.
        let archived = archive.held().get(&head).cloned().context("the archive lacks the block")?;
        let catalog = self.catalog.read().clone().context("the store has yet to be listed")?;
        let mut kept = &catalog.covered | &self.excused.read();
        let unstored = kept.get(&archived.start).map_or(archived.start, |run| run.end)..head.next();
        let blocks = match query.past {
            Some(past) if past.block > head && !query.newest_first => head..head,
            Some(past) if query.newest_first => BlockId::FIRST..past.block.min(head).next(),
            Some(past) => past.block..head.next(),
            None => BlockId::FIRST..head.next(),
        };
        kept.extend((!unstored.is_empty()).then(|| unstored.clone()));
        let mut lacking = gaps(&kept, head.next());
        // As with blocks that were never recorded, those that are lost cost no page that begins later.
        let nowhere = &lacking & &self.nowhere.read();
        let is_later = |run: &&Range<BlockId>| {
            let next = catalog.holder(run.end, &self.lineage);
            next.and_then(|part| self.times(&part.name()).ok()).is_some_and(|it| it[0] < query.from)
        };
        nowhere.iter().filter(is_later).for_each(|run| lacking.remove(run.clone()));
        let is_short = !blocks.is_empty() && lacking.overlaps(&blocks);
        // It can still tell the newest records, if a page of them comes before what it lacks.
        let blocks = match lacking.overlapping(&blocks).next_back() {
            Some(last) if is_short && query.newest_first => last.end..blocks.end,
            _ if is_short => bail!(SHORT),
            _ => blocks,
        };
        // What is lacking is not known to be lost, so this page says what a whole replica's does.
        let last = before(blocks.end.max(BlockId::FIRST.next()));
        let whole_since = self.whole_since(&catalog, &lacking, [last, unstored.start], archive)?;
        let whole_since = whole_since.filter(|it| *it > query.from);
        let deadline = self.stopwatch.map(|now| now() + PATIENCE);
        let mut search = Search {
            records: self,
            catalog: &catalog,
            query,
            order: order.as_ref(),
            blocks,
            deadline,
            found: Found::new(query, order.as_ref()),
        };
        if query.newest_first {
            search.archive(archive, unstored.clone())?;
            search.store(unstored.start)?;
        } else {
            search.store(unstored.start)?;
            search.archive(archive, unstored)?;
        }
        ensure!(!is_short || search.is_full(), SHORT);
        let next = search.found.rows.last().filter(|_| search.is_full()).map(|it| it.0);
        let (records, keys) = search.found.rows.into_iter().filter_map(|it| it.1).unzip();
        Ok((RecordsPage { records, next, whole_since }, keys))
    }

    /// The time after the last blocks that have no records anywhere, of those that begin by `last`.
    /// The archive has all from `unstored`.
    fn whole_since(
        &self,
        catalog: &Catalog,
        lacking: &Blocks,
        [last, unstored]: [BlockId; 2],
        archive: &ArchiveReader,
    ) -> Result<Option<Millis>> {
        let mut whole = &catalog.covered | lacking;
        whole.insert(unstored..unstored.next());
        catalog.partials().for_each(|part| whole.remove(part.blocks()));
        let run = whole.iter().find(|run| run.end > last.min(unstored));
        let first = run.map_or(unstored, |run| run.start);
        let mut time = match catalog.holder(first, &self.lineage) {
            _ if first == BlockId::FIRST => return Ok(None),
            Some(part) => self.times(&part.name())?[0],
            None => {
                let blocks = archive.blocks(first, 0)?;
                let close = blocks.first().and_then(|block| block.last()?.close);
                close.context(SHORT)?.time
            }
        };
        // Time may have stepped back since, and the records before the gap must not pass for later ones.
        let earlier =
            whole.iter().take_while(|run| run.end < first).map(|run| before(run.end)).last();
        let partial = catalog.partials().take_while(|part| part.first < first).last();
        for block in earlier.into_iter().chain(partial.map(|part| part.first)) {
            let part = catalog.holder(block, &self.lineage).context(SHORT)?;
            time = time.max(self.times(&part.name())?[1] + Millis(1));
        }
        // The block before may have the same time.
        Ok(Some(time + Millis(1)))
    }
}

impl Search<'_> {
    fn is_full(&self) -> bool {
        self.found.is_full()
    }

    fn wants(&self, place: RecordPlace, time: Millis) -> bool {
        let is_beyond = |past| if self.query.newest_first { place < past } else { place > past };
        self.blocks.contains(&place.block)
            && (self.query.from..=self.query.to).contains(&time)
            && self.query.past.is_none_or(is_beyond)
    }

    fn in_order<T>(&self, mut oldest_first: Vec<T>) -> Vec<T> {
        if self.query.newest_first {
            oldest_first.reverse();
        }
        oldest_first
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
        let &RecordsQuery { subject, kinds, from, to, newest_first, .. } = self.query;
        let topics = Topic::covering(kinds);
        let filter = Filter { account, topics, blocks, times: from..=to, newest_first };
        let scanned = archive.each_update(&filter, |head, update| {
            let (key, mut found) = (update.cause().map(|it| it.id.key), Vec::new());
            each_record(head, update, |owner, record| {
                if owner == subject
                    && RecordKind::of(&record.event).is_some_and(|it| kinds.contains(it))
                    && self.wants(record.place, record.time)
                {
                    let is_kept = self.order.is_none_or(|it| it.is_filled_by(&record.event));
                    found.push((record.place, is_kept.then_some((record, key))));
                }
            });
            self.found.extend(self.in_order(found));
            if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        scanned.context("the archive lacks some of the blocks")
    }

    fn store(&mut self, end: BlockId) -> Result<()> {
        let (Some(first), Some(last)) = (self.catalog.covered.first(), self.catalog.covered.last())
        else {
            return Ok(());
        };
        let blocks = first.start.max(self.blocks.start)..last.end.min(self.blocks.end).min(end);
        if blocks.is_empty() {
            return Ok(());
        }
        let spans = Span::of(blocks.start)..=Span::of(before(blocks.end));
        let volumes = spans.start().volume().0..spans.end().volume().0 + 1;
        self.follow(self.in_order(summary::leads(self.catalog, volumes)), &spans, end)
    }

    /// Goes through summaries to volumes, and through those to their parts in `spans` and before `end`.
    fn follow(
        &mut self,
        leads: Vec<Lead>,
        spans: &RangeInclusive<Span>,
        end: BlockId,
    ) -> Result<()> {
        let Some(volumes) = leads.iter().map(|lead| lead.volume()).collect() else {
            return self.in_waves(leads, Self::leads_in, |this, found| {
                this.follow(found.into_iter().flatten().collect(), spans, end)
            });
        };
        self.in_waves(volumes, Self::spans_in, |this, found| {
            let found = found.into_iter().flatten().filter(|span| spans.contains(span));
            let parts = found
                .flat_map(|span| this.in_order(this.catalog.parts(span, &this.records.lineage)));
            let parts = parts.filter(|part| part.first < end).collect();
            this.in_waves(parts, Self::records_in, |this, found| {
                this.found.extend(found.into_iter().flatten());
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
        let threads = match self.records.stopwatch {
            None => 1,
            Some(_) if self.records.store.is_folder() => FOLDER_THREADS,
            Some(_) => BUCKET_THREADS,
        };
        let (mut left, mut size) = (&files[..], 1);
        while !left.is_empty() && !self.is_full() {
            let now = self.records.stopwatch.map(|now| now());
            ensure!(now <= self.deadline, "the search takes too long");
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

    fn leads_in(&self, lead: Lead) -> Result<Vec<Lead>> {
        Ok(self.in_order(lead.follow(self.records, self.catalog, self.query)))
    }

    /// The spans of a volume that are worth reading, in the page's order.
    fn spans_in(&self, volume: Volume) -> Result<Vec<Span>> {
        Ok(self.in_order(index::spans_for(self.records, self.catalog, volume, self.query)))
    }

    /// A page's worth of a file's records, in the page's order. It decodes no group beyond those.
    fn records_in(&self, part: Part) -> Result<Vec<Seen>> {
        let (column, id) = schema::key(self.query.subject);
        let is_market = matches!(self.query.subject, Subject::Market(_));
        let [first, last] =
            [self.blocks.start, self.blocks.end].map(|it| it.number.0.cast_signed());
        self.records.search(&part.name(), self.query, |file| {
            let is_alike = |at: &usize| file.bounds(*at, Col::Account).is_none() == is_market;
            let is_within = |at: &usize| {
                file.bounds(*at, Col::Block).is_some_and(|[low, high]| low <= last && first <= high)
            };
            let groups = file.groups_with(column, id).filter(is_alike).filter(is_within);
            let mut found = Found::new(self.query, self.order);
            for at in self.in_order(groups.collect()) {
                let group = file.group(at)?;
                // Or a flood of one kind could keep a search for another from ever ending in time.
                if !KINDS.may_have(&group, Col::Kind, |kind| self.query.kinds.contains(kind))? {
                    continue;
                }
                let group = group.with(column, id)?;
                for row in self.in_order(group.rows().collect()) {
                    let cells = Cells(&group, row);
                    if self.query.kinds.contains(cells.kind()?)
                        && self.wants(cells.place()?, cells.time()?)
                        && self.records.lineage.keeps(part.history, cells.block()?)
                    {
                        found.extend([(cells.place()?, self.kept(&cells)?)]);
                        if found.is_full() {
                            return Ok(found.rows);
                        }
                    }
                }
            }
            Ok(found.rows)
        })
    }

    /// Decodes a row only if it passes the filter.
    fn kept(&self, cells: &Cells) -> Result<Option<Keyed>> {
        Ok(match self.order {
            Some(order) if !order.is_either(cells.client_id()?, cells.tag()?) => None,
            _ => Some((cells.record()?, cells.request()?.map(|it| it.key))),
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::schema::KINDS;
    use crate::table::{TableFile, TableWriter, Type::Word, columns};
    use kestrel_types::{Millis, RecordKind::*};

    columns! {
        Kind: "kind" Word,
    }

    #[test]
    fn of_a_flood_only_the_group_that_has_the_wanted_kind_is_worth_decoding() {
        let mut table = TableWriter::new(COLUMNS).unwrap();
        for row in 0..100_000 {
            let kind = KINDS.of(if row == 70_000 { Custody } else { Key });
            table.add_row(|to| to.text(Col::Kind, kind)).unwrap();
        }
        let file = TableFile::of_bytes(table.finish([Millis::ZERO; 2]).unwrap()).unwrap();
        let has =
            |at| KINDS.may_have(&file.group(at).unwrap(), Col::Kind, |it| it == Custody).unwrap();
        assert_eq!(Vec::from_iter(file.groups().map(has)), [false, false, true, false]);
    }
}
