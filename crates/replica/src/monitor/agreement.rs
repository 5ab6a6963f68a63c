//! Compares this replica's hashes with its peers'.

use super::Monitor;
use crate::{Config, Result, executor::ToExecutor, stage::World};
use kestrel_archive::Archive;
use kestrel_checkpoint::Store;
use kestrel_disk::Disk;
use kestrel_types::Boundary;
use std::sync::Arc;

/// Exists from a divergence until the next start has thrown the state away.
pub(crate) const DIVERGED_FILE: &str = "diverged";

/// Empties the state and the archive of a replica that had diverged, so that it rebuilds them.
pub(crate) fn discard_if_diverged(
    disk: &Arc<dyn Disk>,
    archive: &mut Archive,
    config: &Config,
) -> Result<()> {
    if disk.read(DIVERGED_FILE)?.is_some() {
        tracing::warn!("discarding the state and the archive, which had diverged");
        Store::discard(disk.clone(), config.checkpoint_tuning)?;
        archive.clear()?;
        disk.remove(DIVERGED_FILE)?;
    }
    Ok(())
}

impl Monitor {
    /// A boundary at which a majority of the voters share a hash that is not this replica's.
    fn outvoted_at(&self) -> Option<Boundary> {
        let facts = self.board.lock();
        let (own, members) = (facts.hashes.clone(), facts.membership.clone());
        drop(facts);
        own.0.into_iter().find_map(|(boundary, own)| {
            let theirs =
                members.voters.iter().filter_map(|id| self.peer_hashes.get(id)?.0.get(&boundary));
            let others = theirs.filter(|hash| **hash != own);
            let shared = |hash| others.clone().filter(|other| *other == hash).count();
            others.clone().any(|hash| shared(hash) >= members.majority()).then_some(boundary)
        })
    }

    pub(super) fn check_hashes(&self, world: &mut dyn World) -> Result<()> {
        let known = self.board.lock().diverged;
        if !known && let Some(boundary) = self.outvoted_at() {
            tracing::error!(%boundary, "this replica's hash differs from the majority's");
            self.board.lock().diverged = true;
            let detail = format!("its hash at boundary {boundary} is not the majority's");
            self.board.alarm("diverged", Some(detail));
            world.send(ToExecutor::Diverged);
            self.disk.replace(DIVERGED_FILE, format!("at boundary {boundary}\n").as_bytes())?;
        }
        Ok(())
    }
}
