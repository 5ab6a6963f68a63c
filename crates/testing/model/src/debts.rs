//! What accounts owe after a restore. "Money" in `docs/operators/backups.md` has the outline.

use crate::exchange::Exchange;
use kestrel_types::*;
use std::collections::BTreeMap;

type Pair = (AccountId, AccountId);

#[derive(Clone, Debug, Default)]
pub struct Debts {
    pub to_venue: BTreeMap<AccountId, i128>,
    /// By payer and receiver: the amount, and whether it is internal.
    pub between: BTreeMap<Pair, (i128, bool)>,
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
    pub fn collect_what_is_owed(&mut self) {
        loop {
            let owing = self.withdrawals.debts.totals().into_keys();
            if owing.map(|who| self.collect_from(who)).sum::<i128>() == 0 {
                return;
            }
        }
    }

    /// Gives what it paid to other accounts.
    fn collect_from(&mut self, who: AccountId) -> i128 {
        let owed = self.withdrawals.debts.to_venue.remove(&who).unwrap_or(0);
        let reason = match self.withdrawals.two_step {
            true => TransferReason::WithdrawalRequested,
            false => TransferReason::Withdrawal,
        };
        let amount = self.gather(&[who], owed, |this, who, part| this.take_out(who, part, reason));
        self.withdrawals.taken_again += amount;
        self.withdrawals.debts.owe_venue(who, owed - amount);
        let mut paid = 0;
        for pair @ (_, receiver) in self.withdrawals.debts.of(who) {
            let (debt, is_internal) = self.withdrawals.debts.between[&pair];
            let reason =
                if is_internal { TransferReason::SubAccount } else { TransferReason::Transfer };
            let amount = self.gather(&[who], debt, |_, _, _| {});
            self.credit(who, -amount, reason(receiver));
            self.credit(receiver, amount, reason(who));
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
