//! What makers start with, if the scenario keeps them short of margin.
//!
//! Each maker's whole run is drawn once beforehand, as if its takes filled and nothing else did.

use super::{Calls, Maker, START_PRICE, Seconds, Workload, lot_value};
use crate::scenario::CallKind;
use kestrel_types::*;
use rustc_hash::FxHashMap;

const LEVERAGE: f64 = 20.0;
/// More than a call's escrow, unless the queue is long.
const GAS_PER_CALL: Atoms = Atoms(1_000_000);

#[derive(Clone, Copy, Default)]
struct Stake {
    lots: i64,
    bids: i64,
    asks: i64,
}

impl Stake {
    fn exposure(self) -> i128 {
        (self.lots + self.bids).abs().max((self.lots - self.asks).abs()).into()
    }

    fn rest(&mut self, side: Side, lots: i64) {
        *if side == Side::Buy { &mut self.bids } else { &mut self.asks } += lots;
    }
}

/// One maker's account. Values are at the marks of `second`.
struct Account<'a> {
    workload: &'a Workload,
    second: Seconds,
    stakes: FxHashMap<MarketId, Stake>,
    orders: FxHashMap<ClientOrderId, (MarketId, Side, i64)>,
    exposed: i128,
    exposed_max: i128,
    taken: i128,
}

impl Account<'_> {
    fn value(&self, market: MarketId, lots: i128) -> i128 {
        lots * lot_value(self.workload.prices.at(market, self.second)).0
    }

    fn revalue(&mut self) {
        self.exposed = self.stakes.iter().map(|(id, it)| self.value(*id, it.exposure())).sum();
    }

    fn change(&mut self, market: MarketId, change: impl FnOnce(&mut Stake)) {
        let stake = self.stakes.entry(market).or_default();
        let before = stake.exposure();
        change(stake);
        let added = stake.exposure() - before;
        self.exposed += self.value(market, added);
    }

    fn run(&mut self, at: Seconds, op: &Op) {
        if std::mem::replace(&mut self.second, at.floor()) != self.second {
            self.revalue();
        }
        match *op {
            Op::Place {
                order: Order { client_id, market, side, price, lots, tif, .. }, ..
            } => {
                let (lots, reference) = (lots.0 as i64, self.workload.prices.at(market, at));
                let crosses = if side == Side::Buy { price > reference } else { price < reference };
                if tif == TimeInForce::ImmediateOrCancel {
                    self.taken += self.value(market, lots.into());
                    let bought = if side == Side::Buy { lots } else { -lots };
                    self.change(market, |stake| stake.lots += bought);
                } else if !crosses {
                    self.orders.insert(client_id, (market, side, lots));
                    self.change(market, |stake| stake.rest(side, lots));
                }
            }
            Op::Cancel(OrderRef::Id(id)) => {
                let (market, side, lots) = self.orders.remove(&id).expect("it was placed");
                self.change(market, |stake| stake.rest(side, -lots));
            }
            Op::CancelAll { .. } => {
                self.orders.clear();
                self.stakes.values_mut().for_each(|stake| (stake.bids, stake.asks) = (0, 0));
                self.revalue();
            }
            // A replacement keeps its order's size.
            _ => {}
        }
        self.exposed_max = self.exposed_max.max(self.exposed);
    }
}

impl Workload {
    /// Every maker's funds, by rank. At peak load this takes a few seconds of one core.
    pub fn thin_funds(&self) -> Option<&[Atoms]> {
        let headroom = self.scenario.maker_headroom?;
        let all = || {
            let ranks = 0..self.scenario.makers;
            let mut funds: Vec<_> = ranks.map(|rank| self.for_orders(rank, headroom)).collect();
            for call in Calls::new(self).filter(|call| call.sender < self.scenario.makers) {
                let may_deposit = matches!(call.kind, CallKind::Deposit | CallKind::Redeem);
                let deposit = if may_deposit { lot_value(call.price) } else { Atoms::ZERO };
                funds[call.sender as usize] += GAS_PER_CALL + deposit;
            }
            for (sender, _) in self.pledgers() {
                funds[sender as usize] += GAS_PER_CALL + GAS_PER_CALL + self.pledge_deposit();
            }
            funds
        };
        Some(self.thin_funds.get_or_init(all))
    }

    fn for_orders(&self, rank: u32, headroom: f64) -> Atoms {
        let (stakes, orders, exposed, exposed_max, taken) = Default::default();
        let mut account =
            Account { workload: self, second: 0.0, stakes, orders, exposed, exposed_max, taken };
        let (mut maker, mut at) = (Maker::new(self, rank), 0.0);
        std::iter::from_fn(|| maker.preload(self)).flatten().for_each(|op| account.run(at, &op));
        while let Some(due) = maker.next_due(self, at) {
            at = due;
            maker.request(self, at).iter().for_each(|op| account.run(at, op));
        }
        // Others take about as much of its orders as it takes of theirs.
        let MarketTerms { maker_fee, taker_fee, .. } = MarketTerms::default();
        let fees = account.taken * i128::from(maker_fee.0 + taker_fee.0) / 1_000_000;
        // A deposit of nothing is refused.
        let margin = account.exposed_max.max(lot_value(START_PRICE).0) as f64 / LEVERAGE;
        Atoms((margin * headroom).ceil() as i128 + fees)
    }
}
