//! How a replica describes itself to operators.

use super::Monitor;
use crate::backup::{self, Sighting};
use crate::{board::Board, orderer::Lack, stage::World};
use kestrel_types::{BLOCK_MS, node_wire::*};
use std::time::Duration;

/// The block that is open, and the one that is on its way, are no lag.
const IN_TRANSIT_MS: u64 = 2 * BLOCK_MS;
/// A replica whose sync takes longer is of no use to a majority.
const SYNC_MAX: Duration = Duration::from_secs(1);
/// Execution that is more blocks behind its own log holds a replica back.
const BACKLOG_MAX: u64 = 10;
const MEASURE_DISK_EVERY: Duration = Duration::from_secs(2);

impl Monitor {
    pub(super) fn note_progress(&mut self, now: Duration) {
        let executed = self.board.executed.get().number;
        if executed != self.progress.0 {
            self.progress = (executed, now);
        }
    }

    /// A replica that is cut off is level with its own log. So its lag is also measured against
    /// its peers, and against the clock, by which a block is always due.
    fn lag_ms(&self, pulse: Pulse, now: Duration) -> u64 {
        let (executed, (seen, since)) = (self.board.executed.get().number, self.progress);
        let notes = self.board.notes.get();
        let newest = notes.sound(now).map(|(_, note)| note.executed).max().unwrap_or(executed);
        let behind_ms = newest.0.saturating_sub(executed.0) * BLOCK_MS;
        let idle_ms = if executed == seen { (now - since).as_millis() as u64 } else { 0 };
        behind_ms.max(idle_ms).saturating_sub(IN_TRANSIT_MS).max(pulse.lag_ms.into())
    }

    pub(super) fn status(&mut self, world: &dyn World) -> ReplicaStatus {
        let (now, disk_free_bytes) = (world.elapsed(), self.disk.free_bytes().unwrap_or(0));
        if self.disk_bytes.is_none_or(|(at, _)| now > at + MEASURE_DISK_EVERY) {
            self.disk_bytes = Some((now, self.disk.used_bytes().unwrap_or_default()));
            // A new disk gets that file late, and the operator ends a backup by deleting it.
            let is_off = self.config.backup.is_none();
            self.former_backup = is_off.then(|| Sighting::of_any_place(&*self.disk)).flatten();
        }
        let former = self.former_backup.as_ref();
        let backup_lag =
            backup::lag(&self.board, now).or(former.map(|it| it.age(world.now().wall)));
        let backup_off = Vec::from_iter(former.map(Sighting::alarm));
        let board = &self.board;
        let (ordering, executing, saving) =
            (board.ordering.get(), board.executing.get(), board.saving.get());
        let call_wait = executing.calls.since.map(|(since, _)| now.saturating_sub(since));
        let executed = ordering.pulse.executed.number.0;
        let call_wait_blocks =
            executing.calls.since.map(|(_, since)| executed.saturating_sub(since.0));
        let call_wait_ms = call_wait.unwrap_or_default().as_millis() as u64;
        let placing = board.placing.get();
        let round_trips = placing.round_trips.iter();
        ReplicaStatus {
            id: self.config.id(),
            role: role(board),
            pulse: ordering.pulse.with_lag(self.lag_ms(ordering.pulse, now)),
            leader: ordering.leader,
            voters: ordering.membership.voters.iter().copied().collect(),
            observers: ordering.membership.observers.iter().copied().collect(),
            waiting_for: waiting_for(board, now),
            hindrance: own_failure(board, now).or_else(|| backlog(board)),
            hashes: self.own.hashes.0.iter().map(|(boundary, hash)| (*boundary, *hash)).collect(),
            checkpoints: saving.checkpoints,
            state_bytes: executing.state_bytes,
            disk_bytes: self.disk_bytes.map_or(0, |(_, bytes)| bytes),
            disk_free_bytes,
            recovery: self.recovery,
            slow_blocks: executing.slow_blocks.iter().copied().collect(),
            checkpoint: saving.checkpoint,
            queued_calls: executing.calls.length,
            window_us: self.config.consensus.timing.settle_window.as_micros() as u64,
            build: self.config.build.clone(),
            newest_rules: self.config.consensus.rules,
            vitals: Vitals { call_wait_ms, call_wait_blocks, ..executing.vitals.clone() },
            room_lasts: board.space.get().records.lasts,
            site: world.site_of(self.config.id()),
            round_trips_us: round_trips
                .map(|(id, it)| (*id, it.usual.as_micros() as u64))
                .collect(),
            lead: placing.lead.clone(),
            copying: *board.copying.get(),
            backup_lag_ms: backup_lag.map(|lag| lag.as_millis() as u64),
            backup_shipper: backup::shipper(board),
            clock_lead_ms: *board.clock_lead.get(),
            loads: world.loads(),
            timings: board.timings(),
            alarms: [board.alarms(), backup::alarms(board, now), backup_off, world.alarms()]
                .concat(),
        }
    }
}

fn role(board: &Board) -> ReplicaRole {
    let ordering = board.ordering.get();
    match board.serves() && ordering.lacks.is_none_or(|lack| lack == Lack::LostRecords) {
        _ if board.judging.get().diverged => ReplicaRole::Diverged,
        true => ordering.role,
        false => ReplicaRole::Rejoining,
    }
}

fn own_failure(board: &Board, now: Duration) -> Option<String> {
    let judging = board.judging.get();
    if judging.diverged {
        return Some("a restart, which sets its data aside and rebuilds it from its peers".into());
    }
    if judging.disputed {
        return Some("a second replica with the same hash".into());
    }
    let since = board.syncing_since.get().filter(|since| now > *since + SYNC_MAX)?;
    Some(format!("its disk, which has stored nothing for {} s", (now - since).as_secs()))
}

fn backlog(board: &Board) -> Option<String> {
    let is_long = board.ordering.get().committed.0 > board.executed.get().number.0 + BACKLOG_MAX;
    is_long.then(|| execution(board))
}

fn execution(board: &Board) -> String {
    match board.executing.get().has_machine {
        true => {
            let (executed, committed) =
                (board.executed.get().number, board.ordering.get().committed);
            format!("execution, at block {executed} of {committed}")
        }
        false => "its state to load".into(),
    }
}

fn waiting_for(board: &Board, now: Duration) -> Option<String> {
    let ordering = board.ordering.get();
    let awaited = |lack: Lack| match *board.copying.get() {
        Some(progress) if lack == Lack::Records => format!("{}: {progress}", lack.awaited()),
        _ => lack.awaited().into(),
    };
    let to_be_whole = || match ordering.leader {
        _ if board.is_level() => ordering.lacks.map(awaited),
        None => Some("a leader".into()),
        Some(_) => Some(execution(board)),
    };
    own_failure(board, now)
        .or_else(|| ordering.waits_for.clone())
        .or_else(|| board.saving.get().waits_for.clone())
        .or_else(to_be_whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_whose_sync_hangs_waits_for_its_disk() {
        let board = Board::default();
        board.judging.take_pen().post(|it| it.level_after = Some(0));
        board.syncing_since.take_pen().post(|it| *it = Some(Duration::ZERO));
        assert_eq!(waiting_for(&board, SYNC_MAX), None);
        assert!(waiting_for(&board, 2 * SYNC_MAX).is_some_and(|it| it.contains("its disk")));
    }
}
