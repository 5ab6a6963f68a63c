//! Writes the archive, and fills its holes from whichever peer has each block.
//!
//! A hole holds up nothing that is executed after it, and nothing is ever deleted because of one.

mod holes;
mod trust;

use crate::{
    Config, Result, board::*, checkpointer::ToCheckpointer, peer::*, room::Room, stage::*,
};
use holes::Holes;
use kestrel_archive::{Archive, Blocks};
use kestrel_types::{BlockId, Boundary, Chunk, NodeId};
use std::{collections::VecDeque, time::Duration};
use trust::Trust;

/// How long the log is kept for missing blocks while none of them arrives. The disk would fill.
const SOURCE_PATIENCE: Duration = Duration::from_secs(30);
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
    /// Asks for [`ToCheckpointer::Archived`] once the blocks up to this boundary are durable.
    Sync(Boundary),
    ForRecords(NodeId, bytes::Bytes),
    Answer(Ticket, Vec<Vec<Chunk>>),
}

pub(crate) struct Archivist {
    id: NodeId,
    archive: Archive,
    room: Room,
    board: Board,
    asker: Asker,
    trust: Trust,
    executed: VecDeque<Vec<Chunk>>,
    executed_before: BlockId,
    /// Every block before this one must come from a peer, unless it is here already.
    skipped_before: BlockId,
    prefetch_before: BlockId,
    /// When a fetch last began or brought something.
    progress_at: Duration,
    hopeless_since: Option<Duration>,
    scrub_every: Duration,
    scrub_at: Option<Duration>,
    sync: Option<Boundary>,
}

impl Archivist {
    pub fn new(config: &Config, board: &Board, mut archive: Archive, room: Room) -> Result<Self> {
        archive.set_segment_bytes(config.archive_segment_bytes);
        archive.set_start(archive.reader().start())?;
        let checkpoint = last_block(board.lock().checkpoint);
        let trust = Trust::new(board.lock().checkpoint, &archive.reader().held());
        let mut this = Self {
            trust,
            id: config.id(),
            archive,
            room,
            board: board.clone(),
            asker: Asker::new(board, config.consensus.seed),
            executed: VecDeque::new(),
            executed_before: BlockId::FIRST,
            skipped_before: checkpoint.next(),
            prefetch_before: BlockId::FIRST,
            progress_at: Duration::ZERO,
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
    /// this execution that is wrong, and will be outvoted.
    fn store(&mut self, block: &[Chunk]) -> Result<()> {
        let id = block[0].block;
        if !self.trust.is_confirmed(id) && self.archive.contradicts(block)? {
            tracing::error!(block = %id.number, "replacing an archived block that was never confirmed");
            self.archive.drop_block(id)?;
        }
        // A read may have found the stored copy damaged, and this one must not be ignored for it.
        self.archive.isolate_damage()?;
        Ok(self.archive.append(block)?)
    }

    fn store_executed(&mut self, block: &[Chunk], world: &mut dyn World) -> Result<()> {
        let (id, started) = (block[0].block, world.elapsed());
        if id >= self.archive.reader().start() {
            self.store(block)?;
        }
        self.executed_before = self.executed_before.max(id.next());
        self.board.time("archive_block", world.elapsed() - started);
        Ok(())
    }

    fn store_fetched(&mut self, block: &[Chunk]) -> Result<()> {
        self.store(block).map(|()| self.trust.fetched(block[0].block))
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
    fn report(&mut self, now: Duration) -> Holes {
        let reader = self.archive.reader();
        let (held, start) = (reader.held(), reader.start());
        let passed = self.skipped_before.max(self.executed_before).max(start);
        let end = held.get(&passed).map_or(passed, |run| run.end);
        let mut facts = self.board.lock();
        let holes = Holes::survey(&facts, self.id, now, &held, start..end);
        let needs_log = holes.owed.last().is_some_and(|run| run.end.number > facts.log_start.1);
        if !needs_log || facts.leader.is_none() {
            self.progress_at = now;
        }
        facts.archive_needs_log = needs_log && now < self.progress_at + SOURCE_PATIENCE;
        let offered =
            self.trust.update(&facts, now, &held, (self.executed_before, self.skipped_before));
        (facts.archive, facts.archive_start, facts.archived_before) = (offered, start, end);
        facts.archive_is_owed = !holes.owed.is_empty();
        drop(facts);
        self.board.alarm("archive_short", holes.describe());
        holes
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
        let ahead = holes.end..self.prefetch_before;
        if !ahead.is_empty() && self.asker.choose(now, |note| note.has_block(ahead.start)) {
            return self.asker.ask(Ask::Blocks(ahead), world);
        }
        if let Some(run) = self.choose_among(&self.trust.doubtful.clone(), now).first() {
            return self.asker.ask(Ask::Blocks(run.clone()), world);
        }
        // With room to spare, even what once aged out here is worth having again.
        let older = (!holes.can_be_filled && self.room.has_spare()).then_some(&holes.older);
        let offered = self.choose_among(older.unwrap_or(&holes.missing), now);
        // The newest come first, since the fewest replicas have them and clients want them most.
        let go_on = self.archive.open_ends().find_map(|next| Some(next..offered.get(&next)?.end));
        let ask = go_on.map(Ask::Blocks).or_else(|| offered.last().cloned().map(Ask::NewestBlocks));
        ask.into_iter().for_each(|ask| self.asker.ask(ask, world));
    }

    /// Chooses a source that has any of these blocks, and gives those that it has.
    fn choose_among(&mut self, wanted: &Blocks, now: Duration) -> Blocks {
        self.asker.choose(now, |note| note.archive.intersection(wanted).next().is_some());
        let facts = self.board.lock();
        let source = self.asker.source().and_then(|id| facts.peers.get(&id));
        source.map_or_else(Blocks::new, |(_, note)| &note.archive & wanted)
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

    fn handle(&mut self, mail: ToArchivist, world: &mut dyn World) -> Result<()> {
        match mail {
            ToArchivist::Block(block) => self.executed.push_back(block),
            ToArchivist::Skipped(boundary) => {
                self.skipped_before = self.skipped_before.max(last_block(boundary).next());
            }
            ToArchivist::Prefetch(boundary) => self.prefetch_before = last_block(boundary).next(),
            ToArchivist::ForRecords(from, message) => {
                self.room.records.iter().for_each(|records| records.hear(from, &message));
            }
            ToArchivist::Sync(boundary) => self.sync = Some(boundary),
            ToArchivist::Answer(ticket, _) if !self.asker.accepts(ticket) => {}
            ToArchivist::Answer(_, blocks) if blocks.is_empty() => {
                self.asker.drop_source(world.elapsed());
            }
            ToArchivist::Answer(_, blocks) => {
                tracing::debug!(count = blocks.len(), "fetched archived blocks");
                self.progress_at = world.elapsed();
                blocks.iter().try_for_each(|block| self.store_fetched(block))?;
                // Left unsynced, a long fetch would pile up in front of the log's syncs.
                self.archive.sync()?;
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        self.room.fit(&mut self.archive, world.elapsed())?;
        if let Some(block) = self.executed.pop_front() {
            self.store_executed(&block, world)?;
        }
        let now = world.elapsed();
        self.scrub(now)?;
        let holes = self.report(now);
        if let Some(records) = &self.room.records {
            crate::recording::offer(records, self.id, self.archive.reader(), &self.board, now);
        }
        self.give_up(&holes, now)?;
        self.sync(&holes, world)?;
        self.fetch(&holes, world);
        let busy = !holes.missing.is_empty()
            || !self.trust.doubtful.is_empty()
            || holes.end < self.prefetch_before;
        let pause = if busy { FETCH_POLL } else { LOOK_EVERY };
        Ok(if self.executed.is_empty() { Some(now + pause) } else { AGAIN })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;
    use kestrel_types::{BlockHead, Genesis, Millis};
    use std::sync::Arc;

    fn block(count: u32) -> [Chunk; 1] {
        let head = BlockHead { id: BlockId::FIRST, count, ..BlockHead::default() };
        [Chunk { block: head.id, close: Some(head), ..Chunk::default() }]
    }

    fn with_one_block(board: &Board) -> Archivist {
        let disk = Arc::new(SimDisk::new(0));
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let mut archive = Archive::open(disk.clone(), u64::MAX).unwrap();
        archive.append(&block(1)).unwrap();
        Archivist::new(&config, board, archive, Room::new(&config, board, disk)).unwrap()
    }

    #[test]
    fn missing_blocks_keep_the_log_that_can_give_them_until_none_has_come_for_long() {
        let board = Board::default();
        board.lock().membership.voters = (1..=3).map(NodeId).collect();
        let mut archivist = with_one_block(&board);
        archivist.handle(ToArchivist::Skipped(Boundary(3)), &mut Idle).unwrap();
        let mut needs_log = |seconds, leader: Option<u64>, log_after| {
            board.lock().leader = leader.map(NodeId);
            board.lock().log_start.1 = kestrel_types::BlockNumber(log_after);
            archivist.report(Duration::from_secs(seconds));
            assert!(board.lock().archive_is_owed, "the silent voters may have them");
            board.lock().archive_needs_log
        };
        assert!(!needs_log(0, Some(2), 31), "the log begins after them");
        assert!(needs_log(29, Some(2), 29));
        assert!(needs_log(100, None, 29), "time without a leader does not count");
        assert!(needs_log(129, Some(2), 29));
        assert!(!needs_log(130, Some(2), 29));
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
