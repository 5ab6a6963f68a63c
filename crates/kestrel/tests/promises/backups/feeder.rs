//! The oracle feeder, across a restore.

use super::*;
use std::process::Stdio;
use tokio::io::AsyncWriteExt;

#[tokio::test(flavor = "multi_thread")]
async fn a_feeder_carries_on_in_the_restored_history() {
    let mut site = Site::open().await;
    site.back_up_running(1, "backup").await;
    let file = site.venue.cluster.config().path();
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.args(["oracle", "-", "--cluster", text(&file)]).stdin(Stdio::piped());
    let mut feeder = command.kill_on_drop(true).spawn().unwrap();
    let mut feeds = async |site: &Site, ticks: u32| {
        let guest = site.guest().await;
        let is_fed = async || {
            let line = format!("BTC {ticks}\n");
            feeder.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
            (guest.markets().await.ok()?[0].mark == Ticks(ticks)).then_some(())
        };
        until("a price", is_fed).await;
    };
    feeds(&site, MARK + 1).await;
    site.next_boundary(1).await;
    site.shelve(&ALL, "old");
    site.restore(&ALL, "backup", &[]).await;
    site.serving(&ALL).await;
    feeds(&site, MARK + 2).await;
}
