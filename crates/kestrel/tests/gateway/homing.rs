//! Clients spread out again after a gateway's restart.

use crate::venue::*;
use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use kestrel_client::Client;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{AccountId, ClientOrderId, KeyGrant, Lease, Millis, Op, Role, Side};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::task::block_in_place;

const CLIENTS: usize = 200;

impl Venue {
    /// Gateways are asked over HTTP, so that the count does not come the way that `wait` gets it.
    async fn connections(&self, id: u32) -> Result<f64> {
        let url = format!("http://{}/metrics", self.cluster.config().gateway(id)?.http);
        let metrics = reqwest::get(url).await?.text().await?;
        let value = |name: &str| -> f64 {
            let mut lines = metrics.lines().filter(|it| !it.starts_with('#') && it.contains(name));
            lines.next().unwrap().rsplit(' ').next().unwrap().parse().unwrap()
        };
        Ok(value("connections_opened") - value("connections_closed"))
    }

    async fn await_connections(&self, id: u32, is_right: fn(usize) -> bool) -> Result<()> {
        let wait = async {
            while !is_right(self.connections(id).await? as usize) {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
            Ok(())
        };
        tokio::time::timeout(PATIENCE, wait).await?
    }

    async fn start_and_wait(&mut self, id: u32) -> Result<()> {
        self.cluster.restart(NodeName::Gateway(id))?;
        let mut wait = std::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
        wait.args(["cluster", "wait", "--at-most=60", &format!("--gateway={id}"), "--cluster"]);
        ensure!(block_in_place(|| wait.arg(self.cluster.config().path()).status())?.success());
        // Homes are drawn at random: this is six standard deviations below a half.
        let back = self.connections(id).await?;
        ensure!(back > 0.28 * CLIENTS as f64, "gateway {id} has {back} of {CLIENTS} clients");
        Ok(())
    }
}

/// Always has a request under way, and fails unless each is acknowledged.
async fn trade(client: &Client, is_over: &AtomicBool) -> Result<()> {
    while !is_over.load(Relaxed) {
        client.request(vec![order(1, Side::Buy, 990)]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_are_back_at_a_stopped_or_killed_gateway_when_the_wait_for_it_ends() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let keys = try_join_all((0..CLIENTS).map(|_| venue.open_account())).await?;
    let clients = try_join_all(keys.iter().map(|key| venue.client(Some(key), None))).await?;
    let is_over = std::sync::Arc::new(AtomicBool::new(false));
    let traders = clients.iter().step_by(4).cloned().map(|client| {
        let is_over = is_over.clone();
        tokio::spawn(async move { trade(&client, &is_over).await })
    });
    let traders: Vec<_> = traders.collect();

    block_in_place(|| venue.cluster.stop(NodeName::Gateway(1)))?;
    venue.start_and_wait(1).await?;
    venue.cluster.kill(NodeName::Gateway(2));
    venue.start_and_wait(2).await?;

    is_over.store(true, Relaxed);
    try_join_all(traders).await?.into_iter().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn oracle_keys_that_were_added_in_turn_use_different_gateways() -> Result<()> {
    const EACH: usize = 20;
    let (venue, mut feeders) = (Venue::start(&[]).await?, Vec::new());
    for key in [(); 2].map(|()| KeyFile::generate(AccountId::VENUE)) {
        let grant = KeyGrant { key: key.public(), role: Role::Oracle };
        venue.operator.run(Op::AddKey(grant.into())).await?;
        feeders.extend(try_join_all((0..EACH).map(|_| venue.client(Some(&key), None))).await?);
    }
    let spread = async {
        while venue.connections(1).await?.min(venue.connections(2).await?) < EACH as f64 {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        Ok(())
    };
    tokio::time::timeout(PATIENCE, spread).await?
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_with_leases_go_home_too_and_keep_their_quotes() -> Result<()> {
    const EACH: usize = 10;
    let mut venue = Venue::start(&[]).await?;
    let keys = try_join_all((0..2 * EACH).map(|_| venue.open_account())).await?;
    let makers = try_join_all(keys.iter().map(|key| venue.client(Some(key), None))).await?;
    let quote = async |maker: &Patient| {
        maker.cancel_on_disconnect(Some(Lease { within: Millis(60_000), markets: vec![] })).await?;
        maker.run(order(1, Side::Buy, 990)).await
    };
    try_join_all(makers.iter().map(quote)).await?;
    block_in_place(|| venue.cluster.stop(NodeName::Gateway(1)))?;
    venue.await_connections(2, |count| count >= 2 * EACH).await?;
    venue.cluster.restart(NodeName::Gateway(1))?;
    // Scouts count at home, so it is the other gateway that tells.
    venue.await_connections(2, |count| count <= EACH).await?;
    for (maker, key) in makers.iter().zip(&keys) {
        maker.request(vec![Op::cancel(ClientOrderId(0))]).await?;
        assert_eq!(maker.account(key.account).await?.open_orders, 1);
    }
    Ok(())
}
