//! Ships the records and the bases, and removes what has aged out.
//!
//! That falls to the replica that ships the log. The others step in for a base that is long overdue,
//! or that a replica has passed on.
//! Each also looks for [gaps](super::gaps) here, where that holds up no new entry.

use super::{BackupConfig, Basing, LAG_AIM, gaps::Gaps, log_lag, place::*, rank};
use crate::checkpointer::position_at;
use crate::{Config, DUE_FILE, RULES_FILE, board::*, recorder::DueFile, stage::*};
use anyhow::{Result, ensure};
use bytes::Bytes;
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_checkpoint::{Manifest, Progress, Request, Transfer, answer};
use kestrel_disk::{Disk, SimDisk};
use kestrel_records::{Chart, PART_BLOCKS, REGISTER_FILE, Records, Shipper, Store};
use kestrel_types::{BlockId, BlockNumber, Lineage, Millis, NodeId};
use std::{sync::Arc, time::Duration};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For how long a base may be due before each further replica makes one too.
const PATIENCE: Duration = Duration::from_secs(180);
/// The same for a base that was passed on, until one has taken it.
const TURN: Duration = Duration::from_secs(2);
/// For how long the backup may be failing, or of no use, before the alarm.
const TROUBLE_MAX: Duration = Duration::from_secs(60);
/// The same for a base that is only late, which makes a restore slower.
const LATE_MAX: Duration = Duration::from_secs(900);
const BLOCKS_BYTES: u64 = 4 << 20;
/// No further file joins those that are sent at once.
const BATCH_BYTES: usize = 64 << 20;

/// It gets no mail, which would pile up while its store hangs.
pub(crate) struct ToBaseShipper;

pub(crate) struct BaseShipper {
    id: NodeId,
    salt: u64,
    lineage: Lineage,
    config: BackupConfig,
    board: Board,
    facts: Pen<Basing>,
    disk: Arc<dyn Disk>,
    archive: ArchiveReader,
    records: Shipper,
    /// The first two committed blocks that it saw while serving. A restore's entries come before the
    /// second, so a base after that has them all.
    first_blocks: Vec<BlockNumber>,
    newest: Option<BaseName>,
    /// What was the newest when old files were last removed.
    expired_at: Option<BaseName>,
    /// When that may be tried again.
    expire_from: Duration,
    due_since: Option<Duration>,
    job: Option<Job>,
    relief: Relief,
    gaps: Gaps,
}

/// A replica's part in a base that one of them could not make.
#[derive(Clone, Copy, PartialEq)]
enum Relief {
    None,
    WantedSince(Duration),
    Taken,
    PassedOn,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read its checkpoint")]
struct Unreadable;

/// A base on its way. It reads the checkpoint as a peer would, so that no file has to be held back.
struct Job {
    upload: Upload,
    transfer: Transfer,
    /// Holds the one file that is being checked.
    memory: SimDisk,
    /// Paths and contents.
    unsent: Vec<(String, Bytes)>,
    manifest: Option<Manifest>,
}

impl BaseShipper {
    pub fn new(
        (replica, lineage): (&Config, Lineage),
        config: &BackupConfig,
        board: &Board,
        (disk, archive, records): (Arc<dyn Disk>, ArchiveReader, Arc<Records>),
        log: kestrel_log::LogReader,
    ) -> Self {
        Self {
            gaps: Gaps::new((replica.id(), lineage.history()), &config.place, board, log),
            id: replica.id(),
            salt: replica.consensus.seed,
            lineage,
            config: config.clone(),
            board: board.clone(),
            facts: board.basing.take_pen(),
            disk,
            archive,
            records: Shipper::new(records, config.records.clone()),
            first_blocks: Vec::new(),
            newest: None,
            expired_at: None,
            expire_from: Duration::ZERO,
            due_since: None,
            job: None,
            relief: Relief::None,
        }
    }

    fn hindered(&self, why: impl Into<String>, alarm_by: Duration) {
        self.facts.post(|facts| {
            facts.alarm_at = Some(facts.alarm_at.map_or(alarm_by, |at| at.min(alarm_by)));
            facts.hindrance = why.into();
        });
    }

    /// Says whether there is more to do at once.
    fn step(&mut self, now: Duration, wall: Millis) -> Result<bool> {
        let head = self.board.shipping.get().head.filter(|_| self.board.serves());
        let Some((shipper, since)) = head else { return Ok(false) };
        let since =
            self.board.mending.get().missing.last().map_or(since, |it| since.max(it.end - 1));
        let block = self.board.ordering.get().committed;
        if self.first_blocks.len() < 2 && self.first_blocks.last() < Some(&block) {
            self.first_blocks.push(block);
        }
        let due_for = self.due_for(since, now)?;
        let is_baseless = self.newest.is_none();
        self.facts.post(|facts| {
            facts.baseless_since = is_baseless.then(|| facts.baseless_since.unwrap_or(now));
            facts.awaited_block = self.first_blocks.get(1).copied().filter(|_| is_baseless);
        });
        let is_overdue = due_for > Some(PATIENCE * (rank(&self.board, self.id) + 1));
        // Another replica's base has made this one's needless.
        self.job.take_if(|_| due_for.is_none());
        match due_for {
            None => self.relief = Relief::None,
            Some(_) if shipper != self.id => self.relieve(now)?,
            Some(_) => {}
        }
        if shipper != self.id && !is_overdue && self.relief != Relief::Taken && self.job.is_none() {
            self.records.forget();
            return Ok(false);
        }
        self.expire(now, wall);
        self.config.place.check_may_write()?;
        if self.records.step(now)? {
            self.hindered("it is still copying the records", now + LATE_MAX);
            return Ok(true);
        }
        // A further base only shortens a restore, so a log that is behind gets the link first.
        let can_wait =
            self.newest.is_some_and(|it| it.index >= since) && due_for < Some(PATIENCE / 2);
        if can_wait && log_lag(&self.board, now) > Some(LAG_AIM) {
            return Ok(false);
        }
        let boundary = self.board.saving.get().checkpoint;
        let is_own = self.first_blocks.get(1).is_some_and(|first| boundary.block() >= *first);
        if self.job.is_none() && due_for.is_some() && is_own {
            self.salt = self.salt.wrapping_add(1);
            let upload = Upload { history: self.lineage.history(), boundary, salt: self.salt };
            self.config.place.put(&upload.marker(), &())?;
            let (transfer, unsent, manifest) = Default::default();
            self.job = Some(Job { upload, transfer, memory: SimDisk::new(0), unsent, manifest });
        }
        let Some(job) = &mut self.job else { return Ok(false) };
        match (job.upload, job.manifest.clone().filter(|_| job.unsent.is_empty())) {
            (_, None) => {
                let sent = job.send_files(&*self.disk, &self.config.place);
                if sent.as_ref().is_err_and(|it| it.is::<Unreadable>())
                    && self.relief != Relief::PassedOn
                {
                    self.config.place.put(&relief_name(self.lineage.history()), &true)?;
                    tracing::warn!("passing the backup's checkpoint on");
                    self.relief = Relief::PassedOn;
                }
                sent?;
            }
            (upload, Some(manifest)) => {
                (self.newest, self.job) = (Some(self.finish(upload, manifest)?), None);
                self.due_since = None;
            }
        }
        Ok(true)
    }

    /// Takes a base that has been passed on, once it is this replica's turn.
    fn relieve(&mut self, now: Duration) -> Result<()> {
        let (place, name) = (&self.config.place, relief_name(self.lineage.history()));
        let since = match self.relief {
            Relief::None => now,
            Relief::WantedSince(since) => since,
            Relief::Taken | Relief::PassedOn => return Ok(()),
        };
        self.relief = if place.get_unless_lost(&name)? != Some(true) {
            Relief::None
        } else if now < since + TURN * rank(&self.board, self.id) {
            Relief::WantedSince(since)
        } else {
            place.put(&name, &false).map(|()| Relief::Taken)?
        };
        Ok(())
    }

    /// A store that refuses to delete still gets all that is new.
    fn expire(&mut self, now: Duration, wall: Millis) {
        let is_due = self.expired_at != self.newest && now >= self.expire_from;
        let Some(newest) = self.newest.filter(|_| is_due) else { return };
        // Either clock alone may have jumped.
        let oldest = Millis(wall.min(newest.time).0.saturating_sub(self.config.keep.0));
        match self.config.place.expire(self.lineage.history(), oldest) {
            Ok(()) => self.expired_at = self.newest,
            Err(error) => {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot remove the backup's old files"
                );
                self.expire_from = now + TROUBLE_MAX;
            }
        }
    }

    /// For how long a base has been due, if one is. The log has no gap after `since`.
    fn due_for(&mut self, since: u64, now: Duration) -> Result<Option<Duration>> {
        let (checkpoint, every) = (self.board.saving.get().checkpoint, self.config.base_boundaries);
        let joins = |base: &BaseName| base.index >= since;
        let suffices = |base: BaseName| joins(&base) && checkpoint.0 < base.boundary.0 + every;
        if !self.newest.is_some_and(suffices) {
            let listed = self.config.place.bases_of(self.lineage.history())?.pop();
            // If the place has been emptied, its records are gone too.
            if listed < self.newest {
                self.records.forget();
            }
            self.newest = listed;
        }
        if self.newest.is_some_and(suffices) {
            self.due_since = None;
        }
        if self.due_since.is_none() && self.board.basing.get().hindrance.is_empty() {
            self.facts.post(|facts| facts.alarm_at = Some(now + LATE_MAX));
        }
        if self.newest.is_some_and(suffices) {
            return Ok(None);
        }
        match self.newest.filter(joins) {
            Some(_) => self.hindered("its last checkpoint is old", now + LATE_MAX),
            None => self.hindered("no checkpoint leads to the end of its log", now + TROUBLE_MAX),
        }
        Ok(Some(now - *self.due_since.get_or_insert(now)))
    }

    /// Adds all but the checkpoint's files.
    fn finish(&self, upload: Upload, manifest: Manifest) -> Result<BaseName> {
        let (place, boundary) = (&self.config.place, manifest.stamp.boundary);
        let (at, last) = (position_at(&manifest.stamp)?, last_block(boundary));
        let (mut next, recorded) = self.split_past(last, at.cursor.rules.keeps_ledger())?;
        let (mut archive, mut unsent) = (Vec::new(), Vec::new());
        while next <= last {
            let mut blocks = self.archive.blocks(next, BLOCKS_BYTES)?;
            blocks.retain(|block| block[0].block <= last);
            ensure!(!blocks.is_empty(), "its archive lacks block {}", next.number);
            archive.push(next);
            next = blocks.iter().fold(next, |next, _| next.next());
            unsent.push(blocks);
            if next > last || unsent.len() >= Store::REQUESTS_MAX {
                place.0.at_once(&unsent, |it| place.put(&upload.blocks(it[0][0].block), it))?;
                unsent.clear();
            }
        }
        let mut files = Vec::from_iter(manifest.files().map(|file| file.path()));
        for path in [RULES_FILE, DUE_FILE, REGISTER_FILE] {
            if let Some(bytes) = self.disk.read(path)? {
                place.put(&upload.file(path), &Bytes::from(bytes))?;
                files.push(path.into());
            }
        }
        let name = BaseName { boundary, index: at.index, time: at.cursor.time, upload };
        if name.has_candles_after(self.newest) {
            Chart::copy_files(&*self.disk, |path, bytes| {
                files.push(path.into());
                place.put(&upload.file(path), &Bytes::from(bytes))
            })?;
        }
        let (cluster, lineage) = (self.config.cluster.clone(), self.lineage.clone());
        place.put(&name.name(), &Base { cluster, lineage, manifest, files, archive, recorded })?;
        tracing::info!(%boundary, "has shipped a checkpoint to the backup");
        Ok(name)
    }

    /// The block from which a base takes the archive, and those before it that it needs records of.
    fn split_past(&self, last: BlockId, keeps_records: bool) -> Result<(BlockId, Blocks)> {
        let has = self.records.shipped();
        // A restore makes the last two files of the records again.
        let spans = (last.number.0.saturating_sub(1) / PART_BLOCKS).saturating_sub(1);
        let recent = BlockId { number: BlockNumber(spans * PART_BLOCKS + 1), ..BlockId::FIRST };
        let wanted = recent.min(has.last().map_or(BlockId::FIRST, |run| run.end));
        let offered = self.board.archiving.get().offered.get(&last).map(|run| run.start);
        let from = offered.unwrap_or(last.next()).max(wanted);

        let mut due = DueFile::read(self.disk.clone()).known(true).unwrap_or_default();
        let rest = due.last().map(|run| run.end).or(keeps_records.then_some(BlockId::FIRST));
        due.extend(rest.map(|first| first..from).filter(|run| !run.is_empty()));
        let due = &due & &[BlockId::default()..from].into();
        let lacking = due.iter().find_map(|run| has.gaps(run).next());
        let lack = |run: std::ops::Range<BlockId>| {
            anyhow::anyhow!("this replica has yet to record block {}", run.start.number)
        };
        lacking.map_or(Ok((from, due)), |run| Err(lack(run)))
    }
}

impl Job {
    fn send_files(&mut self, disk: &dyn Disk, place: &BackupPlace) -> Result<()> {
        let mut is_fresh = false;
        let is_full = |files: &[(String, Bytes)]| {
            files.len() >= Store::REQUESTS_MAX
                || files.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() >= BATCH_BYTES
        };
        while !is_full(&self.unsent) && self.manifest.is_none() {
            let request = self.transfer.request();
            match self.transfer.receive(&self.memory, answer(disk, request))? {
                Progress::More => {}
                // A file may have been merged away since the manifest was read.
                Progress::Stuck => {
                    self.memory = SimDisk::new(0);
                    ensure!(!std::mem::replace(&mut is_fresh, true), Unreadable);
                }
                Progress::Done(manifest) => self.manifest = Some(manifest),
            }
            if let Request::Piece { file, .. } = request
                && let Some(bytes) = self.memory.read(&file.path())?
            {
                self.unsent.push((file.path(), bytes.into()));
                (self.memory, is_fresh) = (SimDisk::new(0), false);
            }
        }
        place.0.at_once(&self.unsent, |(path, bytes)| place.put(&self.upload.file(path), bytes))?;
        self.unsent.clear();
        Ok(())
    }
}

impl Logic for BaseShipper {
    type Mail = ToBaseShipper;

    fn handle(&mut self, _: ToBaseShipper, _: &mut dyn World) -> crate::Result<()> {
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> crate::Result<Wake> {
        let crate::Now { elapsed: now, wall } = world.now();
        let mends = self.gaps.step(now).unwrap_or_else(|error| {
            tracing::debug!(error = format!("{error:#}"), "cannot look for gaps in the backup");
            false
        });
        match self.step(now, wall) {
            Ok(has_more) => {
                if self.due_since.is_none() {
                    self.facts.post(|facts| facts.hindrance.clear());
                }
                if has_more {
                    return Ok(AGAIN);
                }
            }
            Err(error) => self.hindered(format!("{error:#}"), now + TROUBLE_MAX),
        }
        Ok(if mends { AGAIN } else { Some(now + LOOK_EVERY) })
    }
}
