//! A backup brings the permanent records back, after every disk is lost.

use super::*;

const FIRST_PART: &str = "history-0/000000/000000000001-000000000100.parquet";

impl Site {
    /// The sizes of the buyer's fills, from the records.
    async fn recorded_sizes(&self) -> Vec<u64> {
        let fills = RecordKinds::of(&[RecordKind::Fill]);
        let query = Query::Records(RecordsQuery::new(Subject::Account(AccountId(2)), fills).into());
        let Reply::Records(page) = self.user(&self.keys[1]).await.query(query).await.1 else {
            panic!()
        };
        assert_eq!(page.whole_since, None);
        let lots = |it: Recorded| if let Event::Filled(fill) = it.event { fill.lots.0 } else { 0 };
        page.records.into_iter().map(lots).collect()
    }

    /// Trades once, and goes on until that has left replica 1's archive.
    async fn with_an_old_fill() -> Self {
        let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
        options.replica_args.push("--archive-mib=1".into());
        let mut site = Self::with(options).await;
        site.trade(&[3]).await;
        site.venue.status_when(NodeId(1), "a file", |it| it.pulse.executed.number.0 > 100).await;
        crate::records::make_noise(&site.user(&site.keys[0]).await).await;
        let disk = kestrel_disk::RealDisk::read_only(&site.data(1));
        let oldest = || kestrel_disk::Disk::list(&disk, "archive").unwrap().remove(0);
        let is_gone = || oldest().split('.').next().unwrap().parse::<u64>().unwrap() > 200;
        until("the archive to drop it", async || is_gone().then_some(())).await;
        site
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fills_that_have_left_the_archive_come_back_after_every_disk_is_lost() {
    let mut site = Site::with_an_old_fill().await;
    site.trade(&[4]).await;
    site.back_up_running(1, "whole").await;
    let shared = site.path("shared");
    site.back_up(&site.data(1), "light", &["--records-to", text(&shared)]).await.unwrap();

    let venue = hex::encode(site.venue.cluster.config().id);
    site.kill(&ALL);
    std::fs::remove_file(site.venue.cluster.records_dir(NodeId(1)).join(&venue).join(FIRST_PART))
        .unwrap();
    let short = site.back_up(&site.data(1), "short", &[]).await.unwrap_err();
    assert_says(short, "records between blocks 1 and ");
    // With no endpoint in its environment, it reaches no bucket.
    let mut backup = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    backup.env_clear().args(["backup", "--records=s3://unchecked", "--data"]).arg(site.data(1));
    let said = backup.arg("--to").arg(site.path("short")).output().await.unwrap().stderr;
    assert_says(String::from_utf8_lossy(&said), "cannot list its records in s3://unchecked");
    ALL.iter().for_each(|id| site.venue.cluster.wipe(NodeId(*id)).unwrap());

    run(&["verify", text(&site.path("light"))]).await.unwrap();
    std::fs::write(shared.join(&venue).join(FIRST_PART), "damaged").unwrap();
    let damaged = "records between blocks 1 and 101 are damaged";
    assert_says(run(&["verify", text(&site.path("light"))]).await.unwrap_err(), damaged);
    assert_says(site.restore_to(1, &site.data(1), "light", &[]).await.unwrap_err(), damaged);

    site.restore(&ALL, "whole", &[]).await;
    site.serving(&ALL).await;
    site.trade(&[5]).await;
    assert_eq!(site.recorded_sizes().await, [3, 4, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_needs_the_records_that_are_due_and_no_others() {
    let mut site = Site::with_an_old_fill().await;
    site.next_boundary(1).await;
    let venue = hex::encode(site.venue.cluster.config().id);
    let file =
        |site: &Site, id| site.venue.cluster.records_dir(NodeId(id)).join(&venue).join(FIRST_PART);
    until("the files", async || ALL.iter().all(|id| file(&site, *id).exists()).then_some(())).await;
    // Only what no peer has is given up.
    site.kill(&[1]);
    site.start_with(&[1], &["--records-lost-before=101"]);
    site.serving(&[1]).await;
    site.kill(&ALL);
    std::fs::remove_file(file(&site, 1)).unwrap();
    let short = site.back_up(&site.data(1), "short", &[]).await.unwrap_err();
    assert_says(short, "records between blocks 1 and ");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_restored_where_its_replica_ran_verifies() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.shelve(&[1], "old");
    site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    run(&["verify", text(&site.data(1))]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_the_custody_feed_outlasts_a_restore_unless_that_takes_its_last_line_back() {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.args(["records", "custody", "--follow", "--cluster"]);
    command.arg(site.venue.cluster.config().path()).kill_on_drop(true);
    command.stdout(std::process::Stdio::piped()).stderr(std::process::Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    lines.next_line().await.unwrap().expect("the first deposit");
    site.next_boundary(1).await;
    site.next_boundary(1).await;

    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    site.venue.command("admin deposit 1 5 --reference afterwards").await.unwrap();
    while !lines.next_line().await.unwrap().expect("it goes on").contains("afterwards") {}

    site.shelve(&ALL, "older");
    site.restore(&ALL, "backup", &[]).await;
    let ended = tokio::time::timeout(PATIENCE, child.wait_with_output()).await.unwrap().unwrap();
    assert!(!ended.status.success());
    assert_says(String::from_utf8_lossy(&ended.stderr), "a restore has taken it back");
}

/// The last release knows no cheaper store.
#[tokio::test(flavor = "multi_thread")]
async fn no_records_move_to_a_cheaper_store_while_the_venue_can_go_back() {
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel")).under(3);
    let mut site = Site::with(options).await;
    let cheaper = site.path("cheaper");
    let newest = format!("--rules={}", Rules::NEWEST.0);
    site.start_with(
        &ALL,
        &[&newest, "--cold-records", text(&cheaper), "--cold-after=0", "--cold-is-durable"],
    );
    site.serving(&ALL).await;
    let venue = hex::encode(site.venue.cluster.config().id);
    let own = site.venue.cluster.records_dir(NodeId(1)).join(&venue).join(FIRST_PART);
    site.await_records(1).await;
    for _ in 0..3 {
        site.next_boundary(1).await;
    }
    assert!(own.exists());

    until("the activation", async || site.venue.command("cluster activate").await.ok()).await;
    until("the file to move", async || (!own.exists()).then_some(())).await;
    assert!(cheaper.join(venue).join(FIRST_PART).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_does_not_pass_over_a_damaged_file_of_later_records() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    site.replace_key(&site.keys[0], Role::Owner).await;
    site.await_records(1).await;
    site.shelve(&ALL, "old");
    let venue = hex::encode(site.venue.cluster.config().id);
    let first = site.venue.cluster.records_dir(NodeId(1)).join(venue).join(FIRST_PART);
    let files = std::fs::read_dir(first.parent().unwrap()).unwrap().map(|it| it.unwrap().path());
    let last = files.filter(|it| it.extension().is_some_and(|it| it == "parquet")).max().unwrap();
    let sound = std::fs::read(&last).unwrap();
    std::fs::write(&last, vec![0; sound.len()]).unwrap();

    let refusal = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap_err();
    assert_says(refusal, "damaged or unreadable. Those records may tell of revoked keys");
    let (to, own) = (site.path("partial"), site.venue.cluster.records_dir(NodeId(1)));
    let said = site.restore_to(1, &to, "backup", &["--partial", "--records", text(&own)]).await;
    assert_says(said.unwrap(), "damaged or unreadable");
    std::fs::write(&last, sound).unwrap();
    let said = site.restore_to(1, &site.data(1), "backup", &[]).await.unwrap();
    assert_says(said, "key 0 of account 1 was revoked later");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_version_3_is_not_backed_up_without_its_records() {
    let mut site = Site::with_an_old_fill().await;
    site.venue.checkpoints_pass(NodeId(1), 2).await;
    let (data, store) = (site.path("old-1"), site.venue.cluster.records_dir(NodeId(1)));
    let first = store.join(hex::encode(site.venue.cluster.config().id)).join(FIRST_PART);
    let second = first.with_file_name("000000000101-000000000200.parquet");
    until("a second file", async || second.exists().then_some(())).await;
    site.shelve(&ALL, "old");
    for name in ["records_due", "records.json"] {
        std::fs::remove_file(data.join(name)).unwrap();
    }
    let short = site.back_up(&data, "backup", &[]).await.unwrap_err();
    assert_says(short, "records between blocks 1 and ");
    site.back_up(&data, "backup", &["--records", text(&store)]).await.unwrap();

    let said = site.restore_to(1, &site.data(1), "old-1", &[]).await.unwrap();
    assert_says(said, "it holds no records, and its archive begins at block ");

    // With a sound file after it, the damaged one could pass for blocks that were never recorded.
    std::fs::write(first, "damaged").unwrap();
    let short = site.back_up(&data, "short", &["--records", text(&store)]).await.unwrap_err();
    assert_says(short, "records between blocks 1 and 101 ");
}
