//! All shards of accounts together: walks across them in key order, and which have changed since a savepoint.

use super::AccountShard;
use super::journal::ShardSavepoint;
use itertools::Itertools;
use kestrel_book::{InShard, Nodes, ShardId, Sharded, append};
use std::ops::{Index, IndexMut};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Every action of a program takes a savepoint, and changes only a few shards. So a shard's own savepoint
/// is taken only when it is first borrowed for a change.
pub struct Shards {
    all: Box<Sharded<AccountShard>>,
    savepoints: Vec<(ShardId, ShardSavepoint)>,
    /// One bit for each shard that has its own since the engine's last. Taking that needs only `&self`.
    saved: AtomicU32,
}

impl Shards {
    pub fn new(nodes: &Nodes) -> Self {
        let all = Box::new(Sharded::from_fn(|id| AccountShard::new(id, nodes)));
        Self { all, savepoints: Vec::new(), saved: AtomicU32::new(0) }
    }

    pub fn iter(&self) -> std::slice::Iter<'_, AccountShard> {
        self.all.iter()
    }

    pub fn all_mut(&mut self) -> &mut Sharded<AccountShard> {
        ShardId::all().for_each(|id| self.will_change(id));
        &mut self.all
    }

    /// Merges what each shard gives in order.
    pub fn in_order<'a, I: Iterator<Item: Ord>>(
        &'a self,
        items: impl Fn(&'a AccountShard) -> I,
    ) -> impl Iterator<Item = I::Item> {
        self.iter().map(items).kmerge()
    }

    /// The least that any shard gives.
    pub fn least<'a, T: Ord + Copy + 'a>(
        &'a self,
        first: impl Fn(&'a AccountShard) -> Option<&'a T>,
    ) -> Option<T> {
        self.iter().filter_map(first).min().copied()
    }

    #[inline(always)]
    fn will_change(&mut self, id: ShardId) {
        if *self.saved.get_mut() >> id.index() & 1 == 0 {
            self.save(id);
        }
    }

    #[cold]
    fn save(&mut self, id: ShardId) {
        *self.saved.get_mut() |= 1 << id.index();
        append(&mut self.savepoints, (id, self.all[id].savepoint()));
    }

    pub(super) fn savepoint(&self) -> u32 {
        self.saved.store(0, Relaxed);
        self.savepoints.len() as u32
    }

    /// Takes the newest of the shards' own savepoints since one of the engine's.
    pub(super) fn pop_since(&mut self, savepoint: u32) -> Option<(ShardId, ShardSavepoint)> {
        let is_left = self.savepoints.len() > savepoint as usize;
        // Undoing takes none.
        *self.saved.get_mut() = if is_left { u32::MAX } else { 0 };
        self.savepoints.pop_if(|_| is_left)
    }

    pub(super) fn forget_savepoints(&mut self) {
        self.savepoints.clear();
    }
}

impl<K: InShard> Index<K> for Shards {
    type Output = AccountShard;

    #[inline(always)]
    fn index(&self, key: K) -> &AccountShard {
        &self.all[key]
    }
}

impl<K: InShard> IndexMut<K> for Shards {
    #[inline(always)]
    fn index_mut(&mut self, key: K) -> &mut AccountShard {
        self.will_change(key.shard());
        &mut self.all[key]
    }
}
