//! Brings a machine up to date without executing, by the cheapest means that reaches far enough.
//!
//! - With no machine, *load* the local checkpoint.
//! - While a peer has the next boundary's run, *adopt* it: store it and apply it. That takes time
//!   in proportion to what changed, however long the boundary's programs computed.
//! - If neither the log nor any peer's runs join on, *transfer* a peer's whole checkpoint.
//! - If no peer offers either, [*borrow*](super::borrowing) the missing log.
//!
//! The blocks that this skips are the archivist's to fetch. While the log could still produce a
//! boundary's blocks, they are fetched *before* its run is adopted. Otherwise a majority could skip
//! blocks that only one disk has. For the same reason a checkpoint replaces that log only once its blocks
//! are [*secured*](super::securing).

use super::{Checkpointer, position_at, read_ahead::ReadAhead, securing::Secured};
use crate::{
    Result, archivist::ToArchivist, board::last_block, chase::Ground, executor::ToExecutor,
    monitor::ToMonitor, peer::*, publisher::ToPublisher, stage::*,
};
use kestrel_checkpoint::*;
use kestrel_log::LogEntry;
use kestrel_machine::{Machine, Workers, record_hash};
use kestrel_types::{BlockId, BlockNumber, Boundary};
use std::{num::NonZeroUsize, ops::RangeInclusive, time::Duration};

/// Further behind than this with no runs on offer, a transfer beats executing the log.
const EXECUTED_BOUNDARIES_MAX: u64 = 60;
/// The boundaries after a checkpoint whose blocks are fetched while it loads.
const LOAD_BOUNDARIES_MAX: u64 = 120;
/// After this many failed tries, a run counts as damaged wherever it is on offer.
const SETBACKS_MAX: u32 = 8;
/// How long the archive may stand still before the log is executed instead.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(1);

/// The executor's request for a machine, with its old one if that stands at the store's tip.
pub(crate) struct Handback(pub Option<Box<Machine>>);

pub(super) enum Fetch {
    Run(Download),
    Checkpoint(Box<Transfer>),
    /// Like any checkpoint, it takes effect only once the archive is durable up to it.
    Fetched(Manifest),
    /// The entries after the store's tip, so far.
    Log(Vec<LogEntry>),
}

/// What peers can give.
struct Offers {
    /// The last of the runs that join on to the tip, if their blocks can be had too.
    runs_to: Option<Boundary>,
    /// By how many boundaries the newest checkpoint is ahead of the tip.
    ahead: u64,
    /// Where the confirmed blocks of this replica's own archive end.
    archived_before: BlockId,
}

enum Move {
    Wait,
    Ask(Ask),
    /// Waits for the archive, which should get as far as this boundary.
    Prefetch(Boundary),
    StartTransfer,
    Install(Manifest),
    Load,
    Finish(Box<Machine>),
}

#[derive(Default)]
pub(super) struct Recovering {
    pub machine: Option<Box<Machine>>,
    pub fetch: Option<Fetch>,
    pub read_ahead: ReadAhead,
    /// Failed tries at the next run.
    pub setbacks: u32,
    /// Where the archive ends, and since when it has been awaited there.
    pub archive_wait: Option<(BlockId, Duration)>,
    pub ground: Ground,
}

/// Builds the machine that a checkpoint holds, and checks its hash.
pub(crate) fn load(snapshot: &Snapshot, threads: usize) -> Result<Box<Machine>> {
    let pool = NonZeroUsize::new(threads).unwrap_or(NonZeroUsize::MIN);
    let mut machine = load_on(snapshot, threads, Workers::named_pool(["loader"; 2], pool, || ())?)?;
    machine.set_workers(Workers::INLINE);
    Ok(machine)
}

/// The same, while `threads` read for these workers. The machine keeps them.
fn load_on(snapshot: &Snapshot, threads: usize, workers: Workers) -> Result<Box<Machine>> {
    let (mut machine, mut applied) = (Box::new(Machine::new()), Ok(()));
    machine.set_workers(workers);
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

/// Whether a peer's checkpoint leads on from the tip to a log that has committed these blocks.
fn is_of_use(note: &Note, tip: Boundary, log: RangeInclusive<BlockNumber>) -> bool {
    note.leads_from(tip, *log.start()) && note.checkpoint.block() <= *log.end()
}

impl Checkpointer {
    /// Takes the next step, and keeps `state` unless the executor has its machine again.
    pub(super) fn recover(&mut self, mut state: Recovering, world: &mut dyn World) -> Result<Wake> {
        let (tip, position) = (self.store.tip().boundary, position_at(self.store.tip())?);
        let cut_off = position.index < self.board.ordering.get().log_start.0;
        if state.machine.is_none() || cut_off {
            self.break_feed(world);
        }
        let now = world.elapsed();
        let mut wake = Some(now + FETCH_POLL);
        match self.next_move(&mut state, position.index, now) {
            Move::Wait => {}
            Move::Ask(ask) => self.asker.ask(ask, world),
            Move::Prefetch(boundary) => world.send(ToArchivist::Prefetch(boundary)),
            Move::StartTransfer => {
                tracing::info!(%tip, "fetching a checkpoint from peers");
                (state.machine, state.setbacks) = (None, 0);
                (state.fetch, wake) = (Some(Fetch::Checkpoint(Box::default())), AGAIN);
            }
            Move::Install(manifest)
                if let verdict @ (None | Some(false)) = self.leads_to(&manifest.stamp)? =>
            {
                if verdict.is_some() {
                    tracing::error!("refused a peer's checkpoint, which this log does not lead to");
                    self.asker.drop_source(now);
                    state.fetch = None;
                }
            }
            Move::Install(manifest) => {
                self.store =
                    Store::install(self.disk.clone(), self.config.checkpoint_tuning, &manifest)?;
                tracing::info!(boundary = %manifest.stamp.boundary, "fetched a checkpoint");
                self.forget_damage();
                (state.fetch, wake) = (None, AGAIN);
            }
            Move::Load => (state.machine, wake) = (self.load(world)?, AGAIN),
            Move::Finish(machine) => {
                self.wait_for(None);
                // If the log starts after the checkpoint, a restart would need the peers again.
                self.sync_archive(tip, world);
                world.send(ToArchivist::Prefetch(Boundary(0)));
                world.send(ToExecutor::TookChanges(state.ground));
                world.send(ToExecutor::Machine(machine, Box::new(position)));
                return Ok(AGAIN);
            }
        }
        self.wait_for(Some(match &state.fetch {
            Some(Fetch::Checkpoint(transfer)) => {
                let (fetched, all) = transfer.shards();
                format!("a checkpoint from its peers, with {fetched} of {all} shards so far")
            }
            _ => format!("a peer's changes since boundary {tip}"),
        }));
        self.recovering = Some(state);
        Ok(wake)
    }

    /// `index` is the log's at the store's tip.
    fn next_move(&mut self, state: &mut Recovering, index: u64, now: Duration) -> Move {
        let (tip, (base, first_block)) =
            (self.store.tip().boundary, self.board.ordering.get().log_start);
        let cut_off = index < base;
        if self.asker.is_waiting(now) {
            return Move::Wait;
        }
        if let Some(Fetch::Fetched(manifest)) = &state.fetch {
            let is_due = self.archived == Some(manifest.stamp.boundary);
            return if is_due { Move::Install(manifest.clone()) } else { Move::Wait };
        }
        if let Some(Fetch::Checkpoint(transfer)) = &mut state.fetch {
            transfer.change_source();
            state.read_ahead = ReadAhead::default();
            let committed = self.board.ordering.get().committed;
            let found =
                self.asker.choose(now, |note| is_of_use(note, tip, first_block..=committed));
            if found {
                return Move::Ask(Ask::State(transfer.request()));
            }
            let is_source = |(_, note): (_, &Note)| is_of_use(note, tip, first_block..=committed);
            if cut_off || self.damaged.is_some() || self.board.notes.get().sound(now).any(is_source)
            {
                return Move::Wait;
            }
            // Its sources are gone, and the rest may need this one's log to be executed.
            state.fetch = None;
        }
        // A run that is still under way has lost its source.
        state.setbacks += u32::from(state.fetch.take().is_some());
        let gave_up = state.setbacks >= SETBACKS_MAX;
        let Offers { runs_to, ahead, archived_before } = self.offers(cut_off, now);
        let on_offer = runs_to.is_some();
        // From nothing, a checkpoint is less to fetch than all the runs that led to it.
        let joins = on_offer && tip.0 > 0 && !(gave_up && cut_off);
        if !joins && cut_off && ahead > 0 {
            return Move::StartTransfer;
        } else if ahead <= EXECUTED_BOUNDARIES_MAX {
            self.securing = <_>::default();
        } else if !joins {
            match self.secure(Boundary(tip.0 + ahead), now) {
                Secured::Yes => return Move::StartTransfer,
                Secured::Soon(boundary) => return Move::Prefetch(boundary),
                Secured::No => {}
            }
        }
        let lends =
            cut_off && self.asker.choose(now, |note| note.executed > Boundary(tip.0 + 1).block());
        if state.machine.is_none() {
            return if !cut_off || on_offer || lends { Move::Load } else { Move::Wait };
        }
        if self.is_outrun(&mut state.ground, now) {
            tracing::info!("executing its log, since taking a peer's changes loses ground");
        } else if !cut_off && archived_before <= last_block(Boundary(tip.0 + 1)) {
            state.archive_wait.take_if(|(end, _)| *end != archived_before);
            let (_, since) = *state.archive_wait.get_or_insert((archived_before, now));
            if let Some(boundary) = runs_to.filter(|_| now < since + ARCHIVE_PATIENCE) {
                return Move::Prefetch(boundary);
            }
        } else if lends && (gave_up || !on_offer) {
            state.fetch = Some(Fetch::Log(Vec::new()));
            return Move::Ask(Ask::Log(index + 1));
        } else if (cut_off || !gave_up)
            && self.has_passed(Boundary(tip.0 + 1))
            && self.asker.choose(now, |note| note.has_run_after(tip))
        {
            let download = Download::new(FileName::Run(Boundary(tip.0 + 1)));
            let request = download.request();
            state.fetch = Some(Fetch::Run(download));
            return Move::Ask(Ask::State(request));
        }
        state.machine.take_if(|_| !cut_off).map_or(Move::Wait, Move::Finish)
    }

    /// Whether taking changes has lost ground, while the log could be executed instead.
    fn is_outrun(&self, ground: &mut Ground, now: Duration) -> bool {
        let (tip, log_start) = (self.store.tip(), self.board.ordering.get().log_start.0);
        if position_at(tip).is_ok_and(|it| it.index >= log_start) {
            return ground.is_lost(tip.boundary, self.board.executing.get().rival, now);
        }
        *ground = Ground::default();
        false
    }

    fn offers(&self, cut_off: bool, now: Duration) -> Offers {
        let (tip, notes) = (self.store.tip().boundary, self.board.notes.get());
        let (notes, (_, log_after)) =
            (notes.sound(now).map(|it| it.1), self.board.ordering.get().log_start);
        let committed = self.board.ordering.get().committed;
        let newer = notes.clone().filter(|note| is_of_use(note, tip, log_after..=committed));
        let ahead = newer.map(|note| note.checkpoint.0 - tip.0).max().unwrap_or(0);
        let archived_before = self.board.archiving.get().confirmed_end;
        let archive_follows = cut_off
            || archived_before > last_block(Boundary(tip.0 + 1))
            || notes.clone().any(|note| note.has_block(archived_before));
        let sources = notes.filter(|note| archive_follows && note.has_run_after(tip));
        let runs_to = sources.map(|note| note.saved).max();
        Offers { runs_to, ahead, archived_before }
    }

    fn wait_for(&self, what: Option<String>) {
        self.facts.post(|facts| facts.waits_for = what);
    }

    /// Output will not go on where it stopped. Until that is certain, feeds are left alone.
    fn break_feed(&self, world: &mut dyn World) {
        self.facts.post(|facts| facts.skips += 1);
        world.send(ToPublisher::Suspend);
    }

    /// Loads the committed checkpoint. Gives `None` if it turns out to be damaged.
    fn load(&mut self, world: &mut dyn World) -> Result<Option<Box<Machine>>> {
        self.reopen()?;
        let (started, stamp) = (world.elapsed(), self.store.tip().clone());
        self.wait_for(Some(format!("its checkpoint of boundary {} to load", stamp.boundary)));
        self.report();
        world.send(ToArchivist::Skipped(stamp.boundary));
        // The blocks that it will skip come meanwhile. What it decides after the load replaces this wish.
        world.send(ToArchivist::Prefetch(Boundary(stamp.boundary.0 + LOAD_BOUNDARIES_MAX)));
        // The executor has nothing for its workers to do until it has a machine.
        let (threads, workers) = (self.config.load_threads, self.config.workers.clone());
        let mut machine = match load_on(self.store.committed(), threads, workers) {
            Err(crate::Error::Checkpoint(error @ Error::Damaged(_))) => {
                self.note_damage(&error);
                return Ok(None);
            }
            other => other?,
        };
        if let Some(stopwatch) = self.config.stopwatch {
            machine.set_stopwatch(stopwatch);
        }
        let now = world.elapsed();
        self.facts.post(|facts| facts.loaded = (now, stamp.boundary.block()));
        self.take_state(stamp.boundary, stamp.hash, world);
        if stamp.boundary.0 > 0 {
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
                    let is_outrun = self.is_outrun(&mut state.ground, world.elapsed());
                    let next = if is_outrun { None } else { self.ask_ahead(world) };
                    let machine = state.machine.as_mut().expect("runs are fetched for a machine");
                    if self.adopt(machine, world)? {
                        if self.damaged.is_none() {
                            self.commit_if_due(world)?;
                        }
                        (state.fetch, state.setbacks) = (next.map(Fetch::Run), 0);
                    }
                }
            },
            Some(Fetch::Checkpoint(transfer)) => {
                if let Reply::Manifest(manifest) = &reply {
                    world.send(ToArchivist::Skipped(manifest.stamp.boundary));
                }
                let progress = match transfer.receive(&*self.disk, reply)? {
                    Progress::Stuck => self.fetch_from_own_files(transfer)?,
                    other => other,
                };
                match progress {
                    Progress::More => {
                        state.read_ahead.ask(transfer, &mut self.asker, world);
                        transfer.save(&*self.disk)?;
                    }
                    Progress::Stuck => self.asker.drop_source(world.elapsed()),
                    Progress::Done(manifest) => {
                        world.send(ToArchivist::Skipped(manifest.stamp.boundary));
                        self.sync_archive(manifest.stamp.boundary, world);
                        state.fetch = Some(Fetch::Fetched(manifest));
                    }
                }
            }
            _ => {}
        }
        self.recovering = Some(state);
        Ok(())
    }

    /// Asks for the run after the one that has just come, so that it travels while that is applied.
    fn ask_ahead(&mut self, world: &mut dyn World) -> Option<Download> {
        let next = Boundary(self.store.tip().boundary.0 + 2);
        let has_blocks = self.board.archiving.get().confirmed_end > last_block(next)
            || self.board.ordering.get().log_start.1 > next.block();
        if !has_blocks
            || !self.has_passed(next)
            || !self.asker.source_note(|note| note.has_run_after(Boundary(next.0 - 1)))
        {
            return None;
        }
        let download = Download::new(FileName::Run(next));
        self.asker.ask(Ask::State(download.request()), world);
        let runs_to = self.asker.source_note(|note| note.saved);
        world.send(ToArchivist::Prefetch(runs_to));
        Some(download)
    }

    /// Applies the run that was just fetched, unless it starts from another state.
    fn adopt(&mut self, machine: &mut Machine, world: &mut dyn World) -> Result<bool> {
        let started = world.elapsed();
        if let Some(stamp) = stamps_after(&*self.disk, self.store.tip()).first()
            && self.leads_to(stamp)? != Some(true)
        {
            self.asker.drop_source(started);
            return Ok(false);
        }
        match self.store.adopt_run()? {
            Adoption::Taken(changes) => {
                tracing::debug!("adopted a peer's changes");
                let Stamp { boundary, hash, .. } = *self.store.tip();
                self.break_feed(world);
                world.send(ToArchivist::Skipped(boundary));
                machine.apply_records(&changes)?;
                machine.finish_records(hash);
                self.take_state(boundary, hash, world);
                self.board.time("adopt_boundary", world.elapsed() - started);
                self.advanced(world)?;
                Ok(true)
            }
            Adoption::Foreign(hash) => {
                if let Some(peer) = self.asker.source() {
                    world.send(ToMonitor::PeerHash(peer, self.store.tip().boundary, hash));
                }
                self.asker.drop_source(started);
                Ok(false)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, board::Board, checkpointer::ToCheckpointer};
    use kestrel_types::{Genesis, Millis, NodeId};
    use std::sync::Arc;

    fn after(boundary: u64) -> BlockId {
        last_block(Boundary(boundary)).next()
    }

    fn empty(board: &Board) -> Checkpointer {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let disk = Arc::new(kestrel_disk::SimDisk::new(0));
        let log = kestrel_log::Log::inspect(disk.clone()).unwrap().1;
        Checkpointer::open(&Arc::new(config), board, disk, log).unwrap()
    }

    #[test]
    fn a_fetched_checkpoint_is_installed_only_once_the_archivist_has_synced() {
        let mut checkpointer = empty(&Board::default());
        let mut peer = empty(&Board::default());
        peer.store
            .add_run(Stamp { boundary: Boundary(1), ..<_>::default() }, &<_>::default())
            .unwrap();
        peer.store.commit(Boundary(1)).unwrap();
        let manifest = Manifest::read(&*peer.disk).unwrap().unwrap();
        let mut state = Recovering { fetch: Some(Fetch::Fetched(manifest)), ..<_>::default() };
        checkpointer.sync_archive(Boundary(1), &mut Idle);
        assert!(matches!(checkpointer.next_move(&mut state, 0, Duration::ZERO), Move::Wait));
        checkpointer.handle(ToCheckpointer::Archived(Boundary(1)), &mut Idle).unwrap();
        assert!(matches!(checkpointer.next_move(&mut state, 0, Duration::ZERO), Move::Install(_)));
    }

    #[test]
    fn blocks_that_come_slower_than_they_are_made_are_not_awaited_for_ever() {
        let board = Board::default();
        let (mut checkpointer, machine) = (empty(&board), Some(Box::new(Machine::new())));
        let (notes, archiving) = (board.notes.take_pen(), board.archiving.take_pen());
        let (archive, saved) = ([after(0)..after(50)].into(), Boundary(50));
        let note = Note { archive, saved, agreed: saved, ..Note::default() };
        let mut state = Recovering { machine, ..<_>::default() };
        let executes_at = (1..10).find(|second| {
            let (now, number) = (Duration::from_secs(*second), BlockNumber(*second));
            notes.post(|it| it.0.insert(NodeId(2), (now, note.clone())));
            archiving.post(|it| it.confirmed_end = BlockId { number, ..BlockId::FIRST });
            matches!(checkpointer.next_move(&mut state, 0, now), Move::Finish(_))
        });
        assert_eq!(executes_at, Some(7));
    }

    #[test]
    fn changes_that_come_slower_than_they_are_made_are_not_taken_for_ever() {
        let board = Board::default();
        let (mut checkpointer, machine) = (empty(&board), Some(Box::new(Machine::new())));
        let (notes, saved) = (board.notes.take_pen(), Boundary(50));
        board.archiving.take_pen().post(|it| it.confirmed_end = after(50));
        board.ordering.take_pen().post(|it| it.committed = after(50).number);
        let note = Note { saved, agreed: saved, ..Note::default() };
        let mut state = Recovering { machine, ..<_>::default() };
        let executes_at = (1..8).find(|second| {
            let now = Duration::from_secs(*second);
            notes.post(|it| it.0.insert(NodeId(2), (now, note.clone())));
            matches!(checkpointer.next_move(&mut state, 0, now), Move::Finish(_))
        });
        assert_eq!(executes_at, Some(7));
    }

    /// The moves of replica 1 of 5, whose log is whole, when this many peers are 100 boundaries ahead and
    /// have aged the first ten out. At each second it keeps the blocks from some boundary on.
    fn moves<const N: usize>(peers: u64, steps: [(u64, u64); N]) -> [Move; N] {
        let board = Board::default();
        board.ordering.take_pen().post(|it| {
            (it.membership.voters, it.committed) =
                ((1..=5).map(NodeId).collect(), Boundary(100).block());
        });
        let (archive, checkpoint) = ([after(10)..after(100)].into(), Boundary(100));
        let note = Note { archive, archive_start: after(10), checkpoint, ..Note::default() };
        let mut checkpointer = empty(&board);
        let (notes, archiving) = (board.notes.take_pen(), board.archiving.take_pen());
        steps.map(|(second, from)| {
            let now = Duration::from_secs(second);
            notes
                .post(|it| it.0.extend((2..2 + peers).map(|id| (NodeId(id), (now, note.clone())))));
            archiving.post(|it| it.kept = [after(from)..after(300)].into());
            checkpointer.next_move(&mut Recovering::default(), 0, now)
        })
    }

    #[test]
    fn a_checkpoint_replaces_the_own_log_only_once_a_majority_has_the_blocks() {
        use Move::*;
        assert!(matches!(moves(1, [(0, 0)]), [Load]));
        assert!(matches!(moves(3, [(0, 100)]), [StartTransfer]));
        let fetching = moves(2, [(0, 100), (60, 10), (61, 0)]);
        assert!(matches!(fetching, [Prefetch(_), Prefetch(_), StartTransfer]));
        // It executes if nothing comes, and does not stop again for each block that this gives.
        let stuck = moves(2, [(0, 100), (60, 100), (61, 50)]);
        assert!(matches!(stuck, [Prefetch(_), Load, Load]));
    }
}
