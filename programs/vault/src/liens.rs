//! Shares that are pledged to lenders. Only its lender can make a lien smaller.

use crate::ledger::{LEDGER, Outcome};
use kestrel_program::fund::{Exit, Fund, holders};
use kestrel_program::script::Values;
use kestrel_program::{AccountId, Atoms, Context, math::Round, require, storage::Map};

/// By holder and lender.
const LIENS: Map<(AccountId, AccountId), i128> = Map::new(b'l');

pub fn lien(holder: AccountId, lender: AccountId) -> i128 {
    LIENS.get(&(holder, lender)).unwrap_or(0)
}

pub fn pledge(context: &Context, fund: &Fund, lender: AccountId, shares: i128) -> Outcome {
    fund.debit(&LEDGER.get().fund, shares);
    LIENS.update(&(context.sender, lender), |pledged| *pledged += shares);
    Outcome::of_shares(shares)
}

pub fn release(holder: AccountId, lender: AccountId) -> Outcome {
    let shares = lien(holder, lender);
    LIENS.remove(&(holder, lender));
    holders::credit(holder, shares);
    Outcome::of_shares(shares)
}

/// Takes one turn after those who are queued, so a sham lender is no way round the queue.
pub fn foreclose(
    context: &Context,
    fund: &Fund,
    holder: AccountId,
    amount: Atoms,
    cost_ppm: u32,
) -> Outcome {
    require(amount > 0, "the amount must be positive");
    let lender = context.sender;
    let pledged = lien(holder, lender);
    LEDGER.update(|ledger| {
        if pledged == 0 || !ledger.serve_round(context, fund) {
            return Outcome::ZERO;
        }
        let shares = fund.price(&ledger.fund).shares_worth(amount, Round::Up).min(pledged);
        let exit = Exit::Part { shared: ledger.queue.waiting.above(0), cost_ppm };
        let paid = fund.redeem(&mut ledger.fund, (lender.into(), shares), exit, None);
        LIENS.set(&(holder, lender), &(pledged - paid.shares.get()));
        paid.into()
    })
}
