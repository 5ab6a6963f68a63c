//! Learns from the replicas who the members are, so that none is believed about itself alone.
//!
//! The cluster file says only whom to dial. A replica in it may have been removed, may not have
//! been added yet, or may have founded a cluster of its own.

use kestrel_net::{Linker, ReplicaConfig, Roll};
use kestrel_types::NodeId;
use kestrel_types::node_wire::{FromReplica, Members};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Reports(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    /// What each replica last said.
    reports: BTreeMap<NodeId, Members>,
    /// Those whose links have lasted since.
    linked: BTreeSet<NodeId>,
}

impl Heard {
    /// While no member answers, a removed replica may be dialled, since a restore may have brought it back.
    fn set_roll(&self, linker: &Linker) {
        let mut removed = removed(&self.reports, &linker.credentials().config().replicas);
        removed.retain(|_| !self.linked.is_empty());
        let voters = self.reports.values().flat_map(|it| &it.voters).copied().collect();
        linker.set_roll(Roll { removed, voters, ..Roll::default() });
    }
}

impl Reports {
    /// Whether the history that the process serves has removed a replica.
    pub fn is_removed(&self, id: NodeId, linker: &Linker) -> bool {
        self.removed(linker).contains(&id)
    }

    /// All such replicas that the cluster file still lists.
    pub fn removed(&self, linker: &Linker) -> BTreeSet<NodeId> {
        removed(&self.0.lock().reports, &linker.credentials().config().replicas)
    }

    /// Notes that a link has ended.
    pub fn lose(&self, id: NodeId, linker: &Linker) {
        let mut heard = self.0.lock();
        heard.linked.remove(&id);
        heard.set_roll(linker);
    }

    /// Takes a report. From any other message, strikes out what its sender has no right to claim.
    pub fn screen(
        &self,
        from: NodeId,
        mut message: FromReplica,
        linker: &Linker,
    ) -> Option<FromReplica> {
        let is = |named: fn(&Members, NodeId) -> bool| {
            is_believed(
                &self.0.lock().reports,
                &linker.credentials().config().replicas,
                from,
                named,
            )
        };
        match &mut message {
            FromReplica::Members(members) => {
                let mut heard = self.0.lock();
                heard.reports.insert(from, std::mem::take(members));
                heard.linked.insert(from);
                heard.set_roll(linker);
                return None;
            }
            FromReplica::Pulse(pulse) => {
                pulse.leads &= is(votes);
                pulse.serves &= is(belongs);
            }
            FromReplica::Vouches(vouches) if is(belongs) => vouches.is_sole_voter &= is(votes),
            FromReplica::Vouches(vouches) => {
                (vouches.is_sole_voter, vouches.digests) = (false, vec![])
            }
            _ => {}
        }
        Some(message)
    }
}

fn votes(members: &Members, id: NodeId) -> bool {
    members.voters.contains(&id)
}

fn belongs(members: &Members, id: NodeId) -> bool {
    votes(members, id) || members.observers.contains(&id)
}

/// Whether another replica names it. Until another has reported, its own word does.
fn is_believed(
    reports: &BTreeMap<NodeId, Members>,
    listed: &[ReplicaConfig],
    id: NodeId,
    named: fn(&Members, NodeId) -> bool,
) -> bool {
    let founders = listed.iter().filter(|it| it.voter).map(|it| it.id);
    // A report that knows none of the file's founders is about some other cluster.
    let is_ours = |it: &Members| {
        let knows = |id| belongs(it, id) || it.removed.contains(&id);
        founders.clone().next().is_none() || founders.clone().any(knows)
    };
    let ours = reports.iter().filter(|(_, it)| is_ours(it));
    let mut others = ours.clone().filter(|(from, _)| **from != id).peekable();
    match others.peek() {
        Some(_) => others.any(|(_, it)| named(it, id)),
        None => ours.clone().any(|(_, it)| named(it, id)),
    }
}

/// One replica's word is not enough, since it may be the one that was removed.
fn removed(reports: &BTreeMap<NodeId, Members>, listed: &[ReplicaConfig]) -> BTreeSet<NodeId> {
    let needed = if listed.len() > 2 { 2 } else { 1 };
    let accusers = |id: &NodeId| reports.values().filter(|it| it.removed.contains(id)).count();
    listed.iter().map(|it| it.id).filter(|id| accusers(id) >= needed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_net::Address;

    fn ids(ids: &[u64]) -> BTreeSet<NodeId> {
        ids.iter().copied().map(NodeId).collect()
    }

    fn report(from: u64, [voters, observers, removed]: [&[u64]; 3]) -> (NodeId, Members) {
        let (voters, observers, removed) = (ids(voters), ids(observers), ids(removed));
        (NodeId(from), Members { voters, observers, removed })
    }

    /// Three founders and a fourth.
    fn listed() -> Vec<ReplicaConfig> {
        let replica = |id| ReplicaConfig {
            id: NodeId(id),
            address: Address::loopback(1),
            voter: id < 4,
            site: None,
        };
        (1..=4).map(replica).collect()
    }

    #[test]
    fn a_removed_replica_cannot_turn_a_gateway_against_the_rest() {
        let truth: [&[u64]; 3] = [&[1, 2, 3], &[], &[4]];
        let reports =
            [report(1, truth), report(2, truth), report(4, [&[4], &[], &[1, 2, 3]])].into();
        assert_eq!(removed(&reports, &listed()), ids(&[4]));
        let is_voter = |id| is_believed(&reports, &listed(), NodeId(id), votes);
        assert_eq!([1, 2, 3, 4].map(is_voter), [true, true, true, false]);
    }

    #[test]
    fn a_replica_is_what_another_says_and_alone_only_what_fits_the_file() {
        let is = |reports: &[(NodeId, Members)], id| {
            let reports = reports.iter().cloned().collect();
            [votes, belongs].map(|named| is_believed(&reports, &listed(), NodeId(id), named))
        };
        let (founder, apart) = (report(1, [&[1, 2, 3], &[4], &[]]), report(4, [&[4], &[], &[]]));
        assert_eq!(is(std::slice::from_ref(&apart), 4), [false, false]);
        let both = [founder, apart];
        assert_eq!((is(&both, 1), is(&both, 4)), ([true, true], [false, true]));
        assert_eq!(is(&[report(4, [&[4], &[], &[1, 2, 3]])], 4), [true, true], "the last voter");
    }
}
