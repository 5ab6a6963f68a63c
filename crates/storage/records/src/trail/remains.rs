//! Finishes the trail of an abandoned timeline from one of its data folders.
//!
//! The files are hidden from the start. They are named as partial, so no later restore brings them into sight.

use super::{ABANDONED, FOLDER, START_FILE, Start, name_of, part_in, rows::TrailFile};
use crate::part::{PART_BLOCKS, Part, Span};
use crate::{Location, Store, store::hidden};
use anyhow::{Result, ensure};
use kestrel_archive::Blocks;
use kestrel_disk::Disk;
use kestrel_types::*;
use std::collections::BTreeMap;

const SPAN_BLOCKS: usize = (PART_BLOCKS + PART_BLOCKS / BLOCKS_PER_BOUNDARY) as usize;

/// Takes a folder's blocks, and writes those that the trail has in no file.
pub struct Remains<'a> {
    store: &'a Store,
    /// What its files have of each history, in sight or not.
    stored: BTreeMap<HistoryId, Blocks>,
    /// Earlier blocks came before the trail, or were removed for their age.
    floor: BlockId,
    /// The pieces that wait for the rest of their span.
    waiting: BTreeMap<(HistoryId, Span), BTreeMap<BlockId, Vec<Chunk>>>,
}

fn is_closed(block: &[Chunk]) -> bool {
    block.last().is_some_and(|it| it.close.is_some())
}

impl<'a> Remains<'a> {
    /// Where the replica of a data folder wrote its trail, if it wrote one.
    pub fn place_of(folder: &dyn Disk) -> Result<Option<Location>> {
        let Some(json) = folder.read(START_FILE)? else { return Ok(None) };
        let start: Start = serde_json::from_slice(&json)?;
        Ok(Some(start.store.parse().map_err(anyhow::Error::msg)?))
    }

    /// Lists the trail's store.
    pub fn new(store: &'a Store) -> Result<Self> {
        let parts = Vec::from_iter(store.names_in(FOLDER)?.iter().filter_map(|it| part_in(it)));
        ensure!(!parts.is_empty(), "it has no order records, as if it were not mounted");
        let (mut stored, mut floor) = (BTreeMap::<_, Blocks>::new(), parts[0].first);
        for part in parts {
            stored.entry(part.history).or_default().insert(part.blocks());
            floor = floor.min(part.first);
        }
        Ok(Self { store, stored, floor, waiting: BTreeMap::new() })
    }

    /// Takes a piece. Those of one block must come in order.
    pub fn add(&mut self, history: HistoryId, chunk: &Chunk) -> Result<()> {
        let stored = self.stored.entry(history).or_default();
        let is_stored = stored.gaps(&(chunk.block..chunk.block.next())).next().is_none();
        if is_stored || chunk.block < self.floor {
            return Ok(());
        }
        let name = (history, Span::of(chunk.block));
        let span = self.waiting.entry(name).or_default();
        let block = span.entry(chunk.block).or_default();
        if !is_closed(block) {
            block.push(chunk.clone());
        }
        let is_whole = span.len() == SPAN_BLOCKS && span.values().all(|it| is_closed(it));
        if is_whole { self.write(name) } else { Ok(()) }
    }

    /// Writes the spans that the folder has only a part of.
    pub fn finish(mut self) -> Result<()> {
        Vec::from_iter(self.waiting.keys().copied()).into_iter().try_for_each(|it| self.write(it))
    }

    /// No client has seen anything of a block that never closed.
    fn write(&mut self, name @ (history, _): (HistoryId, Span)) -> Result<()> {
        let mut blocks = self.waiting.remove(&name).unwrap_or_default();
        blocks.retain(|_, block| is_closed(block));
        for run in Blocks::from_iter(blocks.keys().map(|it| *it..it.next())).iter() {
            let mut file = TrailFile::new(history)?;
            blocks.range(run.clone()).try_for_each(|(_, block)| file.add(block, &|| {}))?;
            let part = Part { history, first: run.start, end: run.end, is_partial: true };
            self.store.create(&hidden(&name_of(part), &ABANDONED[1..]), file.finish()?)?;
            self.stored.entry(history).or_default().insert(part.blocks());
        }
        Ok(())
    }
}
