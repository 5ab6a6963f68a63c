//! A slow block while it settles: everything that its calls have done, held back until the seal.
//!
//! This is the one undo journal over both lanes. Actions change the real books at once, behind a
//! savepoint; storage, cash, new programs and output stay here.

use crate::{draft::Draft, output::*, storage::StorageKey, touched::*, trace::Ended};
use bytes::Bytes;
use kestrel_exchange::{Appraiser, Exchange, Savepoint};
use kestrel_types::*;
use kestrel_vm::{Code, Run};

/// A point between two calls, or within one.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    books: Savepoint,
    output: OutputMark,
    deployed: usize,
    storage: usize,
    cash: usize,
}

/// A program that a call has deployed.
pub(crate) struct Deployed {
    /// The call's place in the block.
    pub call: usize,
    pub program: AccountId,
    pub code: Code,
}

/// The calls settled so far at one boundary.
pub(crate) struct Block {
    pub start: Savepoint,
    /// The point before each call.
    pub calls: Vec<Mark>,
    pub deployed: Vec<Deployed>,
    pub gas: Gas,
    pub storage: Draft<StorageKey, Option<Bytes>>,
    pub cash: Draft<AccountId, Atoms>,
    pub output: BlockOutput,
    pub touched: Touched,
    pub appraiser: Appraiser,
    /// Finished runs, which take microseconds each to free.
    pub spent: Vec<Run>,
}

impl Block {
    /// Makes room for about `calls` calls, since growing by copying would use up the window.
    pub fn new(exchange: &Exchange, calls: usize) -> Self {
        Self {
            start: exchange.savepoint(),
            calls: Vec::with_capacity(calls),
            gas: Gas::ZERO,
            storage: Draft::with_capacity(calls, 2 * calls),
            // Few programs have cash, and a small table stays in the cache.
            cash: Draft::with_capacity(0, calls),
            output: BlockOutput::with_capacity(calls),
            deployed: Vec::new(),
            touched: Touched::default(),
            appraiser: Appraiser::default(),
            spent: Vec::with_capacity(calls),
        }
    }

    pub fn mark(&self, exchange: &Exchange) -> Mark {
        Mark {
            books: exchange.savepoint(),
            output: self.output.mark(),
            deployed: self.deployed.len(),
            storage: self.storage.mark(),
            cash: self.cash.mark(),
        }
    }

    /// Commits or reverts the call that began at `before`.
    pub fn end_call(&mut self, exchange: &mut Exchange, before: Mark, ended: Ended) {
        let Ended { committed, meter, payout } = ended;
        self.storage.end_call(before.storage, committed, meter.is_late());
        self.cash.end_call(before.cash, committed, meter.is_late());
        if !committed {
            self.undo_actions(exchange, before);
        }
        self.output.end_call(payout);
        self.gas += meter.used();
        self.calls.push(before);
    }

    /// Leaves no trace of anything since `mark`.
    pub fn rollback(&mut self, exchange: &mut Exchange, mark: Mark) {
        self.storage.rollback(mark.storage);
        self.cash.rollback(mark.cash);
        self.undo_actions(exchange, mark);
    }

    fn undo_actions(&mut self, exchange: &mut Exchange, mark: Mark) {
        self.appraiser.will_roll_back(exchange, mark.books);
        exchange.rollback(mark.books);
        self.output.rollback(mark.output);
        self.deployed.truncate(mark.deployed);
        self.touched.truncate(mark.output.events, exchange.effects_since(self.start).len());
    }

    /// Undoes all but the first `count` calls, as a seal's last step.
    pub fn truncate(&mut self, exchange: &mut Exchange, count: usize) {
        if let Some(first_undone) = self.calls.get(count) {
            self.rollback(exchange, *first_undone);
            self.calls.truncate(count);
        }
    }
}
