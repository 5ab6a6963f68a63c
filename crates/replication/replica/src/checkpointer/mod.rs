//! Saves each boundary's changes, commits checkpoints and merges them. While the executor has no
//! machine, it also brings one up to date: see [`recovery`].
//!
//! A checkpoint commits only as far as the archive is durable, because a restart executes nothing
//! before it. The log is trimmed only behind such a checkpoint. And it commits only as far as a
//! second replica agrees, so that neither a restart nor a peer takes on a wrong state.

mod belonging;
mod borrowing;
mod damage;
mod read_ahead;
mod recovery;
mod securing;

pub(crate) use recovery::{Handback, load};

use crate::{Config, Result, archivist::ToArchivist, board::*, peer::*, stage::*};
use crate::{monitor::ToMonitor, orderer::ToOrderer};
use kestrel_checkpoint::{Reply, Stamp, Store};
use kestrel_disk::Disk;
use kestrel_log::{LogEntry, LogReader, Position};
use kestrel_machine::Sealed;
use kestrel_types::{Boundary, StateHash};
use recovery::Recovering;
use std::{sync::Arc, time::Duration};

pub(crate) enum ToCheckpointer {
    Sealed(Sealed, Box<Position>),
    Handback(Handback),
    /// The archive is durable up to this boundary.
    Archived(Boundary),
    /// A second replica has confirmed the state up to a boundary, and none contests its output. That
    /// holds only until the next [`ToMonitor::Took`], of which the monitor had seen this many.
    Agreed(Boundary, u64),
    Answer(Ticket, Reply),
    Entries(Ticket, Vec<LogEntry>),
}

pub(crate) struct Checkpointer {
    config: Arc<Config>,
    board: Board,
    facts: Pen<Saving>,
    agreed: Boundary,
    states_taken: u64,
    /// The last [`ToOrderer::Checkpointed`].
    told_index: u64,
    disk: Arc<dyn Disk>,
    log: LogReader,
    store: Store,
    /// The boundary of a damaged checkpoint that is still on the disk, or 0 if that is unknown.
    damaged: Option<Boundary>,
    asker: Asker,
    recovering: Option<Recovering>,
    securing: securing::Securing,
    /// The boundary up to which the archivist has been asked to sync.
    syncing: Option<Boundary>,
    /// The boundary up to which it has, until that is committed.
    archived: Option<Boundary>,
    /// When to look for a shard to merge, if one may be due.
    merge_at: Wake,
}

/// The log's position at a stamp.
pub(crate) fn position_at(stamp: &Stamp) -> Result<Position> {
    if stamp.boundary.0 == 0 {
        return Ok(Position::default());
    }
    // The stamp has passed its checksum, so this is no damage.
    Ok(Position::decode(&stamp.position).map_err(std::io::Error::other)?)
}

impl Checkpointer {
    pub fn open(
        config: &Arc<Config>,
        board: &Board,
        disk: Arc<dyn Disk>,
        log: LogReader,
    ) -> Result<Self> {
        let mut this = Self {
            store: Store::ignoring_files(disk.clone(), config.checkpoint_tuning),
            damaged: None,
            config: config.clone(),
            board: board.clone(),
            facts: board.saving.take_pen(),
            agreed: Boundary(0),
            states_taken: 0,
            told_index: 0,
            disk,
            log,
            asker: Asker::new(board, !config.consensus.seed),
            recovering: Some(Recovering::default()),
            securing: <_>::default(),
            syncing: None,
            archived: None,
            merge_at: None,
        };
        this.reopen()?;
        // Peers take even the first note as all that this disk has.
        this.report();
        Ok(this)
    }

    /// The log's position at the committed checkpoint.
    pub fn position(&self) -> Result<Position> {
        position_at(self.store.committed().stamp())
    }

    fn save(&mut self, sealed: Sealed, position: &Position, world: &mut dyn World) -> Result<()> {
        let Sealed { boundary, hash, changes } = sealed;
        let (started, position) = (world.elapsed(), position.encode().into());
        self.store.add_run(Stamp { boundary, hash, position }, &changes)?;
        self.board.time("save_boundary", world.elapsed() - started);
        self.advanced(world)
    }

    /// Reports a new tip, and starts a checkpoint if one is due.
    fn advanced(&mut self, world: &mut dyn World) -> Result<()> {
        // Replicas take turns, so that a majority is seldom merging at once.
        let every = self.config.checkpoint_boundaries;
        let turn = |stamp: &Stamp| (stamp.boundary.0 + 2 * (self.config.id().0 % every)) / every;
        let [last, tip] = [self.store.committed().stamp(), self.store.tip()];
        let is_reached = |block| last.boundary.block() < block && block <= tip.boundary.block();
        let due = turn(tip) > turn(last)
            || self.board.basing.get().awaited_block.is_some_and(is_reached)
            || self.store.fresh_bytes()
                >= self.config.checkpoint_bytes.min(self.board.spare_bytes());
        if due && self.syncing.or(self.archived).is_none() {
            self.sync_archive(self.store.tip().boundary, world);
        }
        self.report();
        Ok(())
    }

    fn sync_archive(&mut self, boundary: Boundary, world: &mut dyn World) {
        (self.syncing, self.archived) = (Some(boundary), None);
        world.send(ToArchivist::Sync(boundary));
    }

    /// Committing clears out unknown files, so no fetch may have begun one.
    fn commit_if_due(&mut self, world: &mut dyn World) -> Result<()> {
        let Some(boundary) = self.archived.take_if(|it| *it <= self.agreed) else { return Ok(()) };
        if boundary > self.store.committed().stamp().boundary {
            let started = world.elapsed();
            self.store.commit(boundary)?;
            self.forget_damage();
            self.board.time("commit_checkpoint", world.elapsed() - started);
            self.facts.post(|facts| facts.checkpoints += 1);
        }
        self.merge_at = self.merge_at.or(AGAIN);
        self.report();
        Ok(())
    }

    fn merge(&mut self, world: &mut dyn World) -> Result<()> {
        let started = world.elapsed();
        if self.merge_at.is_some_and(|at| started >= at) {
            self.merge_at = self.store.merge_step()?.map(|written| {
                self.board.time("merge_shard", world.elapsed() - started);
                started + Duration::from_micros(written * 1_000_000 / self.config.merge_bytes_per_s)
            });
        }
        Ok(())
    }

    /// Notes a state that was loaded or adopted, as only agreed ones are. What was computed beyond
    /// it will be computed anew.
    fn take_state(&mut self, boundary: Boundary, hash: StateHash, world: &mut dyn World) {
        (self.agreed, self.states_taken) = (boundary, self.states_taken + 1);
        world.send(ToMonitor::Took(boundary, hash));
        self.report();
    }

    fn report(&mut self) {
        let committed = self.store.committed().stamp().boundary;
        self.agreed = self.agreed.max(committed);
        self.facts.post(|facts| {
            (facts.checkpoint, facts.agreed) = (self.damaged.unwrap_or(committed), self.agreed);
            (facts.runs_after, facts.saved) = (self.store.runs_after(), self.store.tip().boundary);
        });
    }

    fn step(&mut self, world: &mut dyn World) -> Result<Wake> {
        // A commit replaces a damaged checkpoint, which must wait until the log joins on.
        if self.recovering.as_ref().is_none_or(|it| it.fetch.is_none() && self.damaged.is_none()) {
            self.commit_if_due(world)?;
        }
        if let Some(recovering) = self.recovering.take() {
            return self.recover(recovering, world);
        }
        self.store.limit_spare(self.board.spare_bytes())?;
        // Peers may be waiting for a run, and a merge takes a while.
        self.report();
        self.merge(world)?;
        Ok(self.merge_at)
    }
}

impl Logic for Checkpointer {
    type Mail = ToCheckpointer;

    fn handle(&mut self, mail: ToCheckpointer, world: &mut dyn World) -> Result<()> {
        match mail {
            ToCheckpointer::Sealed(sealed, position) => self.save(sealed, &position, world)?,
            ToCheckpointer::Handback(Handback(machine)) => {
                self.recovering = Some(Recovering { machine, ..Default::default() })
            }
            ToCheckpointer::Archived(boundary) => {
                if self.syncing.take_if(|asked| *asked == boundary).is_some() {
                    self.archived = Some(boundary);
                }
            }
            ToCheckpointer::Agreed(_, states_taken) if states_taken != self.states_taken => {}
            ToCheckpointer::Agreed(boundary, _) => self.agreed = self.agreed.max(boundary),
            ToCheckpointer::Answer(ticket, reply) if !self.asker.accepts(ticket) => {
                if let Some(state) = &mut self.recovering {
                    state.read_ahead.keep(ticket, reply);
                }
            }
            ToCheckpointer::Entries(ticket, _) if !self.asker.accepts(ticket) => {}
            ToCheckpointer::Answer(_, reply) => self.receive(reply, world)?,
            ToCheckpointer::Entries(_, entries) => self.execute_borrowed(entries, world)?,
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let wake = self.step(world)?;
        self.report();
        let index = self.position()?.index;
        if std::mem::replace(&mut self.told_index, index) != index {
            world.send(ToOrderer::Checkpointed(index));
        }
        Ok(wake)
    }
}
