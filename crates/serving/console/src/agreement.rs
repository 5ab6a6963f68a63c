//! Compares the state hashes that replicas report.

use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus};
use kestrel_types::{Boundary, StateHash, agreement::agreed};

/// Whether this replica's hash agrees, or `None` if no other replica has one to compare.
///
/// It does not if it says so, or if at some boundary the replicas do not agree on its hash.
pub fn verdict(replica: &ReplicaStatus, all: &[&ReplicaStatus]) -> Option<bool> {
    let sole_voter = replica.voters.first().copied().filter(|_| replica.voters.len() == 1);
    let agrees = |(boundary, own): &(Boundary, StateHash)| {
        let claims =
            Vec::from_iter(all.iter().filter_map(|it| Some((it.id, hash_at(it, *boundary)?))));
        (claims.len() > 1).then(|| agreed(&claims, sole_voter, StateHash::eq) == Some(own))
    };
    let own_word = (replica.role == ReplicaRole::Diverged).then_some(false);
    replica.hashes.iter().filter_map(agrees).chain(own_word).min()
}

/// The latest boundary that all have reached who keep up.
pub fn common_boundary(all: &[&ReplicaStatus]) -> Option<Boundary> {
    keeping_up(all).filter_map(last_boundary).min()
}

/// Those whose status is of the newest boundary, or of the one before. A replica's pulse can be newer
/// than the rest of its status, and so does not tell.
pub(crate) fn keeping_up<'a>(all: &[&'a ReplicaStatus]) -> impl Iterator<Item = &'a ReplicaStatus> {
    let number = |replica: &ReplicaStatus| last_boundary(replica).map_or(0, |it| it.0);
    let newest = all.iter().map(|it| number(it)).max().unwrap_or(0);
    all.iter().copied().filter(move |it| number(it) + 1 >= newest)
}

fn last_boundary(replica: &ReplicaStatus) -> Option<Boundary> {
    replica.hashes.last().map(|(boundary, _)| *boundary)
}

/// A replica's hash at a boundary, if it still reports that one.
pub fn hash_at(replica: &ReplicaStatus, boundary: Boundary) -> Option<StateHash> {
    replica.hashes.iter().find(|(at, _)| *at == boundary).map(|(_, hash)| *hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica(id: u64, hashes: &[(u64, u128)]) -> ReplicaStatus {
        let hashes = hashes.iter().map(|&(at, hash)| (Boundary(at), StateHash(hash))).collect();
        ReplicaStatus { id: kestrel_types::NodeId(id), hashes, ..ReplicaStatus::default() }
    }

    #[test]
    fn the_odd_one_out_differs_and_one_that_only_lags_does_not() {
        let replicas = [
            replica(1, &[(1, 7), (2, 8), (3, 9)]),
            replica(2, &[(1, 7), (2, 8)]),
            replica(3, &[(1, 7), (2, 666)]),
            replica(4, &[(0, 6)]),
        ];
        let all: Vec<_> = replicas.iter().collect();
        assert_eq!(
            replicas.each_ref().map(|one| verdict(one, &all)),
            [Some(true), Some(true), Some(false), None]
        );
        assert_eq!(common_boundary(&all), Some(Boundary(2)));
    }

    #[test]
    fn one_that_lags_does_not_hold_the_others_at_its_boundary() {
        let ahead = replica(1, &[(1, 7), (2, 8), (3, 9), (4, 10)]);
        let (level, lagging) = (replica(2, &[(1, 7), (2, 8), (3, 9)]), replica(3, &[(1, 7)]));
        assert_eq!(common_boundary(&[&ahead, &level, &lagging]), Some(Boundary(3)));
    }

    #[test]
    fn of_two_that_disagree_neither_is_trusted() {
        let (a, b) = (replica(1, &[(1, 7)]), replica(2, &[(1, 8)]));
        assert_eq!([&a, &b].map(|one| verdict(one, &[&a, &b])), [Some(false); 2]);
    }
}
