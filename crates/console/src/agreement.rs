//! Compares the state hashes that replicas report.

use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus};
use kestrel_types::{Boundary, StateHash};

/// Whether this replica's hash agrees, or `None` if no other replica has one to compare.
///
/// It does not if it says so, or at some boundary no more replicas share its hash than have another.
pub fn verdict(replica: &ReplicaStatus, all: &[&ReplicaStatus]) -> Option<bool> {
    let outvoted = |&(boundary, own): &(Boundary, StateHash)| {
        let hashes = all.iter().filter_map(|other| hash_at(other, boundary));
        hashes.map(|hash| if hash == own { 1 } else { -1 }).sum::<i32>() <= 0
    };
    if replica.role == ReplicaRole::Diverged || replica.hashes.iter().any(outvoted) {
        return Some(false);
    }
    let is_shared =
        |&(boundary, _): &_| all.iter().filter_map(|it| hash_at(it, boundary)).count() > 1;
    replica.hashes.iter().any(is_shared).then_some(true)
}

/// The latest of the boundaries for which the most replicas report a hash.
pub fn common_boundary(all: &[&ReplicaStatus]) -> Option<Boundary> {
    let boundaries = all.iter().flat_map(|replica| &replica.hashes).map(|(boundary, _)| *boundary);
    boundaries.max_by_key(|&boundary| {
        (all.iter().filter_map(|replica| hash_at(replica, boundary)).count(), boundary)
    })
}

/// A replica's hash at a boundary, if it still reports that one.
pub fn hash_at(replica: &ReplicaStatus, boundary: Boundary) -> Option<StateHash> {
    replica.hashes.iter().find(|(at, _)| *at == boundary).map(|(_, hash)| *hash)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica(hashes: &[(u64, u128)]) -> ReplicaStatus {
        let hashes = hashes.iter().map(|&(at, hash)| (Boundary(at), StateHash(hash))).collect();
        ReplicaStatus { hashes, ..ReplicaStatus::default() }
    }

    #[test]
    fn the_odd_one_out_differs_and_one_that_only_lags_does_not() {
        let replicas =
            [&[(1, 7), (2, 8), (3, 9)][..], &[(1, 7), (2, 8)], &[(1, 7), (2, 666)], &[(0, 6)]]
                .map(replica);
        let all: Vec<_> = replicas.iter().collect();
        assert_eq!(
            replicas.each_ref().map(|one| verdict(one, &all)),
            [Some(true), Some(true), Some(false), None]
        );
        assert_eq!(common_boundary(&all), Some(Boundary(2)));
    }

    #[test]
    fn of_two_that_disagree_neither_is_trusted() {
        let (a, b) = (replica(&[(1, 7)]), replica(&[(1, 8)]));
        assert_eq!([&a, &b].map(|one| verdict(one, &[&a, &b])), [Some(false); 2]);
    }
}
