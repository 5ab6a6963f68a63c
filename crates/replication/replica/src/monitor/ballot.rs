//! Judges one replica's hash at one boundary by those of its peers.

use crate::board::BOUNDARIES_KEPT;
use kestrel_log::Membership;
use kestrel_types::{Boundary, NodeId, StateHash, agreement::agreed};
use std::collections::{BTreeMap, BTreeSet};

/// One replica's hashes at recent boundaries.
#[derive(Clone, Default)]
pub(super) struct Hashes<T = StateHash>(pub BTreeMap<Boundary, T>);

impl<T> Hashes<T> {
    pub fn add(&mut self, boundary: Boundary, hash: T) {
        if self.0.len() == BOUNDARIES_KEPT && !self.0.contains_key(&boundary) {
            self.0.pop_first();
        }
        self.0.insert(boundary, hash);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Nobody has said enough yet.
    Open,
    /// The replicas agree on its hash.
    Agreed,
    /// Others differ, and no hash prevails.
    Disputed,
    /// Another hash prevails, whatever the replicas that are alive have yet to say.
    Outvoted,
}

/// Hashes of one kind, and who counts.
pub(super) struct Ballot<'a, T> {
    pub id: NodeId,
    pub own: &'a Hashes<T>,
    pub peers: &'a BTreeMap<NodeId, Hashes<T>>,
    pub members: &'a Membership,
    pub alive: &'a BTreeSet<NodeId>,
    /// Whether a member can be a second witness.
    pub counts: &'a dyn Fn(NodeId) -> bool,
}

impl<T: Copy + Eq> Ballot<'_, T> {
    /// The verdict on each of this replica's hashes, oldest first.
    pub fn verdicts(&self) -> Vec<(Boundary, Verdict)> {
        self.own.0.iter().map(|(boundary, own)| (*boundary, self.judge(*boundary, *own))).collect()
    }

    fn judge(&self, boundary: Boundary, own: T) -> Verdict {
        let peers = || self.members.members().filter(|id| *id != self.id && (self.counts)(*id));
        let hashes = |id| self.peers.get(&id).map(|hashes| &hashes.0);
        let theirs = peers().filter_map(|id| Some((id, *hashes(id)?.get(&boundary)?)));
        let mut votes: Vec<_> = theirs.chain([(self.id, own)]).collect();
        let sole_voter = self.members.voters.first().filter(|_| self.members.voters.len() == 1);
        let winner = |votes: &[_]| agreed(votes, sole_voter.copied(), T::eq).copied();
        if winner(&votes) == Some(own) {
            return Verdict::Agreed;
        }
        let is_behind = |id| hashes(id).is_none_or(|it| it.range(boundary..).next().is_none());
        let awaited = peers().filter(|id| self.alive.contains(id) && is_behind(*id));
        let spoken = votes.len();
        votes.extend(awaited.map(|id| (id, own)));
        let is_newest = self.own.0.last_key_value().is_some_and(|(last, _)| *last == boundary);
        match winner(&votes) {
            Some(hash) if hash != own => Verdict::Outvoted,
            // The wrong replica may just be the quickest. The others get until the next boundary.
            _ if is_newest && votes.len() > spoken => Verdict::Open,
            _ if votes.iter().any(|vote| vote.1 != own) => Verdict::Disputed,
            _ => Verdict::Open,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    /// Replica 1's verdict. Each letter is a member's hash, `?` one that is alive and yet to say,
    /// and `-` one that is down. Those after a `|` are observers.
    fn verdict(cluster: &str) -> Verdict {
        let voters = cluster.find('|').unwrap_or(cluster.len()) as u64;
        let said: Vec<_> = (1..).map(NodeId).zip(cluster.chars().filter(|it| *it != '|')).collect();
        let (voters, observers) = said.iter().map(|it| it.0).partition(|id| id.0 <= voters);
        let members = &Membership { voters, observers, ..Membership::default() };
        let hashed = said.iter().filter(|(_, hash)| hash.is_alphabetic());
        let peers: &BTreeMap<_, _> =
            &hashed.map(|(id, hash)| (*id, Hashes([(Boundary(1), *hash)].into()))).collect();
        let alive = &said.iter().filter(|(_, hash)| *hash != '-').map(|it| it.0).collect();
        Ballot { id: NodeId(1), own: &peers[&NodeId(1)], peers, members, alive, counts: &|_| true }
            .verdicts()[0]
            .1
    }

    #[test]
    fn a_hash_needs_a_second_replica_and_more_than_any_other() {
        let cases = [
            (Agreed, &["a", "aa", "aa---", "aab--", "aabcd", "aaabb", "a|b", "a--|a"][..]),
            (Open, &["a?", "a----", "a????", "ab???", "abb??", "abb?-"]),
            (Disputed, &["ab", "ab-", "abcde", "abc--", "aabb-", "aabbc"]),
            (Outvoted, &["abb", "abb--", "abbb?", "abbcd", "aabbb"]),
        ];
        for (expected, clusters) in cases {
            clusters.iter().for_each(|it| assert_eq!(verdict(it), expected, "{it}"));
        }
    }
}
