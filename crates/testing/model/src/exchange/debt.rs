//! The share of the venue's debt that a withdrawal leaves behind, as `docs/traders/rules.md` gives it.

use super::*;
use num_bigint::BigInt;

const RETURNS_MAX: usize = 2_000;
pub const RATE_MAX: i128 = 1_000_000_000;

/// What an account deposited while there was debt, and the share of older debt that this is spared.
#[derive(Clone, Copy, Debug, Default)]
pub struct Late {
    pub money: i128,
    pub credit: i128,
}

impl Late {
    pub fn inherited((money, credit): (i128, i128)) -> Self {
        Self { money, credit }
    }
}

/// `floor(amount × part / whole)`, where nothing is negative.
fn part_of(amount: i128, part: i128, whole: i128) -> i128 {
    (BigInt::from(amount) * part / whole.max(1)).try_into().expect("it is a part")
}

impl Exchange {
    fn debt(&self) -> i128 {
        (-self.insurance()).max(0)
    }

    /// The proven rate, while it is above that of the totals by a whole atom on the latter's base.
    fn higher_rate(&self) -> Option<(i128, i128)> {
        let (proven, held) = (self.fund.reckoning?.proven, self.net_deposits.max(0));
        let (part, whole) = if self.debt() == 0 { (0, held) } else { self.rate_of_totals() };
        (self.may_return_shares() && part_of(proven.0, whole, proven.1) > part).then_some(proven)
    }

    fn may_return_shares(&self) -> bool {
        self.fund.reckoning.is_some() && self.withheld(None) > 0 && self.shortfall() > 0
    }

    /// It is 0 only if withdrawals are free.
    fn share_max(&self) -> i128 {
        let has_rate = self.debt() > 0 || self.higher_rate().is_some();
        if has_rate && self.may_return_shares() { self.shortfall() } else { self.debt() }
    }

    /// What a withdrawal leaves for each atom, as a fraction.
    pub(super) fn rate(&self) -> (i128, i128) {
        self.higher_rate().unwrap_or_else(|| self.rate_of_totals())
    }

    fn rate_of_totals(&self) -> (i128, i128) {
        let sum = |of: fn(&Late) -> i128| self.fund.late.values().map(of).sum::<i128>();
        let (debt, held) = (self.debt(), self.net_deposits.max(0));
        let (of_all, of_early) =
            ((debt + sum(|it| it.credit), held), (debt, held - sum(|it| it.money)));
        if debt == 0 {
            (0, 1)
        } else if of_early.1 > 0
            && BigInt::from(of_early.0) * of_all.1 < BigInt::from(of_all.0) * of_early.1
        {
            of_early
        } else {
            of_all
        }
    }

    /// A family has it in common.
    pub(super) fn late_of(&self, who: AccountId) -> Late {
        self.fund.late.get(&self.head_of(who)).copied().unwrap_or_default()
    }

    fn usable_credit(&self, who: AccountId) -> i128 {
        let (Late { money, credit }, (part, whole)) = (self.late_of(who), self.rate());
        credit.min(pro_rata(money.min(self.net_deposits.max(0)), part, whole))
    }

    pub fn deposit(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        if self.share_max() > 0 && amount > 0 {
            let (part, whole) = reckoning::capped(self.rate());
            let late = self.fund.late.entry(self.head_of(who)).or_default();
            late.money += amount;
            late.credit += pro_rata(amount, part, whole);
        }
        self.bring_in(who, amount, reason);
    }

    /// Takes money out of an account and the venue, late money first.
    pub fn take_out(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        let ((part, whole), credit) = (self.rate(), self.usable_credit(who));
        let (late, head) = (self.late_of(who), self.head_of(who));
        self.fund.late.retain(|it, _| amount == 0 || *it != head);
        if amount > 0 && amount <= self.net_deposits {
            let late =
                Late { money: late.money - amount, credit: credit - part_of(amount, part, whole) };
            self.fund.late.extend((late.money > 0 && late.credit > 0).then_some((head, late)));
        }
        self.bring_in(who, -amount, reason);
    }

    pub fn check_can_pay(&self, who: AccountId, amount: i128) -> Result<(), Reject> {
        check_amount(amount)?;
        need(!self.fund.is_behind, Reject::LiquidationsPending)?;
        self.check_withdrawable(who, Pool::Cross, amount)
    }

    pub fn pay_out(
        &mut self,
        who: AccountId,
        amount: i128,
        reason: TransferReason,
    ) -> Result<(), Reject> {
        self.check_can_pay(who, amount)?;
        let (most, late) = (self.share_max(), self.late_of(who));
        need(most == 0 || amount <= self.net_deposits, Reject::VenueInDebt)?;
        let ((part, whole), credit) = (self.rate(), self.usable_credit(who));
        let left = (pro_rata(amount, part, whole) - credit).clamp(0, most);
        self.check_withdrawable(who, Pool::Cross, amount + left).or(Err(Reject::VenueInDebt))?;
        self.tell(who, Event::Done);
        self.take_out(who, amount, reason);
        if most > 0 {
            self.note_withdrawn(who, amount, late, (part, whole));
        }
        if left > 0 {
            self.insure(who, Pool::Cross, -left);
            *self.fund.withheld.entry(who).or_default() += left;
        }
        Ok(())
    }

    /// What the fund has withheld from an account, or from all.
    pub fn withheld(&self, from: Option<AccountId>) -> i128 {
        let all = self.fund.withheld.iter();
        all.filter(|(who, _)| from.is_none_or(|it| it == **who)).map(|(_, amount)| amount).sum()
    }

    pub(super) fn return_what_is_withheld(&mut self) {
        if self.shortfall() > 0 {
            return self.reckon();
        }
        self.fund.reckoning = None;
        for _ in 0..self.budget(RETURNS_MAX) {
            if let Some((who, amount)) = self.fund.withheld.pop_first() {
                self.insure(who, Pool::Cross, amount);
                self.fund.withdrawn.remove(&who);
            } else if self.fund.late.pop_first().is_none() {
                let Some(who) = self.first_customer_from(AccountId(0)) else { break };
                self.fund.withdrawn.remove(&who);
                self.fund.away.remove(&who);
            }
        }
    }

    /// An account as a client's query shows it, with what could leave the venue.
    pub fn less_its_share(&self, who: AccountId) -> Option<AccountInfo> {
        let mut info = self.account_info(who)?;
        if self.withdrawals.owed_by(who) > 0 {
            info.withdrawable = Atoms::ZERO;
        }
        if let debt @ 1.. = self.share_max() {
            let (all, (part, whole)) = (info.withdrawable.0, self.rate());
            let most = part_of(all + self.usable_credit(who), whole, whole + part).max(all - debt);
            info.withdrawable = Atoms(most.min(all).min(self.net_deposits.max(0)));
        }
        Some(info)
    }
}
