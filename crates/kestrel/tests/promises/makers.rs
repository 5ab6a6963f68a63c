//! A maker that is cut off loses its quotes, on real processes.

use crate::user::{PATIENCE, Patient, connect, until};
use crate::venue::*;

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
    let maker = connect(venue.cluster.config(), &key).await;
    let lease = |within| Some(Lease { within: Millis(within), markets: vec![MARKET] });
    maker.cancel_on_disconnect(lease(3_000)).await.unwrap();
    assert!(maker.cancel_on_disconnect(lease(1)).await.is_err(), "and that changes nothing");
    maker.run(place(1, Side::Buy, MARK - 1, 1_000)).await.unwrap();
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

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_that_fails_is_tried_again_without_waiting_for_the_next() {
    let venue = Venue::open(&[RICH]).await;
    let (account, client) = (venue.traders[0].account, &venue.traders[0].client);
    let lease = |within| Some(Lease { within: Millis(within), markets: Vec::new() });
    let sibling = async || Patient(client.sibling().await.unwrap());
    let mut sessions = Vec::new();
    for _ in 0..63 {
        let other = sibling().await;
        other.cancel_on_disconnect(lease(60_000)).await.unwrap();
        sessions.push(other);
    }
    let (maker, last) = (sibling().await, sibling().await);
    maker.cancel_on_disconnect(lease(20_000)).await.unwrap();
    // Its lease ends, as when its connection is reset, and another takes the account's last place.
    until("the last place", async || {
        maker.run(Op::CancelOnDisconnect(None)).await.unwrap();
        last.cancel_on_disconnect(lease(60_000)).await.ok()
    })
    .await;
    // At four in each `within`, so many would outlast the patience.
    until("fifteen tries", async || {
        let is_try = |item: &StreamItem| {
            matches!(item, StreamItem::Update(it)
                if matches!(it.events[..], [Event::Rejected { reason: Reject::TableFull, .. }]))
        };
        let items = venue.items(Stream::Account(account));
        (items.values().filter(|it| is_try(&it.1)).count() >= 15).then_some(())
    })
    .await;
}

/// Each try has a long of its own, and the first shows that the bid fills unless it is cancelled.
#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_beats_the_liquidation_that_an_earlier_price_of_its_block_sets_off() {
    let venue = Venue::open(&[&[RICH][..], &[Atoms(70_000_000); 30]].concat()).await;
    let (maker, longs) = venue.traders.split_first().unwrap();
    let price = |mark| vec![Op::SetPrices(vec![(MARKET, Ticks(mark))])];
    for (tries, long) in longs.iter().enumerate() {
        venue.oracle.run(price(MARK)).await;
        maker.run(vec![place(1, Side::Sell, MARK, 100), place(2, Side::Buy, MARK - 400, 20)]).await;
        long.run(vec![place(1, Side::Buy, MARK, 100)]).await;
        let fall = tokio::spawn(venue.oracle.send(price(MARK - 600)));
        tokio::time::sleep(Duration::from_millis(20)).await;
        until("the first price", async || (tries > 0 || fall.is_finished()).then_some(())).await;
        let cancel =
            until("a cancel", async || maker.send(vec![Op::cancel(ClientOrderId(2))]).await.ok());
        let (cancel, Ok(fall)) = (cancel.await, fall.await.unwrap()) else { continue };
        let has_filled = matches!(cancel.update.events[0], Event::Gone { .. });
        if tries == 0 {
            assert!(has_filled, "{cancel:?}");
        } else if fall.head == cancel.head {
            return assert!(!has_filled, "the liquidation beat the cancel");
        }
    }
    panic!("no cancel came in its price's block");
}
