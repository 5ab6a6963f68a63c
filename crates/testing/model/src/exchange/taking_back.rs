//! Reversals and retaken withdrawals during the venue's debt, as `docs/reference/rule-details.md` gives them.

use super::debt::{Late, RATE_MAX, part_of};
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
        self.fund.credits.extend((credit > 0).then(|| (deposit.clone(), Some(credit))));
    }

    /// Rules 7 noted no credits, so a customer's late money counts as its last deposits, which come first here.
    pub fn inherit_credits(
        &mut self,
        deposits: impl Iterator<Item = (Reference, AccountId, i128)>,
    ) {
        let mut left = BTreeMap::new();
        for (reference, account, amount) in deposits {
            let (who, kept) = (self.head_of(account), self.late_of(account));
            let used = self.fund.withdrawn.get(&who).copied().unwrap_or_default().1;
            let (money, credit) =
                left.entry(who).or_insert((kept.money + used.money, kept.credit + used.credit));
            let amount = amount.clamp(0, *money);
            let its = part_of(*credit, amount, *money);
            (*money, *credit) = (*money - amount, *credit - its);
            self.fund.credits.extend((its > 0).then_some((reference, Some(its))));
        }
    }

    fn is_in_debt(&self) -> bool {
        self.is_reckoning() || self.share_max() > 0
    }

    /// A debt strikes what is still owed of earlier reversals, four at a close. Its end forgets the credits.
    pub fn follow_the_debt(&mut self) {
        if !self.is_in_debt() {
            return (0..2_000).for_each(|_| _ = self.fund.credits.pop_first());
        }
        let mut rests = self.withdrawals.rests.clone();
        rests.retain(|name, rest| *rest > 0 && self.fund.credits.get(&name.1) != Some(&None));
        for ((account, deposit), rest) in rests.into_iter().take(4) {
            self.undo_deposit(account, &deposit, rest);
        }
    }

    pub fn owe_withdrawal(&mut self, who: AccountId, amount: i128) {
        self.withdrawals.debts.owe_venue(who, amount);
        if self.share_max() > 0 {
            *self.fund.unshared.entry(self.head_of(who)).or_default() += amount;
        }
    }

    /// Strikes a deposit from the reckoning, with the withdrawals that it has paid for, once in each debt.
    pub fn undo_deposit(&mut self, account: AccountId, deposit: &Reference, amount: i128) {
        if !self.is_in_debt() || amount <= 0 {
            return;
        }
        let Some(credit) = self.fund.credits.insert(deposit.clone(), None).unwrap_or(Some(0))
        else {
            return;
        };
        self.reckon_anew();
        let (who, kept, rate) = (self.head_of(account), self.late_of(account), capped(self.rate()));
        let (withdrawn, mut used) = self.fund.withdrawn.get(&who).copied().unwrap_or_default();
        let (spared, withheld) = ((credit.min(at(rate, amount)), amount), self.withheld(Some(who)));
        let of_others = self.fund.struck.get(&who).unwrap_or(&0);
        let own = (kept.money - of_others).clamp(0, amount);
        let (there, undone, share) = if credit > 0 {
            let left =
                Late { money: kept.money - own, credit: (kept.credit - at(spared, own)).max(0) };
            self.fund.late.remove(&who);
            self.fund.late.extend((left.money > 0).then_some((who, left)));
            let money = (amount - own).min(used.money);
            used.credit -= part_of(used.credit, money, used.money);
            used.money -= money;
            let undone = money.min(withdrawn);
            let share = (at(rate, undone) - at(spared, undone)).clamp(0, withheld);
            ((own + share).min(amount - undone), undone, share)
        } else {
            let left = (withdrawn - used.money).max(0) + withheld;
            let there = (self.at_hand(who) - kept.money).clamp(0, amount);
            let gone = left.min(amount - there);
            let share = part_of(withheld, gone, left);
            (there + share, gone - share, share)
        };
        self.fund.withdrawn.insert(who, (withdrawn - undone, used));
        self.fund.withdrawn.retain(|_, it| (it.0, it.1.money, it.1.credit) != (0, 0, 0));
        *self.fund.unshared.entry(who).or_default() += undone;
        *self.fund.struck.entry(who).or_default() += amount - undone;
        self.raise_credits([spared, rate], share + at(spared, (there - own).max(0)), there);
        self.withhold([who; 2], -share);
        self.net_deposits -= there;
        let rest = amount - undone - there;
        self.raise_credits([(0, 1), capped(self.rate())], 0, rest);
        self.net_deposits -= rest;
        self.note_late_money(who, there + rest);
        self.net_deposits += there + rest;
    }

    /// Some money has borne the part of the rate above `spared`. Without it, each credit for that part is higher.
    fn raise_credits(&mut self, [spared, rate]: [(i128, i128); 2], more_debt: i128, money: i128) {
        let above = |amount| at(rate, amount) - at(spared, amount);
        let relief = |it: &Late| it.credit.min(at(rate, it.money));
        let for_that_part = |it: &Late| (relief(it) - at(spared, it.money)).max(0);
        let borne = above(self.net_deposits.max(0))
            - self.fund.late.values().map(for_that_part).sum::<i128>();
        let rise = (more_debt + above(money), borne - above(money));
        if rise.0 > 0 && rise.1 > 0 {
            for it in self.fund.late.values_mut() {
                let credit = relief(it) + at(capped(rise), for_that_part(it).min(10_i128.pow(24)));
                it.credit = it.credit.max(credit.min(RATE_MAX * it.money));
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
        let [struck, unshared] = [&self.fund.struck, &self.fund.unshared]
            .map(|it| it.get(&customer).copied().unwrap_or(0));
        let unshared = unshared.min((most - struck).max(0));
        let mut taken = self.gather(accounts, most - unshared, |this, who, it| {
            this.use_late_money(who, it);
            this.bring_in(who, -it, reason)
        });
        self.fund.struck.entry(customer).and_modify(|it| *it -= taken.min(struck));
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
