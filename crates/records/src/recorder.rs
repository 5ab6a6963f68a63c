//! Fills one replica's store: from its archive where it can, and else from its peers.

use crate::batch::Batch;
use crate::catalog::{Records, marker_name};
use crate::copies::{Copies, Message};
use crate::part::{Part, Span, before};
use crate::scrub::Upkeep;
use anyhow::{Context, Result, bail};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_types::{BlockId, NodeId};
use object_store::GetRange;
use std::{ops::Range, sync::Arc, time::Duration};

/// Replicas take turns to make each part. This many do so at once, and the others copy it.
const MAKERS: u64 = 2;
/// How long those others wait for that, before they make it themselves. A maker is slow when
/// the processor is scarce, which is the worst time for all to join in.
const MAKERS_PATIENCE: Duration = Duration::from_secs(20);
/// Between one's turn and the next. In a bucket that they share, the first spares the second.
const TURN: Duration = Duration::from_secs(1);
const TELL_EVERY: Duration = Duration::from_secs(1);
/// For this long nobody must have a part, or its missing blocks, before it is written without them.
const LOSS_PATIENCE: Duration = Duration::from_secs(30);
/// Names the replica that a folder belongs to.
const OWNER: &str = "owner";
const READ_BYTES: u64 = 1 << 20;

/// What a replica can give its recorder.
#[derive(Clone)]
pub struct Source {
    /// Its archive.
    pub archive: ArchiveReader,
    /// The blocks there that a second replica has confirmed. No other is recorded.
    pub confirmed: Blocks,
    /// The other members.
    pub peers: Vec<NodeId>,
    /// Those of them that vote.
    pub voters: Vec<NodeId>,
    /// Those of them that are running.
    pub alive: Vec<NodeId>,
}

/// One replica's recorder. It owns no thread or clock, and blocks on its store.
pub struct Recorder {
    records: Arc<Records>,
    id: NodeId,
    seed: u64,
    copies: Copies,
    upkeep: Upkeep,
    /// Since when there have been parts to make.
    ready_since: Option<Duration>,
    /// The part that it last began to copy in place of making it. It tries that once.
    copied: Option<Part>,
    /// The part that nobody can make whole, and since when.
    hopeless: Option<(Part, Duration)>,
    tell_at: Duration,
    has_tidied: bool,
}

impl Recorder {
    /// Reaches nothing yet.
    pub fn new(records: Arc<Records>, id: NodeId, seed: u64) -> Self {
        let (copies, upkeep, ready_since, copied, hopeless, tell_at, has_tidied) =
            Default::default();
        Self {
            records,
            id,
            seed,
            copies,
            upkeep,
            ready_since,
            copied,
            hopeless,
            tell_at,
            has_tidied,
        }
    }

    /// Takes a peer's message, other than a [`Message::Ask`], which [`Records::answer`] answers.
    pub fn hear(&mut self, from: NodeId, message: Message, now: Duration) -> Result<()> {
        match message {
            Message::Has(blocks, made) => {
                // A peer with a new disk must learn what it lacks before it passes for whole.
                if blocks.is_empty() && !self.records.covered().is_empty() {
                    self.tell_at = now;
                }
                self.copies.hear(from, blocks, made, now);
            }
            Message::Ask { .. } => {}
            Message::Piece { name, offset, size, bytes } => {
                let copied = self.copies.add(from, (&name, offset, size, &bytes), now);
                let copied =
                    copied.inspect_err(|error| tracing::error!(%from, name, %error, "a bad copy"));
                if let Ok(Some((part, file))) = copied
                    && part
                        .kept(&self.records.lineage)
                        .is_some_and(|it| !self.records.covered().overlaps(&it))
                {
                    self.store(part, file)?;
                }
            }
        }
        Ok(())
    }

    /// What it has to say to peers.
    pub fn take_messages(&mut self) -> Vec<(NodeId, Message)> {
        std::mem::take(&mut self.copies.outbox)
    }

    /// Does a step of each kind of work, and says whether there is more to do at once. An error
    /// means that the store is away, and the next call tries again.
    pub fn work(&mut self, source: &Source, now: Duration) -> Result<bool> {
        if now >= self.tell_at {
            self.check_store(source)?;
            self.tell_at = now + TELL_EVERY;
            self.copies.tell(&source.peers, self.records.covered());
        }
        self.upkeep.drop_lost(&self.records)?;
        let has_written = self.write_next(source, now)?;
        let has_found = self.copy_next(source, now)?;
        if has_written || has_found {
            return Ok(true);
        }
        self.write_hopeless(source, now)?;
        self.upkeep.scrub(&self.records, self.seed, now)?;
        self.upkeep.index(&self.records)
    }

    /// Lists the store at first, and again if it is another than it was, as an empty mount point is.
    fn check_store(&self, source: &Source) -> Result<()> {
        let Records { store, lineage, catalog, .. } = &*self.records;
        let marker = marker_name(lineage.history());
        if !store.has(&marker)? {
            *catalog.write() = None;
            store.create(&marker, serde_json::to_vec(lineage)?.into())?;
        }
        if catalog.read().is_none() {
            self.claim_folder(source)?;
            self.records.list()?;
        }
        Ok(())
    }

    /// Replicas that shared a folder would each count its one disk as their own copy.
    fn claim_folder(&self, source: &Source) -> Result<()> {
        let store = &self.records.store;
        while store.is_folder() {
            store.create(OWNER, format!("{}\n", self.id).into())?;
            let owner =
                String::from_utf8_lossy(&store.read(OWNER, GetRange::Offset(0))?.0).parse().ok();
            if owner == Some(self.id) {
                break;
            }
            // A replica that knows no members cannot tell that the owner has been removed.
            let may_be_member =
                |owner: &NodeId| source.peers.is_empty() || source.peers.contains(owner);
            if let Some(owner) = owner.filter(may_be_member) {
                bail!(
                    "it is replica {owner}'s folder, and each needs its own disk; if it is a copy, \
                     delete its file `{OWNER}`"
                );
            }
            store.set_aside(OWNER)?;
        }
        Ok(())
    }

    /// The blocks that the archive may drop: those in the store, and those that can never be.
    pub fn safe(&self, archive: &ArchiveReader) -> Blocks {
        let mut safe = self.records.covered();
        // The span that an archive begins within was cut before any hold, or is a peer's to give.
        let start = archive.start();
        let stub = self.part_around(start, &safe).filter(|part| part.first < start);
        safe.extend(stub.map(|part| BlockId::FIRST..part.end));
        safe
    }

    /// The blocks that peers have recorded, and that this replica has neither stored nor archived.
    pub fn lacking(&self, source: &Source, now: Duration) -> Blocks {
        let has = &self.records.covered() | &source.confirmed;
        let own_end = has.last().map_or(BlockId::FIRST, |run| run.end);
        let mut lacking = self.copies.offered(now);
        has.iter().for_each(|run| lacking.remove(run.clone()));
        &lacking & &[BlockId::default()..own_end].into()
    }

    /// The part that a block which is not `covered` belongs in.
    fn part_around(&self, block: BlockId, covered: &Blocks) -> Option<Part> {
        let mut parts = self.parts_missing(Span::of(block).blocks(), covered);
        parts.find(|part| part.blocks().contains(&block))
    }

    /// The parts that are not stored and have any of these blocks, in order.
    fn parts_missing(
        &self,
        blocks: Range<BlockId>,
        covered: &Blocks,
    ) -> impl Iterator<Item = Part> {
        let spans = Span::of(blocks.start).start()..Span::of(before(blocks.end)).blocks().end;
        let gaps: Vec<_> = covered.gaps(&spans).collect();
        let lineage = &self.records.lineage;
        gaps.into_iter().flat_map(move |gap| {
            let from =
                move |first| (first < gap.end).then(|| Part::first_of(first..gap.end, lineage));
            std::iter::successors(from(gap.start), move |part| from(part.end))
        })
    }

    /// Makes or copies the oldest part whose blocks are all here. Says whether it is stored now.
    fn write_next(&mut self, source: &Source, now: Duration) -> Result<bool> {
        let covered = self.records.covered();
        let ready = source.confirmed.iter().find_map(|run| {
            let is_whole = |part: &Part| run.start <= part.first && part.end <= run.end;
            self.parts_missing(run.clone(), &covered).find(is_whole)
        });
        let Some(part) = ready else {
            self.ready_since = None;
            return Ok(false);
        };
        let is_due = now >= *self.ready_since.get_or_insert(now) + self.turn(part, source, now);
        if (is_due || self.copies.offered(now).contains(&part.first)) && self.find(part)? {
            return Ok(true);
        }
        let (is_idle, has_tried) = (self.copies.is_idle(now), self.copied == Some(part));
        if is_idle && !has_tried && self.copies.start_if_vouched(part, now) {
            self.copied = Some(part);
            return Ok(false);
        }
        Ok(is_due && (is_idle || !has_tried) && self.write(part, source)?)
    }

    /// How long it leaves a part to the replicas that it hears.
    fn turn(&self, part: Part, source: &Source, now: Duration) -> Duration {
        let mut peers = self.copies.heard(now);
        peers.retain(|peer| source.alive.contains(peer));
        let place = peers.partition_point(|peer| *peer < self.id) as u64;
        let rank = (place + Span::of(part.first).0) % (peers.len() as u64 + 1);
        TURN * rank as u32 + if rank < MAKERS { Duration::ZERO } else { MAKERS_PATIENCE }
    }

    /// Looks whether another replica, or this one before a crash, has stored a part.
    fn find(&mut self, part: Part) -> Result<bool> {
        let is_there = self.records.store.has(&part.name())?;
        if is_there {
            self.records.change(|catalog, lineage| catalog.add(part, lineage));
        }
        Ok(is_there)
    }

    /// Returns false if the archive has lost some of the blocks meanwhile, which it will repair.
    fn write(&mut self, part: Part, source: &Source) -> Result<bool> {
        let mut batch = Batch::default();
        for run in source.confirmed.overlapping(part.blocks()) {
            let (mut next, end) = (run.start.max(part.first), run.end.min(part.end));
            while next < end {
                let blocks = source.archive.blocks(next, READ_BYTES).unwrap_or_default();
                if blocks.is_empty() {
                    return Ok(false);
                }
                for block in blocks.iter().take_while(|block| block[0].block < end) {
                    batch
                        .add(block)
                        .with_context(|| format!("cannot record block {}", next.number))?;
                    next = next.next();
                }
            }
        }
        let file = batch.into_file(part.history)?;
        self.store(part, file.clone())?;
        self.copies.note_made(part, &file);
        self.copies.tell(&source.peers, self.records.covered());
        Ok(true)
    }

    fn store(&mut self, part: Part, file: bytes::Bytes) -> Result<()> {
        let (store, name) = (&self.records.store, part.name());
        if !std::mem::replace(&mut self.has_tidied, true) {
            store.remove_drafts_beside(&name);
        }
        store.create(&name, file)?;
        self.records.change(|catalog, lineage| catalog.add(part, lineage));
        Ok(())
    }

    /// Asks a peer for the newest part that is lacking. Says whether the store had it after all.
    fn copy_next(&mut self, source: &Source, now: Duration) -> Result<bool> {
        let newest = self.lacking(source, now).last().map(|run| before(run.end));
        let Some(block) = newest.filter(|_| self.copies.is_idle(now)) else { return Ok(false) };
        if let Some(part) = self.part_around(block, &self.records.covered())
            && self.find(part)?
        {
            return Ok(true);
        }
        self.copies.start(block, now);
        Ok(false)
    }

    /// Keeps what is left of a part whose other blocks no voter has, in its archive or its store.
    fn write_hopeless(&mut self, source: &Source, now: Duration) -> Result<()> {
        let (covered, offered) = (self.records.covered(), self.copies.offered(now));
        let (lost, start) = (source.archive.lost(), source.archive.start());
        let known = &lost | &source.confirmed;
        let is_hopeless = |part: &Part| {
            part.first >= start
                && lost.overlaps(&part.blocks())
                && known.gaps(&part.blocks()).next().is_none()
                && !offered.overlaps(&part.blocks())
        };
        let edges = source.confirmed.iter().flat_map(|run| [run.start, before(run.end)]);
        let part = edges.filter_map(|block| self.part_around(block, &covered)).find(is_hopeless);
        let heard = self.copies.heard(now);
        let all_heard = source.voters.iter().all(|voter| heard.contains(voter));
        let since = |part| self.hopeless.filter(|it| it.0 == part).unwrap_or((part, now));
        self.hopeless = part.filter(|_| all_heard).map(since);
        if let Some((part, _)) = self.hopeless.take_if(|(_, since)| now >= *since + LOSS_PATIENCE) {
            let part = Part { is_partial: true, ..part };
            tracing::error!(
                name = part.name(),
                "recording a part without blocks that no voter has"
            );
            self.write(part, source)?;
        }
        Ok(())
    }
}
