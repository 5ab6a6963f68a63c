//! One pass over whole blocks of the archive, on behalf of many streams.

use crate::{BlockHead, BlockId, Stream, StreamItem, codec::Packed};
use serde::{Deserialize, Serialize};

/// Asks for some streams' items, from a block on. The answer depends only on those blocks, so
/// replicas give the same one wherever they stand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sweep {
    /// The first block to read.
    pub from: BlockId,
    /// The last that may be read.
    pub until: BlockId,
    /// No block is begun after this many pages, or after [`Sweep::PAGES_MAX`].
    pub pages: u32,
    /// Each stream once, with the lowest and the highest cursor of its followers.
    pub cursors: Vec<(Stream, u64, u64)>,
}

impl Sweep {
    /// Under three seconds of peak load.
    pub const PAGES_MAX: u32 = 2_048;
}

/// What a [`Sweep`] found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swept {
    /// Where to go on. A block whose items did not all fit is read again.
    pub next: BlockId,
    /// About how many pages it read. A stream's own history costs one for each item.
    pub pages: u32,
    /// Of the streams that have items there which follow a cursor, in the order of the question.
    pub runs: Vec<SweptRun>,
}

/// Items of one stream, whose numbers are consecutive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweptRun {
    /// Whose they are.
    pub stream: Stream,
    /// The number of the first.
    pub first: u64,
    /// Each with its block.
    pub items: Packed<(BlockHead, StreamItem)>,
}
