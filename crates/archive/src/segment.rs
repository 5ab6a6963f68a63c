//! One run of consecutive blocks: a `.pages` file, and once it is full an `.index` file.
//!
//! `.pages` is a frame with the format's version, then pages. `.index` is the bucket frames, a
//! frame with the [`Table`], and that frame's offset as eight bytes.

mod repair;

use crate::index::{self, BUCKETS, Bucket};
use crate::page::{self, Page, damaged, is_damage};
use kestrel_disk::{Disk, File};
use kestrel_types::{BlockId, BlockNumber, Lane, Stream};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};

const FOLDER: &str = "archive";
const VERSION: u32 = 1;

#[derive(Debug)]
pub struct Segment {
    pub first: BlockId,
    state: RwLock<State>,
    damage: Arc<Mutex<Damage>>,
}

/// What readers have found to be damaged.
#[derive(Clone, Copy, Debug, Default)]
struct Damage {
    /// The offset of a page.
    page: Option<u64>,
    index: bool,
}

#[derive(Debug)]
struct State {
    table: Table,
    /// Empty once they are in the index file.
    buckets: Vec<Bucket>,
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

const LANDMARK_GAP_BYTES: u64 = 64 << 10;

fn ordinal(block: BlockId) -> u64 {
    block.number.0 * 2 + u64::from(block.lane == Lane::Slow)
}

fn name(first: BlockId, ending: &str) -> String {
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

/// The first block of each segment on the disk, in order.
pub fn list(disk: &dyn Disk) -> io::Result<Vec<BlockId>> {
    let names = disk.list(FOLDER)?;
    let ordinals = names.iter().filter_map(|name| name.strip_suffix(".pages")?.parse::<u64>().ok());
    let lane = |n| if n % 2 == 0 { Lane::Fast } else { Lane::Slow };
    Ok(ordinals.map(|n| BlockId { number: BlockNumber(n / 2), lane: lane(n) }).collect())
}

pub fn remove(disk: &dyn Disk, first: BlockId) -> io::Result<()> {
    ["index.tmp", "index", "pages"].iter().try_for_each(|ending| disk.remove(&name(first, ending)))
}

impl Segment {
    fn empty(first: BlockId, pages_end: u64) -> Self {
        let table = Table { next: first, pages_end, landmarks: vec![], bucket_offsets: vec![] };
        Self {
            first,
            state: RwLock::new(State { table, buckets: vec![Bucket::default(); BUCKETS] }),
            damage: Arc::default(),
        }
    }

    pub fn create(disk: &dyn Disk, first: BlockId) -> io::Result<(Self, Arc<dyn File>)> {
        let header = header(first);
        disk.remove(&name(first, "index"))?;
        let file = disk.create(&name(first, "pages"))?;
        file.write_at(0, &header)?;
        Ok((Self::empty(first, header.len() as u64), file))
    }

    /// Loads a segment. One without a sound index is scanned, and comes with its open file.
    pub fn recover(disk: &dyn Disk, first: BlockId) -> io::Result<(Self, Option<Arc<dyn File>>)> {
        let file = disk.open(&name(first, "pages"))?;
        let size = file.size()?;
        let start = match page::read_frame::<u32>(&*file, place(first, 0), 0, size) {
            Ok((VERSION, start)) => start,
            Ok((other, _)) => return Err(io::Error::other(format!("archive version {other}"))),
            Err(error) if is_damage(&error) => {
                return Self::create(disk, first).map(|(segment, file)| (segment, Some(file)));
            }
            Err(error) => return Err(error),
        };
        match read_table(disk, first) {
            Ok(table) if table.pages_end == size => {
                let state = RwLock::new(State { table, buckets: Vec::new() });
                return Ok((Self { first, state, damage: Arc::default() }, None));
            }
            Err(e) if !is_damage(&e) && e.kind() != io::ErrorKind::NotFound => return Err(e),
            _ => disk.remove(&name(first, "index"))?,
        }
        let segment = Self::empty(first, start);
        segment.scan(&*file, size)?;
        let mut bytes = vec![0; segment.bytes() as usize];
        file.read_at(0, &mut bytes)?;
        file.write_at(0, &bytes)?;
        file.set_size(segment.bytes())?;
        file.sync()?;
        Ok((segment, Some(file)))
    }

    fn scan(&self, file: &dyn File, size: u64) -> io::Result<()> {
        let (mut offset, mut offsets, mut pages) = (self.bytes(), Vec::new(), Vec::new());
        loop {
            let (page, end): (Page, _) =
                match page::read_frame(file, place(self.first, offset), offset, size) {
                    Err(error) if is_damage(&error) => return Ok(()),
                    other => other?,
                };
            let closes = page.chunk.close.is_some();
            offsets.push(std::mem::replace(&mut offset, end));
            pages.push(page);
            if closes {
                self.note_block(&std::mem::take(&mut pages), &std::mem::take(&mut offsets), end);
            }
        }
    }

    /// Writes one block's pages.
    pub fn append(&self, file: &Arc<dyn File>, pages: &[Page]) -> io::Result<()> {
        let (start, mut bytes, mut offsets) = (self.bytes(), Vec::new(), Vec::new());
        for page in pages {
            let offset = start + bytes.len() as u64;
            offsets.push(offset);
            page::put_frame(page, place(self.first, offset), &mut bytes);
        }
        file.write_at(start, &bytes)?;
        self.note_block(pages, &offsets, start + bytes.len() as u64);
        Ok(())
    }

    fn note_block(&self, pages: &[Page], offsets: &[u64], end: u64) {
        let State { table, buckets } = &mut *self.state.write();
        for (page, offset) in pages.iter().zip(offsets) {
            for (stream, ..) in page.items() {
                let (bucket, name) = index::locate(stream);
                buckets[bucket].note(name, *offset);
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
        for bucket in &self.state.read().buckets {
            table.bucket_offsets.push(bytes.len() as u64);
            page::put_frame(bucket, place(self.first, bytes.len() as u64), &mut bytes);
        }
        let table_offset = bytes.len() as u64;
        table.bucket_offsets.push(table_offset);
        page::put_frame(&table, place(self.first, table_offset), &mut bytes);
        bytes.extend_from_slice(&table_offset.to_le_bytes());
        disk.replace(&name(self.first, "index"), &bytes)?;
        *self.state.write() = State { table, buckets: Vec::new() };
        Ok(())
    }

    /// The block after its last.
    pub fn next(&self) -> BlockId {
        self.state.read().table.next
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        let table = &self.state.read().table;
        table.pages_end + table.bucket_offsets.last().unwrap_or(&0)
    }

    /// Opens its pages as they are now.
    pub fn pages(&self, disk: &dyn Disk) -> io::Result<Pages> {
        let end = self.state.read().table.pages_end;
        let file = disk.open(&name(self.first, "pages"))?;
        Ok(Pages { first: self.first, file, end, damage: self.damage.clone() })
    }

    /// Where to start reading for a block. Its own pages are at or after that.
    pub fn landmark(&self, block: BlockId) -> Option<u64> {
        let landmarks = &self.state.read().table.landmarks;
        landmarks[..landmarks.partition_point(|(id, _)| *id <= block)].last().map(|(_, at)| *at)
    }

    /// The offsets of the pages that mention a stream, rising.
    pub fn offsets_of(&self, disk: &dyn Disk, stream: Stream) -> io::Result<Vec<u64>> {
        let (bucket, owner) = index::locate(stream);
        let state = self.state.read();
        if let Some(bucket) = state.buckets.get(bucket) {
            return Ok(bucket.pages(owner));
        }
        let [start, end] = [bucket, bucket + 1].map(|n| state.table.bucket_offsets[n]);
        let file = disk.open(&name(self.first, "index"))?;
        let (bucket, _) = page::read_frame::<Bucket>(&*file, place(self.first, start), start, end)
            .inspect_err(|error| self.damage.lock().index |= is_damage(error))?;
        Ok(bucket.pages(owner))
    }
}

fn read_table(disk: &dyn Disk, first: BlockId) -> io::Result<Table> {
    let file = disk.open(&name(first, "index"))?;
    let mut offset = [0; 8];
    let end = file.size()?.checked_sub(8).ok_or_else(|| damaged("an index is cut short"))?;
    file.read_at(end, &mut offset)?;
    let offset = u64::from_le_bytes(offset).min(end);
    Ok(page::read_frame(&*file, place(first, offset), offset, end)?.0)
}

/// A segment's pages, open for reading.
pub struct Pages {
    first: BlockId,
    file: Arc<dyn File>,
    pub end: u64,
    damage: Arc<Mutex<Damage>>,
}

impl Pages {
    /// The page at an offset, and the offset of the next.
    pub fn read(&self, offset: u64) -> io::Result<(Page, u64)> {
        let read = page::read_frame(&*self.file, place(self.first, offset), offset, self.end);
        if read.as_ref().is_err_and(is_damage) {
            self.damage.lock().page.get_or_insert(offset);
        }
        read
    }
}
