//! One shard's part of the stages: admitting and accepting its requests.

use super::after;
use crate::allowance::Allowances;
use crate::decoding::{ShardList, Start};
use crate::requests::{Admitted, echo_if_rejected, is_live, prefetch_boxes, prefetch_ops};
use crate::sessions::{Admission, Admitting, PREFETCH_AHEAD, Sessions};
use crate::{
    keys::{permits, trades},
    leases::{Leases, Standing},
    names::{NameBook, renames},
    numbering::{Ids, Numbering, succession},
    streams::ShardStreams,
};
use foldhash::HashSet;
use kestrel_exchange::{Accepting, At, LookAhead, Output, claim_appends, prefetch, prefetch_line};
use kestrel_slow_lane::SlowLane;
use kestrel_types::*;

/// An answer that a shard has begun.
pub(super) struct Begun {
    pub account: AccountId,
    pub id: RequestId,
    pub expires: Option<Millis>,
    /// Its request's in the section.
    pub place: u32,
    /// The last order id before its request.
    pub last_id: OrderId,
    /// Its number, unless its account is parked.
    pub seq: UpdateSeq,
    /// Where its events end.
    pub end: usize,
    /// Whether it lacks the operations that were left to the matching thread.
    pub is_parked: bool,
}

/// What is left of a request for the matching thread.
#[derive(Clone, Copy)]
pub(super) enum Left {
    /// All of it, since its account was parked.
    Whole,
    /// The operations from one that parks its account.
    Rest(Admitted),
    /// Queueing its lone call, whose answer has this number. The margin is set aside, so its account goes on.
    Call(UpdateSeq, Option<Role>),
}

/// What a shard leaves for the later stages.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct Answers {
    pub begun: Vec<Begun>,
    /// Each with its request's place.
    pub not_run: Vec<(u32, NotRun)>,
    /// The places of the requests that it has not admitted.
    pub refused: Vec<u32>,
    pub parked: Vec<(Start, Left)>,
    parked_accounts: HashSet<AccountId>,
    numbering: Numbering,
    ops: u64,
}

/// What all shards read.
pub(super) struct Shared<'a> {
    pub requests: &'a [Request],
    /// How many operations those have.
    pub ops: usize,
    pub admitting: Admitting<'a>,
    pub allowances: Allowances<'a>,
    pub slow: &'a SlowLane,
    pub markets: usize,
    /// The last order id before the section.
    pub last_id: OrderId,
    pub names: Option<OrderNames>,
}

impl Shared<'_> {
    #[inline(always)]
    fn ids_for(&self, start: Start, due: UpdateSeq) -> Ids {
        Ids::new(self.names, start.at(self.last_id).last_id, due)
    }
}

/// All that one shard may change.
pub(super) struct ShardRun<'a> {
    pub shared: &'a Shared<'a>,
    pub exchange: Accepting<'a>,
    pub sessions: &'a mut Sessions,
    pub streams: &'a mut ShardStreams,
    pub leases: &'a mut Leases,
    pub names: &'a mut NameBook,
    pub events: &'a mut Output,
    pub answers: &'a mut Answers,
}

impl ShardRun<'_> {
    pub fn run(mut self, list: &ShardList) {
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
                if self.answers.parked_accounts.contains(&account) {
                    ahead.skip(self.shared.requests[start.requests as usize].ops.len());
                    self.answers.parked.push((start, Left::Whole));
                } else if let Some(left) = self.run_request(account, start, &mut ahead) {
                    self.answers.parked.push((start, left));
                    if let Left::Rest(_) = left {
                        self.answers.parked_accounts.insert(account);
                    }
                }
                claim_appends(&self.answers.begun, 1);
            }
        }
        self.answers.parked_accounts.clear();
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
                let ids = self.shared.ids_for(*start, self.streams.next(*account));
                ids.of_places(&request(start).ops)
                    .for_each(|id| self.exchange.expect_name(*account, id));
            }
        }
    }

    /// Gives what it leaves of the request, if anything.
    #[inline(always)]
    pub fn run_request(
        &mut self,
        account: AccountId,
        start: Start,
        ahead: &mut LookAhead,
    ) -> Option<Left> {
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
                if let Admission::NotRun(not_run) = refusal {
                    self.answers.not_run.push((start.requests, not_run));
                }
                return None;
            }
        };
        let standing = self.leases.note_request(request, admitting.rules);
        let (role, is_address) = self.sessions.signer(admitted.slot);
        let is_usual = admitted.ahead_until.is_none()
            && trades(role)
            && standing == Standing::Usual
            && is_live(request, admitting.rules, admitting.now)
            && !self.exchange.owes(account)
            && !renames(request)
            && !self.names.is_repeat(request);
        let is_set_aside = is_usual && self.set_call_aside(request, role);
        if is_usual && !is_set_aside {
            let ids = is_address.then(|| self.shared.ids_for(start, due));
            admitted.ops_done = self.run_ops(request, start.at(*last_id), ids, ahead);
        } else {
            ahead.skip(request.ops.len());
        }
        let is_parked = !is_usual || admitted.ops_done < request.ops.len();
        self.answers.begun.push(Begun {
            account,
            id: request.id,
            expires: request.expires,
            place: start.requests,
            last_id: start.at(*last_id).last_id,
            seq: due,
            end: self.events.events.len(),
            is_parked,
        });
        self.answers.ops += admitted.ops_done as u64;
        if is_parked && !is_set_aside {
            return Some(Left::Rest(admitted));
        }
        self.streams.advance(account);
        is_set_aside.then_some(Left::Call(due, role))
    }

    /// Whether a request is a lone call, on whose outcome its account's later orders need not wait.
    #[inline(always)]
    fn set_call_aside(&mut self, request: &Request, role: Option<Role>) -> bool {
        let [op @ Op::Call(call)] = &request.ops[..] else { return false };
        let (&Shared { slow, ops, .. }, account) = (self.shared, request.account);
        let debit = slow.debit_max(self.exchange.head_of(account), call, ops);
        permits(role, op) && self.exchange.set_aside(account, debit)
    }

    /// Runs operations until one needs more than the shard, and says how many.
    #[inline(always)]
    fn run_ops(
        &mut self,
        request: &Request,
        mut at: At,
        mut ids: Option<Ids>,
        ahead: &mut LookAhead,
    ) -> usize {
        let (account, &Shared { markets, admitting, .. }) = (request.account, self.shared);
        for (done, op) in request.ops.iter().enumerate() {
            self.exchange.look_ahead(ahead);
            let op = self.answers.numbering.op(op, ids);
            let hands_on = succession(&request.ops[done..], ids).is_some()
                && self.exchange.has_brackets(account);
            if !hands_on && self.exchange.accept(account, op, at, self.events) {
                echo_if_rejected(account, op, self.events);
            } else if let Op::Disconnect { seq: 0, .. } = op
                && admitting.rules.ties_actions_to_leases()
            {
                self.events.events.push((account, Event::Done));
            } else if let Op::Name(_) = op
                && let Ok(result) = self.names.take(request, admitting.now)
            {
                self.events.events.push((account, result));
            } else if let Op::CancelOnDisconnect(lease) = op
                && self.leases.has_room_for(request, lease.as_deref(), markets)
                && self.leases.set(request, lease.as_deref(), markets, admitting.now).is_ok()
            {
                self.events.events.push((account, Event::Done));
            } else {
                ahead.skip(request.ops.len() - done - 1);
                return done;
            }
            (at, ids) = (after(at, op), ids.map(|it| it.after(op)));
        }
        request.ops.len()
    }
}

impl Answers {
    /// The operations that it has run since it was last asked.
    pub fn take_count(&mut self) -> u64 {
        std::mem::take(&mut self.ops)
    }
}
