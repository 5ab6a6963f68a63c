//! Makes sure that a build would not rewrite a folder's history, before it first runs on it.
//!
//! Replicas that all restart on one changed build agree with each other, so comparing hashes cannot
//! catch it. Only the past can, and it is asked in two ways. [`fingerprints`] tries most rules,
//! whatever the log holds. [`rehearse`] tries exactly what a start would execute again.

mod dispute;
mod fingerprints;

use crate::{
    Error, Result,
    checkpointer::position_at,
    offline::{keep_if_twofold, rehearse},
    orderer,
};
use fingerprints::Fingerprints;
use kestrel_checkpoint::Manifest;
use kestrel_disk::Disk;
use kestrel_log::Log;
use kestrel_types::Rules;
use std::sync::Arc;

pub use dispute::{Dispute, Ruling};
pub use fingerprints::{RULES_FILE, is_rules_file_sound, share_fingerprints};

/// Fails if this build lacks a folder's rules, or gives them another meaning than the builds that
/// ran on it. It changes nothing.
pub fn check_rules_unchanged(disk: Arc<dyn Disk>) -> Result<()> {
    Fingerprints::read(&*disk)?.check(&Fingerprints::of_this_build(""), rules_reached(disk)?)
}

/// Lets a build run on a folder for the first time, or fails with the folder's log and state as
/// they were: with [`Error::Disputed`] if its peers may still let it in. A folder
/// that this build ran on last costs one small read.
pub fn admit_build(disk: Arc<dyn Disk>, build: &str, threads: usize) -> Result<()> {
    let stored = Fingerprints::read(&*disk)?;
    if stored.build == build {
        return Ok(());
    }
    let own = Fingerprints::of_this_build(build);
    stored.check(&own, rules_reached(disk.clone())?)?;
    match rehearse(&disk, threads) {
        // The start finds the same damage, and takes its peers' state instead of replaying.
        Err(error @ Error::Checkpoint(kestrel_checkpoint::Error::Damaged(_))) => {
            tracing::warn!(%error, "cannot try this build on the log");
        }
        Err(Error::Disputed(Dispute::State { boundary, .. }))
            if keep_if_twofold(&disk, boundary)? =>
        {
            return admit_build(disk, build, threads);
        }
        other => other?,
    }
    Ok(own.write(&*disk)?)
}

/// The newest rules in a folder's checkpoint and log, which this build must have.
fn rules_reached(disk: Arc<dyn Disk>) -> Result<Rules> {
    let stamp = match Manifest::read(&*disk) {
        Err(kestrel_checkpoint::Error::Damaged(_)) => None,
        other => other?.map(|manifest| manifest.stamp),
    };
    let (checkpoint, (log, _)) = (position_at(&stamp.unwrap_or_default())?, Log::inspect(disk)?);
    orderer::check_rules([&checkpoint, &log.base], &log.entries, Rules::NEWEST)
}
