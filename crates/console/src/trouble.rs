//! What is wrong with a cluster. `kestrel status`, the metrics and the console all show this list.

use crate::agreement;
use kestrel_types::client_wire::ClusterStatus;
use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus};
use kestrel_types::{Millis, NodeId, span_text};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A gateway that has passed on no block for this long has stopped serving.
const SILENCE_MAX_MS: u64 = 2_000;
/// A replica that is further behind cannot take over without a pause.
const LAG_MAX_MS: u32 = 2_000;
/// A call normally waits for up to two seconds.
const CALL_WAIT_MAX_MS: u64 = 5_000;

/// One thing that an operator should look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Trouble {
    /// Its kind, such as `stale_marks`.
    pub name: String,
    /// The replicas that have it. None, if it is the venue's or the gateway's.
    pub replicas: Vec<NodeId>,
    /// What is wrong.
    pub detail: String,
    /// Whether traders feel it, or results are in doubt.
    pub grave: bool,
}

impl Trouble {
    pub(crate) fn new(name: &str, replicas: Vec<NodeId>, detail: impl Into<String>) -> Self {
        const GRAVE: [&str; 5] =
            ["hash_differs", "diverged", "no_agreement", "time_ahead", "overloaded"];
        let grave = GRAVE.contains(&name) || OF_THE_VENUE.iter().any(|(of, _)| *of == name);
        Self { name: name.into(), replicas, detail: detail.into(), grave }
    }
}

type Check = fn(&ClusterStatus) -> Option<String>;

pub(crate) const OF_THE_VENUE: [(&str, Check); 5] = [
    ("no_leader", no_leader),
    ("no_blocks", no_blocks),
    ("stale_marks", stale_marks),
    ("calls_stuck", calls_stuck),
    ("bad_debt", bad_debt),
];

/// Everything that a status shows to be wrong, the gravest first.
pub fn troubles(status: &ClusterStatus) -> Vec<Trouble> {
    let of_the_venue = OF_THE_VENUE
        .iter()
        .filter_map(|(name, check)| Some(Trouble::new(name, vec![], check(status)?)));
    let mut shared = BTreeMap::<(&str, String), Vec<NodeId>>::new();
    let mut note = |id, name, detail| shared.entry((name, detail)).or_default().push(id);
    let all = reachable(status);
    for id in members(status).into_iter().filter(|id| all.iter().all(|it| it.id != *id)) {
        note(id, "replica_down", "out of this gateway's reach".into());
    }
    for replica in &all {
        if agreement::verdict(replica, &all) == Some(false) {
            note(replica.id, "hash_differs", "its state is not the others'".into());
        }
        if let Some(detail) = shortfall(replica, status) {
            note(replica.id, "replica_behind", detail);
        }
        replica.alarms.iter().for_each(|it| note(replica.id, &it.name, it.detail.clone()));
    }
    let shared = shared.into_iter().map(|((name, detail), ids)| Trouble::new(name, ids, detail));
    let mut troubles: Vec<_> =
        of_the_venue.chain(shared).chain(of_prices(status)).chain(rules_waiting(status)).collect();
    troubles.sort_by_key(|trouble| !trouble.grave);
    troubles
}

/// Why this gateway cannot take orders, if it cannot.
pub(crate) fn outage(status: &ClusterStatus) -> Option<String> {
    no_leader(status).or_else(|| no_blocks(status))
}

pub(crate) fn reachable(status: &ClusterStatus) -> Vec<&ReplicaStatus> {
    status.replicas.iter().filter_map(|(_, status)| status.as_ref()).collect()
}

/// The replica that has executed the most, whose word about the venue is the latest.
pub(crate) fn foremost(status: &ClusterStatus) -> Option<&ReplicaStatus> {
    let sound = reachable(status).into_iter().filter(|it| it.role != ReplicaRole::Diverged);
    sound.max_by_key(|it| it.pulse.executed)
}

/// The members, even those that the gateway's cluster file lacks.
pub(crate) fn members(status: &ClusterStatus) -> BTreeSet<NodeId> {
    match foremost(status).filter(|it| !it.voters.is_empty()) {
        Some(it) => it.voters.iter().chain(&it.observers).copied().collect(),
        None => status.replicas.iter().map(|(id, _)| *id).collect(),
    }
}

/// The members and the configured replicas, each with its status if it is reachable.
pub(crate) fn listed(status: &ClusterStatus) -> BTreeMap<NodeId, Option<&ReplicaStatus>> {
    let configured = status.replicas.iter().map(|(id, status)| (*id, status.as_ref()));
    members(status).into_iter().map(|id| (id, None)).chain(configured).collect()
}

/// How a replica that answers falls short of the rest. In an outage all wait, which is no news.
pub(crate) fn shortfall(replica: &ReplicaStatus, status: &ClusterStatus) -> Option<String> {
    if outage(status).is_some() && replica.role != ReplicaRole::Rejoining {
        return None;
    }
    let lag = span_text(Millis(replica.pulse.lag_ms.into()));
    match &replica.waiting_for {
        Some(what) => Some(format!("it is {lag} behind, and waits for {what}")),
        None => (replica.pulse.lag_ms > LAG_MAX_MS || replica.role == ReplicaRole::Rejoining)
            .then(|| format!("it is {lag} behind")),
    }
}

fn rules_waiting(status: &ClusterStatus) -> Option<Trouble> {
    let newest = |it: &Option<&ReplicaStatus>| it.map(|it| it.newest_rules);
    let (all, foremost) = (listed(status), foremost(status)?);
    let rules = foremost.voters.iter().map(|id| newest(&all[id])).min()??;
    let detail =
        format!("every voter has rules {rules}, which wait for `kestrel cluster activate`");
    (rules > foremost.pulse.rules).then(|| Trouble::new("rules_waiting", vec![], detail))
}

fn no_leader(status: &ClusterStatus) -> Option<String> {
    status.leader.is_none().then(|| "no leader has a majority".into())
}

fn no_blocks(status: &ClusterStatus) -> Option<String> {
    (status.head.is_none() || status.head_age_ms > SILENCE_MAX_MS)
        .then(|| format!("no block has arrived for {}", span_text(Millis(status.head_age_ms))))
}

fn stale_marks(status: &ClusterStatus) -> Option<String> {
    let vitals = &foremost(status).filter(|it| it.vitals.stale_markets > 0)?.vitals;
    let more = match (vitals.stale_markets as usize).saturating_sub(vitals.stale_names.len()) {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    let names = vitals.stale_names.join(", ");
    Some(format!(
        "no fresh price for {names}{more}: new risk is rejected, and positions count at their worst"
    ))
}

/// What the guards on prices are coping with.
fn of_prices(status: &ClusterStatus) -> Vec<Trouble> {
    let Some(ReplicaStatus { vitals, .. }) = foremost(status) else { return Vec::new() };
    let names = vitals.jumping_names.join(", ");
    let jumping = (!names.is_empty()).then(|| {
        let detail = format!("a wild price waits to stand in {names}: nothing trades there");
        Trouble::new("jumping_marks", vec![], detail)
    });
    let keys: Vec<_> = vitals.silent_oracles.iter().map(|key| format!("key {key}")).collect();
    let silent = (!keys.is_empty()).then(|| {
        let detail = format!("no price from {}: restart its feeder, or revoke it", keys.join(", "));
        Trouble::new("oracle_silent", vec![], detail)
    });
    jumping.into_iter().chain(silent).collect()
}

fn calls_stuck(status: &ClusterStatus) -> Option<String> {
    let ReplicaStatus { vitals, queued_calls, .. } = foremost(status)?;
    let wait = span_text(Millis(vitals.call_wait_ms));
    (vitals.call_wait_ms > CALL_WAIT_MAX_MS)
        .then(|| format!("the oldest of {queued_calls} queued calls has waited for {wait}"))
}

fn bad_debt(status: &ClusterStatus) -> Option<String> {
    let text = "the venue is in debt: `kestrel venue` shows how much, and `admin insure` repays it";
    foremost(status)?.vitals.has_bad_debt.then(|| text.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{BlockHead, node_wire::Alarm};

    /// The troubles of three healthy replicas, after a change.
    fn found(change: impl FnOnce(&mut ClusterStatus, &mut [ReplicaStatus])) -> Vec<String> {
        let voters: Vec<_> = (1..=3).map(NodeId).collect();
        let role = ReplicaRole::Follower;
        let replica =
            |&id| ReplicaStatus { id, role, voters: voters.clone(), ..Default::default() };
        let mut replicas: Vec<_> = voters.iter().map(replica).collect();
        replicas[0].pulse.executed.number.0 = 1;
        let (leader, head) = (Some(NodeId(1)), Some(BlockHead::default()));
        let mut status = ClusterStatus { leader, head, ..ClusterStatus::default() };
        change(&mut status, &mut replicas);
        status.replicas.extend(replicas.into_iter().map(|it| (it.id, Some(it))));
        let word = |it: Trouble| it.replicas.iter().fold(it.name, |all, id| format!("{all} {id}"));
        troubles(&status).into_iter().map(word).collect()
    }

    #[test]
    fn each_kind_of_trouble_shows_by_itself() {
        assert_eq!(found(|_, _| {}), [""; 0]);
        assert_eq!(found(|status, _| status.leader = None), ["no_leader"]);
        assert_eq!(found(|status, _| status.head_age_ms = 2_001), ["no_blocks"]);
        assert_eq!(found(|_, all| all[0].vitals.stale_markets = 1), ["stale_marks"]);
        let jump = |it: &mut ReplicaStatus| it.vitals.jumping_names.push("A".into());
        assert_eq!(found(|_, all| jump(&mut all[0])), ["jumping_marks"]);
        let silence = |it: &mut ReplicaStatus| it.vitals.silent_oracles.push(Default::default());
        assert_eq!(found(|_, all| silence(&mut all[0])), ["oracle_silent"]);
        assert_eq!(found(|_, all| all[0].vitals.call_wait_ms = 6_000), ["calls_stuck"]);
        assert_eq!(found(|_, all| all[0].vitals.has_bad_debt = true), ["bad_debt"]);
        assert_eq!(found(|_, all| all[1].pulse.lag_ms = 2_001), ["replica_behind 2"]);
        assert_eq!(found(|_, all| all[1].waiting_for = Some("x".into())), ["replica_behind 2"]);
    }

    #[test]
    fn newer_rules_wait_only_once_every_voter_has_them() {
        let upgrade = |it: &mut ReplicaStatus| it.newest_rules.0 += 1;
        assert_eq!(found(|_, all| all[..2].iter_mut().for_each(upgrade)), [""; 0]);
        assert_eq!(found(|_, all| all.iter_mut().for_each(upgrade)), ["rules_waiting"]);
    }

    #[test]
    fn the_members_count_and_not_the_cluster_file() {
        assert_eq!(found(|_, all| all[0].voters.push(NodeId(4))), ["replica_down 4"]);
        assert_eq!(found(|status, _| status.replicas.push((NodeId(4), None))), [""; 0]);
    }

    #[test]
    fn what_a_laggard_remembers_of_the_venue_is_no_trouble() {
        assert_eq!(found(|_, all| all[2].vitals.stale_markets = 1), [""; 0]);
    }

    #[test]
    fn an_alarm_of_any_kind_shows_once_with_all_who_raise_it() {
        let alarm = Alarm { name: "from_a_newer_build".into(), detail: "x".into() };
        let raise = |it: &mut ReplicaStatus| it.alarms.push(alarm.clone());
        assert_eq!(found(|_, all| all[1..].iter_mut().for_each(raise)), ["from_a_newer_build 2 3"]);
    }
}
