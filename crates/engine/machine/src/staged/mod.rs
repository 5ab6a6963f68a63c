//! Runs requests that cannot affect each other's accounts in stages, on all the workers.
//!
//! 1. Each shard of accounts admits its requests and accepts their orders. Whatever it cannot decide
//!    alone *parks* that account.
//! 2. The parked requests run one after another, by the same code as without stages. An account's later
//!    requests go back to its shard.
//! 3. The exchange files the accepted orders in their books.
//! 4. Each shard encodes its answers.
//! 5. The answers are merged in the order of the log.
//!
//! The output is that of running every request in turn, byte for byte. It has to be: what parks depends
//! on caches, and replicas compare digests of their feeds.

mod parked;
mod shard;

use crate::allowance::Allowances;
use crate::decoding::{Sorted, Start};
use crate::sessions::Admitting;
use crate::{Machine, keys::Keys};
use kestrel_exchange::{At, Output, Sharded};
use kestrel_types::*;
use parked::ParkedOutput;
use shard::{Answers, Outcome, ShardRun, Shared};

/// The memory that the stages reuse. It holds nothing between sections.
#[derive(Default)]
pub(crate) struct Staging {
    events: Sharded<Output>,
    answers: Sharded<Answers>,
    /// Those to the requests that waited behind a parked one.
    resumed: Sharded<Answers>,
    /// The section's held orders, in rising order.
    held: Sharded<Vec<OrderId>>,
    parked: ParkedOutput,
    ordinals: Ordinals,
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

    /// For a head that has its request's place instead.
    #[inline(always)]
    fn apply(&self, head: UpdateHead) -> UpdateHead {
        with_ordinal(head, |place| self.of(place))
    }
}

#[inline(always)]
fn with_ordinal(head: UpdateHead, new: impl FnOnce(u32) -> u32) -> UpdateHead {
    UpdateHead { answer: head.answer.map(|it| Answer { ordinal: new(it.ordinal), ..it }), ..head }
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

/// The order that an event is the result of, if that could be held.
fn accepted(event: &Event) -> Option<OrderId> {
    match event {
        Event::Placed { order_id, .. } | Event::Replaced { order_id, .. } => Some(*order_id),
        _ => None,
    }
}

impl Machine {
    /// False if the exchange cannot take them in stages now. Nothing has run then.
    pub(crate) fn run_in_stages(&mut self, requests: &[Request], sorted: &Sorted) -> bool {
        let (last_id, held_before) = (self.exchange.last_order(), self.exchange.turns_left());
        let foresights = sorted.lists.iter().map(|list| &list.foresight);
        if !self.exchange.begin_piece(sorted.end.order_ids.into(), foresights) {
            return false;
        }
        let mut staging = self.staging.take().unwrap_or_default();
        staging.ordinals.first = self.ordinal;
        staging.ordinals.refused.clear();
        self.accept(requests, sorted, last_id, &mut staging);
        self.run_parked(requests, last_id, &mut staging);
        let Staging { events, answers, resumed, held, ordinals, .. } = &mut *staging;
        for answers in answers.iter_mut().chain(resumed.iter_mut()) {
            ordinals.refused.append(&mut answers.refused);
            self.staged_ops += answers.take_count();
        }
        ordinals.refused.sort_unstable();
        self.ordinal = ordinals.of(sorted.end.requests);
        self.exchange.file_piece(events);
        for (account, id) in self.exchange.held_orders(held_before) {
            held[account].push(id);
        }
        let answers = answers.iter_mut().zip(resumed.iter_mut());
        let shards = self.exchange.finishers().zip(answers).zip(events.iter_mut().zip(held.iter()));
        let workers = self.workers.for_operations(sorted.end.ops as usize / 4);
        workers.each(shards, |((exchange, (answers, resumed)), (raw, held))| {
            let mut left = (0, exchange.run());
            answers.encode(raw, &mut left, held, ordinals);
            resumed.encode(raw, &mut left, held, ordinals);
            raw.events.clear();
        });
        self.merge(sorted, &mut staging);
        staging.held.iter_mut().for_each(Vec::clear);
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
        let (rules, markets) = (self.rules(), self.exchange.market_count());
        let Keys { sessions, cutoff, permissions, .. } = &mut self.keys;
        let admitting = Admitting { rules, now: self.head.time, cutoff, permissions };
        let allowances = Allowances(&self.customers.allowances, self.exchange.program_time());
        let shared = &Shared { requests, admitting, allowances, markets, last_id };
        let state = sessions.iter_mut().zip(self.streams.iter_mut()).zip(self.leases.iter_mut());
        let outputs = to.events.iter_mut().zip(to.answers.iter_mut());
        let runs = self.exchange.acceptors().zip(state).zip(outputs).map(
            |((exchange, ((sessions, streams), leases)), (events, answers))| ShardRun {
                shared,
                exchange,
                sessions,
                streams,
                leases,
                events,
                answers,
            },
        );
        let workers = self.workers.for_operations(sorted.end.ops as usize);
        workers.each(runs.zip(sorted.lists.iter()), |(run, list)| run.run(list));
    }

    #[inline(never)]
    fn merge(
        &mut self,
        sorted: &Sorted,
        Staging { answers, resumed, held, parked, ordinals, .. }: &mut Staging,
    ) {
        for (&account, place) in sorted.accounts.iter().zip(0..) {
            let answers = match answers[account].passes_parked() {
                true => &mut resumed[account],
                false => &mut answers[account],
            };
            match answers.next_outcome() {
                (Outcome::Packed(_), update) => self.outbox.append_packed(account, update),
                (Outcome::Answered, _) => {
                    let update = answers.unfinished.pop();
                    let head = update.head.expect("it is no run");
                    self.outbox.append(
                        head,
                        update.turns,
                        [(&mut answers.unfinished, update.parts)],
                    );
                }
                (Outcome::NotRun, _) => {
                    self.tell_not_run(answers.not_run.pop_front().expect("each is listed"))
                }
                (Outcome::Skipped, _) => {}
                (Outcome::Parked, _) => unreachable!("it has been resumed"),
                (Outcome::Begun, _) => {
                    let begun = &mut answers.unfinished;
                    self.merge_parked(begun, parked, &held[account], ordinals.of(place));
                }
            }
        }
    }

    /// How often the books have been filed before the end of a piece, which threads can seldom share. For tests.
    pub fn early_filings(&self) -> u64 {
        self.exchange.early_filings()
    }

    /// How many operations have run inside shards, where threads can share them. For tests.
    pub fn staged_ops(&self) -> u64 {
        self.staged_ops
    }
}
