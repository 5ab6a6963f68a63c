//! The close of a block.

use super::matching::{Deal, Party};
use super::*;
use std::collections::VecDeque;

const SWITCHES_MAX: usize = 1_000;
const DOOMED_MAX: usize = 20_000;
const DOOMED_TURN: usize = 250;
const WIND_DOWN_MAX: usize = 5_000;
const TRIGGER_WORK: u64 = 5_000;

/// In one market, how often each account has fired, and its orders that are due with their places.
type Due = BTreeMap<AccountId, (u32, VecDeque<(usize, Live)>)>;

/// Whether an order fires as the mark rises to a level, and that level.
fn firing(live: &Live) -> Option<(bool, i64)> {
    live.extras.trigger.map(|trigger| match trigger {
        Trigger::Stop(level) => (live.order.side == Side::Buy, level.0.into()),
        Trigger::TakeProfit(level) => (live.order.side == Side::Sell, level.0.into()),
    })
}

impl Exchange {
    /// Ends a fast block, except for its book deltas.
    pub fn close(&mut self, time: Millis) {
        if time < self.now {
            self.step_back(time);
        }
        self.dust = 0;
        let (before, time) = (self.now, time.max(self.now));
        self.now = time;
        if self.accounts.len() > 1 {
            self.program_time = Some(self.program_time.map_or(time, |it| it + Millis(BLOCK_MS)));
        }
        self.let_jumps_stand(time - before);
        self.answer_moves();
        self.fire_dead_man_switches();
        self.remove_doomed();
        self.remove_left_over();
        let items_left = self.wind_down();
        self.clear_leftovers();
        self.review_loss_limits();
        let crowded = self.close_payers_past_limits();
        self.sample_funding(&crowded);
        let interval = self.limits.funding_interval.0;
        if time.0 / interval > before.0 / interval {
            self.markets.iter_mut().for_each(|it| it.funding_is_due |= !self.funding_is_prepaid);
            self.funding_is_prepaid = false;
        }
        let mut funded = Vec::new();
        for id in self.market_ids() {
            let is_usable = matches!(self.trust(id), Trust::Fresh | Trust::Stale);
            if self.market(id).funding_is_due && is_usable {
                self.market_mut(id).pay_funding();
                funded.push(id);
            }
        }
        self.answer_moves();
        self.keep_ledger(before, &funded);
        self.liquidate_failing();
        self.return_levies();
        self.release_settled(items_left);
        self.fire_triggers();
        self.end_close_of_marks();
        (self.steps, self.removals, self.exits, self.dust) = (0, 0, 0, 0);
        self.accounts.iter_mut().for_each(|account| account.ops_in_block = 0);
    }

    fn step_back(&mut self, to: Millis) {
        let from = std::mem::replace(&mut self.now, to);
        let interval = self.limits.funding_interval.0;
        self.funding_is_prepaid |= from.0 / interval != to.0 / interval;
        let stale = i128::from(to.0) - i128::from(self.limits.price_age_max.0) - 1;
        for market in &mut self.markets {
            market.oracle.last_agreed.iter_mut().for_each(|(_, since)| *since = to.min(*since));
            for time in market.oracle.times().into_iter().chain([&mut market.mark_time]) {
                *time = if *time > to { Millis(stale.max(0) as u64) } else { *time };
            }
        }
        for at in self.accounts.iter_mut().filter_map(|account| account.dead_man.as_mut()) {
            *at = Millis(at.0.saturating_sub(from.0 - to.0));
        }
    }

    /// The time as programs see it.
    pub fn program_time(&self) -> Millis {
        self.program_time.unwrap_or(self.now)
    }

    fn fire_dead_man_switches(&mut self) {
        let armed = self.account_ids().into_iter();
        let armed = armed.filter_map(|who| Some((self.account(who).dead_man?, who)));
        let mut due: Vec<_> = armed.filter(|(at, _)| *at <= self.now).collect();
        due.sort();
        for (_, who) in due.into_iter().take(SWITCHES_MAX) {
            self.account_mut(who).dead_man = None;
            self.cancel_all(who, RemoveReason::DeadMan, |_| true);
        }
    }

    pub(super) fn all_orders(&self) -> impl Iterator<Item = &Live> {
        self.accounts.iter().flat_map(|account| account.orders.values())
    }

    fn remove_doomed(&mut self) {
        let first = std::mem::take(&mut self.next_doomed);
        let stake = |live: &Live| (live.owner, live.order.market);
        let mut doomed: Vec<_> = self.all_orders().filter_map(|l| Some((*l, l.doom?))).collect();
        doomed.sort_by_key(|(live, _)| (stake(live) < first, stake(live), live.id));
        let mut turns: VecDeque<_> = doomed.chunk_by(|a, b| stake(&a.0) == stake(&b.0)).collect();
        let mut left = DOOMED_MAX;
        while let Some(orders) = turns.pop_front() {
            if left == 0 {
                self.next_doomed = stake(&orders[0].0);
                return;
            }
            let (now, later) = orders.split_at(orders.len().min(DOOMED_TURN).min(left));
            now.iter().for_each(|&(live, reason)| self.remove(live, reason));
            left -= now.len();
            turns.extend((!later.is_empty()).then_some(later));
        }
    }

    /// Returns how many items it could still have done.
    fn wind_down(&mut self) -> usize {
        let mut left = WIND_DOWN_MAX;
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

    pub(super) fn is_live(&self, market: MarketId) -> bool {
        self.market(market).status == MarketStatus::Open && self.is_trusted(market)
    }

    /// The price at which a side has depth enough for a funding sample.
    fn deep_price(&self, id: MarketId, side: Side) -> Option<Ticks> {
        let (market, mut lots) = (self.market(id), 0);
        let depth = self.guards.funding_depth.0;
        self.queue(id, side).take(1_000).find_map(|live| {
            lots += live.counted_lots();
            (market.value(lots, market.mark) >= depth).then_some(live.order.price)
        })
    }

    pub(super) fn premium(&self, market: MarketId) -> Option<i128> {
        let mark = i128::from(self.market(market).mark.0);
        let [bid, ask] = [Side::Buy, Side::Sell]
            .map(|side| self.deep_price(market, side).map_or(mark, |price| price.0.into()));
        let premium = ((bid - mark).max(0) - (mark - ask).max(0)) * MILLION / mark;
        self.is_live(market).then_some(premium.clamp(-40_000, 40_000))
    }

    fn sample_funding(&mut self, crowded: &[MarketId]) {
        for market in self.market_ids() {
            let premium =
                self.premium(market).map(|it| if crowded.contains(&market) { 0 } else { it });
            self.market_mut(market).samples.extend(premium);
        }
    }

    /// A market's orders that wait for a trigger, in firing order.
    fn waiting(&self, market: MarketId) -> Vec<Live> {
        let orders = self.all_orders().filter(|live| live.order.market == market);
        let mut waiting: Vec<Live> =
            orders.filter(|live| firing(live).is_some()).copied().collect();
        waiting.sort_by_key(|live| {
            firing(live).map(|(up, level)| (!up, if up { level } else { -level }, live.id))
        });
        waiting
    }

    fn fire_triggers(&mut self) {
        let first = std::mem::take(&mut self.next_to_trigger);
        let mut markets = self.market_ids();
        markets.retain(|&market| self.is_live(market));
        markets.sort_by_key(|&market| market < first);
        let mut turns: VecDeque<_> = markets.into_iter().map(|id| self.due(id)).collect();
        let mut spent = 0;
        while let Some(mut due) = turns.pop_front() {
            // An earlier one's fills may have removed or doomed any of them.
            let now = |live: &Live| self.find(live.owner, &OrderRef::Id(live.order.client_id));
            for (_, orders) in due.values_mut() {
                while orders.pop_front_if(|it| now(&it.1).is_none()).is_some() {}
            }
            let next = due.values_mut().filter(|(_, orders)| !orders.is_empty());
            let Some((fired, orders)) = next.min_by_key(|(fired, orders)| (*fired, orders[0].0))
            else {
                continue;
            };
            let live = orders.pop_front().and_then(|it| now(&it.1)).expect("it is live");
            if spent >= TRIGGER_WORK {
                self.next_to_trigger = live.order.market;
                return;
            }
            let steps = self.steps;
            self.fire(live);
            self.clear_leftovers();
            spent += 1 + self.steps - steps;
            *fired += 1;
            turns.push_back(due);
        }
    }

    fn due(&self, market: MarketId) -> Due {
        let (mark, mut due) = (i64::from(self.market(market).mark.0), Due::new());
        for (place, live) in self.waiting(market).into_iter().enumerate() {
            if firing(&live).is_some_and(|(up, at)| if up { mark >= at } else { mark <= at }) {
                due.entry(live.owner).or_default().1.push_back((place, live));
            }
        }
        due
    }

    fn fire(&mut self, live: Live) {
        if let Some(reason) = live.doomed() {
            return self.remove(live, reason);
        }
        let Order { client_id, market, .. } = live.order;
        let fired = Live { extras: OrderExtras { trigger: None, ..live.extras }, ..live };
        let result = |order_id| Event::Triggered { client_id, market, order_id };
        match self.enter(Some(live), fired, result) {
            Ok(()) => {}
            Err(Reject::WouldIncrease) => self.remove(live, RemoveReason::ReduceOnly),
            Err(Reject::StalePrice) => {
                self.remove(live, RemoveReason::StalePrice);
            }
            Err(Reject::MarginShort | Reject::PositionLimit) => {
                self.remove(live, RemoveReason::MarginShort);
            }
            Err(_) => self.remove(live, RemoveReason::Unfilled),
        }
    }
}

impl Market {
    fn pay_funding(&mut self) {
        self.funding_is_due = false;
        let samples = std::mem::take(&mut self.samples);
        self.funding_rate = if samples.is_empty() || self.status == MarketStatus::Settled {
            0
        } else {
            samples.iter().sum::<i128>() / (8 * samples.len() as i128)
        };
        self.funding_index += self.funding_rate * self.value(1, self.mark);
    }
}
