//! A queue of numbered updates, whose events may be encoded already.

use crate::piece::Encoded;
use kestrel_exchange::{HINT_DISTANCE, claim_appends, enqueue, prefetch};
use kestrel_types::*;
use std::collections::VecDeque;

/// Another core has written the queue, or it has waited too long for the cache. So many items load ahead.
const AHEAD: usize = 12;

/// An update that is made of the next so many parts.
#[derive(Clone, Copy)]
pub(crate) struct Queued {
    /// None if its one part is a run of whole updates instead.
    pub head: Option<UpdateHead>,
    pub parts: u32,
    /// How many of those are results of held orders.
    pub turns: u32,
}

/// One event that may yet change, or some that are final.
pub(crate) enum Part<'a> {
    Event(Event),
    Encoded(u32, &'a [u8]),
}

enum Stored {
    Event(Event),
    Encoded(Encoded),
}

#[derive(Default)]
pub(crate) struct UpdateQueue {
    updates: VecDeque<Queued>,
    parts: VecDeque<Stored>,
    bytes: Vec<u8>,
    /// How many of those have been taken.
    taken: usize,
    /// How many parts belong to no update yet.
    open: u32,
    /// How many are fills.
    fills: usize,
}

impl UpdateQueue {
    /// Adds to the next update.
    #[inline(always)]
    pub fn push(&mut self, part: Part) {
        match part {
            Part::Event(event) => {
                self.fills += usize::from(matches!(event, Event::Filled(_)));
                self.open += 1;
                enqueue(&mut self.parts, Stored::Event(event));
            }
            Part::Encoded(events, bytes) => self.encode(events, |out| out.extend_from_slice(bytes)),
        }
    }

    /// Adds so many events, which `write` encodes.
    #[inline(always)]
    pub fn encode(&mut self, events: u32, write: impl FnOnce(&mut Vec<u8>)) {
        if self.taken == self.bytes.len() {
            self.bytes.clear();
            self.taken = 0;
        }
        let start = self.bytes.len();
        write(&mut self.bytes);
        let bytes = (self.bytes.len() - start) as u32;
        claim_appends(&self.bytes, bytes as usize);
        match self.parts.back_mut() {
            Some(Stored::Encoded(last)) if self.open > 0 => {
                *last = Encoded { events: last.events + events, bytes: last.bytes + bytes };
            }
            _ => {
                self.open += 1;
                enqueue(&mut self.parts, Stored::Encoded(Encoded { events, bytes }));
            }
        }
    }

    /// Makes an update of what has been added since the last.
    #[inline(always)]
    pub fn end_update(&mut self, head: UpdateHead, turns: u32) {
        enqueue(
            &mut self.updates,
            Queued { head: Some(head), parts: std::mem::take(&mut self.open), turns },
        );
    }

    /// Adds a run of whole updates, as they are packed.
    #[inline(always)]
    pub fn push_packed(&mut self, run: &[u8]) {
        match (self.updates.back(), self.parts.back_mut()) {
            (Some(Queued { head: None, .. }), Some(Stored::Encoded(last))) if last.has_room() => {
                last.bytes += run.len() as u32;
                self.bytes.extend_from_slice(run);
            }
            _ => {
                self.push(Part::Encoded(0, run));
                enqueue(
                    &mut self.updates,
                    Queued { head: None, parts: std::mem::take(&mut self.open), turns: 0 },
                );
            }
        }
    }

    pub fn updates(&self) -> &VecDeque<Queued> {
        &self.updates
    }

    /// Those among the next so many parts that are not encoded.
    pub fn events_of_next(&self, parts: u32) -> impl Iterator<Item = &Event> {
        self.parts.range(..parts as usize).filter_map(|part| match part {
            Stored::Event(event) => Some(event),
            Stored::Encoded(_) => None,
        })
    }

    /// Starts to load the fills among some later parts, which have waited too long for the cache.
    fn expect_fills(&self) {
        for part in self.parts.iter().skip(HINT_DISTANCE).take(HINT_DISTANCE) {
            if let Stored::Event(Event::Filled(fill)) = part {
                prefetch(&fill.market);
            }
        }
    }

    /// The caller must take its parts next.
    #[inline(always)]
    pub fn pop(&mut self) -> Queued {
        self.updates.get(AHEAD).inspect(|it| prefetch(*it));
        self.updates.pop_front().expect("the updates were counted")
    }

    #[inline(always)]
    pub fn pop_part(&mut self) -> Part<'_> {
        if self.fills > 0 && self.parts.len().is_multiple_of(HINT_DISTANCE) {
            self.expect_fills();
        }
        self.parts.get(AHEAD).inspect(|it| prefetch(*it));
        match self.parts.pop_front().expect("each update has its parts") {
            Stored::Event(event) => {
                self.fills -= usize::from(matches!(event, Event::Filled(_)));
                Part::Event(event)
            }
            Stored::Encoded(Encoded { events, bytes }) => {
                let start = self.taken;
                self.taken += bytes as usize;
                Part::Encoded(events, &self.bytes[start..self.taken])
            }
        }
    }
}
