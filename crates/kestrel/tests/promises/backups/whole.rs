//! What a backup holds, and what it says when it cannot hold everything.

use super::*;
use crate::disks::copy_folder;
use kestrel_records::{Location, Records, Store};
use serde_json::{Value, json};
use std::fs;

async fn verify(folder: &Path) -> Result<String, String> {
    run(&["verify", text(folder)]).await
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Damages the middle of what was written. Over half of a log's segment can be zeros that were laid out ahead.
pub fn flip(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.iter().rposition(|it| *it != 0).unwrap().div_ceil(2);
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_the_fill_that_was_acknowledged_just_before_its_replica_was_killed() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    let [leader, second, third, ..] = site.venue.replicas().await[..] else { panic!() };
    // With only three up, each of them has every entry that is acknowledged.
    site.kill(&[second.0, third.0]);
    let follower = site.venue.replicas().await[4].0;
    site.trade(&[2]).await;
    let (seller, buyer) = (site.user(&site.keys[0]).await, site.user(&site.keys[1]).await);
    seller.run(vec![place(1, Side::Sell, MARK, 3)]).await;
    let told = buyer.send(vec![place(1, Side::Buy, MARK, 3)]).await.unwrap();
    site.shelve(&[follower, leader.0], "old");
    site.kill(&ALL);

    let folder = site.path(&format!("old-{follower}"));
    let made = site.back_up(&folder, "backup", &[]).await.unwrap();
    let verified = verify(&folder).await.unwrap();
    assert_eq!(verify(&site.path("backup")).await.unwrap(), verified);
    if let Some(last) = verified.lines().rfind(|line| line.starts_with("boundary")) {
        assert_says(&made, &format!("backed up {last}"));
    }
    ALL.iter().for_each(|id| _ = fs::remove_dir_all(site.data(*id)));
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    // The last has a new number, unless the follower had saved that it was committed.
    let trades = site.trades_after(0).await.unwrap();
    assert!(matches!(trades[..], [(1, 1), (2, 2), (last, 3)] if follows(2, last)), "{trades:?}");
    // Its block's close was past the saved commit index. Another close would have another time.
    let before = told.update.head.seq.0 - 1;
    let buyer = site.user(&site.keys[1]).await;
    let mut updates =
        buyer.client.subscribe(Stream::Account(buyer.account), Some(before)).await.unwrap();
    let mut joiner = Joiner::default();
    let (head, update) = loop {
        let (head, StreamItem::Update(part)) = updates.next().await.unwrap() else { panic!() };
        if let Some(whole) = joiner.take(part) {
            break (head, whole);
        }
    };
    assert_eq!((head, update.head.answer), (told.head, told.update.head.answer));
    assert_eq!(update == told.update, trades[2].0 == 3, "{update:?}");
    let unnumbered = |event: &Event| match event.clone() {
        Event::Placed { order, extras, .. } => {
            Event::Placed { order, extras, order_id: OrderId(0) }
        }
        Event::Filled(fill) => {
            Event::Filled(Fill { order_id: None, trade: TradeSeq(0), ..*fill }.into())
        }
        other => other,
    };
    let [now, then] =
        [update, told.update].map(|it| Vec::from_iter(it.events.iter().map(unnumbered)));
    assert_eq!(now, then);
    site.trade(&[4]).await;
    assert_eq!(site.sizes_after(trades[2].0).await, [4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_replica_is_backed_up_only_with_all_that_the_venue_has_acknowledged() {
    let mut site = Site::open().await;
    let [_, follower, ..] = site.venue.replicas().await[..] else { panic!() };
    site.next_boundary(follower.0).await;
    site.venue.cluster.pause(NodeName::Replica(follower)).unwrap();
    site.trade(&[7]).await;
    let data = site.data(follower.0);
    assert_says(
        site.back_up(&data, "backup", &["--wait=1"]).await.unwrap_err(),
        "commits no block",
    );
    site.venue.cluster.resume(NodeName::Replica(follower)).unwrap();
    site.back_up(&data, "backup", &[]).await.unwrap();
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    assert_eq!(site.sizes_after(0).await, [7]);
}

#[tokio::test(flavor = "multi_thread")]
async fn zeros_over_the_last_synced_batch_are_noticed_also_once_the_folder_is_moved() {
    let mut site = Site::open().await;
    site.next_boundary(1).await;
    site.kill(&ALL);
    let segment = files(&site.data(1).join("log")).pop().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let salt = bytes[32..40].to_vec();
    // Two batches, since the kill may have come between the last one's sync and its witness.
    let from = (0..bytes.len()).rev().filter(|at| bytes[*at..].starts_with(&salt)).nth(1).unwrap();
    bytes[from..].fill(0);
    fs::write(segment, bytes).unwrap();
    let complaint = "ends before what its replica had synced";
    assert_says(site.back_up(&site.data(1), "refused", &[]).await.unwrap_err(), complaint);
    site.shelve(&[1], "old");
    assert_says(verify(&site.path("old-1")).await.unwrap_err(), complaint);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_goes_to_any_boundary_that_the_backup_covers_and_to_no_other() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    let early = site.next_boundary(1).await;
    site.trade(&[2]).await;
    site.venue.status_when(NodeId(1), "a checkpoint", |it| it.checkpoint > early).await;
    site.trade(&[3]).await;
    let late = site.next_boundary(1).await;
    site.trade(&[4]).await;
    site.next_boundary(1).await;
    let hashes = site.venue.status_when(NodeId(1), "a status", |_| true).await.hashes;
    let made = site.back_up(&site.data(1), "backup", &[]).await.unwrap();
    let last: u64 = made.split(' ').nth(3).unwrap().parse().unwrap();
    let covered = format!("covers boundaries 1 to {last}");
    assert_says(&made, &covered);

    for (boundary, StateHash(hash)) in hashes {
        let (to, flags) =
            (site.path(&format!("at-{boundary}")), ["--boundary", &boundary.to_string()]);
        let said = site.restore_to(2, &to, "backup", &flags).await.unwrap();
        assert_says(&said, &format!("restored boundary {boundary} {hash:032x}"));
        assert_says(&said, &covered);
    }
    for boundary in [0, last + 1] {
        let (to, flags) = (site.path("refused"), ["--boundary", &boundary.to_string()]);
        let refusal = site.restore_to(2, &to, "backup", &flags).await.unwrap_err();
        assert_says(refusal, &format!("does not cover boundary {boundary}: it {covered}"));
        assert!(files(&to).is_empty());
    }
    for (boundary, sizes) in [(late, &[1, 2, 3, 9][..]), (early, &[1, 9])] {
        site.shelve(&ALL, &format!("before-{boundary}"));
        site.restore(&ALL, "backup", &["--boundary", &boundary.to_string()]).await;
        site.serving(&ALL).await;
        site.trade(&[9]).await;
        assert_eq!(site.sizes_after(0).await, sizes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_half_copied_or_rejoining_folder_never_passes_for_whole() {
    let mut site = Site::open().await;
    site.trade(&[1, 2]).await;
    site.venue.checkpoints_pass(NodeId(5), 1).await;
    // A start begins a new segment of the log.
    site.start(&[5]);
    site.next_boundary(5).await;
    site.next_boundary(5).await;
    site.shelve(&ALL, "old");
    let good = site.path("old-5");
    site.back_up(&good, "whole", &[]).await.unwrap();

    let last_of = |part: PathBuf| files(&part).pop().unwrap();
    type Harm<'a> = &'a dyn Fn(&Path);
    let harms: [(&str, Harm); 6] = [
        ("its log is damaged", &|it| flip(&last_of(it.join("log")))),
        ("its log", &|it| fs::remove_file(last_of(it.join("log"))).unwrap()),
        ("its log ends at block", &|it| fs::remove_dir_all(it.join("log")).unwrap()),
        ("its archive lacks", &|it| fs::remove_dir_all(it.join("archive")).unwrap()),
        ("its archive lacks", &|it| {
            let first = &files(&it.join("archive"))[0];
            let mut bytes = fs::read(first).unwrap();
            bytes[100] ^= 1;
            fs::write(first, bytes).unwrap();
        }),
        ("the checkpoint is damaged", &|it| flip(&files(&it.join("checkpoint"))[0])),
    ];
    for (number, (complaint, harm)) in harms.into_iter().enumerate() {
        let folder = site.path(&format!("harmed-{number}"));
        copy_folder(&good, &folder);
        harm(&folder);
        assert_says(site.back_up(&folder, "refused", &[]).await.unwrap_err(), complaint);
        assert_says(verify(&folder).await.unwrap_err(), complaint);
        assert!(files(&site.path("refused")).is_empty());
    }

    let made = site.back_up(&site.path("harmed-0"), "partial", &["--partial"]).await.unwrap();
    let restore = async |name, flags| site.restore_to(1, &site.path("to"), name, flags).await;
    let refusals = [verify(&site.path("partial")).await, restore("partial", &[]).await];
    for said in refusals.map(Result::unwrap_err).into_iter().chain([made]) {
        assert_says(said, "it is not whole: its log is damaged");
    }
    for part in ["archive", "checkpoint", "log"] {
        let name = format!("cut-{part}");
        copy_folder(&site.path("whole"), &site.path(&name));
        fs::remove_file(&files(&site.path(&name).join(part))[0]).unwrap();
        assert_says(
            site.restore_to(1, &site.path("to"), &name, &[]).await.unwrap_err(),
            "is missing",
        );
    }
    assert_says(restore("partial", &["--partial"]).await.unwrap(), "it is not whole");

    fs::write(good.join("diverged"), "").unwrap();
    assert_says(site.back_up(&good, "refused", &["--partial"]).await.unwrap_err(), "has diverged");

    // Alone, it cannot get back what it has lost.
    fs::rename(site.path("harmed-0"), site.data(5)).unwrap();
    site.start(&[5]);
    site.venue.status_when(NodeId(5), "a status", |_| true).await;
    assert_says(
        site.back_up(&site.data(5), "refused", &["--wait=1"]).await.unwrap_err(),
        "still rejoining",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_backup_nor_an_interrupted_restore_is_a_data_folder() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&[1], "old");
    let (file, data) = (site.venue.cluster.config().path(), site.data(1));
    let start = async |data: &Path| {
        run(&["replica", "--cluster", text(&file), "--id", "1", "--data", text(data)]).await
    };
    assert_says(start(&site.path("backup")).await.unwrap_err(), "it is a backup");

    // Reading a pipe holds the restore up, once it has begun to write.
    copy_folder(&site.path("backup"), &site.path("slow"));
    let pipe = site.path("slow/archive/pipe");
    fs::create_dir_all(pipe.parent().unwrap()).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let mut restore = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    restore.args(["restore", "--id", "1", "--cluster", text(&file), "--data", text(&data)]);
    let mut restore =
        restore.arg("--from").arg(site.path("slow")).kill_on_drop(true).spawn().unwrap();
    until("it to begin", async || data.join("identity.json").exists().then_some(())).await;
    restore.kill().await.unwrap();
    assert_says(start(&data).await.unwrap_err(), "has not finished");
    assert_says(site.back_up(&data, "other", &[]).await.unwrap_err(), "has not finished");
    site.restore_to(1, &data, "backup", &[]).await.unwrap();
    assert_says(site.restore_to(1, &data, "backup", &[]).await.unwrap_err(), "is not empty");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_to_any_file_of_a_backup_passes() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    site.venue.checkpoints_pass(NodeId(1), 1).await;
    let due = Path::new("records_due");
    until("records to be due", async || site.data(1).join(due).exists().then_some(())).await;
    site.back_up_running(1, "backup").await;
    site.kill(&ALL);
    let (backup, copy) = (site.path("backup"), site.path("copy"));
    let refuses = async |name: &Path, bytes: Option<Vec<u8>>| {
        _ = fs::remove_dir_all(&copy);
        copy_folder(&backup, &copy);
        let path = copy.join(name);
        bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        assert!(verify(&copy).await.is_err(), "{name:?}");
        assert!(site.restore_to(1, &site.path("to"), "copy", &[]).await.is_err(), "{name:?}");
    };
    refuses(Path::new("checkpoint/stray"), Some(vec![1])).await;
    refuses(due, Some(vec![1])).await;
    refuses(due, None).await;
    let firsts = ["archive", "checkpoint", "log"].map(|part| files(&backup.join(part)).remove(0));
    for path in firsts.into_iter().chain(["rules.json", "identity.json"].map(|it| backup.join(it)))
    {
        let (name, bytes) = (path.strip_prefix(&backup).unwrap(), fs::read(&path).unwrap());
        refuses(name, None).await;
        // The second is in the cluster's id, and the third in the seal's name.
        for at in [0, 30, bytes.len() - 23, bytes.len() - 3] {
            let mut bytes = bytes.clone();
            bytes[at] ^= 1;
            refuses(name, Some(bytes)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_just_skipped_ahead_is_backed_up() {
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.replica_args.extend(["--checkpoint-every=1", "--retain-entries=10"].map(Into::into));
    let mut site = Site::with(options).await;
    let [leader, follower, ..] = site.venue.replicas().await[..] else { panic!() };
    site.kill(&[follower.0]);
    site.trade(&[1]).await;
    site.venue.checkpoints_pass(leader, 4).await;
    site.start(&[follower.0]);
    // These overlap, so that some meet the moment between its skip and its next checkpoint.
    let data = site.data(follower.0);
    let backups = (0..30).map(async |number| {
        tokio::time::sleep(std::time::Duration::from_millis(number * 50)).await;
        site.back_up(&data, &format!("early-{number}"), &[]).await.unwrap();
    });
    futures_util::future::join_all(backups).await;
    site.back_up_running(follower.0, "backup").await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    assert_eq!(site.sizes_after(0).await, [1]);
}

/// `saved-1` is what `kestrel backup` of the first release made of `kestrel up`, after trades of 100
/// lots in block 30 and 200 lots in block 34. Never change it.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_first_release_restores_whole() {
    let mut site = Site::open().await;
    let saved = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/promises/backups/saved-1");
    copy_folder(&saved, &site.path("backup"));
    assert_says(
        site.restore_to(1, &site.path("to"), "backup", &[]).await.unwrap_err(),
        "another cluster",
    );
    // The saved cluster's keys are gone, so this one adopts the backup.
    fs::copy(site.data(1).join("identity.json"), site.path("backup/identity.json")).unwrap();
    let said = site.restore_to(1, &site.path("to"), "backup", &["--accept-unknown"]).await.unwrap();
    assert_says(&said, "restored boundary 8 4dad9456e3913902adf1a10926354380");
    assert_says(&said, "covers boundaries 1 to 8");

    site.shelve(&ALL, "old");
    for id in ALL {
        site.restore_to(id, &site.data(id), "backup", &["--accept-unknown"]).await.unwrap();
        // As that release's runbook has it.
        site.venue.cluster.start_with(NodeName::Replica(NodeId(id)), &["--trust-disk"]).unwrap();
    }
    site.serving(&ALL).await;
    assert_eq!(site.trades_after(0).await.unwrap(), [(1, 100), (2, 200)]);
    assert!(site.next_boundary(1).await > Boundary(8));
}

/// `saved-2` is what the second release made of `kestrel up`, after a trade of 0.04 BTC. Never change it.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_second_release_restores_whole() {
    let site =
        restored("saved-2", "boundary 22 2c8a3e592e51dcbe251eab4469a0ef95", &["--accept-unknown"])
            .await;
    assert_eq!(site.trades_after(0).await.unwrap(), [(1, 4_000)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_older_rules_lists_what_an_activation_would() {
    let site = adopting("saved-2", "boundary 22").await;
    let said = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    assert_says(&said, "account 1 has an owner's wallet");
}

/// `saved-3` is the same of the third release, after a trade of 0.05 BTC.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_third_release_restores_whole() {
    // It verifies as whole, but its seal shows that it has then been adopted.
    let last_hash = "boundary 13 94cb58173e66da7ca61e8955708c4921";
    let site = restored("saved-3", last_hash, &["--partial"]).await;
    assert_eq!(site.trades_after(0).await.unwrap(), [(1, 5_000)]);
}

/// An earlier `save.sh` made `saved-4`.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_the_fourth_release_restores_whole_with_its_records() {
    let site = restored("saved-4", &said(4, "hashes.txt"), &["--partial"]).await;
    assert_eq!(site.sizes_after(0).await, [5_000, 7_000]);
    assert_records_as_said(&site, site.path("backup/records"), 4, &[0, 1, 2]);
}

const SAVED_ACCOUNTS: [u32; 8] = [0, 1, 2, 5, 6, 7, 9, 10];

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_records_of_version_5_restore_whole() {
    assert_backup_and_records_restore(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_continuous_backup_of_version_5_restores_whole() {
    assert_continuous_backup_restores(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_records_of_version_6_restore_whole() {
    assert_backup_and_records_restore(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_continuous_backup_of_version_6_restores_whole() {
    assert_continuous_backup_restores(6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_records_of_version_7_restore_whole() {
    assert_backup_and_records_restore(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_continuous_backup_of_version_7_restores_whole() {
    assert_continuous_backup_restores(7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_and_records_of_version_8_restore_whole() {
    assert_backup_and_records_restore(8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_continuous_backup_of_version_8_restores_whole() {
    assert_continuous_backup_restores(8).await;
}

#[tokio::test]
async fn a_killed_replicas_folder_of_each_version_since_5_verifies() {
    for version in 5..=8 {
        let copy = tempfile::tempdir().unwrap();
        let folder = copy.path().join("folder");
        copy_folder(&saved(&format!("saved-{version}/folder")), &folder);
        assert_says(verify(&folder).await.unwrap(), &said(version, "folder.txt"));
    }
}

/// `save.sh` made these. Replica 1 still has its records, with their notes of the first restore.
async fn assert_backup_and_records_restore(version: u32) {
    let site = adopting(&format!("saved-{version}/backup"), &said(version, "backup.txt")).await;
    let records = site.venue.cluster.records_dir(NodeId(1));
    copy_folder(&saved(&format!("saved-{version}/records")), &records);
    let own = records.join(hex::encode(site.venue.cluster.config().id));
    fs::rename(&files(&records)[0], own).unwrap();
    assert_records_as_said(&site, records, version, &SAVED_ACCOUNTS);
    assert_restores_as_said(site, version, "--partial").await;
}

async fn assert_continuous_backup_restores(version: u32) {
    let (mut site, saved) = (Site::open().await, saved(&format!("saved-{version}/continuous")));
    copy_folder(&saved, &site.path("backup"));
    assert_says(verify(&site.path("backup")).await.unwrap(), &said(version, "continuous.txt"));
    wipe(&mut site);
    assert_restores_as_said(site, version, "--drill").await;
}

async fn assert_restores_as_said(mut site: Site, version: u32, flag: &str) {
    site.restore(&ALL, "backup", &[flag]).await;
    site.serving(&ALL).await;
    let config = site.venue.cluster.config();
    let (file, key) = (config.path(), config.operator_key());
    let flags = ["--json", "--timeout=60", "--cluster", text(&file), "--key", text(&key)];
    let ask = async |line: &str| {
        let words = Vec::from_iter(line.split(' ').chain(flags));
        json_values(&until(line, async || run(&words).await.ok()).await)
    };
    // This restore holds withdrawals afresh, and adds records of its own.
    for pair in Vec::from_iter(said(version, "commands.txt").lines()).chunks(2) {
        let [found, then] = [ask(pair[0]).await, json_values(pair[1])].map(|mut it| {
            it[0].get_mut("hold").map(Value::take);
            it
        });
        assert_eq!(found, then, "{}", pair[0]);
    }
    for account in SAVED_ACCOUNTS {
        let then = json_values(&said(version, &format!("account-{account}.jsonl")));
        assert_eq!(ask(&format!("records show {account}")).await[..then.len()], then);
    }
}

fn json_values(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text).into_iter().map(Result::unwrap).collect()
}

fn assert_records_as_said(site: &Site, folder: PathBuf, version: u32, accounts: &[u32]) {
    let venue = hex::encode(site.venue.cluster.config().id);
    let store = Store::new(&Location::Folder(folder), &venue).unwrap();
    let records = Records::of_latest_history(store).unwrap();
    let rows = records.rows_in(BlockId::FIRST..records.covered().last().unwrap().end).unwrap();
    for &account in accounts {
        let lines = json_values(&said(version, &format!("account-{account}.jsonl")));
        let own = rows.iter().filter(|row| row.subject == Subject::Account(AccountId(account)));
        assert_eq!(
            Vec::from_iter(own.map(|row| json!([row.record.time, row.record.event]))),
            Vec::from_iter(lines.iter().map(|it| json!([it["time"], it["event"]]))),
        );
    }
}

fn said(version: u32, name: &str) -> String {
    fs::read_to_string(saved(&format!("saved-{version}/said/{name}"))).unwrap()
}

fn saved(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/promises/backups").join(name)
}

/// A venue that serves again from a saved backup, of which `verify` prints `hashes`.
async fn restored(name: &str, hashes: &str, flags: &[&str]) -> Site {
    let mut site = adopting(name, hashes).await;
    site.restore(&ALL, "backup", flags).await;
    site.serving(&ALL).await;
    site
}

/// A wiped venue with that backup as its own.
async fn adopting(name: &str, hashes: &str) -> Site {
    let (mut site, saved) = (Site::open().await, saved(name));
    assert_says(verify(&saved).await.unwrap(), hashes);
    copy_folder(&saved, &site.path("backup"));
    // The saved cluster's keys are gone, so this one adopts the backup.
    let cluster = |folder: &Path| {
        let identity = fs::read_to_string(folder.join("identity.json")).unwrap();
        (
            serde_json::from_str::<serde_json::Value>(&identity).unwrap()["cluster"].to_string(),
            identity,
        )
    };
    let ((theirs, identity), (own, _)) = (cluster(&saved), cluster(&site.data(1)));
    fs::write(site.path("backup/identity.json"), identity.replace(&theirs, &own)).unwrap();
    let [theirs, own] =
        [theirs, own].map(|id| site.path("backup/records").join(id.trim_matches('"')));
    if theirs.exists() {
        fs::rename(theirs, own).unwrap();
    }
    wipe(&mut site);
    site
}

fn wipe(site: &mut Site) {
    site.shelve(&ALL, "old");
    ALL.iter().for_each(|id| _ = fs::remove_dir_all(site.venue.cluster.records_dir(NodeId(*id))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_every_block_that_the_backup_names() {
    let mut site = Site::open().await;
    let sure = site.next_boundary(1).await;
    site.shelve(&ALL, "old");
    numbers::forget_commits((&site.path("old-1"), 1), sure);
    let said = site.back_up(&site.path("old-1"), "backup", &[]).await.unwrap();
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    let store = site.venue.cluster.records_dir(NodeId(1));
    let marker = store.join(hex::encode(site.venue.cluster.config().id)).join("_lineage.json");
    let fork = async || serde_json::from_slice::<Lineage>(&fs::read(&marker).ok()?).ok()?.0.pop();
    let kept = until("the store to show the new history", fork).await.after;
    let calls = if kept.next().lane == Lane::Slow { " but for its calls" } else { "" };
    assert_says(said, &format!("up to block {}{calls} (", kept.number));
}
