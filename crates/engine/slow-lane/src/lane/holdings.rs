//! Finds the funds in which an account has shares, by the rows that the library's `Fund` keeps.

use super::SlowLane;
use kestrel_abi::fund::{ASIDE_TAG, BALANCES_TAG, CHARTER_TAG};
use kestrel_types::{AccountId, PAGE_MAX, funds::HoldingsPage};

impl SlowLane {
    /// An account's shares in the first [`PAGE_MAX`] programs from this one on.
    pub fn holdings(&self, holder: AccountId, from: AccountId) -> HoldingsPage {
        let [a, b, c, d] = holder.0.to_le_bytes();
        let shares_in = |fund| {
            let row = |tag| self.storage(fund, &[tag, a, b, c, d])?[..].try_into().ok();
            let count = |tag| row(tag).map_or(0, i128::from_le_bytes);
            self.storage(fund, &[CHARTER_TAG])?;
            let shares = count(BALANCES_TAG).saturating_add(count(ASIDE_TAG));
            (shares > 0).then_some((fund, shares))
        };
        let programs = self.snapshot.programs.read();
        let mut ids = programs.ids_from(from);
        let shares = ids.by_ref().take(PAGE_MAX as usize).filter_map(shares_in).collect();
        HoldingsPage { shares, next: ids.next() }
    }
}
