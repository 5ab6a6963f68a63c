//! Closing a customer's account. See `docs/operators/customers.md`.

use crate::{Destination, Reference, Reject, units::*};
use serde::{Deserialize, Serialize};

/// The furthest from the mark that the operator can let a closing's orders trade.
pub const CLOSING_SLIPPAGE_MAX: Ppm = Ppm(200_000);

/// What the operator asks for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClosingTerms {
    /// A master, which is closed with its sub-accounts.
    pub account: AccountId,
    /// Where custody is to pay its money.
    pub destination: Destination,
    /// How far from the mark its orders may trade.
    pub slippage: Ppm,
}

/// How far the closing of an account has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Which, and how.
    pub terms: ClosingTerms,
    /// What it is doing.
    pub stage: ClosingStage,
    /// The last withdrawal that it has requested.
    pub request: Option<Reference>,
}

/// What a [`Closing`] is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClosingStage {
    /// It closes positions, or waits for cancelled calls to leave the queue.
    WindingDown,
    /// Its next step is refused, and it keeps trying.
    Stuck(Reject),
    /// Custody has yet to confirm a withdrawal.
    Paying,
    /// The account has no money, positions or keys left.
    Closed,
    /// The operator, a void or a restore has ended it, or the account has been opened again.
    Stopped,
}

/// What an account has in a program, which only its owner can take out or give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tie {
    /// The master, or a sub-account.
    pub account: AccountId,
    /// What it has.
    pub kind: TieKind,
    /// The program, or the deployer whose memory it is.
    pub with: AccountId,
}

/// See [`Tie`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TieKind {
    /// Shares of a fund, with those that are pledged or queued.
    Shares,
    /// It is the program's owner.
    Ownership,
    /// A deposit for memory.
    Memory,
    /// It has called a program that is no fund. Only the program knows whether that has left anything.
    Calls,
}

impl Tie {
    /// Whether the venue itself refuses to close the account for it.
    pub fn binds(&self) -> bool {
        self.kind != TieKind::Calls
    }
}

/// The answer to [`crate::Query::Closing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosingInfo {
    /// None unless the account, or its master, is closed or being closed.
    pub closing: Option<Closing>,
    /// Those of the account and its sub-accounts, in order.
    pub ties: Vec<Tie>,
}
