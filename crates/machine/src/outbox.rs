//! Numbers events as updates, and collects them into pieces of a block's output.
//!
//! The numbers and the digest of fills are replicated state, so they are the matching thread's
//! work. Encoding is not.

use crate::{digest::RunningDigest, output::Output, streams::Streams};
use kestrel_slow_lane::BlockOutput;
use kestrel_types::*;
use std::{collections::VecDeque, sync::Arc};

/// The output that nobody has taken yet.
#[derive(Default)]
pub(crate) struct Outbox {
    closed: VecDeque<Output>,
    pub open: Output,
    /// How many of the open piece's events have their numbers.
    numbered: usize,
    /// Of all fills and receipts.
    pub digest: RunningDigest,
}

impl Outbox {
    /// Makes room for what this many requests and operations usually put out.
    pub fn reserve(&mut self, requests: usize, ops: usize) {
        self.open.answers.reserve(requests);
        self.open.raw.events.reserve(ops + ops / 2);
        self.open.numbers.reserve(ops / 4);
    }

    /// Makes updates of the new events: first the answer to a request, then all others.
    pub fn number_answer(&mut self, account: AccountId, answer: Answer, streams: &mut Streams) {
        let head = UpdateHead { account, seq: streams.advance(account), answer: Some(answer) };
        let span = self.numbered..self.open.raw.events.len();
        let own = self.open.raw.events[span.clone()].iter().filter(|it| it.0 == account);
        own.for_each(|event| self.digest.add_if_fill(event));
        self.open.answers.push((head, span));
        self.number_all_but(Some(account), streams);
    }

    /// Makes an update of each new event but one account's.
    pub fn number_all_but(&mut self, answered: Option<AccountId>, streams: &mut Streams) {
        let Output { raw, numbers, .. } = &mut self.open;
        for event in raw.events[self.numbered..].iter().filter(|it| Some(it.0) != answered) {
            numbers.push(streams.advance(event.0));
            self.digest.add_if_fill(event);
        }
        self.numbered = raw.events.len();
    }

    /// Makes an update of each new event, and closes the fast block.
    pub fn close(&mut self, head: BlockHead, streams: &mut Streams) {
        self.number_all_but(None, streams);
        let piece = self.cut(head.id, Some(head));
        self.closed.push_back(piece);
    }

    /// Makes an update of each event of a slow block, and closes it.
    pub fn close_slow(&mut self, head: BlockHead, block: BlockOutput, streams: &mut Streams) {
        const AHEAD: usize = 48;
        let accounts = block.accounts();
        let number = |(at, account): (usize, &AccountId)| {
            accounts.get(at + AHEAD).into_iter().for_each(|ahead| streams.prefetch(*ahead));
            streams.advance(*account)
        };
        let numbers = accounts.iter().enumerate().map(number).collect();
        let slow = Arc::new(block);
        self.digest.add_block(slow.clone());
        let (block, close, slow) = (head.id, Some(head), Some(slow));
        self.closed.push_back(Output { block, close, slow, numbers, ..Output::default() });
    }

    fn cut(&mut self, block: BlockId, close: Option<BlockHead>) -> Output {
        self.numbered = 0;
        Output { block, close, ..std::mem::take(&mut self.open) }
    }

    /// The oldest piece. What is not yet closed belongs to the block `open`.
    pub fn take(&mut self, open: BlockId) -> Option<Output> {
        self.closed.pop_front().or_else(|| {
            let is_empty = self.open.answers.is_empty() && self.open.not_run.is_empty();
            (!is_empty).then(|| self.cut(open, None))
        })
    }
}
