//! Watches every replica through the run, whoever or whatever makes it fail.

use super::Mail;
use crate::measure::{RecoveryReport, ReplicaReport, WindowReport, median};
use anyhow::Result;
use crossbeam_channel::Sender;
use kestrel_check::Record;
use kestrel_net::{ClusterConfig, Linker, ReplicaConfig};
use kestrel_types::node_wire::*;
use kestrel_types::{Boundary, NodeId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

const STATUS_EVERY: Duration = Duration::from_millis(250);
/// A pulse older than this says nothing about who leads.
const PULSE_AGE_MAX: Duration = Duration::from_millis(200);
/// A replica that is silent for this long counts as faulted.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// What is known of one replica.
#[derive(Debug, Default)]
struct Seen {
    pulse: Option<(Pulse, Instant)>,
    status: ReplicaStatus,
    last_hash: Option<Boundary>,
    slow_blocks: BTreeMap<Boundary, SlowBlockCost>,
    // The rest is since time zero.
    faulted: bool,
    checkpoints: u64,
    recoveries: Vec<Recovery>,
    lag_ms_max: u32,
    /// The windows that it ended as the leader: about when, why, and after how many ms of settling.
    windows: Vec<(Instant, String, f64)>,
}

#[derive(Clone, Debug)]
pub struct Replicas(Arc<Mutex<BTreeMap<NodeId, Seen>>>);

impl Replicas {
    /// Starts to watch. State hashes go to `mail`.
    pub fn watch(config: &ClusterConfig, linker: &Linker, mail: &Sender<Mail>) -> Self {
        let seen = config.replicas.iter().map(|replica| (replica.id, Seen::default()));
        let replicas = Self(Arc::new(Mutex::new(seen.collect())));
        for replica in config.replicas.clone() {
            let (replicas, linker, mail) = (replicas.clone(), linker.clone(), mail.clone());
            tokio::spawn(async move {
                while replicas.follow(&replica, &linker, &mail).await.is_err() {
                    replicas.update(replica.id, |seen| (seen.faulted, seen.pulse) = (true, None));
                    tokio::time::sleep(PULSE_AGE_MAX / 4).await;
                }
            });
        }
        replicas
    }

    async fn follow(
        &self,
        replica: &ReplicaConfig,
        linker: &Linker,
        mail: &Sender<Mail>,
    ) -> Result<()> {
        let (mut reader, mut writer) = linker.connect(replica.id, &replica.address).await?;
        let mut asked: Option<Instant> = None;
        loop {
            if asked.is_none_or(|asked| asked.elapsed() >= STATUS_EVERY) {
                writer.send(&ToReplica::Control { id: 0, control: Control::Status }).await?;
                asked = Some(Instant::now());
            }
            match tokio::time::timeout(SILENCE_MAX, reader.receive()).await?? {
                FromReplica::Pulse(pulse) => self.update(replica.id, |seen| {
                    seen.pulse = Some((pulse, Instant::now()));
                    seen.lag_ms_max = seen.lag_ms_max.max(pulse.lag_ms);
                }),
                FromReplica::Controlled { result: Ok(ControlReply::Status(status)), .. } => {
                    self.update(replica.id, |seen| seen.take_status(*status, mail));
                }
                _ => {}
            }
        }
    }

    fn update(&self, id: NodeId, change: impl FnOnce(&mut Seen)) {
        self.0.lock().get_mut(&id).map(change);
    }

    /// The replica that leads, if any does.
    pub fn leader(&self) -> Option<NodeId> {
        let all = self.0.lock();
        let pulses = all.iter().filter_map(|(id, seen)| Some((seen.fresh_pulse()?, *id)));
        let (pulse, id) = pulses.max_by_key(|(pulse, _)| (pulse.term, pulse.leads))?;
        pulse.leads.then_some(id)
    }

    /// The highest term that any replica is in.
    pub fn term(&self) -> u64 {
        self.0.lock().values().filter_map(Seen::fresh_pulse).map(|p| p.term).max().unwrap_or(0)
    }

    /// The replicas that answer, but have not reported a hash for this boundary or a later one.
    /// Of those that do not answer, only the `expected` are included.
    pub fn behind(&self, boundary: Boundary, expected: bool) -> Vec<NodeId> {
        let is_behind = |seen: &Seen| match seen.pulse {
            Some((pulse, _)) => !pulse.serves || seen.last_hash < Some(boundary),
            None => expected,
        };
        self.0.lock().iter().filter(|(_, seen)| is_behind(seen)).map(|(id, _)| *id).collect()
    }

    pub fn mark_faulted(&self, id: NodeId) {
        self.update(id, |seen| seen.faulted = true);
    }

    /// Starts counting, and gives the size of the state.
    pub fn mark_time_zero(&self) -> u64 {
        let mut all = self.0.lock();
        for seen in all.values_mut() {
            (seen.faulted, seen.checkpoints, seen.lag_ms_max) = (false, 0, 0);
            seen.recoveries.clear();
        }
        median(all.values().map(|seen| seen.status.state_bytes)).unwrap_or(0)
    }

    /// The bytes of state in memory and the bytes on disk, over all replicas.
    pub fn sizes(&self) -> (u64, u64) {
        self.0.lock().values().fold((0, 0), |(state, disk), seen| {
            (state + seen.status.state_bytes, disk + seen.status.disk_bytes)
        })
    }

    /// How each replica has fared since time zero, with the slow blocks that settled `during`.
    pub fn report(&self, during: RangeInclusive<Boundary>) -> Vec<ReplicaReport> {
        let report = |(&id, seen): (&NodeId, &Seen)| {
            let blocks = seen.slow_blocks.values().filter(|b| during.contains(&b.boundary));
            let blocks = blocks.filter(|block| block.calls > 0);
            let ms = |us: Option<u64>| us.map(|us| us as f64 / 1e3);
            ReplicaReport {
                id,
                faulted: seen.faulted,
                checkpoints: seen.checkpoints,
                lag_ms_max: seen.lag_ms_max,
                slow_block_cpu_ms: ms(median(blocks.clone().map(|block| block.cpu_us))),
                settle_ms_p50: ms(median(blocks.clone().map(|block| block.settle_us))),
                settle_ms_max: ms(blocks.clone().map(|block| block.settle_us).max()),
                stage_ms: seen.status.timings.iter().map(stage_ms).collect(),
                reruns: blocks.map(|block| u64::from(block.reruns)).sum(),
                state_bytes: seen.status.state_bytes,
                disk_bytes: seen.status.disk_bytes,
            }
        };
        self.0.lock().iter().map(report).collect()
    }

    /// The settling windows that have ended since `zero`, in order.
    pub fn windows(&self, zero: Instant) -> Vec<WindowReport> {
        let mut all = Vec::new();
        for (&replica, seen) in &*self.0.lock() {
            for (at, end, settle_ms) in seen.windows.iter().filter(|it| it.0 >= zero).cloned() {
                all.push(WindowReport { at_s: (at - zero).as_secs_f64(), replica, end, settle_ms });
            }
        }
        all.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        all
    }

    /// Every catch-up that a replica has finished since time zero.
    pub fn recoveries(&self) -> Vec<RecoveryReport> {
        let all = self.0.lock();
        let each = all.iter().flat_map(|(id, seen)| seen.recoveries.iter().map(move |r| (*id, r)));
        each.map(|(replica, recovery)| RecoveryReport {
            replica,
            level_after_s: recovery.level_after_ms as f64 / 1e3,
            replay_speed: recovery.history_ms as f64 / recovery.replay_ms.max(1) as f64,
        })
        .collect()
    }
}

fn stage_ms(timing: &Timing) -> (String, [f64; 2]) {
    (timing.stage.clone(), [timing.p50_us, timing.p99_us].map(|us| us as f64 / 1e3))
}

impl Seen {
    fn fresh_pulse(&self) -> Option<Pulse> {
        self.pulse.filter(|(_, at)| at.elapsed() < PULSE_AGE_MAX).map(|(pulse, _)| pulse)
    }

    fn take_status(&mut self, status: ReplicaStatus, mail: &Sender<Mail>) {
        // After a restart, a replica computes old boundaries anew, and those count as well.
        for &(boundary, hash) in status.hashes.iter().filter(|h| !self.status.hashes.contains(h)) {
            let _ = mail.send(Mail::Saw(Record::Hash { node: status.id, boundary, hash }));
        }
        // Until it has hashed a boundary, a replica may not know how the log began.
        let rules =
            |it: &ReplicaStatus| it.hashes.last().map(|_| (it.pulse.rules_since, it.pulse.rules));
        if let Some((since, rules)) = rules(&status).filter(|now| Some(*now) != rules(&self.status))
        {
            let _ = mail.send(Mail::Saw(Record::Rules { since, rules }));
        }
        self.last_hash = status.hashes.last().map(|(boundary, _)| *boundary);
        for block in &status.slow_blocks {
            self.slow_blocks.entry(block.boundary).or_insert(*block);
        }
        self.checkpoints += status.checkpoints.saturating_sub(self.status.checkpoints);
        self.recoveries.extend(status.recovery.filter(|_| status.recovery != self.status.recovery));
        self.note_windows(&status.timings);
        self.status = status;
    }

    fn note_windows(&mut self, timings: &[Timing]) {
        for timing in timings {
            let Some(end) = timing.stage.strip_prefix("window_") else { continue };
            // A restart begins the counts anew.
            let is_earlier = |it: &&Timing| it.stage == timing.stage && it.count <= timing.count;
            let earlier = self.status.timings.iter().find(is_earlier).cloned().unwrap_or_default();
            let count = timing.count - earlier.count;
            let total_ms = timing.total_us.saturating_sub(earlier.total_us) as f64 / 1e3;
            let window = |_| (Instant::now(), end.to_owned(), total_ms / count as f64);
            self.windows.extend((0..count).map(window));
        }
    }
}
