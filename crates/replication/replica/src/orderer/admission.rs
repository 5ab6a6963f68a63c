//! Keeps the excess of an overload out of the log.
//!
//! Normally forwards go straight in. But whatever is logged must be executed before the next trial
//! can begin, and a leader that is far behind its log makes way for another. So once execution is
//! a block behind, forwards wait here, and enter the log only as fast as they are executed. They also
//! wait while the links to a majority are full, and for the [brake](super::brake). Their wait is reported as lag, by which gateways refuse the excess.
//!
//! Cancels, prices and the operator's actions pass that queue, but never an earlier request of their
//! own account. They get at most half of the log while others wait.
//!
//! In a [head start](super::head_start) all forwards wait, and only cancels pass. A price could set off
//! a liquidation, so it waits too.

use super::brake::Brake;
use kestrel_types::{AccountId, KeyId, Op, Purpose, Request, Rules, SessionId, codec::*};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// While rationing, the most requests that are admitted and not executed. That is about 25 ms of
/// matching, which covers a commit's round trip and leaves a trial most of its window.
const UNEXECUTED_BYTES_MAX: u64 = 1 << 20;
/// Beyond this, forwards are left on their links.
const WAITING_BYTES_MAX: u64 = 32 << 20;

const SCREENED: &str = "a forward has been decoded before";

pub(super) struct Forward {
    pub term: u64,
    pub requests: Packed<Request>,
    pub arrived: Duration,
}

impl Forward {
    fn size(&self) -> u64 {
        self.requests.bytes().len() as u64
    }
}

#[derive(Default)]
pub(super) struct Admission {
    /// The term that this replica leads.
    leads: Option<u64>,
    waiting: VecDeque<Forward>,
    /// The number of the first that waits. Forwards are numbered as they arrive.
    first: u64,
    /// The first from which the urgent requests have not been taken.
    unsorted: u64,
    /// For each account, the last sorted forward in which one of its requests stayed.
    stays_in: BTreeMap<AccountId, u64>,
    /// What was taken, with the number of its forward.
    urgent: VecDeque<(u64, Forward)>,
    /// The bytes of other requests that must go before the next of those may pass.
    urgent_lead: u64,
    waiting_bytes: u64,
    unexecuted_bytes: u64,
    rationing: bool,
    pub brake: Brake,
    /// In a head start, the sessions that have a request waiting.
    held: Option<BTreeSet<(AccountId, KeyId, SessionId)>>,
    held_at: Duration,
    /// The accounts that have lost a connection in it.
    cut_off: BTreeSet<AccountId>,
    /// Those in force.
    rules: Rules,
}

impl Admission {
    /// Notes the term that this replica leads, if any. Each starts without rationing.
    pub fn lead(&mut self, term: Option<u64>) {
        if std::mem::replace(&mut self.leads, term) != term {
            (self.unexecuted_bytes, self.rationing) = (0, false);
        }
    }

    /// Begins or ends a head start. What waits is then sorted again, by the other rule.
    ///
    /// `recall` gives back what has been admitted and not logged. If a leader has kept its term through the outage,
    /// takers wait there.
    pub fn hold(
        &mut self,
        now: Duration,
        holds: bool,
        rules: Rules,
        recall: impl FnOnce() -> Vec<Forward>,
    ) {
        // Rules without leases have nothing to wait for.
        let holds = holds && rules.serves_makers();
        self.rules = rules;
        if holds {
            self.held_at = now;
        }
        if holds != self.held.is_some() && (!holds || self.urgent.is_empty()) {
            self.held = holds.then(BTreeSet::new);
            for forward in holds.then(recall).into_iter().flatten().rev() {
                self.waiting_bytes += forward.size();
                self.unexecuted_bytes = self.unexecuted_bytes.saturating_sub(forward.size());
                self.waiting.push_front(forward);
            }
            if self.urgent.is_empty() {
                self.unsorted = self.first;
                self.stays_in.clear();
                self.put_cut_off_first();
            }
            self.cut_off.clear();
        }
    }

    /// A dead maker's last quotes, and the end of its lease that follows them, go before the takers.
    fn put_cut_off_first(&mut self) {
        let mut first = Vec::new();
        for forward in self.waiting.iter_mut().filter(|_| !self.cut_off.is_empty()) {
            let mut parts = [Packer::default(), Packer::default()];
            for raw in forward.requests.raw() {
                let (account, _) = decode_prefix(raw).expect(SCREENED);
                parts[usize::from(self.cut_off.contains(&account))].push_raw(raw);
            }
            if parts[1].size() > 0 {
                forward.requests = parts[0].take();
                first.push(Forward { requests: parts[1].take(), ..*forward });
            }
        }
        first.into_iter().rev().for_each(|forward| self.waiting.push_front(forward));
    }

    /// Rations from when execution is behind until it is not and no forward waits.
    pub fn note_lag(&mut self, lag: Duration) {
        self.rationing = !lag.is_zero() || (self.rationing && !self.waiting.is_empty());
    }

    /// Notes that the executor has got through this much more of the log.
    pub fn executed(&mut self, request_bytes: u64) {
        self.unexecuted_bytes = self.unexecuted_bytes.saturating_sub(request_bytes);
        self.brake.executed(request_bytes);
    }

    /// Notes that nothing admitted is left to execute, whatever was counted.
    pub fn forget_unexecuted(&mut self) {
        self.unexecuted_bytes = 0;
    }

    pub fn push(&mut self, forward: Forward) {
        self.waiting_bytes += forward.size();
        self.waiting.push_back(forward);
    }

    pub fn awaits_execution(&self) -> bool {
        self.rationing && self.unexecuted_bytes >= UNEXECUTED_BYTES_MAX || self.brake.holds()
    }

    /// The next forward, if one may enter the log.
    pub fn pop(&mut self) -> Option<Forward> {
        if self.awaits_execution() {
            self.sort_out_urgent();
            return None;
        }
        let is_for_us = |forward: &Forward| Some(forward.term) == self.leads;
        let forward = if self.held.is_some() && self.waiting.front().is_some_and(is_for_us) {
            self.sort_out_urgent();
            self.urgent.pop_front()?.1
        } else {
            self.next()?
        };
        self.waiting_bytes -= forward.size();
        if self.leads == Some(forward.term) {
            self.unexecuted_bytes += forward.size();
            self.brake.admitted(forward.size());
        }
        Some(forward)
    }

    fn next(&mut self) -> Option<Forward> {
        // No urgent request goes later than it would have, so none is passed by its account's next.
        let goes = |(from, _): &mut (u64, Forward)| *from == self.first || self.urgent_lead == 0;
        if let Some((_, forward)) = self.urgent.pop_front_if(goes) {
            self.urgent_lead = forward.size();
            return Some(forward);
        }
        let forward = self.waiting.pop_front()?;
        self.first += 1;
        self.unsorted = self.unsorted.max(self.first);
        self.urgent_lead = self.urgent_lead.saturating_sub(forward.size());
        if self.waiting.is_empty() {
            self.stays_in.clear();
        }
        Some(forward)
    }

    /// Lets the urgent requests among those that wait go first.
    pub fn sort_out_urgent(&mut self) {
        for forward in self.waiting.range_mut((self.unsorted - self.first) as usize..) {
            let (mut passing, mut staying) = (Packer::default(), Packer::default());
            for raw in forward.requests.raw() {
                let (account, _) = decode_prefix(raw).expect(SCREENED);
                let request = || decode::<Request>(raw).expect(SCREENED);
                let is_first = self.stays_in.get(&account).is_none_or(|last| *last < self.first);
                let passes = if let Some(held) = &mut self.held {
                    let Request { id, ops, .. } = request();
                    let session = (account, id.key, id.session);
                    // The account's other processes may still be quoting.
                    let tends_lease = matches!(
                        ops[..],
                        [Op::Disconnect { .. }, ..] | [Op::CancelOnDisconnect(Some(_))]
                    );
                    let mut passes = (is_first || tends_lease && !held.contains(&session))
                        && ops.iter().all(|op| op.class().purpose == Purpose::Cancels);
                    if let [Op::Disconnect { session: ended, .. }, ..] = ops[..] {
                        self.cut_off.insert(account);
                        // Earlier rules forget the lease, and would let the quotes rest that it overtook.
                        passes &= self.rules.holds_sessions_to_leases()
                            || !held.contains(&(account, id.key, ended));
                    }
                    held.extend((!passes).then_some(session));
                    passes
                } else {
                    is_first && request().ops.iter().all(|op| op.class().purpose.is_urgent())
                };
                if passes {
                    passing.push_raw(raw);
                } else {
                    self.stays_in.insert(account, self.unsorted);
                    staying.push_raw(raw);
                }
            }
            if passing.size() > 0 {
                forward.requests = staying.take();
                self.urgent
                    .push_back((self.unsorted, Forward { requests: passing.take(), ..*forward }));
            }
            self.unsorted += 1;
        }
    }

    pub fn has_room(&self) -> bool {
        self.waiting_bytes < WAITING_BYTES_MAX
    }

    /// How long the oldest forward has waited behind others. An outage is no such queue.
    pub fn delay(&self, now: Duration) -> Duration {
        self.waiting
            .front()
            .map_or(Duration::ZERO, |oldest| now.saturating_sub(oldest.arrived.max(self.held_at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::*;

    const SIZE: u64 = UNEXECUTED_BYTES_MAX / 4;

    fn request(account: u32, seq: u64, is_cancel: bool) -> Request {
        let order = OrderRef::Id(ClientOrderId(1));
        let op = match is_cancel {
            true => Op::Cancel(order),
            false => Op::Replace { order, price: Ticks(1 << 14), lots: Lots(1 << 14) },
        };
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq };
        Request { account: AccountId(account), id, expires: None, ops: [op].into() }
    }

    /// Queues forwards of accounts' cancels and orders behind a full log. Requests are numbered from
    /// 0 as they come, and the result has those numbers as they enter the log.
    fn logged(forwards: &[&[(u32, bool)]]) -> Vec<u64> {
        let (mut admission, mut numbers) = (Admission::default(), 0..);
        admission.lead(Some(1));
        admission.note_lag(Duration::from_millis(100));
        offer(&mut admission, 4);
        for forward in forwards {
            let requests =
                forward.iter().zip(&mut numbers).map(|(it, seq)| request(it.0, seq, it.1));
            let requests = Vec::from_iter(requests).iter().collect();
            admission.push(Forward { term: 1, requests, arrived: Duration::ZERO });
            assert!(admission.pop().is_none());
        }
        admission.forget_unexecuted();
        let forwards = Vec::from_iter(std::iter::from_fn(|| admission.pop()));
        assert_eq!(admission.waiting_bytes, 0);
        forwards.iter().flat_map(|it| it.requests.iter()).map(|it| it.unwrap().id.seq).collect()
    }

    #[test]
    fn a_cancel_passes_all_that_waits_but_its_own_accounts_requests() {
        let (order, cancel) = (|account| (account, false), |account| (account, true));
        let last = [cancel(1), order(3), cancel(3), cancel(4), order(4)];
        assert_eq!(logged(&[&[order(1)], &[order(2)], &last]), [5, 0, 1, 2, 3, 4, 6]);
    }

    #[test]
    fn a_flood_of_cancels_takes_turns_with_the_orders_before_it() {
        let (order, cancel): (&[_], &[_]) = (&[(1, false)], &[(2, true)]);
        assert_eq!(logged(&[order, order, cancel, cancel, cancel]), [2, 0, 3, 1, 4]);
    }

    #[test]
    fn a_cancel_that_awaits_its_turn_is_not_passed_by_its_accounts_next_order() {
        let forwards: [&[_]; 3] = [&[(1, false)], &[(2, true); 5], &[(3, true), (3, false)]];
        assert_eq!(logged(&forwards), [1, 2, 3, 4, 5, 0, 6, 7]);
    }

    #[test]
    fn in_a_head_start_only_cancels_pass_and_a_disconnect_passes_its_accounts_other_sessions() {
        let other_session = |account, seq, op: Op| {
            let mut request = request(account, seq, false);
            (request.id.session, request.ops) = (SessionId(2), [op].into());
            request
        };
        let disconnect = Op::Disconnect { session: SessionId(3), seq: 1 };
        let requests = [
            request(1, 0, false),
            other_session(0, 1, Op::SetPrices(<_>::default())),
            request(1, 2, true),
            request(2, 3, true),
            other_session(1, 4, disconnect.clone()),
            Request { ops: [disconnect].into(), ..request(1, 5, true) },
        ];
        assert_eq!(
            in_and_after_head_start(Rules::NEWEST, &requests),
            [vec![3, 4], vec![0, 2, 5, 1]]
        );
    }

    #[test]
    fn before_rules_6_a_disconnect_follows_its_sessions_quotes_and_both_go_before_the_takers() {
        let word = |account, seq| {
            let mut request = request(account, seq, true);
            request.ops = [Op::Disconnect { session: request.id.session, seq }].into();
            request.id.session = SessionId(2);
            request
        };
        let requests = [request(1, 0, false), request(2, 1, false), word(2, 2), word(3, 3)];
        let logged = |rules| in_and_after_head_start(rules, &requests);
        assert_eq!(logged(Rules(5)), [vec![3], vec![1, 2, 0]]);
        assert_eq!(logged(Rules::NEWEST), [vec![2, 3], vec![1, 0]]);
    }

    #[test]
    fn a_head_start_also_holds_what_was_admitted_and_not_logged() {
        let forward = |account, seq, is_cancel| {
            let requests = [&request(account, seq, is_cancel)].into_iter().collect();
            Forward { term: 1, requests, arrived: Duration::ZERO }
        };
        let mut admission = Admission::default();
        admission.lead(Some(1));
        admission.push(forward(1, 2, true));
        admission.push(forward(2, 3, true));
        let logged = [true, false].map(|holds| {
            admission.hold(Duration::ZERO, holds, Rules::NEWEST, || {
                vec![forward(1, 0, false), forward(3, 1, false)]
            });
            let forwards = Vec::from_iter(std::iter::from_fn(|| admission.pop()));
            Vec::from_iter(
                forwards.iter().flat_map(|it| it.requests.iter()).map(|it| it.unwrap().id.seq),
            )
        });
        assert_eq!((logged, admission.waiting_bytes), ([vec![3], vec![0, 1, 2]], 0));
    }

    #[test]
    fn the_wait_in_a_head_start_is_no_lag() {
        let (mut admission, at) = (Admission::default(), Duration::from_secs);
        let requests = [&request(1, 0, false)].into_iter().collect();
        admission.push(Forward { term: 1, requests, arrived: at(0) });
        admission.hold(at(2), true, Rules::NEWEST, Vec::new);
        assert_eq!([2, 3].map(|now| admission.delay(at(now))), [at(0), at(1)]);
    }

    fn in_and_after_head_start(rules: Rules, requests: &[Request]) -> [Vec<u64>; 2] {
        let mut admission = Admission::default();
        admission.lead(Some(2));
        admission.hold(Duration::ZERO, true, rules, Vec::new);
        for (term, requests) in [(1, &[request(2, 9, false)][..]), (2, requests)] {
            let requests = requests.iter().collect();
            admission.push(Forward { term, requests, arrived: Duration::ZERO });
        }
        let logged = [true, false].map(|holds| {
            admission.hold(Duration::ZERO, holds, rules, Vec::new);
            let forwards = Vec::from_iter(std::iter::from_fn(|| admission.pop()));
            let own = forwards.iter().filter(|it| it.term == 2).flat_map(|it| it.requests.iter());
            Vec::from_iter(own.map(|it| it.unwrap().id.seq))
        });
        assert_eq!(admission.waiting_bytes, 0);
        logged
    }

    fn offer(admission: &mut Admission, forwards: u64) -> usize {
        let order = request(0, 0, false);
        let orders: Packed<Request> = std::iter::repeat_n(&order, SIZE as usize / 16).collect();
        assert_eq!(orders.bytes().len() as u64, SIZE);
        for _ in 0..forwards {
            let requests = orders.clone();
            admission.push(Forward { term: 1, requests, arrived: Duration::ZERO });
        }
        std::iter::from_fn(|| admission.pop()).count()
    }

    #[test]
    fn orders_are_rationed_from_a_lag_until_none_waits() {
        let mut admission = Admission::default();
        admission.lead(Some(1));
        assert_eq!(offer(&mut admission, 10), 10);
        admission.note_lag(Duration::from_millis(100));
        assert_eq!(offer(&mut admission, 10), 0);
        assert_eq!(admission.delay(Duration::from_secs(1)), Duration::from_secs(1));

        admission.executed(10 * SIZE);
        admission.note_lag(Duration::ZERO);
        assert_eq!(offer(&mut admission, 0), 4);
        admission.executed(4 * SIZE);
        assert_eq!(offer(&mut admission, 0), 4);
        admission.executed(4 * SIZE);
        assert_eq!(offer(&mut admission, 0), 2);

        admission.note_lag(Duration::ZERO);
        assert_eq!(offer(&mut admission, 10), 10);
    }

    #[test]
    fn losing_the_lead_lets_every_forward_go() {
        let mut admission = Admission::default();
        admission.lead(Some(1));
        admission.note_lag(Duration::from_millis(100));
        assert_eq!(offer(&mut admission, 10), 4);
        admission.lead(None);
        assert_eq!(offer(&mut admission, 0), 6);
    }
}
