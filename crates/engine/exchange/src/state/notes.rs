//! The tables that few stakes have a row in. One type changes, undoes, nets and loads them all.

use super::{AccountShard, Engine};
use crate::export::Value;
use kestrel_book::SHARDS;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub type StakeKey = (AccountId, MarketId);
/// What follows the table byte in a row's key, if anything.
pub type Letter = Option<u8>;

pub const SHARD_TABLES: usize = 7;
pub const VENUE_TABLES: usize = 17;

/// A table that only work on the whole engine changes, and that is therefore not split.
pub type VenueTable<V> = Table<V, 1>;

impl AccountShard {
    /// A new table needs only its field and a place here.
    #[inline(always)]
    pub(crate) fn tables(&self) -> [&dyn AnyTable; SHARD_TABLES] {
        let Self { dooms, absorbed, borrowed, exit_dooms, funded, brackets, protections, .. } =
            self;
        [dooms, absorbed, borrowed, exit_dooms, funded, brackets, protections]
    }

    #[inline(always)]
    pub(crate) fn tables_mut(&mut self) -> [&mut dyn AnyTable; SHARD_TABLES] {
        let Self { dooms, absorbed, borrowed, exit_dooms, funded, brackets, protections, .. } =
            self;
        [dooms, absorbed, borrowed, exit_dooms, funded, brackets, protections]
    }
}

impl Engine {
    #[inline(always)]
    pub(crate) fn tables(&self) -> [&dyn AnyTable; VENUE_TABLES] {
        [
            &self.controls.rows,
            &self.controls.firms.rows,
            &self.discredited,
            &self.firing_work,
            &self.finishing_work,
            &self.levies,
            &self.own_limits,
            &self.withheld,
            &self.owed,
            &self.late_money,
            &self.outflows,
            &self.arrears,
            &self.unpayable,
            &self.reckoning,
            &self.fee_tiers,
            &self.funding_carry,
            &self.missed_marks,
        ]
    }

    #[inline(always)]
    pub(crate) fn tables_mut(&mut self) -> [&mut dyn AnyTable; VENUE_TABLES] {
        [
            &mut self.common.controls.rows,
            &mut self.common.controls.firms.rows,
            &mut self.discredited,
            &mut self.firing_work,
            &mut self.finishing_work,
            &mut self.levies,
            &mut self.common.own_limits,
            &mut self.withheld,
            &mut self.common.owed,
            &mut self.late_money,
            &mut self.outflows,
            &mut self.arrears,
            &mut self.unpayable,
            &mut self.reckoning,
            &mut self.fee_tiers,
            &mut self.common.funding_carry,
            &mut self.common.missed_marks,
        ]
    }

    /// The table that has an account's rows under a letter.
    pub(crate) fn table_for(
        &mut self,
        account: AccountId,
        letter: Letter,
    ) -> Option<&mut dyn AnyTable> {
        match self.tables().iter().position(|it| it.letter() == letter) {
            Some(at) => self.tables_mut().into_iter().nth(at),
            None => self.shards[account].tables_mut().into_iter().find(|it| it.letter() == letter),
        }
    }

    /// Every row of every table, in key order.
    pub(crate) fn notes(&self) -> Vec<(Letter, StakeKey, &dyn Value)> {
        let mut rows = Vec::new();
        for table in self.shards.iter().flat_map(AccountShard::tables).chain(self.tables()) {
            table.dump(&mut |key, value| rows.push((table.letter(), key, value)));
        }
        rows.sort_by_key(|row| (row.0, row.1));
        rows
    }
}

/// A row's value.
pub trait Note: Value + Clone + Send + Sync + 'static {
    fn read(value: &[u8]) -> Option<Self>;
}

/// Rows, and their changes since the last boundary. It reads as a map, and has one in `PARTS` of the accounts.
#[derive(derive_more::Deref)]
pub struct Table<V, const PARTS: usize = SHARDS> {
    #[deref]
    rows: BTreeMap<StakeKey, V>,
    /// How many rows each account has, so that those with none are spared the search.
    counts: Vec<u16>,
    log: Log<V>,
    /// How many changes the last [squash](Self::squash_log) left in it.
    squashed: usize,
}

struct Log<V> {
    letter: Letter,
    /// Each with its value before and after.
    changes: Vec<(StakeKey, [Option<V>; 2])>,
}

impl<V: Note, const PARTS: usize> Table<V, PARTS> {
    pub fn new(letter: Letter) -> Self {
        let log = Log { letter, changes: Vec::new() };
        Self { rows: BTreeMap::new(), counts: Vec::new(), log, squashed: 0 }
    }

    #[inline(always)]
    pub fn has_any_of(&self, account: AccountId) -> bool {
        !self.rows.is_empty() && self.counts.get(account.slot() / PARTS).is_some_and(|it| *it > 0)
    }

    #[inline(always)]
    pub fn get(&self, key: &StakeKey) -> Option<&V> {
        if self.has_any_of(key.0) { self.search(key) } else { None }
    }

    #[inline(never)]
    fn search(&self, key: &StakeKey) -> Option<&V> {
        self.rows.get(key)
    }

    pub fn set(&mut self, key: StakeKey, new: Option<V>) {
        let old = self.put(key, new.clone());
        self.log.changes.push((key, [old, new]));
    }

    /// Whether the log has grown enough to pay for a squash.
    #[inline]
    pub fn has_long_log(&self) -> bool {
        self.log.changes.len() > 2 * self.squashed + 64
    }

    /// Leaves one change for each row, which nets to the same. It voids every savepoint.
    pub fn squash_log(&mut self) {
        self.log.changes.sort_by_key(|change| change.0);
        self.log.changes.dedup_by(|(key, [_, new]), (first_key, [_, last])| {
            let is_same_row = key == first_key;
            if is_same_row {
                *last = new.take();
            }
            is_same_row
        });
        self.squashed = self.log.changes.len();
    }

    fn put(&mut self, key: StakeKey, new: Option<V>) -> Option<V> {
        let is_there = new.is_some();
        let old = match new {
            Some(value) => self.rows.insert(key, value),
            None => self.rows.remove(&key),
        };
        let at = key.0.slot() / PARTS;
        self.counts.resize(self.counts.len().max(at + 1), 0);
        self.counts[at] = self.counts[at] + u16::from(is_there) - u16::from(old.is_some());
        old
    }
}

/// A [`Table`], whatever it holds.
pub trait AnyTable {
    fn letter(&self) -> Letter;
    fn row_count(&self) -> usize;
    fn change_count(&self) -> usize;
    fn undo_to(&mut self, change_count: usize);
    fn take_log(&mut self) -> Box<dyn AnyLog>;
    /// Applies a record, unless it is damaged.
    fn load(&mut self, key: StakeKey, value: Option<&[u8]>) -> Option<()>;
    fn dump<'a>(&'a self, each: &mut dyn FnMut(StakeKey, &'a dyn Value));
}

impl<V: Note, const PARTS: usize> AnyTable for Table<V, PARTS> {
    fn letter(&self) -> Letter {
        self.log.letter
    }

    fn row_count(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    fn change_count(&self) -> usize {
        self.log.changes.len()
    }

    fn undo_to(&mut self, change_count: usize) {
        while self.log.changes.len() > change_count
            && let Some((key, [old, _])) = self.log.changes.pop()
        {
            self.put(key, old);
        }
    }

    fn take_log(&mut self) -> Box<dyn AnyLog> {
        self.squashed = 0;
        Box::new(Log { changes: std::mem::take(&mut self.log.changes), ..self.log })
    }

    fn load(&mut self, key: StakeKey, value: Option<&[u8]>) -> Option<()> {
        self.set(key, value.map_or(Some(None), |it| V::read(it).map(Some))?);
        Some(())
    }

    fn dump<'a>(&'a self, each: &mut dyn FnMut(StakeKey, &'a dyn Value)) {
        self.rows.iter().for_each(|(&key, value)| each(key, value));
    }
}

/// A row's key, and its value before and after.
pub type RowChange<'a> = (StakeKey, [Option<&'a dyn Value>; 2]);

/// The changes to one table, or to a shard's part of it, between two boundaries.
pub trait AnyLog: Send + Sync {
    fn letter(&self) -> Letter;
    fn changes(&self) -> Vec<RowChange<'_>>;
}

impl<V: Note> AnyLog for Log<V> {
    fn letter(&self) -> Letter {
        self.letter
    }

    fn changes(&self) -> Vec<RowChange<'_>> {
        let changes = self.changes.iter();
        changes
            .map(|(key, values)| (*key, values.each_ref().map(|it| it.as_ref().map(|it| it as _))))
            .collect()
    }
}

/// What the levies have in common. The default has no record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levying {
    /// When the first of them was made, unless any was on a halted mark.
    pub since: Option<Millis>,
    /// The deficits that were there before it.
    pub lingering: Atoms,
    /// What the fund lacks for earlier moves. No levy is made or kept for that.
    pub uncovered: Atoms,
    /// The markets whose jumps have waited since the last of them.
    pub jumping: Vec<MarketId>,
}

impl Engine {
    pub(crate) fn add_levy(&mut self, key: StakeKey, amount: Atoms) {
        let paid = self.levies.get(&key).copied().unwrap_or_default() + amount;
        self.levies.set(key, (paid > Atoms::ZERO).then_some(paid));
    }

    pub(crate) fn forget_levies(&mut self) {
        self.levying.jumping.clear();
        while let Some(&key) = self.levies.keys().next() {
            self.levies.set(key, None);
        }
    }
}
