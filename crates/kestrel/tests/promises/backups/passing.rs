//! A backup passes only if it would save the venue.

use super::*;
use crate::disks::copy_folder;
use std::{fs, time::Duration};

impl Site {
    /// Backs up a stopped replica's folder as on another host, where the others cannot be asked.
    pub(super) async fn back_up_out_of_reach(&self, id: u64, name: &str) {
        let elsewhere = self.path("elsewhere");
        fs::rename(self.data(id), &elsewhere).unwrap();
        fs::remove_file(elsewhere.join("cluster.json")).unwrap();
        assert_says(self.back_up(&elsewhere, name, &[]).await.unwrap(), "cannot be asked");
        fs::rename(elsewhere, self.data(id)).unwrap();
    }

    /// Leaves only the keys that a replica's host has.
    fn hide_tool_certificate(&self) {
        let path = NodeName::Tool.identity_path(self.venue.cluster.config());
        fs::rename(path, self.path("tool.pem")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_replica_is_not_backed_up_once_the_venue_has_gone_on_without_it() {
    let mut site = Site::open().await;
    let [leader, dead, others @ ..] = &site.venue.replicas().await[..] else { panic!() };
    site.next_boundary(dead.0).await;
    site.kill(&[dead.0]);
    site.trade(&[3]).await;
    site.next_boundary(leader.0).await;
    let (data, gone_on) = (site.data(dead.0), "the venue has gone on without it");
    assert_says(site.back_up(&data, "refused", &[]).await.unwrap_err(), gone_on);
    site.hide_tool_certificate();
    assert_says(site.back_up(&data, "refused", &[]).await.unwrap_err(), gone_on);
    assert_says(site.back_up(&data, "partial", &["--partial"]).await.unwrap(), gone_on);
    assert_says(run(&["verify", text(&site.path("partial"))]).await.unwrap_err(), gone_on);

    // One survivor is no venue, but it shows that this folder is not the one to take.
    site.kill(&Vec::from_iter(others.iter().map(|id| id.0)));
    assert_says(site.back_up(&data, "refused", &[]).await.unwrap_err(), gone_on);
    site.kill(&[leader.0]);
    assert_says(site.back_up(&data, "refused", &[]).await.unwrap_err(), "goes further");
    let mut passed = 0;
    for id in others.iter().chain([leader]) {
        let made = site.back_up(&site.data(id.0), &format!("furthest-{id}"), &[]).await;
        passed += usize::from(made.is_ok());
    }
    assert!(passed > 0, "the folders beside the furthest show that it is current");

    // As on a host of its own.
    site.shelve(&Vec::from_iter(others.iter().chain([leader]).map(|id| id.0)), "away");
    assert_says(site.back_up(&data, "refused", &[]).await.unwrap_err(), "add --accept-stale");
    assert_says(
        site.back_up(&data, "unknown", &["--accept-stale"]).await.unwrap(),
        "nothing shows",
    );

    let (file, moved) = (site.venue.cluster.config().path(), site.path("cluster.toml"));
    fs::rename(&file, &moved).unwrap();
    let refusal = site.back_up(&data, "refused", &[]).await.unwrap_err();
    assert_says(refusal, "name the cluster file with --cluster");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_lags_is_not_backed_up_though_its_hosts_clock_is_slow() {
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push("--clock-error-ms=600000".into());
    let mut site = Site::with(options).await;
    let [_, follower, ..] = site.venue.replicas().await[..] else { panic!() };
    for name in ["lagging", "later"] {
        site.next_boundary(follower.0).await;
        site.venue.cluster.pause_fully(NodeName::Replica(follower)).unwrap();
        copy_folder(&site.data(follower.0), &site.path(name));
        site.venue.cluster.resume(NodeName::Replica(follower)).unwrap();
    }
    site.next_boundary(follower.0).await;
    site.trade(&[3]).await;
    site.hide_tool_certificate();

    // The test plays that replica: it holds the folder, and commits old blocks while the backup waits.
    let (lagging, lock) = (site.path("lagging"), fs::File::open(site.path("lagging")).unwrap());
    lock.lock().unwrap();
    let commit = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        fs::rename(lagging.join("log"), site.path("log")).unwrap();
        fs::rename(site.path("later/log"), lagging.join("log")).unwrap();
    };
    let (made, ()) = tokio::join!(site.back_up(&lagging, "refused", &["--wait=12"]), commit);
    assert_says(made.unwrap_err(), "is behind the venue");
    site.back_up(&site.data(follower.0), "backup", &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_to_a_backups_records_passes() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    let venue = hex::encode(site.venue.cluster.config().id);
    let [first, second] = ["000000000001-000000000100", "000000000101-000000000200"]
        .map(|blocks| format!("history-0/000000/{blocks}.parquet"));
    let last = site.venue.cluster.records_dir(NodeId(1)).join(&venue).join(&second);
    site.venue.status_when(NodeId(1), "two files", |it| it.pulse.executed.number.0 > 200).await;
    until("two files", async || last.exists().then_some(())).await;
    site.back_up_running(1, "own").await;
    let shared = site.path("shared");
    site.back_up(&site.data(1), "light", &["--records-to", text(&shared)]).await.unwrap();
    let within = site.path("own/records");
    let refusal = site.back_up(&site.data(1), "more", &["--records-to", text(&within)]).await;
    site.kill(&ALL);

    let other_part = fs::read(shared.join(&venue).join(&second)).unwrap();
    let changes = [
        ("_lineage.json", None),
        ("_lineage.json", Some(b"[\x7d".to_vec())),
        (&first, Some(other_part.clone())),
        ("_lineage.json", Some(b"[] ".to_vec())),
        ("history-0/000000/000000000901-000000001000.parquet", Some(other_part)),
        ("_hosts", Some(vec![1])),
    ];
    // Later backups add to a store that they share.
    for (backup, store, changes) in
        [("own", within, &changes[..]), ("light", shared, &changes[..3])]
    {
        let verify = async || run(&["verify", text(&site.path(backup))]).await;
        let put = |path: &Path, bytes: Option<&Vec<u8>>| {
            bytes.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap()
        };
        for (name, bytes) in changes {
            let path = store.join(&venue).join(name);
            let before = fs::read(&path).ok();
            put(&path, bytes.as_ref());
            assert_says(verify().await.expect_err(name), "of its records");
            let restored = site.restore_to(1, &site.path("to"), backup, &[]).await;
            assert_says(restored.expect_err(name), "of its records");
            put(&path, before.as_ref());
        }
        verify().await.unwrap();
    }
    assert_says(refusal.unwrap_err(), "is within a backup");
    for name in ["diverged", "records/stray", "log/inner"] {
        let path = site.path("own").join(name);
        if name == "log/inner" { fs::create_dir(&path) } else { fs::write(&path, "") }.unwrap();
        let said = run(&["verify", text(&site.path("own"))]).await.unwrap_err();
        assert_says(said, &format!("{name} has been added"));
        fs::remove_file(&path).or_else(|_| fs::remove_dir(&path)).unwrap();
    }
}
