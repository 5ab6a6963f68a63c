//! All live orders, each on two lists: its price level's queue, and its owner's group.
//!
//! Freed slots are reused last in, first out. So undoing changes in exactly reverse order puts
//! each order back in its old slot, which keeps every older [`Place`] valid.

pub mod bulk;
mod hints;

use crate::levels::{Key, Levels};
use crate::order::*;
use crate::{Arena, Index};
use kestrel_types::*;

/// The most live orders.
pub const ORDERS_MAX: usize = (1 << 28) - 1;

const QUEUE: usize = 0;
const GROUP: usize = 1;

#[derive(Clone, Copy, Default)]
struct Links {
    prev: Slot,
    next: Slot,
}

/// A free node has no lots, and its next in the queue is the next free one.
#[derive(Clone, Copy)]
struct Node {
    order: Resting,
    links: [Links; 2],
}

const _: () = assert!(size_of::<Node>() == 56);

struct Nodes(Arena<Node>);

impl Nodes {
    #[inline]
    fn links(&mut self, list: usize, slot: Slot) -> &mut Links {
        &mut self.0[slot.0 as usize].links[list]
    }

    #[inline]
    fn prefetch_links(&self, list: usize, slot: Slot) {
        let offset = std::mem::offset_of!(Node, links) + list * size_of::<Links>();
        self.0.prefetch_at(slot.0 as usize, offset);
    }

    /// Puts `slot` behind `prev`, or at the end. Appending reads no other order.
    #[inline(always)]
    fn link(&mut self, list: usize, chain: &mut Chain, slot: Slot, prev: Option<Slot>) {
        let (prev, next) = match prev {
            None => (chain.tail, Slot::NONE),
            Some(Slot::NONE) => (Slot::NONE, chain.head),
            Some(prev) => (prev, self.links(list, prev).next),
        };
        *self.links(list, slot) = Links { prev, next };
        self.join(list, chain, Links { prev, next }, Links { prev: slot, next: slot });
    }

    /// Takes `slot` out, and returns what it stood behind.
    #[inline(always)]
    fn unlink(&mut self, list: usize, chain: &mut Chain, slot: Slot) -> Slot {
        let links = *self.links(list, slot);
        self.join(list, chain, links, links);
        links.prev
    }

    /// Points the orders `around` a place, or the chain's ends, at new neighbours.
    #[inline(always)]
    fn join(&mut self, list: usize, chain: &mut Chain, around: Links, to: Links) {
        use std::hint::select_unpredictable as select;
        self.links(list, around.prev).next = to.next;
        self.links(list, around.next).prev = to.prev;
        chain.head = select(around.prev == Slot::NONE, to.next, chain.head);
        chain.tail = select(around.next == Slot::NONE, to.prev, chain.tail);
    }
}

/// The books of all markets.
pub struct Books {
    nodes: Nodes,
    free: Slot,
    len: usize,
    by_client_id: Index,
    levels: Levels,
    hints: hints::Hints,
}

impl Default for Books {
    fn default() -> Self {
        let mut nodes = Arena::new(ORDERS_MAX + 1);
        let order = Resting {
            id: OrderId(0),
            client_id: ClientOrderId(0),
            lots: Lots::ZERO,
            price: Ticks(0),
            account: AccountId(0),
            group: 0,
            market: MarketId(0),
            side: Side::Buy,
            flags: Flags::default(),
        };
        nodes.push(Node { order, links: Default::default() });
        let (by_client_id, levels) = (Index::default(), Levels::new());
        Self {
            nodes: Nodes(nodes),
            free: Slot::NONE,
            len: 0,
            by_client_id,
            levels,
            hints: Default::default(),
        }
    }
}

impl std::ops::Index<Slot> for Books {
    type Output = Resting;

    #[inline]
    fn index(&self, slot: Slot) -> &Resting {
        &self.nodes.0[slot.0 as usize].order
    }
}

#[inline]
fn client_key(account: AccountId, client_id: ClientOrderId) -> (u64, u64) {
    (account.0.into(), client_id.0)
}

impl Books {
    /// Opens the next market's book.
    pub fn add_market(&mut self) {
        self.levels.add_market();
    }

    /// Adds an order to the end of its queue and its group, or back at the place it was removed
    /// from. Its client id must be unused, and its size above zero.
    #[inline(always)]
    pub fn insert(&mut self, order: Resting, group: &mut Chain, place: Option<Place>) -> Slot {
        let node = Node { order, links: Default::default() };
        let slot = if let Some(slot) = self.free.some() {
            self.free = self.nodes.links(QUEUE, slot).next;
            self.nodes.0[slot.0 as usize] = node;
            self.nodes.0.prefetch_whole(self.free.0 as usize);
            slot
        } else {
            self.nodes.0.push(node);
            Slot(self.nodes.0.len() as u32 - 1)
        };
        self.len += 1;
        self.by_client_id.insert(client_key(order.account, order.client_id), slot.0);
        self.nodes.link(GROUP, group, slot, place.map(|place| place.in_group));
        if !order.flags.waiting() {
            self.levels.update(Key::of(&order), |queue| {
                queue.lots += order.lots.0;
                self.nodes.link(QUEUE, &mut queue.chain, slot, place.map(|place| place.in_queue));
            });
        }
        slot
    }

    /// Removes an order from the books and from its group.
    #[inline(always)]
    pub fn remove(&mut self, slot: Slot, group: &mut Chain) -> Place {
        let order = self[slot];
        self.by_client_id.remove(client_key(order.account, order.client_id), slot.0);
        let in_group = self.nodes.unlink(GROUP, group, slot);
        let mut in_queue = Slot::NONE;
        if !order.flags.waiting() {
            in_queue = self.levels.update(Key::of(&order), |queue| {
                queue.lots -= order.lots.0;
                self.nodes.unlink(QUEUE, &mut queue.chain, slot)
            });
        }
        self.nodes.0[slot.0 as usize].order.lots = Lots::ZERO;
        self.nodes.links(QUEUE, slot).next = std::mem::replace(&mut self.free, slot);
        self.len -= 1;
        Place { in_queue, in_group }
    }

    /// Changes an order's size, to above zero, and keeps its place.
    #[inline]
    pub fn resize(&mut self, slot: Slot, lots: Lots) {
        let order = &mut self.nodes.0[slot.0 as usize].order;
        let before = std::mem::replace(&mut order.lots, lots);
        if !order.flags.waiting() {
            self.levels.update(Key::of(order), |queue| queue.lots = queue.lots - before.0 + lots.0);
        }
    }

    /// An account's live order.
    #[inline]
    pub fn find(&self, account: AccountId, client_id: ClientOrderId) -> Option<Slot> {
        let is_it = |slot| {
            let order = &self[Slot(slot)];
            order.client_id == client_id && order.account == account
        };
        self.by_client_id.get(client_key(account, client_id), is_it).map(Slot)
    }

    /// The best price of one side.
    #[inline]
    pub fn best(&self, market: MarketId, side: Side) -> Option<Ticks> {
        self.levels.ladder(market, side).best()
    }

    /// The order that an incoming one would meet first, if any is within its `limit`.
    #[inline]
    pub fn facing(&self, market: MarketId, incoming: Side, limit: Ticks) -> Option<Slot> {
        let best = self.best(market, incoming.opposite())?;
        // Flipping both prices for a sell turns one comparison into the other, without a branch.
        let flip = (incoming as u32).wrapping_neg();
        if best.0 ^ flip > limit.0 ^ flip {
            return None;
        }
        self.levels.get(Key::new(market, incoming.opposite(), best))?.chain.first()
    }

    /// The next younger order of the same group.
    #[inline]
    pub fn next_in_group(&self, slot: Slot) -> Option<Slot> {
        self.nodes.0[slot.0 as usize].links[GROUP].next.some()
    }

    /// One side's best levels.
    pub fn levels(&self, market: MarketId, side: Side, depth: usize) -> Vec<Level> {
        let prices = self.levels.ladder(market, side).iter().take(depth);
        let mut levels: Vec<_> = prices.map(|price| Level { price, lots: Lots::ZERO }).collect();
        levels.iter().for_each(|level| self.levels.prefetch(Key::new(market, side, level.price)));
        for level in &mut levels {
            let queue = self.levels.get(Key::new(market, side, level.price));
            level.lots = Lots(queue.expect("a ladder lists live levels").lots);
        }
        levels
    }

    /// Gives each level whose size differs from that at the last call: by market, bids before
    /// asks, best first.
    pub fn drain_changes(&mut self, each: impl FnMut(MarketId, Side, Level)) {
        self.levels.drain_changes(each);
    }

    /// Sets whether changes from now on count for [`Books::drain_changes`]. At first they do.
    pub fn note_changes(&mut self, on: bool) {
        self.levels.noting = on;
    }

    /// Every live order, in an order that differs between replicas.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        (1..self.nodes.0.len() as u32).map(Slot).filter(|&slot| self[slot].lots > Lots::ZERO)
    }

    /// The number of live orders.
    pub fn order_count(&self) -> usize {
        self.len
    }

    /// The memory in use, indexes included.
    pub fn bytes(&self) -> usize {
        self.nodes.0.bytes() + self.by_client_id.bytes() + self.levels.bytes()
    }
}
