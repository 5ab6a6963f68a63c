//! Who owns a fund's shares, and until when they are locked.

use crate::storage::Map;
use crate::{AccountId, Context, require};

const BALANCES: Map<AccountId, i128> = Map::new(242);
const LOCKED_UNTIL: Map<AccountId, u64> = Map::new(243);

/// An account's shares.
pub fn balance(holder: AccountId) -> i128 {
    BALANCES.get(&holder).unwrap_or(0)
}

/// When an account's lock-up ends, or ended, in milliseconds since the Unix epoch. 0 if it had none.
pub fn locked_until(holder: AccountId) -> u64 {
    LOCKED_UNTIL.get(&holder).unwrap_or(0)
}

/// Gives an account shares that were issued, or taken from someone.
pub fn credit(holder: AccountId, shares: i128) {
    BALANCES.update(&holder, |balance| *balance += shares);
}

/// Takes shares from the sender. Aborts unless it has them, and they are past their lock-up.
pub fn debit(context: &Context, shares: i128) {
    require(shares > 0, "the number of shares must be positive");
    BALANCES.update(&context.sender, |balance| {
        require(*balance >= shares, "not enough shares");
        *balance -= shares;
    });
    require(locked_until(context.sender) <= context.time, "the shares are in their lock-up");
}

/// Locks all of a holder's shares. Were only the new ones locked, it could leave with the old ones
/// in their place.
pub(super) fn lock(holder: AccountId, until: u64) {
    LOCKED_UNTIL.set(&holder, &until);
}
