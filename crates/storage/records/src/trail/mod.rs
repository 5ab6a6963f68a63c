//! The audit trail of orders: every order, change, fill and removal, as Parquet files of its own store.
//!
//! It has the records' grid and names. So a file follows from its blocks and is made only if it is absent,
//! there is no cursor to lose, and any replicas may share a store. Nothing waits for it.

mod remains;
mod rows;

pub use remains::Remains;

use crate::part::{Part, Span, before};
use crate::store::{hidden, is_absence};
use crate::{Store, scan::READ_BYTES};
use anyhow::{Context, Result, ensure};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_disk::Disk;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

const FOLDER: &str = "orders";
const ABANDONED: &str = ".abandoned";
/// In the store: a [`Start`] before which files were removed for their age.
const AGED_FILE: &str = "orders/_aged.json";
/// In the data folder: the trail's [`Start`], so that a store which has lost its oldest files, or all, shows.
const START_FILE: &str = "order_records.json";

/// Where the trail goes, and how much of it stays.
#[derive(Clone)]
pub struct TrailConfig {
    /// Its files.
    pub store: Store,
    /// How many of the latest fast blocks it keeps. Counting those, no wrong clock removes a file early.
    pub blocks_kept: Option<u64>,
    /// The operator has accepted the gaps before this block.
    pub given_up_before: BlockNumber,
}

/// The first block that a store's trail must have.
#[derive(Serialize, Deserialize)]
struct Start {
    version: u32,
    store: String,
    history: HistoryId,
    block: BlockId,
}

/// Writes the trail from a replica's archive.
pub struct Trail {
    config: TrailConfig,
    lineage: Lineage,
    archive: ArchiveReader,
    disk: Arc<dyn Disk>,
    /// None until the store has been listed.
    stored: Option<Blocks>,
    /// None until there is a file.
    start: Option<BlockId>,
    /// Called about once a millisecond while a file is made.
    pub rest: Arc<dyn Fn() + Send + Sync>,
}

impl Trail {
    /// Reaches nothing yet. `disk` is the replica's data folder.
    pub fn new(
        config: TrailConfig,
        lineage: Lineage,
        archive: ArchiveReader,
        disk: Arc<dyn Disk>,
    ) -> Self {
        Self { config, lineage, archive, disk, stored: None, start: None, rest: Arc::new(|| {}) }
    }

    /// Where its files are.
    pub fn place(&self) -> String {
        self.config.store.location().to_string()
    }

    /// Makes one file of these blocks of the archive, or removes one. Gives whether there may be more to do.
    pub fn advance(&mut self, confirmed: &Blocks) -> Result<bool> {
        let mut stored = self.stored.take().map_or_else(|| self.survey(), Ok)?;
        let has_worked = match self.next_part(confirmed, &stored) {
            Some(_) if self.has_changed(&stored)? => return Ok(true),
            Some(part) => self.write(part, &mut stored).map(|()| true)?,
            None => self.remove_oldest(&mut stored)?,
        };
        self.stored = Some(stored);
        Ok(has_worked)
    }

    /// Has the store listed again, since another replica or an operator may have added files.
    pub fn forget_the_store(&mut self) {
        self.stored = None;
    }

    /// The block after the last file.
    pub fn end(&self) -> Option<BlockId> {
        self.stored.as_ref()?.last().map(|run| run.end)
    }

    /// The blocks that later files have left out.
    pub fn gaps(&self) -> Vec<Range<BlockId>> {
        let (Some(stored), Some(start), Some(end)) = (&self.stored, self.start, self.end()) else {
            return Vec::new();
        };
        let due = start.min(end)..end;
        stored.gaps(&due).filter(|gap| gap.end.number > self.config.given_up_before).collect()
    }

    /// Whether the store has lost its last file, as when a volume is unmounted or put back.
    fn has_changed(&self, stored: &Blocks) -> Result<bool> {
        let Some(run) = stored.last() else { return Ok(false) };
        let mut last = self.part_at(Span::of(before(run.end)).start());
        while last.end < run.end {
            last = self.part_at(last.end);
        }
        Ok(!self.config.store.has(&name_of(last))?)
    }

    /// Leaves in sight exactly those files of earlier histories that this one would make, and gives all
    /// the blocks in sight. A restore can hide a file, and a second one to a later block can want it back.
    fn sort_files(&self, names: &[String]) -> Result<Blocks> {
        let (store, mut stored) = (&self.config.store, Blocks::new());
        for name in names {
            let Some(part) = part_in(name) else { continue };
            let is_hidden = name.ends_with(ABANDONED);
            let is_wanted = part == self.part_at(part.first);
            let is_earlier = part.history < self.lineage.history();
            let moves = is_earlier && is_hidden == is_wanted;
            if moves {
                let (shown, away) = (name_of(part), hidden(&name_of(part), &ABANDONED[1..]));
                let (from, to) = if is_hidden { (away, shown) } else { (shown, away) };
                store.rename(&from, &to)?;
            }
            if is_wanted && (moves || !is_hidden) {
                stored.insert(part.blocks());
            }
        }
        Ok(stored)
    }

    /// Lists the store.
    fn survey(&mut self) -> Result<Blocks> {
        let store = &self.config.store;
        let names = store.names_in(FOLDER)?;
        let stored = self.sort_files(&names)?;
        let aged = match store.read_own(AGED_FILE) {
            Err(error) if is_absence(&error) => None,
            read => self.start_in(&read?),
        };
        let noted = self.disk.read(START_FILE)?.and_then(|json| self.start_in(&json));
        let noted = noted.filter(|it| it.store == self.place()).map(|it| it.block);
        ensure!(
            noted.is_none() || !names.is_empty(),
            "it has none of the files that it had, as if it were not mounted. To begin a new trail \
             there, delete {START_FILE} in the data folder"
        );
        let first = stored.first().map(|run| run.start);
        self.start = aged.map(|it| it.block).max(noted.into_iter().chain(first).min());
        self.start.map_or(Ok(()), |start| self.note_start(start))?;
        Ok(stored)
    }

    /// None for a start that a restore has abandoned.
    fn start_in(&self, json: &[u8]) -> Option<Start> {
        let start: Start = serde_json::from_slice(json).ok()?;
        (start.version == 1 && self.lineage.keeps(start.history, start.block)).then_some(start)
    }

    fn json_of(&self, block: BlockId) -> Result<Vec<u8>> {
        let history = self.lineage.history_at(block);
        Ok(serde_json::to_vec(&Start { version: 1, store: self.place(), history, block })?)
    }

    fn note_start(&mut self, start: BlockId) -> Result<()> {
        self.start = Some(start);
        Ok(self.disk.replace(START_FILE, &self.json_of(start)?)?)
    }

    /// The first part that the archive has all of, and the store lacks.
    fn next_part(&self, confirmed: &Blocks, stored: &Blocks) -> Option<Part> {
        let floor = self.start.unwrap_or(BlockId::FIRST);
        let due = confirmed.iter().filter(|run| run.end > floor);
        let due = Blocks::from_iter(due.map(|run| run.start.max(floor)..run.end));
        let mut lacking = due.iter().flat_map(|run| stored.gaps(run));
        lacking.find_map(|run| {
            let mut part = self.part_at(Span::of(run.start).start());
            while part.first < run.start {
                part = self.part_at(part.end);
            }
            (part.end <= run.end).then_some(part)
        })
    }

    fn part_at(&self, first: BlockId) -> Part {
        Part::first_of(first..Span::of(first).blocks().end, &self.lineage)
    }

    fn write(&mut self, part: Part, stored: &mut Blocks) -> Result<()> {
        if !self.config.store.has_durably(&name_of(part))? {
            let (mut file, mut next) = (rows::TrailFile::new(part.history)?, part.first);
            while next < part.end {
                let blocks = self.archive.blocks(next, READ_BYTES)?;
                blocks
                    .first()
                    .with_context(|| format!("its archive lacks block {}", next.number))?;
                for block in blocks.iter().take_while(|it| it[0].block < part.end) {
                    file.add(block, &*self.rest)?;
                    next = block[0].block.next();
                }
            }
            self.config.store.create(&name_of(part), file.finish()?)?;
        }
        stored.insert(part.blocks());
        if self.start.is_none() {
            self.note_start(part.first)?;
        }
        Ok(())
    }

    /// Gives whether a file was too old.
    fn remove_oldest(&mut self, stored: &mut Blocks) -> Result<bool> {
        let (Some(first), Some(last)) = (stored.first(), stored.last()) else { return Ok(false) };
        let oldest = self.part_at(first.start);
        let later_blocks = last.end.number.0 - oldest.end.number.0;
        if self.config.blocks_kept.is_none_or(|kept| later_blocks < kept.max(1)) {
            return Ok(false);
        }
        // First, or a crash in between would leave a gap.
        if self.start < Some(oldest.end) {
            self.config.store.replace(AGED_FILE, self.json_of(oldest.end)?.into())?;
            self.note_start(oldest.end)?;
        }
        self.config.store.remove(&name_of(oldest))?;
        stored.remove(oldest.blocks());
        Ok(true)
    }
}

/// That of a file, in sight or not.
fn part_in(name: &str) -> Option<Part> {
    let unhidden = name.strip_suffix(ABANDONED).map(|it| it.replacen("/_", "/", 1));
    Part::parse(unhidden.as_deref().unwrap_or(name))
}

fn name_of(part: Part) -> String {
    format!("{FOLDER}/{}", part.name())
}
