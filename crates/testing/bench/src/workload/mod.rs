//! What a scenario sends, and when. No IO and no clock.
//!
//! Every maker has its own random stream and its own Poisson process, and calls are one stream
//! that each shard draws in full. So the seed fixes the load, however it is split over threads,
//! processes and machines.

mod bots;
mod calls;
mod headroom;
mod holders;
mod maker;
mod pool;
mod prices;
#[cfg(test)]
mod tests;
mod timeline;
mod turns;
mod vaults;

pub use calls::*;
pub use holders::{HOLDER_LOTS, Holder};
pub use maker::{Maker, Ops};
pub use prices::START_PRICE;
pub use timeline::Seconds;
pub use turns::Turns;

use crate::scenario::Scenario;
use kestrel_types::{Atoms, MarketId, Ticks};
use prices::Prices;
use rand::{Rng, SeedableRng};
use timeline::Timeline;

/// Atoms that one lot is worth at a price of one tick, in every market.
pub const TICK_VALUE: u32 = 10_000;

/// What one lot is worth at a price.
pub fn lot_value(price: Ticks) -> Atoms {
    Atoms(i128::from(price.0) * i128::from(TICK_VALUE))
}

/// Small, fast, and the same on every platform.
pub type Random = rand_xoshiro::Xoshiro256PlusPlus;

/// Keeps one seed's random streams apart.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    Prices,
    Maker,
    Holder,
    Watcher,
    Calls,
    Flaky,
    Faults,
    Borrower,
    Books,
}

/// The random stream of one actor.
pub fn rng_for(seed: u64, purpose: Purpose, index: u64) -> Random {
    let name = (purpose as u64) << 56 | index;
    Random::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&name.to_le_bytes(), seed))
}

/// Draws ranks from 0, giving rank `r` the weight `1 / (r + 1)^skew`.
#[derive(Debug)]
struct Skewed(rand_distr::weighted::WeightedAliasIndex<f64>);

impl Skewed {
    fn new(ranks: u32, skew: f64) -> Option<Self> {
        let weights = (0..ranks).map(|rank| weight(rank, skew)).collect();
        rand_distr::weighted::WeightedAliasIndex::new(weights).ok().map(Self)
    }

    fn sample(&self, rng: &mut impl Rng) -> usize {
        rng.sample(&self.0)
    }
}

/// The market that has this rank among all but the hot one.
fn other_market(hot: u16, rank: u16) -> MarketId {
    MarketId(rank + u16::from(rank >= hot))
}

fn weight(rank: u32, skew: f64) -> f64 {
    f64::from(rank + 1).powf(-skew)
}

/// What follows from one phase's settings.
#[derive(Debug)]
struct Tables {
    /// None if there is only the hot market.
    other_markets: Option<Skewed>,
    /// Over the vaults' markets. None if they trade in all.
    vault_markets: Option<Skewed>,
    /// None if there are no programs.
    programs: Option<Skewed>,
    /// Requests per second from the busiest maker.
    top_rate: f64,
}

/// A scenario, prepared for drawing.
#[derive(Debug)]
pub struct Workload {
    pub scenario: Scenario,
    pub prices: Prices,
    timeline: Timeline,
    tables: Vec<Tables>,
    thin_funds: std::sync::OnceLock<Vec<Atoms>>,
}

impl Workload {
    pub fn new(scenario: Scenario) -> Self {
        let tables = scenario.phases.iter().map(|phase| Tables {
            other_markets: Skewed::new(u32::from(scenario.markets) - 1, phase.market_skew),
            vault_markets: vaults::market_table(&scenario, phase),
            programs: Skewed::new(scenario.programs, phase.program_skew),
            top_rate: phase.requests_per_s()
                / (0..scenario.makers).map(|rank| weight(rank, phase.maker_skew)).sum::<f64>(),
        });
        let (prices, timeline) = (Prices::new(&scenario), Timeline::new(&scenario));
        Self { tables: tables.collect(), prices, timeline, scenario, thin_funds: <_>::default() }
    }

    /// The prices that the oracle sends at a time. In the second half of every 16 s, it leaves out
    /// the markets that are least busy in the first phase.
    pub fn oracle_prices(&self, at: Seconds) -> Vec<(MarketId, Ticks)> {
        let Scenario { markets, quiet_markets, .. } = self.scenario;
        let hot = self.scenario.phases[0].hot_market;
        let others = (0..markets - 1).map(|rank| other_market(hot, rank));
        let count = if at % 16.0 < 8.0 { markets } else { markets - quiet_markets };
        let mut priced =
            Vec::from_iter([MarketId(hot)].into_iter().chain(others).take(count.into()));
        priced.sort();
        priced.into_iter().map(|market| (market, self.prices.at(market, at))).collect()
    }

    /// The market that a watcher follows.
    pub fn watched_market(&self, watcher: u32) -> MarketId {
        self.draw_market(0, &mut rng_for(self.scenario.seed, Purpose::Watcher, watcher.into()))
    }

    fn draw_market(&self, phase: usize, rng: &mut impl Rng) -> MarketId {
        let settings = &self.scenario.phases[phase];
        match &self.tables[phase].other_markets {
            Some(others) if !rng.random_bool(settings.hot_share) => {
                let rank = others.sample(rng) as u16;
                other_market(settings.hot_market, rank)
            }
            _ => MarketId(settings.hot_market),
        }
    }

    fn request_rate(&self, phase: usize, rank: u32) -> f64 {
        self.tables[phase].top_rate * weight(rank, self.scenario.phases[phase].maker_skew)
    }
}
