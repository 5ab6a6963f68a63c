//! Judges one replica's hash at one boundary by those of its peers.

use crate::board::Hashes;
use kestrel_log::Membership;
use kestrel_types::{Boundary, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Nobody has said enough yet.
    Open,
    /// A second replica has the same, and no other hash has as many.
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
}

impl<T: Copy + Eq> Ballot<'_, T> {
    /// The verdict on each of this replica's hashes, oldest first.
    pub fn verdicts(&self) -> Vec<(Boundary, Verdict)> {
        self.own.0.iter().map(|(boundary, own)| (*boundary, self.judge(*boundary, *own))).collect()
    }

    fn judge(&self, boundary: Boundary, own: T) -> Verdict {
        let peers = || self.members.members().filter(|id| *id != self.id);
        let hashes = |id| self.peers.get(&id).map(|hashes| &hashes.0);
        let theirs = peers().filter_map(|id| Some((id, *hashes(id)?.get(&boundary)?)));
        let votes: Vec<_> = theirs.chain([(self.id, own)]).collect();
        let sharing = |hash: T| votes.iter().filter(move |vote| vote.1 == hash);
        let has_majority = |hash: T| {
            let voters = sharing(hash).filter(|(id, _)| self.members.voters.contains(id));
            voters.count() >= self.members.majority()
        };
        let rivals = || votes.iter().map(|vote| vote.1).filter(|hash| *hash != own);
        let (with, against) = (sharing(own).count(), rivals().map(|it| sharing(it).count()).max());
        let is_behind = |id| hashes(id).is_none_or(|it| it.range(boundary..).next().is_none());
        let awaited = peers().filter(|id| self.alive.contains(id) && is_behind(*id)).count();
        let is_newest = self.own.0.last_key_value().is_some_and(|(last, _)| *last == boundary);
        match against {
            _ if has_majority(own) => Verdict::Agreed,
            Some(against) if rivals().any(has_majority) || against > with + awaited => {
                Verdict::Outvoted
            }
            _ if with > against.unwrap_or(1) => Verdict::Agreed,
            // The wrong replica may just be the quickest. The others get until the next boundary.
            Some(_) if awaited == 0 || !is_newest => Verdict::Disputed,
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
        Ballot { id: NodeId(1), own: &peers[&NodeId(1)], peers, members, alive }.verdicts()[0].1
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
