//! Tells gateways the digest of each block that was executed here, and of no other. Peers get
//! one for each boundary, through the monitor.

use crate::{Config, board::Board, monitor::ToMonitor, stage::*};
use kestrel_types::{node_wire::*, *};
use std::collections::BTreeMap;

pub(super) struct Voucher {
    id: NodeId,
    board: Board,
    digester: Digester,
    parts: PartDigests,
    /// Of the blocks since the last boundary, which peers compare.
    since_boundary: BlockDigest,
    /// For gateways that lag. They outlast a break in the feed, after which they still hold.
    digests: BTreeMap<BlockId, (BlockDigest, PartDigests)>,
    digests_max: usize,
    /// Those that no gateway may have yet, since replicas of an earlier release have yet to confirm them.
    withheld: BTreeMap<BlockId, (BlockDigest, PartDigests)>,
    /// With whether each wants the parts too.
    links: BTreeMap<LinkId, bool>,
}

impl Voucher {
    pub fn new(config: &Config, board: &Board) -> Self {
        let (digester, parts, since_boundary, digests, withheld, links) = Default::default();
        let (id, board, digests_max) = (config.id(), board.clone(), config.feed_blocks);
        Self { id, board, digester, parts, since_boundary, digests, digests_max, withheld, links }
    }

    /// Output goes on after a seal, perhaps having stopped within a block.
    pub fn resume(&mut self) {
        (self.digester, self.parts, self.since_boundary) = Default::default();
    }

    /// Takes each piece before it is sent, so that a close never arrives ahead of its vouch.
    pub fn add(&mut self, chunk: &Chunk, world: &mut dyn World) {
        let Some((digest, parts)) = self.digester.add(chunk).zip(self.parts.add(chunk)) else {
            return;
        };
        self.withheld.insert(chunk.block, (digest, parts));
        if self.withheld.len() > self.digests_max {
            self.withheld.pop_first();
        }
        let judging = self.board.judging.get();
        let may_vouch = |block| !judging.withholds_vouches || judging.confirmed.contains(&block);
        for (block, (digest, parts)) in
            Vec::from_iter(self.withheld.extract_if(.., |it, _| may_vouch(*it)))
        {
            self.vouch(block, digest, parts, world);
        }
        self.since_boundary = self.since_boundary.then(digest);
        if let (Some(boundary), Lane::Slow) = (chunk.block.number.boundary(), chunk.block.lane) {
            world.send(ToMonitor::Output(boundary, std::mem::take(&mut self.since_boundary)));
        }
    }

    fn vouch(
        &mut self,
        block: BlockId,
        digest: BlockDigest,
        parts: PartDigests,
        world: &mut dyn World,
    ) {
        let message = self.message(vec![(block, digest)]);
        for (link, wants_parts) in &self.links {
            if *wants_parts {
                world.to_link(*link, FromReplica::Parts(vec![(block, parts.clone())]));
            }
            world.to_link(*link, message.clone());
        }
        self.digests.insert(block, (digest, parts));
        if self.digests.len() > self.digests_max {
            self.digests.pop_first();
        }
    }

    pub fn subscribe(
        &mut self,
        link: LinkId,
        from: Option<BlockId>,
        wants_parts: bool,
        world: &mut dyn World,
    ) {
        let known = from.into_iter().flat_map(|from| self.digests.range(from..));
        if wants_parts {
            let parts = known.clone().map(|(block, it)| (*block, it.1.clone()));
            world.to_link(link, FromReplica::Parts(parts.collect()));
        }
        world.to_link(link, self.message(known.map(|(block, it)| (*block, it.0)).collect()));
        self.links.insert(link, wants_parts);
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    fn message(&self, digests: Vec<(BlockId, BlockDigest)>) -> FromReplica {
        let is_sole_voter = self.board.ordering.get().membership.voters.iter().eq([&self.id]);
        FromReplica::Vouches(Vouches { is_sole_voter, digests })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withheld_vouches_are_given_once_they_are_confirmed_or_the_replica_counts_again() {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let (board, mut id) = (Board::default(), BlockId::FIRST);
        let (mut voucher, pen) = (Voucher::new(&config, &board), board.judging.take_pen());
        let steps = [(false, false), (true, false), (true, false), (true, true), (true, false)];
        let given = steps.into_iter().chain([(false, false)]).map(|(withholds, confirms)| {
            pen.post(|it| {
                it.withholds_vouches = withholds;
                it.confirmed.extend(confirms.then_some(BlockId::FIRST..id));
            });
            let close = Some(BlockHead { id, ..BlockHead::default() });
            voucher.add(&Chunk { block: id, close, ..Chunk::default() }, &mut Idle);
            id = id.next();
            voucher.digests.len()
        });
        assert_eq!(Vec::from_iter(given), [1, 1, 1, 3, 3, 6]);
    }
}
