//! Orders that are gone for their owner and for takers, but have yet to leave the book.
//!
//! Dooming takes constant time. The orders stay counted in their stake's open sizes, and the doom
//! takes their sum off again. So both tables undo and load by themselves, in any order.

use super::{AccountShard, ShardMut};
use super::{Effect, StakeId, StakeKey};
use kestrel_book::{Flags, Resting};
use kestrel_types::*;

/// What is doomed among a stake's reduce-only bids, and among such asks.
#[derive(Clone, Default)]
pub struct ExitDoom {
    /// The last order id.
    pub through: [OrderId; 2],
    /// The orders up to that which stay, as they are for the next position. They are sorted.
    pub spared: [Vec<OrderId>; 2],
}

impl ExitDoom {
    pub fn covers(&self, side: Side, id: OrderId) -> bool {
        id <= self.through[side as usize] && self.spared[side as usize].binary_search(&id).is_err()
    }
}

/// The last order id that is doomed among some orders, and why.
pub type Cut = (OrderId, RemoveReason);

/// What a stake has yet to remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doom {
    /// The last order id that a cancel-all covers, or 0.
    pub through: OrderId,
    pub reason: RemoveReason,
    /// The later cuts of its resting orders, by side and by whether they are reduce-only.
    pub unfit: [[Option<Cut>; 2]; 2],
    /// What the doomed orders count for in the open sizes.
    pub lots: [i64; 2],
    /// How far the closes have looked through its orders.
    pub looked: OrderId,
    /// Whether they must then begin again, as more has been doomed since they began.
    pub looks_again: bool,
}

impl Doom {
    /// All orders up to an id.
    pub fn all(through: OrderId, reason: RemoveReason) -> Self {
        Self {
            through,
            reason,
            unfit: [[None; 2]; 2],
            lots: [0; 2],
            looked: OrderId(0),
            looks_again: false,
        }
    }

    /// Why it covers an order of its stake, if it does.
    #[inline]
    pub fn reason_for(&self, side: Side, flags: Flags, id: OrderId) -> Option<RemoveReason> {
        let unfit = self.unfit[side as usize][usize::from(flags.reduce_only())];
        let cuts = [unfit.filter(|_| !flags.waiting()), Some((self.through, self.reason))];
        cuts.into_iter().flatten().find(|cut| id <= cut.0).map(|cut| cut.1)
    }

    /// No later order is doomed.
    pub fn last(&self) -> OrderId {
        self.unfit.as_flattened().iter().flatten().map(|cut| cut.0).fold(self.through, Ord::max)
    }
}

impl AccountShard {
    /// Why an order is doomed, if it is.
    #[inline(always)]
    pub(crate) fn doom_of(&self, order: &Resting) -> Option<RemoveReason> {
        let key = (order.account, order.market);
        let doom = self.dooms.get(&key);
        doom.and_then(|it| it.reason_for(order.side, order.flags, order.id)).or_else(|| {
            let exits = self.exit_dooms.get(&key).filter(|_| order.flags.reduce_only())?;
            exits.covers(order.side, order.id).then_some(RemoveReason::ReduceOnly)
        })
    }

    pub(crate) fn doomed_lots(&self, key: StakeKey) -> [i64; 2] {
        self.dooms.get(&key).map_or([0; 2], |doom| doom.lots)
    }

    pub(crate) fn set_exit_doom(&mut self, key: StakeKey, new: Option<ExitDoom>) {
        self.exit_dooms.set(key, new);
    }

    /// Dooms the reduce-only orders on one side of a stake, up to this id.
    pub(crate) fn doom_exits(&mut self, stake: StakeId, side: Side, through: OrderId) {
        self.doom_exits_but(stake, side, through, Vec::new());
    }

    pub(crate) fn doom_exits_but(
        &mut self,
        stake: StakeId,
        side: Side,
        through: OrderId,
        spared: Vec<OrderId>,
    ) {
        let key = self.stakes.key(stake);
        let mut doom = self.exit_dooms.get(&key).cloned().unwrap_or_default();
        (doom.through[side as usize], doom.spared[side as usize]) = (through, spared);
        self.set_exit_doom(key, Some(doom));
    }
}

impl ShardMut<'_> {
    pub(crate) fn set_doom(&mut self, key: StakeKey, new: Option<Doom>) {
        let before = self.doomed_lots(key);
        self.dooms.set(key, new);
        self.discount_doomed(key, before);
    }

    /// Call it after a change to a stake's doom, with the lots that it had.
    pub(crate) fn discount_doomed(&mut self, key @ (account, market): StakeKey, before: [i64; 2]) {
        let after = self.doomed_lots(key);
        for side in [Side::Buy, Side::Sell] {
            let lots = before[side as usize] - after[side as usize];
            if lots != 0 {
                let stake = self.stake_id(account, market);
                self.add_open(stake, side, lots);
                self.journal.discounts.push((stake, side, lots));
                self.note_effect(account, || Effect::Open { market, side, lots, orders: 0 });
            }
        }
    }
}
