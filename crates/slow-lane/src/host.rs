//! The real answers to one call's host calls, while it settles.

use crate::{block::*, programs::*, snapshot::*, trace::*};
use kestrel_exchange::Exchange;
use kestrel_types::*;
use kestrel_vm::{HostCall, Reply};

/// Answers host calls from the real state, and applies their effects.
pub(crate) struct Host<'a> {
    pub snapshot: &'a Snapshot,
    pub exchange: &'a mut Exchange,
    pub block: &'a mut Block,
    /// Whether a read may wait for the boundary's view.
    pub wait: bool,
    /// The state before this call.
    pub before: Mark,
    pub writes: Writes,
    pub fills: Vec<(AccountId, Fill)>,
}

impl<'a> Host<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        exchange: &'a mut Exchange,
        block: &'a mut Block,
        wait: bool,
    ) -> Self {
        let before = block.mark(exchange);
        Self { snapshot, exchange, block, wait, before, writes: Writes::new(), fills: Vec::new() }
    }

    /// Undoes the call's actions. Its writes never left this host.
    pub fn rollback(&mut self) {
        self.block.rollback(self.exchange, self.before);
        self.fills.clear();
    }

    /// Answers `program`, doing at most `work_left` on the books, or gives `None` if that would
    /// need a wait that is not allowed.
    pub fn answer(
        &mut self,
        program: AccountId,
        call: &HostCall,
        work_left: u64,
    ) -> Option<Response> {
        let reply = match call {
            HostCall::Get(key) => return Some(self.read(&Place::Storage(program, key.clone()))),
            HostCall::Cash => return Some(self.read(&Place::Cash(program))),
            HostCall::Account(account) => return self.read_account(*account),
            HostCall::GetAtBoundary(_) | HostCall::Market { .. } | HostCall::Code(_) => {
                self.snapshot.read(program, call, self.wait)?
            }
            HostCall::Set { key, value } => {
                self.writes
                    .insert(Place::Storage(program, key.clone()), Held::Value(value.clone()));
                Reply::Stored
            }
            HostCall::Orders { account, ops, strict } => {
                Reply::Traded(self.orders(*account, ops, *strict, work_left))
            }
            HostCall::Liquidate { account, market } => {
                Reply::Traded(self.liquidate(program, *account, *market, work_left))
            }
            HostCall::Take { from, amount } => Reply::Acted(self.take(program, *from, *amount)),
            HostCall::Pay { to, amount } => Reply::Acted(self.pay(program, *to, *amount)),
            HostCall::RequireMargin { account, free } => {
                Reply::Acted(self.exchange.require_free_margin(*account, *free))
            }
            HostCall::CurrentAccount(account) => {
                Reply::Account(self.exchange.account(*account).ok())
            }
        };
        Some(reply.into())
    }

    /// Makes a planned host call for real, and tells whether the plan assumed the right answer.
    pub fn confirm(&mut self, stop: &Stop) -> bool {
        if let HostCall::Account(account) = stop.call {
            // Planning read the boundary, which is right unless the block has touched the account.
            return self.first_event_of(account).is_none();
        }
        // Planning never assumes the answer to an action that works on the books.
        self.answer(stop.program, &stop.call, 0).is_some_and(|real| stop.agrees_with(&real))
    }

    pub fn read(&self, place: &Place) -> Response {
        let written = self.block.written.get(place);
        let held = self.writes.get(place).or(written.and_then(|written| written.held.as_ref()));
        let reply = match held.cloned().unwrap_or_else(|| self.snapshot.programs.read().get(place))
        {
            Held::Value(value) => Reply::Value(value),
            Held::Cash(cash) => Reply::Cash(cash),
        };
        Response { reply, late: written.is_some_and(|written| written.late) }
    }

    fn first_event_of(&mut self, account: AccountId) -> Option<usize> {
        self.block.events_by_account.find(&self.block.out.events, account).first().copied()
    }

    fn read_account(&mut self, account: AccountId) -> Option<Response> {
        let late = self.first_event_of(account).is_some_and(|at| at < self.before.events);
        let effects = self.exchange.effects_since(self.block.start);
        let own = self.block.effects_by_account.find(effects, account);
        let own = own.iter().map(|at| &effects[*at].1);
        Some(Response { reply: self.snapshot.account(account, own, self.wait)?, late })
    }
}
