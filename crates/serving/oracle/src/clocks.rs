//! What the hosts' clocks say, where that differs from the venue's time.
//!
//! The venue's time makes up slowly for a step of the voters' clocks, so it can be wrong for minutes while every clock is
//! right. It is right if the step was wrong. Only the source's times can tell which.

use kestrel_client::{Client, ClusterStatus, wall_clock};
use kestrel_types::CLOCK_TOLERANCE;

/// By how many milliseconds both this host's clock and most voters' are ahead of the venue's time.
pub(crate) async fn lead_of_the_clocks(client: &Client) -> i64 {
    let own = wall_clock().0 as i64 - client.venue_time().0 as i64;
    if own.unsigned_abs() <= CLOCK_TOLERANCE.0 {
        return 0;
    }
    client.status().await.map_or(0, |status| middle(own, &status))
}

/// A voter that does not say counts for the venue's time.
fn middle(own: i64, status: &ClusterStatus) -> i64 {
    let up = status.replicas.iter().filter_map(|it| it.1.as_ref());
    let voters = up.filter(|it| it.voters.contains(&it.id));
    let mut leads = Vec::from_iter(voters.map(|it| it.clock_lead_ms.clamp(own.min(0), own.max(0))));
    // Of an even number, more than half must back a lead.
    leads.sort_unstable_by_key(|it| it.abs());
    leads.get(leads.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{NodeId, node_wire::ReplicaStatus};

    #[test]
    fn the_venues_time_gives_way_only_as_far_as_this_host_and_most_voters_agree() {
        for (own, voters, lead) in [
            (20_000, &[20_000, 19_000, 21_000, 0, -5_000][..], 19_000),
            (-20_000, &[-30_000; 3], -20_000),
            (20_000, &[0; 5], 0),
            (20_000, &[20_000, 20_000, 0, 0], 0),
            (20_000, &[-20_000; 5], 0),
            (20_000, &[], 0),
        ] {
            let replica = |(id, &clock_lead_ms)| {
                let (id, rest) = (NodeId(id), ReplicaStatus::default());
                (id, Some(ReplicaStatus { id, voters: vec![id], clock_lead_ms, ..rest }))
            };
            let replicas = (1..).zip(voters).map(replica).collect();
            let status = ClusterStatus { replicas, ..ClusterStatus::default() };
            assert_eq!(middle(own, &status), lead, "{own} and {voters:?}");
        }
    }
}
