//! An isolated position takes the margin that it lacks from its account's cross pool, as it grows.

use super::trade::{Deal, Party};
use crate::Exchange;
use crate::math;
use crate::state::{Effect, Pool, Stake, StakeId};
use kestrel_types::*;

impl Exchange {
    /// Whether a stake is isolated, and its cross pool could give it what it lacks.
    #[cold]
    pub(super) fn can_back(&mut self, stake: StakeId, lacking: Atoms) -> bool {
        let cross = Pool::Cross(self.stakes.key(stake).0);
        self.stakes.is_isolated(stake)
            && self.rules.backs_isolated_positions()
            && (lacking <= Atoms::ZERO
                || self.collateral(cross) >= lacking && self.surely_has_free(cross, lacking))
    }

    /// The same for the position that a deal would leave, at this cost against the mark.
    pub(super) fn can_back_deal(&mut self, party: &Party, deal: &Deal, cost: Atoms) -> bool {
        let bought = math::sign(party.side) * deal.lots.0 as i64;
        self.can_back(party.stake, self.lacking(party.stake, bought) + cost)
    }

    /// Call it once an isolated position has grown.
    #[cold]
    pub(super) fn back(&mut self, stake: StakeId) {
        let ((account, market), amount) = (self.stakes.key(stake), self.lacking(stake, 0));
        if amount <= Atoms::ZERO || !self.rules.backs_isolated_positions() {
            return;
        }
        self.add_collateral(Pool::Cross(account), -amount);
        self.add_collateral(Pool::Isolated(stake), amount);
        if self.action.is_some() {
            let effects = [Effect::Cash(-amount), Effect::Charge { market, amount: -amount }];
            self.journal.effects.extend(effects.map(|effect| (account, effect)));
        }
    }

    /// The initial margin of a position with `more` lots, less its equity. Orders do not count, as
    /// their margin would stay at risk after they were cancelled.
    fn lacking(&self, id: StakeId, more: i64) -> Atoms {
        let (market, position) = (self.market_row(self.stakes.key(id).1), *self.position(id));
        let stake = Stake { position, ..Stake::default() };
        stake.reach().initial(market, (position.lots + more).abs()) - stake.standing(market).equity
    }
}
