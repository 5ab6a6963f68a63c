//! The store of all live orders, and the two lists that run through them.

use crate::node::{Links, Node, StoredLinks};
use crate::order::*;
use crate::segments::Segments;
use kestrel_types::*;
use parking_lot::Mutex;
use std::hint::select_unpredictable as select;
use std::sync::Arc;

pub(crate) const QUEUE: usize = 0;
pub(crate) const GROUP: usize = 1;
/// How many free slots a shard takes or gives back at a time.
pub(crate) const BUNCH: usize = 256;

/// The store of all live orders. Clones share it.
#[derive(Clone)]
pub struct Nodes(Arc<Store>);

struct Store {
    nodes: Segments<Node>,
    /// Filing touches only these, which are on an eighth as many pages.
    in_queues: Segments<StoredLinks>,
    /// Free slots that no shard has.
    spare: Mutex<Vec<Slot>>,
}

impl Default for Nodes {
    fn default() -> Self {
        let (nodes, in_queues) = (Segments::new(), Segments::new());
        nodes.extend(1);
        in_queues.extend(1);
        Self(Arc::new(Store { nodes, in_queues, spare: Mutex::default() }))
    }
}

impl Nodes {
    #[inline(always)]
    pub(crate) fn node(&self, slot: Slot) -> &Node {
        self.0.nodes.get(slot.0 as usize)
    }

    #[inline(always)]
    pub(crate) fn links(&self, list: usize, slot: Slot) -> &StoredLinks {
        if list == GROUP {
            &self.node(slot).in_group
        } else {
            self.0.in_queues.get(slot.0 as usize)
        }
    }

    /// A live order.
    #[inline(always)]
    pub fn get(&self, slot: Slot) -> Resting {
        self.node(slot).order()
    }

    /// Whose it is.
    #[inline(always)]
    pub fn owner(&self, slot: Slot) -> AccountId {
        self.node(slot).account()
    }

    /// Whether an order is still in the slot that it was given.
    #[inline]
    pub fn is_at(&self, slot: Slot, id: OrderId) -> bool {
        self.node(slot).id() == id && self.node(slot).lots() > Lots::ZERO
    }

    /// Changes an order's size, to above zero, and the sum of its fills. Its book must be told as well.
    #[inline(always)]
    pub fn restate(&self, slot: Slot, lots: Lots, filled: Lots) {
        let node = self.node(slot);
        node.set_lots(lots);
        node.set_filled(filled);
    }

    /// The same for all of it but its names and its owner.
    #[inline]
    pub fn rewrite(&self, slot: Slot, order: &Resting) {
        self.node(slot).set(order);
    }

    /// The same for its size alone.
    #[inline(always)]
    pub fn set_lots(&self, slot: Slot, lots: Lots) {
        self.node(slot).set_lots(lots);
    }

    /// The next younger order of the same group.
    #[inline]
    pub fn next_in_group(&self, slot: Slot) -> Option<Slot> {
        self.links(GROUP, slot).next().some()
    }

    /// The next older one.
    #[inline]
    pub fn previous_in_group(&self, slot: Slot) -> Option<Slot> {
        self.links(GROUP, slot).get().prev.some()
    }

    /// The next younger order at the same price.
    #[inline(always)]
    pub fn next_in_queue(&self, slot: Slot) -> Option<Slot> {
        self.links(QUEUE, slot).next().some()
    }

    /// Every live order, in an order that differs between replicas.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        (1..self.0.nodes.len() as u32).map(Slot).filter(|&slot| self.node(slot).lots() > Lots::ZERO)
    }

    /// Starts to load a slot.
    #[inline(always)]
    pub fn expect_slot(&self, slot: Slot) {
        crate::prefetch_line(self.0.nodes.address(slot.0 as usize));
    }

    /// The same, to write it.
    #[inline(always)]
    pub fn claim_slot(&self, slot: Slot) {
        crate::prefetch_to_write(self.0.nodes.address(slot.0 as usize));
    }

    /// Says that an order will soon join this list.
    #[inline(always)]
    pub fn expect_in_group(&self, group: &Chain) {
        self.expect_slot(group.tail);
    }

    /// Says that an order, which has been loaded, will soon leave its group. Gives that, for the caller to load.
    #[inline(always)]
    pub fn expect_out_of_group(&self, slot: Slot) -> u32 {
        self.expect_around(GROUP, slot);
        self.node(slot).group()
    }

    #[inline(always)]
    pub(crate) fn expect_links(&self, list: usize, slot: Slot) {
        if list == GROUP { self.expect_slot(slot) } else { self.expect_in_queue(slot) }
    }

    /// Starts to load a slot's place in its queue.
    #[inline(always)]
    pub fn expect_in_queue(&self, slot: Slot) {
        crate::prefetch_line(self.0.in_queues.address(slot.0 as usize));
    }

    /// The same, and the order itself.
    #[inline(always)]
    pub(crate) fn expect_queued(&self, slot: Slot) {
        self.expect_slot(slot);
        self.expect_in_queue(slot);
    }

    #[inline(always)]
    pub(crate) fn expect_around(&self, list: usize, slot: Slot) {
        let Links { prev, next } = self.links(list, slot).get();
        self.expect_links(list, prev);
        self.expect_links(list, next);
    }

    /// Adds a [`BUNCH`] of slots to a list of free ones.
    #[cold]
    pub(crate) fn supply(&self, free: &mut Vec<Slot>) {
        let mut spare = self.0.spare.lock();
        if let Some(rest) = spare.len().checked_sub(BUNCH) {
            return free.extend(spare.drain(rest..));
        }
        let first = self.0.nodes.extend(BUNCH) as u32;
        self.0.in_queues.extend(BUNCH);
        free.extend((first..first + BUNCH as u32).rev().map(Slot));
    }

    pub(crate) fn take_back(&self, slots: impl Iterator<Item = Slot>) {
        self.0.spare.lock().extend(slots);
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.nodes.len() * (size_of::<Node>() + size_of::<StoredLinks>())
    }

    /// Puts `slot` at the place that it had, or at the end. Appending reads no other order.
    #[inline(always)]
    pub(crate) fn link(&self, list: usize, chain: &mut Chain, slot: Slot, place: Option<Behind>) {
        let (prev, next) = match place {
            None => (chain.tail, Slot::NONE),
            Some(Behind(Slot::NONE)) => (Slot::NONE, chain.head),
            Some(Behind(prev)) => (prev, self.links(list, prev).next()),
        };
        self.links(list, slot).set(Links { prev, next });
        self.join(list, chain, Links { prev, next }, Links { prev: slot, next: slot });
    }

    /// Takes `slot` out, and returns what it stood behind.
    #[inline(always)]
    pub(crate) fn unlink(&self, list: usize, chain: &mut Chain, slot: Slot) -> Behind {
        let links = self.links(list, slot).get();
        self.join(list, chain, links, links);
        Behind(links.prev)
    }

    /// Points the orders `around` a place, or the chain's ends, at new neighbours. It takes no branch.
    #[inline(always)]
    fn join(&self, list: usize, chain: &mut Chain, around: Links, to: Links) {
        // All threads would otherwise write the cache line of the unused slot.
        let nowhere = &StoredLinks::default();
        let links = |slot| select(slot == Slot::NONE, nowhere, self.links(list, slot));
        links(around.prev).set_next(to.next);
        links(around.next).set_prev(to.prev);
        chain.head = select(around.prev == Slot::NONE, to.next, chain.head);
        chain.tail = select(around.next == Slot::NONE, to.prev, chain.tail);
    }
}
