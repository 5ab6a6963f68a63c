//! What resting orders lose against the mark. They fill between calls, where no program sees it.
//!
//! So they hold back a part of the budget from the start. A later call finds how much of them is
//! gone, and takes that as filled at their worst price. It cannot yet value those fills, since the
//! marks that it reads are from before them. A call of a later slow block does, and frees the rest.

use super::budget::{Budget, parts};
use crate::math::{Round, ppm};
use crate::{Atoms, Lots, Market, MarketId, Position, Ticks, storage::Map};
use borsh::{BorshDeserialize, BorshSerialize};

const QUOTES: Map<MarketId, Quotes> = Map::new(245);

/// How far the mark is taken to move against an order while it rests.
const DRIFT_PPM: u32 = 50_000;

/// The record of one market.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Quotes {
    resting: Tally,
    /// Filled, and not yet valued.
    filled: Tally,
    /// The boundary of the call that last found fills.
    found_at: u64,
    /// This market's parts of the budget's sums.
    reserved: u64,
    orders: u32,
}

/// Some orders: their sizes, the highest bid and the lowest ask.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    bid_lots: Lots,
    ask_lots: Lots,
    bid: Ticks,
    ask: Ticks,
    /// The least that the fund has been worth since they were placed. A loss is a part of this, so
    /// that a later deposit does not shrink it.
    equity: Atoms,
}

impl Tally {
    pub fn add(&mut self, sell: bool, lots: Lots, price: Ticks) {
        if lots == 0 {
            return;
        }
        if sell {
            self.ask = if self.ask_lots == 0 { price } else { self.ask.min(price) };
            self.ask_lots = self.ask_lots.saturating_add(lots);
        } else {
            self.bid = if self.bid_lots == 0 { price } else { self.bid.max(price) };
            self.bid_lots = self.bid_lots.saturating_add(lots);
        }
    }

    pub fn lots(&self) -> Lots {
        self.bid_lots.saturating_add(self.ask_lots)
    }

    fn merge(&mut self, other: Self) {
        if other.lots() > 0 {
            self.equity =
                if self.lots() == 0 { other.equity } else { self.equity.min(other.equity) };
            self.add(false, other.bid_lots, other.bid);
            self.add(true, other.ask_lots, other.ask);
        }
    }

    /// What they lose if filled at this mark, when each lot also costs `extra_ppm` of its value.
    /// `edge` says whether a price that is better than the mark counts against that.
    fn loss(&self, market: &Market, extra_ppm: u32, edge: bool) -> u64 {
        if self.lots() == 0 {
            return 0;
        }
        let side = |lots: Lots, ticks_through: i64| {
            let ticks = if edge { ticks_through } else { ticks_through.max(0) };
            let per_tick = Atoms::from(lots) * Atoms::from(market.tick_value);
            let extra = ppm(per_tick * Atoms::from(market.mark), extra_ppm, Round::Up);
            (per_tick * Atoms::from(ticks) + extra).max(0)
        };
        let [mark, bid, ask] = [market.mark, self.bid, self.ask].map(i64::from);
        parts(side(self.bid_lots, bid - mark) + side(self.ask_lots, mark - ask), self.equity)
    }
}

impl Quotes {
    pub fn get(market: MarketId) -> Option<Self> {
        QUOTES.get(&market)
    }

    pub fn resting_lots(&self) -> Lots {
        self.resting.lots()
    }

    /// The highest bid and the lowest ask that may rest.
    pub fn best_prices(&self) -> (Ticks, Ticks) {
        (self.resting.bid, self.resting.ask)
    }

    pub fn is_empty(&self) -> bool {
        self.resting.lots() == 0 && self.filled.lots() == 0
    }

    /// Charges the fills that an earlier slow block found.
    pub fn value_fills(&mut self, budget: &mut Budget, market: &Market, boundary: u64, fee: u32) {
        if boundary > self.found_at {
            budget.opening.add(core::mem::take(&mut self.filled).loss(market, fee, true));
        }
    }

    /// Takes whatever no longer rests in `stake` as filled.
    pub fn find_fills(&mut self, stake: &Position, boundary: u64) {
        let bid_lots = self.resting.bid_lots.saturating_sub(stake.bid_lots);
        let ask_lots = self.resting.ask_lots.saturating_sub(stake.ask_lots);
        if bid_lots > 0 || ask_lots > 0 {
            self.filled.merge(Tally { bid_lots, ask_lots, ..self.resting });
            self.found_at = boundary;
        }
        self.trim(stake);
    }

    /// Charges orders that are being cancelled as if wholly lost, which needs no look at them.
    pub fn write_off(&mut self, budget: &mut Budget, market: &Market) {
        let value = Atoms::from(self.resting.lots()) * market.lot_value();
        budget.opening.add(parts(value, self.resting.equity));
        self.clear();
    }

    /// Notes that the resting orders were cancelled.
    pub fn clear(&mut self) {
        self.resting = Tally::default();
    }

    pub fn place(&mut self, placed: Tally, equity: Atoms) {
        self.resting.merge(Tally { equity, ..placed });
    }

    /// Forgets the sizes that this call saw trade or go.
    pub fn trim(&mut self, stake: &Position) {
        self.resting.bid_lots = self.resting.bid_lots.min(stake.bid_lots);
        self.resting.ask_lots = self.resting.ask_lots.min(stake.ask_lots);
    }

    /// Brings the budget's sums up to date, and stores the record.
    pub fn save(mut self, budget: &mut Budget, id: MarketId, market: &Market, fee: u32) {
        let at_risk = |tally: &Tally| tally.loss(market, DRIFT_PPM + fee, false);
        let reserved = at_risk(&self.resting) + at_risk(&self.filled);
        budget.reserved = budget.reserved - self.reserved + reserved;
        self.reserved = reserved;
        QUOTES.set(&id, &self);
    }

    /// Counts orders just placed. Which earlier ones have filled is unknown, but each that has not
    /// has at least a lot.
    pub fn count_orders(&mut self, budget: &mut Budget, placed: u32, replaced: bool) {
        let orders = placed + if replaced { 0 } else { self.orders };
        let orders = self.resting.lots().min(orders.into()) as u32;
        budget.orders = budget.orders - self.orders + orders;
        self.orders = orders;
    }

    /// Removes the record of a market where the fund has nothing left.
    pub fn forget(self, budget: &mut Budget, id: MarketId) {
        budget.reserved -= self.reserved;
        budget.markets -= 1;
        QUOTES.remove(&id);
    }
}
