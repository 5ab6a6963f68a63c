//! Stages that only run one kind of slow work for the orderer or the executor.

use crate::{
    Config, Result,
    backup::Holding,
    board::{Board, Pen},
    checkpointer::*,
    executor::*,
    monitor::ToMonitor,
    orderer::*,
    stage::*,
};
use kestrel_log::{Body, Log, LogReader, Position, Write};
use kestrel_machine::{BoundaryJob, DryRun, Workers};
use kestrel_types::{BlockId, Entry, NodeId};
use std::{sync::Arc, time::Duration};

/// By this long after a close, its answers have left, and pieces are far apart.
const LULL_AFTER: Duration = Duration::from_millis(30);
/// Between tries on a full volume.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Writes all that has queued up under one sync.
pub(crate) struct LogWriter {
    log: Log,
    board: Board,
    syncing_since: Pen<Option<Duration>>,
    writes: Vec<Write>,
    holding: Holding,
    lull_at: Wake,
    retry_at: Wake,
}

impl LogWriter {
    pub fn new(log: Log, board: &Board) -> Self {
        let syncing_since = board.syncing_since.take_pen();
        let (holding, (writes, lull_at, retry_at)) =
            (Holding::new(board, log.reader()), Default::default());
        Self { log, board: board.clone(), syncing_since, writes, holding, lull_at, retry_at }
    }
}

impl Logic for LogWriter {
    type Mail = Write;

    fn handle(&mut self, mut write: Write, world: &mut dyn World) -> Result<()> {
        if write.entries.iter().any(|it| matches!(it.body, Body::Venue(Entry::Close { .. }))) {
            self.lull_at = Some(world.elapsed() + LULL_AFTER);
        }
        self.holding.put_off(&mut write);
        self.writes.push(write);
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let started = world.elapsed();
        if self.retry_at.is_some_and(|at| started < at) {
            return Ok(self.retry_at);
        }
        self.syncing_since.post(|since| _ = since.get_or_insert(started));
        if let Some(&mut Write { number, ref mut trim, .. }) = self.writes.last_mut() {
            *trim = self.holding.release().or(trim.take());
            self.log.limit_slack(self.board.spare_bytes());
            if !self.log.write_if_room(&self.writes)? {
                if self.retry_at.replace(world.elapsed() + RETRY_AFTER).is_none() {
                    tracing::error!("the volume is full; waiting for room");
                }
                return Ok(self.retry_at);
            }
            self.retry_at = None;
            world.send(ToOrderer::Written(number));
            self.writes.clear();
            self.board.time("log_sync", world.elapsed() - started);
        } else if self.lull_at.take_if(|at| *at <= world.elapsed()).is_some() {
            self.log.prepare()?;
        }
        self.syncing_since.post(|since| *since = None);
        Ok(self.lull_at)
    }
}

pub(crate) struct FetchEntries {
    pub peer: NodeId,
    pub from: u64,
    pub through: u64,
    pub max_bytes: u64,
}

pub(crate) struct LogFetcher(pub LogReader);

impl Logic for LogFetcher {
    type Mail = FetchEntries;

    fn handle(&mut self, fetch: FetchEntries, world: &mut dyn World) -> Result<()> {
        let entries = self.0.read(fetch.from, fetch.through, fetch.max_bytes)?;
        world.send(ToOrderer::Fetched(fetch.peer, entries));
        Ok(())
    }
}

pub(crate) enum ToKeeper {
    Boundary(Box<BoundaryJob>, Box<Position>),
    /// Passed on to the checkpointer, behind every boundary that came before it.
    Handback(Handback),
}

pub(crate) struct Keeper {
    board: Board,
    config: Arc<Config>,
    /// When it last began and ended a boundary.
    last: [Duration; 2],
}

impl Keeper {
    pub fn new(config: &Arc<Config>, board: &Board) -> Self {
        Self { board: board.clone(), config: config.clone(), last: Default::default() }
    }
}

impl Logic for Keeper {
    type Mail = ToKeeper;

    fn handle(&mut self, mail: ToKeeper, world: &mut dyn World) -> Result<()> {
        match mail {
            ToKeeper::Boundary(job, position) => {
                let started = world.elapsed();
                let [began, ended] = self.last;
                let is_mostly_busy = ended - began > started - ended;
                let hashers = if is_mostly_busy { &self.config.hashers } else { &Workers::INLINE };
                let sealed = job.run_on(hashers, &*self.config.rest);
                self.last = [started, world.elapsed()];
                world.send(ToMonitor::Hashed(sealed.boundary, sealed.hash));
                self.board.time("hash_boundary", world.elapsed() - started);
                world.send(ToCheckpointer::Sealed(sealed, position));
            }
            ToKeeper::Handback(handback) => world.send(ToCheckpointer::Handback(handback)),
        }
        Ok(())
    }
}

/// The block is the first at which it may settle.
pub(crate) struct ComputeDryRun(pub Caller, pub Box<DryRun>, pub BlockId);

pub(crate) struct DryRunner;

impl Logic for DryRunner {
    type Mail = ComputeDryRun;

    fn handle(&mut self, mail: ComputeDryRun, world: &mut dyn World) -> Result<()> {
        let ComputeDryRun(caller, mut run, finish_at) = mail;
        run.compute();
        world.send(ToExecutor::Computed(caller, run, finish_at));
        Ok(())
    }
}
