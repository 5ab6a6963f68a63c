//! When markets match side by side, each shard numbers and encodes its own accounts' updates.
//!
//! They are those that [the serial teller](crate::turns) would make, byte for byte.

use crate::held_results::{HeldResult, HeldResults};
use crate::{Machine, digest::Sum, outbox::Told, output::Strands, streams::ShardStreams};
use kestrel_exchange::{Listener, Sharded, Telling, TurnCounts, claim_appends};
use kestrel_slow_lane::Digest;
use kestrel_types::codec::{Strand, encode_event, encode_head, encode_turn};
use kestrel_types::*;
use std::ops::Range;

/// What one shard has told in a run.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ShardOutput {
    updates: Strand<Update>,
    /// Where its fills are. Hashing one at once would wait for every earlier store.
    unhashed: Vec<(AccountId, Range<usize>)>,
    fills: Sum,
}

struct ShardTeller<'a> {
    streams: &'a mut ShardStreams,
    held: &'a mut HeldResults,
    output: &'a mut ShardOutput,
    rules: Rules,
}

impl Machine {
    /// All earlier turns must have been told.
    pub(crate) fn run_abreast(&mut self) {
        self.outbox.number_all_but(None, &mut self.streams);
        let (rules, Sharded(outputs)) = (self.rules(), &mut *self.told_abreast);
        let shards = self.streams.iter_mut().zip(self.outbox.held.iter_mut()).zip(&mut *outputs);
        let tellers =
            shards.map(|((streams, held), output)| ShardTeller { streams, held, output, rules });
        let left = self.exchange.turns_left();
        let trades = self.exchange.match_abreast(tellers);
        if self.exchange.turns_left() == left {
            return;
        }
        let updates = outputs.iter_mut().map(|it| it.updates.take()).collect();
        let strands = Strands { updates, trades, unusual: Vec::new() };
        self.outbox.put_out_strands(self.head.id.next(), strands, rules);
        let fills = outputs.iter_mut().map(|it| std::mem::take(&mut it.fills));
        self.outbox.digest.add_sum(fills.fold(Sum::NOTHING, Sum::then));
    }

    /// How turns have been given so far. For tests.
    pub fn turn_counts(&self) -> TurnCounts {
        self.exchange.turn_counts()
    }
}

impl Listener for ShardTeller<'_> {
    #[inline(always)]
    fn expect(&self, account: AccountId) {
        self.streams.prefetch(account);
    }

    #[inline(always)]
    fn hear(&mut self, Telling { account, place, turn, events }: Telling) {
        let Some(order_id) = turn else {
            return events.chunks(1).for_each(|event| self.update((account, place), None, event));
        };
        let HeldResult { id, sender, place: result, untold } = self.held.pop();
        debug_assert_eq!(sender.account, account);
        let turn = Turn {
            answer: sender.answer,
            place: result,
            order_id,
            rejected: None,
            remainder: None,
        };
        self.held.follow_turn(account, [id, order_id], events);
        self.update((account, place), Some((&turn, untold.as_ref())), events);
    }

    fn finish(self) {
        let ShardOutput { updates, unhashed, fills } = self.output;
        for (account, fill) in unhashed.drain(..) {
            fills.add_fill(Digest::of(account, &updates.bytes()[fill]), self.rules);
        }
    }
}

impl ShardTeller<'_> {
    /// A turn comes with its order's result, if that is yet to be told.
    #[inline(always)]
    fn update(
        &mut self,
        (account, place): (AccountId, u32),
        turn: Option<(&Turn, Option<&Event>)>,
        events: &[Told],
    ) {
        let ShardOutput { updates, unhashed, .. } = self.output;
        let head = UpdateHead { account, seq: self.streams.advance(account), answer: None };
        let (start, first_fill, mut end) = (updates.bytes().len(), unhashed.len(), 0);
        updates.push_with(
            place,
            #[inline(always)]
            |out| {
                encode_head(&head, events.len() + turn.map_or(0, |it| 1 + it.1.iter().len()), out);
                if let Some((turn, untold)) = turn {
                    encode_turn(turn, out);
                    untold.inspect(|placed| encode_event(placed, out));
                }
                for (_, event) in events {
                    let start = out.len();
                    encode_event(event, out);
                    unhashed.extend(
                        matches!(event, Event::Filled(_)).then_some((account, start..out.len())),
                    );
                }
                end = out.len();
            },
        );
        // A long update has had to make room for its length.
        if let moved @ 1.. = updates.bytes().len() - end {
            unhashed[first_fill..]
                .iter_mut()
                .for_each(|(_, it)| *it = it.start + moved..it.end + moved);
        }
        claim_appends(updates.bytes(), end - start);
    }
}
