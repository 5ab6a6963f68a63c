//! What is shown of a market beyond what programs read.

use crate::Engine;
use kestrel_types::*;

/// The most levels in which depth is looked for.
const FUNDING_LEVELS: usize = 128;

impl Engine {
    /// Each market, with what stands behind its mark and its next funding.
    pub fn contexts(&self) -> Vec<MarketContext> {
        let describe = |info: MarketInfo| {
            let market = self.market_row(info.id);
            let impact = |side| {
                let levels = self.books.walk(info.id, side).take(FUNDING_LEVELS);
                self.with_depth(info.id, levels).find(|it| it.1).map(|it| it.0)
            };
            MarketContext {
                trust: self.trust(market),
                oracle: market.feed.jump().unwrap_or(market.mark),
                premium: market
                    .premium_sum
                    .checked_div(market.premium_samples)
                    .map(|it| Ppm(it as i32)),
                next_rate: self.funding_now(info.id).rate,
                impact: impact(Side::Buy).zip(impact(Side::Sell)),
                info,
            }
        };
        self.markets().into_iter().map(describe).collect()
    }

    /// The best levels of the bids and the asks, each with its number of orders.
    pub fn depth(&self, market: MarketId, depth: u32) -> Result<[Vec<(Level, u32)>; 2], Reject> {
        let BookLevels { bids, asks, .. } = self.book(market, depth)?;
        Ok([(Side::Buy, bids), (Side::Sell, asks)].map(|(side, levels)| {
            let count = |level: Level| (level, self.books.orders_at(market, side, level.price));
            levels.into_iter().map(count).collect()
        }))
    }
}
