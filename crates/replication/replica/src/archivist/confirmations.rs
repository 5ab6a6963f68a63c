//! Keeps on disk which blocks past the checkpoint are confirmed.
//!
//! After a restart a peer or the log confirms them again, as a rule. But a leader may cut the log
//! of a replica that is far behind, and its peers may have lost the blocks. These are then the last copies.

use crate::small_file;
use kestrel_archive::{Archive, Blocks};
use kestrel_disk::{Disk, File};
use kestrel_types::BlockId;
use std::{io, sync::Arc, time::Duration};

/// It is in the archive's folder, so that it is set aside with the blocks that it speaks of.
const FILE: &str = "archive/confirmed";
const DRAFT: &str = "archive/confirmed.tmp";
const WRITE_EVERY: Duration = Duration::from_secs(1);
/// A write takes five syncs. After this long it lets in the blocks that have come, since reads wait for those.
const STEPS_MAX: Duration = Duration::from_millis(50);

/// What comes next in a write, once the archive is synced.
enum Step {
    Create,
    Sync(Arc<dyn File>),
    Rename,
}

pub(super) struct Confirmations {
    disk: Arc<dyn Disk>,
    /// The blocks whose present copies the file has named, or is about to.
    pub blocks: Blocks,
    /// Those, and the ones that it names until then. It names no others.
    named: Blocks,
    step: Option<Step>,
    /// From the last write's end, or from a step's.
    write_at: Duration,
}

impl Confirmations {
    pub fn read(disk: Arc<dyn Disk>) -> Self {
        let blocks: Blocks = small_file::read(&*disk, FILE).unwrap_or_default();
        Self { disk, named: blocks.clone(), blocks, step: None, write_at: Duration::ZERO }
    }

    /// Must come before a block that the archive lacks is added, since the new copy may be wrong.
    pub fn withdraw(&mut self, block: BlockId, archive: &Archive) -> io::Result<()> {
        if self.named.contains(&block) {
            self.blocks = &self.blocks & &archive.reader().held();
            self.step = Some(Step::Create);
            self.write_while(|| true)?;
        }
        Ok(())
    }

    /// Adds these blocks of the archive, if a write is due. One that has begun also goes on while `is_idle`.
    pub fn add(
        &mut self,
        confirmed: &Blocks,
        archive: &Archive,
        is_idle: bool,
        now: impl Fn() -> Duration,
    ) -> io::Result<()> {
        let started = now();
        let has_time = || now() < started + STEPS_MAX;
        let is_due = started >= self.write_at;
        let goes_on = match self.step {
            Some(_) => is_due || is_idle,
            None => is_due && self.begin(confirmed, archive)?,
        };
        if goes_on {
            self.write_while(has_time)?;
            self.write_at = now() + WRITE_EVERY;
        }
        Ok(())
    }

    pub fn add_now(&mut self, confirmed: &Blocks, archive: &Archive) -> io::Result<()> {
        self.write_while(|| true)?;
        self.begin(confirmed, archive)?;
        self.write_while(|| true)
    }

    /// Says whether any of these blocks is new.
    fn begin(&mut self, confirmed: &Blocks, archive: &Archive) -> io::Result<bool> {
        let all = &self.blocks | confirmed;
        if all != self.blocks {
            archive.sync()?;
            (self.blocks, self.step) = (&all & &archive.reader().held(), Some(Step::Create));
            self.named = all;
        }
        Ok(self.step.is_some())
    }

    fn write_while(&mut self, has_time: impl Fn() -> bool) -> io::Result<()> {
        while let Some(step) = self.step.take_if(|_| has_time()) {
            self.step = match step {
                Step::Create => Some(Step::Sync(self.disk.create(DRAFT)?)),
                Step::Sync(draft) => {
                    draft.write_at(0, &small_file::encode(&self.blocks))?;
                    draft.sync()?;
                    Some(Step::Rename)
                }
                Step::Rename => {
                    self.disk.rename(DRAFT, FILE)?;
                    self.named.clone_from(&self.blocks);
                    None
                }
            };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;
    use kestrel_types::{BlockHead, Chunk};
    use std::cell::Cell;

    /// On a clock that gains 30 ms whenever it is read, each call has time for one step.
    #[test]
    fn a_slow_write_goes_in_steps_and_never_names_a_block_that_was_withdrawn_between_them() {
        for (calls, is_withdrawn) in (1..=3).flat_map(|it| [(it, false), (it, true)]) {
            let disk = Arc::new(SimDisk::new(0));
            let mut archive = Archive::open(disk.clone(), u64::MAX).unwrap();
            let head = BlockHead { id: BlockId::FIRST, ..BlockHead::default() };
            let chunk = Chunk { block: head.id, close: Some(head), ..Chunk::default() };
            archive.append(&[chunk]).unwrap();
            let (held, clock) = (archive.reader().held(), Cell::new(Duration::ZERO));
            let now = || clock.replace(clock.get() + Duration::from_millis(30));
            let mut confirmations = Confirmations::read(disk.clone());
            (0..calls).for_each(|_| confirmations.add(&held, &archive, true, now).unwrap());
            if is_withdrawn {
                archive.drop_blocks(&held).unwrap();
                confirmations.withdraw(head.id, &archive).unwrap();
                confirmations.add_now(&Blocks::new(), &archive).unwrap();
            }
            disk.lose_power();
            let is_named = Confirmations::read(disk).blocks.contains(&head.id);
            assert_eq!(is_named, calls == 3 && !is_withdrawn, "after {calls} calls");
        }
    }
}
