//! Loads what coming operations will touch, while earlier ones run.
//!
//! An operation follows a chain of dependent cache misses. Each hint starts the first link of its
//! own chain, and the next link of a few hints ago, whose last link has arrived by now. A stale
//! hint only wastes a load.

use super::{Books, GROUP, Links, Node, QUEUE, client_key};
use crate::Delay;
use crate::levels::Key;
use crate::order::*;
use kestrel_types::*;

#[derive(Default)]
pub(super) struct Hints {
    ids: Delay<(AccountId, ClientOrderId)>,
    slots: Delay<Slot>,
    levels: Delay<Key>,
}

impl Books {
    /// Says that an order will soon be looked up and removed. Returns the group of one that was
    /// hinted at earlier, for the caller to load.
    #[inline]
    pub fn expect_removal(&mut self, account: AccountId, client_id: ClientOrderId) -> u32 {
        self.by_client_id.prefetch(client_key(account, client_id));

        let (account, client_id) = self.hints.ids.swap((account, client_id));
        let likely = self.by_client_id.get(client_key(account, client_id), |_| true);
        let slot = Slot(likely.unwrap_or_default());
        self.nodes.0.prefetch_whole(slot.0 as usize);

        let node = &self.nodes.0[self.hints.slots.swap(slot).0 as usize];
        self.levels.prefetch(Key::of(&node.order));
        for (list, Links { prev, next }) in node.links.into_iter().enumerate() {
            self.nodes.prefetch_links(list, prev);
            self.nodes.prefetch_links(list, next);
        }
        node.order.group
    }

    /// Says that a group's orders are being removed from its front, and that this one's turn is
    /// near. Returns the one after it.
    #[inline]
    pub fn expect_sweep(&self, slot: Slot) -> Option<Slot> {
        let Node { order, links } = &self.nodes.0[slot.0 as usize];
        self.nodes.0.prefetch_whole(links[GROUP].next.0 as usize);
        self.by_client_id.prefetch(client_key(order.account, order.client_id));
        self.levels.prefetch(Key::of(order));
        self.nodes.prefetch_links(QUEUE, links[QUEUE].prev);
        self.nodes.prefetch_links(QUEUE, links[QUEUE].next);
        self.next_in_group(slot)
    }

    /// Says that an order will soon be inserted.
    #[inline]
    pub fn expect_insert(&mut self, account: AccountId, order: &Order) {
        let key = Key::new(order.market, order.side, order.price);
        self.by_client_id.prefetch(client_key(account, order.client_id));
        self.levels.prefetch(key);

        let key = self.hints.levels.swap(key);
        if let Some(queue) = self.levels.get(key) {
            self.nodes.prefetch_links(QUEUE, queue.chain.tail);
        }
    }

    /// Says that an order will soon join this group.
    #[inline]
    pub fn expect_in_group(&self, group: &Chain) {
        self.nodes.prefetch_links(GROUP, group.tail);
    }
}
