//! What a replica measures of itself: how far its peers are, and how long it goes without running.

use super::placement::Fitness;
use kestrel_log::Membership;
use kestrel_types::{NodeId, RoundTrip, RoundTrips};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The orderer asks to run every 20 ms, so a gap that is longer than this is a pause.
const PAUSE_MIN: Duration = Duration::from_millis(30);
/// The time over which pauses are averaged.
const WATCHED: Duration = Duration::from_secs(1);
/// A peer that has not answered for this long is at no known distance.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// One that has lost the lead does not ask for it for this long, and twice as long after each time.
/// If it keeps failing, or if leading is what slows a replica down, the lead so comes to rest.
const REST: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 8;
/// This long after a rest, the next is a short one again.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// The time for which a replica that has lost the lead is not chosen again.
#[derive(Default)]
struct Rest {
    until: Duration,
    count: u32,
}

impl Rest {
    fn begin(&mut self, now: Duration) {
        if now > self.until + FORGIVEN_AFTER {
            self.count = 0;
        }
        self.until = now + REST * (1 << self.count);
        self.count = DOUBLINGS_MAX.min(self.count + 1);
    }
}

/// The rests of leaders that went without handing over. One that crashed has forgotten its own.
#[derive(Default)]
pub(super) struct FallenLeaders {
    last: Option<NodeId>,
    rests: BTreeMap<NodeId, Rest>,
}

impl FallenLeaders {
    pub fn see(&mut self, now: Duration, leader: NodeId, was_handed_over: bool) {
        if let Some(last) = self.last.replace(leader).filter(|it| *it != leader && !was_handed_over)
        {
            self.rests.entry(last).or_default().begin(now);
        }
    }

    /// What a follower says of itself, with what is known of it here.
    pub fn amend(&self, now: Duration, id: NodeId, fitness: Fitness) -> Fitness {
        let rests = self.rests.get(&id).is_some_and(|it| now < it.until);
        Fitness { is_willing: fitness.is_willing && !rests, ..fitness }
    }
}

#[derive(Default)]
pub(super) struct Gauge {
    peers: BTreeMap<NodeId, (Duration, RoundTrips)>,
    ran_at: Option<Duration>,
    /// When each of the last pauses ended, and how long it was.
    pauses: VecDeque<(Duration, Duration)>,
    rest: Rest,
}

impl Gauge {
    pub fn answered(&mut self, now: Duration, peer: NodeId, took: Duration) -> RoundTrip {
        let (heard_at, recent) = self.peers.entry(peer).or_default();
        *heard_at = now;
        recent.add(took.min(ROUND_TRIP_MAX));
        recent.summary().expect("one was just added")
    }

    pub fn round_trips(&mut self, now: Duration) -> BTreeMap<NodeId, RoundTrip> {
        self.peers.retain(|_, (heard_at, _)| now < *heard_at + SILENCE_MAX);
        self.peers.iter().filter_map(|(id, it)| Some((*id, it.1.summary()?))).collect()
    }

    pub fn runs(&mut self, now: Duration) {
        let gap = now.saturating_sub(self.ran_at.replace(now).unwrap_or(now));
        if gap > PAUSE_MIN {
            self.pauses.push_back((now, gap));
        }
    }

    pub fn rest(&mut self, now: Duration) {
        self.rest.begin(now);
    }

    /// How it has fared of late, unless it hears no majority.
    pub fn read(&mut self, now: Duration, members: &Membership, is_level: bool) -> Option<Fitness> {
        self.pauses.retain(|(ended, _)| now < *ended + WATCHED);
        // A message meets a pause as often as that is long, and then waits for half of it.
        let squares: u128 = self.pauses.iter().map(|(_, gap)| gap.as_micros().pow(2)).sum();
        let pause_us = squares / (2 * WATCHED.as_micros());
        let round_trips = self.round_trips(now);
        let to_majority = |pick: fn(&RoundTrip) -> Duration| {
            let others = members.voters.iter().filter_map(|id| round_trips.get(id)).map(pick);
            let mut all = Vec::from_iter(others.chain([Duration::ZERO]));
            all.sort_unstable();
            all.get(members.majority() - 1).copied()
        };
        Some(Fitness {
            to_majority: RoundTrip {
                least: to_majority(|it| it.least)?,
                usual: to_majority(|it| it.usual)?,
            },
            pause: Duration::from_micros(pause_us as u64),
            is_willing: is_level && now >= self.rest.until,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_after(gauge: &mut Gauge, runs_ms: impl Iterator<Item = u64>) -> Fitness {
        runs_ms.for_each(|at| gauge.runs(Duration::from_millis(at)));
        let members = Membership { voters: [NodeId(1)].into(), ..Membership::default() };
        gauge.read(gauge.ran_at.unwrap(), &members, true).unwrap()
    }

    #[test]
    fn a_process_that_runs_15_ms_in_100_delays_a_message_by_36() {
        let mut gauge = Gauge::default();
        let starved = read_after(&mut gauge, (0..=1_000).filter(|ms| ms % 100 <= 15));
        let sound = read_after(&mut gauge, (1_000..=2_000).step_by(20));
        assert_eq!([starved, sound].map(|it| it.pause.as_millis()), [36, 0]);
    }

    #[test]
    fn a_leader_that_keeps_crashing_rests_ever_longer_although_it_is_willing() {
        let chosen_at = |was_handed_over| {
            let (mut fallen, fresh) =
                (FallenLeaders::default(), Fitness { is_willing: true, ..Fitness::default() });
            Vec::from_iter((0..200).step_by(5).filter(|second| {
                let now = Duration::from_secs(*second);
                let is_chosen = fallen.amend(now, NodeId(1), fresh).is_willing;
                if is_chosen {
                    fallen.see(now, NodeId(1), true);
                    fallen.see(now, NodeId(2), was_handed_over);
                }
                is_chosen
            }))
        };
        assert_eq!(chosen_at(false), [0, 15, 45, 105]);
        assert_eq!(chosen_at(true).len(), 40, "one that hands over keeps its own count");
    }

    #[test]
    fn one_that_keeps_losing_the_lead_asks_for_it_ever_more_seldom() {
        let (mut gauge, mut asks) = (Gauge::default(), Vec::new());
        for second in (1..500).chain(5_000..5_020) {
            if read_after(&mut gauge, second * 1_000 - 1..=second * 1_000).is_willing {
                gauge.rest(Duration::from_secs(second));
                asks.push(second);
            }
        }
        assert_eq!(asks, [1, 16, 46, 106, 226, 466, 5_000, 5_015]);
    }
}
