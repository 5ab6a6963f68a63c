//! What a gateway's threads have in common.

use crate::{members::Reports, pressure::Pressure, uplink_task::UplinkInput};
use kestrel_gateway_core::{Settings, Shard, Stats};
use kestrel_net::ClusterConfig;
use kestrel_types::{BlockHead, client_wire::ClusterStatus};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tokio::sync::{broadcast, mpsc, watch};

/// Block heads that a listener may fall behind by before it misses some.
const BLOCKS_KEPT: usize = 256;
const REPORT_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Shared {
    pub id: u32,
    pub config: ClusterConfig,
    pub settings: Settings,
    /// Bounded by the shards' limits on requests and queries in flight.
    pub to_uplink: mpsc::UnboundedSender<UplinkInput>,
    pub status: Mutex<ClusterStatus>,
    pub blocks: broadcast::Sender<BlockHead>,
    /// The last [`BLOCKS_KEPT`] of those, newest first.
    pub recent_blocks: Mutex<VecDeque<BlockHead>>,
    pub members: Reports,
    pub pressure: Pressure,
    /// Since the start, and since the last log line.
    pub stats: Mutex<(Stats, Stats)>,
    /// Set when the gateway is to stop, which it does once nobody watches this.
    pub stop: watch::Sender<bool>,
    started: Instant,
}

impl Shared {
    pub fn new(
        id: u32,
        config: ClusterConfig,
        settings: Settings,
        to_uplink: mpsc::UnboundedSender<UplinkInput>,
    ) -> Self {
        let (status, recent_blocks, members, stats, stop) = Default::default();
        let (blocks, started) = (broadcast::Sender::new(BLOCKS_KEPT), Instant::now());
        Self {
            id,
            config,
            settings,
            to_uplink,
            status,
            blocks,
            recent_blocks,
            members,
            pressure: Pressure::default(),
            stats,
            stop,
            started,
        }
    }

    pub fn note_block(&self, head: BlockHead) {
        let mut recent = self.recent_blocks.lock();
        recent.push_front(head);
        recent.truncate(BLOCKS_KEPT);
        _ = self.blocks.send(head);
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Polls a shard, passes its messages to the uplink, and collects its figures when due.
    pub fn poll(&self, index: usize, shard: &mut Shard, report_due: &mut Duration) {
        let now = self.now();
        let messages = shard.poll(now);
        if !messages.is_empty() {
            _ = self.to_uplink.send(UplinkInput::Shard(index, messages));
        }
        if now >= *report_due {
            *report_due = now + REPORT_EVERY;
            let stats = std::mem::take(&mut shard.stats);
            let (total, recent) = &mut *self.stats.lock();
            total.add(&stats);
            recent.add(&stats);
        }
    }
}
