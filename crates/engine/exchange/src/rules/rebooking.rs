//! Booking an account's fills in the order in which it is told of them, as rules 5 and 6 do.
//!
//! A held order's fills go into an answer that may be ahead of earlier fills. The order decides only
//! how a position's gain is split between what is realised and what is not.

use crate::state::{HeldOrder, Position, ShardMut, StakeId, StakeKey, stake_key};
use crate::{Engine, math};
use foldhash::{HashMap, fast::FixedState};
use kestrel_book::{HINT_DISTANCE, Hash, InShard};
use kestrel_types::*;
use smallvec::SmallVec;
use std::hash::BuildHasher;

/// The sums of some fills. What they add to a position's cost follows from these, in any order.
#[derive(Clone, Copy, Default)]
struct Sums {
    lots: i64,
    lot_ticks: i128,
    realised: Atoms,
}

impl Sums {
    fn add(&mut self, fill: &Fill, sign: i64) {
        let bought = sign * math::sign(fill.side) * fill.lots.0 as i64;
        self.lots += bought;
        self.lot_ticks += i128::from(bought) * i128::from(fill.price.0);
        self.realised += Atoms(i128::from(sign) * fill.realised.0);
    }
}

enum Stake {
    /// These fills wait to be told, and none has passed them yet.
    Waiting(Sums),
    /// The position as the fills that have been told leave it, and its market's tick value.
    Told(Position, u32),
}

/// The stakes with fills that have waited to be told in this block.
#[derive(Default)]
pub struct Rebooking {
    stakes: HashMap<StakeKey, Stake>,
    /// Known once the turns begin.
    takers: Option<TakingStakes>,
    /// How often it has read a fill, which another core has written. For tests.
    pub fills_read: u64,
}

/// The stakes that have a held order, and a few others. Only their fills can be told out of order.
pub(super) struct TakingStakes(Vec<u64>);

impl TakingStakes {
    const BITS_PER_ORDER: usize = 16;

    pub fn of(held: &[HeldOrder]) -> Self {
        let mut all = Self(vec![0; (held.len() * Self::BITS_PER_ORDER / 64).next_power_of_two()]);
        for held in held {
            let (word, bit) = all.place((held.account, held.order.market));
            all.0[word] |= bit;
        }
        all
    }

    #[inline(always)]
    fn place(&self, key: StakeKey) -> (usize, u64) {
        let hash = FixedState::default().hash_one(key);
        ((hash / 64) as usize & (self.0.len() - 1), 1 << (hash % 64))
    }
}

impl Rebooking {
    pub(super) fn begin_close(&mut self, takers: TakingStakes) {
        self.takers = Some(takers);
    }

    /// Whether a stake's fills are surely told in the order of their trades. They then need no noting or telling.
    #[inline(always)]
    pub fn is_in_order(&self, stake: (AccountId, MarketId)) -> bool {
        self.takers.as_ref().is_some_and(|takers| {
            let (word, bit) = takers.place(stake);
            takers.0[word] & bit == 0
        })
    }

    /// Whether any of a stake's fills has waited. Until then, its turns' fills need no telling.
    #[inline(always)]
    pub fn has_waited(&self, stake: (AccountId, MarketId)) -> bool {
        self.stakes.contains_key(&stake)
    }

    /// Notes a fill that will be told later.
    pub fn note_waiting(&mut self, account: AccountId, fill: &Fill) {
        self.fills_read += 1;
        if self.is_in_order((account, fill.market)) {
            return;
        }
        let stake =
            self.stakes.entry((account, fill.market)).or_insert(Stake::Waiting(Sums::default()));
        if let Stake::Waiting(sums) = stake {
            sums.add(fill, 1);
        }
    }

    /// Call it before each turn that trades, whose fills will be told before all that wait.
    /// It found a position of these lots and this cost.
    pub(super) fn begin_turn(
        &mut self,
        key: StakeKey,
        (lots, cost): (i64, Atoms),
        tick_value: u32,
    ) {
        if let Some(stake @ &mut Stake::Waiting(sums)) = self.stakes.get_mut(&key) {
            let cost = cost - Atoms(sums.lot_ticks * i128::from(tick_value)) - sums.realised;
            let position = Position { lots: lots - sums.lots, cost, ..Position::default() };
            *stake = Stake::Told(position, tick_value);
        }
    }

    /// Makes a fill follow from the one that its account was told last.
    pub fn tell(&mut self, account: AccountId, fill: &mut Fill) {
        self.fills_read += 1;
        if self.is_in_order((account, fill.market)) {
            return;
        }
        match self.stakes.get_mut(&(account, fill.market)) {
            None => {}
            Some(Stake::Waiting(sums)) => sums.add(fill, -1),
            Some(Stake::Told(position, tick_value)) => {
                let lot_value = u64::from(fill.price.0) * u64::from(*tick_value);
                fill.realised = position.trade_at(lot_value, fill.side, fill.lots);
                fill.position = NetLots(position.lots);
            }
        }
    }

    /// Gives each position the cost that its owner has been told, once all fills are. No equity changes.
    pub fn finish(&mut self, engine: &mut Engine) {
        let told = |(key, stake)| match stake {
            Stake::Waiting(_) => None,
            Stake::Told(Position { cost, .. }, _) => Some((key, cost)),
        };
        #[allow(clippy::disallowed_methods, reason = "they are sorted next")]
        let mut costs = Vec::from_iter(self.stakes.drain().filter_map(told));
        costs.sort_unstable();
        self.takers = None;
        if !costs.is_empty() {
            engine.each_shard(costs.len(), |mut shard| {
                let id = shard.id;
                shard.set_costs(&Vec::from_iter(costs.iter().filter(|it| it.0.shard() == id)));
            });
        }
    }
}

impl ShardMut<'_> {
    fn set_costs(&mut self, costs: &[&(StakeKey, Atoms)]) {
        for group in costs.chunks(HINT_DISTANCE) {
            let hash = |(account, market)| Hash::of(stake_key(account, market));
            group.iter().for_each(|it| self.expect_stake_entry(it.0.0, hash(it.0)));
            group.iter().for_each(|it| self.prefetch_account(it.0.0));
            let likely: SmallVec<[_; HINT_DISTANCE]> =
                group.iter().map(|it| self.expect_stake(hash(it.0))).collect();
            likely.into_iter().for_each(|id| self.stakes.prefetch_position(StakeId(id)));
            for &&((account, market), cost) in group {
                if let Some(id) = self.find_stake(account, market)
                    && let old = *self.position(id)
                    && cost != old.cost
                {
                    self.set_position(id, Position { cost, ..old });
                    self.add_collateral(self.pool_of(id), cost - old.cost);
                }
            }
        }
    }
}
