//! Pulls committed entries from the orderer, one batch ahead of execution.

use crate::{Result, orderer::ToOrderer, stage::World};
use kestrel_consensus::Committed;
use kestrel_log::{Body, LogEntry, LogReader};
use kestrel_types::Entry;
use std::collections::VecDeque;

/// The size of a batch.
pub(crate) const BATCH_BYTES: u64 = 1 << 20;

pub(super) struct Intake {
    entries: VecDeque<LogEntry>,
    /// The index after the last entry taken in.
    wanted: u64,
}

impl Intake {
    pub fn after(index: u64, world: &mut dyn World) -> Self {
        world.send(ToOrderer::Executed(None));
        world.send(ToOrderer::Want(index + 1));
        Self { entries: VecDeque::new(), wanted: index + 1 }
    }

    /// Takes the orderer's answer. Gives the log's base if the entries are gone.
    pub fn take(
        &mut self,
        from: u64,
        committed: Committed,
        log: &LogReader,
        world: &mut dyn World,
    ) -> Result<Option<u64>> {
        let entries = match committed {
            _ if from != self.wanted => return Ok(None),
            Committed::Trimmed { base } => return Ok(Some(base)),
            Committed::Entries(entries) => entries,
            Committed::OnDisk { through } => log.read(from, through, BATCH_BYTES)?,
        };
        if entries.is_empty() {
            world.send(ToOrderer::Want(from));
        }
        self.wanted += entries.len() as u64;
        self.entries.extend(entries);
        Ok(None)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn next(&mut self, world: &mut dyn World) -> Option<LogEntry> {
        let entry = self.entries.pop_front()?;
        if let Body::Venue(Entry::Requests(requests)) = &entry.body {
            world.send(ToOrderer::Executed(Some(requests.bytes().len() as u64)));
        }
        if self.entries.is_empty() {
            world.send(ToOrderer::Want(self.wanted));
        }
        Some(entry)
    }
}
