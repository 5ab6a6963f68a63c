//! Giving a new owner to an account whose key is lost. See `docs/operators/customers.md`.

use crate::{BLOCK_MS, DAY_MS, PublicKey, units::*};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// How long an account's owners have to veto, unless the operator has set another delay.
pub const RECOVERY_DELAY: Millis = Millis(7 * DAY_MS);
/// What the operator can set.
pub const RECOVERY_DELAYS: RangeInclusive<Millis> = Millis(1_000)..=Millis(90 * DAY_MS);

/// A new owner that two operators' keys have proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecovery {
    /// Whose.
    pub account: AccountId,
    /// The new owner.
    pub key: PublicKey,
    /// The operator's key that proposed it.
    pub proposer: KeyId,
    /// The one that approved it.
    pub approver: KeyId,
    /// The fast block at whose close it takes effect.
    pub due: BlockNumber,
}

impl KeyRecovery {
    /// The least time that is left of its delay after a block.
    pub fn left_after(&self, block: BlockNumber) -> Millis {
        Millis(self.due.0.saturating_sub(block.0) * BLOCK_MS)
    }
}

/// What has happened to a [`KeyRecovery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryStage {
    /// Its delay has begun.
    Begun,
    /// An owner has stopped it.
    Vetoed,
    /// The operator or a restore has stopped it, or it could not go on.
    Cancelled,
    /// The account has the new owner.
    Completed,
}

/// A step of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryStep {
    /// Which.
    pub recovery: KeyRecovery,
    /// How far it has got.
    pub stage: RecoveryStage,
}

/// The answer to [`crate::Query::Recoveries`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryInfo {
    /// The account's delay. For the venue's account, that of the accounts that are opened next.
    pub delay: Millis,
    /// Its pending recovery, if any. For the venue's account, all of them.
    pub pending: Vec<KeyRecovery>,
}
