//! No single replica is believed, by a client or by a peer.

use crate::{traffic::*, user::*, venue::*};
use futures_util::future::join_all;
use kestrel_client::{ClientError, Refusal};
use kestrel_examples::probe;
use kestrel_local::Options;
use kestrel_net::NodeName;
use kestrel_types::node_wire::{Fault, ReplicaRole, ReplicaStatus};
use kestrel_types::*;
use std::time::Duration;

fn has_alarm(status: &ReplicaStatus, name: &str) -> bool {
    status.alarms.iter().any(|alarm| alarm.name == name)
}

impl Venue {
    async fn stall(&self, replicas: &[NodeId], for_ms: u64) {
        for replica in replicas {
            self.inject(*replica, Fault::Stall { for_ms }).await.unwrap();
        }
    }

    async fn trade(&self, id: u64) {
        self.traders[0].run(vec![place(id, Side::Sell, MARK, 2)]).await;
        self.traders[1].run(vec![place(id, Side::Buy, MARK, 1)]).await;
    }

    /// Waits until a replica has been outvoted, and checks that no other has.
    async fn only_diverges(&mut self, wrong: NodeId) {
        let diverged = |it: &ReplicaStatus| it.role == ReplicaRole::Diverged;
        let status = self.status_when(wrong, "it to be outvoted", diverged).await;
        assert!(has_alarm(&status, "diverged"), "{status:?}");
        assert!(self.cluster.statuses().await.iter().all(|it| it.id == wrong || !diverged(it)));
    }

    async fn rebuild(&mut self, wrong: NodeId) {
        self.cluster.kill(NodeName::Replica(wrong));
        self.heal().await;
        self.assert_archive_is_whole(wrong).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_quickest_replica_is_not_believed_when_its_state_or_output_is_wrong() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    for (id, fault) in (1..).zip([Fault::WrongOutput, Fault::SkipRequests]) {
        let replicas = venue.replicas().await;
        venue.stall(&replicas[1..], 1_000).await;
        venue.inject(replicas[0], fault).await.unwrap();
        venue.trade(id).await;
        venue.only_diverges(replicas[0]).await;
        venue.rebuild(replicas[0]).await;
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Chromium, and `npm ci` in crates/serving/console"]
async fn a_browser_shows_which_replica_has_diverged() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let wrong = venue.replicas().await[2];
    venue.inject(wrong, Fault::SkipRequests).await.unwrap();
    venue.trade(1).await;
    venue.only_diverges(wrong).await;
    let mut look = std::process::Command::new("node");
    look.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../serving/console/diverged.test.js"));
    look.arg(format!("http://{}/", venue.cluster.config().gateways[0].http));
    let looked = tokio::task::block_in_place(|| look.arg(wrong.to_string()).status());
    assert!(looked.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_wrong_reply_of_one_replica_reaches_a_client() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let program = venue.deploy_probe().await;
    venue.trade(1).await;
    // Fresh gateways have to read that trade from the archives.
    [1, 2].into_iter().for_each(|id| venue.cluster.kill(NodeName::Gateway(id)));
    venue.restart_whatever_is_down();
    venue.trade(2).await;
    let traffic = Traffic::start(&venue);
    let (trader, account) = (venue.traders[0].clone(), venue.traders[0].account);
    let orders = Query::Orders { account, after: OrderId(0), limit: PAGE_MAX };
    let dry_run =
        Query::DryRun { sender: account, call: probe::call(program, &[], Grant::default()) };
    let book = Query::Book { market: MARKET, depth: 10 };
    for wrong in venue.replicas().await {
        venue.inject(wrong, Fault::WrongReplies { for_ms: u64::MAX }).await.unwrap();
        let looks = [Query::Account(account), orders.clone(), book.clone()];
        join_all(looks.map(|query| trader.clone().look(query))).await;
        assert!(matches!(trader.query(dry_run.clone()).await.1, Reply::DryRun(_)));
        let mut trades = trader.client.subscribe(Stream::Trades(MARKET), Some(0)).await.unwrap();
        assert_eq!(trades.next().await.unwrap().1.place().1, 1);
        let key = kestrel_net::KeyFile::load(&venue.cluster.config().oracle_key()).unwrap();
        kestrel_client::Client::connect(venue.cluster.config(), Some(&key)).await.unwrap();
        venue.inject(wrong, Fault::WrongReplies { for_ms: 0 }).await.unwrap();
    }
    assert_eq!(traffic.stop().await, 0);
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_replies_alone_are_wrong_is_named_in_the_status() {
    let venue = Venue::open(&[RICH; 3]).await;
    let config = venue.cluster.config();
    let view = async || kestrel_console::ask_gateway(config, 1).await;
    let key = kestrel_net::KeyFile::load(&config.operator_key()).unwrap();
    let options = kestrel_client::Options { gateway: Some(1), timeout: PATIENCE };
    let client = kestrel_client::Client::connect_with(config, Some(&key), options).await.unwrap();
    let mut were_wrong = Vec::new();
    let named = async || {
        // A gateway asks the sources of its feed first.
        let wrong = *view().await?.feeds.first()?;
        were_wrong.push(wrong);
        venue.inject(wrong, Fault::WrongReplies { for_ms: u64::MAX }).await.unwrap();
        _ = client.query(Query::Account(AccountId(2))).await;
        venue.inject(wrong, Fault::WrongReplies { for_ms: 0 }).await.unwrap();
        let mut all = view().await?.replicas.into_iter().filter_map(|(_, status)| status);
        all.find(|it| it.alarms.iter().any(|it| it.name == "wrong_replies")).map(|it| it.id)
    };
    let named = until("the alarm", named).await;
    assert!(were_wrong.contains(&named));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_two_down_a_wrong_third_is_outvoted_and_its_data_set_aside() {
    let mut venue = forgetful_venue(0).await;
    let [_, _, wrong, ref down @ ..] = venue.replicas().await[..] else { panic!() };
    venue.trade(1).await;
    venue.checkpoints_pass(wrong, 2).await;
    down.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    venue.inject(wrong, Fault::SkipRequests).await.unwrap();
    venue.trade(2).await;
    venue.only_diverges(wrong).await;
    venue.trade(3).await;

    venue.cluster.kill(NodeName::Replica(wrong));
    let folder = venue.cluster.data_dir(wrong);
    let verify =
        async |folder: &std::path::Path| kestrel(&["verify", folder.to_str().unwrap()]).await;
    let before = verify(&folder).await.unwrap();
    venue.rebuild(wrong).await;
    assert_eq!(verify(&folder.join("aside/1")).await.unwrap(), before);
    assert!(folder.join("aside/1/archive").read_dir().unwrap().count() > 0);
    venue.status_when(wrong, "an alarm", |it| has_alarm(it, "data_set_aside")).await;
    let witness = kestrel_log::Witness::for_folder(&folder.join("aside/1"));
    witness.and_then(kestrel_log::Witness::forget).unwrap();
    std::fs::remove_dir_all(folder.join("aside")).unwrap();
    venue.status_when(wrong, "no alarm", |it| !has_alarm(it, "data_set_aside")).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_five_different_hashes_nothing_is_served_until_two_agree() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    venue.trade(1).await;
    // All five must go wrong between the same seals, or those that are further on have agreed.
    until("all five to stall between the same seals", async || {
        venue.stall(&replicas, 0).await;
        venue.checkpoints_pass(replicas[0], 1).await;
        venue.stall(&replicas, PATIENCE.as_millis() as u64).await;
        let mut next_seals = Vec::new();
        for replica in &replicas {
            let executed = venue.status_when(*replica, "a status", |_| true).await.pulse.executed;
            next_seals.push(executed.next().number.0.div_ceil(BLOCKS_PER_BOUNDARY));
        }
        next_seals.iter().all(|seal| *seal == next_seals[0]).then_some(())
    })
    .await;
    for replica in &replicas {
        venue.inject(*replica, Fault::WrongState).await.unwrap();
    }
    venue.stall(&replicas, 0).await;
    for replica in &replicas {
        let is_disputed = |it: &ReplicaStatus| has_alarm(it, "no_agreement") && !it.pulse.serves;
        venue.status_when(*replica, "an alarm", is_disputed).await;
    }
    let trader = venue.traders[0].clone();
    // Over HTTP, since a client that has left its gateway by now cannot log on again.
    for gateway in &venue.cluster.config().gateways {
        until("the gateway to notice", async || {
            let metrics = reqwest::get(format!("http://{}/metrics", gateway.http)).await.ok()?;
            metrics.text().await.ok()?.contains("\nkestrel_has_leader 0").then_some(())
        })
        .await;
    }
    // The client tries again and again.
    let reply = tokio::time::timeout(Duration::from_secs(1), trader.client.query(Query::Venue));
    assert!(!matches!(reply.await, Ok(Ok(_))));
    // A client that loses its connection just after sending is rightly in doubt. It then refuses the next order itself.
    let mut first = tokio::spawn(trader.send(vec![place(2, Side::Sell, MARK, 1)]));
    let order = match tokio::time::timeout(Duration::from_secs(10), &mut first).await {
        Ok(answer) => answer.unwrap(),
        Err(_) => {
            let is_connected = tokio::time::timeout(Duration::from_secs(1), trader.client.status());
            assert!(is_connected.await.is_err(), "a gateway has neither refused nor hung up");
            trader.send(vec![place(4, Side::Sell, MARK, 1)]).await
        }
    };
    assert!(matches!(order, Err(ClientError::Refused(Refusal::NoMajority))), "{order:?}");

    // No checkpoint has taken a wrong state, so a restart computes the right one.
    for replica in &replicas[..2] {
        venue.cluster.kill(NodeName::Replica(*replica));
    }
    venue.restart_whatever_is_down();
    for replica in &replicas[2..] {
        venue.status_when(*replica, "a verdict", |it| it.role == ReplicaRole::Diverged).await;
    }
    venue.trade(3).await;
    for replica in &replicas[2..] {
        venue.cluster.kill(NodeName::Replica(*replica));
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_two_that_execute_raise_an_alarm_if_only_their_output_differs() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let replicas = venue.replicas().await;
    let (two, stalled) = replicas.split_at(2);
    venue.stall(stalled, PATIENCE.as_millis() as u64).await;
    venue.inject(two[1], Fault::WrongOutput).await.unwrap();
    let trader = venue.traders[0].clone();
    // No two agree on its answer.
    let order = tokio::spawn(async move { trader.send(vec![place(1, Side::Sell, MARK, 1)]).await });
    for replica in two {
        venue.status_when(*replica, "an alarm", |it| has_alarm(it, "no_agreement")).await;
    }
    venue.stall(stalled, 0).await;
    venue.only_diverges(two[1]).await;
    venue.status_when(two[0], "no alarm", |it| !has_alarm(it, "no_agreement")).await;
    order.await.unwrap().unwrap();
    venue.trade(2).await;
    venue.rebuild(two[1]).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_lag_take_nothing_that_only_a_wrong_one_has() {
    let mut venue = forgetful_venue(0).await;
    let replicas = venue.replicas().await;
    let (wrong, laggards) = (replicas[0], &replicas[1..]);
    venue.trade(1).await;
    venue.stall(laggards, PATIENCE.as_millis() as u64).await;
    let newest = |it: &ReplicaStatus| it.hashes.last().map_or(0, |(boundary, _)| boundary.0);
    let stalled_at = newest(&venue.status_when(wrong, "a status", |_| true).await);
    // The laggards will execute up to a seal with the same hash, from which its runs join on.
    venue.status_when(wrong, "a boundary", |it| newest(it) >= stalled_at + 2).await;
    venue.inject(wrong, Fault::WrongState).await.unwrap();
    venue.status_when(wrong, "more boundaries", |it| newest(it) >= stalled_at + 6).await;
    venue.stall(laggards, 0).await;
    venue.only_diverges(wrong).await;
    venue.trade(2).await;
    venue.rebuild(wrong).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_voter_serves_and_checkpoints_by_itself() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.voters = 1;
    options.replica_args.push("--checkpoint-every=1".into());
    let mut venue = Venue::open_with(&[RICH; 2], options).await;
    venue.trade(1).await;
    assert_eq!(venue.totals().await.open_orders, 1);
    venue.checkpoints_pass(NodeId(1), 2).await;
}
