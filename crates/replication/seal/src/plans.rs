//! How far a leader's followers have planned. They give the gateways their feeds, so orders wait for them too.

use kestrel_types::{Boundary, NodeId};
use std::collections::BTreeMap;

/// Each follower's last word: a boundary, and how many of its first calls have plans there.
#[derive(Default)]
pub struct Plans(BTreeMap<NodeId, (Boundary, u32)>);

impl Plans {
    /// Notes what a follower says.
    pub fn hear(&mut self, follower: NodeId, boundary: Boundary, calls: u32) {
        self.0.insert(follower, (boundary, calls));
    }

    /// The calls that the faster half of the followers have planned. Answers need a second replica, but one
    /// that is in trouble must not hold back everyone's calls. Nor do those that have told nothing of this boundary.
    pub fn shared(&self, boundary: Boundary) -> u32 {
        let told = self.0.values().filter(|(of, _)| *of == boundary);
        let mut counts = Vec::from_iter(told.map(|(_, calls)| *calls));
        counts.sort_unstable();
        counts.get(counts.len() / 2).copied().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trial_goes_by_the_faster_half_of_the_followers_that_have_told_of_its_boundary() {
        let shared = |told: &[(u64, u32)]| {
            let mut plans = Plans::default();
            for (id, (boundary, calls)) in (2..).zip(told) {
                plans.hear(NodeId(id), Boundary(*boundary), *calls);
            }
            plans.shared(Boundary(7))
        };
        assert_eq!(shared(&[(7, 900), (7, 0), (7, 600), (7, 10)]), 600);
        assert_eq!(shared(&[(7, 900), (7, 10)]), 900);
        assert_eq!(shared(&[(6, 900), (6, 900), (7, 10)]), 10);
        assert_eq!(shared(&[(6, 10)]), u32::MAX);
    }
}
