//! Keeps gateways waiting between a leader's last moment and its chosen successor's first.
//!
//! Slow disks can take seconds over the votes, and Raft is silent meanwhile. So it takes other
//! answers to tell that from a lost majority, in which gateways must refuse.

use crate::engine::Engine;
use kestrel_types::NodeId;
use std::{collections::BTreeMap, time::Duration};

/// Its times are on the [`crate::election::AwakeClock`].
#[derive(Default)]
pub(crate) struct HandingOn {
    /// The term that it led until its successor stood, and until when that one's votes may take.
    pub term_until: Option<(u64, Duration)>,
    answered_at: BTreeMap<NodeId, Duration>,
}

impl HandingOn {
    pub fn answered(&mut self, peer: NodeId, now: Duration) {
        self.answered_at.insert(peer, now);
    }

    /// The term that it may still claim, if a majority has been silent for less than `silence_max`.
    pub fn term(&self, engine: &Engine, now: Duration, silence_max: Duration) -> Option<u64> {
        let (term, until) = self.term_until?;
        let is_there = |id: &&NodeId| {
            **id == engine.id()
                || self.answered_at.get(id).is_some_and(|at| now < *at + silence_max)
        };
        let members = engine.members();
        let has_majority = members.voters.iter().filter(is_there).count() >= members.majority();
        (now < until && has_majority).then_some(term)
    }
}
