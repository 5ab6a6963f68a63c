//! Keeps every block's output, so that fills and receipts outlive the log that produced them.
//!
//! The archive is a run of consecutive blocks, in segment files of small checksummed pages. Each
//! segment has an index from a stream to the pages that mention it. Only the pages are the truth:
//! an index is rebuilt from them whenever it is missing or damaged.

mod index;
mod page;
mod reader;
mod segment;
mod shelf;

pub use reader::ArchiveReader;

use kestrel_disk::{Disk, File};
use kestrel_types::{BlockId, Chunk};
use parking_lot::RwLock;
use segment::Segment;
use std::{collections::VecDeque, io, ops::Range, sync::Arc};

const SEGMENT_BYTES_MAX: u64 = 32 << 20;
/// Syncing this often keeps the log's syncs from queueing behind a burst of writes.
const SYNC_BYTES: u64 = 1 << 20;
/// Retention drops whole segments, so it is this fine.
const SEGMENTS_MIN: u64 = 8;

type Segments = Arc<RwLock<VecDeque<Arc<Segment>>>>;

/// The writing side of an archive.
#[derive(Debug)]
pub struct Archive {
    disk: Arc<dyn Disk>,
    segments: Segments,
    /// The last segment and its file, unless it is sealed.
    open: Option<(Arc<Segment>, Arc<dyn File>)>,
    retention_bytes: u64,
    scrubbed: Option<BlockId>,
}

impl Archive {
    /// Opens or creates the archive, which keeps about its newest `retention_bytes`.
    ///
    /// Blocks from the first torn or damaged page of the last segment on are dropped, so check
    /// [`ArchiveReader::next`] before appending.
    pub fn open(disk: Arc<dyn Disk>, retention_bytes: u64) -> io::Result<Self> {
        let mut segments = VecDeque::<Arc<Segment>>::new();
        let mut open: Option<(Arc<Segment>, _)> = None;
        for first in segment::list(&*disk)? {
            if segments.back().is_some_and(|last| last.next() != first) {
                // What follows a hole can be fetched again; a hole could never be noticed later.
                segment::remove(&*disk, first)?;
                continue;
            }
            let (segment, file) = Segment::recover(&*disk, first)?;
            let segment = Arc::new(segment);
            if let Some((earlier, file)) = open.take() {
                earlier.seal(&*disk, &file)?;
            }
            open = file.map(|file| (segment.clone(), file));
            segments.push_back(segment);
        }
        Ok(Self {
            disk,
            segments: Arc::new(RwLock::new(segments)),
            open,
            retention_bytes,
            scrubbed: None,
        })
    }

    /// A handle for reading on any thread. It sees each block once `append` has returned.
    pub fn reader(&self) -> ArchiveReader {
        ArchiveReader { disk: self.disk.clone(), segments: self.segments.clone(), shelf: None }
    }

    /// Adds a closed block, given as all its pieces. It is durable after the next [`Self::sync`].
    ///
    /// A block before [`ArchiveReader::next`] is ignored, so that replaying the log is harmless.
    /// One beyond it restarts the archive there, since streams must have no holes.
    pub fn append(&mut self, block: &[Chunk]) -> io::Result<()> {
        let head = block.last().and_then(|chunk| chunk.close);
        let head = head.ok_or_else(|| io::Error::other("only a closed block can be archived"))?;
        match self.reader().next() {
            Some(next) if head.id < next => return Ok(()),
            Some(next) if head.id > next => self.clear()?,
            _ => {}
        }
        let (segment, file) = match self.open.take() {
            Some(open) => open,
            None => {
                let (segment, file) = Segment::create(&*self.disk, head.id)?;
                let segment = Arc::new(segment);
                self.segments.write().push_back(segment.clone());
                (segment, file)
            }
        };
        let before = segment.bytes();
        segment.append(&file, &page::cut(head, block))?;
        if segment.bytes() / SYNC_BYTES > before / SYNC_BYTES {
            file.sync()?;
        }
        if segment.bytes() < SEGMENT_BYTES_MAX.min(self.retention_bytes / SEGMENTS_MIN) {
            self.open = Some((segment, file));
            return Ok(());
        }
        segment.seal(&*self.disk, &file)?;
        while self.reader().bytes() > self.retention_bytes && self.segments.read().len() > 1 {
            self.drop_oldest()?;
        }
        Ok(())
    }

    /// Makes every appended block durable.
    pub fn sync(&self) -> io::Result<()> {
        self.open.as_ref().map_or(Ok(()), |(_, file)| file.sync())
    }

    /// Checks the segment after the one that was checked last, as a reader of all of it would.
    pub fn scrub(&mut self) -> io::Result<()> {
        let segments = self.segments.read().clone();
        let next = segments.iter().find(|segment| Some(segment.first) > self.scrubbed);
        let Some(segment) = next.or(segments.front()) else { return Ok(()) };
        self.scrubbed = Some(segment.first);
        segment.scrub(&*self.disk)
    }

    /// Rebuilds the indexes that were found damaged, and names each run of blocks that needs
    /// [`Archive::repair`]. Damage is found by reading and by [`Archive::scrub`].
    pub fn damaged(&mut self) -> io::Result<Vec<Range<BlockId>>> {
        let segments = self.segments.read().clone();
        segments.iter().try_for_each(|segment| segment.repair_index(&*self.disk))?;
        Ok(segments.iter().filter_map(|segment| segment.damaged_blocks()).collect())
    }

    /// Writes a peer's copy of a damaged run of blocks over it. Returns false, and changes
    /// nothing, if they are not what was there.
    pub fn repair(&mut self, blocks: &[Vec<Chunk>]) -> io::Result<bool> {
        let first = blocks.first().and_then(|block| block.first()).map(|chunk| chunk.block);
        let holder = self.segments.read().iter().rfind(|it| Some(it.first) <= first).cloned();
        holder.map_or(Ok(false), |segment| segment.repair_pages(&*self.disk, blocks))
    }

    /// Drops every block.
    pub fn clear(&mut self) -> io::Result<()> {
        self.open = None;
        while !self.segments.read().is_empty() {
            self.drop_oldest()?;
        }
        Ok(())
    }

    fn drop_oldest(&mut self) -> io::Result<()> {
        let oldest: Option<BlockId> = self.segments.write().pop_front().map(|s| s.first);
        oldest.map_or(Ok(()), |first| segment::remove(&*self.disk, first))
    }
}
