//! One account's requests: each is answered at most once, as it was sent, and never if refused.
//!
//! Only unanswered requests are kept whole. A refused one is simply forgotten, because any answer
//! in a recorded session that matches no waiting request is a violation.

use crate::brackets::Brackets;
use crate::verdict::{Verdict, require};
use kestrel_types::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};

/// Sessions remembered for one account.
const SESSIONS_MAX: usize = 4_096;
/// Answers remembered for comparing, of requests that were sent once and of those sent again.
const ANSWERS_MAX: [usize; 2] = [16, 65_536];

#[derive(Debug, Default)]
pub(crate) struct Requests {
    waiting: FxHashMap<RequestId, Waiting>,
    sessions: BTreeMap<(SessionId, KeyId), Session>,
    /// Digests of recent answers, indexed by whether the request was resent.
    answers: [VecDeque<(RequestId, u64)>; 2],
    pub brackets: Brackets,
}

#[derive(Debug)]
struct Waiting {
    first_sent: Millis,
    ops: SmallVec<[Op; 1]>,
    resent: bool,
    /// The digest of an answer that overtook the stream.
    first_answer: Option<u64>,
}

#[derive(Debug, Default)]
struct Session {
    /// The first request that the history shows being sent. Earlier ones are not judged.
    first_sent: Option<u64>,
    last_run: u64,
    /// No request up to this may run any more. Only cancels pass one, and only within its block.
    closed: u64,
    /// The block of its last answer, and whether a request there had an order that may have been held.
    block: BlockNumber,
    may_hold: bool,
}

impl Session {
    /// Notes a request that ran, with its operations if they are known. Gives whether it was in order.
    fn run(&mut self, seq: u64, block: BlockNumber, ops: Option<&[Op]>) -> bool {
        if std::mem::replace(&mut self.block, block) != block {
            (self.closed, self.may_hold) = (self.last_run, false);
        }
        let is_known_to_have_run = ops.is_none() && self.first_sent.is_some_and(|it| it <= seq);
        let is_in_order = seq > self.last_run
            || seq < self.last_run && seq > self.closed && !is_known_to_have_run;
        let has = |test: fn(&Op) -> bool| ops.map(|ops| ops.iter().any(test));
        if has(|op| !matches!(op, Op::Cancel(_) | Op::CancelAll { .. })) == Some(true) {
            self.closed = self.closed.max(seq);
        }
        let may_wait =
            |op: &Op| matches!(op, Op::Place { .. } | Op::Replace { .. } | Op::Disconnect { .. });
        self.may_hold |= has(may_wait) != Some(false);
        self.last_run = self.last_run.max(seq);
        is_in_order
    }
}

impl Requests {
    pub fn sent(&mut self, at: Millis, request: Request, verdict: &mut Verdict) {
        let id = request.id;
        if let Some(waiting) = self.waiting.get_mut(&id) {
            verdict.coverage.resent += u64::from(!waiting.resent);
            waiting.resent = true;
            return;
        }
        let session = self.session(id);
        session.first_sent.get_or_insert(id.seq);
        if id.seq <= session.last_run {
            verdict.coverage.resent += 1;
            if let Some(digest) = self.answer_to(id) {
                self.remember(id, digest, true);
            }
        } else {
            let waiting =
                Waiting { first_sent: at, ops: request.ops, resent: false, first_answer: None };
            self.waiting.insert(id, waiting);
        }
    }

    pub fn refused(&mut self, account: AccountId, id: RequestId, verdict: &mut Verdict) {
        verdict.coverage.refused += 1;
        let ran = match self.waiting.remove(&id) {
            Some(waiting) => waiting.first_answer.is_some(),
            None => self.answer_to(id).is_some(),
        };
        require!(verdict, Refusal, !ran, "account {account}: {id:?} ran, and was then refused");
    }

    /// Takes an answer from the stream, and returns when its request was first sent.
    pub fn answered(
        &mut self,
        id: RequestId,
        block: BlockHead,
        update: &Update,
        verdict: &mut Verdict,
    ) -> Option<Millis> {
        let account = update.head.account;
        let waiting = self.waiting.remove(&id);
        let session = self.session(id);
        let (last, recorded) = (session.last_run, session.first_sent.is_some_and(|s| s <= id.seq));
        require!(
            verdict,
            AtMostOnce,
            session.run(id.seq, block.id.number, waiting.as_ref().map(|it| &it.ops[..])),
            "account {account}: {id:?} ran when its session had reached {last}"
        );
        let digest = digest(block, update);
        self.remember(id, digest, waiting.as_ref().is_some_and(|waiting| waiting.resent));
        let Some(waiting) = waiting else {
            require!(
                verdict,
                Refusal,
                !recorded || id.seq <= last,
                "account {account}: {id:?} ran, but was refused or never sent"
            );
            return None;
        };
        verdict.coverage.acknowledged += 1;
        if let Some(first) = waiting.first_answer {
            compare_answers(first, digest, update, verdict);
        }
        require!(
            verdict,
            AtMostOnce,
            are_results_of(update.per_op(), &waiting.ops),
            "account {account}: the results of {id:?} are not those of the operations sent"
        );
        self.brackets.answered(&waiting.ops, update);
        Some(waiting.first_sent)
    }

    /// Whether a later request of its session has been answered.
    pub fn is_overtaken(&mut self, id: RequestId) -> bool {
        id.seq < self.session(id).last_run
    }

    /// Whether the request that was just answered may have waited for its block's close.
    pub fn may_have_been_held(&mut self, id: RequestId) -> bool {
        self.session(id).may_hold
    }

    /// When a request that still waits for its answer was first sent.
    pub fn first_sent(&self, id: RequestId) -> Option<Millis> {
        self.waiting.get(&id).map(|waiting| waiting.first_sent)
    }

    /// Takes an answer that came outside the stream, which has reached update `streamed`.
    pub fn first_answer(
        &mut self,
        block: BlockHead,
        update: &Update,
        streamed: u64,
        verdict: &mut Verdict,
    ) {
        let (head, digest) = (update.head, digest(block, update));
        let Some(Answer { id, .. }) = head.answer else {
            return verdict.flag(crate::Rule::AtMostOnce, format_args!("{head:?} answers nothing"));
        };
        if let Some(waiting) = self.waiting.get_mut(&id) {
            require!(verdict, AtMostOnce, head.seq.0 > streamed, "{head:?} was not in the stream");
            if let Some(earlier) = waiting.first_answer.replace(digest) {
                compare_answers(earlier, digest, update, verdict);
            }
        } else if let Some(streamed) = self.answer_to(id) {
            compare_answers(streamed, digest, update, verdict);
        }
    }

    pub fn in_doubt(&self) -> u64 {
        self.waiting.values().filter(|waiting| waiting.first_answer.is_none()).count() as u64
    }

    fn session(&mut self, id: RequestId) -> &mut Session {
        if self.sessions.len() > SESSIONS_MAX {
            self.sessions.pop_first();
        }
        self.sessions.entry((id.session, id.key)).or_default()
    }

    fn answer_to(&self, id: RequestId) -> Option<u64> {
        let mut newest_first = self.answers.iter().flat_map(|answers| answers.iter().rev());
        newest_first.find(|(answered, _)| *answered == id).map(|(_, digest)| *digest)
    }

    fn remember(&mut self, id: RequestId, digest: u64, resent: bool) {
        let answers = &mut self.answers[usize::from(resent)];
        if answers.len() == ANSWERS_MAX[usize::from(resent)] {
            answers.pop_front();
        }
        answers.push_back((id, digest));
    }
}

fn compare_answers(first: u64, second: u64, update: &Update, verdict: &mut Verdict) {
    verdict.coverage.first_answers_compared += 1;
    require!(verdict, AtMostOnce, first == second, "{:?} has two different results", update.head);
}

fn digest(block: BlockHead, update: &Update) -> u64 {
    digest_of(&(block.id, update))
}

pub(crate) fn digest_of(value: &impl serde::Serialize) -> u64 {
    thread_local!(static BYTES: std::cell::RefCell<Vec<u8>> = const { std::cell::RefCell::new(Vec::new()) });
    BYTES.with_borrow_mut(|bytes| {
        bytes.clear();
        codec::encode_into(value, bytes);
        xxhash_rust::xxh3::xxh3_64(bytes)
    })
}

/// Whether there is a result for each operation, with its consequences, and each fits.
pub(crate) fn are_results_of<'a>(
    mut results: impl Iterator<Item = &'a [Event]>,
    ops: &[Op],
) -> bool {
    // A rejected bracket takes the rest of its request with it.
    let mut doom = None;
    let mut fits = |op: &Op, events: &[Event]| match (op, events) {
        (_, [first, ..]) if doom.is_some() => {
            matches!(first, Event::Rejected { reason, .. } if Some(*reason) == doom)
        }
        (Op::Bracket(_), [Event::Rejected { reason, .. }, ..]) => doom.replace(*reason).is_none(),
        (_, [result, .., Event::Approved(it)]) => {
            *op == Op::Admin(Admin::Approve(it.id).into())
                && answers(result, &it.op)
                && !matches!(result, Event::Rejected { .. } | Event::Proposed(_))
        }
        _ => answers(&events[0], op),
    };
    ops.iter().all(|op| results.next().is_some_and(|events| fits(op, events)))
        && results.next().is_none()
}

/// Whether `result` can be the result of `op`.
fn answers(result: &Event, op: &Op) -> bool {
    let names =
        |order: &OrderRef, id| matches!(order, OrderRef::Tag(_)) || *order == OrderRef::Id(id);
    match (op, result) {
        (_, Event::Rejected { .. }) => true,
        (Op::Admin(_) | Op::Move(_) | Op::AddKey(_) | Op::RevokeKey(_), Event::Proposed(it)) => {
            it.op == *op
        }
        // One that runs ends with its proposal.
        (Op::Admin(it), _) if matches!(**it, Admin::Approve(_)) => false,
        (Op::Admin(it), Event::KeyAdded(_)) => matches!(**it, Admin::SetOperator { .. }),
        // The venue may shrink a reduce-only order to the position.
        (Op::Place { order: sent, .. }, Event::Placed { order, .. }) => {
            let is_numbered = sent.client_id == ClientOrderId::TO_BE_NUMBERED;
            let sent =
                if is_numbered { &Order { client_id: order.client_id, ..*sent } } else { sent };
            order == sent
                || (sent.reduce_only
                    && order.lots < sent.lots
                    && Order { lots: sent.lots, ..*order } == *sent)
        }
        (Op::Cancel(order), Event::Cancelled { client_id, .. }) => names(order, *client_id),
        (
            Op::Replace { order, price, lots },
            Event::Replaced { client_id, price: p, lots: l, .. },
        ) => names(order, *client_id) && p == price && l <= lots,
        (
            Op::Modify(modify) | Op::Supersede(modify),
            Event::Replaced { client_id, price, lots, .. },
        ) => {
            names(&modify.name, *client_id)
                && (*price, *lots) == (modify.order.price, modify.order.lots)
        }
        // The new order has the old one's time in force.
        (Op::Supersede(it), Event::Placed { order, extras, .. }) => {
            let extras = extras.as_deref().copied().unwrap_or_default();
            it.fits(order, &extras)
                && answers(result, &Op::place(Order { tif: order.tif, ..it.order }))
        }
        (_, Event::Gone(gone)) => op.target() == Some(gone),
        (
            Op::Place { .. }
            | Op::Cancel(_)
            | Op::Replace { .. }
            | Op::Modify(_)
            | Op::Supersede(_),
            _,
        ) => false,
        (Op::Quote(ladder), Event::Quoted { kept, .. }) => usize::from(*kept) <= ladder.levels(),
        (Op::Quote(_), _) => false,
        (Op::Call(_), result) => matches!(result, Event::Queued { .. }),
        (Op::AddKey(_), result) => matches!(result, Event::KeyAdded(_)),
        (Op::RevokeKey(key), result) => *result == Event::KeyRevoked(*key),
        (Op::Admin(_), Event::AccountOpened(_) | Event::MarketListed(_)) => true,
        (Op::Move(it), result) if let Some(plain) = it.funds.unreferenced() => {
            answers(result, &plain)
        }
        (Op::OpenSubAccount(_), result) => matches!(result, Event::AccountOpened(_)),
        (Op::ApproveAgent(_), Event::KeyAdded(_)) => true,
        (_, result) => *result == Event::Done,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a session's requests may be answered so: each as its number, block and operation.
    fn are_in_order(answers: &[(u64, u64, Option<&Op>)]) -> bool {
        let mut session = Session { first_sent: Some(1), ..Session::default() };
        answers.iter().all(|(seq, block, op)| {
            session.run(*seq, BlockNumber(*block), op.map(std::slice::from_ref))
        })
    }

    #[test]
    fn only_cancels_pass_an_earlier_request_and_only_within_its_block() {
        let (cancel, other) = (&Op::cancel(ClientOrderId(1)), &Op::SetDeadMan { at: None });
        let [cancel, other] = [Some(cancel), Some(other)];
        assert!(are_in_order(&[(3, 1, cancel), (1, 1, other), (2, 1, other), (4, 2, other)]));
        assert!(!are_in_order(&[(2, 1, other), (1, 1, other)]));
        assert!(!are_in_order(&[(2, 1, cancel), (1, 2, other)]));
        assert!(!are_in_order(&[(3, 1, cancel), (2, 1, other), (1, 1, other)]));
        assert!(!are_in_order(&[(1, 1, cancel), (2, 1, cancel), (1, 1, None)]), "it ran twice");
    }
}
