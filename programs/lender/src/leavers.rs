//! Suppliers who left while loans were short or in doubt.
//!
//! They were paid at the low price, so nobody who stays pays for them. If the price recovers, their
//! money needed fewer shares, and they get the others back. That ends at the price which counts every
//! loan in full, so money that has left earns no interest. Nothing is lent while one waits.
//!
//! Every valuation visits them all, so there are only so many places. Those who find none share one, as a
//! *group*, which counts as one supplier. It is paid somewhat under the price, so that others can join
//! on the same terms while that moves, and gets its shares back only at the end.

use crate::holdings;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::{GROUPS_MAX, LEAVERS_MAX};
use kestrel_program::math::{Round, checked_mul_div, mul_div, ppm};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::Cell;
use kestrel_program::{AccountId, Atoms};

const LEAVERS: Cell<Vec<Leaver>> = Cell::new(b'e');
/// How many groups there have been.
const GROUPS: Cell<u32> = Cell::new(b'g');

/// Groups are numbered from here, above every account.
const FIRST_GROUP: AccountId = 1 << 31;
/// How much of its shares' value a new group is paid, and the least for which a leaver joins an older one.
const NEW_GROUP_PPM: u32 = 900_000;
const OLDER_GROUP_PPM: u32 = 800_000;
/// Rounding a smaller payment would move a group's terms.
const PAYMENT_MIN: Atoms = 1_000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Leaver {
    pub account: AccountId,
    paid: Atoms,
    /// The shares that it has given for that.
    shares: i128,
    /// Those that it would have given with every loan counted in full.
    least: i128,
}

impl Leaver {
    fn is_group(&self) -> bool {
        self.account >= FIRST_GROUP
    }

    /// The shares that its money needs at this price.
    fn needs(&self, price: SharePrice) -> i128 {
        price.shares_worth(self.paid, Round::Up).max(self.least)
    }

    /// The shares that it gets back at this price.
    pub fn due(&self, price: SharePrice) -> i128 {
        (self.shares - self.needs(price)).max(0)
    }

    /// One member's part of a group.
    pub fn part(&self, own: i128, all: i128) -> Self {
        let part = |amount, round| mul_div(amount, own, all, round);
        let (paid, least) = (part(self.paid, Round::Up), part(self.least, Round::Up));
        Self { paid, least, shares: part(self.shares, Round::Down), ..*self }
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Leavers(Vec<Leaver>);

impl Leavers {
    pub fn load() -> Self {
        Self(LEAVERS.get().unwrap_or_default())
    }

    pub fn all(&self) -> &[Leaver] {
        &self.0
    }

    pub fn are_waiting() -> bool {
        LEAVERS.get().is_some_and(|it| !it.is_empty())
    }

    /// The price of a share in these assets, once the leavers have what is theirs at that price.
    pub fn price(&self, assets: Atoms, shares: i128) -> SharePrice {
        let (assets, shares) = self.solve(assets, shares);
        SharePrice::of_ledger(assets, shares)
    }

    /// The same, as money for so many shares.
    pub fn solve(&self, mut assets: Atoms, mut shares: i128) -> (Atoms, i128) {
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
        (assets, shares)
    }

    /// Ends all waiting, and gives those who had more to come.
    pub fn take(&mut self) -> Self {
        if !self.0.is_empty() {
            LEAVERS.set(&Vec::new());
        }
        core::mem::take(self)
    }

    /// Gives who gets how many shares back at this price. If it is final, [`Self::take`] follows.
    pub fn settle(&mut self, price: SharePrice, is_final: bool) -> Vec<(AccountId, i128)> {
        let (mut returned, count) = (Vec::new(), self.0.len());
        self.0.retain_mut(|leaver| {
            let needed = leaver.needs(price);
            if leaver.is_group() {
                if !is_final && needed.min(leaver.shares) > leaver.least {
                    return true;
                }
                holdings::end_group(leaver.account, leaver.shares);
            }
            if needed < leaver.shares {
                returned.push((leaver.account, leaver.shares - needed));
                leaver.shares = needed;
            }
            leaver.shares > leaver.least
        });
        if !returned.is_empty() || self.0.len() < count {
            LEAVERS.set(&self.0);
        }
        returned
    }

    /// The shares that groups would get back at this price, and have yet to.
    pub fn due_to_groups(&self, price: SharePrice) -> i128 {
        self.groups().map(|it| it.due(price)).sum()
    }

    fn groups(&self) -> impl Iterator<Item = &Leaver> {
        self.0.iter().filter(|it| it.is_group())
    }

    /// Notes that the sender is paid for shares, of which it needs fewer at the full price. Says whether
    /// there was room.
    pub fn admit(
        &mut self,
        sender: AccountId,
        paid: Atoms,
        shares: i128,
        full: SharePrice,
    ) -> bool {
        let has_room = self.0.len() - self.groups().count() < LEAVERS_MAX
            || self.0.iter().any(|it| it.account == sender);
        if has_room {
            self.note(sender, (paid, shares), full);
        }
        has_room
    }

    /// The same in a group, for shares of this value. Gives what they are paid, if there was room.
    pub fn admit_to_group(
        &mut self,
        sender: AccountId,
        value: Atoms,
        shares: i128,
        full: SharePrice,
    ) -> Option<Atoms> {
        let offer = |it: &Leaver| (mul_div(it.paid, shares, it.shares, Round::Down), it.account);
        let offers = self.groups().map(offer);
        let has_room = self.groups().count() < GROUPS_MAX;
        let least = if has_room { ppm(value, OLDER_GROUP_PPM, Round::Down) } else { 0 };
        let (paid, group) = match offers.filter(|it| (least..=value).contains(&it.0)).max() {
            Some(best) => best,
            None if has_room => {
                let number = GROUPS.update(|count| *count += 1);
                (ppm(value, NEW_GROUP_PPM, Round::Down), FIRST_GROUP + number)
            }
            None => return None,
        };
        (paid >= PAYMENT_MIN).then(|| {
            self.note(group, (paid, shares), full);
            holdings::join_group(sender, group, shares);
            paid
        })
    }

    fn note(&mut self, account: AccountId, (paid, shares): (Atoms, i128), full: SharePrice) {
        let place = self.0.iter().position(|it| it.account == account).unwrap_or(self.0.len());
        self.0.resize(self.0.len().max(place + 1), Leaver { account, ..Leaver::default() });
        let (it, least) = (&mut self.0[place], full.shares_worth(paid, Round::Up).min(shares));
        (it.paid, it.shares, it.least) = (it.paid + paid, it.shares + shares, it.least + least);
        LEAVERS.set(&self.0);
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
