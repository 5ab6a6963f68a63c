//! What replicas feed to gateways.

use crate::venue::*;
use kestrel_local::Options;
use kestrel_types::node_wire::{FromReplica, ToReplica};
use kestrel_types::*;

#[tokio::test(flavor = "multi_thread")]
async fn feeds_on_loopback_are_compressed_only_on_request_and_say_the_same() {
    for (setting, compresses) in [("remote", false), ("always", true)] {
        let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
        options.replica_args.push(format!("--compress-feeds={setting}"));
        let mut venue = Venue::open_with(&[RICH; 2], options).await;
        let leader = venue.replicas().await[0];
        let address = &venue.cluster.config().replica(leader).unwrap().address;
        let (mut feed, mut asker) = venue.cluster.linker().connect(leader, address).await.unwrap();
        asker.send(&ToReplica::Follow { from: None }).await.unwrap();
        while !matches!(feed.receive().await.unwrap(), FromReplica::Feed(Ok(_))) {}

        venue.traders[0].run((1..=500).map(|id| place(id, Side::Sell, MARK, 1)).collect()).await;
        venue.traders[1].run(vec![place(1, Side::Buy, MARK, 500)]).await;
        let was_compressed = loop {
            match feed.receive().await.unwrap() {
                FromReplica::Compressed(_) => break true,
                FromReplica::Chunk(it) if it.updates.bytes().len() > 2_000 => break false,
                _ => {}
            }
        };
        assert_eq!(was_compressed, compresses);
        assert!(venue.audit().await.trades >= 500);
    }
}
