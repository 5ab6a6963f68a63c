//! Each supplier's shares, and its part in the defaults.

use crate::defaults::{self, Claims};
use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::Range;
use kestrel_program::storage::Map;
use kestrel_program::{AccountId, Atoms, require};

const HOLDINGS: Map<AccountId, Holding> = Map::new(b's');

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Holding {
    shares: i128,
    claims: Claims,
}

/// A supplier's shares, and what it could claim.
pub fn get(supplier: AccountId) -> (i128, Atoms) {
    let Holding { shares, mut claims } = HOLDINGS.get(&supplier).unwrap_or_default();
    (shares, claims.settle(shares))
}

/// Gives the shares then held, and the claims that the caller must now pay.
pub fn change(supplier: AccountId, change: i128) -> (i128, Atoms) {
    let mut claimed = 0;
    let holding = HOLDINGS.update(&supplier, |holding| {
        claimed = holding.claims.settle(holding.shares);
        holding.shares += change;
        require(holding.shares >= 0, "not enough shares");
    });
    (holding.shares, claimed)
}

/// Adds shares to these holdings, and gives their sum.
pub fn give_back(returned: &[(AccountId, i128)]) -> i128 {
    let defaults = if returned.is_empty() { 0 } else { defaults::count() };
    for (supplier, shares) in returned {
        HOLDINGS.update(supplier, |holding| {
            holding.claims.catch_up(defaults, holding.shares);
            holding.shares += shares;
        });
    }
    returned.iter().map(|it| it.1).sum()
}

/// Counts shares that a supplier no longer holds in the newest defaults, which are at these places.
pub fn add_to_defaults(supplier: AccountId, places: Range<usize>, shares: i128) {
    HOLDINGS.update(&supplier, |holding| {
        holding.claims.catch_up(places.start, holding.shares);
        holding.claims.catch_up(places.end, holding.shares + shares);
    });
}
