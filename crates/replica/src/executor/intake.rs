//! Pulls committed entries from the orderer, one batch ahead of execution.
//!
//! A batch that takes real time to read or decode comes by way of the [`Decoder`]. A small one,
//! such as a block's close, comes straight, because waking another thread would cost more.

use super::ToExecutor;
use crate::{Result, orderer::ToOrderer, stage::*};
use kestrel_consensus::Committed;
use kestrel_log::{Body, LogEntry, LogReader};
use kestrel_types::{Entry, Request};
use std::collections::VecDeque;

/// The size of a batch.
pub(crate) const BATCH_BYTES: u64 = 1 << 20;
/// The largest batch that the executor decodes for itself.
const SMALL_BATCH_BYTES: u64 = 48 << 10;

/// An entry, with its requests if they are decoded already.
pub(crate) struct Prepared(pub LogEntry, pub Option<Vec<Request>>);

/// Sends on the answer to [`ToOrderer::Want`].
pub(crate) fn deliver(from: u64, committed: Committed, world: &mut dyn World) {
    match committed {
        Committed::Trimmed { base } => world.send(ToExecutor::Trimmed { from, base }),
        Committed::OnDisk { through } => world.send(ToDecoder::Read { from, through }),
        Committed::Entries(entries)
            if entries.iter().map(LogEntry::size).sum::<u64>() > SMALL_BATCH_BYTES =>
        {
            world.send(ToDecoder::Decode { from, entries });
        }
        Committed::Entries(entries) => {
            let batch = entries.into_iter().map(|entry| Prepared(entry, None)).collect();
            world.send(ToExecutor::Entries { from, batch });
        }
    }
}

pub(crate) enum ToDecoder {
    Read {
        from: u64,
        through: u64,
    },
    Decode {
        from: u64,
        entries: Vec<LogEntry>,
    },
    /// Executed requests, which take time to free.
    Discard(Vec<Request>),
}

pub(crate) struct Decoder(pub LogReader);

impl Logic for Decoder {
    type Mail = ToDecoder;

    fn handle(&mut self, mail: ToDecoder, world: &mut dyn World) -> Result<()> {
        let (from, entries) = match mail {
            ToDecoder::Read { from, through } => (from, self.0.read(from, through, BATCH_BYTES)?),
            ToDecoder::Decode { from, entries } => (from, entries),
            ToDecoder::Discard(requests) => {
                drop(requests);
                return Ok(());
            }
        };
        let prepare = |entry: LogEntry| {
            let Body::Venue(Entry::Requests(run)) = &entry.body else {
                return Prepared(entry, None);
            };
            let requests = run.iter().flatten().collect();
            Prepared(entry, Some(requests))
        };
        world.send(ToExecutor::Entries { from, batch: entries.into_iter().map(prepare).collect() });
        Ok(())
    }
}

pub(super) struct Intake {
    entries: VecDeque<Prepared>,
    /// The index after the last entry taken in.
    wanted: u64,
}

impl Intake {
    pub fn after(index: u64, world: &mut dyn World) -> Self {
        world.send(ToOrderer::Executed(None));
        world.send(ToOrderer::Want(index + 1));
        Self { entries: VecDeque::new(), wanted: index + 1 }
    }

    /// Whether an answer for this index is the awaited one, and not one for an earlier machine.
    pub fn wants(&self, from: u64) -> bool {
        from == self.wanted
    }

    /// An empty batch means that the log was trimmed while it was being read.
    pub fn take(&mut self, batch: Vec<Prepared>, world: &mut dyn World) {
        if batch.is_empty() {
            world.send(ToOrderer::Want(self.wanted));
        }
        self.wanted += batch.len() as u64;
        self.entries.extend(batch);
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn next(&mut self, world: &mut dyn World) -> Option<Prepared> {
        let prepared = self.entries.pop_front()?;
        if let Body::Venue(Entry::Requests(requests)) = &prepared.0.body {
            world.send(ToOrderer::Executed(Some(requests.bytes().len() as u64)));
        }
        if self.entries.is_empty() {
            world.send(ToOrderer::Want(self.wanted));
        }
        Some(prepared)
    }
}
