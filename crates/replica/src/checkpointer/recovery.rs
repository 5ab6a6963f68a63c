//! Brings a machine up to date without executing, by the cheapest means that reaches far enough.
//!
//! - With no machine, *load* the local checkpoint.
//! - While a peer has the next boundary's run, *adopt* it: store it and apply it. That takes time
//!   in proportion to what changed, however long the boundary's programs computed.
//! - If neither the log nor any peer's runs join on, *transfer* a peer's whole checkpoint.
//!
//! The blocks that this skips are the archivist's to fetch, which it does meanwhile.

use super::{Checkpointer, open_store, position_at};
use crate::{
    Result, archivist::ToArchivist, executor::ToExecutor, monitor::ToMonitor, orderer::ToOrderer,
    peer::*, stage::*,
};
use kestrel_checkpoint::*;
use kestrel_machine::{Machine, record_hash};
use kestrel_types::Boundary;

/// Further behind than this with no runs on offer, a transfer beats executing the log.
const EXECUTED_BOUNDARIES_MAX: u64 = 120;

/// The executor's request for a machine.
pub(crate) struct Handback {
    /// Its old one, if that stands at the store's tip.
    pub machine: Option<Box<Machine>>,
    /// The new one must have executed this entry, because the log starts after it.
    pub needs: u64,
}

enum Fetch {
    Run(Download),
    Checkpoint(Box<Transfer>),
}

pub(super) struct Recovering {
    machine: Option<Box<Machine>>,
    needs: u64,
    fetch: Option<Fetch>,
}

impl From<Handback> for Recovering {
    fn from(Handback { machine, needs }: Handback) -> Self {
        Self { machine, needs, fetch: None }
    }
}

impl Recovering {
    pub fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }
}

/// Builds the machine that a checkpoint holds, and checks its hash.
pub(crate) fn load(snapshot: &Snapshot, threads: usize) -> Result<Box<Machine>> {
    let (mut machine, mut applied) = (Box::new(Machine::new()), Ok(()));
    if snapshot.stamp().boundary.0 > 0 {
        snapshot.read(threads, record_hash, |piece| {
            if applied.is_ok() {
                applied = machine.apply_records(&piece);
            }
        })?;
        applied?;
        machine.finish_records(snapshot.stamp().hash);
    }
    Ok(machine)
}

impl Checkpointer {
    /// Takes the next step, and keeps `state` unless the executor has its machine again.
    pub(super) fn recover(&mut self, mut state: Recovering, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        let (tip, position) = (self.store.tip().boundary, position_at(self.store.tip())?);
        let cut_off = position.index < state.needs;
        let has_checkpoint = |note: &Note| note.checkpoint > tip;
        let mut wake = Some(now + FETCH_POLL);

        if self.asker.is_waiting(now) {
        } else if let Some(Fetch::Checkpoint(transfer)) = &mut state.fetch {
            transfer.change_source();
            if self.asker.choose(now, has_checkpoint) {
                self.asker.ask(Ask::State(transfer.request()), world);
            }
        } else if self.needs_transfer(cut_off, world) {
            tracing::info!(%tip, "fetching a checkpoint from peers");
            (state.machine, state.fetch) = (None, Some(Fetch::Checkpoint(Box::default())));
            wake = AGAIN;
        } else if state.machine.is_none() {
            state.fetch = None;
            if !cut_off || self.asker.choose(now, |note| note.has_run_after(tip)) {
                state.machine = self.load(world)?;
                wake = AGAIN;
            }
        } else if self.asker.choose(now, |note| note.has_run_after(tip)) {
            let download = Download::new(FileName::Run(Boundary(tip.0 + 1)));
            self.asker.ask(Ask::State(download.request()), world);
            state.fetch = Some(Fetch::Run(download));
        } else if let Some(machine) = state.machine.take_if(|_| !cut_off) {
            self.board.lock().state_waits_for = None;
            world.send(ToExecutor::Machine(machine, Box::new(position)));
            return Ok(AGAIN);
        } else {
            state.fetch = None;
        }
        self.board.lock().state_waits_for = Some(match &state.fetch {
            Some(Fetch::Checkpoint(transfer)) => {
                let (fetched, all) = transfer.shards();
                format!("a checkpoint from its peers, with {fetched} of {all} shards so far")
            }
            _ => format!("a peer's changes since boundary {tip}"),
        });
        self.recovering = Some(state);
        Ok(wake)
    }

    fn needs_transfer(&self, cut_off: bool, world: &mut dyn World) -> bool {
        let (tip, facts) = (self.store.tip().boundary, self.board.lock());
        let notes = facts.sound_peers(world.elapsed()).map(|(_, note)| note);
        let ahead = notes.clone().map(|note| note.checkpoint.0.saturating_sub(tip.0)).max();
        // From nothing, a checkpoint is less to fetch than all the runs that led to it.
        let joins = tip.0 > 0 && notes.clone().any(|note| note.has_run_after(tip));
        !joins && ahead > Some(if cut_off { 0 } else { EXECUTED_BOUNDARIES_MAX })
    }

    /// Loads the committed checkpoint. Gives `None` after discarding one that is damaged.
    fn load(&mut self, world: &mut dyn World) -> Result<Option<Box<Machine>>> {
        self.store = open_store(&self.disk, &self.config)?;
        let (started, stamp) = (world.elapsed(), self.store.tip().clone());
        self.board.lock().state_waits_for =
            Some(format!("its checkpoint of boundary {} to load", stamp.boundary));
        self.report();
        world.send(ToArchivist::Skipped(stamp.boundary));
        let mut machine = match load(self.store.committed(), self.config.load_threads) {
            Err(crate::Error::Checkpoint(error @ Error::Damaged(_))) => {
                tracing::error!(%error, "discarding the checkpoint");
                self.store = Store::discard(self.disk.clone(), self.config.checkpoint_tuning)?;
                world.send(ToOrderer::Checkpointed(0));
                self.sync_archive(world);
                self.report();
                return Ok(None);
            }
            other => other?,
        };
        self.sync_archive(world);
        if let Some(stopwatch) = self.config.stopwatch {
            machine.set_stopwatch(stopwatch);
        }
        let now = world.elapsed();
        self.board.lock().loaded = (now, stamp.boundary.block());
        if stamp.boundary.0 > 0 {
            self.board.lock().hashes.add(stamp.boundary, stamp.hash);
            tracing::info!(boundary = %stamp.boundary, took = ?(now - started), "loaded the checkpoint");
        }
        Ok(Some(machine))
    }

    /// Takes the answer to the fetch's last question.
    pub(super) fn receive(&mut self, reply: Reply, world: &mut dyn World) -> Result<()> {
        let Some(mut state) = self.recovering.take() else { return Ok(()) };
        match &mut state.fetch {
            Some(Fetch::Run(download)) => match download.receive(&*self.disk, reply)? {
                Progress::More => {
                    self.asker.ask(Ask::State(download.request()), world);
                    download.save(&*self.disk)?;
                }
                Progress::Stuck => self.asker.drop_source(world.elapsed()),
                Progress::Done(()) => {
                    state.fetch = None;
                    self.adopt(
                        state.machine.as_mut().expect("runs are fetched for a machine"),
                        world,
                    )?;
                }
            },
            Some(Fetch::Checkpoint(transfer)) => {
                if let Reply::Manifest(manifest) = &reply {
                    world.send(ToArchivist::Skipped(manifest.stamp.boundary));
                }
                match transfer.receive(&*self.disk, reply)? {
                    Progress::More => {
                        self.asker.ask(Ask::State(transfer.request()), world);
                        transfer.save(&*self.disk)?;
                    }
                    Progress::Stuck => self.asker.drop_source(world.elapsed()),
                    Progress::Done(manifest) => {
                        let tuning = self.config.checkpoint_tuning;
                        self.store = Store::install(self.disk.clone(), tuning, &manifest)?;
                        tracing::info!(boundary = %manifest.stamp.boundary, "fetched a checkpoint");
                        state.fetch = None;
                        self.sync_archive(world);
                        self.report();
                    }
                }
            }
            None => {}
        }
        self.recovering = Some(state);
        Ok(())
    }

    fn adopt(&mut self, machine: &mut Machine, world: &mut dyn World) -> Result<()> {
        let started = world.elapsed();
        match self.store.adopt_run()? {
            Adoption::Taken(changes) => {
                let Stamp { boundary, hash, .. } = *self.store.tip();
                world.send(ToArchivist::Skipped(boundary));
                machine.apply_records(&changes)?;
                machine.finish_records(hash);
                self.board.lock().hashes.add(boundary, hash);
                self.board.time("adopt_boundary", world.elapsed() - started);
                self.advanced(world);
            }
            Adoption::Foreign(hash) => {
                if let Some(peer) = self.asker.source() {
                    world.send(ToMonitor::PeerHash(peer, self.store.tip().boundary, hash));
                }
                self.asker.drop_source(started);
            }
        }
        Ok(())
    }
}
