//! Slows admission while the stages behind matching fall behind, so that matching need not pause for them.
//!
//! A pause lasts until the archive has got through the large blocks that it holds, which takes many seconds. So the
//! leader lets in less the further a majority is behind. A minority that is slow, the leader included, slows nobody: it
//! pauses, and a leader then makes way.

use crate::board::BACKLOG_BLOCKS_MAX;
use kestrel_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Stages that are further behind, in blocks, have more than a stall to make up.
pub(super) const ONSET: u64 = 20;
/// It always lets in this much, which is more than the peak load. Less would not be what holds those stages up.
const BYTES_PER_S_MIN: u64 = 8 << 20;
/// The most time whose allowance can be saved up.
const BURST: Duration = Duration::from_millis(40);
const MEASURED: Duration = Duration::from_millis(500);
const REPORT_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Brake {
    backlogs: BTreeMap<NodeId, (Duration, u64)>,
    /// The bytes of requests that have been executed since some time.
    executed: (Duration, u64),
    /// As it last was while the brake was off.
    free_bytes_per_s: u64,
    /// What may be let in. None while it is off.
    credit: Option<i64>,
    ticked_at: Duration,
}

impl Brake {
    /// Notes by how many blocks a replica's stages are behind its matching.
    pub fn hear(&mut self, now: Duration, id: NodeId, backlog: u64) {
        self.backlogs.insert(id, (now, backlog));
    }

    pub fn executed(&mut self, bytes: u64) {
        self.executed.1 += bytes;
    }

    pub fn admitted(&mut self, bytes: u64) {
        self.credit = self.credit.map(|it| it - bytes as i64);
    }

    pub fn holds(&self) -> bool {
        self.credit.is_some_and(|it| it <= 0)
    }

    pub fn tick(&mut self, now: Duration, voters: &BTreeSet<NodeId>) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now));
        self.backlogs
            .retain(|id, (at, it)| *it > ONSET && now < *at + REPORT_LIFE && voters.contains(id));
        let mut backlogs = Vec::from_iter(self.backlogs.values().map(|it| it.1));
        backlogs.sort_unstable_by(|a, b| b.cmp(a));
        let backlog = backlogs.get(voters.len() / 2);
        if let (since, bytes) = self.executed
            && now >= since + MEASURED
        {
            self.executed = (now, 0);
            if backlog.is_none() {
                self.free_bytes_per_s = bytes * 1_000 / (now - since).as_millis() as u64;
            }
        }
        self.credit = backlog.map(|backlog| {
            let room = BACKLOG_BLOCKS_MAX.saturating_sub(*backlog);
            let rate =
                (self.free_bytes_per_s * room / (BACKLOG_BLOCKS_MAX - ONSET)).max(BYTES_PER_S_MIN);
            let allowance = |time: Duration| (rate as u128 * time.as_micros() / 1_000_000) as i64;
            (self.credit.unwrap_or(0) + allowance(passed.min(BURST))).min(allowance(BURST))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Offers three voters so many kB a millisecond for two minutes, of which `slow` of them archive only so many. Gives
    /// the longest backlog, and the least that was let in over a second.
    fn flood(offered_kb: u64, archived_kb: u64, slow: u64) -> (u64, u64) {
        let (mut brake, voters) = (Brake::default(), (1..=3).map(NodeId).collect());
        let (mut blocks, mut open, mut longest) = (VecDeque::<u64>::new(), 0, 0);
        let admitted = Vec::from_iter((1..=120_000).map(|ms| {
            let now = Duration::from_millis(ms);
            brake.tick(now, &voters);
            let kb = if brake.holds() { 0 } else { offered_kb };
            brake.admitted(kb * 1_000);
            brake.executed(kb * 1_000);
            open += kb;
            if ms % 100 == 0 {
                blocks.push_back(std::mem::take(&mut open));
                longest = longest.max(blocks.len() as u64);
                (1..=slow).for_each(|id| brake.hear(now, NodeId(id), blocks.len() as u64));
            }
            blocks.iter_mut().take(1).for_each(|it| *it = it.saturating_sub(archived_kb));
            blocks.pop_front_if(|it| *it == 0);
            kb
        }));
        (longest, admitted.chunks(1_000).map(|it| it.iter().sum::<u64>() / 1_000).min().unwrap())
    }

    #[test]
    fn archives_that_carry_half_of_a_flood_or_more_never_pause_matching() {
        for archived_kb in [20, 30, 38] {
            let (longest, least) = flood(40, archived_kb, 2);
            assert!(longest < BACKLOG_BLOCKS_MAX, "{longest} blocks behind");
            assert!(least >= archived_kb / 3, "only {least} MB a second were let in");
        }
    }

    #[test]
    fn neither_a_slow_minority_nor_the_usual_peak_is_braked() {
        assert_eq!([flood(40, 20, 1).1, flood(8, 1, 3).1], [40, 8]);
    }
}
