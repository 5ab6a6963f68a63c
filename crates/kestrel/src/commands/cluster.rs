//! Commands about the replicas themselves.

use super::*;
use kestrel_types::node_wire::{Control, LEAD_HOLD_S};
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Make another voter the leader
    HandOver {
        /// The new leader [default: the nearest level voter]
        to: Option<NodeId>,
        /// Keep the lead there for this long, unless that leader fails
        #[arg(long, value_name = "SECONDS", default_value_t = LEAD_HOLD_S)]
        hold: u32,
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
        /// Go on although it has listed accounts or settings that the skipped releases treat otherwise
        #[arg(long)]
        accept_changes: bool,
    },
    /// Step the venue's time to that of the voters' clocks, forward or back. Check those first
    SetTime,
}

pub async fn run(command: ClusterCommand, plain: Plain) -> Result<()> {
    let Plain { output, connect } = &plain;
    let control = match command {
        ClusterCommand::Wait { replica, at_most } => {
            return upgrade::wait(replica, Duration::from_secs(at_most.into()), plain).await;
        }
        ClusterCommand::Activate { rules, accept_changes } => {
            return upgrade::activate(rules.map(Rules), accept_changes, plain).await;
        }
        ClusterCommand::SetTime => return set_time::run(plain).await,
        ClusterCommand::HandOver { to, hold: LEAD_HOLD_S } => Control::HandOver { to },
        ClusterCommand::HandOver { to, hold } => Control::HandOverFor { to, hold_s: hold },
        ClusterCommand::AddObserver { id } => {
            Control::AddObserver { id, address: connect.config()?.replica(id)?.address.to_string() }
        }
        ClusterCommand::Promote { id } => Control::Promote(id),
        ClusterCommand::Remove { id } => Control::Remove(id),
    };
    let operator = connect.connect_operator().await?;
    crate::sending::control(operator.control(None, control)).await?;
    output.announce(&"done", || "done".into())
}
