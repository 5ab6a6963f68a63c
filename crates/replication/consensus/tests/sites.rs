//! Elections and handovers among three sites. Times are simulated.

mod cluster;

use cluster::Cluster;
use kestrel_types::NodeId;

/// Sites of two, two and one voters, in an order that the seed gives. The first replica leads. The
/// round trips are from the first site to the second and the third, and between those.
fn three_sites(seed: u64, trips_ms: [u64; 3]) -> (Cluster, [u64; 5]) {
    let mut cluster = Cluster::new(seed);
    let mut ids = cluster.roles();
    ids[1..].rotate_left(seed as usize % 4);
    ids[2..].rotate_left(seed as usize % 3);
    cluster.put_apart(&ids[..2], &ids[2..4], trips_ms[0]);
    cluster.put_apart(&ids[..2], &ids[4..], trips_ms[1]);
    cluster.put_apart(&ids[2..4], &ids[4..], trips_ms[2]);
    cluster.run(1_000 + seed * 21);
    (cluster, ids)
}

#[test]
fn a_lost_site_costs_the_timeout_and_two_round_trips_in_one_term() {
    for trips_ms in [[2; 3], [30; 3], [70; 3], [10, 100, 70], [100, 10, 70], [150; 3], [300; 3]] {
        let costs = Vec::from_iter((0..48).map(|seed| {
            let (mut cluster, ids) = three_sites(seed, trips_ms);
            let (term, since) = (cluster.status(ids[0]).term, cluster.ms);
            cluster.split(&ids[..2]);
            cluster.run_until(|it| it.leader().is_some_and(|id| id != ids[0]));
            let took = cluster.ms - since;
            cluster.run(1_000);
            (took, cluster.status(ids[4]).term - term)
        }));
        let (took, terms) =
            costs.iter().fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)));
        println!("{trips_ms:?}: at worst {took} ms and {terms} terms");
        assert!(terms == 1 && took <= 380 + 2 * trips_ms[2], "{trips_ms:?}: {costs:?}");
    }
}

#[test]
fn a_handover_takes_one_try_at_any_distance() {
    for (trip_ms, seed) in
        [30, 100, 300].into_iter().flat_map(|it| (0..10).map(move |seed| (it, seed)))
    {
        let (mut cluster, [leader, _, to, ..]) = three_sites(seed, [trip_ms; 3]);
        let (term, now) = (cluster.status(leader).term, cluster.now());
        cluster.process(leader).consensus.hand_over(now, Some(NodeId(to))).unwrap();
        cluster.run(20 + 5 * trip_ms / 2);
        assert_eq!(
            (cluster.leader(), cluster.status(to).term),
            (Some(to), term + 1),
            "{trip_ms} ms"
        );
    }
}

#[test]
fn a_candidate_that_hears_nobody_keeps_no_other_from_winning() {
    for seed in 0..12 {
        let (mut cluster, [leader, ..]) = three_sites(seed, [300; 3]);
        cluster.deafen(leader % 5 + 1);
        cluster.isolate(&[leader]);
        cluster.run(2_500);
        assert!(cluster.leader().is_some(), "seed {seed}");
    }
}

#[test]
fn a_successor_that_trails_is_waited_for_while_blocks_go_on() {
    let (mut cluster, [leader, _, to, ..]) = three_sites(0, [300; 3]);
    cluster.node(to).sync_ms = 4_000;
    cluster.run(1_500);
    cluster.node(to).sync_ms = 2;
    let since = cluster.ms;
    cluster.run_until(|it| {
        let now = it.now();
        _ = it.process(leader).consensus.hand_over(now, Some(NodeId(to)));
        it.leader() == Some(to)
    });
    cluster.run(1_000);
    let gap = cluster.longest_gap(since);
    println!("no block for {gap} ms");
    // The offer, the votes, the first entry and the first close.
    assert!(gap <= 100 + 150 + 3 * 300);
}

/// The long way stands for the queue of a narrow link.
#[test]
fn a_follower_whose_answer_is_slow_to_come_is_not_sent_the_same_entries_over_and_over() {
    let mut cluster = Cluster::new(0);
    let [leader, follower, ..] = cluster.roles();
    cluster.isolate(&[follower]);
    cluster.forward(leader, &[7; 100_000]);
    cluster.run(300);
    cluster.heal();
    cluster.put_apart(&[leader], &[follower], 1_000);
    let mut most = 0;
    for _ in 0..500 {
        cluster.run(10);
        most = most.max(cluster.bytes_under_way(follower));
    }
    assert!((100_000..500_000).contains(&most), "{most} bytes were under way");
}

#[test]
fn no_commit_waits_for_a_leader_to_read_a_backlog_that_is_larger_than_its_cache() {
    let mut cluster = Cluster::new(0);
    let [leader, followers @ ..] = cluster.roles();
    cluster.isolate(&[leader]);
    (0..5).for_each(|it| cluster.forward(leader, &[it; 2_000]));
    cluster.run(60);
    cluster.heal();
    cluster.isolate(&followers[2..]);
    let before = cluster.process(leader).reads;
    cluster.run_until(|it| it.committed_items().len() == 5);
    assert_eq!((cluster.leader(), cluster.process(leader).reads), (Some(leader), before));
}

#[test]
fn a_follower_that_missed_its_first_probes_is_fed_as_soon_as_it_answers_one() {
    let mut cluster = Cluster::new(0);
    let [leader, follower, ..] = cluster.roles();
    // The leader learns that the follower has a hole, and its first probes are lost.
    cluster.isolate(&[follower]);
    cluster.run(150);
    cluster.heal();
    cluster.put_apart(&[leader], &[follower], 2);
    let mut lost = 0;
    cluster.forward(leader, &[7; 10_000]);
    while lost < 4 {
        cluster.run(1);
        lost += cluster.lose_under_way(follower, 10_000);
    }
    let (since, wanted) = (cluster.ms, cluster.process(leader).executed.index);
    cluster.run_until(|it| it.process(follower).executed.index >= wanted);
    assert!(cluster.ms - since < 100, "it took {} ms", cluster.ms - since);
}
