//! The parts of loans that belong to suppliers who have left.
//!
//! A loan in doubt has no price that is fair both to a leaver and to those who stay. So the leaver takes
//! its part of it in kind, as a *stake*, and gets that part of whatever is paid on it. Nothing is added
//! to a loan in which there are stakes, so a leaver has no part in any other loan's loss or interest.
//! The pool keeps only their sum, so no call visits the leavers.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms};

/// All of an asset, in the parts that stakes count in.
pub const WHOLE: i128 = 1 << 96;

/// By number. They stay once they are closed, for the stakes that have yet to collect.
const SPLITS: Map<u32, Split> = Map::new(b'n');
const OPEN: Map<Asset, u32> = Map::new(b'e');
const COUNT: Cell<u32> = Cell::new(b'g');

/// What is valued, and can be shared with leavers, as one.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Asset {
    /// A credit line that the pool watches, live or dead.
    Line(AccountId),
    /// All other loans.
    Secured,
}

/// An asset that is shared with leavers.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Split {
    /// From 1. An asset that is all the pool's has 0.
    pub number: u32,
    /// The sum of the stakes.
    pub staked: i128,
    /// What has been paid on all of the asset. The stakes' part is in the program's cash until it is
    /// claimed, but is no part of the pool.
    paid: Atoms,
}

/// One leaver's part of a [`Split`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Stake {
    pub split: u32,
    pub part: i128,
    /// What had been paid when it last collected.
    seen: Atoms,
}

impl Split {
    pub fn of(asset: Asset) -> Self {
        OPEN.get(&asset).and_then(|number| SPLITS.get(&number)).unwrap_or_default()
    }

    /// The pool's part of an amount.
    pub fn own(self, amount: Atoms) -> Atoms {
        if self.staked == 0 { amount } else { part_of(amount, WHOLE - self.staked) }
    }

    /// Shares out a payment on the asset, and gives the pool's part.
    pub fn receive(mut self, amount: Atoms) -> Atoms {
        if self.staked > 0 {
            self.paid += amount;
            SPLITS.set(&self.number, &self);
        }
        self.own(amount)
    }

    /// Ends the stakes at this value of the whole asset. Gives what that costs the pool.
    pub fn buy_out(self, asset: Asset, value: Atoms) -> Atoms {
        OPEN.remove(&asset);
        SPLITS.set(&self.number, &Self { staked: 0, paid: self.paid + value, ..self });
        value - self.own(value)
    }

    /// Moves a part from the pool to a leaver, or back if it is negative. Its stakes must have collected.
    pub fn hand_over(&mut self, asset: Asset, part: i128, stakes: &mut Vec<Stake>) {
        if self.number == 0 {
            self.number = COUNT.update(|count| *count += 1);
            OPEN.set(&asset, &self.number);
        }
        self.staked += part;
        SPLITS.set(&self.number, self);
        match stakes.iter_mut().find(|it| it.split == self.number) {
            Some(stake) => stake.part += part,
            None => stakes.push(Stake { split: self.number, part, seen: self.paid }),
        }
        stakes.retain(|it| it.part > 0);
    }
}

impl Stake {
    /// Gives its part of what has been paid since it last did. If it was bought out, no part is left.
    pub fn collect(&mut self) -> Atoms {
        let Split { staked, paid, .. } = SPLITS.get(&self.split).unwrap_or_default();
        let due = part_of(paid - self.seen, self.part);
        (self.seen, self.part) = (paid, self.part.min(staked));
        due
    }
}

pub fn part_of(amount: Atoms, part: i128) -> Atoms {
    mul_div(amount, part, WHOLE, Round::Down)
}
