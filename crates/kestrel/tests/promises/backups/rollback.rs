//! Volumes are rolled back to images. Only a store that was not can tell that from a loss of power.

use super::*;
use kestrel_client::{Goodbye, SessionError, Subscription};
use serde_json::json;
use std::time::Duration;

/// The block, number and size of the next trade.
async fn next(trades: &mut Subscription) -> Result<(BlockHead, u64, u64), ClientError> {
    let (block, item) = tokio::time::timeout(PATIENCE, trades.next()).await.unwrap()?;
    let StreamItem::Trade(trade) = item else { panic!("{item:?}") };
    Ok((block, trade.seq.0, trade.lots.0))
}

impl Site {
    fn kill_every_node(&mut self) {
        self.kill(&ALL);
        (1..=2).for_each(|id| self.venue.cluster.kill(NodeName::Gateway(id)));
    }

    async fn take_images(&mut self) {
        self.kill_every_node();
        for id in ALL {
            let (data, image) = (self.data(id), self.path(&format!("image-{id}")));
            crate::disks::copy_folder(&data, &image);
            // An image keeps each file's time of birth.
            std::fs::remove_file(image.join("birth")).unwrap();
            std::fs::hard_link(data.join("birth"), image.join("birth")).unwrap();
        }
        self.start(&ALL);
        self.start_gateways().await;
    }

    fn reboot_without_data(&mut self) {
        self.kill_every_node();
        for id in ALL {
            kestrel_log::Witness::for_folder(&self.data(id)).unwrap().forget().unwrap();
        }
        self.shelve(&ALL, "later");
    }

    async fn assert_images_wait(&mut self) {
        let says = |it: &node_wire::ReplicaStatus| {
            it.waiting_for.as_ref().is_some_and(|it| it.contains("is an old image"))
        };
        let verdict = |all: &[node_wire::ReplicaStatus]| {
            assert!(all.iter().all(|it| !it.pulse.leads), "the images have elected a leader");
            all.iter().any(says).then_some(())
        };
        self.venue.cluster.wait_for("the images' verdict", PATIENCE, verdict).await.unwrap();
    }

    async fn start_gateways(&mut self) {
        (1..=2).for_each(|id| self.venue.cluster.restart(NodeName::Gateway(id)).unwrap());
        self.serving(&ALL).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_that_names_its_time_is_refused_if_a_rollback_has_lost_its_item() {
    let mut site = Site::open().await;
    site.trade(&[1]).await;
    let mut early = site.guest().await.subscribe(TRADES, Some(0)).await.unwrap();
    let (kept, ..) = next(&mut early).await.unwrap();
    site.take_images().await;
    let mut late = site.guest().await.subscribe(TRADES, Some(1)).await.unwrap();
    site.trade(&[7]).await;
    let (lost, ..) = next(&mut late).await.unwrap();

    site.reboot_without_data();
    site.lose_records();
    tokio::time::sleep(Duration::from_secs(2)).await;
    site.bring_back(&ALL, "image");
    site.start_gateways().await;
    site.trade(&[3, 4]).await;
    assert_eq!(site.trades_after(0).await.unwrap(), [(1, 1), (2, 3), (3, 4)]);

    let bye = ClientError::Ended(SessionError::Bye(Goodbye::Abandoned(HistoryId::ORIGINAL)));
    assert_eq!(next(&mut late).await, Err(bye));
    assert_eq!(next(&mut early).await.map(|it| (it.1, it.2)), Ok((2, 3)));

    let after = async |number, block: BlockHead| {
        let body = json!({
            "type": "kestrelHistory", "stream": {"trades": 0}, "after": number, "afterTime": block.time
        });
        let line = format!("trades BTC --after {number}@{}", block.time);
        (site.post(0, "info", &body).await.unwrap().0, site.command(&line).await)
    };
    let (status, said) = after(2, lost).await;
    assert_eq!(status, 400);
    assert_says(said.unwrap_err(), "abandoned history");
    let (status, said) = after(1, kept).await;
    assert_eq!((status, said.unwrap().lines().count()), (200, 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn images_whose_records_show_later_blocks_go_on_only_in_a_new_history() {
    let mut site = Site::open().await;
    site.take_images().await;
    site.trade(&[7]).await;
    let lost = site.last_trade().await;
    for id in ALL {
        site.await_records(id).await;
    }
    site.reboot_without_data();
    site.bring_back(&ALL, "image");
    site.assert_images_wait().await;
    site.kill(&ALL);
    site.start(&ALL);
    site.assert_images_wait().await;

    site.kill(&ALL);
    site.start_with(&ALL, &["--trust-disk"]);
    site.start_gateways().await;
    site.trade(&[3, 4]).await;
    assert_eq!(site.trades_after(lost).await, Err(ABANDONED));
}

#[tokio::test(flavor = "multi_thread")]
async fn images_whose_backup_shows_later_blocks_elect_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let mut site = continuous::shipping_to(text(folder.path()), "1").await;
    site.take_images().await;
    site.shipped_moment(text(folder.path())).await;
    site.reboot_without_data();
    site.lose_records();
    site.bring_back(&ALL, "image");
    site.assert_images_wait().await;
}
