//! Loads the accounts and stakes of coming operations, in step with the books' own hints.

use super::{Exchange, StakeId};
use kestrel_book::{Delay, Slot, prefetch_line};
use kestrel_types::*;

#[derive(Default)]
pub struct Hints {
    keys: Delay<(AccountId, MarketId)>,
    stakes: Delay<(AccountId, Option<u32>)>,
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

    /// Starts to load what moving an account's margin touches. Any number is allowed.
    #[inline]
    pub fn prefetch_account(&self, account: AccountId) {
        self.accounts.prefetch_whole(account.0 as usize);
    }

    #[inline]
    pub(crate) fn expect_insert(&mut self, account: AccountId, order: &Order) {
        self.books.expect_insert(account, order);
        self.prefetch_stake_entry((account, order.market));
        let key @ (account, _) = self.hints.keys.swap((account, order.market));
        let likely = self.prefetch_likely_stake(key);
        match self.hints.stakes.swap((account, likely)) {
            (_, Some(stake)) => self.books.expect_in_group(self.stakes.orders(StakeId(stake))),
            (account, None) => self.prefetch_stake_list(account),
        }
    }

    /// Says that a position and its account's money will soon be needed.
    #[inline]
    pub(crate) fn expect_position(&mut self, key: (AccountId, MarketId)) {
        self.prefetch_stake_entry(key);
        self.prefetch_account(key.0);
        let key = self.hints.keys.swap(key);
        if let (_, Some(stake)) = self.hints.stakes.swap((key.0, self.prefetch_likely_stake(key))) {
            self.stakes.prefetch_position(StakeId(stake));
        }
    }

    #[inline]
    pub(super) fn prefetch_stake_entry(&self, (account, market): (AccountId, MarketId)) {
        self.accounts.prefetch_at(account.0 as usize, 0);
        self.stake_index.prefetch(self.stake_hash(account, market));
    }

    /// Reads the index entry, and starts to load the stake that it probably names.
    #[inline]
    pub(super) fn prefetch_likely_stake(
        &self,
        (account, market): (AccountId, MarketId),
    ) -> Option<u32> {
        let likely = self.stake_index.get(self.stake_hash(account, market), |_| true);
        match likely {
            Some(stake) => self.stakes.prefetch(StakeId(stake)),
            None => prefetch_line(self.stakes_of.as_ptr().wrapping_add(account.0 as usize).cast()),
        }
        likely
    }

    /// A first order in a market files a new stake in its account's list.
    #[inline(never)]
    fn prefetch_stake_list(&self, account: AccountId) {
        const PER_LINE: usize = 8;
        let list = self.stakes_of.get(account.0 as usize).map_or(&[][..], |list| list.entries());
        let lines = (0..list.len().min(8 * PER_LINE) + PER_LINE).step_by(PER_LINE);
        lines.for_each(|at| prefetch_line(list.as_ptr().wrapping_add(at).cast()));
    }

    /// Says that an order is about to trade. Those behind it load meanwhile, each a step further
    /// than the next, so a run of fills waits only at its start.
    #[inline]
    pub(crate) fn expect_fills(&self, first: Slot) {
        const AHEAD: usize = 3;
        let mut next = Some(first);
        for place in 0..AHEAD {
            let Some(slot) = next else { return };
            let (account, stake, behind) = self.books.expect_fill(slot);
            self.prefetch_account(account);
            self.stakes.prefetch(StakeId(stake));
            if place == 1 {
                self.stakes.prefetch_position(StakeId(stake));
            }
            next = behind;
        }
    }

    #[inline]
    pub(crate) fn expect_removal(&mut self, account: AccountId, client_id: ClientOrderId) {
        self.accounts.prefetch_at(account.0 as usize, 0);
        let stake = self.books.expect_removal(account, client_id);
        self.stakes.prefetch(StakeId(stake));
    }
}
