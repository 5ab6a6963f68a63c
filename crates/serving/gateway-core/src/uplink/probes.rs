//! Learns how far the log goes before each query, and finds links that work only one way.
//!
//! Whatever any gateway has shown is on the disks of a majority. So a query is put only once a
//! majority has answered a probe that was sent after it came, and then for the furthest block that
//! any of them has. A link has one probe under way at a time, which serves every query before it.

use super::{Link, Uplink, UplinkEffect};
use crate::Leadership;
use kestrel_types::{node_wire::*, *};
use std::time::Duration;

/// A link is probed at least this often.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// A replica that pulses, and has not answered for this long beyond its lag, does not hear us.
const DEAF_AFTER: Duration = Duration::from_secs(3);
/// How long a gateway goes on with a leader and no majority.
const SHORT_MAX: Duration = Duration::from_secs(2);

/// One link's probes. Each bears the number of the last query before it.
#[derive(Debug, Default)]
pub(super) struct Probes {
    sent_at: Option<Duration>,
    is_awaited: bool,
    answered: u64,
    reach: Option<Reach>,
    /// How long the last answer took.
    took: Duration,
    /// Whether that was a serving replica's. The wait for any other's is begun anew all the time.
    is_timed: bool,
    sampled_at: Duration,
}

impl Probes {
    /// How long a message takes there and back: as long as the last, or as the one under way so far.
    pub fn round_trip(&self, now: Duration) -> Duration {
        let waiting_since = self.sent_at.filter(|_| self.is_awaited);
        self.took.max(waiting_since.map_or(Duration::ZERO, |at| now.saturating_sub(at)))
    }

    /// The round trip, if one is due to be noted. They go by the clock, so that a link which answers seldom, or no
    /// more, soon shows as slow.
    pub fn sample(&mut self, now: Duration) -> Option<Duration> {
        let is_due = self.is_timed && now >= self.sampled_at + PROBE_EVERY;
        is_due.then(|| {
            self.sampled_at = now;
            self.round_trip(now)
        })
    }
}

impl Uplink {
    /// The furthest block that any client may have heard of when query `id` came, once it is known.
    pub(super) fn present(&self, now: Duration, id: u64) -> Option<BlockId> {
        self.majority_reach(now, |link| link.probes.answered >= id)
    }

    fn majority_reach(&self, now: Duration, counts: impl Fn(&Link) -> bool) -> Option<BlockId> {
        let alive = self.links.values().filter(|link| link.is_alive(now));
        let reaches = alive.filter_map(|link| Some((link, link.probes.reach?)));
        // One that is behind may be of an earlier, larger membership, and never hear of its removal.
        let (_, majority) = reaches.clone().map(|(_, it)| (it.block, it.majority)).max()?;
        let reaches = reaches.filter(|(_, reach)| reach.majority <= majority);
        let blocks = reaches.filter(|(link, _)| counts(link)).map(|(_, reach)| reach.block);
        let (count, last) =
            blocks.fold((0, None), |(count, last), it| (count + 1, last.max(Some(it))));
        last.filter(|_| count >= majority)
    }

    pub(super) fn hears_majority(&self, now: Duration) -> bool {
        self.majority_reach(now, |_| true).is_some()
    }

    /// The leader, unless too few others have been heard for a while. No read or logon can be
    /// answered here then, so clients are better off at another gateway.
    pub(super) fn usable_leader(&self, now: Duration) -> Option<NodeId> {
        self.leader(now).filter(|_| self.short_since.is_none_or(|at| now < at + SHORT_MAX))
    }

    pub(super) fn logged(&mut self, now: Duration, node: NodeId, id: u64, reach: Option<Reach>) {
        if let Some(Link { probes, pulse, .. }) = self.links.get_mut(&node) {
            probes.took = now.saturating_sub(probes.sent_at.unwrap_or(now));
            probes.is_timed = pulse.serves;
            (probes.is_awaited, probes.answered, probes.reach) = (false, id, reach);
        }
        self.put_queries(now);
        self.probe(now);
    }

    /// Sends the probes that are due, or that a query waits for.
    pub(super) fn probe(&mut self, now: Duration) {
        let wanted = self.unprobed.back().map_or(0, |(id, _)| *id);
        let plight = (self.route.leadership == Leadership::NoMajority)
            .then(|| if self.hears_majority(now) { Plight::Stranded } else { Plight::CutOff });
        for (node, Link { probes, .. }) in &mut self.links {
            let is_due = probes.sent_at.is_none_or(|at| now >= at + PROBE_EVERY);
            if !probes.is_awaited && (is_due || probes.answered < wanted) {
                (probes.sent_at, probes.is_awaited) = (Some(now), true);
                let probe = ToReplica::Probe { id: self.last_ask, plight };
                self.effects.push_back(UplinkEffect::Send(*node, probe));
            }
        }
    }

    pub(super) fn tend_probes(&mut self, now: Duration) {
        let is_short = self.leader(now).is_some() && !self.hears_majority(now);
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
        let mut deaf = Vec::new();
        for (node, link) in self.links.iter_mut().filter(|(_, link)| link.probes.is_awaited) {
            let lag = Duration::from_millis(link.pulse.lag_ms.into());
            if !(link.is_alive(now) && (link.pulse.serves || link.pulse.leads)) {
                link.probes.sent_at = Some(now);
            } else if link.probes.sent_at.is_some_and(|at| now > at + DEAF_AFTER + lag) {
                deaf.push(*node);
            }
        }
        for node in deaf {
            tracing::warn!(replica = node.0, "a replica does not hear this gateway");
            self.forget_link(node);
            self.effects.push_back(UplinkEffect::Redial(node));
        }
        self.probe(now);
    }
}
