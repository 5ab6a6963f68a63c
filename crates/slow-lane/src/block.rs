//! A slow block while it settles: everything that its calls have done, held back until the seal.
//!
//! This is the one undo journal over both lanes. Actions change the real books at once, behind a
//! savepoint; storage, cash, new programs and output stay here.

use crate::{programs::*, touched::AccountIndex};
use indexmap::IndexMap;
use kestrel_exchange::{Exchange, Output, Savepoint};
use kestrel_types::*;
use kestrel_vm::Code;
use std::collections::BTreeMap;

/// The last value that one call wrote to each place.
pub(crate) type Writes = BTreeMap<Place, Held>;

/// A point between two calls.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    books: Savepoint,
    pub events: usize,
    trades: usize,
}

/// What one call did.
pub(crate) struct Settled {
    pub before: Mark,
    /// Including those that a revert undid.
    pub writes: Writes,
    /// Whether its gas was late at its end.
    pub late: bool,
    pub deployed: Option<(AccountId, Code)>,
    pub receipt: Box<Receipt>,
}

/// What the calls so far did to one place.
#[derive(Default)]
pub(crate) struct Written {
    /// None if every write was undone.
    pub held: Option<Held>,
    pub late: bool,
}

/// The calls settled so far at one boundary.
pub(crate) struct Block {
    pub start: Savepoint,
    pub calls: Vec<Settled>,
    pub gas: Gas,
    /// The sum of the calls' writes, in order of first write.
    pub written: IndexMap<Place, Written, foldhash::fast::RandomState>,
    pub out: Output,
    pub events_by_account: AccountIndex,
    pub effects_by_account: AccountIndex,
}

impl Block {
    pub fn new(exchange: &Exchange) -> Self {
        Self {
            start: exchange.savepoint(),
            calls: Vec::new(),
            gas: Gas::ZERO,
            written: IndexMap::default(),
            out: Output::default(),
            events_by_account: AccountIndex::default(),
            effects_by_account: AccountIndex::default(),
        }
    }

    pub fn mark(&self, exchange: &Exchange) -> Mark {
        let (events, trades) = (self.out.events.len(), self.out.trades.len());
        Mark { books: exchange.savepoint(), events, trades }
    }

    /// Undoes every action since `mark`.
    pub fn rollback(&mut self, exchange: &mut Exchange, mark: Mark) {
        exchange.rollback(mark.books);
        self.out.events.truncate(mark.events);
        self.out.trades.truncate(mark.trades);
        self.events_by_account.truncate(mark.events);
        self.effects_by_account.truncate(exchange.effects_since(self.start).len());
    }

    pub fn push(&mut self, call: Settled) {
        let committed = call.receipt.outcome.is_ok();
        if committed || call.late {
            for (place, held) in &call.writes {
                let written = self.written.entry(place.clone()).or_default();
                written.late |= call.late;
                if committed {
                    written.held = Some(held.clone());
                }
            }
        }
        self.gas += call.receipt.gas;
        self.calls.push(call);
    }

    /// Undoes all but the first `count` calls.
    pub fn truncate(&mut self, exchange: &mut Exchange, count: usize) {
        let Some(first_undone) = self.calls.get(count) else { return };
        self.rollback(exchange, first_undone.before);
        // Only a change of leader gets here, so rebuilding is cheaper than journalling each write.
        self.written.clear();
        self.gas = Gas::ZERO;
        for call in std::mem::take(&mut self.calls).into_iter().take(count) {
            self.push(call);
        }
    }
}
