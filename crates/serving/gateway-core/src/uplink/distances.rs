//! Tells the leader how far this gateway is from each replica, so that the lead can go where clients
//! wait least, and leaves an election the time that it needs at that distance.
//!
//! Every replica is told, and passes it on, since the link to the leader may be the very trouble.

use super::{Uplink, UplinkEffect};
use crate::Leadership;
use kestrel_types::node_wire::{Distances, ToReplica};
use kestrel_types::{NodeId, RoundTrips};
use std::{collections::BTreeMap, time::Duration};

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// Traffic is averaged over about this many reports, so that a burst does not draw the lead.
const REPORTS_AVERAGED: u64 = 20;
/// With this much more, requests are still refused within a second of the last leader.
const EXTRA_HOLD_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Reports {
    /// Since the last one.
    pub forwarded_bytes: u64,
    /// How much longer than [`crate::Settings::hold`] an election may take.
    pub extra_hold: Duration,
    /// These outlast a link, so that one which fails soon after each start does not look sound.
    round_trips: BTreeMap<NodeId, RoundTrips>,
    bytes_per_s: u64,
    made_at: Duration,
}

impl Uplink {
    pub(super) fn tend_distances(&mut self, now: Duration) {
        for (node, link) in self.links.iter_mut().filter(|(_, link)| link.serves(now)) {
            let sample = link.probes.sample(now).into_iter();
            sample.for_each(|took| self.reports.round_trips.entry(*node).or_default().add(took));
        }
        let passed = now.saturating_sub(self.reports.made_at);
        let is_led = self.route.leadership == Leadership::Led;
        // No other leader would help one that hears too few.
        if passed < REPORT_EVERY || !(is_led || self.hears_majority(now)) {
            return;
        }
        let reports = &mut self.reports;
        let latest =
            std::mem::take(&mut reports.forwarded_bytes) * 1_000 / passed.as_millis() as u64;
        reports.bytes_per_s =
            (reports.bytes_per_s * (REPORTS_AVERAGED - 1) + latest) / REPORTS_AVERAGED;
        reports.made_at = now;

        let serving = self.links.iter().filter(|(_, link)| link.serves(now));
        let round_trips = serving
            .filter_map(|(node, _)| Some((*node, reports.round_trips.get(node)?.summary()?)));
        let round_trips = Vec::from_iter(round_trips);
        if is_led {
            let furthest = round_trips.iter().map(|(_, it)| it.least).max().unwrap_or_default();
            // A pre-vote and a vote.
            reports.extra_hold = (2 * furthest).min(EXTRA_HOLD_MAX);
        }

        let bytes_per_s = reports.bytes_per_s.try_into().unwrap_or(u32::MAX);
        let report = ToReplica::Distances(Distances { round_trips, bytes_per_s });
        let heard = self.links.iter().filter(|(_, it)| it.is_alive(now) && self.settings.feeds > 0);
        self.effects.extend(heard.map(|(node, _)| UplinkEffect::Send(*node, report.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use kestrel_types::node_wire::*;

    /// The round trip that a gateway tells its leader, and for how long it holds requests once that is gone.
    fn told_and_held_ms(round_trip_ms: u64) -> (u128, u64) {
        let (node, ms) = (NodeId(1), Duration::from_millis);
        let (mut uplink, mut answer_at, mut told) =
            (Uplink::new(ms(0), 1, &[], Settings::default()), None, 0);
        uplink.link_up(ms(0), node);
        for now in 0..=1_500 {
            uplink.receive(
                ms(now),
                node,
                FromReplica::Pulse(Pulse { leads: true, serves: true, ..<_>::default() }),
            );
            if answer_at == Some(now) {
                uplink.receive(ms(now), node, FromReplica::Logged { id: 0, reach: None });
            }
            uplink.tick(ms(now));
            while let Some(effect) = uplink.next_effect() {
                match effect {
                    UplinkEffect::Send(_, ToReplica::Probe { .. }) => {
                        answer_at = Some(now + round_trip_ms)
                    }
                    UplinkEffect::Send(_, ToReplica::Distances(it)) => {
                        told = it.round_trips[0].1.usual.as_millis()
                    }
                    _ => {}
                }
            }
        }
        let refuses = |later: &u64| {
            uplink.tick(ms(1_500 + later));
            uplink.route.leadership == Leadership::NoMajority
        };
        (told, (0..5_000).find(refuses).unwrap())
    }

    /// The leader answers each link's first probe, and then hears no more, as if large packets were lost.
    #[test]
    fn followers_are_told_that_the_way_to_the_leader_is_slow_however_often_it_is_dialled_anew() {
        let (nodes, ms) = ([1, 2, 3].map(NodeId), Duration::from_millis);
        let mut uplink = Uplink::new(ms(0), 1, &nodes, Settings::default());
        nodes.into_iter().for_each(|node| uplink.link_up(ms(0), node));
        let (mut is_deaf, mut told) = (false, Vec::new());
        for now in (0..12_000).step_by(10).map(ms) {
            for node in nodes {
                let pulse = Pulse { leads: node == nodes[0], serves: true, ..<_>::default() };
                uplink.receive(now, node, FromReplica::Pulse(pulse));
            }
            uplink.tick(now);
            while let Some(effect) = uplink.next_effect() {
                match effect {
                    UplinkEffect::Send(node, ToReplica::Probe { id, .. })
                        if node != nodes[0] || !std::mem::replace(&mut is_deaf, true) =>
                    {
                        let reach = Some(Reach { block: <_>::default(), majority: 2 });
                        uplink.receive(now, node, FromReplica::Logged { id, reach });
                    }
                    UplinkEffect::Redial(node) => {
                        is_deaf = false;
                        uplink.link_up(now, node);
                    }
                    UplinkEffect::Send(NodeId(2), ToReplica::Distances(it)) if now > ms(2_000) => {
                        told.push(it.round_trips[0].1.usual.as_millis())
                    }
                    _ => {}
                }
            }
        }
        assert!(told.len() >= 19 && told.iter().all(|ms| *ms >= 500), "{told:?}");
    }

    #[test]
    fn a_far_gateway_says_so_and_waits_longer_for_an_election_but_never_a_second() {
        assert_eq!([1, 70, 300].map(told_and_held_ms), [(1, 702), (70, 840), (300, 900)]);
    }
}
