//! How a replica whose disk is in doubt learns a bound on what it may have forgotten.
//!
//! Until it has that [`Cover`], it ignores Raft altogether. With it, it follows. The doubt is over
//! once its log reaches the cover, and its state and archive have caught up with that log.
//!
//! Only a leader can send it the log, so after a power loss on all, replicas must elect one while
//! still in doubt. They back only candidates whose log reaches the cover. One that is known to have
//! lost data leaves even that to the others, if they are a majority.
//!
//! There are two ways to a cover, and neither relies on clocks.
//!
//! **A barrier.** A leader commits, without this replica, an entry that it made after this
//! replica started. Whatever this replica acknowledged before is then in that leader's log or can
//! never commit, and a candidate that holds its forgotten vote lacks the entry and cannot win.
//!
//! **A roll call.** Every other voter answers. Each majority that this replica was part of has a
//! member that remembers, unless a majority of disks lost data. The roll is called twice, since
//! one answer may predate a commit by a leader that then lost its disk before it answered.

use crate::message::EntryId;
use kestrel_log::Membership;
use kestrel_types::{BlockNumber, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Ties an answer to one start of a replica, and to one call of the roll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nonce {
    life: u64,
    call: u64,
}

/// A replica's answer to one in doubt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub nonce: Nonce,
    pub holds: Cover,
    /// Its commit index, if it leads.
    pub leads: Option<u64>,
    /// Whether its own disk is known to have lost data.
    pub lost: bool,
    pub members: Membership,
}

/// A term and an entry that are no lower than any promise that matters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cover {
    pub term: u64,
    pub last: EntryId,
}

pub(crate) struct Rejoin {
    id: NodeId,
    lost: bool,
    peers: Vec<NodeId>,
    /// The newest that anyone knows.
    members: Membership,
    nonce: Nonce,
    /// Who has answered this call, and whether their disks are lost.
    answers: BTreeMap<NodeId, bool>,
    highest: Cover,
    barrier: Option<EntryId>,
    cover: Option<Cover>,
    /// Whether the last roll call found too few whole disks to elect a leader.
    is_needed: bool,
    /// The last committed block, as of when the log reached the cover.
    restore_to: Option<BlockNumber>,
    /// How far the state and the archive have got.
    pub restored: Option<BlockNumber>,
}

impl Rejoin {
    pub fn new(id: NodeId, life: u64, lost: bool, peers: Vec<NodeId>, members: Membership) -> Self {
        Self {
            id,
            lost,
            peers,
            members,
            nonce: Nonce { life, call: 0 },
            answers: BTreeMap::new(),
            highest: Cover::default(),
            barrier: None,
            cover: None,
            is_needed: false,
            restore_to: None,
            restored: None,
        }
    }

    pub fn cover(&self) -> Option<Cover> {
        self.cover
    }

    /// Whether it may back a candidate whose log ends at `last`, although it is in doubt.
    pub fn may_back(&self, last: EntryId, committed: BlockNumber) -> bool {
        self.cover.is_some_and(|cover| last >= cover.last)
            && (!self.lost || self.is_needed)
            && self.restored >= Some(committed)
    }

    /// Whether the doubt is over, now that its own log ends at `last`.
    pub fn is_over(&mut self, last: EntryId, committed: BlockNumber) -> bool {
        self.cover.is_some_and(|cover| last >= cover.last)
            && self.restored >= Some(*self.restore_to.get_or_insert(committed))
    }

    /// The question, and whom to put it to.
    pub fn ask(&mut self) -> (Nonce, BTreeSet<NodeId>) {
        // A lone voter gets no answers to move it on.
        self.count_answers();
        let known = self.peers.iter().copied().chain(self.members.voters.iter().copied());
        (self.nonce, known.filter(|id| *id != self.id).collect())
    }

    pub fn hear(&mut self, from: NodeId, report: Report) {
        if report.nonce.life != self.nonce.life {
            return;
        }
        if report.members.index > self.members.index {
            self.members = report.members;
        }
        let Cover { term, last } = report.holds;
        // Once this replica follows, its own acknowledgements could commit the barrier.
        if let (Some(commit), None) = (report.leads, self.cover) {
            let barrier = self.barrier.filter(|barrier| barrier.term >= term);
            let barrier =
                *self.barrier.insert(barrier.unwrap_or(EntryId { index: last.index + 1, term }));
            if barrier.term == term && commit >= barrier.index {
                self.cover = Some(Cover { term, last: barrier });
            }
        }
        if report.nonce == self.nonce {
            self.answers.insert(from, report.lost);
            self.highest =
                Cover { term: self.highest.term.max(term), last: self.highest.last.max(last) };
            self.count_answers();
        }
    }

    fn count_answers(&mut self) {
        if self.members.voters.is_empty()
            || self.absent().next().is_some()
            || self.lost().count() >= self.members.majority()
        {
            return;
        }
        self.is_needed = self.members.voters.len() - self.lost().count() < self.members.majority();
        self.answers.clear();
        self.nonce.call += 1;
        if self.nonce.call.is_multiple_of(2) {
            // A later roll call can lower the cover: the highest entry may have been on one disk
            // only, which is now gone.
            let found = std::mem::take(&mut self.highest);
            let cover = self.cover.get_or_insert(found);
            cover.last = cover.last.min(found.last);
        }
    }

    fn absent(&self) -> impl Iterator<Item = NodeId> + '_ {
        let voters = self.members.voters.iter().copied();
        voters.filter(|id| *id != self.id && !self.answers.contains_key(id))
    }

    fn lost(&self) -> impl Iterator<Item = NodeId> + '_ {
        let is_lost = |id: &NodeId| self.answers.get(id) == Some(&true);
        let voters = self.members.voters.iter().copied();
        voters.filter(move |id| is_lost(id) || (*id == self.id && self.lost))
    }

    /// Nothing, once it waits only for its state, of which the caller knows more.
    pub fn waiting_for(&self) -> Option<String> {
        self.restore_to.is_none().then(|| self.log_waits_for())
    }

    fn log_waits_for(&self) -> String {
        let list = |ids: &mut dyn Iterator<Item = NodeId>| {
            ids.map(|id| id.to_string()).collect::<Vec<_>>().join(", ")
        };
        let disk = if self.lost { "empty, old or damaged" } else { "not proven to be current" };
        if self.cover.is_some() && !self.members.contains(self.id) {
            "the leader to add it to the cluster".to_owned()
        } else if let Some(cover) = self.cover {
            format!("a leader to send it the log up to entry {}", cover.last.index)
        } else if self.members.voters.is_empty() {
            "a member of a cluster to answer, as its disk is empty (a new cluster needs --create)"
                .to_owned()
        } else if self.lost().count() >= self.members.majority() {
            format!("an operator, as replicas {} have all lost data", list(&mut self.lost()))
        } else {
            let absent = list(&mut self.absent());
            format!("a leader, or an answer from replicas {absent}, as its disk is {disk}")
        }
    }
}
