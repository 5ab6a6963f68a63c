//! Who may act for an account.

use crate::units::AccountId;
use serde::{Deserialize, Serialize};

/// The public half of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PublicKey {
    /// Logs on over the native protocol.
    Ed25519([u8; 32]),
    /// An Ethereum-style address, which signs Hyperliquid API requests.
    Address([u8; 20]),
}

/// What a key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Everything within its own account.
    Owner,
    /// Trades and reads its account, but cannot move money out or change keys.
    Trader,
    /// Sets mark prices. Only on the venue's account.
    Oracle,
    /// Runs the venue. Only on the venue's account.
    Operator,
    /// Only reads its account, or every account if that is the venue's. A token is its secret.
    Reader,
    /// Sets a firm's kill switch and limits, cancels and reads, but cannot trade. Only on a master.
    Risk,
}

impl Role {
    /// Whether a key of `holder` with this role may read everything of `account`. The venue's own
    /// updates show everybody's deposits, which are no business of a price feed.
    pub fn reads(self, holder: AccountId, account: AccountId) -> bool {
        self != Self::Oracle && (holder == account || holder == AccountId::VENUE)
    }
}

/// A key and its rights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGrant {
    /// The key.
    pub key: PublicKey,
    /// Its rights.
    pub role: Role,
}

/// Something that an account's owner can allow or deny. See `docs/traders/native-api.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    /// Its wallets' actions run although their signature does not name this venue. Allowed at first.
    UnboundActions,
    /// This program may write its storage in a trader's call, although it cannot tell a trader's
    /// key from an owner's. Denied at first.
    TraderCalls(AccountId),
}

/// The [`Permission`]s that an account allows, in rising order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permissions(pub Vec<Permission>);

impl Permissions {
    /// The most programs that one account can allow.
    pub const PROGRAMS_MAX: usize = 256;

    /// Whether it is among them.
    pub fn allow(&self, permission: Permission) -> bool {
        self.0.binary_search(&permission).is_ok()
    }
}

impl Default for Permissions {
    fn default() -> Self {
        Self(vec![Permission::UnboundActions])
    }
}
