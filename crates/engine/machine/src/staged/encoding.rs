//! A shard encodes its answers, once the books have had their say, and notes their held orders.

use super::Ordinals;
use super::parked::ParkedOutput;
use super::shard::{Answers, Begun};
use crate::held_results::{HeldResults, Sender, accepted, replaced};
use crate::outbox::Told;
use kestrel_exchange::claim_appends;
use kestrel_types::codec::{Strand, encode_event, encode_head};
use kestrel_types::*;
use smallvec::SmallVec;

pub(super) struct Encoder<'a> {
    pub events: &'a [Told],
    /// The first of those that is left.
    pub start: usize,
    /// Each goes after the event at its place.
    pub added: &'a [(usize, Event)],
    pub parked: &'a ParkedOutput,
    pub ordinals: &'a Ordinals,
    pub results: &'a mut HeldResults,
    /// How many of those are from earlier sections.
    pub earlier: usize,
    /// The section's held orders in this shard, in rising order.
    pub held: &'a [OrderId],
    pub updates: &'a mut Strand<Update>,
}

impl Encoder<'_> {
    /// Takes the answers of the first stage, and then those that waited behind a parked request.
    pub fn run(mut self, stages: [&mut Answers; 2]) {
        let has_resumed = !stages[1].begun.is_empty();
        for answers in stages {
            let mut held = self.held;
            for begun in answers.begun.drain(..) {
                held = &held[held.iter().take_while(|it| **it <= begun.last_id).count()..];
                let size = self.updates.bytes().len();
                self.encode(&begun, held);
                claim_appends(self.updates.bytes(), self.updates.bytes().len() - size);
            }
        }
        if has_resumed {
            self.results.sort_from(self.earlier);
        }
        debug_assert_eq!(self.results.left().len() - self.earlier, self.held.len());
    }

    #[inline(always)]
    fn encode(&mut self, begun: &Begun, held: &[OrderId]) {
        let start = std::mem::replace(&mut self.start, begun.end);
        let events = self.events[start..begun.end].iter().map(|it| &it.1);
        let count = self.added.iter().take_while(|it| it.0 < begun.end).count();
        if count == 0 && !begun.is_parked {
            return self.answer(begun, begun.seq, (events.len(), events), held);
        }
        let mut added = self.added.split_off(..count).expect("they were counted").iter().peekable();
        let mut all = SmallVec::<[&Event; 64]>::new();
        for (at, event) in (start..).zip(events) {
            all.push(event);
            all.extend(added.next_if(|it| it.0 == at).map(|it| &it.1));
        }
        if !begun.is_parked {
            return self.answer(begun, begun.seq, (all.len(), all.iter().copied()), held);
        }
        self.parked.each_update(begun.place, |head, events| {
            if head.answer.is_some() {
                all.extend(events);
                self.answer(begun, head.seq, (all.len(), all.iter().copied()), held);
            } else {
                self.updates.push_with(begun.place, |out| {
                    encode_head(&head, 1, out);
                    events.for_each(|event| encode_event(event, out));
                });
            }
        });
    }

    /// `held` begins with the request's own held orders, if it has any.
    #[inline(always)]
    fn answer<'e>(
        &mut self,
        &Begun { account, id, expires, place, last_id, .. }: &Begun,
        seq: UpdateSeq,
        (count, events): (usize, impl Iterator<Item = &'e Event> + Clone),
        held: &[OrderId],
    ) {
        let answer = Answer { id, ordinal: self.ordinals.of(place) };
        let head = UpdateHead { account, seq, answer: Some(answer) };
        let is_result_of = |id: &OrderId, event| accepted(event) == Some(*id);
        let (earlier, section) = (self.earlier, self.held);
        let is_held = |results: &HeldResults, id| {
            results.has_among(earlier, id) || section.binary_search(&id).is_ok()
        };
        let has_held = events.clone().any(|event| {
            let shrinks =
                replaced(event).is_some_and(|id| id <= last_id && is_held(self.results, id));
            shrinks || held.first().is_some_and(|id| is_result_of(id, event))
        });
        self.updates.push_with(place, |out| {
            encode_head(&head, count + usize::from(has_held), out);
            let (mut orders, mut shrinks) = (0, 0);
            for (place, mut event) in (0..).zip(events) {
                if has_held && let Some(&id) = held.get(orders).filter(|id| is_result_of(id, event))
                {
                    orders += 1;
                    if self.results.add(Sender { account, answer, expires }, (id, place), event) {
                        event = &Event::Done;
                    }
                } else if has_held && replaced(event).is_some_and(|id| is_held(self.results, id)) {
                    shrinks += 1;
                    self.results.add_shrink(answer, place, event);
                }
                encode_event(event, out);
            }
            if has_held {
                encode_event(&Event::Held { orders: orders as u32 + shrinks }, out);
            }
        });
    }
}
