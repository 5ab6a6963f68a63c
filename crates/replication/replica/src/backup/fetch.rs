//! Lays one moment of a continuous backup out as a data folder. It only reads the backup.

use super::{moment::OpenRecords, place::*};
use crate::offline::{hard_state, starting_at};
use crate::{DUE_FILE, RULES_FILE, board::last_block, checkpointer::position_at};
use anyhow::{Result, ensure};
use bytes::Bytes;
use kestrel_archive::{Archive, Blocks};
use kestrel_checkpoint::{Store, Tuning};
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{Body, Log, Options, Position, Witness, Write};
use kestrel_records::Chart;
use kestrel_types::{Chunk, Entry, HistoryId, Lineage, Millis};
use std::sync::Arc;

/// What has been laid out. It is unchecked until [`crate::verify`] has replayed it.
#[derive(Debug)]
pub struct Fetched {
    /// The cluster's id.
    pub cluster: String,
    /// The history that ran at that moment.
    pub lineage: Lineage,
    /// When its last block closed.
    pub time: Millis,
    /// The blocks whose records must come from the backup's.
    pub recorded: Blocks,
    /// Why it ends before the backup does, although no time was asked for.
    pub lack: Option<String>,
    /// What made it start from an earlier base.
    pub damage: Option<String>,
}

/// A moment that the backup does not have.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it does not cover that time")]
pub struct Uncovered {
    /// The nearest earlier one that it has.
    pub before: Option<Millis>,
    /// The nearest later one.
    pub after: Option<Millis>,
}

/// A time at which the venue ran, and over which it jumped after a step back. Each field names one block.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the venue's time passed that moment, stepped back, and later jumped over it")]
pub struct Ambiguous {
    /// The block that ran at that time.
    pub pass: Millis,
    /// The last one before the jump.
    pub jump: Millis,
}

/// Which moment to lay out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// The last block of all.
    Newest,
    /// The last that had closed by this time.
    At(Millis),
    /// The last of this history.
    EndOf(HistoryId),
}

/// How many checkpoints may be damaged before the log from an earlier one is too long to replay.
const BASES_TRIED: usize = 4;

fn is_of_candles(path: &str) -> bool {
    path.split('/').next() == Some(Chart::FOLDER)
}

impl BackupPlace {
    /// Fills an empty folder. Where it ends does not depend on which base it starts from, so every
    /// voter gets the same.
    pub fn fetch(
        &self,
        wanted: Wanted,
        records: OpenRecords,
        (to, log): (Arc<dyn Disk>, Options),
    ) -> Result<Fetched> {
        let bases = self.bases()?;
        let first = bases.first().map(|base| base.time);
        let at = if let Wanted::At(time) = wanted { Some(time) } else { None };
        let found = at.map(|at| self.last_by(at, &bases, records)).transpose()?;
        let chosen = bases.iter().rposition(|base| match wanted {
            Wanted::Newest => true,
            Wanted::At(_) => found.is_some_and(|it| it.base == *base),
            Wanted::EndOf(history) => base.upload.history == history,
        });
        let chosen = chosen.ok_or(Uncovered { before: None, after: first })?;
        let (base, damage) = self.fetch_any_base(&bases[..=chosen], &to)?;
        let history = base.lineage.history();
        if !matches!(wanted, Wanted::EndOf(_)) {
            self.fetch_candles(&bases[..=chosen], at.is_some(), &*to)?;
        }

        let head: Option<Head> = self.get_unless_lost(&head_name(history))?;
        let (mut log, _) = Log::open(to, Witness::on(Arc::new(SimDisk::new(0))), log)?;
        let start = position_at(&base.manifest.stamp)?;
        log.write(&[starting_at(&start)])?;
        let end = at.zip(found.map(|it| it.index));
        let (time, read) = self.fetch_log((history, start), found.map(|it| it.index), &mut log)?;
        if end.is_some_and(|(at, index)| read.index < index || time != at && read.cursor.time <= at)
        {
            let after = bases.get(chosen + 1).map(|base| base.time);
            return Err(Uncovered { before: Some(time), after }.into());
        }
        let lack = head.filter(|head| at.is_none() && head.end.index > read.index).map(|head| {
            let (end, shipped) = (read.cursor.block, head.end.cursor.block);
            format!("its log breaks off after block {end}, and had reached block {shipped}")
        });
        let later =
            self.histories()?.pop().filter(|last| wanted == Wanted::Newest && *last > history);
        let lack = lack.or(later.map(|it| format!("{it} came later, but has no checkpoint there")));
        let Base { cluster, lineage, recorded, .. } = base;
        Ok(Fetched { cluster, lineage, time, recorded, lack, damage })
    }

    /// The last of these that is whole, within one history. With it comes what was wrong with a later one.
    fn fetch_any_base(
        &self,
        bases: &[BaseName],
        to: &Arc<dyn Disk>,
    ) -> Result<(Base, Option<String>)> {
        let (history, mut damage) = (bases[bases.len() - 1].upload.history, None);
        for name in bases.iter().rev().take(BASES_TRIED).filter(|it| it.upload.history == history) {
            match self.fetch_base(*name, to) {
                Ok(base) => return Ok((base, damage.map(|it| format!("{it:#}")))),
                Err(error) if error.is::<Lost>() => _ = damage.get_or_insert(error),
                Err(error) => return Err(error),
            }
            for folder in [kestrel_checkpoint::FOLDER, kestrel_archive::FOLDER] {
                to.list(folder)?.iter().try_for_each(|it| to.remove(&format!("{folder}/{it}")))?;
            }
            [RULES_FILE, DUE_FILE].iter().try_for_each(|it| to.remove(it))?;
        }
        Err(damage.expect("at least one was tried"))
    }

    /// Those of the last of these bases that has any. They are later than their base, so if the moment `may_precede`
    /// them, an earlier base's are safer. A replica makes them again if they are too late, damaged or absent.
    fn fetch_candles(&self, bases: &[BaseName], may_precede: bool, to: &dyn Disk) -> Result<()> {
        let history = bases[bases.len() - 1].upload.history;
        let own = Vec::from_iter(bases.iter().copied().filter(|it| it.upload.history == history));
        let own = &own[..own.len() - usize::from(may_precede && own.len() > 1)];
        let is_first = |at: &usize| own[*at].has_candles_after(at.checked_sub(1).map(|it| own[it]));
        for name in (0..own.len()).rev().filter(is_first).take(BASES_TRIED).map(|at| own[at]) {
            let Some(Base { mut files, .. }) = self.get_unless_lost(&name.name())? else {
                continue;
            };
            files.retain(|it| is_of_candles(it));
            if !files.is_empty() {
                let fetched = self.0.at_once(&files, |path| self.fetch_file(name.upload, path, to));
                return fetched
                    .map(drop)
                    .or_else(|why| if why.is::<Lost>() { Ok(()) } else { Err(why) });
            }
        }
        Ok(())
    }

    fn fetch_file(&self, upload: Upload, path: &str, to: &dyn Disk) -> Result<()> {
        let is_within = path.split('/').all(|name| !["", ".."].contains(&name));
        ensure!(is_within, "it names the file {path}, which is outside a data folder");
        Ok(to.replace(path, &self.get::<Bytes>(&upload.file(path))?)?)
    }

    fn fetch_base(&self, name: BaseName, to: &Arc<dyn Disk>) -> Result<Base> {
        let (base, upload): (Base, _) = (self.get(&name.name())?, name.upload);
        let needed = Vec::from_iter(base.files.iter().filter(|it| !is_of_candles(it)));
        self.0.at_once(&needed, |path| self.fetch_file(upload, path, &**to))?;
        Store::install(to.clone(), Tuning::default(), &base.manifest)?;
        let mut archive = Archive::open(to.clone(), u64::MAX)?;
        for first in &base.archive {
            let blocks: Vec<Vec<Chunk>> = self.get(&upload.blocks(*first))?;
            blocks.iter().try_for_each(|block| archive.append(block))?;
        }
        archive.sync()?;
        let end = last_block(base.manifest.stamp.boundary).next();
        archive.set_start(base.archive.first().copied().unwrap_or(end))?;
        Ok(base)
    }

    /// Writes whole blocks, each with its slow block, up to the entry `end`.
    /// Gives the last one's time, and how far it has read.
    pub(super) fn fetch_log(
        &self,
        (history, mut read): (HistoryId, Position),
        end: Option<u64>,
        log: &mut Log,
    ) -> Result<(Millis, Position)> {
        let is_past = |read: &Position| end.is_some_and(|index| read.index > index);
        let (mut time, mut open_block, mut listed) = (read.cursor.time, Vec::new(), Vec::new());
        while !is_past(&read)
            && let Some(piece) = self.piece_after((history, read.index), &mut listed)?
        {
            let next = read.index + 1;
            ensure!(piece.after == read, "its entry {next} is of another run of the venue");
            let mut entries = Vec::new();
            for entry in piece.entries {
                read.advance(&entry);
                if is_past(&read) {
                    break;
                }
                let ends =
                    matches!(entry.body, Body::Venue(Entry::Close { .. } | Entry::Seal { .. }));
                open_block.push(entry);
                if ends && read.cursor.settling.is_none() {
                    entries.append(&mut open_block);
                    time = read.cursor.time;
                }
            }
            if let Some(state) = entries.last().map(|last| hard_state(last.term, last.index)) {
                log.write(&[Write { entries, state, ..Write::default() }])?;
            }
        }
        Ok((time, read))
    }

    /// The rest of any intact piece that has the next entry. `listed` remembers the last folder's pieces.
    pub(super) fn piece_after(
        &self,
        (history, index): (HistoryId, u64),
        listed: &mut Vec<[u64; 2]>,
    ) -> Result<Option<Piece>> {
        let next = index + 1;
        if listed.first().is_none_or(|[first, _]| first / FOLDER_ENTRIES != next / FOLDER_ENTRIES) {
            *listed = self.numbers_in(&log_folder(history, next))?;
        }
        for range in listed.iter().filter(|[first, last]| (*first..=*last).contains(&next)) {
            let name = piece_name(history, *range);
            if let Some(Piece { mut after, mut entries }) = self.get_unless_lost(&name)? {
                let known = entries.partition_point(|entry| entry.index < next);
                entries.drain(..known).for_each(|entry| after.advance(&entry));
                return Ok((!entries.is_empty()).then_some(Piece { after, entries }));
            }
        }
        Ok(None)
    }
}
