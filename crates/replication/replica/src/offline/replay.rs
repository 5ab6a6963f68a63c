//! Executes the log after a folder's checkpoint, and holds the results against those that its
//! replica saved when it first executed them.

use super::execute::{Outcome, execute};
use super::tail::Tail;
use crate::{Dispute, Error, Result, checkpointer::*, monitor::DIVERGED_FILE};
use kestrel_archive::{Archive, ArchiveReader};
use kestrel_checkpoint::{Snapshot, Stamp, stamps_after};
use kestrel_disk::Disk;
use kestrel_log::Position;
use kestrel_machine::{Machine, Output, Sealed};
use kestrel_types::{BlockId, Boundary, Chunk, HistoryId, StateHash};
use std::sync::Arc;

const BOUNDARIES_PER_LOG_LINE: u64 = 5;

pub(super) type Reader<'a> = &'a mut dyn FnMut(HistoryId, &Chunk);

/// What a replica had produced from its log's tail.
#[derive(Default)]
pub(super) struct Saved<'a> {
    /// Gets every piece of output, with its history.
    pub reader: Option<Reader<'a>>,
    runs: Vec<Stamp>,
    archive: Option<ArchiveReader>,
    block: Vec<Chunk>,
    /// The first that differs. A state that differs too says more, since peers remember hashes.
    other_block: Option<BlockId>,
}

impl<'a> Saved<'a> {
    /// Nothing to hold the results against.
    pub fn for_reader(reader: Option<Reader<'a>>) -> Self {
        Self { reader, ..Self::default() }
    }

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
            let (boundary, saved, replayed) = (run.boundary, run.hash, sealed.hash);
            return Err(Error::Disputed(Dispute::State { boundary, saved, replayed }));
        }
        Ok(())
    }

    fn check_output(&mut self, output: Output, history: HistoryId) {
        if let Some(reader) = &mut self.reader {
            return reader(history, &output.encode());
        }
        let Some(archive) = &self.archive else { return };
        let close = output.close();
        self.block.push(output.encode());
        if let Some(head) = close
            && archive.contradicts(&std::mem::take(&mut self.block))
        {
            (self.other_block, self.archive) = (Some(head.id), None);
        }
    }
}

/// Executes a tail on the machine of its checkpoint. `sealed` gets each boundary's hash.
pub(super) fn replay(
    machine: &mut Machine,
    (start, tail): (Position, &Tail),
    threads: usize,
    mut saved: Saved,
    mut sealed: impl FnMut(Boundary, StateHash),
) -> Result<()> {
    execute(machine, (start, tail), threads, |outcome| match outcome {
        Outcome::Boundary(job, position) => {
            let boundary = job.run();
            saved.check_boundary(&boundary, &position)?;
            sealed(boundary.boundary, boundary.hash);
            Ok(())
        }
        Outcome::Output { output, index, history } => {
            // A block names no term, so only the commit index shows that it came from this entry.
            saved.archive.take_if(|_| index > tail.commit());
            saved.check_output(*output, history);
            Ok(())
        }
    })?;
    saved.other_block.map_or(Ok(()), |id| Err(Error::Disputed(Dispute::Block(id))))
}

/// Fails if this build would give a stopped replica's saved boundaries or blocks other results.
/// It opens the archive as a start would, which may mend it. See [`crate::admit_build`].
pub(crate) fn rehearse(disk: &Arc<dyn Disk>, threads: usize) -> Result<()> {
    let snapshot = Snapshot::open(disk.clone())?;
    let start = position_at(snapshot.stamp())?;
    let tail = Tail::after(&start, disk.clone())?;
    let end = tail.end();
    let entries = end.index - start.index;
    let Some(saved) = Saved::hashes(&**disk, snapshot.stamp())?.filter(|_| entries > 0) else {
        return Ok(());
    };
    tracing::info!(entries, "trying a new build on the log");
    let archive = Some(Archive::open(disk.clone(), u64::MAX)?.reader());
    let progress = |boundary: Boundary, _| {
        if boundary.0.is_multiple_of(BOUNDARIES_PER_LOG_LINE) {
            let blocks_left = end.cursor.block.0.saturating_sub(boundary.block().0);
            tracing::info!(%boundary, blocks_left, "still trying the new build");
        }
    };
    let (mut machine, saved) = (load(&snapshot, threads)?, Saved { archive, ..saved });
    replay(&mut machine, (start, &tail), threads, saved, progress)?;
    tracing::info!(entries, "the new build gives the same results");
    Ok(())
}
