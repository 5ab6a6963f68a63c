//! Executes the log after a folder's checkpoint, and holds the results against those that its
//! replica saved when it first executed them.

use super::tail::Tail;
use crate::{Error, Result, checkpointer::*, monitor::DIVERGED_FILE};
use kestrel_archive::{Archive, ArchiveReader};
use kestrel_checkpoint::{Snapshot, Stamp, stamps_after};
use kestrel_disk::Disk;
use kestrel_log::{Body, Position};
use kestrel_machine::{Machine, Output, Sealed};
use kestrel_types::{Boundary, Chunk, StateHash};
use std::sync::Arc;

/// What a replica had produced from its log's tail.
#[derive(Default)]
pub(super) struct Saved {
    runs: Vec<Stamp>,
    archive: Option<ArchiveReader>,
    block: Vec<Chunk>,
}

impl Saved {
    /// Its hashes, unless it was found to be wrong, so that they prove nothing.
    pub fn hashes(disk: &dyn Disk, checkpoint: &Stamp) -> Result<Option<Self>> {
        let runs = stamps_after(disk, checkpoint);
        Ok(disk.read(DIVERGED_FILE)?.is_none().then(|| Self { runs, ..Self::default() }))
    }

    fn check_boundary(&self, sealed: &Sealed, at: &Position) -> Result<()> {
        let Some(run) = self.runs.iter().find(|run| run.boundary == sealed.boundary) else {
            return Ok(());
        };
        // A replica executes what is committed before it has replaced a dead leader's entries.
        let saved_at = position_at(run)?;
        if (saved_at.index, saved_at.term) == (at.index, at.term) && run.hash != sealed.hash {
            return Err(differs(format!("boundary {} another hash", sealed.boundary)));
        }
        Ok(())
    }

    fn check_output(&mut self, output: Output) -> Result<()> {
        let Some(archive) = &self.archive else { return Ok(()) };
        let close = output.close();
        self.block.push(output.encode());
        match close {
            Some(head) if archive.contradicts(&std::mem::take(&mut self.block)) => {
                Err(differs(format!("block {} other results", head.id.number)))
            }
            _ => Ok(()),
        }
    }
}

fn differs(what: String) -> Error {
    Error::ChangedRules(format!("it gives {what} than this replica had saved"))
}

/// Executes a tail on the machine of its checkpoint. `sealed` gets each boundary's hash.
pub(super) fn replay(
    machine: &mut Machine,
    (mut position, tail): (Position, &Tail),
    mut saved: Saved,
    mut sealed: impl FnMut(Boundary, StateHash),
) -> Result<()> {
    for entries in tail.batches() {
        for entry in entries? {
            position.advance(&entry);
            let Body::Venue(entry) = &entry.body else { continue };
            if let Some(boundary) = machine.try_apply(entry)?.map(|job| job.run()) {
                saved.check_boundary(&boundary, &position)?;
                sealed(boundary.boundary, boundary.hash);
            }
            // A block names no term, so only the commit index shows that it came from this entry.
            saved.archive.take_if(|_| position.index > tail.commit());
            while let Some(output) = machine.take_output() {
                saved.check_output(output)?;
            }
        }
    }
    Ok(())
}

/// Fails if this build would give a stopped replica's saved boundaries or blocks other results.
/// It opens the archive as a start would, which may mend it.
pub(crate) fn rehearse(disk: &Arc<dyn Disk>, threads: usize) -> Result<()> {
    let snapshot = Snapshot::open(disk.clone())?;
    let start = position_at(snapshot.stamp())?;
    let tail = Tail::after(&start, disk.clone())?;
    let entries = tail.end().index - start.index;
    let Some(saved) = Saved::hashes(&**disk, snapshot.stamp())?.filter(|_| entries > 0) else {
        return Ok(());
    };
    tracing::info!(entries, "trying a new build on the log");
    let archive = Some(Archive::open(disk.clone(), u64::MAX)?.reader());
    replay(&mut *load(&snapshot, threads)?, (start, &tail), Saved { archive, ..saved }, |_, _| {})
}
