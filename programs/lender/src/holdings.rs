//! Each supplier's shares, and its part in the defaults.

use crate::defaults::{self, Claims};
use crate::leavers::Leaver;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::Map;
use kestrel_program::{AccountId, Atoms, require};

const HOLDINGS: Map<AccountId, Holding> = Map::new(b's');
/// The groups of leavers that have ended, and the shares that each gave. Their holdings never change again.
const ENDED: Map<AccountId, i128> = Map::new(b'n');

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Holding {
    shares: i128,
    claims: Claims,
    /// The groups that it has left in, and the shares that it gave in each.
    groups: Vec<(AccountId, i128)>,
}

impl Holding {
    /// Takes its part of the groups that have ended, and gives the claims that are then due.
    fn settle(&mut self) -> Atoms {
        self.groups.retain(|(group, own)| {
            let Some(all) = ENDED.get(group) else { return true };
            let part = |shares| mul_div(shares, *own, all, Round::Down);
            let Holding { shares, mut claims, .. } = HOLDINGS.get(group).unwrap_or_default();
            let defaults = defaults::count();
            claims.catch_up(defaults, shares);
            self.claims.catch_up(defaults, self.shares);
            self.claims.add(claims.at_each().map(part));
            self.claims.left.extend(claims.left.iter().map(|it| (it.0, it.1.part(*own, all))));
            self.shares += part(shares);
            false
        });
        self.claims.settle(self.shares)
    }
}

pub fn join_group(supplier: AccountId, group: AccountId, shares: i128) {
    HOLDINGS.update(&supplier, |holding| {
        match holding.groups.iter_mut().find(|it| it.0 == group) {
            Some((_, given)) => *given += shares,
            None => holding.groups.push((group, shares)),
        }
    });
}

pub fn end_group(group: AccountId, shares_given: i128) {
    ENDED.set(&group, &shares_given);
}

/// A supplier's shares, and what it could claim.
pub fn get(supplier: AccountId) -> (i128, Atoms) {
    let mut holding = HOLDINGS.get(&supplier).unwrap_or_default();
    let claimed = holding.settle();
    (holding.shares, claimed)
}

/// Gives the shares then held, and the claims that the caller must now pay.
pub fn change(supplier: AccountId, change: i128) -> (i128, Atoms) {
    let mut claimed = 0;
    let holding = HOLDINGS.update(&supplier, |holding| {
        claimed = holding.settle();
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

/// Gives a leaver its part in the default at this place.
pub fn add_to_default(place: u8, leaver: &Leaver) {
    HOLDINGS.update(&leaver.account, |holding| holding.claims.left.push((place, *leaver)));
}
