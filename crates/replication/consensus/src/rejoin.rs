//! How a replica whose disk is in doubt learns a bound on what it may have forgotten.
//!
//! Until it has that [`Cover`], it ignores Raft altogether. With it, it follows. The doubt is over
//! once its log reaches the cover. Its state and archive have no part in that: they may need a leader.
//!
//! Only a leader can send it the log, so after a power loss on all, replicas must elect one while
//! still in doubt. They back only candidates whose log reaches the cover. One that is known to have
//! lost data leaves even that to the others, if they are a majority.
//!
//! There are two ways to a cover, and neither relies on clocks. One is the [`Roll`] call. The other
//! is a *barrier*: a leader commits, without this replica, an entry that it made after this
//! replica started. Whatever this replica acknowledged before is then in that leader's log or can
//! never commit, and a candidate that holds its forgotten vote lacks the entry and cannot win.
//!
//! Either way, enough peers have by then stored this replica's new incarnation that no majority
//! can form with an earlier one. `crates/testing/rejoin-model` checks these rules exhaustively.

mod roll;

use crate::Config;
use crate::message::{Cover, EntryId, Report};
use kestrel_types::{BlockNumber, NodeId};
use roll::Roll;
use std::collections::BTreeSet;

pub(crate) struct Rejoin {
    id: NodeId,
    /// Whom to ask, besides the voters that answers name.
    peers: BTreeSet<NodeId>,
    roll: Roll,
    barrier: Option<EntryId>,
    cover: Option<Cover>,
}

impl Rejoin {
    /// `own` is what this replica would tell another.
    pub fn new(config: &Config, own: &Report) -> Self {
        let (id, peers) = (config.id, config.peers.iter().copied().collect());
        let roll = Roll::new(id, own, config.successors.clone());
        Self { id, peers, roll, barrier: None, cover: None }
    }

    /// Asks a caller too from now on. Every voter that this replica knows of may have been replaced.
    pub fn meet(&mut self, caller: NodeId) {
        self.peers.insert(caller);
    }

    pub fn cover(&self) -> Option<Cover> {
        self.cover
    }

    /// The voters to found a cluster with, unless this replica's empty disk counts as lost.
    pub fn founders(&self) -> Option<&BTreeSet<NodeId>> {
        (!self.roll.is_lost(self.id)).then_some(&self.roll.committed().voters)
    }

    /// Whether it may back a candidate whose log ends at `last`, although it is in doubt.
    pub fn may_back(&self, last: EntryId) -> bool {
        self.is_over(last) && (!self.roll.is_lost(self.id) || self.roll.needs_the_lost)
    }

    /// Whether a log that ends at `last` has all that this replica may have forgotten.
    pub fn is_over(&self, last: EntryId) -> bool {
        self.cover.is_some_and(|cover| last >= cover.last)
    }

    /// Whether too many disks are lost for it ever to get a cover.
    pub fn is_hopeless(&self) -> bool {
        self.cover.is_none() && self.roll.is_hopeless()
    }

    /// All that it knows of.
    pub fn peers(&self) -> BTreeSet<NodeId> {
        let known = self.peers.iter().copied().chain(self.roll.called());
        known.filter(|id| *id != self.id).collect()
    }

    /// The number of the call, and whom to put it to.
    pub fn ask(&mut self) -> (u64, BTreeSet<NodeId>) {
        // A lone voter gets no answers to move it on.
        self.count_answers();
        (self.roll.call, self.peers())
    }

    /// Takes an answer that was given to this incarnation.
    pub fn hear(&mut self, from: NodeId, report: &Report) {
        let Cover { term, last } = report.holds;
        // Once this replica follows, its own acknowledgements could commit the barrier.
        if report.leads && self.cover.is_none() {
            let barrier = self.barrier.filter(|barrier| barrier.term >= term);
            let barrier =
                *self.barrier.insert(barrier.unwrap_or(EntryId { index: last.index + 1, term }));
            if barrier.term == term && report.commit >= barrier.index {
                tracing::info!(
                    index = barrier.index,
                    "a barrier bounds what it may have forgotten"
                );
                self.cover = Some(Cover { term, last: barrier });
            }
        }
        self.roll.hear(from, report);
        self.count_answers();
    }

    fn count_answers(&mut self) {
        let Some(found) = self.roll.end_call() else { return };
        if self.cover.is_none() {
            let index = found.last.index;
            tracing::info!(index, "a roll call bounds what it may have forgotten");
        }
        // A later roll call can lower the cover: the highest entry may have been on one disk only,
        // which is now gone.
        let cover = self.cover.get_or_insert(found);
        cover.last = cover.last.min(found.last);
    }

    /// `lacked` is a block that its stores show and its log does not.
    pub fn waiting_for(&self, lacked: Option<BlockNumber>) -> String {
        let list =
            |ids: Vec<NodeId>| ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ");
        let (roll, members) = (&self.roll, self.roll.committed());
        if self.cover.is_some() && !members.contains(self.id) {
            crate::members::awaited_by_stranger(members, self.id)
        } else if let Some(block) = self.cover.and(lacked) {
            format!(
                "a leader with block {block}, which its records or its backup show. If every disk \
                 is an old image, start them with --trust-disk"
            )
        } else if let Some(cover) = self.cover {
            format!("a leader to send it the log up to entry {}", cover.last.index)
        } else if members.voters.is_empty() {
            "a member of a cluster to answer, as its disk is empty (a new cluster needs --create)"
                .to_owned()
        } else if roll.is_hopeless() {
            let lost = roll.voters().into_iter().filter(|id| roll.is_lost(*id)).collect();
            format!("an operator, as replicas {} have all lost data", list(lost))
        } else {
            let disk = match roll.is_lost(self.id) {
                true => "empty, old or damaged",
                false => "not proven to be current",
            };
            let absent = list(roll.absent());
            format!("a leader, or an answer from replicas {absent}, as its disk is {disk}")
        }
    }
}
