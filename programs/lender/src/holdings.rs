//! What each supplier has: shares, stakes, and its part in the defaults.

use crate::defaults::Claims;
use crate::stakes::{Split, Stake};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::HOLDINGS_TAG;
use kestrel_program::storage::Map;
use kestrel_program::{AccountId, Atoms};

const HOLDINGS: Map<AccountId, Holding> = Map::new(HOLDINGS_TAG);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub shares: i128,
    pub stakes: Vec<Stake>,
    claims: Claims,
}

impl Holding {
    /// A supplier's holding, and the money that is due to it. Whoever stores the one must pay the other.
    pub fn collect(supplier: AccountId) -> (Self, Atoms) {
        let mut holding = HOLDINGS.get(&supplier).unwrap_or_default();
        let recovered = holding.claims.settle(holding.shares, &holding.stakes);
        let repaid: Atoms = holding.stakes.iter_mut().map(Stake::collect).sum();
        holding.stakes.retain(|stake| stake.part > 0);
        (holding, recovered + repaid)
    }

    pub fn store(&self, supplier: AccountId) {
        HOLDINGS.set(&supplier, self);
    }

    pub fn part_in(&self, split: Split) -> i128 {
        self.stakes.iter().find(|it| it.split == split.number).map_or(0, |it| it.part)
    }
}
