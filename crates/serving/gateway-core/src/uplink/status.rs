//! The cluster as it looks from one gateway.

use super::Uplink;
use kestrel_types::{client_wire::ClusterStatus, node_wire::*, *};
use std::time::Duration;

/// How long a wrong reply stays an alarm, unless its replica restarts.
const OUTVOTED_FOR: Duration = Duration::from_secs(600);
/// A status that is later than this has not just had a long way.
const STATUS_LATE_MAX: Duration = Duration::from_secs(3);

impl Uplink {
    /// The cluster as it looks from here.
    pub fn status(&self, now: Duration) -> ClusterStatus {
        let (real, now) = (now, { self.clock }.at(now));
        let newest = self.newest(now).max(self.head.unwrap_or_default().id).number;
        let status_of = |node| {
            let link = self.links.get(node).filter(|link| link.is_alive(now))?;
            let (mut status, pulse) = (link.status.clone()?, link.pulse);
            status.alarms.extend(link.outvoted_at.filter(|at| now < *at + OUTVOTED_FOR).map(
                |_| Alarm {
                    name: "wrong_replies".into(),
                    detail: "others have outvoted its replies to this gateway; restart it".into(),
                },
            ));
            // A replica that is cut off cannot know how far the others have come. Two blocks may
            // be on their way.
            let behind_ms = newest.0.saturating_sub(pulse.executed.number.0 + 2) * BLOCK_MS;
            let told_ms = pulse.lag_ms.max(status.lag_ms().unwrap_or(0));
            // Its pulses go on while the thread that makes its status hangs on the disk.
            let overdue = now.saturating_sub(link.status_due);
            if link.awaits_status && overdue > STATUS_LATE_MAX {
                let what = "its disk or its cores, as it has given no status for";
                status.hindrance = Some(format!("{what} {} s", overdue.as_secs()));
                status.waiting_for.clone_from(&status.hindrance);
            }
            Some(ReplicaStatus { pulse: pulse.with_lag(behind_ms.max(told_ms.into())), ..status })
        };
        let leader = self.usable_leader(now);
        let round_trip = leader.map(|node| self.links[&node].probes.round_trip(now));
        ClusterStatus {
            leader,
            leader_round_trip_ms: round_trip.unwrap_or_default().as_millis() as u64,
            head: self.head,
            feeds: self.sources().collect(),
            replicas: self.replicas.iter().map(|node| (*node, status_of(node))).collect(),
            build: self.settings.build.into(),
            newest_rules: Rules::NEWEST,
            oldest_rules: self.settings.oldest_rules,
            rules: self.route.rules,
            head_age_ms: real.saturating_sub(self.head_at).as_millis() as u64,
            connections: self.connections,
            loads: self.loads.clone(),
        }
    }
}
