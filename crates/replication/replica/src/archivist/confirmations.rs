//! Keeps on disk which blocks past the checkpoint are confirmed.
//!
//! After a restart a peer or the log confirms them again, as a rule. But a leader may cut the log
//! of a replica that is far behind, and its peers may have lost the blocks. These are then the last copies.

use crate::small_file;
use kestrel_archive::{Archive, Blocks};
use kestrel_disk::Disk;
use kestrel_types::BlockId;
use std::{io, sync::Arc, time::Duration};

/// It is in the archive's folder, so that it is set aside with the blocks that it speaks of.
const FILE: &str = "archive/confirmed";
const WRITE_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Confirmations {
    disk: Arc<dyn Disk>,
    /// The blocks whose present copies the file has named. It names no others.
    pub blocks: Blocks,
    write_at: Duration,
}

impl Confirmations {
    pub fn read(disk: Arc<dyn Disk>) -> Self {
        let blocks = small_file::read(&*disk, FILE).unwrap_or_default();
        Self { disk, blocks, write_at: Duration::ZERO }
    }

    /// Must come before a block that the archive lacks is added, since the new copy may be wrong.
    pub fn withdraw(&mut self, block: BlockId, archive: &Archive) -> io::Result<()> {
        if self.blocks.contains(&block) {
            self.blocks = &self.blocks & &archive.reader().held();
            self.disk.replace(FILE, &small_file::encode(&self.blocks))?;
        }
        Ok(())
    }

    /// Adds these blocks of the archive, if a write is due.
    pub fn add(&mut self, confirmed: &Blocks, archive: &Archive, now: Duration) -> io::Result<()> {
        if now >= self.write_at { self.add_now(confirmed, archive, now) } else { Ok(()) }
    }

    pub fn add_now(
        &mut self,
        confirmed: &Blocks,
        archive: &Archive,
        now: Duration,
    ) -> io::Result<()> {
        let all = &self.blocks | confirmed;
        if all != self.blocks {
            (self.blocks, self.write_at) = (&all & &archive.reader().held(), now + WRITE_EVERY);
            archive.sync()?;
            self.disk.replace(FILE, &small_file::encode(&self.blocks))?;
        }
        Ok(())
    }
}
