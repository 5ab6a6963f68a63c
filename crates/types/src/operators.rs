//! Operators' roles, safeguards and proposals. See `docs/operators/customers.md`.

use crate::{Op, PublicKey, units::*};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A part of running the venue. [`Op::authority`] says what each allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRole {
    /// Opens accounts, and moves money in and out.
    Custody,
    /// Lists and settles markets, and sets their terms and the fees.
    Markets,
    /// Sets limits and guards, and stops what is dangerous.
    Risk,
    /// Gives controls to the replicas, and makes the operator's tokens.
    Cluster,
}

/// What one key holds.
pub type OperatorRoles = BTreeSet<OperatorRole>;

impl OperatorRole {
    /// What a full key holds.
    pub const ALL: [Self; 4] = [Self::Custody, Self::Markets, Self::Risk, Self::Cluster];

    /// Whether these are all that there are.
    pub fn are_all(roles: &OperatorRoles) -> bool {
        roles.len() == Self::ALL.len()
    }
}

/// What one operator's key may move without another's approval. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// In a day.
    pub daily_cap: Option<Atoms>,
    /// At once.
    pub approval_above: Option<Atoms>,
}

impl Safeguards {
    /// What holds if both do.
    pub fn stricter(one: Option<Self>, other: Option<Self>) -> Option<Self> {
        let least = |a: Option<Atoms>, b| a.into_iter().chain(b).min();
        one.into_iter().chain(other).reduce(|a, b| Self {
            daily_cap: least(a.daily_cap, b.daily_cap),
            approval_above: least(a.approval_above, b.approval_above),
        })
    }

    /// Whether a key that has moved so much today may move an amount alone.
    pub fn allow(self, amount: Atoms, moved_today: Atoms) -> bool {
        let mut limits =
            self.daily_cap.map(|cap| cap - moved_today).into_iter().chain(self.approval_above);
        amount <= Atoms::ZERO || limits.all(|limit| amount <= limit)
    }
}

/// An operation that waits for a second key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Its number.
    pub id: ProposalId,
    /// The key that sent it.
    pub key: KeyId,
    /// What runs when it is approved.
    pub op: Op,
    /// From this time on, it cannot be.
    pub expires: Millis,
}

/// A live operator's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorInfo {
    /// Its number in the venue's account.
    pub id: KeyId,
    /// Its public half.
    pub key: PublicKey,
    /// What it holds.
    pub roles: OperatorRoles,
    /// What counts towards its daily cap.
    pub moved_today: Atoms,
}

/// The answer to [`crate::Query::Operators`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorsInfo {
    /// By number.
    pub keys: Vec<OperatorInfo>,
    /// Set while they are on.
    pub safeguards: Option<Safeguards>,
    /// Those that wait, by number.
    pub proposals: Vec<Proposal>,
}
