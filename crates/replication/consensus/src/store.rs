//! The log in memory: every entry in outline, and the recent ones whole.
//!
//! The `raft` crate sees only stubs that carry an index and a term. Bodies stay here, and join
//! messages on their way out, so the crate never copies or encodes a request.

use crate::message::EntryId;
use kestrel_log::{Body, LogEntry, Membership, Position};
use kestrel_types::{BlockId, Entry, Lane};
use raft::{
    GetEntriesContext, RaftState, Storage, StorageError,
    eraftpb::{self, ConfState, EntryType, Snapshot},
};
use std::{collections::VecDeque, ops::RangeInclusive};

struct Slot {
    entry: LogEntry,
    /// The sizes of all entries up to this one, from an arbitrary start.
    end: u64,
}

pub(crate) struct Store {
    base: Position,
    base_end: u64,
    slots: VecDeque<Slot>,
    /// Entries from this index on are whole. Those before it are durable, and only outlined.
    whole_from: u64,
    /// The index of the last change of members, if one was ever kept.
    members_at: u64,
    /// Old entries that were read from disk for the appends being built.
    pub on_loan: Vec<LogEntry>,
    /// Where to send a follower that is behind the base.
    pub skip_to: u64,
    append_bytes: u64,
}

/// An entry as the `raft` crate sees it.
pub(crate) fn stub(entry: &LogEntry) -> eraftpb::Entry {
    let entry_type = match entry.body {
        Body::Members(_) => EntryType::EntryConfChangeV2,
        Body::Noop | Body::Venue(_) => EntryType::EntryNormal,
    };
    eraftpb::Entry { entry_type, index: entry.index, term: entry.term, ..Default::default() }
}

impl Store {
    pub fn new(base: Position, outlines: Vec<LogEntry>, append_bytes: u64) -> Self {
        let (base_end, slots, whole_from, members_at, on_loan, skip_to) = Default::default();
        let mut store =
            Self { base, base_end, slots, whole_from, members_at, on_loan, skip_to, append_bytes };
        outlines.into_iter().for_each(|entry| store.put(entry));
        store.whole_from = store.last().index + 1;
        store
    }

    pub fn base(&self) -> &Position {
        &self.base
    }

    pub fn whole_from(&self) -> u64 {
        self.whole_from.max(self.base.index + 1)
    }

    pub fn last(&self) -> EntryId {
        let base = EntryId { term: self.base.term, index: self.base.index };
        self.slots.back().map_or(base, |slot| EntryId::of(&slot.entry))
    }

    /// The entry at an index, if that is kept or is the base.
    pub fn id(&self, index: u64) -> Option<EntryId> {
        Some(EntryId { term: self.term(index).ok()?, index })
    }

    pub fn holds(&self, id: EntryId) -> bool {
        self.id(id.index) == Some(id)
    }

    fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// Kept entries, whole or in outline.
    pub fn range(&self, indexes: RangeInclusive<u64>) -> impl Iterator<Item = &LogEntry> {
        indexes.map_while(|index| Some(&self.slot(index)?.entry))
    }

    /// An entry with its body, if that is in memory.
    pub fn whole(&self, index: u64) -> Option<&LogEntry> {
        let kept = &self.slot(index)?.entry;
        if index >= self.whole_from {
            return Some(kept);
        }
        let loaned = self.on_loan.get(index.checked_sub(self.on_loan.first()?.index)? as usize)?;
        (loaned.term == kept.term).then_some(loaned)
    }

    /// Whole entries from the start of `indexes`, until they reach `max_bytes`.
    pub fn take(
        &self,
        indexes: RangeInclusive<u64>,
        max_bytes: u64,
    ) -> impl Iterator<Item = &LogEntry> {
        let mut bytes = 0;
        indexes.map_while(|index| self.whole(index)).take_while(move |entry| {
            let fits = bytes < max_bytes;
            bytes += entry.size();
            fits
        })
    }

    fn end(&self, index: u64) -> u64 {
        self.slot(index.min(self.last().index)).map_or(self.base_end, |slot| slot.end)
    }

    /// The size of the kept entries after `index`.
    pub fn bytes_after(&self, index: u64) -> u64 {
        self.end(u64::MAX) - self.end(index)
    }

    /// The lowest kept index after which at most `bytes` remain up to `through`.
    pub fn within(&self, bytes: u64, through: u64) -> u64 {
        let end = self.end(through).saturating_sub(bytes);
        if end <= self.base_end {
            return self.base.index;
        }
        self.base.index + 1 + self.slots.partition_point(|slot| slot.end < end) as u64
    }

    /// The members as of the last entry, committed or not.
    pub fn newest_members(&self) -> &Membership {
        match self.slot(self.members_at).map(|slot| &slot.entry.body) {
            Some(Body::Members(members)) => members,
            Some(_) => unreachable!("entry {} changes no members", self.members_at),
            None => &self.base.membership,
        }
    }

    /// The entries after the last close, newest first.
    pub fn since_last_close(&self) -> impl Iterator<Item = &Body> {
        let bodies = self.slots.iter().rev().map(|slot| &slot.entry.body);
        bodies.take_while(|body| !matches!(body, Body::Venue(Entry::Close { .. })))
    }

    /// The last block that is whole, committed or not.
    pub fn last_block(&self) -> BlockId {
        self.last_block_through(u64::MAX)
    }

    /// The same, without the entries after an index.
    pub fn last_block_through(&self, index: u64) -> BlockId {
        let mut newest_first = self.slots.iter().rev().skip_while(|slot| slot.entry.index > index);
        let closed = newest_first.find_map(|slot| match slot.entry.body {
            Body::Venue(Entry::Close { block, .. }) => Some((block, Lane::Fast)),
            Body::Venue(Entry::Seal { boundary, .. }) => Some((boundary.block(), Lane::Slow)),
            _ => None,
        });
        let base = &self.base.cursor;
        let is_sealed = base.block.boundary().is_some() && base.settling.is_none();
        let lane = if is_sealed && base.block.0 > 0 { Lane::Slow } else { Lane::Fast };
        let (number, lane) = closed.unwrap_or((base.block, lane));
        BlockId { number, lane }
    }

    pub fn position(&self, index: u64) -> Position {
        assert!((self.base.index..=self.last().index).contains(&index), "{index} is not kept");
        let mut position = self.base.clone();
        self.range(self.base.index + 1..=index).for_each(|entry| position.advance(entry));
        position
    }

    /// Makes `entry` the last.
    pub fn put(&mut self, entry: LogEntry) {
        assert!(entry.index > self.base.index, "entry {} is behind the base", entry.index);
        self.slots.truncate((entry.index - self.base.index - 1) as usize);
        let last = self.last();
        assert_eq!(entry.index, last.index + 1, "a gap in the log");
        assert!(entry.term >= last.term, "entry {} is older than the one before", entry.index);
        if let Body::Members(members) = &entry.body {
            assert_eq!(members.index, entry.index, "members name their own entry");
            assert!(!members.voters.is_empty(), "a cluster has a voter");
            self.members_at = entry.index;
        } else if self.members_at >= entry.index {
            let is_change = |slot: &&Slot| matches!(slot.entry.body, Body::Members(_));
            self.members_at = self.slots.iter().rfind(is_change).map_or(0, |slot| slot.entry.index);
        }
        self.whole_from = self.whole_from.min(entry.index);
        let end = self.end(u64::MAX) + entry.size();
        self.slots.push_back(Slot { entry, end });
    }

    pub fn reset(&mut self, base: Position) {
        self.slots.clear();
        self.members_at = 0;
        self.whole_from = base.index + 1;
        self.base = base;
    }

    pub fn trim(&mut self, through: u64) {
        for slot in self.slots.drain(..(through - self.base.index) as usize) {
            self.base.advance(&slot.entry);
            self.base_end = slot.end;
        }
    }

    /// Drops the oldest bodies, up to `durable`, until at most `bytes` of them remain.
    pub fn evict(&mut self, durable: u64, bytes: u64) {
        let through = self.within(bytes, durable);
        for index in self.whole_from()..=through {
            self.slots[(index - self.base.index - 1) as usize].entry.reduce_to_outline();
            self.whole_from = index + 1;
        }
    }
}

impl Storage for Store {
    /// The engine sets the hard state and the members itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(Default::default(), ConfState::default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        // Only appends can wait, and only they need bodies.
        if !context.can_async() {
            return Ok(self.range(low..=high - 1).map(stub).collect());
        }
        let stubs: Vec<_> = self.take(low..=high - 1, self.append_bytes).map(stub).collect();
        if stubs.is_empty() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        Ok(stubs)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.slot(index) {
            Some(slot) => Ok(slot.entry.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        let index = self.skip_to.max(self.base.index);
        snapshot.mut_metadata().index = index;
        snapshot.mut_metadata().term = self.term(index)?;
        Ok(snapshot)
    }
}
