//! Finds and mends rot in a segment.
//!
//! A block's pages depend only on its items, so a peer's copy encodes to the very bytes that were
//! lost. They are written in place, which is safe against crashes and readers alike.

use super::{Bucket, Segment, header, name, place, read_table};
use crate::page::{self, is_damage};
use kestrel_disk::Disk;
use kestrel_types::{BlockId, Chunk};
use std::{io, ops::Range};

impl Segment {
    /// Reads every page and every bucket, which notes any damage.
    pub fn scrub(&self, disk: &dyn Disk) -> io::Result<()> {
        let table = self.state.read().table.clone();
        let pages = self.pages(disk)?;
        let (header, mut found) = (header(self.first), header(self.first));
        pages.file.read_at(0, &mut found)?;
        if found != header {
            pages.file.write_at(0, &header)?;
            pages.file.sync()?;
        }
        let mut offset = header.len() as u64;
        while offset < pages.end {
            offset = match pages.read(offset) {
                Err(error) if is_damage(&error) => break,
                other => other?.1,
            };
        }
        if table.bucket_offsets.is_empty() {
            return Ok(());
        }
        let index = disk.open(&name(self.first, "index"))?;
        let buckets = table.bucket_offsets.array_windows().map(|&[start, end]| {
            page::read_frame::<Bucket>(&*index, place(self.first, start), start, end).map(drop)
        });
        for read in buckets.chain([read_table(disk, self.first).map(drop)]) {
            match read {
                Err(error) if is_damage(&error) => self.damage.lock().index = true,
                other => other?,
            }
        }
        Ok(())
    }

    /// Rebuilds a damaged index from the pages, once those are whole.
    pub fn repair_index(&self, disk: &dyn Disk) -> io::Result<()> {
        let damage = *self.damage.lock();
        if !damage.index || damage.page.is_some() {
            return Ok(());
        }
        let pages = self.pages(disk)?;
        let rebuilt = Self::empty(self.first, header(self.first).len() as u64);
        rebuilt.scan(&*pages.file, pages.end)?;
        if rebuilt.next() != self.next() {
            return self.scrub(disk);
        }
        rebuilt.seal(disk, &pages.file)?;
        *self.state.write() = rebuilt.state.into_inner();
        self.damage.lock().index = false;
        Ok(())
    }

    /// The blocks around a damaged page.
    pub fn damaged_blocks(&self) -> Option<Range<BlockId>> {
        self.damaged_span().map(|span| span.start.0..span.end.0)
    }

    /// The landmarks on either side of a damaged page.
    fn damaged_span(&self) -> Option<Range<(BlockId, u64)>> {
        let offset = self.damage.lock().page?;
        let table = &self.state.read().table;
        let after = table.landmarks.partition_point(|(_, at)| *at <= offset);
        let end = table.landmarks.get(after).copied().unwrap_or((table.next, table.pages_end));
        Some(*table.landmarks[..after].last()?..end)
    }

    /// Writes the blocks from the damaged span's start on over it, if they fit it exactly.
    pub fn repair_pages(&self, disk: &dyn Disk, blocks: &[Vec<Chunk>]) -> io::Result<bool> {
        let Some(Range { start: (mut next, start), end }) = self.damaged_span() else {
            return Ok(false);
        };
        let mut bytes = Vec::new();
        for block in blocks {
            let head = block.last().and_then(|chunk| chunk.close);
            let Some(head) = head.filter(|head| head.id == next && next < end.0) else { break };
            for page in page::cut(head, block) {
                page::put_frame(&page, place(self.first, start + bytes.len() as u64), &mut bytes);
            }
            next = next.next();
        }
        if (next, start + bytes.len() as u64) != end {
            return Ok(false);
        }
        let file = self.pages(disk)?.file;
        file.write_at(start, &bytes)?;
        file.sync()?;
        self.damage.lock().page = None;
        // One flaw hides those after it.
        self.scrub(disk)?;
        Ok(true)
    }
}
