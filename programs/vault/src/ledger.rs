//! Who owns the shares. The total is the sum of all balances, pledges and queued redemptions.

use crate::TERMS;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::vault::Outcome;
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms, Context, act, math::Round, require, shares::SharePrice};

const TOTALS: Cell<Totals> = Cell::new(b's');
const BALANCES: Map<AccountId, i128> = Map::new(b'b');
/// By holder and lender.
const LIENS: Map<(AccountId, AccountId), i128> = Map::new(b'l');
const QUEUE: Map<u64, (AccountId, i128)> = Map::new(b'q');

/// All that every depositor writes, in one value, because reading and writing it is late gas.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    shares: i128,
    oldest_queued: u64,
    next_queued: u64,
}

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
    let total = TOTALS.get().unwrap_or_default().shares;
    Outcome { shares, amount: SharePrice::current(context, total).value(shares), lots: 0 }
}

/// Runs something that issues, redeems or queues shares.
pub fn with_totals(change: impl FnOnce(&mut Totals) -> Outcome) -> Outcome {
    let mut totals = TOTALS.get().unwrap_or_default();
    let outcome = change(&mut totals);
    TOTALS.set(&totals);
    outcome
}

impl Totals {
    /// Takes a deposit from the sender, and makes shares that the caller must give to someone.
    pub fn issue(&mut self, context: &Context, amount: Atoms) -> Outcome {
        let mut price = SharePrice::current(context, self.shares);
        if self.shares == 0 && price.assets() > 0 {
            // Unowned money would make one share dearer than any small deposit.
            self.shares = SharePrice::of_ledger(0, 0).issue(price.assets());
            credit(TERMS.get().manager, self.shares);
            price = SharePrice::of_ledger(price.assets(), self.shares);
        }
        let shares = price.issue(amount);
        self.shares += shares;
        act::take(context.sender, amount);
        act::pay(context.program, amount);
        Outcome { shares, amount, lots: 0 }
    }

    /// Pays for shares that the caller has taken from someone, and destroys them.
    pub fn redeem(&mut self, context: &Context, to: AccountId, shares: i128) -> Outcome {
        let price = SharePrice::current(context, self.shares);
        let amount = price.value(shares);
        self.shares -= shares;
        act::take(context.program, (amount - price.cash()).max(0));
        act::pay(to, amount);
        Outcome { shares, amount, lots: 0 }
    }

    pub fn enqueue(&mut self, holder: AccountId, shares: i128) {
        QUEUE.set(&self.next_queued, &(holder, shares));
        self.next_queued += 1;
    }

    pub fn dequeue(&mut self) -> Option<(AccountId, i128)> {
        if self.oldest_queued == self.next_queued {
            return None;
        }
        let redemption = QUEUE.get(&self.oldest_queued);
        QUEUE.remove(&self.oldest_queued);
        self.oldest_queued += 1;
        redemption
    }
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
    with_totals(|totals| {
        let price = SharePrice::current(context, totals.shares);
        let shares = price.shares_worth(amount, Round::Up).min(pledged);
        LIENS.set(&(holder, lender), &(pledged - shares));
        totals.redeem(context, lender, shares)
    })
}
