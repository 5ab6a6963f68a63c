//! Learns from the replicas which of them the log has removed.

use kestrel_net::{Linker, Roll};
use kestrel_types::NodeId;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// What each replica last said.
#[derive(Default)]
pub(crate) struct Removals(Mutex<BTreeMap<NodeId, BTreeSet<NodeId>>>);

impl Removals {
    /// Takes a replica's word, and ends the links to those that are now known to be out.
    pub fn hear(&self, from: NodeId, removed: BTreeSet<NodeId>, linker: &Linker) {
        let mut reports = self.0.lock();
        reports.insert(from, removed);
        let listed = linker.credentials().config().replicas.iter().map(|it| it.id).collect();
        linker.set_roll(Roll { removed: agreed(&reports, listed), ..Roll::default() });
    }
}

/// One replica's word is not enough, since it may be the one that was removed.
fn agreed(reports: &BTreeMap<NodeId, BTreeSet<NodeId>>, listed: Vec<NodeId>) -> BTreeSet<NodeId> {
    let needed = if listed.len() > 2 { 2 } else { 1 };
    let accusers = |id: &NodeId| reports.values().filter(|it| it.contains(id)).count();
    listed.into_iter().filter(|id| accusers(id) >= needed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_replica_cannot_turn_a_gateway_against_the_rest() {
        let ids = |ids: &[u64]| BTreeSet::from_iter(ids.iter().copied().map(NodeId));
        let reports = [(1, ids(&[4])), (2, ids(&[4])), (3, ids(&[])), (4, ids(&[1, 2, 3]))];
        let reports = reports.map(|(from, removed)| (NodeId(from), removed)).into();
        assert_eq!(agreed(&reports, (1..=4).map(NodeId).collect()), ids(&[4]));
    }
}
