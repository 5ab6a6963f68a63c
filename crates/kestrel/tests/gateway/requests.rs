//! Requests through failures and overload.

use crate::venue::*;
use anyhow::Result;
use kestrel_client::{ClientError, Notice, Refusal, Updates};
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{node_wire::*, *};
use std::time::Duration;
use tokio::{io::AsyncWriteExt, time::sleep};

#[tokio::test]
async fn requests_run_once_and_in_order_while_the_leader_and_each_gateway_die() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let client = venue.client(Some(&key), None).await?;
    let mut pending = Vec::new();
    for id in 0..600 {
        pending.push(client.submit(vec![order(id, Side::Buy, 900)], None));
        match id {
            100 => venue.cluster.kill(NodeName::Gateway(1)),
            200 => venue.cluster.restart(NodeName::Gateway(1))?,
            300 => venue.cluster.kill(NodeName::Gateway(2)),
            400 => {
                let leader = venue.cluster.leader().await?;
                venue.cluster.kill(NodeName::Replica(leader));
            }
            _ => sleep(Duration::from_millis(4)).await,
        }
    }
    let mut placed = Vec::new();
    for (id, mut request) in (0..).zip(pending) {
        match request.wait().await {
            Ok(ack) => {
                assert!(matches!(ack.update.events[..], [Event::Placed { .. }]), "{ack:?}");
                placed.push(ClientOrderId(id));
            }
            // An election on a busy machine may outlast the time for which requests are held.
            Err(ClientError::Refused(Refusal::NoMajority)) => {}
            Err(error) => panic!("request {id}: {error}"),
        }
    }
    let resting = client.orders(key.account).await?;
    assert_eq!(resting.iter().map(|it| it.order.client_id).collect::<Vec<_>>(), placed);
    assert!(placed.len() > 300, "only {} were placed", placed.len());
    Ok(())
}

#[tokio::test]
async fn a_resend_on_another_gateway_under_another_leader_gets_the_first_result() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let mut session = session(&key, Updates::AnswersOnly);
    let mut socket = venue.dial(1).await?;
    assert!(pump(&mut session, &mut socket, |it| matches!(it, Notice::Ready(_))).await?);
    let mut updates = venue.operator.subscribe(Stream::Account(key.account), None).await?;
    session.submit(&[order(1, Side::Buy, 900)], None, ());
    socket.write_all(session.output()).await?;
    let first = updates.next().await?;

    let leader = venue.cluster.leader().await?;
    venue.cluster.kill(NodeName::Replica(leader));
    venue.client(Some(&key), Some(2)).await?.0.cancel(ClientOrderId(1)).await?;
    session.disconnected();
    let mut second = None;
    let is_answer = |notice| {
        if let Notice::Answered { head, update, .. } = notice {
            second = Some((head, StreamItem::Update(update)));
        }
        second.is_some()
    };
    assert!(pump(&mut session, &mut venue.dial(2).await?, is_answer).await?);
    assert_eq!(second, Some(first));
    assert_eq!(venue.operator.orders(key.account).await?, []);
    Ok(())
}

#[tokio::test]
async fn a_price_that_an_outage_held_up_does_not_pass_for_fresh() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = KeyFile::load(&venue.cluster.config().oracle_key())?;
    let oracle = venue.client(Some(&key), Some(1)).await?;
    let publish = || oracle.run(Op::SetPrices(vec![(MARKET, Ticks(900))]));
    venue.cluster.pause_fully(NodeName::Gateway(1))?;
    let (late, resumed) = tokio::join!(publish(), async {
        sleep(Duration::from_secs(7)).await;
        venue.cluster.resume(NodeName::Gateway(1))
    });
    resumed?;
    assert_eq!(late.err(), Some(ClientError::Rejected(Reject::Expired)));
    publish().await?;
    Ok(())
}

#[tokio::test]
async fn a_venue_that_falls_behind_refuses_the_excess_but_takes_cancels() -> Result<()> {
    const BATCH: u64 = 1_000;
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let client = venue.client(Some(&key), None).await?;
    client.run(order(0, Side::Buy, 900)).await?;
    for node in (1..=3).map(NodeId) {
        venue.inject(node, Fault::Stall { for_ms: 8_000 }).await?;
    }
    let mut batches = Vec::new();
    for batch in 1..=120 {
        let orders = (batch * BATCH..(batch + 1) * BATCH).map(|id| order(id, Side::Buy, 900));
        batches.push(client.submit(orders.collect(), None));
        sleep(Duration::from_millis(50)).await;
    }
    let cancelled = client.cancel(ClientOrderId(0)).await?;
    assert!(matches!(cancelled.update.events[..], [Event::Cancelled { .. }]));
    let (mut taken, mut refused) = (0, 0);
    for mut batch in batches {
        match batch.wait().await {
            Ok(_) => taken += BATCH,
            Err(error) => {
                assert_eq!(error, ClientError::Refused(Refusal::Overloaded));
                refused += BATCH;
            }
        }
    }
    assert!(taken > 0 && refused > 0, "{taken} taken, {refused} refused");
    assert_eq!(u64::from(client.account(key.account).await?.open_orders), taken);
    Ok(())
}
