//! What is wrong with a cluster. `kestrel status`, the metrics and the console all show this list.

use crate::{Market, Sight, agreement};
use kestrel_types::client_wire::ClusterStatus;
use kestrel_types::decimal::Scale;
use kestrel_types::node_wire::{FundVitals, ReplicaRole, ReplicaStatus, Shortage, Vitals};
use kestrel_types::{Atoms, BLOCK_MS, MarketStatus, Millis, NodeId, Trust, span_text};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A gateway that has passed on no block for this long has stopped serving.
const SILENCE_MAX_MS: u64 = 2_000;
/// A replica that is further behind is not level. Statuses are a few blocks apart by themselves.
const LAG_MAX_MS: u64 = 1_000;
/// The most markets that one trouble names.
const NAMES_MAX: usize = 5;
/// A call normally waits for up to two seconds.
const CALL_WAIT_MAX_MS: u64 = 5_000;

/// One thing that an operator should look at. A gateway finds these by itself, and adds the replicas' alarms.
///
/// - `no_leader`: No leader has a majority, so orders are refused. `kestrel status` says what each replica waits
///   for.
/// - `no_blocks`: The gateway has passed on no block for 2 s, or gets them over 2 s late.
/// - `rules_too_old`: The venue refuses every request until you run `kestrel cluster activate`.
/// - `no_answers`: Blocks arrive, but the gateway cannot read the markets.
/// - `no_room`: Too few voters have room for their records, so new orders are refused. Add space.
/// - `markets_closed`: A market is halted or takes only cancels, or there is no market.
/// - `stale_marks`: A market has no fresh price. The first five such markets are named. Restart their feeder.
/// - `jumping_marks`: A wild price waits to be confirmed, and nothing trades in its market.
/// - `oracle_silent`: One of a market's oracles has stopped pricing it. Restart that feeder, or revoke its key.
/// - `calls_stuck`: The oldest queued call to a program has waited over 5 s.
/// - `bad_debt`: The venue is in debt, or cannot yet return what it has withheld from withdrawals. The text says
///   how much `kestrel admin insure` must add.
/// - `fund_draining`: The insurance fund has lost over a quarter of its peak since the last `kestrel admin insure`.
///   Insuring any amount accepts its new size.
/// - `fund_drained`: The fund has a tenth of that peak or less. The next bankruptcy may close healthy traders'
///   positions.
/// - `gateway_down`: A gateway takes no new client, or has no leader or blocks. Gateways check each other, so let
///   them reach each other's client port.
/// - `replica_down`: The gateway does not hear from a member, or its cluster file lacks that member.
/// - `replica_behind`: A replica is cut off, does not serve, or is over 1 s behind its own log or the other
///   replicas.
/// - `hash_differs`: A replica's hash of the state differs from that of most others.
/// - `rules_waiting`: Every voter has newer rules, which wait for `kestrel cluster activate`.
/// - `overloaded`: The gateway refuses requests for overload. Only its own console and metrics show this.
/// - `gateway_clock`: The gateway's clock is over 5 s off. Only its own console and metrics show this.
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

/// The trouble of [`Sight::gateways_down`].
pub(crate) const GATEWAY_DOWN: &str = "gateway_down";

type Check = fn(&Sight) -> Option<String>;

pub(crate) const OF_THE_VENUE: [(&str, Check); 10] = [
    ("no_leader", |it| no_leader(&it.status)),
    ("no_blocks", |it| no_blocks(&it.status)),
    ("rules_too_old", |it| rules_too_old(&it.status)),
    ("no_answers", no_answers),
    ("no_room", |it| no_room(&it.status)),
    ("markets_closed", markets_closed),
    ("stale_marks", |it| stale_marks(&it.status)),
    ("jumping_marks", jumping_marks),
    ("calls_stuck", |it| calls_stuck(&it.status)),
    ("bad_debt", |it| bad_debt(&it.status)),
];

const AHEAD_OF_HARM: [(&str, Check); 5] = [
    ("fund_drained", |it| fund_drained(&it.status)),
    ("fund_draining", |it| fund_draining(&it.status)),
    (GATEWAY_DOWN, gateway_down),
    ("oracle_silent", |it| oracle_silent(&it.status)),
    ("rules_waiting", |it| rules_waiting(&it.status)),
];

/// Everything that is seen to be wrong, the gravest first.
pub fn troubles(sight: &Sight) -> Vec<Trouble> {
    let status = &sight.status;
    let checks = OF_THE_VENUE.iter().chain(&AHEAD_OF_HARM);
    let checked =
        checks.filter_map(|(name, check)| Some(Trouble::new(name, vec![], check(sight)?)));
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
    let mut troubles: Vec<_> = checked.chain(shared).collect();
    troubles.sort_by_key(|trouble| !trouble.grave);
    troubles
}

/// Why a gateway is out of touch with a running venue, if it is.
pub fn outage(status: &ClusterStatus) -> Option<String> {
    no_leader(status).or_else(|| no_blocks(status))
}

/// Why a gateway refuses every request, if it does.
pub(crate) fn refusal(status: &ClusterStatus) -> Option<String> {
    outage(status).or_else(|| rules_too_old(status))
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

/// The status with the truest word on the call queue. A replica that has just restarted counts
/// waits from then, and one that lags has calls which the others have settled.
pub(crate) fn call_queue(status: &ClusterStatus) -> Option<&ReplicaStatus> {
    let mut sound = reachable(status);
    sound.retain(|it| it.role != ReplicaRole::Diverged);
    let level = agreement::keeping_up(&sound);
    level.max_by_key(|it| (it.hindrance.is_none(), it.vitals.call_wait_ms))
}

/// How a replica that answers falls short of the rest.
pub(crate) fn shortfall(replica: &ReplicaStatus, status: &ClusterStatus) -> Option<String> {
    let ahead = foremost(status).map_or(0, |it| it.pulse.executed.number.0);
    let behind_ms = ahead.saturating_sub(replica.pulse.executed.number.0) * BLOCK_MS;
    let is_rejoining = replica.role == ReplicaRole::Rejoining;
    let (lag_ms, awaited, serves) = match outage(status) {
        // All then wait for each other and fall behind the clock, which is no news.
        Some(_) if !is_rejoining => (behind_ms, &replica.hindrance, true),
        Some(_) => (behind_ms, &replica.waiting_for, false),
        // Its own word for its lag stands still when it does.
        None => (
            behind_ms.max(replica.pulse.lag_ms.into()),
            &replica.waiting_for,
            replica.pulse.serves && !is_rejoining,
        ),
    };
    let lag = (replica.pulse.has_state() && lag_ms > LAG_MAX_MS)
        .then(|| format!("is {} behind", span_text(Millis(lag_ms))));
    let wait = awaited.as_ref().map(|what| format!("waits for {what}"));
    let wait = wait.or((!serves).then(|| "does not serve".into()));
    let has_moved_on = |other: &&ReplicaStatus| other.pulse.term > replica.pulse.term;
    let is_unaware = outage(status).is_none() && reachable(status).iter().any(has_moved_on);
    let wait = wait.or(is_unaware.then(|| "has not heard of the last election".into()));
    let parts = Vec::from_iter(lag.into_iter().chain(wait));
    (!parts.is_empty()).then(|| format!("it {}", parts.join(", and ")))
}

fn rules_waiting(status: &ClusterStatus) -> Option<String> {
    let newest = |it: &Option<&ReplicaStatus>| it.map(|it| it.newest_rules);
    let (all, foremost) = (listed(status), foremost(status)?);
    let rules = foremost.voters.iter().map(|id| newest(&all[id])).min()??;
    (rules > foremost.pulse.rules).then(|| {
        format!("every voter has rules {rules}, which wait for `kestrel cluster activate`")
    })
}

/// In an outage, the gateway may not have heard of the rules.
fn rules_too_old(status: &ClusterStatus) -> Option<String> {
    let rules = status.rules;
    (rules < status.oldest_rules && outage(status).is_none())
        .then(|| format!("rules {rules} take no requests, until `kestrel cluster activate`"))
}

fn no_leader(status: &ClusterStatus) -> Option<String> {
    status.leader.is_none().then(|| "no leader has a majority".into())
}

fn no_blocks(status: &ClusterStatus) -> Option<String> {
    if status.head.is_none() || status.head_age_ms > SILENCE_MAX_MS {
        return Some(format!("no block has arrived for {}", span_text(Millis(status.head_age_ms))));
    }
    let behind = status.behind();
    (behind.0 > SILENCE_MAX_MS).then(|| format!("blocks arrive {} late", span_text(behind)))
}

pub(crate) fn no_room(status: &ClusterStatus) -> Option<String> {
    let taken = match Shortage::of(reachable(status).into_iter()) {
        Shortage::None => return None,
        Shortage::Risk => "only cancels, withdrawals, prices and orders that reduce a position",
        Shortage::Most => "only cancels and withdrawals",
    };
    Some(format!("too few voters have room for their records, so it takes {taken}"))
}

fn no_answers(sight: &Sight) -> Option<String> {
    (sight.markets.is_none() && outage(&sight.status).is_none())
        .then(|| "blocks arrive, but this gateway gets no answer about the markets".into())
}

/// In an outage no gateway takes orders, which is no news.
fn gateway_down(Sight { status, gateways_down, .. }: &Sight) -> Option<String> {
    let names = Vec::from_iter(gateways_down.iter().map(|id| format!("gateway {id}")));
    (!names.is_empty() && outage(status).is_none())
        .then(|| format!("new clients cannot trade through {}", names.join(", ")))
}

/// The first few of `count` names, if there are any.
fn some_of(names: &[String], count: usize) -> Option<String> {
    let named = names[..names.len().min(NAMES_MAX)].join(", ");
    match count.saturating_sub(names.len().min(NAMES_MAX)) {
        0 => (count > 0).then_some(named),
        more => Some(format!("{named} and {more} more")),
    }
}

fn markets_that(sight: &Sight, are_so: impl Fn(&Market) -> bool) -> Option<String> {
    let markets = sight.markets.iter().flatten().filter(|it| are_so(it));
    let names = Vec::from_iter(markets.map(|it| it.name.clone()));
    some_of(&names, names.len())
}

fn markets_closed(sight: &Sight) -> Option<String> {
    if sight.markets.as_ref()?.is_empty() {
        return Some("there is no market to trade: `kestrel admin list` adds one".into());
    }
    let names = markets_that(sight, |it| it.status != MarketStatus::Open)?;
    Some(format!("no orders are taken in {names}, until `kestrel admin open`"))
}

fn stale_marks(status: &ClusterStatus) -> Option<String> {
    let vitals = &foremost(status)?.vitals;
    let names = some_of(&vitals.stale_names, vitals.stale_markets as usize)?;
    Some(format!(
        "no fresh price for {names}: new risk is rejected, and positions count at their worst"
    ))
}

/// A jump is short, so it counts as soon as either the markets or the status show it.
fn jumping_marks(sight: &Sight) -> Option<String> {
    let names = markets_that(sight, |it| it.trust == Trust::Jumping).or_else(|| {
        let names = &foremost(&sight.status)?.vitals.jumping_names;
        some_of(names, names.len())
    })?;
    Some(format!("a wild price waits to stand in {names}: nothing trades there"))
}

fn oracle_silent(status: &ClusterStatus) -> Option<String> {
    let keys = &foremost(status)?.vitals.silent_oracles;
    let keys = Vec::from_iter(keys.iter().map(|key| format!("key {key}")));
    (!keys.is_empty())
        .then(|| format!("no price from {}: restart its feeder, or revoke it", keys.join(", ")))
}

fn calls_stuck(status: &ClusterStatus) -> Option<String> {
    let ReplicaStatus { vitals, queued_calls, .. } = call_queue(status)?;
    let wait = span_text(Millis(vitals.call_wait_ms));
    // Once an outage is over, the calls that waited through it are about to settle.
    let served_ms =
        vitals.call_wait_blocks.filter(|_| outage(status).is_none()).map(|it| it * BLOCK_MS);
    (served_ms.unwrap_or(vitals.call_wait_ms) > CALL_WAIT_MAX_MS)
        .then(|| format!("the oldest of {queued_calls} queued calls has waited for {wait}"))
}

fn bad_debt(status: &ClusterStatus) -> Option<String> {
    let Vitals { has_bad_debt, fund, .. } = foremost(status)?.vitals;
    let lack = Some(fund.withheld - fund.equity).filter(|it| it.0 > 0);
    let lack = lack.map_or("what `kestrel venue` shows".into(), money);
    has_bad_debt.then(|| format!("the venue is in debt: repay {lack} with `kestrel admin insure`"))
}

fn fund_drained(status: &ClusterStatus) -> Option<String> {
    let FundVitals { equity, peak, has_been_used, .. } = foremost(status)?.vitals.fund;
    let is_drained = (has_been_used || peak.0 > 0) && equity.0 <= peak.0 / 10;
    is_drained
        .then(|| format!("{}, so a bankruptcy falls on sound traders", fund_level(equity, peak)))
}

fn fund_draining(status: &ClusterStatus) -> Option<String> {
    let FundVitals { equity, peak, .. } = foremost(status)?.vitals.fund;
    let is_draining = peak.0 / 10 < equity.0 && equity.0 < peak.0 - peak.0 / 4;
    is_draining.then(|| format!("{}; `kestrel admin insure` adds to it", fund_level(equity, peak)))
}

fn fund_level(equity: Atoms, peak: Atoms) -> String {
    let was = if peak.0 > 0 { format!(", down from {}", money(peak)) } else { String::new() };
    format!("the insurance fund has {}{was}", money(equity.max(Atoms::ZERO)))
}

fn money(amount: Atoms) -> String {
    Scale::MONEY.format(amount.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Verdict;
    use kestrel_types::BlockHead;
    use kestrel_types::node_wire::{Alarm, Pulse};

    /// Three healthy replicas and two open markets, after a change.
    fn seen(change: impl FnOnce(&mut Sight, &mut [ReplicaStatus])) -> Sight {
        let voters: Vec<_> = (1..=3).map(NodeId).collect();
        let (role, pulse) = (ReplicaRole::Follower, Pulse { serves: true, ..Pulse::default() });
        let replica =
            |&id| ReplicaStatus { id, role, pulse, voters: voters.clone(), ..Default::default() };
        let mut replicas: Vec<_> = voters.iter().map(replica).collect();
        replicas[0].pulse.executed.number.0 = 1;
        let (leader, head) = (Some(NodeId(1)), Some(BlockHead::default()));
        let status = ClusterStatus { leader, head, ..ClusterStatus::default() };
        let open = |name: &str| Market {
            name: name.into(),
            status: MarketStatus::Open,
            trust: Trust::Fresh,
        };
        let markets = Some(vec![open("A"), open("B")]);
        let mut sight = Sight { status, markets, gateways_down: vec![] };
        change(&mut sight, &mut replicas);
        sight.status.replicas.extend(replicas.into_iter().map(|it| (it.id, Some(it))));
        sight
    }

    fn found(change: impl FnOnce(&mut ClusterStatus, &mut [ReplicaStatus])) -> Vec<String> {
        let word = |it: Trouble| it.replicas.iter().fold(it.name, |all, id| format!("{all} {id}"));
        troubles(&seen(|sight, all| change(&mut sight.status, all))).into_iter().map(word).collect()
    }

    fn verdict(change: impl FnOnce(&mut Sight, &mut [ReplicaStatus])) -> String {
        let sight = seen(change);
        let Verdict { tone, headline, .. } = Verdict::new(&sight, &troubles(&sight));
        format!("{tone:?} {headline}")
    }

    #[test]
    fn it_takes_orders_only_if_every_market_is_seen_to_trade() {
        let markets = |count: usize, change: fn(&mut Market)| {
            verdict(|it, _| it.markets.iter_mut().flatten().take(count).for_each(change))
        };
        let halt = |it: &mut Market| it.status = MarketStatus::Halted;
        let cancel_only = |it: &mut Market| it.status = MarketStatus::CancelOnly;
        assert_eq!(markets(0, halt), "Good Taking orders");
        assert_eq!(markets(1, halt), "Bad Only 1 of 2 markets trade: markets closed");
        assert_eq!(markets(2, cancel_only), "Bad Not taking orders: markets closed");
        assert_eq!(
            markets(2, |it| it.trust = Trust::Jumping),
            "Bad Not taking orders: jumping marks"
        );
        assert_eq!(markets(1, |it| it.trust = Trust::Stale), "Bad Only 1 of 2 markets trade");
        assert_eq!(verdict(|it, _| it.markets = None), "Bad Not taking orders: no answers");
        let empty = verdict(|it, _| it.markets = Some(vec![]));
        assert_eq!(empty, "Bad Not taking orders: markets closed");
        let leaderless = verdict(|it, _| it.status.leader = None);
        assert_eq!(leaderless, "Bad Not taking orders: no leader has a majority");
        let old = verdict(|it, _| it.status.oldest_rules.0 = it.status.rules.0 + 1);
        assert!(old.starts_with("Bad Not taking orders: rules 1 take no requests"), "{old}");
        assert_eq!(verdict(|_, all| all[0].vitals.has_bad_debt = true), "Bad In trouble: bad debt");
    }

    #[test]
    fn it_takes_no_orders_while_a_majority_is_short_of_room() {
        let alarm = Alarm { name: "records_full".into(), detail: String::new() };
        let short = |count| {
            verdict(|_, all| all[..count].iter_mut().for_each(|it| it.alarms.push(alarm.clone())))
        };
        assert_eq!([1, 2].map(short), ["Slow Taking orders", "Bad Not taking orders: no room"]);
    }

    #[test]
    fn it_is_good_only_if_every_voter_is_level_and_every_gateway_serves() {
        assert_eq!(verdict(|it, _| it.gateways_down.push(2)), "Slow Taking orders");
        assert_eq!(verdict(|_, all| all[2].pulse.serves = false), "Slow Taking orders");
        assert_eq!(found(|_, all| all[1].pulse.lag_ms = 1_001), ["replica_behind 2"]);
        let run_on = |it: &mut ReplicaStatus| it.pulse.executed.number.0 = 11;
        assert_eq!(found(|_, all| all[..2].iter_mut().for_each(run_on)), ["replica_behind 3"]);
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
        let fund = |equity, peak, has_been_used| {
            let (equity, peak) = (Atoms(equity), Atoms(peak));
            found(|_, all| {
                all[0].vitals.fund = FundVitals { equity, peak, has_been_used, ..<_>::default() }
            })
        };
        assert_eq!([fund(0, 0, false), fund(750, 1_000, true)], [[""; 0]; 2]);
        assert_eq!([fund(749, 1_000, true), fund(101, 1_000, true)], [["fund_draining"]; 2]);
        assert_eq!([fund(100, 1_000, true), fund(0, 0, true)], [["fund_drained"]; 2]);
        assert_eq!(found(|_, all| all[1].pulse.lag_ms = 2_001), ["replica_behind 2"]);
        assert_eq!(found(|_, all| all[1].waiting_for = Some("x".into())), ["replica_behind 2"]);
    }

    #[test]
    fn an_outage_names_the_replicas_that_hold_it_up_and_not_those_that_wait_for_them() {
        let named = |change: fn(&mut [ReplicaStatus])| {
            found(|status, all| {
                status.leader = None;
                for it in all.iter_mut() {
                    (it.pulse.lag_ms, it.waiting_for) = (9_000, Some("a majority".into()));
                }
                change(all);
            })[1..]
                .to_vec()
        };
        assert_eq!(named(|_| {}), [""; 0]);
        assert_eq!(named(|all| all[1].hindrance = Some("its disk".into())), ["replica_behind 2"]);
        assert_eq!(named(|all| all[0].pulse.executed.number.0 = 11), ["replica_behind 2 3"]);
    }

    #[test]
    fn calls_are_not_stuck_for_an_outage_that_is_over() {
        let after = |blocks, head_age_ms| {
            found(|status, all| {
                (all[0].vitals.call_wait_ms, all[0].vitals.call_wait_blocks) =
                    (9_000, Some(blocks));
                status.head_age_ms = head_age_ms;
            })
        };
        assert_eq!(after(20, 7_000), ["no_blocks", "calls_stuck"]);
        assert_eq!(after(20, 0), [""; 0]);
        assert_eq!(after(51, 0), ["calls_stuck"]);
    }

    #[test]
    fn a_replica_that_has_just_restarted_does_not_shorten_the_calls_wait() {
        assert_eq!(found(|_, all| all[1].vitals.call_wait_ms = 6_000), ["calls_stuck"]);
    }

    #[test]
    fn the_wait_that_a_replica_told_before_it_caught_up_does_not_count() {
        let caught_up = found(|_, all| {
            all[0].hashes.push((kestrel_types::Boundary(2), Default::default()));
            all[1].vitals.call_wait_ms = 6_000;
        });
        assert_eq!(caught_up, [""; 0]);
    }

    #[test]
    fn a_replica_that_has_missed_an_election_is_behind_at_once() {
        let elect = |_: &mut _, all: &mut [ReplicaStatus]| {
            (all[0].pulse.term, all[1].pulse.term) = (9, 9);
        };
        assert_eq!(found(elect), ["replica_behind 3"]);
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
