//! Credit lines that were written off, and who owns what is still repaid on them.
//!
//! A borrower can look dead at will, by hiding or by moving its margin away. If a later repayment went
//! to the pool, it could buy shares cheaply in between. So it goes to those who bore the loss. And
//! the debt runs on at the pool's highest rate, so that looking dead saves no interest.

use crate::Lender;
use crate::pool::{self, Debt};
use crate::stakes::{Split, Stake, part_of};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::CREDIT_LINES_MAX;
use kestrel_program::math::{Round, mul_div};
use kestrel_program::storage::{Cell, Map};
use kestrel_program::{AccountId, Atoms, require};

/// By place, the oldest first. A line defaults only once, and later loses what its collateral stood for, which bounds them.
const DEFAULTS: Map<u8, Loss> = Map::new(b'h');
const COUNT: Cell<u8> = Cell::new(b'w');
const UNPAID: Map<AccountId, Vec<Unpaid>> = Map::new(b'u');

/// What a borrower owed at some time, of the default at this place.
#[derive(BorshSerialize, BorshDeserialize)]
struct Unpaid {
    place: u8,
    amount: Atoms,
    time: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Loss {
    /// This is in the program's cash until it is claimed, but is no part of the pool.
    recovered: Atoms,
    /// The pool's shares when it was written off.
    shares: i128,
    /// The stakes in the line then, which bore their part of it.
    split: Split,
}

/// One supplier's part in the defaults.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// Its shares at each of them, in runs: the place at which each ends, and the shares.
    runs: Vec<(u8, i128)>,
    /// The places of those in whose line it had a stake, and its part.
    parts: Vec<(u8, i128)>,
    paid: Atoms,
}

impl Claims {
    /// Gives what is due, and counts it as paid. Call it before the supplier's shares or stakes change: it
    /// has held these at every default since it last did.
    pub fn settle(&mut self, shares: i128, stakes: &[Stake]) -> Atoms {
        let places = 0..COUNT.get().unwrap_or(0);
        let defaults: Vec<Loss> = places.filter_map(|place| DEFAULTS.get(&place)).collect();
        let met = self.runs.last().map_or(0, |it| it.0.into());
        if met < defaults.len() {
            self.runs.pop_if(|it| it.1 == shares);
            self.runs.push((defaults.len() as u8, shares));
        }
        for (place, loss) in defaults.iter().enumerate().skip(met) {
            let stake = stakes.iter().find(|it| it.split == loss.split.number);
            self.parts.extend(stake.map(|it| (place as u8, it.part)));
        }
        let (mut earned, mut start) = (0, 0);
        for &(end, held) in &self.runs {
            for loss in defaults[start..end.into()].iter().filter(|it| it.recovered > 0) {
                earned += mul_div(loss.split.own(loss.recovered), held, loss.shares, Round::Down);
            }
            start = end.into();
        }
        for &(place, part) in &self.parts {
            earned += part_of(defaults[usize::from(place)].recovered, part);
        }
        earned - core::mem::replace(&mut self.paid, earned)
    }
}

impl Lender<'_> {
    pub fn record_default(&self, debt: &Debt, amount: Atoms) {
        let (shares, split) = (self.pool.totals().shares.max(1), Split::of(debt.asset()));
        let (place, time) = (COUNT.update(|count| *count += 1) - 1, self.context.time);
        // Only a pool that lends to everyone can get this far.
        let has_room = usize::from(place) < 2 * CREDIT_LINES_MAX;
        require(has_room, "too many credit lines are written off already");
        DEFAULTS.set(&place, &Loss { recovered: 0, shares, split });
        UNPAID.update(&debt.account, |it| it.push(Unpaid { place, amount, time }));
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
                if part > 0 {
                    DEFAULTS.update(&unpaid.place, |loss| loss.recovered += part);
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

    /// Whether there is any, which saves the gas of its interest.
    pub fn has_unpaid(&self, debt: &Debt) -> bool {
        debt.loan.defaulted && UNPAID.get(&debt.account).iter().flatten().any(|it| it.amount > 0)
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
