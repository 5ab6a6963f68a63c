//! What operators are shown stays true during a fault, and just after it.

use crate::{health::Shown, venue::*};
use anyhow::{Result, ensure};
use kestrel_examples::probe;
use kestrel_net::NodeName;
use kestrel_types::{node_wire::Fault, *};
use serde_json::Value;
use std::{process::Command, time::Duration};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

impl Venue {
    /// Gateway 1's overviews for a while, close enough together to catch a brief untruth.
    async fn overviews(&self, span: Duration) -> Result<Vec<Value>> {
        let url = format!("http://{}/console/overview", self.cluster.config().gateway(1)?.http);
        let (client, end, mut all) = (reqwest::Client::new(), Instant::now() + span, Vec::new());
        while Instant::now() < end {
            all.push(client.get(&url).send().await?.json().await?);
            sleep(Duration::from_millis(5)).await;
        }
        Ok(all)
    }

    /// The leader and then its followers, from one look, since the lead can move.
    async fn replicas(&mut self) -> Result<[NodeId; 3]> {
        let leader = self.cluster.leader().await?.0;
        Ok([leader - 1, leader, leader + 1].map(|id| NodeId(id % 3 + 1)))
    }
}

/// Queues one call. Only a lack of a majority, as in an election, or an overload may delay that.
async fn queue_a_call(client: &kestrel_client::Client) -> Result<()> {
    use kestrel_client::ClientError::Refused;
    use kestrel_types::client_wire::Refusal::{NoMajority, Overloaded, Unreachable};
    loop {
        match client.request(vec![Op::Call(probe::deploy(&[]).into())]).await {
            Err(why @ Refused(NoMajority | Overloaded | Unreachable)) => eprintln!("a call: {why}"),
            answer => return Ok(answer?.accepted().map(drop)?),
        }
        sleep(SECOND / 5).await;
    }
}

/// Keeps a call in the queue, up to and through an outage, which may leave the last one in doubt.
async fn keep_calling(client: &kestrel_client::Client) -> Result<()> {
    loop {
        if let Err(why) = queue_a_call(client).await {
            eprintln!("the calls have stopped: {why}");
            return std::future::pending().await;
        }
        sleep(SECOND / 5).await;
    }
}

fn troubles(overview: &Value) -> &[Value] {
    overview["troubles"].as_array().unwrap()
}

/// The replicas that are said to be behind, with these words.
fn behind(shown: &Shown, words: &str) -> Vec<NodeId> {
    let has_them = |it: &&Value| it["detail"].as_str().unwrap().contains(words);
    let found = troubles(&shown.overview).iter().filter(|it| it["name"] == "replica_behind");
    let ids = found.filter(has_them).flat_map(|it| it["replicas"].as_array().unwrap());
    let mut ids = Vec::from_iter(ids.map(|id| NodeId(id.as_u64().unwrap())));
    ids.sort();
    ids
}

fn assert_blames_no_gateway(overviews: &[Value]) {
    for trouble in overviews.iter().flat_map(troubles) {
        let name = trouble["name"].as_str().unwrap();
        assert!(!["gateway_down", "gateway_clock", "no_answers"].contains(&name), "{trouble}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_calls_wait_shows_between_boundaries_and_grows_in_an_outage() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let client = venue.client(Some(&venue.open_account().await?), None).await?;
    let caller = client.clone();
    tokio::spawn(async move { keep_calling(&caller).await });
    let wait = |it: &Value| it["call_wait_ms"].as_u64().unwrap_or(0);
    let waits = Vec::from_iter(venue.overviews(5 * SECOND).await?.iter().map(wait));
    ensure!(waits.iter().any(|ms| *ms > 1_000 && ms % 1_000 != 0), "{waits:?}");

    let [_, followers @ ..] = venue.replicas().await?.map(NodeName::Replica);
    tokio::time::timeout(PATIENCE, queue_a_call(&client)).await??;
    // A kill blocks until the process is gone, and the venue would serve until the second one.
    followers.iter().try_for_each(|it| venue.cluster.pause(*it))?;
    followers.into_iter().for_each(|it| venue.cluster.kill(it));
    let shown = venue.until_trouble("calls_stuck").await?;
    ensure!(shown.metric("kestrel_call_wait_seconds") > Some(5.0) && wait(&shown.overview) > 5_000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_cut_off_is_no_second_leader_and_the_outages_calls_are_not_stuck()
-> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let client = venue.client(Some(&venue.open_account().await?), None).await?;
    let [leader, follower, _] = venue.replicas().await?;
    venue.inject(leader, Fault::Isolate { for_ms: 600_000 }).await?;
    for overview in venue.overviews(2 * SECOND).await? {
        let states = overview["replicas"].as_array().unwrap().iter().map(|it| &it["state"]);
        let leaders = Vec::from_iter(states.clone().filter(|it| it["role"] == "leader"));
        assert!(leaders.len() <= 1, "{overview}");
        let is_split =
            states.clone().any(|it| it["term"] != leaders.first().unwrap_or(&it)["term"]);
        assert!(!is_split || overview["verdict"]["tone"] != "good", "{overview}");
    }

    let watch = async {
        venue.until_shown(|it| it.overview["queued_calls"].as_u64() > Some(0)).await?;
        venue.cluster.pause(NodeName::Replica(follower))?;
        venue.until_trouble("calls_stuck").await?;
        venue.cluster.resume(NodeName::Replica(follower))?;
        for overview in venue.overviews(2 * SECOND).await? {
            assert_ne!(overview["verdict"]["headline"], "In trouble: calls stuck");
        }
        Ok(())
    };
    tokio::select! { never = keep_calling(&client) => never, result = watch => result }
}

#[tokio::test]
async fn disks_that_hang_stay_named_while_they_stop_the_venue() -> Result<()> {
    let (mut venue, folder) = (Venue::start(&[]).await?, tempfile::tempdir()?);
    let [library, syncs, listings] =
        ["disk.so", "syncs", "listings"].map(|it| folder.path().join(it));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/gateway/hanging_disk.c");
    ensure!(
        Command::new("cc")
            .args(["-shared", "-fPIC", source, "-o"])
            .arg(&library)
            .status()?
            .success()
    );
    let sick = [NodeId(1), NodeId(2)];
    for id in sick {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        command.args(["replica", "--archive-mib=1024", "--id", &id.to_string(), "--data"]);
        command.arg(venue.cluster.data_dir(id));
        command.envs([
            ("LD_PRELOAD", &library),
            ("SYNCS_HANG", &syncs),
            ("LISTINGS_HANG", &listings),
        ]);
        venue.cluster.run_as(NodeName::Replica(id), command)?;
        venue.cluster.leader().await?;
        venue.until_healthy().await?;
    }

    std::fs::write(&syncs, "")?;
    venue.until_trouble("no_blocks").await?;
    let names_them = |it: &Shown, words| {
        behind(it, words) == sick
            && it.status.contains(words)
            && it.has("replica_behind") == [true; 3]
    };
    let words = "its disk, which has stored nothing";
    venue.until_shown(|it| names_them(it, words) && behind(it, "") == sick).await?;

    std::fs::write(&listings, "")?;
    venue.until_shown(|it| names_them(it, "has given no status")).await?;
    [listings, syncs].iter().try_for_each(std::fs::remove_file)?;
    venue.until_healthy().await.map(drop)
}

#[tokio::test]
async fn replicas_that_execute_nothing_are_named_in_the_outage_that_they_cause() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    venue.cluster.leader().await?;
    let all = [1, 2, 3].map(NodeId);
    for id in all {
        venue.inject(id, Fault::Stall { for_ms: 600_000 }).await?;
    }
    venue.until_trouble("no_blocks").await?;
    venue.until_shown(|it| behind(it, "waits for execution") == all).await.map(drop)
}

#[tokio::test]
async fn a_replica_that_has_yet_to_load_its_state_is_not_behind_by_the_venues_age() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    venue.until_shown(|it| it.metric("kestrel_replica_block{replica=\"1\"}") > Some(50.0)).await?;
    let [_, id, _] = venue.replicas().await?;
    // With an empty disk and no peer to answer, it stays without a state.
    venue.cluster.wipe(id)?;
    for other in (1..=3).map(NodeId).filter(|it| *it != id) {
        venue.inject(other, Fault::Isolate { for_ms: 600_000 }).await?;
    }
    venue.cluster.restart(NodeName::Replica(id))?;
    let is_shown = |it: &Shown| {
        let is_up = it.metric(&format!("kestrel_replica_up{{replica=\"{id}\"}}")) == Some(1.0);
        is_up && behind(it, "waits for").contains(&id) && it.status.contains("rejoining")
    };
    let shown = venue.until_shown(is_shown).await?;
    assert!(!shown.status.contains(&format!("replica {id}: it is ")), "{}", shown.status);
    assert!(!behind(&shown, " behind").contains(&id), "{}", shown.overview);
    assert_eq!(shown.overview["replicas"][id.0 as usize - 1]["state"]["lag_ms"], Value::Null);
    assert_eq!(shown.metric(&format!("kestrel_replica_lag_seconds{{replica=\"{id}\"}}")), None);
    Ok(())
}

#[tokio::test]
async fn no_healthy_gateway_is_blamed_when_an_outage_ends() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    venue.until_healthy().await?;
    let all = [1, 2, 3].map(|id| NodeName::Replica(NodeId(id)));
    all.iter().try_for_each(|it| venue.cluster.pause(*it))?;
    sleep(6 * SECOND).await;
    all.iter().try_for_each(|it| venue.cluster.resume(*it))?;
    assert_blames_no_gateway(&venue.overviews(5 * SECOND).await?);
    venue.until_healthy().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_was_paused_shows_no_spike_and_blames_no_gateway() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    venue.until_healthy().await?;
    let client = venue.client(Some(&venue.open_account().await?), Some(2)).await?;
    // One request at a time, so at most 20 a second.
    let (began, mut answered) = (Instant::now(), 0.0);
    let orders = async {
        for id in 1.. {
            client.request(vec![order(id, Side::Buy, 990)]).await?;
            answered += 1.0;
            sleep(SECOND / 20).await;
        }
        anyhow::bail!("out of ids")
    };
    let watch = async {
        venue.cluster.pause(NodeName::Gateway(1))?;
        sleep(6 * SECOND).await;
        venue.cluster.resume(NodeName::Gateway(1))?;
        venue.overviews(4 * SECOND).await
    };
    let overviews = tokio::select! { failed = orders => failed, seen = watch => seen }?;
    let seconds = overviews.iter().flat_map(|it| it["seconds"].as_array().unwrap());
    let peak = seconds.filter_map(|it| it["requests"].as_f64()).fold(0.0, f64::max);
    let mean = answered / began.elapsed().as_secs_f64();
    assert!((mean / 2.0..30.0).contains(&peak), "{peak} requests a second, for a mean of {mean}");
    assert_blames_no_gateway(&overviews);
    Ok(())
}
