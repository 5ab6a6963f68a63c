//! Who owns a fund's shares, and until when they are locked.

use super::{Fund, State};
use crate::math::Round;
use crate::script::{Bool, Field, Map, Num, either, require, when};
use crate::shares::Price;
use crate::storage::{Cell, Tallies};
use crate::{AccountId, Atoms, act, encode, host, read};
use kestrel_abi::fund::{ASIDE_TAG, BALANCES_TAG};

const BALANCES: Map<Num> = Map::new(BALANCES_TAG);
/// The same values, to add to without reading them.
const UNSEEN_BALANCES: Tallies<AccountId, 1> = Tallies::new(BALANCES_TAG);
const LOCKS: Map<Lock> = Map::new(243);
/// Shares that are out of a holder's balance and still its own.
const ASIDE: Map<Num> = Map::new(ASIDE_TAG);
/// Values as large as a balance, by the number of the gift that left each.
const PADDING: Tallies<u32, 1> = Tallies::new(246);
const GIFTS: Cell<u32> = Cell::new(247);

/// No account has this number, so it has no balance.
const NOBODY: AccountId = AccountId::MAX;

/// What a deposit can lose to rounding alone, in atoms.
const ROUNDING: Atoms = 2;

crate::values! {
    /// A holder's lock-up, and what the cheapest deposit within it paid for how many shares.
    struct Lock {
        until: Num,
        amount: Num,
        shares: Num,
    }
}

/// An account's shares.
pub fn balance(holder: AccountId) -> Num {
    BALANCES.get(holder)
}

/// Those that it has [set aside](Fund::set_aside).
pub fn aside(holder: AccountId) -> Num {
    ASIDE.get(holder)
}

/// When an account's lock-up ends, or ended, on the clock of `context.time`. 0 if it had none.
pub fn locked_until(holder: AccountId) -> Num {
    LOCKS.get(holder).until
}

/// Gives an account shares that were issued, or taken from someone.
pub fn credit(holder: impl Into<Field>, shares: impl Into<Num>) {
    BALANCES.update(holder, |balance| *balance += shares);
}

/// 1 if an account has a stored balance, and otherwise 0. It takes no branch on that.
fn count_rows(holder: AccountId) -> u8 {
    let status = host::call(host::Op::Get as u32, &encode(&(BALANCES_TAG, holder)), &[], &mut []);
    core::hint::black_box(u8::from(status >= 0))
}

/// Whether a holder owns all of so many shares.
fn owns(holder: AccountId, shares: Num) -> Bool {
    (balance(holder) + ASIDE.get(holder)).at_least(shares)
}

impl Fund<'_> {
    /// [`credit`] for an account that the sender has named. The call's gas, its trace, the memory that it adds and the cause
    /// of its slowness are the same whether or not that account ever held shares. It is for plain code, and waits for settling.
    pub fn give(&self, holder: AccountId, shares: i128) {
        // Otherwise the call would wait only if the holder had just moved shares, and the venue reports that.
        _ = act::appraise(self.context.program);
        let held = count_rows(holder);
        let is_added = UNSEEN_BALANCES.add(&holder, [shares]);
        // Exactly one row is new: the balance, or else padding.
        let is_padded = PADDING.add(&GIFTS.update(|count| *count += 1), [held.into()]);
        // A read that finds a value costs more, so exactly one of the two does. Both have the same tag, which a trace shows.
        count_rows([holder, NOBODY][usize::from(held)]);
        crate::require(is_added && is_padded, "the number of shares is out of range");
    }

    /// Notes that a holder still owns shares that were debited, as when they are pledged or queued. Undo it
    /// with a negative number once they are redeemed or credited.
    pub fn set_aside(&self, holder: impl Into<Field>, shares: impl Into<Num>) {
        ASIDE.update(holder, |aside| *aside += shares);
    }

    /// Takes shares from the sender. Aborts unless it has them, they are past their lock-up, and the
    /// call came with an owner's key.
    pub fn debit(&self, state: &State, shares: impl Into<Num>) {
        crate::require_owner();
        let shares = shares.into();
        require(shares.above(0), "the number of shares must be positive");
        BALANCES.update(self.context.sender, |balance| {
            *balance -= shares;
            require(balance.at_least(0), "not enough shares");
        });
        self.require_unlocked(state, shares);
    }

    /// Aborts if the sender is in its lock-up. `debited` are shares of its own that are neither in its
    /// balance nor set aside.
    pub fn require_unlocked(&self, state: &State, debited: impl Into<Num>) {
        if self.limits.lock_up_ms > 0 {
            let is_locked = self.is_locked(state, debited.into(), || self.price(state));
            require(!is_locked, "the shares are in their lock-up");
        }
    }

    pub(super) fn is_locked(&self, state: &State, debited: Num, price: impl Fn() -> Price) -> Bool {
        // Before rules 7, a deposit just before the announcement could otherwise be locked for all of the delay.
        // The owner needs no time to flee its own upgrade, and could call that off once it had left.
        let program = self.ownership();
        if program.is_upgrade_near() && program.owner != self.context.sender {
            return false.into();
        }
        let lock = LOCKS.get(self.context.sender);
        let is_bound = || {
            let is_alone = owns(self.context.sender, state.shares - debited);
            // A visitor at a loss has taken nothing, and nobody should have to sit and watch one grow.
            let floor = lock.amount - lock.amount.ppm(self.limits.loss_ppm, Round::Up) - ROUNDING;
            either(is_alone, || false.into(), || price().value(lock.shares).at_least(floor))
        };
        either(lock.until.above(self.context.time), is_bound, || false.into())
    }

    /// [`locked_until`], in milliseconds since the Unix epoch. It is for plain code.
    pub fn locked_until_unix(&self, holder: AccountId) -> u64 {
        match locked_until(holder).get() as u64 {
            0 => 0,
            until => (until + read::unix_time()).saturating_sub(self.context.time),
        }
    }

    /// Locks all of the sender's shares after a deposit. Were only the new ones locked, it could
    /// leave with the old ones in their place. A lock-up protects the other holders, so without any
    /// there is none. `all_shares` is from before the deposit.
    pub(super) fn lock(&self, all_shares: Num, amount: Num, shares: Num) {
        let (sender, time) = (self.context.sender, self.context.time);
        when(!owns(sender, all_shares), || {
            LOCKS.update(sender, |lock| {
                // A visitor must not mark its gain with a small deposit, and then leave on a dip.
                // Rounded up, this is at most the amount exactly if the new shares are no cheaper.
                let then = lock.amount.mul_div(shares, lock.shares.max(1), Round::Up);
                let stays = lock.until.above(time) & then.at_most(amount);
                *lock = Lock {
                    until: (time + self.limits.lock_up_ms).into(),
                    amount: stays.select(lock.amount, amount),
                    shares: stays.select(lock.shares, shares),
                };
            });
        });
    }
}
