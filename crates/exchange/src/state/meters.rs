//! What the accounts that have set a loss limit have lost.

use super::Exchange;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// One account's losses against the marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meter {
    /// By fills, and by funding that has left its collateral.
    pub lost: Atoms,
    /// By funding that has not, or that is about to be paid, as last reviewed.
    pub owed: Atoms,
    /// The most that both may come to.
    pub limit: Atoms,
    /// The value of its positions, if its last review found it past that.
    pub notional_past: Atoms,
}

impl Meter {
    pub fn room(&self) -> Atoms {
        self.limit - self.lost - self.owed
    }
}

impl Exchange {
    /// The flag spares every other account's fills the search.
    #[inline(always)]
    pub(crate) fn meter(&self, account: AccountId) -> Option<Meter> {
        self.accounts[account.0 as usize].is_metered.then(|| self.meters[&account])
    }

    pub(crate) fn set_meter(&mut self, account: AccountId, new: Meter) {
        let old = self.put_meter(account, Some(new));
        if old != Some(new) {
            self.journal.meters.push((account, old, new));
        }
    }

    pub(super) fn put_meter(&mut self, account: AccountId, new: Option<Meter>) -> Option<Meter> {
        self.accounts[account.0 as usize].is_metered = new.is_some();
        let old = match new {
            Some(new) => self.meters.insert(account, new),
            None => self.meters.remove(&account),
        };
        let rank = |meter: Option<Meter>| {
            meter
                .filter(|it| it.notional_past > Atoms::ZERO)
                .map(|it| (Reverse(it.notional_past), account))
        };
        if let Some(rank) = rank(old) {
            self.past_limits.remove(&rank);
        }
        self.past_limits.extend(rank(new));
        old
    }
}
