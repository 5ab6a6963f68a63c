//! Damage to stored history costs no intact copy, and is mended from whoever has one.

use crate::traffic::*;
use crate::venue::*;
use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus};
use kestrel_types::*;
use std::{fs, os::unix::fs::FileExt};

impl Venue {
    /// Flips a bit this many hundredths into one of a replica's files.
    fn flip(&self, id: NodeId, file: &str, percent: usize) {
        let path = self.cluster.data_dir(id).join(file);
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 4;
        fs::write(path, bytes).unwrap();
    }

    fn spoil_first_block(&self, id: NodeId) {
        let file = fs::File::options().write(true).open(self.cluster.data_dir(id).join(SEGMENT));
        file.unwrap().write_all_at(&[0xff; 4], 24).unwrap();
    }

    /// Trades, and then lets the checkpoints pass all of it.
    async fn make_history(&mut self, watched: NodeId) {
        let traffic = Traffic::start(self);
        self.checkpoints_pass(watched, 4).await;
        traffic.stop().await;
        self.checkpoints_pass(watched, 2).await;
    }
}

const SEGMENT: &str = "archive/00000000000000000002.pages";

fn is_short(status: &ReplicaStatus) -> bool {
    status.alarms.iter().any(|alarm| alarm.name == "archive_short")
}

#[tokio::test(flavor = "multi_thread")]
async fn five_archives_with_a_different_flip_each_all_become_whole() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    venue.make_history(replicas[0]).await;
    venue.kill_all(&replicas);
    replicas.iter().zip([0, 20, 35, 50, 65]).for_each(|(id, at)| venue.flip(*id, SEGMENT, at));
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
    venue.make_history(damaged).await;
    venue.kill_all(&[damaged, holder, other_holder]);
    venue.flip(damaged, SEGMENT, 50);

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

#[tokio::test(flavor = "multi_thread")]
async fn five_checkpoints_and_logs_with_a_different_flip_each_lose_nothing() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    venue.make_history(replicas[0]).await;
    venue.kill_all(&replicas);
    for (id, run) in replicas.iter().zip(1..) {
        // Some in a page, which shows at the load, and some in an index, which shows at the start.
        venue.flip(*id, &format!("checkpoint/{run:012}.run"), if run % 2 == 0 { 5 } else { 95 });
        venue.flip(*id, "log/000000000001.seg", 8 * run);
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_damaged_checkpoints_mend_each_other_and_do_not_give_way_to_an_old_one() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    let [first, second, absent, late, later] = replicas[..] else { panic!() };
    venue.checkpoints_pass(late, 2).await;
    venue.kill_all(&[late, later]);
    venue.make_history(first).await;
    venue.kill_all(&[first, second, absent]);
    let at = |id| kestrel_disk::RealDisk::new(venue.cluster.data_dir(id)).unwrap();
    let old = kestrel_checkpoint::Manifest::read(&at(late)).unwrap().unwrap().stamp.boundary.0;
    venue.flip(first, &format!("checkpoint/{:012}.run", old + 2), 5);
    venue.flip(second, &format!("checkpoint/{:012}.run", old + 3), 5);

    venue.start_all(&[first, late, later]);
    let is_damaged =
        |it: &ReplicaStatus| it.alarms.iter().any(|it| it.name == "checkpoint_damaged");
    venue.status_when(first, "an alarm", is_damaged).await;
    venue.status_when(late, "a leader", |it| it.leader.is_some()).await;
    venue.start_all(&[second]);
    for id in [first, second, late] {
        venue.status_when(id, "service", |it| it.pulse.serves && !is_damaged(it)).await;
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_replica_votes_but_is_not_ready_while_an_absent_one_may_hold_what_it_lacks() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    let [first, second, third, wiped, absent] = replicas[..] else { panic!() };
    venue.make_history(absent).await;
    venue.kill_all(&[first, second, third, absent]);
    venue.cluster.wipe(wiped).unwrap();
    [first, second, third].into_iter().for_each(|id| venue.spoil_first_block(id));
    venue.start_all(&[first, second, third, wiped]);
    venue.traders[0].run(vec![place(1, Side::Sell, MARK + 1, 1)]).await;
    let head = venue.operator.query(Query::Venue).await.0.id.number;
    let keeps_up = |it: &ReplicaStatus| it.pulse.executed.number.0 > head.0 + 30;
    let status = venue.status_when(wiped, "it to execute", keeps_up).await;
    assert!(status.role == ReplicaRole::Rejoining && is_short(&status), "{status:?}");

    // Without its vote there is no majority now.
    venue.kill_all(&[third]);
    venue.traders[0].run(vec![place(2, Side::Sell, MARK + 1, 1)]).await;
    let leader = venue.cluster.leader().await.unwrap();
    let file = format!("--cluster={}", venue.cluster.config().path().display());
    for id in [wiped, leader] {
        let wait = ["cluster", "wait", &format!("--replica={id}"), "--at-most=2", &file];
        let refusal = kestrel(&wait).await.unwrap_err();
        assert!(refusal.contains("the archive's missing blocks"), "{refusal}");
    }
    let refusal = kestrel(&["cluster", "remove", &absent.to_string(), &file]).await.unwrap_err();
    assert!(refusal.contains("too few of the voters that would remain are ready"), "{refusal}");

    venue.heal().await;
    venue.assert_archive_is_whole(wiped).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_no_voter_has_costs_nothing_else_and_can_be_put_back() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    venue.make_history(replicas[0]).await;
    venue.kill_all(&replicas);
    let path = venue.cluster.data_dir(replicas[0]).join(SEGMENT);
    let backup = fs::read(&path).unwrap();
    replicas[..4].iter().for_each(|id| venue.spoil_first_block(*id));
    venue.cluster.wipe(replicas[4]).unwrap();
    venue.heal().await;
    let is_lost =
        |it: &ReplicaStatus| it.alarms.iter().any(|it| it.detail.contains("no voter has"));
    for id in &replicas {
        venue.status_when(*id, "an alarm", is_lost).await;
        venue.assert_archive_is_whole(*id).await;
    }

    venue.kill_all(&replicas[..1]);
    fs::write(path, backup).unwrap();
    venue.heal().await;
    for id in replicas {
        venue.status_when(id, "a whole archive", |it| !is_short(it)).await;
    }
    venue.audit().await;
}
