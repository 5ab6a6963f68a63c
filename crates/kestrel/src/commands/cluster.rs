//! Commands about the replicas themselves.

use super::*;
use crate::output::{or_dash, table, word};
use kestrel_types::node_wire::{Control, ReplicaStatus};
use std::{collections::BTreeMap, time::Duration};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Make another voter the leader
    HandOver {
        /// The new leader [default: the most level voter]
        to: Option<NodeId>,
    },
    /// Let a replica of the cluster file follow the log, without a vote
    AddObserver {
        /// The replica
        id: NodeId,
    },
    /// Give an observer that has caught up a vote
    Promote {
        /// The replica
        id: NodeId,
    },
    /// Take a replica out of the cluster
    Remove {
        /// The replica
        id: NodeId,
    },
    /// Wait until every member and gateway is back in service, so that the next may be restarted
    Wait {
        /// Wait only for this replica
        #[arg(long, value_name = "ID")]
        replica: Option<NodeId>,
        /// Fail after this long
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        at_most: u32,
    },
    /// Put newer rules in force at the next boundary. After it, no older build can run
    Activate {
        /// Their version [default: the newest that any node supports]
        rules: Option<u32>,
    },
}

pub async fn run(command: ClusterCommand, plain: Plain) -> Result<()> {
    let Plain { output, connect } = &plain;
    let control = match command {
        ClusterCommand::Wait { replica, at_most } => {
            return upgrade::wait(replica, Duration::from_secs(at_most.into()), plain).await;
        }
        ClusterCommand::Activate { rules } => {
            return upgrade::activate(rules.map(Rules), plain).await;
        }
        ClusterCommand::HandOver { to } => Control::HandOver { to },
        ClusterCommand::AddObserver { id } => {
            Control::AddObserver { id, address: connect.config()?.replica(id)?.address.to_string() }
        }
        ClusterCommand::Promote { id } => Control::Promote(id),
        ClusterCommand::Remove { id } => Control::Remove(id),
    };
    let operator = connect.connect_operator().await?;
    crate::sending::control(operator.control(None, control)).await?;
    output.print(&"done", || "done".into())
}

pub async fn status(Plain { output, connect }: Plain) -> Result<()> {
    let status = connect.connect_guest().await?.status().await?;
    let builds = upgrade::Survey::take(&connect).await?.describe(&status);
    output.print(&status, || {
        let leader = status
            .leader
            .map_or("no leader: orders are refused".into(), |id| format!("leader {id}"));
        format!("{}\n\n{builds}\n{leader}", replica_table(&status.replicas))
    })
}

/// The replicas, with their hashes at the newest boundary that most of them have reached.
pub fn replica_table(replicas: &[(NodeId, Option<ReplicaStatus>)]) -> String {
    let mut reached = BTreeMap::<Boundary, usize>::new();
    for (boundary, _) in replicas.iter().flat_map(|(_, status)| status).flat_map(|it| &it.hashes) {
        *reached.entry(*boundary).or_default() += 1;
    }
    let shared = reached.into_iter().max_by_key(|(_, count)| *count).map(|(boundary, _)| boundary);
    let rows = replicas.iter().map(|(id, status)| {
        let status = status.as_ref();
        let hash = status.and_then(|it| it.hashes.iter().find(|(at, _)| Some(*at) == shared));
        [
            id.to_string(),
            status.map_or("unreachable".into(), |it| word(it.role)),
            or_dash(status.map(|it| it.pulse.term)),
            or_dash(status.map(|it| it.pulse.executed.number)),
            or_dash(status.map(|it| it.pulse.lag_ms)),
            or_dash(hash.map(|(_, hash)| format!("{:032x}", hash.0))),
            or_dash(status.and_then(|it| it.waiting_for.as_ref())),
        ]
    });
    let hash = format!("hash at boundary {}", or_dash(shared));
    table(["replica", "role", "term", "block", "lag ms", &hash, "waiting for"], rows)
}
