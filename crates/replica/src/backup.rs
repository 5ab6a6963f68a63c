//! Copies a checkpoint and the archive up to it, from a folder that may be in use.
//!
//! A backup is a data folder without a log, so restoring is the same copy the other way.

use crate::{Result, board::last_block, monitor::DIVERGED_FILE};
use kestrel_archive::Archive;
use kestrel_checkpoint::*;
use kestrel_disk::Disk;
use kestrel_machine::record_hash;
use kestrel_types::{BlockId, Boundary};
use std::{io, sync::Arc};

/// How often a file may be merged away under the copy before the source counts as damaged.
const SETBACKS_MAX: u32 = 1_000;
const BATCH_BYTES: u64 = 4 << 20;

/// Copies into the empty `to`, and checks the copy against its state hash. `scratch` needs room
/// for one more archive. Until this returns, `to` holds no checkpoint.
pub fn copy_state(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    scratch: Arc<dyn Disk>,
    threads: usize,
) -> Result<Stamp> {
    if from.read(DIVERGED_FILE)?.is_some() {
        return Err(io::Error::other("its replica has diverged").into());
    }
    if Manifest::read(from)?.is_none() {
        return Err(io::Error::other("it holds no checkpoint").into());
    }
    let manifest = copy_checkpoint(from, &*to)?;
    copy_archive(from, to.clone(), scratch, manifest.stamp.boundary)?;
    Snapshot::of(to.clone(), manifest.clone())?.read(threads, record_hash, drop)?;
    Store::install(to, Tuning::default(), &manifest)?;
    Ok(manifest.stamp)
}

fn copy_checkpoint(from: &dyn Disk, to: &dyn Disk) -> Result<Manifest> {
    let (mut transfer, mut setbacks) = (Transfer::default(), 0);
    while setbacks < SETBACKS_MAX {
        match transfer.receive(to, answer(from, transfer.request()))? {
            Progress::More => {}
            Progress::Stuck => setbacks += 1,
            Progress::Done(manifest) => return Ok(manifest),
        }
    }
    Err(Error::Damaged("one of its files is missing or fails its checksums".into()).into())
}

/// Blocks after the boundary are left out: a restored cluster will put others in their place.
fn copy_archive(
    from: &dyn Disk,
    to: Arc<dyn Disk>,
    scratch: Arc<dyn Disk>,
    boundary: Boundary,
) -> Result<()> {
    // Opening an archive repairs it, which must not happen to one that is being written.
    // Newest first, so that what retention removes meanwhile leaves no hole.
    for name in from.list("archive")?.iter().rev().filter(|name| name.ends_with(".pages")) {
        let name = format!("archive/{name}");
        let Some(pages) = from.read(&name)? else { break };
        scratch.replace(&name, &pages)?;
    }
    let whole = Archive::open(scratch, u64::MAX)?.reader();
    let (mut copy, last) = (Archive::open(to, u64::MAX)?, last_block(boundary));
    let mut next = whole.first().unwrap_or(BlockId::FIRST);
    while next <= last {
        let blocks = whole.blocks(next, BATCH_BYTES)?;
        if blocks.is_empty() {
            return Err(io::Error::other(format!("its archive lacks block {}", next.number)).into());
        }
        for block in blocks.iter().take_while(|block| block[0].block <= last) {
            copy.append(block)?;
            next = next.next();
        }
        copy.sync()?;
    }
    Ok(())
}
