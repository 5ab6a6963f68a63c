//! Who owns the shares. The total is the sum of all balances, pledges and queued redemptions.

use crate::TERMS;
use kestrel_example_messages::vault::{Event, Outcome};
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{
    AccountId, Atoms, Context, act, emit, math::Round, read, require, shares::SharePrice,
};

const TOTAL: Cell<i128> = Cell::new(b's');
const BALANCES: Map<AccountId, i128> = Map::new(b'b');
/// By holder and lender.
const LIENS: Map<(AccountId, AccountId), i128> = Map::new(b'l');
/// The numbers of the oldest queued redemption, and of the next.
const QUEUE_ENDS: Cell<(u64, u64)> = Cell::new(b'e');
const QUEUE: Map<u64, (AccountId, i128)> = Map::new(b'q');

pub fn balance(account: AccountId) -> i128 {
    BALANCES.get(&account).unwrap_or(0)
}

pub fn credit(account: AccountId, shares: i128) {
    BALANCES.update(&account, |balance| *balance += shares);
}

pub fn debit(account: AccountId, shares: i128) {
    require(shares > 0, "the number of shares must be positive");
    BALANCES.update(&account, |balance| {
        require(*balance >= shares, "not enough shares");
        *balance -= shares;
    });
}

pub fn appraise(context: &Context, shares: i128) -> Outcome {
    let amount = SharePrice::current(context, TOTAL.get().unwrap_or(0)).value(shares);
    Outcome { shares, amount, lots: 0 }
}

/// Takes a deposit from the sender, and makes shares that the caller must give to someone.
pub fn issue(context: &Context, amount: Atoms) -> Outcome {
    let mut total = TOTAL.get().unwrap_or(0);
    let mut price = SharePrice::current(context, total);
    if total == 0 && price.assets() > 0 {
        // Unowned money would make one share dearer than any small deposit.
        total = SharePrice::of_ledger(0, 0).issue(price.assets());
        credit(TERMS.get().manager, total);
        price = SharePrice::of_ledger(price.assets(), total);
    }
    let shares = price.issue(amount);
    act::take(context.sender, amount);
    act::pay(context.program, amount);
    TOTAL.set(&(total + shares));
    emit(&Event::Deposited { account: context.sender, amount, shares });
    Outcome { shares, amount, lots: 0 }
}

/// Pays for shares that the caller has taken from someone, and destroys them.
pub fn redeem(context: &Context, to: AccountId, shares: i128) -> Outcome {
    let total = TOTAL.get().unwrap_or(0);
    let amount = SharePrice::current(context, total).value(shares);
    act::take(context.program, (amount - read::cash()).max(0));
    act::pay(to, amount);
    TOTAL.set(&(total - shares));
    emit(&Event::Redeemed { account: to, amount, shares });
    Outcome { shares, amount, lots: 0 }
}

pub fn enqueue(holder: AccountId, shares: i128) {
    QUEUE_ENDS.update(|(_, next)| {
        QUEUE.set(next, &(holder, shares));
        *next += 1;
    });
}

pub fn dequeue() -> Option<(AccountId, i128)> {
    let (oldest, next) = QUEUE_ENDS.get()?;
    let redemption = QUEUE.get(&oldest)?;
    QUEUE.remove(&oldest);
    QUEUE_ENDS.set(&(oldest + 1, next));
    Some(redemption)
}

pub fn lien(holder: AccountId, lender: AccountId) -> i128 {
    LIENS.get(&(holder, lender)).unwrap_or(0)
}

pub fn pledge(holder: AccountId, lender: AccountId, shares: i128) -> Outcome {
    debit(holder, shares);
    LIENS.update(&(holder, lender), |pledged| *pledged += shares);
    Outcome { shares, ..Outcome::default() }
}

pub fn release(holder: AccountId, lender: AccountId) -> Outcome {
    let shares = lien(holder, lender);
    LIENS.remove(&(holder, lender));
    credit(holder, shares);
    Outcome { shares, ..Outcome::default() }
}

pub fn seize(context: &Context, holder: AccountId, amount: Atoms) -> Outcome {
    require(amount > 0, "the amount must be positive");
    let lender = context.sender;
    let pledged = lien(holder, lender);
    let price = SharePrice::current(context, TOTAL.get().unwrap_or(0));
    let shares = price.shares_worth(amount, Round::Up).min(pledged);
    LIENS.set(&(holder, lender), &(pledged - shares));
    redeem(context, lender, shares)
}
