//! One of the fund's positions: how much of it belongs to some shares, and ways to close that.

use super::quotes::Quotes;
use super::{Fund, Supply, through};
use crate::math::{Round, mul_div};
use crate::order::{self, Side};
use crate::{Atoms, Level, Lots, Market, MarketId, Position, Ticks, abort, act, read, require};
use alloc::vec::Vec;

/// Closing orders' id. No order of the fund's has it, and one of the leaver's is unlikely to.
const CLIENT_ID: u64 = u64::MAX - 1;
/// How many prices, from the mark to the edge of the band, a leaver's own order tries.
const IN_KIND_STEPS: u32 = 8;

/// One position.
pub struct Leg {
    id: MarketId,
    pub market: Market,
    /// The side that closes it.
    pub side: Side,
    pub held: Lots,
    /// The levels that it would close into, and how much of them this call has taken.
    levels: Vec<Level>,
    taken: Lots,
    /// The size and best price of the fund's own orders on that side, which it cannot close into.
    own: (Lots, Ticks),
}

impl Leg {
    pub fn value(&self, lots: Lots) -> Atoms {
        Atoms::from(lots) * self.market.lot_value()
    }

    /// The lots to close for these shares.
    pub fn lots_for(&self, supply: Supply, shares: i128) -> Lots {
        let whole = supply.shares + supply.unclosed;
        mul_div(self.held.into(), shares + supply.unclosed, whole, Round::Up) as Lots
    }

    /// The most shares that need no more than these lots closed.
    pub fn shares_for(&self, supply: Supply, lots: Lots) -> i128 {
        let (whole, lots) = (supply.shares + supply.unclosed, lots.min(self.held));
        (mul_div(lots.into(), whole, self.held.into(), Round::Down) - supply.unclosed).max(0)
    }

    pub fn limit(&self, band_ppm: u32) -> Ticks {
        through(self.market.mark, self.side, band_ppm)
    }

    /// The lots that the boundary's book would take.
    pub fn depth(&self, band_ppm: u32) -> Lots {
        let limit = self.limit(band_ppm);
        let reaches = |price| if self.side == Side::Sell { price >= limit } else { price <= limit };
        let levels = self.levels.iter().take_while(|level| reaches(level.price));
        let lots: Lots = levels.map(|level| level.lots).sum();
        let own = if reaches(self.own.1) { self.own.0 } else { 0 };
        if self.market.status == 0 { lots.saturating_sub(self.taken + own) } else { 0 }
    }
}

impl Fund<'_> {
    /// The positions among these stakes.
    pub(super) fn legs(&self, stakes: &[Position]) -> Vec<Leg> {
        let leg = |stake: &Position| {
            let (id, book) = (stake.market, read::book(stake.market, u16::MAX));
            let (bid, ask) = Quotes::get(id).unwrap_or_default().best_prices();
            let (side, levels, own) = match stake.lots > 0 {
                true => (Side::Sell, book.bids, (stake.bid_lots, bid)),
                false => (Side::Buy, book.asks, (stake.ask_lots, ask)),
            };
            let taken = self.closed.iter().filter(|it| it.0 == id).map(|it| it.1).sum();
            let held = stake.lots.unsigned_abs();
            Leg { id, market: book.market, side, held, levels, taken, own }
        };
        stakes.iter().filter(|stake| stake.lots != 0).map(leg).collect()
    }

    /// Closes up to `lots` within the band. A market that refuses the order has taken none.
    pub(super) fn sell_off(&mut self, leg: &Leg, lots: Lots, band_ppm: u32) -> Lots {
        let order = order::immediate(CLIENT_ID, leg.id, leg.side, lots, leg.limit(band_ppm));
        let traded = act::try_orders(self.context.program, &[order::reduce_only(order)]);
        let closed = traded.unwrap_or_default().fills.iter().map(|it| it.lots.unsigned_abs()).sum();
        self.closed.push((leg.id, closed));
        closed
    }

    /// Rests an order of the sender's as near the mark as it can go, and closes into it. What the
    /// fund loses on the price is charged to the sender, which gains it on its new position.
    pub(super) fn hand_over(&mut self, leg: &Leg, lots: Lots, band_ppm: u32) -> Lots {
        let (sender, side) = (self.context.sender, leg.side.opposite());
        require(self.context.trade == 1, "the call must grant trading");
        for step in 0..=IN_KIND_STEPS + 1 {
            let band = band_ppm * step.min(IN_KIND_STEPS) / IN_KIND_STEPS;
            if step > IN_KIND_STEPS {
                // One lot offered beyond the band would be in the way of every step. It is a bargain.
                act::orders(
                    sender,
                    &[order::immediate(CLIENT_ID, leg.id, side, lots, leg.limit(band))],
                );
            }
            let order = order::post_only(CLIENT_ID, leg.id, side, lots, leg.limit(band));
            let placed = act::try_orders(sender, &[order]);
            if placed.is_ok_and(|placed| placed.statuses[0].rejection().is_none()) {
                let closed = self.sell_off(leg, lots, band);
                act::orders(sender, &[order::cancel(CLIENT_ID)]);
                return closed;
            }
        }
        abort("the sender's account cannot take its part of a position")
    }
}
