//! The latest facts about a replica and its peers, which each stage posts and any may read.
//!
//! They steer pacing, routing and reports. No result depends on them.

use crate::peer::Note;
use kestrel_archive::Blocks;
use kestrel_log::Membership;
use kestrel_types::{node_wire::*, *};
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// How many boundaries' hashes and costs are remembered.
pub(crate) const BOUNDARIES_KEPT: usize = 128;
/// A peer that has been silent for this long no longer counts.
const SILENCE_MAX: Duration = Duration::from_millis(500);
const SAMPLES_KEPT: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Board(Arc<Mutex<Facts>>);

impl Board {
    /// Hold the guard for a few reads or writes only.
    pub fn lock(&self) -> MutexGuard<'_, Facts> {
        self.0.lock()
    }

    /// Raises an alarm with this detail, or with `None` clears it.
    pub fn alarm(&self, name: &'static str, detail: Option<String>) {
        let mut facts = self.lock();
        match detail {
            Some(detail) => facts.alarms.insert(name, detail),
            None => facts.alarms.remove(name),
        };
    }

    /// The most that each thing may take which is kept only for peers that lag.
    pub fn spare_bytes(&self) -> u64 {
        self.lock().spare_bytes.unwrap_or(u64::MAX)
    }

    pub fn time(&self, stage: &'static str, took: Duration) {
        self.lock().timings.entry(stage).or_default().add(took);
    }
}

#[derive(Default)]
pub(crate) struct Facts {
    // From the orderer.
    pub pulse: Pulse,
    pub role: ReplicaRole,
    pub leader: Option<NodeId>,
    pub membership: Membership,
    pub committed: BlockNumber,
    pub commit_index: u64,
    /// The index before the log's first, and the last block that the log does not have whole.
    pub log_start: (u64, BlockNumber),
    pub is_leaving: bool,
    pub consensus_waits_for: Option<String>,

    // From the executor and the stages after it.
    /// Whether the executor has a machine.
    pub executing: bool,
    pub executed: BlockId,
    pub state_bytes: u64,
    pub queued_calls: u32,
    pub vitals: Vitals,
    pub slow_blocks: VecDeque<SlowBlockCost>,
    pub hashes: Hashes,
    /// The digest of all the blocks that led to each boundary, if they were executed here.
    pub outputs: Hashes<BlockDigest>,
    /// The confirmed blocks in its archive.
    pub archive: Blocks,
    pub archive_start: BlockId,
    /// Each block before this one is in the archive, or is left to peers to give.
    pub archived_before: BlockId,
    /// Whether it lacks blocks that a peer has, or may have.
    pub archive_is_owed: bool,
    /// Whether trimming the log could end the last way to get some of those.
    pub archive_needs_log: bool,
    pub spare_bytes: Option<u64>,

    // From the checkpointer.
    pub runs_after: Boundary,
    pub saved: Boundary,
    pub checkpoint: Boundary,
    /// The log's index at the checkpoint, or 0 if that is damaged.
    pub checkpoint_index: u64,
    pub checkpoints: u64,
    pub state_waits_for: Option<String>,
    /// When the last load ended, and the block that it reached.
    pub loaded: (Duration, BlockNumber),

    // From the monitor.
    /// Whether it has caught up since it last skipped blocks.
    pub level: bool,
    pub diverged: bool,
    /// Whether peers have other hashes, of which none prevails.
    pub disputed: bool,
    /// A second replica has confirmed its state up to this boundary, and none contests its output.
    pub agreed: Boundary,
    /// The blocks executed here whose digests a second replica shares.
    pub confirmed: Blocks,
    pub peers: BTreeMap<NodeId, (Duration, Note)>,

    pub timings: BTreeMap<&'static str, Samples>,
    pub alarms: BTreeMap<&'static str, String>,
}

impl Facts {
    /// Whether gateways may rely on its feed and its answers.
    pub fn serves(&self) -> bool {
        self.has_sound_state() && self.level && self.role != ReplicaRole::Rejoining
    }

    /// Whether it executes, and has no reason to doubt its results.
    pub fn has_sound_state(&self) -> bool {
        self.executing && !self.diverged && !self.disputed
    }

    /// Notes a state that was loaded or adopted, as only agreed ones are. What was computed beyond
    /// it will be computed anew.
    pub fn take_state(&mut self, boundary: Boundary, hash: StateHash) {
        self.hashes.0.retain(|at, _| *at < boundary);
        self.outputs.0.retain(|at, _| *at <= boundary);
        if boundary.0 > 0 {
            self.hashes.add(boundary, hash);
        }
        self.confirmed =
            &self.confirmed & &[BlockId::default()..last_block(boundary).next()].into();
        self.agreed = boundary;
    }

    /// Whether it would still have the state and every block if all its peers were gone. A vote
    /// never waits for that. Removing a member, promoting one and being called ready do.
    pub fn is_whole(&self) -> bool {
        let can_restart = self.checkpoint_index >= self.log_start.0;
        self.has_sound_state() && can_restart && !self.archive_is_owed && !self.is_leaving
    }

    /// A peer's latest note, unless it has gone silent.
    pub fn note_of(&self, peer: NodeId, now: Duration) -> Option<&Note> {
        self.peers.get(&peer).filter(|(heard, _)| now < *heard + SILENCE_MAX).map(|(_, note)| note)
    }

    /// The latest notes of the peers that are alive and have not diverged.
    pub fn sound_peers(&self, now: Duration) -> impl Iterator<Item = (NodeId, &Note)> + Clone {
        let sound = move |heard: Duration, note: &Note| now < heard + SILENCE_MAX && !note.diverged;
        self.peers.iter().filter(move |(_, it)| sound(it.0, &it.1)).map(|(id, it)| (*id, &it.1))
    }
}

/// One replica's hashes at recent boundaries.
#[derive(Clone, Default)]
pub(crate) struct Hashes<T = StateHash>(pub BTreeMap<Boundary, T>);

impl<T> Hashes<T> {
    pub fn add(&mut self, boundary: Boundary, hash: T) {
        if self.0.len() == BOUNDARIES_KEPT && !self.0.contains_key(&boundary) {
            self.0.pop_first();
        }
        self.0.insert(boundary, hash);
    }
}

#[derive(Clone, Default)]
pub(crate) struct Samples {
    count: u64,
    total_us: u64,
    recent_us: VecDeque<u64>,
}

impl Samples {
    fn add(&mut self, took: Duration) {
        if self.recent_us.len() == SAMPLES_KEPT {
            self.recent_us.pop_front();
        }
        self.recent_us.push_back(took.as_micros() as u64);
        self.total_us += took.as_micros() as u64;
        self.count += 1;
    }

    pub fn summary(mut self, stage: &str) -> Timing {
        let sorted = self.recent_us.make_contiguous();
        sorted.sort_unstable();
        let at = |percent: usize| sorted[(sorted.len() - 1) * percent / 100];
        let (p50_us, p99_us, max_us) = (at(50), at(99), at(100));
        let Self { count, total_us, .. } = self;
        Timing { stage: stage.into(), count, total_us, p50_us, p99_us, max_us }
    }
}

/// The last block before a boundary's state: its slow block, or nothing for boundary 0.
pub(crate) fn last_block(boundary: Boundary) -> BlockId {
    let lane = if boundary.0 == 0 { Lane::Fast } else { Lane::Slow };
    BlockId { number: boundary.block(), lane }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a sound follower serves, and whether it is whole, after one change.
    fn after(change: fn(&mut Facts)) -> (bool, bool) {
        let mut facts = Facts { executing: true, level: true, ..Facts::default() };
        (facts.role, facts.checkpoint_index, facts.log_start.0) = (ReplicaRole::Follower, 30, 30);
        change(&mut facts);
        (facts.serves(), facts.is_whole())
    }

    #[test]
    fn a_replica_answers_only_with_its_state_and_is_whole_only_with_its_archive_too() {
        assert_eq!(after(|_| {}), (true, true));
        assert_eq!(after(|it| it.executing = false), (false, false), "without a state");
        assert_eq!(after(|it| it.diverged = true), (false, false), "with a wrong state");
        assert_eq!(after(|it| it.disputed = true), (false, false), "with a contested state");
        assert!(!after(|it| it.level = false).0, "behind the log");
        assert!(!after(|it| it.role = ReplicaRole::Rejoining).0, "in doubt");
        assert_eq!(after(|it| it.archive_is_owed = true), (true, false), "without the archive");
        assert_eq!(after(|it| it.checkpoint_index = 29), (true, false), "unable to restart");
        assert_eq!(after(|it| it.is_leaving = true), (true, false), "about to stop");
    }
}
