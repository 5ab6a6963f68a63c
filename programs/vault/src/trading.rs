//! What the manager can do: send and cancel the vault's orders, within a band around the mark.

use crate::{TRADING, ledger::Ledger};
use alloc::vec::Vec;
use kestrel_example_messages::Load;
use kestrel_example_messages::vault::{self, Outcome, Rebalance, Take};
use kestrel_program::fund::{Batch, Fund, through};
use kestrel_program::order::{self, Side};
use kestrel_program::read::{self, Book};
use kestrel_program::risk::{Prints, Totals};
use kestrel_program::{Atoms, Context, Lots, MarketId, Order, Ticks};
use kestrel_program::{require, storage::Map};

/// The prices and signed sizes of the fills of each market's last rebalance.
const LAST_FILLS: Map<MarketId, Prints> = Map::new(b'f');

/// Client ids from here up are the vault's own: this bit, the market, and a number within it.
const OWN_IDS: u64 = 1 << 63;
const TAKE_THROUGH_PPM: u32 = 10_000;

/// Proof that the sender may trade.
pub struct Manager<'a, 'call> {
    fund: &'a mut Fund<'call>,
    band_ppm: u32,
}

impl<'a, 'call> Manager<'a, 'call> {
    pub fn check(context: &Context, fund: &'a mut Fund<'call>) -> Self {
        let (band_ppm, anyone_may_trade) = TRADING.get();
        require(anyone_may_trade || context.sender == fund.manager(), "only the manager may trade");
        Self { fund, band_ppm }
    }

    pub fn rebalance(self, plan: &Rebalance, load: Load) -> Outcome {
        require(plan.depth_ticks > 0, "the depth must be at least one tick");
        let book = read::book(plan.market, 1);
        load.compute(book.market.mark.into());
        let orders = self.quotes(plan, &book);
        let amount = book.market.lot_value() * Atoms::from(plan.reserve_lots);

        let (traded, fills) =
            self.run(Batch { cancel: Some(plan.market), set_aside: amount, orders: &orders });
        LAST_FILLS.set(&plan.market, &fills);
        Outcome { shares: 0, amount, lots: traded.lots }
    }

    pub fn trade(self, orders: &[vault::Order]) -> Outcome {
        let mut checked = Vec::with_capacity(orders.len());
        for run in orders.chunk_by(|one, next| one.market == next.market) {
            let mark = read::market(run[0].market).mark;
            checked.extend(run.iter().map(|order| self.checked(order, mark)));
        }
        let (traded, _) = self.run(Batch { orders: &checked, ..Batch::default() });
        Outcome { lots: traded.lots, ..Outcome::default() }
    }

    fn checked(&self, order: &vault::Order, mark: Ticks) -> Order {
        let vault::Order { client_id, market, sell, lots, price, immediate } = *order;
        let edge = through(mark, side(sell), self.band_ppm);
        require(client_id < OWN_IDS, "a client id must be below 2^63");
        require(if sell { price >= edge } else { price <= edge }, "a price is outside the band");
        let build = if immediate { order::immediate } else { order::limit };
        build(client_id, market, side(sell), lots, price)
    }

    pub fn cancel(self, market: MarketId) -> Outcome {
        self.run(Batch { cancel: Some(market), ..Batch::default() });
        Outcome::default()
    }

    fn run(self, batch: Batch) -> (Totals, Prints) {
        let plan = self.fund.plan(batch);
        Ledger::change(|ledger| self.fund.trade(&mut ledger.fund, &plan))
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
