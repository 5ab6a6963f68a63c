//! The manager's trades, held to the fund's markets, leverage cap and loss budget.
//!
//! What a batch loses at once is the fall in the fund's real equity across it. That is at the marks
//! of the moment, with fees, whoever is on the other side.

use super::budget::{Budget, parts};
use super::quotes::{Quotes, Tally};
use super::{Fund, MARKETS, is_set};
use crate::math::{Round, ppm};
use crate::{Account, Atoms, Fill, Lots, Market, MarketId, Order, Position};
use crate::{abort, act, order, read, require};
use alloc::vec::Vec;
use kestrel_abi::{flag, kind};

/// Orders worth less than the fund's equity shifted by this, about 4 parts in a billion, are charged
/// as if wholly lost. That spares reading every position to find what they really lost.
const SLIGHT_SHIFT: u32 = 28;

/// A market's leverage has this many bits, which bounds exposure by the initial margin alone.
const VENUE_LEVERAGE_BITS: u32 = u16::BITS;

const IN_DOUBT: &str = "a mark is in doubt";

/// What the manager does in one market.
#[derive(Clone, Copy, Debug, Default)]
pub struct Batch<'a> {
    /// Where.
    pub market: MarketId,
    /// Whether the fund's orders there are cancelled first.
    pub replace: bool,
    /// Margin to set aside as cash, before the orders.
    pub set_aside: Atoms,
    /// New orders.
    pub orders: &'a [Order],
}

/// What can be known of a batch before it acts.
pub struct Plan<'a> {
    batch: Batch<'a>,
    market: Market,
    /// The orders that may rest, and how many they are.
    resting: Tally,
    resting_count: u32,
    /// How many more lots it could concern and still be slight. None if it is not.
    slight_room: Option<Lots>,
    /// Whether it neither places nor removes resting orders, in a market that need not be counted.
    needs_no_record: bool,
}

impl Fund<'_> {
    /// Does the part of a trade that never makes gas late. Aborts if the market is not the fund's.
    pub fn plan<'a>(&self, batch: Batch<'a>) -> Plan<'a> {
        let markets = MARKETS.get();
        require(is_set(&markets, batch.market), "the fund may not trade in that market");
        let (mut resting, mut resting_count, mut lots) = (Tally::default(), 0, 0 as Lots);
        for order in batch.orders {
            let is_new = order.kind <= kind::FILL_OR_KILL && order.market == batch.market;
            require(is_new, "a batch holds only new orders in its market");
            lots = lots.saturating_add(order.lots);
            if matches!(order.kind, kind::GOOD_TILL_CANCEL | kind::POST_ONLY) {
                resting.add(order.flags & flag::SELL != 0, order.lots, order.price);
                resting_count += 1;
            }
        }
        let market = read::market(batch.market);
        let slight_value = Budget::equity_at_boundary().max(0) >> SLIGHT_SHIFT;
        let slight_lots = Lots::try_from(slight_value / market.lot_value()).unwrap_or(Lots::MAX);
        let slight_room = slight_lots.checked_sub(lots).filter(|_| lots > 0);
        let all_fit = 8 * markets.len() <= self.limits.markets_held_max.into();
        let needs_no_record = all_fit && !batch.replace && resting_count == 0;
        Plan { batch, market, resting, resting_count, slight_room, needs_no_record }
    }

    /// Runs a batch, and gives its fills and the fund's account afterwards, if that can be valued.
    /// Aborts if it breaks a limit. The caller checks who sent it.
    pub fn trade(&self, plan: &Plan) -> (Vec<Fill>, Option<Account>) {
        let mut budget = self.budget();
        let (fills, account) = if plan.needs_no_record && plan.slight_room.is_some() {
            let (fills, account) = self.send_slight(plan, &mut budget);
            (fills, Some(account))
        } else {
            self.run_recorded(plan, &mut budget)
        };
        if plan.resting_count > 0 || plan.batch.set_aside > 0 || !fills.iter().all(shrinks) {
            let account = account.as_ref().unwrap_or_else(|| abort(IN_DOUBT));
            self.check_new_risk(&budget, account);
        }
        budget.save();
        (fills, account)
    }

    fn send_slight(&self, plan: &Plan, budget: &mut Budget) -> (Vec<Fill>, Account) {
        let fills = self.send(&plan.batch);
        let account = act::current_account(self.context.program);
        let lots: Lots = fills.iter().map(|fill| fill.lots.unsigned_abs()).sum();
        budget.opening.add(parts(Atoms::from(lots) * plan.market.lot_value(), account.equity));
        budget.equity = account.equity;
        (fills, account)
    }

    #[inline(never)]
    fn run_recorded(&self, plan: &Plan, budget: &mut Budget) -> (Vec<Fill>, Option<Account>) {
        let Plan { batch, market, .. } = plan;
        let known = Quotes::get(batch.market);
        budget.markets += u16::from(known.is_none());
        let mut quotes = known.unwrap_or_default();
        let replaced = if batch.replace { quotes.resting_lots() } else { 0 };
        if plan.slight_room.is_none_or(|room| replaced > room) {
            return self.run_measured(plan, budget, quotes);
        }
        quotes.value_fills(budget, market, self.context.boundary, self.limits.fee_ppm);
        if batch.replace {
            quotes.write_off(budget, market);
        }
        let (fills, account) = self.send_slight(plan, budget);
        quotes.place(plan.resting, account.equity);
        quotes.count_orders(budget, plan.resting_count, batch.replace);
        quotes.save(budget, batch.market, market, self.limits.fee_ppm);
        (fills, Some(account))
    }

    #[inline(never)]
    fn run_measured(
        &self,
        plan: &Plan,
        budget: &mut Budget,
        mut quotes: Quotes,
    ) -> (Vec<Fill>, Option<Account>) {
        let Plan { batch, market, .. } = plan;
        let (program, boundary) = (self.context.program, self.context.boundary);
        let Ok((before, stakes)) = act::try_current_positions(program) else {
            return (self.run_in_doubt(plan, budget, quotes), None);
        };
        quotes.value_fills(budget, market, boundary, self.limits.fee_ppm);
        quotes.find_fills(&stake_in(&stakes, batch.market), boundary);
        if batch.replace {
            quotes.clear();
        }

        let fills = self.send(batch);
        let (after, stakes) = act::current_positions(program);
        let loss = parts(before.equity - batch.set_aside - after.equity, before.equity);
        self.charge(budget, &fills, loss);
        budget.equity = after.equity;

        let stake = stake_in(&stakes, batch.market);
        quotes.place(plan.resting, after.equity);
        quotes.trim(&stake);
        quotes.count_orders(budget, plan.resting_count, batch.replace);
        if stake.lots == 0 && quotes.is_empty() {
            quotes.forget(budget, batch.market);
        } else {
            quotes.save(budget, batch.market, market, self.limits.fee_ppm);
        }
        (fills, Some(after))
    }

    /// While the fund cannot be valued, its manager must still be able to cancel, and to get out of
    /// the markets that are not in doubt. Cancelled orders then count as filled.
    #[inline(never)]
    fn run_in_doubt(&self, plan: &Plan, budget: &mut Budget, quotes: Quotes) -> Vec<Fill> {
        // A cancel needs no appraisal, which rules 1 do not have.
        let appraise = || act::appraise(self.context.program).unwrap_or_default();
        let before = (!plan.batch.orders.is_empty()).then(appraise);
        let fills = self.send(&plan.batch);
        if let Some(before) = before {
            let after = appraise();
            // Only a fill on a doubted mark changes the doubt.
            require(after.best - after.worst == before.best - before.worst, IN_DOUBT);
            self.charge(budget, &fills, parts(before.worst - after.worst, before.worst));
        }
        quotes.save(budget, plan.batch.market, &plan.market, self.limits.fee_ppm);
        fills
    }

    fn send(&self, batch: &Batch) -> Vec<Fill> {
        let program = self.context.program;
        if batch.replace {
            act::orders(program, &[order::cancel_market(batch.market)]);
        }
        act::take(program, batch.set_aside);
        if batch.orders.is_empty() { Vec::new() } else { act::orders(program, batch.orders).fills }
    }

    fn charge(&self, budget: &mut Budget, fills: &[Fill], loss: u64) {
        if loss > 0 && fills.iter().all(shrinks) {
            budget.closing.add(loss);
            require(budget.closing.total() <= self.allowance(), "the loss budget is used up");
        } else {
            budget.opening.add(loss);
        }
    }

    fn check_new_risk(&self, budget: &Budget, account: &Account) {
        let limits = &self.limits;
        require(budget.paused_until <= self.context.time, "redemptions are waiting for the books");
        let at_stake = budget.opening.total().saturating_add(budget.reserved);
        require(at_stake <= self.allowance(), "the loss budget is used up");
        require(budget.markets <= limits.markets_held_max, "the fund is in too many markets");
        require(budget.orders <= limits.orders_max, "the fund has too many resting orders");

        // Cash does not count, as it does not keep the account from being liquidated.
        let cap = ppm(account.equity, limits.leverage_ppm, Round::Down);
        if account.initial_margin > cap >> VENUE_LEVERAGE_BITS {
            self.check_positions(account.equity, cap);
        }
    }

    #[inline(never)]
    fn check_positions(&self, equity: Atoms, cap: Atoms) {
        // What a position would be worth if its worse side's orders all filled.
        let exposure = |stake: &Position| {
            let lots = Atoms::from(stake.lots);
            let long = (lots + Atoms::from(stake.bid_lots)).abs();
            let short = (lots - Atoms::from(stake.ask_lots)).abs();
            long.max(short) * read::market(stake.market).lot_value()
        };
        let (_, stakes) = act::current_positions(self.context.program);
        require(
            stakes.iter().map(exposure).sum::<Atoms>() <= cap,
            "the leverage would pass its cap",
        );
        require(!self.is_funding_dear(&stakes, equity), "funding would pass the loss budget");
    }

    /// Cancels every order, having first found what they filled. `stakes` are from just before.
    pub(super) fn cancel_all(&self, stakes: &[Position]) {
        let mut quoted = stakes.iter().filter(|it| it.bid_lots > 0 || it.ask_lots > 0).peekable();
        if quoted.peek().is_none() {
            return;
        }
        let mut budget = self.budget();
        for stake in quoted {
            let mut quotes = Quotes::get(stake.market).unwrap_or_default();
            quotes.find_fills(stake, self.context.boundary);
            quotes.clear();
            quotes.count_orders(&mut budget, 0, true);
            let market = read::market(stake.market);
            quotes.save(&mut budget, stake.market, &market, self.limits.fee_ppm);
        }
        budget.save();
        act::orders(self.context.program, &[order::cancel_all()]);
    }
}

fn stake_in(stakes: &[Position], market: MarketId) -> Position {
    let found = stakes.binary_search_by_key(&market, |stake| stake.market);
    found.map_or(Position::default(), |place| stakes[place])
}

/// Whether a fill took its position towards zero, and no further.
fn shrinks(fill: &Fill) -> bool {
    fill.position == 0 || (fill.position > 0) != (fill.lots > 0)
}
