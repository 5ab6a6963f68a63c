//! Tells gateways the digest of each block that was executed here, and of no other. Peers get
//! one for each boundary, through the board.

use crate::{Config, board::Board, stage::*};
use kestrel_types::{node_wire::*, *};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Voucher {
    id: NodeId,
    board: Board,
    digester: Digester,
    /// Of the blocks since the last boundary, which peers compare.
    since_boundary: BlockDigest,
    /// For gateways that lag. They outlast a break in the feed, after which they still hold.
    digests: BTreeMap<BlockId, BlockDigest>,
    digests_max: usize,
    links: BTreeSet<LinkId>,
}

impl Voucher {
    pub fn new(config: &Config, board: &Board) -> Self {
        let (digester, since_boundary, digests, links) = Default::default();
        let (id, board, digests_max) = (config.id(), board.clone(), config.feed_blocks);
        Self { id, board, digester, since_boundary, digests, digests_max, links }
    }

    /// Output goes on after a seal, perhaps having stopped within a block.
    pub fn resume(&mut self) {
        (self.digester, self.since_boundary) = Default::default();
    }

    /// Takes each piece before it is sent, so that a close never arrives ahead of its vouch.
    pub fn add(&mut self, chunk: &Chunk, world: &mut dyn World) {
        let Some(digest) = self.digester.add(chunk) else { return };
        let message = self.message(vec![(chunk.block, digest)]);
        self.links.iter().for_each(|link| world.to_link(*link, message.clone()));
        self.digests.insert(chunk.block, digest);
        if self.digests.len() > self.digests_max {
            self.digests.pop_first();
        }
        self.since_boundary = self.since_boundary.then(digest);
        if let (Some(boundary), Lane::Slow) = (chunk.block.number.boundary(), chunk.block.lane) {
            self.board.lock().outputs.add(boundary, std::mem::take(&mut self.since_boundary));
        }
    }

    pub fn subscribe(&mut self, link: LinkId, from: Option<BlockId>, world: &mut dyn World) {
        let known = from.into_iter().flat_map(|from| self.digests.range(from..));
        world.to_link(link, self.message(known.map(|(block, it)| (*block, *it)).collect()));
        self.links.insert(link);
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    fn message(&self, digests: Vec<(BlockId, BlockDigest)>) -> FromReplica {
        let is_sole_voter = self.board.lock().membership.voters.iter().eq([&self.id]);
        FromReplica::Vouches(Vouches { is_sole_voter, digests })
    }
}
