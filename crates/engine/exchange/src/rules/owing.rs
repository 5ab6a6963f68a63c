//! Accounts that owe money which they spent before a restore.
//!
//! What one owes counts against it wherever money could leave by its own choice, as a loss in doubt
//! does. It never makes the account fail.

use crate::state::{ALL_MARKETS, Common, Pool};
use crate::{Engine, Output};
use kestrel_types::*;

impl Common {
    /// What an account has yet to give up.
    #[inline(always)]
    pub fn owed(&self, account: AccountId) -> Atoms {
        self.owed.get(&(account, ALL_MARKETS)).copied().unwrap_or_default()
    }

    /// Whether that is anything.
    #[inline(always)]
    pub fn owes(&self, account: AccountId) -> bool {
        self.owed.has_any_of(account)
    }

    /// The accounts that owe, in the order of their numbers.
    pub fn owing(&self) -> impl Iterator<Item = (AccountId, Atoms)> {
        self.owed.iter().map(|(&(account, _), &owed)| (account, owed))
    }
}

impl Engine {
    /// Changes what an account owes.
    pub fn add_owed(&mut self, account: AccountId, amount: Atoms) {
        let owed = self.owed(account) + amount;
        self.owed.set((account, ALL_MARKETS), (owed > Atoms::ZERO).then_some(owed));
    }

    /// Takes up to so much of what an account owes, as far as it is withdrawable. Says how much.
    pub fn collect(
        &mut self,
        account: AccountId,
        most: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Atoms {
        let taken = self.take_back(account, self.owed(account).min(most), reason, out);
        if taken > Atoms::ZERO {
            self.add_owed(account, -taken);
        }
        taken
    }

    /// Pays another account up to so much of what one owes, as far as it is withdrawable. Says how much.
    pub fn pay_debt(&mut self, [from, to]: [AccountId; 2], most: Atoms) -> Atoms {
        let paid = self.can_give_up(from).min(most);
        if paid > Atoms::ZERO {
            self.add_collateral(Pool::Cross(from), -paid);
            self.add_owed(from, -paid);
            self.receive_transfer(to, paid);
        }
        paid
    }

    fn can_give_up(&self, account: AccountId) -> Atoms {
        if self.collateral(Pool::Cross(account)) <= Atoms::ZERO {
            return Atoms::ZERO;
        }
        self.account(account).map_or(Atoms::ZERO, |it| it.withdrawable)
    }

    /// Takes up to so much that custody does not hold, as far as it is withdrawable. Says how much.
    pub fn take_back(
        &mut self,
        account: AccountId,
        most: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Atoms {
        let taken = self.can_give_up(account).min(most);
        if taken > Atoms::ZERO {
            self.use_late_money(account, taken);
            self.add_collateral(Pool::Cross(account), -taken);
            self.venue.net_deposits -= taken;
            out.transfer(account, -taken, reason);
        }
        taken
    }
}
