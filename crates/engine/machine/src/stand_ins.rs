//! The references under which a latecomer's movements run, if their senders have used their own up.
//!
//! A sender could otherwise keep what it had withdrawn, by moving one atom to a sub-account under the same reference.

use crate::Machine;
use kestrel_types::*;
use sha2::{Digest, Sha256};
use std::mem::discriminant;

/// It is [reserved](Reference::is_reserved), so nobody can use these up.
const PREFIX: &str = "already-paid:for-";

/// Such a movement is never carried over itself, since the one that it stands for could then run beside it.
pub(crate) fn is_stand_in(reference: &Reference) -> bool {
    reference.as_str().starts_with(PREFIX)
}

/// Whether a movement has yet to run, although another has its reference. One of its own kind may be the same, sent
/// anew, or taken again in part.
fn is_displaced(sent: &Funds, by: &Funds) -> bool {
    use Funds::*;
    match sent {
        Withdraw(_) => !matches!(by, Withdraw(_) | RequestWithdrawal { .. }),
        WithdrawFees(_) | Transfer { .. } | SubAccountTransfer { .. } => {
            discriminant(sent) != discriminant(by)
        }
        _ => false,
    }
}

impl Machine {
    /// The reference under which a movement of an abandoned block runs in this history, or has run.
    pub(crate) fn late_reference(&self, sender: AccountId, sent: &Movement) -> Reference {
        let holder = self.movements.get(sender, &sent.reference);
        if holder.is_none_or(|it| !is_displaced(&sent.funds, &it.movement.funds)) {
            return sent.reference.clone();
        }
        let hash = Sha256::digest(sent.reference.as_str());
        let digits = String::from_iter(hash.iter().map(|byte| format!("{byte:02x}")));
        format!("{PREFIX}{digits}").try_into().expect("it is plain")
    }
}
