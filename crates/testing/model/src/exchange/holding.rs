//! Orders whose matching waits for their block's close, as `docs/traders/rules.md` gives them.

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
    /// The result that it got on arrival, which no other operation's equals.
    first_result: Event,
    /// What its turn is to tell first. That is known once its request has its answer.
    mark: Option<Turn>,
    expires: Option<Millis>,
    /// Why it may not match.
    bar: Option<Reject>,
    /// An immediate order's result, and its removal if that comes before its turn.
    untold: Vec<Event>,
    /// The replaces that have made it smaller, each with the place of its result.
    shrinks: Vec<(Answer, u32)>,
    /// What its turn has made of it, if that has traded or removed it.
    remainder: Option<Remainder>,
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
        let (first_result, untold) = (result, Vec::new());
        self.holds.push(Hold {
            order,
            first_result,
            mark: None,
            expires: None,
            bar: None,
            untold,
            shrinks: Vec::new(),
            remainder: None,
        });
    }

    /// Has a request's answer say which of its orders are held.
    pub fn note_answer(&mut self, request: &Request, answer: Answer, events: &mut Vec<Event>) {
        let mut orders = 0;
        for hold in self.holds.iter_mut().filter(|it| it.mark.is_none()) {
            let place = events.iter().position(|it| *it == hold.first_result).expect("it was told");
            if is_immediate(&hold.order.order) {
                hold.untold.insert(0, std::mem::replace(&mut events[place], Event::Done));
            }
            let (place, order_id) = (place as u32, hold.order.id);
            hold.mark = Some(Turn { answer, place, order_id, rejected: None, remainder: None });
            hold.expires = request.expires;
            orders += 1;
        }
        for (place, event) in (0..).zip(&*events) {
            let Event::Replaced { order_id, .. } = event else { continue };
            let hold = self.holds.iter_mut().find(|it| it.order.id == *order_id);
            let is_first = |it: &Turn| (it.answer, it.place) == (answer, place);
            if let Some(hold) = hold.filter(|it| !it.mark.as_ref().is_some_and(is_first)) {
                hold.shrinks.push((answer, place));
                orders += 1;
            }
        }
        events.extend((orders > 0).then_some(Event::Held { orders }));
    }

    /// Tells a party what has happened to its order, if it has one.
    pub(super) fn tell_about(&mut self, who: AccountId, order: Option<Live>, event: Event) {
        match order.map(|it| (it.holding, it.is_nameless())) {
            Some((Holding::Waits(at), true)) => self.holds[at].untold.push(event),
            _ => self.tell(who, event),
        }
    }

    fn mark(&mut self, at: usize) -> &mut Turn {
        self.holds[at].mark.as_mut().expect("its request has its answer")
    }

    /// The account and the request of each hold.
    pub fn senders_of_held(&mut self) -> Vec<(AccountId, Answer)> {
        (0..self.holds.len()).map(|at| (self.holds[at].order.owner, self.mark(at).answer)).collect()
    }

    fn still_held(&self, at: usize) -> Option<Live> {
        self.as_it_is(&self.holds[at].order).filter(|it| it.holding == Holding::Waits(at))
    }

    pub fn remove_held(&mut self, at: usize) {
        if let Some(held) = self.still_held(at) {
            self.remove(held, RemoveReason::Disconnected);
            self.clear_leftovers();
        }
    }

    /// Decides which orders may not match at a close with this time.
    pub fn bar_turns(&mut self, time: Option<Millis>) {
        for at in 0..self.holds.len() {
            let Hold { order: Live { owner, order, extras, .. }, expires, .. } = self.holds[at];
            let has_its_tag = |it: &Live| extras.tag.is_some() && it.extras.tag == extras.tag;
            let has_its_name = |it: &Live| {
                (it.order.client_id == order.client_id || has_its_tag(it)) && !it.is_nameless()
            };
            if expires.zip(time).is_some_and(|(end, time)| end < time) {
                self.holds[at].bar = Some(Reject::Expired);
            } else if is_immediate(&order) && self.account(owner).orders.values().any(has_its_name)
            {
                self.holds[at].bar = Some(Reject::DuplicateClientId);
            }
        }
    }

    pub fn hold_count(&self) -> usize {
        self.holds.len()
    }

    /// Gives an order its turn. Returns its owner, with all that this has to be told.
    pub fn give_turn(&mut self, at: usize) -> (AccountId, Vec<Event>) {
        self.before_turns.get_or_insert(OrderId(self.last_order));
        let Hold { order: Live { owner, order, .. }, bar, .. } = self.holds[at];
        if let Some(held) = self.still_held(at) {
            self.take_turn(at, held);
            self.clear_leftovers();
            self.holds[at].remainder = self.remainder_of(held);
        } else if let Some(reason) = bar.filter(|_| is_immediate(&order)) {
            self.decline(at, reason);
        }
        let mut told = vec![Event::Turn((*self.mark(at)).into())];
        told.append(&mut self.holds[at].untold);
        told.extend(self.events.extract_if(.., |(who, _)| *who == owner).map(|(_, event)| event));
        (owner, told)
    }

    /// Call it right after an order's turn.
    fn remainder_of(&self, Live { owner, order, .. }: Live) -> Option<Remainder> {
        let fills = self.events.iter().filter_map(|(who, event)| match event {
            Event::Filled(fill) if *who == owner && fill.kind == FillKind::Taker => {
                Some(fill.lots.0)
            }
            _ => None,
        });
        let mut orders = self.account(owner).orders.values();
        let rest = orders.find(|it| it.order.client_id == order.client_id && !it.is_nameless());
        let lots = rest.map_or(Lots::ZERO, |it| it.order.lots);
        (lots != order.lots).then_some(Remainder { traded: Lots(fills.sum()), lots })
    }

    /// Gives what each replace that made a held order smaller is told, in the order of the requests.
    pub fn end_turns(&mut self) -> Vec<(AccountId, Turn)> {
        let mut told = Vec::new();
        for Hold { order, mark, shrinks, remainder, .. } in std::mem::take(&mut self.holds) {
            let order_id = mark.expect("its request has its answer").order_id;
            for (answer, place) in shrinks {
                told.push((
                    order.owner,
                    Turn { answer, place, order_id, rejected: None, remainder },
                ));
            }
        }
        told.sort_by_key(|(_, turn)| (turn.answer.ordinal, turn.place));
        told
    }

    fn decline(&mut self, at: usize, reason: Reject) {
        let Event::Placed { order, extras, .. } = self.holds[at].first_result.clone() else {
            unreachable!("an immediate order is never replaced")
        };
        let rejected = Event::Rejected { client_id: Some(order.client_id), reason };
        self.holds[at].untold = vec![rejected, Event::Declined { order, extras, reason }];
        self.mark(at).rejected = Some(reason);
    }

    fn take_turn(&mut self, at: usize, held: Live) {
        let (live, bar) = (Live { holding: Holding::HasItsTurn(at), ..held }, self.holds[at].bar);
        if let (None, Some(reason)) = (bar, live.doomed()) {
            return self.remove(live, reason);
        }
        let Err(reason) = bar.map_or_else(|| self.match_held(at, held, live), Err) else {
            let rest = self.as_it_is(&live);
            return rest.into_iter().for_each(|it| {
                self.delete(it);
                self.insert(Live { holding: Holding::No, ..it });
            });
        };
        if is_immediate(&held.order) {
            self.withdraw(held);
            return self.decline(at, reason);
        }
        if matches!(self.holds[at].first_result, Event::Placed { .. }) {
            self.mark(at).rejected = Some(reason);
            return self.remove(live, RemoveReason::Rejected(reason));
        }
        match reason {
            Reject::WouldIncrease => self.remove(live, RemoveReason::ReduceOnly),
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
            self.mark(at).order_id = live.id;
        }
        self.insert(live);
        self.match_and_rest(Source::Operation, None, live, saved)
    }
}
