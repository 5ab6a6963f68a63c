//! The updates that wait for held orders' turns. See `docs/traders/rules.md`.
//!
//! An answer has its number from the start, and its account's stream has no gaps. So from an account's
//! first held order to the close, all its updates wait here. Nothing here outlives a block.

use crate::queue::{Part, UpdateQueue};
use kestrel_exchange::Rebooking;
use kestrel_types::*;

#[derive(Default)]
pub(crate) struct Waiting {
    /// A bit for each account whose updates wait.
    accounts: Vec<u64>,
    /// Whether every account's do.
    pub has_all: bool,
    pub queue: UpdateQueue,
    pub rebooking: Rebooking,
    /// Resends whose first answer may be among these.
    pub not_run: Vec<NotRun>,
}

impl Waiting {
    #[inline(always)]
    pub fn has(&self, account: AccountId) -> bool {
        let slot = account.slot();
        self.has_all
            || self.accounts.get(slot / 64).is_some_and(|bits| bits >> (slot % 64) & 1 == 1)
    }

    /// Has all of an account's updates wait from now on.
    pub fn add(&mut self, account: AccountId) {
        let at = account.slot() / 64;
        self.accounts.resize(self.accounts.len().max(at + 1), 0);
        self.accounts[at] |= 1 << (account.slot() % 64);
    }

    #[inline(always)]
    pub fn push(&mut self, head: UpdateHead, turns: usize, events: impl Iterator<Item = Event>) {
        for event in events {
            if let Event::Filled(fill) = &event {
                self.rebooking.note_waiting(head.account, fill);
            }
            self.queue.push(Part::Event(event));
        }
        self.queue.end_update(head, turns as u32);
    }

    /// Lets updates go out at once again. Gives the resends that have waited.
    pub fn finish(&mut self) -> impl Iterator<Item = NotRun> {
        debug_assert!(self.queue.updates().is_empty());
        self.accounts.clear();
        self.not_run.drain(..)
    }
}
