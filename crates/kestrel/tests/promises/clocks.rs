//! No single clock is believed.

mod history;

use crate::{traffic::kestrel, user::*, venue::*};
use kestrel_check::Record;
use kestrel_client::Client;
use kestrel_http::Wallet;
use kestrel_local::Options;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::node_wire::{Control, Fault};
use kestrel_types::*;
use serde_json::{Value, json};
use std::process::Stdio;
use tokio::io::AsyncWriteExt;

const HOURS_8: i64 = 8 * 3_600_000;

/// A venue with one trader, all of whose replicas have the same wrong clock.
async fn ahead_by(ms: i64) -> Venue {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.extend(["--clock-error-ms".into(), ms.to_string()]);
    Venue::open_with(&[RICH], options).await
}

impl Venue {
    async fn set_clock(&self, id: NodeId, ahead_ms: i64) {
        self.inject(id, Fault::WrongClock { ahead_ms }).await.unwrap();
    }

    /// Sets every clock, and has the operator step the venue's time there.
    pub async fn set_time(&self, ahead_ms: i64) {
        // After a step ahead, the audit still allows none back.
        if now().0.saturating_add_signed(ahead_ms) < self.time().await.0 + 60_000 {
            self.history.add(Record::WrongClocks);
        }
        for id in 1..=5 {
            self.set_clock(NodeId(id), ahead_ms).await;
        }
        let file = self.cluster.config().path();
        kestrel(&["cluster", "set-time", "--cluster", file.to_str().unwrap()]).await.unwrap();
        let error = self.time().await.0 as i64 - now().0 as i64 - ahead_ms;
        assert!(error.abs() < 60_000, "{error} ms");
    }

    async fn time(&self) -> Millis {
        self.operator.query(Query::Venue).await.0.time
    }

    pub async fn lead_with(&mut self, id: NodeId) {
        until("a handover", async || {
            _ = self.operator.client.control(None, Control::HandOver { to: Some(id) }).await;
            (self.cluster.leader().await.unwrap() == id).then_some(())
        })
        .await
    }

    /// Waits until exactly these replicas raise an alarm.
    async fn await_alarm(&mut self, name: &str, mut ids: Vec<NodeId>) {
        ids.sort();
        let raised = self.cluster.wait_for(name, PATIENCE, |statuses| {
            let raising = statuses.iter().filter(|it| it.alarms.iter().any(|it| it.name == name));
            raising.map(|it| it.id).eq(ids.iter().copied()).then_some(())
        });
        raised.await.unwrap()
    }

    /// Checks that blocks from now on carry the true time, and that none so far was ahead of it.
    async fn assert_on_time(&self) {
        let from = now();
        until("the time to pass", async || {
            (self.operator.query(Query::Venue).await.0.time > from + STEP_BACK_MIN).then_some(())
        })
        .await;
        for (at, record) in self.history.read(<[_]>::to_vec) {
            if let Record::Block(head) = record {
                assert!(head.time <= at + CLOCK_TOLERANCE, "{head:?} arrived at {at}");
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_wrong_clocks_of_five_or_one_of_three_move_no_block_and_are_named() {
    let mut venue = Venue::open(&[RICH]).await;
    let ids = venue.replicas().await;
    for ahead_ms in [HOURS_8, -HOURS_8] {
        venue.set_clock(ids[0], ahead_ms).await;
        venue.set_clock(ids[1], ahead_ms).await;
        venue.await_alarm("wrong_clock", ids[..2].into()).await;
        venue.lead_with(ids[1]).await;
        venue.assert_on_time().await;
    }
    venue.set_clock(ids[1], HOURS_8).await;
    [ids[0], ids[2]].into_iter().for_each(|id| venue.cluster.kill(NodeName::Replica(id)));
    venue.lead_with(ids[1]).await;
    venue.assert_on_time().await;
    venue.await_alarm("wrong_clock", vec![ids[1]]).await;
    venue.traders[0].run(vec![place(1, Side::Buy, MARK, 1)]).await;

    venue.set_clock(ids[1], 0).await;
    venue.await_alarm("wrong_clock", vec![]).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cold_start_of_three_ignores_the_one_whose_clock_is_wrong() {
    let mut venue = Venue::open(&[]).await;
    (1..=5).for_each(|id| venue.cluster.kill(NodeName::Replica(NodeId(id))));
    let fast = ["--clock-error-ms", &HOURS_8.to_string()];
    venue.cluster.start_with(NodeName::Replica(NodeId(1)), &fast).unwrap();
    (2..=3).for_each(|id| venue.cluster.restart(NodeName::Replica(NodeId(id))).unwrap());
    venue.lead_with(NodeId(1)).await;
    venue.assert_on_time().await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feeders_timed_quotes_pass_while_the_venue_has_yet_to_follow_clocks_that_were_set_right()
{
    for error_ms in [-600_000, 600_000] {
        let mut venue = ahead_by(error_ms).await;
        let ids = venue.replicas().await;
        for id in &ids {
            venue.set_clock(*id, 0).await;
        }
        venue.await_alarm("wrong_clock", ids).await;
        let market = venue.operator.client.markets().await.unwrap().remove(0).spec.name;
        let feed = async |late_ms: u64| {
            let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
            command.args(["oracle", "-", "--dry-run", "--age-max", "60000", "--cluster"]);
            command.arg(venue.cluster.config().path()).stdin(Stdio::piped());
            let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
            let line = format!("{market} 100 {}\n", now().0 - late_ms);
            child.stdin.take().unwrap().write_all(line.as_bytes()).await.unwrap();
            let said = String::from_utf8(child.wait_with_output().await.unwrap().stdout).unwrap();
            said.contains(&format!("send {market}"))
        };
        until("a live quote to pass", async || feed(0).await.then_some(())).await;
        assert!(!feed(300_000).await, "a late quote passes for fresh");
    }
}

/// The audit also checks that no block's time is before the last one's.
#[tokio::test(flavor = "multi_thread")]
async fn a_jump_of_every_clock_moves_no_block_either_way_and_is_named() {
    let mut venue = Venue::open(&[RICH]).await;
    let ids = venue.replicas().await;
    for (ahead_ms, leader) in [(HOURS_8, ids[1]), (-600_000, ids[2]), (0, ids[3])] {
        for id in &ids {
            venue.set_clock(*id, ahead_ms).await;
        }
        venue.lead_with(leader).await;
        venue.assert_on_time().await;
        venue.await_alarm("wrong_clock", if ahead_ms == 0 { vec![] } else { ids.clone() }).await;
    }
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_restarts_on_clocks_that_are_behind_runs_on_and_names_the_cure() {
    let mut venue = Venue::open(&[]).await;
    venue.set_time(HOURS_8).await;
    let (ids, before) = (venue.replicas().await, venue.time().await);
    ids.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    ids.iter().for_each(|id| venue.cluster.restart(NodeName::Replica(*id)).unwrap());
    venue.await_alarm("time_ahead", ids).await;
    let alarms = venue.status_when(NodeId(1), "a status", |_| true).await.alarms;
    assert!(alarms.iter().any(|it| it.detail.contains("kestrel cluster set-time")), "{alarms:?}");
    let later = venue.time().await + Millis(3_000);
    assert!(later >= before + Millis(3_000));
    until("its time to run", async || (venue.time().await > later).then_some(())).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_counts_while_the_venue_is_ahead_of_its_clocks() {
    let mut venue = Venue::open(&[RICH]).await;
    venue.set_time(HOURS_8).await;
    let (ids, trader) = (venue.replicas().await, venue.traders[0].clone());
    ids.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    ids.iter().for_each(|id| venue.cluster.restart(NodeName::Replica(*id)).unwrap());
    venue.await_alarm("time_ahead", ids.clone()).await;
    trader.run(vec![Op::CancelAll { market: None }]).await;
    let (leader, before) = (venue.cluster.leader().await.unwrap(), venue.time().await);

    let followers = ids.iter().filter(|id| **id != leader).map(|id| NodeName::Replica(*id));
    followers.clone().for_each(|name| venue.cluster.pause(name).unwrap());
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    venue.cluster.kill(NodeName::Replica(leader));
    followers.for_each(|name| venue.cluster.resume(name).unwrap());
    let ack =
        until("an answer", async || trader.send(vec![Op::CancelAll { market: None }]).await.ok());
    let counted = ack.await.head.time - before;
    assert!(counted >= Millis(7_000), "{counted} ms");
    venue.cluster.restart(NodeName::Replica(leader)).unwrap();
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_every_clock_took_ahead_steps_back_on_command_and_trades_again() {
    let mut venue = ahead_by(HOURS_8).await;
    let (trader, stuck) = (venue.traders[0].clone(), venue.operator.query(Query::Venue).await.0);
    assert!(stuck.time > now() + Millis(3_600_000));
    let switch = Op::SetDeadMan { at: Some(stuck.time + Millis(600_000)) };
    trader.run(vec![place(1, Side::Buy, MARK, 1), switch]).await;

    venue.set_time(0).await;
    assert!(venue.time().await <= now());
    venue.await_alarm("time_ahead", vec![]).await;
    let due = trader.client.account(trader.account).await.unwrap().dead_man.unwrap();
    assert!((now()..now() + Millis(600_000)).contains(&due), "the switch is due at {due}");
    venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
    trader.run(vec![place(2, Side::Buy, MARK, 1), Op::Withdraw(Atoms(1).into())]).await;
    venue.audit().await;
}

/// All replicas are three days ahead, so to them every other process is three days slow.
#[tokio::test(flavor = "multi_thread")]
async fn the_clocks_of_a_gateway_and_an_oracle_decide_nothing() {
    let venue = ahead_by(9 * HOURS_8).await;
    let key = KeyFile::load(&venue.cluster.config().oracle_key()).unwrap();
    let oracle = connect(venue.cluster.config(), &key).await;
    let time = oracle.run(Op::SetPrices(vec![(MARKET, Ticks(MARK))])).await.unwrap().head.time;

    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    venue.traders[0].run(vec![Op::AddKey(grant.into())]).await;
    let url = format!("http://{}/exchange", venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (nonce, status) in [(time, "ok"), (now(), "err")] {
        let body = wallet.sign(json!({"type": "noop"}), nonce.0);
        let reply: Value = http.post(&url).json(&body).send().await.unwrap().json().await.unwrap();
        assert_eq!(reply["status"], status, "{reply}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_can_cancel_after_a_step_back_into_times_that_it_has_used() {
    let (venue, wallet) = (ahead_by(HOURS_8).await, Wallet::generate());
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    venue.traders[0].run(vec![Op::AddKey(grant.into())]).await;
    let url = format!("http://{}/exchange", venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let runs = async |kind: &str, nonce: u64| {
        let body = wallet.sign(json!({"type": kind}), nonce);
        let post = async || http.post(&url).json(&body).send().await.ok()?.error_for_status().ok();
        until("an answer", post).await.json::<Value>().await.unwrap()["status"] == "ok"
    };
    let (hour, ahead) = (3_600_000, venue.time().await.0);
    for nonce in [now().0 - 2 * hour, now().0 - hour, now().0 + hour] {
        assert!(runs("noop", nonce).await);
    }
    futures_util::future::join_all((ahead - 130..ahead).map(|nonce| runs("noop", nonce))).await;
    venue.set_time(0).await;
    assert!(!runs("noop", now().0).await);
    assert!(!runs("kestrelCancelAll", now().0 - 60_000).await);
    let nonce = now().0 + 5_000;
    assert!(runs("kestrelCancelAll", nonce).await);
    venue.traders[0].run(vec![Op::RevokeKey(KeyId(1))]).await;
    assert!(runs("kestrelCancelAll", nonce).await, "a resend gets the first answer");
}

/// The replicas are behind, so the client's clock is fast: by hours, and by less than the tolerance.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_clients_time_is_the_venues_before_it_has_asked_anything() {
    for behind in [HOURS_8, 450] {
        let venue = ahead_by(-behind).await;
        let key = KeyFile::load(&venue.cluster.config().operator_key()).unwrap();
        let client = Client::connect(venue.cluster.config(), Some(&key)).await.unwrap();
        let (told, own) = (client.venue_time(), now());
        assert!(told.0 + behind as u64 <= own.0 + BLOCK_MS, "{told} at {own}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_clients_time_steps_back_with_the_venues_also_while_its_gateway_is_down() {
    let mut venue = ahead_by(HOURS_8).await;
    let config = venue.cluster.config().clone();
    let key = KeyFile::load(&config.oracle_key()).unwrap();
    let mut clients = Vec::new();
    for gateway in [1, 2] {
        let options = kestrel_client::Options { gateway: Some(gateway), ..Default::default() };
        clients.push(Client::connect_with(&config, Some(&key), options).await.unwrap());
    }
    let steps_back = async |client: &Client| {
        let is_right = async || (client.venue_time() < now() + Millis(60_000)).then_some(());
        until("the client's time to step back", is_right).await
    };
    assert!(clients.iter().all(|it| it.venue_time() > now() + Millis(3_600_000)));
    venue.cluster.kill(NodeName::Gateway(2));
    venue.set_time(0).await;
    steps_back(&clients[0]).await;
    venue.cluster.restart(NodeName::Gateway(2)).unwrap();
    steps_back(&clients[1]).await;
}
