//! Damage to stored history costs no intact copy, and is mended from whoever has one.

use crate::traffic::*;
use crate::venue::*;
use kestrel_types::{node_wire::ReplicaStatus, *};
use std::fs;

impl Venue {
    /// Flips a bit this many hundredths into a replica's first archive segment.
    fn flip_in_archive(&self, id: NodeId, percent: usize) {
        let path = self.cluster.data_dir(id).join("archive/00000000000000000002.pages");
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 4;
        fs::write(path, bytes).unwrap();
    }
}

fn is_short(status: &ReplicaStatus) -> bool {
    status.alarms.iter().any(|alarm| alarm.name == "archive_short")
}

#[tokio::test(flavor = "multi_thread")]
async fn five_archives_with_a_different_flip_each_all_become_whole() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let replicas = venue.replicas().await;
    venue.checkpoints_pass(replicas[0], 4).await;
    traffic.stop().await;
    venue.checkpoints_pass(replicas[0], 2).await;
    venue.kill_all(&replicas);
    replicas.iter().zip([0, 20, 35, 50, 65]).for_each(|(id, at)| venue.flip_in_archive(*id, at));
    venue.heal().await;
    for id in replicas {
        venue.status_when(id, "a whole archive", |it| !is_short(it)).await;
        venue.assert_archive_is_whole(id).await;
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_replicas_trade_with_a_hole_and_fill_it_when_its_holder_returns() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    let [damaged, holder, other_holder, late, later] = replicas[..] else { panic!() };
    venue.kill_all(&[late, later]);
    let traffic = Traffic::start(&venue);
    venue.checkpoints_pass(damaged, 4).await;
    traffic.stop().await;
    venue.checkpoints_pass(damaged, 2).await;
    venue.kill_all(&[damaged, holder, other_holder]);
    venue.flip_in_archive(damaged, 50);

    venue.start_all(&[damaged, late, later]);
    for id in [damaged, late, later] {
        venue.status_when(id, "service and an alarm", |it| it.pulse.serves && is_short(it)).await;
    }
    venue.traders[0].run(vec![place(1, Side::Sell, MARK + 1, 1)]).await;

    venue.start_all(&[holder]);
    for id in [damaged, late, later] {
        venue.status_when(id, "a whole archive", |it| !is_short(it)).await;
        venue.assert_archive_is_whole(id).await;
    }
    venue.audit().await;
}
