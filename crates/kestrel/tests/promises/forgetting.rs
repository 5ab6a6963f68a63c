//! Acknowledged orders outlive disks that forget at the worst moment.

use crate::disks::copy_folder;
use crate::operations::cluster_command;
use crate::traffic::*;
use crate::venue::*;
use kestrel_net::NodeName;
use kestrel_types::{node_wire::ReplicaRole, *};
use std::{fs, time::Duration};

/// Long enough for many elections.
const WATCH: Duration = Duration::from_secs(4);

impl Venue {
    pub fn kill_all(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|id| self.cluster.kill(NodeName::Replica(*id)));
    }

    pub fn start_all(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|id| self.cluster.restart(NodeName::Replica(*id)).unwrap());
    }

    /// The replicas that are up lack an acknowledged order, so they must not go on.
    pub async fn assert_nobody_leads(&mut self) {
        tokio::time::sleep(WATCH).await;
        self.cluster.check_alive().unwrap();
        let statuses = self.cluster.statuses().await;
        assert!(statuses.iter().all(|it| it.leader.is_none()), "{statuses:#?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn orders_that_a_just_promoted_voter_holds_outlive_two_wiped_disks() {
    let (mut venue, new) = (forgetful_venue(1).await, NodeId(6));
    let [a, b, c, d, gone] = venue.replicas().await[..] else { panic!() };
    cluster_command(&venue, "add-observer", new).await.unwrap();
    venue.status_when(new, "a level observer", |it| it.role == ReplicaRole::Observer).await;
    cluster_command(&venue, "remove", gone).await.unwrap();
    venue.status_when(d, "the removal", |it| it.voters.len() == 4).await;
    venue.kill_all(&[gone, d]);
    cluster_command(&venue, "promote", new).await.unwrap();
    venue.kill_all(&[c]);
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 1)]).await;

    venue.kill_all(&[a, b, new]);
    [a, b].into_iter().for_each(|id| venue.cluster.wipe(id).unwrap());
    venue.start_all(&[a, b, c, d]);
    venue.assert_nobody_leads().await;
    venue.start_all(&[new]);
    assert_eq!(venue.traders[0].orders(AccountId(1)).await.len(), 1);
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_was_left_for_a_copy_catches_up_before_it_votes() {
    let mut venue = forgetful_venue(0).await;
    let [a, b, moved, d, e] = venue.replicas().await[..] else { panic!() };
    venue.kill_all(&[moved]);
    // A witness goes by the real path, so a link makes this a move.
    let folder = venue.cluster.data_dir(moved);
    let [first, copy] = ["first", "copy"].map(|name| folder.with_extension(name));
    copy_folder(&folder, &copy);
    fs::rename(&folder, &first).unwrap();
    std::os::unix::fs::symlink(&copy, &folder).unwrap();
    venue.heal().await;
    venue.kill_all(&[d, e]);
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 1)]).await;

    venue.kill_all(&[a, b, moved]);
    kestrel_log::Witness::for_folder(&copy).unwrap().forget().unwrap();
    fs::remove_file(&folder).unwrap();
    fs::rename(&first, &folder).unwrap();
    venue.start_all(&[moved, d, e]);
    venue.assert_nobody_leads().await;
    venue.start_all(&[a]);
    assert_eq!(venue.traders[0].orders(AccountId(1)).await.len(), 1);
    venue.audit().await;
}
