//! Gets from peers the parts that this replica's archive can no longer give, as after a lost disk.

use crate::Records;
use crate::part::Part;
use crate::table::TableFile;
use anyhow::Result;
use bytes::Bytes;
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const PIECE_BYTES: u64 = 1 << 20;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A peer that has been silent for this long no longer counts.
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// What recorders say to each other. Any message may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Message {
    /// The blocks in the sender's store.
    Has(Blocks),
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
    bytes: Vec<u8>,
    deadline: Duration,
}

#[derive(Default)]
pub struct Copies {
    /// What each peer has, and when it said so.
    peers: BTreeMap<NodeId, (Blocks, Duration)>,
    running: Option<Copy>,
    /// The peer that failed last, so that the next is asked first.
    failed: NodeId,
    pub outbox: Vec<(NodeId, Message)>,
}

impl Copies {
    pub fn hear(&mut self, from: NodeId, has: Blocks, now: Duration) {
        self.peers.insert(from, (has, now));
    }

    /// What a peer has, unless it is silent.
    pub fn of_peer(&self, peer: NodeId, now: Duration) -> Option<&Blocks> {
        self.peers.get(&peer).filter(|(_, heard)| now < *heard + SILENCE_MAX).map(|(has, _)| has)
    }

    /// What any peer has.
    pub fn offered(&self, now: Duration) -> Blocks {
        let all = self.peers.keys().filter_map(|peer| self.of_peer(*peer, now));
        all.fold(Blocks::new(), |all, has| &all | has)
    }

    pub fn is_idle(&mut self, now: Duration) -> bool {
        if let Some(late) = self.running.take_if(|copy| now >= copy.deadline) {
            self.failed = late.from;
        }
        self.running.is_none()
    }

    pub fn start(&mut self, block: BlockId, now: Duration) {
        let has_it =
            |peer: &NodeId| self.of_peer(*peer, now).is_some_and(|has| has.contains(&block));
        let sources = self.peers.keys().copied().filter(has_it);
        if let Some(from) = sources.min_by_key(|peer| (*peer <= self.failed, *peer)) {
            self.ask(Copy { from, block, bytes: Vec::new(), deadline: now }, now);
        }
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
        TableFile::of_bytes(file.clone())
            .and_then(|it| it.verify())
            .inspect_err(|_| self.failed = from)?;
        Ok(Some((part, file)))
    }
}
