//! The entry that ends a restore under rules 5, and the hold on withdrawals that it begins.

use crate::*;
use serde::{Deserialize, Serialize};

/// All that a new history does about the ones that it abandons, in this order. See `docs/operators/backups.md`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// How many accounts to open, empty and without a key, for customers who had their numbers.
    pub set_aside: u32,
    /// Where account and key numbers go on.
    pub generation: Generation,
    /// The keys and rights that were taken away.
    pub amends: Amends,
    /// The keys of entries that may not have been committed. They can be added again.
    pub unsure_keys: Vec<(AccountId, KeyId)>,
    /// What takes back the other rights of those entries, and tightens limits again. An
    /// [`Admin::CloseAccount`] stands for a closing that was complete, and closes its account at once.
    pub ops: Vec<(AccountId, Op)>,
    /// The [movements](Funds::needs_reference) to run again, with their senders.
    pub movements: Vec<(AccountId, Movement)>,
    /// The withdrawals to take again.
    pub paid: Vec<PaidOut>,
    /// The block after which nothing is known, unless a folder told how the venue ended.
    pub unknown_after: Option<BlockNumber>,
}

/// The money of abandoned blocks that has come to light since a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retake {
    /// As in [`Restore`].
    pub movements: Vec<(AccountId, Movement)>,
    /// As in [`Restore`].
    pub paid: Vec<PaidOut>,
}

/// A withdrawal that an abandoned history told custody to pay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PaidOut {
    /// Whose; the venue's own for its fees.
    pub account: AccountId,
    /// Its own, or else [that of its request](Reference::of_request).
    pub reference: Reference,
    /// How much left the venue.
    pub amount: Atoms,
}

impl PaidOut {
    /// The movement that it was.
    pub fn movement(&self) -> Movement {
        let funds = match self.account {
            AccountId::VENUE => Funds::WithdrawFees(self.amount),
            _ => Funds::Withdraw(self.amount),
        };
        Movement { reference: self.reference.clone(), funds }
    }
}

/// Why no money may leave the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalHold {
    /// The operator has said so.
    Operator,
    /// The venue has been restored.
    Restored {
        /// As in [`Restore`].
        unknown_after: Option<BlockNumber>,
    },
}

/// The answer to [`Query::Withdrawals`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalsInfo {
    /// Set while they are held.
    pub hold: Option<WithdrawalHold>,
    /// What the first [`PAGE_MAX`] accounts that owe anything were paid, and have yet to give up.
    pub owed: Vec<(AccountId, Atoms)>,
    /// The first [`PAGE_MAX`] parts of what is owed that are due to other accounts: payer, receiver and amount.
    pub debts: Vec<(AccountId, AccountId, Atoms)>,
    /// All that restores have taken again, which the custody feed does not show a second time, less what the feed
    /// shows as reversed and accounts still owe.
    pub taken_again: Atoms,
    /// As in [`VenueInfo`], at the same block.
    pub net_deposits: Atoms,
    /// Whether withdrawals are in two steps.
    pub two_step: bool,
    /// The sum of the pending requests, which is no part of the net deposits.
    pub pending: Atoms,
    /// The sum of the requests that restores have made again, less those that they have confirmed again.
    pub requested_again: Atoms,
}

impl Reference {
    const OF_REQUEST: &str = "already-paid:";

    /// The name that a restore gives to all that a request withdrew without a reference.
    pub fn of_request(RequestId { key, session, seq }: RequestId) -> Self {
        format!("{}{key}.{session}.{seq}", Self::OF_REQUEST).try_into().expect("it is plain")
    }

    /// Whether it begins like such a name.
    pub fn is_reserved(&self) -> bool {
        self.as_str().starts_with(Self::OF_REQUEST)
    }

    /// The request, if it is such a name.
    pub fn request(&self) -> Option<RequestId> {
        let mut parts = self.as_str().strip_prefix(Self::OF_REQUEST)?.split('.');
        let (key, session) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some(RequestId { key, session, seq: parts.next()?.parse().ok()? })
    }
}
