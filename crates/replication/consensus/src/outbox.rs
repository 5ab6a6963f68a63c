//! Orders what leaves a replica behind what it must first make durable.
//!
//! Two rules. Nothing of Raft's is said before the term and vote are durable. And no entry is
//! acknowledged, nor a roll called or answered, before all else is durable too, which includes the
//! incarnations. The rest goes at once: a leader sends while it syncs, and a follower answers
//! heartbeats however slow its disk is.

use crate::{
    Effect,
    marks::{Mark, Marks},
    message::{EntryId, Message, PeerMessage, Says},
};
use kestrel_log::{Doubt, HardState, Incarnations, LogEntry, Position, Write};
use kestrel_types::NodeId;
use std::collections::VecDeque;

/// Messages that may wait for a stuck disk. More are dropped.
const HELD_MAX: usize = 4_096;

/// What a write makes durable.
pub(crate) struct Flight {
    number: u64,
    pub reset: Option<u64>,
    pub last: Option<EntryId>,
    pub mark: Mark,
}

pub(crate) struct Outbox {
    pub effects: VecDeque<Effect>,
    pub marks: Marks,
    /// The write being gathered.
    next: Write,
    /// The last write, issued or being gathered, that has anything in it.
    latest: u64,
    /// The last write that changes the term, the vote or the doubt.
    latest_promise: u64,
    durable: u64,
    flights: VecDeque<Flight>,
    /// Each with the write that it waits for.
    held: Vec<(u64, Effect)>,
}

impl Outbox {
    pub fn new(on_disk: HardState) -> Self {
        Self {
            effects: VecDeque::new(),
            marks: Marks::default(),
            next: Write { number: 1, state: on_disk, ..Write::default() },
            latest: 0,
            latest_promise: 0,
            durable: 0,
            flights: VecDeque::new(),
            held: Vec::new(),
        }
    }

    pub fn is_synced(&self) -> bool {
        self.durable == self.latest
    }

    pub fn promise_is_synced(&self) -> bool {
        self.durable >= self.latest_promise
    }

    fn edit(&mut self) -> &mut Write {
        self.latest = self.next.number;
        &mut self.next
    }

    /// The hard state, durable or not.
    pub fn state(&self) -> &HardState {
        &self.next.state
    }

    pub fn set_promise(&mut self, term: u64, vote: u64) {
        let HardState { term: old_term, vote: old_vote, .. } = self.next.state;
        if (term, vote) != (old_term, old_vote) {
            assert!(term >= old_term, "the term went back from {old_term} to {term}");
            assert!(term > old_term || old_vote == 0, "a second vote in term {term}");
            self.latest_promise = self.edit().number;
            (self.next.state.term, self.next.state.vote) = (term, vote);
        }
    }

    pub fn set_doubt(&mut self, doubt: Doubt) {
        if doubt != self.next.state.doubt {
            self.latest_promise = self.edit().number;
            self.next.state.doubt = doubt;
        }
    }

    /// From the next write on, a start no longer mends the log. Whatever is promised waits for that.
    pub fn forgo_mending(&mut self) {
        if std::mem::take(&mut self.next.state.awaits_mending) {
            self.latest_promise = self.edit().number;
        }
    }

    /// A new commit index alone is not worth a sync. It goes with the next write, and so with any
    /// entry that was logged because of it.
    pub fn set_commit(&mut self, commit: u64) {
        assert!(commit >= self.next.state.commit, "the commit index went back to {commit}");
        self.next.state.commit = commit;
    }

    pub fn edit_incarnations(&mut self) -> &mut Incarnations {
        &mut self.edit().state.incarnations
    }

    pub fn put(&mut self, entry: LogEntry) {
        let entries = &mut self.edit().entries;
        entries.truncate(entries.partition_point(|earlier| earlier.index < entry.index));
        assert!(
            entries.last().is_none_or(|last| last.index + 1 == entry.index),
            "a gap in a write"
        );
        entries.push(entry);
    }

    pub fn reset(&mut self, base: Position) {
        let write = self.edit();
        (write.reset, write.entries, write.trim) = (Some(base.into()), Vec::new(), None);
    }

    pub fn trim(&mut self, base: Position) {
        self.edit().trim = Some(base.into());
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        let needs = match message {
            Message::Raft { says: Says::Appended(_), .. } => self.latest,
            Message::Raft { .. } | Message::Marked { .. } => self.latest_promise,
            Message::Ask(_) | Message::Report(..) => self.latest,
            Message::Borrow { .. } | Message::Lent { .. } => self.latest,
            Message::Syncing { .. } => 0,
        };
        let message = match message {
            Message::Raft { term, says } => {
                Message::Marked { term, says, marks: self.marks.clone() }
            }
            other => other,
        };
        let incarnations = self.state().incarnations.clone();
        let effect = Effect::Send { to, message: PeerMessage { incarnations, message } };
        if needs <= self.durable {
            self.effects.push_back(effect);
        } else if self.held.len() < HELD_MAX {
            self.held.push((needs, effect));
        }
    }

    /// Issues the write that has been gathered, if any.
    pub fn flush(&mut self) {
        let number = self.next.number;
        if self.latest == number {
            let state = self.state().clone();
            let following = Write { number: number + 1, state, ..Write::default() };
            let write = std::mem::replace(&mut self.next, following);
            let last = write.entries.last().map(EntryId::of);
            let reset = write.reset.as_ref().map(|base| base.index);
            let mark = Mark::new(write.state.term, last);
            self.flights.push_back(Flight { number, reset, last, mark });
            self.effects.push_back(Effect::Write(write));
        }
    }

    /// Releases what waited for the writes up to `number`, and returns those writes.
    pub fn written(&mut self, number: u64) -> Vec<Flight> {
        assert!(number < self.next.number, "write {number} was never issued");
        self.durable = self.durable.max(number);
        let released = self.held.extract_if(.., |(needs, _)| *needs <= number);
        self.effects.extend(released.map(|(_, effect)| effect));
        let landed = self.flights.partition_point(|flight| flight.number <= number);
        self.flights.drain(..landed).collect()
    }
}
