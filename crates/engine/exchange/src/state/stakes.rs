//! How stakes are stored: half a cache line for what every order needs, and the position apart.
//!
//! An order's margin depends only on how far its stake could go long or short, and on its leverage.
//! So placing and cancelling never read a position, and a stake that has only quoted stores none.

use super::stake::{Reach, Stake};
use super::{Position, StakeId};
use crate::limits::MARKETS_MAX;
use kestrel_book::{Arena, Chain, SHARDS};
use kestrel_types::*;
use std::collections::BTreeMap;

/// Address space for a shard's stakes, of 100,000 accounts that each use 1,000 markets.
const STAKES_RESERVED: usize = (1 << 27) / SHARDS;

/// A stake, with whose it is and where.
#[derive(Clone, Copy)]
pub struct StakeSlot {
    pub account: AccountId,
    pub market: MarketId,
    /// Its live orders, by order id.
    pub orders: Chain,
    pub stake: Stake,
}

/// Sizes are below 2⁴⁶, which leaves the low bits of their words for small fields.
const SIZE_UNIT: i64 = 1 << 17;
/// Far above the reach of any stake that has orders, and far enough below 2⁴⁶ for its position to change.
const REACH_STORED_MAX: i128 = 1 << 45;
const MARKET_MASK: i64 = MARKETS_MAX as i64 - 1;
const ISOLATED: i64 = MARKETS_MAX as i64;
/// Whether it is among its market's holders, for ranking.
const HOLDER: i64 = 2 * ISOLATED;
/// Whether its account's list counts it as held, and whether it is in that list at all.
const HELD: i64 = 2 * HOLDER;
const LISTED: i64 = 2 * HELD;
/// Whether it is among its market's users.
const USER: i64 = 2 * LISTED;

/// Above the leverage: whether its position is not the default.
const POSITIONED: i64 = 1 << u16::BITS;

const _: () = assert!(MARKETS_MAX.is_power_of_two() && USER < SIZE_UNIT);

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Row {
    /// The long reach above the leverage, and the short reach above the market and the flags.
    words: [i64; 2],
    orders: Chain,
    account: AccountId,
    /// The first position is the default, which all stakes share until theirs changes.
    position: u32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Line(Position);

/// A shard's stakes. None that was used is ever removed: one that holds nothing has no record, and reads as absent.
#[derive(Clone)]
pub struct Stakes {
    rows: Arena<Row>,
    positions: Arena<Line>,
    /// By stake and side, what [`Self::storable`] has kept back. It is empty whenever the state is whole.
    carried: BTreeMap<(u32, Side), i128>,
}

impl Default for Stakes {
    fn default() -> Self {
        let mut positions = Arena::new(STAKES_RESERVED);
        positions.push(Line::default());
        Self { rows: Arena::new(STAKES_RESERVED), positions, carried: BTreeMap::new() }
    }
}

impl Stakes {
    pub fn add(&mut self, account: AccountId, market: MarketId) -> StakeId {
        let words = [0, market.0.into()];
        self.rows.push(Row { words, orders: Chain::default(), account, position: 0 });
        StakeId::new(account, self.rows.len() - 1)
    }

    /// Removes the last stake, if it has never held anything.
    pub fn pop_if_unused(&mut self) -> bool {
        let is_unused = |row: &Row| row.words[1] & USER == 0 && row.position == 0;
        self.rows.last().is_some_and(is_unused) && self.rows.pop_above(0).is_some()
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = StakeId> + use<> {
        let owner = self.rows.first().map(|row| row.account).unwrap_or_default();
        (0..self.len()).map(move |index| StakeId::new(owner, index))
    }

    #[inline(always)]
    pub fn get(&self, id: StakeId) -> StakeSlot {
        let ((account, market), position) = (self.key(id), *self.position(id));
        let [long, short] = self.reach(id).sides;
        let stake = Stake { open: [long - position.lots, short + position.lots], position };
        StakeSlot { account, market, orders: *self.orders(id), stake }
    }

    #[inline(always)]
    pub fn key(&self, id: StakeId) -> (AccountId, MarketId) {
        let row = &self.rows[id.index()];
        (row.account, MarketId((row.words[1] & MARKET_MASK) as u16))
    }

    #[inline(always)]
    pub fn reach(&self, id: StakeId) -> Reach {
        let words = self.rows[id.index()].words;
        Reach { sides: words.map(|word| word >> SIZE_UNIT.ilog2()), leverage: words[0] as u16 }
    }

    #[inline(always)]
    pub fn is_isolated(&self, id: StakeId) -> bool {
        self.rows[id.index()].words[1] & ISOLATED != 0
    }

    #[inline(always)]
    pub fn orders(&self, id: StakeId) -> &Chain {
        &self.rows[id.index()].orders
    }

    /// The same, if there is such a stake and its account lists it.
    #[inline(always)]
    pub fn orders_if_listed(&self, id: StakeId) -> Option<&Chain> {
        self.rows.get(id.index()).filter(|row| row.words[1] & LISTED != 0).map(|row| &row.orders)
    }

    #[inline(always)]
    pub fn orders_mut(&mut self, id: StakeId) -> &mut Chain {
        &mut self.rows[id.index()].orders
    }

    #[inline(always)]
    pub fn position(&self, id: StakeId) -> &Position {
        &self.positions[self.rows[id.index()].position as usize].0
    }

    /// What to add to an open size now, for a change of so many lots.
    ///
    /// Loading, undoing and the view each replay a stake's orders apart from the doom that discounts them, so the sum
    /// on the way has no bound. A change that would not fit is carried, until later ones bring the sum back.
    #[inline(always)]
    pub fn storable(&mut self, id: StakeId, side: Side, lots: i64) -> i64 {
        if self.carried.is_empty() && self.has_room(id, side, lots.into()) {
            return lots;
        }
        self.carry(id, side, lots)
    }

    #[cold]
    fn carry(&mut self, id: StakeId, side: Side, lots: i64) -> i64 {
        let sum = self.carried.remove(&(id.0, side)).unwrap_or(0) + i128::from(lots);
        if sum == 0 || self.has_room(id, side, sum) {
            return sum as i64;
        }
        self.carried.insert((id.0, side), sum);
        0
    }

    #[inline(always)]
    fn has_room(&self, id: StakeId, side: Side, lots: i128) -> bool {
        let reach = i128::from(self.reach(id).sides[side as usize]) + lots;
        (-REACH_STORED_MAX..REACH_STORED_MAX).contains(&reach)
    }

    /// The sum must fit, as it does for an order that has passed its checks.
    #[inline(always)]
    pub fn add_open(&mut self, id: StakeId, side: Side, lots: i64) {
        self.rows[id.index()].words[side as usize] += lots * SIZE_UNIT;
    }

    #[inline(always)]
    pub fn set_position(&mut self, id: StakeId, new: Position) {
        let old = self.change_position(id, |position| std::mem::replace(position, new));
        let (row, bought) = (&mut self.rows[id.index()], (new.lots - old.lots) * SIZE_UNIT);
        row.words[0] += bought + i64::from(new.leverage) - i64::from(old.leverage);
        row.words[1] -= bought + (i64::from(old.isolated) - i64::from(new.isolated)) * ISOLATED;
    }

    /// Changes a position in place. The caller sees to its reach and its settings.
    #[inline(always)]
    pub(super) fn change_position<T>(
        &mut self,
        id: StakeId,
        change: impl FnOnce(&mut Position) -> T,
    ) -> T {
        let row = &mut self.rows[id.index()];
        if row.position == 0 {
            row.position = self.positions.len() as u32;
            self.positions.push(Line::default());
        }
        let position = &mut self.positions[row.position as usize].0;
        let result = change(position);
        let is_positioned = position.lots != 0 || *position != Position::default();
        row.words[0] = row.words[0] & !POSITIONED | (i64::from(is_positioned) * POSITIONED);
        result
    }

    /// Whether its position is not the default.
    #[inline(always)]
    pub fn has_position(&self, id: StakeId) -> bool {
        self.rows[id.index()].words[0] & POSITIONED != 0
    }

    /// Sets whether it is among its market's holders, and returns whether it was.
    #[inline]
    pub fn set_holder(&mut self, id: StakeId, holder: bool) -> bool {
        self.set_flag(id, HOLDER, holder)
    }

    #[inline(always)]
    pub fn is_held(&self, id: StakeId) -> bool {
        self.rows[id.index()].words[1] & HELD != 0
    }

    pub(super) fn set_held(&mut self, id: StakeId, held: bool) {
        self.set_flag(id, HELD, held);
    }

    /// Returns whether it was.
    pub(super) fn set_listed(&mut self, id: StakeId, listed: bool) -> bool {
        self.set_flag(id, LISTED, listed)
    }

    /// Returns whether it was.
    pub(super) fn set_user(&mut self, id: StakeId, user: bool) -> bool {
        self.set_flag(id, USER, user)
    }

    #[inline]
    fn set_flag(&mut self, id: StakeId, flag: i64, on: bool) -> bool {
        let word = &mut self.rows[id.index()].words[1];
        std::mem::replace(word, *word & !flag | if on { flag } else { 0 }) & flag != 0
    }

    /// Starts to load what an order needs of a stake. Any number is allowed.
    #[inline(always)]
    pub fn prefetch(&self, id: StakeId) {
        self.rows.prefetch_at(id.index(), 0);
    }

    /// Reads what [`Self::prefetch`] loads, and starts to load the position.
    #[inline(always)]
    pub fn prefetch_position(&self, id: StakeId) {
        let row = self.rows.get(id.index());
        self.positions.prefetch_at(row.map_or(0, |row| row.position as usize), 0);
    }

    /// Starts to load some whole stakes, whose misses then overlap.
    #[inline]
    pub fn prefetch_all(&self, ids: impl Iterator<Item = StakeId> + Clone) {
        ids.clone().for_each(|id| self.prefetch(id));
        ids.for_each(|id| self.prefetch_position(id));
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.positions.bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_that_share_a_word_keep_apart_at_the_ends_of_their_ranges() {
        let key = (AccountId(7), MarketId(MARKETS_MAX as u16 - 1));
        let mut stakes = Stakes::default();
        let (id, other) = (stakes.add(key.0, key.1), stakes.add(key.0, MarketId(0)));
        stakes.add_open(id, Side::Buy, 1 << 41);
        stakes.add_open(id, Side::Sell, 1);
        assert!(!stakes.set_holder(id, true));
        for (lots, leverage, isolated) in [(1 << 40, u16::MAX, true), (-1 << 40, 0, false)] {
            let position = Position { lots, leverage, isolated, ..Position::default() };
            stakes.set_position(id, position);
            assert_eq!(stakes.get(id).stake, Stake { open: [1 << 41, 1], position });
            assert_eq!((stakes.key(id), stakes.is_isolated(id)), (key, isolated));
            assert_eq!(stakes.reach(id).leverage, leverage);
        }
        assert!(stakes.set_holder(id, false));
        assert_eq!(stakes.get(other).stake, Stake::default());
    }
}
