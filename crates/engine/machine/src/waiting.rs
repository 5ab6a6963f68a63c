//! The updates that wait for held orders' turns, under rules 5 and 6.
//!
//! An answer has its number from the start, and its account's stream has no gaps. So from an account's
//! first held order to the close, all its updates wait here. Nothing here outlives a block.

use crate::outbox::Told;
use crate::piece::Piece;
use foldhash::HashMap;
use kestrel_exchange::{HINT_DISTANCE, Rebooking, claim_appends, prefetch_all_of};
use kestrel_types::*;
use std::collections::VecDeque;

/// An update that is made of the next so many events.
#[derive(Clone, Copy)]
pub(crate) struct Queued {
    pub head: UpdateHead,
    pub events: u32,
    /// How many of those are results of held orders.
    pub turns: u32,
}

#[derive(Default)]
pub(crate) struct Waiting {
    /// A bit for each account whose updates wait.
    accounts: Vec<u64>,
    updates: VecDeque<Queued>,
    events: VecDeque<Event>,
    last: LastUpdates,
    pub rebooking: Rebooking,
    /// For each replacement that has had its original's turn, its new id and what its answer has yet to tell.
    early: HashMap<OrderId, (OrderId, Vec<Told>)>,
    /// Resends whose first answer may be among these.
    pub not_run: Vec<NotRun>,
}

/// The updates that the turns themselves make. They follow all in the queue, and are one event each, so they go
/// out together.
#[derive(Default)]
struct LastUpdates {
    events: Vec<Told>,
    numbers: Vec<UpdateSeq>,
    /// The places of the fills that an answer may pass. The others lie in other cores' caches, and are never read.
    passed: Vec<usize>,
}

impl Waiting {
    #[inline(always)]
    pub fn has(&self, account: AccountId) -> bool {
        let slot = account.slot();
        self.accounts.get(slot / 64).is_some_and(|bits| bits >> (slot % 64) & 1 == 1)
    }

    /// Has all of an account's updates wait from now on.
    pub fn add(&mut self, account: AccountId) {
        let at = account.slot() / 64;
        self.accounts.resize(self.accounts.len().max(at + 1), 0);
        self.accounts[at] |= 1 << (account.slot() % 64);
    }

    #[inline(always)]
    pub fn push(&mut self, head: UpdateHead, turns: usize, events: impl Iterator<Item = Event>) {
        let before = self.events.len();
        for event in events {
            if let Event::Filled(fill) = &event {
                self.rebooking.note_waiting(head.account, fill);
            }
            self.events.push_back(event);
        }
        let events = (self.events.len() - before) as u32;
        self.updates.push_back(Queued { head, events, turns: turns as u32 });
    }

    pub fn updates(&self) -> &VecDeque<Queued> {
        &self.updates
    }

    /// Takes the next update if it needs at most so many turns. The caller must take its events next.
    pub fn pop_within(&mut self, turns: usize) -> Option<Queued> {
        self.updates.pop_front_if(|it| it.turns as usize <= turns)
    }

    pub fn pop_event(&mut self) -> Event {
        self.events.pop_front().expect("each update has its events")
    }

    /// Keeps the events of a replacement's turn until its own answer is put out.
    #[cold]
    pub fn keep_early(&mut self, [held_as, id]: [OrderId; 2], events: Vec<Told>) {
        for (account, event) in &events {
            if let Event::Filled(fill) = event {
                self.rebooking.note_waiting(*account, fill);
            }
        }
        self.early.insert(held_as, (id, events));
    }

    /// Adds those to the result at the end of `events`, if they are its own.
    #[inline(always)]
    pub fn put_out_early(&mut self, events: &mut Vec<Told>) -> bool {
        let Some((_, Event::Replaced { order_id, .. })) = events.last_mut() else { return false };
        let Some((id, early)) = self.early.remove(order_id) else { return false };
        *order_id = id;
        events.extend(early);
        true
    }

    /// Adds an update that a turn in this market has made.
    #[inline(always)]
    pub fn push_last(&mut self, seq: UpdateSeq, told: Told, market: MarketId) {
        let LastUpdates { events, numbers, passed } = &mut self.last;
        if let (account, Event::Filled(fill)) = &told {
            debug_assert_eq!(fill.market, market);
            if !self.rebooking.is_in_order((*account, market)) {
                self.rebooking.note_waiting(*account, fill);
                passed.push(events.len());
            }
        }
        events.push(told);
        numbers.push(seq);
        claim_appends(events, 1);
    }

    /// Puts those out, once the queue is empty.
    pub fn put_out_last(&mut self, piece: &mut Piece) {
        let LastUpdates { events, numbers, passed } = &mut self.last;
        for group in passed.chunks(HINT_DISTANCE) {
            for &at in group {
                if let Event::Filled(fill) = &events[at].1 {
                    prefetch_all_of(&**fill);
                }
            }
            for &at in group {
                if let (account, Event::Filled(fill)) = &mut events[at] {
                    self.rebooking.tell(*account, fill);
                }
            }
        }
        passed.clear();
        piece.raw.events.append(events);
        piece.numbers.append(numbers);
    }

    /// Lets updates go out at once again. Gives the resends that have waited.
    pub fn finish(&mut self) -> impl Iterator<Item = NotRun> {
        debug_assert!(self.updates.is_empty() && self.last.events.is_empty());
        debug_assert!(self.early.is_empty());
        self.accounts.clear();
        self.not_run.drain(..)
    }
}
