//! Has the archive's newest blocks confirmed before a skip ahead drops the log that gave them.
//!
//! Afterwards only a peer's copy could confirm them, and without one they would have to go. A peer's
//! offer proves nothing, since it may have yet to find its copy damaged. So each block is fetched,
//! or else executed a second time.

use super::REPLAY_PATIENCE;
use crate::checkpointer::{load, position_at};
use crate::{Result, decoder::BATCH_BYTES};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_checkpoint::Snapshot;
use kestrel_disk::Disk;
use kestrel_log::{Body, LogReader};
use std::{sync::Arc, time::Duration};

/// A leader repeats a skip with each heartbeat. After this long without one, it is off.
const SILENCE_MAX: Duration = Duration::from_secs(2);

pub(super) struct Skipping {
    disk: Arc<dyn Disk>,
    log: LogReader,
    load_threads: usize,
    /// The blocks that a skip must wait for. While one does, no more are added.
    pub at_stake: Blocks,
    wait: Option<Wait>,
}

struct Wait {
    asked_at: Duration,
    /// When it began, or a block was last confirmed.
    moved_at: Duration,
}

impl Skipping {
    pub fn new(disk: Arc<dyn Disk>, log: LogReader, load_threads: usize) -> Self {
        Self { disk, log, load_threads, at_stake: Blocks::new(), wait: None }
    }

    /// The orderer has put a skip off.
    pub fn ask(&mut self, now: Duration) {
        self.wait.get_or_insert(Wait { asked_at: now, moved_at: now }).asked_at = now;
    }

    pub fn awaited(&self) -> Blocks {
        self.wait.as_ref().map(|_| self.at_stake.clone()).unwrap_or_default()
    }

    pub fn update(&mut self, mut unconfirmed: Blocks, now: Duration) {
        self.wait.take_if(|wait| now > wait.asked_at + SILENCE_MAX);
        if let Some(wait) = &mut self.wait {
            unconfirmed = &unconfirmed & &self.at_stake;
            if unconfirmed != self.at_stake {
                wait.moved_at = now;
            }
        }
        self.at_stake = unconfirmed;
    }

    /// Once peers give no more, ends the wait and returns the blocks that the log confirms.
    pub fn turn_to_log(&mut self, archive: &ArchiveReader, now: Duration) -> Option<Blocks> {
        let wait = self.wait.as_ref()?;
        if self.at_stake.is_empty() || now < wait.moved_at + REPLAY_PATIENCE {
            return None;
        }
        tracing::warn!("keeping its log, for archived blocks that no peer offers");
        let mut alike = Blocks::new();
        if let Err(error) = self.replay(archive, &mut alike) {
            tracing::error!(%error, "cannot execute its log again");
        }
        Some(&std::mem::take(&mut self.at_stake) & &alike)
    }

    /// It goes past the saved commit index, which lags behind what was executed. That takes a machine
    /// of its own, of which nothing counts but that a block comes out as it was archived.
    fn replay(&self, archive: &ArchiveReader, alike: &mut Blocks) -> Result<()> {
        let snapshot = Snapshot::open(self.disk.clone())?;
        let mut at = position_at(snapshot.stamp())?;
        // The disk may still have a dead leader's entries there.
        if self.log.read(at.index, at.index, 0)?.iter().any(|it| it.term != at.term) {
            return Ok(());
        }
        let (mut machine, mut block) = (load(&snapshot, self.load_threads)?, Vec::new());
        while self.at_stake.last().is_some_and(|run| machine.head().id.next() < run.end) {
            let entries = self.log.read(at.index + 1, u64::MAX, BATCH_BYTES)?;
            if entries.is_empty() {
                break;
            }
            for entry in &entries {
                at.advance(entry);
                let Body::Venue(entry) = &entry.body else { continue };
                machine.try_apply(entry)?.into_iter().for_each(|job| drop(job.run()));
                while let Some(output) = machine.take_output() {
                    let close = output.close();
                    block.push(output.encode());
                    if let Some(head) = close
                        && !archive.contradicts(&std::mem::take(&mut block))
                    {
                        alike.insert(head.id..head.id.next());
                    }
                }
            }
        }
        Ok(())
    }
}
