//! Funding: a sample of each book's premium at every close, and a payment at each interval's end.

use super::Frozen;
use crate::frozen::limits::*;
use crate::math::{self, MILLION};
use crate::state::counted_lots;
use kestrel_types::*;

impl Frozen {
    /// A `crowded` book shows no premium, as the orders that make it may be unable to trade.
    pub(super) fn sample_premiums(&mut self, crowded: &[MarketId]) {
        for id in self.market_ids() {
            let Some(premium) = self.premium(id) else { continue };
            let market = self.market_mut(id);
            market.premium_sum += if crowded.contains(&id) { 0 } else { premium };
            market.premium_samples += 1;
        }
    }

    /// The sample that a market would give now, in parts per million.
    pub(super) fn premium(&self, id: MarketId) -> Option<i64> {
        let mark = self.live_mark(id)?;
        let through = self.depth_through(id, Side::Buy) - self.depth_through(id, Side::Sell);
        let premium = through * MILLION / i64::from(mark.0);
        Some(premium.clamp((-PREMIUM_MAX.0).into(), PREMIUM_MAX.0.into()))
    }

    /// By how many ticks one side's real depth is through the mark.
    fn depth_through(&self, id: MarketId, side: Side) -> i64 {
        let market = self.market_row(id);
        let through = |price: Ticks| {
            (math::sign(side) * (i64::from(price.0) - i64::from(market.mark.0))).max(0)
        };
        let touch = self.books.best(id, side).map_or(0, through);
        if touch == 0 || !self.rules.guards_prices() {
            return touch;
        }
        let mut wanted = self.guards.funding_depth;
        let is_last = |level: &Level| {
            // At the mark, so that a wild price does not make one lot look deep.
            wanted -= Atoms(i128::from(level.lots.0) * i128::from(market.lot_value(market.mark)));
            wanted <= Atoms::ZERO || through(level.price) == 0
        };
        let last = if self.rules.clears_the_book() {
            // A reduce-only order needs no margin, and can be far larger than what it can trade.
            let orders = self.books.orders(id, side).take(FUNDING_ORDERS);
            let mut backed =
                orders.map(|it| Level { price: it.price, lots: Lots(counted_lots(&it) as u64) });
            backed.find(is_last)
        } else {
            self.books.walk(id, side).take(FUNDING_LEVELS).find(is_last)
        };
        last.map_or(0, |level| through(level.price))
    }

    /// Moves each market's index, which pays every position without touching one. The amount is
    /// priced on the mark, so it waits out a halt or a jump. A stale mark is the one that was sampled.
    /// Returns the markets that paid.
    pub(super) fn pay_funding(&mut self, interval_ended: bool) -> Vec<MarketId> {
        let mut paying = Vec::new();
        for id in self.market_ids() {
            if interval_ended || self.market_row(id).feed.funding_due {
                let trust = self.trust(self.market_row(id));
                let waits =
                    self.rules.doubts_marks() && matches!(trust, Trust::Halted | Trust::Jumping);
                self.market_mut(id).feed.funding_due = waits;
                paying.extend((!waits).then_some(id));
            }
        }
        let rates = Vec::from_iter(paying.iter().map(|&id| i64::from(self.funding_now(id).rate.0)));
        self.move_marks(|markets| {
            for (&id, rate) in paying.iter().zip(rates) {
                let market = markets.market(id);
                market.funding_rate = Ppm(rate as i32);
                market.funding_index += market.value(rate, market.mark).0;
                (market.premium_sum, market.premium_samples) = (0, 0);
            }
        });
        paying
    }
}
