//! Returns what withdrawals have left behind beyond their part of the debt. See `docs/traders/rules.md`.
//!
//! A withdrawal pays a rate that comes from totals, and is never too low. The exact one depends on every customer, so
//! the closes search for it by Newton's method, a round through the customers for each step. Money comes back only at
//! a rate that a whole round has proven high enough.

use crate::export::Versioned;
use crate::limits::AMOUNT_MAX;
use crate::math;
use crate::state::{ALL_MARKETS, DebtRate, LateMoney, Outflow, Phase, Reckoning};
use crate::{Engine, Output};
use kestrel_types::*;

/// An excess comes back once it is this much, or a thousandth of what is withheld.
const WORTH_RETURNING: Atoms = Atoms(10_i128.pow(Atoms::DECIMALS));

impl LateMoney {
    /// What it is spared at a rate, and what that adds to the debt and to its base.
    fn relief(self, rate: DebtRate) -> (Atoms, [Atoms; 2]) {
        match rate.of(self.amount) {
            whole if whole <= self.credit => (whole, [Atoms::ZERO, -self.amount]),
            _ => (self.credit, [self.credit, Atoms::ZERO]),
        }
    }
}

impl Outflow {
    fn part_of_debt(self, rate: DebtRate) -> Atoms {
        (rate.of(self.withdrawn) - self.late.relief(rate).0).max(Atoms::ZERO)
    }
}

fn plus(first: [Atoms; 2], second: [Atoms; 2]) -> [Atoms; 2] {
    [first[0] + second[0], first[1] + second[1]]
}

impl Engine {
    fn reckoning(&self) -> Option<Reckoning> {
        self.reckoning.get(&(AccountId::VENUE, ALL_MARKETS)).map(|it| it.0)
    }

    pub(super) fn set_reckoning(&mut self, new: Option<Reckoning>) {
        if new != self.reckoning() {
            self.reckoning.set((AccountId::VENUE, ALL_MARKETS), new.map(Versioned));
        }
    }

    /// Call it when the exact rate may rise although the shortfall does not. Nothing comes back until a new one is proven.
    pub(super) fn reckon_anew(&mut self) {
        let anew =
            |it: Reckoning| Reckoning { trial: it.trial, proven: it.proven, ..<_>::default() };
        self.set_reckoning(self.reckoning().map(anew));
    }

    pub(super) fn outflow(&self, customer: AccountId) -> Outflow {
        self.outflows.get(&(customer, ALL_MARKETS)).map(|it| it.0).unwrap_or_default()
    }

    pub(super) fn change_outflow(
        &mut self,
        customer: AccountId,
        change: impl FnOnce(&mut Outflow),
    ) {
        let (old, mut new) = (self.outflow(customer), self.outflow(customer));
        change(&mut new);
        if new != old {
            self.outflows.set((customer, ALL_MARKETS), Versioned::stored(new));
        }
    }

    /// What the fund lacks to return all shares, at the worst of any doubted prices.
    pub(super) fn shortfall(&self) -> Atoms {
        (-self.insurance_span()[0]).max(Atoms::ZERO)
    }

    /// A rate that allows for the shares that have yet to come back, while there may be any.
    pub(super) fn rate_before_returns(&self) -> Option<DebtRate> {
        let reckoning = self.reckoning().filter(|_| self.withheld(None) > Atoms::ZERO)?;
        (self.shortfall() > Atoms::ZERO).then_some(reckoning.proven)
    }

    /// What a customer adds to the debt and to its base, near a rate.
    fn terms_of(&self, customer: AccountId, rate: DebtRate) -> [Atoms; 2] {
        let (outflow, withheld) = (self.outflow(customer), self.withheld(Some(customer)));
        // Once it withdraws the rest of its late money, that counts together with what it has used.
        let (kept, used) = (self.late_money(customer), outflow.late);
        let all =
            LateMoney { amount: kept.amount + used.amount, credit: kept.credit + used.credit };
        let [(relief, of_kept), (whole_relief, of_all)] = [kept, all].map(|it| it.relief(rate));
        let has_overpaid = withheld - rate.of(outflow.withdrawn) + whole_relief >= relief;
        if has_overpaid { plus(of_all, [withheld, outflow.withdrawn]) } else { of_kept }
    }

    /// Changes a customer's rows, and keeps the round's sums true.
    pub(super) fn recounting(&mut self, customer: AccountId, change: impl FnOnce(&mut Self)) {
        let Some(round) = self.reckoning().filter(|it| customer < it.next) else {
            return change(self);
        };
        let before = self.terms_of(customer, round.trial).map(|it| -it);
        change(self);
        let sums = plus(round.sums, plus(before, self.terms_of(customer, round.trial)));
        self.set_reckoning(Some(Reckoning { sums, ..round }));
    }

    /// Notes a withdrawal that has met a rate, and has used up some late money.
    pub(super) fn note_withdrawn(
        &mut self,
        customer: AccountId,
        amount: Atoms,
        used: LateMoney,
        rate: DebtRate,
    ) {
        self.recounting(customer, |this| {
            this.change_outflow(customer, |it| {
                it.withdrawn += amount;
                it.late.amount += used.amount;
                it.late.credit += used.credit;
            });
        });
        let round = self.reckoning().unwrap_or_default();
        if self.shortfall() > round.proven_for {
            // No round has caught up with the debt, and a cover must not lower the rate before one has.
            self.set_reckoning(Some(Reckoning {
                proven: rate.bounded(),
                proven_for: Atoms::ZERO,
                ..round
            }));
        }
    }

    /// Notes money that goes to another account or a program, or that comes from an account if it is negative.
    #[inline]
    pub(super) fn note_away(&mut self, account: AccountId, amount: Atoms) {
        if self.late_money.is_empty() || !self.rules.returns_excess_shares() {
            return;
        }
        let customer = self.controls.head_of(account);
        if self.late_money.has_any_of(customer) && customer != AccountId::VENUE {
            self.change_outflow(customer, |it| it.away = (it.away + amount).max(Atoms::ZERO));
        }
    }

    /// Notes money that the venue holds for an account and will give back. If negative, it has been given back or spent.
    #[inline]
    pub fn note_escrow(&mut self, account: AccountId, amount: Atoms) {
        if !self.late_money.is_empty() && self.rules.reckons_every_flow() {
            self.note_away(account, amount);
        }
    }

    /// A close's part of a round. Call it while the fund has a shortfall.
    pub(super) fn reckon(&mut self, out: &mut Output) {
        let (mut round, shortfall) = (self.reckoning().unwrap_or_default(), self.shortfall());
        while let Some(customer) = self.first_to_reckon(round.next) {
            if !self.block.work.take(Phase::Reckoning) {
                return self.set_reckoning(Some(round));
            }
            self.drop_lost_credit(customer);
            if shortfall <= round.proven_for {
                self.return_excess(customer, round.proven, out);
            }
            round.sums = plus(round.sums, self.terms_of(customer, round.trial));
            round.next = AccountId(customer.0 + 1);
        }
        self.set_reckoning(Some(self.next_round(round, shortfall)));
    }

    fn first_to_reckon(&self, from: AccountId) -> Option<AccountId> {
        // The first row of late money has the sums.
        let late = self.late_money.range((from.max(AccountId(1)), ALL_MARKETS)..).next();
        let left = self.outflows.range((from, ALL_MARKETS)..).next();
        late.map(|it| it.0.0).into_iter().chain(left.map(|it| it.0.0)).min()
    }

    /// What a customer has in its accounts, or may yet get back.
    pub(super) fn at_hand(&self, customer: AccountId) -> Atoms {
        let accounts = self.controls.family_of(customer).filter_map(|it| self.account(it).ok());
        let held = accounts.map(|it| it.total_collateral().max(it.total_equity()).max(Atoms::ZERO));
        held.sum::<Atoms>() + self.outflow(customer).away
    }

    /// A credit for money that is gone could never be used, and would raise everybody else's rate for good.
    fn drop_lost_credit(&mut self, customer: AccountId) {
        let late = self.late_money(customer);
        if late.amount == Atoms::ZERO {
            return;
        }
        // It may have to fetch what it owes.
        let left = self.at_hand(customer) + self.arrears(customer).struck;
        if left < late.amount {
            let credit = math::pro_rata(late.credit, left, late.amount);
            self.add_late_money(customer, left - late.amount, credit - late.credit);
        }
    }

    fn return_excess(&mut self, customer: AccountId, rate: DebtRate, out: &mut Output) {
        let withheld = self.withheld(Some(customer));
        let excess = withheld - self.outflow(customer).part_of_debt(rate);
        if excess >= WORTH_RETURNING.min(Atoms(withheld.0 / 1_000)) {
            self.withhold(customer, -excess, out);
        }
    }

    fn next_round(&self, done: Reckoning, shortfall: Atoms) -> Reckoning {
        let debt = (shortfall - self.withheld(None) + done.sums[0]).max(Atoms::ZERO);
        let base = self.money_held() + done.sums[1];
        let anew = Reckoning { next: AccountId::default(), sums: [Atoms::ZERO; 2], ..done };
        if base <= Atoms::ZERO {
            // No money bears so low a rate, so it starts again from above.
            let debt = shortfall + self.late_credit();
            return Reckoning {
                trial: DebtRate { debt, base: self.money_held() }.bounded(),
                ..anew
            };
        }
        let [tried, proven] = [done.trial, done.proven].map(|it| it.of(base));
        let trial = |debt| DebtRate { debt, base }.bounded();
        if tried >= debt {
            Reckoning { trial: trial(debt), proven: done.trial, proven_for: shortfall, ..anew }
        } else if shortfall <= done.proven_for && tried < proven {
            // Newton's steps could leap to and fro across the exact rate for ever.
            Reckoning { trial: trial(debt.min(Atoms((tried.0 + proven.0 + 1) / 2))), ..anew }
        } else {
            Reckoning { trial: trial(debt), ..anew }
        }
    }

    /// Earlier rules kept neither what was withdrawn nor where late money went. So each share counts as left at the
    /// present rate, and no late money as lost.
    pub(crate) fn inherit_shares(&mut self) {
        let rate = self.debt_rate().unwrap_or_default().bounded();
        for (account, withheld) in Vec::from_iter(self.withheld.iter().map(|it| (it.0.0, *it.1))) {
            let withdrawn = match rate.of(AMOUNT_MAX) > withheld {
                true => math::pro_rata(withheld, rate.base, rate.debt),
                false => AMOUNT_MAX,
            };
            self.change_outflow(account, |it| it.withdrawn = withdrawn);
        }
        // The first row has the sums.
        for (account, late) in
            Vec::from_iter(self.late_money.iter().skip(1).map(|it| (it.0.0, *it.1)))
        {
            let customer = self.controls.head_of(account);
            self.add_late_money(account, -late.amount, -late.credit);
            self.add_late_money(customer, late.amount, late.credit);
            self.change_outflow(customer, |it| it.away += late.amount);
        }
    }
}
