//! Suppliers who left while loans were short or in doubt.
//!
//! They were paid at the low price, so nobody who stays pays for them. If the price recovers, their
//! money needed fewer shares, and they get the others back. That ends at the price which counts every
//! loan in full, so money that has left earns no interest. Nor does it bear a loan that is drawn later.
//!
//! Every valuation visits them all, so there are only so many places. Those who find none share one, as a
//! *group*, which counts as one supplier. It is paid somewhat under the price, so that others can join
//! on the same terms while that moves, and gets its shares back only at the end.

use crate::defaults::WriteOff;
use crate::holdings;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::lender::{GROUPS_MAX, LEAVERS_MAX};
use kestrel_program::math::{Round, checked_mul_div, mul_div, ppm};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::Cell;
use kestrel_program::{AccountId, Atoms, Context};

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
struct Leaver {
    account: AccountId,
    paid: Atoms,
    /// The shares that it has given for that.
    shares: i128,
    /// Those that it would have given with every loan counted in full.
    least: i128,
    /// When it last left.
    time: u64,
    /// Whether it has borne a default, in whose recovery no newcomer to a group may share.
    has_borne: bool,
}

impl Leaver {
    fn is_group(&self) -> bool {
        self.account >= FIRST_GROUP
    }

    /// The shares that its money needs at this price.
    fn needs(&self, price: SharePrice) -> i128 {
        price.shares_worth(self.paid, Round::Up).max(self.least)
    }

    /// What it gets if every loan counts in full.
    fn still_due(&self) -> Atoms {
        mul_div(self.paid, self.shares - self.least, self.least.max(1), Round::Down)
    }

    fn expect(&mut self, to_come: Atoms) {
        self.least = mul_div(self.paid, self.shares, (self.paid + to_come).max(1), Round::Up);
    }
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
            !is_final && leaver.shares > leaver.least
        });
        if !returned.is_empty() || self.0.len() < count {
            LEAVERS.set(&self.0);
        }
        returned
    }

    /// The shares that groups would get back at this price, and have yet to.
    pub fn due_to_groups(&self, price: SharePrice) -> i128 {
        self.groups().map(|it| (it.shares - it.needs(price)).max(0)).sum()
    }

    pub fn has_groups(&self) -> bool {
        self.groups().next().is_some()
    }

    fn groups(&self) -> impl Iterator<Item = &Leaver> {
        self.0.iter().filter(|it| it.is_group())
    }

    /// Notes that the sender is paid for shares, of which it needs fewer at the full price. Says whether
    /// there was room.
    pub fn admit(
        &mut self,
        context: &Context,
        paid: Atoms,
        shares: i128,
        full: SharePrice,
    ) -> bool {
        let has_room = self.0.len() - self.groups().count() < LEAVERS_MAX
            || self.0.iter().any(|it| it.account == context.sender);
        if has_room {
            self.note(context.sender, context.time, (paid, shares), full);
        }
        has_room
    }

    /// The same in a group, for shares of this value. Gives what they are paid, if there was room.
    pub fn admit_to_group(
        &mut self,
        context: &Context,
        value: Atoms,
        shares: i128,
        full: SharePrice,
    ) -> Option<Atoms> {
        let offer = |it: &Leaver| (mul_div(it.paid, shares, it.shares, Round::Down), it.account);
        let offers = self.groups().filter(|it| !it.has_borne).map(offer);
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
            self.note(group, context.time, (paid, shares), full);
            holdings::join_group(context.sender, group, shares);
            paid
        })
    }

    fn note(
        &mut self,
        account: AccountId,
        time: u64,
        (paid, shares): (Atoms, i128),
        full: SharePrice,
    ) {
        let place = self.0.iter().position(|it| it.account == account).unwrap_or(self.0.len());
        self.0.resize(self.0.len().max(place + 1), Leaver { account, ..Leaver::default() });
        let (it, least) = (&mut self.0[place], full.shares_worth(paid, Round::Up).min(shares));
        (it.paid, it.shares, it.least) = (it.paid + paid, it.shares + shares, it.least + least);
        it.time = time;
        LEAVERS.set(&self.0);
    }

    /// How many left before this time.
    pub fn before(&self, time: u64) -> usize {
        self.0.iter().filter(|it| it.time < time).count()
    }

    /// A default takes from those who left after the loan was drawn, as far as they had anything to come.
    /// Gives the shares with which each bears it, beside the pool's. What it has borne is no longer to come.
    pub fn bear(&mut self, write_off: WriteOff, pool_shares: i128) -> Vec<(AccountId, i128)> {
        let ((loss, shares), mut parts) = (self.fall(write_off, pool_shares), Vec::new());
        for it in &mut self.0 {
            let (most, least) = (it.still_due(), it.least);
            if it.time < write_off.drawn {
                // The prices between which it gets shares back fall with the pool's.
                let fall = mul_div(loss, it.shares, shares, Round::Down);
                it.paid = (it.paid - fall).max(1);
                it.expect(most);
            } else if write_off.is_default {
                it.expect((most - mul_div(loss, it.shares, shares, Round::Up)).max(0));
                (it.least, it.has_borne) = (it.least.max(least), true);
                let part = mul_div(most, shares, loss.max(1), Round::Down).min(it.shares);
                parts.push((it.account, part));
            }
        }
        if !self.0.is_empty() {
            LEAVERS.set(&self.0);
        }
        parts
    }

    /// What a write-off takes off the price: this much money, for so many shares.
    fn fall(
        &self,
        WriteOff { mut amount, drawn, .. }: WriteOff,
        mut shares: i128,
    ) -> (Atoms, i128) {
        let mut bearers = Vec::with_capacity(self.0.len());
        for it in self.0.iter().filter(|it| it.time >= drawn) {
            let most = it.still_due();
            insert(&mut bearers, rank(most, it.shares), (most, it.shares));
            shares += it.shares;
        }
        for (_, (most, given)) in bearers {
            if most < mul_div(amount, given, shares, Round::Down) {
                (amount, shares) = (amount - most, shares - given);
            }
        }
        (amount, shares)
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
