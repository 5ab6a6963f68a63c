//! The turns of held orders at the close. See `docs/traders/rules.md`.

use super::booking::place_fills;
use super::entry::Incoming;
use super::rebooking::{Rebooking, TakingStakes};
use crate::output::removal;
use crate::state::{Fills, HeldOrder, Phase, Position, StakeId, StakeKey, Step};
use crate::{Boxes, Engine, Output};
use kestrel_book::{
    Arrival, Resting, Sharded, claim, claim_appends, enqueue, prefetch, prefetch_all_of,
};
use kestrel_types::*;
use std::collections::VecDeque;

/// So many turns take each step of loading together. A lone prefetch waits for its page to be looked up.
const BATCH: usize = 8;
/// A slice ends after so many turns and events. It is then worth waking the shards' threads, and still in the cache.
const SLICE: usize = 8_192;
/// Or after so many, once it has had twice the turns that are left. Nothing runs beside the joining of the last slice.
const LATE_SLICE: usize = 2_048;

/// What became of some held orders.
#[derive(Default)]
#[repr(align(128))]
pub struct Turns {
    turns: VecDeque<Turn>,
    /// The events and trades of all of them, and how many of each have been taken.
    out: Output,
    taken: [usize; 2],
    /// The fills that have yet to take the places kept for them. Whoever takes the turns has more time for that.
    unplaced: Sharded<Fills>,
    /// Only the first slice of a close has them.
    takers: Option<TakingStakes>,
}

struct Turn {
    held_as: OrderId,
    /// The replacement that matched in its place.
    heir: Option<OrderId>,
    stake: StakeKey,
    /// Its new id, or why its place is rejected.
    result: Result<OrderId, Reject>,
    /// Where its events and its trades end.
    ends: [usize; 2],
    /// How many of its events follow its own `Removed` or `Declined`.
    after_own_end: Option<usize>,
    /// The lots and the cost of the position that it found, if it traded.
    found: (i64, Atoms),
    tick_value: u32,
}

impl Turns {
    /// How many have yet to be taken.
    pub fn left(&self) -> usize {
        self.turns.len()
    }

    /// The room that its next fills take.
    pub fn boxes(&mut self) -> &mut Boxes {
        &mut self.out.boxes
    }

    /// Whether this is the result of the order whose turn is next.
    pub fn is_next_turn(&self, result: &Event) -> bool {
        matches!(result, Event::Placed { order_id, .. } | Event::Replaced { order_id, .. }
            if self.turns.front().is_some_and(|it| it.held_as == *order_id))
    }

    /// Whose turn is next.
    pub fn next_account(&self) -> AccountId {
        self.turns[0].stake.0
    }

    /// The market of the next turn, and so of all its fills.
    pub fn next_market(&self) -> MarketId {
        self.turns[0].stake.1
    }

    /// The replacement that has had the next turn: its id in its own result, and its new one.
    pub fn next_heir(&self) -> Option<[OrderId; 2]> {
        Some([self.turns[0].heir?, self.turns[0].result.expect("only a place is rejected")])
    }

    /// The next turn's order has this id from now on, or else its placing is rejected.
    pub fn next_result(&self) -> Result<OrderId, Reject> {
        self.turns[0].result
    }

    /// Call it before each turn is taken. Now and then it loads a batch of later ones, and names their makers.
    #[inline(always)]
    pub fn look_ahead(&self, rebooking: Option<&Rebooking>, expect: impl Fn(AccountId)) {
        if !self.left().is_multiple_of(BATCH) {
            return;
        }
        let end = |batches| {
            self.turns.get(batches * BATCH).map_or(self.out.events.len(), |it: &Turn| it.ends[0])
        };
        self.turns.iter().skip(4 * BATCH).take(BATCH).for_each(prefetch);
        self.out.events[end(2)..end(3)].iter().for_each(claim);
        let mut start = end(1);
        for &Turn { stake: (taker, market), ends: [end, _], .. } in
            self.turns.iter().skip(BATCH + 1).take(BATCH)
        {
            for (account, event) in &self.out.events[std::mem::replace(&mut start, end)..end] {
                if let (Event::Filled(fill), false) = (event, *account == taker) {
                    expect(*account);
                    if rebooking.is_some_and(|it| !it.is_in_order((*account, market))) {
                        prefetch_all_of(&**fill);
                    }
                }
            }
        }
    }

    /// Puts out the next turn. `placed` is its order's result, if that is yet to be told.
    #[inline(always)]
    pub fn take_turn_alone(&mut self, placed: Option<Event>, out: &mut Output) {
        let result_at = placed.is_some().then_some(out.events.len());
        out.events.extend(placed.map(|it| (self.turns[0].stake.0, it)));
        let (result, own_end) = self.move_next(out);
        match (result_at, result, own_end) {
            (Some(at), ..) => make_final(&mut out.events, (at, own_end), result),
            (None, Err(_), Some(at)) => {
                if let Event::Declined { order, reason, .. } = out.events[at].1 {
                    out.events[at].1 = removal(&order, RemoveReason::Rejected(reason));
                }
            }
            _ => {}
        }
    }

    /// Puts out the next turn as rules 5 and 6 do, and makes its order's result final. That must be the last event in
    /// `out`. Gives the place there of the order's own `Removed` or `Declined`, if it has one.
    pub fn take_turn(&mut self, rebooking: &mut Rebooking, out: &mut Output) -> Option<usize> {
        if let Some(takers) = self.takers.take() {
            rebooking.begin_close(takers);
        }
        let Turn { heir, stake, found, tick_value, ends, .. } = self.turns[0];
        if ends[1] > self.taken[1] {
            rebooking.begin_turn(stake, found, tick_value);
        }
        let result_at = out.events.len() - 1;
        let (result, own_end) = self.move_next(out);
        if heir.is_none() {
            make_final(&mut out.events, (result_at, own_end), result);
        }
        own_end
    }

    /// Moves the next turn's events and trades. Gives its result, and the place of the event that ends its order.
    #[inline(always)]
    fn move_next(&mut self, out: &mut Output) -> (Result<OrderId, Reject>, Option<usize>) {
        if self.taken[0] == 0 {
            self.unplaced.iter_mut().for_each(|it| place_fills(it, &mut self.out.events));
        }
        let turn = self.turns.pop_front().expect("a turn is left");
        let from = std::mem::replace(&mut self.taken, turn.ends);
        let events = self.out.events[from[0]..turn.ends[0]].iter_mut();
        claim_appends(&out.events, 1 + events.len());
        claim_appends(&out.trades, turn.ends[1] - from[1]);
        out.events.extend(events.map(|it| (it.0, std::mem::replace(&mut it.1, Event::Done))));
        out.trades.extend_from_slice(&self.out.trades[from[1]..turn.ends[1]]);
        if self.turns.is_empty() {
            self.out.clear();
            self.taken = [0; 2];
        }
        (turn.result, turn.after_own_end.map(|after| out.events.len() - 1 - after))
    }
}

/// Corrects the result that an order had on arrival.
#[inline(always)]
fn make_final(
    events: &mut [(AccountId, Event)],
    (result_at, own_end): (usize, Option<usize>),
    result: Result<OrderId, Reject>,
) {
    match (&mut events[result_at].1, result, own_end) {
        (Event::Placed { order_id, .. } | Event::Replaced { order_id, .. }, Ok(id), _) => {
            *order_id = id
        }
        (Event::Placed { order, extras, .. }, Err(reason), Some(own_end)) => {
            let (order, extras) = (*order, extras.take());
            events[result_at].1 = Event::Rejected { client_id: Some(order.client_id), reason };
            events[own_end].1 = Event::Declined { order, extras, reason };
        }
        _ => unreachable!("only a place is rejected at its turn"),
    }
}

/// The event that ends an order which fails its checks at its turn. A place can still be rejected, but a replace has
/// removed its original.
fn refusal(held: &Resting, reason: Reject, result: &mut Result<OrderId, Reject>) -> Event {
    match held.origin == held.id {
        true => decline(&held.order(), reason, result),
        false => removal(&held.order(), removal_for(reason)),
    }
}

fn decline(order: &Order, reason: Reject, result: &mut Result<OrderId, Reject>) -> Event {
    *result = Err(reason);
    Event::Declined { order: *order, extras: None, reason }
}

fn removal_for(reason: Reject) -> RemoveReason {
    if reason == Reject::WouldIncrease { RemoveReason::ReduceOnly } else { RemoveReason::Unfilled }
}

impl Engine {
    /// Gives some more held orders their turns, in place of those that have been taken. False if none was left.
    /// The orders of one request have theirs together.
    pub fn match_turns(&mut self, slice: &mut Turns) -> bool {
        if self.held.is_empty() {
            return false;
        }
        if self.begin_turns() && !self.rules.tells_turns_apart() {
            slice.takers = Some(TakingStakes::of(self.held.left()));
        }
        if self.pace.surveyed == 0 {
            let takers = &self.held.left()[..self.pace.begin_stretch(self.held.left().len())];
            Self::survey(
                &mut self.books,
                &self.workers,
                takers.iter().map(HeldOrder::taker),
                Phase::Takers,
            );
        }
        assert!(slice.turns.is_empty(), "every turn is taken");
        while self.pace.surveyed > 0 {
            let (held, matched) = self.held.pop().expect("it was surveyed");
            self.pace.surveyed -= 1;
            if self.turns_left().is_multiple_of(BATCH) {
                self.expect_turns();
            }
            // A fill-or-kill order may be undone.
            let Order { tif, market, lots, .. } = held.order;
            self.unbooked.is_lazy =
                tif != TimeInForce::FillOrKill && self.surely_has_room(market, lots);
            if !self.unbooked.is_lazy {
                self.book_turns(slice, false);
            }
            let turn =
                self.give_turn(&held, matched.as_ref(), slice.turns.len() as u32, &mut slice.out);
            enqueue(&mut slice.turns, turn);
            let is_late = slice.turns.len() >= 2 * self.pace.surveyed;
            let is_full = slice.turns.len() + slice.out.events.len()
                >= if is_late { LATE_SLICE } else { SLICE };
            if is_full && self.held.left().first().is_some_and(|next| next.account != held.account)
            {
                break;
            }
        }
        self.unbooked.is_lazy = false;
        self.book_turns(slice, true);
        if self.pace.surveyed == 0 {
            self.books.leave_trails();
        }
        self.end_turns_if_done();
        true
    }

    /// Call it before any turns. True only before a close's first.
    pub(super) fn begin_turns(&mut self) -> bool {
        self.common.block.before_turns.get_or_insert(self.common.venue.last_order);
        let is_first = self.held.begin();
        if is_first && self.rules.tells_turns_apart() {
            self.bar_namesakes();
        }
        is_first
    }

    pub(super) fn end_turns_if_done(&mut self) {
        if self.held.is_empty() {
            self.held.forget_removals();
        }
    }

    fn book_turns(&mut self, slice: &mut Turns, is_last: bool) {
        let added = self.book_leaving(&mut slice.out, is_last.then_some(&mut slice.unplaced));
        for turn in slice.turns.iter_mut().rev() {
            match added.partition_point(|&place| (place as usize) < turn.ends[0]) {
                0 => break,
                more => turn.ends[0] += more,
            }
        }
        for (turn, lots, cost) in self.unbooked.done.found.drain(..) {
            slice.turns[turn as usize].found = (lots, cost);
        }
    }

    #[inline(never)]
    fn expect_turns(&mut self) {
        let batch = |steps| self.held.left().chunks(BATCH).nth(steps).unwrap_or_default();
        batch(4).iter().for_each(prefetch_all_of);
        for HeldOrder { order, .. } in batch(3) {
            self.books.expect_side((order.market, order.side));
            prefetch_all_of(self.market_row(order.market));
        }
        for &HeldOrder { slot, account, ref order, .. } in batch(2) {
            if order.tif.is_immediate() {
                self.books.expect_slot(slot);
            } else {
                self.books.claim_slot(slot);
                self.books.expect_in_queue(slot);
            }
            self.shard(account).claim_bounds(account);
            self.books.expect_trail((order.market, order.side), order.lots);
        }
        let levels = |steps| {
            let may_rest = batch(steps).iter().filter(|it| !it.order.tif.is_immediate());
            may_rest.map(|it| Arrival::new(&it.order).key()).map(|key| (self.books.group(key), key))
        };
        levels(2).for_each(|(group, key)| group.expect_key(key));
        levels(1).for_each(|(group, key)| _ = group.expect_level(key));
        levels(0).for_each(|(group, key)| group.expect_in_level(group.expect_level(key)));
        // An exit needs its position, and so cannot leave all to its shard.
        let exits = |steps| batch(steps).iter().filter(|it| it.order.reduce_only);
        for held in exits(1) {
            let shard = &self.shards[held.account];
            shard.prefetch_account(held.account);
            shard.stakes.prefetch(StakeId(shard.orders.expect_removal(held.slot)));
        }
        for held in exits(0) {
            let stake = StakeId(self.books.get(held.slot).group);
            self.shards[stake].stakes.prefetch_position(stake);
        }
        for at in BATCH..self.turns_left().min(2 * BATCH) {
            let Order { market, side, lots, .. } = self.held.left()[at].order;
            self.begin_trail((market, side), lots);
        }
    }

    #[inline(always)]
    fn give_turn(
        &mut self,
        arrived: &HeldOrder,
        matched: Option<&HeldOrder>,
        number: u32,
        out: &mut Output,
    ) -> Turn {
        let held = matched.unwrap_or(arrived);
        let HeldOrder { id, slot, account, ref order, tag } = *held;
        let (mut result, mut found) = (Ok(id), (0, Atoms::ZERO));
        let bar = self.held.take_bar(arrived.id);
        let end;
        if matched.is_some() && self.books.is_at(slot, id) {
            let live = &self.books.get(slot);
            let tag = if live.flags.has_extras() { self.extras_of(slot).tag } else { tag };
            let (stake, mut doom, mut release) = (StakeId(live.group), None, None);
            if self.unbooked.is_lazy && self.can_take_unbooked(live) {
                self.order_count -= 1;
                release = Some(self.unbooked.shards[account].list.len());
                self.add_booking((account, stake), Step::Release { slot, turn: number }, true);
            } else {
                self.catch_up(account);
                let Position { lots, cost, .. } = *self.position(stake);
                (found, doom) = ((lots, cost), self.doom_of(live));
                self.withdraw_order(slot);
            }
            end = match (bar, doom) {
                (Some(reason), _) => Some(refusal(live, reason, &mut result)),
                (None, Some(reason)) => Some(removal(order, reason)),
                (None, None) => self.match_held((live, tag), release, &mut result, out),
            };
            if let Some(Event::Removed { lots, reason, .. }) = end {
                let filled = self.filled_after(live.filled, live.lots - lots);
                out.filled_so_far(account, order, filled, Some(reason));
            }
        } else {
            end = self.held.removal_of(held).map(|removed| match bar {
                Some(reason) => decline(order, reason, &mut result),
                None => removal(order, removed),
            });
        }
        // Moving an event waits for every earlier store, even if there is none.
        let told =
            end.as_ref().map(|end| out.emit(account, || end.clone())).map(|()| out.events.len());
        self.clear_leftovers(out);
        Turn {
            held_as: arrived.id,
            heir: (id != arrived.id).then_some(id),
            stake: (account, order.market),
            result,
            ends: [out.events.len(), out.trades.len()],
            after_own_end: told.map(|told| out.events.len() - told),
            found,
            tick_value: self.market_row(order.market).spec.tick_value,
        }
    }

    /// Gives the event that ends the order, unless it has filled or rests. Its `release` may be at a place in its
    /// shard's list of bookings.
    #[inline(always)]
    fn match_held(
        &mut self,
        (held, tag): (&Resting, Option<OrderTag>),
        release: Option<usize>,
        result: &mut Result<OrderId, Reject>,
        out: &mut Output,
    ) -> Option<Event> {
        let (order, stake, account) = (&held.order(), StakeId(held.group), held.account);
        let origin = (held.origin != held.id).then_some(held.origin);
        let (extras, filled) = (&OrderExtras { tag, trigger: None }, held.filled);
        let incoming = &Incoming {
            account,
            stake,
            order,
            extras,
            replaces: None,
            origin,
            filled,
            fired: None,
        };
        let take_id = |this: &mut Self, _: &mut Output| {
            if order.tif.is_immediate() {
                return held.id;
            }
            // A queue is in the order of its ids.
            this.venue.last_order.0 += 1;
            *result = Ok(this.venue.last_order);
            this.venue.last_order
        };
        match self.check_turn(incoming).and_then(|()| self.execute(incoming, take_id, out)) {
            Ok((Lots::ZERO, _)) => None,
            Ok((lots, Some(why))) => Some(removal(&Order { lots, ..*order }, why)),
            Ok((lots, None)) => {
                self.rest_at_turn(incoming, lots, release);
                None
            }
            Err(reason) => {
                // Undoing a fill-or-kill order forgets that its stake has lost it.
                self.vacate(stake);
                Some(refusal(held, reason, result))
            }
        }
    }

    /// An order that its shard has yet to release stays in its slot.
    fn rest_at_turn(&mut self, incoming: &Incoming, lots: Lots, release: Option<usize>) {
        let order = &self.as_resting(incoming, lots);
        let list = &mut self.unbooked.shards[incoming.account].list;
        if let Some(booking) = release.and_then(|at| list[at].as_mut())
            && let Step::Release { slot, turn } = booking.step
        {
            let held = (self.books.get(slot).id, incoming.order.lots);
            booking.step = Step::Rest { slot, turn, held, lots };
            self.order_count += 1;
            self.books.rewrite(slot, order);
            self.books.file(slot, order, None);
        } else {
            self.catch_up(incoming.account);
            self.rest(incoming, lots);
        }
    }

    /// Its margin has been set aside since it arrived, and a freeze would have doomed it.
    #[inline(always)]
    fn check_turn(&mut self, incoming: &Incoming) -> Result<(), Reject> {
        self.market_row(incoming.order.market).check_open()?;
        self.shards[incoming.account].check_reduces(incoming)?;
        self.check_post_only(incoming.order)?;
        self.check_effort(incoming)
    }
}
