//! The first work of a close: held orders have their turns, and the updates that waited go out.
//!
//! The exchange matches the turns in slices. Joining one slice with the answers that wait for it needs no
//! exchange, so another thread does that while the next slice is matched.

use crate::outbox::{Outbox, Told};
use crate::queue::{Part, Queued};
use crate::{Machine, streams::Streams};
use kestrel_exchange::Turns;
use kestrel_types::*;

/// A join that nothing runs beside hands its output on after so many parts of updates.
const STEP_PARTS: usize = 2_048;

impl Machine {
    /// Does a part of a close at `time`, whose output can then be taken. False if only the close
    /// itself is left. Calling it changes no result.
    pub fn work_towards_close(&mut self, time: Millis) -> bool {
        if !std::mem::replace(&mut self.is_closing, true) {
            self.remove_held_orders_of_revoked();
            self.end_overdue_leases(time);
        }
        self.run_slice()
    }

    /// Runs all that is held.
    pub(crate) fn run_held(&mut self) {
        while self.run_slice() {}
        self.is_closing = false;
        self.outbox.waiting.rebooking.finish(&mut self.exchange);
        self.outbox.not_run.extend(self.outbox.waiting.finish());
        self.finish_held_requests();
    }

    /// How many operations wait for the close.
    pub fn held_ops(&self) -> usize {
        self.exchange.turns_left() + self.held.ops()
    }

    /// How often joining has read a fill. For tests.
    pub fn fills_read_in_joining(&self) -> u64 {
        self.outbox.waiting.rebooking.fills_read
    }

    fn run_slice(&mut self) -> bool {
        if self.outbox.waiting.queue.updates().is_empty() {
            return self.run_held_requests();
        }
        let rules = self.rules();
        let [matched, next] = &mut *self.turns;
        let mut join =
            Join { outbox: &mut self.outbox, streams: &mut self.streams, turns: matched, rules };
        if self.exchange.turns_left() == 0 {
            join.run(STEP_PARTS);
            return true;
        }
        next.boxes().take_all(&mut join.outbox.open.raw.boxes);
        self.workers.for_operations(2 * join.turns.left()).scope(|scope| {
            scope.spawn(|| join.run(usize::MAX));
            self.exchange.match_turns(next);
        });
        self.outbox.open.raw.boxes.take_all(next.boxes());
        self.turns.swap(0, 1);
        true
    }
}

struct Join<'a> {
    outbox: &'a mut Outbox,
    streams: &'a mut Streams,
    turns: &'a mut Turns,
    rules: Rules,
}

impl Join<'_> {
    /// Puts out the updates whose turns have been matched, until they have had so many parts.
    fn run(&mut self, parts_max: usize) {
        let mut parts = 0;
        while let Some(next) = self.outbox.waiting.queue.updates().front()
            && next.turns as usize <= self.turns.left()
            && parts < parts_max
        {
            let update = self.outbox.waiting.queue.pop();
            parts += update.parts as usize;
            self.complete(update);
            if self.outbox.waiting.queue.updates().is_empty() {
                self.outbox.put_out_last();
            }
        }
    }

    /// Puts an update out, with what its held orders add to it.
    #[inline(always)]
    fn complete(&mut self, update: Queued) {
        let Some(head) = update.head else {
            let Part::Encoded(_, run) = self.outbox.waiting.queue.pop_part() else {
                unreachable!("a run is encoded")
            };
            return self.outbox.open.push_packed(run);
        };
        let (account, start) = (head.account, self.outbox.open.raw.events.len());
        let mut last_turn = None;
        for left in (0..update.parts).rev() {
            let (first, turn_before) = (self.outbox.open.raw.events.len(), last_turn.take());
            let event = match self.outbox.waiting.queue.pop_part() {
                Part::Event(event) => event,
                Part::Encoded(events, bytes) => {
                    self.outbox.open.insert(start, events, bytes);
                    continue;
                }
            };
            if let (Some(result_at), Event::FilledSoFar(sum)) = (turn_before, &event)
                && sum.removed.is_none()
                && self.rules.sums_fills_before_turns()
            {
                self.outbox.open.raw.events.insert(result_at + 1, (account, event));
                continue;
            }
            let has_turn = update.turns > 0 && self.turns.is_next_turn(&event);
            self.outbox.open.raw.events.push((account, event));
            if has_turn {
                last_turn = Some(first);
                let (market, trades) =
                    (self.turns.next_market(), self.outbox.open.raw.trades.len());
                self.take_turn(head, market, left == 0);
                let Outbox { open, waiting, .. } = &mut *self.outbox;
                let may_have_fills =
                    open.raw.trades.len() > trades || waiting.put_out_early(&mut open.raw.events);
                if !(may_have_fills && waiting.rebooking.has_waited((account, market))) {
                    continue;
                }
            }
            for (whose, event) in &mut self.outbox.open.raw.events[first..] {
                if let (true, Event::Filled(fill)) = (*whose == account, event) {
                    self.outbox.waiting.rebooking.tell(account, fill);
                }
            }
        }
        self.outbox.put_out_waiting(head, start);
    }

    /// Adds the turn of the held order whose result has just been put out, perhaps as the last of its answer.
    fn take_turn(
        &mut self,
        UpdateHead { account, seq, .. }: UpdateHead,
        market: MarketId,
        ends_answer: bool,
    ) {
        let Outbox { open, waiting, .. } = &mut *self.outbox;
        let (first, heir) = (open.raw.events.len(), self.turns.next_heir());
        self.turns.look_ahead(&waiting.rebooking, |it| self.streams[it].prefetch(it));
        let own_end = self.turns.take_turn(&mut waiting.rebooking, &mut open.raw);
        let is_other_removal = |at, event: &Event| match event {
            Event::Removed { .. } => Some(at) != own_end,
            Event::FilledSoFar(_) => Some(at + 1) != own_end,
            _ => false,
        };
        // Otherwise another order could be told as removed before it is told as placed or filled.
        let is_latest = ends_answer
            && (first..).zip(&open.raw.events[first..]).any(|(at, it)| is_other_removal(at, &it.1))
            && self.streams[account].last(account) == seq;
        let is_answer = |at, (whose, event): &Told| {
            *whose == account && (is_latest || !is_other_removal(at, event))
        };
        self.outbox.number_turn((first, market), is_answer, self.streams);
        if let Some(heir) = heir {
            let own = self.outbox.open.raw.events.extract_if(first.., |it| it.0 == account);
            self.outbox.waiting.keep_early(heir, own.collect());
        }
    }
}
