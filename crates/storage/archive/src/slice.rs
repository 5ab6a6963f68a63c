//! Reads a block that is too large for one message, a few pages at a time.

use crate::ArchiveReader;
use kestrel_types::{BlockId, Chunk};
use serde::{Deserialize, Serialize};
use std::io;

/// Where a block goes on in one archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    segment: BlockId,
    offset: u64,
}

/// Some consecutive pieces of a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    /// At least one.
    pub chunks: Vec<Chunk>,
    /// Absent if the last of them closes the block.
    pub rest: Option<Bookmark>,
}

impl ArchiveReader {
    /// About `bytes_max` of a block's items, from its start or a bookmark. Nothing if it is no longer there.
    pub fn slice(
        &self,
        block: BlockId,
        from: Option<Bookmark>,
        bytes_max: usize,
    ) -> io::Result<Option<Slice>> {
        let Some(segment) = self.holder(block) else { return Ok(None) };
        let start = match from {
            Some(it) => (it.segment == segment.first).then_some(it.offset),
            None => segment.landmark(block),
        };
        let Some(offset) = start else { return Ok(None) };
        let (pages, mut chunks, mut bytes) = (segment.pages(&*self.disk)?, Vec::new(), 0);
        for page in pages.at_offset(offset) {
            let (page, stored) = page?;
            if page.head.id == block {
                let rest = Bookmark { segment: segment.first, offset: stored.end };
                let rest = page.chunk.close.is_none().then_some(rest);
                bytes += page.chunk.item_bytes();
                chunks.push(page.chunk);
                if rest.is_none() || bytes >= bytes_max {
                    return Ok(Some(Slice { chunks, rest }));
                }
            } else if from.is_some() {
                break;
            }
        }
        Ok(None)
    }
}
