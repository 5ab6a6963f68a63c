//! Hosts that neither work nor die cost time, and never stop the log.

mod cluster;

use cluster::Cluster;
use kestrel_types::NodeId;
use std::time::Duration;

fn lose_log_of(cluster: &mut Cluster, id: u64) {
    cluster.loses_log.extend((1..=5).map(|to| (id, to)));
}

#[test]
fn a_leader_that_passes_only_heartbeats_is_replaced_before_gateways_refuse_every_time() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed);
        for _ in 0..3 {
            let (leader, since) = (cluster.leader().unwrap(), cluster.ms);
            let term = cluster.status(leader).term;
            cluster.loses_log.clear();
            lose_log_of(&mut cluster, leader);
            cluster.run(7_000);
            assert!(cluster.longest_gap(since) < 2_700, "{} ms", cluster.longest_gap(since));
            assert_eq!(cluster.status(leader).term, term + 1);
            cluster.assert_level(1..=5);
        }
    }
}

#[test]
fn one_that_has_resigned_does_not_win_again_because_the_others_are_behind() {
    let mut cluster = Cluster::new(0);
    let ([leader, others @ ..], since) = (cluster.roles(), cluster.ms);
    others.into_iter().for_each(|id| cluster.node(id).lag = Some(Duration::from_secs(1)));
    lose_log_of(&mut cluster, leader);
    cluster.run(5_000);
    assert!(cluster.longest_gap(since) < 3_000, "{} ms", cluster.longest_gap(since));
}

#[test]
fn two_such_hosts_in_a_row_are_both_passed_over() {
    let mut cluster = Cluster::new(0);
    let ([leader, next, ..], since) = (cluster.roles(), cluster.ms);
    [leader, next].into_iter().for_each(|id| lose_log_of(&mut cluster, id));
    cluster.run(10_000);
    assert!(cluster.longest_gap(since) < 7_000, "{} ms", cluster.longest_gap(since));
}

#[test]
fn a_leader_makes_way_if_its_log_reaches_only_a_minority_and_hanging_disks() {
    let mut cluster = Cluster::new(0);
    let ([leader, _, hung, unreached @ ..], since) = (cluster.roles(), cluster.ms);
    cluster.loses_log.extend(unreached.map(|id| (leader, id)));
    cluster.node(hung).sync_ms = 60_000;
    cluster.run(8_000);
    assert!(cluster.longest_gap(since) < 4_000, "{} ms", cluster.longest_gap(since));
}

#[test]
fn links_that_need_five_seconds_for_one_request_cause_no_election_or_beside_old_followers_a_few() {
    assert_eq!(terms_for_a_slow_request(true), 0);
    assert!(terms_for_a_slow_request(false) <= 3);
}

/// Each new leader is sent it again, as gateways would do.
fn terms_for_a_slow_request(notices_parts: bool) -> u64 {
    let mut cluster = Cluster::new(0);
    let first_term = cluster.status(1).term;
    cluster.notices_parts = notices_parts;
    let (large, mut sent_in) = ([7; 250_000], 0);
    cluster.narrow(&[1, 2, 3, 4, 5], 50);
    while cluster.committed_items().is_empty() {
        assert!(cluster.ms < 30_000, "it never commits");
        if let Some(leader) = cluster.leader().filter(|id| cluster.status(*id).term > sent_in) {
            sent_in = cluster.status(leader).term;
            cluster.forward(leader, &large);
        }
        cluster.run(100);
    }
    sent_in - first_term
}

#[test]
fn every_replica_knows_for_how_long_nothing_has_committed() {
    let mut cluster = Cluster::new(0);
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 5_000);
    cluster.run(3_500);
    assert!((1..=5).all(|id| cluster.status(id).stalled_for.as_secs() == 3));
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 2);
    cluster.run(2_000);
    assert!((1..=5).all(|id| cluster.status(id).stalled_for.as_millis() <= 100));
}

#[test]
fn a_leader_that_runs_20_ms_in_520_soon_says_that_it_has_no_majority() {
    for is_killed in [true, false] {
        let mut cluster = Cluster::new(0);
        let [leader, _, gone @ ..] = cluster.roles();
        match is_killed {
            true => gone.into_iter().for_each(|id| cluster.kill(id)),
            false => cluster.isolate(&gone),
        }
        let claims = [(); 4].map(|()| {
            cluster.node(leader).frozen = true;
            cluster.run(500);
            cluster.node(leader).frozen = false;
            cluster.run(20);
            cluster.status(leader).leads
        });
        assert_eq!(claims, [!is_killed, false, false, false]);
    }
}

#[test]
fn a_successor_that_froze_before_it_heard_deposes_nobody_when_it_thaws() {
    let mut cluster = Cluster::new(0);
    let [leader, _, successor, ..] = cluster.roles();
    cluster.run_until(|it| it.process(successor).executed.cursor.block.0 == 7);
    cluster.run(20);
    let (term, now) = (cluster.status(leader).term, cluster.now());
    cluster.node(successor).frozen = true;
    cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
    cluster.run(4_000);
    cluster.node(successor).frozen = false;
    cluster.run(1_000);
    assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));

    let now = cluster.now();
    cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
    cluster.run(100);
    assert_eq!(cluster.leader(), Some(successor));
}

#[test]
fn a_handover_that_a_trickling_link_holds_up_leaves_room_for_one_that_can_work() {
    let mut cluster = Cluster::new(0);
    let [leader, near, dead, narrow @ ..] = cluster.roles();
    cluster.kill(dead);
    cluster.narrow(&narrow, 1);
    cluster.forward(leader, &[7; 60_000]);
    cluster.run(30);
    for to in [narrow[0], near] {
        let now = cluster.now();
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(to))).unwrap();
        cluster.run(1_100);
    }
    assert_eq!(cluster.status(near).leader, Some(NodeId(near)));
}
