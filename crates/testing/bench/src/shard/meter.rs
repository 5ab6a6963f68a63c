//! Turns what a load thread sends and hears into a [`Tally`].

use crate::desk::{News, wall_clock};
use crate::measure::Tally;
use kestrel_types::*;
use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};

/// About what the session and the checker keep of an unanswered request, and of each of its operations.
const REQUEST_BYTES: u64 = 300;
const OP_BYTES: u64 = 100;

/// What a request is, and when it fell due.
#[derive(Clone, Copy, Debug)]
pub enum Offer {
    Ops {
        due: Duration,
        count: u32,
    },
    Call {
        due: Duration,
        may_revert: bool,
    },
    /// A flaky account's withdrawal, or a call to the null venue.
    Unmeasured,
}

#[derive(Debug)]
struct QueuedCall {
    due: Duration,
    may_revert: bool,
    /// The boundary that it reads unless it slips.
    first: Boundary,
}

#[derive(Debug)]
pub struct Meter {
    zero: Instant,
    /// The wall clock then.
    zero_time: Duration,
    tally: Tally,
    requests_waiting: u64,
    ops_waiting: u64,
    calls_waiting: u64,
    queued: FxHashMap<CallId, QueuedCall>,
    /// Since when operations have been waiting without a break, as far as is not yet tallied.
    waiting_since: Duration,
    // Counted apart, because writing each reason out would cost more than the request did.
    refusals: FxHashMap<client_wire::Refusal, u64>,
    rejects: FxHashMap<Reject, u64>,
}

impl Meter {
    pub fn new(zero: Instant) -> Self {
        Self {
            zero,
            zero_time: Duration::from_millis(wall_clock().0) - zero.elapsed(),
            tally: Tally::default(),
            requests_waiting: 0,
            ops_waiting: 0,
            calls_waiting: 0,
            queued: FxHashMap::default(),
            waiting_since: Duration::ZERO,
            refusals: FxHashMap::default(),
            rejects: FxHashMap::default(),
        }
    }

    /// The time since time zero, or zero before it.
    pub fn now(&self) -> Duration {
        self.zero.elapsed()
    }

    /// Operations and calls that have no final answer yet.
    pub fn waiting(&self) -> u64 {
        self.ops_waiting + self.calls_waiting
    }

    /// About how much memory those take.
    pub fn waiting_bytes(&self) -> u64 {
        (self.requests_waiting + self.calls_waiting) * REQUEST_BYTES + self.waiting() * OP_BYTES
    }

    pub fn offered(&mut self, offer: Offer) {
        match offer {
            Offer::Ops { due, count } => {
                if self.ops_waiting == 0 {
                    self.waiting_since = due;
                }
                self.requests_waiting += 1;
                self.ops_waiting += u64::from(count);
                self.tally.ops.offered += u64::from(count);
            }
            Offer::Call { .. } => {
                self.calls_waiting += 1;
                self.tally.calls.offered += 1;
            }
            Offer::Unmeasured => {}
        }
    }

    pub fn hear(&mut self, news: News<Offer>) {
        match news {
            News::Answer { tag: Offer::Ops { due, count }, at, update, .. } => {
                self.acknowledged(due, count.into(), at - self.zero);
                self.count_rejects(update);
            }
            News::Answer { tag: Offer::Call { due, may_revert }, head, update, .. } => {
                let first = Boundary(head.id.number.0.div_ceil(BLOCKS_PER_BOUNDARY));
                match update.events.first() {
                    Some(&Event::Queued { call, .. }) => {
                        self.queued.insert(call, QueuedCall { due, may_revert, first });
                    }
                    Some(Event::Rejected { reason, .. }) => self.call_refused(reason),
                    // The checker reports an answer that does not fit its request.
                    _ => {}
                }
            }
            News::Refused { tag: Offer::Ops { due, count }, why } => {
                self.tally.ops.refused += u64::from(count);
                self.tally.second(due).refused += u64::from(count);
                *self.refusals.entry(why).or_default() += u64::from(count);
                self.stop_waiting(count.into(), self.now());
            }
            News::Refused { tag: Offer::Call { .. }, why } => self.call_refused(why),
            News::Update { at, update } => {
                for event in &update.events {
                    match event {
                        Event::Filled(_) => self.tally.ops.fills += 1,
                        Event::Receipt(receipt) => self.settled(receipt, at - self.zero),
                        _ => {}
                    }
                }
            }
            News::Acted { tag: Offer::Ops { due, count }, at, rejections } => {
                self.acknowledged(due, count.into(), at - self.zero);
                self.tally.web_waits.record((at - self.zero).saturating_sub(due), count.into());
                self.tally.ops.rejected += rejections.len() as u64;
                rejections.iter().for_each(|why| self.tally.note("operation rejected", why, 1));
            }
            News::Filled(count) => self.tally.ops.fills += count as u64,
            News::Book { at, time } => {
                let read_at = self.zero_time + (at - self.zero);
                self.tally
                    .book_ages
                    .record(read_at.saturating_sub(Duration::from_millis(time.0)), 1);
            }
            News::Warned(why) => self.tally.note("socket warned", why, 1),
            News::Dropped(why) => self.tally.note("reconnected", why, 1),
            News::Answer { .. }
            | News::Acted { .. }
            | News::Refused { .. }
            | News::Closed { .. } => {}
        }
    }

    /// What was measured since the last call.
    pub fn take(&mut self) -> Tally {
        if self.ops_waiting > 0 {
            let now = self.now();
            self.tally.waiting.add(std::mem::replace(&mut self.waiting_since, now), now);
        }
        self.refusals.drain().for_each(|(why, n)| self.tally.note("operation refused", why, n));
        self.rejects.drain().for_each(|(why, n)| self.tally.note("operation rejected", why, n));
        std::mem::take(&mut self.tally)
    }

    /// The last piece, in which whatever still waits is unanswered.
    pub fn finish(mut self) -> Tally {
        self.tally.ops.unanswered = self.ops_waiting;
        self.tally.calls.unanswered = self.calls_waiting;
        self.take()
    }

    fn acknowledged(&mut self, due: Duration, count: u64, at: Duration) {
        let wait = at.saturating_sub(due);
        self.tally.ops.acknowledged += count;
        let second = self.tally.second(due);
        second.acknowledged += count;
        second.order_waits.record(wait, count);
        self.tally.acknowledging.add(at, at);
        self.stop_waiting(count, at);
    }

    fn stop_waiting(&mut self, count: u64, at: Duration) {
        self.requests_waiting -= 1;
        self.ops_waiting -= count;
        if self.ops_waiting == 0 {
            self.tally.waiting.add(self.waiting_since, at);
        }
    }

    fn count_rejects(&mut self, update: &Update) {
        for event in &update.events {
            if let Event::Rejected { reason, .. } = *event {
                self.tally.ops.rejected += u64::from(reason != Reject::WouldCross);
                *self.rejects.entry(reason).or_default() += 1;
            }
        }
    }

    fn call_refused(&mut self, why: impl std::fmt::Display) {
        self.calls_waiting -= 1;
        self.tally.calls.refused += 1;
        self.tally.note("call refused", why, 1);
    }

    fn settled(&mut self, receipt: &Receipt, at: Duration) {
        let Some(call) = self.queued.remove(&receipt.call) else { return };
        self.calls_waiting -= 1;
        self.tally.second(call.due).call_waits.record(at.saturating_sub(call.due), 1);
        self.tally.calls.slipped += u64::from(receipt.read > call.first);
        match &receipt.outcome {
            Ok(_) => self.tally.calls.committed += 1,
            Err(why) => {
                self.tally.calls.reverted += 1;
                self.tally.calls.reverted_unplanned += u64::from(!call.may_revert);
                self.tally.note("call reverted", why, 1);
            }
        }
    }
}
