//! Appending batches.
//!
//! Each start begins a new segment, so that the remains of a torn batch are never written over
//! and made to look whole. Each segment's first batch repeats the base, and every batch the hard
//! state, so that older segments can go once their entries are trimmed.

mod full;

use crate::{
    Doubt, Finding, HardState, LogReader, Position, Recovered, Remains, Witness, Write,
    format::{self, BATCH_HEAD_BYTES, Record, SEGMENT_HEAD_BYTES, VERSION},
    reader::{Place, Run},
    recover::{self, Tail},
    remains,
    segments::{self, Segment},
    witness::Mark,
};
use full::if_room;
use kestrel_disk::Disk;
use kestrel_types::NodeId;
use std::{borrow::Cow, collections::VecDeque, io, ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// However short space is, a segment holds more than a few batches.
const SEGMENT_BYTES_MIN: u64 = 64 << 10;
/// Trimmed segments that may wait their turn as the spare. A checkpoint trims several at once.
const TRIMMED_KEPT: usize = 3;
/// The most zeros that one [`Log::prepare`] writes.
const AHEAD_BYTES_MAX: u64 = 4 << 20;

/// How to keep a log.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whose it is. Another replica's log is refused.
    pub node: NodeId,
    /// The source of segments' salts. It must be random, and new at each start.
    pub seed: u64,
    /// A segment ends at the first lull past this size, or else an eighth later.
    pub segment_bytes: u64,
}

impl Options {
    /// The defaults.
    pub fn new(node: NodeId, seed: u64) -> Self {
        Self { node, seed, segment_bytes: 32 << 20 }
    }

    fn start_segment(&self, disk: &dyn Disk, number: u64) -> io::Result<Segment> {
        segments::start(
            disk,
            self.node,
            number,
            xxh3_64_with_seed(&number.to_le_bytes(), self.seed),
        )
    }
}

/// The writing end of a log. After any error it must be dropped.
#[derive(Debug)]
pub struct Log {
    disk: Arc<dyn Disk>,
    witness: Witness,
    options: Options,
    /// The size in the options, or less while space is short.
    segment_bytes: u64,
    /// Files that were set aside after damage.
    aside: Vec<String>,
    has_remains: bool,
    has_reserve: bool,
    older: VecDeque<Segment>,
    current: Segment,
    offset: usize,
    /// The bytes of batches since the last [`Log::prepare`].
    recent_bytes: u64,
    last_batch: u64,
    /// The number of the segment that has that batch, and its hard state.
    written_to: u64,
    state: HardState,
    base: Position,
    reader: LogReader,
    buffer: Vec<u8>,
}

impl Log {
    /// Opens or starts the log on a disk. Any doubt about the disk is durable on return.
    pub fn open(
        disk: Arc<dyn Disk>,
        witness: Witness,
        options: Options,
    ) -> io::Result<(Self, Recovered)> {
        let mut scan = recover::scan(&*disk, Some(options.node), witness.recall()?)?;
        let Recovered { state, finding, remains, .. } = &mut scan.recovered;
        state.awaits_mending = match finding {
            Finding::Damaged => {
                *remains = scan.rest.take().and_then(|rest| rest.salvage(state));
                remains.as_ref().map_or(Ok(false), |remains| remains.save(&*disk))?
            }
            Finding::Witnessed | Finding::Unwitnessed if state.awaits_mending => {
                *remains = Remains::load(&*disk);
                remains.is_some()
            }
            _ => false,
        };
        disk.sync_names(segments::FOLDER)?;
        // The last batch may be whole only in the cache. If its sync failed, its pages count as
        // clean, so syncing again stores nothing unless they are written again.
        if let Some(Tail { file, offset, bytes }) = &scan.tail {
            file.write_at(*offset, bytes)?;
            file.sync()?;
        }
        for number in scan.discarded.iter().rev() {
            segments::set_aside(&*disk, *number, options.seed)?;
        }
        let number = scan.segments.last().map_or(1, |segment| segment.number + 1);
        let before = scan.segments.last().cloned();
        let mut log = Self {
            current: options.start_segment(&*disk, number)?,
            aside: segments::list_aside(&*disk)?,
            has_remains: disk.open(remains::FILE).is_ok(),
            has_reserve: full::has_reserve(&*disk),
            segment_bytes: options.segment_bytes,
            disk,
            witness,
            options,
            older: scan.segments.into(),
            offset: SEGMENT_HEAD_BYTES,
            recent_bytes: 0,
            last_batch: scan.last_batch,
            written_to: 0,
            state: HardState::default(),
            base: scan.recovered.base.clone(),
            reader: LogReader::new(scan.places),
            buffer: Vec::new(),
        };
        let Recovered { state, base, entries, .. } = &scan.recovered;
        let reset = entries.is_empty().then(|| base.clone().into());
        log.write(&[Write { state: state.clone(), reset, ..Write::default() }])?;
        before.map_or(Ok(()), |segment| segment.unmark(scan.end))?;
        scan.passed.iter().try_for_each(|number| log.disk.remove(&segments::name(*number)))?;
        Ok((log, scan.recovered))
    }

    /// Makes segments small enough that those which cannot be trimmed yet take about `bytes`.
    pub fn limit_slack(&mut self, bytes: u64) {
        self.segment_bytes = self.options.segment_bytes.min(SEGMENT_BYTES_MIN.max(bytes / 2));
    }

    /// Reads a log without changing it or asking a witness.
    pub fn inspect(disk: Arc<dyn Disk>) -> io::Result<(Recovered, LogReader)> {
        let scan = recover::scan(&*disk, None, None)?;
        Ok((scan.recovered, LogReader::new(scan.places)))
    }

    /// A handle for reading entries on other threads.
    pub fn reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Makes all of `writes` durable, as one batch with one sync.
    pub fn write(&mut self, writes: &[Write]) -> io::Result<()> {
        self.write_if_room(writes)?.then_some(()).ok_or_else(|| io::ErrorKind::StorageFull.into())
    }

    /// Says whether there was room.
    fn try_write(&mut self, writes: &[Write]) -> io::Result<bool> {
        let Some(Write { state, .. }) = writes.last() else { return Ok(true) };
        if !self.end_segment_past(self.segment_bytes + self.segment_bytes / 8)? {
            return Ok(false);
        }
        let spans = self.encode(writes, state.clone());
        let end = self.offset + self.buffer.len();
        self.buffer.extend(format::end_mark(self.current.salt, end));
        if if_room(self.current.file.write_at(self.offset as u64, &self.buffer))?.is_none() {
            return Ok(false);
        }
        self.current.file.sync()?;
        self.last_batch += 1;
        // A log that stands in for an unmounted volume must leave that one its witness.
        if !state.is_blank() {
            let mark = Mark { salt: self.current.salt, batch: self.last_batch };
            self.witness.note(mark, state.incarnations.of(self.options.node))?;
        }
        self.publish(writes, spans);

        self.recent_bytes += (end - self.offset) as u64;
        (self.offset, self.written_to) = (end, self.current.number);
        self.state.clone_from(state);
        if !state.awaits_mending && std::mem::take(&mut self.has_remains) {
            self.disk.remove(remains::FILE)?;
        }
        let recovered = writes.iter().any(|it| it.trim.is_some()) && state.doubt == Doubt::None;
        if_room(self.free_one(recovered)).map(|_| true)
    }

    /// Does what would slow a later write, so call it in a lull. It starts a segment if one is due,
    /// and writes zeros for as much as was written since the last call, and half as much again:
    /// a sync that extends a file has to commit the file system's journal too.
    pub fn prepare(&mut self) -> io::Result<()> {
        self.keep_reserve()?;
        self.end_segment_past(self.segment_bytes)?;
        let ahead = AHEAD_BYTES_MAX.min(std::mem::take(&mut self.recent_bytes) * 3 / 2);
        let (file, end) = (&self.current.file, self.offset as u64 + ahead);
        let size = file.size()?;
        if size < end && self.has_room() {
            if_room(file.write_at(size, &vec![0; (end - size) as usize]))?;
            file.sync()?;
        }
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.segment_bytes == self.options.segment_bytes
    }

    /// False if that is due, and there is no room for the next.
    fn end_segment_past(&mut self, bytes: u64) -> io::Result<bool> {
        if self.offset as u64 >= bytes {
            let next = self.options.start_segment(&*self.disk, self.current.number + 1);
            let next = next.and_then(|next| self.current.unmark(self.offset).map(|()| next));
            let Some(next) = if_room(next)? else { return Ok(false) };
            self.older.push_back(std::mem::replace(&mut self.current, next));
            self.offset = SEGMENT_HEAD_BYTES;
        }
        Ok(true)
    }

    /// Removing a file is slow, and the next batch is waiting. What was set aside goes only once
    /// the replica has rejoined and is trimming again: by then its peers have given it all.
    fn free_one(&mut self, recovered: bool) -> io::Result<()> {
        let trimmed = self.older.iter().take_while(|it| it.highest <= self.base.index).count();
        if trimmed > 0 {
            let wanted_bytes = if self.has_room() { self.segment_bytes } else { u64::MAX };
            if segments::retire(&*self.disk, &self.older[0], wanted_bytes, trimmed <= TRIMMED_KEPT)?
            {
                self.older.pop_front();
                return Ok(());
            }
        }
        self.aside.pop_if(|_| recovered).map_or(Ok(()), |name| self.disk.remove(&name))
    }

    /// Puts the batch in the buffer, and returns where each entry will lie in the segment.
    fn encode(&mut self, writes: &[Write], state: HardState) -> Vec<Range<usize>> {
        let (salt, offset, buffer) = (self.current.salt, self.offset, &mut self.buffer);
        buffer.clear();
        buffer.resize(BATCH_HEAD_BYTES, 0);
        let mut put = |record: Record| {
            let start = offset + buffer.len();
            record.encode_into(salt, buffer);
            start..offset + buffer.len()
        };
        if offset == SEGMENT_HEAD_BYTES {
            put(Record::State { state: state.clone(), last: 0 });
            put(Record::Trim(Cow::Borrowed(&self.base)));
        }
        let (mut spans, mut last) = (Vec::new(), self.reader.places.read().last());
        for write in writes {
            if let Some(base) = &write.reset {
                put(Record::Reset(Cow::Borrowed(base)));
                last = base.index;
            }
            for entry in &write.entries {
                assert!(entry.index <= last + 1, "a gap in the log");
                spans.push(put(Record::Entry(Cow::Borrowed(entry))));
                last = entry.index;
            }
            if let Some(base) = &write.trim {
                put(Record::Trim(Cow::Borrowed(base)));
            }
        }
        if state.awaits_mending {
            put(Record::State { state: state.clone(), last });
        }
        put(Record::State { state, last });
        format::seal_batch(buffer, salt, self.last_batch + 1);
        spans
    }

    /// Shows a durable batch to readers.
    fn publish(&mut self, writes: &[Write], spans: Vec<Range<usize>>) {
        let (mut places, mut spans) = (self.reader.places.write(), spans.into_iter());
        let Segment { file, salt, highest, .. } = &mut self.current;
        for write in writes {
            if let Some(base) = &write.reset {
                *places = Run::after(base.index);
                self.base.clone_from(base);
                self.older.iter_mut().for_each(|segment| segment.highest = 0);
            }
            for (entry, bytes) in write.entries.iter().zip(&mut spans) {
                places.put(
                    entry.index,
                    Place { file: file.clone(), salt: *salt, version: VERSION, bytes },
                );
                *highest = entry.index.max(*highest);
            }
            if let Some(base) = &write.trim {
                places.trim(base.index);
                self.base.clone_from(base);
            }
        }
    }
}
