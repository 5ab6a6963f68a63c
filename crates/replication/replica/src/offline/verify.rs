//! Replays a stopped replica's data folder, or a backup, and changes nothing in it.

use super::{archive, replay::*, tail::*};
use crate::{Result, checkpointer::*};
use kestrel_checkpoint::Snapshot;
use kestrel_disk::Disk;
use kestrel_log::Position;
use kestrel_machine::{Machine, Roster};
use kestrel_records::Extent;
use kestrel_types::{BlockId, Boundary, HistoryId, Lane, Lineage, StateHash};
use std::sync::Arc;

/// What a data folder holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    /// The checkpoint's boundary, or 0 if it has none.
    pub checkpoint: Boundary,
    /// The last boundary and its hash, or 0 if there is none yet.
    pub last: (Boundary, StateHash),
    /// Where the replay ended.
    pub end: Position,
    /// The last entry that the folder knows to be committed. Clients may have heard of later ones.
    pub commit: u64,
    /// The last block that had ended by then. Another leader may have given later numbers to other blocks.
    pub committed_block: BlockId,
    /// The restores that led to it.
    pub lineage: Lineage,
    /// The lowest id of a history that begins at its end.
    pub next_history_min: HistoryId,
    /// Its accounts and keys at the end.
    pub roster: Roster,
    /// Why it may hold less than its replica acknowledged.
    pub lacks: Vec<String>,
    /// Whether all money equals deposits less withdrawals at the end, or else the sums.
    pub money: std::result::Result<(), String>,
}

impl Verified {
    /// The permanent records that go with it.
    pub fn extent(&self) -> Extent {
        let end = BlockId { number: self.end.cursor.block, lane: Lane::Slow }.next();
        Extent { lineage: self.lineage.clone(), end }
    }
}

/// Loads the checkpoint, checks it against its hash, executes the log after it, and reads the
/// archive. `sealed` gets each boundary's hash, the checkpoint's first.
pub fn verify(
    disk: Arc<dyn Disk>,
    threads: usize,
    sealed: impl FnMut(Boundary, StateHash),
) -> Result<Verified> {
    examine(disk, threads, sealed, None)
}

/// The same, and `reader` gets every piece of every block that the folder has, with its history.
pub fn verify_reading(disk: Arc<dyn Disk>, threads: usize, reader: Reader) -> Result<Verified> {
    examine(disk, threads, |_, _| {}, Some(reader))
}

fn examine(
    disk: Arc<dyn Disk>,
    threads: usize,
    mut sealed: impl FnMut(Boundary, StateHash),
    mut reader: Option<Reader>,
) -> Result<Verified> {
    let snapshot = Snapshot::open(disk.clone())?;
    let (stamp, mut machine) = (snapshot.stamp(), load(&snapshot, threads)?);
    if stamp.boundary.0 > 0 {
        sealed(stamp.boundary, stamp.hash);
    }
    let (start, mut last) = (position_at(stamp)?, (stamp.boundary, stamp.hash));
    let tail = Tail::after(&start, disk.clone())?;
    let mut saved = Saved::hashes(&*disk, stamp)?.unwrap_or_default();
    saved.reader = reader.as_mut().map(|it| &mut **it as Reader);
    replay(&mut machine, (start, &tail), threads, saved, |boundary, hash| {
        last = (boundary, hash);
        sealed(boundary, hash);
    })?;
    let (end, lineage) = (tail.end(), machine.lineage());
    let archive = archive::read(&disk, stamp.boundary, |block| {
        if let Some(reader) = &mut reader {
            block.iter().for_each(|chunk| reader(lineage.history_at(chunk.block), chunk));
        }
        Ok(())
    })?;
    let log_lacks = tail.lacks.clone().or(check_reach(&disk, archive.end, &end)?);
    Ok(Verified {
        checkpoint: stamp.boundary,
        last,
        commit: tail.commit(),
        committed_block: tail.position_after(tail.commit()).cursor.last_block(),
        end,
        lineage,
        next_history_min: machine.next_history_min(),
        roster: machine.roster(),
        lacks: log_lacks.into_iter().chain(archive.lacks).collect(),
        money: machine.check_conservation(),
    })
}

/// The state at `end`, the last entry of a folder's log, and its roster at the entry `stop` if that is earlier.
/// `reader` gets the output of the entries after `sure`.
pub fn replay_to_end(
    disk: Arc<dyn Disk>,
    threads: usize,
    [sure, stop, end]: [u64; 3],
    reader: Reader,
) -> Result<(Machine, Option<Roster>)> {
    let snapshot = Snapshot::open(disk.clone())?;
    let (mut at, mut machine) = (position_at(snapshot.stamp())?, load(&snapshot, threads)?);
    let mut run_to = |machine: &mut Machine, last: u64, reader: Option<Reader>| {
        let mut tail = Tail::after(&at, disk.clone())?;
        tail.end_before(last + 1);
        let start = std::mem::replace(&mut at, tail.end());
        replay(machine, (start, &tail), threads, Saved::for_reader(reader), |_, _| {})
    };
    run_to(&mut machine, sure.min(stop), None)?;
    let roster = (stop < end)
        .then(|| run_to(&mut machine, stop, Some(&mut *reader)).map(|()| machine.roster()));
    let roster = roster.transpose()?;
    run_to(&mut machine, end, Some(reader))?;
    if at.index != end {
        return Err(std::io::Error::other("its log does not join its checkpoint").into());
    }
    Ok((*machine, roster))
}
