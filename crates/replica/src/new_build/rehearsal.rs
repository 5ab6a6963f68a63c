//! Executes the log after the checkpoint, and compares each boundary and block with what this
//! replica saved when it executed them first.

use crate::{Error, Result, checkpointer::*, decoder::BATCH_BYTES};
use kestrel_archive::Archive;
use kestrel_checkpoint::{Snapshot, stamps_after};
use kestrel_disk::Disk;
use kestrel_log::{Body, Log};
use std::{collections::BTreeMap, sync::Arc};

pub(super) fn rehearse(disk: &Arc<dyn Disk>, threads: usize) -> Result<()> {
    let (snapshot, (recovered, log)) = (Snapshot::open(disk.clone())?, Log::inspect(disk.clone())?);
    let mut position = position_at(snapshot.stamp())?;
    let term_at = |index: u64| {
        let at = index.checked_sub(recovered.base.index + 1)?;
        Some(recovered.entries.get(at as usize)?.term)
    };
    // What was executed was committed, although the saved commit index may not have caught up.
    let (mut committed, mut hashes) = (recovered.state.commit, BTreeMap::new());
    for stamp in stamps_after(&**disk, snapshot.stamp()) {
        let seal = position_at(&stamp)?;
        if term_at(seal.index) == Some(seal.term) {
            committed = committed.max(seal.index);
            hashes.insert(stamp.boundary, stamp.hash);
        }
    }
    // A start executes none of a log that does not join on to its checkpoint.
    let joins =
        position.index == recovered.base.index || term_at(position.index) == Some(position.term);
    if !joins || committed <= position.index {
        return Ok(());
    }

    tracing::info!(entries = committed - position.index, "trying a new build on the log");
    let (mut machine, mut block) = (load(&snapshot, threads)?, Vec::new());
    let archive = Archive::open(disk.clone(), u64::MAX)?.reader();
    while position.index < committed {
        for entry in log.read(position.index + 1, committed, BATCH_BYTES)? {
            position.advance(&entry);
            let Body::Venue(entry) = &entry.body else { continue };
            if let Some(sealed) = machine.try_apply(entry)?.map(|job| job.run())
                && hashes.get(&sealed.boundary).is_some_and(|hash| *hash != sealed.hash)
            {
                return Err(differs(format!("boundary {} another hash", sealed.boundary)));
            }
            while let Some(output) = machine.take_output() {
                let close = output.close();
                block.push(output.encode());
                if let Some(head) = close
                    && archive.contradicts(&std::mem::take(&mut block))
                {
                    return Err(differs(format!("block {} other results", head.id.number)));
                }
            }
        }
    }
    Ok(())
}

fn differs(what: String) -> Error {
    Error::ChangedRules(format!("it gives {what} than this replica had saved"))
}
