//! Keeps repeated probes from filling a narrow link.
//!
//! While the crate looks for the end of a follower's log, it sends the same entries again for each
//! heartbeat that is answered. The first copy may still be on its way, so repeats go without them. If it was
//! lost, the answer to one of those ends the probing, and the entries are sent again.

use raft::eraftpb::Message;
use std::collections::BTreeMap;

/// For each follower: the term and index of the last probe.
#[derive(Default)]
pub(crate) struct Probes(BTreeMap<u64, (u64, u64)>);

impl Probes {
    pub fn thin(&mut self, probe: &mut Message) {
        let place = (probe.term, probe.index);
        if self.0.insert(probe.to, place) == Some(place) {
            probe.entries.clear();
        }
    }
}
