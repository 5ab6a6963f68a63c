//! Acknowledged orders are durable, and without a majority there are no new ones.

use crate::user::*;
use crate::venue::*;
use futures_util::future::join_all;
use kestrel_check::Record;
use kestrel_client::ClientError;
use kestrel_net::NodeName;
use kestrel_types::*;
use std::time::Duration;
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_orders_and_fills_survive_killing_two_replicas() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let [maker, taker] = [0, 1].map(|at| venue.traders[at].clone());
    let victims = venue.replicas().await;
    let mut answers = Vec::new();
    for id in 1..=300 {
        answers.push(tokio::spawn(maker.send(vec![place(id, Side::Sell, MARK, 2)])));
        answers.push(tokio::spawn(taker.send(vec![place(id, Side::Buy, MARK, 1)])));
        if id == 150 {
            taker.run(vec![Op::cancel(ClientOrderId(0))]).await;
            victims[..2].iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
        }
        sleep(Duration::from_millis(5)).await;
    }
    let acknowledged: Vec<bool> =
        join_all(answers).await.into_iter().map(|it| it.unwrap().is_ok()).collect();
    let count =
        |side: usize| acknowledged.iter().skip(side).step_by(2).filter(|ok| **ok).count() as i64;

    // The three survivors alone know of every acknowledged lot, whether it traded or still rests.
    taker.run(vec![Op::cancel(ClientOrderId(0))]).await;
    let position = async |user: &User| {
        until("an account", async || user.client.account(user.account).await.ok()).await.positions
            [0]
    };
    let (sold, bought) = (position(&maker).await, position(&taker).await);
    assert_eq!(sold.ask_lots.0 as i64 - sold.lots.0, 2 * count(0));
    assert_eq!(bought.bid_lots.0 as i64 + bought.lots.0, count(1));
    assert!(venue.audit().await.trades > 0);
}

/// The processor time that the host has taken from this machine, in which no timer can fire.
fn stolen() -> Duration {
    let stat = std::fs::read_to_string("/proc/stat").unwrap();
    let ticks: u64 = stat.split_whitespace().nth(8).unwrap().parse().unwrap();
    Duration::from_millis(10 * ticks)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times refusals by the wall clock, so `.ci/run` runs it alone"]
async fn refusals_begin_within_two_seconds_of_losing_the_majority() {
    let mut venue = Venue::open(&[RICH]).await;
    let maker = venue.traders[0].clone();
    maker.run(vec![place(1, Side::Sell, MARK, 1)]).await;
    let victims = venue.replicas().await;
    victims[2..].iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    let (lost, stolen_before) = (std::time::Instant::now(), stolen());

    let mut answers = Vec::new();
    let any_answer = async || {
        let id = 2 + answers.len() as u64;
        answers.push(tokio::spawn(maker.send(vec![place(id, Side::Sell, MARK, 1)])));
        answers.iter().any(|answer| answer.is_finished()).then_some(())
    };
    until("a refusal", any_answer).await;
    // The host took that from all cores together, and only a few of them matter here.
    let took = lost.elapsed().saturating_sub((stolen() - stolen_before) / 8);
    let answer = maker.send(vec![place(1 << 40, Side::Sell, MARK, 1)]).await;
    assert!(matches!(answer, Err(ClientError::Refused(_))), "{answer:?}");
    assert!(took.as_millis() <= 2_000, "{took:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_three_replicas_down_orders_are_refused_and_never_run() {
    let mut venue = Venue::open(&[RICH]).await;
    let maker = venue.traders[0].clone();
    maker.run(vec![place(1, Side::Sell, MARK, 1)]).await;
    // The leader is left alive: it is the one that could accept orders without replicating them.
    let victims = venue.replicas().await;
    victims[2..].iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    let from = now();

    let mut answers = Vec::new();
    let refusal = async || {
        let id = 2 + answers.len() as u64;
        answers.push(tokio::spawn(maker.send(vec![place(id, Side::Sell, MARK, 1)])));
        answers.iter().any(|answer| answer.is_finished()).then_some(())
    };
    until("a refusal", refusal).await;
    let late = maker.send(vec![place(1 << 40, Side::Sell, MARK, 1)]).await;
    assert!(matches!(late, Err(ClientError::Refused(_))), "{late:?}");
    venue.history.add(Record::NoMajority { from, until: now() });

    // One replica back is a majority again, and settles every doubt.
    venue.cluster.restart(NodeName::Replica(victims[2])).unwrap();
    let answers = join_all(answers).await.into_iter().map(Result::unwrap);
    let ran = (2..).zip(answers).filter(|(_, answer)| answer.is_ok()).map(|(id, _)| id);
    let due: Vec<u64> = [1].into_iter().chain(ran).chain([1 << 41]).collect();
    maker.run(vec![place(1 << 41, Side::Sell, MARK, 1)]).await;
    let live = maker.orders(maker.account).await;
    assert_eq!(live.iter().map(|live| live.order.client_id.0).collect::<Vec<_>>(), due);
    assert_eq!(venue.audit().await.outages, 1);
}
