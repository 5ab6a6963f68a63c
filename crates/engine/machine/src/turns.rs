//! The first work of a close: held orders have their turns, and each turn becomes an update.
//!
//! The exchange matches the turns in slices. Telling of one slice needs no exchange, so another thread does that while
//! the next slice is matched. Where markets can match [side by side](crate::abreast), the shards tell instead.

use crate::held_results::{HeldResult, Sender, senders};
use crate::{Machine, joining::Join, outbox::Outbox, streams::Streams};
use itertools::Itertools;
use kestrel_exchange::Turns;
use kestrel_types::*;

/// When nothing runs beside the telling, its output is handed on after so many events.
const STEP_EVENTS: usize = 2_048;

impl Machine {
    /// Does a part of a close at `time`, whose output can then be taken. False if only the close
    /// itself is left. Calling it changes no result.
    pub fn work_towards_close(&mut self, time: Millis) -> bool {
        if !std::mem::replace(&mut self.is_closing, true) {
            self.forget_old_names();
            self.remove_held_orders_of_revoked(time);
            self.end_overdue_leases(time);
            if self.rules().keeps_deadlines_before_turns() {
                self.exchange.fire_switches_due_by(time, &mut self.outbox.open.raw);
                self.outbox.number_all_but(None, &mut self.streams);
            }
            self.bar_expired_orders(time);
        }
        self.run_slice()
    }

    /// Their fills would bear the close's time.
    fn bar_expired_orders(&mut self, time: Millis) {
        if !self.outbox.held.iter().any(|it| it.any_expires_before(time)) {
            return;
        }
        let is_expired = |sender: &Sender| sender.expires.is_some_and(|expires| expires < time);
        for turn in Vec::from_iter(senders(&self.outbox.held, &self.exchange).positions(is_expired))
        {
            self.exchange.bar_turn(turn, Reject::Expired);
        }
    }

    /// Runs all that is held.
    pub(crate) fn run_held(&mut self) {
        while self.run_slice() {}
        self.is_closing = false;
        self.restate_shrinks();
        self.outbox.waiting.rebooking.finish(&mut self.exchange);
        self.outbox.not_run.extend(self.outbox.waiting.finish());
        self.finish_held_requests();
    }

    /// Tells each replace that made a held order smaller what has become of that, in the order of the log.
    fn restate_shrinks(&mut self) {
        let mut all =
            Vec::from_iter(self.outbox.held.iter_mut().flat_map(|it| it.restated.drain(..)));
        all.sort_unstable_by_key(|(_, turn)| (turn.answer.ordinal, turn.place));
        for (account, turn) in all {
            self.outbox.number_all_but(None, &mut self.streams);
            self.outbox.open.raw.events.push((account, Event::Turn(turn.into())));
            self.outbox.number_own(account, None, &mut self.streams);
        }
    }

    /// How many operations wait for the close.
    pub fn held_ops(&self) -> usize {
        self.exchange.turns_left() + self.held.ops()
    }

    fn run_slice(&mut self) -> bool {
        let has_turns = self.exchange.turns_left() + self.turns[0].left() > 0;
        if !has_turns && self.outbox.waiting.updates().is_empty() {
            return self.run_held_requests();
        }
        let (rules, is_run_due) = (self.rules(), self.exchange.is_run_due());
        if is_run_due && self.turns[0].left() == 0 {
            self.run_abreast();
            return true;
        }
        let (outbox, streams, [matched, next]) =
            (&mut self.outbox, &mut self.streams, &mut *self.turns);
        let mut tell =
            |outbox: &mut Outbox, turns: &mut Turns, events_max| match rules.tells_turns_apart() {
                true => Teller { outbox, streams, turns }.run(events_max),
                false => Join { outbox, streams, turns, rules }.run(events_max),
            };
        if is_run_due || self.exchange.turns_left() == 0 {
            tell(outbox, matched, STEP_EVENTS);
            return true;
        }
        next.boxes().take_all(&mut outbox.open.raw.boxes);
        self.workers.for_operations(2 * matched.left()).scope(|scope| {
            scope.spawn(|| tell(outbox, matched, usize::MAX));
            self.exchange.match_turns(next);
        });
        self.outbox.open.raw.boxes.take_all(next.boxes());
        self.turns.swap(0, 1);
        true
    }
}

struct Teller<'a> {
    outbox: &'a mut Outbox,
    streams: &'a mut Streams,
    turns: &'a mut Turns,
}

impl Teller<'_> {
    /// Tells of the turns that have been matched, until they have had so many events.
    fn run(&mut self, events_max: usize) {
        self.outbox.number_all_but(None, self.streams);
        let first = self.outbox.open.raw.events.len();
        while self.turns.left() > 0 && self.outbox.open.raw.events.len() - first < events_max {
            self.turns.look_ahead(None, |it| self.streams[it].prefetch(it));
            self.tell_next();
        }
    }

    #[inline(always)]
    fn tell_next(&mut self) {
        let account = self.turns.next_account();
        let held = self.outbox.held[account].pop();
        let (result, first) = (self.turns.next_result(), self.outbox.open.raw.events.len());
        self.begin(&held, result);
        self.turns.take_turn_alone(held.untold, &mut self.outbox.open.raw);
        let (ids, told) =
            ([held.id, result.unwrap_or(held.id)], &self.outbox.open.raw.events[first..]);
        self.outbox.held[account].follow_turn(account, ids, told);
        self.outbox.number_own(account, None, self.streams);
    }

    #[inline(always)]
    fn begin(&mut self, held: &HeldResult, result: Result<OrderId, Reject>) {
        let HeldResult { id, place, sender: Sender { account, answer, .. }, .. } = *held;
        let turn = Turn {
            answer,
            place,
            order_id: result.unwrap_or(id),
            rejected: result.err(),
            remainder: None,
        };
        self.outbox.open.raw.events.push((account, Event::Turn(turn.into())));
    }
}
