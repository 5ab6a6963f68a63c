//! Who owns a fund's shares, and until when they are locked.

use super::{Fund, State};
use crate::math::{Round, mul_div, ppm};
use crate::storage::Map;
use crate::{AccountId, Atoms, require};
use borsh::{BorshDeserialize, BorshSerialize};

const BALANCES: Map<AccountId, i128> = Map::new(242);
const LOCKS: Map<AccountId, Lock> = Map::new(243);

/// What a deposit can lose to rounding alone, in atoms.
const ROUNDING: Atoms = 2;

/// A holder's lock-up, and what the cheapest deposit within it paid for how many shares.
#[derive(BorshSerialize, BorshDeserialize)]
struct Lock {
    until: u64,
    amount: Atoms,
    shares: i128,
}

/// An account's shares.
pub fn balance(holder: AccountId) -> i128 {
    BALANCES.get(&holder).unwrap_or(0)
}

/// When an account's lock-up ends, or ended, on the clock of `context.time`. 0 if it had none.
pub fn locked_until(holder: AccountId) -> u64 {
    LOCKS.get(&holder).map_or(0, |lock| lock.until)
}

/// Gives an account shares that were issued, or taken from someone.
pub fn credit(holder: AccountId, shares: i128) {
    BALANCES.update(&holder, |balance| *balance += shares);
}

impl Fund<'_> {
    /// Takes shares from the sender. Aborts unless it has them, and they are past their lock-up.
    pub fn debit(&self, state: &State, shares: i128) {
        require(shares > 0, "the number of shares must be positive");
        BALANCES.update(&self.context.sender, |balance| {
            require(*balance >= shares, "not enough shares");
            *balance -= shares;
        });
        if let Some(lock) =
            LOCKS.get(&self.context.sender).filter(|it| it.until > self.context.time)
        {
            // A visitor at a loss has taken nothing, and nobody should have to sit and watch one grow.
            let floor = lock.amount - ppm(lock.amount, self.limits.loss_ppm, Round::Up) - ROUNDING;
            require(
                self.price(state).value(lock.shares) < floor,
                "the shares are in their lock-up",
            );
        }
    }

    /// Locks all of the sender's shares after a deposit. Were only the new ones locked, it could
    /// leave with the old ones in their place. A lock-up protects the other holders, so without any
    /// there is none. `all_shares` is from before the deposit.
    #[inline(never)]
    pub(super) fn lock(&self, all_shares: i128, amount: Atoms, shares: i128) {
        let sender = self.context.sender;
        if balance(sender) < all_shares {
            let until = self.context.time + self.limits.lock_up_ms;
            // A visitor must not mark its gain with a small deposit, and then leave on a dip.
            let live = LOCKS.get(&sender).filter(|lock| lock.until > self.context.time);
            let cheaper =
                live.filter(|it| mul_div(it.amount, shares, it.shares, Round::Up) < amount);
            LOCKS
                .set(&sender, &Lock { until, ..cheaper.unwrap_or(Lock { until, amount, shares }) });
        }
    }
}
