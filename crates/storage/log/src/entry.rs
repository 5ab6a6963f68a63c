//! What the log holds, and the summary of a prefix that lets the prefix be dropped.

use crate::{format::VERSION, version_1};
use kestrel_types::codec::{self, Malformed, Packed};
use kestrel_types::{
    BLOCKS_PER_BOUNDARY, BlockId, BlockNumber, Boundary, Entry, Lane, Millis, NodeId, Rules,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// An entry with its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Its place, from 1.
    pub index: u64,
    /// The term of the leader that made it.
    pub term: u64,
    /// What it says.
    pub body: Body,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Nothing: a leader's first entry.
    Noop,
    /// The cluster's members from the moment that this entry commits.
    Members(Membership),
    /// Input to the state machine.
    Venue(Entry),
}

impl LogEntry {
    /// Roughly the bytes that it takes, in memory or on disk.
    pub fn size(&self) -> u64 {
        const OVERHEAD_BYTES: u64 = 64;
        match &self.body {
            Body::Venue(Entry::Requests(run)) => OVERHEAD_BYTES + run.bytes().len() as u64,
            _ => OVERHEAD_BYTES,
        }
    }

    /// Drops its requests. The outline that remains still advances a [`Position`].
    pub fn reduce_to_outline(&mut self) {
        if let Body::Venue(Entry::Requests(run)) = &mut self.body {
            *run = Packed::default();
        }
    }
}

/// Who belongs to the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The index of the entry that set it.
    pub index: u64,
    /// Those whose majority commits and elects.
    pub voters: BTreeSet<NodeId>,
    /// Those who only follow.
    pub observers: BTreeSet<NodeId>,
    /// Where to reach the members that were added after the cluster's creation.
    pub addresses: BTreeMap<NodeId, String>,
    /// Those who were members once. Their ids are never used again.
    pub removed: BTreeSet<NodeId>,
}

impl Membership {
    /// The voters, then the observers.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.voters.iter().chain(&self.observers).copied()
    }

    /// Whether a replica is a voter or an observer.
    pub fn contains(&self, id: NodeId) -> bool {
        self.voters.contains(&id) || self.observers.contains(&id)
    }

    /// The fewest voters that make a majority.
    pub fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }
}

/// Where a log stands in the rhythm of blocks and boundaries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Whether it has its genesis.
    pub begun: bool,
    /// The last block closed.
    pub block: BlockNumber,
    /// The venue's time.
    pub time: Millis,
    /// The boundary that awaits its seal, with the calls that are logged as settling at it.
    pub settling: Option<(Boundary, u32)>,
    /// The rules in force.
    pub rules: Rules,
    /// The boundary after which they were activated.
    pub rules_since: Boundary,
    /// Whether no block has begun since the genesis or the last seal, so that rules may change.
    pub at_boundary: bool,
}

impl Cursor {
    /// The last block that has ended.
    pub fn last_block(&self) -> BlockId {
        let is_sealed = self.block.boundary().is_some_and(|it| it.0 > 0) && self.settling.is_none();
        BlockId { number: self.block, lane: if is_sealed { Lane::Slow } else { Lane::Fast } }
    }

    /// Moves past an entry.
    pub fn advance(&mut self, entry: &Entry) {
        self.at_boundary =
            matches!(entry, Entry::Genesis(_) | Entry::Seal { .. } | Entry::Activate(_));
        match *entry {
            Entry::Genesis(ref genesis) => (self.begun, self.time) = (true, genesis.time),
            Entry::Requests(_) | Entry::Lineup(_) | Entry::Overran { .. } => {}
            Entry::Fork(_) | Entry::Branch(_) | Entry::Amend(_) | Entry::Addendum(_) => {}
            Entry::Restore(_) | Entry::Retake(_) => {}
            Entry::Close { block, time } => {
                (self.block, self.time) = (block, time);
                self.settling = block.boundary().map(|boundary| (boundary, 0));
            }
            Entry::Settle { boundary, calls } => self.settling = Some((boundary, calls)),
            Entry::Seal { .. } => self.settling = None,
            Entry::Activate(rules) => {
                (self.rules, self.rules_since) =
                    (rules, Boundary(self.block.0 / BLOCKS_PER_BOUNDARY));
            }
        }
    }
}

/// All that consensus needs to know of the log up to an index. The default is the empty log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The last entry covered.
    pub index: u64,
    /// That entry's term.
    pub term: u64,
    /// The members.
    pub membership: Membership,
    /// The blocks.
    pub cursor: Cursor,
}

/// Why stored bytes give no [`Position`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPosition {
    /// They are damaged.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// A later build wrote them.
    #[error("a log position has format version {0}, but this build reads up to {VERSION}")]
    Version(u64),
}

impl Position {
    /// Its bytes for storing outside the log. Version 1 began with an index, which was never 0, so
    /// a 0 announces a version.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(0u8, VERSION, self))
    }

    /// Reads what this or any earlier build stored.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadPosition> {
        let [0, versioned @ ..] = bytes else {
            return Ok(codec::decode::<version_1::Position>(bytes)?.into());
        };
        match codec::decode_prefix(versioned)? {
            (VERSION, rest) => Ok(codec::decode(rest)?),
            (version, _) => Err(BadPosition::Version(version)),
        }
    }

    /// Moves past the next entry.
    ///
    /// # Panics
    /// If it is not the next entry.
    pub fn advance(&mut self, entry: &LogEntry) {
        assert_eq!(entry.index, self.index + 1, "a gap in the log");
        (self.index, self.term) = (entry.index, entry.term);
        match &entry.body {
            Body::Noop => {}
            Body::Members(membership) => self.membership.clone_from(membership),
            Body::Venue(entry) => self.cursor.advance(entry),
        }
    }
}
