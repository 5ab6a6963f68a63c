//! A gateway's logic. It owns no socket, thread, clock or random source: time is an argument,
//! counted from any fixed moment, so a simulator can run exactly what ships.
//!
//! One [`Uplink`] faces the replicas: it finds the leader, merges feeds and routes queries. Any
//! number of [`Shard`]s face the clients, each with its own connections. They exchange
//! [`ToShard`] and [`ToUplink`] messages, in order. [`Gateway`] joins one of each.
//!
//! A gateway keeps nothing that matters, and holds to three rules:
//! - Nothing of a block reaches a client before the block's last piece has arrived, and two
//!   replicas have vouched for it. A reply needs two as well.
//! - A request is refused only if it is not a resend and was never forwarded, or if the log shows
//!   that it did not run and no longer can.
//! - A stream's items reach a client in order, with no gap or repeat.

mod message;
mod rebuilt;
mod settings;
mod shard;
mod shares;
mod stats;
mod uplink;

pub use message::{Leadership, Route, ToShard, ToUplink};
pub use rebuilt::{Changes, Rebuilt};
pub use settings::Settings;
pub use shard::{ConnId, Shard, Urgency};
pub use shares::{Full, Group, Lines, Party, Share, Shares, Waiter, network_of};
pub use stats::{Counters, Latencies, Stats};
pub use uplink::{Uplink, UplinkEffect};

use kestrel_types::{NodeId, node_wire::ToReplica};
use std::time::Duration;

/// A whole gateway on one thread.
pub struct Gateway {
    /// Takes what happens on links to replicas.
    pub uplink: Uplink,
    /// Takes what happens on clients' connections, and holds what to write to them.
    pub shard: Shard,
    /// The links that the owner must end, and make again.
    pub redials: Vec<NodeId>,
}

impl Gateway {
    /// Gateway number `id`, with no link up yet.
    pub fn new(now: Duration, id: u32, replicas: &[NodeId], settings: Settings) -> Self {
        Self {
            uplink: Uplink::new(now, id, replicas, settings),
            shard: Shard::new(settings),
            redials: Vec::new(),
        }
    }

    /// Lets time pass and the halves talk, and returns what to send to replicas. Call it after
    /// inputs, and at least every 20 ms.
    pub fn poll(&mut self, now: Duration) -> Vec<(NodeId, ToReplica)> {
        let mut sends = Vec::new();
        self.uplink.tick(now);
        loop {
            while let Some(effect) = self.uplink.next_effect() {
                match effect {
                    UplinkEffect::Send(node, message) => sends.push((node, message)),
                    UplinkEffect::Redial(node) => self.redials.push(node),
                    UplinkEffect::Shard(_, message) | UplinkEffect::Broadcast(message) => {
                        self.shard.handle(now, message);
                    }
                }
            }
            let messages = self.shard.poll(now);
            if messages.is_empty() && !self.shard.has_work() {
                return sends;
            }
            messages.into_iter().for_each(|message| self.uplink.handle(now, 0, message));
        }
    }
}
