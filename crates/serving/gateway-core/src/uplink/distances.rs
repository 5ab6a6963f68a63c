//! Tells the leader how far this gateway is from each replica, so that the lead can go where clients
//! wait least, and leaves an election the time that it needs at that distance.

use super::Uplink;
use crate::Leadership;
use kestrel_types::node_wire::{Distances, ToReplica};
use std::time::Duration;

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
    bytes_per_s: u64,
    made_at: Duration,
}

impl Uplink {
    pub(super) fn tend_distances(&mut self, now: Duration) {
        let (reports, Some((leader, _))) = (&mut self.reports, self.target) else { return };
        let passed = now.saturating_sub(reports.made_at);
        if passed < REPORT_EVERY || self.route.leadership != Leadership::Led {
            return;
        }
        let latest =
            std::mem::take(&mut reports.forwarded_bytes) * 1_000 / passed.as_millis() as u64;
        reports.bytes_per_s =
            (reports.bytes_per_s * (REPORTS_AVERAGED - 1) + latest) / REPORTS_AVERAGED;
        reports.made_at = now;

        let serving = self.links.iter().filter(|(_, link)| link.serves(now));
        let round_trips =
            serving.filter_map(|(node, it)| Some((*node, it.probes.recent.summary()?)));
        let round_trips = Vec::from_iter(round_trips);
        let furthest = round_trips.iter().map(|(_, it)| it.least).max().unwrap_or_default();
        // A pre-vote and a vote.
        reports.extra_hold = (2 * furthest).min(EXTRA_HOLD_MAX);

        let bytes_per_s = reports.bytes_per_s.try_into().unwrap_or(u32::MAX);
        if self.settings.feeds > 0 {
            self.send(leader, ToReplica::Distances(Distances { round_trips, bytes_per_s }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Settings, UplinkEffect};
    use kestrel_types::{NodeId, node_wire::*};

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

    #[test]
    fn a_far_gateway_says_so_and_waits_longer_for_an_election_but_never_a_second() {
        assert_eq!([1, 70, 300].map(told_and_held_ms), [(1, 702), (70, 840), (300, 900)]);
    }
}
