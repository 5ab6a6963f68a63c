//! Withdrawals while the venue is in debt. Each leaves its share with the insurance fund, which gives
//! it back [as the debt falls](super::reckoning). So nobody gains by leaving first.
//!
//! The share leaves the account, since money that stayed there could be traded to a friend.
//! A deposit gets a credit for the share that it would leave at once, and so bears only newer debt.
//!
//! Fees bear their part like any money, so the venue's own account counts as one more customer.

use crate::limits::check;
use crate::math;
use crate::state::{ALL_MARKETS, DebtRate, LateMoney, Outflow, Phase, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    pub(super) fn money_held(&self) -> Atoms {
        self.venue.net_deposits.max(Atoms::ZERO)
    }

    /// None without debt.
    pub(super) fn debt_rate(&self) -> Option<DebtRate> {
        self.terms_of_leaving().map(|it| it.0)
    }

    /// The rate, and the largest share.
    fn terms_of_leaving(&self) -> Option<(DebtRate, Atoms)> {
        let of_totals = self.rate_of_totals();
        let DebtRate { debt, base } =
            of_totals.unwrap_or(DebtRate { debt: Atoms::ZERO, base: self.money_held() });
        let Some(proven) = self.rate_before_returns() else {
            return of_totals.map(|it| (it, self.debt()));
        };
        let is_higher = math::pro_rata_down(proven.debt, base, proven.base) > debt;
        (if is_higher { Some(proven) } else { of_totals }).map(|it| (it, self.shortfall()))
    }

    fn rate_of_totals(&self) -> Option<DebtRate> {
        let debt = self.rules.shares_debt().then(|| self.debt()).filter(|it| *it > Atoms::ZERO)?;
        let (held, late) = (self.money_held(), self.all_late_money());
        let on_all = DebtRate { debt: debt + late.credit, base: held };
        // Once the debt has fallen, credits exceed their shares, and older money bears it alone.
        let is_spared = late.amount < held && on_all.of(late.amount) <= late.credit;
        Some(if is_spared { DebtRate { debt, base: held - late.amount } } else { on_all })
    }

    fn late_row(&self, account: AccountId) -> LateMoney {
        self.late_money.get(&(account, ALL_MARKETS)).copied().unwrap_or_default()
    }

    pub(super) fn all_late_money(&self) -> LateMoney {
        self.late_row(AccountId::VENUE)
    }

    pub(super) fn late_money(&self, account: AccountId) -> LateMoney {
        if account == AccountId::VENUE { LateMoney::default() } else { self.late_row(account) }
    }

    /// The sum of all late money's credits. A deposit raises it by its own.
    pub fn late_credit(&self) -> Atoms {
        self.all_late_money().credit
    }

    /// Whether anybody has late money, or has withdrawn during the present debt.
    pub fn is_reckoning(&self) -> bool {
        !(self.withheld.is_empty() && self.late_money.is_empty() && self.outflows.is_empty())
    }

    /// Whether the venue is in debt, or has yet to return shares or forget late money.
    pub fn is_in_debt(&self) -> bool {
        self.is_reckoning() || self.debt_rate().is_some()
    }

    pub(super) fn add_late_money(&mut self, account: AccountId, amount: Atoms, credit: Atoms) {
        for id in [account, AccountId::VENUE] {
            let old = self.late_row(id);
            let new = LateMoney { amount: old.amount + amount, credit: old.credit + credit };
            self.late_money.set((id, ALL_MARKETS), (new.amount > Atoms::ZERO).then_some(new));
        }
    }

    /// The accounts that have their late money in common with this one.
    fn sharing_late_money(&self, account: AccountId) -> Vec<AccountId> {
        match self.rules.reaches_all_pools() {
            true => self.controls.family_of(account).collect(),
            false => vec![account],
        }
    }

    /// The account whose row gets the late money of this one.
    fn holder_of_late_money(&self, account: AccountId) -> AccountId {
        if self.rules.returns_excess_shares() { self.controls.head_of(account) } else { account }
    }

    fn shared_late_money(&self, account: AccountId) -> LateMoney {
        let all = self.sharing_late_money(account).into_iter().map(|it| self.late_money(it));
        all.fold(LateMoney::default(), |sum, it| LateMoney {
            amount: sum.amount + it.amount,
            credit: sum.credit + it.credit,
        })
    }

    fn forget_late_money(&mut self, account: AccountId) {
        let LateMoney { amount, credit } = self.late_money(account);
        self.add_late_money(account, -amount, -credit);
    }

    /// A credit pays no share of older money.
    fn usable_credit(&self, account: AccountId, rate: DebtRate) -> Atoms {
        let late = self.shared_late_money(account);
        late.credit.min(rate.of(late.amount.min(self.money_held())))
    }

    /// Call it before a deposit counts in the net deposits.
    pub(super) fn note_late_money(&mut self, account: AccountId, amount: Atoms) {
        if let Some(rate) = self.debt_rate() {
            let (holder, credit) = (self.holder_of_late_money(account), rate.bounded().of(amount));
            self.recounting(holder, |this| this.add_late_money(holder, amount, credit));
        }
    }

    /// Call it before money that leaves an account comes off the net deposits.
    pub(super) fn use_late_money(&mut self, account: AccountId, amount: Atoms) {
        let late = self.shared_late_money(account).amount;
        if late == Atoms::ZERO {
            return;
        }
        let left = late - amount;
        let rate = self.debt_rate().filter(|_| amount <= self.money_held());
        // Rounding down lets it leave whole in any number of pieces.
        let credit = rate.map_or(Atoms::ZERO, |rate| {
            self.usable_credit(account, rate) - math::pro_rata_down(rate.debt, amount, rate.base)
        });
        let holder = self.holder_of_late_money(account);
        self.recounting(holder, |this| {
            this.sharing_late_money(account).into_iter().for_each(|it| this.forget_late_money(it));
            if left.min(credit) > Atoms::ZERO {
                this.add_late_money(holder, left, credit);
            }
        });
    }

    /// The same for a withdrawal, of whose share a part may later come back.
    fn count_withdrawal(&mut self, account: AccountId, amount: Atoms) {
        let (rate, before) = (self.debt_rate(), self.late_money(account));
        self.use_late_money(account, amount);
        if let Some(rate) = rate.filter(|_| self.rules.returns_excess_shares()) {
            let left = self.late_money(account);
            let used = LateMoney {
                amount: before.amount - left.amount,
                credit: before.credit - left.credit,
            };
            self.note_withdrawn(account, amount, used, rate);
        }
    }

    /// What a withdrawal must leave behind, if its pool can spare that too.
    pub(super) fn share_of_debt(&mut self, pool: Pool, amount: Atoms) -> Result<Atoms, Reject> {
        if self.terms_of_leaving().is_none() {
            return Ok(Atoms::ZERO);
        }
        check(amount <= self.money_held(), Reject::VenueInDebt)?;
        let share = self.share_of(self.owner(pool), amount);
        self.check_withdrawable(pool, amount + share).or(Err(Reject::VenueInDebt))?;
        Ok(share)
    }

    /// For an amount that the venue holds.
    pub(super) fn share_of(&self, account: AccountId, amount: Atoms) -> Atoms {
        self.terms_of_leaving().map_or(Atoms::ZERO, |(rate, most)| {
            (rate.of(amount) - self.usable_credit(account, rate)).clamp(Atoms::ZERO, most)
        })
    }

    /// The most that can leave the venue if it and its share must come out of `free`.
    pub(super) fn most_to_leave(&self, account: AccountId, free: Atoms) -> Atoms {
        let Some((rate, share_max)) = self.terms_of_leaving() else { return free };
        let credit = self.usable_credit(account, rate);
        let most = math::pro_rata_down(free + credit, rate.base, rate.base + rate.debt);
        most.max(free - share_max).min(free).min(self.money_held())
    }

    /// Books money that leaves the venue, once the caller has taken it from its pool or from the fees. The share comes
    /// from `payer`'s cross pool.
    pub(super) fn let_leave(
        &mut self,
        [customer, payer]: [AccountId; 2],
        [amount, share]: [Atoms; 2],
        out: &mut Output,
    ) {
        self.count_withdrawal(customer, amount);
        self.venue.net_deposits -= amount;
        self.recounting(customer, |this| this.withhold_from([customer, payer], share, out));
    }

    /// Books fees that have been taken out. Their share is at most the fees that are `left`.
    pub(super) fn let_fees_leave(&mut self, amount: Atoms, left: Atoms) {
        if !self.rules.reckons_every_flow() || amount > self.money_held() {
            return self.venue.net_deposits -= amount;
        }
        let share = self.share_of(AccountId::VENUE, amount).min(left.max(Atoms::ZERO));
        self.let_leave([AccountId::VENUE; 2], [amount, share], &mut Output::default());
    }

    /// An account as its owner sees it, with only that as withdrawable which could leave the venue.
    pub fn account_for_owner(&self, id: AccountId) -> Result<AccountInfo, Reject> {
        let mut info = self.account(id)?;
        if self.owes(id) && self.rules.pulls_debtors_quotes() {
            info.withdrawable = Atoms::ZERO;
        }
        info.withdrawable = self.most_to_leave(id, info.withdrawable);
        Ok(info)
    }

    /// Moves an amount from an account to the fund, which then owes it. A negative one returns it.
    pub(super) fn withhold(&mut self, account: AccountId, amount: Atoms, out: &mut Output) {
        self.withhold_from([account; 2], amount, out);
    }

    fn withhold_from(&mut self, [account, payer]: [AccountId; 2], amount: Atoms, out: &mut Output) {
        if amount == Atoms::ZERO {
            return;
        }
        let owed = self.withheld(Some(account)) + amount;
        self.withheld.set((account, ALL_MARKETS), (owed > Atoms::ZERO).then_some(owed));
        self.venue.reserves.withheld += amount;
        if account == AccountId::VENUE {
            self.venue.fees -= amount;
            self.venue.insurance += amount;
        } else {
            self.insure(Pool::Cross(payer), -amount, out);
        }
    }

    pub(super) fn return_withheld(&mut self, out: &mut Output) {
        if !self.arrears.is_empty() && self.shortfall() == Atoms::ZERO {
            let debtors = Vec::from_iter(self.arrears.keys().copied());
            debtors.into_iter().for_each(|it| self.arrears.set(it, None));
        }
        if !self.is_reckoning() {
            self.set_reckoning(None);
        } else if self.shortfall() == Atoms::ZERO {
            self.return_all_shares(out);
        } else if self.rules.returns_excess_shares() && !self.venue.fund.is_behind {
            self.reckon(out);
        }
    }

    fn return_all_shares(&mut self, out: &mut Output) {
        self.set_reckoning(None);
        while let Some((&(account, _), &owed)) = self.withheld.first_key_value()
            && self.block.work.take(Phase::Withheld)
        {
            self.withhold(account, -owed, out);
            self.change_outflow(account, |it| {
                *it = Outflow { away: it.away, ..Outflow::default() }
            });
        }
        // The first row has the sums.
        while let Some(&(account, _)) = self.late_money.keys().nth(1)
            && self.block.work.take(Phase::Withheld)
        {
            self.forget_late_money(account);
        }
        while let Some(&key) = self.outflows.keys().next()
            && self.block.work.take(Phase::Withheld)
        {
            self.outflows.set(key, None);
        }
    }
}
