//! Runs the uplink between the links and the shards.

mod reader;

use crate::{inbox::Inbox, links, shared::Shared};
use kestrel_gateway_core::{Counters, ToShard, ToUplink, Uplink, UplinkEffect};
use kestrel_net::{Linker, ReplicaConfig};
use kestrel_types::{Chunk, NodeId, Unsupported, node_wire::*};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio::{sync::mpsc, task::JoinHandle};

const TICK: Duration = Duration::from_millis(10);
const JOBS: &[kestrel_net::priority::Job] =
    &[("feeds", "main"), ("clients", "shard-"), ("reads", "reader"), ("http", "http")];
const LOG_EVERY: Duration = Duration::from_secs(5);

pub(crate) type ToTask = mpsc::UnboundedSender<UplinkInput>;

pub(crate) enum UplinkInput {
    Up(NodeId, mpsc::Sender<ToReplica>),
    Down(NodeId),
    Replica(NodeId, FromReplica),
    Shard(usize, Vec<ToUplink>),
    /// The cluster file lists these replicas now.
    Replicas(Vec<ReplicaConfig>),
    /// Either task has seen the first outvote the second.
    Outvoted([NodeId; 2]),
}

struct Task {
    shared: Arc<Shared>,
    linker: Linker,
    uplink: Uplink,
    diallers: BTreeMap<NodeId, (ReplicaConfig, JoinHandle<()>)>,
    links: BTreeMap<NodeId, mpsc::Sender<ToReplica>>,
    shards: Vec<Arc<Inbox>>,
    own: ToTask,
    /// Takes the queries that nothing urgent waits for, unless this is it.
    reader: Option<ToTask>,
}

/// Ends only if rules are activated whose events and replies this build might misread.
pub(crate) async fn run(
    shared: Arc<Shared>,
    linker: Linker,
    mut inbox: mpsc::UnboundedReceiver<UplinkInput>,
    shards: Vec<Arc<Inbox>>,
) -> Unsupported {
    tokio::spawn(log_stages(shared.clone()));
    tokio::spawn(watch_cluster_file(shared.clone(), linker.clone()));
    let uplink = Uplink::new(shared.now(), shared.id, &[], shared.settings);
    let (diallers, links) = (BTreeMap::new(), BTreeMap::new());
    let (own, reader) = (shared.to_uplink.clone(), None);
    let mut task = Task { shared, linker, uplink, diallers, links, shards, own, reader };
    task.reader = Some(reader::spawn(&task).expect("a thread can be started"));
    task.set_replicas(task.shared.config.replicas.clone());
    let loads = kestrel_net::priority::Loads::watch(JOBS).unwrap_or_default();
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(input) = inbox.recv() => task.take(input),
            _ = ticks.tick() => {
                let now = task.shared.now();
                task.tick(now);
                task.uplink.loads = loads.percentages();
                if let Some(stats) = task.shared.stats.try_lock() {
                    let Counters { connections_opened, connections_closed, .. } = stats.0.counters;
                    task.uplink.connections = connections_opened - connections_closed;
                }
                if let Some(mut status) = task.shared.status.try_lock() {
                    *status = task.uplink.status(now);
                }
            }
        }
        while let Some(effect) = task.uplink.next_effect() {
            if let UplinkEffect::Broadcast(ToShard::Route(route)) = &effect
                && let Err(unsupported) = route.rules.check()
            {
                return unsupported;
            }
            task.perform(effect);
        }
    }
}

impl Task {
    fn tick(&mut self, now: Duration) {
        self.uplink.removed = self.shared.members.removed(&self.linker).len();
        self.uplink.tick(now);
    }

    fn take(&mut self, input: UplinkInput) {
        let now = self.shared.now();
        match input {
            UplinkInput::Up(node, sender) if !sender.is_closed() => {
                self.links.insert(node, sender);
                self.uplink.link_up(now, node);
            }
            UplinkInput::Up(node, _) | UplinkInput::Down(node) => self.drop_link(node),
            UplinkInput::Replica(node, message) => self.uplink.receive(now, node, message),
            UplinkInput::Shard(shard, messages) => {
                messages.into_iter().for_each(|message| self.handle(now, shard, message));
            }
            UplinkInput::Replicas(replicas) => self.set_replicas(replicas),
            UplinkInput::Outvoted(pair) => self.uplink.blame(now, pair),
        }
        while let Some(pair) = self.uplink.outvoted.pop_first() {
            _ = self.shared.to_uplink.send(UplinkInput::Outvoted(pair));
        }
    }

    fn handle(&mut self, now: Duration, shard: usize, message: ToUplink) {
        match (message, &self.reader) {
            (ToUplink::Query { token, at_least, query }, Some(reader)) if !query.is_pressing() => {
                let at_least = at_least.max(self.uplink.released());
                let query = ToUplink::Query { token, at_least, query };
                _ = reader.send(UplinkInput::Shard(shard, vec![query]));
            }
            (message, _) => self.uplink.handle(now, shard, message),
        }
    }

    fn drop_link(&mut self, node: NodeId) {
        self.links.remove(&node);
        self.uplink.link_down(self.shared.now(), node);
    }

    fn set_replicas(&mut self, replicas: Vec<ReplicaConfig>) {
        if let Some(reader) = &self.reader {
            _ = reader.send(UplinkInput::Replicas(replicas.clone()));
        }
        let gone = self.diallers.extract_if(.., |_, (old, _)| !replicas.contains(old));
        for (node, (_, dialler)) in gone.collect::<Vec<_>>() {
            dialler.abort();
            self.drop_link(node);
        }
        self.uplink.set_replicas(&replicas.iter().map(|replica| replica.id).collect::<Vec<_>>());
        for replica in replicas {
            self.diallers.entry(replica.id).or_insert_with(|| {
                let (linker, shared) = (self.linker.clone(), self.shared.clone());
                let dialler = links::keep_up(linker, replica.clone(), shared, self.own.clone());
                (replica, tokio::spawn(dialler))
            });
        }
    }

    fn perform(&mut self, effect: UplinkEffect) {
        match effect {
            UplinkEffect::Send(node, message) => {
                if self.links.get(&node).is_none_or(|link| link.try_send(message).is_err()) {
                    self.drop_link(node);
                }
            }
            UplinkEffect::Redial(node) => drop(self.links.remove(&node)),
            UplinkEffect::Shard(index, message) => self.shards[index].post(message),
            UplinkEffect::Broadcast(message) => {
                self.shards.iter().for_each(|shard| shard.post(message.clone()));
                match &message {
                    ToShard::Chunk(Chunk { close: Some(head), .. }) => {
                        self.shared.note_block(*head)
                    }
                    ToShard::Route(route) => tracing::debug!(?route, "route changed"),
                    ToShard::FeedStart(block) => tracing::info!(?block, "feed started"),
                    _ => {}
                }
            }
        }
    }
}

/// Lets a running gateway reach replicas that are added to the cluster file, or moved.
async fn watch_cluster_file(shared: Arc<Shared>, linker: Linker) {
    let mut changes = linker.changes();
    tokio::spawn(linker.follow_files());
    while changes.changed().await.is_ok() {
        let replicas = changes.borrow().config().replicas.clone();
        _ = shared.to_uplink.send(UplinkInput::Replicas(replicas));
    }
}

async fn log_stages(shared: Arc<Shared>) {
    loop {
        sleep(LOG_EVERY).await;
        let stats = std::mem::take(&mut shared.stats.lock().1);
        let Counters { stuck, reads_retried, .. } = stats.counters;
        if stuck > 0 {
            tracing::warn!(stuck, reads_retried, "dropped clients that replicas did not serve");
        }
        let stages = stats.stages().map(|(name, times)| {
            format!(
                "{name} {:.1}/{:.1}/{:.1}",
                times.ms_at(0.5),
                times.ms_at(0.99),
                times.ms_at(1.0)
            )
        });
        let (requests, refused) = (stats.counters.requests, stats.counters.refused_overloaded);
        tracing::debug!(requests, refused, "p50/p99/max ms: {}", stages.join(", "));
    }
}
