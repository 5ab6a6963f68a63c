//! What a replica does about a block that its stores show to have closed, and that its log lacks.
//!
//! It may be merely behind, and its vote may then be needed. Or every disk is an old image. So it backs
//! exactly the candidates that have the block. A request for votes names no block, so it borrows the
//! candidate's entries, back to the last close.

use crate::{
    engine::Engine,
    message::{EntryId, Message},
};
use kestrel_log::{Body, LogEntry};
use kestrel_types::{BlockNumber, Entry, NodeId};
use std::collections::BTreeMap;

pub(crate) struct Shortfall {
    closed: BlockNumber,
    /// By the last entries of the candidates' logs.
    logs: BTreeMap<EntryId, Search>,
}

/// How far the search for a log's last close has got.
enum Search {
    /// No entry after this index is one.
    At(u64),
    Found(BlockNumber),
}

impl Shortfall {
    pub fn new(closed: BlockNumber) -> Self {
        Self { closed, logs: BTreeMap::new() }
    }

    /// The block, unless the log has gained it.
    pub fn block(&self, engine: &Engine) -> Option<BlockNumber> {
        (self.closed > engine.store().last_block().number).then_some(self.closed)
    }

    /// Whether a candidate whose log ends at `last` may be backed. While that is not known, it asks.
    pub fn admits(&mut self, engine: &mut Engine, candidate: NodeId, last: EntryId) -> bool {
        if self.block(engine).is_none() {
            return true;
        }
        match *self.logs.entry(last).or_insert(Search::At(last.index)) {
            Search::Found(block) => block >= self.closed,
            Search::At(index) => {
                let after = index.saturating_sub(1);
                engine.outbox.send(candidate, Message::Borrow { after, through: last });
                false
            }
        }
    }

    /// Takes the first entry of a [`Message::Lent`].
    pub fn take(&mut self, engine: &mut Engine, from: NodeId, last: EntryId, entry: &LogEntry) {
        let is_awaited =
            |it: &&mut Search| matches!(it, Search::At(index) if *index == entry.index);
        let Some(search) = self.logs.get_mut(&last).filter(is_awaited) else { return };
        *search = match entry.body {
            Body::Venue(Entry::Close { block, .. }) => Search::Found(block),
            _ => Search::At(entry.index.saturating_sub(1)),
        };
        self.admits(engine, from, last);
    }
}
