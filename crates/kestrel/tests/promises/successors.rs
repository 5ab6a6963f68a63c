//! A cluster whose founders have been replaced, so that its file's `voter` flags are out of date.

use crate::disks::text;
use crate::operations::cluster_command;
use crate::traffic::kestrel;
use crate::user::PATIENCE;
use crate::venue::*;
use kestrel_local::Options;
use kestrel_net::{ClusterConfig, NodeName};
use kestrel_types::{node_wire::ReplicaRole, *};

async fn three_founders() -> Venue {
    let options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let mut venue = Venue::open_with(&[RICH], Options { voters: 3, observers: 3, ..options }).await;
    venue.stop_recording().await;
    venue
}

impl Venue {
    async fn await_role(&mut self, id: NodeId, role: ReplicaRole) {
        let has_it = |all: &[node_wire::ReplicaStatus]| {
            all.iter().any(|it| it.id == id && it.role == role).then_some(())
        };
        self.cluster.wait_for(&format!("{id} as {role:?}"), PATIENCE, has_it).await.unwrap();
    }

    /// Follows the runbook for each of these founders, and leaves replica 4 leading and one order.
    async fn replace(&mut self, founders: &[u64]) {
        for (old, new) in founders.iter().map(|id| NodeId(*id)).zip((4..).map(NodeId)) {
            cluster_command(self, "add-observer", new).await.unwrap();
            self.await_role(new, ReplicaRole::Observer).await;
            cluster_command(self, "promote", new).await.unwrap();
            self.lead_with(NodeId(4)).await;
            cluster_command(self, "remove", old).await.unwrap();
            self.kill_all(&[old]);
        }
        let mut config = ClusterConfig::load(&self.cluster.config().path()).unwrap();
        config.replicas.retain(|it| !founders.contains(&it.id.0));
        config.save().unwrap();
        kestrel(&["init", text(&config.dir)]).await.unwrap();
        // With this order, the disks also learn that the last removal has committed.
        self.traders[0].run(vec![place(1, Side::Sell, MARK, 1)]).await;
    }

    async fn assert_votes_with_the_order(&mut self, id: NodeId) {
        self.await_role(id, ReplicaRole::Follower).await;
        self.kill_all(&[NodeId(4)]);
        self.traders[0].run(vec![place(2, Side::Sell, MARK, 1)]).await;
        assert_eq!(self.traders[0].orders(AccountId(1)).await.len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_is_rebuilt_although_no_founder_is_left() {
    let (mut venue, wiped) = (three_founders().await, NodeId(5));
    venue.replace(&[1, 2, 3]).await;
    venue.cluster.wipe(wiped).unwrap();
    venue.start_all(&[wiped]);
    venue.assert_votes_with_the_order(wiped).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_founder_founds_nothing_when_its_disk_is_lost_and_its_flag_was_left_on() {
    let (mut venue, last) = (three_founders().await, NodeId(1));
    venue.replace(&[2, 3]).await;
    let others = [4, 5].map(NodeId);
    venue.kill_all(&others);
    venue.cluster.wipe(last).unwrap();
    venue.lose_founding_marks();
    venue.cluster.start_with(NodeName::Replica(last), &["--create"]).unwrap();
    venue.assert_nobody_leads().await;
    venue.start_all(&others);
    venue.assert_votes_with_the_order(last).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_could_never_begin_is_refused_and_names_the_voters_that_it_needs() {
    let (mut venue, shelf) = (three_founders().await, tempfile::tempdir().unwrap());
    let [backup, to] = ["backup", "restored"].map(|name| shelf.path().join(name));
    let leader = venue.cluster.leader().await.unwrap();
    let from = venue.cluster.data_dir(leader);
    kestrel(&["backup", "--data", text(&from), "--to", text(&backup)]).await.unwrap();
    venue.replace(&[2, 3]).await;

    let file = venue.cluster.config().path();
    let restore = ["restore", "--cluster", text(&file), "--id", "1", "--from", text(&backup)];
    let refusal = kestrel(&[&restore[..], &["--data", text(&to)]].concat()).await.unwrap_err();
    assert!(refusal.contains("lacks replicas 2, 3"), "{refusal}");
    assert_eq!(to.read_dir().unwrap().count(), 0);
}
