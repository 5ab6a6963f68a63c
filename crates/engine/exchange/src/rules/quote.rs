//! A mass quote: the cancels, replaces and places that turn a stake's ladder into another.

use super::accepting::{Acceptor, Stop};
use super::whole::Whole;
use crate::limits::*;
use crate::state::{Plan, ShardMut};
use crate::{Outcome, Output};
use kestrel_book::{Hash, Resting};
use kestrel_types::*;

/// What makes a mass quote's changes.
pub(super) trait Quoter: Acceptor {
    /// Readies it for a change. False if it may make no more.
    fn begin_change(&mut self, account: AccountId, change: &Op, out: &mut Output) -> bool;
    /// The last order id so far.
    fn last_id(&self) -> OrderId;
    /// Ends a change that uses up so many ids after this one.
    fn end_change(&mut self, before: OrderId, ids: u64);

    /// Makes the changes that are left. If one is undecided, the plan can go on from there.
    #[inline(always)]
    fn follow(
        &mut self,
        account: AccountId,
        plan: &mut Plan,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        while let Some(change) = plan.changes.get(plan.done)
            && self.begin_change(account, change, out)
        {
            let before = self.last_id();
            let result = match change {
                Op::Place { order, .. } => self.place(account, order, &None, out),
                Op::Replace { order, price, lots } => {
                    self.replace(account, order, (*price, *lots), out)
                }
                Op::Cancel(name) => self.cancel(account, name, out),
                _ => unreachable!("a plan has nothing else"),
            };
            let outcome = match result {
                Ok(outcome) => outcome,
                Err(Stop::Rejected(reason)) => {
                    self.own(account).reject_in_ladder(account, change, reason, out)
                }
                Err(Stop::Undecided) => return Err(Stop::Undecided),
            };
            plan.outcome = plan.outcome.then(outcome);
            self.end_change(before, u64::from(plan.done >= plan.additions_from));
            plan.done += 1;
        }
        Ok(plan.outcome)
    }
}

impl Whole<'_> {
    pub(super) fn quote_ladder(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        out: &mut Output,
    ) -> Result<Outcome, Stop> {
        let mut plan = match self.piece.shards[account].begun_ladders.remove(&account) {
            Some((plan, last_id)) => {
                self.venue.last_order = last_id;
                plan
            }
            None => {
                let mut work = 0;
                let plan = self.shard_mut(account).begin_ladder(account, ladder, &mut work, out);
                (0..work).for_each(|_| _ = self.spend_work());
                plan?
            }
        };
        self.follow(account, &mut plan, out)
    }
}

impl Quoter for Whole<'_> {
    #[inline(always)]
    fn begin_change(&mut self, account: AccountId, change: &Op, out: &mut Output) -> bool {
        let may_go_on = self.spend_work();
        if may_go_on {
            self.make_way(account, change, out);
        }
        may_go_on
    }

    #[inline(always)]
    fn last_id(&self) -> OrderId {
        self.venue.last_order
    }

    #[inline(always)]
    fn end_change(&mut self, before: OrderId, ids: u64) {
        self.return_vacated();
        self.use_up_ids(before, ids);
    }
}

fn plan(ladder: &Ladder, old: &[Resting], rules: Rules) -> Plan {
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
    let next = |id: &ClientOrderId| {
        let numbered = id.next_numbered().filter(|_| rules.names_orders_across_accounts());
        numbered.or(id.0.checked_add(1).map(ClientOrderId))
    };
    let ids = std::iter::successors(Some(ladder.first_id), next);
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
    Plan { kept, changes, additions_from, done: 0, outcome: Outcome::Done }
}

impl ShardMut<'_> {
    /// Counts and checks a mass quote, and emits its result. `work` is what the look at the account's orders costs
    /// a program.
    pub(super) fn begin_ladder(
        &mut self,
        account: AccountId,
        ladder: &Ladder,
        work: &mut u32,
        out: &mut Output,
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
        let plan = plan(ladder, &quotes, self.common.rules);
        for change in &plan.changes[plan.additions_from..] {
            if let Op::Place { order, .. } = change {
                self.orders.expect_name(Hash::of_order(account, order.client_id));
            }
        }
        let changes = plan.changes.len() as u16;
        out.events.push((account, Event::Quoted { kept: plan.kept, changes }));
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

    fn reject_in_ladder(
        &self,
        account: AccountId,
        change: &Op,
        reason: Reject,
        out: &mut Output,
    ) -> Outcome {
        let outcome = self.reject(account, change, reason, out);
        if let (&Op::Place { order, .. }, None) = (change, self.common.action) {
            out.events.push((account, Event::Declined { order, extras: None, reason }));
        }
        outcome
    }
}
