//! The runs that a replica saved after its last checkpoint.

use crate::{FileName, Manifest, Result, Snapshot, Stamp, table::Table};
use kestrel_disk::Disk;
use kestrel_types::Boundary;

/// Where each intact run after `checkpoint` arrives, up to the first that is missing or torn.
/// [`crate::Store::open`] removes these runs, so ask before that.
pub fn stamps_after(disk: &dyn Disk, checkpoint: &Stamp) -> Vec<Stamp> {
    let next = |before: &Stamp| {
        let run = Table::open(disk, FileName::Run(Boundary(before.boundary.0 + 1))).ok()?;
        run.step().filter(|step| step.from == before.hash).map(|step| step.to.clone())
    };
    std::iter::successors(next(checkpoint), next).collect()
}

/// Moves a stopped replica's checkpoint on to one of those.
pub fn commit_saved(checkpoint: &Snapshot, stamp: Stamp) -> Result<()> {
    Manifest { stamp, ..checkpoint.manifest() }.write(&*checkpoint.disk)
}
