//! Replays a stopped replica's data folder, and changes nothing in it.

use crate::{Result, checkpointer::*, decoder::BATCH_BYTES};
use kestrel_checkpoint::{Error, Snapshot};
use kestrel_disk::Disk;
use kestrel_log::{Body, Log};
use kestrel_types::{Boundary, StateHash};
use std::sync::Arc;

/// What a data folder holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    /// The checkpoint's boundary, or 0 if it has none.
    pub checkpoint: Boundary,
    /// The last entry that was replayed: the last that the folder knows to be committed.
    pub index: u64,
    /// Whether all money equals deposits less withdrawals at the end, or else the sums.
    pub money: std::result::Result<(), String>,
}

/// Loads the checkpoint, checks it against its hash, and executes the committed log after it.
/// `sealed` gets each boundary's hash, the checkpoint's first.
pub fn verify(
    disk: Arc<dyn Disk>,
    threads: usize,
    mut sealed: impl FnMut(Boundary, StateHash),
) -> Result<Verified> {
    let (snapshot, (recovered, log)) = (Snapshot::open(disk.clone())?, Log::inspect(disk)?);
    let (stamp, mut machine) = (snapshot.stamp(), load(&snapshot, threads)?);
    if stamp.boundary.0 > 0 {
        sealed(stamp.boundary, stamp.hash);
    }
    let mut position = position_at(stamp)?;
    while position.index < recovered.state.commit {
        let entries = log.read(position.index + 1, recovered.state.commit, BATCH_BYTES)?;
        if entries.is_empty() {
            let next = position.index + 1;
            return Err(
                Error::Damaged(format!("the log lacks entry {next}, which follows it")).into()
            );
        }
        for entry in entries {
            position.advance(&entry);
            let Body::Venue(entry) = &entry.body else { continue };
            if let Some(boundary) = machine.try_apply(entry)?.map(|job| job.run()) {
                sealed(boundary.boundary, boundary.hash);
            }
            while machine.take_output().is_some() {}
        }
    }
    let money = machine.check_conservation();
    Ok(Verified { checkpoint: stamp.boundary, index: position.index, money })
}
