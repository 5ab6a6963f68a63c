//! Replicas that lack old records are not ready, keep members from going, and never deny them.

use super::*;
use crate::operations::cluster_command;
use kestrel_types::node_wire::{RECORDS_SHORT, ReplicaRole, ReplicaStatus};

/// A venue whose first trade is only in the records.
pub(super) async fn aged() -> Venue {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let forgetful = ["--archive-mib=1", "--checkpoint-every=1", "--retain-entries=10"];
    options.replica_args.extend(forgetful.map(Into::into));
    let mut venue = Venue::open_with(&[RICH; 3], options).await;
    venue.traders[0].run(vec![place(1, Side::Sell, MARK, 5)]).await;
    venue.traders[1].run(vec![place(1, Side::Buy, MARK, 2)]).await;
    let last = venue.operator.query(Query::Venue).await.0.id;
    for id in (1..=5).map(NodeId) {
        fills_in_folder(&venue, id, last).await;
    }
    let first_segment = |id| venue.cluster.data_dir(id).join("archive/00000000000000000002.pages");
    while (1..=5).map(NodeId).any(|id| first_segment(id).exists()) {
        make_noise(&venue.traders[2]).await;
    }
    venue.heal().await;
    venue
}

async fn oldest_page(venue: &Venue) -> Result<RecordsPage, ClientError> {
    let query = RecordsQuery::new(Subject::Account(AccountId(1)), RecordKinds::ALL);
    let (_, reply) = venue.operator.client.query(Query::Records(query.into())).await?;
    let Reply::Records(page) = reply else { panic!("{reply:?}") };
    Ok(page)
}

fn is_short(status: &ReplicaStatus) -> bool {
    status.alarms.iter().any(|alarm| alarm.name == RECORDS_SHORT)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_while_too_few_of_the_rest_have_the_records() {
    let mut venue = aged().await;
    let [_, _, going, blank @ ..] = &venue.replicas().await[..] else { panic!() };
    for id in blank {
        venue.cluster.wipe(*id).unwrap();
        std::fs::write(venue.cluster.records_dir(*id), "in the way").unwrap();
    }
    venue.restart_whatever_is_down();
    for id in blank {
        venue.checkpoints_pass(*id, 1).await;
        let lacks_no_more = |it: &ReplicaStatus| {
            it.pulse.serves && it.waiting_for.as_ref().is_none_or(|it| it.contains("records"))
        };
        venue.status_when(*id, "all but its records", lacks_no_more).await;
    }
    let refusal = cluster_command(&venue, "remove", *going).await.unwrap_err();
    assert!(refusal.contains("too few of the voters"), "{refusal}");

    blank.iter().for_each(|id| std::fs::remove_file(venue.cluster.records_dir(*id)).unwrap());
    venue.heal().await;
    until("the removal", async || cluster_command(&venue, "remove", *going).await.ok()).await;
    assert_eq!(recorded(&venue.traders[0]).await, told(&venue, AccountId(1)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn records_that_no_replica_has_stay_missing_until_they_are_back_or_given_up() {
    let mut venue = aged().await;
    let (all, aside) =
        ([1, 2, 3, 4, 5].map(NodeId), tempfile::tempdir_in(&venue.cluster.config().dir).unwrap());
    let lose_all = async |venue: &mut Venue, kept_as: &str| {
        all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
        std::fs::rename(venue.cluster.records_dir(all[0]), aside.path().join(kept_as)).unwrap();
        all[1..]
            .iter()
            .for_each(|id| std::fs::remove_dir_all(venue.cluster.records_dir(*id)).unwrap());
        venue.restart_whatever_is_down();
        for id in all {
            let votes = |it: &ReplicaStatus| it.pulse.serves && it.role != ReplicaRole::Rejoining;
            let status = venue.status_when(id, "the alarm", |it| votes(it) && is_short(it)).await;
            assert_eq!(status.waiting_for.as_deref(), Some("records that no replica has"));
        }
        // A client asks again for as long as the answer is unavailable.
        let page =
            tokio::time::timeout(std::time::Duration::from_secs(3), oldest_page(venue)).await;
        assert!(!matches!(page, Ok(Ok(_))), "{page:?}");
    };
    lose_all(&mut venue, "first").await;
    venue.cluster.kill(NodeName::Replica(all[0]));
    std::fs::remove_dir_all(venue.cluster.records_dir(all[0])).unwrap();
    std::fs::rename(aside.path().join("first"), venue.cluster.records_dir(all[0])).unwrap();
    venue.heal().await;
    assert_eq!(recorded(&venue.traders[0]).await, told(&venue, AccountId(1)).await);

    lose_all(&mut venue, "second").await;
    for id in all {
        venue.cluster.start_with(NodeName::Replica(id), &["--records-lost-before=100000"]).unwrap();
    }
    venue.heal().await;
    assert!(until("a page", async || oldest_page(&venue).await.ok()).await.whole_since.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_store_is_away_is_not_ready_though_its_archive_has_everything() {
    let mut venue = Venue::open(&[RICH]).await;
    let id = venue.replicas().await[1];
    let store = venue.cluster.records_dir(id);
    venue.cluster.kill(NodeName::Replica(id));
    _ = std::fs::remove_dir_all(&store);
    std::fs::write(&store, "in the way").unwrap();
    venue.restart_whatever_is_down();
    venue.status_when(id, "it to serve", |it| it.pulse.serves).await;
    let wait = async || venue.command("cluster wait --at-most 1").await.unwrap_err();
    until("the cause", async || wait().await.contains("records_away").then_some(())).await;
    std::fs::remove_file(store).unwrap();
    venue.command("cluster wait").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_of_the_custody_feed_waits_through_an_outage() {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let mut venue = Venue::open(&[RICH]).await;
    venue.stop_recording().await;
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command
        .args(["records", "custody", "--follow", "--cluster"])
        .arg(venue.cluster.config().path());
    command.stdout(std::process::Stdio::piped()).stderr(std::process::Stdio::piped());
    let mut child = command.kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut notes = BufReader::new(child.stderr.take().unwrap()).lines();
    lines.next_line().await.unwrap().expect("the first deposit");
    [1, 2].into_iter().for_each(|id| venue.cluster.kill(NodeName::Gateway(id)));
    let note = notes.next_line().await.unwrap().unwrap_or_default();
    assert!(note.starts_with("Waiting for the venue"), "{note}");
    venue.restart_whatever_is_down();
    venue.command("cluster wait").await.unwrap();
    venue.command("admin deposit 1 5 --reference afterwards").await.unwrap();
    while !lines.next_line().await.unwrap().expect("it goes on").contains("afterwards") {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_founded_once_even_if_no_volume_is_mounted() {
    let mut venue = venue_with_a_small_archive().await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    // That many blocks take longer than a replica needs to leave its mark.
    venue.status_when(all[0], "some blocks", |it| it.pulse.executed.number.0 > 20).await;
    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    for id in all {
        venue.cluster.wipe(id).unwrap();
        venue.cluster.start_with(NodeName::Replica(id), &["--create"]).unwrap();
    }
    let last_words = until("a refusal", async || venue.cluster.check_alive().err()).await;
    assert!(last_words.to_string().contains("--create founds none"), "{last_words}");
    assert!(venue.cluster.statuses().await.iter().all(|it| it.pulse.term == 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_founding_leaves_the_unmounted_volumes_sound() {
    let mut venue = venue_with_a_small_archive().await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    for id in all {
        venue.status_when(id, "some blocks", |it| it.pulse.executed.number.0 > 20).await;
    }
    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    let volumes = all.map(|id| venue.cluster.data_dir(id));
    for (id, volume) in all.into_iter().zip(&volumes) {
        std::fs::rename(volume, volume.with_extension("unmounted")).unwrap();
        venue.cluster.start_with(NodeName::Replica(id), &["--create"]).unwrap();
    }
    let last_words = until("a refusal", async || venue.cluster.check_alive().err()).await;
    assert!(last_words.to_string().contains("Mount its volumes"), "{last_words}");

    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    for (id, volume) in all.into_iter().zip(&volumes) {
        std::fs::remove_dir_all(volume).unwrap();
        std::fs::rename(volume.with_extension("unmounted"), volume).unwrap();
        let (witness, _) = kestrel_log::Witness::seen_from_outside(volume).unwrap();
        let disk = kestrel_disk::RealDisk::read_only(volume);
        assert_eq!(kestrel_log::doubt_about_end(&disk, id, &witness, None).unwrap(), None);
        venue.cluster.start_with(NodeName::Replica(id), &["--create"]).unwrap();
    }
    venue.cluster.leader().await.unwrap();
}

/// A second venue of the same name would take the first one's files for its own.
#[tokio::test(flavor = "multi_thread")]
async fn empty_data_folders_found_no_venue_beside_its_records() {
    let mut venue = venue_with_a_small_archive().await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    for id in all {
        fills_in_folder(&venue, id, BlockId::FIRST).await;
    }
    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    venue.lose_founding_marks();
    for id in all {
        std::fs::remove_dir_all(venue.cluster.data_dir(id)).unwrap();
        venue.cluster.start_with(NodeName::Replica(id), &["--create"]).unwrap();
    }
    for _ in all {
        let last_words = until("a refusal", async || venue.cluster.check_alive().err()).await;
        assert!(last_words.to_string().contains("--create founds none"), "{last_words}");
        assert!(venue.cluster.statuses().await.iter().all(|it| it.pulse.term == 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_venue_is_founded_while_its_records_are_away_or_only_one_replica_has_them() {
    let mut venue = venue_with_a_small_archive().await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    fills_in_folder(&venue, all[0], BlockId::FIRST).await;
    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    venue.lose_founding_marks();
    let stores = all.map(|id| venue.cluster.records_dir(id));
    let aside = venue.cluster.config().dir.join("aside");
    std::fs::rename(&stores[0], &aside).unwrap();
    for (id, store) in all.into_iter().zip(&stores) {
        venue.cluster.wipe(id).unwrap();
        std::fs::write(store, "in the way").unwrap();
        venue.cluster.start_with(NodeName::Replica(id), &["--create"]).unwrap();
    }
    let has_said = |venue: &Venue, id, words| {
        let log = std::fs::read_to_string(venue.cluster.log_path(NodeName::Replica(id)));
        log.unwrap().contains(words).then_some(())
    };
    for id in all {
        until("it to wait", async || has_said(&venue, id, "to see that the venue is new")).await;
    }

    venue.cluster.kill(NodeName::Replica(all[0]));
    stores.iter().for_each(|store| std::fs::remove_file(store).unwrap());
    std::fs::rename(&aside, &stores[0]).unwrap();
    venue.cluster.start_with(NodeName::Replica(all[0]), &["--create"]).unwrap();
    until("a refusal", async || has_said(&venue, all[0], "--create founds none")).await;
    assert!(venue.cluster.statuses().await.iter().all(|it| it.pulse.term == 0));
}
