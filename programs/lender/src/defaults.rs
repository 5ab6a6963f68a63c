//! Credit lines that were written off, and who owns what is still repaid on them.
//!
//! A borrower can look dead at will, by hiding or by moving its margin away. If a later repayment went
//! to the pool, it could buy shares cheaply in between. So it goes to those who bore the loss. And
//! the debt runs on at the pool's highest rate, so that looking dead saves no interest.
//!
//! While leavers wait, what they get depends on all recoveries together. So write-offs then stay *open*:
//! the pool takes their repayments, and nobody can buy shares. When the doubt ends they become one
//! default, which goes on paying leavers as a rise of the pool's price would have.

use crate::leavers::{Leaver, Leavers};
use crate::pool::{self, Debt};
use crate::{Lender, holdings};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::CREDIT_LINES_MAX;
use kestrel_program::math::{Round, mul_div};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms, require};

/// Oldest first. A line defaults only once, and later loses what its collateral stood for, which bounds the list.
const DEFAULTS: Cell<Vec<Loss>> = Cell::new(b'w');
const UNPAID: Map<AccountId, Vec<Unpaid>> = Map::new(b'u');
/// What is unpaid of the open write-offs, without interest. They will have the next place.
const OPEN: Cell<Option<Atoms>> = Cell::new(b'k');
/// By place, for the defaults that leavers share in: the pool then, and its price with what has been repaid since.
const SHARED: Map<u8, Shared> = Map::new(b'h');
const PRICES: Map<u8, (Atoms, i128)> = Map::new(b'r');

#[derive(BorshSerialize, BorshDeserialize)]
struct Shared {
    assets: Atoms,
    shares: i128,
    leavers: Leavers,
    repaid: Atoms,
}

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
    /// The shares that bore it: the pool's when it was written off, or ceased to be open.
    shares: i128,
}

/// One supplier's part in the defaults.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// Its shares at each of them, in runs: the place at which each ends, and the shares.
    runs: Vec<(u8, i128)>,
    /// What it had to come as a leaver, by the default's place.
    pub left: Vec<(u8, Leaver)>,
    paid: Atoms,
}

/// How many defaults there have been.
pub fn count() -> usize {
    DEFAULTS.get().map_or(0, |it| it.len())
}

pub fn open() -> Option<Atoms> {
    OPEN.get().flatten()
}

/// Gives the new default's place.
fn push(shares: i128) -> usize {
    DEFAULTS.update(|it| it.push(Loss { recovered: 0, shares: shares.max(1) })).len() - 1
}

/// Makes a default of any open write-offs, when a doubt has ended with the pool and its leavers like this.
pub fn close_open(assets: Atoms, shares: i128, leavers: Leavers) {
    if open().is_none() {
        return;
    }
    OPEN.set(&None);
    let place = push(shares) as u8;
    leavers.all().iter().for_each(|leaver| holdings::add_to_default(place, leaver));
    SHARED.set(&place, &Shared { assets, shares, leavers, repaid: 0 });
}

/// Shares out a repayment of the default at this place.
fn share(place: u8, amount: Atoms) {
    let holders_total = SHARED.get(&place).map(|mut pool| {
        pool.repaid += amount;
        let price = pool.leavers.solve(pool.assets + pool.repaid, pool.shares);
        SHARED.set(&place, &pool);
        PRICES.set(&place, &price);
        SharePrice::of_ledger(price.0, price.1).value(pool.shares) - pool.assets
    });
    DEFAULTS.update(|defaults| {
        let recovered = &mut defaults[usize::from(place)].recovered;
        *recovered = holders_total.unwrap_or(*recovered + amount).max(*recovered);
    });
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
        let old = Self { runs: core::mem::take(&mut self.runs), ..Self::default() };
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
        for (place, leaver) in &self.left {
            let price = PRICES.get(place).map(|it| SharePrice::of_ledger(it.0, it.1));
            earned += price.map_or(0, |price| price.value(leaver.due(price)));
        }
        // Rounding can take an atom back.
        let due = (earned - self.paid).max(0);
        self.paid += due;
        due
    }
}

impl Lender<'_> {
    pub fn record_default(&self, borrower: AccountId, amount: Atoms) {
        let open = open().or_else(|| (!Leavers::load().all().is_empty()).then_some(0));
        let place = match open {
            Some(unpaid) => {
                OPEN.set(&Some(unpaid + amount));
                count()
            }
            None => push(self.pool.totals().shares),
        };
        let time = self.context.time;
        // Only a pool that lends to everyone can get this far.
        require(place < 2 * CREDIT_LINES_MAX, "too many credit lines are written off already");
        UNPAID.update(&borrower, |it| it.push(Unpaid { place: place as u8, amount, time }));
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
                match open().filter(|_| usize::from(unpaid.place) == count()) {
                    _ if part == 0 => {}
                    Some(open) => {
                        OPEN.set(&Some((open - part).max(0)));
                        self.pool.swap(part, 0);
                    }
                    None => share(unpaid.place, part),
                }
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
