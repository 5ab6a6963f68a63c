//! Matching, and what a trade does to its two parties.

use super::margin::signed;
use super::*;
use std::collections::BTreeSet;

const ORDER_STEPS: u64 = 1_000;
const ORDER_STEPS_IN_A_FULL_BLOCK: u64 = 16;
const BLOCK_STEPS: u64 = 100_000;
const BLOCK_DUST: u64 = 50_000;

/// What comes into a book: a live order, or a position that is being closed.
#[derive(Clone, Copy, Debug)]
pub struct Taker {
    pub who: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub limit: Ticks,
    pub name: Option<Name>,
}

/// How matching went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sweep {
    pub stopped: Option<RemoveReason>,
    pub value: i128,
    /// The orders that it met, and those of them that it passed over on a doubted mark.
    pub met: u64,
    pub passed: u64,
}

/// What came of meeting one resting order.
#[derive(PartialEq)]
enum Meeting {
    Removed,
    Passed,
    Traded(i128),
    Stop(RemoveReason),
}

/// One side of a trade.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    pub who: AccountId,
    pub side: Side,
    pub kind: FillKind,
    pub(super) order: Option<Live>,
}

/// What is traded.
#[derive(Clone, Copy, Debug)]
pub struct Deal {
    pub market: MarketId,
    pub price: Ticks,
    pub lots: i128,
}

/// Whether a party on this side pays at most 1% over the mark.
fn is_near(mark: Ticks, side: Side, price: Ticks) -> bool {
    signed(side, i128::from(price.0) - i128::from(mark.0)) * 100 <= i128::from(mark.0)
}

impl Taker {
    pub(super) fn order(live: Live) -> Self {
        let Order { market, side, price, .. } = live.order;
        Self { who: live.owner, market, side, limit: price, name: Some(live.name()) }
    }
}

impl Party {
    pub(super) fn with_order(live: Live, kind: FillKind) -> Self {
        Self { who: live.owner, side: live.order.side, kind, order: Some(live) }
    }

    pub(super) fn is_resting(&self) -> bool {
        self.kind == FillKind::Maker && self.order.is_some()
    }

    fn is_reduce_only(&self) -> bool {
        self.order.is_some_and(|live| live.order.reduce_only)
    }
}

impl Exchange {
    /// The orders that an order on `side` reaches at this limit price.
    pub(super) fn within(
        &self,
        market: MarketId,
        side: Side,
        limit: Ticks,
    ) -> impl Iterator<Item = Live> {
        self.queue(market, side.opposite()).take_while(move |it| match side {
            Side::Buy => it.order.price <= limit,
            Side::Sell => it.order.price >= limit,
        })
    }

    /// The steps of an order that starts now.
    pub(super) fn steps_allowed(&self) -> u64 {
        let full = self.steps >= self.budget(BLOCK_STEPS) && !self.in_action;
        let usual = if full { ORDER_STEPS_IN_A_FULL_BLOCK } else { ORDER_STEPS };
        self.steps_allowed.unwrap_or(usual)
    }

    /// Matches a request's order, which may have all its steps even in a full block.
    pub(super) fn sweep_for_request(&mut self, taker: Taker) -> Sweep {
        let is_spared =
            self.spare_steps < self.budget(BLOCK_STEPS) && !self.is_sated(taker.who, &self.met_by);
        let before = self.steps;
        let sweep = self.sweep(taker, if is_spared { ORDER_STEPS } else { self.steps_allowed() });
        let steps = self.steps - before;
        if steps > ORDER_STEPS_IN_A_FULL_BLOCK {
            *self.met_by.entry(self.whose_work(taker.who)).or_default() += steps;
            self.spare_steps += if before >= self.budget(BLOCK_STEPS) { steps } else { 0 };
        }
        sweep
    }

    pub(super) fn sweep(&mut self, incoming: Taker, steps: u64) -> Sweep {
        let Taker { who, market, side, limit, name } = incoming;
        let (last_step, mut sweep) = (self.steps + steps, Sweep::default());
        let mut passed = BTreeSet::new();
        let mark = self.market(market).mark;
        let near = move |side, price| is_near(mark, side, price);
        self.is_liquidating = name.is_none();
        let is_failing = self.is_liquidating && !self.in_action && Some(who) != self.fund.account;
        sweep.stopped = loop {
            let taker = match name.map(|name| self.account(who).orders.get(&name).copied()) {
                Some(Some(live)) => Party::with_order(live, FillKind::Taker),
                None if self.stake(who, market).lots != 0 => {
                    Party { who, side, kind: FillKind::Liquidated, order: None }
                }
                _ => break None,
            };
            if self.closes_a_part && taker.order.is_some_and(|live| live.lots() == 1) {
                break Some(RemoveReason::WorkLimit);
            }
            let idle = self.why_idle(taker, market);
            if idle == Some(RemoveReason::ReduceOnly) || idle.is_some() && sweep.value > 0 {
                break idle;
            }
            let rests = taker.order.is_some_and(|live| !orders::is_immediate(&live.order));
            let is_held_near = !passed.is_empty() && self.is_trusted(market) && !is_failing;
            let mut reached = (self.within(market, side, limit))
                .take_while(move |it| !is_held_near || near(side, it.order.price));
            let alive = reached.find(|it| !it.is_passed_over() && !passed.contains(&it.id));
            let in_the_way = self.within(market, side, limit).next();
            let Some(resting) = alive.or(in_the_way.filter(|_| rests && passed.is_empty())) else {
                break (!passed.is_empty()).then_some(RemoveReason::StalePrice);
            };
            drop(reached);
            if idle.is_some() {
                break idle;
            }
            if self.steps == last_step {
                break Some(RemoveReason::WorkLimit);
            }
            let (is_dust, meeting) = (self.is_dust(resting), self.meet(taker, resting));
            if (is_dust || meeting == Meeting::Passed)
                && !self.in_action
                && self.dust < self.budget(BLOCK_DUST)
            {
                self.dust += 1;
            } else {
                self.steps += 1;
            }
            sweep.met += 1 + std::mem::take(&mut self.pull_work);
            match meeting {
                Meeting::Removed => {}
                Meeting::Passed => _ = passed.insert(resting.id),
                Meeting::Traded(value) => sweep.value += value,
                Meeting::Stop(reason) => break Some(reason),
            }
        };
        self.is_liquidating = false;
        Sweep { passed: passed.len() as u64, ..sweep }
    }

    fn is_dust(&self, resting: Live) -> bool {
        let (id, maker) = (resting.order.market, Party::with_order(resting, FillKind::Maker));
        let price = resting.order.price.max(self.market(id).mark);
        let offer = self.market(id).value(self.room(maker, id), price);
        resting.doomed().is_some() || offer < ceil(self.guards.funding_depth.0, 1_000)
    }

    fn meet(&mut self, taker: Party, resting: Live) -> Meeting {
        let (market, maker) = (resting.order.market, Party::with_order(resting, FillKind::Maker));
        let own = self.are_kin(maker.who, taker.who).then_some(RemoveReason::SelfTrade);
        let idle = self.why_idle(maker, market);
        let is_pulled = resting.is_quote() && self.pulls_due.contains(&maker.who);
        let pulled = is_pulled.then_some(RemoveReason::Protection);
        if let Some(reason) = resting.doomed().or(pulled).or(own).or(idle) {
            self.remove(resting, reason);
            if reason == RemoveReason::ReduceOnly && resting.doom.reason.is_none() {
                self.doom_exits_like(resting);
            }
            return Meeting::Removed;
        }
        let may_trade = |party: Party| match self.trust(market) {
            Trust::Fresh => self.room(party, market),
            Trust::Stale => {
                self.room(party, market).min(self.stake(party.who, market).closable(party.side))
            }
            Trust::Jumping | Trust::Halted => 0,
        };
        if may_trade(taker) == 0 {
            return Meeting::Stop(RemoveReason::StalePrice);
        }
        let lots = may_trade(taker).min(may_trade(maker));
        let deal = Deal { market, price: resting.order.price, lots };
        match self.unfitness(resting, deal) {
            Some(_) if !self.is_trusted(market) => return Meeting::Passed,
            Some(RemoveReason::MarginShort) if self.waits_for_a_jump(resting, deal) => {
                return Meeting::Passed;
            }
            Some(reason) => {
                let over = self.market(market).overpaid(signed(maker.side, 1), deal.price);
                if self.remove_unfit(resting, deal, reason) && over > 0 {
                    let until = self.program_time() + Millis(600_000);
                    self.discredited.insert((maker.who, market), until);
                }
                return Meeting::Removed;
            }
            None => {}
        }
        if taker.order.is_some() && !self.can_afford(taker, deal) {
            let is_doubt = self.can_afford_at_best(taker, deal);
            return Meeting::Stop(if is_doubt {
                RemoveReason::StalePrice
            } else {
                RemoveReason::MarginShort
            });
        }
        self.trade(maker, taker, deal);
        self.count_towards_protection(resting, deal);
        if let Some(left) = self.as_it_is(&resting)
            && let Some(reason) = self.why_idle(maker, market)
        {
            self.remove(left, reason);
        }
        Meeting::Traded(self.market(market).value(deal.lots, deal.price))
    }

    pub(super) fn waits_for_a_jump(&self, resting: Live, deal: Deal) -> bool {
        let wallet = &self.account(resting.owner).wallet;
        let is_brief = |id| self.trust(id) == Trust::Jumping && self.is_fresh(id);
        wallet.positions(wallet.pool_of(deal.market)).into_iter().any(is_brief)
            && self.could_afford_without_doubt(resting, deal)
    }

    /// Why a resting order cannot make this deal, if so.
    pub(super) fn unfitness(&self, resting: Live, deal: Deal) -> Option<RemoveReason> {
        let maker = Party::with_order(resting, FillKind::Maker);
        if deal.lots == 0 {
            Some(RemoveReason::StalePrice)
        } else if !self.can_afford(maker, deal) {
            Some(RemoveReason::MarginShort)
        } else if self.passes_loss_limit(maker, deal) {
            Some(RemoveReason::LossLimit)
        } else {
            (self.banded(resting.order) != deal.price).then_some(RemoveReason::PriceBand)
        }
    }

    /// The most that a party can trade.
    fn room(&self, party: Party, market: MarketId) -> i128 {
        let closable = self.stake(party.who, market).closable(party.side);
        let Some(live) = party.order else { return closable };
        let own = live.lots() - i128::from(self.closes_a_part && party.kind == FillKind::Taker);
        let bounds = [live.order.reduce_only.then_some(closable), self.open_for(live)];
        bounds.into_iter().flatten().fold(own, i128::min)
    }

    /// Why a party's order goes, if it can trade nothing.
    fn why_idle(&self, party: Party, market: MarketId) -> Option<RemoveReason> {
        let is_bracket = party.order.is_some_and(|live| !self.has_nothing_to_reduce(live));
        let reason = if is_bracket { RemoveReason::Bracket } else { RemoveReason::ReduceOnly };
        (self.room(party, market) == 0).then_some(reason)
    }

    pub(super) fn fee(&self, party: Party, deal: Deal) -> i128 {
        let market = self.market(deal.market);
        let value = market.value(deal.lots, deal.price);
        let FeeRates { maker, taker } = self.rates(party.who, deal.market);
        match party.kind {
            FillKind::Maker if self.is_liquidating => share(value, maker).max(0),
            FillKind::Maker => share(value, maker),
            FillKind::Taker => share(value, taker),
            _ => 0,
        }
    }

    pub(super) fn can_afford(&self, party: Party, deal: Deal) -> bool {
        self.can_afford_in(party, deal, |pool| self.doubt(party.who, pool).loss)
    }

    pub(super) fn could_afford_without_doubt(&self, resting: Live, deal: Deal) -> bool {
        self.can_afford_at_best(Party::with_order(resting, FillKind::Maker), deal)
    }

    fn can_afford_at_best(&self, party: Party, deal: Deal) -> bool {
        self.can_afford_in(party, deal, |pool| -self.free_in_doubt(party.who, pool))
    }

    /// Whether a party can afford a deal with this loss in doubt for each of its pools.
    fn can_afford_in(&self, party: Party, deal: Deal, doubt: impl Fn(Pool) -> i128) -> bool {
        let mut wallet = self.account(party.who).wallet.clone();
        let pool = wallet.pool_of(deal.market);
        let before = wallet.health(pool, &self.markets);
        let only_shrinks = deal.lots <= wallet.stake(deal.market).closable(party.side);
        let market = (deal.market, self.market(deal.market));
        wallet.trade(market, signed(party.side, deal.lots), deal.price, self.fee(party, deal));
        if party.order.is_some() && !party.is_reduce_only() {
            wallet.stake_mut(deal.market).open[party.side as usize] -= deal.lots;
        }
        let after = wallet.health(pool, &self.markets);
        let value = market.1.value(deal.lots, market.1.mark);
        if let owed @ 1.. = self.withdrawals.owed_by(party.who) {
            let bound = before.relief_max(doubt(pool) + owed, value, self.fee(party, deal));
            let is_cheap = only_shrinks && before.equity - after.equity <= bound;
            if after.free() < doubt(pool) + owed && !is_cheap {
                return false;
            }
        }
        let is_exempt = self.is_older_than_doubt && party.kind == FillKind::Taker;
        let relief_max = match self.is_trusted(deal.market) && !is_exempt {
            true => before.relief_max(doubt(pool), value, self.fee(party, deal)),
            false => i128::MAX,
        };
        let is_within_backstop = only_shrinks
            && before.equity - after.equity <= relief_max.min(before.backstop - after.backstop);
        let seen = self.seen_doubt(party.who, pool).loss.min(doubt(pool));
        let keeps_backstop = !only_shrinks
            && is_near(market.1.mark, party.side, deal.price)
            && after.equity - doubt(pool) >= after.backstop;
        let near_doubt = match (is_within_backstop, keeps_backstop) {
            (true, _) => seen,
            (_, true) => doubt(pool).min(0),
            _ => doubt(pool),
        };
        let sure = after.equity - if party.is_resting() { near_doubt } else { doubt(pool) };
        let has_margin = sure >= after.initial
            || party.is_resting()
                && !only_shrinks
                && pool != Pool::Cross
                && sure >= after.maintenance;
        if only_shrinks {
            let cushion = before.allowance([doubt(pool), seen], after, value, relief_max);
            let is_solvent = match self.is_trusted(deal.market) {
                true => !self.is_bankrupt(party.who, pool),
                false => before.equity >= seen,
            };
            has_margin || before.equity - after.equity <= cushion && is_solvent
        } else {
            let kin = self
                .account_ids()
                .into_iter()
                .filter(|it| *it != party.who && self.are_kin(*it, party.who));
            let theirs: i128 =
                kin.map(|it| self.stake(it, deal.market).closable(party.side.opposite())).sum();
            let size = wallet.stake(deal.market).lots.abs();
            let has_room = market.1.allows_position(size + theirs)
                && self.firm_allows_position((party.who, deal.market), size, theirs)
                && (party.kind == FillKind::Maker
                    || self.open_interest(deal.market) + deal.lots <= OPEN_INTEREST_MAX);
            let most =
                self.with_loss_and_fee(party.order.map_or(deal.lots, |it| it.lots()), party, deal);
            let is_backed = !party.is_resting()
                && self.could_take(
                    (party.who, deal.market),
                    after.free(),
                    most,
                    doubt(Pool::Cross),
                );
            (has_margin || is_backed) && has_room
        }
    }

    /// Makes a trade, whose taker side is the second party's.
    pub(super) fn trade(&mut self, first: Party, second: Party, deal: Deal) {
        let Deal { market, price, lots } = deal;
        self.market_mut(market).last_trade += 1;
        let seq = TradeSeq(self.market(market).last_trade);
        self.trades.push(Trade {
            market,
            seq,
            price,
            lots: Lots(lots as u64),
            taker_side: second.side,
        });
        self.fill(first, deal, seq);
        self.fill(second, deal, seq);
    }

    fn fill(&mut self, party: Party, deal: Deal, trade: TradeSeq) {
        let (Party { who, side, kind, order }, Deal { market, price, .. }) = (party, deal);
        let (lots, fee) = (signed(side, deal.lots), self.fee(party, deal));
        let closable = self.stake(who, market).closable(side);
        if closable > 0 && deal.lots >= closable {
            self.ended.push((who, market, side));
        }
        self.meter_fill(party, deal);
        let wallet = &mut self.accounts.get_mut(&who).expect("it exists").wallet;
        let (funding, realised) =
            wallet.trade((market, &self.markets[usize::from(market.0)]), lots, price, fee);
        self.note(who, Effect::Fill { market, lots, price, fee });
        self.fees += fee;
        self.funding_pool -= funding;
        self.meter_funding(who, funding);
        if funding != 0 {
            let reason = self.funding_reason(market, self.stake(who, market).lots - lots);
            self.tell_about(who, order, Event::Transfer { amount: Atoms(funding).into(), reason });
        }
        let position = self.stake(who, market).lots;
        let lots_left = Lots(match order {
            Some(live) => live.lots() - deal.lots,
            None if matches!(kind, FillKind::Liquidated | FillKind::TakenOver) => position.abs(),
            None => 0,
        } as u64);
        let order = order.map(|live| Live { filled: live.filled + Lots(deal.lots as u64), ..live });
        // What is left of a taker's order is not open until it rests.
        let open = if party.is_resting() { lots_left } else { Lots::ZERO };
        order.inspect(|live| self.resize(*live, open));
        self.follow_fill(party, deal, deal.lots > closable);
        if (1..=deal.lots).contains(&closable) {
            self.account_mut(who).wallet.stake_mut(market).absorbed = 0;
        }
        if let Some(live) = order.filter(|_| open < lots_left) {
            self.insert(Live { order: Order { lots: lots_left, ..live.order }, ..live });
        }
        let fill = Fill {
            client_id: order.map(|live| live.order.client_id),
            order_id: order.map(|live| live.id),
            tag: order.and_then(|live| live.extras.tag),
            market,
            trade,
            side,
            price,
            lots: Lots(deal.lots as u64),
            lots_left,
            kind,
            fee: Atoms(fee),
            realised: Atoms(realised),
            position: NetLots(position as i64),
        };
        self.count_in_brackets(who, &fill);
        self.tell_about(who, order, Event::Filled(fill.into()));
    }
}
