//! Accounts that owe money which they spent before a restore, or the rest of a reversed deposit.
//!
//! What one owes counts against it wherever money could leave by its own choice, as a loss in doubt
//! does. It never makes the account fail.

use crate::state::{ALL_MARKETS, Common, Deal, Party, Phase, Pool, StakeId};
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

    /// An account that owes may not add risk, nor give money away. Such orders would only hold its money and block
    /// the book.
    pub(super) fn pull_debtors_orders(&mut self, out: &mut Output) {
        if !self.rules.pulls_debtors_quotes() {
            return;
        }
        for account in Vec::from_iter(self.owing().map(|it| it.0)) {
            for stake in self.shards[account].stakes_with_orders(account) {
                for side in [Side::Buy, Side::Sell] {
                    let quoted = Lots(self.slot(stake).stake.open[side as usize] as u64);
                    if quoted > self.position(stake).closable(side) {
                        self.doom_quotes_on(stake, &[side], RemoveReason::MarginShort);
                    }
                    self.remove_costly_exits(stake, side, out);
                }
            }
        }
    }

    fn remove_costly_exits(&mut self, stake: StakeId, side: Side, out: &mut Output) {
        let ((account, market), closable) =
            (self.key_of(stake), self.position(stake).closable(side));
        if closable == Lots::ZERO || !self.is_trusted(market) {
            return;
        }
        let (fee, owed) = (self.fee_rates(account, market).maker, self.owed(account));
        for slot in Vec::from_iter(self.reducing(stake, side)) {
            let exit = &self.books.get(slot);
            let deal = &Deal::with(exit, exit.lots.min(closable));
            let is_in_book = !exit.flags.is_hidden() && self.doom_of(exit).is_none();
            if is_in_book
                && self.gives_too_much_away(&Party::maker(exit, None, fee, deal.lots), deal, owed)
                && self.block.work.take(Phase::Removals)
            {
                self.evict(slot, RemoveReason::MarginShort, out);
            }
        }
    }

    /// Takes up to so much of what an account owes, as far as it is withdrawable. Says how much.
    pub fn collect(
        &mut self,
        account: AccountId,
        most: Atoms,
        reason: TransferReason,
        out: &mut Output,
    ) -> Atoms {
        let taken = self.take_back(&[account], self.owed(account).min(most), reason, out);
        if taken > Atoms::ZERO {
            self.add_owed(account, -taken);
        }
        taken
    }

    /// Pays another account up to so much of what one owes, as far as it is withdrawable. Says how much.
    pub fn pay_debt(&mut self, [from, to]: [AccountId; 2], most: Atoms) -> Atoms {
        let parts = self.withdrawable_parts(&[from], most);
        for &(pool, amount) in &parts {
            self.take_from(pool, amount);
            self.add_owed(from, -amount);
            self.receive_transfer(to, amount);
        }
        parts.iter().map(|it| it.1).sum()
    }

    /// Where some accounts could withdraw up to so much in all: from their cross pools, and then the isolated ones.
    pub(super) fn withdrawable_parts(
        &self,
        accounts: &[AccountId],
        mut most: Atoms,
    ) -> Vec<(Pool, Atoms)> {
        let with_isolated = accounts.iter().filter(|_| self.rules.reaches_all_pools());
        let isolated = with_isolated.flat_map(|&it| self.isolated_pools(it));
        let pools = accounts.iter().map(|&it| Pool::Cross(it)).chain(isolated);
        let part = |pool| {
            let wanted = Some(self.collateral(pool).min(most)).filter(|it| *it > Atoms::ZERO)?;
            let amount = wanted.min(self.standing(pool).free() - self.doubt(pool).loss);
            most -= amount.max(Atoms::ZERO);
            (amount > Atoms::ZERO).then_some((pool, amount))
        };
        pools.filter_map(part).collect()
    }

    pub(super) fn take_from(&mut self, pool: Pool, amount: Atoms) {
        self.add_collateral(pool, -amount);
        if let Pool::Isolated(stake) = pool {
            self.note_adjustment(stake, -amount);
        }
    }
}
