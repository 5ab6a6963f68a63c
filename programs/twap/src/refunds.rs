//! Returns the gas money that a job's slices did not use.
//!
//! The venue gives it back to the program's margin, mixed with other jobs', after the slice's slow block. A program
//! cannot see its gas, so each slice is charged by a price list that is a little above its real fee.

use crate::{GAS, name};
use kestrel_example_messages::twap::Command;
use kestrel_program::schedule::{self, GasLimits};
use kestrel_program::{AccountId, Atoms, Context, act, storage::Map};

/// What each account is owed, and the boundary of its last slice.
const OWED: Map<AccountId, (Atoms, u64)> = Map::new(b'o');
const REFUND_GAS: GasLimits = GasLimits { all: 34_000, late: 24_000 };
/// Enough where the job has been stopped, and so no slice is to be made up for.
const LAST_GAS: GasLimits = GasLimits { all: 25_000, late: 14_000 };
const SLICE_FEE: Atoms = 1_200;
const ORDER_FEE: Atoms = 200;
const FILL_FEE: Atoms = 100;
const PUT_OFF_FEE: Atoms = 1_300;

/// What a job prepays for its refund, which may have to be put off once.
pub const DEPOSIT: Atoms = 2 * REFUND_GAS.escrow();

pub fn margin(context: &Context) -> Atoms {
    act::current_account(context.program).withdrawable
}

pub fn credit(account: AccountId, amount: Atoms) {
    OWED.update(&account, |(owed, _)| *owed += amount);
}

/// `fills` is None if it sent no order.
pub fn count_slice(context: &Context, account: AccountId, fills: Option<usize>) {
    let trading = fills.map_or(0, |fills| ORDER_FEE + FILL_FEE * fills as Atoms);
    let unused = (GAS.escrow() - SLICE_FEE - trading).max(0);
    OWED.update(&account, |it| *it = (it.0 + unused, context.boundary));
}

/// It runs after every slice that is due by then.
pub fn schedule(account: AccountId, at: u64) {
    schedule::wake(name(account, u32::MAX), at, &Command::Refund { account }, REFUND_GAS);
}

/// Brings a stopped job's refund forward. What that needs less of its escrow is owed too.
pub fn hasten(context: &Context, account: AccountId) {
    schedule::wake(name(account, u32::MAX), context.time, &Command::Refund { account }, LAST_GAS);
    credit(account, REFUND_GAS.escrow() - LAST_GAS.escrow());
}

/// Takes what an account is owed off the books, or puts its refund off until the venue has returned that.
pub fn take_owed(context: &Context, account: AccountId) -> Option<Atoms> {
    let (owed, last_slice) = OWED.get(&account).unwrap_or_default();
    if last_slice == context.boundary {
        credit(account, -PUT_OFF_FEE);
        schedule(account, context.time);
        return None;
    }
    OWED.remove(&account);
    Some(owed.clamp(0, margin(context)))
}

pub fn give_back(context: &Context, account: AccountId, amount: Atoms) {
    act::take(context.program, amount);
    act::pay(account, amount);
}
