//! A file that no replica can check is still held against the venue's state.

use super::*;
use std::fs;

const FIRST_FILE: &str = "history-0/000000/000000000001-000000000100.parquet";

#[tokio::test(flavor = "multi_thread")]
async fn custody_and_statements_fail_on_a_file_of_another_run_that_no_replica_noted() {
    let all = [1, 2, 3, 4, 5].map(NodeId);
    let first_file = |venue: &Venue, id| {
        venue.cluster.records_dir(id).join(hex::encode(venue.cluster.config().id)).join(FIRST_FILE)
    };
    let trial = {
        let venue = Venue::open(&[Atoms(777)]).await;
        let file = first_file(&venue, all[0]);
        until("the trial's file", async || fs::read(&file).ok()).await
    };
    let mut venue = missing::aged().await;
    venue.stop_recording().await;
    let key = venue.cluster.config().operator_key();
    let lines = ["records custody".into(), format!("statement 1 --key {}", key.display())];
    for line in &lines {
        venue.command(line).await.unwrap();
    }

    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    for id in all {
        // As under a release that kept no notes.
        fs::remove_file(venue.cluster.data_dir(id).join("archive/recorded")).unwrap();
        fs::write(first_file(&venue, id), &trial).unwrap();
    }
    venue.heal().await;
    for (line, words) in lines.iter().zip(["differ from the sum of the feed", "do not add up"]) {
        let said = venue.command(line).await.unwrap_err();
        assert!(said.contains(words), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn money_from_before_the_feed_began_does_not_pass_for_another_runs() {
    let options = Options::new(env!("CARGO_BIN_EXE_kestrel")).under(1);
    let mut cluster = kestrel_local::LocalCluster::start(options).unwrap();
    let file = cluster.config().path().display().to_string();
    let command = async |line: &str| {
        kestrel(&Vec::from_iter(line.split(' ').chain(["--cluster", &file]))).await.unwrap()
    };
    command("cluster wait").await;
    command("admin insure 50").await;
    for id in (1..=5).map(NodeId) {
        cluster
            .start_with(NodeName::Replica(id), &[&format!("--rules={}", Rules::NEWEST.0)])
            .unwrap();
    }
    command("cluster wait").await;
    command("cluster activate").await;
    command("admin insure 7 --reference later").await;
    assert!(command("records custody").await.contains("later"));
}
