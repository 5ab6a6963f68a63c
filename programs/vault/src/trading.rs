//! What the manager can do: send and cancel the vault's orders, within a band around the mark.

use crate::TRADING;
use alloc::vec::Vec;
use kestrel_example_messages::Load;
use kestrel_example_messages::vault::{self, Outcome, Rebalance, Take};
use kestrel_program::fund::{Batch, Fund, through};
use kestrel_program::order::{self, Side};
use kestrel_program::read::{self, Book};
use kestrel_program::{Atoms, Context, Fill, Lots, MarketId, Order, Ticks};
use kestrel_program::{require, storage::Map};

/// The prices and signed sizes of the fills of each market's last rebalance.
const LAST_FILLS: Map<MarketId, Vec<(Ticks, i64)>> = Map::new(b'f');
const LAST_FILLS_MAX: usize = 1_000;

/// Client ids from here up are the vault's own: this bit, the market, and a number within it.
const OWN_IDS: u64 = 1 << 63;
const TAKE_THROUGH_PPM: u32 = 10_000;

/// Proof that the sender may trade.
pub struct Manager<'a> {
    fund: &'a Fund<'a>,
    band_ppm: u32,
}

impl<'a> Manager<'a> {
    pub fn check(context: &Context, fund: &'a Fund) -> Self {
        let (band_ppm, anyone_may_trade) = TRADING.get();
        require(anyone_may_trade || context.sender == fund.manager(), "only the manager may trade");
        Self { fund, band_ppm }
    }

    pub fn rebalance(&self, plan: &Rebalance, load: Load) -> Outcome {
        require(plan.depth_ticks > 0, "the depth must be at least one tick");
        let book = read::book(plan.market, 1);
        load.compute(book.market.mark.into());
        let orders = self.quotes(plan, &book);
        let amount = book.market.lot_value() * Atoms::from(plan.reserve_lots);

        let fills =
            self.run(Batch { replace: true, set_aside: amount, ..batch(plan.market, &orders) });
        let kept = fills.iter().take(LAST_FILLS_MAX).map(|fill| (fill.price, fill.lots));
        LAST_FILLS.set(&plan.market, &kept.collect());
        Outcome { shares: 0, amount, lots: traded(&fills) }
    }

    pub fn trade(&self, orders: &[vault::Order]) -> Outcome {
        let runs = orders.chunk_by(|one, next| one.market == next.market);
        Outcome {
            lots: runs.map(|orders| self.trade_in_one_market(orders)).sum(),
            ..Outcome::default()
        }
    }

    fn trade_in_one_market(&self, orders: &[vault::Order]) -> Lots {
        let market = orders[0].market;
        let mark = read::market(market).mark;
        let [lowest, highest] =
            [Side::Sell, Side::Buy].map(|side| through(mark, side, self.band_ppm));
        let checked = orders.iter().map(
            |&vault::Order { client_id, sell, lots, price, immediate, .. }| {
                require(client_id < OWN_IDS, "a client id must be below 2^63");
                require(
                    if sell { price >= lowest } else { price <= highest },
                    "a price is outside the band",
                );
                let build = if immediate { order::immediate } else { order::limit };
                build(client_id, market, side(sell), lots, price)
            },
        );
        traded(&self.run(batch(market, &checked.collect::<Vec<_>>())))
    }

    pub fn cancel(&self, market: MarketId) -> Outcome {
        self.run(Batch { replace: true, ..batch(market, &[]) });
        Outcome::default()
    }

    fn run(&self, batch: Batch) -> Vec<Fill> {
        self.fund.trade(&self.fund.plan(batch)).0
    }

    pub fn take(&self, take: &Take) -> Order {
        self.take_order(u64::MAX, take, read::market(take.market).mark)
    }

    fn take_order(&self, client_id: u64, take: &Take, mark: Ticks) -> Order {
        let price = through(mark, side(take.sell), TAKE_THROUGH_PPM.min(self.band_ppm));
        order::immediate(client_id, take.market, side(take.sell), take.lots, price)
    }

    fn quotes(&self, plan: &Rebalance, book: &Book) -> Vec<Order> {
        let (market, mark) = (plan.market, book.market.mark);
        // Quotes stay behind the other side of the book, even when the mark lags it.
        let bids_below = book.asks.first().map_or(mark, |best| best.price.min(mark));
        let asks_above = book.bids.first().map_or(mark, |best| best.price.max(mark));
        let mut random = Random(plan.seed);
        let quote = |number: u16| {
            let client_id = OWN_IDS | u64::from(market) << 32 | u64::from(number);
            // The takes go first, where they cannot meet the new quotes and remove them.
            if number < plan.orders / 10 {
                let sell = random.below(1_000_000) < plan.sell_ppm;
                return self.take_order(
                    client_id,
                    &Take { market, sell, lots: plan.take_lots },
                    mark,
                );
            }
            let (lots, behind) =
                (1 + Lots::from(random.below(10)), 1 + random.below(plan.depth_ticks));
            match random.below(2) {
                0 => order::limit(
                    client_id,
                    market,
                    Side::Buy,
                    lots,
                    bids_below.saturating_sub(behind).max(1),
                ),
                _ => order::limit(
                    client_id,
                    market,
                    Side::Sell,
                    lots,
                    asks_above.saturating_add(behind),
                ),
            }
        };
        (0..plan.orders).map(quote).collect()
    }
}

struct Random(u64);

impl Random {
    fn below(&mut self, bound: u32) -> u32 {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        ((self.0 >> 32).wrapping_mul(bound.into()) >> 32) as u32
    }
}

fn side(sell: bool) -> Side {
    if sell { Side::Sell } else { Side::Buy }
}

pub fn batch(market: MarketId, orders: &[Order]) -> Batch<'_> {
    Batch { market, orders, ..Batch::default() }
}

pub fn traded(fills: &[Fill]) -> Lots {
    fills.iter().map(|fill| fill.lots.unsigned_abs()).sum()
}
