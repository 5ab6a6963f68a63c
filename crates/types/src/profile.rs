//! An account's status, sub-accounts and agents. See `docs/traders/rules.md`.

use crate::{SomeAccountLimits, keys::PublicKey, op::Order, units::*};
use serde::{Deserialize, Serialize};

/// The most sub-accounts of one master.
pub const SUB_ACCOUNTS_MAX: usize = 50;
/// The most bytes in the name of a sub-account or an agent.
pub const LABEL_BYTES_MAX: usize = 64;

/// What the operator lets an account do. Each forbids all that the earlier ones do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    /// Everything.
    #[default]
    Active,
    /// It can trade, but can neither move money out nor call a program.
    NoWithdrawals,
    /// Its orders must be reduce-only.
    ReduceOnly,
    /// It can have no orders.
    Frozen,
}

impl AccountStatus {
    /// All but `Active`, mildest first.
    pub const RESTRICTIONS: [Self; 3] = [Self::NoWithdrawals, Self::ReduceOnly, Self::Frozen];

    /// Whether such an account may have this order.
    #[inline(always)]
    pub fn allows(self, order: &Order) -> bool {
        self < Self::ReduceOnly || (self == Self::ReduceOnly && order.reduce_only)
    }
}

/// A trader's key with a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agent {
    /// An account has one live agent of each name, the empty one included.
    pub name: String,
    /// None only ends the agent of that name.
    pub key: Option<PublicKey>,
    /// When it is revoked.
    pub until: Option<Millis>,
}

/// The answer to [`crate::Query::Profile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountProfile {
    /// The stricter of its own and its master's.
    pub status: AccountStatus,
    /// Its own ceilings on its limits.
    pub ceilings: SomeAccountLimits,
    /// Set for a sub-account.
    pub master: Option<AccountId>,
    /// Its sub-accounts with their names, by number.
    pub sub_accounts: Vec<(AccountId, String)>,
    /// The live agents that it has approved, oldest first.
    pub agents: Vec<Agent>,
}
