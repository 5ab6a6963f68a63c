//! Finishes the trail of a timeline that a restore has ended, from one of its data folders or from its backup.
//!
//! The files are hidden from the start, and the trail's writer brings into sight those that the new timeline keeps.
//! One that lacks any of its blocks, or has any that may not have been committed, is named as partial, and stays hidden.

use super::{START_FILE, Start, hidden_name_of, holder, names_in, part_in, rows::TrailFile};
use crate::part::{PART_BLOCKS, Part, Span};
use crate::{Location, Store, Watch};
use anyhow::{Result, ensure};
use kestrel_archive::Blocks;
use kestrel_disk::Disk;
use kestrel_types::*;
use std::collections::BTreeMap;

const SPAN_BLOCKS: usize = (PART_BLOCKS + PART_BLOCKS / BLOCKS_PER_BOUNDARY) as usize;

/// Takes a folder's blocks, and writes those that the trail has in no file.
pub struct Remains<'a> {
    store: &'a Store,
    watch: &'a Watch,
    /// What its whole files have of each history, in sight or not.
    whole: BTreeMap<HistoryId, Blocks>,
    partial: Vec<Part>,
    /// Earlier blocks came before the trail, or were removed for their age.
    floor: BlockId,
    /// The pieces that wait for the rest of their span.
    waiting: BTreeMap<(HistoryId, Span), BTreeMap<BlockId, Vec<Chunk>>>,
    /// The last block that the folder knows to be committed.
    sure: BlockId,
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

    /// Lists the trail's store. It fails for that of replicas at other addresses.
    pub fn new(store: &'a Store, watch: &'a Watch) -> Result<Self> {
        let list = || store.check_takes_notes().and_then(|()| names_in(store, watch));
        let parts = Vec::from_iter(watch.during(None, list)?.iter().filter_map(|it| part_in(it)));
        ensure!(!parts.is_empty(), "it has no order records, as if it were not mounted");
        let floor = parts.iter().map(|it| it.first).min().unwrap_or_default();
        let (partial, whole): (Vec<_>, Vec<_>) = parts.into_iter().partition(|it| it.is_partial);
        let (waiting, sure) = Default::default();
        let mut this = Self { store, watch, whole: BTreeMap::new(), partial, floor, waiting, sure };
        whole
            .into_iter()
            .for_each(|it| this.whole.entry(it.history).or_default().insert(it.blocks()));
        Ok(this)
    }

    /// Whether the trail should have a block, and has it in no file.
    pub fn lacks(&self, (history, block): Moment) -> bool {
        let has = |it: &Part| it.history == history && it.blocks().contains(&block);
        self.wants((history, block)) && !self.partial.iter().any(has)
    }

    fn wants(&self, (history, block): Moment) -> bool {
        block >= self.floor && self.whole.get(&history).is_none_or(|it| !it.contains(&block))
    }

    /// Takes a piece, with its history and the last block that is known to be committed. Those of one block must
    /// come in order.
    pub fn add(&mut self, (history, sure): (HistoryId, BlockId), chunk: &Chunk) -> Result<()> {
        self.sure = sure;
        if !self.wants((history, chunk.block)) {
            return Ok(());
        }
        let name = (history, Span::of(chunk.block));
        let span = self.waiting.entry(name).or_default();
        let block = span.entry(chunk.block).or_default();
        if !is_closed(block) {
            block.push(chunk.clone());
        }
        let is_whole = span.len() == SPAN_BLOCKS && span.values().all(|it| is_closed(it));
        let (first, end) = (name.1.start(), name.1.blocks().end);
        let part = Part { history, first, end, is_partial: false };
        if is_whole { self.write(name, Some(part)) } else { Ok(()) }
    }

    /// Writes the spans that the folder has only a part of, or that a restore in its descent has cut.
    pub fn finish(mut self, lineage: Option<&Lineage>) -> Result<()> {
        while let Some((&name, blocks)) = self.waiting.first_key_value() {
            let part = blocks.keys().next().zip(lineage).map(|(it, lineage)| holder(*it, lineage));
            self.write(name, part.filter(|it| it.history == name.0))?;
        }
        Ok(())
    }

    /// Writes `whole` if it can. No client has seen anything of a block that never closed.
    fn write(&mut self, name @ (history, _): (HistoryId, Span), whole: Option<Part>) -> Result<()> {
        let mut blocks = self.waiting.remove(&name).unwrap_or_default();
        blocks.retain(|_, block| is_closed(block));
        let mut runs = Blocks::from_iter(blocks.keys().map(|it| *it..it.next()));
        let has_all = |it: &Part| runs.gaps(&it.blocks()).next().is_none();
        let whole = whole.filter(|it| has_all(it) && it.end <= self.sure.next());
        let is_alike = |it: &Part| (it.history, Span::of(it.first)) == name;
        self.partial.iter().filter(|it| is_alike(it)).for_each(|it| runs.remove(it.blocks()));
        let rests =
            runs.iter().map(|it| Part { history, first: it.start, end: it.end, is_partial: true });
        for part in whole.map_or_else(|| rests.collect(), |it| vec![it]) {
            let mut file = TrailFile::new(history)?;
            blocks.range(part.blocks()).try_for_each(|(_, block)| file.add(block, &|| {}))?;
            let file = file.finish()?;
            self.watch.during(None, || self.store.create(&hidden_name_of(part), file))?;
        }
        let Some(whole) = whole else { return Ok(()) };
        self.whole.entry(history).or_default().insert(whole.blocks());
        for part in
            Vec::from_iter(self.partial.extract_if(.., |it| is_alike(it) && it.end <= whole.end))
        {
            self.watch.during(None, || self.store.remove(&hidden_name_of(part)))?;
        }
        Ok(())
    }
}
