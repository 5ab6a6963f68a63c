//! Withdrawals in two steps, and reversed deposits. See `docs/operators/customers.md`.

use crate::{movement::*, units::*};
use serde::{Deserialize, Serialize};

/// Where custody is to pay, such as an IBAN or a wallet. It is written as a reference is.
pub type Destination = Reference;

/// Names a [`WithdrawalRequest`], as custody has seen it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestedWithdrawal {
    /// Whose.
    pub account: AccountId,
    /// Its owner's name for it.
    pub reference: Reference,
    /// How much.
    pub amount: Atoms,
}

/// A withdrawal in two steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalRequest {
    /// What a confirmation or a void has to name.
    pub withdrawal: RequestedWithdrawal,
    /// Where to.
    pub destination: Destination,
    /// The fast block in which it was requested.
    pub block: BlockNumber,
    /// How far it has got.
    pub state: WithdrawalState,
}

/// How far a [`WithdrawalRequest`] has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalState {
    /// The money has left the account, and custody has yet to decide.
    Pending,
    /// It has left the venue, under this reference of the operator's.
    Confirmed(Reference),
    /// It is back in the account, under this one.
    Voided(Reference),
}

/// News for custody that is no [`crate::Custody`], since whoever pays each of those must not pay this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodyStep {
    /// Whose money.
    pub account: AccountId,
    /// That of the request, or of the deposit.
    pub reference: Reference,
    /// What was requested, or is reversed. It is never negative. Before rules 7, a reversal told only what it had recovered.
    pub amount: Atoms,
    /// What has happened.
    pub step: CustodyStepKind,
}

/// What a [`CustodyStep`] tells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`under` is the operator's reference")]
pub enum CustodyStepKind {
    Requested { destination: Destination },
    Confirmed { destination: Destination, under: Reference },
    Voided { under: Reference },
    Reversed { under: Reference },
}

impl CustodyStep {
    /// By how much it lowers what custody holds for the venue.
    pub fn outflow(&self) -> Atoms {
        match self.step {
            CustodyStepKind::Confirmed { .. } | CustodyStepKind::Reversed { .. } => self.amount,
            CustodyStepKind::Requested { .. } | CustodyStepKind::Voided { .. } => Atoms::ZERO,
        }
    }
}
