//! Runs a fast block's requests. See `docs/requests.md`.

use crate::{
    Machine,
    keys::permits,
    sessions::{Admission, Age},
};
use kestrel_exchange::HINT_DISTANCE;
use kestrel_types::{codec::Packed, *};

/// Requests between the stages of loading a session.
const STAGE: usize = 8;

/// An [`Entry::Requests`], decoded. Any thread can do that.
pub struct Requests {
    batch: Vec<Request>,
    ops: usize,
    /// The first rules that have all their operations, unless something could not be decoded.
    needs: Option<Rules>,
}

impl Requests {
    /// What becomes of a request that cannot be decoded is up to the rules at its place in the log.
    pub fn decode(requests: &Packed<Request>) -> Self {
        let (mut batch, mut whole) = (Vec::with_capacity(requests.raw().count()), true);
        for request in requests.iter_whole() {
            match request {
                Ok(it) if it.id.seq > 0 && it.ops.len() <= REQUEST_OPS_MAX => batch.push(it),
                Ok(_) => {}
                Err(_) => whole = false,
            }
        }
        let needs = batch.iter().map(|it| Rules::needed_for(&it.ops)).max().unwrap_or(Rules::FIRST);
        Self {
            ops: batch.iter().map(|it| it.ops.len()).sum(),
            batch,
            needs: whole.then_some(needs),
        }
    }
}

impl Machine {
    /// Executes a committed [`Entry::Requests`] that is already decoded, as [`Machine::try_apply`]
    /// would.
    pub fn run(&mut self, Requests { batch, ops, needs }: &Requests) -> Result<(), Unsupported> {
        assert!(self.started && self.open_boundary().is_none(), "requests out of place");
        let rules = self.rules();
        if needs.is_some_and(|needs| needs <= rules) {
            self.run_batch(batch, *ops);
        } else if rules.stops_at_unknown_requests() {
            return Err(Unsupported::Request(rules));
        } else {
            // Bytes that meant nothing to the build that logged them may spell a later operation.
            let known = batch.iter().filter(|it| Rules::needed_for(&it.ops) <= rules);
            self.run_batch(&known.cloned().collect::<Vec<_>>(), *ops);
        }
        Ok(())
    }

    fn run_batch(&mut self, batch: &[Request], ops: usize) {
        self.outbox.reserve(batch.len(), ops);
        let mut ahead = batch.iter().flat_map(|it| it.ops.iter().map(|op| (it.account, op)));
        ahead
            .by_ref()
            .take(HINT_DISTANCE)
            .for_each(|(account, op)| self.exchange.expect(account, op));
        for (at, request) in batch.iter().enumerate() {
            if let Some(far) = batch.get(at + 2 * STAGE) {
                self.sessions.prefetch_hint(far.account);
                self.streams.prefetch(far.account);
                self.sessions.prefetch(batch[at + STAGE].account);
                if let Some(Op::Call(call)) = far.ops.first() {
                    self.slow.expect(far.account, call, &self.exchange);
                }
            }
            self.run_request(request, &mut ahead);
        }
    }

    /// `ahead` gives the operations that will run [`HINT_DISTANCE`] later.
    fn run_request<'a>(
        &mut self,
        request: &Request,
        ahead: &mut impl Iterator<Item = (AccountId, &'a Op)>,
    ) {
        let account = request.account;
        let answer = self.streams.next(account);
        let age = Age { rules: self.rules(), now: self.head.time };
        let session = match self.sessions.admit(request, answer, &mut self.keys, age) {
            Admission::Run(session) => session,
            Admission::NotRun(mut not_run) => {
                // A search for its answer is complete once it has reached the first update.
                not_run.first.0 =
                    not_run.first.0.max(self.forks.first_number(Stream::Account(account)));
                return self.outbox.open.not_run.push(not_run);
            }
            Admission::Skip => return,
        };
        let expired = request.expires.is_some_and(|expires| self.head.time > expires);
        let call_before = self.slow.last_call();
        for op in &request.ops {
            if let Some((account, op)) = ahead.next() {
                self.exchange.expect(account, op);
            }
            let result = if expired {
                Err(Reject::Expired)
            } else if !permits(self.sessions.role(session), op) {
                Err(Reject::NotPermitted)
            } else if let Op::SetPrices(prices) = op {
                self.exchange.quote_prices(request.id.key, prices, &mut self.outbox.open.raw)
            } else if let Op::ExpireCall { call, at } = *op {
                let own = Some(self.slow.last_call()).filter(|last| *last > call_before);
                let call = call.or(own).ok_or(Reject::UnknownCall);
                call.and_then(|call| self.slow.expire(account, call, at))
                    .map(|()| self.emit(account, Event::Done))
            } else {
                self.run_op(account, op, None)
            };
            if let Err(reason) = result {
                self.emit(account, Event::Rejected { client_id: client_id(op), reason });
            }
            if let Op::Place { order, extras } = op
                && let Some(&(_, Event::Rejected { reason, .. })) =
                    self.outbox.open.raw.events.last()
                && self.rules().echoes_rejected_orders()
            {
                self.emit(
                    account,
                    Event::Declined { order: *order, extras: extras.clone(), reason },
                );
            }
        }
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        let answer = Answer { id: request.id, ordinal: self.ordinal };
        self.outbox.number_answer(account, answer, &mut self.streams);
        self.ordinal += 1;
    }

    pub(crate) fn emit(&mut self, account: AccountId, event: Event) {
        self.outbox.open.raw.events.push((account, event));
    }

    /// Puts out the operation's events, or gives the reason for a rejection that is still to tell.
    pub(crate) fn run_op(
        &mut self,
        account: AccountId,
        op: &Op,
        reference: Option<&Reference>,
    ) -> Result<(), Reject> {
        let out = &mut self.outbox.open.raw;
        let result_at = out.events.len();
        match op {
            Op::Call(call) => {
                self.slow.admit(account, (**call).clone(), &mut self.exchange, out)?
            }
            Op::AddKey(grant) => {
                let id = self.keys.add(account, **grant)?;
                self.emit(account, Event::KeyAdded(id));
            }
            Op::RevokeKey(id) => {
                self.keys.revoke((account, *id))?;
                self.sessions.set_role((account, *id), None);
                if account == AccountId::VENUE {
                    self.exchange.forget_oracle(*id);
                }
                self.emit(account, Event::KeyRevoked(*id));
            }
            Op::Admin(admin) if let Admin::OpenAccount { owners, .. } = &**admin => {
                self.keys.check_owners(owners)?;
                self.exchange.apply(account, op, out);
                if let Event::AccountOpened(opened) = out.events[result_at].1 {
                    for key in owners {
                        self.keys.add_unchecked(opened, KeyGrant { key: *key, role: Role::Owner });
                    }
                }
            }
            Op::SetViewer { viewer, sees } => {
                let viewer = self.known(*viewer)?;
                self.slow.set_viewer(account, viewer, *sees)?;
                self.emit(account, Event::Done);
            }
            Op::Move(movement) => self.run_movement(account, movement)?,
            Op::Admin(admin) if matches!(**admin, Admin::ListMarket { .. }) => {
                self.exchange.apply(account, op, out);
                self.exchange.number_above(self.forks.history().floor());
            }
            Op::Admin(admin) if let Admin::WithdrawFees(amount) = **admin => {
                self.exchange.withdraw_fees(amount, self.slow.fees(), out)?;
            }
            Op::Admin(admin) if let Admin::PauseProgram { program, paused } = **admin => {
                self.slow.pause(program, paused)?;
                self.emit(account, Event::Done);
            }
            Op::Withdraw(_) => {
                self.exchange.apply(account, op, out);
                self.slow.note_withdrawal(account);
            }
            _ => self.exchange.apply(account, op, out),
        }
        if matches!(op, Op::Admin(_) | Op::Withdraw(_)) && self.rules().keeps_ledger() {
            self.tell_venue(account, op, reference, result_at);
        }
        Ok(())
    }
}

fn client_id(op: &Op) -> Option<ClientOrderId> {
    match (op, op.target()) {
        (Op::Place { order, .. }, _) => Some(order.client_id),
        (_, Some(OrderRef::Id(id))) => Some(*id),
        _ => None,
    }
}
