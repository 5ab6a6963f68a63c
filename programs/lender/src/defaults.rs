//! Credit lines that were written off, and who owns what is still repaid on them.
//!
//! A borrower can look dead at will, by hiding or by moving its margin away. If a later repayment went
//! to the pool, it could buy shares cheaply in between. So it goes to those who bore the loss. And
//! the debt runs on at the pool's highest rate, so that looking dead saves no interest.

use crate::leavers::Leavers;
use crate::pool::{self, Debt};
use crate::{Lender, holdings};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::CREDIT_LINES_MAX;
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms, require};

/// Oldest first. A line defaults only once, and later loses what its collateral stood for, which bounds the list.
const DEFAULTS: Cell<Vec<Loss>> = Cell::new(b'w');
const UNPAID: Map<AccountId, Vec<Unpaid>> = Map::new(b'u');

/// What a borrower owed at some time, of the default at this place.
#[derive(BorshSerialize, BorshDeserialize)]
struct Unpaid {
    place: u8,
    amount: Atoms,
    time: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Loss {
    /// This is in the program's cash until it is claimed, but is no part of the pool.
    recovered: Atoms,
    /// The shares that bore it: the pool's when it was written off, and some of earlier leavers.
    shares: i128,
}

/// A loss that the books have just taken.
#[derive(Clone, Copy)]
pub struct WriteOff {
    pub amount: Atoms,
    /// As in its loan.
    pub drawn: u64,
    /// Whether it is still owed, and so is among the defaults.
    pub is_default: bool,
}

/// One supplier's part in the defaults.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// Its shares at each of them, in runs: the place at which each ends, and the shares.
    runs: Vec<(u8, i128)>,
    paid: Atoms,
}

/// How many defaults there have been.
pub fn count() -> usize {
    DEFAULTS.get().map_or(0, |it| it.len())
}

impl Claims {
    /// Notes that the supplier held `shares` at each of so many defaults that it has not yet met.
    pub fn catch_up(&mut self, defaults: usize, shares: i128) {
        if self.runs.last().map_or(0, |it| it.0.into()) < defaults {
            self.runs.pop_if(|it| it.1 == shares);
            self.runs.push((defaults as u8, shares));
        }
    }

    /// Its shares at each default that it has met.
    pub fn at_each(&self) -> impl Iterator<Item = i128> {
        let mut start = 0;
        self.runs.iter().flat_map(move |&(end, held)| {
            (core::mem::replace(&mut start, end)..end).map(move |_| held)
        })
    }

    /// Adds to its shares at each of those.
    pub fn add(&mut self, more: impl Iterator<Item = i128>) {
        let old = Self { runs: core::mem::take(&mut self.runs), paid: 0 };
        for (place, (held, more)) in old.at_each().zip(more).enumerate() {
            self.catch_up(place + 1, held + more);
        }
    }

    /// Gives what is due, and counts it as paid. Call it before the supplier's shares change: it
    /// has held `shares` at every default since it last did.
    pub fn settle(&mut self, shares: i128) -> Atoms {
        let defaults = DEFAULTS.get().unwrap_or_default();
        self.catch_up(defaults.len(), shares);
        let (mut earned, mut start) = (0, 0);
        for &(end, held) in &self.runs {
            for loss in defaults[start..end.into()].iter().filter(|it| it.recovered > 0) {
                earned += mul_div(loss.recovered, held, loss.shares, Round::Down);
            }
            start = end.into();
        }
        earned - core::mem::replace(&mut self.paid, earned)
    }
}

impl Lender<'_> {
    pub fn record_default(&self, borrower: AccountId, amount: Atoms) {
        let (time, shares) = (self.context.time, self.pool.totals().shares.max(1));
        let place = DEFAULTS.update(|it| it.push(Loss { recovered: 0, shares })).len() - 1;
        // Only a pool that lends to everyone can get this far.
        require(place < 2 * CREDIT_LINES_MAX, "too many credit lines are written off already");
        UNPAID.update(&borrower, |it| it.push(Unpaid { place: place as u8, amount, time }));
    }

    /// Gives earlier leavers their part in what was just written off. It takes together what the same
    /// leavers bear, to fit in one call. Call it before any shares change.
    pub fn share_write_offs(&self) {
        let all = self.write_offs.take();
        if all.is_empty() {
            return;
        }
        let (mut leavers, pool_shares) = (Leavers::load(), self.pool.totals().shares.max(1));
        let mut place = count() - all.iter().filter(|it| it.is_default).count();
        let mut rest = &all[..];
        while let [first, ..] = *rest {
            let spared = leavers.before(first.drawn);
            let is_alike = |it: &&WriteOff| {
                it.is_default == first.is_default
                    && (it.drawn == first.drawn || leavers.before(it.drawn) == spared)
            };
            let alike;
            (alike, rest) = rest.split_at(rest.iter().take_while(is_alike).count());
            let amount = alike.iter().map(|it| it.amount).sum();
            let parts = leavers.bear(WriteOff { amount, ..first }, pool_shares);
            let places = place..place + if first.is_default { alike.len() } else { 0 };
            place = places.end;
            if !parts.is_empty() {
                let theirs: i128 = parts.iter().map(|it| it.1).sum();
                DEFAULTS.update(|all| {
                    all[places.clone()].iter_mut().for_each(|it| it.shares += theirs)
                });
            }
            for (leaver, shares) in parts {
                holdings::add_to_defaults(leaver, places.clone(), shares);
            }
        }
    }

    /// Takes a repayment of up to what is [`Self::unpaid`], for the oldest write-off first.
    pub fn recover(&self, borrower: AccountId, mut amount: Atoms) {
        if amount == 0 {
            return;
        }
        UNPAID.update(&borrower, |all| {
            for unpaid in all {
                let owed = self.with_interest(unpaid);
                let part = amount.min(owed);
                (unpaid.amount, unpaid.time, amount) =
                    (owed - part, self.context.time, amount - part);
                DEFAULTS.update(|defaults| defaults[usize::from(unpaid.place)].recovered += part);
            }
        });
    }

    /// What a borrower still owes of what was written off.
    pub fn unpaid(&self, debt: &Debt) -> Atoms {
        if !debt.loan.defaulted {
            return 0;
        }
        UNPAID.get(&debt.account).iter().flatten().map(|it| self.with_interest(it)).sum()
    }

    /// A borrower's debt, on the books and written off.
    pub fn all_owed(&self, debt: &Debt) -> Atoms {
        debt.owed + self.unpaid(debt)
    }

    fn with_interest(&self, unpaid: &Unpaid) -> Atoms {
        let rate = i128::from(self.terms.base_rate_ppm) + i128::from(self.terms.slope_ppm);
        pool::compounded(unpaid.amount, rate, self.context.time - unpaid.time)
    }
}
