//! The rounds that find the exact rate of the venue's debt, and what they return, as `docs/traders/rules.md` gives them.

use super::debt::{Late, RATE_MAX};
use super::*;

const CUSTOMERS_MAX: usize = 500;
const AMOUNT_MAX: i128 = 10_i128.pow(24);

type Rate = (i128, i128);

#[derive(Clone, Copy, Debug)]
pub struct Reckoning {
    trial: Rate,
    next: AccountId,
    pub proven: Rate,
    proven_for: i128,
}

impl Reckoning {
    pub fn inherited(row: (Rate, AccountId, [i128; 2], Rate, i128)) -> Self {
        let (trial, next, _sums, proven, proven_for) = row;
        Self { trial, next, proven, proven_for }
    }
}

const FIRST: Reckoning =
    Reckoning { trial: (0, 1), next: AccountId(0), proven: (0, 1), proven_for: 0 };

pub fn capped((part, whole): Rate) -> Rate {
    if part / RATE_MAX >= whole { (RATE_MAX, 1) } else { (part, whole) }
}

pub fn at((part, whole): Rate, amount: i128) -> i128 {
    pro_rata(amount, part, whole)
}

fn relief(late: Late, rate: Rate) -> i128 {
    late.credit.min(at(rate, late.money))
}

impl Exchange {
    pub(super) fn shortfall(&self) -> i128 {
        (-self.insurance_seen()[0]).max(0)
    }

    /// Call it after a withdrawal, with the late money that its account had before.
    pub(super) fn note_withdrawn(&mut self, who: AccountId, amount: i128, had: Late, rate: Rate) {
        let (has, round) = (self.late_of(who), self.fund.reckoning.unwrap_or(FIRST));
        let (withdrawn, used) = self.fund.withdrawn.entry(who).or_default();
        *withdrawn += amount;
        used.money += had.money - has.money;
        used.credit += had.credit - has.credit;
        if self.shortfall() > round.proven_for {
            self.fund.reckoning = Some(Reckoning { proven: capped(rate), proven_for: 0, ..round });
        }
    }

    /// Notes a payment to an account, a program or an escrow. One from an account or an escrow is negative.
    pub fn note_away(&mut self, who: AccountId, amount: i128) {
        if self.late_of(who).money > 0 {
            let away = self.fund.away.entry(self.head_of(who)).or_default();
            *away = (*away + amount).max(0);
            self.fund.away.retain(|_, it| *it > 0);
        }
    }

    pub(super) fn reckon_anew(&mut self) {
        let anew = |it| Reckoning { next: AccountId(0), proven_for: 0, ..it };
        self.fund.reckoning = self.fund.reckoning.map(anew);
    }

    fn customers(&self) -> impl Iterator<Item = AccountId> {
        let waterfall::Fund { late, withdrawn, away, .. } = &self.fund;
        let all = late.keys().chain(withdrawn.keys()).chain(away.keys()).copied();
        std::collections::BTreeSet::from_iter(all).into_iter()
    }

    pub(super) fn first_customer_from(&self, from: AccountId) -> Option<AccountId> {
        self.customers().find(|it| *it >= from)
    }

    /// A customer's part of the debt for what it has withdrawn.
    fn part_of_debt(&self, who: AccountId, rate: Rate) -> i128 {
        let (withdrawn, used) = self.fund.withdrawn.get(&who).copied().unwrap_or_default();
        (at(rate, withdrawn) - relief(used, rate)).max(0)
    }

    pub(super) fn reckon(&mut self) {
        if self.first_customer_from(AccountId(0)).is_none() {
            return self.fund.reckoning = None;
        } else if self.fund.is_behind {
            return;
        }
        let mut round = self.fund.reckoning.unwrap_or(FIRST);
        let left = Vec::from_iter(self.customers().filter(|it| *it >= round.next));
        for &who in left.iter().take(self.budget(CUSTOMERS_MAX)) {
            self.cut_late_money(who);
            let withheld = self.withheld(Some(who));
            let excess = withheld - self.part_of_debt(who, round.proven);
            let is_worth_it = excess >= MILLION.min(withheld / 1_000).max(1);
            if is_worth_it && self.shortfall() <= round.proven_for {
                self.withhold([who; 2], -excess);
            }
            round.next = AccountId(who.0 + 1);
        }
        let has_ended = left.len() <= self.budget(CUSTOMERS_MAX);
        self.fund.reckoning = Some(if has_ended { self.after(round) } else { round });
    }

    pub(super) fn at_hand(&self, who: AccountId) -> i128 {
        let accounts =
            self.with_sub_accounts(who).into_iter().filter_map(|it| self.account_info(it));
        let held: i128 =
            accounts.map(|it| it.total_collateral().max(it.total_equity()).0.max(0)).sum();
        held + self.fund.away.get(&who).unwrap_or(&0)
    }

    fn cut_late_money(&mut self, who: AccountId) {
        let (late, money) =
            (self.late_of(who), self.at_hand(who) + self.fund.struck.get(&who).unwrap_or(&0));
        if money < late.money {
            self.fund
                .late
                .insert(who, Late { money, credit: pro_rata(late.credit, money, late.money) });
            self.fund.late.retain(|_, it| it.money > 0);
        }
    }

    /// The rate that solves the equation, if each `min` and `max` in it chooses as it does at this one.
    fn solved_near(&self, rate: Rate) -> Rate {
        let (mut debt, mut base) =
            (self.shortfall() - self.withheld(None), self.net_deposits.max(0));
        for who in self.customers() {
            let (withdrawn, used) = self.fund.withdrawn.get(&who).copied().unwrap_or_default();
            let (mut late, withheld) = (self.late_of(who), self.withheld(Some(who)));
            let all = Late { money: late.money + used.money, credit: late.credit + used.credit };
            if withheld - at(rate, withdrawn) + relief(all, rate) >= relief(late, rate) {
                (debt, base, late) = (debt + withheld, base + withdrawn, all);
            }
            if at(rate, late.money) <= late.credit {
                base -= late.money
            } else {
                debt += late.credit
            }
        }
        (debt.max(0), base)
    }

    fn after(&self, round: Reckoning) -> Reckoning {
        let ((debt, base), shortfall) = (self.solved_near(round.trial), self.shortfall());
        let mut next = Reckoning { trial: capped((debt, base)), next: AccountId(0), ..round };
        if base <= 0 {
            let credits: i128 = self.fund.late.values().map(|it| it.credit).sum();
            next.trial = capped((shortfall + credits, self.net_deposits.max(0)));
        } else if at(round.trial, base) >= debt {
            (next.proven, next.proven_for) = (round.trial, shortfall);
        } else if shortfall <= round.proven_for && at(round.trial, base) < at(round.proven, base) {
            let halfway = ceil(at(round.trial, base) + at(round.proven, base), 2);
            next.trial = capped((debt.min(halfway), base));
        }
        next
    }

    /// Shares from before rules 7 count as left at the present rate, and late money as away.
    pub(super) fn inherit_shares(&mut self) {
        let rate @ (part, whole) = capped(self.rate());
        for (&who, &share) in &self.fund.withheld {
            let is_known = at(rate, AMOUNT_MAX) > share;
            let withdrawn = if is_known { pro_rata(share, whole, part) } else { AMOUNT_MAX };
            self.fund.withdrawn.insert(who, (withdrawn, Late::default()));
        }
        for (who, Late { money, credit }) in std::mem::take(&mut self.fund.late) {
            let late = self.fund.late.entry(self.head_of(who)).or_default();
            (late.money, late.credit) = (late.money + money, late.credit + credit);
            *self.fund.away.entry(self.head_of(who)).or_default() += money;
        }
    }
}
