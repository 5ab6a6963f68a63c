//! Runs requests that cannot affect each other's accounts in stages, on all the workers.
//!
//! 1. Each shard of accounts admits its requests and accepts their orders. Whatever it cannot decide
//!    alone *parks* that account. A call only has its margin set aside: see `journal/calls-between-orders.md`.
//! 2. The calls and the parked requests run one after another, by the same code as without stages. An account's later
//!    requests go back to its shard.
//! 3. The exchange files the accepted orders in their books.
//! 4. Each shard encodes its answers. Whoever publishes them puts them in the order of the log.
//!
//! The output is that of running every request in turn, byte for byte. It has to be: what parks depends
//! on caches, and replicas compare digests of their feeds.

mod encoding;
mod parked;
mod shard;

use crate::allowance::Allowances;
use crate::decoding::{Sorted, Start};
use crate::output::Strands;
use crate::sessions::Admitting;
use crate::{Machine, keys::Keys};
use encoding::Encoder;
use kestrel_exchange::{At, Output, Sharded};
use kestrel_types::{codec::Strand, *};
pub use parked::ParkedCounts;
use parked::ParkedOutput;
use shard::{Answers, ShardRun, Shared};

/// The memory that the stages reuse. It holds only counts between sections.
#[derive(Default)]
pub(crate) struct Staging {
    events: Sharded<Output>,
    answers: Sharded<Answers>,
    /// Those to the requests that waited behind a parked one.
    resumed: Sharded<Answers>,
    /// The section's held orders, in rising order.
    held: Sharded<Vec<OrderId>>,
    updates: Sharded<Strand<Update>>,
    parked: ParkedOutput,
    ordinals: Ordinals,
    counts: ParkedCounts,
}

/// The ordinals of a section's answers, which are known once every request has been admitted or not.
#[derive(Default)]
struct Ordinals {
    first: u32,
    /// The places of the requests that have not run, in rising order.
    refused: Vec<u32>,
}

impl Ordinals {
    #[inline(always)]
    fn of(&self, place: u32) -> u32 {
        self.first + place - self.refused.partition_point(|it| *it < place) as u32
    }
}

impl Start {
    /// Where its request's first operation is, in a section that begins after this order id.
    fn at(self, last_id: OrderId) -> At {
        At { place: self.ops, last_id: OrderId(last_id.0 + u64::from(self.order_ids)) }
    }
}

fn after(at: At, op: &Op) -> At {
    At { place: at.place + 1, last_id: OrderId(at.last_id.0 + op.order_ids()) }
}

impl Machine {
    /// False if the exchange cannot take them in stages now. Nothing has run then.
    pub(crate) fn run_in_stages(&mut self, requests: &[Request], sorted: &Sorted) -> bool {
        if !self.rules().tells_turns_apart() {
            return false;
        }
        let (last_id, held_before) = (self.exchange.last_order(), self.exchange.turns_left());
        let foresights = sorted.lists.iter().map(|list| &list.foresight);
        if !self.exchange.begin_piece(sorted.end.order_ids.into(), foresights) {
            return false;
        }
        let mut staging = self.staging.take().unwrap_or_default();
        staging.ordinals.first = self.ordinal;
        staging.ordinals.refused.clear();
        self.accept(requests, sorted, last_id, &mut staging);
        self.run_parked((requests, sorted.end.ops as usize), last_id, &mut staging);
        let Staging { events, answers, resumed, ordinals, .. } = &mut *staging;
        let mut not_run = Vec::new();
        for answers in answers.iter_mut().chain(resumed.iter_mut()) {
            ordinals.refused.append(&mut answers.refused);
            not_run.append(&mut answers.not_run);
            self.staged_ops += answers.take_count();
        }
        ordinals.refused.sort_unstable();
        not_run.sort_unstable_by_key(|(place, _)| *place);
        self.ordinal = ordinals.of(sorted.end.requests);
        self.exchange.file_piece(events);
        self.encode(sorted.end.ops as usize, held_before, &mut staging);
        not_run.into_iter().for_each(|(_, it)| self.tell_not_run(it));
        self.staging = Some(staging);
        true
    }

    fn accept(
        &mut self,
        requests: &[Request],
        sorted: &Sorted,
        last_id: OrderId,
        to: &mut Staging,
    ) {
        let _stage = kestrel_workers::path::stage("accept");
        let (rules, markets) = (self.rules(), self.exchange.market_count());
        let Keys { sessions, cutoff, permissions, .. } = &mut self.keys;
        let admitting = Admitting { rules, now: self.head.time, cutoff, permissions };
        let allowances = Allowances(&self.customers.allowances, self.exchange.program_time());
        let names = self.order_times.names();
        let (slow, ops) = (&self.slow, sorted.end.ops as usize);
        let shared =
            &Shared { requests, ops, admitting, allowances, slow, markets, last_id, names };
        let state = sessions.iter_mut().zip(self.streams.iter_mut()).zip(self.leases.iter_mut());
        let state = state.zip(self.names.iter_mut());
        let outputs = to.events.iter_mut().zip(to.answers.iter_mut());
        let runs =
            self.exchange.acceptors().zip(state).zip(outputs).map(
                |((exchange, (((sessions, streams), leases), names)), (events, answers))| {
                    ShardRun { shared, exchange, sessions, streams, leases, names, events, answers }
                },
            );
        let workers = self.workers.for_operations(ops);
        workers.each(runs.zip(sorted.lists.iter()), |(run, list)| run.run(list));
    }

    fn encode(&mut self, ops: usize, held_before: usize, staging: &mut Staging) {
        let _stage = kestrel_workers::path::stage("encode");
        let Staging { events, answers, resumed, held, updates, parked, ordinals, .. } = staging;
        for (account, id) in self.exchange.held_orders(held_before) {
            held[account].push(id);
        }
        let inputs = events.iter_mut().zip(answers.iter_mut().zip(resumed.iter_mut()));
        let outputs = updates.iter_mut().zip(held.iter_mut().zip(self.outbox.held.iter_mut()));
        let shards = self.exchange.finishers().zip(inputs.zip(outputs));
        let updates =
            self.workers.for_operations(ops / 4).map(shards, |(exchange, (inputs, outputs))| {
                let ((raw, (answers, resumed)), (updates, (held, results))) = (inputs, outputs);
                let (events, added) = (&raw.events[..], exchange.run());
                let earlier = results.left().len();
                let encoder = Encoder {
                    events,
                    start: 0,
                    added,
                    parked,
                    ordinals,
                    results,
                    earlier,
                    held,
                    updates,
                };
                encoder.run([answers, resumed]);
                raw.events.clear();
                held.clear();
                updates.take()
            });
        let strands = Strands { updates, unusual: parked.take_events(), ..Strands::default() };
        self.outbox.put_out_strands(self.head.id.next(), strands, self.exchange.rules());
    }

    /// How often the books have been filed before the end of a piece, which threads can seldom share. For tests.
    pub fn early_filings(&self) -> u64 {
        self.exchange.early_filings()
    }

    /// What the shards have left to the matching thread so far. For tests.
    pub fn parked_counts(&self) -> ParkedCounts {
        self.staging.as_ref().map(|it| it.counts).unwrap_or_default()
    }

    /// How many operations have run inside shards, where threads can share them. For tests.
    pub fn staged_ops(&self) -> u64 {
        self.staged_ops
    }
}
