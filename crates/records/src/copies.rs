//! Gets parts from peers: those that two of them have just made alike, which is far cheaper than
//! making them, and those that this replica's archive can no longer give, as after a lost disk.

use crate::Records;
use crate::part::Part;
use crate::table::{Damaged, TableFile};
use anyhow::{Result, ensure};
use bytes::Bytes;
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use xxhash_rust::xxh3::xxh3_64;

/// The threads that send a piece also send the log.
const PIECE_BYTES: u64 = 256 << 10;
/// How many of its latest files a replica vouches for.
const MADE_KEPT: usize = 16;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that has been silent for this long no longer counts. It is silent while it makes a part.
const SILENCE_MAX: Duration = Duration::from_secs(20);

/// What recorders say to each other. Any message may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Message {
    /// The blocks in the sender's store, and the first block and the digest of the last files
    /// that it made itself.
    Has(Blocks, Vec<(BlockId, u64)>),
    /// Asks for the file that has a block, from this byte on.
    Ask { block: BlockId, offset: u64 },
    /// Some of a file of `size` bytes.
    Piece { name: String, offset: u64, size: u64, bytes: Bytes },
}

impl Records {
    /// The answer to a peer's [`Message::Ask`], if there is one.
    pub fn answer(&self, block: BlockId, offset: u64) -> Option<Message> {
        let name = self.holder(block)?.name();
        // The asker would refuse a damaged file, and this replica should learn of it too.
        if offset == 0 {
            self.read(&name, |file| file.verify()).ok()?;
        }
        let range = offset..offset.checked_add(PIECE_BYTES)?;
        let (bytes, size) = self.store.read(&name, range.into()).ok()?;
        Some(Message::Piece { name, offset, size, bytes })
    }
}

struct Copy {
    from: NodeId,
    block: BlockId,
    /// What the whole file must hash to, if peers have said.
    digest: Option<u64>,
    bytes: Vec<u8>,
    deadline: Duration,
}

struct Peer {
    has: Blocks,
    made: Vec<(BlockId, u64)>,
    heard: Duration,
}

#[derive(Default)]
pub struct Copies {
    peers: BTreeMap<NodeId, Peer>,
    made: Vec<(BlockId, u64)>,
    running: Option<Copy>,
    /// The peer that failed last, so that the next is asked first.
    failed: NodeId,
    pub outbox: Vec<(NodeId, Message)>,
}

impl Copies {
    pub fn hear(&mut self, from: NodeId, has: Blocks, made: Vec<(BlockId, u64)>, now: Duration) {
        self.peers.insert(from, Peer { has, made, heard: now });
    }

    pub fn tell(&mut self, peers: &[NodeId], has: Blocks) {
        let message = Message::Has(has, self.made.clone());
        self.outbox.extend(peers.iter().map(|peer| (*peer, message.clone())));
    }

    pub fn note_made(&mut self, part: Part, file: &[u8]) {
        self.made.insert(0, (part.first, xxh3_64(file)));
        self.made.truncate(MADE_KEPT);
    }

    fn live(&self, now: Duration) -> impl Iterator<Item = (NodeId, &Peer)> {
        let live = self.peers.iter().filter(move |(_, peer)| now < peer.heard + SILENCE_MAX);
        live.map(|(id, peer)| (*id, peer))
    }

    /// The peers that are not silent, in order.
    pub fn heard(&self, now: Duration) -> Vec<NodeId> {
        self.live(now).map(|(id, _)| id).collect()
    }

    /// What any peer has.
    pub fn offered(&self, now: Duration) -> Blocks {
        self.live(now).fold(Blocks::new(), |all, (_, peer)| &all | &peer.has)
    }

    pub fn is_idle(&mut self, now: Duration) -> bool {
        if let Some(late) = self.running.take_if(|copy| now >= copy.deadline) {
            self.failed = late.from;
        }
        self.running.is_none()
    }

    /// Begins to copy the part that has a block from any peer.
    pub fn start(&mut self, block: BlockId, now: Duration) {
        let sources = self.live(now).filter(|(_, peer)| peer.has.contains(&block)).map(|it| it.0);
        if let Some(from) = sources.min_by_key(|peer| (*peer <= self.failed, *peer)) {
            self.ask(Copy { from, block, digest: None, bytes: Vec::new(), deadline: now }, now);
        }
    }

    /// Begins to copy a part if two peers have made the very same file. Says whether it has begun.
    pub fn start_if_vouched(&mut self, part: Part, now: Duration) -> bool {
        let made = |(id, peer): (NodeId, &Peer)| {
            Some((id, peer.made.iter().find(|it| it.0 == part.first)?.1))
        };
        let makers: Vec<_> = self.live(now).filter_map(made).collect();
        let is_seconded =
            |(id, digest): &&(NodeId, u64)| makers.iter().any(|it| it.0 != *id && it.1 == *digest);
        let Some(&(from, digest)) = makers.iter().find(is_seconded) else { return false };
        let (block, digest) = (part.first, Some(digest));
        self.ask(Copy { from, block, digest, bytes: Vec::new(), deadline: now }, now);
        true
    }

    fn ask(&mut self, copy: Copy, now: Duration) {
        let ask = Message::Ask { block: copy.block, offset: copy.bytes.len() as u64 };
        self.outbox.push((copy.from, ask));
        self.running = Some(Copy { deadline: now + ANSWER_TIMEOUT, ..copy });
    }

    /// Takes a piece, and gives the file once it is whole and has passed its checksums.
    pub fn add(
        &mut self,
        from: NodeId,
        (name, offset, size, bytes): (&str, u64, u64, &[u8]),
        now: Duration,
    ) -> Result<Option<(Part, Bytes)>> {
        let Some(part) = Part::parse(name) else { return Ok(None) };
        let is_due = |copy: &mut Copy| {
            copy.from == from
                && copy.bytes.len() as u64 == offset
                && part.blocks().contains(&copy.block)
        };
        let Some(mut copy) = self.running.take_if(is_due) else { return Ok(None) };
        copy.bytes.extend_from_slice(bytes);
        if (copy.bytes.len() as u64) < size {
            self.ask(copy, now);
            return Ok(None);
        }
        let file = Bytes::from(copy.bytes);
        let check = || {
            ensure!(copy.digest.is_none_or(|digest| digest == xxh3_64(&file)), Damaged);
            TableFile::of_bytes(file.clone())?.verify()
        };
        check().inspect_err(|_| self.failed = from)?;
        Ok(Some((part, file)))
    }
}
