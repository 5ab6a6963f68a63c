//! Clusters that requests stopped or split under release 0.5.0 must open with every acknowledged order.
//!
//! Each archive in `saved-cluster/broken-5` has the five folders as that release left them. Its `orders.json` names a
//! bystander's account and the bids that were acknowledged to it, before the fault and after. Never change one.

use crate::released::stopped_cluster;
use crate::traffic::kestrel;
use crate::user::{PATIENCE, insist};
use kestrel_client::{Client, Options};
use kestrel_log::Witness;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{node_wire::ReplicaStatus, *};
use std::process::Command;

const ALL: [u64; 5] = [1, 2, 3, 4, 5];

/// The `sound` replicas start first, and must all end with one hash.
async fn opens_with_every_order(name: &str, sound: &[u64]) {
    let [saved, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let archive =
        format!("{}/tests/saved-cluster/broken-5/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar")
            .args(["-xf", &archive, "-C"])
            .arg(saved.path())
            .status()
            .unwrap()
            .success()
    );
    let told = std::fs::read(saved.path().join("orders.json")).unwrap();
    let (account, told): (AccountId, Vec<u64>) = serde_json::from_slice(&told).unwrap();

    let mut cluster = stopped_cluster(saved.path(), dir.path()).await;
    sound.iter().for_each(|id| cluster.restart(NodeName::Replica(NodeId(*id))).unwrap());
    for id in ALL.into_iter().filter(|id| !sound.contains(id)) {
        let are_loaded = |all: &[ReplicaStatus]| {
            let has_hashes =
                |id: &u64| all.iter().any(|it| it.id.0 == *id && !it.hashes.is_empty());
            sound.iter().all(has_hashes).then_some(())
        };
        cluster.wait_for("the sound replicas' hashes", PATIENCE, are_loaded).await.unwrap();
        cluster.restart(NodeName::Replica(NodeId(id))).unwrap();
    }
    (1..=2).for_each(|id| cluster.restart(NodeName::Gateway(id)).unwrap());
    let file = cluster.config().path();
    for node in sound.iter().map(|id| format!("--replica={id}")) {
        let line = ["cluster", "wait", &node, "--at-most=300", "--cluster", file.to_str().unwrap()];
        kestrel(&line).await.unwrap();
    }

    let operator = KeyFile::load(&cluster.config().operator_key()).unwrap();
    let options = Options { timeout: PATIENCE, ..Options::default() };
    let operator = Client::connect_with(cluster.config(), Some(&operator), options).await.unwrap();
    let orders = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
    let (block, Reply::Orders(live)) = operator.query(orders).await.unwrap() else { panic!() };
    assert_eq!(Vec::from_iter(live.iter().map(|it| it.order.client_id.0)), told);
    let activate = [
        "cluster",
        "activate",
        "--accept-changes",
        "--timeout=120",
        "--cluster",
        file.to_str().unwrap(),
    ];
    kestrel(&activate).await.unwrap();
    let deposit = Op::Admin(Admin::Deposit { account, amount: Atoms(1) }.into());
    assert_eq!(insist(&operator, vec![deposit]).await.unwrap().update.events[0], Event::Done);

    // One that has loaded a peer's checkpoint lacks the hashes before it.
    let hashes = cluster.wait_for("the hashes of a later boundary", PATIENCE, |statuses| {
        let all_of = |id: &u64| Some(&statuses.iter().find(|it| it.id.0 == *id)?.hashes);
        let newest = sound.iter().map(|id| Some(all_of(id)?.last()?.0));
        let shared = newest.min()?.filter(|it| it.block() > block.id.number)?;
        let of = |id| all_of(id)?.iter().find(|it| it.0 == shared).copied();
        sound.iter().map(of).collect::<Option<Vec<_>>>()
    });
    let hashes = hashes.await.unwrap();
    assert_eq!(hashes, vec![hashes[0]; sound.len()]);
    for id in ALL.map(NodeId) {
        cluster.kill(NodeName::Replica(id));
        Witness::for_folder(&cluster.data_dir(id)).unwrap().forget().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_pulled_orders_stopped_opens() {
    opens_with_every_order("pulled-orders", &ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_changes_to_brackets_ran_out_of_memory_opens() {
    opens_with_every_order("brackets-log", &ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_a_restart_split_over_a_shared_exit_opens() {
    opens_with_every_order("shared-exit", &ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_three_such_restarts_split_opens() {
    opens_with_every_order("three-restarts", &ALL).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_a_dry_run_split_opens() {
    opens_with_every_order("dry-run", &ALL).await;
}

/// Here the majority had the result that later releases no longer give, and has checkpoints past it. The other two are
/// outvoted again if they rebuild from the log, which in so young a venue still has that entry.
#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_two_cancel_alls_split_opens() {
    opens_with_every_order("cancel-alls", &[3, 4, 5]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn such_a_venue_opens_although_no_checkpoint_has_passed_the_cancel_alls() {
    opens_with_every_order("recent-cancel-alls", &[3, 4, 5]).await;
}
