//! One shard's part of the stages: admitting and accepting its requests, and encoding their answers.

use super::{Ordinals, accepted, after};
use crate::allowance::Allowances;
use crate::decoding::{ShardList, Start};
use crate::queue::{Part, UpdateQueue};
use crate::requests::{Admitted, echo_if_rejected, is_live, prefetch_boxes, prefetch_ops};
use crate::sessions::{Admission, Admitting, PREFETCH_AHEAD, Sessions};
use crate::{
    keys::trades,
    leases::Leases,
    numbering::{Numbering, likely_ids, succession},
    streams::ShardStreams,
};
use foldhash::HashSet;
use kestrel_exchange::{Accepting, At, LookAhead, Output, claim_appends, prefetch, prefetch_line};
use kestrel_types::*;
use std::collections::VecDeque;

/// What a shard has done with a request.
#[derive(Clone, Copy)]
pub(super) enum Outcome {
    /// Its answer is final, and the next so many bytes of those that are packed.
    Packed(u32),
    Answered,
    NotRun,
    Skipped,
    /// It has admitted it, and answered the operations before the one that parked its account.
    Begun,
    /// Its account was parked already.
    Parked,
}

/// What a shard leaves for the later stages.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Answers {
    outcomes: Vec<Outcome>,
    /// How many of those have been taken, and how many of the packed bytes.
    taken: (usize, usize),
    /// Each answer that it has begun, with where its events end. Its ordinal is its request's place.
    heads: Vec<(UpdateHead, usize)>,
    /// Those of them that are final, and the others.
    packed: codec::Packer<Update>,
    pub unfinished: UpdateQueue,
    pub not_run: VecDeque<NotRun>,
    /// The places of the requests that it has not admitted.
    pub refused: Vec<u32>,
    pub parked: Vec<(Start, Option<Admitted>)>,
    parked_accounts: HashSet<AccountId>,
    numbering: Numbering,
    ops: u64,
}

/// What all shards read.
pub(super) struct Shared<'a> {
    pub requests: &'a [Request],
    pub admitting: Admitting<'a>,
    pub allowances: Allowances<'a>,
    pub markets: usize,
    /// The last order id before the section.
    pub last_id: OrderId,
}

/// All that one shard may change.
pub(super) struct ShardRun<'a> {
    pub shared: &'a Shared<'a>,
    pub exchange: Accepting<'a>,
    pub sessions: &'a mut Sessions,
    pub streams: &'a mut ShardStreams,
    pub leases: &'a mut Leases,
    pub events: &'a mut Output,
    pub answers: &'a mut Answers,
}

impl ShardRun<'_> {
    pub fn run(mut self, list: &ShardList) {
        self.answers.clear();
        if list.requests.is_empty() {
            return;
        }
        let mut ahead = list.foresight.start();
        let lead = 2 * PREFETCH_AHEAD[0];
        for far in 0..list.requests.len() + lead {
            let later = |distance: usize| list.requests.get((far + distance).wrapping_sub(lead));
            prefetch_line(list.requests.as_ptr().wrapping_add(far + lead).cast());
            self.prefetch(later);
            if let Some(&(account, start)) = later(0) {
                let outcome = if self.answers.parked_accounts.contains(&account) {
                    ahead.skip(self.shared.requests[start.requests as usize].ops.len());
                    self.answers.parked.push((start, None));
                    Outcome::Parked
                } else {
                    self.run_request(account, start, &mut ahead)
                };
                if matches!(outcome, Outcome::Begun) {
                    self.answers.parked_accounts.insert(account);
                }
                self.answers.outcomes.push(outcome);
                claim_appends(&self.answers.outcomes, 1);
                claim_appends(&self.answers.heads, 1);
            }
        }
        self.answers.parked_accounts.clear();
    }

    /// Runs a request that has waited behind a parked one. Says how far it got, if it parks too.
    #[inline(always)]
    pub fn resume(
        mut self,
        account: AccountId,
        start: Start,
        ahead: &mut LookAhead,
    ) -> Option<Admitted> {
        let outcome = self.run_request(account, start, ahead);
        self.answers.outcomes.push(outcome);
        self.answers.parked.pop()?.1
    }

    #[inline(always)]
    fn prefetch<'a>(&self, later: impl Fn(usize) -> Option<&'a (AccountId, Start)>) {
        let request = |start: &Start| &self.shared.requests[start.requests as usize];
        later(2 * PREFETCH_AHEAD[0]).inspect(|(_, start)| prefetch(request(start)));
        for (step, distance) in PREFETCH_AHEAD.into_iter().enumerate() {
            later(distance).inspect(|(account, _)| self.sessions.prefetch(*account, step));
        }
        if let Some((account, start)) = later(PREFETCH_AHEAD[1]) {
            self.streams.prefetch(*account);
            prefetch_ops(request(start));
        }
        if let Some((account, start)) = later(1) {
            prefetch_boxes(request(start));
            if self.sessions.expects_address(*account) {
                let ids = likely_ids(request(start), self.streams.next(*account));
                ids.for_each(|id| self.exchange.expect_name(*account, id));
            }
        }
    }

    #[inline(always)]
    fn run_request(&mut self, account: AccountId, start: Start, ahead: &mut LookAhead) -> Outcome {
        let Shared { requests, admitting, allowances, last_id, .. } = self.shared;
        let request = &requests[start.requests as usize];
        let due = self.streams.next(account);
        let has_memo_left = || allowances.has_memo_left(self.exchange.head_of(account));
        let admission = self.sessions.admit(request, due, self.leases, admitting, has_memo_left);
        let mut admitted = match admission {
            Admission::Run(slot, ahead_until) => Admitted { slot, ahead_until, due, ops_done: 0 },
            refusal => {
                ahead.skip(request.ops.len());
                self.answers.refused.push(start.requests);
                let Admission::NotRun(not_run) = refusal else { return Outcome::Skipped };
                self.answers.not_run.push_back(not_run);
                return Outcome::NotRun;
            }
        };
        let is_connected = self.leases.note_request(request, admitting.rules);
        let (role, is_address) = self.sessions.signer(admitted.slot);
        let is_usual = admitted.ahead_until.is_none()
            && trades(role)
            && is_connected
            && is_live(request, admitting.rules, admitting.now)
            && !self.exchange.owes(account);
        if is_usual {
            let numbers = is_address.then_some(due);
            admitted.ops_done = self.run_ops(request, start.at(*last_id), numbers, ahead);
        } else {
            ahead.skip(request.ops.len());
        }
        let answer = Some(Answer { id: request.id, ordinal: start.requests });
        self.answers
            .heads
            .push((UpdateHead { account, seq: due, answer }, self.events.events.len()));
        self.answers.ops += admitted.ops_done as u64;
        if is_usual && admitted.ops_done == request.ops.len() {
            self.streams.advance(account);
            return Outcome::Answered;
        }
        self.answers.parked.push((start, Some(admitted)));
        Outcome::Begun
    }

    /// Runs operations until one needs more than the shard, and says how many.
    #[inline(always)]
    fn run_ops(
        &mut self,
        request: &Request,
        mut at: At,
        numbers: Option<UpdateSeq>,
        ahead: &mut LookAhead,
    ) -> usize {
        let (account, &Shared { markets, admitting, .. }) = (request.account, self.shared);
        for (done, op) in request.ops.iter().enumerate() {
            self.exchange.look_ahead(ahead);
            let op = self.answers.numbering.op(op, done, numbers);
            let hands_on = succession(&request.ops, done, numbers).is_some()
                && self.exchange.has_brackets(account);
            if !hands_on && self.exchange.accept(account, op, at, self.events) {
                echo_if_rejected(account, op, self.events);
            } else if let Op::Disconnect { seq: 0, .. } = op
                && admitting.rules.ties_actions_to_leases()
            {
                self.events.events.push((account, Event::Done));
            } else if let Op::CancelOnDisconnect(lease) = op
                && self.leases.has_room_for(request, lease.as_deref(), markets)
                && self.leases.set(request, lease.as_deref(), markets, admitting.now).is_ok()
            {
                self.events.events.push((account, Event::Done));
            } else {
                ahead.skip(request.ops.len() - done - 1);
                return done;
            }
            at = after(at, op);
        }
        request.ops.len()
    }
}

impl Answers {
    pub fn clear(&mut self) {
        self.outcomes.clear();
        self.packed.clear();
        self.taken = (0, 0);
    }

    /// The operations that it has run since it was last asked.
    pub fn take_count(&mut self) -> u64 {
        std::mem::take(&mut self.ops)
    }

    /// Takes the events, once the books have had their say. It encodes all but the results of `held`
    /// orders. It goes on from `start`, and puts each of `later_added` after the event at its place.
    pub fn encode(
        &mut self,
        raw: &Output,
        (start, later_added): &mut (usize, &[(usize, Event)]),
        mut held: &[OrderId],
        ordinals: &Ordinals,
    ) {
        let begun =
            self.outcomes.iter_mut().filter(|it| matches!(it, Outcome::Answered | Outcome::Begun));
        for (outcome, (head, end)) in begun.zip(self.heads.drain(..)) {
            let start = std::mem::replace(start, end);
            let (head, events) = (ordinals.apply(head), &raw.events[start..end]);
            let count = later_added.iter().take_while(|it| it.0 < end).count();
            let added = later_added.split_off(..count).expect("they were counted");
            let each = |visit: &mut dyn FnMut(&Event)| {
                let mut added = added.iter().peekable();
                for (at, (_, event)) in (start..).zip(events) {
                    visit(event);
                    added.next_if(|it| it.0 == at).inspect(|it| visit(&it.1));
                }
            };
            let (mut before, is_whole) = (held, matches!(outcome, Outcome::Answered));
            if is_whole && !events.iter().any(|it| is_held(&it.1, &mut held)) {
                let size = self.packed.size();
                self.packed.push_with(|out| {
                    codec::encode_into(&(head, events.len() + count), out);
                    each(&mut |event| codec::encode_into(event, out));
                });
                claim_appends(self.packed.bytes(), self.packed.size() - size);
                *outcome = Outcome::Packed((self.packed.size() - size) as u32);
            } else {
                let mut turns = 0;
                each(&mut |event| {
                    if is_held(event, &mut before) {
                        turns += 1;
                        self.unfinished.push(Part::Event(event.clone()));
                    } else if let Event::FilledSoFar(_) = event {
                        // A turn may have to go behind it.
                        self.unfinished.push(Part::Event(event.clone()));
                    } else {
                        self.unfinished.encode(1, |out| codec::encode_into(event, out));
                    }
                });
                self.unfinished.end_update(head, turns);
                held = before;
            }
        }
    }

    /// Passes the next request if it has waited behind a parked one.
    #[inline(always)]
    pub fn passes_parked(&mut self) -> bool {
        let is_parked = matches!(self.outcomes[self.taken.0], Outcome::Parked);
        self.taken.0 += usize::from(is_parked);
        is_parked
    }

    /// The next request's outcome, with its update if that is packed. Another core may have written them.
    #[inline(always)]
    pub fn next_outcome(&mut self) -> (Outcome, &[u8]) {
        let (outcome, start) = (self.outcomes[self.taken.0], self.taken.1);
        prefetch_line(self.outcomes.as_ptr().wrapping_add(self.taken.0 + 8).cast());
        prefetch_line(self.packed.bytes().as_ptr().wrapping_add(start + 192));
        let size = if let Outcome::Packed(size) = outcome { size as usize } else { 0 };
        self.taken = (self.taken.0 + 1, start + size);
        (outcome, &self.packed.bytes()[start..start + size])
    }
}

/// Whether an event is the result of one of these orders. Drops that order, and all lower ones.
#[inline(always)]
fn is_held(event: &Event, held: &mut &[OrderId]) -> bool {
    let Some(id) = accepted(event) else { return false };
    let reached = held.iter().take_while(|it| **it <= id).count();
    held.split_off(..reached).is_some_and(|reached| reached.last() == Some(&id))
}
