//! A small table that remembers what its changed rows were at the last boundary.

use kestrel_types::table::{Edits, Row};
use std::{collections::BTreeMap, ops::Deref};

/// It reads as the map of its rows now.
pub(crate) struct Tracked<R: Row> {
    rows: BTreeMap<R::Key, R>,
    before: BTreeMap<R::Key, Option<R>>,
}

impl<R: Row> Default for Tracked<R> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), before: BTreeMap::new() }
    }
}

impl<R: Row> Deref for Tracked<R> {
    type Target = BTreeMap<R::Key, R>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<R: Row<Key: Copy> + Clone> Tracked<R> {
    pub fn at_boundary(&self, key: &R::Key) -> Option<&R> {
        self.before.get(key).map_or_else(|| self.rows.get(key), Option::as_ref)
    }

    /// Sets or deletes a row, and returns the old one.
    pub fn set(&mut self, key: R::Key, row: Option<R>) -> Option<R> {
        let old = self.put(key, row);
        self.before.entry(key).or_insert_with(|| old.clone());
        old
    }

    /// The same without noting the change.
    pub fn put(&mut self, key: R::Key, row: Option<R>) -> Option<R> {
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        }
    }

    /// Applies a record, or gives `None` if it is malformed.
    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        R::decode(key, value).map(|(key, row)| drop(self.put(key, row)))
    }

    pub fn take_edits(&mut self) -> Edits<R> {
        let mut edits = Edits::default();
        while let Some((key, old)) = self.before.pop_first() {
            edits.note(key, old, self.rows.get(&key).cloned());
        }
        edits
    }

    pub fn all(&self) -> Edits<R> {
        self.rows.iter().map(|(key, row)| (*key, row.clone())).collect()
    }

    /// Without what the rows point to.
    pub fn bytes(&self) -> usize {
        self.rows.len() * size_of::<(R::Key, R)>()
    }
}
