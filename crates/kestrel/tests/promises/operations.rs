//! A cluster's life: restarts, catching up, changes of members, and a replica that goes wrong.

use crate::traffic::*;
use crate::user::until;
use crate::venue::*;
use kestrel_net::NodeName;
use kestrel_types::node_wire::{Fault, ReplicaRole, ReplicaStatus};
use kestrel_types::*;

pub async fn cluster_command(venue: &Venue, command: &str, id: NodeId) -> Result<String, String> {
    let file = venue.cluster.config().path();
    kestrel(&["cluster", command, &id.to_string(), "--cluster", file.to_str().unwrap()]).await
}

/// For use after a test's own fault, when the first answer must be the right one.
async fn cluster_command_once(venue: &Venue, command: &str, id: NodeId) -> Result<(), String> {
    let mut kestrel = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    kestrel.args(["cluster", command, &id.to_string(), "--cluster"]);
    let output = kestrel.arg(venue.cluster.config().path()).output().await.unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_under_load_refuses_nothing() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    for id in (1..=5).map(NodeId) {
        if let [leader, successor, ..] = venue.replicas().await[..]
            && leader == id
        {
            if id == NodeId(1) {
                // Nothing has been killed yet.
                cluster_command(&venue, "hand-over", successor).await.unwrap();
            } else {
                cluster_command_once(&venue, "hand-over", successor).await.unwrap();
            }
            assert_eq!(venue.replicas().await[0], successor);
            let is_held =
                |it: &ReplicaStatus| it.lead.as_ref().is_some_and(|it| it.held_for.is_some());
            venue.status_when(successor, "the operator's hold", is_held).await;
        }
        venue.cluster.kill(NodeName::Replica(id));
        venue.heal().await;
    }
    assert_eq!(traffic.stop().await, 0);
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_falls_behind_takes_recorded_changes_and_the_archive() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let traffic = Traffic::start(&venue);
    let late = venue.replicas().await[1];
    // On a starved machine the others may not get far enough ahead, or executing may win the race.
    let stall_until_it_adopts = async || {
        venue.inject(late, Fault::Stall { for_ms: 5_000 }).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        venue.heal().await;
        let timings = venue.status_when(late, "a status", |_| true).await.timings;
        timings.iter().any(|it| it.stage == "adopt_boundary").then_some(())
    };
    until("it to adopt a boundary", stall_until_it_adopts).await;
    traffic.stop().await;
    venue.assert_archive_is_whole(late).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_replaces_a_voter_and_then_counts_in_the_majority() {
    let mut venue = forgetful_venue(1).await;
    let (traffic, new) = (Traffic::start(&venue), NodeId(6));
    let [leader, lost, third, fourth, _] = venue.replicas().await[..] else { panic!() };
    venue.checkpoints_pass(leader, 3).await;
    venue.cluster.wipe(lost).unwrap();
    assert!(cluster_command_once(&venue, "promote", new).await.is_err());
    cluster_command_once(&venue, "add-observer", new).await.unwrap();
    venue.status_when(new, "a level observer", |it| it.role == ReplicaRole::Observer).await;
    cluster_command_once(&venue, "remove", lost).await.unwrap();
    cluster_command_once(&venue, "promote", new).await.unwrap();
    let voters =
        venue.status_when(new, "its vote", |it| it.role == ReplicaRole::Follower).await.voters;
    assert!(voters.len() == 5 && !voters.contains(&lost), "{voters:?}");

    [third, fourth].iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    venue.traders[0].run(vec![place(1, Side::Sell, MARK + 1, 1)]).await;
    traffic.stop().await;
    let actions = RecordsQuery::new(
        Subject::Account(AccountId::VENUE),
        RecordKinds::of(&[RecordKind::Action]),
    );
    let Reply::Records(page) = venue.operator.query(Query::Records(actions.into())).await.1 else {
        panic!()
    };
    let mut recorded = page.records.into_iter().filter_map(|it| match it.event {
        Event::Lineup(it) => Some((it.voters, it.observers)),
        _ => None,
    });
    assert_eq!(recorded.next(), Some(((1..=5).map(NodeId).collect(), vec![new])));
    assert_eq!(recorded.next_back(), Some((voters, vec![])));
    venue.assert_archive_is_whole(new).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_diverged_replica_stops_serving_and_a_restart_rebuilds_it() {
    let mut venue = forgetful_venue(0).await;
    let [leader, wrong, ..] = venue.replicas().await[..] else { panic!() };
    venue.checkpoints_pass(leader, 2).await;
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 5)]).await;
    venue.traders[1].run(vec![place(1, Side::Buy, MARK, 1)]).await;
    venue.inject(wrong, Fault::SkipRequests).await.unwrap();
    venue.traders[1].run(vec![place(2, Side::Buy, MARK, 1)]).await;
    let diverged = |it: &ReplicaStatus| it.role == ReplicaRole::Diverged && !it.pulse.serves;
    venue.status_when(wrong, "it to notice", diverged).await;
    let others = venue.cluster.statuses().await;
    assert!(others.iter().all(|it| it.id == wrong || it.role != ReplicaRole::Diverged));

    venue.traders[1].run(vec![place(3, Side::Buy, MARK, 1)]).await;
    venue.cluster.kill(NodeName::Replica(wrong));
    venue.heal().await;
    venue.assert_archive_is_whole(wrong).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_was_frozen_leaves_a_line_and_the_status_says_what_binds() {
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    // A lone voter is not replaced meanwhile.
    let options = kestrel_local::Options { voters: 1, ..options };
    let (venue, leader) = (Venue::open_with(&[RICH], options).await, NodeId(1));
    let is_shown = async |text| venue.command("status").await.ok().filter(|it| it.contains(text));
    crate::user::until("a load", async || is_shown("% of capacity, by ").await).await;
    let frozen_for = std::time::Duration::from_millis(1_250);
    venue.cluster.pause_fully(NodeName::Replica(leader)).unwrap();
    tokio::time::sleep(frozen_for).await;
    venue.cluster.resume(NodeName::Replica(leader)).unwrap();
    let tells_of_it = |line: &str| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap_or_default();
        line["message"].as_str().is_some_and(|it| it.starts_with("a block was slow: "))
            && line["total_ms"].as_f64() > Some(1_000.0)
    };
    let has_line = async || venue.log_of(leader).lines().any(tells_of_it).then_some(());
    crate::user::until("its line", has_line).await;
    let said = async || is_shown("ms late; the log of replica 1 says why").await;
    crate::user::until("the status to say so", said).await;
}
