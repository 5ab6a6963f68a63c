//! Where each stage posts the latest facts about itself, for any other to read.
//!
//! They steer pacing, routing and reports. What allows a step that cannot be undone is sent as a
//! message instead: that a state is agreed, a block confirmed or recorded, or the replica whole.

mod facts;
mod samples;

pub(crate) use facts::*;

use kestrel_types::{node_wire::*, *};
use parking_lot::Mutex;
use samples::Samples;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How many boundaries' hashes and costs are remembered.
pub(crate) const BOUNDARIES_KEPT: usize = 128;

/// Matching pauses while the stages behind it have more blocks than this to hash, save, publish or archive.
pub(crate) const BACKLOG_BLOCKS_MAX: u64 = 80;

/// One stage's facts.
#[derive(Default)]
pub(crate) struct Posted<T> {
    latest: Arc<Mutex<Arc<T>>>,
    has_writer: AtomicBool,
}

/// The only way to change them.
pub(crate) struct Pen<T>(Arc<Mutex<Arc<T>>>);

impl<T> Posted<T> {
    /// As they are now. Holding them keeps no writer waiting.
    pub fn get(&self) -> Arc<T> {
        self.latest.lock().clone()
    }

    pub fn take_pen(&self) -> Pen<T> {
        assert!(!self.has_writer.swap(true, Relaxed), "facts have one writer");
        Pen(self.latest.clone())
    }
}

impl<T: Clone> Pen<T> {
    pub fn post<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        change(Arc::make_mut(&mut self.0.lock()))
    }
}

pub(crate) type Board = Arc<Sections>;

#[derive(Default)]
pub(crate) struct Sections {
    pub ordering: Posted<Ordering>,
    pub placing: Posted<Placing>,
    /// The timekeeper's: how many milliseconds this host's clock is ahead of the venue's time.
    pub clock_lead: Posted<i64>,
    /// The recorder's, while it copies old records.
    pub copying: Posted<Option<CopyProgress>>,
    /// When the log's writer began the write that it is in.
    pub syncing_since: Posted<Option<Duration>>,
    pub executing: Posted<Executing>,
    /// The publisher's last block.
    pub executed: Posted<BlockId>,
    /// The publisher's too.
    pub work: Posted<Option<crate::orderer::Work>>,
    pub archiving: Posted<Archiving>,
    pub space: Posted<Space>,
    /// The monitor's, since that stage goes on while the volume is full.
    pub spare: Posted<Option<u64>>,
    pub saving: Posted<Saving>,
    pub shipping: Posted<crate::backup::Shipping>,
    pub basing: Posted<crate::backup::Basing>,
    pub mending: Posted<crate::backup::Mending>,
    pub judging: Posted<Judging>,
    pub notes: Posted<Notes>,
    timings: Mutex<BTreeMap<&'static str, Samples>>,
    alarms: Mutex<BTreeMap<&'static str, String>>,
}

impl Sections {
    /// Whether gateways may rely on its feed and its answers.
    pub fn serves(&self) -> bool {
        let is_in_doubt = self.ordering.get().role == ReplicaRole::Rejoining;
        self.has_sound_state() && self.is_level() && !is_in_doubt
    }

    /// Whether it executes, and has no reason to doubt its results.
    pub fn has_sound_state(&self) -> bool {
        let judging = self.judging.get();
        self.executing.get().has_machine && !judging.diverged && !judging.disputed
    }

    /// Whether it has caught up since it last skipped blocks.
    pub fn is_level(&self) -> bool {
        self.judging.get().level_after == Some(self.saving.get().skips)
    }

    /// By how many blocks the stages behind matching trail one. A boundary counts whole.
    pub fn backlog(&self, head: BlockNumber) -> u64 {
        let unsaved = (head.0 / BLOCKS_PER_BOUNDARY).saturating_sub(self.saving.get().saved.0);
        let unarchived = head.0.saturating_sub(self.archiving.get().end.number.0);
        unarchived.max(unsaved * BLOCKS_PER_BOUNDARY)
    }

    /// The most that each thing may take which is kept only for peers that lag, or for the backup.
    pub fn spare_bytes(&self) -> u64 {
        self.spare.get().unwrap_or(u64::MAX)
    }

    /// Raises an alarm with this detail, or with `None` clears it.
    pub fn alarm(&self, name: &'static str, detail: Option<String>) {
        match detail {
            Some(detail) => self.alarms.lock().insert(name, detail),
            None => self.alarms.lock().remove(name),
        };
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let alarm = |(name, detail): (&&str, &String)| Alarm {
            name: (*name).into(),
            detail: detail.clone(),
        };
        self.alarms.lock().iter().map(alarm).collect()
    }

    pub fn time(&self, stage: &'static str, took: Duration) {
        self.timings.lock().entry(stage).or_default().add(took);
    }

    pub fn timings(&self) -> Vec<Timing> {
        let timings = self.timings.lock().clone();
        timings.into_iter().map(|(stage, samples)| samples.summary(stage)).collect()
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

    /// Whether a sound follower serves after one change.
    fn serves_after(change: fn(&mut Ordering, &mut Executing, &mut Judging)) -> bool {
        let mut ordering = Ordering { role: ReplicaRole::Follower, ..<_>::default() };
        let mut executing = Executing { has_machine: true, ..<_>::default() };
        let mut judging = Judging { level_after: Some(0), ..<_>::default() };
        change(&mut ordering, &mut executing, &mut judging);
        let board = Board::default();
        board.ordering.take_pen().post(|it| *it = ordering);
        board.executing.take_pen().post(|it| *it = executing);
        board.judging.take_pen().post(|it| *it = judging);
        board.serves()
    }

    #[test]
    fn a_replica_answers_only_with_a_sound_state_that_is_level() {
        assert!(serves_after(|_, _, _| {}));
        assert!(!serves_after(|_, it, _| it.has_machine = false), "without a state");
        assert!(!serves_after(|_, _, it| it.diverged = true), "with a wrong state");
        assert!(!serves_after(|_, _, it| it.disputed = true), "with a contested state");
        assert!(!serves_after(|_, _, it| it.level_after = None), "behind the log");
        assert!(!serves_after(|it, _, _| it.role = ReplicaRole::Rejoining), "in doubt");
    }
}
