//! Fetches the files that the recorder wishes for, many pieces at a time, so that distance costs no speed.
//!
//! It touches no store, so the link stays busy while the recorder writes. It keeps nothing either: after a
//! restart the recorder wishes again for what its store lacks.

mod download;
mod pace;

use super::{PartPiece, ToRecorder};
use crate::{Result, board::Board, peer::*, stage::*};
use download::Download;
use kestrel_archive::Blocks;
use kestrel_records::Wish;
use kestrel_types::{BlockId, NodeId};
use pace::Pace;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The source checks a whole file before its first piece, and may have to get it from a bucket.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a wish waits for one of its holders to be usable.
const SOURCE_PATIENCE: Duration = Duration::from_millis(200);
/// After the first peer has told what it has, how long a nearer one gets to do so. Each tells once a
/// second, unless it is making a file.
const OFFER_PATIENCE: Duration = Duration::from_secs(4);
/// The most that is asked for and not yet stored, beside one file.
const HELD_BYTES_MAX: u64 = 128 << 20;

pub(crate) enum ToCopier {
    /// Each is answered by one [`ToRecorder::Copied`].
    Fetch(Wish),
    /// What a peer has now.
    Offer(NodeId, Blocks),
    /// With the size of the whole file.
    Answer(Ticket, PartPiece, u64),
    /// The recorder is done with a file.
    Taken { block: BlockId, was_wrong: bool },
}

struct Question {
    ticket: Ticket,
    block: BlockId,
    offset: u64,
    bytes: u64,
    asked_at: Duration,
}

/// What is under way with one source.
#[derive(Default)]
struct Flow {
    pace: Pace,
    questions: VecDeque<Question>,
    /// Since when the first of them has been the first.
    waits_since: Duration,
}

pub(crate) struct Copier {
    sources: Sources,
    offers: BTreeMap<NodeId, Blocks>,
    first_offer_at: Option<Duration>,
    ticket: Ticket,
    /// Those that have not been begun, each with when it came.
    wishes: BTreeMap<BlockId, (Wish, Duration)>,
    downloads: BTreeMap<BlockId, Download>,
    /// The source and the size of each file that the recorder has yet to store.
    delivered: BTreeMap<BlockId, (NodeId, u64)>,
    flows: BTreeMap<NodeId, Flow>,
    /// The next file is taken to be like the last.
    usual_size: u64,
    piece_bytes: u64,
}

impl Copier {
    pub fn new(board: &Board, seed: u64, piece_bytes: u64) -> Self {
        let (offers, first_offer_at, wishes, downloads, delivered, flows) = Default::default();
        let (sources, ticket) = (Sources::new(board), Ticket::first(seed));
        Self {
            sources,
            offers,
            first_offer_at,
            ticket,
            wishes,
            downloads,
            delivered,
            flows,
            usual_size: piece_bytes,
            piece_bytes,
        }
    }

    fn receive(&mut self, ticket: Ticket, piece: PartPiece, size: u64, world: &mut dyn World) {
        let (now, mut flows) = (world.elapsed(), self.flows.iter_mut());
        let place = |flow: &Flow| flow.questions.iter().position(|it| it.ticket == ticket);
        let Some((at, &source, flow)) = flows.find_map(|(id, flow)| Some((place(flow)?, id, flow)))
        else {
            return;
        };
        let Question { block, offset, asked_at, .. } =
            flow.questions.remove(at).expect("it was found");
        if at == 0 {
            flow.waits_since = now;
        }
        let download = self.downloads.get_mut(&block).expect("questions end with their download");
        let Some(bytes) = download.add(offset, piece, size) else {
            self.sources.failed(source, now);
            return self.give_up(block, world);
        };
        flow.pace.answered(
            now,
            bytes,
            now - asked_at,
            self.sources.distance(source).unwrap_or_default(),
        );
        self.usual_size = download.size().unwrap_or(self.usual_size);
        if let Some((name, file)) = download.whole() {
            self.downloads.remove(&block);
            self.delivered.insert(block, (source, file.len() as u64));
            world.send(ToRecorder::Copied(block, Some((name, file))));
        }
    }

    fn give_up(&mut self, block: BlockId, world: &mut dyn World) {
        self.wishes.remove(&block);
        self.downloads.remove(&block);
        self.flows.values_mut().for_each(|flow| flow.questions.retain(|it| it.block != block));
        world.send(ToRecorder::Copied(block, None));
    }

    fn drop_silent_sources(&mut self, world: &mut dyn World) {
        let (now, mut lost) = (world.elapsed(), Vec::new());
        for (block, Download { source, .. }) in &self.downloads {
            let is_late =
                |it: &Flow| !it.questions.is_empty() && now >= it.waits_since + ANSWER_TIMEOUT;
            if self.flows.get(source).is_some_and(is_late) || !self.sources.is_sound(*source, now) {
                self.sources.failed(*source, now);
                lost.push(*block);
            }
        }
        lost.into_iter().for_each(|block| self.give_up(block, world));
    }

    /// Begins files so early that each one's size is known when the last piece of the one before is
    /// asked for. One that is newer than all under way does not wait, since the archive waits for it.
    fn begin_files(&mut self, world: &mut dyn World) {
        let now = world.elapsed();
        let mut unasked: u64 = self.downloads.values().map(Download::unasked_bytes).sum();
        while let Some((&block, (wish, since))) = self.wishes.last_key_value() {
            let is_early = self.first_offer_at.is_some_and(|at| now < at + OFFER_PATIENCE);
            let has_it = |id| match wish.holders.contains(&id) {
                false if wish.takes_any => self.offers.get(&id).map(|it| it.contains(&block)),
                is_holder => Some(is_holder),
            };
            let Some(source) = self.sources.best(now, |id, _| has_it(id).unwrap_or(is_early))
            else {
                if now < *since + SOURCE_PATIENCE {
                    return;
                }
                self.give_up(block, world);
                continue;
            };
            let is_newest = self.downloads.last_key_value().is_none_or(|(last, _)| *last < block);
            if has_it(source).is_none() || !is_newest && unasked >= 2 * self.window(source) {
                return;
            }
            self.wishes.remove(&block);
            self.flows.entry(source).or_default();
            self.downloads.insert(block, Download::new(source, self.usual_size, self.piece_bytes));
            unasked += self.usual_size;
        }
    }

    /// How much may be asked of a source and unanswered.
    fn window(&self, source: NodeId) -> u64 {
        let distance = self.sources.distance(source).unwrap_or_default();
        self.flows.get(&source).map_or(0, |flow| flow.pace.window(distance)) + self.piece_bytes
    }

    /// Asks for one piece if any may be asked for: a first one, or else one of the newest file.
    fn ask(&mut self, world: &mut dyn World) -> Option<()> {
        let now = world.elapsed();
        let mut ready = Vec::from_iter(self.flows.keys().copied());
        ready.retain(|source| {
            let Flow { pace, questions, .. } = &self.flows[source];
            now >= pace.next_at
                && questions.iter().map(|it| it.bytes).sum::<u64>() < self.window(*source)
        });
        let held = self
            .downloads
            .values()
            .map(Download::asked_bytes)
            .chain(self.delivered.values().map(|it| it.1));
        let files = match held.sum::<u64>() < HELD_BYTES_MAX {
            true => usize::MAX,
            // Only a whole file frees memory.
            false => usize::from(self.delivered.is_empty()),
        };
        let open = self.downloads.iter_mut().rev().take(files);
        let open = open.filter(|(_, it)| ready.contains(&it.source) && it.has_question());
        let (&block, download) = open.min_by_key(|(_, it)| it.asked_bytes() > 0)?;
        let ((offset, bytes), flow) = (download.ask(), self.flows.get_mut(&download.source)?);
        if flow.questions.is_empty() {
            flow.waits_since = now;
        }
        self.ticket = self.ticket.next();
        flow.pace.asked(now, bytes);
        flow.questions.push_back(Question {
            ticket: self.ticket,
            block,
            offset,
            bytes,
            asked_at: now,
        });
        world.to_peer(
            download.source,
            PeerMessage(Body::Ask(self.ticket, Ask::Part { block, offset })),
        );
        Some(())
    }
}

impl Logic for Copier {
    type Mail = ToCopier;

    fn handle(&mut self, mail: ToCopier, world: &mut dyn World) -> Result<()> {
        match mail {
            ToCopier::Fetch(wish) => _ = self.wishes.insert(wish.block, (wish, world.elapsed())),
            ToCopier::Offer(peer, blocks) => {
                self.offers.insert(peer, blocks);
                self.first_offer_at.get_or_insert(world.elapsed());
            }
            ToCopier::Answer(ticket, piece, size) => self.receive(ticket, piece, size, world),
            ToCopier::Taken { block, was_wrong } => {
                if let Some((source, _)) = self.delivered.remove(&block).filter(|_| was_wrong) {
                    self.sources.failed(source, world.elapsed());
                }
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let began = world.elapsed();
        self.drop_silent_sources(world);
        self.begin_files(world);
        while self.ask(world).is_some() {}
        if self.wishes.is_empty() && self.downloads.is_empty() {
            return Ok(None);
        }
        let turns = self.flows.values().map(|flow| flow.pace.next_at).filter(|at| *at > began);
        Ok(turns.chain([began + FETCH_POLL]).min())
    }
}

#[cfg(test)]
mod tests;
