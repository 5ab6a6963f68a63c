//! A mass quote: the cancels, replaces and places that turn a stake's ladder into another.

use crate::limits::*;
use crate::state::{Reads, Shard, ShardMut};
use crate::{Engine, Output};
use kestrel_book::{Hash, Resting};
use kestrel_types::*;

impl Engine {
    pub(super) fn quote_ladder(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        out: &mut Output,
    ) -> Result<(), Reject> {
        let mut work = 0;
        let plan = self.shard_mut(account).plan_ladder(account, ladder, &mut work);
        (0..work).for_each(|_| _ = self.spend_work());
        let plan = plan?;
        out.events.push((account, plan.result()));
        for (at, change) in plan.changes.iter().enumerate() {
            if !self.spend_work() {
                break;
            }
            let before = self.venue.last_order;
            self.make_way(account, change, out);
            if let Err(reason) = self.change_order(account, change, out) {
                self.shard(account).reject_in_ladder(account, change, reason, out);
            }
            self.return_vacated();
            self.use_up_ids(before, u64::from(at >= plan.additions_from));
        }
        Ok(())
    }

    fn change_order(
        &mut self,
        account: AccountId,
        op: &Op,
        out: &mut Output,
    ) -> Result<(), Reject> {
        match op {
            Op::Place { order, extras } => self.place(account, order, extras, out),
            Op::Replace { order, price, lots } => {
                self.replace(account, order, (*price, *lots), false, out)
            }
            Op::Cancel(order) => {
                self.cancel(account, order, out);
                Ok(())
            }
            _ => unreachable!("a plan has nothing else"),
        }
    }
}

pub(super) struct Plan {
    /// How many orders stay as they are.
    kept: u16,
    pub changes: Vec<Op>,
    /// The changes before this one free margin, and each of the others uses up an order id.
    pub additions_from: usize,
}

impl Plan {
    pub fn result(&self) -> Event {
        Event::Quoted { kept: self.kept, changes: self.changes.len() as u16 }
    }
}

fn plan(ladder: &Ladder, old: &[Resting]) -> Plan {
    let sides = [(Side::Buy, &ladder.bids), (Side::Sell, &ladder.asks)];
    let mut heirs = sides.map(|(_, levels)| vec![None; levels.len()]);
    let (mut changes, mut taken) = (Vec::new(), Vec::new());
    for order in old {
        let rank = |price: Ticks| if order.side == Side::Buy { !price.0 } else { price.0 };
        let levels = sides[order.side as usize].1;
        let at = levels.binary_search_by_key(&rank(order.price), |level| rank(level.price));
        match at.map(|at| &mut heirs[order.side as usize][at]) {
            Ok(heir @ None) => {
                *heir = Some(order);
                taken.push(order.client_id);
            }
            _ => changes.push(Op::cancel(order.client_id)),
        }
    }
    taken.sort_unstable();
    let ids = (ladder.first_id.0..).map(ClientOrderId);
    let mut ids = ids.filter(|id| taken.binary_search(id).is_err());
    let (mut kept, mut additions) = (0, Vec::new());
    for ((side, levels), heirs) in sides.into_iter().zip(heirs) {
        for (&Level { price, lots }, heir) in levels.iter().zip(heirs) {
            match heir {
                Some(order) if order.lots == lots => kept += 1,
                Some(order) => {
                    let list = if lots < order.lots { &mut changes } else { &mut additions };
                    list.push(Op::Replace { order: OrderRef::Id(order.client_id), price, lots });
                }
                None => {
                    let client_id = ids.next().expect("the first id leaves room");
                    let (market, tif) = (ladder.market, TimeInForce::PostOnly);
                    let order =
                        Order { client_id, market, side, price, lots, tif, reduce_only: false };
                    additions.push(Op::place(order));
                }
            }
        }
    }
    let additions_from = changes.len();
    changes.append(&mut additions);
    Plan { kept, changes, additions_from }
}

impl ShardMut<'_> {
    /// Counts and checks a mass quote. `work` is what the look at the account's orders costs a program.
    pub(super) fn plan_ladder(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        work: &mut u32,
    ) -> Result<Plan, Reject> {
        let levels = ladder.levels();
        self.count_ladder(account, ladder)?;
        self.common.known_market(ladder.market)?;
        let prices = ladder.bids.iter().rev().chain(&ladder.asks).map(|level| level.price);
        let is_valid = levels <= LADDER_LEVELS_MAX
            && prices.is_sorted_by(|a, b| a < b)
            && ladder.first_id.0.checked_add(LADDER_LEVELS_MAX as u64).is_some();
        check(is_valid, Reject::SettingOutOfRange)?;
        let mut quotes = self.quotes_of(account, ladder.market, work)?;
        if levels > 0 || !self.common.rules.empties_ladders_of_all_quotes() {
            quotes.retain(|it| it.flags.tif() == TimeInForce::PostOnly);
        }
        let plan = plan(ladder, &quotes);
        for change in &plan.changes[plan.additions_from..] {
            if let Op::Place { order, .. } = change {
                self.orders.expect_name(Hash::of_order(account, order.client_id));
            }
        }
        Ok(plan)
    }

    /// An account's quotes in a market, oldest first.
    fn quotes_of(
        &mut self,
        account: AccountId,
        market: MarketId,
        work: &mut u32,
    ) -> Result<Vec<Resting>, Reject> {
        let cancelled = self.dooms.get(&(account, market)).map_or(OrderId(0), |it| it.through);
        let last = self.find_stake(account, market).and_then(|it| self.stakes.orders(it).last());
        let slots = std::iter::successors(last, |&slot| self.orders.previous_in_group(slot));
        let orders = slots.map(|slot| self.orders.get(slot)).take_while(|it| it.id > cancelled);
        let mut orders: Vec<_> = orders.take(QUOTE_LOOKS + 1).collect();
        *work = orders.len() as u32 / STAKES_PER_OP;
        _ = self.count_ops(account, *work);
        check(orders.len() <= QUOTE_LOOKS, Reject::OpenOrderLimit)?;
        orders.retain(|it| {
            let is_quote = !it.flags.reduce_only() && !it.flags.waiting();
            is_quote && !it.flags.tif().is_immediate() && self.doom_of(it).is_none()
        });
        orders.reverse();
        Ok(orders)
    }
}

impl<S: Reads> Shard<'_, S> {
    pub(super) fn reject_in_ladder(
        &self,
        account: AccountId,
        change: &Op,
        reason: Reject,
        out: &mut Output,
    ) {
        self.reject(account, change, reason, out);
        if let (&Op::Place { order, .. }, None) = (change, self.common.action) {
            out.events.push((account, Event::Declined { order, extras: None, reason }));
        }
    }
}
