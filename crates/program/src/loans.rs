//! What the program owes to lenders, which [`Fund`](crate::fund::Fund) and
//! [`SharePrice::current`](crate::shares::SharePrice::current) take off its assets.
//!
//! A *lender* is a program that has the example lender's `Borrow`, `Repay`, `Shares` and `Terms`, with their
//! encoding. [`crate::call`] notices such a loan, however it was written, and notes the lender. The debt
//! itself is asked for in each call, so it includes the interest. While a lender is paused, its debt counts with
//! the highest interest that its terms allow.

use crate::math::{MILLION, Round, mul_div};
use crate::risk::{self, Figures};
use crate::storage::Map;
use crate::{
    AccountId, Atoms, Context, Grant, MALFORMED, call_with, decode, encode, host, require,
};
use alloc::vec::Vec;
use core::cell::Cell;
use core::sync::atomic::{AtomicBool, Ordering::Relaxed};
use kestrel_abi::fund::{CHARTER_TAG, LENDERS_MAX, LENDERS_TAG, MAGIC};
use kestrel_abi::{HANDLE_REFUSAL, Op};

/// Its one key is [`MAGIC`], so it meets no storage of a program that has a use for the tag.
const LENDERS: Map<[u8; 8], Vec<AccountId>> = Map::new(LENDERS_TAG);
/// The debt to each as it was last noted. An upgrade's delay reads it too.
const LAST_DEBTS: Map<([u8; 8], AccountId), Atoms> = Map::new(LENDERS_TAG);
/// When that was, and the lender's highest yearly rate in parts per million. The library of 0.7.0 kept neither.
const NOTED: Map<([u8; 8], AccountId, u8), (u64, u64)> = Map::new(LENDERS_TAG);
/// An older note is renewed, so that the worst case stays close. That makes the next calls' gas late.
const NOTE_LASTS_MS: u64 = 3_600_000;
const YEAR_MS: i128 = 365 * 24 * 3_600_000;

const BORROW: u8 = 2;
const REPAY: u8 = 3;
const BORROW_OR_REPAY: u8 = 4;
const TERMS: u8 = 11;
const SHARES: u8 = 14;
/// Follows each of a lender's commands.
const NO_LOAD: [u8; 5] = [0; 5];

/// A lender's output: pool shares, the money moved, and the debt afterwards.
type Outcome = [i128; 3];

pub(crate) const UNKNOWN: &str = "a lender is paused, so the debt to it is unknown";

/// What the program owes.
#[derive(Clone, Copy)]
pub(crate) struct Debts {
    /// At the worst, if that has a bound.
    pub total: Atoms,
    /// Whether all answer.
    pub are_known: bool,
    /// How much less it may be. None if the interest has no bound.
    pub doubt: Option<Atoms>,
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

/// Whether the program answers a fund's standard requests, or has opened a fund in this call.
static IS_FUND: AtomicBool = AtomicBool::new(false);

pub(crate) fn note_fund() {
    IS_FUND.store(true, Relaxed);
}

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
        Some(0) => {
            LAST_DEBTS.remove(&(MAGIC, lender));
            NOTED.remove(&(MAGIC, lender, 0));
        }
        Some(debt) => note(lender, debt),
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
        Asked::Gave(_) => _ = ask(),
        Asked::RuledOut => crate::abort("a fund that borrows must be opened with `Fund::open`"),
    }
}

/// What the lenders have said in this call. A fund that never borrows then carries no code to ask them.
pub(crate) fn debts() -> Debts {
    match ASKED.0.get() {
        Asked::Gave(debts) => debts,
        Asked::Not | Asked::RuledOut => Debts { total: 0, are_known: true, doubt: Some(0) },
    }
}

/// The first use in a call must come before its script.
pub(crate) fn ask() -> Debts {
    let mut debts = debts();
    if !matches!(ASKED.0.get(), Asked::Not) {
        return debts;
    }
    for lender in lenders() {
        let noted =
            NOTED.get(&(MAGIC, lender, 0)).map(|(at, rate)| (now().saturating_sub(at), rate));
        if let Some(debt) = debt_to(lender) {
            if noted.is_none_or(|(age, _)| age >= NOTE_LASTS_MS) {
                note(lender, debt);
            }
            debts.total += debt;
        } else {
            let last = LAST_DEBTS.get(&(MAGIC, lender)).unwrap_or(0);
            let interest = noted.and_then(|(age, rate)| highest_interest(last, rate, age));
            debts.total += last + interest.unwrap_or(0);
            debts.doubt = debts.doubt.zip(interest).map(|(sum, more)| sum + more);
            debts.are_known = false;
        }
    }
    ASKED.0.set(Asked::Gave(debts));
    debts
}

fn now() -> u64 {
    host::ask_for::<Context>(Op::Context, &[]).unwrap_or_default().time
}

fn note(lender: AccountId, debt: Atoms) {
    let terms = call_with(Op::Call as u32, lender, &encode(&(TERMS, NO_LOAD)), Grant::default());
    let rates = terms.as_deref().and_then(<[u8]>::first_chunk::<8>).map_or(&[][..], |it| it);
    let [base, slope] = decode::<[u32; 2]>(rates, MALFORMED).map(u64::from);
    LAST_DEBTS.set(&(MAGIC, lender), &debt);
    NOTED.set(&(MAGIC, lender, 0), &(now(), base + slope));
}

/// However often it compounds, a debt grows by less than `x / (1 - x)` of itself, where `x` is the rate times the time.
fn highest_interest(debt: Atoms, rate_ppm: u64, elapsed_ms: u64) -> Option<Atoms> {
    let (grown, whole) = (i128::from(rate_ppm) * i128::from(elapsed_ms), MILLION * YEAR_MS);
    (2 * grown < whole).then(|| mul_div(debt, grown, whole - grown, Round::Up))
}

pub(crate) fn rule_out() {
    ASKED.0.set(Asked::RuledOut);
}

/// Aborts a call that would move a fund's money to where its price does not count it. Gives a fund's account.
pub(crate) fn before_call(input: &[u8], grant: Grant) -> Option<Figures> {
    // Other programs' calls that spend nothing pay for no read.
    let may_be_fund = grant.spend > 0 || IS_FUND.load(Relaxed);
    let is_fund = may_be_fund && host::call(Op::Get as u32, &[CHARTER_TAG], &[], &mut []) >= 0;
    require(
        grant.spend <= 0 || moves_a_loan(input) || !is_fund,
        "a fund can count only a loan's money in another program; for an expense, use `call_off_books`",
    );
    is_fund.then(risk::measure_anyway)
}

/// Counts a loan, and aborts a call that has paid a fund anything else.
pub(crate) fn after_call(program: AccountId, input: &[u8], output: &[u8], before: Option<Figures>) {
    let is_a_lenders = |[shares, amount, debt]: Outcome| shares == 0 && amount > 0 && debt >= 0;
    if moves_a_loan(input) && borsh::from_slice(output).is_ok_and(is_a_lenders) {
        count(program);
    } else if let Some(before) = before {
        // A trade that the callee makes for the fund seldom raises both.
        let after = risk::measure_anyway();
        let is_paid =
            after.collateral().above(before.collateral()) & after.equity().above(before.equity());
        require(
            !is_paid.get(),
            "a fund cannot tell whether this payment is a loan; for income, use `call_off_books`",
        );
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
