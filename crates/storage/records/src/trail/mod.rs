//! The audit trail of orders: every order, change, fill and removal, as Parquet files of its own store.
//!
//! It has the records' grid and names. So a file follows from its blocks and is made only if it is absent,
//! there is no cursor to lose, and any replicas may share a store. Nothing waits for it. Its store is claimed,
//! watched and scrubbed as theirs are.

mod remains;
mod rows;
mod upkeep;

pub use remains::Remains;

use crate::part::{Part, Span};
use crate::store::{hidden, is_absence, unhidden};
use crate::{Store, Watch, hosts, scan::READ_BYTES, tidy};
use anyhow::{Context, Result, ensure};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_disk::Disk;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc, time::Duration};

pub(crate) const FOLDER: &str = "orders";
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

/// What a replica can give the trail.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct TrailSource {
    /// The blocks of the archive that a second replica agrees with.
    pub confirmed: Blocks,
    /// As [`crate::Source::runs`] says.
    pub runs: bool,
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
    /// None until the store has been claimed and listed.
    stored: Option<Blocks>,
    /// None until there is a file.
    start: Option<BlockId>,
    /// The files before this block were removed for their age.
    aged: Option<BlockId>,
    upkeep: upkeep::Upkeep,
    /// Shows whether [`Self::advance`] hangs.
    pub watch: Watch,
    /// Called about once a millisecond while a file is made.
    pub rest: Arc<dyn Fn() + Send + Sync>,
}

impl Trail {
    /// Reaches nothing yet. `disk` is the replica's data folder.
    pub fn new(
        config: TrailConfig,
        lineage: Lineage,
        (archive, disk): (ArchiveReader, Arc<dyn Disk>),
        seed: u64,
    ) -> Self {
        let (stored, start, aged, watch) = Default::default();
        let (upkeep, rest) = (upkeep::Upkeep::new(seed), Arc::new(|| {}));
        Self { config, lineage, archive, disk, stored, start, aged, upkeep, watch, rest }
    }

    /// Where its files are.
    pub fn place(&self) -> String {
        self.config.store.location().to_string()
    }

    /// Makes one file, removes one, or else checks some. Gives whether there may be more to do at once.
    pub fn advance(&mut self, source: &TrailSource, now: Duration) -> Result<bool> {
        // The store follows a restore, and not an old replica that has come back.
        if self.stored.is_none() && !source.runs {
            return Ok(false);
        }
        self.watch.clone().during(Some(now), || {
            let mut stored = self.stored.take().map_or_else(|| self.survey(), Ok)?;
            let has_worked = match self.next_part(&source.confirmed, &stored) {
                Some(_) if !self.is_still_own()? => return Ok(true),
                Some(part) => self.write(part, &mut stored).map(|()| true)?,
                None => self.remove_oldest(&mut stored)?,
            };
            let has_changed =
                !has_worked && self.look_after(&source.confirmed, &mut stored, now)?;
            self.stored = Some(stored);
            Ok(has_worked || has_changed)
        })
    }

    /// The block after the last file.
    pub fn end(&self) -> Option<BlockId> {
        self.stored.as_ref()?.last().map(|run| run.end)
    }

    /// The blocks that later files have left out.
    pub fn gaps(&self) -> Vec<Range<BlockId>> {
        self.stored.as_ref().map_or_else(Vec::new, |stored| self.gaps_in(stored))
    }

    fn gaps_in(&self, stored: &Blocks) -> Vec<Range<BlockId>> {
        let (Some(start), Some(last)) = (self.start, stored.last()) else { return Vec::new() };
        let due = start.min(last.end)..last.end;
        stored.gaps(&due).filter(|gap| gap.end.number > self.config.given_up_before).collect()
    }

    /// Whether the store is the one that was listed. It is not if its volume is unmounted, or a restore has taken it.
    fn is_still_own(&self) -> Result<bool> {
        let store = &self.config.store;
        let is_own = tidy::shown(store)?.as_ref() == Some(&self.lineage);
        if is_own {
            hosts::follow(store, &store.hosts, &self.lineage)?;
        }
        Ok(is_own)
    }

    /// Leaves in sight exactly those files that this history would make, and gives their blocks. A restore can hide
    /// a file, and a second one can want it back, as can the old history if the restore is given up.
    fn sort_files(&self, names: &[String]) -> Result<Blocks> {
        let (store, mut stored) = (&self.config.store, Blocks::new());
        for name in names {
            let Some(part) = part_in(name) else { continue };
            let is_hidden = name.ends_with(ABANDONED);
            let is_wanted = part == self.part_at(part.first);
            if is_hidden == is_wanted {
                let (shown, away) = (name_of(part), hidden_name_of(part));
                let (from, to) = if is_hidden { (away, shown) } else { (shown, away) };
                store.rename(&from, &to)?;
                self.watch.renew();
            }
            if is_wanted {
                stored.insert(part.blocks());
            }
        }
        Ok(stored)
    }

    /// Claims the store, has it show this history, and lists it.
    fn survey(&mut self) -> Result<Blocks> {
        let (store, lineage) = (&self.config.store, &self.lineage);
        let names = names_in(store, &self.watch)?;
        let noted = self.disk.read(START_FILE)?.and_then(|json| self.start_in(&json));
        let noted = noted.filter(|it| it.store == self.place()).map(|it| it.block);
        ensure!(
            noted.is_none() || !names.is_empty(),
            "it has none of the files that it had, as if it were not mounted. To begin a new trail \
             there, delete {START_FILE} in the data folder"
        );
        store.check_is_alone()?;
        let histories = || names.iter().filter_map(|it| part_in(it)).map(|it| it.history);
        ensure!(
            noted.is_some()
                || histories().next().is_none()
                || histories().any(|it| it == lineage.history())
                || store.has(tidy::MARKER)?
                || store.has(hosts::HOSTS)?,
            "replicas of release 0.7.0 keep another history there, and did not note their \
             addresses. Give a drill a copy of it. In a copy, or once those replicas have stopped \
             for good, put an empty file `{}` beside the folder `{FOLDER}`",
            hosts::HOSTS
        );
        hosts::claim(store, &store.hosts, lineage)?;
        let stored = self.sort_files(&names)?;
        if tidy::shown(store)?.as_ref() != Some(lineage) {
            tidy::show(store, lineage)?;
            // Only now is a new folder there to tell when it was made.
            hosts::claim(store, &store.hosts, lineage)?;
        }
        self.start = noted;
        self.find_start(&stored)?;
        Ok(stored)
    }

    /// Another replica may have written earlier files, or removed some for their age.
    fn find_start(&mut self, stored: &Blocks) -> Result<()> {
        self.aged = match self.config.store.read_own(AGED_FILE) {
            Err(error) if is_absence(&error) => None,
            read => self.start_in(&read?).map(|it| it.block),
        };
        let first = stored.first().map(|run| run.start);
        let start = self.aged.max(self.start.into_iter().chain(first).min());
        start.map_or(Ok(()), |start| self.note_start(start))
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
        if self.start.replace(start) != Some(start) {
            self.disk.replace(START_FILE, &self.json_of(start)?)?;
        }
        Ok(())
    }

    /// The first part that the archive has all of, and the store lacks. Only age sets a floor, since an empty
    /// replica fetches its newest blocks first.
    fn next_part(&self, confirmed: &Blocks, stored: &Blocks) -> Option<Part> {
        let newest = confirmed.last()?.end.number.0;
        let oldest_kept = self.config.blocks_kept.map_or(0, |kept| newest.saturating_sub(kept));
        let oldest_kept = Span::of(BlockId { number: BlockNumber(oldest_kept), lane: Lane::Fast });
        let floor = self.start.into_iter().fold(oldest_kept.start(), Ord::min);
        let floor = self.aged.into_iter().fold(floor, Ord::max);
        let due = confirmed.iter().filter(|run| run.end > floor);
        let due = Blocks::from_iter(due.map(|run| run.start.max(floor)..run.end));
        let mut lacking = due.iter().flat_map(|run| stored.gaps(run));
        lacking.find_map(|run| {
            let holder = self.holder(run.start);
            let part = if holder.first < run.start { self.part_at(holder.end) } else { holder };
            (part.end <= run.end).then_some(part)
        })
    }

    fn part_at(&self, first: BlockId) -> Part {
        Part::first_of(first..Span::of(first).blocks().end, &self.lineage)
    }

    fn holder(&self, block: BlockId) -> Part {
        holder(block, &self.lineage)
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
                    self.watch.renew();
                }
            }
            self.config.store.create(&name_of(part), file.finish()?)?;
        }
        stored.insert(part.blocks());
        self.note_start(self.start.into_iter().fold(part.first, Ord::min))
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
        if self.aged < Some(oldest.end) {
            self.config.store.replace(AGED_FILE, self.json_of(oldest.end)?.into())?;
            self.aged = Some(oldest.end);
            self.note_start(oldest.end)?;
        }
        self.config.store.remove(&name_of(oldest))?;
        stored.remove(oldest.blocks());
        Ok(true)
    }
}

/// The part of a history that has a block.
fn holder(block: BlockId, lineage: &Lineage) -> Part {
    let span = Span::of(block).blocks();
    let mut part = Part::first_of(span.clone(), lineage);
    while part.end <= block {
        part = Part::first_of(part.end..span.end, lineage);
    }
    part
}

/// Those of all files within [`FOLDER`]. Years of them take minutes to list.
fn names_in(store: &Store, watch: &Watch) -> Result<Vec<String>> {
    let mut names = Vec::new();
    store.list(|name| {
        watch.renew();
        names.extend(
            name.strip_prefix(FOLDER).and_then(|it| it.strip_prefix('/')).map(String::from),
        );
    })?;
    Ok(names)
}

/// That of a file, in sight or not.
fn part_in(name: &str) -> Option<Part> {
    Part::parse(unhidden(name, &ABANDONED[1..]).as_deref().unwrap_or(name))
}

fn name_of(part: Part) -> String {
    format!("{FOLDER}/{}", part.name())
}

fn hidden_name_of(part: Part) -> String {
    hidden(&name_of(part), &ABANDONED[1..])
}
