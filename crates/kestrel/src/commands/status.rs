//! The `status` command: each replica, each build, and whatever is wrong.

use super::*;
use crate::output::{or_dash, table, word};
use kestrel_console::{Trouble, common_boundary, hash_at, troubles};
use kestrel_types::{client_wire::ClusterStatus, node_wire::ReplicaStatus};

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    troubles: &'a [Trouble],
}

pub async fn run(Plain { output, connect }: Plain) -> Result<()> {
    let status = connect.connect_guest().await?.status().await?;
    let builds = upgrade::Survey::take(&connect).await?.describe(&status);
    let troubles = troubles(&status);
    output.print(&Report { status: &status, troubles: &troubles }, || {
        let leader = status
            .leader
            .map_or("no leader: orders are refused".into(), |id| format!("leader {id}"));
        let troubles: String = troubles.iter().map(line).collect();
        format!("{}\n\n{builds}\n{leader}{troubles}", replica_table(&status.replicas))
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
