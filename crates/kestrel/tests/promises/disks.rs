//! Replicas come back with empty, old, damaged and restored disks.

use crate::traffic::*;
use crate::user::*;
use crate::venue::*;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::*;
use std::{fs, path::Path};

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let copy = to.join(entry.file_name());
        match entry.file_type().unwrap().is_dir() {
            true => copy_folder(&entry.path(), &copy),
            false => drop(fs::copy(entry.path(), copy).unwrap()),
        }
    }
}

impl Venue {
    /// Leaves its replicas as if they could not write beside their keys.
    pub fn lose_founding_marks(&self) {
        let files = fs::read_dir(self.cluster.config().keys_dir()).unwrap().flatten();
        let marks = files.filter(|it| it.file_name().to_string_lossy().contains(".founded-"));
        marks.for_each(|it| fs::remove_file(it.path()).unwrap());
    }
}

/// Flips a bit near the start of every file in a folder.
fn rot(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(byte) = bytes.get_mut(150) {
            *byte ^= 4;
            fs::write(path, bytes).unwrap();
        }
    }
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_old_and_damaged_disks_are_rebuilt_from_peers() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let [leader, wiped, old, damaged, _] = venue.replicas().await[..] else { panic!() };
    let spare = tempfile::tempdir().unwrap();
    venue.checkpoints_pass(old, 2).await;
    venue.cluster.kill(NodeName::Replica(old));
    copy_folder(&venue.cluster.data_dir(old), spare.path());
    venue.heal().await;
    venue.checkpoints_pass(leader, 3).await;

    venue.cluster.wipe(wiped).unwrap();
    venue.heal().await;
    assert!(venue.log_of(wiped).contains("fetched a checkpoint"));

    venue.cluster.wipe(old).unwrap();
    copy_folder(spare.path(), &venue.cluster.data_dir(old));
    venue.heal().await;

    venue.cluster.kill(NodeName::Replica(damaged));
    let folder = venue.cluster.data_dir(damaged);
    ["checkpoint", "archive", "log"].iter().for_each(|part| rot(&folder.join(part)));
    venue.heal().await;
    assert!(venue.log_of(damaged).contains("going on without the checkpoint"));

    traffic.stop().await;
    for id in [wiped, old, damaged] {
        venue.assert_archive_is_whole(id).await;
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_five_return_from_a_power_loss_without_an_operator() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let replicas = venue.replicas().await;
    venue.checkpoints_pass(replicas[0], 3).await;
    replicas.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    for id in &replicas {
        kestrel_log::Witness::for_folder(&venue.cluster.data_dir(*id)).unwrap().forget().unwrap();
    }
    venue.heal().await;
    traffic.stop().await;
    assert!(replicas.iter().all(|id| venue.log_of(*id).contains("loaded the checkpoint")));
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_three_disks_are_lost_the_operator_can_go_on_from_the_survivors() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let replicas = venue.replicas().await;
    venue.checkpoints_pass(replicas[0], 3).await;
    traffic.stop().await;
    venue.heal().await;
    let trades = venue.trades_at(replicas[0]).await;
    venue.checkpoints_pass(replicas[3], 1).await;
    venue.stop_recording_heads().await;
    replicas[..3].iter().for_each(|id| venue.cluster.wipe(*id).unwrap());
    let without = format!("--without={},{}", replicas[0], replicas[1]);
    for id in &replicas[2..] {
        venue.cluster.start_with(NodeName::Replica(*id), &["--trust-disk", &without]).unwrap();
    }
    venue.note_restore(&replicas[3..]).await;
    assert!(replicas[3..].contains(&venue.cluster.leader().await.unwrap()));
    for id in &replicas[3..] {
        venue.status_when(*id, "it to serve", |it| it.pulse.serves).await;
        assert_eq!(venue.trades_at(*id).await, trades);
    }
    venue.enter_history_of(replicas[3]).await;
    // A trade gives every stream an item in the new history.
    venue.traders[0].run(vec![place(1, Side::Sell, MARK + 1, 1)]).await;
    venue.traders[1].run(vec![place(1, Side::Buy, MARK + 1, 1)]).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it mounts a small volume, which needs root or user namespaces"]
async fn a_start_on_a_full_volume_waits_for_room() {
    const ON_A_FULL_VOLUME: &str = r#"mount -t tmpfs -o size=64m none "$0" || exit
        cat /dev/zero >"$0/filler"
        exec "$@""#;
    let mut venue = Venue::open(&[RICH]).await;
    let (id, volume) = (venue.replicas().await[4], tempfile::tempdir().unwrap());
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", ON_A_FULL_VOLUME]).arg(volume.path());
    command.args([env!("CARGO_BIN_EXE_kestrel"), "replica", "--id", &id.to_string(), "--data"]);
    command.arg(volume.path().join("data"));
    venue.cluster.run_as(NodeName::Replica(id), command).unwrap();
    let has_tried_twice = async || {
        venue.cluster.check_alive().unwrap();
        (venue.log_of(id).matches("waiting for room").count() >= 2).then_some(())
    };
    until("it to wait", has_tried_twice).await;
    let pid = venue.cluster.pid(NodeName::Replica(id)).unwrap();
    fs::remove_file(format!("/proc/{pid}/root{}/filler", text(volume.path()))).unwrap();
    venue.command(&format!("cluster wait --replica {id}")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_cannot_write_stops_and_says_why() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let leader = venue.replicas().await[0];
    venue.checkpoints_pass(leader, 1).await;
    let (folder, node) = (venue.cluster.data_dir(leader), NodeName::Replica(leader));
    venue.cluster.pause_fully(node).unwrap();
    fs::rename(folder.join("checkpoint"), folder.join("aside")).unwrap();
    fs::write(folder.join("checkpoint"), "not a folder").unwrap();
    venue.cluster.resume(node).unwrap();
    let stopped = until("it to stop", async || venue.cluster.check_alive().err()).await;
    assert!(stopped.to_string().contains("checkpoint storage failed"), "{stopped}");

    fs::remove_file(folder.join("checkpoint")).unwrap();
    fs::rename(folder.join("aside"), folder.join("checkpoint")).unwrap();
    traffic.stop().await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_replays_a_folder_to_the_hashes_that_the_cluster_had() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let traffic = Traffic::start(&venue);
    let [leader, stopped, ..] = venue.replicas().await[..] else { panic!() };
    let folder = venue.cluster.data_dir(stopped);
    let replays = |it: &node_wire::ReplicaStatus| {
        it.checkpoint.0 > 0 && it.hashes.last().is_some_and(|(at, _)| at.0 >= it.checkpoint.0 + 3)
    };
    venue.status_when(stopped, "a checkpoint and more log", replays).await;
    let refusal = kestrel(&["verify", text(&folder)]).await.unwrap_err();
    assert!(refusal.contains("another process is using it"), "{refusal}");
    venue.cluster.kill(NodeName::Replica(stopped));
    traffic.stop().await;

    let printed = kestrel(&["verify", text(&folder)]).await.unwrap();
    let hashes = venue.status_when(leader, "a status", |_| true).await.hashes;
    let expected: Vec<_> =
        hashes.iter().map(|(at, it)| format!("boundary {at} {:032x}", it.0)).collect();
    assert!(printed.lines().count() >= 3, "{printed}");
    assert!(expected.join("\n").contains(printed.trim()), "{printed}");

    let entries = kestrel(&["log", text(&folder), "--from", "2"]).await.unwrap();
    assert!(entries.starts_with(r#"{"index":2,"#), "{entries}");
    let kinds = [r#""entry":{"Requests":[{"account":"#, r#""entry":{"Seal":{"boundary":1,"#];
    assert!(kinds.iter().all(|kind| entries.contains(kind)), "{entries}");

    rot(&folder.join("checkpoint"));
    let refusal = kestrel(&["verify", text(&folder)]).await.unwrap_err();
    assert!(refusal.contains("the checkpoint is damaged"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_a_running_replica_restores_the_whole_cluster() {
    let mut venue = forgetful_venue(0).await;
    let traffic = Traffic::start(&venue);
    let replicas = venue.replicas().await;
    venue.checkpoints_pass(replicas[1], 3).await;
    let (backup, source) = (tempfile::tempdir().unwrap(), venue.cluster.data_dir(replicas[1]));
    let back_up = ["backup", "--data", text(&source), "--to", text(backup.path())];
    let made = kestrel(&back_up).await.unwrap();
    assert!(kestrel(&back_up).await.unwrap_err().contains("is not empty"));
    let verified = kestrel(&["verify", text(backup.path())]).await.unwrap();
    let verified = verified.lines().last().unwrap();
    assert_eq!(made, format!("backed up {verified}\n"));
    let boundary: Boundary = verified.split(' ').nth(1).unwrap().parse().unwrap();
    venue.checkpoints_pass(replicas[1], 1).await;
    traffic.stop().await;
    let mut trades = venue.trades_at(replicas[1]).await;
    assert!(trades.last().unwrap().0.id.number > boundary.block());
    trades.retain(|(head, _)| head.id.number <= boundary.block());

    venue.stop_recording().await;
    let (config, gateways) = (venue.cluster.config().clone(), [1, 2].map(NodeName::Gateway));
    gateways.iter().for_each(|gateway| venue.cluster.kill(*gateway));
    replicas.iter().for_each(|id| venue.cluster.wipe(*id).unwrap());
    for id in &replicas {
        let (file, folder, number) = (config.path(), venue.cluster.data_dir(*id), id.to_string());
        let to = ["--cluster", text(&file), "--id", &number, "--data", text(&folder)];
        let from = ["restore", "--from", text(backup.path()), "--boundary", &boundary.to_string()];
        kestrel(&[&from[..], &to].concat()).await.unwrap();
        venue.cluster.start_with(NodeName::Replica(*id), &["--trust-disk"]).unwrap();
    }
    gateways.iter().for_each(|gateway| venue.cluster.restart(*gateway).unwrap());
    venue.cluster.leader().await.unwrap();
    for id in &replicas {
        assert_eq!(venue.trades_at(*id).await, trades);
    }
    let key = KeyFile::load(&config.operator_key()).unwrap();
    let operator = User::connect(&config, &key, &History::default()).await;
    operator.run(vec![admin(Admin::Deposit { account: AccountId(1), amount: RICH })]).await;
    let position = operator.client.account(AccountId(2)).await.unwrap().positions[0].lots;
    assert_eq!(position, NetLots(trades.len() as i64));
}
