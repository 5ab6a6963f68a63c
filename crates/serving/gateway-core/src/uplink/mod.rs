//! The half of a gateway that faces the replicas.

mod awake;
mod controls;
mod distances;
mod feeds;
mod gate;
mod merge;
mod probes;
mod queries;
mod release;
mod sharing;
mod status;
mod vouches;

use crate::{Leadership, Route, Settings, ToShard, ToUplink};
use kestrel_types::{node_wire::*, *};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A replica that has been silent for this long is not relied on.
const SILENCE_MAX: Duration = Duration::from_millis(300);
/// No distance explains a longer round trip.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(300);
/// How long clients stay at a gateway that releases no block while the leader goes on, or only
/// blocks that are older than this.
const STALL_MAX: Duration = Duration::from_secs(2);

/// What the uplink wants done.
#[derive(Debug)]
pub enum UplinkEffect {
    /// Send this on a link that is up. If it cannot be sent, the link must go down.
    Send(NodeId, ToReplica),
    /// End this link, which the uplink has already forgotten, and make a new one.
    Redial(NodeId),
    /// Give this to one shard.
    Shard(usize, ToShard),
    /// Give this to every shard.
    Broadcast(ToShard),
}

/// A link that is up.
#[derive(Debug, Default)]
struct Link {
    pulse: Pulse,
    heard: Duration,
    source: feeds::Source,
    is_sole_voter: bool,
    failed_query_at: Option<Duration>,
    /// When one of its replies was last shown to be wrong.
    outvoted_at: Option<Duration>,
    probes: probes::Probes,
    status: Option<ReplicaStatus>,
    status_due: Duration,
    awaits_status: bool,
}

impl Link {
    fn is_alive(&self, now: Duration) -> bool {
        now < self.heard + SILENCE_MAX
    }

    fn serves(&self, now: Duration) -> bool {
        self.pulse.serves && self.is_alive(now)
    }
}

/// Finds the leader, makes one feed out of the replicas' feeds, and routes queries. It passes on
/// only what two replicas agree on, unless the cluster has a single voter.
#[derive(Debug)]
pub struct Uplink {
    /// How many connections the shards have. The owner counts them, for the status.
    pub connections: u64,
    /// How busy the threads are, which the owner measures too.
    pub loads: Vec<(String, u8)>,
    /// Pairs of a right and a wrong replica, for the owner to take to the uplink that has the status.
    pub outvoted: std::collections::BTreeSet<[NodeId; 2]>,
    id: u32,
    clock: awake::Awake,
    settings: Settings,
    replicas: Vec<NodeId>,
    /// How many of those have been removed, so that their archives will never answer.
    pub removed: usize,
    links: BTreeMap<NodeId, Link>,
    route: Route,
    /// The leader and term of the route's epoch, while that link stays up.
    target: Option<(NodeId, u64)>,
    /// When a leader was last heard.
    led_at: Duration,
    /// Since when it has heard a leader, but no majority of the voters.
    short_since: Option<Duration>,
    reports: distances::Reports,
    merged: Option<merge::Place>,
    /// There while `merged` is, and no further on.
    gate: Option<gate::Gate>,
    vouches: vouches::Tally,
    sharing: sharing::Sharing,
    /// Whether the gate's block came wrong, and is being taken again.
    is_retaking: bool,
    /// Since when replicas have agreed on a later block than the gate's, but not on that.
    overtaken_at: Option<Duration>,
    feeds_stay_until: Duration,
    /// When a feed was last late, and how many have been replaced for that since it was calm.
    feed_late_at: Duration,
    feed_changes: u32,
    /// Up to when the replicas' delays have been counted.
    timed_at: Duration,
    head: Option<BlockHead>,
    /// On the owner's clock, unlike every other time here.
    head_at: Duration,
    /// Since when two replicas have been more than [`STALL_MAX`] ahead of `head`.
    behind_since: Option<Duration>,
    asks: BTreeMap<u64, controls::Ask>,
    inquiries: BTreeMap<u64, queries::Inquiry>,
    /// Queries that wait for a majority to say how far the log goes, oldest first.
    unprobed: VecDeque<(u64, queries::Inquiry)>,
    last_ask: u64,
    effects: VecDeque<UplinkEffect>,
}

impl Uplink {
    /// The uplink of gateway number `id`, with no link up yet.
    pub fn new(now: Duration, id: u32, replicas: &[NodeId], settings: Settings) -> Self {
        Self {
            connections: 0,
            loads: Vec::new(),
            outvoted: <_>::default(),
            id,
            clock: awake::Awake::new(now),
            settings,
            replicas: replicas.into(),
            removed: 0,
            links: BTreeMap::new(),
            route: Route::default(),
            target: None,
            led_at: now,
            short_since: None,
            reports: <_>::default(),
            merged: None,
            gate: None,
            vouches: vouches::Tally::default(),
            sharing: sharing::Sharing::default(),
            is_retaking: false,
            overtaken_at: None,
            feeds_stay_until: now,
            feed_late_at: now,
            feed_changes: 0,
            timed_at: now,
            head: None,
            head_at: now,
            behind_since: None,
            asks: BTreeMap::new(),
            inquiries: BTreeMap::new(),
            unprobed: VecDeque::new(),
            last_ask: 0,
            effects: VecDeque::new(),
        }
    }

    /// Changes the replicas that the status lists.
    pub fn set_replicas(&mut self, replicas: &[NodeId]) {
        self.replicas = replicas.into();
    }

    /// A new link to a replica is up. It replaces any earlier one.
    pub fn link_up(&mut self, now: Duration, node: NodeId) {
        self.link_down(now, node);
        self.links.insert(node, Link::default());
        self.ask_for_vouches(node);
    }

    /// A link is gone, with whatever was under way on it.
    pub fn link_down(&mut self, now: Duration, node: NodeId) {
        if self.links.contains_key(&node) {
            self.forget_link(node);
            self.tick(now);
        }
    }

    fn forget_link(&mut self, node: NodeId) {
        self.links.remove(&node);
        self.target.take_if(|(leader, _)| *leader == node);
        self.effects.retain(|effect| !matches!(effect, UplinkEffect::Send(to, _) if *to == node));
        self.forget_queries_to(node);
    }

    /// Takes a replica's message.
    pub fn receive(&mut self, now: Duration, node: NodeId, message: FromReplica) {
        let (real, now) = (now, self.clock.at(now));
        if matches!(message, FromReplica::Pulse(_)) {
            self.time_replicas(now);
        }
        let Some(link) = self.links.get_mut(&node) else { return };
        link.heard = now;
        match message {
            FromReplica::Pulse(pulse) => {
                link.pulse = pulse;
                self.tend_route(now);
            }
            FromReplica::Feed(start) => self.feed_started(now, node, start),
            FromReplica::Chunk(chunk) => self.chunk(now, node, chunk),
            FromReplica::Vouches(vouches) => self.vouched(now, node, vouches),
            FromReplica::Parts(parts) => self.vouches.add_parts(node, parts),
            FromReplica::Reply { id, result } => self.replied(now, node, id, result),
            FromReplica::Logged { id, reach } => self.logged(now, node, id, reach),
            FromReplica::Controlled { id, result } => self.controlled(node, id, result),
            FromReplica::History(lineage) => {
                self.effects.push_back(UplinkEffect::Broadcast(ToShard::History(lineage)));
            }
            FromReplica::Compressed(_) | FromReplica::Members(_) => self.link_down(real, node),
        }
    }

    /// Takes a shard's message.
    pub fn handle(&mut self, now: Duration, shard: usize, message: ToUplink) {
        let (real, now) = (now, self.clock.at(now));
        match message {
            ToUplink::Forward { epoch, requests } => {
                // If the epoch is over, the shard is about to hear so, and sends everything again.
                if let Some((node, term)) = self.target.filter(|_| epoch == self.route.epoch) {
                    self.reports.forwarded_bytes += requests.bytes().len() as u64;
                    self.send(node, ToReplica::Forward { term, requests });
                }
            }
            ToUplink::Query { token, at_least, query } => {
                self.query(now, (shard, token), at_least, *query);
            }
            ToUplink::Control { token, node, control } => {
                self.control(now, (shard, token), node, control);
            }
            ToUplink::Wants(share) => self.want(shard, share),
            ToUplink::Status { token } => {
                let status = self.status(real);
                self.effects
                    .push_back(UplinkEffect::Shard(shard, ToShard::Status { token, status }));
            }
        }
    }

    /// Lets time pass. Call it at least every 20 ms.
    pub fn tick(&mut self, now: Duration) {
        let now = self.clock.at(now);
        if let Some(pause) = self.clock.take_news() {
            tracing::warn!(ms = pause.as_millis() as u64, "the gateway did not run for a time");
        }
        self.tend_probes(now);
        self.tend_route(now);
        self.tend_distances(now);
        self.tend_share(now);
        self.tend_feeds(now);
        self.tend_queries(now);
        self.tend_controls(now);
    }

    /// The next thing to do.
    pub fn next_effect(&mut self) -> Option<UplinkEffect> {
        self.effects.pop_front()
    }

    fn leader(&self, now: Duration) -> Option<NodeId> {
        let leaders = self.links.iter().filter(|(_, link)| link.pulse.leads && link.is_alive(now));
        leaders.max_by_key(|(_, link)| link.pulse.term).map(|(node, _)| *node)
    }

    /// The last block that a serving replica says it has executed.
    fn newest(&self, now: Duration) -> BlockId {
        let serving = self.links.values().filter(|link| link.serves(now));
        serving.map(|link| link.pulse.executed).max().unwrap_or_default()
    }

    fn is_stalled(&mut self, now: Duration) -> bool {
        let near = self.released().number.0 + STALL_MAX.as_millis() as u64 / BLOCK_MS;
        let is_far_ahead = |link: &Link| link.pulse.executed.number.0 > near;
        let stands = self.leader(now).is_some_and(|node| is_far_ahead(&self.links[&node]))
            && now + self.clock.paused > self.head_at + STALL_MAX;
        // No gateway is further on than the second replica.
        let ahead = self.links.values().filter(|link| link.pulse.serves && is_far_ahead(link));
        let is_behind = ahead.count() >= 2 - usize::from(self.sole_voter().is_some());
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let lags = self.behind_since.is_some_and(|since| now > since + STALL_MAX);
        self.settings.feeds > 0 && (stands || lags)
    }

    fn tend_route(&mut self, now: Duration) {
        let mut route =
            Route { awaits_second: false, is_stalled: self.is_stalled(now), ..self.route };
        if let Some(node) = self.usable_leader(now) {
            let Link { pulse, heard, ref probes, .. } = self.links[&node];
            // Probes queue behind the requests on a full link.
            let on_link = probes.round_trip(now).saturating_sub(ROUND_TRIP_MAX).as_millis() as u32;
            let lag_ms = pulse.lag_ms.max(on_link);
            if self.target.replace((node, pulse.term)) != Some((node, pulse.term)) {
                route.epoch += 1;
            }
            self.led_at = heard;
            (route.leadership, route.lag_ms) = (Leadership::Led, lag_ms / 100 * 100);
            route.awaits_second = self.awaits_second(now, node);
        } else if now < self.led_at + self.settings.hold + self.reports.extra_hold {
            route.leadership = Leadership::Electing;
        } else {
            route.leadership = Leadership::NoMajority;
        }
        // A replica that is silent or still rebuilding would say the first rules.
        let informed = self.links.values().filter(|link| link.pulse.leads || link.pulse.serves);
        route.rules = informed.map(|link| link.pulse.rules).max().unwrap_or(route.rules);
        let alive = self.links.values().filter(|link| link.is_alive(now));
        route.shortage = Shortage::of(alive.filter_map(|link| link.status.as_ref()));
        if route != self.route {
            self.route = route;
            self.effects.push_back(UplinkEffect::Broadcast(ToShard::Route(route)));
        }
    }

    fn send(&mut self, node: NodeId, message: ToReplica) {
        self.effects.push_back(UplinkEffect::Send(node, message));
    }
}
