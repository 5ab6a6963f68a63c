//! Frees a volume that something else has filled.
//!
//! The stages that make room do so between their writes, and on a full volume they wait in one.
//! So a stage that writes nothing says how much old log may stay, and takes the archive's oldest
//! segments away until they go on.

use super::{KEPT_BYTES_MIN, START_BYTES};
use crate::board::{Board, Pen};
use kestrel_archive::ArchiveReader;
use kestrel_disk::Disk;
use std::{io, time::Duration};

/// An archivist that is not waiting has made room by then.
const PATIENCE: Duration = Duration::from_millis(500);
/// Each of the things that give way first may take one part in this many of the free space.
const SPARE_PARTS: u64 = 8;

pub(crate) struct Relief {
    archive: ArchiveReader,
    spare: Pen<Option<u64>>,
    full_since: Option<Duration>,
}

impl Relief {
    pub fn new(board: &Board, archive: ArchiveReader) -> Self {
        Self { archive, spare: board.spare.take_pen(), full_since: None }
    }

    pub fn look(&mut self, disk: &dyn Disk, now: Duration) -> io::Result<()> {
        let Ok(free) = disk.free_bytes() else { return Ok(()) };
        self.spare.post(|spare| *spare = Some(free / SPARE_PARTS));
        let is_full = free < START_BYTES;
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        if self.full_since.take_if(|since| now >= *since + PATIENCE).is_some()
            && self.archive.shed(KEPT_BYTES_MIN)?
        {
            tracing::error!("dropping history within retention, for lack of space");
        }
        Ok(())
    }
}
