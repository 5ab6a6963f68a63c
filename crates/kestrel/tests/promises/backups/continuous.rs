//! A continuous backup alone gives back any moment, and goes on in the history that this begins.

use super::{money::*, *};
use ::time::OffsetDateTime;
use ::time::format_description::well_known::Rfc3339;
use std::time::Duration;

impl Site {
    /// A time after all that has been acknowledged and before all that follows, which the backup covers.
    pub(super) async fn shipped_moment(&mut self, place: &str) -> String {
        let verify = async |flags: &[&str]| run(&[&["verify", place], flags].concat()).await.ok();
        self.next_boundary(1).await;
        let guest = self.guest().await;
        let now = async || {
            let time = guest.query(Query::Venue).await.ok()?.0.time;
            let date = OffsetDateTime::from_unix_timestamp_nanos(i128::from(time.0) * 1_000_000);
            date.unwrap().format(&Rfc3339).ok()
        };
        // A history is covered only from its first shipped checkpoint on.
        let mut times = Vec::new();
        let covered = async || {
            times.push(now().await?);
            let time = &times[times.len() * 3 / 4];
            verify(&["--at", time]).await.map(|_| time.clone())
        };
        until("the backup", covered).await
    }

    async fn pay(&mut self, reference: &str, place: &str) {
        assert!(self.is_let_in(&self.keys[0], movement(Funds::Withdraw(PAID), reference)).await);
        self.shipped_moment(place).await;
    }

    async fn recorded_fills(&self) -> usize {
        let file = self.venue.cluster.config().path();
        let key = file.with_file_name("keys/operator.key");
        let whose = ["--cluster", text(&file), "--key", text(&key)];
        let line = [&["records", "show", "1", "--kind", "fill", "--json"], &whose[..]].concat();
        let fills = until("the records", async || run(&line).await.ok()).await;
        fills.lines().filter(|it| it.starts_with('{')).count()
    }

    async fn lose_all_and_restore(&mut self, shelf: &str, place: &str, time: &str) {
        self.shelve(&ALL, shelf);
        self.lose_records();
        let restore = async |id| self.restore_to(id, &self.data(id), place, &["--at", time]).await;
        tokio::try_join!(restore(1), restore(2), restore(3), restore(4), restore(5)).unwrap();
        self.start(&ALL);
        self.serving(&ALL).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_to_a_time_undoes_later_trades_but_no_paid_withdrawal() {
    let folder = tempfile::tempdir().unwrap();
    let place = text(folder.path());
    let flags = ["--backup-to", place, "--backup-checkpoint-every=3", "--checkpoint-every=1"];
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let replica_args = flags.map(Into::into).into();
    let mut site = Site::with(kestrel_local::Options { replica_args, ..options }).await;
    site.trade(&[1, 2]).await;
    let first = site.shipped_moment(place).await;
    let at_first = site.collateral(&site.keys[0]).await;
    site.trade(&[3]).await;
    site.pay("payout-1", place).await;
    for (time, why) in [
        ("2021-01-01 00:00:00+01:00", "the nearest that it has is"),
        ("2099-01-01T00:00:00Z", "the nearest that it has is"),
        ("2027-01-01T00:00:00", "and a zone"),
    ] {
        assert_says(run(&["verify", place, "--at", time]).await.unwrap_err(), why);
    }

    // The checkpoint before a damaged one leads to the same end.
    let bases = || {
        Vec::from_iter(
            std::fs::read_dir(folder.path().join("history-0/bases"))
                .unwrap()
                .flatten()
                .map(|it| it.path())
                .filter(|it| it.extension().is_none()),
        )
    };
    until("a second checkpoint", async || (bases().len() > 1).then_some(())).await;
    site.kill(&ALL);
    std::fs::write(bases().iter().max().unwrap(), "rot").unwrap();
    assert_says(run(&["verify", place]).await.unwrap_err(), "is damaged or missing");

    site.lose_all_and_restore("old", place, &first).await;
    assert_eq!(site.recorded_fills().await, 2);
    assert_eq!(site.collateral(&site.keys[0]).await, at_first - PAID);

    site.admin(&["withdrawals", "release", "--accept-unknown"]).await.unwrap();
    site.trade(&[4]).await;
    let second = site.shipped_moment(place).await;
    let at_second = site.collateral(&site.keys[0]).await;
    site.trade(&[5]).await;
    site.pay("payout-2", place).await;

    // The ends of both histories are in no file of the records.
    site.lose_all_and_restore("first", place, &first).await;
    assert_eq!(site.collateral(&site.keys[0]).await, at_first - PAID - PAID);
    // A restore refuses to pass over a history that has shipped entries but no checkpoint.
    site.shipped_moment(place).await;
    site.lose_all_and_restore("second", place, &second).await;
    assert_eq!(site.collateral(&site.keys[0]).await, at_second - PAID);
    assert_eq!(site.recorded_fills().await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_order_records_get_an_abandoned_timelines_last_orders_from_the_backup() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [place, orders] = folders.each_ref().map(|it| text(it.path()));
    let flags = ["--backup-to", place, "--checkpoint-every=1", "--order-records", orders];
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let replica_args = flags.map(Into::into).into();
    let mut site = Site::with(kestrel_local::Options { replica_args, ..options }).await;
    let venue = hex::encode(site.venue.cluster.config().id);
    let volume = folders[1].path().join(venue).join("orders/history-0/000000");
    // The last block of the files with such an ending.
    let reach = |ending| {
        let names = std::fs::read_dir(&volume)
            .ok()?
            .flatten()
            .filter_map(|it| it.file_name().into_string().ok());
        names
            .filter(|it| it.ends_with(ending))
            .filter_map(|it| it.split_once('-')?.1[..12].parse::<u64>().ok())
            .max()
    };
    until("the order records", async || reach(".parquet")).await;
    let time = site.shipped_moment(place).await;
    let last = site.next_boundary(1).await.block();
    site.shipped_moment(place).await;
    site.lose_all_and_restore("lost", place, &time).await;
    until("the last orders", async || reach(".abandoned").filter(|it| *it >= last.0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn both_kinds_of_backup_give_the_candles_back() {
    let (mut site, folder) = (Site::open().await, tempfile::tempdir().unwrap());
    let place = text(folder.path());
    site.trade(&[1]).await;
    // They are first saved after a minute, so this waits for one boundary at a time.
    while ALL.iter().any(|id| !site.data(*id).join("candles/cursor").exists()) {
        site.next_boundary(1).await;
    }
    site.back_up_running(1, "single").await;
    site.kill(&ALL);
    site.start_with(&ALL, &["--backup-to", place]);
    site.serving(&ALL).await;
    site.shipped_moment(place).await;
    site.kill(&ALL);
    for (name, from) in [("one", text(&site.path("single"))), ("other", place)] {
        site.restore_to(1, &site.path(name), from, &[]).await.unwrap();
        let files = std::fs::read_dir(site.path(name).join("candles")).unwrap();
        assert_eq!(files.count(), 4, "{from} lacks the cursor, or a tile of some length");
    }
}

pub(super) async fn shipping_to(place: &str, checkpoint_every: &str) -> Site {
    let flags = [
        "--backup-to",
        place,
        "--backup-checkpoint-every=1",
        "--checkpoint-every",
        checkpoint_every,
    ];
    let options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    Site::with(kestrel_local::Options { replica_args: flags.map(Into::into).into(), ..options })
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeline_is_covered_long_before_its_first_regular_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let place = text(folder.path());
    shipping_to(place, "100").await.shipped_moment(place).await;
    let first = whole::files(&folder.path().join("history-0/bases")).remove(0);
    let name = first.file_name().unwrap().to_str().unwrap();
    assert!(name < "000000000080", "its first checkpoint is {name}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_cannot_delete_gets_checkpoints_and_a_slow_one_does_not_pass_for_ended() {
    let folder = tempfile::tempdir().unwrap();
    let (place, history) = (text(folder.path()), folder.path().join("history-0"));
    let mut site = shipping_to(place, "1").await;
    site.shipped_moment(place).await;
    // Two have aged out, and the first cannot be removed.
    std::fs::create_dir_all(history.join("bases/000000000000-1-1-0-1/locked")).unwrap();
    std::fs::write(history.join("bases/000000000000-2-2-0-2"), "").unwrap();
    let count = || history.join("bases").read_dir().unwrap().count();
    let (wanted, mut heads) = (count() + 4, std::collections::BTreeSet::new());
    let has_more = async || {
        heads.extend(std::fs::read(history.join("head")));
        (count() >= wanted && heads.len() >= 6).then_some(())
    };
    until("further checkpoints", has_more).await;

    site.shelve(&ALL, "old");
    tokio::time::sleep(Duration::from_secs(4)).await;
    let ship_slowly = async {
        let present = std::fs::read(history.join("head")).unwrap();
        for head in heads.iter().filter(|it| **it != present).cycle() {
            tokio::time::sleep(Duration::from_secs(3)).await;
            std::fs::write(site.path("head"), head).unwrap();
            std::fs::rename(site.path("head"), history.join("head")).unwrap();
        }
    };
    let data = site.data(1);
    tokio::select! {
        said = site.restore_to(1, &data, place, &[]) => assert_says(said.unwrap_err(), "still runs"),
        () = ship_slowly => unreachable!("it has no end"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_stands_still_does_not_pass_for_ended_while_its_replicas_answer() {
    let folder = tempfile::tempdir().unwrap();
    let mut site = shipping_to(text(folder.path()), "1").await;
    site.shipped_moment(text(folder.path())).await;
    site.kill(&ALL);
    crate::disks::copy_folder(folder.path(), &site.path("stalled"));
    site.start(&ALL);
    site.serving(&ALL).await;
    let refusal = site.restore_to(1, &site.path("standby"), "stalled", &[]).await.unwrap_err();
    assert_says(refusal, "its venue still runs: replica");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_venue_is_founded_again_beside_its_continuous_backup() {
    let folder = tempfile::tempdir().unwrap();
    let mut site = shipping_to(text(folder.path()), "1").await;
    site.shipped_moment(text(folder.path())).await;
    site.shelve(&ALL, "old");
    site.lose_records();
    site.venue.lose_founding_marks();
    site.start_with(&ALL, &["--create"]);
    site.assert_stops_with("has run before").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_runs_without_its_backup_alarms_until_the_operator_ends_that() {
    let folder = tempfile::tempdir().unwrap();
    let place = text(folder.path());
    let mut site = shipping_to(place, "1").await;
    let moment = site.shipped_moment(place).await;
    let is_off = |it: &node_wire::ReplicaStatus| it.alarms.iter().any(|it| it.name == "backup_off");
    site.kill(&ALL);
    site.venue.cluster.set_replica_args(Vec::new());
    site.start(&ALL);
    let lags = |it: &node_wire::ReplicaStatus| is_off(it) && it.backup_lag_ms > Some(0);
    site.venue.status_when(NodeId(2), "the alarm", lags).await;

    std::fs::remove_file(site.data(2).join("backup_seen")).unwrap();
    let has_ended = |it: &node_wire::ReplicaStatus| !is_off(it) && it.backup_lag_ms.is_none();
    site.venue.status_when(NodeId(2), "its end", has_ended).await;

    site.lose_all_and_restore("old", place, &moment).await;
    site.venue.status_when(NodeId(2), "the restored venue's alarm", lags).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_backup_flag_alarms_on_a_rebuilt_disk_and_after_a_restore_from_a_single_backup() {
    let folder = tempfile::tempdir().unwrap();
    let place = text(folder.path());
    let mut site = shipping_to(place, "1").await;
    site.shipped_moment(place).await;
    let is_off = |it: &node_wire::ReplicaStatus| it.alarms.iter().any(|it| it.name == "backup_off");
    site.shelve(&[2], "lost");
    site.venue.cluster.set_replica_args(Vec::new());
    site.start(&[2]);
    site.venue.status_when(NodeId(2), "the new disk's alarm", is_off).await;

    site.back_up_running(1, "single").await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "single", &[]).await;
    site.venue.status_when(NodeId(3), "the restored venue's alarm", is_off).await;

    // As if an earlier release had made the backup.
    site.kill(&ALL);
    let (bare, restored) = (site.path("bare"), site.path("again"));
    std::fs::remove_file(site.data(1).join("backup_seen")).unwrap();
    site.back_up(&site.data(1), text(&bare), &["--accept-stale"]).await.unwrap();
    let flags = ["--abandoned", text(&site.data(2)), "--no-records"].map(String::from);
    site.restore_to(1, &restored, text(&bare), &flags.each_ref().map(|it| &**it)).await.unwrap();
    assert!(restored.join("backup_seen").exists());
}

/// The standby has the old replicas' very addresses, as if it were in another network.
#[tokio::test(flavor = "multi_thread")]
async fn old_voters_form_no_majority_beside_a_standby_with_their_addresses() {
    let folder = tempfile::tempdir().unwrap();
    let place = text(folder.path());
    let mut site = shipping_to(place, "1").await;
    site.shipped_moment(place).await;
    site.kill(&ALL);
    site.restore_to(1, &site.path("standby"), place, &[]).await.unwrap();
    // These may be late replicas of a restore in place, which have yet to hear of it.
    site.start(&[1, 2]);
    for id in [1, 2] {
        site.venue.status_when(NodeId(id), "it to run", |it| it.pulse.term > 0).await;
    }
    site.start(&[3]);
    site.assert_stops_with("has been restored").await;

    site.kill(&ALL);
    let (fence, aside) = (folder.path().join("history-0/fence"), folder.path().join("aside"));
    std::fs::rename(&fence, &aside).unwrap();
    site.start(&ALL);
    site.serving(&ALL).await;
    std::fs::rename(&aside, &fence).unwrap();
    for _ in 0..3 {
        site.assert_stops_with("has been restored").await;
    }
}

/// A stopped venue, whose backup has a fence against replicas 1 and 2.
async fn left_behind(place: &str) -> Site {
    let mut site = shipping_to(place, "1").await;
    site.shipped_moment(place).await;
    site.kill(&ALL);
    // With more, the restore would watch the backup for 35 s.
    site.move_to(&[1, 2], "127.0.0.2");
    site.restore_to(1, &site.path("standby"), place, &[]).await.unwrap();
    site.move_to(&[1, 2], "127.0.0.1");
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fence_stops_a_replica_that_was_already_waiting_with_trust_disk() {
    let folder = tempfile::tempdir().unwrap();
    let mut site = left_behind(text(folder.path())).await;
    let (fence, aside) = (folder.path().join("history-0/fence"), folder.path().join("aside"));
    std::fs::rename(&fence, &aside).unwrap();
    site.start_with(&[1, 2], &["--trust-disk"]);
    for id in [1, 2] {
        // What it waits for depends on whose log is longer.
        site.assert_waits(id, "").await;
    }
    std::fs::rename(&aside, &fence).unwrap();
    site.shelve(&[3, 4, 5], "lost");
    site.start_with(&[3, 4, 5], &["--trust-disk"]);
    site.assert_stops_with("restored on other hosts").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_replicas_that_a_restore_has_left_behind_learn_of_it_from_the_backup() {
    let folder = tempfile::tempdir().unwrap();
    let mut site = left_behind(text(folder.path())).await;
    for flags in [&[][..], &["--trust-disk"]] {
        site.start_with(&[2], flags);
        site.assert_stops_with("restored on other hosts").await;
        site.kill(&[2]);
    }

    std::fs::remove_file(folder.path().join("history-0/fence")).unwrap();
    site.start(&ALL);
    site.serving(&ALL).await;
}
