//! Takes back money that custody does not hold: a reversed deposit, or a withdrawal from before a restore.
//!
//! While the venue is in debt, the result is as if the deposit had never come. Money that was never there leaves no
//! share. But what the customer has withdrawn in its place is real money, which leaves its share when it is collected.

use crate::limits::AMOUNT_MAX;
use crate::math::pro_rata_down;
use crate::state::{ALL_MARKETS, DebtRate, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    fn unshared(&self, customer: AccountId) -> Atoms {
        self.unshared.get(&(customer, ALL_MARKETS)).copied().unwrap_or_default()
    }

    fn add_unshared(&mut self, customer: AccountId, amount: Atoms) {
        let sum = self.unshared(customer) + amount;
        self.unshared.set((customer, ALL_MARKETS), (sum > Atoms::ZERO).then_some(sum));
    }

    /// Has an account owe a withdrawal that an abandoned block has made.
    pub fn owe_withdrawal(&mut self, account: AccountId, amount: Atoms) {
        self.add_owed(account, amount);
        if self.rules.reckons_every_flow() && self.debt_rate().is_some() {
            self.add_unshared(self.controls.head_of(account), amount);
        }
    }

    /// The credit that so much of a customer's late money has earned, on average.
    pub fn average_credit(&self, account: AccountId, amount: Atoms) -> Atoms {
        let customer = self.controls.head_of(account);
        let (kept, used) = (self.late_money(customer), self.outflow(customer).late);
        let all = (kept.amount + used.amount).max(Atoms(1));
        pro_rata_down(kept.credit + used.credit, amount.min(all), all)
    }

    /// Strikes a deposit from the reckoning, before it is taken back. One from before the debt has earned no `credit`.
    pub fn undo_deposit(
        &mut self,
        account: AccountId,
        [amount, credit]: [Atoms; 2],
        out: &mut Output,
    ) {
        let is_in_debt = self.is_reckoning() || self.debt_rate().is_some();
        if !self.rules.reckons_every_flow() || !is_in_debt || amount <= Atoms::ZERO {
            return;
        }
        let customer = self.controls.head_of(account);
        self.reckon_anew();
        let [there, withdrawn] = match credit > Atoms::ZERO {
            true => self.undo_late_deposit(customer, amount, credit),
            false => self.undo_early_deposit(customer, amount, out),
        };
        self.change_outflow(customer, |it| it.withdrawn -= withdrawn);
        self.add_unshared(customer, withdrawn);
        // Until it has been taken, it bears no more of the debt than a deposit of this moment.
        self.venue.net_deposits -= there;
        self.note_late_money(customer, there);
        self.venue.net_deposits += there;
    }

    /// Gives how much of it is still there, and how much has been withdrawn. Other late money counts as withdrawn first.
    fn undo_late_deposit(
        &mut self,
        customer: AccountId,
        amount: Atoms,
        credit: Atoms,
    ) -> [Atoms; 2] {
        let (kept, outflow) = (self.late_money(customer), self.outflow(customer));
        let there = amount.min(kept.amount);
        // What a fall in the rate has made useless of its credit may be gone already.
        let credit = self.debt_rate().map_or(credit, |it| credit.min(it.bounded().of(there)));
        let credit = if there == kept.amount { kept.credit } else { credit.min(kept.credit) };
        self.add_late_money(customer, -there, -credit);
        let used = (amount - there).min(outflow.late.amount);
        if used > Atoms::ZERO {
            self.change_outflow(customer, |it| {
                it.late.credit -= pro_rata_down(it.late.credit, used, it.late.amount);
                it.late.amount -= used;
            });
        }
        [there, used.min(outflow.withdrawn)]
    }

    /// The same. The share that those withdrawals have left was never there either, so it comes back to be taken.
    fn undo_early_deposit(
        &mut self,
        customer: AccountId,
        amount: Atoms,
        out: &mut Output,
    ) -> [Atoms; 2] {
        let (outflow, withheld) = (self.outflow(customer), self.withheld(Some(customer)));
        let older = self.not_lost(customer) - self.late_money(customer).amount;
        let there = older.clamp(Atoms::ZERO, amount);
        let left = (outflow.withdrawn - outflow.late.amount).max(Atoms::ZERO) + withheld;
        let gone = (amount - there).min(left);
        let share = pro_rata_down(withheld, gone, left.max(Atoms(1)));
        self.spare_late_money([share, there + share]);
        self.withhold(customer, -share, out);
        [there + share, gone - share]
    }

    /// The debt is about to grow, and the older money that bears it to shrink. That is older debt, so every credit rises
    /// with the rate.
    fn spare_late_money(&mut self, [more_debt, less_money]: [Atoms; 2]) {
        let older = self.money_held() - self.all_late_money().amount;
        let Some(before) = self.debt_rate().filter(|_| older > less_money) else { return };
        let before = before.bounded();
        let after = DebtRate { debt: before.of(older) + more_debt, base: older - less_money };
        // The first row has the sums.
        let all = self.late_money.iter().skip(1).map(|(key, late)| (key.0, late.amount));
        for (customer, late) in Vec::from_iter(all) {
            self.add_late_money(customer, Atoms::ZERO, after.bounded().of(late) - before.of(late));
        }
    }

    /// Takes up to so much from some accounts of one customer, as far as it is withdrawable. Says how much.
    pub fn take_back(
        &mut self,
        accounts: &[AccountId],
        most: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Atoms {
        let customer = self.controls.head_of(accounts[0]);
        let (unshared, mut left) = (self.unshared(customer).min(most), most);
        for (pool, amount) in self.withdrawable_parts(accounts, most - unshared) {
            self.use_late_money(self.owner(pool), amount);
            self.take_from(pool, amount);
            self.venue.net_deposits -= amount;
            out.transfer(self.owner(pool), -amount, reason);
            left -= amount;
        }
        if left > unshared || left == Atoms::ZERO {
            return most - left;
        }
        for (pool, free) in self.withdrawable_parts(accounts, AMOUNT_MAX) {
            let (payer, amount) = (self.owner(pool), self.most_to_leave(customer, free).min(left));
            if amount > Atoms::ZERO {
                let share = self.share_of(customer, amount);
                self.take_from(pool, amount + share);
                self.add_collateral(Pool::Cross(payer), share);
                out.transfer(payer, -amount, reason);
                self.let_leave([customer, payer], [amount, share], out);
                self.add_unshared(customer, -amount);
                left -= amount;
            }
        }
        most - left
    }
}
