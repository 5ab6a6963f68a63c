//! What the manager can do: send and cancel the vault's orders, within a band around the mark.

use crate::ledger::{LEDGER, Outcome};
use crate::{TRADING, finish};
use alloc::vec::Vec;
use kestrel_example_messages::Load;
use kestrel_example_messages::vault::{self, Rebalance, Take};
use kestrel_program::fund::{Batch, Fund, Quote, through};
use kestrel_program::order::{self, Side};
use kestrel_program::read::{self, Book};
use kestrel_program::script::{self, BytesMap, Values};
use kestrel_program::{Atoms, Context, Lots, MarketId, Order, Refusal, Ticks, require, risk};

/// The prices and signed sizes of the fills of each market's last rebalance.
const LAST_FILLS: BytesMap = BytesMap::new(b'f');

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

    pub fn rebalance(self, plan: &Rebalance, load: Load) -> ! {
        require(plan.depth_ticks > 0, "the depth must be at least one tick");
        let book = read::book(plan.market, 1);
        load.compute(book.market.mark.into());
        let orders = self.quotes(plan, &book);
        let amount = book.market.lot_value() * Atoms::from(plan.reserve_lots);

        // A take has at most a fill a lot. A quote has some only if the book has moved through it.
        let takes = u32::from(plan.orders / 10) * plan.take_lots.min(1_000) as u32;
        let (cancel, fills_kept) = (Some(plan.market), takes + u32::from(plan.orders) + 1);
        self.run(Batch { cancel, set_aside: amount, orders: &orders, fills_kept }, load)
    }

    pub fn trade(self, orders: &[vault::Order], load: Load) -> ! {
        let mut checked = Vec::with_capacity(orders.len());
        for run in orders.chunk_by(|one, next| one.market == next.market) {
            let mark = read::market(run[0].market).mark;
            checked.extend(run.iter().map(|order| self.checked(order, mark)));
        }
        self.run(Batch { orders: &checked, ..Batch::default() }, load)
    }

    fn checked(&self, order: &vault::Order, mark: Ticks) -> Order {
        let vault::Order { client_id, market, sell, lots, price, immediate } = *order;
        require(client_id < OWN_IDS, "a client id must be below 2^63");
        require(self.is_in_band(sell, price, mark), "a price is outside the band");
        let build = if immediate { order::immediate } else { order::limit };
        build(client_id, market, side(sell), lots, price)
    }

    fn is_in_band(&self, sell: bool, price: Ticks, mark: Ticks) -> bool {
        let edge = through(mark, side(sell), self.band_ppm);
        if sell { price >= edge } else { price <= edge }
    }

    pub fn quote(self, market: MarketId, bids: &[Quote], asks: &[Quote], load: Load) -> ! {
        let mark = read::market(market).mark;
        let fits = |sell, side: &[Quote]| {
            side.first().is_none_or(|best| self.is_in_band(sell, best.price, mark))
        };
        let is_in_band = fits(false, bids) && fits(true, asks);
        // The mark may have moved since it was sent, and then the old quotes are worse still.
        let (bids, asks) = if is_in_band { (bids, asks) } else { Default::default() };
        finish(load, &|| {
            let reason =
                LEDGER.update(|ledger| self.fund.quote(&mut ledger.fund, market, bids, asks));
            let lots = if is_in_band { reason } else { (Refusal::PriceOutOfRange as u32).into() };
            Outcome { lots, ..Outcome::ZERO }
        })
    }

    pub fn cancel(self, market: MarketId, load: Load) -> ! {
        self.run(Batch { cancel: Some(market), ..Batch::default() }, load)
    }

    fn run(self, batch: Batch, load: Load) -> ! {
        let plan = self.fund.plan(batch);
        let ending = || {
            let traded = LEDGER.update(|ledger| self.fund.trade(&mut ledger.fund, &plan)).traded;
            if let Some(market) = batch.cancel.filter(|_| batch.fills_kept > 0) {
                LAST_FILLS.set(market, traded.fills());
            }
            Outcome { amount: batch.set_aside.into(), lots: traded.lots(), ..Outcome::ZERO }
        };
        if batch.cancel.is_none() || batch.orders.is_empty() || load.abort {
            finish(load, &ending)
        }
        // A revert would leave the old quotes up, at prices that the manager no longer wants.
        script::finish_or(&ending as &dyn Fn() -> Outcome, || {
            risk::cancel(batch.cancel);
            Outcome { lots: vault::NOT_REBALANCED.into(), ..Outcome::ZERO }
        })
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
