//! A maker that is cut off loses its quotes, on real processes.

use crate::user::PATIENCE;
use crate::venue::*;
use kestrel_client::Client;
use kestrel_net::KeyFile;
use kestrel_types::*;
use std::time::{Duration, Instant};

#[tokio::test(flavor = "multi_thread")]
async fn quotes_stay_while_their_client_lives_and_go_when_it_does() {
    let venue = Venue::open(&[RICH]).await;
    let trader = &venue.traders[0];
    let open_orders = async || match trader.query(Query::Account(trader.account)).await.1 {
        Reply::Account(it) => it.open_orders,
        other => panic!("{other:?}"),
    };
    let key = KeyFile::generate(trader.account);
    trader.run(vec![Op::AddKey(KeyGrant { key: key.public(), role: Role::Trader }.into())]).await;
    let maker = Client::connect(venue.cluster.config(), Some(&key)).await.unwrap();
    let lease = |within| Some(Lease { within: Millis(within), markets: vec![MARKET] });
    maker.cancel_on_disconnect(lease(3_000)).await.unwrap();
    assert!(maker.cancel_on_disconnect(lease(1)).await.is_err(), "and that changes nothing");
    maker.place(order(1, Side::Buy, MARK - 1, 1_000)).await.unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(open_orders().await, 1, "the client renews its lease");

    // Only the gateway's word can end a lease this long in time.
    maker.cancel_on_disconnect(lease(60_000)).await.unwrap();
    drop(maker);
    let dropped = Instant::now();
    while open_orders().await > 0 {
        assert!(dropped.elapsed() < PATIENCE / 2);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
