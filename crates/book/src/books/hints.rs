//! Loads what coming operations will touch, while earlier ones run.
//!
//! An operation follows a chain of dependent cache misses. Each batch of hints starts the first link
//! of its own chains, and the next link of the batches before, whose last has arrived by now. A
//! stale hint only wastes a load.

use super::{Books, client_hash};
use crate::levels::{Key, LevelId};
use crate::nodes::{GROUP, Links, QUEUE};
use crate::order::*;
use crate::{BATCH, Batch, Hash};
use kestrel_types::*;
use std::mem::replace;

#[derive(Default)]
pub(super) struct Hints {
    removals: Batch<Hash>,
    ids: [Hash; BATCH],
    slots: [Slot; BATCH],
    inserts: Batch<(Hash, Hash)>,
    keys: [Hash; BATCH],
    levels: [LevelId; BATCH],
}

impl Books {
    /// Says that an order will soon be looked up and removed. Now and then it returns the groups of
    /// some that were hinted at earlier, for the caller to load.
    #[inline(always)]
    pub fn expect_removal(
        &mut self,
        account: AccountId,
        client_id: ClientOrderId,
    ) -> Option<[u32; BATCH]> {
        let Self { nodes, by_client_id, levels, hints, .. } = self;
        let ids = *hints.removals.push(client_hash(by_client_id, account, client_id))?;
        let likely = |id| Slot(by_client_id.get(id, |_| true).unwrap_or_default());
        let slots = replace(&mut hints.ids, ids).map(likely);
        let loaded = replace(&mut hints.slots, slots).map(|slot| &nodes[slot]);

        ids.into_iter().for_each(|id| by_client_id.prefetch(id));
        slots.into_iter().for_each(|slot| nodes.0.prefetch_whole(slot.0 as usize));
        for node in loaded {
            levels.prefetch(node.level);
            for Links { prev, next } in node.links {
                nodes.prefetch_links(prev);
                nodes.prefetch_links(next);
            }
        }
        Some(loaded.map(|node| node.group))
    }

    /// Says that a group's orders are being removed from its front, and that this one's turn is
    /// near. Returns the one after it.
    #[inline]
    pub fn expect_sweep(&self, slot: Slot) -> Option<Slot> {
        self.expect_walk(slot, GROUP, QUEUE);
        self.next_in_group(slot)
    }

    /// Says that a queue is trading from its front, and that this order's turn is near. Returns its
    /// account and group, for the caller to load, and the order after it.
    #[inline]
    pub fn expect_fill(&self, slot: Slot) -> (AccountId, u32, Option<Slot>) {
        self.expect_walk(slot, QUEUE, GROUP);
        let node = &self.nodes[slot];
        (node.account(), node.group, node.links[QUEUE].next.some())
    }

    /// Loads what removing an order touches, and the next order of the list that is being walked.
    #[inline(always)]
    fn expect_walk(&self, slot: Slot, along: usize, across: usize) {
        let node = &self.nodes[slot];
        self.nodes.0.prefetch_whole(node.links[along].next.0 as usize);
        self.by_client_id.prefetch(client_hash(&self.by_client_id, node.account(), node.client_id));
        self.levels.prefetch(node.level);
        self.nodes.prefetch_links(node.links[across].prev);
        self.nodes.prefetch_links(node.links[across].next);
    }

    /// Says that an order will soon be inserted.
    #[inline(always)]
    pub fn expect_insert(&mut self, account: AccountId, order: &Order) {
        let Self { nodes, by_client_id, levels, hints, .. } = self;
        let id = client_hash(by_client_id, account, order.client_id);
        let key = levels.hash(Key::new(order.market, order.side, order.price));
        let Some(&batch) = hints.inserts.push((id, key)) else { return };
        let likely =
            replace(&mut hints.keys, batch.map(|(_, key)| key)).map(|it| levels.likely(it));

        for (id, key) in batch {
            by_client_id.prefetch(id);
            levels.prefetch_entry(key);
        }
        likely.into_iter().for_each(|level| levels.prefetch(level));
        for level in replace(&mut hints.levels, likely) {
            nodes.prefetch_links(levels[level].chain.tail);
        }
    }

    /// Says that an order will soon join this group.
    #[inline]
    pub fn expect_in_group(&self, group: &Chain) {
        self.nodes.prefetch_links(group.tail);
    }
}
