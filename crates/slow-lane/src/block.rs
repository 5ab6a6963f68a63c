//! A slow block while it settles: everything that its calls have done, held back until the seal.
//!
//! This is the one undo journal over both lanes. Actions change the real books at once, behind a
//! savepoint; storage, cash, new programs and output stay here.

use crate::{draft::Draft, encoded::EncodedEvents, storage::StorageKey, touched::*, trace::Ended};
use bytes::Bytes;
use kestrel_exchange::{Exchange, Output, Savepoint};
use kestrel_types::*;
use kestrel_vm::{Code, Run};

/// A point between two calls.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    books: Savepoint,
    events: usize,
    trades: usize,
    storage: usize,
    cash: usize,
}

/// What one call did.
pub(crate) struct Settled {
    pub before: Mark,
    pub deployed: Option<(AccountId, Code)>,
    pub ended: Ended,
}

/// The calls settled so far at one boundary.
pub(crate) struct Block {
    pub start: Savepoint,
    pub calls: Vec<Settled>,
    pub gas: Gas,
    pub storage: Draft<StorageKey, Option<Bytes>>,
    pub cash: Draft<AccountId, Atoms>,
    /// The block's trades, and the events of the call that is running.
    pub out: Output,
    /// The events of the calls before it.
    pub events: EncodedEvents,
    pub touched: Touched,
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
            storage: Draft::with_capacity(2 * calls),
            cash: Draft::with_capacity(calls),
            out: Output { trades: Vec::with_capacity(calls), ..Output::default() },
            events: EncodedEvents::with_capacity(8 * calls),
            touched: Touched::default(),
            spent: Vec::with_capacity(calls),
        }
    }

    pub fn mark(&self, exchange: &Exchange) -> Mark {
        Mark {
            books: exchange.savepoint(),
            events: self.events.items().len(),
            trades: self.out.trades.len(),
            storage: self.storage.mark(),
            cash: self.cash.mark(),
        }
    }

    /// Commits or reverts the call that began at `before`.
    pub fn end_call(&mut self, exchange: &mut Exchange, before: Mark, committed: bool, late: bool) {
        self.storage.end_call(before.storage, committed, late);
        self.cash.end_call(before.cash, committed, late);
        if committed {
            self.events.append(&mut self.out.events);
        } else {
            self.undo_actions(exchange, before);
        }
    }

    /// Leaves no trace of anything since `mark`.
    pub fn rollback(&mut self, exchange: &mut Exchange, mark: Mark) {
        self.storage.rollback(mark.storage);
        self.cash.rollback(mark.cash);
        self.undo_actions(exchange, mark);
    }

    fn undo_actions(&mut self, exchange: &mut Exchange, mark: Mark) {
        exchange.rollback(mark.books);
        self.out.events.clear();
        self.events.truncate(mark.events);
        self.out.trades.truncate(mark.trades);
        self.touched.truncate(mark.events, exchange.effects_since(self.start).len());
    }

    /// Undoes all but the first `count` calls, as a seal's last step.
    pub fn truncate(&mut self, exchange: &mut Exchange, count: usize) {
        if let Some(first_undone) = self.calls.get(count) {
            self.rollback(exchange, first_undone.before);
            self.calls.truncate(count);
        }
    }
}
