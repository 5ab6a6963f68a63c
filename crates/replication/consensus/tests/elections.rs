//! Who leads, and how long blocks stop when that changes. Times are simulated.

mod cluster;

use cluster::Cluster;
use kestrel_consensus::{Change, ChangeError, Start};
use kestrel_types::Entry;
use kestrel_types::{NodeId, node_wire::ReplicaRole};
use std::time::Duration;

/// The longest gap between blocks when `fault` strikes the leader, over all phases of a second.
fn worst_gap(fault: impl Fn(&mut Cluster, u64)) -> u64 {
    let gaps = (0..50).map(|seed| {
        let mut cluster = Cluster::new(seed);
        cluster.run(seed * 21);
        let (leader, since) = (cluster.leader().unwrap(), cluster.ms);
        fault(&mut cluster, leader);
        cluster.run(1_000);
        cluster.longest_gap(since)
    });
    let worst = gaps.max().unwrap();
    println!("worst gap: {worst} ms");
    worst
}

#[test]
fn a_killed_leader_is_replaced_at_once() {
    assert!(worst_gap(Cluster::kill) <= 150);
}

#[test]
fn a_frozen_or_isolated_leader_is_replaced_within_the_timeout() {
    assert!(worst_gap(|cluster, leader| cluster.node(leader).frozen = true) <= 450);
    assert!(worst_gap(|cluster, leader| cluster.isolate(&[leader])) <= 450);
}

#[test]
fn a_handover_costs_a_few_round_trips() {
    let hand_over = |cluster: &mut Cluster, leader| {
        let now = cluster.now();
        cluster.process(leader).consensus.hand_over(now, None).unwrap();
        cluster.run(30);
        assert!(cluster.leader().is_some_and(|successor| successor != leader));
    };
    assert!(worst_gap(hand_over) <= 120);
}

#[test]
fn a_returning_leader_or_follower_causes_no_election() {
    let mut cluster = Cluster::new(1);
    let [old, _, _, _, follower] = cluster.roles();
    cluster.node(old).frozen = true;
    cluster.isolate(&[follower]);
    cluster.run(3_000);
    let (leader, since) = (cluster.leader().unwrap(), cluster.ms);
    let term = cluster.status(leader).term;
    cluster.node(old).frozen = false;
    cluster.heal();
    cluster.run(2_000);
    assert_eq!((cluster.status(old).term, cluster.longest_gap(since) < 110), (term, true));
    cluster.assert_level(1..=5);
}

/// Databend 10873: slow storage must not look like a dead leader.
#[test]
fn slow_disks_a_broken_link_and_a_stalled_machine_cause_no_election() {
    let mut cluster = Cluster::new(2);
    let [leader, follower, ..] = cluster.roles();
    let (term, now) = (cluster.status(leader).term, cluster.now());
    cluster.process(follower).consensus.peer_closed(now, NodeId(leader));
    cluster.run(100);
    cluster.ms += 2_000;
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 1_500);
    cluster.run(5_000);
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 2);
    cluster.run(2_000);
    assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));
    cluster.assert_level(1..=5);
}

#[test]
fn an_election_ends_although_every_sync_is_slow() {
    let mut cluster = Cluster::new(3);
    let leader = cluster.leader().unwrap();
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 500);
    cluster.kill(leader);
    cluster.run_until(|cluster| cluster.leader().is_some());
}

fn hand_over_to_any(cluster: &mut Cluster, leader: u64) {
    let now = cluster.now();
    cluster.process(leader).consensus.hand_over(now, None).unwrap();
}

#[test]
fn a_level_replica_is_preferred_in_an_election_and_in_a_handover() {
    let mut cluster = Cluster::new(4);
    let [leader, second, third, fourth, level] = cluster.roles();
    cluster.node(second).lag = None;
    cluster.node(third).lag = Some(Duration::from_secs(3));
    cluster.node(fourth).lag = Some(Duration::from_secs(3));
    cluster.kill(leader);
    cluster.run(300);
    assert_eq!(cluster.leader(), Some(level));
    cluster.node(level).lag = Some(Duration::from_secs(3));
    cluster.node(third).lag = Some(Duration::ZERO);
    cluster.run(100);
    hand_over_to_any(&mut cluster, level);
    cluster.run(100);
    assert_eq!(cluster.leader(), Some(third));
}

#[test]
fn the_lead_is_not_offered_to_a_follower_whose_disk_hangs() {
    let mut cluster = Cluster::new(4);
    let [leader, followers @ ..] = cluster.roles();
    let slow = followers.into_iter().min().unwrap();
    cluster.node(slow).sync_ms = 5_000;
    cluster.run(1_000);
    hand_over_to_any(&mut cluster, leader);
    cluster.run(100);
    assert!(cluster.leader().is_some_and(|id| id != leader && id != slow));
}

#[test]
fn a_leader_whose_majority_answers_but_cannot_store_takes_no_orders() {
    let mut cluster = Cluster::new(5);
    let [leader, stuck, sound, first, second] = cluster.roles();
    [first, second].into_iter().for_each(|id| cluster.kill(id));
    cluster.node(stuck).sync_ms = 6_000;
    cluster.run(2_500);
    assert_eq!(cluster.leader(), None);
    cluster.node(stuck).sync_ms = 2;
    let committed = cluster.history.len();
    cluster.run(4_000);
    assert!(cluster.leader().is_some() && cluster.history.len() > committed, "it never resumed");
    cluster.assert_level([leader, stuck, sound]);
}

#[test]
fn a_leader_that_cannot_commit_makes_way_for_one_that_can() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed);
        let [leader, others @ ..] = cluster.roles();
        let [cut_off, bridge, hung @ ..] = [0, 1, 2, 3].map(|at| others[(at + seed as usize) % 4]);
        hung.into_iter().for_each(|id| cluster.node(id).sync_ms = 60_000);
        cluster.cut_link(leader, cut_off);
        cluster.run(5_000);
        assert_eq!(cluster.leader(), Some(bridge));
        cluster.assert_level([leader, cut_off, bridge]);
    }
}

#[test]
fn a_pause_of_the_disks_causes_no_election_if_no_other_leader_could_do_better() {
    for (paused, killed) in [(0..5, 0), (1..4, 0), (0..4, 1)] {
        let mut cluster = Cluster::new(5);
        let ids = cluster.roles();
        let term = cluster.status(ids[0]).term;
        ids[5 - killed..].iter().for_each(|id| cluster.kill(*id));
        for sync_ms in [6_000, 2] {
            ids[paused.clone()].iter().for_each(|id| cluster.node(*id).sync_ms = sync_ms);
            cluster.run(3_500);
        }
        assert_eq!((cluster.leader(), cluster.status(ids[0]).term), (Some(ids[0]), term));
    }
}

#[test]
fn a_request_that_comes_after_the_majority_is_gone_does_not_run_at_its_return() {
    for is_killed in [true, false] {
        let mut cluster = Cluster::new(5);
        let [leader, _, gone @ ..] = cluster.roles();
        if is_killed {
            gone.into_iter().for_each(|id| cluster.kill(id));
        } else {
            cluster.isolate(&gone);
            cluster.run(160);
        }
        cluster.forward(leader, b"expires soon");
        cluster.run(5_000);
        cluster.heal();
        gone.into_iter().filter(|_| is_killed).for_each(|id| cluster.start(id, Start::Resume));
        cluster.run(2_000);
        cluster.assert_level(1..=5);
        assert!(cluster.committed_items().is_empty());
    }
}

#[test]
fn a_request_that_comes_while_no_majority_stores_gets_a_time_from_after_that() {
    for after_ms in [260, 400, 600, 800] {
        let mut cluster = Cluster::new(5);
        let [leader, _, hung @ ..] = cluster.roles();
        cluster.run_until(|it| it.process(leader).executed.cursor.block.0 == 11);
        hung.into_iter().for_each(|id| cluster.node(id).sync_ms = 2_500);
        cluster.run(after_ms);
        hung.into_iter().for_each(|id| cluster.node(id).sync_ms = 2);
        let sent_at = cluster.now().wall.0;
        cluster.forward(leader, b"expires soon");
        cluster.run(4_000);
        let mut later = cluster.entries().skip_while(|it| !matches!(it.1, Entry::Requests(_)));
        let Some(time) = later.find_map(|it| match it.1 {
            Entry::Close { time, .. } => Some(time.0),
            _ => None,
        }) else {
            panic!("the request never ran")
        };
        assert!(time > sent_at + 1_500, "sent {after_ms} ms in, it ran as of {time}");
    }
}

#[test]
fn without_a_majority_the_leader_says_so_and_commits_nothing() {
    let mut cluster = Cluster::new(5);
    let [leader, _, c, d, e] = cluster.roles();
    cluster.isolate(&[c, d, e]);
    cluster.forward(leader, b"order");
    cluster.run(320);
    assert_eq!(cluster.leader(), None);
    assert!(cluster.status(leader).waiting_for.unwrap().contains("majority"));
    cluster.run(2_000);
    assert_eq!(cluster.committed_items(), [b""; 0]);
}

fn change(cluster: &mut Cluster, change: Change) -> Result<u64, ChangeError> {
    let (leader, now) = (cluster.leader().unwrap(), cluster.now());
    let result = cluster.process(leader).consensus.change(now, change);
    cluster.run(50);
    result
}

#[test]
fn a_voter_is_replaced_after_the_log_was_trimmed() {
    let mut cluster = Cluster::new(6);
    let [leader, old, c, d, e] = cluster.roles();
    cluster.run(2_000);
    cluster.checkpoint();
    cluster.kill(old);
    change(&mut cluster, Change::AddObserver { id: NodeId(6), address: "six".into() }).unwrap();
    let promote = Change::Promote(NodeId(6));
    assert_eq!(change(&mut cluster, promote.clone()), Err(ChangeError::NotLevel(NodeId(6))));
    cluster.start(6, Start::Resume);
    cluster.run(500);
    assert_eq!(cluster.status(6).role, ReplicaRole::Observer);
    change(&mut cluster, promote).unwrap();
    let remove = |id| Change::Remove(NodeId(id));
    assert_eq!(change(&mut cluster, remove(leader)), Err(ChangeError::Leads(NodeId(leader))));
    change(&mut cluster, remove(old)).unwrap();
    cluster.kill(leader);
    cluster.kill(c);
    cluster.run(1_000);
    cluster.assert_level([d, e, 6]);
}

/// openraft 1808: a discarded change of members must not outlive the skip to a checkpoint.
#[test]
fn nothing_remains_of_a_change_that_an_isolated_leader_proposed() {
    let mut cluster = Cluster::new(7);
    let [old, other, ..] = cluster.roles();
    cluster.isolate(&[old]);
    change(&mut cluster, Change::Remove(NodeId(other))).unwrap();
    cluster.run(3_000);
    cluster.checkpoint();
    cluster.run(200);
    cluster.heal();
    cluster.run(500);
    for _ in 0..2 {
        cluster.assert_level(1..=5);
        let consensus = &cluster.process(old).consensus;
        assert!(matches!(consensus.committed(2, 1), kestrel_consensus::Committed::Trimmed { .. }));
        assert_eq!(consensus.committed_position().membership.voters.len(), 5);
        cluster.kill(old);
        cluster.start(old, Start::Resume);
        cluster.run(500);
    }
}

#[test]
fn a_handover_on_slow_disks_reaches_its_successor_in_one_term() {
    for sync_ms in [100, 250, 400] {
        let mut cluster = Cluster::new(sync_ms);
        let [leader, _, successor, ..] = cluster.roles();
        let term = cluster.status(leader).term;
        cluster.nodes.values_mut().for_each(|node| node.sync_ms = sync_ms);
        cluster.run(3_000);
        let now = cluster.now();
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        cluster.run(5_000);
        let found = (cluster.leader(), cluster.status(leader).term);
        assert_eq!(found, (Some(successor), term + 1), "with syncs of {sync_ms} ms");
    }
}

/// Hands over to a fast disk beside three slow ones, at each point of their syncs. Gives the
/// milliseconds in which gateways saw no leader, and whether the successor then led the next term.
fn hand_over_among_slow_disks(sync_ms: u64) -> impl Iterator<Item = (usize, bool)> {
    (0..10).map(move |tenth| {
        let mut cluster = Cluster::new(sync_ms);
        let [leader, successor, slow @ ..] = cluster.roles();
        let term = cluster.status(leader).term;
        slow.into_iter().for_each(|id| cluster.node(id).sync_ms = sync_ms);
        cluster.run(3_000 + sync_ms * tenth / 10);
        let now = cluster.now();
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        let is_leaderless = |_: &u64| {
            cluster.run(1);
            let handed_on = cluster.process(leader).consensus.term_being_handed_on();
            cluster.leader().is_none() && handed_on.is_none()
        };
        let gap = (0..6_000).filter(is_leaderless).count();
        (gap, (cluster.leader(), cluster.status(leader).term) == (Some(successor), term + 1))
    })
}

#[test]
fn a_handover_to_a_fast_disk_waits_for_the_votes_of_slow_ones() {
    for sync_ms in [250, 400] {
        assert!(hand_over_among_slow_disks(sync_ms).all(|it| it.1), "with syncs of {sync_ms} ms");
    }
}

#[test]
fn a_handover_among_very_slow_disks_is_within_a_gateways_patience() {
    // A gateway holds requests for 700 ms.
    for sync_ms in [400, 900, 1_500] {
        let results = Vec::from_iter(hand_over_among_slow_disks(sync_ms));
        assert!(results.iter().all(|(gap, has_led)| *gap < 100 && *has_led), "{results:?}");
    }
}
