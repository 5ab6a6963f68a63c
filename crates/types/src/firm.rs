//! A firm's kill switch, and the limits that it sets itself. See `docs/traders/firm-limits.md`.

use crate::{AccountId, Atoms, MarketId, Op};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most changes in one [`Op::SetFirmLimits`], which is one of each kind.
pub const FIRM_CHANGES_MAX: usize = 4;

/// What a firm has set for one of its accounts, or for all. The default forbids nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirmLimits {
    /// The kill switch. While it is on, there are no orders and no calls.
    pub is_blocked: bool,
    /// The most that an order may be worth at the mark, unless it is reduce-only.
    pub order_max: Option<Atoms>,
    /// The most that a position may be worth at the mark.
    pub position_max: Option<Atoms>,
    /// If it is set, orders in any other market must be reduce-only.
    pub markets: Option<BTreeSet<MarketId>>,
}

/// A new value for one field of [`FirmLimits`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is named after its field")]
pub enum FirmChange {
    /// Sets `is_blocked`.
    Blocked(bool),
    /// Sets `order_max`.
    OrderMax(Option<Atoms>),
    /// Sets `position_max`.
    PositionMax(Option<Atoms>),
    /// Sets `markets`.
    Markets(Option<BTreeSet<MarketId>>),
}

/// What some [`FirmLimits`] are set for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FirmScope {
    /// This account alone, even if it is a master.
    Account(AccountId),
    /// This master and its sub-accounts, later ones included.
    Family(AccountId),
}

/// The answer to [`crate::Query::FirmLimits`]. An account is bound both by its own limits and by its family's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirmInfo {
    /// Those of the whole family.
    pub family: FirmLimits,
    /// Those of the account itself, and then of each of its sub-accounts.
    pub accounts: Vec<(AccountId, FirmLimits)>,
}

impl FirmInfo {
    /// Whether the account that was asked about is blocked, by its own switch or by its family's.
    pub fn is_blocked(&self) -> bool {
        self.family.is_blocked || self.accounts.first().is_some_and(|it| it.1.is_blocked)
    }
}

impl FirmScope {
    /// The account that it names.
    pub fn account(self) -> AccountId {
        let (Self::Account(account) | Self::Family(account)) = self;
        account
    }
}

impl std::fmt::Display for FirmScope {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Account(account) => write!(f, "account {account}"),
            Self::Family(master) => write!(f, "account {master} and its sub-accounts"),
        }
    }
}

impl FirmLimits {
    /// The same, but for one field.
    pub fn with(self, change: &FirmChange) -> Self {
        match change.clone() {
            FirmChange::Blocked(is_blocked) => Self { is_blocked, ..self },
            FirmChange::OrderMax(order_max) => Self { order_max, ..self },
            FirmChange::PositionMax(position_max) => Self { position_max, ..self },
            FirmChange::Markets(markets) => Self { markets, ..self },
        }
    }

    /// Those that forbid all that either does.
    pub fn stricter(&self, other: &Self) -> Self {
        let lower = |one: Option<Atoms>, other| one.into_iter().chain(other).min();
        Self {
            is_blocked: self.is_blocked || other.is_blocked,
            order_max: lower(self.order_max, other.order_max),
            position_max: lower(self.position_max, other.position_max),
            markets: match (&self.markets, &other.markets) {
                (Some(one), Some(other)) => Some(one & other),
                (one, other) => one.as_ref().or(other.as_ref()).cloned(),
            },
        }
    }

    /// Whether positions may be opened in a market.
    pub fn allow_market(&self, market: MarketId) -> bool {
        self.markets.as_ref().is_none_or(|it| it.contains(&market))
    }
}

impl Op {
    /// Turns the kill switch of one account on or off, or else that of the sender's whole family.
    pub fn kill_switch(account: Option<AccountId>, on: bool) -> Self {
        Self::SetFirmLimits { account, changes: [FirmChange::Blocked(on)].into() }
    }

    /// Whether it turns a kill switch on, and does nothing else. No limit or throttle holds that back.
    pub fn is_kill(&self) -> bool {
        matches!(self, Self::SetFirmLimits { changes, .. } if **changes == [FirmChange::Blocked(true)])
    }
}
