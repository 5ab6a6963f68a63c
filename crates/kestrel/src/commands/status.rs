//! The `status` command: each replica, each build, and whatever is wrong.

use super::*;
use crate::output::{or_dash, table, word};
use kestrel_console::{
    FundPosition, Load, Market, Sight, Trouble, Verdict, common_boundary, hash_at, outage,
    role_among, troubles,
};
use kestrel_types::{client_wire::ClusterStatus, node_wire::ReplicaStatus, span_text};
use std::{collections::BTreeMap, time::Duration};

/// How long the markets may take to be read. In an outage they cannot be.
const MARKETS_PATIENCE: Duration = Duration::from_secs(2);
/// Gateways come out of an outage within this long of each other.
const RECOVERY_SPREAD: Duration = Duration::from_millis(500);

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    verdict: &'a Verdict,
    troubles: &'a [Trouble],
    fund_positions: Option<&'a [FundPosition]>,
    capacity: Option<&'a Load>,
}

pub async fn run(Plain { output, connect }: Plain) -> Result<()> {
    let client = &connect.connect_guest().await?;
    let ask = |query| async {
        tokio::time::timeout(MARKETS_PATIENCE, client.query(query)).await.ok()?.ok()
    };
    let everywhere = ConnectArgs { gateway: None, ..connect };
    let look = async || {
        let (survey, markets, fund) = tokio::join!(
            upgrade::Survey::take(&everywhere),
            Market::read(ask),
            FundPosition::read(ask)
        );
        anyhow::Ok((survey?, markets, fund, client.status().await?))
    };
    let (mut survey, mut markets, mut fund, mut status) = look().await?;
    // What failed in an outage that has ended meanwhile says nothing of now.
    if survey.has_outage() && outage(&status).is_none() {
        tokio::time::sleep(RECOVERY_SPREAD).await;
        (survey, markets, fund, status) = look().await?;
    }
    let sight = Sight { status, markets, gateways_down: survey.gateways_down() };
    let (status, troubles) = (&sight.status, troubles(&sight));
    let verdict = Verdict::new(&sight, &troubles);
    let fund_positions = fund.as_deref();
    let load = survey.highest_load();
    let (verdict, capacity) = (&verdict, load.as_ref());
    output.print(&Report { status, verdict, troubles: &troubles, fund_positions, capacity }, || {
        let (replicas, builds) = (replica_table(&status.replicas), survey.describe(status));
        let leader = status
            .leader
            .map_or("no leader: orders are refused".into(), |id| format!("leader {id}"));
        let troubles: String = troubles.iter().map(line).collect();
        let held = fund_positions.filter(|all| !all.is_empty()).map(FundPosition::summary);
        let held = held.map(|it| format!("the insurance fund holds {it}\n")).unwrap_or_default();
        let used = capacity.map(|it| format!("{it}\n")).unwrap_or_default();
        let slowest = slowest_block(status).unwrap_or_default();
        let (why, sites) = (why_it_leads(status).unwrap_or_default(), sites(status));
        format!(
            "{replicas}\n\n{builds}\n{leader}\n{why}{sites}{used}{slowest}{held}{}{troubles}",
            verdict.headline
        )
    })
}

fn leader(status: &ClusterStatus) -> Option<&ReplicaStatus> {
    status.replicas.iter().find(|(id, _)| Some(*id) == status.leader)?.1.as_ref()
}

fn why_it_leads(status: &ClusterStatus) -> Option<String> {
    let lead = leader(status)?.lead.as_ref()?;
    let held = lead.held_for.map(|left| format!(", which holds for {} more", span_text(left)));
    Some(format!("it leads because {}{}\n", lead.reason, held.unwrap_or_default()))
}

/// A line for each site, with its replicas and its distance from the leader.
fn sites(status: &ClusterStatus) -> String {
    let mut sites = BTreeMap::<&str, Vec<NodeId>>::new();
    for replica in status.replicas.iter().flat_map(|(_, status)| status) {
        if let Some(site) = &replica.site {
            sites.entry(site).or_default().push(replica.id);
        }
    }
    let trips = leader(status).map_or(&[][..], |it| &it.round_trips_us);
    let line = |(site, ids): (&str, Vec<NodeId>)| {
        let us = trips.iter().filter(|(id, _)| ids.contains(id)).map(|it| it.1).min();
        let far = us.map(|us| format!(", {} ms from the leader and back", us / 1_000));
        format!("site {site} has {}{}\n", named(&ids), far.unwrap_or_default())
    };
    sites.into_iter().map(line).collect()
}

fn named(replicas: &[NodeId]) -> String {
    let ids = Vec::from_iter(replicas.iter().map(NodeId::to_string));
    format!("replica{} {}", if ids.len() > 1 { "s" } else { "" }, ids.join(" "))
}

/// The leader's slowest recent block, if that was slow enough for a line in its log.
fn slowest_block(status: &ClusterStatus) -> Option<String> {
    let ReplicaStatus { id, timings, .. } = leader(status)?;
    let timing = timings.iter().find(|it| it.stage == "whole_block")?;
    let ms = timing.max_us / 1_000;
    (ms >= node_wire::SLOW_BLOCK_MS)
        .then(|| format!("a recent block left {ms} ms late; the log of replica {id} says why\n"))
}

fn line(Trouble { name, replicas, detail, .. }: &Trouble) -> String {
    let whose = if replicas.is_empty() { String::new() } else { format!(", {}", named(replicas)) };
    format!("\nTROUBLE {name}{whose}: {detail}")
}

/// The replicas, with their hashes at the newest boundary that all have reached who keep up.
pub fn replica_table(replicas: &[(NodeId, Option<ReplicaStatus>)]) -> String {
    let all = Vec::from_iter(replicas.iter().flat_map(|(_, status)| status));
    let shared = common_boundary(&all);
    let rows = replicas.iter().map(|(id, status)| {
        let status = status.as_ref();
        let hash = status.and_then(|it| hash_at(it, shared?));
        [
            id.to_string(),
            status.map_or("unreachable".into(), |it| word(role_among(it, &all))),
            or_dash(status.map(|it| it.pulse.term)),
            or_dash(status.map(|it| it.pulse.executed.number)),
            or_dash(status.and_then(ReplicaStatus::lag_ms)),
            or_dash(status.and_then(|it| it.room_lasts).map(span_text)),
            or_dash(hash.map(|hash| format!("{:032x}", hash.0))),
            or_dash(status.and_then(|it| it.waiting_for.as_ref())),
        ]
    });
    let hash = format!("hash at boundary {}", or_dash(shared));
    table(["replica", "role", "term", "block", "lag ms", "room for", &hash, "waiting for"], rows)
}
