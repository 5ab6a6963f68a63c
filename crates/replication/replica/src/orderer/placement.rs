//! Finds the voter under which clients would [wait](super::wait) least, and says when to make way for it.
//!
//! The leader is judged by what orders meet: gateways' probes travel among their requests, and entries are timed
//! until a majority has them. Gateways report through every replica, since the way to the leader may be what fails.
//!
//! A busy machine must not look like a far one, and leading itself makes a replica busier. So only the steady part of
//! the leader's round trips counts as distance, and it is excused some of the rest. A hand-over has a cost too, so the
//! leader stays until staying has cost clients as much.

use super::tries::{Counts, LONE_PATIENCE, Probation};
use super::wait::{Flaw, Wait, Work};
use crate::stage::LinkId;
use kestrel_types::{NodeId, RoundTrip, node_wire::Distances};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, collections::VecDeque, time::Duration};

pub(super) const JUDGE_EVERY: Duration = Duration::from_millis(200);
/// A voter is better if it saves this much, and a quarter of the leader's way.
const GAIN_MIN: Duration = Duration::from_millis(10);
/// What it must have saved in all, in verdicts in a row: as much as 15 ms for five seconds.
const GAINS_MIN: Duration = Duration::from_millis(375);
/// Ten seconds' worth of large gains.
const GAINS_OVERDUE: Duration = Duration::from_millis(1_500);
/// Each failed handover doubles that.
const DOUBLINGS_MAX: u32 = 8;
/// One hiccup shows in every verdict of the next second, so none counts for more than this, and it takes
/// three in a row. Lag shows only while it lasts, and counts in full.
const GAIN_COUNTED_MAX: Duration = Duration::from_millis(30);
/// From taking over, or from a try at handing over, to the next try. Nothing is logged during one.
const TENURE: Duration = Duration::from_secs(1);
/// The verdicts over which the log's wait is averaged.
const LOG_WAITS_KEPT: usize = 5;
/// If entries arrive sooner, it is for slow disks that the log has no room.
const TRANSIT_MIN: Duration = Duration::from_millis(25);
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
    /// The [tries](super::tries) that would have led to it.
    pub tries: Counts,
    pub is_overdue: bool,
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
    /// By the replica that a report came to, and its link there. Each gateway counts about as often as another.
    gateways: BTreeMap<(NodeId, LinkId), (Duration, Distances)>,
    /// At the last verdicts: the log's transit, and how long requests had waited for room on its links.
    log_waits: VecDeque<[Duration; 2]>,
    voters: BTreeMap<NodeId, Voter>,
    /// Until then, its last boundary may include work that followers never do.
    boundary_differs_until: Duration,
    stays_until: Duration,
    /// Until then, requests may have been left on their links for want of execution.
    execution_binds_until: Duration,
    shared: Probation,
    lone: Probation,
    /// From the leader to its peers.
    pub round_trips: BTreeMap<NodeId, RoundTrip>,
    pub fills_links: bool,
    /// Whether orders queue on its links, as they did on those of the leaders before it.
    pub has_spent_tries: bool,
    /// As of the last verdict.
    pub waits: BTreeMap<NodeId, Wait>,
}

fn fresh<T: Copy>(now: Duration, report: Option<(Duration, T)>) -> Option<T> {
    report.filter(|(at, _)| now < *at + REPORT_LIFE).map(|(_, it)| it)
}

fn trip(gateway: &Distances, id: NodeId, part: fn(RoundTrip) -> Duration) -> Duration {
    let trip = gateway.round_trips.iter().find(|it| it.0 == id);
    trip.map_or(TIME_MAX, |it| part(it.1).min(TIME_MAX))
}

fn usual(trip: RoundTrip) -> Duration {
    trip.usual
}

/// Queues come and go, so a round trip that varies much says little of the distance.
fn steady(trip: RoundTrip) -> Duration {
    trip.least.saturating_sub(trip.usual.saturating_sub(trip.least))
}

fn gain_min(present: Wait) -> Duration {
    GAIN_MIN.max(present.way / 4)
}

impl Placement {
    /// For a leader that so many [tries](super::tries) have led to.
    pub fn new(now: Duration, tries: Counts) -> Self {
        let [shared, lone] = [tries.shared, tries.lone].map(|it| Probation::new(now, it));
        Self { stays_until: now + TENURE, shared, lone, ..Self::default() }
    }

    /// Notes how long entries take to a majority beyond a round trip, and how long requests wait to be let in.
    pub fn log_waits(&mut self, transit: Duration, for_room: Duration) {
        self.log_waits.truncate(LOG_WAITS_KEPT - 1);
        self.log_waits.push_front([transit, for_room].map(|it| it.min(TIME_MAX)));
    }

    /// Notes that requests wait for execution, so that better links would gain them nothing.
    pub fn execution_binds(&mut self, now: Duration) {
        self.execution_binds_until = now + REPORT_LIFE;
    }

    pub fn hear_gateway(&mut self, now: Duration, link: (NodeId, LinkId), distances: Distances) {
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
    fn way(&self, to_gateway: impl Fn(&Distances) -> Duration, to_majority: Duration) -> Duration {
        let (mut sum_us, mut weights) = (0, 0);
        for (_, gateway) in self.gateways.values() {
            let weight = u128::from(gateway.bytes_per_s) + 1;
            sum_us += weight * to_gateway(gateway).as_micros();
            weights += weight;
        }
        sum_us.checked_div(weights).map_or(Duration::ZERO, |mean_us| {
            Duration::from_micros(mean_us as u64) + to_majority.min(TIME_MAX)
        })
    }

    /// How far a gateway is from the leader whatever its link there does: no further than by way of another replica.
    fn distance(&self, gateway: &Distances, leader: NodeId) -> Duration {
        let others = gateway.round_trips.iter();
        let trips = others.filter_map(|(id, it)| Some(it.least + self.round_trips.get(id)?.least));
        trips.fold(trip(gateway, leader, steady), Duration::min)
    }

    /// The leader's way and queues: by distance alone, with what all orders meet on top, and with what any do.
    fn own_links(&self, leader: NodeId, to_majority: Duration) -> [(Duration, Duration); 3] {
        let distance = self.way(|it| self.distance(it, leader), to_majority);
        let mean = |at: usize| {
            self.log_waits.iter().map(|it| it[at]).sum::<Duration>() / LOG_WAITS_KEPT as u32
        };
        let log = mean(0) + if mean(0) >= TRANSIT_MIN { mean(1) } else { Duration::ZERO };
        let [shared, any] = [true, false].map(|is_shared| {
            let [way, usual] = [steady, usual].map(|part| {
                let excess =
                    |it: &_| trip(it, leader, part).saturating_sub(self.distance(it, leader));
                match is_shared {
                    true => {
                        distance
                            + self
                                .gateways
                                .values()
                                .map(|it| excess(&it.1))
                                .min()
                                .unwrap_or_default()
                    }
                    false => self.way(|it| trip(it, leader, part), to_majority),
                }
            });
            (way, usual.saturating_sub(way) + log)
        });
        [(distance, Duration::ZERO), shared, any]
    }

    /// The leader's wait, as far as that is held against it, and the tries that would lead to a successor.
    fn present(&mut self, now: Duration, leader: NodeId, own: Fitness) -> (Wait, Counts) {
        let followers = self.waits.iter().filter(|(id, _)| **id != leader).map(|(_, it)| *it);
        let followers = Vec::from_iter(followers);
        let links = self.own_links(leader, own.to_majority.least);
        let waits = links.map(|(way, queues)| Wait { way, queues, ..self.waits[&leader] });
        self.waits.insert(leader, waits[2]);
        let [mut distance, shared, any] = waits.map(|it| it.excused(&followers));
        let gain_min = gain_min(distance);
        // Where the log fills a link that small messages share, their round trips include its queue.
        let is_log_slow = self.log_waits.iter().any(|it| it[0] >= TRANSIT_MIN) || self.fills_links;
        let is_shared = is_log_slow || shared.links() >= distance.links() + gain_min;
        let is_lone = any.links() >= shared.links() + gain_min;
        let counts = now >= self.execution_binds_until;
        let blames_shared = self.shared.blames(now, is_shared, Duration::ZERO) && counts;
        let blames_lone = self.lone.blames(now, is_lone, LONE_PATIENCE) && counts;
        self.has_spent_tries = !blames_shared && self.shared.tries > 1 && shared.queues >= gain_min;
        if is_log_slow {
            let trips =
                self.voters.keys().filter_map(|id| Some(self.fitness(now, *id)?.to_majority));
            let least = trips.map(|it| it.usual).fold(own.to_majority.least, Duration::min);
            distance.way = distance.way.saturating_sub(own.to_majority.least - least);
        }
        let tries = Counts {
            shared: self.shared.tries.saturating_add(blames_shared.into()),
            lone: self.lone.tries.saturating_add(blames_lone.into()),
        };
        (
            if blames_lone {
                any
            } else if blames_shared {
                shared
            } else {
                distance
            },
            tries,
        )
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
            let wait = Wait {
                way: self.way(|it| trip(it, id, usual), fitness.to_majority.usual),
                queues: Duration::ZERO,
                pauses: 2 * fitness.pause.min(TIME_MAX),
                work: own_work.map(|own| self.work(now, id).unwrap_or(own)).unwrap_or_default(),
                lag: lag.map_or(LAG_MAX, |lag| lag.min(LAG_MAX)),
            };
            Some((id, wait))
        });
        let waits = waits.collect();
        let last_lag = std::mem::replace(&mut self.waits, waits).get(&leader).map(|it| it.lag);
        let Some(own) = self.fitness(now, leader) else { return Vec::new() };
        let (mut present, tries) = self.present(now, leader, own);
        // When all catch up at once, some follower is level a moment sooner.
        let caught_up = last_lag.unwrap_or_default().saturating_sub(self.waits[&leader].lag);
        present.lag = present.lag.saturating_sub(caught_up);

        let mut due = Vec::new();
        for (&id, voter) in self.voters.iter_mut().filter(|(id, _)| **id != leader) {
            let gains = std::mem::take(&mut voter.gains);
            let Some((wait, fitness)) = self.waits.get(&id).zip(fresh(now, voter.fitness)) else {
                continue;
            };
            let gain = present.total().saturating_sub(wait.total());
            if gain < gain_min(present) {
                continue;
            }
            voter.gains = gains + gain.min(GAIN_COUNTED_MAX + present.lag);
            if voter.gains >= GAINS_MIN * (1 << voter.offers) && now >= self.stays_until {
                let (flaw, is_willing) = (present.flaw_beside(*wait), fitness.is_willing);
                let is_overdue = voter.gains >= GAINS_OVERDUE;
                due.push(Better { id, gain, flaw, is_willing, is_overdue, tries });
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
