//! Every volume is rolled back to an image. No replica can tell that from a loss of power.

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
    site.kill_every_node();
    for id in ALL {
        let (data, image) = (site.data(id), site.path(&format!("image-{id}")));
        crate::disks::copy_folder(&data, &image);
        // An image keeps each file's time of birth.
        std::fs::remove_file(image.join("birth")).unwrap();
        std::fs::hard_link(data.join("birth"), image.join("birth")).unwrap();
    }
    site.start(&ALL);
    site.start_gateways().await;
    let mut late = site.guest().await.subscribe(TRADES, Some(1)).await.unwrap();
    site.trade(&[7]).await;
    let (lost, ..) = next(&mut late).await.unwrap();

    site.kill_every_node();
    for id in ALL {
        kestrel_log::Witness::for_folder(&site.data(id)).unwrap().forget().unwrap();
    }
    site.shelve(&ALL, "later");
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
