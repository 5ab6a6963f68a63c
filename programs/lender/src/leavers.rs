//! Suppliers who left while loans were short or in doubt.
//!
//! They were paid at the low price, so nobody who stays pays for them. If the price recovers, their
//! money needed fewer shares, and they get the others back. That ends at the price which counts every
//! loan in full, so money that has left earns no interest.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::LEAVERS_MAX;
use kestrel_program::math::{Round, checked_mul_div, mul_div};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::Cell;
use kestrel_program::{AccountId, Atoms};

const LEAVERS: Cell<Vec<Leaver>> = Cell::new(b'e');

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Leaver {
    account: AccountId,
    paid: Atoms,
    /// The shares that it has given for that.
    shares: i128,
    /// Those that it would have given with every loan counted in full.
    least: i128,
}

pub struct Leavers(Vec<Leaver>);

impl Leavers {
    pub fn load() -> Self {
        Self(LEAVERS.get().unwrap_or_default())
    }

    pub fn are_waiting() -> bool {
        LEAVERS.get_at_boundary().is_some_and(|it| !it.is_empty())
    }

    /// The price of a share in these assets, once the leavers have what is theirs at that price.
    pub fn price(&self, mut assets: Atoms, mut shares: i128) -> SharePrice {
        // Between two prices a leaver counts as if it had brought its money back.
        let mut steps = Vec::with_capacity(2 * self.0.len());
        for &Leaver { paid, shares, least, .. } in &self.0 {
            insert(&mut steps, rank(paid, shares), (paid, shares));
            insert(&mut steps, rank(paid, least), (-paid, -least));
        }
        for (from, (paid, given)) in steps {
            if rank(assets, shares) < from && shares > 0 {
                break;
            }
            (assets, shares) = (assets + paid, shares + given);
        }
        SharePrice::of_ledger(assets, shares)
    }

    /// Gives who gets how many shares back at this price. If it is final, nobody gets more later.
    pub fn settle(&mut self, price: SharePrice, is_final: bool) -> Vec<(AccountId, i128)> {
        let (mut returned, count) = (Vec::new(), self.0.len());
        self.0.retain_mut(|leaver| {
            let needed = price.shares_worth(leaver.paid, Round::Up).max(leaver.least);
            if needed < leaver.shares {
                returned.push((leaver.account, leaver.shares - needed));
                leaver.shares = needed;
            }
            !is_final && leaver.shares > leaver.least
        });
        if !returned.is_empty() || self.0.len() < count {
            LEAVERS.set(&self.0);
        }
        returned
    }

    /// Notes that an account was paid for shares of which it needed only `least` at the full price.
    /// Says whether there was room.
    pub fn admit(&mut self, account: AccountId, paid: Atoms, shares: i128, least: i128) -> bool {
        let place = self.0.iter().position(|it| it.account == account).unwrap_or(self.0.len());
        if place == LEAVERS_MAX {
            return false;
        }
        self.0.resize(self.0.len().max(place + 1), Leaver { account, ..Leaver::default() });
        let it = &mut self.0[place];
        (it.paid, it.shares, it.least) = (it.paid + paid, it.shares + shares, it.least + least);
        LEAVERS.set(&self.0);
        true
    }

    /// A write-off takes from the leavers too, as far as they had anything to come. Gives the shares
    /// with which each bears it, beside the pool's. What it has borne is no longer to come.
    pub fn bear(&mut self, loss: Atoms, pool_shares: i128) -> Vec<(AccountId, i128)> {
        let to_come =
            |it: &Leaver| mul_div(it.paid, it.shares - it.least, it.least.max(1), Round::Down);
        let mut leavers = Vec::with_capacity(self.0.len());
        for it in &self.0 {
            let most = to_come(it);
            insert(&mut leavers, rank(most, it.shares), (most, it.shares));
        }
        let (mut loss, mut shares) = (loss, pool_shares);
        shares += self.0.iter().map(|it| it.shares).sum::<i128>();
        for (_, (most, given)) in leavers {
            if most < mul_div(loss, given, shares, Round::Down) {
                (loss, shares) = (loss - most, shares - given);
            }
        }
        let part = |it: &mut Leaver| {
            let most = to_come(it);
            let left = (most - mul_div(loss, it.shares, shares, Round::Up)).max(0);
            it.least =
                mul_div(it.paid, it.shares, (it.paid + left).max(1), Round::Up).max(it.least);
            (it.account, mul_div(most, shares, loss.max(1), Round::Down).min(it.shares))
        };
        let parts: Vec<_> = self.0.iter_mut().map(part).collect();
        if !parts.is_empty() {
            LEAVERS.set(&self.0);
        }
        parts
    }
}

/// Orders prices.
fn rank(amount: Atoms, shares: i128) -> i128 {
    checked_mul_div(amount, 1 << 80, shares.max(1), Round::Down).unwrap_or(i128::MAX)
}

/// Keeps a list in order of rank, and then of arrival. Sorting would add a third to the program's code.
fn insert<T>(list: &mut Vec<(i128, T)>, rank: i128, item: T) {
    list.insert(list.partition_point(|it| it.0 <= rank), (rank, item));
}
