//! The share of the venue's debt that a withdrawal leaves behind, as `docs/traders/rules.md` gives it.

use super::*;
use num_bigint::BigInt;

const RETURNS_MAX: usize = 2_000;
const RATE_MAX: i128 = 1_000_000_000;

/// What an account deposited while there was debt, and the share of older debt that this is spared.
#[derive(Clone, Copy, Debug, Default)]
pub struct Late {
    money: i128,
    credit: i128,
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

    /// What a withdrawal leaves for each atom, as a fraction.
    fn rate(&self) -> (i128, i128) {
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
    fn late_of(&self, who: AccountId) -> Late {
        let all = || self.fund.late.iter().filter(|it| self.are_kin(*it.0, who)).map(|it| it.1);
        Late { money: all().map(|it| it.money).sum(), credit: all().map(|it| it.credit).sum() }
    }

    fn usable_credit(&self, who: AccountId) -> i128 {
        let (Late { money, credit }, (part, whole)) = (self.late_of(who), self.rate());
        credit.min(pro_rata(money.min(self.net_deposits.max(0)), part, whole))
    }

    pub fn deposit(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        if self.debt() > 0 && amount > 0 {
            let (part, whole) = self.rate();
            let is_capped = BigInt::from(part) >= BigInt::from(whole) * RATE_MAX;
            let late = self.fund.late.entry(who).or_default();
            late.money += amount;
            late.credit +=
                if is_capped { amount * RATE_MAX } else { pro_rata(amount, part, whole) };
        }
        self.bring_in(who, amount, reason);
    }

    /// Takes money out of an account and the venue, late money first.
    pub fn take_out(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        let ((part, whole), credit) = (self.rate(), self.usable_credit(who));
        let (late, family) =
            (self.late_of(who), self.with_sub_accounts(self.master(who).unwrap_or(who)));
        self.fund.late.retain(|it, _| amount == 0 || !family.contains(it));
        if amount > 0 && amount <= self.net_deposits {
            let late =
                Late { money: late.money - amount, credit: credit - part_of(amount, part, whole) };
            self.fund.late.extend((late.money > 0 && late.credit > 0).then_some((who, late)));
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
        need(self.debt() == 0 || amount <= self.net_deposits, Reject::VenueInDebt)?;
        let ((part, whole), credit) = (self.rate(), self.usable_credit(who));
        let left = (pro_rata(amount, part, whole) - credit).clamp(0, self.debt());
        self.check_withdrawable(who, Pool::Cross, amount + left).or(Err(Reject::VenueInDebt))?;
        self.tell(who, Event::Done);
        self.take_out(who, amount, reason);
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
        if self.insurance_seen()[0] >= 0 {
            for _ in 0..self.budget(RETURNS_MAX) {
                if let Some((who, amount)) = self.fund.withheld.pop_first() {
                    self.insure(who, Pool::Cross, amount);
                } else if self.fund.late.pop_first().is_none() {
                    break;
                }
            }
        }
    }

    /// An account as a client's query shows it, with what could leave the venue.
    pub fn less_its_share(&self, who: AccountId) -> Option<AccountInfo> {
        let mut info = self.account_info(who)?;
        if let debt @ 1.. = self.debt() {
            let (all, (part, whole)) = (info.withdrawable.0, self.rate());
            let most = part_of(all + self.usable_credit(who), whole, whole + part).max(all - debt);
            info.withdrawable = Atoms(most.min(all).min(self.net_deposits.max(0)));
        }
        Some(info)
    }
}
