//! Keeps repeated probes from filling a narrow link.
//!
//! While the crate looks for the end of a follower's log, it sends the same entries again for each
//! heartbeat that is answered. The first copy may still be on its way, so most repeats go without them.

use raft::eraftpb::Message;
use std::collections::BTreeMap;

/// So many copies are whole, in case some are lost, and after them one in so many.
const WHOLE_FIRST: u32 = 3;
const WHOLE_EVERY: u32 = 32;

/// For each follower: the term and index of the last probe, and how often it was sent.
#[derive(Default)]
pub(crate) struct Probes(BTreeMap<u64, ((u64, u64), u32)>);

impl Probes {
    pub fn thin(&mut self, probe: &mut Message) {
        let (last, count) = self.0.entry(probe.to).or_default();
        let is_repeat = std::mem::replace(last, (probe.term, probe.index)) == *last;
        *count = if is_repeat { count.wrapping_add(1) } else { 0 };
        if *count >= WHOLE_FIRST && !count.is_multiple_of(WHOLE_EVERY) {
            probe.entries.clear();
        }
    }
}
