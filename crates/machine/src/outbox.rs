//! Numbers events as updates, and collects them into pieces of a block's output.
//!
//! A fast block's updates are encoded at once, while their events are in the cache. Handing the events to another
//! thread instead costs the matching thread more, in cold memory, than the encoding does.

use crate::streams::Streams;
use kestrel_slow_lane::{BlockOutput, Digest};
use kestrel_types::{codec::*, *};
use std::{collections::VecDeque, mem::take};

/// A piece of a block's output, not yet fully encoded.
pub struct Output {
    chunk: Chunk,
    trades: Vec<Trade>,
    books: Vec<BookLevels>,
    /// A slow block's events, and the number of each.
    slow: Option<(BlockOutput, Vec<UpdateSeq>)>,
}

impl Output {
    /// Set on a block's last piece.
    pub fn close(&self) -> Option<BlockHead> {
        self.chunk.close
    }

    /// Encodes the rest of it, on any thread.
    pub fn encode(mut self) -> Chunk {
        if let Some((events, numbers)) = self.slow {
            let (mut updates, mut numbers) = (Packer::default(), numbers.into_iter());
            events.for_each(|account, event| {
                let seq = numbers.next().expect("each event has a number");
                updates.push_with(|out| {
                    encode_into(&(UpdateHead { account, seq, answer: None }, 1_usize), out);
                    out.extend_from_slice(event);
                });
            });
            self.chunk.updates = updates.take();
        }
        let (trades, books) = (self.trades.iter().collect(), self.books.iter().collect());
        Chunk { trades, books, ..self.chunk }
    }
}

/// The output that nobody has taken yet.
#[derive(Default)]
pub(crate) struct Outbox {
    closed: VecDeque<Output>,
    /// Events that are not yet updates, and the open piece's trades and book deltas.
    pub raw: kestrel_exchange::Output,
    updates: Packer<Update>,
    pub not_run: Vec<NotRun>,
    /// Of all fills and receipts.
    pub digest: Digest,
}

impl Outbox {
    /// Makes room for about this many bytes of updates.
    pub fn reserve(&mut self, bytes: usize) {
        self.updates.reserve(bytes);
    }

    /// Makes updates of the new events: first the answer to a request, then all others.
    pub fn number_answer(&mut self, account: AccountId, answer: Answer, streams: &mut Streams) {
        let head = UpdateHead { account, seq: streams.advance(account), answer: Some(answer) };
        let own = self.raw.events.iter().filter(|(owner, _)| *owner == account);
        write_update(&mut self.updates, &mut self.digest, head, own.map(|(_, event)| event));
        self.number_all_but(Some(account), streams);
    }

    /// Makes an update of each new event.
    pub fn number_each(&mut self, streams: &mut Streams) {
        self.number_all_but(None, streams);
    }

    fn number_all_but(&mut self, answered: Option<AccountId>, streams: &mut Streams) {
        for (account, event) in self.raw.events.iter().filter(|it| Some(it.0) != answered) {
            let head =
                UpdateHead { account: *account, seq: streams.advance(*account), answer: None };
            write_update(&mut self.updates, &mut self.digest, head, std::iter::once(event));
        }
        self.raw.events.clear();
    }

    /// Makes an update of each event of a slow block, and closes it.
    pub fn close_slow(&mut self, head: BlockHead, events: BlockOutput, streams: &mut Streams) {
        const AHEAD: usize = 48;
        let accounts = events.accounts();
        let number = |(at, account): (usize, &AccountId)| {
            accounts.get(at + AHEAD).into_iter().for_each(|ahead| streams.prefetch(*ahead));
            streams.advance(*account)
        };
        let numbers = accounts.iter().enumerate().map(number).collect();
        self.digest.add(events.digest());
        let piece = Output { slow: Some((events, numbers)), ..self.cut(head.id, Some(head)) };
        self.closed.push_back(piece);
    }

    fn cut(&mut self, block: BlockId, close: Option<BlockHead>) -> Output {
        let (updates, not_run) = (self.updates.take(), take(&mut self.not_run));
        let chunk = Chunk { block, updates, not_run, close, ..Chunk::default() };
        Output {
            chunk,
            trades: take(&mut self.raw.trades),
            books: take(&mut self.raw.books),
            slow: None,
        }
    }

    pub fn close(&mut self, head: BlockHead) {
        let piece = self.cut(head.id, Some(head));
        self.closed.push_back(piece);
    }

    /// The oldest piece. What is not yet closed belongs to the block `open`.
    pub fn take(&mut self, open: BlockId) -> Option<Output> {
        self.closed.pop_front().or_else(|| {
            (self.updates.size() > 0 || !self.not_run.is_empty()).then(|| self.cut(open, None))
        })
    }
}

/// Writes the same bytes as an [`Update`] would, without gathering its events first.
fn write_update<'a>(
    updates: &mut Packer<Update>,
    digest: &mut Digest,
    head: UpdateHead,
    events: impl Iterator<Item = &'a Event> + Clone,
) {
    updates.push_with(|out| {
        encode_into(&(head, events.clone().count()), out);
        for event in events {
            let start = out.len();
            encode_into(event, out);
            if let Event::Filled(_) = event {
                digest.add(Digest::of(head.account, &out[start..]));
            }
        }
    });
}
