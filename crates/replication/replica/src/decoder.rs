//! Reads and decodes committed entries on their way to the executor.

use crate::{Result, executor::ToExecutor, stage::*};
use kestrel_consensus::Committed;
use kestrel_log::{Body, LogEntry, LogReader};
use kestrel_machine::{Requests, Workers};
use kestrel_types::Entry;
use std::{collections::VecDeque, sync::Arc};

/// The size of a batch of entries.
pub(crate) const BATCH_BYTES: u64 = 256 << 10;
/// The most requests that the executor decodes itself.
const CLOSING_BYTES_MAX: usize = 96 << 10;

/// The orderer's answer to [`crate::orderer::ToOrderer::Want`] for this index.
pub(crate) struct ToDecoder(pub u64, pub Committed);

impl ToDecoder {
    /// Every order of a block waits for its close, and waking one more thread can take longer than decoding
    /// the small piece before that. So such a batch goes straight to the executor. So do a slow block's entries,
    /// and the orders behind its seal are decoded while that runs.
    pub fn send(mut self, world: &mut dyn World) {
        let is_seal = |entry: &LogEntry| matches!(entry.body, Body::Venue(Entry::Seal { .. }));
        if let Committed::Entries(entries) = &mut self.1
            && let Some(seal) = entries.iter().position(is_seal)
        {
            entries.truncate(seal + 1);
        }
        let bytes = |entry: &LogEntry| match &entry.body {
            Body::Venue(Entry::Requests(packed)) => packed.bytes().len(),
            _ => 0,
        };
        let is_urgent = |entry: &LogEntry| {
            is_seal(entry)
                || matches!(entry.body, Body::Venue(Entry::Close { .. } | Entry::Settle { .. }))
        };
        match self {
            Self(from, Committed::Entries(entries))
                if entries.iter().any(is_urgent)
                    && entries.iter().map(bytes).sum::<usize>() <= CLOSING_BYTES_MAX =>
            {
                world.send(ToExecutor::Closing(from, entries))
            }
            other => world.send(other),
        }
    }
}

/// A committed entry.
pub(crate) struct Decoded {
    pub entry: LogEntry,
    pub requests: Option<Arc<Requests>>,
}

impl Decoded {
    pub fn new(entry: LogEntry, workers: &Workers) -> Self {
        let requests = match &entry.body {
            Body::Venue(Entry::Requests(packed)) => {
                Some(Arc::new(Requests::decode(packed, workers)))
            }
            _ => None,
        };
        Self { entry, requests }
    }
}

/// The same answer, ready to execute.
pub(crate) enum Batch {
    Entries(Vec<Decoded>),
    /// The log starts later.
    Trimmed,
}

pub(crate) struct Decoder {
    log: LogReader,
    workers: Workers,
    /// Held until the executor is done with them, so that it does not pay for freeing them.
    lent: VecDeque<Arc<Requests>>,
}

impl Decoder {
    pub fn new(log: LogReader, workers: Workers) -> Self {
        Self { log, workers, lent: VecDeque::new() }
    }

    fn decode(&mut self, entries: Vec<LogEntry>) -> Batch {
        let decode = |entry: LogEntry| {
            let decoded = Decoded::new(entry, &self.workers);
            self.lent.extend(decoded.requests.clone());
            decoded
        };
        Batch::Entries(entries.into_iter().map(decode).collect())
    }
}

impl Logic for Decoder {
    type Mail = ToDecoder;

    fn handle(
        &mut self,
        ToDecoder(from, committed): ToDecoder,
        world: &mut dyn World,
    ) -> Result<()> {
        let batch = match committed {
            Committed::Trimmed { .. } => Batch::Trimmed,
            Committed::Entries(entries) => self.decode(entries),
            Committed::OnDisk { through } => {
                self.decode(self.log.read(from, through, BATCH_BYTES)?)
            }
        };
        world.send(ToExecutor::Committed(from, batch));
        while self.lent.pop_front_if(|oldest| Arc::strong_count(oldest) == 1).is_some() {}
        Ok(())
    }
}
