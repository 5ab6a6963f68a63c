//! What the exchange knows of whether a program's users can leave it. An upgrade's delay asks.

use crate::Engine;
use kestrel_types::*;

impl Engine {
    /// Whether the venue keeps an account from calling, or from moving money by a call, for a reason that it cannot lift
    /// itself: by its status, by a ceiling that admits nothing, or because it owes.
    pub fn is_hindered(&self, account: AccountId) -> bool {
        self.controls.check_milder(account, AccountStatus::NoWithdrawals).is_err()
            || self.rules.waits_for_every_exit()
                && (self.controls.of(account).ceilings.ops_per_block_max == 0 || self.owes(account))
    }

    /// All those accounts. One may come twice.
    pub fn hindered(&self) -> impl Iterator<Item = AccountId> {
        let suspects = self.controls.iter().map(|it| it.0).chain(self.owing().map(|it| it.0));
        suspects.filter(|it| self.is_hindered(*it))
    }

    /// Whether each of an account's positions is in a market that is open on a trusted mark.
    pub fn can_close_positions(&self, account: AccountId) -> bool {
        let mut held = self.stake_ids(account).filter(|&id| self.position(id).lots != 0);
        held.all(|id| self.live_mark(self.key_of(id).1).is_some())
    }

    /// Whether the limits let anyone take over a part of an account's positions, with most of that part's equity. What
    /// the account has `borrowed` is paid to no leaver.
    pub fn can_hand_positions_over(&self, account: AccountId, borrowed: Atoms) -> bool {
        let mut margin = Atoms::ZERO;
        let is_within_limits = self.stake_ids(account).all(|id| {
            let (market, lots) = (self.market_row(self.key_of(id).1), self.position(id).lots.abs());
            margin += self.reach_of(id).initial(market, lots);
            market.allows(lots)
        });
        let equity = self.account(account).map_or(0, |it| it.equity.0.saturating_sub(borrowed.0));
        is_within_limits && 8 * margin.0 <= 7 * equity.max(0)
    }
}
