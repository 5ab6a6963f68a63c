//! Streams through the loss of gateways, and readers that stop.

use crate::venue::*;
use anyhow::{Result, bail};
use kestrel_client::{Notice, ReadError, Updates};
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::*;
use std::collections::BTreeMap;
use tokio::{net::TcpSocket, time::timeout};

#[tokio::test]
async fn trades_and_a_book_resume_on_another_gateway_with_no_gap_or_repeat() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let maker = venue.client(Some(&venue.open_account().await?), None).await?;
    let taker = venue.client(Some(&venue.open_account().await?), None).await?;
    maker.run(order(0, Side::Sell, 1_500)).await?;
    venue.cluster.kill(NodeName::Gateway(2));
    let guest = venue.client(None, None).await?;
    let mut trades = guest.subscribe(Stream::Trades(MARKET), None).await?;
    let mut deltas = guest.subscribe(Stream::Book(MARKET), None).await?;
    venue.cluster.restart(NodeName::Gateway(2))?;
    venue.client(Some(&venue.open_account().await?), Some(2)).await?;

    for round in 1..=10 {
        let asks =
            [order(round, Side::Sell, 1_000), order(100 + round, Side::Sell, 1_000 + round as u32)];
        maker.request(asks.into()).await?;
        taker.run(order(round, Side::Buy, 1_000)).await?;
        if round == 5 {
            venue.cluster.kill(NodeName::Gateway(1));
        }
    }
    let mut replayed = guest.subscribe(Stream::Trades(MARKET), Some(0)).await?;
    for seq in 1..=10 {
        let trade = timeout(PATIENCE, trades.next()).await??;
        assert_eq!(trade.1.place(), (Stream::Trades(MARKET), seq));
        assert_eq!(timeout(PATIENCE, replayed.next()).await??, trade);
    }
    let (book, mut asks) = (taker.book(MARKET, 100).await?, BTreeMap::new());
    while deltas.cursor() < book.seq.0 {
        let (_, StreamItem::Book(delta)) = timeout(PATIENCE, deltas.next()).await?? else {
            bail!("not a book")
        };
        asks.extend(delta.asks.iter().map(|level| (level.price, *level)));
    }
    assert_eq!(asks.into_values().filter(|it| it.lots > Lots(0)).collect::<Vec<_>>(), book.asks);
    assert_eq!(book.asks.len(), 11);
    Ok(())
}

#[tokio::test]
async fn marks_and_a_book_of_several_pages_are_watched_through_the_loss_of_a_gateway() -> Result<()>
{
    let mut venue = Venue::start(&[]).await?;
    let maker = venue.client(Some(&venue.open_account().await?), None).await?;
    let rival = venue.client(Some(&venue.open_account().await?), None).await?;
    for batch in 0..11 {
        let asks =
            (0..1_000).map(|it| order(batch * 1_000 + it, Side::Sell, 1_001 + it as u32 % 3));
        maker.request(asks.collect()).await?;
    }
    rival.run(order(0, Side::Sell, 1_001)).await?;
    venue.cluster.kill(NodeName::Gateway(2));
    let guest = venue.client(None, None).await?;
    let refusals =
        [guest.watch_orders(MARKET).await.err(), maker.watch_orders(MarketId(1)).await.err()];
    let unknown = QueryError::Rejected(Reject::UnknownMarket).into();
    assert_eq!(refusals, [ReadError::NotPermitted, unknown].map(|it| Some(it.into())));
    let (mut marks, mut orders) = (guest.watch_marks().await?, maker.watch_orders(MARKET).await?);
    venue.cluster.restart(NodeName::Gateway(2))?;
    venue.client(Some(&venue.open_account().await?), Some(2)).await?;
    let oracle =
        venue.client(Some(&KeyFile::load(&venue.cluster.config().oracle_key())?), None).await?;

    let (mut book, mut mark) = (OrderBook::default(), Ticks(0));
    for round in 1..=4 {
        if round == 3 {
            venue.cluster.kill(NodeName::Gateway(1));
        }
        let price = Ticks(1_000 - round as u32);
        oracle.run(Op::SetPrices(vec![(MARKET, price)])).await?;
        let ops = vec![order(round, Side::Buy, 1_001), order(10 + round, Side::Sell, 1_002)];
        let last = rival.request(ops).await?.head.id;
        loop {
            let (head, changes) = timeout(PATIENCE, orders.next()).await??;
            book.apply(&changes);
            if head.id >= last {
                break;
            }
        }
        let mut due = Vec::new();
        for client in [&maker, &rival] {
            let own = client.orders(client.key().unwrap().account).await?;
            due.extend(own.iter().map(|it| (it.order.price, it.order_id)));
        }
        due.sort();
        assert!(book.side(Side::Sell).map(|it| (it.price, it.id)).eq(due), "in round {round}");
        while mark != price {
            mark = timeout(PATIENCE, marks.next()).await??.1.marks[0].mark;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_reader_that_stops_is_dropped_and_resumes_without_loss() -> Result<()> {
    let venue = Venue::start(&["--backlog-kib=2048"]).await?;
    let key = venue.open_account().await?;
    let mut stalled = session(&key, Updates::FromNow);
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(1 << 16)?;
    let mut socket = socket.connect(venue.cluster.config().gateway(1)?.address.resolve()?).await?;
    assert!(pump(&mut stalled, &mut socket, |it| matches!(it, Notice::Ready(_))).await?);

    // About 10 MB of updates: more than the kernel's buffers and the gateway's limit together.
    let (client, mut last) = (venue.client(Some(&key), Some(1)).await?, UpdateSeq(0));
    let gone = vec![Op::Cancel(OrderRef::Tag(Box::new(OrderTag(u128::MAX)))); REQUEST_OPS_MAX];
    for _ in 0..32 {
        for mut request in [(); 15].map(|()| client.submit(gone.clone(), None)) {
            last = request.wait().await?.update.head.seq;
        }
    }
    let is_last = |it| matches!(it, Notice::Item { item, .. } if item.place().1 == last.0);
    assert!(!pump(&mut stalled, &mut socket, is_last).await?, "the reader was not dropped");
    stalled.disconnected();
    assert!(pump(&mut stalled, &mut venue.dial(2).await?, is_last).await?);
    Ok(())
}

/// As after a slow restart of all replicas, which close blocks for a while before they serve.
#[tokio::test]
async fn a_gateway_that_missed_ten_quiet_seconds_keeps_its_clients() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let (mut reader, mut socket) = (session(&key, Updates::FromNow), venue.dial(1).await?);
    assert!(pump(&mut reader, &mut socket, |it| matches!(it, Notice::Ready(_))).await?);

    let client = venue.client(Some(&key), Some(2)).await?;
    venue.cluster.pause(NodeName::Gateway(1))?;
    // A new link must ask for the missed blocks. An old one would still hold them.
    for id in (1..=3).map(NodeId) {
        venue.cluster.restart(NodeName::Replica(id))?;
    }
    venue.cluster.leader().await?;
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    let last = client.request(vec![order(1, Side::Sell, 1_500)]).await?.update.head.seq;
    venue.cluster.resume(NodeName::Gateway(1))?;
    let is_last = |it| matches!(it, Notice::Item { item, .. } if item.place().1 == last.0);
    assert!(pump(&mut reader, &mut socket, is_last).await?, "the reader was sent away");
    Ok(())
}
