//! Adds many orders in stages that share no data, so that each can have a core of its own.
//!
//! Slots are numbered ahead. A draft collects its place on each list as it passes the stages, and
//! only the last one touches stored orders.

use super::{Books, GROUP, Links, Node, Nodes, ORDERS_MAX, QUEUE, client_key};
use crate::Index;
use crate::levels::{Key, Levels};
use crate::order::*;
use kestrel_types::OrderId;

const LOOK_AHEAD: usize = 24;

/// An order on its way through the stages.
#[derive(Clone, Copy)]
pub struct Draft {
    /// The caller's stage sets its group.
    pub order: Resting,
    slot: Slot,
    behind: [Slot; 2],
}

impl Draft {
    /// Where the order will be.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Appends the order to its group.
    #[inline]
    pub fn join_group(&mut self, chain: &mut Chain) {
        self.join(GROUP, chain);
    }

    #[inline]
    fn join(&mut self, list: usize, chain: &mut Chain) {
        self.behind[list] = std::mem::replace(&mut chain.tail, self.slot);
        chain.head = chain.first().unwrap_or(self.slot);
    }
}

/// Numbers the drafts. Every draft that it gives must pass every stage, in order.
pub struct Drafter {
    slots: usize,
    newest: OrderId,
}

impl Drafter {
    /// None if the books are full, or the order is not newer than the one before.
    #[inline]
    pub fn draft(&mut self, order: Resting) -> Option<Draft> {
        (self.slots <= ORDERS_MAX && order.id > self.newest).then(|| {
            let slot = Slot(self.slots as u32);
            (self.slots, self.newest) = (self.slots + 1, order.id);
            Draft { order, slot, behind: [Slot::NONE; 2] }
        })
    }
}

/// One step that every batch of drafts takes.
pub type Stage<'a> = Box<dyn FnMut(&mut [Draft]) + Send + 'a>;

impl Books {
    /// The stages that fill books from which nothing was ever removed. The caller's own stage, which
    /// has each draft join a group, comes before them.
    pub fn bulk(&mut self) -> (Drafter, [Stage<'_>; 3]) {
        let Self { nodes, len, by_client_id, levels, .. } = self;
        let drafter = Drafter { slots: nodes.0.len(), newest: nodes.0[nodes.0.len() - 1].order.id };
        let stages: [Stage; 3] = [
            Box::new(move |drafts| index(by_client_id, drafts)),
            Box::new(move |drafts| queue(levels, drafts)),
            Box::new(move |drafts| {
                *len += drafts.len();
                store(nodes, drafts);
            }),
        ];
        (drafter, stages)
    }
}

fn index(index: &mut Index, drafts: &[Draft]) {
    let key = |draft: &Draft| client_key(draft.order.account, draft.order.client_id);
    for group in drafts.chunks(LOOK_AHEAD) {
        group.iter().for_each(|draft| index.prefetch(key(draft)));
        group.iter().for_each(|draft| index.insert(key(draft), draft.slot.0));
    }
}

fn queue(levels: &mut Levels, drafts: &mut [Draft]) {
    for group in drafts.chunks_mut(LOOK_AHEAD) {
        group.iter().for_each(|draft| levels.prefetch(Key::of(&draft.order)));
        for draft in group.iter_mut().filter(|draft| !draft.order.flags.waiting()) {
            levels.update(Key::of(&draft.order), |queue| {
                queue.lots += draft.order.lots.0;
                draft.join(QUEUE, &mut queue.chain);
            });
        }
    }
}

fn store(nodes: &mut Nodes, drafts: &[Draft]) {
    for group in drafts.chunks(LOOK_AHEAD) {
        for draft in group {
            nodes.prefetch_links(QUEUE, draft.behind[QUEUE]);
            nodes.prefetch_links(GROUP, draft.behind[GROUP]);
        }
        for &Draft { order, slot, behind } in group {
            nodes
                .0
                .push(Node { order, links: behind.map(|prev| Links { prev, next: Slot::NONE }) });
            nodes.links(QUEUE, behind[QUEUE]).next = slot;
            nodes.links(GROUP, behind[GROUP]).next = slot;
        }
    }
}
