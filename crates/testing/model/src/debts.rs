//! What accounts owe after a restore. "Money" in `docs/operators/backups.md` has the outline.
//!
//! Debts that form a circle cancel out, in this order:
//!
//! 1. Each transfer, in the order of the blocks, is set off against the chains of debts from its receiver back to its
//!    payer. Chains through lower account numbers go first.
//! 2. The debts that are left between customers are netted in the same way, by payer's and then receiver's number, with
//!    each customer as one account.
//! 3. If several accounts of one customer owe another customer, what stays of that debt goes to the lowest payers' and
//!    receivers' numbers first.
//!
//! The second step must not move money within a customer. So if it cancels what a sub-account owed to another customer,
//! the sub-account owes that sum to its master instead. If it cancels what another customer owed to a sub-account, the
//! master owes that sum to the sub-account.
//!
//! Once withdrawals are released, an unpaid debt between a master and its sub-account is dropped, unless its receiver
//! owes too. Money for a sub-account that the backup lacks stays with the master.
//!
//! When no debtor can pay more, each debtor's other accounts pay for it, the master first and once in each block. Until
//! all is paid, each is restricted as if it owed the rest itself.

use crate::exchange::Exchange;
use kestrel_types::*;
use std::collections::BTreeMap;

type Pair = (AccountId, AccountId);

#[derive(Clone, Debug, Default)]
pub struct Debts {
    pub to_venue: BTreeMap<AccountId, i128>,
    /// By payer and receiver: the amount, and whether it is internal.
    pub between: BTreeMap<Pair, (i128, bool)>,
    /// What each account's master and sub-accounts still owed to others, after the last collection.
    pub sureties: BTreeMap<AccountId, i128>,
}

impl Debts {
    /// What each account that owes anything owes in all.
    pub fn totals(&self) -> BTreeMap<AccountId, i128> {
        let mut totals = self.to_venue.clone();
        for ((payer, _), (amount, _)) in &self.between {
            *totals.entry(*payer).or_default() += amount;
        }
        totals
    }

    /// What each account is restricted for.
    pub fn with_sureties(&self) -> BTreeMap<AccountId, i128> {
        let mut totals = self.totals();
        self.sureties.iter().for_each(|(who, amount)| *totals.entry(*who).or_default() += amount);
        totals
    }

    pub fn owe_venue(&mut self, who: AccountId, amount: i128) {
        if amount > 0 {
            *self.to_venue.entry(who).or_default() += amount;
        }
    }

    pub fn owe(&mut self, (payer, receiver): Pair, mut amount: i128, is_internal: bool) {
        while let Some(chain) = self.chain(receiver, payer).filter(|_| amount > 0) {
            let least = chain.iter().map(|it| self.between[it].0).fold(amount, i128::min);
            chain.into_iter().for_each(|it| self.lower(it, least));
            amount -= least;
        }
        if amount > 0 {
            let debt = self.between.entry((payer, receiver)).or_insert((0, true));
            *debt = (debt.0 + amount, debt.1 && is_internal);
        }
    }

    fn of(&self, payer: AccountId) -> Vec<Pair> {
        self.between.keys().copied().filter(|it| it.0 == payer).collect()
    }

    /// Debts never form a circle, so this ends.
    fn chain(&self, from: AccountId, to: AccountId) -> Option<Vec<Pair>> {
        if from == to {
            return Some(Vec::new());
        }
        self.of(from).into_iter().find_map(|it| Some([vec![it], self.chain(it.1, to)?].concat()))
    }

    fn lower(&mut self, pair: Pair, by: i128) {
        self.between.entry(pair).and_modify(|it| it.0 -= by);
        self.between.retain(|_, it| it.0 > 0);
    }
}

impl Exchange {
    /// What it pays its own family goes on to pay the debts for which it stands surety.
    pub fn needed_to_clear(&self, who: AccountId) -> i128 {
        let (debts, family) = (&self.withdrawals.debts, self.with_sub_accounts(self.head_of(who)));
        let to_kin = family.iter().filter_map(|it| debts.between.get(&(who, *it)));
        let surety = debts.sureties.get(&who).copied().unwrap_or(0);
        self.withdrawals.owed_by(who) - surety.min(to_kin.map(|it| it.0).sum())
    }

    /// Of two customers' debts, those of lower numbers are the last to be cancelled.
    pub fn cancel_circles_of_customers(&mut self) {
        let mut outward = self.withdrawals.debts.between.clone();
        outward.retain(|it, _| !self.are_kin(it.0, it.1));
        let mut customers = Debts::default();
        for (&(payer, receiver), &(amount, _)) in &outward {
            customers.owe((self.head_of(payer), self.head_of(receiver)), amount, false);
        }
        let mut within = Vec::new();
        for (pair @ (payer, receiver), (mut cancelled, _)) in outward {
            let heads = (self.head_of(payer), self.head_of(receiver));
            let stays = customers.between.get(&heads).map_or(0, |it| it.0.min(cancelled));
            customers.lower(heads, stays);
            cancelled -= stays;
            self.withdrawals.debts.lower(pair, cancelled);
            within.extend([((payer, heads.0), cancelled), ((heads.1, receiver), cancelled)]);
        }
        for (pair, amount) in within.into_iter().filter(|it| it.0.0 != it.0.1) {
            self.withdrawals.debts.owe(pair, amount, true);
        }
    }

    pub fn collect_what_is_owed(&mut self) {
        self.withdrawals.debts.sureties.clear();
        loop {
            let owing = self.withdrawals.debts.totals().into_keys();
            if owing.map(|who| self.collect_from(who, who)).sum::<i128>() == 0 {
                break;
            }
        }
        self.bound_accounts()
            .into_iter()
            .for_each(|(debtor, who)| _ = self.collect_from(who, debtor));
        for (debtor, who) in self.bound_accounts() {
            let debts = &self.withdrawals.debts;
            let within = debts.of(debtor).into_iter().filter(|it| self.are_kin(it.0, it.1));
            let rest =
                debts.totals()[&debtor] - within.map(|it| debts.between[&it].0).sum::<i128>();
            if rest > 0 {
                *self.withdrawals.debts.sureties.entry(who).or_default() += rest;
            }
        }
    }

    /// Each debtor, with each of its customer's other accounts.
    fn bound_accounts(&self) -> Vec<Pair> {
        let debtors = self.withdrawals.debts.totals().into_keys();
        let all =
            debtors.flat_map(|debtor| self.account_ids().into_iter().map(move |it| (debtor, it)));
        all.filter(|it| it.0 != it.1 && self.are_kin(it.0, it.1)).collect()
    }

    /// Has an account pay a debtor's debts. Gives what it paid to other accounts.
    fn collect_from(&mut self, who: AccountId, debtor: AccountId) -> i128 {
        self.collect_rests(who, debtor);
        let owed = self.withdrawals.debts.to_venue.remove(&debtor).unwrap_or(0);
        let reason = match self.withdrawals.two_step {
            true => TransferReason::WithdrawalRequested,
            false => TransferReason::Withdrawal,
        };
        let amount = self.take_back(&[who], owed, reason);
        self.withdrawals.taken_again += amount;
        self.withdrawals.debts.owe_venue(debtor, owed - amount);
        let mut paid = 0;
        for pair @ (_, receiver) in self.withdrawals.debts.of(debtor) {
            if who != debtor && self.are_kin(who, receiver) {
                continue;
            }
            let (debt, is_internal) = self.withdrawals.debts.between[&pair];
            let reason =
                if is_internal { TransferReason::SubAccount } else { TransferReason::Transfer };
            let amount = self.gather(&[who], debt, |_, _, _| {});
            self.credit(who, -amount, reason(receiver));
            self.credit(receiver, amount, reason(who));
            self.note_away(receiver, -amount);
            self.withdrawals.debts.lower(pair, amount);
            paid += amount;
        }
        paid
    }

    pub fn drop_internal_debts(&mut self) {
        let withdrawals = &mut self.withdrawals;
        for (pair, (amount, is_internal)) in withdrawals.debts.between.clone() {
            if is_internal && !withdrawals.are_held() && withdrawals.owed_by(pair.1) == 0 {
                withdrawals.debts.lower(pair, amount);
            }
        }
    }
}
