//! The requests that their shards could not finish. They run in the order of the log, after all the others
//! have been accepted, so their updates are set aside until their shards encode them.

use super::shard::{Left, ShardRun, Shared};
use super::{Staging, after};
use crate::allowance::Allowances;
use crate::outbox::Told;
use crate::piece::{Piece, Run};
use crate::requests::Preparing;
use crate::sessions::Admitting;
use crate::{Machine, keys::Keys};
use kestrel_exchange::{At, Exchange, Foresight, Output, Sharded};
use kestrel_types::*;
use std::ops::Range;

/// Counts of requests. They differ between replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ParkedCounts {
    /// The calls whose accounts went on without them.
    pub calls: u64,
    /// Those that waited behind a parked one.
    pub resumed: u64,
}

#[derive(Default)]
pub(super) struct ParkedOutput {
    /// It has one answer for each request.
    aside: Piece,
    requests: Vec<Parked>,
}

/// Where a request's updates are among those set aside.
struct Parked {
    place: u32,
    events: Range<usize>,
    first_number: usize,
}

impl ParkedOutput {
    /// Goes through what the request at a place has made. Its answer lacks what its shard has begun it with.
    pub fn each_update<'a>(
        &'a self,
        place: u32,
        mut each: impl FnMut(UpdateHead, &mut dyn Iterator<Item = &'a Event>),
    ) {
        let at = self.requests.binary_search_by_key(&place, |it| it.place).expect("it has run");
        let Parked { events: ref all, first_number, .. } = self.requests[at];
        let (Piece { raw, answers, numbers }, mut number) = (&self.aside, first_number);
        let (head, span) = &answers[at];
        for run in [
            Run::Alone(&raw.events[all.start..span.start], None),
            Run::Answer(head, &raw.events[span.clone()]),
            Run::Alone(&raw.events[span.start..all.end], Some(head.account)),
        ] {
            if let Run::Answer(..) = run {
                each(*head, &mut run.events().map(|it| &it.1));
                continue;
            }
            for (account, event) in run.events() {
                let head = UpdateHead { account: *account, seq: numbers[number], answer: None };
                each(head, &mut std::iter::once(event));
                number += 1;
            }
        }
    }

    /// Leaves it empty.
    pub fn take_events(&mut self) -> Vec<Told> {
        self.requests.clear();
        self.aside.answers.clear();
        self.aside.numbers.clear();
        std::mem::take(&mut self.aside.raw.events)
    }
}

/// Brings the exchange to each operation's place in the log.
struct InPlace<'a> {
    at: At,
    /// The most margin that the next one takes, if that is known.
    debit: Option<Atoms>,
    events: &'a mut Sharded<Output>,
}

impl Preparing for InPlace<'_> {
    fn prepare(&mut self, exchange: &mut Exchange, account: AccountId, op: &Op) {
        exchange.prepare_for(account, (op, self.debit.take()), self.at, self.events);
        self.at = after(self.at, op);
    }

    fn skip(&mut self, ops: &[Op]) {
        self.at = ops.iter().fold(self.at, after);
    }

    fn last_order(&self, _: &Exchange) -> OrderId {
        self.at.last_id
    }
}

/// Neither the venue nor a program has requests in a section, so their updates keep the order of the log.
fn may_tell(request: &Request, account: AccountId) -> bool {
    let manages = |op: &Op| matches!(op, Op::Manage { program, .. } if *program == account);
    [request.account, AccountId::VENUE].contains(&account) || request.ops.iter().any(manages)
}

impl Machine {
    #[inline(never)]
    pub(super) fn run_parked(
        &mut self,
        (requests, ops): (&[Request], usize),
        last_id: OrderId,
        to: &mut Staging,
    ) {
        let _stage = kestrel_workers::path::stage("parked");
        let Staging { events, answers, resumed, parked, counts, .. } = to;
        let mut all = Vec::from_iter(answers.iter_mut().flat_map(|it| it.parked.drain(..)));
        all.sort_by_key(|(start, _)| start.requests);
        self.outbox.swap_open(&mut parked.aside);
        let in_turn = all.iter().map(|it| &requests[it.0.requests as usize]);
        let foresight =
            Foresight::from_iter(in_turn.flat_map(|it| it.ops.iter().map(|op| (it.account, op))));
        // A shard could not load what later requests need of the others.
        let nothing = Foresight::default();
        let (mut ahead, mut blind) = (foresight.start(), nothing.start());
        ahead.may_hold = true;
        let (rules, markets) = (self.rules(), self.exchange.market_count());
        let names = self.order_times.names();
        for (at, &(start, left)) in all.iter().enumerate() {
            self.prefetch_requests(|ahead| {
                Some(&requests[all.get(at + ahead)?.0.requests as usize])
            });
            let request = &requests[start.requests as usize];
            let account = request.account;
            request.ops.iter().for_each(|_| self.exchange.look_ahead(&mut ahead));
            let mut resume = || {
                counts.resumed += 1;
                let Keys { sessions, cutoff, permissions, .. } = &mut self.keys;
                let admitting = Admitting { rules, now: self.head.time, cutoff, permissions };
                let allowances =
                    Allowances(&self.customers.allowances, self.exchange.program_time());
                let slow = &self.slow;
                let mut run = ShardRun {
                    shared: &Shared {
                        requests,
                        ops,
                        admitting,
                        allowances,
                        slow,
                        markets,
                        last_id,
                        names,
                    },
                    exchange: self.exchange.resume(account),
                    sessions: &mut sessions[account],
                    streams: &mut self.streams[account],
                    leases: &mut self.leases[account],
                    names: &mut self.names[account],
                    events: &mut events[account],
                    answers: &mut resumed[account],
                };
                run.run_request(account, start, &mut blind)
            };
            let left = if let Left::Whole = left { resume() } else { Some(left) };
            let (first, first_number) =
                (self.outbox.open.raw.events.len(), self.outbox.open.numbers.len());
            match left {
                None | Some(Left::Whole) => continue,
                Some(Left::Call(seq, role)) => {
                    counts.calls += 1;
                    self.answer_call(request, seq, role)
                }
                Some(Left::Rest(admitted)) => {
                    let debit = match request.ops.get(admitted.ops_done) {
                        Some(Op::Call(call)) => {
                            Some(self.slow.escrow_for(account, call, &self.exchange))
                        }
                        _ => None,
                    };
                    let place = &mut InPlace { at: start.at(last_id), debit, events };
                    self.run_admitted(request, admitted, place);
                }
            }
            let told = &self.outbox.open.raw.events;
            debug_assert!(
                told[first..].iter().all(|it| may_tell(request, it.0)),
                "{request:?} has affected another account"
            );
            let (place, events) = (start.requests, first..told.len());
            parked.requests.push(Parked { place, events, first_number });
        }
        self.outbox.swap_open(&mut parked.aside);
    }

    /// Finishes a request that its shard has [left](Left::Call) only to queue.
    fn answer_call(&mut self, request: &Request, seq: UpdateSeq, role: Option<Role>) {
        let account = request.account;
        if let Err(reason) = self.queue_call(request, &request.ops[0], role) {
            self.emit(account, Event::Rejected { client_id: None, reason });
        }
        // Its shard's encoder knows the ordinal.
        let answer = Some(Answer { id: request.id, ordinal: 0 });
        self.outbox.answer_as(UpdateHead { account, seq, answer });
    }
}
