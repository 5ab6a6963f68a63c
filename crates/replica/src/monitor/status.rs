//! How a replica describes itself to operators.

use super::Monitor;
use crate::{board::Facts, stage::World};
use kestrel_types::{BLOCK_MS, node_wire::*};
use std::time::Duration;

/// The block that is open, and the one that is on its way, are no lag.
const IN_TRANSIT_MS: u64 = 2 * BLOCK_MS;
const MEASURE_DISK_EVERY: Duration = Duration::from_secs(2);

impl Monitor {
    pub(super) fn note_progress(&mut self, now: Duration) {
        let executed = self.board.lock().executed.number;
        if executed != self.progress.0 {
            self.progress = (executed, now);
        }
    }

    /// A replica that is cut off is level with its own log. So its lag is also measured against
    /// its peers, and against the clock, by which a block is always due.
    fn lag_ms(&self, facts: &Facts, now: Duration) -> u32 {
        let (executed, (seen, since)) = (facts.executed.number, self.progress);
        let newest =
            facts.sound_peers(now).map(|(_, note)| note.executed).max().unwrap_or(executed);
        let behind_ms = newest.0.saturating_sub(executed.0) * BLOCK_MS;
        let idle_ms = if executed == seen { (now - since).as_millis() as u64 } else { 0 };
        let lag_ms = behind_ms.max(idle_ms).saturating_sub(IN_TRANSIT_MS);
        lag_ms.try_into().unwrap_or(u32::MAX).max(facts.pulse.lag_ms)
    }

    pub(super) fn status(&mut self, world: &dyn World) -> ReplicaStatus {
        let (now, disk_free_bytes) = (world.elapsed(), self.disk.free_bytes().unwrap_or(0));
        if self.disk_bytes.is_none_or(|(at, _)| now > at + MEASURE_DISK_EVERY) {
            self.disk_bytes = Some((now, self.disk.used_bytes().unwrap_or_default()));
        }
        let facts = self.board.lock();
        let timings = facts.timings.clone();
        let mut status = ReplicaStatus {
            id: self.config.id(),
            role: role(&facts),
            pulse: Pulse { lag_ms: self.lag_ms(&facts, now), ..facts.pulse },
            leader: facts.leader,
            voters: facts.membership.voters.iter().copied().collect(),
            observers: facts.membership.observers.iter().copied().collect(),
            waiting_for: waiting_for(&facts),
            hashes: facts.hashes.0.iter().map(|(boundary, hash)| (*boundary, *hash)).collect(),
            checkpoints: facts.checkpoints,
            state_bytes: facts.state_bytes,
            disk_bytes: self.disk_bytes.map_or(0, |(_, bytes)| bytes),
            disk_free_bytes,
            recovery: self.recovery,
            slow_blocks: facts.slow_blocks.iter().copied().collect(),
            checkpoint: facts.checkpoint,
            queued_calls: facts.queued_calls,
            window_us: self.config.consensus.timing.settle_window.as_micros() as u64,
            build: self.config.build.clone(),
            newest_rules: self.config.consensus.rules,
            vitals: facts.vitals.clone(),
            timings: Vec::new(),
            alarms: (facts.alarms.iter())
                .map(|(name, detail)| Alarm { name: (*name).into(), detail: detail.clone() })
                .collect(),
        };
        drop(facts);
        status.alarms.extend(world.alarms());
        status.timings =
            timings.into_iter().map(|(stage, samples)| samples.summary(stage)).collect();
        status
    }
}

fn role(facts: &Facts) -> ReplicaRole {
    match facts.serves() && facts.is_whole() {
        _ if facts.diverged => ReplicaRole::Diverged,
        true => facts.role,
        false => ReplicaRole::Rejoining,
    }
}

fn waiting_for(facts: &Facts) -> Option<String> {
    if facts.diverged {
        return Some("a restart, which sets its data aside and rebuilds it from its peers".into());
    }
    if facts.disputed {
        return Some("a second replica with the same hash".into());
    }
    let own = || match facts.leader {
        None if !facts.level => Some("a leader".into()),
        _ if !facts.level => {
            Some(format!("execution, at block {} of {}", facts.executed.number, facts.committed))
        }
        _ if facts.is_leaving => Some("its restart".into()),
        _ if facts.archive_is_owed => Some("the archive's missing blocks, from a peer".into()),
        _ => (!facts.is_whole()).then(|| "its next checkpoint".into()),
    };
    facts.consensus_waits_for.clone().or_else(|| facts.state_waits_for.clone()).or_else(own)
}
