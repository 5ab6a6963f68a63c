//! Finds the voter under which clients would [wait](super::wait) least, and says when to make way for it.
//!
//! A busy machine must not look like a far one, and leading itself makes a replica busier. So the leader
//! is judged by its shortest round trips and the others by their usual ones, and it is excused some of the
//! rest. A hand-over has a cost too, so the leader stays until staying has cost clients as much.

use super::wait::{Flaw, Wait, Work};
use crate::stage::LinkId;
use kestrel_types::{NodeId, RoundTrip, node_wire::Distances};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

pub(super) const JUDGE_EVERY: Duration = Duration::from_millis(200);
/// A voter is better if it saves this much, and a quarter of the leader's way.
const GAIN_MIN: Duration = Duration::from_millis(10);
/// What it must have saved in all, in verdicts in a row: as much as 15 ms for five seconds.
const GAINS_MIN: Duration = Duration::from_millis(375);
/// Each failed handover doubles that.
const DOUBLINGS_MAX: u32 = 8;
/// One hiccup shows in every verdict of the next second, so none counts for more than this, and it takes
/// three in a row. Lag shows only while it lasts, and counts in full.
const GAIN_COUNTED_MAX: Duration = Duration::from_millis(30);
/// From taking over, or from a try at handing over, to the next try. Nothing is logged during one.
const TENURE: Duration = Duration::from_secs(1);
/// Full links came with the lead unless they have had room for this long since.
const RELIEF: Duration = Duration::from_secs(10);
/// How long a gateway's or a follower's word counts.
const REPORT_LIFE: Duration = Duration::from_millis(2_500);
/// No time counts for more, and a replica that a gateway does not reach is this far from it.
const TIME_MAX: Duration = Duration::from_secs(2);
/// The lag of a voter that is unfit to lead.
const LAG_MAX: Duration = Duration::from_secs(10);

/// What a voter knows of how it would do as the leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fitness {
    pub to_majority: RoundTrip,
    /// How long a message that came at any moment of the last second would have waited for it to run.
    pub pause: Duration,
    /// Whether it is level, and has not given up the lead of late.
    pub is_willing: bool,
}

/// A voter that has been better than the leader for long enough.
#[derive(Clone, Copy, Debug)]
pub(super) struct Better {
    pub id: NodeId,
    pub gain: Duration,
    pub flaw: Flaw,
    pub is_willing: bool,
}

impl Better {
    pub fn describe(&self, leader: NodeId) -> String {
        let (id, gain_ms, flaw) = (self.id, self.gain.as_millis(), self.flaw.describe());
        match self.flaw {
            Flaw::Behind => format!("replica {leader} {flaw}"),
            _ => format!(
                "orders wait {gain_ms} ms less under replica {id}, as replica {leader} {flaw}"
            ),
        }
    }
}

/// What the leader knows of one voter, itself included.
#[derive(Default)]
struct Voter {
    fitness: Option<(Duration, Fitness)>,
    /// Replicas of link version 6 tell of none, and are taken to work like the leader.
    work: Option<(Duration, Work)>,
    /// What it would have saved, since it last was no better.
    gains: Duration,
    /// How often it has been offered the lead, and has not taken it.
    offers: u32,
}

/// What a leader has heard in its term.
#[derive(Default)]
pub(super) struct Placement {
    gateways: BTreeMap<LinkId, (Duration, Distances)>,
    /// From the leader to its peers.
    pub round_trips: BTreeMap<NodeId, RoundTrip>,
    voters: BTreeMap<NodeId, Voter>,
    /// Until then, its last boundary may include work that followers never do.
    boundary_differs_until: Duration,
    stays_until: Duration,
    /// Until then, full links would have been as full under the leader that handed over.
    inherits_until: Duration,
    has_inherited_full_links: bool,
    /// As of the last verdict.
    pub waits: BTreeMap<NodeId, Wait>,
}

fn fresh<T: Copy>(now: Duration, report: Option<(Duration, T)>) -> Option<T> {
    report.filter(|(at, _)| now < *at + REPORT_LIFE).map(|(_, it)| it)
}

impl Placement {
    pub fn new(now: Duration, was_handed_over: bool) -> Self {
        let inherits_until = if was_handed_over { now + RELIEF } else { Duration::ZERO };
        Self { stays_until: now + TENURE, inherits_until, ..Self::default() }
    }

    /// Notes that the log fills the leader's links, so that its round trips include their queues.
    pub fn links_are_full(&mut self, now: Duration) {
        if now < self.inherits_until {
            (self.inherits_until, self.has_inherited_full_links) = (now + RELIEF, true);
        }
    }

    pub fn hear_gateway(&mut self, now: Duration, link: LinkId, distances: Distances) {
        self.gateways.insert(link, (now, distances));
    }

    pub fn hear_fitness(&mut self, now: Duration, id: NodeId, fitness: Fitness) {
        self.voters.entry(id).or_default().fitness = Some((now, fitness));
    }

    pub fn hear_work(&mut self, now: Duration, id: NodeId, work: Work) {
        self.voters.entry(id).or_default().work = Some((now, work));
    }

    /// Notes that the leader has begun a call that did not fit in its window.
    pub fn trial_overran(&mut self, now: Duration) {
        self.boundary_differs_until = now + Duration::from_millis(1_500);
    }

    /// The mean round trip to the gateways by their traffic, and that to a majority. Without any
    /// gateway, no place is better than another.
    fn way(
        &self,
        to_gateway: impl Fn(&Distances) -> Option<Duration>,
        to_majority: Duration,
    ) -> Duration {
        let (mut sum_us, mut weights) = (0, 0);
        for (_, gateway) in self.gateways.values() {
            let weight = u128::from(gateway.bytes_per_s) + 1;
            sum_us += weight * to_gateway(gateway).unwrap_or(TIME_MAX).min(TIME_MAX).as_micros();
            weights += weight;
        }
        sum_us.checked_div(weights).map_or(Duration::ZERO, |mean_us| {
            Duration::from_micros(mean_us as u64) + to_majority.min(TIME_MAX)
        })
    }

    /// A gateway's probes to the leader queue behind its requests, as they would under any leader. So the
    /// leader is no further from it than by way of another replica.
    fn shortest_trip(&self, gateway: &Distances, leader: NodeId) -> Option<Duration> {
        let trips = gateway.round_trips.iter().filter_map(|(id, trip)| match *id == leader {
            true => Some(trip.least),
            false => Some(trip.least + self.round_trips.get(id)?.least),
        });
        trips.min()
    }

    /// One try shows whether another replica's links carry more. If they fill too, so would the next one's.
    fn own_trip_to_majority(&self, now: Duration, own: Fitness) -> Duration {
        let is_excused = self.has_inherited_full_links && now < self.inherits_until;
        let all = self.voters.keys().filter_map(|id| self.fitness(now, *id));
        let trips = all.filter(|_| is_excused).map(|it| it.to_majority.usual);
        trips.fold(own.to_majority.least, Duration::min)
    }

    fn work(&self, now: Duration, id: NodeId) -> Option<Duration> {
        let Work { block, boundary } = fresh(now, self.voters.get(&id)?.work)?;
        let boundary = if now < self.boundary_differs_until { Duration::ZERO } else { boundary };
        Some(block.min(TIME_MAX) + boundary.min(TIME_MAX))
    }

    fn fitness(&self, now: Duration, id: NodeId) -> Option<Fitness> {
        fresh(now, self.voters.get(&id)?.fitness)
    }

    /// Gives a verdict on the voters in `lags`, where one that is unfit to lead has none. Returns those
    /// that are due the lead, the best first. One that is willing comes before any that is not.
    pub fn judge(
        &mut self,
        now: Duration,
        leader: NodeId,
        lags: &BTreeMap<NodeId, Option<Duration>>,
    ) -> Vec<Better> {
        self.gateways.retain(|_, (at, _)| now < *at + REPORT_LIFE);
        self.voters.retain(|id, _| lags.contains_key(id));
        let own_work = self.work(now, leader);
        let waits = lags.iter().filter_map(|(&id, lag)| {
            let fitness = self.fitness(now, id)?;
            let trip = |to: &Distances| Some(to.round_trips.iter().find(|it| it.0 == id)?.1.usual);
            let wait = Wait {
                way: self.way(trip, fitness.to_majority.usual),
                pauses: 2 * fitness.pause.min(TIME_MAX),
                work: own_work.map(|own| self.work(now, id).unwrap_or(own)).unwrap_or_default(),
                lag: lag.map_or(LAG_MAX, |lag| lag.min(LAG_MAX)),
            };
            Some((id, wait))
        });
        self.waits = waits.collect();
        let Some(own) = self.fitness(now, leader) else { return Vec::new() };
        let followers = self.waits.iter().filter(|(id, _)| **id != leader).map(|(_, it)| *it);
        let to_majority = self.own_trip_to_majority(now, own);
        let way = self.way(|gateway| self.shortest_trip(gateway, leader), to_majority);
        let present = Wait { way, ..self.waits[&leader] }.excused(&Vec::from_iter(followers));

        let mut due = Vec::new();
        for (&id, voter) in self.voters.iter_mut().filter(|(id, _)| **id != leader) {
            let gains = std::mem::take(&mut voter.gains);
            let Some((wait, fitness)) = self.waits.get(&id).zip(fresh(now, voter.fitness)) else {
                continue;
            };
            let gain = present.total().saturating_sub(wait.total());
            if gain < GAIN_MIN.max(present.way / 4) {
                continue;
            }
            voter.gains = gains + gain.min(GAIN_COUNTED_MAX + present.lag);
            if voter.gains >= GAINS_MIN * (1 << voter.offers) && now >= self.stays_until {
                let (flaw, is_willing) = (present.flaw_beside(*wait), fitness.is_willing);
                due.push(Better { id, gain, flaw, is_willing });
            }
        }
        // A follower's word says nothing of its disk, so those that fail to take the lead take turns.
        due.sort_by_key(|it| (!it.is_willing, self.voters[&it.id].offers, Reverse(it.gain)));
        due
    }

    /// Notes a try at handing over. If that works, the term ends.
    pub fn offered(&mut self, now: Duration, to: NodeId) {
        self.stays_until = now + TENURE;
        self.voters.values_mut().for_each(|it| it.gains = Duration::ZERO);
        let offers = &mut self.voters.entry(to).or_default().offers;
        *offers = DOUBLINGS_MAX.min(*offers + 1);
    }
}

#[cfg(test)]
mod tests;
