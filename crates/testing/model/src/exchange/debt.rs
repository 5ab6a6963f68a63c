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
pub fn part_of(amount: i128, part: i128, whole: i128) -> i128 {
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
    pub(super) fn share_max(&self) -> i128 {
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
        self.note_late_money(who, amount);
        self.bring_in(who, amount, reason);
    }

    pub(super) fn note_late_money(&mut self, who: AccountId, amount: i128) {
        if self.share_max() > 0 && amount > 0 {
            let (part, whole) = reckoning::capped(self.rate());
            let late = self.fund.late.entry(self.head_of(who)).or_default();
            late.money += amount;
            late.credit += pro_rata(amount, part, whole);
        }
    }

    /// For an amount that the venue holds.
    pub(super) fn share_of(&self, who: AccountId, amount: i128) -> i128 {
        let (part, whole) = self.rate();
        (pro_rata(amount, part, whole) - self.usable_credit(who)).clamp(0, self.share_max())
    }

    /// The most that can leave the venue, if it and its share must come out of `free`.
    pub(super) fn most_to_leave(&self, who: AccountId, free: i128) -> i128 {
        let (debt @ 1.., (part, whole)) = (self.share_max(), self.rate()) else { return free };
        let most = part_of(free + self.usable_credit(who), whole, whole + part).max(free - debt);
        most.min(free).min(self.net_deposits.max(0))
    }

    /// Call it before money comes off the net deposits. Late money goes first.
    pub(super) fn use_late_money(&mut self, payer: AccountId, amount: i128) {
        let ((part, whole), credit) = (self.rate(), self.usable_credit(payer));
        let (had, who) = (self.late_of(payer), self.head_of(payer));
        self.fund.late.remove(&who);
        if amount <= self.net_deposits {
            let late =
                Late { money: had.money - amount, credit: credit - part_of(amount, part, whole) };
            self.fund.late.extend((late.money > 0 && late.credit > 0).then_some((who, late)));
        }
    }

    /// Books money that has left an account or the fees, and so the venue. Its share follows it.
    pub(super) fn let_leave(&mut self, payer: AccountId, amount: i128, share: i128) {
        let (had, who) = (self.late_of(payer), self.head_of(payer));
        let ((part, whole), is_in_debt) = (self.rate(), self.share_max() > 0);
        self.use_late_money(payer, amount);
        self.net_deposits -= amount;
        if is_in_debt {
            self.note_withdrawn(who, amount, had, (part, whole));
        }
        self.withhold([who, payer], share);
    }

    /// Fees leave their share too, as far as any are left.
    pub(super) fn let_fees_leave(&mut self, amount: i128, left: i128) {
        if amount > self.net_deposits {
            return self.net_deposits -= amount;
        }
        let share = self.share_of(AccountId::VENUE, amount).min(left.max(0));
        self.let_leave(AccountId::VENUE, amount, share);
    }

    /// Moves a customer's share to the fund from one of its accounts, or back if it is negative. The venue's own
    /// comes from the fees.
    pub(super) fn withhold(&mut self, [who, payer]: [AccountId; 2], share: i128) {
        if who == AccountId::VENUE {
            (self.fees, self.fund.untold) = (self.fees - share, self.fund.untold + share);
        } else {
            self.insure(payer, Pool::Cross, -share);
        }
        *self.fund.withheld.entry(who).or_default() += share;
        self.fund.withheld.retain(|_, it| *it > 0);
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
        need(self.share_max() == 0 || amount <= self.net_deposits, Reject::VenueInDebt)?;
        let share = self.share_of(who, amount);
        self.check_withdrawable(who, Pool::Cross, amount + share).or(Err(Reject::VenueInDebt))?;
        self.tell(who, Event::Done);
        self.credit(who, -amount, reason);
        self.let_leave(who, amount, share);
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
        self.fund.unshared.clear();
        self.fund.struck.clear();
        for _ in 0..self.budget(RETURNS_MAX) {
            if let Some((&who, &amount)) = self.fund.withheld.first_key_value() {
                self.withhold([who; 2], -amount);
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
        info.withdrawable = Atoms(self.most_to_leave(who, info.withdrawable.0));
        Some(info)
    }
}
