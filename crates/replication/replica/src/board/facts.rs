//! What each stage says of itself.

use crate::{orderer::Lack, peer::Note};
use kestrel_archive::Blocks;
use kestrel_log::Membership;
use kestrel_types::{node_wire::*, *};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A peer that has been silent for this long no longer counts.
const SILENCE_MAX: Duration = Duration::from_millis(500);

/// The orderer's.
#[derive(Clone, Default)]
pub(crate) struct Ordering {
    pub pulse: Pulse,
    pub role: ReplicaRole,
    pub leader: Option<NodeId>,
    pub membership: Membership,
    pub committed: BlockNumber,
    /// The last committed entry that can be read from the log.
    pub stored_commit: u64,
    /// The index before the log's first, and the last block that the log does not have whole.
    pub log_start: (u64, BlockNumber),
    pub waits_for: Option<String>,
    /// What keeps the replica from being whole.
    pub lacks: Option<Lack>,
}

/// The orderer's too.
#[derive(Clone, Default)]
pub(crate) struct Placing {
    /// To each member that answers.
    pub round_trips: BTreeMap<NodeId, RoundTrip>,
    pub lead: Option<Lead>,
}

/// The executor's.
#[derive(Clone, Default)]
pub(crate) struct Executing {
    pub has_machine: bool,
    /// What fetching has to beat, since it last gave its machine up for that.
    pub rival: crate::chase::Rival,
    pub state_bytes: u64,
    pub calls: CallQueue,
    pub vitals: Vitals,
    /// As [`kestrel_machine::Machine::takes_addenda`], at its last seal.
    pub takes_addenda: bool,
    /// Whether its state lacks something that the replica's records tell, once that is known.
    pub lacks_addendum: Option<bool>,
    pub slow_blocks: VecDeque<SlowBlockCost>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct CallQueue {
    pub length: u32,
    /// When its oldest call was queued here, and after which block.
    pub since: Option<(Duration, BlockNumber)>,
}

/// The archivist's.
#[derive(Clone, Default)]
pub(crate) struct Archiving {
    /// The confirmed blocks in its archive.
    pub offered: Blocks,
    /// Those, and the blocks that its records have.
    pub kept: Blocks,
    pub start: BlockId,
    /// Each block before this one is in the archive, or is left to peers to give.
    pub end: BlockId,
    /// The same, but an archived block counts only once it is confirmed.
    pub confirmed_end: BlockId,
    /// Whether a skip ahead must wait, since the log may be all that can confirm some of its blocks.
    pub holds_skip: bool,
}

/// The archivist's too, of the volume.
#[derive(Clone, Default)]
pub(crate) struct Space {
    pub records: crate::room::Outlook,
}

/// The checkpointer's.
#[derive(Clone, Default)]
pub(crate) struct Saving {
    pub runs_after: Boundary,
    pub saved: Boundary,
    /// A second replica has confirmed its runs up to here, and it offers no others.
    pub agreed: Boundary,
    pub checkpoint: Boundary,
    pub checkpoints: u64,
    pub waits_for: Option<String>,
    /// When the last load ended, and the block that it reached.
    pub loaded: (Duration, BlockNumber),
    /// Rises whenever blocks are skipped.
    pub skips: u64,
}

/// The monitor's.
#[derive(Clone, Default)]
pub(crate) struct Judging {
    /// [`Saving::skips`] when the replica last caught up.
    pub level_after: Option<u64>,
    pub diverged: bool,
    /// Whether peers have other hashes, of which none prevails.
    pub disputed: bool,
    /// Whether it leaves vouching to replicas of an earlier release, and to another of its own.
    pub withholds_vouches: bool,
    /// The blocks whose output a replica that counts has confirmed. Their vouches are never withheld.
    pub confirmed: kestrel_archive::Blocks,
    /// While it leads: how much longer than here a slow block has lately taken on most replicas.
    pub followers_delay: Duration,
}

/// Each peer's latest note, and when the monitor heard it.
#[derive(Clone, Default)]
pub(crate) struct Notes(pub BTreeMap<NodeId, (Duration, Note)>);

impl Notes {
    /// A peer's, unless it has gone silent.
    pub fn of(&self, peer: NodeId, now: Duration) -> Option<&Note> {
        self.0.get(&peer).filter(|(heard, _)| now < *heard + SILENCE_MAX).map(|(_, note)| note)
    }

    /// Those of the peers that are alive and have not diverged.
    pub fn sound(&self, now: Duration) -> impl Iterator<Item = (NodeId, &Note)> + Clone {
        let sound = move |heard: Duration, note: &Note| now < heard + SILENCE_MAX && !note.diverged;
        self.0.iter().filter(move |(_, it)| sound(it.0, &it.1)).map(|(id, it)| (*id, &it.1))
    }
}
