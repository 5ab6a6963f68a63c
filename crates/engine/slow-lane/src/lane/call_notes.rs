//! A table with a row for some of the queued calls.

use kestrel_types::{
    CallId,
    table::{Edits, Row},
};
use std::collections::BTreeMap;

pub(super) struct CallNotes<R: Row> {
    pub rows: BTreeMap<CallId, R>,
    pub edits: Edits<R>,
}

impl<R: Row> Default for CallNotes<R> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), edits: Edits::default() }
    }
}

impl<R: Row<Key = CallId> + Copy> CallNotes<R> {
    pub fn set(&mut self, call: CallId, row: R) {
        self.edits.note(call, self.rows.insert(call, row), Some(row));
    }

    /// Forgets the calls before the queue's `head`.
    pub fn forget_settled(&mut self, head: Option<CallId>) {
        let kept = head.map(|head| self.rows.split_off(&head)).unwrap_or_default();
        for (call, row) in std::mem::replace(&mut self.rows, kept) {
            self.edits.note(call, Some(row), None);
        }
    }

    pub fn all(&self) -> Edits<R> {
        self.rows.clone().into_iter().collect()
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        match R::decode(key, value)? {
            (call, Some(row)) => self.rows.insert(call, row),
            (call, None) => self.rows.remove(&call),
        };
        Some(())
    }
}
