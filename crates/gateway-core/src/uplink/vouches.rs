//! What each replica says that the blocks not yet released should be.
//!
//! A vouch outlives its link: what a replica computed stays true when it dies.

use kestrel_types::{BlockDigest, BlockId, NodeId, agreement};
use std::collections::BTreeMap;

/// More than a feed can go back, so the oldest are of no use once there are this many.
const BLOCKS_MAX: usize = 8_192;

#[derive(Debug, Default)]
pub(super) struct Tally(BTreeMap<BlockId, BTreeMap<NodeId, BlockDigest>>);

impl Tally {
    /// A replica that has executed a block again speaks for it anew, and still only once.
    pub fn add(&mut self, node: NodeId, block: BlockId, digest: BlockDigest) {
        self.0.entry(block).or_default().insert(node, digest);
        if self.0.len() > BLOCKS_MAX {
            self.0.pop_first();
        }
    }

    pub fn forget_before(&mut self, block: BlockId) {
        self.0 = self.0.split_off(&block);
    }

    pub fn of(&self, node: NodeId, block: BlockId) -> Option<BlockDigest> {
        self.0.get(&block)?.get(&node).copied()
    }

    pub fn agreed(&self, block: BlockId, sole_voter: Option<NodeId>) -> Option<BlockDigest> {
        let digests = Vec::from_iter(self.0.get(&block)?.iter().map(|(node, it)| (*node, *it)));
        agreement::agreed(&digests, sole_voter, BlockDigest::eq).copied()
    }

    /// Whether replicas agree on the newest blocks, after `block`.
    pub fn agree_after(&self, block: BlockId, sole_voter: Option<NodeId>) -> bool {
        self.0.range(block.next()..).rev().any(|(at, _)| self.agreed(*at, sole_voter).is_some())
    }

    /// The replicas that give another digest for a block.
    pub fn dissenters(&self, block: BlockId, agreed: BlockDigest) -> impl Iterator<Item = NodeId> {
        let all = self.0.get(&block).into_iter().flatten();
        all.filter(move |(_, digest)| **digest != agreed).map(|(node, _)| *node)
    }
}
