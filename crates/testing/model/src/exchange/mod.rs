//! The fast lane, as `docs/traders/rules.md` gives it.
//!
//! Nothing is cached or indexed beyond the order of each book. Margin is computed afresh whenever
//! it is needed, and work that may have to be taken back is done after saving a whole copy.

mod admin;
mod brackets;
mod close;
mod debt;
mod dooms;
mod firms;
mod holding;
mod inherit;
mod isolated;
mod ledger;
mod leftovers;
mod liquidation;
mod loss_limit;
mod making;
mod margin;
mod matching;
mod orders;
mod profiles;
mod reckoning;
mod taking_back;
mod tiers;
mod triggers;
mod trimming;
mod trust;
mod unwind;
mod views;
mod waterfall;

pub use views::Effect;

use kestrel_types::*;
use margin::{Pool, Wallet};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

const MILLION: i128 = 1_000_000;
const CUSTOMERS_PART: u64 = 1_000;
const OPEN_INTEREST_MAX: i128 = 63 << 40;

/// Accounts, markets and books.
#[derive(Clone, Debug, Default)]
pub struct Exchange {
    pub history: HistoryId,
    pub now: Millis,
    /// Programs' time, from the first close at which there is an account.
    program_time: Option<Millis>,
    /// The latest time from which it has stepped back. Programs' time starts no earlier.
    furthest_time: Millis,
    funding_is_prepaid: bool,
    inherited: inherit::Inherited,
    round: ledger::Round,
    pub limits: Limits,
    guards: Guards,
    tiers: Vec<FeeRates>,
    brackets: BTreeMap<(AccountId, MarketId), Vec<brackets::Tied>>,
    /// How many live oracle keys the venue has, as of the running operation.
    pub oracle_keys: usize,
    accounts: BTreeMap<AccountId, Account>,
    pub generation: u32,
    pub withdrawals: crate::withdrawals::Withdrawals,
    markets: Vec<Market>,
    last_order: u64,
    /// The market at which the last close ran out of work for triggers.
    next_to_trigger: MarketId,
    /// The same for doomed orders.
    next_doomed: (AccountId, MarketId),
    /// The same for unfinished triggers.
    next_unfinished: (MarketId, OrderId),
    /// The stakes that may have doomed orders, and the ids at which closes have yet to look.
    to_look_at: BTreeMap<(AccountId, MarketId), RangeInclusive<OrderId>>,
    /// Those of them at which closes must then look from the start again.
    to_look_at_again: std::collections::BTreeSet<(AccountId, MarketId)>,
    /// The orders that the open block has held, as they arrived.
    holds: Vec<holding::Hold>,
    /// The last order id before its first turn.
    before_turns: Option<OrderId>,
    /// Until when, by programs' time, the orders of these stakes are no depth.
    discredited: BTreeMap<(AccountId, MarketId), Millis>,
    /// The orders that this close's samples have passed without a look.
    passed_in_samples: usize,
    /// The account at which the review of loss limits starts.
    review_cursor: AccountId,
    /// Matching steps and cancel-all removals that the open block has used.
    steps: u64,
    removals: u64,
    exits: usize,
    dust: u64,
    /// The orders that it has made due.
    made_due: usize,
    /// The orders that a mark reached, and that its block had no work left for.
    missed_orders: std::collections::BTreeSet<OrderId>,
    /// The markets that search for those.
    searches: BTreeMap<MarketId, triggers::Search>,
    in_close: bool,
    /// Whether a fill-or-kill order is matching.
    is_on_trial: bool,
    /// Whether a trigger is that is older than its pool's doubt.
    is_older_than_doubt: bool,
    /// Whether the trigger that fires is for a position that is larger than any order.
    closes_a_part: bool,
    /// A test's bound on every budget of work.
    pub budget_max: Option<u16>,
    /// By program.
    pub deployers: BTreeMap<AccountId, AccountId>,
    /// By customer: the work of its triggers during a backlog, and its orders made due and met in this block.
    fired_by: BTreeMap<AccountId, u64>,
    resumed_by: BTreeMap<AccountId, u64>,
    made_due_by: BTreeMap<AccountId, u64>,
    met_by: BTreeMap<AccountId, u64>,
    /// What long orders have met since the block was full.
    spare_steps: u64,
    /// Whether a liquidation or the fund is.
    is_liquidating: bool,
    /// What the last resting order's protection counts for, as orders met.
    pull_work: u64,
    /// The accounts whose protection for all markets this slow block has set off.
    pulls_due: std::collections::BTreeSet<AccountId>,
    leases: BTreeMap<(AccountId, KeyId, SessionId), making::Leased>,
    /// Whether a program is acting, which the block's allowances do not bind.
    in_action: bool,
    /// The steps that an unwinding allows its order, in place of the usual ones.
    steps_allowed: Option<u64>,
    /// Positions that have ended and are yet to be cleared up, with the side that closed each.
    ended: Vec<(AccountId, MarketId, Side)>,
    /// Stakes that have just lost an order.
    vacated: Vec<(AccountId, MarketId)>,
    pub fund: waterfall::Fund,
    pub net_deposits: i128,
    pub fees: i128,
    /// Funding that was paid and not yet collected.
    pub funding_pool: i128,
    /// What has happened, until the caller takes it.
    pub events: Vec<(AccountId, Event)>,
    pub trades: Vec<Trade>,
    pub effects: Vec<(AccountId, Effect)>,
}

#[derive(Clone, Debug, Default)]
struct Account {
    wallet: Wallet,
    orders: BTreeMap<Name, Live>,
    dead_man: Option<Millis>,
    meter: Option<loss_limit::Meter>,
    limits: AccountLimits,
    tier: FeeTier,
    status: AccountStatus,
    ceilings: SomeAccountLimits,
    /// What its firm has set for it, and for its whole family if it is a master.
    own_limits: FirmLimits,
    family_limits: FirmLimits,
    master: Option<AccountId>,
    guards: BTreeMap<Option<MarketId>, making::Guard>,
    ops_in_block: usize,
    /// Where it has sent an empty ladder in this block, beyond its rate limit.
    late_pulls: Vec<MarketId>,
    /// The ids of its named orders.
    first_names: Vec<ClientOrderId>,
    met_in_vain: u64,
}

/// A live order. `order.lots` is its open size.
#[derive(Clone, Copy, Debug)]
struct Live {
    owner: AccountId,
    id: OrderId,
    /// The sum of its fills.
    filled: Lots,
    /// Whether a mark has reached its trigger.
    is_due: bool,
    /// Whether it is a bracket's exit that no mark reaches.
    is_asleep: bool,
    order: Order,
    extras: OrderExtras,
    doom: dooms::Doom,
    holding: holding::Holding,
}

/// What tells an account's live orders apart: the client id, and the order id if that may repeat.
type Name = (ClientOrderId, Option<OrderId>);

#[derive(Clone, Debug)]
struct Market {
    spec: MarketSpec,
    status: MarketStatus,
    mark: Ticks,
    mark_time: Millis,
    oracle: trust::Oracle,
    funding_is_due: bool,
    holds_takers: bool,
    /// How far through the mark each side showed depth at the last close, if it held takers.
    shown: [Option<Ticks>; 2],
    /// The last order id at the first of the closes that have found its mark doubted.
    doubted_since: Option<OrderId>,
    /// The mark that the waterfall has acted on in the open block, until it finds another.
    acted_on: Option<Ticks>,
    /// The earlier such marks, each with the last trade and the funding index at its end.
    passed: Vec<(Ticks, TradeSeq, FundingIndex)>,
    /// Bids and asks, in matching order.
    queues: [BTreeMap<(i64, OrderId), (AccountId, Name)>; 2],
    funding_index: i128,
    /// [`Market::long_worth`] when it was last cleared.
    cleared: i128,
    /// The last mark that was fresh when the waterfall ran.
    last_fresh: Ticks,
    /// The most that a position may be worth.
    position_cap: Option<i128>,
    funding_rate: i128,
    samples: Vec<i128>,
    /// What the last funding added to the index, and its samples, unless it has been taken back.
    last_funding: (i128, Vec<i128>),
    /// What rounding has left of its rates, times the milliseconds of an hour.
    rate_left_over: i128,
    /// The most of what the fund holds that its price may take back.
    held: i128,
    /// When the last funding, or the one that waits, fell due.
    funding_fell_due: Millis,
    /// The sample that its book gave when it was last measured.
    premium: Option<i128>,
    last_trade: u64,
    last_delta: u64,
    /// The levels as of the last delta.
    published: [Vec<Level>; 2],
}

impl Market {
    fn value(&self, lots: i128, price: Ticks) -> i128 {
        lots * i128::from(price.0) * i128::from(self.spec.tick_value)
    }

    /// What a long lot is worth less all the funding that it has paid, in millionths of an atom.
    fn long_worth(&self) -> i128 {
        self.value(1, self.mark) * MILLION - self.funding_index
    }

    /// The price so many ticks above the mark, kept in range.
    fn off_the_mark(&self, ticks: i128) -> Ticks {
        Ticks((i128::from(self.mark.0) + ticks).clamp(1, price_max(&self.spec)) as u32)
    }

    fn allows_position(&self, lots: i128) -> bool {
        lots <= self.spec.terms.position_max.0.into()
            && self.position_cap.is_none_or(|cap| self.value(lots, self.mark) <= cap)
    }

    fn check_price(&self, price: Ticks) -> Result<(), Reject> {
        need((1..=price_max(&self.spec)).contains(&price.0.into()), Reject::PriceOutOfRange)
    }
}

fn price_max(spec: &MarketSpec) -> i128 {
    (10i128.pow(14) / i128::from(spec.tick_value)).min(u32::MAX.into())
}

/// Rejects with `reason` unless the condition holds.
pub fn need(holds: bool, reason: Reject) -> Result<(), Reject> {
    if holds { Ok(()) } else { Err(reason) }
}

pub fn check_amount(amount: i128) -> Result<(), Reject> {
    need((1..=10i128.pow(24)).contains(&amount), Reject::AmountOutOfRange)
}

fn floor(dividend: i128, divisor: i128) -> i128 {
    dividend.div_euclid(divisor)
}

/// Divides by a positive number, rounding towards +∞.
pub fn ceil(dividend: i128, divisor: i128) -> i128 {
    -floor(-dividend, divisor)
}

/// `ceil(amount × part / whole)`, where nothing is negative.
fn pro_rata(amount: i128, part: i128, whole: i128) -> i128 {
    let product = num_bigint::BigInt::from(amount) * part;
    if whole == 0 {
        0
    } else {
        ((product + whole - 1i128) / whole).try_into().expect("it is a part")
    }
}

/// Divides an amount by weights: each gets its part, rounded up, of what the earlier ones left.
fn divide(mut amount: i128, weights: &[i128]) -> Vec<i128> {
    let mut shares = Vec::new();
    for at in 0..weights.len() {
        shares.push(pro_rata(amount, weights[at], weights[at..].iter().sum()));
        amount -= shares[at];
    }
    shares
}

/// A rate's share of a value, rounded up.
fn share(value: i128, rate: Ppm) -> i128 {
    ceil(value * i128::from(rate.0), MILLION)
}

impl Exchange {
    pub fn fork(&mut self, history: HistoryId) {
        (self.history, self.last_order) = (history, history.floor());
        for market in &mut self.markets {
            (market.last_trade, market.last_delta) = (history.floor(), history.floor());
        }
    }

    pub fn note_name(&mut self, who: AccountId, id: ClientOrderId) {
        self.account_mut(who).first_names.push(id);
    }

    /// Whether a request is a named order with the id of one of the last 2,000.
    pub fn repeats_a_name(&self, request: &Request) -> bool {
        let [Op::Place { order, .. }, Op::Name(_)] = request.ops[..] else { return false };
        self.account(request.account)
            .first_names
            .iter()
            .rev()
            .take(2_000)
            .any(|it| *it == order.client_id)
    }

    /// Runs a maker's operation. Key changes, calls and opening accounts are not the exchange's.
    pub fn execute(&mut self, who: AccountId, op: &Op) {
        let per_stakes =
            |market: &Option<_>| market.map_or_else(|| self.stake_count(who) / 8, |_| 0);
        let admitted = match op {
            Op::Quote(ladder) => {
                self.count_ops(who, 1 + ladder.levels().min(LADDER_LEVELS_MAX));
                let limit = self.limits_of(who).ops_per_block_max as usize;
                let fits = self.in_action || self.account(who).ops_in_block <= limit;
                let pulls = &mut self.account_mut(who).late_pulls;
                let is_late_pull = !fits && ladder.levels() == 0 && !pulls.contains(&ladder.market);
                pulls.extend(is_late_pull.then_some(ladder.market));
                need(fits || is_late_pull, Reject::RateLimit)
            }
            Op::Protect { market, .. } => self.admit_ops(who, 1 + per_stakes(market)),
            Op::CancelAll { market } => {
                self.count_ops(who, per_stakes(market));
                Ok(())
            }
            Op::Cancel(_) | Op::SetDeadMan { .. } | Op::Admin(_) => Ok(()),
            _ => self.admit_ops(who, 1),
        };
        self.run_or_reject(who, op, admitted);
    }

    fn run_or_reject(&mut self, who: AccountId, op: &Op, admitted: Result<(), Reject>) {
        if let Err(reason) = admitted.and_then(|()| self.run(who, op)) {
            let client_id = match op {
                Op::Place { order, .. } => Some(order.client_id),
                _ => op.target().and_then(|name| Some(self.find(who, name)?.order.client_id)),
            };
            self.tell(who, Event::Rejected { client_id, reason });
        }
        self.clear_leftovers();
    }

    /// Tells a request's order in full, if it has just been rejected.
    pub fn decline_if_rejected(&mut self, who: AccountId, op: &Op) {
        if let (Op::Place { order, extras }, Some(&(_, Event::Rejected { reason, .. }))) =
            (op, self.events.last())
            && !self.in_action
        {
            self.tell(who, Event::Declined { order: *order, extras: extras.clone(), reason });
        }
    }

    fn limits_of(&self, who: AccountId) -> AccountLimits {
        let (own, all, ceilings) = (self.account(who).limits, self.limits, self.ceilings(who));
        AccountLimits {
            open_orders_max: own
                .open_orders_max
                .max(all.open_orders_max)
                .min(ceilings.open_orders_max.unwrap_or(u32::MAX)),
            ops_per_block_max: own
                .ops_per_block_max
                .max(all.ops_per_block_max)
                .min(ceilings.ops_per_block_max.unwrap_or(u32::MAX)),
        }
    }

    /// Counts towards the rate limit, and refuses if that was reached before.
    pub fn admit_ops(&mut self, who: AccountId, count: usize) -> Result<(), Reject> {
        let has_room = self.has_ops_left(who);
        self.count_ops(who, count);
        need(has_room, Reject::RateLimit)
    }

    fn has_ops_left(&self, who: AccountId) -> bool {
        self.in_action
            || self.account(who).ops_in_block < self.limits_of(who).ops_per_block_max as usize
    }

    fn count_ops(&mut self, who: AccountId, count: usize) {
        self.account_mut(who).ops_in_block += if self.in_action { 0 } else { count };
    }

    /// Does something on a program's behalf. Returns its steps and removals too.
    pub fn act<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> (T, u64) {
        (self.in_action, self.steps, self.removals) = (true, 0, 0);
        let result = action(self);
        let work = self.steps + self.removals;
        (self.in_action, self.steps, self.removals, self.exits) = (false, 0, 0, 0);
        (result, work)
    }

    fn run(&mut self, who: AccountId, op: &Op) -> Result<(), Reject> {
        match op {
            Op::Place { order, extras } => return self.place(who, *order, extras.clone()),
            Op::Replace { order, price, lots } => return self.replace(who, order, *price, *lots),
            Op::Modify(modify) => return self.modify(who, modify),
            Op::Supersede(modify) => return self.supersede(who, modify),
            Op::Bracket(bracket) => self.tie(who, **bracket)?,
            Op::Cancel(order) => {
                self.cancel(who, order);
                return Ok(());
            }
            Op::CancelAll { market } => {
                market.map_or(Ok(()), |market| self.check_market(market))?;
                self.tell(who, Event::Done);
                self.cancel_all(who, RemoveReason::CancelAll, |m| market.is_none_or(|x| x == m));
                return Ok(());
            }
            Op::Withdraw(amount) => return self.pay_out(who, amount.0, TransferReason::Withdrawal),
            Op::Admin(admin) => return self.admin(who, admin),
            Op::SetDeadMan { at } => {
                need(at.is_none_or(|at| at > self.now), Reject::TimeOutOfRange)?;
                self.account_mut(who).dead_man = *at;
            }
            Op::SetLeverage { market, leverage, mode } => {
                self.check_status(who, AccountStatus::Frozen)?;
                self.check_unblocked(who)?;
                self.set_leverage(who, *market, *leverage, *mode)?;
            }
            Op::AdjustIsolated { market, amount } => {
                self.check_status(who, AccountStatus::Frozen)?;
                self.check_unblocked(who)?;
                self.adjust_isolated(who, *market, amount.0)?
            }
            Op::Quote(ladder) => return self.quote(who, ladder),
            Op::Protect { market, protection } => {
                self.protect(who, *market, protection.as_deref().copied())?
            }
            Op::SetPrices(_) => unreachable!("prices come with their key"),
            _ => {
                unreachable!("not the exchange's")
            }
        }
        self.tell(who, Event::Done);
        Ok(())
    }

    /// Moves money between an account's cross margin and the slow lane: out if negative.
    pub fn move_margin(
        &mut self,
        who: AccountId,
        amount: i128,
        reason: TransferReason,
    ) -> Result<(), Reject> {
        self.check_account(who)?;
        if amount != 0 {
            check_amount(amount.abs())?;
            if amount < 0 {
                self.check_status(who, AccountStatus::NoWithdrawals)?;
                self.check_withdrawable(who, Pool::Cross, self.withdrawals.owed_by(who) - amount)?;
            }
            if amount < 0 || reason == TransferReason::Gas {
                self.note_away(who, -amount);
            }
            self.transfer(who, Pool::Cross, amount, reason);
        }
        Ok(())
    }

    /// Takes from a program's cross margin for its own cash, whatever that leaves.
    pub fn release_margin(&mut self, program: AccountId, amount: i128) {
        self.transfer(program, Pool::Cross, -amount, TransferReason::Program(program));
    }

    /// Cancels a paused program's orders.
    pub fn pull_orders(&mut self, program: AccountId) {
        let removals = self.removals;
        self.cancel_all(program, RemoveReason::CancelAll, |_| true);
        self.removals = removals;
        self.clear_leftovers();
    }

    /// Moves money between an account and the outside world.
    pub fn bring_in(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        self.net_deposits += amount;
        self.transfer(who, Pool::Cross, amount, reason);
    }

    /// Changes an account's cross collateral, whatever that leaves.
    pub fn credit(&mut self, who: AccountId, amount: i128, reason: TransferReason) {
        self.transfer(who, Pool::Cross, amount, reason);
    }

    fn transfer(&mut self, who: AccountId, pool: Pool, amount: i128, reason: TransferReason) {
        if amount != 0 {
            *self.account_mut(who).wallet.collateral_mut(pool) += amount;
            self.tell(who, Event::Transfer { amount: Atoms(amount).into(), reason });
        }
    }

    pub fn tell(&mut self, who: AccountId, event: Event) {
        self.events.push((who, event));
    }

    pub fn check_account(&self, who: AccountId) -> Result<(), Reject> {
        need(self.accounts.contains_key(&who), Reject::UnknownAccount)
    }

    pub fn check_market(&self, market: MarketId) -> Result<(), Reject> {
        need(usize::from(market.0) < self.markets.len(), Reject::UnknownMarket)
    }

    fn account(&self, who: AccountId) -> &Account {
        &self.accounts[&who]
    }

    fn account_mut(&mut self, who: AccountId) -> &mut Account {
        self.accounts.get_mut(&who).expect("it exists")
    }

    fn market(&self, market: MarketId) -> &Market {
        &self.markets[usize::from(market.0)]
    }

    fn market_mut(&mut self, market: MarketId) -> &mut Market {
        &mut self.markets[usize::from(market.0)]
    }

    pub fn account_ids(&self) -> Vec<AccountId> {
        self.accounts.keys().copied().collect()
    }

    pub fn market_ids(&self) -> Vec<MarketId> {
        (0..self.markets.len() as u16).map(MarketId).collect()
    }

    fn is_fresh(&self, market: MarketId) -> bool {
        self.market(market).status == MarketStatus::Settled
            || self.now - self.market(market).mark_time <= self.limits.price_age_max
    }
}
