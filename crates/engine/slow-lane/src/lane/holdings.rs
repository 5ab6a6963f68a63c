//! Finds the funds in which an account has shares, by the rows that the library's `Fund` keeps.
//!
//! Any program can write such rows, so only those count that the account has chosen to deal with.

use super::SlowLane;
use crate::account_lists::{AccountLists, ListRow};
use kestrel_abi::fund::{ASIDE_TAG, BALANCES_TAG, CHARTER_TAG};
use kestrel_types::{
    AccountId, PAGE_MAX,
    funds::{Held, HoldingsPage},
};

/// The first programs to which each account has had a call queued, from rules 5 on.
pub(super) type Called = AccountLists<0x96, 256>;
pub(super) type CalledRow = ListRow<0x96>;

impl SlowLane {
    fn has_chosen(&self, account: AccountId, program: AccountId) -> bool {
        self.called.of(account).contains(&program) || self.deployer(program) == account
    }

    /// Whether an account has called or deployed a program, or the venue cannot tell.
    pub(super) fn may_have_chosen(&self, account: AccountId, program: AccountId) -> bool {
        self.has_chosen(account, program)
            || self.called.is_full(account)
            || !self.snapshot.owners.read().rows.contains_key(&program)
    }

    pub(super) fn is_fund(&self, program: AccountId) -> bool {
        self.storage(program, &[CHARTER_TAG]).is_some()
    }

    /// Those in one of a holder's rows.
    pub(super) fn shares(&self, holder: AccountId, fund: AccountId, tag: u8) -> i128 {
        let [a, b, c, d] = holder.0.to_le_bytes();
        let row = self.storage(fund, &[tag, a, b, c, d]).and_then(|it| it[..].try_into().ok());
        row.map_or(0, i128::from_le_bytes)
    }

    pub(super) fn all_shares(&self, holder: AccountId, fund: AccountId) -> i128 {
        self.shares(holder, fund, BALANCES_TAG).saturating_add(self.shares(holder, fund, ASIDE_TAG))
    }

    /// An account's shares in the first [`PAGE_MAX`] programs from this one on.
    pub fn holdings(&self, holder: AccountId, from: AccountId) -> HoldingsPage {
        let mut ids = Vec::from_iter(
            self.snapshot.programs.read().ids_from(from).take(PAGE_MAX as usize + 1),
        )
        .into_iter();
        let shares_in = |fund| {
            let shares = if self.is_fund(fund) { self.all_shares(holder, fund) } else { 0 };
            (shares > 0 && self.may_have_chosen(holder, fund)).then(|| Held {
                fund,
                shares,
                is_chosen: self.has_chosen(holder, fund),
            })
        };
        let shares = ids.by_ref().take(PAGE_MAX as usize).filter_map(shares_in).collect();
        HoldingsPage { shares, next: ids.next() }
    }
}
