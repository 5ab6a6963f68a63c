//! Replicas whose stores show a block that their logs lack.

mod cluster;

use cluster::Cluster;
use kestrel_consensus::Start;
use kestrel_disk::SimDisk;

fn restart_all(cluster: &mut Cluster) {
    (1..=5).for_each(|id| cluster.start(id, Start::Resume));
}

/// The stores of these replicas show the last block that has closed.
fn record(cluster: &mut Cluster, ids: impl IntoIterator<Item = u64>) {
    let leader = cluster.leader().unwrap();
    let block = cluster.process(leader).executed.cursor.block;
    ids.into_iter().for_each(|id| cluster.node(id).recorded = Some(block));
}

/// Puts every disk back to an image. That of replica 5 is later than the others by many entries.
fn put_back(stores_that_go_on: &[u64]) -> Cluster {
    let mut cluster = Cluster::new(1);
    let mut images = Vec::from_iter((1..=4).map(|id| cluster.node(id).disk.copy()));
    cluster.run(2_000);
    images.push(cluster.node(5).disk.copy());
    cluster.run(300);
    record(&mut cluster, stores_that_go_on.iter().copied());
    for (id, image) in (1..).zip(images) {
        cluster.lose_power(id);
        cluster.node(id).disk = image;
    }
    restart_all(&mut cluster);
    cluster
}

fn assert_waits(cluster: &mut Cluster) {
    let term = |cluster: &mut Cluster| (1..=5).map(|id| cluster.status(id).term).max();
    let before = term(cluster);
    cluster.run(5_000);
    assert_eq!((cluster.leader(), term(cluster)), (None, before));
}

#[test]
fn old_images_elect_nobody_however_often_they_are_restarted() {
    let mut cluster = put_back(&[1, 2, 3, 4, 5]);
    assert_waits(&mut cluster);
    for _ in 0..2 {
        (1..=5).for_each(|id| cluster.kill(id));
        restart_all(&mut cluster);
        assert_waits(&mut cluster);
    }
    for id in 1..=5 {
        let why = cluster.status(id).waiting_for.unwrap();
        assert!(why.contains("--trust-disk"), "{why}");
    }
}

#[test]
fn old_images_do_not_elect_one_whose_store_is_as_old_as_its_log() {
    assert_waits(&mut put_back(&[1, 2, 3]));
}

#[test]
fn replicas_that_are_only_behind_their_stores_elect_one_that_is_not() {
    for lost in 1..=2 {
        let mut cluster = Cluster::new(1);
        let [a, b, c, d, e] = cluster.roles();
        cluster.isolate(&[d, e]);
        cluster.run(1_000);
        let closes = |cluster: &mut Cluster| cluster.process(a).executed.cursor.block;
        let block = closes(&mut cluster);
        cluster.run_until(|cluster| closes(cluster) > block);
        // The logs end with entries that say nothing of their block.
        for order in 1..=3 {
            cluster.forward(a, b"order");
            cluster.run_until(|cluster| cluster.committed_items().len() == order);
        }
        record(&mut cluster, 1..=5);
        (1..=5).for_each(|id| cluster.lose_power(id));
        [b, c][..lost].iter().for_each(|id| cluster.node(*id).disk = SimDisk::new(0));
        cluster.heal();
        restart_all(&mut cluster);
        cluster.run(3_000);
        cluster.assert_level(1..=5);
    }
}
