//! One maker's stream of requests. It depends on the seed and the maker's rank alone.

use super::pool::Pool;
use super::{Purpose, Random, Seconds, Workload, rng_for};
use crate::scenario::OpKind;
use kestrel_types::{ClientOrderId, Lots, MarketId, Op, Order, OrderRef, Side, Ticks, TimeInForce};
use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A request's operations.
pub type Ops = SmallVec<[Op; 1]>;

/// Orders in one preloading request.
const PRELOAD_BATCH: u64 = 100;

#[derive(Debug)]
pub struct Maker {
    /// From 0, busiest first.
    rank: u32,
    rng: Random,
    /// Makes an order's side, size and time in force a function of its id, so that none is stored.
    salt: u64,
    to_preload: u64,
    pools: FxHashMap<MarketId, Pool>,
    is_silent: bool,
    /// For a bot, the orders that it has yet to cancel one by one.
    swept: Option<Vec<ClientOrderId>>,
}

impl Maker {
    pub fn new(workload: &Workload, rank: u32) -> Self {
        let scenario = &workload.scenario;
        let (orders, makers) = (scenario.resting_orders, u64::from(scenario.makers));
        let to_preload = orders / makers + u64::from(u64::from(rank) < orders % makers);
        let mut rng = rng_for(scenario.seed, Purpose::Maker, rank.into());
        Self {
            rank,
            salt: rng.random(),
            rng,
            to_preload,
            pools: FxHashMap::default(),
            is_silent: false,
            swept: None,
        }
    }

    /// The native maker of a rank. It sends no order if a bot does that.
    pub fn native(workload: &Workload, rank: u32) -> Self {
        let maker = Self::new(workload, rank);
        if workload.has_bot(rank) {
            Self { to_preload: 0, is_silent: true, ..maker }
        } else {
            maker
        }
    }

    /// Makes it list the orders that each of its cancel-alls is for.
    pub fn listing_swept(self) -> Self {
        Self { swept: Some(Vec::new()), ..self }
    }

    /// Takes that list.
    pub fn take_swept(&mut self) -> Vec<ClientOrderId> {
        self.swept.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The next batch of this maker's share of the resting orders.
    pub fn preload(&mut self, workload: &Workload) -> Option<Ops> {
        let count = self.to_preload.min(PRELOAD_BATCH);
        self.to_preload -= count;
        let orders = (0..count).map(|_| {
            let market = workload.draw_market(0, &mut self.rng);
            let number = self.pools.entry(market).or_default().preload();
            Op::place(self.passive(workload, 0.0, market, number))
        });
        (count > 0).then(|| orders.collect())
    }

    /// When its next request falls due.
    pub fn next_due(&mut self, workload: &Workload, after: Seconds) -> Option<Seconds> {
        let rate = |phase| workload.request_rate(phase, self.rank);
        workload.timeline.next_arrival(after, rate, &mut self.rng).filter(|_| !self.is_silent)
    }

    /// The request that is due at a time.
    pub fn request(&mut self, workload: &Workload, at: Seconds) -> Ops {
        let phase = workload.timeline.phase(at);
        let size = workload.scenario.phases[phase].batch.sample(&mut self.rng);
        (0..size).map(|_| self.operation(workload, phase, at)).collect()
    }

    fn operation(&mut self, workload: &Workload, phase: usize, at: Seconds) -> Op {
        let market = workload.draw_market(phase, &mut self.rng);
        let phase = &workload.scenario.phases[phase];
        let pool = self.pools.entry(market).or_default();
        let aggressive = |number, side, lots, tif| {
            let (client_id, price) =
                (workload.client_id(market, number), workload.prices.at(market, at));
            let price = behind(price, Side::opposite(side), price.0 / 100);
            Op::place(Order { client_id, market, side, price, lots, tif, reduce_only: false })
        };
        match phase.op_mix.sample(&mut self.rng) {
            OpKind::Take => {
                let side = side(self.rng.random_bool(phase.sell_share));
                let lots = Lots(phase.take_lots.sample(&mut self.rng).into());
                return aggressive(pool.issue(), side, lots, TimeInForce::ImmediateOrCancel);
            }
            OpKind::Cross => {
                let side = side(self.rng.random());
                return aggressive(pool.issue(), side, Lots(1), TimeInForce::PostOnly);
            }
            OpKind::CancelAll => {
                for (&market, pool) in &mut self.pools {
                    if let Some(swept) = &mut self.swept {
                        swept.extend(pool.all().map(|number| workload.client_id(market, number)));
                    }
                    pool.clear();
                }
                return Op::CancelAll { market: None };
            }
            OpKind::Cancel => {
                if let Some(number) = pool.remove(&mut self.rng) {
                    return Op::cancel(workload.client_id(market, number));
                }
            }
            OpKind::Replace => {
                if let Some(number) = pool.pick(&mut self.rng) {
                    let Order { client_id, price, lots, .. } =
                        self.passive(workload, at, market, number);
                    return Op::Replace { order: OrderRef::Id(client_id), price, lots };
                }
            }
            OpKind::Place => {}
        }
        let number = pool.place();
        Op::place(self.passive(workload, at, market, number))
    }

    /// The order with this number, at a freshly drawn price.
    fn passive(
        &mut self,
        workload: &Workload,
        at: Seconds,
        market: MarketId,
        number: u32,
    ) -> Order {
        let client_id = workload.client_id(market, number);
        let order = self.order_at(workload, at, client_id, workload.prices.at(market, at));
        let phase = &workload.scenario.phases[workload.timeline.phase(at)];
        let depth = phase.depth_ticks.sample(&mut self.rng);
        Order { price: behind(order.price, order.side, self.rng.random_range(1..=depth)), ..order }
    }

    /// Its passive order with this id, at a time and a price.
    pub fn order_at(
        &self,
        workload: &Workload,
        at: Seconds,
        client_id: ClientOrderId,
        price: Ticks,
    ) -> Order {
        let bits = xxhash_rust::xxh3::xxh3_64_with_seed(&client_id.0.to_le_bytes(), self.salt);
        let (side, lots) = (side(bits & 1 == 1), Lots(1 + (bits >> 1) % 10));
        let share = workload.scenario.phases[workload.timeline.phase(at)].post_only_share;
        let is_post_only = f64::from((bits >> 32) as u32) < share * 2_f64.powi(32);
        let tif = if is_post_only { TimeInForce::PostOnly } else { TimeInForce::GoodTillCancel };
        let market = workload.market_of(client_id);
        Order { client_id, market, side, price, lots, tif, reduce_only: false }
    }
}

impl Workload {
    /// The market of a maker's order.
    pub fn market_of(&self, id: ClientOrderId) -> MarketId {
        MarketId((id.0 % u64::from(self.scenario.markets)) as u16)
    }

    fn client_id(&self, market: MarketId, number: u32) -> ClientOrderId {
        ClientOrderId(u64::from(number) * u64::from(self.scenario.markets) + u64::from(market.0))
    }
}

fn side(sells: bool) -> Side {
    if sells { Side::Sell } else { Side::Buy }
}

/// The price that lies `ticks` from `price` on one side of the book.
fn behind(price: Ticks, side: Side, ticks: u32) -> Ticks {
    match side {
        Side::Buy => Ticks(price.0.saturating_sub(ticks).max(1)),
        Side::Sell => Ticks(price.0 + ticks),
    }
}
