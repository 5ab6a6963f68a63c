//! Fills one replica's store: from its archive where it can, and else from its peers.

mod claim;
mod partial;
mod proof;
mod usage;

pub(crate) use claim::{OWNER, check_cold_answers, check_cold_is_there};
pub use claim::{is_live, moved_to};
pub use usage::Usage;

use crate::batch::{Batch, is_alike, kept_of};
use crate::catalog::Records;
use crate::due::{Due, gaps};
use crate::part::{Part, Span, before};
use crate::peers::{Holdings, Peers};
use crate::register::Foreign;
use crate::scrub::Upkeep;
use crate::table::{Damaged, TableFile};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_types::{BlockId, NodeId};
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

/// Replicas take turns to make each part. This many do so at once, and the others copy it.
const MAKERS: u64 = 2;
/// How long those others wait for that, before they make it themselves. A maker is slow when
/// the processor is scarce, which is the worst time for all to join in.
const MAKERS_PATIENCE: Duration = Duration::from_secs(20);
/// Between one's turn and the next. In a bucket that they share, the second checks the first.
const TURN: Duration = Duration::from_secs(1);
const TELL_EVERY: Duration = Duration::from_secs(1);
/// How many of its latest files a replica vouches for.
const MADE_KEPT: usize = 16;
/// How often it looks in its own store for a file that no replica has.
const LOOK_AGAIN_EVERY: Duration = Duration::from_secs(1);
/// Once the archive is so many blocks beyond a part, that is made without rests.
const LATE_BLOCKS: u64 = 70;
const READ_BYTES: u64 = 1 << 20;
/// The most old files that are wished for at once.
pub const WISHES_MAX: usize = 128;

/// What a replica can give its recorder.
#[derive(Clone)]
pub struct Source {
    /// Its archive.
    pub archive: ArchiveReader,
    /// The block after the checkpoint that the replica started from. It executes no earlier one.
    pub resumed_at: BlockId,
    /// The blocks there that a second replica has confirmed. No other is recorded.
    pub confirmed: Blocks,
    /// Where those end that only a peer's copy can confirm. Its records will do instead.
    pub doubtful_before: BlockId,
    /// While the replica is level, the block from which its archive is unbroken.
    pub level_from: Option<BlockId>,
    /// Whether it is level, and its archive has every block that a running peer could give it.
    pub has_all_on_offer: bool,
    /// Whether the rules in force rule out a voter that keeps no records.
    pub all_keep_records: bool,
    /// Whether they let files move to a cheaper store.
    pub may_move: bool,
    /// The operator has given up the records before this block, unless a peer has them.
    pub given_up_before: BlockId,
    /// The other members.
    pub peers: Vec<NodeId>,
    /// Those of them that vote.
    pub voters: Vec<NodeId>,
    /// Those of them that are running.
    pub alive: Vec<NodeId>,
}

/// A file that the recorder wants a copy of.
pub struct Wish {
    /// One of its blocks.
    pub block: BlockId,
    /// The peers that have it.
    pub holders: Vec<NodeId>,
    /// Whether any other's file will do too. Otherwise it must have the very bytes that these made.
    pub takes_any: bool,
}

/// How a store stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stock {
    /// The blocks that the archive may drop.
    pub safe: Blocks,
    /// The blocks that are durably in the store.
    pub stored: Blocks,
    /// Those that nobody expects there: they were never recorded, or have been given up.
    pub excused: Blocks,
    /// Those that running peers have.
    pub offered: Blocks,
    /// Those that are due, and that no voter has.
    pub nowhere: Blocks,
    /// Those whose files are there, and have yet to be checked against the archive, or to be listed.
    pub unproven: Blocks,
    /// A file that was set aside, for it is of another run of its blocks.
    pub foreign: Option<String>,
    /// The last file that was written without some of its blocks, unless those are given up.
    pub partial: Option<Range<BlockId>>,
    /// The room that it takes.
    pub usage: Usage,
    /// Why old files cannot be moved to the cheaper store.
    pub cold_failure: Option<String>,
}

/// One replica's recorder. It owns no thread, clock or link, and blocks on its store.
pub struct Recorder {
    /// Called often while it makes a file, which takes seconds. It may sleep.
    pub rest: Arc<dyn Fn() + Send + Sync>,
    records: Arc<Records>,
    id: NodeId,
    seed: u64,
    peers: Peers,
    due: Due,
    upkeep: Upkeep,
    made: Vec<(BlockId, u64)>,
    /// The spans of which a file is wished for, and what that must hash to, if peers have said.
    awaited: BTreeMap<Span, Option<u64>>,
    new_wishes: Vec<Wish>,
    /// Since when there have been parts to make.
    ready_since: Option<Duration>,
    /// The part that it last began to copy in place of making it. It tries that once.
    copied: Option<Part>,
    /// The part that nobody can make whole, and since when.
    hopeless: Option<(Part, Duration)>,
    tell_at: Duration,
    has_news: bool,
    growth: usage::Growth,
    /// The blocks that the operator has given up, and that a majority of the voters lacks.
    given_up: Blocks,
    proof: proof::Proof,
    /// The blocks whose files may be in a cheaper store that is away. They count as neither stored nor lost.
    unlisted: Blocks,
    /// The block before which it next looks for a file that no replica has, and when.
    look_again: (BlockId, Duration),
}

impl Recorder {
    /// Reaches nothing yet. `due` is what [`Recorder::due`] last gave, or none on a new disk.
    pub fn new(records: Arc<Records>, id: NodeId, seed: u64, due: Option<&Blocks>) -> Self {
        let mut this = Self {
            rest: Arc::new(|| {}),
            records,
            id,
            seed,
            peers: Peers::default(),
            due: Due::default(),
            upkeep: Upkeep::default(),
            made: Vec::new(),
            awaited: BTreeMap::new(),
            new_wishes: Vec::new(),
            ready_since: None,
            copied: None,
            hopeless: None,
            tell_at: Duration::ZERO,
            has_news: false,
            growth: <_>::default(),
            given_up: Blocks::new(),
            proof: <_>::default(),
            unlisted: Blocks::new(),
            look_again: <_>::default(),
        };
        this.due.is_new = due.is_none();
        due.into_iter().for_each(|due| this.due.add(due));
        this
    }

    /// The blocks that every store should have, once it knows. Keep them apart from the store, which
    /// may be lost.
    pub fn due(&self) -> Option<Blocks> {
        let mut due = self.due.blocks.clone();
        self.given_up.iter().for_each(|run| due.remove(run.clone()));
        (!self.due.is_new).then_some(due)
    }

    /// Takes what a member has told.
    pub fn hear(&mut self, from: NodeId, holdings: Holdings, now: Duration) {
        self.due.hear(from, &holdings);
        // A peer with a new disk must soon learn what it lacks.
        let is_blank = holdings.has.is_empty() && !self.records.covered().is_empty();
        if self.peers.hear(from, holdings, now) || is_blank {
            self.tell_at = now;
        }
    }

    /// What to tell the other members, if it is time to.
    pub fn take_news(&mut self) -> Option<Holdings> {
        let mut news = std::mem::take(&mut self.has_news).then(|| Holdings {
            has: self.records.covered(),
            made: self.made.clone(),
            due: self.due.blocks.clone(),
        })?;
        if self.due.is_new {
            news.mark_new_disk();
        }
        Some(news)
    }

    /// More files to fetch. Each needs one [`Recorder::end_wish`].
    pub fn take_wishes(&mut self) -> Vec<Wish> {
        std::mem::take(&mut self.new_wishes)
    }

    /// Takes the name and the bytes that came, if any did. Says whether they were the file.
    pub fn end_wish(&mut self, block: BlockId, copy: Option<(&str, Bytes)>) -> Result<bool> {
        let (Some(digest), Some((name, file))) = (self.awaited.remove(&Span::of(block)), copy)
        else {
            return Ok(false);
        };
        let check = || {
            let part = Part::parse(name).context("it has no part's name")?;
            ensure!(digest.is_none_or(|digest| digest == xxh3_64(&file)), Damaged);
            // A peer of version 3 still has what a restore abandoned in its files.
            let (part, file) = kept_of(part, file, &self.records.lineage)?;
            ensure!(part.blocks().contains(&block), "it is another part");
            let times = TableFile::of_bytes(file.clone())?.times()?;
            match digest {
                Some(_) => self.records.vouch_for(part, times),
                None => ensure!(!self.records.is_denied(part, times), Foreign),
            }
            Ok((part, file))
        };
        match check() {
            Ok((part, _)) if self.listed().overlaps(&part.blocks()) => Ok(true),
            Ok((part, file)) => {
                tracing::debug!(name, "copied a file of the records");
                self.records.store.put_right(&part.name(), file.clone())?;
                self.add(part, &file);
                Ok(true)
            }
            Err(error) => {
                tracing::error!(name, %error, "a bad copy of a file of the records");
                Ok(false)
            }
        }
    }

    /// Does a step of each kind of work, and says whether there is more to do at once. An error
    /// means that the store is away, and the next call tries again.
    pub fn work(&mut self, source: &Source, now: Duration) -> Result<bool> {
        self.records.watch_moving(now);
        let has_more = self.step(source, now).or_else(|error| self.do_without_cold(error));
        self.due.add(&(&self.records.covered() | &self.proof.awaited.covered));
        let recordable = source.level_from.map(|it| self.first_part_from(it));
        self.due.update(source, recordable, &self.given_up, now);
        *self.records.excused.write() = self.excused(source, now);
        let heard = self.peers.heard(now);
        let voters = source.voters.iter().filter(|voter| heard.contains(voter)).count();
        let all_heard = voters == source.voters.len();
        if 2 * voters >= source.voters.len() && source.has_all_on_offer {
            let known = &self.listed() | &self.peers.offered(&source.peers, now);
            self.given_up = gaps(&known, source.given_up_before.min(source.archive.start()));
        }
        *self.records.nowhere.write() =
            if all_heard { self.unoffered(source, now) } else { Blocks::new() };
        has_more
    }

    /// The blocks that have a file in the store, checked or not.
    fn listed(&self) -> Blocks {
        &self.records.covered() | &self.unproven()
    }

    fn unproven(&self) -> Blocks {
        &self.proof.awaited.covered | &self.unlisted
    }

    /// The blocks that are due, and that neither this replica nor a running peer can give.
    fn unoffered(&self, source: &Source, now: Duration) -> Blocks {
        let mut known = &self.listed() | &self.peers.offered(&source.peers, now);
        known.extend(source.archive.held());
        known.extend(self.records.excused.read().clone());
        let end = source.archive.next().filter(|_| source.has_all_on_offer);
        &gaps(&known, end.unwrap_or_default()) & &self.due.blocks
    }

    fn step(&mut self, source: &Source, now: Duration) -> Result<bool> {
        if now >= self.tell_at {
            self.check_store(source)?;
            (self.tell_at, self.has_news) = (now + TELL_EVERY, true);
        }
        self.upkeep.drop_lost(&self.records)?;
        if self.prove_next(source)? {
            self.has_news = true;
            return Ok(true);
        }
        let has_written = self.write_next(source, now)?;
        let has_found = self.copy_next(source, now)? || self.look_again(source, now)?;
        if has_written || has_found {
            return Ok(true);
        }
        self.recheck_next(source)?;
        self.write_stub(source)?;
        self.write_hopeless(source, now)?;
        self.undo_hopeless(source)?;
        self.upkeep.scrub(&self.records, self.seed, now)?;
        self.upkeep.index(&self.records)
    }

    /// A file that no replica has may have been put back, or its store may have denied it only briefly.
    fn look_again(&mut self, source: &Source, now: Duration) -> Result<bool> {
        let ((end, at), lacking) = (self.look_again, self.unoffered(source, now));
        let earlier = &lacking & &gaps(&Blocks::new(), end);
        let block = earlier.last().or(lacking.last()).map(|run| before(run.end));
        let part = block.filter(|_| now >= at).and_then(|it| self.part_around(it, &self.listed()));
        let Some(part) = part else { return Ok(false) };
        self.look_again = (part.first, now + LOOK_AGAIN_EVERY);
        self.records.store.revive(&part.name())?;
        let is_found = self.find(part, source)? || self.find_cold(part);
        self.look_again.1 = if is_found { now } else { self.look_again.1 };
        Ok(is_found)
    }

    fn find_cold(&self, part: Part) -> bool {
        let is_sound = self.records.cold_failure.lock().is_none();
        let cold = self.records.store.cold.as_ref().filter(|_| is_sound);
        let is_there = cold.is_some_and(|it| it.store.has_intact(&part.name()).unwrap_or(false));
        if is_there {
            self.records.change(|catalog, lineage| catalog.add_name(&part.name(), true, lineage));
        }
        is_there
    }

    fn excused(&self, source: &Source, now: Duration) -> Blocks {
        let end = source.given_up_before.min(source.archive.next().unwrap_or_default());
        let given_up = gaps(&self.peers.offered(&source.peers, now), end);
        // What the archive still expects may be in a peer's, and simply not recorded yet.
        let mut gone = source.archive.lost();
        gone.insert(BlockId::default()..self.first_part_from(source.archive.start()));
        let mut excused = &(&self.due.never() & &gone) | &given_up;
        let recordable =
            source.archive.held().into_iter().map(|it| self.first_part_from(it.start)..it.end);
        let awaited = recordable.filter(|run| !run.is_empty()).chain(self.unlisted.clone());
        awaited.for_each(|run| excused.remove(run));
        excused
    }

    /// Where the first part begins that has no block before this one.
    fn first_part_from(&self, block: BlockId) -> BlockId {
        let begun = self.part_around(block, &Blocks::new()).filter(|part| part.first < block);
        begun.map_or(block, |part| part.end)
    }

    /// How the store stood after the last step.
    pub fn stock(&self, source: &Source, now: Duration) -> Stock {
        let (stored, excused) = (self.records.covered(), self.records.excused.read().clone());
        // A part that began before the archive does is made only if the operator wants the rest of it.
        let stub = self.stub(source, &stored).filter(|part| !partial::is_split(*part, source));
        let mut safe = stored.clone();
        safe.extend(stub.filter(|it| excused.contains(&it.first)).map(|it| BlockId::FIRST..it.end));
        let partial = self.records.catalog.read().as_ref().and_then(|it| it.last_partial());
        let partial = partial.map(Part::blocks).filter(|it| it.start >= source.given_up_before);
        let (offered, usage) = (self.peers.offered(&source.alive, now), self.usage(source));
        let cold_failure = self.records.cold_failure.lock().clone();
        let foreign = self.records.catalog.read().as_ref().and_then(|it| it.foreign.clone());
        let (nowhere, unproven) = (self.records.nowhere.read().clone(), self.unproven());
        Stock {
            safe,
            stored,
            excused,
            offered,
            nowhere,
            unproven,
            foreign,
            partial,
            usage,
            cold_failure,
        }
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
        let covered = self.listed();
        let ready = source.confirmed.iter().find_map(|run| {
            let is_whole = |part: &Part| run.start <= part.first && part.end <= run.end;
            self.parts_missing(run.clone(), &covered).find(is_whole)
        });
        let Some(part) = ready else {
            self.ready_since = None;
            return Ok(false);
        };
        let (holders, turn) =
            (self.peers.holders(part.first, now).len() as u64, self.turn(part, source, now));
        let is_due = now >= *self.ready_since.get_or_insert(now) + turn;
        // In a bucket the second maker's file is the only check on the first's.
        let checks = turn < MAKERS_PATIENCE && !self.records.store.is_folder();
        if !checks && (is_due || holders > 0) && self.find(part, source)? {
            return Ok(true);
        }
        let is_coming = self.awaited.contains_key(&Span::of(part.first));
        let is_idle = !is_coming && self.awaited.values().all(Option::is_none);
        if is_idle
            && self.copied != Some(part)
            && let Some((digest, holders)) = self.peers.seconded(part, now)
        {
            self.wish_for(part.first, holders, Some(digest));
            self.copied = Some(part);
            return Ok(false);
        }
        // Makers that have it and do not vouch for it are not worth waiting for.
        let is_due = is_due || holders >= MAKERS && is_idle;
        Ok(is_due && !is_coming && self.write(part, source)?)
    }

    /// How long it leaves a part to the replicas that it hears.
    fn turn(&self, part: Part, source: &Source, now: Duration) -> Duration {
        let mut peers = self.peers.heard(now);
        peers.retain(|peer| source.alive.contains(peer));
        let place = peers.partition_point(|peer| *peer < self.id) as u64;
        let rank = (place + Span::of(part.first).0) % (peers.len() as u64 + 1);
        TURN * rank as u32 + if rank < MAKERS { Duration::ZERO } else { MAKERS_PATIENCE }
    }

    /// Looks whether another replica, or this one before a failure, has stored a part.
    fn find(&mut self, part: Part, source: &Source) -> Result<bool> {
        let is_there =
            self.records.store.has_durably(&part.name())? && self.accept(part, source)?;
        if is_there {
            self.records.change(|catalog, lineage| catalog.add(part, lineage));
        }
        Ok(is_there)
    }

    /// Returns false if the archive has lost some of the blocks meanwhile, which it will repair.
    fn write(&mut self, part: Part, source: &Source) -> Result<bool> {
        let (name, Some(mut file)) = (part.name(), make(part, source, &*self.rest)?) else {
            return Ok(false);
        };
        let store = &self.records.store;
        if !store.create(&name, file.clone())? && !is_alike(store.read_own(&name)?, &file) {
            // Both were made of confirmed blocks, so one maker's memory failed. A third try decides.
            let Some(again) = make(part, source, &*self.rest)? else { return Ok(false) };
            if again == file {
                tracing::error!(name, "replacing a file of the records that has other rows");
                store.rename(&name, &crate::store::hidden(&name, "wrong"))?;
                store.create(&name, again.clone())?;
            }
            file = again;
        }
        self.records.vouch_for(part, TableFile::of_bytes(file.clone())?.times()?);
        self.add(part, &file);
        tracing::debug!(name, "made a file of the records");
        self.made.insert(0, (part.first, xxh3_64(&file)));
        self.made.truncate(MADE_KEPT);
        self.has_news = true;
        Ok(true)
    }

    /// Notes a file that is now in the store.
    fn add(&mut self, part: Part, file: &Bytes) {
        if self.records.covered().last().is_none_or(|run| run.end <= part.first) {
            self.growth.add(part, file.len() as u64);
        }
        self.records.change(|catalog, lineage| {
            catalog.own_bytes += file.len() as u64;
            catalog.add(part, lineage);
        });
    }

    /// The blocks that only running peers' stores can give.
    fn only_peers_have(&self, source: &Source, now: Duration) -> Blocks {
        let has = &self.listed() | &source.confirmed;
        let end = has.last().map_or(BlockId::FIRST, |run| run.end);
        &gaps(&has, end.max(source.doubtful_before)) & &self.peers.offered(&source.alive, now)
    }

    /// How many fast blocks have their records here, and how many are yet to be copied from peers.
    pub fn progress(&self, source: &Source, now: Duration) -> (u64, u64) {
        let count =
            |blocks: Blocks| blocks.iter().map(|it| it.end.number.0 - it.start.number.0).sum();
        let is_listed = self.records.catalog.read().is_some();
        (count(self.listed()), if is_listed { count(self.only_peers_have(source, now)) } else { 0 })
    }

    fn wish_for(&mut self, block: BlockId, holders: Vec<NodeId>, digest: Option<u64>) {
        self.awaited.insert(Span::of(block), digest);
        self.new_wishes.push(Wish { block, holders, takes_any: digest.is_none() });
    }

    /// Wishes for the newest parts that only peers have. Says whether the store had one after all.
    fn copy_next(&mut self, source: &Source, now: Duration) -> Result<bool> {
        let (covered, mut wanted) = (self.listed(), self.only_peers_have(source, now));
        self.awaited.keys().for_each(|span| wanted.remove(span.blocks()));
        while self.awaited.len() < WISHES_MAX
            && let Some(block) = wanted.last().map(|run| before(run.end))
        {
            if let Some(part) = self.part_around(block, &covered)
                && self.find(part, source)?
            {
                return Ok(true);
            }
            wanted.remove(Span::of(block).blocks());
            self.wish_for(block, self.peers.holders(block, now), None);
        }
        Ok(false)
    }
}

/// Makes a part's file of the archive's blocks, unless it has lost some of them.
fn make(part: Part, source: &Source, rest: &dyn Fn()) -> Result<Option<Bytes>> {
    let is_in_time =
        || source.archive.next().is_none_or(|it| it.number.0 < part.end.number.0 + LATE_BLOCKS);
    let rest = || _ = is_in_time().then(rest);
    let mut batch = Batch::default();
    for run in source.confirmed.overlapping(part.blocks()) {
        let (mut next, end) = (run.start.max(part.first), run.end.min(part.end));
        while next < end {
            let blocks = source.archive.blocks(next, READ_BYTES).unwrap_or_default();
            if blocks.is_empty() {
                return Ok(None);
            }
            for block in blocks.iter().take_while(|block| block[0].block < end) {
                rest();
                batch.add(block).with_context(|| format!("cannot record block {}", next.number))?;
                next = next.next();
            }
        }
    }
    batch.into_file(part.history, &rest).map(Some)
}
