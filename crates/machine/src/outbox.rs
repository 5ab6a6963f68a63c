//! Numbers events as updates on the matching thread, and encodes them away from it.

use crate::streams::Streams;
use kestrel_types::{codec::*, *};
use std::collections::VecDeque;

/// A piece of a block's output, not yet encoded.
#[derive(Default)]
pub struct Output {
    block: BlockId,
    /// The events, trades and book deltas.
    pub(crate) raw: kestrel_exchange::Output,
    /// Each update's head and how many events it has. The events are in the same order.
    updates: Vec<(UpdateHead, u32)>,
    pub(crate) not_run: Vec<NotRun>,
    close: Option<BlockHead>,
}

impl Output {
    /// Set on a block's last piece.
    pub fn close(&self) -> Option<BlockHead> {
        self.close
    }

    /// Encodes it, on any thread.
    pub fn encode(self) -> Chunk {
        let mut updates = Packer::default();
        let mut events = self.raw.events.iter();
        for (head, count) in &self.updates {
            // The same bytes as an `Update`, without gathering its events first.
            updates.push_with(|out| {
                encode_into(&(head, count), out);
                events
                    .by_ref()
                    .take(*count as usize)
                    .for_each(|(_, event)| encode_into(event, out));
            });
        }
        Chunk {
            block: self.block,
            updates: updates.take(),
            trades: self.raw.trades.iter().collect(),
            books: self.raw.books.iter().collect(),
            not_run: self.not_run,
            close: self.close,
        }
    }
}

/// The output that nobody has taken yet.
#[derive(Default)]
pub(crate) struct Outbox {
    closed: VecDeque<Output>,
    pub open: Output,
    /// How many of the open piece's events belong to an update.
    numbered: usize,
    /// The running hash of all fills and receipts.
    pub digest: u128,
    scratch: Vec<u8>,
}

impl Outbox {
    /// Makes room for about this many updates, since growing by copying costs more than matching.
    pub fn reserve(&mut self, updates: usize) {
        self.open.raw.events.reserve(updates);
        self.open.updates.reserve(updates);
    }

    /// Makes updates of the new events: first the answer to a request, then all others.
    pub fn number_answer(&mut self, account: AccountId, answer: Answer, streams: &mut Streams) {
        let events = &mut self.open.raw.events[self.numbered..];
        let own = events.iter().filter(|(owner, _)| *owner == account).count();
        if own < events.len() {
            events.sort_by_key(|(owner, _)| *owner != account);
        }
        let head = UpdateHead { account, seq: streams.advance(account), answer: Some(answer) };
        self.add(head, own);
        self.number_each(streams);
    }

    /// Makes an update of each new event.
    pub fn number_each(&mut self, streams: &mut Streams) {
        self.open.updates.reserve(self.open.raw.events.len() - self.numbered);
        while let Some(&(account, _)) = self.open.raw.events.get(self.numbered) {
            self.add(UpdateHead { account, seq: streams.advance(account), answer: None }, 1);
        }
    }

    fn add(&mut self, head: UpdateHead, count: usize) {
        for item in &self.open.raw.events[self.numbered..][..count] {
            if matches!(item.1, Event::Filled(_) | Event::Receipt(_)) {
                self.scratch.clear();
                self.scratch.extend_from_slice(&self.digest.to_le_bytes());
                encode_into(item, &mut self.scratch);
                self.digest = xxhash_rust::xxh3::xxh3_128(&self.scratch);
            }
        }
        self.numbered += count;
        self.open.updates.push((head, count as u32));
    }

    fn cut(&mut self, block: BlockId, close: Option<BlockHead>) -> Output {
        debug_assert_eq!(self.numbered, self.open.raw.events.len());
        self.numbered = 0;
        Output { block, close, ..std::mem::take(&mut self.open) }
    }

    pub fn close(&mut self, head: BlockHead) {
        let piece = self.cut(head.id, Some(head));
        self.closed.push_back(piece);
    }

    /// The oldest piece. What is not yet closed belongs to the block `open`.
    pub fn take(&mut self, open: BlockId) -> Option<Output> {
        self.closed.pop_front().or_else(|| {
            let empty = self.open.updates.is_empty() && self.open.not_run.is_empty();
            (!empty).then(|| self.cut(open, None))
        })
    }
}
