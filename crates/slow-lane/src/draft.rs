//! Values that a slow block has written but not yet sealed, with the log that undoes them.

use crate::storage::Written;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use std::hash::Hash;

struct Undo<V> {
    /// The value's place in `written`.
    at: usize,
    old: Written<V>,
}

/// A block's writes to one kind of value.
pub(crate) struct Draft<K, V> {
    written: IndexMap<K, Written<V>, RandomState>,
    /// One item for each write, oldest first.
    log: Vec<Undo<V>>,
}

impl<K: Hash + Eq + Clone, V: Clone> Draft<K, V> {
    pub fn with_capacity(keys: usize, writes: usize) -> Self {
        let written = IndexMap::with_capacity_and_hasher(keys, RandomState::default());
        Self { written, log: Vec::with_capacity(writes) }
    }

    pub fn get(&self, key: &K) -> Option<&Written<V>> {
        self.written.get(key)
    }

    pub fn set(&mut self, key: K, value: V) {
        let entry = self.written.entry(key);
        let at = entry.index();
        entry.or_default();
        self.set_at(at, value);
    }

    /// Sets what `change` makes of the block's last write, with one search. An error sets nothing.
    pub fn update<E>(
        &mut self,
        key: &K,
        change: impl FnOnce(Option<&V>) -> Result<V, E>,
    ) -> Result<(), E> {
        match self.written.get_full(key) {
            Some((at, _, written)) => {
                change(written.value.as_ref()).map(|new| self.set_at(at, new))
            }
            None => change(None).map(|new| self.set(key.clone(), new)),
        }
    }

    fn set_at(&mut self, at: usize, value: V) {
        let written = &mut self.written[at];
        let old = Written { value: written.value.replace(value), late: written.late };
        self.log.push(Undo { at, old });
    }

    /// The writes so far.
    pub fn mark(&self) -> usize {
        self.log.len()
    }

    /// Ends the call that began at `mark`. Its writes stay in the log even if it reverted,
    /// because their lateness outlasts them.
    pub fn end_call(&mut self, mark: usize, committed: bool, late: bool) {
        for Undo { at, old } in self.log[mark..].iter().rev() {
            let written = &mut self.written[*at];
            written.late |= late;
            if !committed {
                written.value.clone_from(&old.value);
            }
        }
    }

    /// Undoes every write since `mark`, and its lateness.
    pub fn rollback(&mut self, mark: usize) {
        for Undo { at, old } in self.log.drain(mark..).rev() {
            self.written[at] = old;
        }
    }

    /// Takes the last value of each key, in order of first write.
    pub fn take(&mut self) -> IndexMap<K, Written<V>, RandomState> {
        std::mem::take(&mut self.written)
    }
}
