//! What the program owes to lenders, which [`Fund`](crate::fund::Fund) and
//! [`SharePrice::current`](crate::shares::SharePrice::current) take off its assets.
//!
//! A *lender* is a program that has the example lender's `Borrow`, `Repay` and `Shares`, with their
//! encoding. [`crate::call`] notices such a loan, however it was written, and notes the lender. The debt
//! itself is asked for in each call, so it includes the interest.

use crate::storage::Map;
use crate::{AccountId, Atoms, Grant, MALFORMED, call_with, decode, encode, host, require};
use alloc::vec::Vec;
use core::cell::Cell;
use kestrel_abi::fund::{CHARTER_TAG, LENDERS_TAG, MAGIC};
use kestrel_abi::{HANDLE_REFUSAL, Op};

/// Its one key is [`MAGIC`], so it meets no storage of a program that has a use for the tag.
const LENDERS: Map<[u8; 8], Vec<AccountId>> = Map::new(LENDERS_TAG);
/// The debt to each after the last loan or repayment, which stands in while the lender is paused.
const LAST_DEBTS: Map<([u8; 8], AccountId), Atoms> = Map::new(LENDERS_TAG);
/// Each is asked in every call.
const LENDERS_MAX: usize = 8;

const BORROW: u8 = 2;
const REPAY: u8 = 3;
const BORROW_OR_REPAY: u8 = 4;
const SHARES: u8 = 14;
/// Follows each of a lender's commands.
const NO_LOAD: [u8; 5] = [0; 5];

/// A lender's output: pool shares, the money moved, and the debt afterwards.
type Outcome = [i128; 3];

pub(crate) const UNKNOWN: &str = "a lender is paused, so the debt to it is unknown";

/// What the program owes.
#[derive(Clone, Copy)]
pub(crate) struct Debts {
    /// It lacks the latest interest of a lender that does not answer.
    pub total: Atoms,
    /// Whether all answer.
    pub are_known: bool,
}

#[derive(Clone, Copy)]
enum Asked {
    Not,
    Gave(Debts),
    RuledOut,
}

struct PerCall(Cell<Asked>);

#[allow(unsafe_code, reason = "a static must be `Sync`")]
// SAFETY: a program has one thread.
unsafe impl Sync for PerCall {}

static ASKED: PerCall = PerCall(Cell::new(Asked::Not));

/// Has a lender pay a loan into the program's margin. Gives the whole debt to it.
pub fn borrow(lender: AccountId, amount: Atoms) -> Atoms {
    crate::call::<Outcome>(lender, &(BORROW, amount, NO_LOAD), Grant::default())[2]
}

/// Repays this much, or the whole debt if that is less. The program's margin must cover it. Gives the debt that is left.
pub fn repay(lender: AccountId, most: Atoms) -> Atoms {
    crate::call::<Outcome>(lender, &(REPAY, NO_LOAD), Grant { spend: most, trade: false })[2]
}

/// Counts the debt to a lender for as long as there is any. Every loan and repayment does this, so
/// only `migrate` needs it, for a loan that was taken with the library of 0.6.0 or earlier.
pub fn count(lender: AccountId) {
    let before = lenders();
    let others = before.iter().copied().filter(|it| *it != lender);
    let debt = debt_to(lender);
    match debt {
        Some(0) => LAST_DEBTS.remove(&(MAGIC, lender)),
        Some(debt) => LAST_DEBTS.set(&(MAGIC, lender), &debt),
        None => {}
    }
    let is_owed = debt != Some(0);
    let after = Vec::from_iter(others.chain(is_owed.then_some(lender)));
    require(after.len() <= LENDERS_MAX, "a program can owe at most 8 lenders");
    if after.is_empty() {
        LENDERS.remove(&MAGIC);
    } else if after.len() != before.len() {
        LENDERS.set(&MAGIC, &after);
    }
    match ASKED.0.replace(Asked::Not) {
        Asked::Not => {}
        // A script cannot ask.
        Asked::Gave(_) => _ = debts(),
        Asked::RuledOut => crate::abort("a fund that borrows must be opened with `Fund::open`"),
    }
}

/// The first use in a call must come before its script.
pub(crate) fn debts() -> Debts {
    let mut debts = Debts { total: 0, are_known: true };
    match ASKED.0.get() {
        Asked::Gave(debts) => return debts,
        Asked::RuledOut => return debts,
        Asked::Not => {}
    }
    for lender in lenders() {
        let debt = debt_to(lender);
        debts.total += debt.or_else(|| LAST_DEBTS.get(&(MAGIC, lender))).unwrap_or(0);
        debts.are_known &= debt.is_some();
    }
    ASKED.0.set(Asked::Gave(debts));
    debts
}

pub(crate) fn rule_out() {
    ASKED.0.set(Asked::RuledOut);
}

/// Aborts a call that would move a fund's money to where its price does not count it.
pub(crate) fn before_call(input: &[u8], grant: Grant) {
    let is_fund = || host::call(Op::Get as u32, &[CHARTER_TAG], &[], &mut []) >= 0;
    require(
        grant.spend <= 0 || moves_a_loan(input) || !is_fund(),
        "a fund can count only a loan's money in another program; for an expense, use `call_off_books`",
    );
}

pub(crate) fn after_call(program: AccountId, input: &[u8], output: &[u8]) {
    let is_a_lenders = |[shares, amount, debt]: Outcome| shares == 0 && amount > 0 && debt >= 0;
    if moves_a_loan(input) && borsh::from_slice(output).is_ok_and(is_a_lenders) {
        count(program);
    }
}

fn moves_a_loan(input: &[u8]) -> bool {
    match input {
        [BORROW | BORROW_OR_REPAY, rest @ ..] => rest.len() == size_of::<Atoms>() + NO_LOAD.len(),
        [REPAY, rest @ ..] => rest.len() == NO_LOAD.len(),
        _ => false,
    }
}

fn lenders() -> Vec<AccountId> {
    LENDERS.get(&MAGIC).unwrap_or_default()
}

/// None if the lender is paused.
fn debt_to(lender: AccountId) -> Option<Atoms> {
    let op = Op::Call as u32 | HANDLE_REFUSAL;
    let output = call_with(op, lender, &encode(&(SHARES, NO_LOAD)), Grant::default())?;
    Some(decode::<Outcome>(&output, MALFORMED)[2])
}
