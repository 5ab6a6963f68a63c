//! What the venue keeps while it is in debt, to find each customer's part of that.

use super::LateMoney;
use crate::math;
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// What withdrawals leave behind, as a fraction of them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DebtRate {
    pub debt: Atoms,
    /// The money that bears it.
    pub base: Atoms,
}

impl Default for DebtRate {
    fn default() -> Self {
        Self { debt: Atoms::ZERO, base: Atoms(1) }
    }
}

impl DebtRate {
    pub const MAX: Self = Self { debt: Atoms(1_000_000_000), base: Atoms(1) };

    /// Rounded up.
    pub fn of(self, amount: Atoms) -> Atoms {
        math::pro_rata(self.debt, amount, self.base)
    }

    /// It applies to any amount, even if the venue holds nothing.
    pub fn bounded(self) -> Self {
        if self.debt.0 / Self::MAX.debt.0 < self.base.0 { self } else { Self::MAX }
    }
}

/// What a customer has taken out of its accounts while the venue was in debt.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outflow {
    pub withdrawn: Atoms,
    /// The late money and the credit that this has used up.
    pub late: LateMoney,
    /// What it has paid to other accounts and to programs while it had late money, and may yet get back.
    pub away: Atoms,
}

/// What the venue has yet to take back from a customer, of what has been reversed or withdrawn during its debt.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrears {
    /// Money that was never there. It is taken first, and counts as late money until then.
    pub struck: Atoms,
    /// What stands for a withdrawal, and has yet to leave its share.
    pub unshared: Atoms,
}

/// The search for the exact rate, in rounds through the customers who have late money or have withdrawn.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reckoning {
    /// The rate that this round tests.
    pub trial: DebtRate,
    /// The first customer that it has yet to reach.
    pub next: AccountId,
    /// What the customers before that add to the debt and to its base, at the trial rate.
    pub sums: [Atoms; 2],
    /// The last rate that was found high enough.
    pub proven: DebtRate,
    /// The fund's shortfall at that time.
    pub proven_for: Atoms,
}
