//! What goes when a position ends or flips: its reduce-only orders, and its isolated collateral.
//!
//! A fill only notes the end. This runs once the matching that caused it is final, which is before
//! the stake can hold another position on the same side.

use crate::limits::*;
use crate::state::ShardMut;
use crate::state::{Phase, StakeId};
use crate::{Engine, Output};
use kestrel_book::{Resting, Slot};
use kestrel_types::*;

impl Engine {
    #[inline]
    pub(super) fn clear_leftovers(&mut self, out: &mut Output) {
        self.clear_exits(out);
        self.return_vacated();
    }

    #[inline]
    pub(super) fn clear_exits(&mut self, out: &mut Output) {
        for at in 0..self.ended.len() {
            let (stake, side) = self.ended[at];
            if self.first_reducing(stake, side).is_some() {
                self.catch_up(self.key_of(stake).0);
                self.remove_exits(stake, side, out);
            }
            self.vacate(stake);
        }
        self.ended.clear();
    }

    fn remove_exits(&mut self, stake: StakeId, side: Side, out: &mut Output) {
        while let Some(slot) = self.first_ended_exit(stake, side) {
            // Were an action to pay for them all, a maker with enough could revert whoever met it.
            let is_allowed = match &mut self.action {
                Some(action) => {
                    action.exits += 1;
                    action.exits <= ACTION_EXITS
                }
                None => self.block.work.take(Phase::Exits) || self.takes_spare_exit(stake, side),
            };
            if !is_allowed && self.rules.drops_no_stops() {
                return self.doom_ended_exits(stake, side, out);
            } else if !is_allowed {
                self.remove_entries(self.key_of(stake), side, out);
                return self.doom_exits(stake, side, self.venue.last_order);
            }
            // It costs no work, since gas would count a stranger's stops.
            self.evict(slot, RemoveReason::ReduceOnly, out);
        }
    }

    /// Dooms the exits that go with a position, and no others.
    #[cold]
    fn doom_ended_exits(&mut self, stake: StakeId, side: Side, out: &mut Output) {
        let key = self.key_of(stake);
        let entry = self.first_held_entry(key, side);
        // Takers cut dead exits off by id alone, so the doom must end before those that are held behind the entry.
        let (through, mut spared) = (entry.unwrap_or(self.venue.last_order), Vec::new());
        let may_spare = entry.is_some() || self.shards[key].has_brackets(key.0);
        let exits = if may_spare { self.reducing(stake, side).collect() } else { Vec::new() };
        for slot in exits {
            let exit = self.books.get(slot);
            let was_doomed =
                self.shards[key].exit_dooms.get(&key).is_some_and(|it| it.covers(side, exit.id));
            match (self.is_spared(&exit, entry), exit.id <= through) {
                (true, true) if !was_doomed => spared.push(exit.id),
                // This block has placed it, and so has paid for its removal.
                (false, false) => self.evict(slot, RemoveReason::ReduceOnly, out),
                _ => {}
            }
        }
        self.shards[key].doom_exits_but(stake, side, through, spared);
    }

    /// Under rules 6 a doom spares no exit, so others' exits must not force one on a stake that has an entry under way.
    #[cold]
    fn takes_spare_exit(&mut self, stake: StakeId, side: Side) -> bool {
        let key = self.key_of(stake);
        let customer = self.controls.customer_of(key.0);
        let takes = self.rules.shares_work_among_customers()
            && !self.rules.drops_no_stops()
            && self.block.work.used_by(Phase::SpareExits, customer) < CUSTOMER_WORK
            && !self.block.work.is_spent(Phase::SpareExits)
            && {
                let entry = self.first_held_entry(key, side);
                self.reducing(stake, side).any(|slot| self.is_spared(&self.books.get(slot), entry))
            }
            && self.block.work.take(Phase::SpareExits);
        if takes {
            self.block.work.ascribe(Phase::SpareExits, customer, 1);
        }
        takes
    }

    /// An exit that was sent behind a held `entry`, or a bracket's live one, is meant for that entry's position, and stays.
    /// One in the book goes all the same, as it could else be left there with nothing to reduce.
    fn is_spared(&self, exit: &Resting, entry: Option<OrderId>) -> bool {
        entry.is_some_and(|entry| self.held.turn_of(exit.id) > entry)
            && (exit.flags.waiting() || exit.flags.is_held())
            || exit.flags.waiting() && self.entry_of(exit).is_some()
    }

    fn first_ended_exit(&mut self, stake: StakeId, side: Side) -> Option<Slot> {
        let first = self.first_reducing(stake, side)?;
        let order = &self.books.get(first);
        if self.held.left().first().is_none_or(|it| order.id < it.id)
            && self.entry_of(order).is_none()
        {
            return Some(first);
        }
        let entry = self.first_held_entry(self.key_of(stake), side);
        self.reducing(stake, side).find(|&slot| !self.is_spared(&self.books.get(slot), entry))
    }

    pub(super) fn remove_doomed_exits(&mut self, out: &mut Output) {
        while let Some(key) = self.shards.least(|it| it.exit_dooms.keys().next()) {
            let doom = self.shards[key].exit_dooms[&key].clone();
            let stake = self.stake_id(key.0, key.1);
            for side in [Side::Buy, Side::Sell] {
                let exits = self.reducing(stake, side);
                for slot in
                    Vec::from_iter(exits.filter(|&it| doom.covers(side, self.books.get(it).id)))
                {
                    if !self.block.work.take(Phase::DoomedExits) {
                        return;
                    }
                    self.evict(slot, RemoveReason::ReduceOnly, out);
                }
            }
            self.set_exit_doom(key, None);
        }
    }

    /// Notes that a stake has less to back.
    #[inline(always)]
    pub(super) fn vacate(&mut self, stake: StakeId) {
        if self.is_isolated(stake) {
            self.vacated.push(stake);
        }
    }

    /// It waits for the end of an operation, as the order that removed the last may need the money.
    #[inline]
    pub(super) fn return_vacated(&mut self) {
        while let Some(stake) = self.vacated.pop() {
            self.catch_up(self.key_of(stake).0);
            self.shard_mut(stake).return_if_idle(stake);
        }
    }
}

impl ShardMut<'_> {
    /// Its orders may open the next position, which the same collateral is then to back.
    pub(super) fn return_if_idle(&mut self, stake: StakeId) {
        self.release(stake);
        if self.position(stake).lots == 0 && self.has_no_orders(stake) {
            self.return_isolated(stake);
        }
    }

    /// Moves an isolated stake's collateral, if it has any, to its account's cross pool.
    pub(crate) fn return_isolated(&mut self, stake: StakeId) {
        let amount = self.position(stake).collateral;
        if amount > Atoms::ZERO {
            self.isolate(stake, -amount);
        }
    }
}
