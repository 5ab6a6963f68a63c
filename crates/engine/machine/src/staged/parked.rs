//! The requests that their shards could not finish. They run in the order of the log, after all the others
//! have been accepted, so their updates are set aside until the merge reaches them.

use super::{Staging, accepted, after, with_ordinal};
use crate::queue::UpdateQueue;
use crate::requests::Preparing;
use crate::{Machine, waiting::Waiting};
use kestrel_exchange::{At, Exchange, Foresight, LookAhead, Output, Sharded};
use kestrel_types::*;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct ParkedOutput {
    aside: Waiting,
    /// For each request, how many of those updates it has made, or that it has not run.
    requests: VecDeque<(usize, Option<NotRun>)>,
}

/// Brings the exchange to each operation's place in the log.
struct InPlace<'a> {
    ahead: LookAhead<'a>,
    at: At,
    events: &'a mut Sharded<Output>,
}

impl Preparing for InPlace<'_> {
    fn prepare(&mut self, exchange: &mut Exchange, account: AccountId, op: &Op) {
        exchange.look_ahead(&mut self.ahead);
        exchange.prepare_for(account, op, self.at, self.events);
        self.at = after(self.at, op);
    }

    fn skip(&mut self, ops: &[Op]) {
        self.ahead.skip(ops.len());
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
        let Staging { events, answers, parked, ordinals, .. } = to;
        let mut all = Vec::from_iter(answers.iter_mut().flat_map(|it| it.parked.drain(..)));
        all.sort_unstable_by_key(|(start, _)| start.requests);
        parked.aside.has_all = true;
        std::mem::swap(&mut self.outbox.waiting, &mut parked.aside);
        let in_turn = all.iter().map(|it| &requests[it.0.requests as usize]);
        let foresight =
            Foresight::from_iter(in_turn.flat_map(|it| it.ops.iter().map(|op| (it.account, op))));
        let place = &mut InPlace { ahead: foresight.start(), at: At::default(), events };
        place.ahead.may_hold = true;
        for (at, &(start, admitted)) in all.iter().enumerate() {
            self.prefetch_requests(|ahead| {
                Some(&requests[all.get(at + ahead)?.0.requests as usize])
            });
            let request = &requests[start.requests as usize];
            let (before, ran) = (self.outbox.waiting.queue.updates().len(), self.ordinal);
            place.at = start.at(last_id);
            match admitted {
                Some(admitted) => self.run_admitted(request, admitted, place),
                None => self.run_request(request, place),
            }
            let Waiting { queue, not_run, .. } = &mut self.outbox.waiting;
            debug_assert!(
                (queue.updates().range(before..))
                    .filter_map(|it| it.head)
                    .all(|head| may_tell(request, head.account)),
                "{request:?} has affected another account"
            );
            ordinals.refused.extend((self.ordinal == ran).then_some(start.requests));
            parked.requests.push_back((queue.updates().len() - before, not_run.pop()));
        }
        std::mem::swap(&mut self.outbox.waiting, &mut parked.aside);
    }

    /// Puts out what the next parked request has made. Its shard may have `begun` its answer.
    pub(super) fn merge_parked(
        &mut self,
        mut begun: Option<&mut UpdateQueue>,
        ParkedOutput { aside, requests }: &mut ParkedOutput,
        held: &[OrderId],
        ordinal: u32,
    ) {
        let (updates, not_run) = requests.pop_front().expect("each has run");
        not_run.inspect(|not_run| self.outbox.tell_not_run(*not_run));
        for _ in 0..updates {
            let update = aside.queue.pop();
            let head = with_ordinal(update.head.expect("it is no run"), |_| ordinal);
            let ids = aside.queue.events_of_next(update.parts).filter_map(accepted);
            let turns = ids.filter(|id| held.binary_search(id).is_ok()).count() as u32;
            let rest = (&mut aside.queue, update.parts);
            match begun.take_if(|_| head.answer.is_some()) {
                Some(queue) => {
                    let first = queue.pop();
                    self.outbox.append(head, first.turns + turns, [(queue, first.parts), rest]);
                }
                None => self.outbox.append(head, turns, [rest]),
            }
        }
    }
}
