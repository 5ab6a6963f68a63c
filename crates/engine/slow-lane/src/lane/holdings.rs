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

    /// An account's shares in the first [`PAGE_MAX`] programs from this one on.
    pub fn holdings(&self, holder: AccountId, from: AccountId) -> HoldingsPage {
        let [a, b, c, d] = holder.0.to_le_bytes();
        let mut ids = Vec::from_iter(
            self.snapshot.programs.read().ids_from(from).take(PAGE_MAX as usize + 1),
        )
        .into_iter();
        let shares_in = |fund| {
            let row = |tag| self.storage(fund, &[tag, a, b, c, d])?[..].try_into().ok();
            let count = |tag| row(tag).map_or(0, i128::from_le_bytes);
            self.storage(fund, &[CHARTER_TAG])?;
            let shares = count(BALANCES_TAG).saturating_add(count(ASIDE_TAG));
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
