//! What must hold before money may leave a restored venue. See `docs/operators/backups.md`.

use super::*;
use anyhow::ensure;
use kestrel_net::remark;
use kestrel_types::client_wire::ClusterStatus;
use kestrel_types::node_wire::{CARRYING_OVER, NOT_CARRIED_OVER, ReplicaStatus};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// After this long it says what it waits for.
const QUIET_MAX: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ReleaseArgs {
    /// Do so although the restore may have missed payments or has left some to you
    #[arg(long)]
    accept_unknown: bool,
    /// Do not wait for these replicas, whose records may tell of payments
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    without: Vec<NodeId>,
    /// How many seconds to wait for replicas to carry over what they know
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    at_most: u64,
}

impl ReleaseArgs {
    /// Waits until every member has offered all that it knows, and fails on what the operator has yet to accept.
    pub async fn check(&self, client: &Client, unknown_after: Option<BlockNumber>) -> Result<()> {
        let head = client.query(Query::Rules).await?.0.id.number;
        let seal = Boundary(head.0 / BLOCKS_PER_BOUNDARY + 1);
        let (began, mut has_said, mut heard) = (Instant::now(), false, Heard::default());
        loop {
            let (view, waited) = (client.status().await?, began.elapsed());
            let members = self.members(&view);
            heard.update(view);
            let awaited = match &members {
                Some(all) => heard.awaited(all, seal),
                None => Some("there is no leader".into()),
            };
            let Some(what) = awaited else {
                return self.check_nothing_is_left(&heard, unknown_after);
            };
            ensure!(waited.as_secs() < self.at_most, "nothing was released: {what}");
            if waited > QUIET_MAX && !std::mem::replace(&mut has_said, true) {
                remark!("waiting, since {what}");
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// Those that it waits for.
    fn members(&self, view: &ClusterStatus) -> Option<Vec<NodeId>> {
        let leader = upgrade::replica(view, view.leader?)?;
        let ids = leader.voters.iter().chain(&leader.observers).copied();
        Some(ids.filter(|id| !self.without.contains(id)).collect())
    }

    fn check_nothing_is_left(
        &self,
        heard: &Heard,
        unknown_after: Option<BlockNumber>,
    ) -> Result<()> {
        let unknown = unknown_after.map(|block| {
            format!(
                "the restore does not know what happened after block {block}. A withdrawal that was paid \
                 since can be made again, and a key that was revoked since works again"
            )
        });
        let left = heard.0.values().filter_map(|it| {
            Some(format!("replica {} has {}", it.id, alarm(it, NOT_CARRIED_OVER)?))
        });
        let all = Vec::from_iter(unknown.into_iter().chain(left));
        ensure!(
            all.is_empty() || self.accept_unknown,
            "{}. Check that against your own books, put right what you can, and then add --accept-unknown",
            all.join("; ")
        );
        all.iter().for_each(|what| remark!("{what}"));
        Ok(())
    }
}

/// Each replica's last status. A gateway leaves out one that is silent for only a moment.
#[derive(Default)]
struct Heard(BTreeMap<NodeId, ReplicaStatus>);

impl Heard {
    fn update(&mut self, view: ClusterStatus) {
        self.0.extend(view.replicas.into_iter().filter_map(|(id, it)| Some((id, it?))));
    }

    /// Why these replicas must be waited for, if they must. Silence never ends that, since one that is
    /// starting answers only when it has read its log.
    fn awaited(&self, members: &[NodeId], seal: Boundary) -> Option<String> {
        let silent = members.iter().filter(|id| !self.0.contains_key(id));
        let silent = Vec::from_iter(silent.map(NodeId::to_string)).join(",");
        if silent.is_empty() {
            return members.iter().find_map(|id| work_left(&self.0[id], seal));
        }
        Some(format!(
            "replica {silent} does not answer, and its records may tell of payments that the restore \
             has missed. Start it, or if it is lost, add --without {silent}"
        ))
    }
}

/// A replica renews its alarms at each seal, and then lists that slow block. Its pulse says nothing about the
/// alarms, since a gateway puts the newest pulse into an older status.
fn work_left(status: &ReplicaStatus, seal: Boundary) -> Option<String> {
    let is_behind = status.slow_blocks.last().is_none_or(|it| it.boundary < seal);
    let why = alarm(status, CARRYING_OVER).or(is_behind.then_some("it is catching up"))?;
    Some(format!("replica {} may know of more payments, and {why}", status.id))
}

fn alarm<'a>(status: &'a ReplicaStatus, name: &str) -> Option<&'a str> {
    status.alarms.iter().find(|it| it.name == name).map(|it| &*it.detail)
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::node_wire::SlowBlockCost;

    #[test]
    fn a_replica_is_waited_for_until_it_has_said_that_it_has_no_work_left() {
        let (mut heard, id, seal) = (Heard::default(), NodeId(5), Boundary(1));
        let (busy, mut done) = (ReplicaStatus::default(), ReplicaStatus::default());
        done.slow_blocks.push(SlowBlockCost { boundary: seal, ..SlowBlockCost::default() });
        let is_awaited = [None, Some(busy), None, Some(done), None].map(|status| {
            heard
                .update(ClusterStatus { replicas: vec![(id, status)], ..ClusterStatus::default() });
            heard.awaited(&[id], seal).is_some()
        });
        assert_eq!(is_awaited, [true, true, true, false, false]);
    }

    #[test]
    fn a_new_pulse_does_not_vouch_for_the_alarms_of_an_old_status() {
        let (mut status, seal) = (ReplicaStatus::default(), Boundary(3));
        status.pulse.executed.number = Boundary(5).block();
        for boundary in [Boundary(2), seal] {
            assert!(work_left(&status, seal).is_some());
            status.slow_blocks.push(SlowBlockCost { boundary, ..SlowBlockCost::default() });
        }
        assert_eq!(work_left(&status, seal), None);
    }
}
