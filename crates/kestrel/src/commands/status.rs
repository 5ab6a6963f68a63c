//! The `status` command: each replica, each build, and whatever is wrong.

use super::*;
use crate::output::{or_dash, table, word};
use kestrel_console::{Market, Sight, Trouble, Verdict, common_boundary, hash_at, troubles};
use kestrel_types::{client_wire::ClusterStatus, node_wire::ReplicaStatus};
use std::time::Duration;

/// How long the markets may take to be read. In an outage they cannot be.
const MARKETS_PATIENCE: Duration = Duration::from_secs(2);

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    verdict: &'a Verdict,
    troubles: &'a [Trouble],
}

pub async fn run(Plain { output, connect }: Plain) -> Result<()> {
    let client = &connect.connect_guest().await?;
    let ask = |query| async {
        tokio::time::timeout(MARKETS_PATIENCE, client.query(query)).await.ok()?.ok()
    };
    let everywhere = ConnectArgs { gateway: None, ..connect };
    let (survey, markets) = tokio::join!(upgrade::Survey::take(&everywhere), Market::read(ask));
    let (survey, status) = (survey?, client.status().await?);
    let sight = Sight { status, markets, gateways_down: survey.gateways_down() };
    let (status, troubles) = (&sight.status, troubles(&sight));
    let verdict = Verdict::new(&sight, &troubles);
    output.print(&Report { status, verdict: &verdict, troubles: &troubles }, || {
        let (replicas, builds) = (replica_table(&status.replicas), survey.describe(status));
        let leader = status
            .leader
            .map_or("no leader: orders are refused".into(), |id| format!("leader {id}"));
        let troubles: String = troubles.iter().map(line).collect();
        format!("{replicas}\n\n{builds}\n{leader}\n{}{troubles}", verdict.headline)
    })
}

fn line(Trouble { name, replicas, detail, .. }: &Trouble) -> String {
    let ids: Vec<_> = replicas.iter().map(NodeId::to_string).collect();
    let whose = match &ids[..] {
        [] => String::new(),
        [id] => format!(", replica {id}"),
        _ => format!(", replicas {}", ids.join(" ")),
    };
    format!("\nTROUBLE {name}{whose}: {detail}")
}

/// The replicas, with their hashes at the newest boundary that most of them have reached.
pub fn replica_table(replicas: &[(NodeId, Option<ReplicaStatus>)]) -> String {
    let shared = common_boundary(&Vec::from_iter(replicas.iter().flat_map(|(_, status)| status)));
    let rows = replicas.iter().map(|(id, status)| {
        let status = status.as_ref();
        let hash = status.and_then(|it| hash_at(it, shared?));
        [
            id.to_string(),
            status.map_or("unreachable".into(), |it| word(it.role)),
            or_dash(status.map(|it| it.pulse.term)),
            or_dash(status.map(|it| it.pulse.executed.number)),
            or_dash(status.map(|it| it.pulse.lag_ms)),
            or_dash(hash.map(|hash| format!("{:032x}", hash.0))),
            or_dash(status.and_then(|it| it.waiting_for.as_ref())),
        ]
    });
    let hash = format!("hash at boundary {}", or_dash(shared));
    table(["replica", "role", "term", "block", "lag ms", &hash, "waiting for"], rows)
}
