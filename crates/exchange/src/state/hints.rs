//! Loads the accounts and stakes of coming operations, in step with the books' own hints.

use super::accounts::{StakeSlot, stake_key};
use super::{Exchange, Position, Stake};
use kestrel_book::Delay;
use kestrel_types::*;
use std::mem::offset_of;

/// The last byte of a stake that an order without a fill reads.
const STAKE_HOT_END: usize =
    offset_of!(StakeSlot, stake) + offset_of!(Stake, position) + offset_of!(Position, isolated);

#[derive(Default)]
pub struct Hints {
    keys: Delay<(AccountId, MarketId)>,
    stakes: Delay<u32>,
}

impl Exchange {
    /// Says that an operation will run after about [`crate::HINT_DISTANCE`] others. Give one hint
    /// for each operation that runs, so that loading overlaps with work. It changes no result.
    #[inline]
    pub fn expect(&mut self, account: AccountId, op: &Op) {
        match op {
            Op::Place { order, .. } => self.expect_insert(account, order),
            Op::Cancel(OrderRef::Id(id)) | Op::Replace { order: OrderRef::Id(id), .. } => {
                self.expect_removal(account, *id);
            }
            _ => {}
        }
    }

    /// Gives several hints at once.
    pub fn prefetch<'a>(&mut self, ops: impl Iterator<Item = (AccountId, &'a Op)>) {
        ops.take(64).for_each(|(account, op)| self.expect(account, op));
    }

    #[inline]
    pub(crate) fn expect_insert(&mut self, account: AccountId, order: &Order) {
        self.books.expect_insert(account, order);
        self.accounts.prefetch_at(account.0 as usize, 0);
        self.stake_index.prefetch(stake_key(account, order.market));

        let (account, market) = self.hints.keys.swap((account, order.market));
        let likely = self.stake_index.get(stake_key(account, market), |_| true).unwrap_or_default();
        self.prefetch_stake(likely);

        if let Some(slot) = self.stakes.get(self.hints.stakes.swap(likely) as usize) {
            self.books.expect_in_group(&slot.orders);
        }
    }

    #[inline]
    pub(crate) fn expect_removal(&mut self, account: AccountId, client_id: ClientOrderId) {
        self.accounts.prefetch_at(account.0 as usize, 0);
        let stake = self.books.expect_removal(account, client_id);
        self.prefetch_stake(stake);
    }

    #[inline]
    fn prefetch_stake(&self, stake: u32) {
        self.stakes.prefetch_at(stake as usize, 0);
        self.stakes.prefetch_at(stake as usize, STAKE_HOT_END);
    }
}
