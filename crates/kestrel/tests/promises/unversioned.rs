//! A build that changes results without a new version of the rules must start on no release's data.

use crate::released::stopped_cluster;
use crate::user::PATIENCE;
use kestrel_log::Witness;
use kestrel_types::{NodeId, Rules};
use std::path::Path;
use tokio::process::Command;

/// The command must stop by itself, and say why.
async fn assert_refuses(command: &mut Command) {
    let ended = tokio::time::timeout(PATIENCE, command.kill_on_drop(true).output()).await;
    let output = ended.unwrap_or_else(|_| panic!("{command:?} did not stop")).unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "{command:?}: {said}");
    assert!(said.contains("would rewrite history"), "{command:?}: {said}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs the build that `scripts/upgrade/run` makes, in KESTREL_UNVERSIONED"]
async fn a_change_without_a_version_starts_on_no_saved_cluster() {
    let build = std::env::var_os("KESTREL_UNVERSIONED").unwrap();
    let saved = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/saved-cluster");
    for release in 1..Rules::NEWEST.0 {
        let dir = tempfile::tempdir().unwrap();
        let cluster = stopped_cluster(&saved.join(release.to_string()), dir.path()).await;
        for id in (1..=5).map(NodeId) {
            let data = cluster.data_dir(id);
            let mut replica = Command::new(&build);
            replica.args(["replica", "--id", &id.to_string(), "--data"]).arg(&data);
            assert_refuses(replica.arg("--cluster").arg(cluster.config().path())).await;
            assert_refuses(Command::new(&build).arg("verify").arg(&data)).await;
            Witness::for_folder(&data).unwrap().forget().unwrap();
        }
    }
}
