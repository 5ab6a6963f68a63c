//! Orders whose matching waits for their block's close, as `docs/traders/rules.md` gives them.

use super::margin::signed;
use super::orders::{Source, is_immediate};
use super::*;

/// Whether an order is held, and if so its place among the block's [`Hold`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Holding {
    #[default]
    No,
    Waits(usize),
    HasItsTurn(usize),
}

/// An order that was held in the open block, and may have gone since.
#[derive(Clone, Debug)]
pub struct Hold {
    order: Live,
    /// The place among the holds at which it matches.
    turn: usize,
    /// The result that it got on arrival, which no other operation's equals.
    pub first_result: Event,
    /// What its answer has in place of that.
    pub events: Vec<Event>,
}

impl Live {
    /// Whether no operation can name it.
    pub(super) fn is_nameless(&self) -> bool {
        self.holding != Holding::No && is_immediate(&self.order)
    }

    pub(super) fn is_held(&self) -> bool {
        matches!(self.holding, Holding::Waits(_))
    }
}

impl Exchange {
    /// Whether an operation's order could be held at all.
    pub(super) fn may_hold(&self, order: Order) -> bool {
        self.is_in_request() && self.market(order.market).holds_takers
    }

    pub(super) fn would_take(&self, order: Order) -> bool {
        is_immediate(&order) || self.reaches_any(order)
    }

    pub(super) fn follows_a_held_entry(&self, Live { owner, order, .. }: Live) -> bool {
        let is_entry =
            |it: &Live| it.is_held() && !it.order.reduce_only && it.order.side != order.side;
        order.reduce_only && self.orders_in(owner, order.market).iter().any(is_entry)
    }

    /// Doomed orders count too.
    pub(super) fn reaches_any(&self, order: Order) -> bool {
        self.within(order.market, order.side, order.price).next().is_some()
    }

    /// Makes a new order live, outside the book.
    pub(super) fn hold(&mut self, new: Live, result: Event) {
        let order = Live { holding: Holding::Waits(self.holds.len()), ..new };
        self.insert(order);
        self.borrow_for(order);
        let turn = self.holds.len();
        self.holds.push(Hold { order, turn, first_result: result.clone(), events: vec![result] });
    }

    pub(super) fn shrink_held(&mut self, old: Live, lots: Lots) -> Result<(), Reject> {
        let order @ Order { client_id, market, price, .. } = Order { lots, ..old.order };
        self.check_replacement(old.owner, order)?;
        self.withdraw(old);
        let new = Live { id: self.next_order_id(), order, holding: Holding::No, ..old };
        let result = Event::Replaced { client_id, market, order_id: new.id, price, lots };
        self.tell(new.owner, result.clone());
        self.tell_filled(new, None);
        self.hold(new, result);
        let Holding::Waits(at) = old.holding else { unreachable!("it is held") };
        self.holds.last_mut().expect("it is held").turn = self.holds[at].turn;
        Ok(())
    }

    /// An order's id, or the one under which it got its turn.
    pub(super) fn arrival(&self, live: &Live) -> OrderId {
        match live.holding {
            Holding::Waits(at) => self.holds[self.holds[at].turn].order.id,
            _ => live.id,
        }
    }

    /// Tells a party what has happened to its order, if it has one.
    pub(super) fn tell_about(&mut self, who: AccountId, order: Option<Live>, event: Event) {
        let answer = match order.map(|it| (it.holding, it.is_nameless())) {
            Some((Holding::HasItsTurn(at), _) | (Holding::Waits(at), true)) => Some(at),
            _ => self.answered_in_full.filter(|at| self.holds[*at].order.owner == who),
        };
        match answer {
            Some(at) => self.holds[at].events.push(event),
            None => self.tell(who, event),
        }
    }

    /// Removes the orders that are still held, and whose results are among these.
    pub fn remove_held_among(&mut self, answer: &[Event]) {
        for at in 0..self.holds.len() {
            let held =
                self.as_it_is(&self.holds[at].order).filter(|it| it.holding == Holding::Waits(at));
            if let Some(held) = held.filter(|_| answer.contains(&self.holds[at].first_result)) {
                self.remove(held, RemoveReason::Disconnected);
                self.clear_leftovers();
            }
        }
    }

    /// Gives each order that is still held its turn. `last_told` has the last event of each account's
    /// last update.
    pub fn take_turns(&mut self, last_told: &BTreeMap<AccountId, Option<Event>>) -> Vec<Hold> {
        let mut in_turn = Vec::from_iter(0..self.holds.len());
        in_turn.sort_by_key(|at| self.holds[*at].turn);
        for at in in_turn {
            self.before_turns.get_or_insert(OrderId(self.last_order));
            let held = self.as_it_is(&self.holds[at].order);
            if let Some(held) = held.filter(|it| it.holding == Holding::Waits(at)) {
                let is_last = self.holds[at].turn == at
                    && last_told[&held.owner].as_ref() == Some(&self.holds[at].first_result)
                    && self.events.iter().all(|(who, _)| *who != held.owner);
                self.answered_in_full = is_last.then_some(at);
                self.take_turn(at, held);
                self.clear_leftovers();
            }
        }
        self.answered_in_full = None;
        std::mem::take(&mut self.holds)
    }

    /// Books all of a stake's fills of the open block again, in this order.
    pub fn book_again(&mut self, who: AccountId, fills: Vec<&mut Fill>) {
        let id = fills[0].market;
        let (market, now) = (self.market(id).clone(), self.stake(who, id));
        let (mut stake, bought) = (now, |it: &Fill| signed(it.side, it.lots.0.into()));
        // A fill adds its value and what it realises to the cost, so this is the stake before them.
        for fill in &fills {
            stake.lots -= bought(fill);
            stake.cost -= market.value(bought(fill), fill.price) + fill.realised.0;
        }
        for fill in fills {
            fill.realised = Atoms(stake.trade(&market, bought(fill), fill.price));
            fill.position = NetLots(stake.lots as i64);
        }
        let wallet = &mut self.account_mut(who).wallet;
        wallet.stake_mut(id).cost = stake.cost;
        *wallet.collateral_mut(wallet.pool_of(id)) += stake.cost - now.cost;
    }

    fn take_turn(&mut self, at: usize, held: Live) {
        let live = Live { holding: Holding::HasItsTurn(at), ..held };
        if let Some(reason) = live.doomed() {
            return self.remove(live, reason);
        }
        let Err(reason) = self.match_held(at, held, live) else {
            let rest = self.as_it_is(&live);
            return rest.into_iter().for_each(|it| {
                self.delete(it);
                self.insert(Live { holding: Holding::No, ..it });
            });
        };
        match self.holds[at].first_result.clone() {
            Event::Placed { order, extras, .. } => {
                self.withdraw(held);
                let rejected = Event::Rejected { client_id: Some(order.client_id), reason };
                self.holds[at].events = vec![rejected, Event::Declined { order, extras, reason }];
            }
            _ if reason == Reject::WouldIncrease => self.remove(live, RemoveReason::ReduceOnly),
            _ => self.remove(live, RemoveReason::Unfilled),
        }
    }

    fn match_held(&mut self, at: usize, held: Live, mut live: Live) -> Result<(), Reject> {
        need(self.market(live.order.market).status == MarketStatus::Open, Reject::MarketNotOpen)?;
        need(!self.has_nothing_to_reduce(live), Reject::WouldIncrease)?;
        self.check_post_only(live.order)?;
        self.check_vanity(live)?;
        let saved = (live.order.tif == TimeInForce::FillOrKill).then(|| self.clone());
        self.withdraw(held);
        if !is_immediate(&live.order) {
            live.id = self.next_order_id();
            match &mut self.holds[at].events[0] {
                Event::Placed { order_id, .. } | Event::Replaced { order_id, .. } => {
                    *order_id = live.id
                }
                other => unreachable!("{other:?} holds no order"),
            }
        }
        self.insert(live);
        self.match_and_rest(Source::Operation, None, live, saved)
    }
}
