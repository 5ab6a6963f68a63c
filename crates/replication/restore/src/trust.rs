//! How replicas that the operator trusts, a majority of the voters, find the folder to restore from.
//!
//! They may lack entries that were committed, whose numbers gateways, observers and records still know.
//! So they never go on in the history that they had. The one with the best log decides, and names the
//! others' tickets. Each joins one history, so of two deciders at most one gets a majority.
//!
//! A *survivor* is a folder that has a state and an intact log, is no copy, and was not empty at an earlier attempt. If
//! most voters are survivors, the best folder has all that was committed. Otherwise, or if a voter that has answered
//! before is absent, the replicas wait for every voter that `--without` does not name. They also wait while a voter
//! runs without the flag, or a store of records cannot be read.

use crate::{Begun, Claim, Claims, Origin, Outline, Sequel, Ticket, founding::name, history::list};
use kestrel_log::Body;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A term and an index, in Raft's order of "at least as up to date".
type EntryId = (u64, u64);

/// A replica that was started with `--trust-disk`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trusted {
    ticket: Ticket,
    /// The history that it had joined.
    joined: HistoryId,
    /// The one that its log has got to, and the last block that it is sure of.
    keeps: (Lineage, BlockId),
    /// The highest term that it has seen.
    term: u64,
    /// The entry before its log's first, and then the last of each term.
    log: Vec<EntryId>,
    commit: EntryId,
    /// The voters at the end of its log. An empty one knows none.
    voters: BTreeSet<NodeId>,
    /// Whether it has, as far as it knows, all that it ever acknowledged.
    is_survivor: bool,
    /// What its clock says now. The ticket may be from an earlier try.
    pub time: Millis,
    /// What its records tell of all that came after a block.
    pub findings: Option<((Lineage, BlockId), Findings)>,
    /// The tickets that began the history which it had joined. It tells nobody.
    #[serde(skip)]
    pub cofounders: Vec<Ticket>,
}

/// What a trusted replica knows of the voters that do not answer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Absent<'a> {
    /// The operator has given these up.
    pub without: &'a [NodeId],
    /// These have answered before, and so are likely to be restarting.
    pub heard: &'a [NodeId],
    /// Whether nobody has come for a while, so that no other is likely to be starting.
    pub is_calm: bool,
}

/// What a trusted replica does next.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// It waits for this.
    Wait(String),
    /// The cluster has a leader, or the flag has had its effect on a peer of the same history, or a peer has
    /// yet to hear that it founded that. So it starts as if it had not been told to trust its disk.
    Resume,
    /// It fills in [`Trusted::findings`] for this place.
    ReadRecords((Lineage, BlockId)),
    /// It joins the history that these tickets begin. The decider also logs a sequel after an index.
    Join(Box<Begun>, Vec<Ticket>, Option<(Sequel, u64)>),
}

impl Trusted {
    /// `joined` is what its folder says of its history. `may_lack` says that the folder is a copy, ends
    /// too early, or was empty at an earlier try.
    pub(crate) fn new(ticket: Ticket, joined: &Begun, outline: &Outline, may_lack: bool) -> Self {
        let mut log = vec![(outline.base.term, outline.base.index)];
        let terms = outline.entries.chunk_by(|one, next| one.term == next.term);
        log.extend(terms.filter_map(<[_]>::last).map(|it| (it.term, it.index)));
        let (commit, mut lineage) = (outline.at(outline.commit), joined.lineage());
        let begins = |body: &Body| matches!(body, Body::Venue(Entry::Fork(id) | Entry::Branch(id)) if *id == joined.id);
        if log.last() < Some(&joined.first_entry())
            && !outline.entries.iter().any(|it| begins(&it.body))
        {
            lineage.0.pop();
        }
        let has_log = log.last().is_some_and(|it| it.1 > 0) && lineage.history() == joined.id;
        let (keeps, commit) = ((lineage, outline.sure_block()), (commit.term, commit.index));
        Self {
            ticket,
            joined: joined.id,
            keeps,
            term: outline.term,
            log,
            commit,
            voters: outline.members().voters,
            is_survivor: has_log && outline.has_state && !outline.is_lost && !may_lack,
            time: ticket.time,
            findings: None,
            cofounders: Vec::new(),
        }
    }

    /// Whether the replica with this id and this claim is a voter, as far as its own log says.
    pub(super) fn may_vote(&self, id: NodeId) -> bool {
        self.voters.is_empty() || self.voters.contains(&id)
    }

    fn last(&self) -> EntryId {
        self.log.last().copied().unwrap_or_default()
    }

    /// Whether it is empty, or its log or its folder has got to the `latest` history that any has.
    fn is_of(&self, latest: (HistoryId, HistoryId)) -> bool {
        self.last().1 == 0 || self.keeps.0.history() == latest.0 || self.joined == latest.1
    }

    fn holds(&self, (term, index): EntryId) -> bool {
        let at = self.log.iter().position(|(_, last)| index <= *last);
        at.is_some_and(|at| self.log[at].0 == term || (at == 0 && index < self.log[0].1))
    }

    /// Takes the claims of all who answer, its own among them.
    pub(crate) fn hear(
        &self,
        (own, outline): (NodeId, &Outline),
        claims: &Claims,
        Absent { without, heard, is_calm }: Absent,
    ) -> Step {
        let running = || claims.values().filter_map(Claim::running);
        if let Some(it) = running().find(|it| it.tickets.contains(&self.ticket)) {
            return Step::Join(it.begun.clone().into(), it.tickets.clone(), None);
        } else if running().any(|it| it.leads || (it.is_trusted && it.begun.id == self.joined)) {
            return Step::Resume;
        }
        let trusted = || {
            claims.iter().filter_map(|(id, claim)| match claim {
                Claim::Trusted(it) => Some((*id, &**it)),
                _ => None,
            })
        };
        if trusted().any(|(_, it)| self.cofounders.contains(&it.ticket)) {
            return Step::Resume;
        }
        // No voter would stand for election on a fork that only an observer has logged.
        let (voting, observing): (BTreeMap<_, _>, _) =
            trusted().partition(|(id, it)| it.may_vote(*id));
        let latest = voting.values().map(|it| (it.keeps.0.history(), it.joined)).max();
        let is_current = |(_, it): &(NodeId, &Self)| it.is_of(latest.unwrap_or_default());
        let (mut founders, earlier): (BTreeMap<_, _>, _) = voting.into_iter().partition(is_current);
        let earlier = list(earlier.keys());
        let holds_all = |it: &Self| founders.values().all(|other| it.holds(other.commit));
        let best = founders.iter().filter(|(_, it)| it.last().1 > 0 && holds_all(it));
        let Some((&decider, &best)) = best.max_by_key(|(id, it)| (it.last(), **id)) else {
            return Step::Wait("a replica that has the log to start with --trust-disk".into());
        };
        // The best log says who the voters are, and one of them may have missed its promotion.
        let is_promoted =
            |(id, it): &(NodeId, &Self)| best.voters.contains(id) && best.holds(it.commit);
        founders.extend(observing.into_iter().filter(is_current).filter(is_promoted));
        let block = founders.values().map(|it| it.keeps.1).max().unwrap_or_default();
        let place = (best.keeps.0.clone(), block);
        let has_read = |it: &Self| it.findings.as_ref().is_some_and(|it| it.0 == place);
        if !has_read(self) && founders.contains_key(&own) {
            return Step::ReadRecords(place);
        } else if decider != own {
            return Step::Wait(format!(
                "replica {decider}, which has the best log of those with --trust-disk, to begin a history"
            ));
        }
        let commit = founders.values().map(|it| it.commit.1).max().unwrap_or_default();
        let members = [outline.at(commit), outline.end()].map(|it| it.membership);
        let voters: BTreeSet<_> = members.iter().flat_map(|it| &it.voters).copied().collect();
        let untrusted =
            voters.iter().filter(|id| claims.get(id).is_some_and(|it| it.begun().is_some()));
        let (untrusted, absent) =
            (list(untrusted), list(voters.iter().filter(|id| !founders.contains_key(id))));
        let are_majority = |counts: fn(&Self) -> bool| {
            let counts = |id: &&NodeId| founders.get(id).is_some_and(|it| counts(it));
            members.iter().all(|it| it.voters.iter().filter(counts).count() >= it.majority())
        };
        // Only a majority is sure to have all that was committed. Empty replicas start fastest, and a
        // survivor with a long log slowest.
        let is_too_few = !are_majority(|it| it.is_survivor);
        let has_come = |id| matches!(claims.get(id), Some(Claim::Trusted(_)));
        let awaited = voters.iter().filter(|id| !has_come(*id) && !without.contains(id));
        let has_gone = |id: &NodeId| heard.contains(id) && !claims.contains_key(id);
        let awaited = list(awaited.filter(|id| is_too_few || has_gone(id)));
        if !untrusted.is_empty() {
            Step::Wait(format!("replicas {untrusted} to stop, or to start with --trust-disk too"))
        } else if !are_majority(|_| true) && !earlier.is_empty() {
            Step::Wait(format!(
                "a majority of the voters to start with --trust-disk; the folders of replicas \
                 {earlier} are of an earlier history, so move those away and start them empty"
            ))
        } else if !are_majority(|_| true) {
            Step::Wait(format!(
                "a majority of the voters to start with --trust-disk; {absent} have not"
            ))
        } else if !awaited.is_empty() {
            Step::Wait(format!(
                "replicas {awaited}, which may have a better log, to start with --trust-disk; if they \
                 are lost, start this one with --without and their ids"
            ))
        } else if !(is_calm || absent.is_empty()) || !founders.values().all(|it| has_read(it)) {
            Step::Wait("the others with --trust-disk to be ready".into())
        } else {
            self.decide(outline, (commit, is_too_few), &founders)
        }
    }

    fn decide(
        &self,
        outline: &Outline,
        (commit, is_too_few): (u64, bool),
        founders: &BTreeMap<NodeId, &Self>,
    ) -> Step {
        let ((branch, block), end) = (outline.fork(commit), outline.end());
        let mut findings = Box::new(Findings { committed: commit, ..Findings::default() });
        founders.values().flat_map(|it| it.findings.clone()).for_each(|it| findings.merge(it.1));
        findings.told_to = findings.told_to.max(end.cursor.block);
        // Old disk images look like survivors, but the records may know better.
        if !is_too_few && findings.end <= (self.keeps.0.history(), end.cursor.last_block().next()) {
            findings.note_nothing_lost();
        }
        let sequel = Sequel { branch, findings };

        // No state is at hand, but numbers rise more slowly than ids do with time.
        let lineage = self.keeps.0.clone();
        let began = lineage.0.last().map(|it| (it.history, it.after.number));
        let used = began
            .map_or(0, |(id, at)| id.0 + (end.cursor.block.0 + 1).saturating_sub(at.0) * BLOCK_MS);
        let origin = Origin {
            lineage,
            index: end.index + sequel.adds(&end) - 1,
            term: founders.values().map(|it| it.term).max().unwrap_or_default() + 1,
            block,
            boundary: (Boundary(block.number.0 / BLOCKS_PER_BOUNDARY), StateHash::default()),
            voters: end.membership.voters,
            history_min: HistoryId::above(HistoryId(used).floor()),
        };
        let tickets = Vec::from_iter(founders.values().map(|it| it.ticket));
        let dated =
            Vec::from_iter(founders.values().map(|it| Ticket { time: it.time, ..it.ticket }));
        let (id, founders) = (name(&origin, &dated), founders.keys().copied().collect());
        Step::Join(
            Begun { id, origin: Some(origin), founders }.into(),
            tickets,
            Some((sequel, end.index)),
        )
    }
}

#[cfg(test)]
mod tests;
