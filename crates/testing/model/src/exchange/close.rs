//! The close of a block.

use super::dooms::BLOCK_REMOVALS;
use super::margin::signed;
use super::matching::{Deal, Party};
use super::*;

const SWITCHES_WORK: usize = 1_000;
const WIND_DOWN_MAX: usize = 5_000;
const FUNDING_LOOKS: usize = 1_000;
const SHOWN_LEVELS_MAX: usize = 1_000;
const HOUR_MS: i128 = 3_600_000;
const SAMPLES_PASSED_MAX: usize = 50_000;

impl Exchange {
    pub(super) fn budget<T: From<u16> + Ord + Copy>(&self, usual: T) -> T {
        self.budget_max.map_or(usual, |most| usual.min(most.into()))
    }

    /// Ends a fast block, except for its book deltas.
    pub fn close(&mut self, time: Millis) {
        let interval = self.limits.funding_interval.0;
        let crosses_back = time < self.now && time.0 / interval != self.now.0 / interval;
        if time < self.now {
            self.step_back(time);
        }
        (self.dust, self.in_close) = (0, true);
        let (before, time) = (self.now, time.max(self.now));
        self.now = time;
        if self.accounts.len() > 1 {
            let first = time.max(self.furthest_time);
            self.program_time = Some(self.program_time.map_or(first, |it| it + Millis(BLOCK_MS)));
        }
        self.let_jumps_stand(time - before);
        self.waterfall();
        self.passed_in_samples = 0;
        self.market_ids().into_iter().for_each(|market| self.measure_premium(market));
        self.pull_debtors_quotes();
        let looks_left = self.remove_doomed();
        self.remove_left_over();
        let items_left = self.wind_down();
        self.clear_leftovers();
        self.review_loss_limits();
        let crowded = self.close_payers_past_limits();
        self.sample_funding(&crowded);
        if time.0 / interval > before.0 / interval {
            for market in &mut self.markets {
                if !market.funding_is_due && !self.funding_is_prepaid {
                    (market.funding_is_due, market.funding_fell_due) = (true, time);
                }
            }
            self.funding_is_prepaid = false;
        }
        let mut funded = Vec::new();
        for id in self.market_ids() {
            let is_usable = matches!(self.trust(id), Trust::Fresh | Trust::Stale);
            if crosses_back {
                let was_early = self.market(id).funding_fell_due.0 / interval > time.0 / interval;
                funded.extend((was_early && self.market_mut(id).take_funding_back()).then_some(id));
            } else if self.market(id).funding_is_due && is_usable {
                self.pay_funding(id);
                funded.push(id);
            }
        }
        self.keep_ledger(before, &funded);
        self.waterfall();
        self.release_settled(items_left);
        self.review_brackets();
        self.search_for_missed_orders();
        self.resume_unfinished();
        self.fire_triggers();
        if looks_left > 0 {
            self.remove_doomed_from(Default::default(), looks_left);
            self.clear_leftovers();
        }
        self.review_brackets();
        self.make_due(&self.markets_with_triggers());
        (self.made_due_by, self.met_by, self.spare_steps) = Default::default();
        self.return_what_is_withheld();
        self.tell_the_fund();
        self.end_close_of_marks();
        for id in self.market_ids() {
            let shown = [Side::Buy, Side::Sell].map(|side| self.shown_price(id, side));
            let (is_doubted, last) = (!self.is_trusted(id), OrderId(self.last_order));
            let market = self.market_mut(id);
            market.doubted_since = is_doubted.then_some(market.doubted_since.unwrap_or(last));
            (market.shown, market.acted_on, market.passed) = (shown, None, Vec::new());
        }
        (self.made_due, self.before_turns) = (0, None);
        (self.steps, self.removals, self.exits, self.dust) = (0, 0, 0, 0);
        self.accounts.values_mut().for_each(|it| (it.ops_in_block, it.met_in_vain) = (0, 0));
        self.accounts.values_mut().for_each(|it| it.late_pulls.clear());
        self.in_close = false;
    }

    fn pull_debtors_quotes(&mut self) {
        for who in self.withdrawals.debts.with_sureties().into_keys() {
            for market in self.market_ids() {
                for side in [Side::Buy, Side::Sell] {
                    let is_meant = |it: &Live| it.is_quote() && it.order.side == side;
                    let quotes = self.orders_in(who, market).into_iter().filter(is_meant);
                    let size: i128 =
                        quotes.filter(|it| it.doomed().is_none()).map(|it| it.lots()).sum();
                    if size > self.stake(who, market).closable(side) {
                        self.doom_those(who, market, is_meant, RemoveReason::MarginShort);
                    }
                    for exit in self.exits_of(who, market, side) {
                        if self.could_not_fill(exit) && self.removals < self.budget(BLOCK_REMOVALS)
                        {
                            self.removals += 1;
                            self.remove(exit, RemoveReason::MarginShort);
                        }
                    }
                }
            }
        }
    }

    /// Whether a debtor's exit rests at a price that would give away what it owes.
    fn could_not_fill(&self, exit: Live) -> bool {
        let (who, Order { market: id, side, price, .. }) = (exit.owner, exit.order);
        let (market, lots) = (self.market(id), exit.lots().min(self.stake(who, id).closable(side)));
        let fee =
            self.fee(Party::with_order(exit, FillKind::Maker), Deal { market: id, price, lots });
        let value = market.value(lots, market.mark);
        let loss = signed(side, market.value(lots, price) - value);
        let health = self.health(who, self.account(who).wallet.pool_of(id));
        let rests = exit.extras.trigger.is_none() && exit.doomed().is_none();
        rests
            && self.is_trusted(id)
            && loss + fee > health.relief_max(self.withdrawals.owed_by(who), value, fee)
    }

    fn step_back(&mut self, to: Millis) {
        let from = std::mem::replace(&mut self.now, to);
        self.furthest_time = self.furthest_time.max(from);
        self.round.opens_day = true;
        let stale = Millis(to.0.saturating_sub(self.limits.price_age_max.0).saturating_sub(1));
        for market in &mut self.markets {
            market.oracle.last_agreed.iter_mut().for_each(|(_, since)| *since = to.min(*since));
            let (left, prices) = market.oracle.times();
            if *left > to {
                *left = stale;
            }
            for time in prices.into_iter().chain([&mut market.mark_time]) {
                let as_old = Millis(time.0.saturating_sub(from.0 - to.0));
                *time = if *time > to { as_old.min(stale) } else { as_old };
            }
        }
        let guards = self.accounts.values_mut().flat_map(|account| account.guards.values_mut());
        guards.for_each(|guard| guard.step_back([from, to]));
        let switches = self.accounts.values_mut().filter_map(|account| account.dead_man.as_mut());
        for at in switches.chain(self.leases.values_mut().filter_map(|it| it.ends.as_mut())) {
            *at = Millis(at.0.saturating_sub(from.0 - to.0));
        }
    }

    /// The time as programs see it.
    pub fn program_time(&self) -> Millis {
        self.program_time.unwrap_or(self.now.max(self.furthest_time))
    }

    /// `time` is that of the coming close.
    pub fn fire_dead_man_switches(&mut self, time: Millis) {
        let armed = self.account_ids().into_iter();
        let armed = armed.filter_map(|who| Some((self.account(who).dead_man?, who)));
        let mut due: Vec<_> = armed.filter(|(at, _)| *at <= self.now.max(time)).collect();
        due.sort();
        let (mut spent, mut turns, mut in_turn) =
            (0, BTreeMap::<AccountId, usize>::new(), Vec::new());
        for (at, who) in due {
            let turn = turns.entry(self.whose_work(who)).or_default();
            let is_program = usize::from(self.deployers.contains_key(&who));
            *turn += is_program;
            in_turn.push((*turn * is_program, at, who));
        }
        in_turn.sort();
        for (turn, _, who) in in_turn {
            if spent >= self.budget(SWITCHES_WORK) {
                break;
            }
            spent += if turn > 0 { 1 + self.stake_count(who) / 32 } else { 0 };
            self.account_mut(who).dead_man = None;
            self.cancel_all(who, RemoveReason::DeadMan, |_| true);
        }
        self.clear_leftovers();
    }

    pub(super) fn all_orders(&self) -> impl Iterator<Item = &Live> {
        self.accounts.values().flat_map(|account| account.orders.values())
    }

    /// Returns how many items it could still have done.
    fn wind_down(&mut self) -> usize {
        let mut left = self.budget(WIND_DOWN_MAX);
        for market in self.market_ids() {
            if self.market(market).status != MarketStatus::Settled {
                continue;
            }
            let resting = self.queue(market, Side::Buy).chain(self.queue(market, Side::Sell));
            let orders: Vec<Live> = resting.chain(self.waiting(market)).take(left).collect();
            left -= orders.len();
            orders.into_iter().for_each(|live| self.remove(live, RemoveReason::MarketSettled));
            while left > 0
                && let Some(long) = self.first_ranked(market, Side::Sell)
                && let Some(short) = self.first_ranked(market, Side::Buy)
            {
                left -= 1;
                let lots = self.stake(long, market).lots.min(-self.stake(short, market).lots);
                let [long, short] = [(long, Side::Sell), (short, Side::Buy)]
                    .map(|(who, side)| Party { who, side, kind: FillKind::Settled, order: None });
                let deal = Deal { market, price: self.market(market).mark, lots };
                self.trade(long, short, deal);
                self.trades.last_mut().expect("a trade was just made").taker_side = Side::Sell;
                self.clear_leftovers();
            }
        }
        left
    }

    pub fn is_live(&self, market: MarketId) -> bool {
        self.market(market).status == MarketStatus::Open && self.is_trusted(market)
    }

    /// The price at which a side has depth enough through the mark for a funding sample, or else the
    /// mark. None if an order that waits for a jump leaves that open.
    fn deep_price(&mut self, id: MarketId, side: Side) -> Option<Ticks> {
        let (mark, depth) = (self.market(id).mark, self.guards.funding_depth.0);
        let mut wanted = ceil(depth, self.market(id).value(1, mark));
        let is_through = |it: &Live| self.market(id).is_through(side, it.order.price);
        let is_exposed = |it: &Live| {
            !self.market(id).holds_takers || self.before_turns.is_none_or(|last| it.id <= last)
        };
        let queue: Vec<Live> =
            self.queue(id, side).take_while(is_through).filter(is_exposed).collect();
        let (mut added, mut looks) = (BTreeMap::<AccountId, i128>::new(), 0..FUNDING_LOOKS);
        let (whole, mut wasted) = (wanted, Vec::new());
        // Each order that counts or waits, with its lots, and the impact price if all of them counted.
        let (mut met, mut has_waited) = (Vec::new(), false);
        let with_all = |met: &[(Ticks, i128)]| {
            let mut sum = 0;
            met.iter()
                .find(|it| {
                    sum += it.1;
                    sum >= whole
                })
                .map_or(mark, |it| it.0)
        };
        for live in queue {
            let Some(live) = self.as_it_is(&live).filter(|it| !it.is_passed_over()) else {
                continue;
            };
            let until = self.discredited.get(&(live.owner, id));
            if live.order.reduce_only || until.is_some_and(|it| *it > self.program_time()) {
                continue;
            }
            let (lots, added) = (live.lots().min(wanted), added.entry(live.owner).or_default());
            let deal = Deal { market: id, price: live.order.price, lots: lots + *added };
            let is_pulled =
                *added > 0 && self.would_pull_quotes(live, *added) || self.open_for(live).is_some();
            if looks.is_empty() {
                break;
            } else if is_pulled && self.passed_in_samples < self.budget(SAMPLES_PASSED_MAX) {
                self.passed_in_samples += 1;
                continue;
            }
            looks.next();
            if is_pulled {
                wasted.push(live.owner);
            } else if let Some(reason) = self.unfitness(live, deal) {
                if reason == RemoveReason::MarginShort && self.waits_for_a_jump(live, deal) {
                    met.push((deal.price, lots));
                    has_waited = true;
                    continue;
                }
                wasted.push(live.owner);
                if reason != RemoveReason::MarginShort
                    || !self.could_afford_without_doubt(live, deal)
                {
                    self.remove_unfit(live, deal, reason);
                }
            } else if lots == wanted {
                met.push((deal.price, lots));
                return Some(deal.price).filter(|it| *it == with_all(&met));
            } else {
                met.push((deal.price, lots));
                wasted.extend((lots * (FUNDING_LOOKS as i128) < whole).then_some(live.owner));
                (*added, wanted) = (deal.lots, wanted - lots);
            }
        }
        if looks.is_empty() && has_waited {
            return None;
        }
        let count = |who: &&AccountId| (wasted.iter().filter(|it| it == who).count(), **who);
        if looks.is_empty()
            && let Some(&who) = wasted.iter().max_by_key(count)
        {
            self.discredited.insert((who, id), self.program_time() + Millis(600_000));
        }
        Some(mark).filter(|it| *it == with_all(&met))
    }

    fn shown_price(&self, id: MarketId, side: Side) -> Option<Ticks> {
        let (market, mut lots) = (self.market(id), 0);
        let levels = self.levels(id, side).into_iter().filter(|_| market.holds_takers);
        for (count, level) in (1..).zip(levels.take_while(|it| market.is_through(side, it.price))) {
            lots += i128::from(level.lots.0);
            if market.value(lots, market.mark) >= self.guards.funding_depth.0
                || count == SHOWN_LEVELS_MAX
            {
                return Some(level.price);
            }
        }
        None
    }

    /// A side's deep price, as far as takers were shown it.
    fn sampled_price(&mut self, id: MarketId, side: Side) -> Option<Ticks> {
        let (deep, market) = (self.deep_price(id, side)?, self.market(id));
        let shown = market.shown[side as usize].filter(|it| market.is_through(side, *it));
        let both = [deep, shown.unwrap_or(market.mark)].into_iter();
        if market.holds_takers {
            both.min_by_key(|it| it.0.abs_diff(market.mark.0))
        } else {
            Some(deep)
        }
    }

    /// Sets what a market's book gives as a sample, until it is measured again.
    pub(super) fn measure_premium(&mut self, market: MarketId) {
        self.market_mut(market).premium = self.is_live(market).then_some(market).and_then(|id| {
            let mark = i128::from(self.market(id).mark.0);
            let [bid, ask] = [Side::Buy, Side::Sell]
                .map(|side| self.sampled_price(id, side).map(|price| i128::from(price.0)));
            Some(((bid? + ask? - 2 * mark) * MILLION / mark).clamp(-40_000, 40_000))
        });
        self.clear_leftovers();
    }

    fn sample_funding(&mut self, crowded: &[MarketId]) {
        for market in self.market_ids() {
            let premium = self
                .market(market)
                .premium
                .map(|it| if crowded.contains(&market) { 0 } else { it });
            self.market_mut(market).samples.extend(premium);
        }
    }

    /// The rate of a market's next funding, what it adds to the index and what rounding leaves over, with perhaps
    /// one more sample.
    pub(super) fn next_funding(&self, id: MarketId, more: Option<i128>) -> (i128, i128, i128) {
        let (market, interval) = (self.market(id), i128::from(self.limits.funding_interval.0));
        let samples: Vec<i128> = market.samples.iter().copied().chain(more).collect();
        let hourly = match samples.is_empty() || market.status == MarketStatus::Settled {
            true => 0,
            false => samples.iter().sum::<i128>() / (8 * samples.len() as i128),
        };
        let exact = hourly * interval.min(24 * HOUR_MS) + market.rate_left_over;
        let is_over_half = 2 * (exact.abs() % HOUR_MS) > HOUR_MS;
        let nearest = exact / HOUR_MS + exact.signum() * i128::from(is_over_half);
        let bound = i128::from(market.spec.terms.backstop.0) / 2;
        let rate = nearest.clamp(-bound, bound);
        (rate, rate * market.value(1, market.mark), exact - nearest * HOUR_MS)
    }

    fn pay_funding(&mut self, id: MarketId) {
        let ((rate, paid, left_over), market) = (self.next_funding(id, None), self.market_mut(id));
        market.rate_left_over = left_over;
        (market.funding_is_due, market.funding_rate) = (false, rate);
        market.last_funding = (paid, std::mem::take(&mut market.samples));
        market.funding_index += paid;
    }
}

impl Market {
    fn is_through(&self, side: Side, price: Ticks) -> bool {
        signed(side, i128::from(price.0) - i128::from(self.mark.0)) > 0
    }

    /// Says whether any money moved.
    fn take_funding_back(&mut self) -> bool {
        let (paid, samples) = std::mem::take(&mut self.last_funding);
        if std::mem::take(&mut self.funding_is_due) || self.status == MarketStatus::Settled {
            return false;
        }
        self.samples.extend(samples);
        self.funding_index -= paid;
        self.funding_rate *= if paid == 0 { 1 } else { -1 };
        paid != 0
    }
}
