//! How long a pledge has been on offer, and what it was worth when its loan was found short.
//!
//! A defaulter can buy through a second account. So the discount grows at a steady pace, and the first buyer
//! who is content with it ends its growth.
//!
//! Nothing tells the pool when a loan has recovered. So an auction ends by itself, and a later fall has its own.

use crate::collateral::Pledge;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::{AUCTION_MS, SLIDE_MS};
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms};

/// The auctions at the suppliers' cost.
const SHORT: Map<AccountId, Slide> = Map::new(b'a');
/// Those at the borrower's cost: when each opened, and the debt then.
const COVERED: Map<AccountId, (u64, PerShare)> = Map::new(b'A');
/// A bound on all the slides, and how many have not ended in a sale.
const HIGHEST: Cell<(Slide, u32)> = Cell::new(b'H');

/// An amount for each of the vault's shares.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct PerShare(i128);

impl PerShare {
    const ONE: i128 = 1 << 60;

    fn of(amount: Atoms, shares: i128) -> Self {
        Self(mul_div(amount, Self::ONE, shares, Round::Down))
    }

    pub fn times(self, shares: i128) -> Atoms {
        mul_div(self.0, shares, Self::ONE, Round::Down)
    }
}

/// A short loan's run of auctions.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Slide {
    /// The pledge's value when the first opened.
    start: PerShare,
    /// When the last opened.
    opened: u64,
}

impl Slide {
    fn is_live(&self, now: u64) -> bool {
        now < self.opened + SLIDE_MS
    }
}

/// The start of a short loan's slide, and its auction's age. That is None if asking opened it.
pub fn of_short(borrower: AccountId, now: u64, pledge: &Pledge) -> (PerShare, Option<u64>) {
    let last = SHORT.get(&borrower).filter(|it| it.is_live(now));
    if let Some(Slide { start, opened }) = last.filter(|it| now < it.opened + AUCTION_MS) {
        return (start, Some(now - opened));
    }
    let start = last.map_or(PerShare::of(pledge.value, pledge.shares), |it| it.start);
    SHORT.set(&borrower, &Slide { start, opened: now });
    let (bound, count) = highest(now);
    let bound = Slide { start: start.max(bound.start), opened: now };
    HIGHEST.set(&(bound, count + u32::from(last.is_none())));
    (start, None)
}

/// No slide began above this. The books use it for all short loans, since they cannot look at each.
pub fn highest_start(now: u64) -> PerShare {
    highest(now).0.start
}

fn highest(now: u64) -> (Slide, u32) {
    HIGHEST.get().filter(|(bound, count)| *count > 0 && bound.is_live(now)).unwrap_or_default()
}

/// The age of a covered loan's auction. Making the loan a hundredth safer ends it, so that a borrower who
/// answered has the whole time again in the next fall.
pub fn of_covered(borrower: AccountId, now: u64, owed: Atoms, pledge: &Pledge) -> Option<u64> {
    let (opened, debt) = COVERED.get(&borrower)?;
    let is_answered = owed + owed / 100 < debt.times(pledge.shares);
    (now < opened + AUCTION_MS && !is_answered).then_some(now - opened)
}

pub fn open_covered(borrower: AccountId, now: u64, owed: Atoms, pledge: &Pledge) {
    COVERED.set(&borrower, &(now, PerShare::of(owed, pledge.shares)));
}

pub fn close(borrower: AccountId, now: u64) {
    if SHORT.get(&borrower).is_some_and(|it| it.is_live(now)) {
        HIGHEST.update(|(_, count)| *count -= 1);
    }
    SHORT.remove(&borrower);
    COVERED.remove(&borrower);
}
