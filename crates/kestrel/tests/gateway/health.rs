//! Trouble never looks healthy: not in `kestrel status`, the metrics or the console's data.

use crate::venue::*;
use anyhow::Result;
use kestrel_client::ClientError;
use kestrel_examples::probe;
use kestrel_net::NodeName;

use kestrel_types::node_wire::{Control, Fault};
use kestrel_types::*;
use serde_json::Value;
use std::time::{Duration, Instant};

/// What gateway 1 shows at one moment.
#[derive(Debug)]
pub struct Shown {
    pub status: String,
    metrics: String,
    pub overview: Value,
}

impl Shown {
    pub fn metric(&self, series: &str) -> Option<f64> {
        let value = |line: &str| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok();
        self.metrics.lines().find_map(value)
    }

    /// Whether each of the three says that orders trade.
    fn says_trading(&self) -> [bool; 3] {
        [
            self.status.contains("Taking orders"),
            self.metric("kestrel_trading") == Some(1.0),
            self.overview["verdict"]["tone"] != "bad",
        ]
    }

    /// Whether each of the three shows a trouble.
    pub fn has(&self, name: &str) -> [bool; 3] {
        let series = format!("kestrel_trouble{{name=\"{name}\"");
        [
            self.status.contains(&format!("TROUBLE {name}")),
            self.metrics.lines().any(|line| line.starts_with(&series) && line.ends_with(" 1.0")),
            self.overview["troubles"].as_array().unwrap().iter().any(|it| it["name"] == name),
        ]
    }
}

impl Venue {
    pub async fn until_shown(&self, check: impl Fn(&Shown) -> bool) -> Result<Shown> {
        let (config, deadline) = (self.cluster.config(), Instant::now() + PATIENCE);
        let base = format!("http://{}", config.gateway(1)?.http);
        loop {
            let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_kestrel"));
            command.args(["status", "--gateway", "1", "--cluster"]).arg(config.path());
            let output = tokio::task::spawn_blocking(move || command.output()).await??;
            let shown = Shown {
                status: String::from_utf8(output.stdout)?,
                metrics: reqwest::get(format!("{base}/metrics")).await?.text().await?,
                overview: reqwest::get(format!("{base}/console/overview")).await?.json().await?,
            };
            if check(&shown) {
                return Ok(shown);
            }
            anyhow::ensure!(Instant::now() < deadline, "{}\n{}", shown.status, shown.metrics);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn until_trouble(&self, name: &str) -> Result<Shown> {
        self.until_shown(|shown| shown.has(name) == [true; 3]).await
    }

    pub async fn until_healthy(&self) -> Result<Shown> {
        self.until_shown(|shown| {
            shown.overview["troubles"] == Value::Array(vec![])
                && !shown.status.contains("TROUBLE")
                && shown.says_trading() == [true; 3]
        })
        .await
    }

    pub async fn inject(&self, id: NodeId, fault: Fault) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.operator.control(Some(id), Control::Fault(fault)).await {
                // The gateway may be dialling it again. A fault only sets a state.
                Err(ClientError::Control(_)) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                answer => return Ok(answer.map(drop)?),
            }
        }
    }
}

#[tokio::test]
async fn a_replica_that_is_cut_off_shows_its_lag_behind_the_cluster() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    venue.until_healthy().await?;
    let id = NodeId(venue.cluster.leader().await?.0 % 3 + 1);
    venue.inject(id, Fault::Isolate { for_ms: 600_000 }).await?;
    let of = |name: &str| format!("kestrel_replica_{name}{{replica=\"{id}\"}}");
    venue.until_shown(|shown| shown.metric(&of("lag_seconds")) > Some(2.5)).await?;
    let named = format!("replica_behind, replica {id}: ");
    let is_named = |it: &Shown| it.has("replica_behind") == [true; 3] && it.status.contains(&named);
    assert_eq!(venue.until_shown(is_named).await?.metric(&of("voting")), Some(0.0));
    let own = venue
        .cluster
        .wait_for("its status", PATIENCE, |all| all.iter().find(|it| it.id == id).cloned())
        .await?;
    assert!(own.pulse.lag_ms > 2_000, "it tells a tool {:?}", own.pulse);

    venue.inject(id, Fault::WrongClock { ahead_ms: -60_000 }).await?;
    venue.inject(id, Fault::Isolate { for_ms: 0 }).await?;
    // A slow round trip blurs one measurement.
    let named = format!("replica {id}: its clock is 60.0 s behind");
    venue
        .until_shown(|it| it.has("wrong_clock") == [true; 3] && it.status.contains(&named))
        .await?;
    venue.inject(id, Fault::WrongClock { ahead_ms: 0 }).await?;
    venue.until_healthy().await.map(drop)
}

#[tokio::test]
async fn stale_marks_show_and_so_does_a_venue_that_has_a_leader_but_executes_nothing() -> Result<()>
{
    let venue = Venue::start(&[]).await?;
    let limit = |ms| Admin::SetLimits(Limits { price_age_max: Millis(ms), ..Limits::default() });
    venue.operator.admin(limit(100)).await?;
    let shown = venue.until_trouble("stale_marks").await?;
    assert!(shown.status.contains("no fresh price for A:"), "{}", shown.status);
    assert_eq!(shown.metric("kestrel_stale_markets"), Some(1.0));
    venue.operator.admin(limit(u64::MAX)).await?;
    venue.until_healthy().await?;

    for id in (1..=3).map(NodeId) {
        venue.inject(id, Fault::Stall { for_ms: 600_000 }).await?;
    }
    let stopped =
        |it: &Shown| it.has("no_blocks") == [true; 3] && it.has("no_leader") == [false; 3];
    venue.until_shown(stopped).await.map(drop)
}

#[tokio::test]
async fn all_three_say_that_orders_trade_exactly_when_one_is_taken() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let trader = venue.client(Some(&venue.open_account().await?), None).await?;
    let is_taken = async |id| trader.run(order(id, Side::Buy, 990)).await.is_ok();
    for (id, status) in [(1, MarketStatus::Halted), (2, MarketStatus::CancelOnly)] {
        venue.operator.admin(Admin::SetStatus { market: MARKET, status }).await?;
        assert_eq!(venue.until_trouble("markets_closed").await?.says_trading(), [false; 3]);
        assert!(!is_taken(id).await);
        let open = Admin::SetStatus { market: MARKET, status: MarketStatus::Open };
        venue.operator.admin(open).await?;
        venue.until_healthy().await?;
        assert!(is_taken(id).await);
    }
    Ok(())
}

#[tokio::test]
async fn a_gateway_that_is_frozen_shows_at_the_others() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    venue.until_healthy().await?;
    venue.cluster.pause(NodeName::Gateway(2))?;
    let shown = venue.until_trouble("gateway_down").await?;
    assert!(shown.status.contains("cannot trade through gateway 2"), "{}", shown.status);
    assert_eq!(shown.metric(r#"kestrel_trouble{name="gateway_down",gateway="2"}"#), Some(1.0));
    venue.cluster.resume(NodeName::Gateway(2))?;
    venue.until_healthy().await.map(drop)
}

#[tokio::test]
async fn calls_that_wait_show_although_some_settle_in_every_block() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let client = venue.client(Some(&key), None).await?;
    let program = client.call(probe::deploy(&[])).await?.program.unwrap();
    // A constructor cannot be planned, so each burns all its late gas inside the window.
    let call = kestrel_examples::copy_of(program, probe::deploy(&[probe::spin(u32::MAX)]));
    client.request(vec![Op::Call(call.into()); 200]).await?;
    let shown = venue.until_trouble("calls_stuck").await?;
    assert!(shown.metric("kestrel_call_wait_seconds") > Some(5.0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_takes_only_a_share_lists_the_receipts_of_anothers_clients() -> Result<()> {
    let venue = Venue::start(&["--share-from-kib=0"]).await?;
    let client = venue.client(Some(&venue.open_account().await?), Some(2)).await?;
    // Gateway 1 narrows its share within two periods of 2 s.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let mut calls = Vec::new();
    for _ in 0..2 {
        calls.insert(0, client.call(probe::deploy(&[])).await?.call.0);
    }
    let listed = |shown: &Shown| {
        let receipts = shown.overview["receipts"].as_array().unwrap();
        receipts.iter().map(|it| it["call"].as_u64().unwrap()).eq(calls.iter().copied())
    };
    venue.until_shown(listed).await.map(drop)
}
