//! The network. Messages between replicas are lost, repeated and reordered one by one. All else
//! travels on connections, which deliver a prefix in order and then close.

use crate::defects::Defect;
use crate::env::{Env, Event, Place, Wire};
use kestrel_check::Record;
use kestrel_replica::{PeerMessage, Traffic};
use kestrel_types::{LinkMessage, LinkVersion, LinkVersions, Millis, NodeId, codec};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) const SITES: usize = 3;
/// A connection that carries nothing one way ends after this long, or with its defect.
const BLOCKED_MAX: Duration = Duration::from_secs(10);
/// A replica hears this often that a long message is still arriving.
const PART_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Network {
    /// What all of a place's links take on top, each way, and until when.
    pub slow: BTreeMap<Place, (Duration, Duration)>,
    /// Of the path from the first place to the second, and until when.
    pub defects: BTreeMap<(Place, Place), (Defect, Duration)>,
    /// When the log that is under way to a replica has crossed its narrow paths.
    log_queues: BTreeMap<NodeId, Duration>,
    /// Nothing gets from the first place to the second until this time.
    pub cuts: BTreeMap<(Place, Place), Duration>,
    /// The places that accept connections.
    listening: BTreeSet<Place>,
    /// The replicas that last ran an old build, and so speak the link version before this one's.
    pub old_builds: BTreeSet<NodeId>,
    wires: BTreeMap<Wire, [End; 2]>,
    dialled: u64,
    /// Since when too few replicas have run, and none has started.
    outage: Option<Millis>,
}

struct End {
    place: Place,
    /// When the last thing sent to this end arrives.
    busy_until: Duration,
    /// Since when something that is too long has been in the way.
    blocked_at: Option<Duration>,
}

impl Env {
    pub fn is_cut(&self, from: Place, to: Place) -> bool {
        self.network.cuts.get(&(from, to)).is_some_and(|until| self.now < *until)
    }

    /// Five founders are two, two and one. Clients are beside whichever gateway they use.
    pub fn site_of(&self, place: Place) -> Option<usize> {
        match place {
            Place::Replica(id) => Some((id.0 as usize - 1) / 2 % SITES),
            Place::Gateway(0) => Some(0),
            Place::Gateway(_) => Some(self.weather.second_gateway_site),
            _ => None,
        }
    }

    fn distance(&self, from: Place, to: Place) -> Duration {
        let Some((here, there)) = self.site_of(from).zip(self.site_of(to)) else {
            return Duration::ZERO;
        };
        let slow = [from, to].into_iter().filter_map(|end| self.network.slow.get(&end));
        self.weather.way(here, there)
            + slow.filter(|it| self.now < it.1).map(|it| it.0).sum::<Duration>()
    }

    /// What a path's defect adds to a message's time, or `None` if it is lost.
    fn cross(&mut self, from: NodeId, to: NodeId, message: &PeerMessage) -> Option<Duration> {
        let (now, is_log) = (self.now, message.traffic() == Traffic::Log);
        let bytes = || codec::encode(message).len();
        match self.defect(Place::Replica(from), Place::Replica(to)) {
            Some((Defect::LosesOver(most), _)) if bytes() > most => None,
            Some((Defect::LosesLog, _)) if is_log => None,
            Some((Defect::Delays(by), _)) => Some(by),
            Some((Defect::Narrow(byte_time), until)) if is_log => {
                let busy_until = self.network.log_queues.entry(to).or_default();
                let begins = now.max(*busy_until);
                let ends = (begins + byte_time * bytes() as u32).min(until);
                *busy_until = ends;
                for at in (1..).map(|part| begins + PART_TIME * part).take_while(|at| *at < ends) {
                    self.after(at - now, Place::Replica(to), Event::PeerSends);
                }
                Some(ends - now)
            }
            _ => Some(Duration::ZERO),
        }
    }

    pub fn send_to_peer(&mut self, from: NodeId, to: NodeId, mut message: PeerMessage) {
        if self.is_cut(Place::Replica(from), Place::Replica(to)) || self.chance(self.weather.loss) {
            return;
        }
        if [from, to].iter().any(|id| self.network.old_builds.contains(id)) {
            let (version, mut bytes) = (LinkVersion(LinkVersions::SPOKEN.newest.0 - 1), Vec::new());
            message.encode(version, &mut bytes);
            if bytes.is_empty() {
                return;
            }
            message = PeerMessage::decode(version, &bytes).expect("it was just encoded");
        }
        let copy = self.chance(self.weather.repeat).then(|| message.clone());
        for message in copy.into_iter().chain([message]) {
            // A straggler can outlive its sender, its receiver and several terms.
            let straggles = self.chance(self.weather.straggle);
            let delay =
                if straggles { self.millis(0..2_000) } else { self.up_to(self.weather.delay) };
            let way = self.distance(Place::Replica(from), Place::Replica(to));
            let Some(on_top) = self.cross(from, to, &message) else { return };
            self.after(delay + way + on_top, Place::Replica(to), Event::Peer(from, message));
        }
    }

    pub fn dial(&mut self, from: Place, to: Place) -> Option<Wire> {
        if !self.network.listening.contains(&to) || self.is_cut(from, to) || self.is_cut(to, from) {
            return None;
        }
        self.network.dialled += 1;
        let wire = Wire(self.network.dialled);
        self.network.wires.insert(
            wire,
            [from, to].map(|place| End { place, busy_until: self.now, blocked_at: None }),
        );
        self.send(from, wire, Event::Opened(wire));
        Some(wire)
    }

    /// Sends to the other end. Into a cut, the connection instead falls silent and times out.
    pub fn send(&mut self, from: Place, wire: Wire, event: Event) {
        let (now, jitter) = (self.now, self.up_to(self.weather.delay));
        let Some(ends) = self.network.wires.get(&wire) else { return };
        let far_end = usize::from(ends[0].place == from);
        let mut delay = jitter + self.distance(from, ends[far_end].place);
        let defect = self.defect(from, ends[far_end].place);
        let to = &mut self.network.wires.get_mut(&wire).expect("it was just found")[far_end];
        let bytes = || match &event {
            Event::ToReplica(_, message) => codec::encode(message).len(),
            Event::FromReplica(_, message) => codec::encode(message).len(),
            _ => 0,
        };
        match defect {
            Some((Defect::LosesOver(most), _)) if bytes() > most => {
                to.blocked_at.get_or_insert(now);
            }
            Some((Defect::Delays(by), _)) => delay += by,
            Some((Defect::Narrow(byte_time), until)) => {
                let crossed_at = (to.busy_until.max(now) + byte_time * bytes() as u32).min(until);
                delay = delay.max(crossed_at - now);
            }
            _ => {}
        }
        if let Some(since) = to.blocked_at {
            if defect.is_none() || now > since + BLOCKED_MAX {
                self.close(wire, Duration::from_millis(100));
            }
            return;
        }
        let audited = from == Place::Auditor || to.place == Place::Auditor;
        to.busy_until = to.busy_until.max(if audited { now } else { now + delay });
        let (to, arrives) = (to.place, to.busy_until);
        if self.is_cut(from, to) {
            let timeout = self.millis(100..1_500);
            self.close(wire, timeout);
        } else {
            self.after(arrives - now, to, event);
        }
    }

    /// Ends a connection. Each end hears of it within `delay` of the last thing sent to it.
    pub fn close(&mut self, wire: Wire, delay: Duration) {
        for end in self.network.wires.remove(&wire).into_iter().flatten() {
            let delay = end.busy_until.saturating_sub(self.now) + self.up_to(delay);
            self.after(delay, end.place, Event::Closed(wire));
        }
    }

    pub fn wires_of(&self, place: Place) -> Vec<Wire> {
        let wires = self.network.wires.iter();
        wires.filter(|(_, ends)| ends.iter().any(|e| e.place == place)).map(|(id, _)| *id).collect()
    }

    /// For how long fewer than a majority of the replicas have been running.
    pub fn outage(&self) -> Duration {
        self.network.outage.map_or(Duration::ZERO, |from| {
            Duration::from_millis(self.wall().0.saturating_sub(from.0))
        })
    }

    fn note_outage(&mut self) {
        let replicas = self.network.listening.iter().filter(|it| matches!(it, Place::Replica(_)));
        if replicas.count() < self.roster.smallest_majority() {
            // The wall clock rounds down.
            self.network.outage = self.network.outage.or(Some(self.wall() + Millis(1)));
        }
    }

    pub fn plug(&mut self, place: Place) {
        self.network.listening.insert(place);
        // Any start ends an outage: a majority can sync an entry although it never runs at once.
        if matches!(place, Place::Replica(_))
            && let Some(from) = self.network.outage.take()
        {
            self.record(Record::NoMajority { from, until: self.wall() });
        }
        self.note_outage();
    }

    /// Takes a process off the network. Others notice within `delay`.
    pub fn unplug(&mut self, place: Place, delay: Duration) {
        self.network.listening.remove(&place);
        self.note_outage();
        self.wires_of(place).into_iter().for_each(|wire| self.close(wire, delay));
    }
}
