//! What goes when a position ends or flips: its reduce-only orders, and its isolated collateral.
//!
//! A fill only notes the end. This runs once the matching that caused it is final, which is before
//! the stake can hold another position on the same side.

use super::Frozen;
use crate::Output;
use crate::frozen::limits::*;
use crate::state::StakeId;
use kestrel_book::Slot;
use kestrel_types::*;

impl Frozen {
    #[inline]
    pub(super) fn clear_leftovers(&mut self, out: &mut Output) {
        self.clear_exits(out);
        self.return_vacated();
    }

    #[inline]
    pub(super) fn clear_exits(&mut self, out: &mut Output) {
        for at in 0..self.ended.len() {
            let (stake, side) = self.ended[at];
            if self.rules.bounds_leftovers() {
                self.remove_exits(stake, side, out);
            } else {
                self.remove_exits_2(stake, side, out);
            }
            self.vacated.push(stake);
        }
        self.ended.clear();
    }

    fn remove_exits(&mut self, stake: StakeId, side: Side, out: &mut Output) {
        while let Some(slot) = self.first_reducing(stake, side) {
            // Were an action to pay for them all, a maker with enough could revert whoever met it.
            let (removed, most) = match &mut self.action {
                Some(action) => (&mut action.exits, ACTION_EXITS),
                None => (&mut self.block.exits, BLOCK_EXITS),
            };
            if *removed == most {
                return self.0.doom_exits(stake, side, self.venue.last_order);
            }
            *removed += 1;
            self.spend_work();
            self.evict(slot, RemoveReason::ReduceOnly, out);
        }
    }

    pub(super) fn remove_doomed_exits(&mut self, out: &mut Output) {
        let mut left = BLOCK_EXITS;
        while let Some(key) = self.shards.least(|it| it.exit_dooms.keys().next()) {
            let through = self.shards[key].exit_dooms[&key].through;
            let stake = self.stake_id(key.0, key.1);
            for side in [Side::Buy, Side::Sell] {
                while let Some(slot) = self.first_reducing(stake, side)
                    && self.books.get(slot).id <= through[side as usize]
                {
                    if left == 0 {
                        return;
                    }
                    left -= 1;
                    self.evict(slot, RemoveReason::ReduceOnly, out);
                }
            }
            self.set_exit_doom(key, None);
        }
    }

    /// Puts newer rules in force, at a boundary of a running venue.
    ///
    /// Rules 1 let exits outlive their position. Those look like exits that wait for one, so all go
    /// that have neither a position nor an older order that could open it.
    pub fn activate(&mut self, rules: Rules, out: &mut Output) {
        if rules.bounds_leftovers() && !self.rules.bounds_leftovers() {
            for (stake, side) in self.sides_with_exits() {
                let first = self.orders_of(stake).first();
                let orders = std::iter::successors(first, |&slot| self.books.next_in_group(slot));
                let mut orders = orders.map(|slot| self.books.get(slot));
                if self.position(stake).closable(side) == Lots::ZERO {
                    let entry = orders.find(|it| it.side != side && !it.flags.reduce_only());
                    self.0.doom_exits(stake, side, entry.map_or(self.venue.last_order, |it| it.id));
                }
            }
        }
        let inherits = rules.are_frozen()
            && rules.counts_losses_from_marks()
            && !self.rules.counts_losses_from_marks();
        self.set_rules(rules);
        if inherits {
            self.answer_open_deficits(out);
        }
    }

    /// Removes an order that has not been filled.
    #[inline]
    pub(super) fn withdraw_order(&mut self, slot: Slot) {
        let stake = StakeId(self.books.get(slot).group);
        self.remove_order(slot);
        if self.is_isolated(stake) && self.rules.bounds_leftovers() {
            self.vacated.push(stake);
        }
    }

    /// It waits for the end of an operation, as the order that removed the last may need the money.
    #[inline]
    pub(super) fn return_vacated(&mut self) {
        while let Some(stake) = self.vacated.pop() {
            self.return_if_idle(stake);
        }
    }

    /// Its orders may open the next position, which the same collateral is then to back.
    fn return_if_idle(&mut self, stake: StakeId) {
        if !self.is_isolated(stake) {
            return;
        }
        if self.position(stake).lots == 0 && self.orders_of(stake).first().is_none() {
            self.return_isolated(stake);
        } else {
            self.release(stake);
        }
    }

    /// Moves an isolated stake's collateral, if it has any, to its account's cross pool.
    pub(super) fn return_isolated(&mut self, stake: StakeId) {
        let amount = self.position(stake).collateral;
        if amount > Atoms::ZERO {
            self.isolate(stake, -amount);
        }
    }
}
