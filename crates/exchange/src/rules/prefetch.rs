//! Overlaps the cache misses of operations that are about to run.
//!
//! An operation follows a chain of three dependent misses. Each pass here takes one link of every
//! chain, so that the misses of a pass are all in flight together.

use crate::Exchange;
use crate::state::StakeId;
use kestrel_book::Slot;
use kestrel_types::*;
use smallvec::SmallVec;

/// The most operations whose lines are worth holding in the first-level cache.
pub(crate) const BATCH: usize = 64;

impl Exchange {
    /// Warms the cache for the next operations, of which it takes at most 64. Changes nothing.
    pub fn prefetch<'a>(&self, ops: impl Iterator<Item = (AccountId, &'a Op)>) {
        let mut places = SmallVec::<[(AccountId, &Order); BATCH]>::new();
        let mut removals = SmallVec::<[(AccountId, ClientOrderId); BATCH]>::new();
        for (account, op) in ops.take(BATCH) {
            match op {
                Op::Place { order, .. } => places.push((account, order)),
                Op::Cancel(OrderRef::Id(id)) | Op::Replace { order: OrderRef::Id(id), .. } => {
                    removals.push((account, *id));
                }
                _ => {}
            }
        }
        self.prefetch_orders(&places, &removals);
    }

    pub(crate) fn prefetch_orders(
        &self,
        places: &[(AccountId, &Order)],
        removals: &[(AccountId, ClientOrderId)],
    ) {
        let books = &self.books;
        for &(account, id) in removals {
            books.prefetch_id(account, id);
            self.accounts.prefetch(account.0 as usize);
        }
        for &(account, order) in places {
            self.prefetch_stake(account, order.market);
            books.prefetch_level(order.market, order.side, order.price);
            books.prefetch_id(account, order.client_id);
        }

        let slots: SmallVec<[Slot; BATCH]> = removals
            .iter()
            .filter_map(|&(account, id)| books.prefetch_id_deeper(account, id))
            .collect();
        let mut stakes = SmallVec::<[StakeId; BATCH]>::new();
        for &(account, order) in places {
            stakes.extend(self.prefetch_stake_deeper(account, order.market));
            books.prefetch_level_deeper(order.market, order.side, order.price);
        }

        for slot in slots {
            self.stakes.prefetch_whole(books[slot].group as usize);
            books.prefetch_order_deeper(slot);
        }
        for stake in stakes {
            books.prefetch_order(self.slot(stake).orders.last().unwrap_or_default());
        }
    }
}
