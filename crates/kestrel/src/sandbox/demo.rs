//! `kestrel demo`: the whole job once, on real processes. It checks everything that it says.

use super::patience::{PATIENCE, patiently};
use super::{Sandbox, stock, traffic, until_interrupted};
use crate::commands::status::replica_table;
use crate::markets::Markets;
use crate::output::{describe, describe_receipt};
use anyhow::{Result, ensure};
use kestrel_client::{Client, ClientError, Refusal};
use kestrel_net::{NodeName, say};
use kestrel_types::{node_wire::ReplicaStatus, *};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const FAILOVER_ORDERS: u64 = 100;

struct Demo {
    sandbox: Sandbox,
    markets: Markets,
    maker: Client,
    manager: Client,
    operator: Client,
}

pub async fn run() -> Result<()> {
    until_interrupted(async {
        let began = Instant::now();
        say!("1. Starting five replicas and two gateways, with three markets and a vault")?;
        let sandbox = Sandbox::open(None, Vec::new(), false).await?;
        let oracle = traffic::oracle(&sandbox, false).await?;
        let (maker, manager) =
            (sandbox.trader(stock::MAKER).await?, sandbox.trader(stock::MANAGER).await?);
        let operator = sandbox.client(sandbox.cluster.config().operator_key()).await?;
        let mut demo =
            Demo { markets: Markets::load(&maker).await?, sandbox, maker, manager, operator };
        let story = async {
            demo.trade().await?;
            demo.commit().await?;
            demo.revert().await?;
            let killed = demo.fail_over().await?;
            demo.compare_hashes(killed).await
        };
        tokio::select!(outcome = story => outcome, outcome = oracle => outcome)?;
        drop(demo);
        say!(
            "\nDone in {:.0?}, and cleaned up. `kestrel up` starts a venue that stays.",
            began.elapsed()
        )?;
        Ok(())
    })
    .await
}

impl Demo {
    async fn trade(&self) -> Result<()> {
        say!("\n2. Trading")?;
        say!("   a maker placed {} quotes in one request", traffic::quote(&self.maker).await?)?;
        let order = traffic::order(1, &self.markets.0[0], Side::Buy, 1_000, 4_000);
        let ack = patiently(|| self.manager.place(order)).await?;
        ensure!(
            ack.update.events.iter().any(|it| matches!(it, Event::Filled(_))),
            "nothing filled"
        );
        for event in &ack.update.events {
            say!("   {}", describe(event, &self.markets))?;
        }
        say!("   acknowledged once block {} was on a majority of disks", ack.head.id.number)?;
        Ok(())
    }

    async fn commit(&self) -> Result<()> {
        say!("\n3. One call: the vault sends 200 orders and reads its fills")?;
        let receipt = self.requote(false).await?;
        say!("   {}", describe_receipt(&receipt))?;
        ensure!(receipt.outcome.is_ok() && !receipt.fills.is_empty(), "the call did not trade");
        say!(
            "   the vault now has {} resting orders",
            self.operator.account(stock::VAULT).await?.open_orders
        )?;
        Ok(())
    }

    async fn revert(&self) -> Result<()> {
        say!("\n4. The same call again, but it aborts after all its orders")?;
        let before = self.traces().await?;
        let receipt = self.requote(true).await?;
        say!("   {}", describe_receipt(&receipt))?;
        ensure!(matches!(receipt.outcome, Err(Revert::Aborted(_))), "the call did not abort");
        ensure!(self.traces().await? == before, "the reverted call left a trace");
        say!("   every order, queue place, position and trade number is as it was")?;
        Ok(())
    }

    async fn requote(&self, abort: bool) -> Result<Receipt> {
        let call = stock::requote(stock::VAULT, &self.markets.0[0], abort);
        Ok(patiently(|| self.manager.call(call.clone())).await?)
    }

    /// What a call that traded would have changed.
    async fn traces(&self) -> Result<impl PartialEq> {
        let mut accounts = Vec::new();
        for id in [stock::VAULT, stock::MAKER] {
            let AccountInfo { collateral, positions, .. } = self.operator.account(id).await?;
            let positions = Vec::from_iter(positions.iter().map(|it| (it.lots, it.cost)));
            accounts.push((collateral, positions, self.operator.orders(id).await?));
        }
        Ok((accounts, self.operator.markets().await?[0].last_trade))
    }

    async fn fail_over(&mut self) -> Result<NodeId> {
        let leader = self.sandbox.cluster.leader().await?;
        say!(
            "\n5. Killing the leader, replica {leader}, in the middle of {FAILOVER_ORDERS} orders"
        )?;
        let mut waits = Vec::new();
        for id in 1..=FAILOVER_ORDERS {
            if id == FAILOVER_ORDERS / 2 {
                self.sandbox.cluster.kill(NodeName::Replica(leader));
            }
            let order = traffic::order(id, &self.markets.0[1], Side::Buy, -10_000, 10);
            let (sent, mut pending) =
                (Instant::now(), self.manager.submit(vec![Op::place(order)], None));
            waits.push(tokio::spawn(async move { pending.wait().await.map(|_| sent.elapsed()) }));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (mut longest, mut placed) = (Duration::ZERO, Vec::new());
        for (id, wait) in (1..).zip(waits) {
            match wait.await? {
                Err(ClientError::Refused(Refusal::NoMajority)) => continue,
                waited => longest = longest.max(waited?),
            }
            placed.push(id);
        }
        let live = self.manager.orders(stock::MANAGER).await?;
        ensure!(live.iter().map(|it| it.order.client_id.0).eq(placed), "orders were lost");
        say!(
            "   replica {} took over; the longest wait was {longest:.0?}",
            self.sandbox.cluster.leader().await?
        )?;
        match FAILOVER_ORDERS - live.len() as u64 {
            0 => say!("   all {} are on the book, once each and in the order sent", live.len())?,
            refused => say!(
                "   the election was slow, so {refused} were refused; just the others are on the book"
            )?,
        }
        Ok(leader)
    }

    async fn compare_hashes(&mut self, killed: NodeId) -> Result<()> {
        say!("\n6. Restarting replica {killed} from its disk, and comparing state hashes")?;
        let cluster = &mut self.sandbox.cluster;
        cluster.restart(NodeName::Replica(killed))?;
        let newest =
            |all: &[ReplicaStatus]| all.iter().flat_map(|it| it.hashes.last()).map(|it| it.0).max();
        let boundary = Boundary(cluster.wait_for("a hash", PATIENCE, newest).await?.0 + 1);
        let hash = |status: &ReplicaStatus| {
            status.hashes.iter().find(|it| it.0 == boundary).map(|it| it.1)
        };
        let voters = cluster.config().replicas.len();
        let all_there = |all: &[ReplicaStatus]| {
            (all.iter().flat_map(hash).count() == voters).then(|| all.to_vec())
        };
        let statuses = cluster.wait_for("every replica's hash", PATIENCE, all_there).await?;
        let hashes = BTreeSet::from_iter(statuses.iter().flat_map(hash));
        let table =
            replica_table(&Vec::from_iter(statuses.into_iter().map(|it| (it.id, Some(it)))));
        table.lines().try_for_each(|line| say!("  {line}"))?;
        ensure!(hashes.len() == 1, "the replicas' hashes differ");
        say!("   all {voters} agree")?;
        Ok(())
    }
}
