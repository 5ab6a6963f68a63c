//! Keeps every block's output, so that fills and receipts outlive the log that produced them.
//!
//! The archive is a set of segments, each a run of consecutive blocks in small checksummed pages,
//! with an index from a stream, a topic or an order to the pages that mention it. Only the pages
//! are the truth: an index is rebuilt from them whenever it is missing or damaged.
//!
//! Between two segments there may be a *hole*: blocks that were skipped, torn or damaged. Blocks
//! can be added in any order, so one method fills them all. A hole never costs the blocks around
//! it, and no read passes over one that could hold its answer.
//!
//! Integers are little-endian, and a number after a colon is a size in bytes.
//!
//! ```text
//! FIRST.pages   = frame(version) frame(page)*          a page is about 16 KiB of one block
//! FIRST.index   = frame(bucket)* frame(table) offset:8 from a stream, topic or order to its pages
//! BLOCK.damaged = bytes                                what is left of a damaged block, until it is back
//! start         = frame(version, block)                retention has dropped the blocks before this one
//! confirmed     = checksum:8 postcard(version, blocks) those that a second replica had confirmed a second ago
//! recorded      = (digest:4 checksum:4)*               of the times of each file of the records; the checksum
//!                                                      covers its name and the version
//! frame(x)      = length:4 checksum:8 lz4(postcard(x)) the checksum also covers the frame's place
//! ```
//!
//! LZ4's bytes follow the size that they expand to. A block's first page states one byte more, by which it is
//! recognised after damage.

mod account;
mod hold;
mod index;
mod page;
mod reader;
mod receipts;
mod retention;
mod scan;
mod segment;
mod shelf;
mod slice;
mod sweep;
mod topics;

pub use account::Past;
pub use reader::ArchiveReader;
pub use retention::drop_oldest_unopened;
pub use scan::Filter;
pub use slice::{Bookmark, Slice};

use kestrel_disk::{Disk, File};
use kestrel_types::{BlockId, Chunk};
use kestrel_workers::Workers;
use parking_lot::RwLock;
use segment::Segment;
use std::{io, sync::Arc};

/// A set of blocks, as runs of consecutive ones.
pub type Blocks = rangemap::RangeSet<BlockId>;

/// The folder of the data folder that holds every file of this crate.
pub const FOLDER: &str = "archive";
/// A segment ends with the block that takes it past this size, unless the archive is small.
pub const SEGMENT_BYTES_MAX: u64 = 32 << 20;

/// Syncing this often keeps the log's syncs from queueing behind a burst of writes.
const SYNC_BYTES: u64 = 1 << 20;
/// A page is at least as much work as this many of the engine's operations.
const PAGE_OPERATIONS: usize = 128;
/// One for the newest blocks, and the others for holes that are being filled.
const OPEN_SEGMENTS_MAX: usize = 3;

/// What the writer shows to readers.
#[derive(Debug, Default)]
struct Catalogue {
    /// In order. None is empty, and no two overlap.
    segments: Vec<Arc<Segment>>,
    /// Blocks before this one were dropped on purpose.
    start: BlockId,
    /// Later blocks that are missing, and not expected to turn up.
    lost: Blocks,
    /// If set, retention drops no other blocks.
    droppable: Option<Blocks>,
}

/// A segment that is not sealed, and its file.
type Open = (Arc<Segment>, Arc<dyn File>);

/// The writing side of an archive. After any error it must be dropped.
#[derive(Debug)]
pub struct Archive {
    disk: Arc<dyn Disk>,
    catalogue: Arc<RwLock<Catalogue>>,
    /// The one written longest ago is first.
    open: Vec<Open>,
    retention_bytes: u64,
    segment_bytes_max: u64,
    scrubbed: Option<BlockId>,
    reindexing: Option<segment::Reindexing>,
}

impl Archive {
    /// Opens or creates the archive, which keeps about its newest `retention_bytes`.
    ///
    /// Every intact block is kept, and is durable on return. See [`ArchiveReader::held`].
    pub fn open(disk: Arc<dyn Disk>, retention_bytes: u64) -> io::Result<Self> {
        disk.sync_names(FOLDER)?;
        segment::remove_drafts(&*disk)?;
        let firsts = segment::list(&*disk, segment::PAGES)?;
        let start = retention::read_start(&*disk)?.or(firsts.first().copied());
        let catalogue = Catalogue { start: start.unwrap_or(BlockId::FIRST), ..<_>::default() };
        let mut this = Self {
            disk,
            catalogue: Arc::new(RwLock::new(catalogue)),
            open: Vec::new(),
            retention_bytes,
            segment_bytes_max: SEGMENT_BYTES_MAX,
            scrubbed: None,
            reindexing: None,
        };
        // Newest first: after a crash in a salvage, its finished parts outrank their source.
        let mut held = Blocks::new();
        for first in firsts.into_iter().rev() {
            match Segment::load(&*this.disk, first)?.filter(|it| !held.overlaps(&it.blocks())) {
                Some(sealed) => {
                    held.insert(sealed.blocks());
                    this.enter(Arc::new(sealed));
                }
                None => {
                    this.salvage(first, |block| !held.contains(&block))?;
                    held = this.reader().held();
                }
            }
        }
        Ok(this)
    }

    /// A handle for reading on any thread. It sees each block once `append` has returned.
    pub fn reader(&self) -> ArchiveReader {
        ArchiveReader { disk: self.disk.clone(), catalogue: self.catalogue.clone(), shelf: None }
    }

    /// Adds a closed block, given as all its pieces. It is durable after the next [`Self::sync`].
    ///
    /// A block that is already here is ignored, so that replaying the log is harmless.
    pub fn append(&mut self, block: &[Chunk]) -> io::Result<()> {
        self.append_with(block, &Workers::INLINE)
    }

    /// The same, for blocks that come faster than one thread can index them.
    pub fn append_with(&mut self, block: &[Chunk], workers: &Workers) -> io::Result<()> {
        let head = block.last().and_then(|chunk| chunk.close);
        let head = head.ok_or_else(|| io::Error::other("only a closed block can be archived"))?;
        if self.reader().holder(head.id).is_some() {
            return Ok(());
        }
        let (segment, file) = match self.open.iter().position(|(it, _)| it.next() == head.id) {
            Some(at) => self.open.remove(at),
            None => Segment::create(&*self.disk, head.id)?,
        };
        let before = segment.bytes();
        let pages = page::cut(head, block);
        segment.append(&file, &pages, &workers.for_operations(pages.len() * PAGE_OPERATIONS))?;
        if segment.first == head.id {
            self.enter(segment.clone());
        }
        if segment.bytes() / SYNC_BYTES > before / SYNC_BYTES {
            file.sync()?;
        }
        let closes_hole = self.reader().holder(segment.next()).is_some();
        if closes_hole || segment.bytes() >= self.segment_bytes() {
            segment.seal(&*self.disk, &file)?;
            return self.trim();
        }
        self.keep_open((segment, file))
    }

    /// Makes every appended block durable.
    pub fn sync(&self) -> io::Result<()> {
        self.open.iter().try_for_each(|(_, file)| file.sync())
    }

    /// The blocks that would go on the end of a segment, and not start a new one.
    pub fn open_ends(&self) -> impl Iterator<Item = BlockId> {
        self.open.iter().rev().map(|(segment, _)| segment.next())
    }

    /// Says which missing blocks to stop expecting. A read that needs one is then too old, and no
    /// longer unavailable.
    pub fn set_lost(&mut self, lost: Blocks) {
        self.catalogue.write().lost = lost;
    }

    /// Checks the segment after the one that was checked last, as a reader of all of it would.
    /// Returns its size.
    pub fn scrub(&mut self) -> io::Result<u64> {
        let segments = self.catalogue.read().segments.clone();
        let next = segments.iter().find(|segment| Some(segment.first) > self.scrubbed);
        let Some(segment) = next.or(segments.first()) else { return Ok(0) };
        self.scrubbed = Some(segment.first);
        segment.scrub(&*self.disk).map(|()| segment.bytes())
    }

    /// Takes the damage that reading and [`Self::scrub`] have found out of the archive. An index
    /// is rebuilt, and a damaged block becomes a hole.
    pub fn isolate_damage(&mut self) -> io::Result<()> {
        for segment in self.segments_where(Segment::is_damaged) {
            self.rebuild(&segment, |_| true)?;
        }
        Ok(())
    }

    /// Whether this block is here with other contents. Damage next to it does not hide that.
    pub fn contradicts(&mut self, block: &[Chunk]) -> io::Result<bool> {
        // Reading is what finds the damage.
        let at_once = self.reader().contradicts(block);
        let was_damaged = !self.segments_where(Segment::is_damaged).is_empty();
        self.isolate_damage()?;
        Ok(if was_damaged { self.reader().contradicts(block) } else { at_once })
    }

    /// Does a little of indexing the segments that an earlier release wrote, newest first.
    pub fn reindex(&mut self) -> io::Result<()> {
        let next =
            || self.segments_where(|it| !it.has_topics()).pop().map(segment::Reindexing::new);
        let next = if self.reindexing.is_none() { next() } else { self.reindexing.take() };
        match next.map_or(Ok(None), |it| it.step(&*self.disk)) {
            Err(error) if page::is_damage(&error) => self.isolate_damage(),
            step => step.map(|rest| self.reindexing = rest),
        }
    }

    /// Drops one block, because it is wrong.
    pub fn drop_block(&mut self, wrong: BlockId) -> io::Result<()> {
        self.drop_blocks(&[wrong..wrong.next()].into())
    }

    /// The same for any number.
    pub fn drop_blocks(&mut self, wrong: &Blocks) -> io::Result<()> {
        let holders = self.segments_where(|it| wrong.overlaps(&it.blocks()));
        holders.iter().try_for_each(|it| self.rebuild(it, |block| !wrong.contains(&block)))
    }

    fn segments_where(&self, test: impl Fn(&Segment) -> bool) -> Vec<Arc<Segment>> {
        self.catalogue.read().segments.iter().filter(|it| test(it)).cloned().collect()
    }

    /// Readers see the old segment, which refuses them, or a hole, or the new ones.
    fn rebuild(&mut self, segment: &Segment, keep: impl Fn(BlockId) -> bool) -> io::Result<()> {
        self.withdraw(segment);
        self.salvage(segment.first, keep)
    }

    fn salvage(&mut self, first: BlockId, keep: impl Fn(BlockId) -> bool) -> io::Result<()> {
        for (segment, file) in segment::salvage(&*self.disk, first, keep)? {
            self.enter(segment.clone());
            match self.reader().holder(segment.next()) {
                Some(_) => segment.seal(&*self.disk, &file)?,
                None => self.keep_open((segment, file))?,
            }
        }
        Ok(())
    }

    fn keep_open(&mut self, open: Open) -> io::Result<()> {
        self.open.push(open);
        if self.open.len() > OPEN_SEGMENTS_MAX {
            let (segment, file) = self.open.remove(0);
            segment.seal(&*self.disk, &file)?;
        }
        Ok(())
    }

    fn enter(&mut self, segment: Arc<Segment>) {
        let segments = &mut self.catalogue.write().segments;
        let at = segments.partition_point(|it| it.first < segment.first);
        assert!(segments[..at].last().is_none_or(|it| it.next() <= segment.first), "an overlap");
        assert!(segments.get(at).is_none_or(|it| segment.next() <= it.first), "an overlap");
        segments.insert(at, segment);
    }

    fn withdraw(&mut self, segment: &Segment) {
        self.catalogue.write().segments.retain(|it| it.first != segment.first);
        self.open.retain(|(it, _)| it.first != segment.first);
        segment.retire();
    }

    fn remove(&mut self, segment: &Segment) -> io::Result<()> {
        self.withdraw(segment);
        segment::remove(&*self.disk, segment.first)
    }
}
