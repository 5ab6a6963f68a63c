//! How rules 5 and 6 tell of held orders' turns: inside the answers that have [waited](crate::waiting) for them.

use crate::outbox::{Outbox, Told};
use crate::{Machine, streams::Streams, waiting::Queued};
use kestrel_exchange::Turns;
use kestrel_types::*;

impl Machine {
    /// How often joining has read a fill. For tests.
    pub fn fills_read_in_joining(&self) -> u64 {
        self.outbox.waiting.rebooking.fills_read
    }
}

pub(crate) struct Join<'a> {
    pub outbox: &'a mut Outbox,
    pub streams: &'a mut Streams,
    pub turns: &'a mut Turns,
    pub rules: Rules,
}

impl Join<'_> {
    /// Puts out the updates whose turns have been matched, until they have had so many events.
    pub fn run(&mut self, events_max: usize) {
        let mut events = 0;
        while events < events_max
            && let Some(update) = self.outbox.waiting.pop_within(self.turns.left())
        {
            events += update.events as usize;
            self.complete(update);
            if self.outbox.waiting.updates().is_empty() {
                self.outbox.put_out_last();
            }
        }
    }

    /// Puts an update out, with what its held orders add to it.
    #[inline(always)]
    fn complete(&mut self, update: Queued) {
        let head = update.head;
        let (account, start) = (head.account, self.outbox.open.raw.events.len());
        let mut last_turn = None;
        for left in (0..update.events).rev() {
            let (first, turn_before) = (self.outbox.open.raw.events.len(), last_turn.take());
            let event = self.outbox.waiting.pop_event();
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
        self.turns.look_ahead(Some(&waiting.rebooking), |it| self.streams[it].prefetch(it));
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
