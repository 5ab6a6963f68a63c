//! Stops and take-profits.

use super::orders::Source;
use super::*;
use std::collections::VecDeque;

const TRIGGER_WORK: u64 = 5_000;
const BLOCK_DUE_MAX: usize = 20_000;
const SPARE_DUE_MAX: usize = 200_000;
const SEARCH_WORK: u64 = 200_000;

/// An order's place in a search: its account, and then its place in firing order.
type Place = (AccountId, Option<(bool, bool, bool, i64, OrderId)>);

/// A market's search for missed orders.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// Where it goes on, once it has begun.
    next: Option<Place>,
    /// Whether another must follow, as a mark has missed orders since it began.
    begins_again: bool,
}

/// As rules 7 stored them: how many marks are forgotten, the others with the last order id at each, and the search.
pub type MissedMarks = (u64, Vec<(Ticks, OrderId)>, Option<(u32, (AccountId, StoredPlace))>);
/// Whether it is due, waits or sleeps, whether it fires downwards, the rank of its level, and its id.
type StoredPlace = ((u8, u8), u32, OrderId);

fn place_of(live: &Live) -> Place {
    let rank = |(up, level): (bool, i64)| {
        (live.is_asleep, !live.is_due, !up, if up { level } else { -level }, live.id)
    };
    (live.owner, firing(live).map(rank))
}

/// In one market, how many turns each account has had, and its orders with their places in firing order.
type Line = BTreeMap<AccountId, (u32, VecDeque<(usize, Live)>)>;

/// Whether an order fires as the mark rises to a level, and that level.
fn firing(live: &Live) -> Option<(bool, i64)> {
    live.extras.trigger.map(|trigger| match trigger {
        Trigger::Stop(Ticks(0)) | Trigger::TakeProfit(Ticks(0)) => (true, 0),
        Trigger::Stop(level) => (live.order.side == Side::Buy, level.0.into()),
        Trigger::TakeProfit(level) => (live.order.side == Side::Sell, level.0.into()),
    })
}

fn is_unfinished(live: &Live) -> bool {
    firing(live) == Some((true, 0))
}

impl Exchange {
    /// A market's orders that wait for a trigger, in firing order.
    pub(super) fn waiting(&self, market: MarketId) -> Vec<Live> {
        let orders = self.all_orders().filter(|live| live.order.market == market);
        let mut waiting: Vec<Live> =
            orders.filter(|live| firing(live).is_some()).copied().collect();
        waiting.sort_by_key(|live| place_of(live).1);
        waiting
    }

    /// An order as it is now: an earlier one's fills may have removed or doomed it.
    pub(super) fn as_it_is(&self, live: &Live) -> Option<Live> {
        self.account(live.owner).orders.get(&live.name()).copied()
    }

    pub(super) fn resume_unfinished(&mut self) {
        let first = std::mem::take(&mut self.next_unfinished);
        let place = |live: &Live| (live.order.market, live.id);
        let mut orders: Vec<Live> = self.all_orders().copied().filter(is_unfinished).collect();
        orders.sort_by_key(|live| (place(live) < first, place(live)));
        let (mut spent, mut whole_steps, mut skipped) = (0, 0, None);
        let mut passed = Vec::new();
        for is_rationed in [true, false] {
            for live in std::mem::take(if is_rationed { &mut orders } else { &mut passed }) {
                let Some(live) = self.as_it_is(&live) else { continue };
                if is_rationed && self.is_sated(live.owner, &self.resumed_by) {
                    passed.push(live);
                    continue;
                } else if spent >= self.budget(TRIGGER_WORK) {
                    return self.next_unfinished = place(&live);
                }
                let before = spent + whole_steps;
                spent += 1;
                match (self.is_live(live.order.market), live.order.tif == TimeInForce::FillOrKill) {
                    (false, _) => {}
                    (true, false) => spent += self.fire(live),
                    (true, true) if whole_steps < self.budget(TRIGGER_WORK) => {
                        whole_steps += self.fire(live)
                    }
                    (true, true) => _ = skipped.get_or_insert(place(&live)),
                }
                *self.resumed_by.entry(self.whose_work(live.owner)).or_default() +=
                    spent + whole_steps - before;
            }
            if spent.max(whole_steps) < self.budget(TRIGGER_WORK) {
                self.resumed_by.clear();
            }
        }
        self.next_unfinished = skipped.unwrap_or_default();
    }

    pub(super) fn fire_triggers(&mut self) {
        let first = std::mem::take(&mut self.next_to_trigger);
        let mut markets = self.market_ids();
        markets.retain(|&market| self.is_live(market));
        markets.sort_by_key(|&market| market < first);
        let mut spent = 0;
        for is_rationed in [true, false] {
            let mut turns = self.line_up(&markets, |live| live.is_due || self.is_reached(live));
            while let Some(live) = self
                .next_in_turn(&mut turns, |who| is_rationed && self.is_sated(who, &self.fired_by))
            {
                if spent >= self.budget(TRIGGER_WORK) {
                    return self.next_to_trigger = live.order.market;
                }
                let cost = 1 + self.fire(live);
                *self.fired_by.entry(self.whose_work(live.owner)).or_default() += cost;
                spent += cost;
            }
            if spent >= self.budget(TRIGGER_WORK) {
                return;
            }
            self.fired_by.clear();
        }
    }

    /// The markets in which a mark makes orders due.
    pub(super) fn markets_with_triggers(&self) -> Vec<MarketId> {
        let has_triggers = |id: &MarketId| {
            self.is_trusted(*id) && self.market(*id).status != MarketStatus::Settled
        };
        self.market_ids().into_iter().filter(has_triggers).collect()
    }

    pub(super) fn make_due(&mut self, markets: &[MarketId]) {
        for (most, is_rationed) in [
            (self.budget(BLOCK_DUE_MAX), false),
            (self.budget(BLOCK_DUE_MAX) + self.budget(SPARE_DUE_MAX), true),
        ] {
            let mut turns = self.line_up(markets, |live| !live.is_due && self.is_reached(live));
            while self.made_due < most
                && let Some(live) = self.next_in_turn(&mut turns, |who| {
                    is_rationed && self.is_sated(who, &self.made_due_by)
                })
            {
                self.made_due += 1;
                *self.made_due_by.entry(self.whose_work(live.owner)).or_default() += 1;
                if !self.falls_asleep(live) {
                    self.account_mut(live.owner)
                        .orders
                        .insert(live.name(), Live { is_due: true, ..live });
                }
            }
        }
        markets.iter().for_each(|&market| self.note_missed_orders(market));
    }

    fn note_missed_orders(&mut self, market: MarketId) {
        let mut left = self.waiting(market);
        left.retain(|it| !it.is_due && self.is_reached(&Live { is_asleep: false, ..*it }));
        if left.iter().any(|it| !it.is_asleep) {
            left.retain(|it| self.open_for(*it) != Some(0));
            self.missed_orders.extend(left.iter().map(|it| it.id));
            let search = self.searches.entry(market).or_default();
            search.begins_again = search.next.is_some();
        }
    }

    pub(super) fn inherit_missed_marks(
        &mut self,
        market: MarketId,
        (forgotten, marks, search): MissedMarks,
        opened_after: &BTreeMap<(AccountId, ClientOrderId), u64>,
    ) {
        let next = search.map(|(_, (who, ((stage, down), rank, id)))| {
            let level = if down == 0 { i64::from(rank) } else { -i64::from(!rank) };
            (who, Some((stage == 2, stage != 0, down != 0, level, id)))
        });
        let begins_again = search.is_some_and(|it| (it.0 as usize) < marks.len());
        self.searches
            .extend((!marks.is_empty()).then_some((market, Search { next, begins_again })));
        for live in self.waiting(market) {
            let first = opened_after.get(&(live.owner, live.order.client_id)).copied();
            let later = marks.iter().skip(first.unwrap_or(0).saturating_sub(forgotten) as usize);
            let reaches = |mark: i64| {
                firing(&live).is_some_and(|(up, at)| if up { mark >= at } else { mark <= at })
            };
            let mut later = later.filter(|it| live.id <= it.1);
            if !live.is_due
                && !is_unfinished(&live)
                && self.open_for(live) != Some(0)
                && later.any(|it| reaches(it.0.0.into()))
            {
                self.missed_orders.insert(live.id);
            }
        }
    }

    pub(super) fn search_for_missed_orders(&mut self) {
        let share = self.budget(SEARCH_WORK).div_ceil(self.searches.len().max(1) as u64);
        for (market, Search { next, begins_again }) in std::mem::take(&mut self.searches) {
            let mut orders = self.waiting(market);
            orders.retain(|it| !is_unfinished(it) && Some(place_of(it)) >= next);
            orders.sort_by_key(place_of);
            let (mut orders, mut spent) = (orders.into_iter(), 0);
            while spent < share
                && let Some(live) = orders.next()
            {
                spent += 1;
                if self.missed_orders.remove(&live.id) && !live.is_due && !live.is_asleep {
                    spent += 9;
                    self.account_mut(live.owner)
                        .orders
                        .insert(live.name(), Live { is_due: true, ..live });
                }
            }
            match orders.next() {
                Some(live) => {
                    _ = self
                        .searches
                        .insert(market, Search { next: Some(place_of(&live)), begins_again })
                }
                None => self.searches.extend(begins_again.then(|| (market, Search::default()))),
            }
        }
    }

    fn is_reached(&self, live: &Live) -> bool {
        let mark = i64::from(self.market(live.order.market).mark.0);
        !is_unfinished(live)
            && !live.is_asleep
            && firing(live).is_some_and(|(up, at)| if up { mark >= at } else { mark <= at })
    }

    fn line_up(&self, markets: &[MarketId], is_meant: impl Fn(&Live) -> bool) -> VecDeque<Line> {
        let line = |market: &MarketId| {
            let mut line = Line::new();
            for (place, live) in self.waiting(*market).into_iter().filter(&is_meant).enumerate() {
                line.entry(live.owner).or_default().1.push_back((place, live));
            }
            line
        };
        markets.iter().map(line).collect()
    }

    /// The next market's first order among the accounts that have had the fewest turns there.
    fn next_in_turn(
        &self,
        markets: &mut VecDeque<Line>,
        is_passed: impl Fn(AccountId) -> bool,
    ) -> Option<Live> {
        loop {
            let mut line = markets.pop_front()?;
            line.retain(|who, _| !is_passed(*who));
            for (_, orders) in line.values_mut() {
                while orders.pop_front_if(|it| self.as_it_is(&it.1).is_none()).is_some() {}
            }
            let next = line.values_mut().filter(|(_, orders)| !orders.is_empty());
            if let Some((turns, orders)) = next.min_by_key(|(turns, orders)| (*turns, orders[0].0))
            {
                let live = orders.pop_front().and_then(|it| self.as_it_is(&it.1));
                *turns += 1;
                markets.push_back(line);
                return live;
            }
        }
    }

    /// Returns its steps.
    fn fire(&mut self, mut live: Live) -> u64 {
        if live.doomed().is_none() && !is_unfinished(&live) {
            if self.falls_asleep(live) {
                return 0;
            }
            live = self.cut_to_size(live);
        }
        let steps = self.steps;
        self.closes_a_part = self.whole_for(live) > Some(brackets::LARGEST);
        if let Some(reason) = live.doomed().or_else(|| self.enter_triggered(live)) {
            self.remove(live, reason);
        }
        if std::mem::take(&mut self.closes_a_part) {
            self.raise_after_a_part(live);
        }
        self.clear_leftovers();
        self.steps - steps
    }

    /// Gives the reason for which it must go instead.
    fn enter_triggered(&mut self, live: Live) -> Option<RemoveReason> {
        let Order { client_id, market, .. } = live.order;
        match self.check_may_place(live.owner, live.order) {
            Ok(()) => {}
            Err(Reject::AccountRestricted) => return Some(RemoveReason::Operator),
            Err(_) => return Some(RemoveReason::Firm),
        }
        let fired = Live { extras: OrderExtras { trigger: None, ..live.extras }, ..live };
        let result = |order_id| Event::Triggered { client_id, market, order_id };
        let source = if is_unfinished(&live) { Source::Unfinished } else { Source::Trigger };
        self.is_older_than_doubt = self.is_older_than_its_pools_doubt(live);
        let entered = self.enter(source, Some(live), fired, result);
        self.is_older_than_doubt = false;
        match entered.err()? {
            Reject::StalePrice => {
                if source == Source::Trigger {
                    let id = self.next_order_id();
                    self.tell(live.owner, result(id));
                    self.leave_unfinished(live, live, id);
                    self.vacated.push((live.owner, market));
                }
                None
            }
            Reject::WouldIncrease => Some(RemoveReason::ReduceOnly),
            Reject::MarginShort | Reject::PositionLimit => Some(RemoveReason::MarginShort),
            _ => Some(RemoveReason::Unfilled),
        }
    }

    fn is_older_than_its_pools_doubt(&self, live: Live) -> bool {
        let wallet = &self.account(live.owner).wallet;
        let mut doubted = wallet.positions(wallet.pool_of(live.order.market));
        doubted.retain(|id| !self.is_trusted(*id));
        doubted.iter().all(|id| self.market(*id).doubted_since.is_none_or(|it| live.id <= it))
    }

    /// Has what is `left` of an order that `waited` wait again, at level 0.
    pub(super) fn leave_unfinished(&mut self, waited: Live, left: Live, id: OrderId) {
        let trigger = waited.extras.trigger.map(|trigger| match trigger {
            Trigger::Stop(_) => Trigger::Stop(Ticks(0)),
            Trigger::TakeProfit(_) => Trigger::TakeProfit(Ticks(0)),
        });
        self.delete(left);
        self.insert(Live {
            id,
            is_due: false,
            extras: OrderExtras { trigger, ..left.extras },
            ..left
        });
    }
}
