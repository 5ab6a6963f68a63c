//! Newer rules enter the log at a boundary, and only while every voter supports them.

mod cluster;

use cluster::Cluster;
use kestrel_consensus::{Change, ChangeError, Start};
use kestrel_types::{Entry, NodeId, Rules, node_wire::ReplicaRole};

const NEW: Rules = Rules::NEWEST;

/// A cluster that was founded under the first rules, and whose voters support newer ones by now.
fn upgraded(seed: u64) -> Cluster {
    let mut cluster = Cluster::stopped(seed);
    cluster.rules = Rules::FIRST;
    (1..=5).for_each(|id| cluster.start(id, Start::Create));
    cluster.run(500);
    (1..=5).for_each(|id| restart(&mut cluster, id, NEW));
    cluster
}

fn restart(cluster: &mut Cluster, id: u64, rules: Rules) {
    cluster.kill(id);
    cluster.rules = rules;
    cluster.start(id, Start::Resume);
    cluster.run(500);
}

fn activate(cluster: &mut Cluster) -> Result<(), ChangeError> {
    let (now, leader) = (cluster.now(), cluster.leader().unwrap());
    cluster.process(leader).consensus.activate(now, NEW)
}

fn change(cluster: &mut Cluster, change: Change) -> Result<u64, ChangeError> {
    let (now, leader) = (cluster.now(), cluster.leader().unwrap());
    cluster.process(leader).consensus.change(now, change)
}

/// The entry before each activation.
fn activated_after(cluster: &Cluster) -> Vec<Entry> {
    let entries: Vec<_> = cluster.entries().map(|(_, entry)| entry).collect();
    let pairs = entries.windows(2).filter(|pair| *pair[1] == Entry::Activate(NEW));
    pairs.map(|pair| pair[0].clone()).collect()
}

/// Runs until a boundary has just passed, so that the next is most of a second away.
fn pass_boundary(cluster: &mut Cluster) {
    cluster.run_until(|it| matches!(it.entries().last(), Some((_, Entry::Seal { .. }))));
    cluster.run(150);
}

fn add_observer(cluster: &mut Cluster, rules: Rules) {
    cluster.rules = rules;
    cluster.start(6, Start::Resume);
    change(cluster, Change::AddObserver { id: NodeId(6), address: String::new() }).unwrap();
    cluster.run(1_000);
}

#[test]
fn a_new_cluster_starts_under_the_newest_rules() {
    assert!(matches!(activated_after(&Cluster::new(1))[..], [Entry::Genesis(_)]));
}

#[test]
fn rules_are_activated_once_and_right_after_a_seal() {
    let mut cluster = upgraded(2);
    assert_eq!(activated_after(&cluster), [], "an upgrade alone activates nothing");
    for _ in 0..2 {
        activate(&mut cluster).unwrap();
        let leader = cluster.leader().unwrap();
        for _ in 0..1_500 {
            cluster.forward(leader, b"a request");
            cluster.run(1);
        }
    }
    assert!(matches!(activated_after(&cluster)[..], [Entry::Seal { .. }]));
}

#[test]
fn a_voter_that_is_old_or_silent_holds_an_activation_back() {
    let mut cluster = upgraded(3);
    let [_, other, ..] = cluster.roles();
    restart(&mut cluster, other, Rules::FIRST);
    assert_eq!(activate(&mut cluster), Err(ChangeError::Lacks(NodeId(other), NEW)));
    restart(&mut cluster, other, NEW);
    cluster.kill(other);
    cluster.run(500);
    assert_eq!(activate(&mut cluster), Err(ChangeError::Unreachable(NodeId(other))));
}

#[test]
fn a_rollback_or_a_new_leader_before_the_boundary_calls_an_activation_off() {
    for role in [0, 1] {
        let mut cluster = upgraded(4);
        pass_boundary(&mut cluster);
        activate(&mut cluster).unwrap();
        let rolled_back = cluster.roles()[role];
        restart(&mut cluster, rolled_back, Rules::FIRST);
        cluster.run(2_000);
        assert_eq!(activated_after(&cluster), []);
    }
}

#[test]
fn an_old_observer_cannot_become_a_voter_around_an_activation() {
    let promote = |cluster: &mut Cluster| change(cluster, Change::Promote(NodeId(6)));
    let mut cluster = upgraded(5);
    add_observer(&mut cluster, Rules::FIRST);
    promote(&mut cluster).unwrap();
    assert_eq!(activate(&mut cluster), Err(ChangeError::Busy));
    cluster.run(100);
    assert_eq!(activate(&mut cluster), Err(ChangeError::Lacks(NodeId(6), NEW)));

    let mut cluster = upgraded(6);
    add_observer(&mut cluster, Rules::FIRST);
    activate(&mut cluster).unwrap();
    for _ in 0..2_000 {
        assert!(promote(&mut cluster).is_err());
        cluster.run(1);
    }
    assert_eq!(promote(&mut cluster), Err(ChangeError::Lacks(NodeId(6), NEW)));
}

#[test]
fn a_cluster_that_is_founded_with_two_releases_starts_under_the_rules_of_both() {
    let earlier = Rules(NEW.0 - 1);
    for (old, away_ms) in (1..=5).flat_map(|old| [(old, 0), (old, 3_000)]) {
        let mut cluster = Cluster::stopped(old);
        for id in 1..=5 {
            cluster.rules = if id == old { earlier } else { NEW };
            cluster.start(id, Start::Create);
        }
        // It has answered the roll call, and then falls silent.
        cluster.run_until(|it| (1..=5).all(|id| it.status(id).role != ReplicaRole::Rejoining));
        cluster.isolate(&[old]);
        cluster.run(away_ms);
        if let Some(leader) = cluster.leader().filter(|_| away_ms > 0) {
            let awaited = cluster.status(leader).waiting_for.unwrap();
            assert!(awaited.starts_with(&format!("replica {old},")), "{awaited}");
        }
        cluster.heal();
        cluster.run(1_000);
        let activated = cluster.entries().filter_map(|(_, entry)| match entry {
            Entry::Activate(rules) => Some(*rules),
            _ => None,
        });
        assert_eq!(
            Vec::from_iter(activated),
            [earlier],
            "with replica {old} of the earlier release"
        );
        cluster.assert_level(1..=5);
    }
}
