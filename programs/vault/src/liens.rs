//! Shares that are pledged to lenders. Only its lender can make a lien smaller.

use crate::ledger::{LEDGER, Outcome};
use kestrel_program::fund::{Exit, Fund, holders};
use kestrel_program::script::{self, Values};
use kestrel_program::{
    AccountId, Atoms, Context, act, math::Round, require, require_owner, storage::Map,
};

/// By holder and lender.
const LIENS: Map<(AccountId, AccountId), i128> = Map::new(b'l');

pub fn lien(holder: AccountId, lender: AccountId) -> i128 {
    LIENS.get(&(holder, lender)).unwrap_or(0)
}

/// Only the sender can shrink the lien, so that is read at once.
pub fn secure(context: &Context, fund: &Fund, holder: AccountId, value: Atoms) -> Outcome {
    let shares = lien(holder, context.sender);
    script::defer(|| {
        let worth = fund.price(&LEDGER.get().fund).value(shares);
        script::require(worth.at_least(value), "not enough collateral or credit");
    });
    Outcome::of_shares(shares)
}

pub fn pledge(context: &Context, fund: &Fund, lender: AccountId, shares: i128) -> Outcome {
    fund.debit(&LEDGER.get().fund, shares);
    fund.set_aside(context.sender, shares);
    LIENS.update(&(context.sender, lender), |pledged| *pledged += shares);
    Outcome::of_shares(shares)
}

pub fn release(fund: &Fund, holder: AccountId, lender: AccountId) -> Outcome {
    require_owner();
    let shares = lien(holder, lender);
    LIENS.remove(&(holder, lender));
    // Else the gas would tell a stranger whether the holder has shares.
    if shares > 0 {
        holders::credit(holder, shares);
        fund.set_aside(holder, -shares);
    }
    Outcome::of_shares(shares)
}

/// A holder's lock-up must not hold up its lender, unless that is the holder itself.
fn check_lender(context: &Context, fund: &Fund, holder: AccountId) {
    require_owner();
    if holder == context.sender {
        fund.require_unlocked(&LEDGER.get().fund, 0);
    }
}

/// Takes one turn after the first of the queue. So a sham lender gains little on them, and no number of
/// requests keeps a real one waiting.
pub fn foreclose(
    context: &Context,
    fund: &Fund,
    holder: AccountId,
    amount: Atoms,
    cost_ppm: u32,
) -> Outcome {
    check_lender(context, fund, holder);
    require(amount > 0, "the amount must be positive");
    let lender = context.sender;
    let pledged = lien(holder, lender);
    LEDGER.update(|ledger| {
        if pledged == 0 {
            return Outcome::ZERO;
        }
        ledger.serve_round(context, fund);
        let shares = fund.price(&ledger.fund).shares_worth(amount, Round::Up).min(pledged);
        let exit = Exit::Part { shared: ledger.queue.waiting.above(0), cost_ppm };
        let paid = fund.redeem(&mut ledger.fund, (lender.into(), shares), exit, None);
        LIENS.set(&(holder, lender), &(pledged - paid.shares.get()));
        fund.set_aside(holder, -paid.shares.get());
        paid.into()
    })
}

/// The shares have done their lock-up, and no money enters or leaves the vault. So this starts no lock-up, and
/// needs no price.
pub fn transfer(
    context: &Context,
    fund: &Fund,
    holder: AccountId,
    to: AccountId,
    shares: i128,
) -> Outcome {
    check_lender(context, fund, holder);
    let pledged = lien(holder, context.sender);
    require(shares > 0, "the number of shares must be positive");
    require(shares <= pledged, "that holder has not pledged so many shares to the sender");
    require(act::exists(to), "the receiving account does not exist");
    match pledged - shares {
        0 => LIENS.remove(&(holder, context.sender)),
        left => LIENS.set(&(holder, context.sender), &left),
    }
    fund.set_aside(holder, -shares);
    fund.give(to, shares);
    Outcome::of_shares(shares)
}
