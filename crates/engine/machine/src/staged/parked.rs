//! The requests that their shards could not finish. They run in the order of the log, after all the others
//! have been accepted, so their updates are set aside until the merge reaches them.

use super::shard::{ShardRun, Shared};
use super::{Staging, accepted, after, with_ordinal};
use crate::allowance::Allowances;
use crate::queue::UpdateQueue;
use crate::requests::Preparing;
use crate::sessions::Admitting;
use crate::{Machine, keys::Keys, waiting::Waiting};
use kestrel_exchange::{At, Exchange, Foresight, Output, Sharded};
use kestrel_types::*;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct ParkedOutput {
    aside: Waiting,
    /// For each request, how many of those updates it has made.
    requests: VecDeque<usize>,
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
}

/// Neither the venue nor a program has requests in a section, so their updates keep the order of the log.
fn may_tell(request: &Request, account: AccountId) -> bool {
    let manages = |op: &Op| matches!(op, Op::Manage { program, .. } if *program == account);
    [request.account, AccountId::VENUE].contains(&account) || request.ops.iter().any(manages)
}

impl Machine {
    #[inline(never)]
    pub(super) fn run_parked(&mut self, requests: &[Request], last_id: OrderId, to: &mut Staging) {
        let Staging { events, answers, resumed, parked, .. } = to;
        resumed.iter_mut().for_each(|it| it.clear());
        let mut all = Vec::from_iter(answers.iter_mut().flat_map(|it| it.parked.drain(..)));
        all.sort_by_key(|(start, _)| start.requests);
        parked.aside.has_all = true;
        std::mem::swap(&mut self.outbox.waiting, &mut parked.aside);
        let in_turn = all.iter().map(|it| &requests[it.0.requests as usize]);
        let foresight =
            Foresight::from_iter(in_turn.flat_map(|it| it.ops.iter().map(|op| (it.account, op))));
        // A shard could not load what later requests need of the others.
        let nothing = Foresight::default();
        let (mut ahead, mut blind) = (foresight.start(), nothing.start());
        ahead.may_hold = true;
        let (rules, markets) = (self.rules(), self.exchange.market_count());
        for (at, &(start, admitted)) in all.iter().enumerate() {
            self.prefetch_requests(|ahead| {
                Some(&requests[all.get(at + ahead)?.0.requests as usize])
            });
            let request = &requests[start.requests as usize];
            let account = request.account;
            request.ops.iter().for_each(|_| self.exchange.look_ahead(&mut ahead));
            let resume = || {
                let Keys { sessions, cutoff, permissions, .. } = &mut self.keys;
                let admitting = Admitting { rules, now: self.head.time, cutoff, permissions };
                let allowances =
                    Allowances(&self.customers.allowances, self.exchange.program_time());
                let run = ShardRun {
                    shared: &Shared { requests, admitting, allowances, markets, last_id },
                    exchange: self.exchange.resume(account),
                    sessions: &mut sessions[account],
                    streams: &mut self.streams[account],
                    leases: &mut self.leases[account],
                    events: &mut events[account],
                    answers: &mut resumed[account],
                };
                run.resume(account, start, &mut blind)
            };
            let Some(admitted) = admitted.or_else(resume) else { continue };
            let before = self.outbox.waiting.queue.updates().len();
            let debit = match request.ops.get(admitted.ops_done) {
                Some(Op::Call(call)) => Some(self.slow.escrow_for(account, call, &self.exchange)),
                _ => None,
            };
            let place = &mut InPlace { at: start.at(last_id), debit, events };
            self.run_admitted(request, admitted, place);
            let queue = &self.outbox.waiting.queue;
            debug_assert!(
                (queue.updates().range(before..))
                    .filter_map(|it| it.head)
                    .all(|head| may_tell(request, head.account)),
                "{request:?} has affected another account"
            );
            parked.requests.push_back(queue.updates().len() - before);
        }
        std::mem::swap(&mut self.outbox.waiting, &mut parked.aside);
    }

    /// Puts out what the next parked request has made. Its shard has `begun` its answer.
    pub(super) fn merge_parked(
        &mut self,
        begun: &mut UpdateQueue,
        ParkedOutput { aside, requests }: &mut ParkedOutput,
        held: &[OrderId],
        ordinal: u32,
    ) {
        for _ in 0..requests.pop_front().expect("each has run") {
            let update = aside.queue.pop();
            let head = with_ordinal(update.head.expect("it is no run"), |_| ordinal);
            let ids = aside.queue.events_of_next(update.parts).filter_map(accepted);
            let turns = ids.filter(|id| held.binary_search(id).is_ok()).count() as u32;
            let rest = (&mut aside.queue, update.parts);
            match head.answer {
                Some(_) => {
                    let first = begun.pop();
                    self.outbox.append(head, first.turns + turns, [(begun, first.parts), rest]);
                }
                None => self.outbox.append(head, turns, [rest]),
            }
        }
    }
}
