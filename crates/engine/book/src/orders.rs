//! The owners' half of the live orders, for one shard of accounts: names, groups and free slots.
//!
//! Freed slots are reused last in, first out. So undoing changes in exactly reverse order puts
//! each order back in its old slot, which keeps every older [`Behind`] valid.

use crate::node::Links;
use crate::nodes::{BUNCH, GROUP, Nodes};
use crate::order::*;
use crate::{Hash, Index};
use kestrel_types::*;

/// The free slots that a shard keeps for itself.
const FREE_KEPT: usize = 64 * BUNCH;

/// How many orders ahead a free slot starts to load.
const AHEAD: usize = 4;

/// One shard's orders. It reads as the [`Nodes`] of all.
#[derive(derive_more::Deref)]
pub struct Orders {
    #[deref]
    nodes: Nodes,
    free: Vec<Slot>,
    pub(crate) names: Index,
}

impl Orders {
    /// None yet.
    pub fn new(nodes: &Nodes) -> Self {
        Self { nodes: nodes.clone(), free: Vec::new(), names: Index::default() }
    }

    #[inline(always)]
    pub(crate) fn hash(&self, account: AccountId, client_id: ClientOrderId) -> Hash {
        self.names.hash((account.0.into(), client_id.0))
    }

    /// An account's live order.
    #[inline(always)]
    pub fn find(&self, account: AccountId, client_id: ClientOrderId) -> Option<Slot> {
        let is_it = |slot| {
            let node = self.node(Slot(slot));
            node.client_id() == client_id && node.account() == account
        };
        self.names.get(self.hash(account, client_id), is_it).map(Slot)
    }

    /// Stores an order at the end of its group, or back at the place it was removed from. Its client id
    /// must be unused unless it is nameless, and its size above zero.
    #[inline(always)]
    pub fn insert(&mut self, order: &Resting, group: &mut Chain, place: Option<Behind>) -> Slot {
        if self.free.len() <= 4 * AHEAD {
            self.restock();
        }
        let slot = self.free.pop().expect("it has just been stocked");
        crate::coming_batch(&self.free).iter().for_each(|&it| self.claim_slot(it));
        crate::prefetch_line(self.free.as_ptr_range().end.wrapping_sub(8 * AHEAD).cast());
        self.node(slot).set(order);
        if !order.flags.is_nameless() {
            self.names.insert(self.hash(order.account, order.client_id), slot.0);
        }
        self.link(GROUP, group, slot, place);
        slot
    }

    /// The slot that an order will soon get.
    #[inline(always)]
    pub fn coming_slot(&self) -> Slot {
        self.free.get(self.free.len().wrapping_sub(AHEAD)).copied().unwrap_or_default()
    }

    /// The new slots go under those that are left, which undoing may need next.
    #[cold]
    fn restock(&mut self) {
        self.nodes.supply(&mut self.free);
        self.free.rotate_right(BUNCH);
    }

    /// Takes away an order's name and its place in its group. Its slot must be [freed](Self::free) once no
    /// book has it.
    #[inline(always)]
    pub fn remove(&mut self, slot: Slot, order: &Resting, group: &mut Chain) -> Behind {
        if !order.flags.is_nameless() {
            self.names.remove(self.hash(order.account, order.client_id), slot.0);
        }
        self.node(slot).set_lots(Lots::ZERO);
        self.unlink(GROUP, group, slot)
    }

    /// Makes an order the last of its group.
    pub fn move_to_end(&mut self, slot: Slot, group: &mut Chain) {
        self.unlink(GROUP, group, slot);
        self.link(GROUP, group, slot, None);
    }

    /// Where a removed order belongs in its group now. No older one's slot may have been freed since.
    pub fn place_for(&mut self, slot: Slot, group: &Chain) -> Behind {
        let (mut prev, mut passed) = (self.links(GROUP, slot).get().prev, Vec::new());
        while prev != Slot::NONE && self.node(prev).lots() == Lots::ZERO {
            passed.push(prev);
            prev = self.links(GROUP, prev).get().prev;
        }
        // The next search need not pass them again.
        passed
            .into_iter()
            .for_each(|it| self.links(GROUP, it).set(Links { prev, next: Slot::NONE }));
        let first = prev.some().map_or(group.first(), |prev| self.next_in_group(prev));
        let later = std::iter::successors(first, |&it| self.next_in_group(it));
        Behind(
            later
                .take_while(|&it| self.node(it).id() < self.node(slot).id())
                .last()
                .unwrap_or(prev),
        )
    }

    /// Lets the next order have a removed one's slot.
    #[inline(always)]
    pub fn free(&mut self, slot: Slot) {
        self.free.push(slot);
    }

    /// Lets other shards have most of its free slots. Nothing from before can then be undone.
    pub fn share_free_slots(&mut self) {
        if self.free.len() > 2 * FREE_KEPT {
            self.nodes.take_back(self.free.drain(FREE_KEPT..));
            self.free.shrink_to(4 * FREE_KEPT);
        }
    }

    /// The memory that its names take.
    pub fn bytes(&self) -> usize {
        self.names.bytes()
    }

    /// Starts to load the place for an order's name.
    #[inline(always)]
    pub fn expect_name(&self, order: Hash) {
        self.names.prefetch(order);
    }

    /// The first step of loading an order.
    #[inline(always)]
    pub fn expect_entry(&self, order: Hash) {
        self.names.prefetch_home(order);
    }

    /// The second: reads the index entry, and starts to load the order that it probably names.
    #[inline(always)]
    pub fn expect_order(&self, order: Hash) -> Slot {
        let slot = Slot(self.names.likely(order));
        self.expect_slot(slot);
        slot
    }

    /// Loads what removing an order touches here, once that has been loaded itself. Gives its group.
    #[inline(always)]
    pub fn expect_removal(&self, slot: Slot) -> u32 {
        self.expect_name(self.hash(self.owner(slot), self.node(slot).client_id()));
        self.expect_out_of_group(slot)
    }

    /// Loads a group from its back while a sweep starts at its front, since each order of a list
    /// waits for the one before. Returns where to go on, until the two have met.
    #[inline]
    pub fn expect_sweep_end(&self, front: Slot, back: Slot) -> Option<Slot> {
        let before = self.previous_in_group(back).inspect(|&slot| self.expect_slot(slot));
        before.filter(|_| self.node(back).id() > self.node(front).id())
    }
}

impl Hash {
    /// What finds an order.
    #[inline]
    pub fn of_order(account: AccountId, client_id: ClientOrderId) -> Self {
        Self::of((account.0.into(), client_id.0))
    }
}
