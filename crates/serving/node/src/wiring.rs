//! The real world as stages see it: clocks, each other's queues, and sockets.

use crate::{links::Links, peers::Peers, rest::Rest, threads::Mailbox};
use crossbeam_channel::Sender;
use kestrel_replica::{Input, LinkId, Now, PeerMessage, StageId, World};
use kestrel_types::{BlockNumber, Millis, NodeId, node_wire::FromReplica};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

/// Sockets are not read for a stage that has this many inputs waiting.
const CROWDED_INPUTS: usize = 16_384;

/// The time since this was first called. It includes the time for which the machine was suspended,
/// which would otherwise look like a jump of the wall clock.
pub(crate) fn elapsed() -> Duration {
    static START: LazyLock<(Instant, Duration)> = LazyLock::new(|| (Instant::now(), suspended()));
    let (start, suspended_before) = *START;
    start.elapsed() + (suspended() - suspended_before)
}

/// How long the machine has been suspended since it booted.
fn suspended() -> Duration {
    static MOST_MS: AtomicU64 = AtomicU64::new(0);
    // Time passes between the two readings, so each result is a lower bound.
    let since_boot = clock_gettime(ClockId::Boottime);
    let found =
        Duration::try_from(since_boot - clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let (found, most) = (found.as_millis() as u64, MOST_MS.load(Relaxed));
    Duration::from_millis(if found > most {
        MOST_MS.fetch_max(found, Relaxed).max(found)
    } else {
        most
    })
}

pub(crate) fn now() -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { elapsed: elapsed(), wall: Millis(wall.as_millis() as u64) }
}

pub(crate) struct Wiring {
    pub stages: BTreeMap<StageId, Mailbox>,
    /// The first thing sent here ends the process.
    pub ended: Sender<anyhow::Result<()>>,
    pub peers: Peers,
    pub links: Links,
    pub rest: Arc<Rest>,
    pub holds_forwards: AtomicBool,
    pub keys_without_controls: crate::rights::RefusedKeys,
    pub loads: kestrel_net::priority::Loads,
}

impl Wiring {
    pub fn post(&self, input: Input) {
        self.stages[&input.stage()].send(input);
    }

    pub fn is_crowded(&self, stage: StageId) -> bool {
        self.stages[&stage].len() >= CROWDED_INPUTS
    }
}

impl World for &Wiring {
    fn now(&self) -> Now {
        now()
    }

    fn post(&mut self, input: Input) {
        Wiring::post(self, input);
    }

    fn to_peer(&mut self, peer: NodeId, message: PeerMessage) {
        self.peers.send(peer, &message);
    }

    fn to_link(&mut self, link: LinkId, message: FromReplica) {
        self.links.send(link, &message);
    }

    fn feed(&mut self, links: &[LinkId], piece: FromReplica) {
        self.links.feed(links, &piece);
    }

    fn to_all_links(&mut self, message: FromReplica) {
        if let FromReplica::Pulse(pulse) = &message {
            self.peers.history.set_leads(pulse.leads);
        }
        self.links.send_to_all(&message);
    }

    fn hold_forwards(&mut self, hold: bool) {
        self.holds_forwards.store(hold, Relaxed);
    }

    fn set_backlogged(&mut self, is_backlogged: bool) {
        self.rest.is_backlogged.store(is_backlogged, Relaxed);
    }

    fn close_committed(&mut self, block: BlockNumber) {
        self.rest.close_committed(block, elapsed());
    }

    fn block_published(&mut self, block: BlockNumber) {
        self.rest.block_published(block, elapsed());
    }

    fn introduce(&mut self, peer: NodeId, address: &str) {
        match address.parse() {
            Ok(address) => self.peers.introduce(peer, address),
            Err(error) => tracing::error!(%peer, %error, "a member has no usable address"),
        }
    }

    fn exit(&mut self) {
        let _ = self.ended.send(Ok(()));
    }

    fn set_members(&mut self, members: &kestrel_log::Membership) {
        self.peers.set_members(members);
        self.links.set_members(members);
    }

    fn refuse_controls_of(&mut self, keys: Vec<kestrel_types::PublicKey>) {
        *self.keys_without_controls.lock() = keys;
    }

    fn set_venue_time(&mut self, time: Millis) {
        self.peers.linker.set_venue_time(time);
    }

    fn alarms(&self) -> Vec<kestrel_types::node_wire::Alarm> {
        self.peers.linker.credentials().alarms()
    }

    fn site_of(&self, replica: NodeId) -> Option<String> {
        self.peers.linker.credentials().config().site_of(replica).map(ToString::to_string)
    }

    fn loads(&self) -> Vec<(String, u8)> {
        self.loads.percentages()
    }

    fn isolate(&mut self, time: Duration) {
        self.peers.isolate(time);
    }
}
