//! Who leads. Statuses are of different moments, and a leader that is cut off learns last of its successor.

use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus};

/// Of those that say that they lead, the one with the latest term.
pub(crate) fn leader<'a>(all: &[&'a ReplicaStatus]) -> Option<&'a ReplicaStatus> {
    let claimants = all.iter().filter(|it| it.role == ReplicaRole::Leader || it.pulse.leads);
    claimants.max_by_key(|it| (it.pulse.term, it.pulse.leads)).copied()
}

/// A replica's role, such that at most one of all is the leader.
pub fn role_among(replica: &ReplicaStatus, all: &[&ReplicaStatus]) -> ReplicaRole {
    let is_leader = leader(all).is_some_and(|it| it.id == replica.id);
    match replica.role {
        ReplicaRole::Leader | ReplicaRole::Follower if is_leader => ReplicaRole::Leader,
        ReplicaRole::Leader => ReplicaRole::Follower,
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::{ReplicaRole::*, *};
    use kestrel_types::{NodeId, node_wire::Pulse};

    /// Each has the role of its last status, and the term and the word of its last pulse.
    fn shown(claims: [(ReplicaRole, u64, bool); 2]) -> [ReplicaRole; 2] {
        let [one, other] = [0, 1].map(|at| {
            let (role, term, leads) = claims[at];
            let pulse = Pulse { term, leads, ..Pulse::default() };
            ReplicaStatus { id: NodeId(at as u64), role, pulse, ..ReplicaStatus::default() }
        });
        [&one, &other].map(|it| role_among(it, &[&one, &other]))
    }

    #[test]
    fn only_the_latest_leader_is_shown_as_one() {
        assert_eq!(shown([(Leader, 9, true), (Leader, 8, true)]), [Leader, Follower]);
        assert_eq!(shown([(Leader, 9, true), (Leader, 9, false)]), [Leader, Follower]);
        assert_eq!(shown([(Follower, 9, true), (Leader, 9, false)]), [Leader, Follower]);
        assert_eq!(shown([(Leader, 9, false), (Rejoining, 9, false)]), [Leader, Rejoining]);
    }
}
