//! What replicas say to each other, and both ends of fetching anything from a peer.

mod sources;

pub(crate) use sources::Sources;

use crate::{Config, Result, board::*, recorder::*, stage::*};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_checkpoint::{Reply, Request};
use kestrel_disk::Disk;
use kestrel_log::{LogEntry, LogReader};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc, time::Duration};

/// The stored bytes of archive or log in one answer.
const ANSWER_BYTES: u64 = 1 << 20;
/// State and archive are not paced, so they count on only half of a gigabit link.
const UNDER_WAY_BYTES_PER_MS: u64 = 64 << 10;
const UNDER_WAY_BYTES_MAX: u64 = 4 << 20;
/// A block with more than this goes in slices. Only rules 1 to 3 can make one.
const BLOCK_BYTES_MAX: usize = 96 << 20;
const SLICE_BYTES: usize = 8 << 20;
/// The wait for an answer doubles when a sound source is late, and follows how long answers take.
/// The longest is enough for the largest answer at 5 Mbit/s.
const PATIENCE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(16);
/// How often a stage that fetches looks at its sources.
pub(crate) const FETCH_POLL: Duration = Duration::from_millis(20);

/// A message between two replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Body);

impl LinkMessage for PeerMessage {
    /// What a version lacks goes as an empty frame, which is only a sign of life.
    fn encode(&self, version: LinkVersion, out: &mut Vec<u8>) {
        let first_link = match &self.0 {
            Body::Consensus(message) => message.first_link(),
            Body::Work(_) | Body::Planned(..) => LinkVersion(7),
            Body::Distances(..) | Body::Tries(_) | Body::Backlog(_) => LinkVersion(8),
            _ => version,
        };
        if version >= first_link {
            codec::encode_into(self, out);
        }
    }
}

/// Messages that may share a link. None should wait behind those of a later kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Heartbeats, votes, acknowledgements and all else that is small.
    Prompt,
    /// The log, which can fill a link.
    Log,
    /// What is large and in no hurry.
    Bulk,
}

impl PeerMessage {
    /// The link that it should take.
    pub fn traffic(&self) -> Traffic {
        match &self.0 {
            Body::Consensus(message) if message.brings_log() => Traffic::Log,
            Body::Addendum(_) | Body::Retake(_) => Traffic::Log,
            Body::State(..)
            | Body::Blocks(..)
            | Body::Entries(..)
            | Body::SizedPart(..)
            | Body::Slice(..) => Traffic::Bulk,
            _ => Traffic::Prompt,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Consensus(kestrel_consensus::PeerMessage),
    Note(Note),
    Clock(crate::clock::Probe),
    Ask(Ticket, Ask),
    State(Ticket, Reply),
    Blocks(Ticket, Vec<Vec<Chunk>>),
    Entries(Ticket, Vec<LogEntry>),
    Reserved7(codec::Reserved),
    Holdings(kestrel_records::Holdings),
    Reserved9(codec::Reserved),
    /// See [`crate::monitor::ToMonitor::Pace`].
    Pace(Boundary, u64),
    /// To the leader: a gateway that reaches the sender finds no leader.
    Stranded,
    /// To the leader: what the sender's records tell of the blocks that the history abandoned.
    Addendum(Box<Amends>),
    /// In place of `Blocks`, if the first is too large for that.
    Slice(Ticket, Box<kestrel_archive::Slice>),
    /// To the leader: how the sender would do in its place.
    Fitness(crate::orderer::Fitness),
    /// From a leader to the successor that it has chosen.
    Mandate(crate::orderer::Mandate),
    /// A piece of a file of records, with the size of the whole file.
    SizedPart(Ticket, PartPiece, u64),
    /// To the leader, under rules 5: money of abandoned blocks, which the sender's state lacks.
    Retake(Box<Retake>),
    /// To the leader, from link version 7 on: how long the sender has taken to execute.
    Work(crate::orderer::Work),
    /// The same: how many of a boundary's first calls the sender has planned.
    Planned(Boundary, u32),
    /// To the leader, from link version 8 on: the report of a gateway, by the number of its link to the sender.
    Distances(u64, node_wire::Distances),
    /// From a leader to its successor, from the same version on.
    Tries(crate::orderer::Tries),
    /// To the leader, likewise: by how many blocks the sender's other stages trail its matching.
    Backlog(u64),
}

/// What a replica regularly tells the others about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Note {
    pub executed: BlockNumber,
    /// The rules in force. A build that lacks them may be unable to decode the log that says so.
    pub rules: Rules,
    pub hashes: Vec<(Boundary, StateHash)>,
    pub outputs: Vec<(Boundary, BlockDigest)>,
    /// A second replica has confirmed it up to here. It offers no run beyond.
    pub agreed: Boundary,
    pub diverged: bool,
    pub checkpoint: Boundary,
    /// It has every run after this boundary, up to `saved`.
    pub runs_after: Boundary,
    pub saved: Boundary,
    /// The blocks that it can give.
    pub archive: Blocks,
    /// Its retention has dropped those before this one.
    pub archive_start: BlockId,
}

impl Note {
    pub fn has_run_after(&self, boundary: Boundary) -> bool {
        (self.runs_after..self.saved).contains(&boundary)
    }

    /// Whether its checkpoint is past `tip`, and it can take a state from there as far as `block`.
    /// Any other checkpoint would be of no use, and might replace a damaged one that is.
    pub fn leads_from(&self, tip: Boundary, block: BlockNumber) -> bool {
        self.checkpoint > tip && self.checkpoint.max(self.saved).block().max(self.executed) >= block
    }

    pub fn has_block(&self, block: BlockId) -> bool {
        self.archive.contains(&block)
    }
}

/// Pairs an answer with its question.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket(u64);

impl Ticket {
    /// Tickets start at the seed, so that an answer meant for an earlier life is not taken.
    pub fn first(seed: u64) -> Self {
        Self(seed)
    }

    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ask {
    State(Request),
    /// The first few of these archived blocks.
    Blocks(Range<BlockId>),
    /// The same, but starting with the source's newest segment that has any of them.
    NewestBlocks(Range<BlockId>),
    /// The first few committed entries from this index on.
    Log(u64),
    /// A piece of the file of the records that has this block.
    Part {
        block: BlockId,
        offset: u64,
    },
    /// More of a block that comes in slices.
    Slice(BlockId, kestrel_archive::Bookmark),
}

pub(crate) struct Asked {
    pub from: NodeId,
    pub ticket: Ticket,
    pub ask: Ask,
}

/// The stage that answers peers. It only reads, and remembers nothing.
pub(crate) struct Source {
    board: Board,
    disk: Arc<dyn Disk>,
    archive: ArchiveReader,
    log: LogReader,
    has_records: bool,
    piece_bytes: u64,
}

impl Source {
    pub fn new(
        config: &Config,
        board: &Board,
        disk: Arc<dyn Disk>,
        archive: ArchiveReader,
        log: LogReader,
    ) -> Self {
        let (has_records, piece_bytes) = (config.records.is_some(), config.records_piece_bytes);
        Self { board: board.clone(), disk, archive, log, has_records, piece_bytes }
    }

    fn slice(
        &self,
        ticket: Ticket,
        block: BlockId,
        from: Option<kestrel_archive::Bookmark>,
    ) -> Body {
        let is_offered = self.board.archiving.get().offered.contains(&block);
        let slice = is_offered.then(|| or_nothing(self.archive.slice(block, from, SLICE_BYTES)));
        slice
            .flatten()
            .map_or(Body::Blocks(ticket, Vec::new()), |it| Body::Slice(ticket, it.into()))
    }

    fn blocks(&self, asker: NodeId, ticket: Ticket, wanted: Range<BlockId>) -> Body {
        let bytes = ANSWER_BYTES + bytes_under_way(&self.board, asker);
        let mut blocks =
            or_nothing(self.archive.blocks_within(wanted.start, bytes, BLOCK_BYTES_MAX));
        if blocks.is_empty() && !wanted.is_empty() {
            return self.slice(ticket, wanted.start, None);
        }
        let offered = self.board.archiving.get().offered.clone();
        let first = blocks.first().map_or(wanted.start, |block| block[0].block);
        let end = offered.get(&first).map_or(first, |run| run.end.min(wanted.end));
        blocks.retain(|block| block[0].block < end);
        Body::Blocks(ticket, blocks)
    }
}

/// What fits on the way between two sites. Within one, a round trip costs too little to matter.
fn bytes_under_way(board: &Board, peer: NodeId) -> u64 {
    let distance = board.placing.get().round_trips.get(&peer).map(|it| it.least);
    let far_ms = distance.filter(|it| *it >= EQUALLY_NEAR).unwrap_or_default().as_millis();
    (far_ms as u64 * UNDER_WAY_BYTES_PER_MS).min(UNDER_WAY_BYTES_MAX)
}

fn or_nothing<T: Default>(read: std::io::Result<T>) -> T {
    read.inspect_err(|error| tracing::error!(%error, "cannot read the archive for a peer"))
        .unwrap_or_default()
}

impl Logic for Source {
    type Mail = Asked;

    fn handle(&mut self, Asked { from, ticket, ask }: Asked, world: &mut dyn World) -> Result<()> {
        let ordering = self.board.ordering.get();
        // A certificate is not enough. Members ask only those who send them notes, as members.
        let may_answer = !self.board.judging.get().diverged && ordering.membership.contains(from);
        let committed = ordering.stored_commit;
        if may_answer {
            let answer = match ask {
                Ask::State(it) => Body::State(ticket, kestrel_checkpoint::answer(&*self.disk, it)),
                Ask::Blocks(wanted) => self.blocks(from, ticket, wanted),
                Ask::Slice(block, from) => self.slice(ticket, block, Some(from)),
                Ask::Log(first) => {
                    Body::Entries(ticket, self.log.read(first, committed, ANSWER_BYTES)?)
                }
                // Their store may hang, which must not hold up the rest.
                Ask::Part { block, offset } => {
                    let bytes = offset..offset.saturating_add(self.piece_bytes);
                    let read = Input::from(ToRecordsReader::Part { from, ticket, block, bytes });
                    self.has_records.then(|| world.post(read.numbered(PEERS_READER)));
                    return Ok(());
                }
                Ask::NewestBlocks(wanted) => {
                    let first = self.archive.newest_part(wanted.clone());
                    self.blocks(from, ticket, first..wanted.end)
                }
            };
            world.to_peer(from, PeerMessage(answer));
        }
        Ok(())
    }
}

/// Waits for one answer of one source at a time, and notices when that source is gone.
pub(crate) struct Asker {
    board: Board,
    ticket: Ticket,
    source: Option<NodeId>,
    /// With when the wait began.
    awaited: Option<(Ticket, Duration)>,
    patience: Duration,
    /// How long the awaited answer has taken, as of the last look.
    waited: Duration,
    sources: Sources,
}

impl Asker {
    pub fn new(board: &Board, seed: u64) -> Self {
        let (board, sources) = (board.clone(), Sources::new(board));
        let (ticket, patience, waited) = (Ticket::first(seed), PATIENCE.start, Duration::ZERO);
        Self { board, sources, ticket, source: None, awaited: None, patience, waited }
    }

    /// Picks the best source that `fits`, and says whether there is one.
    pub fn choose(&mut self, now: Duration, fits: impl Fn(&Note) -> bool) -> bool {
        self.source = self.sources.best(now, |_, note| fits(note));
        self.source.is_some()
    }

    pub fn source(&self) -> Option<NodeId> {
        self.source
    }

    /// Looks at the chosen source's note, if there is one.
    pub fn source_note<T: Default>(&self, look: impl FnOnce(&Note) -> T) -> T {
        let notes = self.board.notes.get();
        self.source.and_then(|id| notes.0.get(&id)).map(|(_, note)| look(note)).unwrap_or_default()
    }

    /// Asks the chosen source.
    pub fn ask(&mut self, ask: Ask, world: &mut dyn World) {
        if let Some(ticket) = self.send(ask, world) {
            self.await_answer(ticket, world.elapsed());
        }
    }

    /// The same, without waiting for the answer yet.
    pub fn send(&mut self, ask: Ask, world: &mut dyn World) -> Option<Ticket> {
        self.ticket = self.ticket.next();
        world.to_peer(self.source?, PeerMessage(Body::Ask(self.ticket, ask)));
        Some(self.ticket)
    }

    pub fn await_answer(&mut self, ticket: Ticket, now: Duration) {
        (self.awaited, self.waited) = (Some((ticket, now)), Duration::ZERO);
    }

    /// How much more than one answer it takes to keep the way from the chosen source busy.
    pub fn bytes_under_way(&self) -> u64 {
        self.source.map_or(0, |source| bytes_under_way(&self.board, source))
    }

    /// Whether this answer is the awaited one.
    pub fn accepts(&mut self, ticket: Ticket) -> bool {
        let is_awaited = self.awaited.take_if(|(awaited, _)| *awaited == ticket).is_some();
        if is_awaited {
            // Slowly, since a small answer says little about the next one.
            self.set_patience((3 * self.waited).max(self.patience * 3 / 4));
        }
        is_awaited
    }

    fn set_patience(&mut self, patience: Duration) {
        self.patience = patience.clamp(PATIENCE.start, PATIENCE.end);
    }

    /// Whether an answer may still come. If the source has gone silent, it is dropped.
    pub fn is_waiting(&mut self, now: Duration) -> bool {
        let Some((_, since)) = self.awaited else { return false };
        let alive = self.source.is_some_and(|source| self.sources.is_sound(source, now));
        self.waited = now.saturating_sub(since);
        let is_late = self.waited >= self.patience;
        if alive && is_late {
            self.set_patience(2 * self.patience);
        }
        if !alive || is_late {
            self.drop_source(now);
        }
        self.awaited.is_some()
    }

    /// Gives up on the source, which goes to the back of the line.
    pub fn drop_source(&mut self, now: Duration) {
        self.source.take().into_iter().for_each(|source| self.sources.failed(source, now));
        self.awaited = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;
    use kestrel_types::node_wire::FromReplica;

    /// Those to whom something was sent.
    struct Answered(Vec<NodeId>);

    impl World for Answered {
        fn now(&self) -> Now {
            Now { elapsed: Duration::ZERO, wall: Millis::ZERO }
        }
        fn post(&mut self, _: Input) {}
        fn to_peer(&mut self, peer: NodeId, _: PeerMessage) {
            self.0.push(peer);
        }
        fn to_link(&mut self, _: LinkId, _: FromReplica) {}
        fn to_all_links(&mut self, _: FromReplica) {}
    }

    #[test]
    fn answers_that_always_take_five_seconds_are_soon_all_taken() {
        let board = Board::default();
        let (notes, mut asker) = (board.notes.take_pen(), Asker::new(&board, 0));
        let taken = [0, 10, 20, 30, 40].map(Duration::from_secs).map(|asked_at| {
            let hear = |now| notes.post(|it| it.0.insert(NodeId(2), (now, Note::default())));
            hear(asked_at);
            assert!(asker.choose(asked_at, |_| true));
            asker.await_answer(Ticket(7), asked_at);
            hear(asked_at + Duration::from_secs(5));
            asker.is_waiting(asked_at + Duration::from_secs(5));
            asker.accepts(Ticket(7))
        });
        assert_eq!(taken, [false, false, true, true, true]);
    }

    #[test]
    fn only_members_can_fetch_from_a_replica() {
        let (board, disk) = (Board::default(), Arc::new(kestrel_disk::SimDisk::new(0)));
        board.ordering.take_pen().post(|it| {
            (it.membership.voters, it.membership.observers) =
                ([NodeId(1)].into(), [NodeId(2)].into());
        });
        let archive = kestrel_archive::Archive::open(disk.clone(), u64::MAX).unwrap().reader();
        let (_, log) = kestrel_log::Log::inspect(disk.clone()).unwrap();
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let (mut source, mut world) =
            (Source::new(&config, &board, disk, archive, log), Answered(Vec::new()));
        for from in (1..=3).map(NodeId) {
            let ask = Ask::Blocks(BlockId::FIRST..BlockId::FIRST.next());
            source.handle(Asked { from, ticket: Ticket(0), ask }, &mut world).unwrap();
        }
        assert_eq!(world.0, [NodeId(1), NodeId(2)]);
    }
}
