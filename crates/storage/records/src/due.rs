//! Tells blocks whose records are missing from those that never had any.
//!
//! A venue may be older than its records, so a gap alone is no loss. A block is *due* once any
//! store has had it, or once a replica has run it under rules that need records. That knowledge
//! only grows, and replicas pass it on, so it outlives the stores that it is about.
//!
//! A replica with a new disk has none of it, so its word excuses no gap until it has been told.

use crate::part::Span;
use crate::recorder::Source;
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, NodeId};
use std::{collections::BTreeMap, time::Duration};

/// No venue gets this far.
const LAST_SPAN: Span = Span(1 << 50);
/// How long a majority is awaited while the rules allow voters that know nothing of records.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Due {
    pub blocks: Blocks,
    /// Each with whether it knew that all blocks from some point on need records.
    heard: BTreeMap<NodeId, bool>,
    /// Whether the rules needed records at the last update.
    all_keep_records: bool,
    level_since: Option<Duration>,
    /// Whether its disk is new, and it has heard of the past only from others like it.
    pub is_new: bool,
    /// Whether it has heard a majority of the voters, and what a replica knew that kept its disk.
    is_informed: bool,
}

impl Due {
    pub fn add(&mut self, blocks: &Blocks) {
        self.blocks.extend(blocks.iter().cloned());
    }

    pub fn hear(&mut self, from: NodeId, holdings: &crate::Holdings) {
        let has_no_end = holdings.due.last().is_some_and(|run| run.end >= LAST_SPAN.start());
        *self.heard.entry(from).or_default() |= has_no_end;
        self.is_new &= holdings.is_of_new_disk();
        self.add(&holdings.has);
        self.add(&holdings.due);
    }

    /// While the replica is level, `recordable` is the block from which it can make every part.
    pub fn update(
        &mut self,
        source: &Source,
        recordable: Option<BlockId>,
        given_up: &Blocks,
        now: Duration,
    ) {
        let Some(recordable) = recordable else { return };
        if source.all_keep_records {
            self.blocks.insert(recordable..LAST_SPAN.start());
        }
        // Word from before an activation says nothing of the blocks that were recorded after it.
        if std::mem::replace(&mut self.all_keep_records, source.all_keep_records)
            != source.all_keep_records
        {
            self.is_informed = false;
        }
        let words = source.voters.iter().filter_map(|id| self.heard.get(id));
        let heard = words.filter(|has_no_end| **has_no_end || !source.all_keep_records).count();
        let has_waited = now >= *self.level_since.get_or_insert(now) + PATIENCE;
        let may_be_alone = has_waited && !source.all_keep_records;
        // With no gap left to judge, as in a new venue, there is nothing that it could be told.
        self.is_new &= !may_be_alone && !gaps(&(&self.blocks | given_up), recordable).is_empty();
        self.is_informed |= 2 * heard >= source.voters.len() && !self.is_new || may_be_alone;
    }

    /// The blocks that are known never to have been recorded.
    pub fn never(&self) -> Blocks {
        let last = self.blocks.last().filter(|_| self.is_informed);
        last.into_iter().flat_map(|run| gaps(&self.blocks, run.start)).collect()
    }
}

/// The blocks before `end` that are not among these.
pub fn gaps(blocks: &Blocks, end: BlockId) -> Blocks {
    if end > BlockId::FIRST { blocks.gaps(&(BlockId::FIRST..end)).collect() } else { Blocks::new() }
}
