//! A node bears what its host does to it: a log that takes no lines, limits, strangers and lost links.

use crate::{user::PATIENCE, venue::*};
use kestrel_net::NodeName;
use kestrel_types::{node_wire::ReplicaStatus, *};
use std::{fs::File, net::TcpStream, process::Command};
use tokio::{io::AsyncReadExt, io::AsyncWriteExt, sync::watch};

const BINARY: &str = env!("CARGO_BIN_EXE_kestrel");

/// Restarts three voters of five from a shell, which runs `setup` first.
async fn venue_after(setup: &str) -> Venue {
    let mut venue = Venue::open(&[RICH; 2]).await;
    for id in (1..=3).map(NodeId) {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{setup}; exec \"$@\""), "sh", BINARY, "replica"]);
        shell.args(["--id", &id.to_string(), "--data"]).arg(venue.cluster.data_dir(id));
        venue.cluster.run_as(NodeName::Replica(id), shell).unwrap();
        venue.status_when(id, "it to serve", |it| it.pulse.serves).await;
    }
    venue
}

/// The three must have a leader without the others, and then trade.
async fn carry_on(mut venue: Venue) {
    [4, 5].into_iter().for_each(|id| venue.cluster.kill(NodeName::Replica(NodeId(id))));
    venue.cluster.leader().await.unwrap();
    venue.heal().await;
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 1)]).await;
    venue.traders[1].run(vec![place(1, Side::Buy, MARK, 1)]).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_whose_logs_cannot_be_written_go_on() {
    carry_on(venue_after("exec 2>/dev/full").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_whose_logs_nobody_reads_go_on() {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let pipe = File::options().read(true).write(true).open(&path).unwrap();
    rustix::fs::fcntl_setfl(&pipe, rustix::fs::OFlags::NONBLOCK).unwrap();
    while rustix::io::write(&pipe, b"\n").is_ok() {}
    carry_on(venue_after(&format!("exec 2>'{}'", path.display())).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_run_in_a_limited_address_space() {
    for limit in ["ulimit -v 16000000", "ulimit -d 16000000"] {
        carry_on(venue_after(limit).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_cannot_take_a_replicas_open_files() {
    let mut venue = venue_after("ulimit -n 300").await;
    venue.heal().await;
    let address = &venue.cluster.config().replica(NodeId(1)).unwrap().address;
    let call = |_| TcpStream::connect(address.resolve().unwrap()).unwrap();
    let strangers: Vec<_> = (0..400).map(call).collect();
    carry_on(venue).await;
    drop(strangers);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_no_gateway_reaches_makes_way() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    venue.heal().await;
    let (leader, config) = (venue.cluster.leader().await.unwrap(), venue.cluster.config().clone());
    let nobody = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let [there, nowhere] = [
        config.replica(leader).unwrap().address.to_string(),
        nobody.local_addr().unwrap().to_string(),
    ];
    let text = std::fs::read_to_string(config.path()).unwrap().replace(&there, &nowhere);
    let file = config.dir.join("cut-off.toml");
    std::fs::write(&file, text).unwrap();
    for id in [1, 2] {
        let mut shell = Command::new("sh");
        shell
            .args(["-c", &format!("exec \"$0\" gateway --id {id} --cluster \"$1\""), BINARY])
            .arg(&file);
        venue.cluster.run_as(NodeName::Gateway(id), shell).unwrap();
    }
    let another =
        |all: &[ReplicaStatus]| all.iter().find(|it| it.pulse.leads && it.id != leader).map(drop);
    venue.cluster.wait_for("another leader", PATIENCE, another).await.unwrap();
    venue.operator.query(Query::Venue).await;
}

/// Relays connections, but drops what their callers send once `era` has changed. Answers still pass.
async fn relay(listener: tokio::net::TcpListener, to: String, era: watch::Receiver<u32>) {
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(callee) = tokio::net::TcpStream::connect(&to).await else { continue };
        let (born, era) = (*era.borrow(), era.clone());
        let ((mut said, mut back), (mut answers, mut on)) =
            (caller.into_split(), callee.into_split());
        tokio::spawn(async move { tokio::io::copy(&mut answers, &mut back).await });
        tokio::spawn(async move {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = said.read(&mut bytes).await {
                if *era.borrow() == born {
                    _ = on.write_all(&bytes[..count]).await;
                }
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_between_replicas_that_loses_only_data_is_dialled_again() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (config, (era, eras)) = (venue.cluster.config().clone(), watch::channel(0));
    let mut text = std::fs::read_to_string(config.path()).unwrap();
    for id in [2, 3].map(NodeId) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let there = config.replica(id).unwrap().address.to_string();
        text = text.replace(&there, &listener.local_addr().unwrap().to_string());
        tokio::spawn(relay(listener, there, eras.clone()));
    }
    let (file, mut shell) = (config.dir.join("relayed.toml"), Command::new("sh"));
    std::fs::write(&file, text).unwrap();
    shell.args(["-c", "exec \"$0\" replica --id 1 --cluster \"$1\" --data \"$2\"", BINARY]);
    shell.arg(&file).arg(venue.cluster.data_dir(NodeId(1)));
    venue.cluster.run_as(NodeName::Replica(NodeId(1)), shell).unwrap();
    [4, 5].into_iter().for_each(|id| venue.cluster.kill(NodeName::Replica(NodeId(id))));
    for round in 1..=2 {
        // Nothing commits unless the first replica is heard.
        let status = venue.status_when(NodeId(2), "it to serve", |it| it.pulse.serves).await;
        let goal = status.pulse.executed.number.0 + 10;
        venue.status_when(NodeId(2), "blocks", |it| it.pulse.executed.number.0 > goal).await;
        era.send_replace(round);
    }
}
