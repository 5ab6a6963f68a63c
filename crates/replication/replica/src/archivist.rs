//! Writes the archive, and fills its holes from whichever peer has each block.
//!
//! A hole holds up nothing that is executed after it, and nothing is ever deleted because of one.

mod confirmations;
mod digests;
mod holes;
mod records;
mod skipping;
mod trust;

use crate::executor::ToExecutor;
use crate::orderer::{Debts, ToOrderer};
use crate::recorder::{Recordable, Report, ToRecorder};
use crate::{
    Config, Result, board::*, checkpointer::ToCheckpointer, peer::*, room::Room, stage::*,
};
use confirmations::Confirmations;
use digests::Digests;
use holes::Holes;
use kestrel_archive::{Archive, Blocks, Slice};
use kestrel_disk::Disk;
use kestrel_log::LogReader;
use kestrel_machine::Workers;
use kestrel_types::{BlockId, BlockNumber, Boundary, Chunk, NodeId};
use records::Recorded;
use skipping::Skipping;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use trust::Trust;

/// For this long no peer must offer a block before the log is executed again for it, which takes the
/// replica out of service for a while.
const REPLAY_PATIENCE: Duration = Duration::from_secs(2);
/// For this long all voters must lack a block before clients are told that it is gone.
const LOSS_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Rot should be found before other copies have it too, but not at the log's expense.
const SCRUB_BYTES_PER_S: u64 = 1 << 20;

pub(crate) enum ToArchivist {
    /// A block that was executed here.
    Block(Vec<Chunk>),
    /// No block up to this boundary will be executed here.
    Skipped(Boundary),
    /// The blocks up to this boundary will be skipped if they can be fetched first. Replaces the
    /// last such wish.
    Prefetch(Boundary),
    /// A skip ahead in the log was put off, for [`Archiving::holds_skip`].
    SkipWaits,
    /// Asks for [`ToCheckpointer::Archived`] once the blocks up to this boundary are durable.
    Sync(Boundary),
    /// The blocks executed here whose digests a second replica shares, and the last agreed boundary.
    Confirmed(Blocks, Boundary),
    Recorded(Box<Report>),
    Answer(Ticket, Vec<Vec<Chunk>>),
    Slice(Ticket, Box<Slice>),
}

pub(crate) struct Archivist {
    id: NodeId,
    archive: Archive,
    hashers: Workers,
    /// A large block takes longer than the time between two closes.
    resting: Workers,
    room: Room,
    board: Board,
    facts: Pen<Archiving>,
    /// The last [`ToOrderer::Owes`].
    told_debts: Option<Debts>,
    asker: Asker,
    trust: Trust,
    confirmations: Confirmations,
    digests: Digests,
    skipping: Skipping,
    records: Option<Recorded>,
    executed: VecDeque<Vec<Chunk>>,
    executed_before: BlockId,
    /// Every block before this one must come from a peer, unless it is here already.
    skipped_before: BlockId,
    prefetch_before: BlockId,
    /// Where the blocks end that it last asked for.
    asked_before: BlockId,
    /// What has come of a block in slices.
    sliced: Vec<Chunk>,
    /// The blocks that had aged out and were fetched again. Retention may undo that, and so it is done once.
    fetched: Blocks,
    /// Since when, while level, it has had blocks that only the log can confirm.
    unwitnessed_since: Option<Duration>,
    hopeless_since: Option<Duration>,
    scrub_every: Duration,
    scrub_at: Option<Duration>,
    sync: Option<Boundary>,
}

impl Archivist {
    pub fn new(
        config: &Config,
        board: &Board,
        (disk, log): (Arc<dyn Disk>, LogReader),
        mut archive: Archive,
    ) -> Result<Self> {
        let room = Room::new(config, board, disk.clone());
        archive.set_segment_bytes(config.archive_segment_bytes);
        archive.set_start(archive.reader().start())?;
        let checkpoint = board.saving.get().checkpoint;
        let trust = Trust::new(checkpoint, &archive.reader().held());
        let mut this = Self {
            trust,
            digests: Digests::default(),
            skipping: Skipping::new(disk.clone(), log, config.load_threads),
            confirmations: Confirmations::read(disk),
            records: config.records.as_ref().map(Recorded::new),
            id: config.id(),
            archive,
            hashers: config.hashers.clone(),
            resting: Workers::resting(config.rest.clone()),
            room,
            board: board.clone(),
            facts: board.archiving.take_pen(),
            told_debts: None,
            asker: Asker::new(board, config.consensus.seed),
            executed: VecDeque::new(),
            executed_before: BlockId::FIRST,
            skipped_before: last_block(checkpoint).next(),
            prefetch_before: BlockId::FIRST,
            asked_before: BlockId::FIRST,
            sliced: Vec::new(),
            fetched: Blocks::new(),
            unwitnessed_since: None,
            hopeless_since: None,
            scrub_every: config.scrub_every,
            scrub_at: None,
            sync: None,
        };
        // Peers take even the first note as all that this disk has.
        this.report(Duration::ZERO);
        Ok(this)
    }

    /// A copy that was never confirmed may be wrong, and gives way. Against a confirmed one it is
    /// this execution that is wrong, and will be outvoted. Says whether the block was there.
    fn store(&mut self, block: &[Chunk]) -> Result<bool> {
        let id = block[0].block;
        if !self.trust.is_confirmed(id) && self.archive.contradicts(block)? {
            tracing::error!(block = %id.number, "replacing an archived block that was never confirmed");
            self.archive.drop_block(id)?;
        }
        // A read may have found the stored copy damaged, and this one must not be ignored for it.
        self.archive.isolate_damage()?;
        let was_there = self.archive.reader().has(id);
        if !was_there {
            self.confirmations.withdraw(id, &self.archive)?;
        }
        // While a peer's changes are taken, the archive sets the pace, and nothing is hashed.
        let is_live = self.board.executing.get().has_machine;
        let alone = if self.is_urgent() { &Workers::INLINE } else { &self.resting };
        self.archive.append_with(block, if is_live { alone } else { &self.hashers })?;
        Ok(was_there)
    }

    fn store_executed(&mut self, block: &[Chunk], world: &mut dyn World) -> Result<()> {
        let (id, started) = (block[0].block, world.elapsed());
        if id >= self.archive.reader().start() {
            let was_there = self.store(block)?;
            self.trust.executed(id, was_there);
        }
        self.executed_before = self.executed_before.max(id.next());
        self.board.time("archive_block", world.elapsed() - started);
        Ok(())
    }

    fn store_fetched(&mut self, block: &[Chunk]) -> Result<()> {
        self.store(block).map(|_| self.trust.fetched(block[0].block))
    }

    fn scrub(&mut self, now: Duration) -> Result<()> {
        if now >= *self.scrub_at.get_or_insert(now + self.scrub_every) {
            let pause = Duration::from_secs(self.archive.scrub()? / SCRUB_BYTES_PER_S);
            self.scrub_at = Some(now + pause.max(self.scrub_every));
        }
        self.archive.reindex()?;
        Ok(self.archive.isolate_damage()?)
    }

    /// Posts what the archive holds and lacks.
    fn report(&mut self, now: Duration) -> (Holes, Debts) {
        let reader = self.archive.reader();
        let (held, start) = (reader.held(), reader.start());
        let passed = self.skipped_before.max(self.executed_before).max(start);
        let end = held.get(&passed).map_or(passed, |run| run.end);
        let (notes, ordering) = (self.board.notes.get(), self.board.ordering.get());
        let peers = (&*notes, &ordering.membership.voters);
        let holes = Holes::survey(peers, self.id, now, &held, start..end);
        let needs_log = holes.owed.last().is_some_and(|run| run.end.number > ordering.log_start.1);
        self.trust.in_records = self.records.as_ref().map(Recorded::reachable).unwrap_or_default();
        self.trust.confirmed_earlier.clone_from(&self.confirmations.blocks);
        let offered =
            self.trust.update(peers, now, &held, (self.executed_before, self.skipped_before));
        let unconfirmed = self.trust.unconfirmed(&held, end);
        self.digests.hear(&notes, now, &unconfirmed);
        let confirmed_end = unconfirmed.first().map_or(end, |run| run.start);
        let kept = &offered | &self.records.as_ref().map(Recorded::stored).unwrap_or_default();
        // What has aged out at a peer comes as records.
        let first = notes.sound(now).map(|(_, note)| note.archive_start).max().unwrap_or_default();
        let can_replay = ordering.log_start.1 <= self.board.saving.get().checkpoint.block();
        let at_stake = can_replay.then(|| self.trust.never_confirmed(&held, first));
        self.skipping.update(at_stake.unwrap_or_default(), now);
        let holds_skip = !self.skipping.at_stake.is_empty();
        let archiving = Archiving { offered, kept, start, end, confirmed_end, holds_skip };
        self.facts.post(|facts| *facts = archiving);
        let mut lacking =
            self.records.as_ref().map(|it| it.lacking(&held, end)).unwrap_or_default();
        let debts = Debts {
            archive: !holes.owed.is_empty(),
            needs_log,
            records: self.records.as_ref().is_some_and(|it| !it.is_known() || !lacking.is_empty()),
            records_are_lost: self.records.as_ref().is_some_and(|it| it.are_lost(&lacking)),
        };
        self.board.alarm("archive_short", holes.describe());
        holes.owed.iter().for_each(|run| lacking.remove(run.clone()));
        if let Some(records) = &self.records {
            let archived = notes.sound(now).fold(Blocks::new(), |all, (_, it)| &all | &it.archive);
            records.raise_alarms(&lacking, &archived, &self.board);
        }
        (holes, debts)
    }

    fn tell_recorder(&mut self, holes: &Holes, world: &mut dyn World) {
        let Some(records) = &mut self.records else { return };
        let held = self.archive.reader().held();
        let unbroken = held.iter().find(|run| run.end == holes.end);
        let recordable = Recordable {
            // What a replica that has diverged thought confirmed is its peers' to record.
            confirmed: if self.board.judging.get().diverged {
                Blocks::new()
            } else {
                self.board.archiving.get().offered.clone()
            },
            doubtful_before: self.trust.doubtful.last().map_or(BlockId::FIRST, |run| run.end),
            level_from: unbroken.filter(|_| self.board.is_level()).map(|run| run.start),
            has_all_on_offer: self.board.is_level() && !holes.can_be_filled,
        };
        if recordable != records.told {
            records.told = recordable.clone();
            world.send(ToRecorder::Archived(recordable));
        }
    }

    /// Has the log executed again for blocks that nothing else can confirm, or drops them.
    fn resolve_doubts(&mut self, world: &mut dyn World) -> Result<()> {
        let (now, (_, log_start)) = (world.elapsed(), self.board.ordering.get().log_start);
        let stored =
            self.records.as_ref().map_or_else(|| self.trust.doubtful.clone(), Recorded::stored);
        let mut useless = self.trust.useless((&self.board.notes.get(), now), log_start, &stored);
        if !useless.is_empty() {
            self.spare_by_digests(&mut useless, now);
        }
        if !useless.is_empty() {
            for (first, before) in useless.iter().map(|run| (run.start, run.end)) {
                tracing::warn!(
                    ?first,
                    ?before,
                    "dropping a block that no peer can confirm any more"
                );
            }
            self.archive.drop_blocks(&useless)?;
        }
        let waits = self.trust.needs_replay(log_start) && self.board.is_level();
        self.unwitnessed_since = waits.then(|| self.unwitnessed_since.unwrap_or(now));
        if self.unwitnessed_since.take_if(|since| now >= *since + REPLAY_PATIENCE).is_some() {
            tracing::warn!("executing the log again, for blocks that no peer can confirm");
            world.send(ToExecutor::StartOver);
        }
        Ok(())
    }

    /// Takes out the blocks that a peer's digest confirms, or may yet.
    fn spare_by_digests(&mut self, useless: &mut Blocks, now: Duration) {
        let (reader, notes) = (self.archive.reader(), self.board.notes.get());
        let Archiving { offered, start, end, .. } = &*self.board.archiving.get();
        let on_offer = notes.sound(now).fold(Blocks::new(), |all, (_, it)| &all | &it.archive);
        let coming = &on_offer & &offered.gaps(&(*start..*end)).collect();
        let judged = self.digests.judge(useless, &reader, &coming);
        (&judged.confirmed | &judged.open).into_iter().for_each(|run| useless.remove(run));
        for run in judged.confirmed {
            tracing::warn!("no peer has some archived blocks, but one has their digest");
            self.trust.confirm(run);
        }
    }

    fn prepare_skip(&mut self, now: impl Fn() -> Duration) -> Result<()> {
        if let Some(alike) = self.skipping.turn_to_log(&self.archive.reader(), now()) {
            self.confirmations.add_now(&alike, &self.archive)?;
        }
        self.skipping.ask(now());
        Ok(())
    }

    /// Tells readers, and the next start, which blocks to stop waiting for.
    fn give_up(&mut self, holes: &Holes, now: Duration) -> Result<()> {
        if holes.all_heard && !holes.aged_out.is_empty() {
            let aged_out = holes.aged_out.first().filter(|it| it.start == holes.start);
            aged_out.map_or(Ok(()), |run| self.archive.set_start(run.end))?;
        }
        let hopeless = holes.all_heard && !holes.can_be_filled && !holes.missing.is_empty();
        self.hopeless_since = hopeless.then(|| self.hopeless_since.unwrap_or(now));
        self.archive.set_lost(match self.hopeless_since {
            Some(since) if now >= since + LOSS_PATIENCE => &holes.aged_out | &holes.missing,
            _ => holes.aged_out.clone(),
        });
        Ok(())
    }

    /// Asks for the most urgent blocks that any peer has.
    fn fetch(&mut self, holes: &Holes, world: &mut dyn World) {
        let now = world.elapsed();
        if self.asker.is_waiting(now) {
            return;
        }
        self.sliced = Vec::new();
        let awaited = self.skipping.awaited();
        if !awaited.is_empty()
            && let Some(run) = self.choose_among(&awaited, now).first()
        {
            return self.ask(Ask::Blocks(run.clone()), world);
        }
        let ahead = self.board.archiving.get().confirmed_end..self.prefetch_before;
        if !ahead.is_empty() && self.asker.choose(now, |note| note.has_block(ahead.start)) {
            return self.ask(Ask::Blocks(ahead), world);
        }
        // The first may have aged out everywhere, and then come as records.
        if !ahead.is_empty() {
            let later = self.board.archiving.get().kept.gaps(&ahead).collect();
            if let Some(run) = self.choose_among(&later, now).first() {
                return self.ask(Ask::Blocks(run.clone()), world);
            }
        }
        if let Some(run) = self.choose_among(&self.trust.doubtful.clone(), now).first() {
            return self.ask(Ask::Blocks(run.clone()), world);
        }
        // With room to spare, even what once aged out here is worth having again.
        let mut older =
            (!holes.can_be_filled && self.room.has_spare()).then(|| holes.older.clone());
        older.iter_mut().for_each(|it| self.fetched.iter().for_each(|run| it.remove(run.clone())));
        let offered = self.choose_among(older.as_ref().unwrap_or(&holes.missing), now);
        // The newest come first, since the fewest replicas have them and clients want them most.
        let go_on = self.archive.open_ends().find_map(|next| Some(next..offered.get(&next)?.end));
        let ask = go_on.map(Ask::Blocks).or_else(|| offered.last().cloned().map(Ask::NewestBlocks));
        ask.into_iter().for_each(|ask| self.ask(ask, world));
    }

    fn ask(&mut self, ask: Ask, world: &mut dyn World) {
        if let Ask::Blocks(wanted) | Ask::NewestBlocks(wanted) = &ask {
            self.asked_before = wanted.end;
        }
        self.asker.ask(ask, world);
    }

    /// Asks for what follows first, so that it travels while these are indexed and synced.
    fn receive(&mut self, blocks: &[Vec<Chunk>], world: &mut dyn World) -> Result<()> {
        let Some(last) = blocks.last() else {
            self.asker.drop_source(world.elapsed());
            return Ok(());
        };
        tracing::debug!(count = blocks.len(), "fetched archived blocks");
        let (next, end) = (last[0].block.next(), self.board.archiving.get().end);
        if next <= self.archive.reader().start() {
            self.fetched.insert(blocks[0][0].block..next);
        }
        let is_offered = self.asker.source_note(|note| note.has_block(next));
        // Catching up comes before filling old holes.
        let gives_way = next < end && end < self.prefetch_before;
        if next < self.asked_before && is_offered && !gives_way {
            self.asker.ask(Ask::Blocks(next..self.asked_before), world);
        }
        blocks.iter().try_for_each(|block| self.store_fetched(block))?;
        // No checkpoint will wait for those that fill a hole behind the last.
        Ok(self.archive.sync()?)
    }

    fn receive_slice(
        &mut self,
        Slice { chunks, rest }: Slice,
        world: &mut dyn World,
    ) -> Result<()> {
        self.sliced.extend(chunks);
        let Some(rest) = rest else {
            let block = std::mem::take(&mut self.sliced);
            return self.receive(&[block], world);
        };
        self.asker.ask(Ask::Slice(self.sliced[0].block, rest), world);
        Ok(())
    }

    /// Chooses a source that has any of these blocks, and gives those that it has.
    fn choose_among(&mut self, wanted: &Blocks, now: Duration) -> Blocks {
        self.asker.choose(now, |note| note.archive.intersection(wanted).next().is_some());
        self.asker.source_note(|note| &note.archive & wanted)
    }

    /// A restart executes nothing before a checkpoint, and takes the blocks there as confirmed.
    fn sync(&mut self, holes: &Holes, world: &mut dyn World) -> Result<()> {
        let held = self.archive.reader().held();
        let is_ready = |boundary: &mut Boundary| {
            let last = last_block(*boundary);
            last < holes.end && self.trust.unconfirmed(&held, last.next()).is_empty()
        };
        if let Some(boundary) = self.sync.take_if(is_ready) {
            self.archive.sync()?;
            world.send(ToCheckpointer::Archived(boundary));
        }
        Ok(())
    }
}

impl Logic for Archivist {
    type Mail = ToArchivist;

    /// Matching pauses for an archive that falls far behind.
    fn is_urgent(&self) -> bool {
        self.executed.len() >= 2
    }

    fn handle(&mut self, mail: ToArchivist, world: &mut dyn World) -> Result<()> {
        match mail {
            ToArchivist::Block(block) => self.executed.push_back(block),
            ToArchivist::Skipped(boundary) => {
                self.skipped_before = self.skipped_before.max(last_block(boundary).next());
            }
            ToArchivist::SkipWaits => self.prepare_skip(|| world.elapsed())?,
            ToArchivist::Prefetch(boundary) => self.prefetch_before = last_block(boundary).next(),
            ToArchivist::Confirmed(blocks, agreed) => self.trust.verdict = (blocks, agreed),
            ToArchivist::Recorded(report) => {
                self.records.as_mut().expect("it has a recorder").hear(*report, world.elapsed());
            }
            ToArchivist::Sync(boundary) => self.sync = Some(boundary),
            ToArchivist::Answer(ticket, _) | ToArchivist::Slice(ticket, _)
                if !self.asker.accepts(ticket) => {}
            ToArchivist::Answer(_, blocks) => self.receive(&blocks, world)?,
            ToArchivist::Slice(_, slice) => self.receive_slice(*slice, world)?,
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        self.room.records = self.records.as_mut().map(|records| records.hold(world.elapsed()));
        // Retention must not move the start past blocks that the log may yet have to give.
        let to_come = self.skipped_before.max(self.executed_before)..BlockId {
            number: BlockNumber(u64::MAX),
            ..BlockId::FIRST
        };
        if let Some(hold) = &mut self.room.records
            && let Some(gap) = hold.safe.gaps(&to_come).next()
        {
            hold.safe.remove(gap.start..to_come.end);
        }
        self.room.fit(&mut self.archive, world.elapsed())?;
        if let Some(block) = self.executed.pop_front() {
            self.store_executed(&block, world)?;
        }
        let now = world.elapsed();
        self.scrub(now)?;
        let (holes, debts) = self.report(now);
        // Ahead of any word to the checkpointer, whose checkpoint would let the log go.
        if self.told_debts.replace(debts) != Some(debts) {
            world.send(ToOrderer::Owes(debts));
        }
        self.tell_recorder(&holes, world);
        let (offered, is_idle) = (&self.board.archiving.get().offered, self.executed.is_empty());
        self.confirmations.add(offered, &self.archive, is_idle, || world.elapsed())?;
        self.resolve_doubts(world)?;
        self.give_up(&holes, now)?;
        self.sync(&holes, world)?;
        self.fetch(&holes, world);
        let busy = !holes.missing.is_empty()
            || !self.trust.doubtful.is_empty()
            || self.board.archiving.get().confirmed_end < self.prefetch_before;
        let pause = if busy { FETCH_POLL } else { LOOK_EVERY };
        Ok(if self.executed.is_empty() { Some(now + pause) } else { AGAIN })
    }
}

#[cfg(test)]
mod tests {
    use super::{Recorded, *};
    use kestrel_disk::SimDisk;
    use kestrel_types::{node_wire::FromReplica, *};

    fn block(count: u32) -> [Chunk; 1] {
        let head = BlockHead { id: BlockId::FIRST, count, ..BlockHead::default() };
        [Chunk { block: head.id, close: Some(head), ..Chunk::default() }]
    }

    fn config() -> Config {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis))
    }

    fn with_one_block(board: &Board) -> Archivist {
        started_on(Arc::new(SimDisk::new(0)), board)
    }

    fn started_on(disk: Arc<SimDisk>, board: &Board) -> Archivist {
        let mut archive = Archive::open(disk.clone(), u64::MAX).unwrap();
        archive.append(&block(1)).unwrap();
        let log = kestrel_log::Log::inspect(disk.clone()).unwrap().1;
        Archivist::new(&config(), board, (disk, log), archive).unwrap()
    }

    #[test]
    fn it_rests_within_and_between_blocks_unless_others_wait() {
        let rests = |waiting| {
            let (board, (rest, rests)) = (Board::default(), std::sync::mpsc::channel());
            board.executing.take_pen().post(|it| it.has_machine = true);
            let mut archivist = with_one_block(&board);
            archivist.resting = Workers::resting(Arc::new(move || rest.send(()).unwrap()));
            archivist.executed.extend(vec![block(1).to_vec(); waiting]);
            let head = BlockHead { id: BlockId::FIRST.next(), ..BlockHead::default() };
            let next = Chunk { block: head.id, close: Some(head), ..Chunk::default() };
            archivist.store(&[next]).unwrap();
            (rests.try_iter().count(), archivist.is_urgent())
        };
        assert_eq!([0, 2].map(rests), [(2, false), (0, true)]);
    }

    #[test]
    fn a_skip_waits_only_for_blocks_that_the_log_may_have_to_confirm() {
        let waits = |peer: Note, log_after, is_fetched| {
            let board = Board::default();
            board.ordering.take_pen().post(|it| it.log_start.1 = BlockNumber(log_after));
            board.notes.take_pen().post(|it| it.0.insert(NodeId(2), (Duration::ZERO, peer)));
            let mut archivist = with_one_block(&board);
            if is_fetched {
                archivist.store_fetched(&block(1)).unwrap();
            }
            archivist.report(Duration::ZERO);
            board.archiving.get().holds_skip
        };
        let next = BlockId::FIRST.next();
        let offer = Note { archive: [BlockId::FIRST..next].into(), ..Note::default() };
        assert!(waits(Note::default(), 0, false));
        assert!(waits(offer, 0, false), "the peer's copy may be damaged");
        assert!(!waits(Note::default(), 0, true), "a peer has given it");
        assert!(
            !waits(Note { archive_start: next, ..Note::default() }, 0, false),
            "it has aged out"
        );
        assert!(!waits(Note::default(), 5, false), "the log has been cut already");
    }

    #[test]
    fn a_skip_does_not_wait_for_ever() {
        let board = Board::default();
        let mut archivist = with_one_block(&board);
        archivist.report(Duration::ZERO);
        let waits = [10, 11, 12, 13].map(Duration::from_secs).map(|now| {
            archivist.prepare_skip(|| now).unwrap();
            archivist.report(now);
            board.archiving.get().holds_skip
        });
        assert_eq!(waits, [true, true, false, false]);
        assert!(archivist.confirmations.blocks.is_empty(), "the log lacks the block");
    }

    #[test]
    fn missing_blocks_keep_the_log_that_can_give_them_however_long_none_comes() {
        let board = Board::default();
        let ordering = board.ordering.take_pen();
        ordering.post(|it| it.membership.voters = (1..=3).map(NodeId).collect());
        let mut archivist = with_one_block(&board);
        archivist.handle(ToArchivist::Skipped(Boundary(3)), &mut Idle).unwrap();
        let mut needs_log = |seconds, leader: Option<u64>, log_after| {
            ordering.post(|it| (it.leader, it.log_start.1.0) = (leader.map(NodeId), log_after));
            let (_, debts) = archivist.report(Duration::from_secs(seconds));
            assert!(debts.archive, "the silent voters may have them");
            debts.needs_log
        };
        assert!(!needs_log(0, Some(2), 31), "the log begins after them");
        assert!(needs_log(29, Some(2), 29));
        assert!(needs_log(100, None, 29));
        assert!(needs_log(86_400, Some(2), 29));
    }

    #[test]
    fn an_unconfirmed_block_that_peers_have_aged_out_stays_until_its_records_are_here() {
        let (board, first) =
            (Board::default(), Blocks::from([BlockId::FIRST..BlockId::FIRST.next()]));
        let mut archivist = with_one_block(&board);
        let store = kestrel_records::Store::on_disk(Arc::new(SimDisk::new(0)), "records");
        let (lineage, given_up_before) = Default::default();
        archivist.records =
            Some(Recorded::new(&crate::RecordsConfig { store, lineage, given_up_before }));
        let note = Note { archive_start: last_block(Boundary(1)), ..Note::default() };
        board.notes.take_pen().post(|it| it.0.insert(NodeId(2), (Duration::ZERO, note)));
        archivist.handle(ToArchivist::Skipped(Boundary(1)), &mut Idle).unwrap();
        archivist.work(&mut Idle).unwrap();
        assert_eq!(archivist.archive.reader().held(), first);

        let mut report = Report::default();
        report.stock.stored = first;
        archivist.handle(ToArchivist::Recorded(report.into()), &mut Idle).unwrap();
        archivist.work(&mut Idle).unwrap();
        assert_eq!(archivist.archive.reader().held(), Blocks::new());
    }

    #[test]
    fn the_last_copy_of_a_confirmed_block_outlives_a_restart_but_one_that_replaced_it_does_not() {
        for is_replaced in [false, true] {
            let (disk, board) = (Arc::new(SimDisk::new(0)), Board::default());
            let mut archivist = started_on(disk.clone(), &Board::default());
            archivist.store_fetched(&block(1)).unwrap();
            archivist.work(&mut Idle).unwrap();
            if is_replaced {
                archivist = started_on(disk.clone(), &Board::default());
                archivist.store_executed(&block(2), &mut Idle).unwrap();
                archivist.archive.sync().unwrap();
            }
            disk.lose_power();

            // Its log has been cut, and the other voter lacks the block.
            board.ordering.take_pen().post(|it| it.membership.voters = [1, 2].map(NodeId).into());
            board.notes.take_pen().post(|it| it.0.insert(NodeId(2), Default::default()));
            archivist = started_on(disk, &board);
            archivist.handle(ToArchivist::Skipped(Boundary(1)), &mut Idle).unwrap();
            archivist.work(&mut Idle).unwrap();
            assert_eq!(archivist.archive.reader().has(BlockId::FIRST), !is_replaced);
            assert_eq!(board.archiving.get().offered.contains(&BlockId::FIRST), !is_replaced);
        }
    }

    /// Whether the last copy of each boundary's blocks stays, which no log can give. The other voter
    /// remembers the digests of blocks with these counts, and theirs is 1.
    fn stay_unconfirmed<const N: usize>(counts: [Option<u32>; N]) -> [bool; N] {
        let blocks = |at: u64, count| {
            let ids = std::iter::successors(Some(BlockId::FIRST), |it| Some(it.next()));
            let ids = ids.skip_while(move |id| *id <= last_block(Boundary(at - 1)));
            ids.take_while(move |id| *id <= last_block(Boundary(at))).map(move |id| {
                let close = Some(BlockHead { id, count, ..BlockHead::default() });
                [Chunk { block: id, close, ..Chunk::default() }]
            })
        };
        let digest = |(at, count): (u64, Option<u32>)| {
            let digests = blocks(at, count?).map(|it| BlockDigest::of(&it).unwrap());
            Some((Boundary(at), digests.fold(BlockDigest::default(), BlockDigest::then)))
        };
        let (outputs, agreed) =
            ((1..).zip(counts).filter_map(digest).collect(), Boundary(N as u64));
        let (board, note) = (Board::default(), Note { outputs, agreed, ..Note::default() });
        board.ordering.take_pen().post(|it| it.membership.voters = [1, 2].map(NodeId).into());
        board.notes.take_pen().post(|it| it.0.insert(NodeId(2), (Duration::ZERO, note)));
        let mut archivist = with_one_block(&board);
        let later = (1..=agreed.0).flat_map(|at| blocks(at, 1)).skip(1);
        later.for_each(|block| archivist.archive.append(&block).unwrap());
        archivist.handle(ToArchivist::Skipped(agreed), &mut Idle).unwrap();
        (0..2 * N).for_each(|_| _ = archivist.work(&mut Idle).unwrap());
        let offered = board.archiving.get().offered.clone();
        std::array::from_fn(|at| blocks(at as u64 + 1, 1).any(|[it]| offered.contains(&it.block)))
    }

    #[test]
    fn a_drop_takes_no_confirmed_block_before_or_after_it() {
        assert_eq!(stay_unconfirmed([1, 2, 1].map(Some)), [true, false, true]);
    }

    #[test]
    fn a_last_copy_stays_only_if_a_peers_digest_fits_it() {
        assert_eq!([1, 2].map(|count| stay_unconfirmed([Some(count)])), [[true], [false]]);
    }

    #[test]
    #[should_panic(expected = "the last copy stays")]
    fn known_last_copy_that_nothing_can_confirm_is_dropped() {
        assert!(stay_unconfirmed([None])[0], "the last copy stays");
    }

    /// Keeps what was sent to a peer.
    struct Link(Vec<PeerMessage>);

    impl World for Link {
        fn now(&self) -> crate::Now {
            Idle.now()
        }
        fn post(&mut self, _: Input) {}
        fn to_peer(&mut self, _: NodeId, message: PeerMessage) {
            self.0.push(message);
        }
        fn to_link(&mut self, _: LinkId, _: FromReplica) {}
        fn to_all_links(&mut self, _: FromReplica) {}
    }

    #[test]
    fn a_block_of_any_size_comes_in_messages_that_a_link_takes() {
        let (id, disk) = (BlockId::FIRST.next(), Arc::new(SimDisk::new(0)));
        let update = |seq| {
            let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(seq), answer: None };
            let (name, terms) = ("a".repeat(1 << 20), MarketTerms::default());
            let spec = MarketSpec { name, tick_value: 1, lot_decimals: 0, terms };
            Update {
                head,
                events: vec![Event::Administered(
                    Admin::ListMarket { spec, mark: Ticks(1) }.into(),
                )]
                .into(),
            }
        };
        let updates = Vec::from_iter((1..=100).map(update)).iter().collect();
        let close = Some(BlockHead { id, ..BlockHead::default() });
        let mut theirs = Archive::open(disk.clone(), u64::MAX).unwrap();
        theirs.append(&[Chunk { block: id, updates, close, ..Chunk::default() }]).unwrap();
        let (board, their_board, offered) =
            (Board::default(), Board::default(), theirs.reader().held());
        their_board.archiving.take_pen().post(|it| it.offered = offered.clone());
        their_board.ordering.take_pen().post(|it| it.membership.voters = [NodeId(1)].into());
        let log = kestrel_log::Log::inspect(disk.clone()).unwrap().1;
        let mut source = Source::new(&config(), &their_board, disk, theirs.reader(), log);

        let note = (Duration::ZERO, Note { archive: offered, ..Note::default() });
        board.notes.take_pen().post(|it| it.0.insert(NodeId(2), note));
        let (mut archivist, mut link) = (with_one_block(&board), Link(Vec::new()));
        archivist.handle(ToArchivist::Skipped(Boundary(1)), &mut link).unwrap();
        archivist.work(&mut link).unwrap();
        while let Some(message) = link.0.pop() {
            assert!(codec::encode(&message).len() < 16 << 20);
            match message.0 {
                Body::Ask(ticket, ask) => {
                    source.handle(Asked { from: NodeId(1), ticket, ask }, &mut link)
                }
                Body::Slice(ticket, slice) => {
                    archivist.handle(ToArchivist::Slice(ticket, slice), &mut link)
                }
                other => panic!("{other:?}"),
            }
            .unwrap();
        }
        let [own, theirs] =
            [&archivist.archive, &theirs].map(|it| it.reader().blocks(id, 0).unwrap());
        assert!(own == theirs && !own.is_empty());
    }

    #[test]
    fn a_fetched_block_outranks_what_was_executed_here_before_or_after() {
        let mut archivist = with_one_block(&Board::default());
        let reader = archivist.archive.reader();
        archivist.store_fetched(&block(2)).unwrap();
        assert_eq!(reader.blocks(BlockId::FIRST, 0).unwrap(), [block(2)]);
        archivist.store_executed(&block(3), &mut Idle).unwrap();
        assert_eq!(reader.blocks(BlockId::FIRST, 0).unwrap(), [block(2)]);
    }
}
