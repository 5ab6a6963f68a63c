//! Who got the numbers that an abandoned history gave out in turn.

use crate::*;
use serde::{Deserialize, Serialize};

/// Numbers that are given out in turn, and go on in a new history without a jump.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Series {
    /// Those of accounts and programs.
    Accounts,
    /// Those of markets.
    Markets,
    /// Those of an account's keys.
    Keys(AccountId),
}

impl Series {
    /// The one that an operation draws from.
    pub fn of(sender: AccountId, op: &Op) -> Option<Self> {
        match op {
            Op::AddKey(_) => Some(Self::Keys(sender)),
            Op::Move(movement) => Self::of(sender, &movement.funds.unreferenced()),
            Op::Admin(admin) => Self::of_action(admin),
            _ => None,
        }
    }

    /// The same for an operator's.
    pub fn of_action(admin: &Admin) -> Option<Self> {
        match *admin {
            Admin::OpenAccount { .. } => Some(Self::Accounts),
            Admin::ListMarket { .. } => Some(Self::Markets),
            Admin::GrantOwner { account, .. } => Some(Self::Keys(account)),
            _ => None,
        }
    }
}

/// A request's drawing of one or more numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Draw {
    /// From where.
    pub series: Series,
    /// In which block.
    pub block: BlockNumber,
    /// The update that told of it.
    pub update: UpdateSeq,
    /// The request, if that is known.
    pub request: Option<RequestId>,
}

impl Draw {
    /// Somebody's, before all others.
    pub fn first(series: Series) -> Self {
        Self { series, block: BlockNumber(0), update: UpdateSeq(0), request: None }
    }

    /// Somebody's, after all others.
    pub fn last(series: Series) -> Self {
        Self { block: BlockNumber(u64::MAX), ..Self::first(series) }
    }
}
