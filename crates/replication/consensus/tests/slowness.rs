//! Narrow links and slow disks cost their own time, and no election.

mod cluster;

use cluster::Cluster;
use kestrel_types::NodeId;

const ITEM: [u8; 3_000] = [7; 3_000];

/// Offers the leader as much as it has room for, up to so many items a millisecond, for ten seconds.
/// Gives the bytes a second that were committed in the last five.
fn carried(cluster: &mut Cluster, items_per_ms: usize) -> usize {
    let leader = cluster.leader().unwrap();
    let [_, bytes] = [(); 2].map(|()| {
        let before = cluster.committed_items().len();
        for _ in 0..5_000 {
            for _ in 0..items_per_ms {
                if cluster.process(leader).consensus.has_room() {
                    cluster.forward(leader, &ITEM);
                }
            }
            cluster.run(1);
        }
        (cluster.committed_items().len() - before) * ITEM.len() / 5
    });
    bytes
}

#[test]
fn narrow_links_stay_full_while_blocks_come_promptly_and_the_leader_stays() {
    let mut cluster = Cluster::new(0);
    let [leader, near, far @ ..] = cluster.roles();
    let term = cluster.status(leader).term;
    cluster.put_apart(&[leader, near], &far, 30);
    cluster.narrow(&far, 300);
    let rate = carried(&mut cluster, 1);
    assert!(rate > 240_000, "the links carried {rate} bytes a second");
    assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));

    cluster.forward(leader, b"last");
    let since = cluster.ms;
    cluster.run_until(|it| it.committed_items().last() == Some(&&b"last"[..]));
    assert!(cluster.ms - since < 500, "a request took {} ms", cluster.ms - since);
}

#[test]
fn slow_disks_do_not_narrow_the_log() {
    let mut cluster = Cluster::new(0);
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 600);
    cluster.run(3_000);
    let rate = carried(&mut cluster, 1);
    assert!(rate > 2_400_000, "of 3,000,000 bytes a second, {rate} were committed");
}

#[test]
fn requests_are_logged_at_once_while_disks_are_steadily_slow() {
    let mut cluster = Cluster::new(0);
    let leader = cluster.leader().unwrap();
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 500);
    cluster.run(3_000);
    let mut waits = Vec::from_iter((0..21).map(|item| {
        cluster.run(50 + 37 * u64::from(item));
        cluster.forward(leader, &[item]);
        let since = cluster.ms;
        cluster.run_until(|it| it.committed_items().last() == Some(&&[item][..]));
        cluster.ms - since
    }));
    waits.sort_unstable();
    assert!(waits[10] <= 550, "they waited {waits:?} ms");
}

#[test]
fn one_slow_sync_in_a_handover_costs_its_own_time_and_no_election() {
    for sync_ms in [200, 700, 2_500] {
        let mut cluster = Cluster::new(sync_ms);
        let [leader, _, successor, ..] = cluster.roles();
        let (term, now, since) = (cluster.status(leader).term, cluster.now(), cluster.ms);
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        cluster.node(successor).sync_ms = sync_ms;
        cluster.run_until(|it| it.status(successor).term > term);
        cluster.node(successor).sync_ms = 2;
        cluster.run(5_000);
        let found = (cluster.leader(), cluster.status(leader).term);
        assert_eq!(found, (Some(successor), term + 1), "with a sync of {sync_ms} ms");
        assert!(cluster.longest_gap(since) < 2 * sync_ms + 150);
    }
}

#[test]
fn a_successor_whose_disk_hangs_or_that_dies_is_not_waited_for_without_end() {
    for (dies, gap_max) in [(false, 3_400), (true, 400)] {
        let mut cluster = Cluster::new(1);
        let [leader, _, successor, ..] = cluster.roles();
        let (term, now, since) = (cluster.status(leader).term, cluster.now(), cluster.ms);
        cluster.node(successor).sync_ms = 60_000;
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        cluster.run(50);
        assert_eq!(cluster.status(successor).term, term + 1);
        dies.then(|| cluster.kill(successor));
        cluster.run(5_000);
        assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));
        assert!(cluster.longest_gap(since) < gap_max);
    }
}

#[test]
fn a_read_waits_for_no_block_that_has_yet_to_be_stored() {
    let mut cluster = Cluster::new(0);
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 5_000);
    cluster.run(400);
    for id in 1..=5 {
        let process = cluster.process(id);
        let committed = process.executed.cursor.last_block();
        assert_eq!(process.consensus.reach().unwrap().block, committed);
    }
}

#[test]
fn nobody_claims_the_lead_for_long_wherever_in_a_handover_the_majority_is_lost() {
    for (lost_after, stays) in (0..2_400).step_by(200).flat_map(|ms| [(ms, 1), (ms, 2)]) {
        let mut cluster = Cluster::new(lost_after);
        let roles @ [leader, successor, ..] = cluster.roles();
        cluster.nodes.values_mut().for_each(|node| node.sync_ms = 600);
        cluster.run(2_500);
        let now = cluster.now();
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        cluster.run(lost_after);
        cluster.split(&[leader, roles[stays]]);
        cluster
            .isolate(&Vec::from_iter(roles[1..].iter().copied().filter(|it| *it != roles[stays])));
        cluster.run(310);
        for _ in 0..200 {
            let claims = roles.map(|id| cluster.process(id).consensus.term_being_handed_on());
            assert_eq!((cluster.leader(), claims), (None, [None; 5]), "after {lost_after} ms");
            cluster.run(10);
        }
    }
}

#[test]
fn narrow_links_show_in_the_logs_transit_and_slow_disks_or_a_narrow_minority_do_not() {
    let transit_ms = |narrow: usize, sync_ms| {
        let mut cluster = Cluster::new(0);
        let [leader, followers @ ..] = cluster.roles();
        cluster.narrow(&followers[..narrow], 300);
        cluster.nodes.values_mut().for_each(|node| node.sync_ms = sync_ms);
        carried(&mut cluster, 1);
        let samples = (0..1_000).map(|_| {
            if cluster.process(leader).consensus.has_room() {
                cluster.forward(leader, &ITEM);
            }
            cluster.run(1);
            cluster.process(leader).consensus.log_transit().as_millis()
        });
        samples.sum::<u128>() / 1_000
    };
    assert!(transit_ms(3, 2) > 50);
    assert_eq!([transit_ms(2, 2), transit_ms(0, 1_500)], [0, 0]);
}

#[test]
fn a_handover_waits_a_second_for_what_narrow_links_have_under_way_and_then_goes_without() {
    for (bytes, commits) in [(20_000, true), (200_000, false)] {
        let mut cluster = Cluster::new(0);
        let [leader, successor, ..] = cluster.roles();
        cluster.narrow(&[1, 2, 3, 4, 5], 30);
        cluster.forward(leader, &vec![7; bytes]);
        cluster.run(30);
        let (term, now) = (cluster.status(leader).term, cluster.now());
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(successor))).unwrap();
        cluster.run(1_100);
        assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(successor), term + 1));
        cluster.run(10_000);
        assert_eq!(cluster.committed_items().len(), usize::from(commits));
    }
}
