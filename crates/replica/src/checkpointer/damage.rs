//! Goes on beside a damaged checkpoint, without deleting it.
//!
//! Most of its files are intact, and may be the last copies. So the replica acts as if it had no
//! state, but still offers them. A transfer takes each file from whoever has it whole, this disk
//! included, so damaged checkpoints can mend each other. The files go only once a checkpoint that
//! the log joins on to has taken their place.

use super::{Checkpointer, position_at};
use crate::Result;
use kestrel_checkpoint::*;
use kestrel_types::Boundary;
use std::time::Duration;

const ALARM: &str = "checkpoint_damaged";

impl Checkpointer {
    /// Opens the store, unless it is known to be damaged.
    pub(super) fn reopen(&mut self) -> Result<()> {
        let (disk, tuning) = (self.disk.clone(), self.config.checkpoint_tuning);
        if self.damaged.is_some() {
            self.store = Store::ignoring_files(disk, tuning);
            return Ok(());
        }
        match Store::open(disk, tuning) {
            Err(error @ Error::Damaged(_)) => self.note_damage(&error),
            other => self.store = other?,
        }
        Ok(())
    }

    pub(super) fn note_damage(&mut self, error: &Error) {
        tracing::error!(%error, "going on without the checkpoint");
        let manifest = Manifest::read(&*self.disk).ok().flatten();
        self.damaged = Some(manifest.map_or(Boundary(0), |it| it.stamp.boundary));
        self.store = Store::ignoring_files(self.disk.clone(), self.config.checkpoint_tuning);
        self.board.alarm(ALARM, Some(format!("{error}; it needs a peer's copy of that file")));
    }

    /// Call it when the manifest has been replaced.
    pub(super) fn forget_damage(&mut self) {
        self.damaged = None;
        self.board.alarm(ALARM, None);
    }

    /// Whether the source's checkpoint is too old to be worth the damaged one: the log, which
    /// starts after entry `needs`, does not join on to it, and nor do the source's runs.
    pub(super) fn is_step_back(&self, reply: &Reply, needs: u64, now: Duration) -> Result<bool> {
        let (Some(damaged), Reply::Manifest(manifest)) = (self.damaged, reply) else {
            return Ok(false);
        };
        let facts = self.board.lock();
        let source = self.asker.source().and_then(|id| facts.note_of(id, now));
        let runs_reach = damaged.0 > 0 && source.is_some_and(|note| note.saved >= damaged);
        Ok(position_at(&manifest.stamp)?.index < needs && !runs_reach)
    }

    /// Takes a transfer on which a peer got stuck as far as the damaged checkpoint can.
    pub(super) fn fetch_from_own_files(
        &self,
        transfer: &mut Transfer,
    ) -> Result<Progress<Manifest>> {
        if self.damaged.is_none() {
            return Ok(Progress::Stuck);
        }
        transfer.change_source();
        loop {
            match transfer.receive(&*self.disk, answer(&*self.disk, transfer.request()))? {
                Progress::More => {}
                other => return Ok(other),
            }
        }
    }
}
