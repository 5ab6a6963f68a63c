//! Small tables that share one table byte, each under a letter.

use kestrel_types::table::{Edits, Key, Row};
use std::collections::BTreeMap;

/// The table byte that they share with the hold on withdrawals.
pub(crate) const SIDE_TABLES: u8 = 0x07;

/// Begins each key of the table with this letter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Letter<const LETTER: u8>;

impl<const LETTER: u8> Key for Letter<LETTER> {
    fn write(&self, out: &mut Vec<u8>) {
        out.push(LETTER);
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        *bytes = bytes.strip_prefix(&[LETTER])?;
        Some(Self)
    }
}

/// Rows, and their changes since the last boundary. It reads as a map.
pub(crate) struct SideTable<R: Row> {
    rows: BTreeMap<R::Key, R>,
    edits: Edits<R>,
}

impl<R: Row> std::ops::Deref for SideTable<R> {
    type Target = BTreeMap<R::Key, R>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<R: Row> Default for SideTable<R> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), edits: Edits::default() }
    }
}

impl<R: Row<Key: Clone> + Clone> SideTable<R> {
    pub fn set(&mut self, key: R::Key, row: Option<R>) {
        let old = self.put(key.clone(), row.clone());
        self.edits.note(key, old, row);
    }

    fn put(&mut self, key: R::Key, row: Option<R>) -> Option<R> {
        match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        }
    }

    /// Applies a record if it is of this table, and gives its key and the row that was there.
    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<(R::Key, Option<R>)> {
        let (key, row) = R::decode(key, value)?;
        Some((key.clone(), self.put(key, row)))
    }

    pub fn take_edits(&mut self) -> Edits<R> {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> Edits<R> {
        self.rows.clone().into_iter().collect()
    }

    /// Without what its rows hold on the heap.
    pub fn bytes(&self) -> usize {
        self.rows.len() * size_of::<(R::Key, R)>()
    }
}
