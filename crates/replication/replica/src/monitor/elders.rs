//! Whose results count while a cluster runs two releases.
//!
//! Replicas of one release share its faults, so two of them are no second opinion. Those of an earlier
//! release, the *elders*, agree among themselves whatever this one does. So for as long as two of them
//! keep up, the others never agree with each other: they keep unconfirmed hashes to themselves, go only
//! by the elders', and let one of their number vouch. That one spares clients a wait if an elder fails. The rest
//! vouch for a block once an elder has confirmed it, which serves a gateway that cannot reach the elders.

use crate::board::Notes;
use kestrel_types::*;
use std::{collections::BTreeSet, time::Duration};

/// A replica that is more blocks behind this one is not waited for.
const BEHIND_MAX: u64 = BLOCKS_PER_BOUNDARY;

/// The peers whose last link was of an earlier release.
#[derive(Default)]
pub(super) struct Elders(BTreeSet<NodeId>);

/// What this replica's own results count for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Voice {
    #[default]
    Full,
    /// It defers to the elders, and vouches for its release.
    Speaker,
    Silent,
}

impl Elders {
    pub fn note_link(&mut self, peer: NodeId, version: LinkVersion) {
        let is_earlier = version < LinkVersions::SPOKEN.newest;
        _ = if is_earlier { self.0.insert(peer) } else { self.0.remove(&peer) };
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.0.contains(&peer)
    }

    /// That of a replica which has executed a block.
    pub fn voice(
        &self,
        (id, executed): (NodeId, BlockNumber),
        notes: &Notes,
        now: Duration,
    ) -> Voice {
        let level = notes.sound(now).filter(|it| it.1.executed.0 + BEHIND_MAX >= executed.0);
        let (elders, others): (Vec<_>, Vec<_>) = level.map(|it| it.0).partition(|it| self.has(*it));
        match elders.len() {
            0 | 1 => Voice::Full,
            _ if others.iter().any(|other| *other < id) => Voice::Silent,
            _ => Voice::Speaker,
        }
    }
}
