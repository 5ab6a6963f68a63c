//! One run of consecutive blocks: a `.pages` file, and once it is full an `.index` file.
//!
//! `.pages` is a frame with the format's version, then pages. `.index` is the bucket frames, a
//! frame with the [`Table`], and that frame's offset as eight bytes. An empty bucket of topics has
//! no frame.

mod reindex;
mod salvage;
mod scrub;

pub use reindex::Reindexing;
pub use salvage::{keep_tail, salvage};

use crate::index::{self, BUCKETS, Bucket, STREAM_BUCKETS, Timed};
use crate::page::{self, Page, damaged, is_damage};
use crate::{FOLDER, Open, topics};
use kestrel_disk::{Disk, File};
use kestrel_types::{BlockId, BlockNumber, Lane, Millis};
use kestrel_workers::Workers;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, ops::Range, sync::Arc};

const VERSION: u32 = 1;
pub const PAGES: &str = "pages";
const INDEX: &str = "index";
/// Ends the name of what is left of a damaged block.
pub const DAMAGED: &str = "damaged";
/// No cluster gets this far, so a file with a higher number is not a segment.
const ORDINAL_MAX: u64 = 1 << 62;

#[derive(Debug)]
pub struct Segment {
    pub first: BlockId,
    state: RwLock<State>,
    /// Whether a reader has found damage in it.
    damaged: AtomicBool,
}

#[derive(Debug)]
struct State {
    table: Table,
    /// Empty once they are in the index file.
    buckets: Vec<Bucket>,
    /// Whether it has left the archive. Its files' names may then be another segment's.
    retired: bool,
}

/// What stays in memory of every segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Table {
    next: BlockId,
    pages_end: u64,
    /// Where some blocks start. A block between two of them is found by reading on.
    landmarks: Vec<(BlockId, u64)>,
    /// Where each bucket starts in the index file, and where the last ends.
    bucket_offsets: Vec<u64>,
}

/// A page's entries in the index, each a bucket and a name.
struct Mentions {
    time: Millis,
    streams: Vec<(usize, u32)>,
    topics: Vec<(usize, u32)>,
}

fn mentions(page: &Page) -> Mentions {
    let streams = Vec::from_iter(page.items().map(|(stream, ..)| index::locate(stream)));
    let mut topics = Vec::with_capacity(2 * streams.len());
    for update in page.chunk.updates.iter().flatten() {
        topics::entries(&update, |bucket, name| topics.push((bucket, name)));
    }
    Mentions { time: page.head.time, streams, topics }
}

const LANDMARK_GAP_BYTES: u64 = 64 << 10;

fn ordinal(block: BlockId) -> u64 {
    block.number.0 * 2 + u64::from(block.lane == Lane::Slow)
}

pub fn name(first: BlockId, ending: &str) -> String {
    format!("{FOLDER}/{:020}.{ending}", ordinal(first))
}

fn place(first: BlockId, offset: u64) -> u64 {
    ordinal(first).rotate_left(32) ^ offset
}

fn header(first: BlockId) -> Vec<u8> {
    let mut header = Vec::new();
    page::put_frame(&VERSION, place(first, 0), &mut header);
    header
}

/// An intact head of another version is a mistake to report, and not damage.
fn check_version(bytes: &[u8], first: BlockId) -> io::Result<()> {
    match page::parse_frame(bytes, place(first, 0)) {
        Some((VERSION, _)) | None => Ok(()),
        Some((other, _)) => Err(io::Error::other(format!("archive version {other}"))),
    }
}

/// The blocks that files with this ending are named after, in order.
pub fn list(disk: &dyn Disk, ending: &str) -> io::Result<Vec<BlockId>> {
    let names = disk.list(FOLDER)?;
    let block = |file: &String| {
        let n = file.split_once('.')?.0.parse::<u64>().ok().filter(|n| *n < ORDINAL_MAX)?;
        let lane = if n % 2 == 0 { Lane::Fast } else { Lane::Slow };
        let block = BlockId { number: BlockNumber(n / 2), lane };
        (name(block, ending) == format!("{FOLDER}/{file}")).then_some(block)
    };
    Ok(names.iter().filter_map(block).collect())
}

pub fn remove(disk: &dyn Disk, first: BlockId) -> io::Result<()> {
    [INDEX, PAGES].iter().try_for_each(|ending| disk.remove(&name(first, ending)))
}

/// Removes the unfinished files that a crash left, and indexes whose pages are gone.
pub fn remove_drafts(disk: &dyn Disk) -> io::Result<()> {
    for draft in disk.list(FOLDER)?.iter().filter(|name| name.ends_with(".tmp")) {
        disk.remove(&format!("{FOLDER}/{draft}"))?;
    }
    let firsts = list(disk, PAGES)?;
    let mut orphans = list(disk, INDEX)?.into_iter().filter(|it| firsts.binary_search(it).is_err());
    orphans.try_for_each(|first| remove(disk, first))
}

impl Segment {
    fn new(first: BlockId, table: Table, buckets: Vec<Bucket>) -> Self {
        let state = RwLock::new(State { table, buckets, retired: false });
        Self { first, state, damaged: false.into() }
    }

    fn empty(first: BlockId) -> Self {
        let pages_end = header(first).len() as u64;
        let table = Table { next: first, pages_end, landmarks: vec![], bucket_offsets: vec![] };
        Self::new(first, table, vec![Bucket::default(); BUCKETS])
    }

    pub fn create(disk: &dyn Disk, first: BlockId) -> io::Result<Open> {
        disk.remove(&name(first, INDEX))?;
        let file = disk.create(&name(first, PAGES))?;
        file.write_at(0, &header(first))?;
        Ok((Arc::new(Self::empty(first)), file))
    }

    /// Loads a sealed segment, unless its head or its index does not fit. See [`salvage`].
    pub fn load(disk: &dyn Disk, first: BlockId) -> io::Result<Option<Self>> {
        let load = || {
            let (file, table) = (disk.open(&name(first, PAGES))?, read_table(disk, first)?);
            let mut head = header(first);
            file.read_at(0, &mut head)?;
            let fits = head == header(first) && table.pages_end == file.size()?;
            Ok((fits && table.next > first).then(|| Self::new(first, table, Vec::new())))
        };
        load().or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
    }

    /// Writes one block's pages. `workers` compress and decode them, which is most of the work.
    pub fn append(
        &self,
        file: &Arc<dyn File>,
        pages: &[Page],
        workers: &Workers,
    ) -> io::Result<()> {
        let (start, (bytes, offsets)) = (self.bytes(), self.frame(pages, workers));
        file.write_at(start, &bytes)?;
        self.note_mentions(workers.map(pages, mentions), &offsets, start + bytes.len() as u64);
        Ok(())
    }

    /// The bytes that would add one block's pages, and the offset of each. The first is marked.
    fn frame(&self, pages: &[Page], workers: &Workers) -> (Vec<u8>, Vec<u64>) {
        let (start, mut bytes, mut offsets) = (self.bytes(), Vec::new(), Vec::new());
        for body in workers.map(pages.iter().enumerate(), |(at, it)| page::body(it, at == 0)) {
            let offset = start + bytes.len() as u64;
            page::put_body(&body, place(self.first, offset), &mut bytes);
            offsets.push(offset);
        }
        (bytes, offsets)
    }

    fn note_block(&self, pages: &[Page], offsets: &[u64], end: u64) {
        self.note_mentions(pages.iter().map(mentions), offsets, end);
    }

    fn note_mentions(&self, pages: impl IntoIterator<Item = Mentions>, offsets: &[u64], end: u64) {
        let State { table, buckets, .. } = &mut *self.state.write();
        for (Mentions { time, streams, topics }, &offset) in pages.into_iter().zip(offsets) {
            for (bucket, name) in streams {
                buckets[bucket].note(name, offset);
            }
            for (bucket, name) in topics {
                buckets[bucket].note_timed(Timed { name, offset, time });
            }
        }
        if table.landmarks.last().is_none_or(|(_, at)| table.pages_end - at >= LANDMARK_GAP_BYTES) {
            table.landmarks.push((table.next, table.pages_end));
        }
        (table.next, table.pages_end) = (table.next.next(), end);
    }

    /// Makes the pages durable, and moves the index from memory to its file.
    pub fn seal(&self, disk: &dyn Disk, file: &Arc<dyn File>) -> io::Result<()> {
        file.sync()?;
        let mut bytes = Vec::new();
        let mut table = self.state.read().table.clone();
        for (at, bucket) in self.state.read().buckets.iter().enumerate() {
            table.bucket_offsets.push(bytes.len() as u64);
            if at < STREAM_BUCKETS || !bucket.is_empty() {
                page::put_frame(bucket, place(self.first, bytes.len() as u64), &mut bytes);
            }
        }
        let table_offset = bytes.len() as u64;
        table.bucket_offsets.push(table_offset);
        page::put_frame(&table, place(self.first, table_offset), &mut bytes);
        bytes.extend_from_slice(&table_offset.to_le_bytes());
        disk.replace(&name(self.first, INDEX), &bytes)?;
        *self.state.write() = State { table, buckets: Vec::new(), retired: false };
        Ok(())
    }

    /// The block after its last.
    pub fn next(&self) -> BlockId {
        self.state.read().table.next
    }

    pub fn blocks(&self) -> Range<BlockId> {
        self.first..self.next()
    }

    pub fn is_sealed(&self) -> bool {
        self.state.read().buckets.is_empty()
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Relaxed)
    }

    /// Waits for readers of its index, and turns later ones away.
    pub fn retire(&self) {
        self.state.write().retired = true;
    }

    fn noting_damage<T>(&self, read: io::Result<T>) -> io::Result<T> {
        read.inspect_err(|error| _ = self.damaged.fetch_or(is_damage(error), Relaxed))
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        let table = &self.state.read().table;
        table.pages_end + table.bucket_offsets.last().unwrap_or(&0)
    }

    /// Opens its pages as they are now.
    pub fn pages(&self, disk: &dyn Disk) -> io::Result<Pages<'_>> {
        let end = self.state.read().table.pages_end;
        let file = self.noting_damage(disk.open(&name(self.first, PAGES)))?;
        Ok(Pages { segment: self, file, end })
    }

    /// Where to start reading for a block. Its own pages are at or after that.
    pub fn landmark(&self, block: BlockId) -> Option<u64> {
        let landmarks = &self.state.read().table.landmarks;
        landmarks[..landmarks.partition_point(|(id, _)| *id <= block)].last().map(|(_, at)| *at)
    }

    pub fn with_bucket<T>(
        &self,
        disk: &dyn Disk,
        bucket: usize,
        look: impl FnOnce(&Bucket) -> T,
    ) -> io::Result<T> {
        let state = self.state.read();
        if state.retired {
            return Err(io::ErrorKind::NotFound.into());
        }
        if let Some(bucket) = state.buckets.get(bucket) {
            return Ok(look(bucket));
        }
        let [start, end] = [bucket, bucket + 1].map(|n| state.table.bucket_offsets[n]);
        if start == end {
            return Ok(look(&Bucket::default()));
        }
        let read = disk.open(&name(self.first, INDEX)).and_then(|file| {
            page::read_frame::<Bucket>(&*file, place(self.first, start), start, end)
        });
        let (bucket, _) = self.noting_damage(read)?;
        Ok(look(&bucket))
    }
}

fn read_table(disk: &dyn Disk, first: BlockId) -> io::Result<Table> {
    let file = disk.open(&name(first, INDEX))?;
    let mut offset = [0; 8];
    let end = file.size()?.checked_sub(8).ok_or_else(|| damaged("an index is cut short"))?;
    file.read_at(end, &mut offset)?;
    let offset = u64::from_le_bytes(offset).min(end);
    Ok(page::read_frame(&*file, place(first, offset), offset, end)?.0)
}

/// A segment's pages, open for reading.
pub struct Pages<'a> {
    segment: &'a Segment,
    file: Arc<dyn File>,
    pub end: u64,
}

impl Pages<'_> {
    /// Every page from a block on, each with the bytes that it takes. It ends after an error.
    pub fn starting_at(
        &self,
        block: BlockId,
    ) -> impl Iterator<Item = io::Result<(Page, Range<u64>)>> {
        let pages = self.at_offset(self.segment.landmark(block).unwrap_or(self.end));
        pages.skip_while(move |it| it.as_ref().is_ok_and(|(page, _)| page.head.id < block))
    }

    /// The same from an offset on.
    pub fn at_offset(&self, mut next: u64) -> impl Iterator<Item = io::Result<(Page, Range<u64>)>> {
        std::iter::from_fn(move || {
            let start = std::mem::replace(&mut next, self.end);
            (start < self.end).then(|| {
                let page;
                (page, next) = self.read(start)?;
                Ok((page, start..next))
            })
        })
    }

    /// The page at an offset, and the offset of the next.
    pub fn read(&self, offset: u64) -> io::Result<(Page, u64)> {
        let place = place(self.segment.first, offset);
        self.segment.noting_damage(page::read_frame(&*self.file, place, offset, self.end))
    }
}
