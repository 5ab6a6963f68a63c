//! How much longer than the leader its followers take to settle. All settle the same calls, so their
//! times can be compared block by block.

use kestrel_types::{Boundary, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The boundaries that are compared.
const COMPARED: usize = 5;

#[derive(Default)]
pub(super) struct Pace {
    /// The last boundaries that it has led through, and what each took to settle.
    led: VecDeque<(Boundary, u64)>,
    peers: BTreeMap<NodeId, BTreeMap<Boundary, u64>>,
}

impl Pace {
    pub fn hear(&mut self, peer: NodeId, boundary: Boundary, settle_us: u64) {
        let times = self.peers.entry(peer).or_default();
        times.insert(boundary, settle_us);
        times.retain(|at, _| at.0 + 2 * COMPARED as u64 > boundary.0);
    }

    /// Notes a boundary of its own. `binds` is whether it leads, and its settling is what limits
    /// the venue.
    pub fn note(&mut self, boundary: Boundary, settle_us: u64, binds: bool) {
        self.led.push_back((boundary, settle_us));
        // Followers have yet to settle the newest.
        let kept = if binds { COMPARED + 1 } else { 0 };
        self.led.drain(..self.led.len().saturating_sub(kept));
    }

    /// How much longer than this leader the faster half of these voters usually takes. Answers need
    /// a second replica, but one that is in trouble must not hold back everyone's calls.
    pub fn followers_delay(&self, voters: impl Iterator<Item = NodeId> + Clone) -> Duration {
        fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
            let mut values = Vec::from_iter(values);
            values.sort_unstable();
            values.get(values.len().checked_sub(1)? / 2).copied()
        }
        let delays = self.led.iter().filter_map(|(boundary, own)| {
            let theirs = voters.clone().filter_map(|id| self.peers.get(&id)?.get(boundary));
            Some(median(theirs.copied())?.saturating_sub(*own))
        });
        Duration::from_micros(median(delays).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_allows_for_most_followers_but_not_for_one_in_trouble() {
        let delay = |followers: [u64; 4]| {
            let mut pace = Pace::default();
            for boundary in (1..=3).map(Boundary) {
                pace.note(boundary, 60, true);
                (2..).zip(followers).for_each(|(id, took)| pace.hear(NodeId(id), boundary, took));
            }
            pace.followers_delay((1..=5).map(NodeId)).as_micros()
        };
        assert_eq!([[75, 80, 90, 900], [50, 55, 58, 900]].map(delay), [20, 0]);
    }
}
