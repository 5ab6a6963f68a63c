//! Loads what coming operations will touch, while earlier ones run.
//!
//! An operation follows a chain of dependent cache misses. Each hint starts the first link of its
//! own chain, and the next link of a few hints ago, whose last link has arrived by now. A stale
//! hint only wastes a load.

use super::{Books, client_hash};
use crate::levels::{Key, LevelId};
use crate::nodes::{GROUP, Links, QUEUE};
use crate::order::*;
use crate::{Delay, Hash};
use kestrel_types::*;

#[derive(Default)]
pub(super) struct Hints {
    ids: Delay<Hash>,
    slots: Delay<Slot>,
    keys: Delay<Hash>,
    levels: Delay<LevelId>,
}

impl Books {
    /// Says that an order will soon be looked up and removed. Returns the group of one that was
    /// hinted at earlier, for the caller to load.
    #[inline(always)]
    pub fn expect_removal(&mut self, account: AccountId, client_id: ClientOrderId) -> u32 {
        let hash = self.prefetch_entry(account, client_id);

        let likely = self.by_client_id.get(self.hints.ids.swap(hash), |_| true);
        let slot = Slot(likely.unwrap_or_default());
        self.nodes.0.prefetch_whole(slot.0 as usize);

        let node = &self.nodes[self.hints.slots.swap(slot)];
        self.levels.prefetch(node.level);
        for Links { prev, next } in node.links {
            self.nodes.prefetch_links(prev);
            self.nodes.prefetch_links(next);
        }
        node.group
    }

    /// Says that a group's orders are being removed from its front, and that this one's turn is
    /// near. Returns the one after it.
    #[inline]
    pub fn expect_sweep(&self, slot: Slot) -> Option<Slot> {
        self.expect_walk(slot, GROUP, QUEUE);
        self.next_in_group(slot)
    }

    /// Loads a group from its back while a sweep starts at its front, since each order of a list
    /// waits for the one before. Returns where to go on, until the two have met.
    #[inline]
    pub fn expect_sweep_end(&self, front: Slot, back: Slot) -> Option<Slot> {
        let node = &self.nodes[back];
        self.nodes.0.prefetch_whole(node.links[GROUP].prev.0 as usize);
        node.links[GROUP].prev.some().filter(|_| node.id > self.nodes[front].id)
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
        self.prefetch_entry(node.account(), node.client_id);
        self.levels.prefetch(node.level);
        self.nodes.prefetch_links(node.links[across].prev);
        self.nodes.prefetch_links(node.links[across].next);
    }

    /// Says that an order will soon be inserted.
    #[inline(always)]
    pub fn expect_insert(&mut self, account: AccountId, order: &Order) {
        self.prefetch_entry(account, order.client_id);
        self.expect_level(Key::new(order.market, order.side, order.price));
    }

    #[inline(always)]
    fn expect_level(&mut self, key: Key) {
        let hash = self.levels.prefetch_entry(key);
        let likely = self.levels.prefetch_likely(self.hints.keys.swap(hash));
        self.nodes.prefetch_links(self.levels[self.hints.levels.swap(likely)].chain.tail);
    }

    /// Says that an order will soon join this group.
    #[inline]
    pub fn expect_in_group(&self, group: &Chain) {
        self.nodes.prefetch_links(group.tail);
    }

    #[inline(always)]
    fn prefetch_entry(&self, account: AccountId, client_id: ClientOrderId) -> Hash {
        let hash = client_hash(&self.by_client_id, account, client_id);
        self.by_client_id.prefetch(hash);
        hash
    }
}
