//! What goes when a position ends or flips: its reduce-only orders, and its isolated collateral.
//!
//! A fill only notes the end. This runs once the matching that caused it is final, which is before
//! the stake can hold another position on the same side.

use crate::limits::*;
use crate::state::{Effect, Pool, StakeId};
use crate::{Exchange, Output};
use kestrel_types::*;

impl Exchange {
    #[inline]
    pub(super) fn clear_leftovers(&mut self, out: &mut Output) {
        for at in 0..self.ended.len() {
            let (stake, side) = self.ended[at];
            self.remove_reducing(stake, side, out);
            // Its orders may open the next position, which the same collateral is then to back.
            if self.stakes.is_isolated(stake)
                && self.position(stake).lots == 0
                && self.stakes.orders(stake).first().is_none()
            {
                self.return_isolated(stake);
            }
        }
        self.ended.clear();
    }

    fn remove_reducing(&mut self, stake: StakeId, side: Side, out: &mut Output) {
        let mut removed = 0;
        while let Some(slot) = self.first_reducing(stake, side)
            && self.spend_work()
        {
            if removed >= LEFTOVER_ORDERS_FREE && self.action.is_none() {
                if self.block.removals == BLOCK_REMOVALS {
                    // A doom covers a whole stake. Losing a quote is safer than keeping a stop.
                    return self.sweep_stake(stake, RemoveReason::ReduceOnly, out);
                }
                self.block.removals += 1;
            }
            removed += 1;
            self.evict(slot, RemoveReason::ReduceOnly, out);
        }
    }

    /// Moves an isolated stake's collateral, if it has any, to its account's cross pool.
    pub(super) fn return_isolated(&mut self, stake: StakeId) {
        let ((account, market), amount) = (self.stakes.key(stake), self.position(stake).collateral);
        if amount <= Atoms::ZERO {
            return;
        }
        self.add_collateral(Pool::Isolated(stake), -amount);
        self.add_collateral(Pool::Cross(account), amount);
        if self.action.is_some() {
            let effects = [Effect::Charge { market, amount }, Effect::Cash(amount)];
            self.journal.effects.extend(effects.map(|effect| (account, effect)));
        }
    }
}
