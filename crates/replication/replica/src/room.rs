//! Shares out the volume's free space, so that it does not fill, whoever else is using it.
//!
//! Nothing is claimed in advance. Each limit is a function of what is free now, so replicas on one
//! volume settle at equal shares without knowing of each other. As space runs out, things give way
//! in this order:
//!
//! 1. What is kept only so that peers catch up faster, or for the backup: old log, old runs, the spare segment.
//! 2. The archive beyond its retention.
//! 3. The archive's oldest blocks within it, with an alarm, since the replica would stop otherwise.
//!
//! Blocks that the permanent records lack never give way. Requests do, as `records` decides.

mod records;
mod relief;

pub(crate) use records::{Hold, Outlook};
pub(crate) use relief::Relief;

use crate::monitor::DIVERGED_FILE;
use crate::{Config, RecordsConfig, Result, board::*};
use kestrel_archive::{self as archive, Archive, Blocks};
use kestrel_checkpoint::{self as checkpoint, Store};
use kestrel_disk::Disk;
use kestrel_records::{Records, Register};
use records::{Rationing, Volume};
use std::{io, sync::Arc, time::Duration};

/// The range of the archive's default size. A rebuild fetches all of it, and a search for an old
/// cursor reads an index for each 32 MiB.
const RETENTION_BYTES_MIN: u64 = 1 << 30;
const RETENTION_BYTES_MAX: u64 = 64 << 30;
/// Cutting an archive below this would cost history and free next to nothing.
const KEPT_BYTES_MIN: u64 = 1 << 20;
/// Enough to open the log and to write a manifest, after which a replica can clear itself.
const START_BYTES: u64 = 256 << 10;
/// Bounds each of the reserve's two large terms.
const RESERVE_BYTES_MAX: u64 = 256 << 20;
/// A merge writes a shard before it removes one.
const MERGE_BYTES: u64 = 32 << 20;
/// The alarm starts this far above twice the reserve.
const WARNING_BYTES: u64 = 256 << 20;
/// How long step 1 gets before step 3 begins in full.
const GRACE: Duration = Duration::from_secs(2);
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// Growth is remembered for about this many measurements, which is a checkpoint's interval.
const GROWTH_MEMORY: u64 = 10;
/// Holds space back for a start on a full disk.
pub const BALLAST: &str = "ballast";

pub(crate) struct Room {
    disk: Arc<dyn Disk>,
    board: Board,
    facts: Pen<Space>,
    retention_bytes: Option<u64>,
    pub records: Option<Hold>,
    rationing: Rationing,
    /// The size of a ballast that has yet to be written.
    ballast_due: Option<u64>,
    /// When the log and the checkpoint were last measured, and their sizes.
    measured: Option<(Duration, [u64; 2])>,
    /// By how much they grew of late.
    growth_bytes: u64,
    low_since: Option<Duration>,
    was_cut: bool,
    has_spare: bool,
}

impl Room {
    pub fn new(config: &Config, board: &Board, disk: Arc<dyn Disk>) -> Self {
        Self {
            ballast_due: Some(config.ballast_bytes).filter(|_| disk.open(BALLAST).is_err()),
            disk,
            board: board.clone(),
            facts: board.space.take_pen(),
            retention_bytes: config.archive_bytes,
            records: config.records.as_ref().map(|_| Hold::default()),
            rationing: Rationing::default(),
            measured: None,
            growth_bytes: 0,
            low_since: None,
            was_cut: false,
            has_spare: false,
        }
    }

    /// Whether the archive is well below what it may take.
    pub fn has_spare(&self) -> bool {
        self.has_spare
    }

    /// Sets every limit by what is free now, and cuts the archive to its own.
    pub fn fit(&mut self, archive: &mut Archive, now: Duration) -> Result<()> {
        let [log, checkpoint] = self.measure(now);
        let (free, bytes) = (self.disk.free_bytes()?, archive.reader().bytes());
        let at_rest = START_BYTES + checkpoint.min(MERGE_BYTES);
        let under_load = at_rest + (2 * self.growth_bytes).min(RESERVE_BYTES_MAX);
        // The last term makes the largest archive on a volume give way first.
        let reserve = under_load + (bytes / 8).min(RESERVE_BYTES_MAX);
        let low = free < 2 * reserve + WARNING_BYTES;
        self.low_since = low.then(|| self.low_since.unwrap_or(now));
        let in_grace = self.low_since.is_some_and(|since| now < since + GRACE);
        let room = free.saturating_add(bytes);
        let allowed = room.saturating_sub(if in_grace { reserve / 4 } else { reserve });
        let retention = retention(self.retention_bytes, room.saturating_add(log + checkpoint));
        let limit = retention.min(allowed.max(KEPT_BYTES_MIN));
        self.records.iter().for_each(|hold| archive.set_droppable(hold.safe.clone()));
        if let Some(hold) = self.records.as_ref().filter(|hold| !hold.is_unknown) {
            let (held, reserve) = (archive.held_back_bytes(), [at_rest, under_load]);
            let droppable = bytes.saturating_sub(held.max(KEPT_BYTES_MIN));
            let volume = Volume { free, droppable, held, retention, reserve };
            let (outlook, alarms) = self.rationing.judge(hold, &volume);
            self.facts.post(|facts| facts.records = outlook);
            alarms.into_iter().for_each(|(name, detail)| self.board.alarm(name, detail));
        }
        archive.set_retention(limit)?;

        let (kept, was_cut) = (archive.reader().bytes(), self.was_cut);
        self.was_cut = limit < retention && low && (was_cut || bytes > limit && kept < bytes);
        if self.was_cut && !was_cut {
            tracing::error!(
                kept,
                retention,
                "dropping history within retention, for lack of space"
            );
        }
        self.has_spare = kept < limit / 4 * 3 && !low;
        self.raise_alarms(free, kept, retention);
        if let Some(ballast) = self.ballast_due.take_if(|it| *it > 0 && free > reserve + 4 * *it) {
            self.disk.replace(BALLAST, &vec![0xff; ballast as usize])?;
        }
        Ok(())
    }

    fn measure(&mut self, now: Duration) -> [u64; 2] {
        if let Some((_, sizes)) = self.measured.filter(|(at, _)| now < *at + MEASURE_EVERY) {
            return sizes;
        }
        // Whoever writes a folder that cannot be read will stop the replica, and can say why.
        let size = |folder| self.disk.folder_bytes(folder).unwrap_or(0);
        let sizes = [kestrel_log::FOLDER, checkpoint::FOLDER].map(size);
        let (_, before) = self.measured.replace((now, sizes)).unwrap_or((now, sizes));
        self.growth_bytes -= self.growth_bytes / GROWTH_MEMORY;
        self.growth_bytes +=
            sizes[0].saturating_sub(before[0]) + sizes[1].saturating_sub(before[1]);
        sizes
    }

    fn raise_alarms(&self, free: u64, kept: u64, retention: u64) {
        let [free, kept, retention] = [free, kept, retention].map(|bytes| bytes >> 20);
        let low = self.low_since.map(|_| {
            format!("its volume has {free} MiB free; add space, or it will drop old history to run")
        });
        let cut = self.was_cut.then(|| {
            format!(
                "for lack of space it keeps {kept} MiB of history, not {retention}; \
                 add space, or accept that with a smaller --archive-mib"
            )
        });
        self.board.alarm("disk_low", low);
        self.board.alarm("archive_cut", cut);
    }
}

/// `room_bytes` is what is free, plus what the replica's folder holds.
fn retention(told_bytes: Option<u64>, room_bytes: u64) -> u64 {
    told_bytes.unwrap_or((room_bytes / 2).clamp(RETENTION_BYTES_MIN, RETENTION_BYTES_MAX))
}

/// Frees enough of a full disk for a replica to start. Call it before anything else writes.
pub fn make_room(disk: &Arc<dyn Disk>, config: &Config) -> Result<()> {
    let is_full = || disk.free_bytes().map(|free| free < START_BYTES);
    if !is_full()? {
        return Ok(());
    }
    tracing::warn!("making room on a full disk");
    disk.remove(BALLAST)?;
    kestrel_log::remove_spares(&**disk)?;
    // The rest is about to be set aside, and may be the only true history.
    if disk.read(DIVERGED_FILE)?.is_some() {
        return Ok(());
    }
    // Opening removes what no checkpoint names. Any error will come up again, to be handled.
    _ = Store::open(disk.clone(), config.checkpoint_tuning);
    while is_full()? && cut_archive(disk, config)? {}
    Ok(())
}

/// Opens the archive, for which mending a damaged segment can take as much space again.
pub(crate) fn open_archive(disk: &Arc<dyn Disk>, config: &Config) -> Result<Archive> {
    loop {
        match Archive::open(disk.clone(), u64::MAX) {
            Err(e) if e.kind() == io::ErrorKind::StorageFull && cut_archive(disk, config)? => {}
            other => return Ok(other?),
        }
    }
}

fn cut_archive(disk: &Arc<dyn Disk>, config: &Config) -> Result<bool> {
    let bytes = disk.folder_bytes(archive::FOLDER)?;
    let droppable = config.records.as_ref().map(|records| stored_now(records, disk));
    if bytes <= KEPT_BYTES_MIN || !archive::drop_oldest_unopened(&**disk, droppable.as_ref())? {
        return Ok(false);
    }
    if bytes <= retention(config.archive_bytes, bytes) {
        tracing::error!(had = bytes, "dropping history within retention, for lack of space");
    }
    Ok(true)
}

/// Asks the store itself, since no recorder runs yet. Files that none has checked may be of another run.
fn stored_now(RecordsConfig { store, .. }: &RecordsConfig, disk: &Arc<dyn Disk>) -> Blocks {
    let records = store.make_durable().and_then(|()| Records::of_latest_history(store.clone()));
    let checked = Blocks::from([<_>::default()..Register(disk.clone()).end()]);
    &records.map(|it| it.covered()).unwrap_or_default() & &checked
}

#[cfg(test)]
mod tests;
