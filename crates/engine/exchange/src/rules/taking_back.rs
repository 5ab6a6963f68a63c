//! Takes back money that custody does not hold: a reversed deposit, or a withdrawal from before a restore.
//!
//! While the venue is in debt, the result is as if the deposit had never come. Money that was never there leaves no
//! share. But what the customer has withdrawn in its place is real money, which leaves its share when it is collected.

use crate::export::Versioned;
use crate::limits::AMOUNT_MAX;
use crate::math::pro_rata_down;
use crate::state::{ALL_MARKETS, Arrears, DebtRate, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

/// Where a deposit's money is.
struct Found {
    /// With its customer, once `share` is back.
    there: Atoms,
    withdrawn: Atoms,
    /// What those withdrawals have left behind.
    share: Atoms,
}

impl Engine {
    pub(super) fn arrears(&self, customer: AccountId) -> Arrears {
        self.arrears.get(&(customer, ALL_MARKETS)).map(|it| it.0).unwrap_or_default()
    }

    fn add_arrears(&mut self, customer: AccountId, [struck, unshared]: [Atoms; 2]) {
        let old = self.arrears(customer);
        let new = Arrears { struck: old.struck + struck, unshared: old.unshared + unshared };
        if new != old {
            self.arrears.set((customer, ALL_MARKETS), Versioned::stored(new));
        }
    }

    /// Has an account owe a withdrawal that an abandoned block has made.
    pub fn owe_withdrawal(&mut self, account: AccountId, amount: Atoms) {
        self.add_owed(account, amount);
        if self.rules.reckons_every_flow() && self.debt_rate().is_some() {
            self.add_arrears(self.controls.head_of(account), [Atoms::ZERO, amount]);
        }
    }

    /// All the late money that a customer has or has withdrawn, and its credit.
    pub fn late_money_in_all(&self, customer: AccountId) -> [Atoms; 2] {
        let (kept, used) = (self.late_money(customer), self.outflow(customer).late);
        [kept.amount + used.amount, kept.credit + used.credit]
    }

    /// Strikes a deposit from the reckoning, before it is taken back. One from before the debt has earned no `credit`.
    pub fn undo_deposit(
        &mut self,
        account: AccountId,
        [amount, credit]: [Atoms; 2],
        out: &mut Output,
    ) {
        if !self.rules.reckons_every_flow() || amount <= Atoms::ZERO {
            return;
        }
        let (customer, rate) = (self.controls.head_of(account), self.rate_or_zero());
        // A fall in the rate may have cut its credit already.
        let spared = DebtRate { debt: credit.min(rate.of(amount)), base: amount };
        let of_others = self.arrears(customer).struck;
        let kept = (self.late_money(customer).amount - of_others).clamp(Atoms::ZERO, amount);
        self.reckon_anew();
        let Found { there, withdrawn, share } = match credit > Atoms::ZERO {
            true => self.undo_late_deposit(customer, kept, [spared, rate]),
            false => self.find_early_deposit(customer, amount),
        };
        self.change_outflow(customer, |it| it.withdrawn -= withdrawn);
        self.add_arrears(customer, [amount - withdrawn, withdrawn]);
        // What comes back of a share has no credit that could go with it.
        let more_debt = share + spared.of((there - kept).max(Atoms::ZERO));
        self.spare_late_money([spared, rate], [more_debt, there]);
        self.withhold(customer, -share, out);
        self.venue.net_deposits -= there;
        // The rest is with others, and may come back to be taken. If a deposit pays it instead, the rate falls again.
        let rest = amount - withdrawn - there;
        self.spare_late_money([DebtRate::default(), self.rate_or_zero()], [Atoms::ZERO, rest]);
        self.venue.net_deposits -= rest;
        // Until it has been taken, it bears no more of the debt than a deposit of this moment.
        self.note_late_money(customer, there + rest);
        self.venue.net_deposits += there + rest;
    }

    fn rate_or_zero(&self) -> DebtRate {
        self.debt_rate().unwrap_or_default().bounded()
    }

    /// Takes what is still `there` of it from the late money, and then what has been withdrawn. Other late money counts
    /// as withdrawn first.
    fn undo_late_deposit(
        &mut self,
        customer: AccountId,
        there: Atoms,
        [spared, rate]: [DebtRate; 2],
    ) -> Found {
        let (kept, outflow, amount) =
            (self.late_money(customer), self.outflow(customer), spared.base);
        let credit =
            if there == kept.amount { kept.credit } else { spared.of(there).min(kept.credit) };
        self.add_late_money(customer, -there, -credit);
        let used = (amount - there).min(outflow.late.amount);
        if used > Atoms::ZERO {
            self.change_outflow(customer, |it| {
                it.late.credit -= pro_rata_down(it.late.credit, used, it.late.amount);
                it.late.amount -= used;
            });
        }
        let withdrawn = used.min(outflow.withdrawn);
        let share = (rate.of(withdrawn) - spared.of(withdrawn))
            .clamp(Atoms::ZERO, self.withheld(Some(customer)));
        Found { there: there + share.min(amount - there - withdrawn), withdrawn, share }
    }

    /// What the customer has counts as this deposit's first.
    fn find_early_deposit(&self, customer: AccountId, amount: Atoms) -> Found {
        let (outflow, withheld) = (self.outflow(customer), self.withheld(Some(customer)));
        let older = self.at_hand(customer) - self.late_money(customer).amount;
        let there = older.clamp(Atoms::ZERO, amount);
        let left = (outflow.withdrawn - outflow.late.amount).max(Atoms::ZERO) + withheld;
        let gone = (amount - there).min(left);
        let share = pro_rata_down(withheld, gone, left.max(Atoms(1)));
        Found { there: there + share, withdrawn: gone - share, share }
    }

    /// The debt is about to grow, and some money to go that has borne the part of the rate above `spared`. Without it,
    /// that part would have been higher all along, and so would each credit for it.
    fn spare_late_money(&mut self, [spared, rate]: [DebtRate; 2], [more_debt, money]: [Atoms; 2]) {
        let above = |amount| rate.of(amount) - spared.of(amount);
        if more_debt == Atoms::ZERO && above(money) <= Atoms::ZERO {
            return;
        }
        // The first row has the sums.
        let all = self.late_money.iter().skip(1).map(|(key, late)| {
            let relief = late.credit.min(rate.of(late.amount));
            (key.0, *late, relief, (relief - spared.of(late.amount)).max(Atoms::ZERO))
        });
        let all = Vec::from_iter(all);
        let borne = above(self.money_held()) - all.iter().map(|it| it.3).sum();
        let rise = DebtRate { debt: more_debt + above(money), base: borne - above(money) };
        if rise.debt <= Atoms::ZERO || rise.base <= Atoms::ZERO {
            return;
        }
        for (customer, late, relief, for_that_part) in all {
            let credit = relief + rise.bounded().of(for_that_part.min(AMOUNT_MAX));
            let more = credit.min(DebtRate::MAX.of(late.amount)) - late.credit;
            self.add_late_money(customer, Atoms::ZERO, more.max(Atoms::ZERO));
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
        let Arrears { struck, unshared } = self.arrears(customer);
        let (unshared, mut left) = (unshared.min(most - struck.min(most)), most);
        for (pool, amount) in self.withdrawable_parts(accounts, most - unshared) {
            self.use_late_money(self.owner(pool), amount);
            self.take_from(pool, amount);
            self.venue.net_deposits -= amount;
            out.transfer(self.owner(pool), -amount, reason);
            left -= amount;
        }
        self.add_arrears(customer, [-struck.min(most - left), Atoms::ZERO]);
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
                self.add_arrears(customer, [Atoms::ZERO, -amount]);
                left -= amount;
            }
        }
        most - left
    }
}
