//! The part of a folder's log that follows its checkpoint, for the commands that only read.
//!
//! It goes on past the saved commit index. That index is saved only with a later write, so clients
//! have often been told of entries beyond it.

use super::READS_MAX;
use crate::{Result, checkpointer::position_at, decoder::BATCH_BYTES};
use kestrel_checkpoint::Manifest;
use kestrel_disk::Disk;
use kestrel_log::{Body, Cursor, Doubt, Finding, Log, LogEntry, LogReader, Position};
use kestrel_types::{BlockId, Boundary, Entry};
use std::{io, sync::Arc};

pub(super) struct Tail {
    reader: LogReader,
    start: Position,
    outline: Vec<LogEntry>,
    commit: u64,
    /// Why the log may end before what its replica acknowledged.
    pub lacks: Option<String>,
}

impl Tail {
    pub fn after(start: &Position, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (log, reader) = Log::inspect(disk)?;
        let (index, base) = (start.index, log.base.index);
        let terms = log.entries.iter().map(|entry| (entry.index, entry.term));
        let joins = terms.chain([(base, log.base.term)]).any(|it| it == (index, start.term));
        let mut outline = log.entries;
        outline.retain(|entry| joins && entry.index > index);
        // No client hears of a call before its seal, and a restore leaves such calls queued.
        while outline
            .pop_if(|it| {
                matches!(it.body, Body::Venue(Entry::Settle { .. } | Entry::Overran { .. }))
            })
            .is_some()
        {}
        let last = outline.last().map_or(index, |entry| entry.index);
        let lacks = match log.finding {
            // So are the first release's backups. Other files give away a log that has gone missing.
            Finding::Blank => None,
            Finding::Damaged => Some(format!("its log is damaged after entry {last}")),
            _ if base > index => Some(format!("its log lacks entries {} to {base}", index + 1)),
            _ if !joins => Some(format!("its log lacks its checkpoint's last entry, {index}")),
            _ if log.state.doubt == Doubt::Lost => Some(format!(
                "its replica lost data and is still rejoining, so it may lack entries after {last}"
            )),
            _ => None,
        };
        Ok(Self { reader, start: start.clone(), outline, commit: log.state.commit, lacks })
    }

    pub fn end(&self) -> Position {
        self.position_after(self.last())
    }

    pub fn position_after(&self, index: u64) -> Position {
        let mut at = self.start.clone();
        self.outline.iter().take_while(|it| it.index <= index).for_each(|entry| at.advance(entry));
        at
    }

    fn last(&self) -> u64 {
        self.start.index + self.outline.len() as u64
    }

    /// The last of its entries that is known to be committed.
    pub fn commit(&self) -> u64 {
        self.commit.clamp(self.start.index, self.last())
    }

    /// Drops what comes after a boundary's seal, which is everything if the seal is not in it.
    pub fn end_at(&mut self, wanted: Boundary) {
        let seals = |entry: &LogEntry| matches!(entry.body, Body::Venue(Entry::Seal { boundary, .. }) if boundary == wanted);
        self.outline.truncate(self.outline.iter().position(seals).map_or(0, |at| at + 1));
    }

    /// Drops an entry and all later ones.
    pub fn end_before(&mut self, index: u64) {
        self.outline.retain(|entry| entry.index < index);
    }

    /// Its entries, whole. This fails if a running replica has trimmed or replaced them meanwhile.
    pub fn batches(&self) -> impl Iterator<Item = io::Result<Vec<LogEntry>>> {
        let mut next = self.start.index + 1;
        std::iter::from_fn(move || {
            (next <= self.last()).then(|| {
                let entries = self.reader.read(next, self.last(), BATCH_BYTES)?;
                assert!(!entries.is_empty(), "the reader has every entry of the outline");
                next += entries.len() as u64;
                Ok(entries)
            })
        })
    }
}

/// Where a folder's log is known to be committed, and where it ends.
pub fn log_ends(disk: Arc<dyn Disk>) -> io::Result<[Cursor; 2]> {
    let (log, _) = Log::inspect(disk)?;
    Ok([log.state.commit, u64::MAX].map(|last| {
        let mut at = log.base.clone();
        log.entries.iter().take_while(|it| it.index <= last).for_each(|entry| at.advance(entry));
        at.cursor
    }))
}

/// Whether a stopped replica's log has a request or a change of members that a log with this `end`
/// lacks. None if it may have lost some of what it promised.
pub fn goes_beyond(disk: Arc<dyn Disk>, end: &Position) -> io::Result<Option<bool>> {
    let (log, _) = Log::inspect(disk)?;
    let is_later = |term, index| (term, index) > (end.term, end.index);
    let matters = |entry: &LogEntry| {
        is_later(entry.term, entry.index)
            && matches!(entry.body, Body::Members(_) | Body::Venue(Entry::Requests(_)))
    };
    let goes_beyond = is_later(log.base.term, log.base.index) || log.entries.iter().any(matters);
    Ok((goes_beyond || log.state.doubt != Doubt::Lost).then_some(goes_beyond))
}

/// Where in its log a folder's checkpoint stands.
pub fn checkpoint_position(disk: &dyn Disk) -> Result<Position> {
    position_at(&Manifest::read(disk)?.map(|it| it.stamp).unwrap_or_default())
}

/// Says so if a log that ended at `end` has lost its last files. It is then valid in every byte, but
/// the folder has executed more, as its runs or its archive show.
pub(super) fn check_reach(
    disk: &Arc<dyn Disk>,
    archive_end: BlockId,
    end: &Position,
) -> Result<Option<String>> {
    let names = disk.list("checkpoint")?;
    let runs = names.iter().filter_map(|name| name.strip_suffix(".run")?.parse().ok());
    let archived = archive_end.number.0.saturating_sub(1);
    let executed = runs.map(|run: Boundary| run.block().0).fold(archived, u64::max);
    let mut logged = end.cursor.block.0;
    // A running replica has executed more too, but its log has grown with that.
    for _ in 0..READS_MAX {
        if logged < executed {
            let now = Tail::after(&checkpoint_position(&**disk)?, disk.clone());
            logged = now.map_or(logged, |tail| tail.end().cursor.block.0);
        }
    }
    let lack = format!("its log ends at block {logged}, but it has executed block {executed}");
    Ok((logged < executed).then_some(lack))
}
