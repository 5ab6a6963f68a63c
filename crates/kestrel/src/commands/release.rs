//! What must hold before money may leave a restored venue. See `docs/operators/backups.md`.

use super::*;
use anyhow::{bail, ensure};
use kestrel_net::remark;
use kestrel_types::client_wire::ClusterStatus;
use kestrel_types::node_wire::{CARRYING_OVER, NOT_CARRIED_OVER, ReplicaStatus};
use std::time::{Duration, Instant};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A gateway hears of a replica that runs within this time.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ReleaseArgs {
    /// Do so although the restore may have missed payments, or has left some to you
    #[arg(long)]
    accept_unknown: bool,
    /// Do so without hearing from these replicas, whose records may tell of payments
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    without: Vec<NodeId>,
    /// How many seconds to wait for replicas to carry over what they know
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    at_most: u64,
}

/// Why a replica is waited for.
enum Awaited {
    Silent(NodeId),
    Busy(String),
}

impl ReleaseArgs {
    /// Waits until every member has offered all that it knows, and fails on what the operator has yet to accept.
    pub async fn check(&self, client: &Client, unknown_after: Option<BlockNumber>) -> Result<()> {
        if let Some(block) = unknown_after.filter(|_| !self.accept_unknown) {
            bail!(
                "the restore does not know what happened after block {block}. A withdrawal that was paid \
                 since can be made again, and a key that was revoked since works again. Check both against \
                 your own books, and then add --accept-unknown"
            );
        }
        // Replicas renew their alarms at each seal.
        let head = client.query(Query::Rules).await?.0.id.number;
        let seal = Boundary(head.0 / BLOCKS_PER_BOUNDARY + 1).block();
        let (began, mut has_said) = (Instant::now(), false);
        loop {
            let (view, waited) = (client.status().await?, began.elapsed());
            match self.awaited(&view, seal) {
                None => return self.check_nothing_is_left(&view),
                Some(Awaited::Silent(id)) => ensure!(
                    waited < SILENCE_MAX,
                    "replica {id} does not answer, and its records may tell of payments that the restore \
                     has missed. Start it. If it is lost, name it with --without, such as --without {id}"
                ),
                Some(Awaited::Busy(what)) => {
                    ensure!(waited.as_secs() < self.at_most, "nothing was released: {what}");
                    if waited > SILENCE_MAX && !std::mem::replace(&mut has_said, true) {
                        remark!("waiting, since {what}");
                    }
                }
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    fn awaited(&self, view: &ClusterStatus, seal: BlockNumber) -> Option<Awaited> {
        let Some(leader) = view.leader.and_then(|id| upgrade::replica(view, id)) else {
            return Some(Awaited::Busy("there is no leader".into()));
        };
        let members = leader.voters.iter().chain(&leader.observers);
        members.filter(|id| !self.without.contains(id)).find_map(|&id| {
            let Some(status) = upgrade::replica(view, id) else { return Some(Awaited::Silent(id)) };
            let is_behind = status.pulse.executed.number <= seal;
            let why = alarm(status, CARRYING_OVER).or(is_behind.then_some("it is catching up"))?;
            Some(Awaited::Busy(format!("replica {id} may know of more payments, and {why}")))
        })
    }

    fn check_nothing_is_left(&self, view: &ClusterStatus) -> Result<()> {
        for status in view.replicas.iter().flat_map(|it| &it.1) {
            if let Some(detail) = alarm(status, NOT_CARRIED_OVER) {
                let what = format!("replica {} has {detail}", status.id);
                ensure!(self.accept_unknown, "{what}. Settle that, and then add --accept-unknown");
                remark!("{what}");
            }
        }
        Ok(())
    }
}

fn alarm<'a>(status: &'a ReplicaStatus, name: &str) -> Option<&'a str> {
    status.alarms.iter().find(|it| it.name == name).map(|it| &*it.detail)
}
