//! The replicated state on disk, kept current without ever reading the live state.
//!
//! A *run* holds what one boundary changed. The *base* is cut by key range into *shards*, each
//! exact as of its own boundary. The *manifest* names the shards and one boundary; the state at
//! that boundary is each shard overlaid with the runs after it. Replacing the manifest is the
//! only commit point, so the state and its log position are saved together or not at all.
//!
//! Changes are absolute (set or delete), so overlaying a shard with runs that it already includes
//! does no harm. That is why merging can rewrite one shard at a time, and why a transfer can take
//! different key ranges from different peers.
//!
//! Integers are little-endian, and a number after a colon is a size in bytes.
//!
//! ```text
//! BOUNDARY.run   = table     what one boundary set and deleted
//! CHECKSUM.shard = table     one key range of about 16 MiB, as of some boundary
//! manifest       = sealed(boundary, hash, log position, each shard's first key and boundary, the oldest run)
//!
//! table     = page* sealed(index) index_length:4
//! page      = zstd(change*)  64 KiB before compression
//! change    = varint(shared key bytes) varint(other key bytes) varint(value bytes + 1, or 0 to delete) key value
//! index     = a run's hashes and position; each page's first key, offset, size and checksum
//! sealed(x) = version:4 postcard(x) checksum:8
//! ```

mod manifest;
mod merge;
mod page;
mod snapshot;
mod store;
mod table;
mod transfer;
mod uncommitted;

pub use manifest::{FileName, Manifest, Stamp};
pub use snapshot::{RecordHash, Snapshot};
pub use store::{Adoption, Store, Tuning};
pub use transfer::{Download, Progress, Reply, Request, Transfer, answer};
pub use uncommitted::{commit_saved, stamps_after};

/// The folder of the data folder that holds every file of this crate.
pub const FOLDER: &str = "checkpoint";

/// The version of every format of this crate.
pub const FORMAT_VERSION: u32 = 1;

/// Why a checkpoint could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk failed or is full. The replica must stop.
    #[error("checkpoint storage failed: {0}")]
    Io(#[from] std::io::Error),
    /// A file is missing or is not what was written. A peer's copy can replace it.
    #[error("the checkpoint is damaged: {0}")]
    Damaged(String),
    /// An intact file was written by a build with another format.
    #[error("the checkpoint has format version {0}, but this build reads {FORMAT_VERSION}")]
    Version(u32),
    /// An intact file holds something that this build does not know.
    #[error("{0} is intact, but this build cannot decode it; run a newer build")]
    Unknown(String),
}

/// The result of this crate's operations.
pub type Result<T> = std::result::Result<T, Error>;
