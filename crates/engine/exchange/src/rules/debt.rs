//! Withdrawals while the venue is in debt. Each leaves its share with the insurance fund, which gives
//! it back once the debt is covered. So nobody gains by leaving first.
//!
//! The share leaves the account, since money that stayed there could be traded to a friend.
//! A deposit gets a credit for the share that it would leave at once, and so bears only newer debt.

use crate::limits::check;
use crate::math;
use crate::state::{ALL_MARKETS, LateMoney, Phase, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

/// The most credit for an atom. Without it, a venue that holds nothing would have no rate.
const CREDIT_RATE_MAX: i128 = 1_000_000_000;

/// What withdrawals leave behind, as a fraction of them.
#[derive(Clone, Copy)]
struct Rate {
    debt: Atoms,
    /// The money that bears it.
    base: Atoms,
}

impl Rate {
    fn of(self, amount: Atoms) -> Atoms {
        math::pro_rata(self.debt, amount, self.base)
    }
}

impl Engine {
    fn money_held(&self) -> Atoms {
        self.venue.net_deposits.max(Atoms::ZERO)
    }

    /// None without debt.
    fn debt_rate(&self) -> Option<Rate> {
        let debt = self.rules.shares_debt().then(|| self.debt()).filter(|it| *it > Atoms::ZERO)?;
        let (held, late) = (self.money_held(), self.late_money(AccountId::VENUE));
        let on_all = Rate { debt: debt + late.credit, base: held };
        // Once the debt has fallen, credits exceed their shares, and older money bears it alone.
        let is_spared = late.amount < held && on_all.of(late.amount) <= late.credit;
        Some(if is_spared { Rate { debt, base: held - late.amount } } else { on_all })
    }

    /// An account's, or the sum of all for account 0.
    fn late_money(&self, account: AccountId) -> LateMoney {
        self.late_money.get(&(account, ALL_MARKETS)).copied().unwrap_or_default()
    }

    fn add_late_money(&mut self, account: AccountId, amount: Atoms, credit: Atoms) {
        for id in [account, AccountId::VENUE] {
            let old = self.late_money(id);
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
    fn usable_credit(&self, account: AccountId, rate: Rate) -> Atoms {
        let late = self.shared_late_money(account);
        late.credit.min(rate.of(late.amount.min(self.money_held())))
    }

    /// Call it before a deposit counts in the net deposits.
    pub(super) fn note_late_money(&mut self, account: AccountId, amount: Atoms) {
        if let Some(rate) = self.debt_rate() {
            let is_bounded = rate.debt.0 / CREDIT_RATE_MAX < rate.base.0;
            let credit =
                if is_bounded { rate.of(amount) } else { Atoms(amount.0 * CREDIT_RATE_MAX) };
            self.add_late_money(account, amount, credit);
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
        self.sharing_late_money(account).into_iter().for_each(|it| self.forget_late_money(it));
        if left.min(credit) > Atoms::ZERO {
            self.add_late_money(account, left, credit);
        }
    }

    /// What a withdrawal must leave behind, if its pool can spare that too.
    pub(super) fn share_of_debt(&mut self, pool: Pool, amount: Atoms) -> Result<Atoms, Reject> {
        let Some(rate) = self.debt_rate() else { return Ok(Atoms::ZERO) };
        check(amount <= self.money_held(), Reject::VenueInDebt)?;
        let share = rate.of(amount) - self.usable_credit(self.owner(pool), rate);
        let share = share.clamp(Atoms::ZERO, self.debt());
        self.check_withdrawable(pool, amount + share).or(Err(Reject::VenueInDebt))?;
        Ok(share)
    }

    /// An account as its owner sees it, with only that as withdrawable which could leave the venue.
    pub fn account_for_owner(&self, id: AccountId) -> Result<AccountInfo, Reject> {
        let mut info = self.account(id)?;
        if let Some(rate) = self.debt_rate() {
            let (free, credit) = (info.withdrawable, self.usable_credit(id, rate));
            let most = math::pro_rata_down(free + credit, rate.base, rate.base + rate.debt);
            info.withdrawable = most.max(free - self.debt()).min(free).min(self.money_held());
        }
        Ok(info)
    }

    /// Moves an amount from an account to the fund, which then owes it. A negative one returns it.
    pub(super) fn withhold(&mut self, account: AccountId, amount: Atoms, out: &mut Output) {
        if amount != Atoms::ZERO {
            let owed = self.withheld(Some(account)) + amount;
            self.withheld.set((account, ALL_MARKETS), (owed > Atoms::ZERO).then_some(owed));
            self.venue.reserves.withheld += amount;
            self.insure(Pool::Cross(account), -amount, out);
        }
    }

    /// It waits until it can pay everyone, so that the order of the accounts does not matter.
    pub(super) fn return_withheld(&mut self, out: &mut Output) {
        let is_idle = self.withheld.is_empty() && self.late_money.is_empty();
        if is_idle || self.insurance_span()[0] < Atoms::ZERO {
            return;
        }
        while let Some((&(account, _), &owed)) = self.withheld.first_key_value()
            && self.block.work.take(Phase::Withheld)
        {
            self.withhold(account, -owed, out);
        }
        // The first row has the sums.
        while let Some(&(account, _)) = self.late_money.keys().nth(1)
            && self.block.work.take(Phase::Withheld)
        {
            self.forget_late_money(account);
        }
    }
}
