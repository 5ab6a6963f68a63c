//! Encodes the machine's output, feeds it to gateways, and passes closed blocks to the archive.
//!
//! It touches no disk, so a block's closing piece waits for nothing but the pieces before it.

mod voucher;

use crate::{Config, Result, archivist::ToArchivist, board::Board, stage::*, wrong};
use kestrel_machine::Output;
use kestrel_types::{node_wire::FromReplica, *};
use std::collections::{BTreeMap, VecDeque};
use voucher::Voucher;

/// The most bytes of closed blocks that are kept for feeds to resume from.
const RING_BYTES_MAX: usize = 128 << 20;

/// Large pieces leave in parts, so that encoding, sending and a gateway's sorting overlap.
const PART_BYTES: usize = 120 << 10;

pub(crate) enum ToPublisher {
    Output(Box<Output>),
    /// Output goes on after this block, which need not be where it stopped.
    Resume(BlockId),
    /// Output stops, so that every feed should move elsewhere.
    Suspend,
    Follow(LinkId, Option<BlockId>),
    Unfollow(LinkId),
    Vouch(LinkId, Option<BlockId>),
    LinkClosed(LinkId),
    /// Injects a wrong update, which names this replica.
    Spoil(NodeId),
}

pub(crate) struct Publisher {
    board: Board,
    ring_blocks: usize,
    /// Consecutive closed blocks, which end right before the open one.
    ring: VecDeque<Vec<Chunk>>,
    ring_bytes: usize,
    /// None while suspended.
    open: Option<BlockId>,
    pieces: Vec<Chunk>,
    /// The first block that each feed wants.
    feeds: BTreeMap<LinkId, BlockId>,
    voucher: Voucher,
    spoils: Option<NodeId>,
}

impl Publisher {
    pub fn new(config: &Config, board: &Board) -> Self {
        Self {
            board: board.clone(),
            ring_blocks: config.feed_blocks,
            ring: VecDeque::new(),
            ring_bytes: 0,
            open: None,
            pieces: Vec::new(),
            feeds: BTreeMap::new(),
            voucher: Voucher::new(config, board),
            spoils: None,
        }
    }

    fn publish(&mut self, mut chunk: Chunk, world: &mut dyn World) {
        assert_eq!(Some(chunk.block), self.open, "a gap in the feed");
        self.spoils.take_if(|replica| wrong::spoil(&mut chunk, *replica));
        self.voucher.add(&chunk, world);
        let due = self.feeds.iter().filter(|(_, from)| **from <= chunk.block);
        let links: Vec<_> = due.map(|(link, _)| *link).collect();
        world.feed(&links, FromReplica::Chunk(chunk.clone()));
        let close = chunk.close;
        self.pieces.push(chunk);
        let Some(head) = close else { return };
        self.open = Some(head.id.next());
        self.board.lock().executed = head.id;
        let block = std::mem::take(&mut self.pieces);
        world.send(ToArchivist::Block(block.clone()));
        self.ring_bytes += size(&block);
        self.ring.push_back(block);
        while self.ring.len() > self.ring_blocks || self.ring_bytes > RING_BYTES_MAX {
            self.ring_bytes -= self.ring.pop_front().map_or(0, |block| size(&block));
        }
    }

    fn follow(&mut self, link: LinkId, from: Option<BlockId>, world: &mut dyn World) {
        self.feeds.remove(&link);
        let start = self.open.ok_or(QueryError::Unavailable).and_then(|open| {
            let oldest = self.ring.front().map_or(open, |block| block[0].block);
            Some(from.unwrap_or(open)).filter(|from| *from >= oldest).ok_or(QueryError::TooOld)
        });
        world.to_link(link, FromReplica::Feed(start.clone()));
        let Ok(start) = start else { return };
        // These go as they are: compressing seconds of them would hold up every other feed.
        for chunk in self.ring.iter().flatten().chain(&self.pieces) {
            if chunk.block >= start {
                world.to_link(link, FromReplica::Chunk(chunk.clone()));
            }
        }
        self.feeds.insert(link, start);
    }
}

fn size(block: &[Chunk]) -> usize {
    block.iter().map(Chunk::item_bytes).sum()
}

impl Logic for Publisher {
    type Mail = ToPublisher;

    fn handle(&mut self, mail: ToPublisher, world: &mut dyn World) -> Result<()> {
        match mail {
            ToPublisher::Output(output) => {
                let last = output.encode_in_parts(PART_BYTES, |part| self.publish(part, world));
                self.publish(last, world);
            }
            ToPublisher::Resume(executed) => {
                self.open = Some(executed.next());
                self.voucher.resume();
                self.board.lock().executed = executed;
            }
            ToPublisher::Suspend => {
                for link in std::mem::take(&mut self.feeds).into_keys() {
                    world.to_link(link, FromReplica::Feed(Err(QueryError::Unavailable)));
                }
                (self.open, self.ring_bytes) = (None, 0);
                self.ring.clear();
                self.pieces.clear();
            }
            ToPublisher::Follow(link, from) => self.follow(link, from, world),
            ToPublisher::Unfollow(link) => drop(self.feeds.remove(&link)),
            ToPublisher::Vouch(link, from) => self.voucher.subscribe(link, from, world),
            ToPublisher::LinkClosed(link) => {
                self.feeds.remove(&link);
                self.voucher.unsubscribe(link);
            }
            ToPublisher::Spoil(replica) => self.spoils = Some(replica),
        }
        Ok(())
    }
}
