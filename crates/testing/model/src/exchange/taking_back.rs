//! Reversals and retaken withdrawals during the venue's debt, as `docs/reference/rule-details.md` gives them.

use super::debt::{Late, part_of};
use super::reckoning::{at, capped};
use super::*;

impl Exchange {
    fn is_reckoning(&self) -> bool {
        !self.fund.withheld.is_empty() || self.first_customer_from(AccountId(0)).is_some()
    }

    pub fn late_credit(&self) -> i128 {
        self.fund.late.values().map(|it| it.credit).sum()
    }

    /// Call it after a movement, with the sum of all credits before it.
    pub fn note_credit(&mut self, deposit: &Reference, before: i128) {
        let credit = self.late_credit() - before;
        self.fund.credits.extend((credit > 0).then(|| (deposit.clone(), credit)));
    }

    pub(super) fn inherit_credits(&mut self) {
        self.fund.lacks_credits = self.is_reckoning();
    }

    pub fn forget_credits(&mut self) {
        if !self.is_reckoning() {
            (0..2_000).for_each(|_| _ = self.fund.credits.pop_first());
            self.fund.lacks_credits = false;
        }
    }

    pub fn owe_withdrawal(&mut self, who: AccountId, amount: i128) {
        self.withdrawals.debts.owe_venue(who, amount);
        if self.share_max() > 0 {
            *self.fund.unshared.entry(self.head_of(who)).or_default() += amount;
        }
    }

    /// Strikes a deposit from the reckoning, with the withdrawals that it has paid for.
    pub fn undo_deposit(&mut self, account: AccountId, deposit: &Reference, amount: i128) {
        if !self.is_reckoning() && self.share_max() == 0 || amount <= 0 {
            return;
        }
        self.reckon_anew();
        let (who, kept) = (self.head_of(account), self.late_of(account));
        let (withdrawn, mut used) = self.fund.withdrawn.get(&who).copied().unwrap_or_default();
        let all = kept.money + used.money;
        let average = part_of(kept.credit + used.credit, amount.min(all), all);
        let credit = self.fund.credits.get(deposit).copied();
        let (there, undone) = match credit.or(self.fund.lacks_credits.then_some(average)) {
            Some(mut credit @ 1..) => {
                if self.share_max() > 0 {
                    credit = credit.min(at(capped(self.rate()), amount.min(kept.money)));
                }
                let left =
                    Late { money: kept.money - amount, credit: (kept.credit - credit).max(0) };
                self.fund.late.remove(&who);
                self.fund.late.extend((left.money > 0).then_some((who, left)));
                let money = (-left.money).clamp(0, used.money);
                used.credit -= part_of(used.credit, money, used.money);
                used.money -= money;
                (amount.min(kept.money), money.min(withdrawn))
            }
            _ => {
                let withheld = self.withheld(Some(who));
                let left = (withdrawn - used.money).max(0) + withheld;
                let there = (self.not_lost(who) - kept.money).clamp(0, amount);
                let gone = left.min(amount - there);
                let share = part_of(withheld, gone, left);
                self.raise_credits(share, there + share);
                self.withhold([who; 2], -share);
                (there + share, gone - share)
            }
        };
        self.fund.withdrawn.insert(who, (withdrawn - undone, used));
        self.fund.withdrawn.retain(|_, it| (it.0, it.1.money, it.1.credit) != (0, 0, 0));
        *self.fund.unshared.entry(who).or_default() += undone;
        self.net_deposits -= there;
        self.note_late_money(who, there);
        self.net_deposits += there;
    }

    /// Late money bears nothing of a rise in the rate that an older deposit's reversal causes.
    fn raise_credits(&mut self, more_debt: i128, less_money: i128) {
        let late: i128 = self.fund.late.values().map(|it| it.money).sum();
        let (older, before) = (self.net_deposits.max(0) - late, capped(self.rate()));
        if self.share_max() > 0 && older > less_money {
            let after = capped((at(before, older) + more_debt, older - less_money));
            for it in self.fund.late.values_mut() {
                it.credit += at(after, it.money) - at(before, it.money);
            }
        }
    }

    /// Takes up to so much from one customer's accounts and the venue. Its last part may stand for a withdrawal.
    pub fn take_back(
        &mut self,
        accounts: &[AccountId],
        most: i128,
        reason: TransferReason,
    ) -> i128 {
        let customer = self.head_of(accounts[0]);
        let unshared = most.min(self.fund.unshared.get(&customer).copied().unwrap_or(0));
        let mut taken = self.gather(accounts, most - unshared, |this, who, it| {
            this.use_late_money(who, it);
            this.bring_in(who, -it, reason)
        });
        if taken < most - unshared {
            return taken;
        }
        for (who, pool) in self.pools_in_turn(accounts) {
            let free = self.health(who, pool).withdrawable(self.doubt(who, pool).loss);
            let amount @ 1.. = self.most_to_leave(who, free.max(0)).min(most - taken) else {
                continue;
            };
            let share = self.share_of(who, amount);
            self.move_to_cross(who, pool, amount + share);
            self.credit(who, -amount, reason);
            self.let_leave(who, amount, share);
            *self.fund.unshared.entry(customer).or_default() -= amount;
            taken += amount;
        }
        taken
    }
}
