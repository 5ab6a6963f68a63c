//! Runs a fast block's requests. See `docs/traders/native-api.md`.

use crate::allowance::Allowances;
use crate::{
    Machine,
    decoding::{Readied, Requests, Section, Sorted, foresee},
    held_results::Sender,
    keys::{Keys, permits, trades},
    leases::Standing,
    numbering::{Ids, Numbering, succession},
    sessions::{Admission, Admitting, PREFETCH_AHEAD, Slot},
    sub_accounts::Arrival,
};
use kestrel_exchange::{Exchange, Foresight, LookAhead, Output, prefetch};
use kestrel_types::*;
use kestrel_workers::Workers;

/// How many requests ahead their operations start to load.
const AHEAD: usize = 16;

/// A request that is to run.
#[derive(Clone, Copy)]
pub(crate) struct Admitted {
    pub slot: Slot,
    /// What a [`Memo::Ahead`] is to say of its session, if anything.
    pub ahead_until: Option<SessionId>,
    /// The number that its session expects its answer to have.
    pub due: UpdateSeq,
    /// How many of its operations its shard has run.
    pub ops_done: usize,
}

/// Is shown each operation of some requests, in order, and readies the exchange for it.
pub(crate) trait Preparing {
    /// The operation runs next.
    fn prepare(&mut self, exchange: &mut Exchange, account: AccountId, op: &Op);
    /// These do not run now.
    fn skip(&mut self, ops: &[Op]);
    /// The last order id before the next operation.
    fn last_order(&self, exchange: &Exchange) -> OrderId {
        exchange.last_order()
    }
}

impl Preparing for LookAhead<'_> {
    #[inline(always)]
    fn prepare(&mut self, exchange: &mut Exchange, _: AccountId, _: &Op) {
        exchange.look_ahead(self);
    }

    fn skip(&mut self, ops: &[Op]) {
        LookAhead::skip(self, ops.len());
    }
}

impl Machine {
    /// Executes a committed [`Entry::Requests`] that is already decoded, as [`Machine::try_apply`]
    /// would.
    pub fn run(&mut self, requests: &Requests) -> Result<(), Unsupported> {
        assert!(self.started && self.open_boundary().is_none(), "requests out of place");
        let rules = self.rules();
        if requests.needs.is_some_and(|needs| needs <= rules) {
            self.run_batch(requests);
        } else if rules.stops_at_unknown_requests() {
            return Err(Unsupported::Request(rules));
        } else {
            // Bytes that meant nothing to the build that logged them may spell a later operation.
            let known = requests.batch.iter().filter(|it| Rules::needed_for(&it.ops) <= rules);
            self.run_batch(&Requests::of(known.cloned().collect(), None, &self.workers));
        }
        Ok(())
    }

    /// The same, without waking other threads. That takes longer, but about a fifth less CPU time.
    pub fn run_alone(&mut self, requests: &Requests) -> Result<(), Unsupported> {
        let workers = self.workers.clone();
        self.set_workers(Workers::INLINE);
        let result = self.run(requests);
        self.set_workers(workers);
        result
    }

    fn run_batch(&mut self, Requests { batch, sections, .. }: &Requests) {
        self.note_holding_markets();
        for Section { requests, readied } in sections {
            let requests = &batch[requests.clone()];
            match readied {
                Readied::InTurn(foresight) => self.run_in_turn(requests, foresight),
                Readied::InStages(sorted) if self.run_in_stages(requests, sorted) => {}
                // A waterfall that the last close has left goes on after the block's first request.
                Readied::InStages(_) if self.ordinal == 0 => {
                    let (first, rest) = requests.split_at(1);
                    self.run_in_turn(first, &foresee(first));
                    if !self.run_in_stages(rest, &Sorted::new(rest)) {
                        self.run_in_turn(rest, &foresee(rest));
                    }
                }
                Readied::InStages(_) => self.run_in_turn(requests, &foresee(requests)),
            }
        }
    }

    fn run_in_turn(&mut self, requests: &[Request], foresight: &Foresight) {
        let _stage = kestrel_workers::path::stage("unstaged");
        self.outbox.reserve(requests.len(), foresight.ops());
        let mut ahead = foresight.start();
        ahead.may_hold = self.rules().holds_orders();
        for (at, request) in requests.iter().enumerate() {
            self.prefetch_requests(|ahead| requests.get(at + ahead));
            self.run_request(request, &mut ahead);
        }
    }

    /// Call it before each request, with a way to find the one so many places later.
    #[inline(always)]
    pub(crate) fn prefetch_requests<'a>(&self, later: impl Fn(usize) -> Option<&'a Request>) {
        later(2 * AHEAD).inspect(|request| prefetch(*request));
        if let Some(far) = later(AHEAD) {
            if far.ops.spilled() {
                prefetch_ops(far);
            } else if let Some(Op::Call(call)) = far.ops.first() {
                self.slow.expect(far.account, call, &self.exchange);
            }
        }
        later(2).inspect(|near| prefetch_boxes(near));
        self.prefetch_senders(|ahead| Some(later(ahead)?.account));
        if let Some(near @ &Request { account, .. }) = later(1)
            && self.keys.sessions[account].expects_address(account)
        {
            let used: u64 = later(0).iter().flat_map(|it| &it.ops).map(Op::order_ids).sum();
            let ids = self.ids_for(account, OrderId(self.exchange.last_order().0 + used));
            ids.of_places(&near.ops).for_each(|id| self.exchange.expect_name(account, id));
        }
    }

    #[inline(always)]
    fn ids_for(&self, account: AccountId, last_order: OrderId) -> Ids {
        Ids::new(self.order_times.names(), last_order, self.streams[account].next(account))
    }

    /// Call it before each request, with a way to find the sender so many requests later.
    #[inline(always)]
    pub(crate) fn prefetch_senders(&self, sender: impl Fn(usize) -> Option<AccountId>) {
        for (step, ahead) in PREFETCH_AHEAD.into_iter().enumerate() {
            sender(ahead).inspect(|&account| self.keys.sessions[account].prefetch(account, step));
        }
        sender(PREFETCH_AHEAD[0]).inspect(|&account| self.streams[account].prefetch(account));
    }

    #[inline(always)]
    pub(crate) fn run_request(&mut self, request: &Request, ahead: &mut impl Preparing) {
        let account = request.account;
        let due = self.streams[account].next(account);
        let (rules, now) = (self.rules(), self.head.time);
        let Keys { sessions, cutoff, permissions, .. } = &mut self.keys;
        let admitting = Admitting { rules, now, cutoff, permissions };
        let allowances = Allowances(&self.customers.allowances, self.exchange.program_time());
        let has_memo_left = || allowances.has_memo_left(self.exchange.controls().head_of(account));
        let admission =
            sessions[account].admit(request, due, &self.leases[account], &admitting, has_memo_left);
        match admission {
            Admission::Run(slot, ahead_until) => {
                self.run_admitted(request, Admitted { slot, ahead_until, due, ops_done: 0 }, ahead)
            }
            Admission::NotRun(not_run) => {
                self.pass_over(request, ahead);
                self.tell_not_run(not_run);
            }
            Admission::Skip => self.pass_over(request, ahead),
        }
    }

    #[inline(always)]
    pub(crate) fn run_admitted(
        &mut self,
        request: &Request,
        admitted: Admitted,
        ahead: &mut impl Preparing,
    ) {
        let (account, Admitted { slot, ahead_until, due, ops_done }) = (request.account, admitted);
        if let Some(until) = ahead_until {
            self.count_memo(account);
            self.tell_memo(Memo::Ahead { account, key: request.id.key, until });
            self.outbox.number_all_but(None, &mut self.streams);
        }
        let answer = Answer { id: request.id, ordinal: self.ordinal };
        self.ordinal += 1;
        if self.hold(request, answer, slot) {
            return ahead.skip(&request.ops);
        }
        let number = self.execute(
            request,
            ops_done,
            self.keys.sessions[account].signer(slot),
            answer,
            ahead,
        );
        if number != due {
            self.keys.sessions[account].note_answer(slot, number);
        }
    }

    /// A request that does not run uses up its order ids all the same.
    #[cold]
    fn pass_over(&mut self, request: &Request, ahead: &mut impl Preparing) {
        ahead.skip(&request.ops);
        let ids = request.ops.iter().map(Op::order_ids).sum();
        let before = self.exchange.last_order();
        self.exchange.use_up_ids(before, ids);
    }

    /// Runs the operations of an admitted request but the first few, and gives the number of its answer.
    #[inline(always)]
    pub(crate) fn execute(
        &mut self,
        request: &Request,
        ops_done: usize,
        (mut role, is_address): (Option<Role>, bool),
        answer: Answer,
        ahead: &mut impl Preparing,
    ) -> UpdateSeq {
        let (account, call_before) = (request.account, self.slow.last_call());
        let may_ask = is_address && self.rules().serves_wallets();
        let first = may_ask.then(|| self.ids_for(account, ahead.last_order(&self.exchange)));
        let mut ids = first.map(|it| request.ops[..ops_done].iter().fold(it, Ids::after));
        let mut numbering = Numbering::default();
        let rules = self.rules();
        let standing = self.leases[account].note_request(request, rules);
        let is_in_time = standing != Standing::Expired && is_live(request, rules, self.head.time);
        let repeat = self.names[account].is_repeat(request).then_some(Reject::DuplicateClientId);
        let mut bar = (!is_in_time).then_some(Reject::Expired).or(repeat);
        let mut is_plain = bar.is_none() && !self.exchange.owes(account);
        let turns_before = self.exchange.turns_left();
        ahead.skip(&request.ops[..ops_done]);
        for (at, op) in request.ops.iter().enumerate().skip(ops_done) {
            let op = numbering.op(op, ids);
            ahead.prepare(&mut self.exchange, account, op);
            if let Some((name, heir)) = succession(&request.ops[at..], ids)
                && bar.is_none()
                && trades(role)
            {
                self.exchange.hand_bracket_on(account, name, &heir);
            }
            let (before, out) = (self.exchange.last_order(), &mut self.outbox.open.raw);
            if !(is_plain && trades(role) && self.exchange.apply_plainly(account, op, out)) {
                role = self.run_in_full(request, (at, op), role, &mut bar, call_before);
                is_plain &= bar.is_none();
            }
            self.exchange.use_up_ids(before, op.order_ids());
            ids = ids.map(|it| it.after(op));
        }
        if standing == Standing::Lapsed {
            self.leases[account].pull_again_for(request, self.outbox.unnumbered());
        }
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        let held = self.exchange.held_orders(turns_before).map(|(_, id)| id);
        let sender = Sender { account, answer, expires: request.expires };
        self.outbox.number_answer(sender, (held, rules), &mut self.streams)
    }

    /// Runs one of a request's operations, and gives the role that its key has afterwards.
    /// `bar` is why all that are left must be rejected.
    #[inline(never)]
    fn run_in_full(
        &mut self,
        request: &Request,
        (at, op): (usize, &Op),
        role: Option<Role>,
        bar: &mut Option<Reject>,
        call_before: CallId,
    ) -> Option<Role> {
        let account = request.account;
        if at == 0 && self.exchange.make_way(account, op, &mut self.outbox.open.raw) {
            // An answer begins with a result, so these removals are updates of their own.
            self.outbox.number_all_but(None, &mut self.streams);
        }
        let result_at = self.outbox.open.raw.events.len();
        let result = if let Some(reason) = *bar {
            Err(reason)
        } else if !permits(role, op) {
            Err(Reject::NotPermitted)
        } else if self.exchange.owes(account) && !self.is_open_to_debtor(op) {
            Err(Reject::OwesWithdrawal)
        } else {
            self.run_permitted(request, (op, role), call_before)
        };
        if matches!(op, Op::Admin(_) | Op::SetViewer { .. } | Op::Permit { .. } | Op::Manage { .. })
        {
            self.note_decisions(result_at);
        }
        if let Err(reason) = result {
            self.emit(account, Event::Rejected { client_id: client_id(op), reason });
        }
        // Its exits would else be placed without it, and could close another position.
        if let (Op::Bracket(_), Some(&(_, Event::Rejected { reason, .. }))) =
            (op, self.outbox.open.raw.events.last())
        {
            *bar = Some(reason);
        }
        if self.rules().echoes_rejected_orders() {
            echo_if_rejected(account, op, &mut self.outbox.open.raw);
        }
        match op {
            Op::RevokeKey(_) => self.keys.get((account, request.id.key)).and_then(|key| key.role()),
            _ => role,
        }
    }

    /// Runs the operations that need to know their request, and hands on the others.
    #[inline(always)]
    fn run_permitted(
        &mut self,
        request: &Request,
        (op, role): (&Op, Option<Role>),
        call_before: CallId,
    ) -> Result<(), Reject> {
        let (account, key) = (request.account, request.id.key);
        self.count_change(account, op)?;
        let is_own =
            matches!(op, Op::Call(_) | Op::AddKey(_) | Op::SetViewer { .. } | Op::Permit { .. });
        let is_about_program = matches!(op, Op::Manage { .. } | Op::Grant { .. });
        let is_own = is_own || is_about_program && op.class().purpose != Purpose::Cancels;
        if is_own && self.rules().counts_all_operations() {
            self.exchange.count_op(account)?;
        }
        match *op {
            Op::SetPrices(ref prices) => {
                self.exchange.note_oracles(self.keys.oracles());
                self.exchange.quote_prices(key, prices, &mut self.outbox.open.raw)?;
            }
            Op::ExpireCall { call, at } => {
                let own = Some(self.slow.last_call()).filter(|last| *last > call_before);
                self.slow.expire(account, call.or(own).ok_or(Reject::UnknownCall)?, at)?;
                self.emit(account, Event::Done);
            }
            Op::CancelOnDisconnect(ref lease) => self.set_lease(request, lease.as_deref())?,
            Op::Disconnect { session, seq } => self.disconnect(request, session, seq),
            Op::Name(_) => self.name(request)?,
            _ if account == AccountId::VENUE => {
                match self.rules().has_operator_roles() {
                    true => self.operate(key, op)?,
                    false => self.run_op(account, op, None)?,
                }
                self.note_holding_markets();
            }
            Op::Call(_) => self.queue_call(request, op, role)?,
            Op::Grant { .. } | Op::Manage { .. } => {
                self.run_op(account, op, None)?;
                self.slow.note_signer((account, key), op);
            }
            _ => self.run_op(account, op, None)?,
        }
        Ok(())
    }

    /// Runs a customer's [`Op::Call`] that its key may send, and that has been counted.
    pub(crate) fn queue_call(
        &mut self,
        &Request { account, id, .. }: &Request,
        op: &Op,
        role: Option<Role>,
    ) -> Result<(), Reject> {
        self.run_op(account, op, None)?;
        self.slow.note_signer((account, id.key), op);
        if let (Op::Call(call), Some(Role::Trader)) = (op, role)
            && self.rules().serves_funds()
        {
            self.slow.note_traders_call(self.allows_traders_call(account, call));
        }
        Ok(())
    }

    pub(crate) fn end_rights_of(&mut self, (account, id): (AccountId, KeyId)) {
        if account == AccountId::VENUE {
            self.exchange.note_oracles(self.keys.oracles());
            self.exchange.forget_oracle(id);
            self.operators.forget(id);
        }
        let role = self.keys.get((account, id)).map(|it| it.grant.role);
        self.customers.revoked.extend(trades(role).then_some((account, id)));
        if role == Some(Role::Owner) && self.rules().ends_lapsed_rights() {
            self.customers.arrivals.push(Arrival::OwnerGone((account, id)));
        }
        self.customers.key_notes.set((account, id), None);
        self.emit(account, Event::KeyRevoked(id));
    }

    pub(crate) fn tell_revoked(&mut self, (account, id): (AccountId, KeyId)) {
        self.end_rights_of((account, id));
        let public = self.keys.get((account, id)).expect("a revoked key stays listed").grant.key;
        self.tell_memo(Memo::Revoked { account, key: id, public });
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
        let (rules, out) = (self.rules(), &mut self.outbox.open.raw);
        let result_at = out.events.len();
        match op {
            Op::Call(call) => {
                self.check_may_call(account, call)?;
                let out = &mut self.outbox.open.raw;
                self.slow.admit(account, (**call).clone(), &mut self.exchange, out)?
            }
            Op::Manage { program, action } => {
                if matches!(**action, Manage::HandOver(Some(_)) | Manage::Announce(_)) {
                    self.exchange.controls().check_milder(account, AccountStatus::NoWithdrawals)?;
                }
                if let Manage::HandOver(Some(heir)) = **action {
                    self.check_takes_gifts(heir)?;
                }
                let out = &mut self.outbox.open.raw;
                self.slow.manage([account, *program], action, &mut self.exchange, out)?
            }
            Op::Grant { program, grant } => {
                self.slow.grant([account, *program], grant.as_deref(), &self.exchange, out)?
            }
            Op::AddKey(grant) => {
                self.count_family_check(account);
                if matches!(grant.role, Role::Owner | Role::Risk) {
                    self.check_no_sub_account(account)?;
                }
                let id = self.add_key(account, **grant)?;
                self.emit(account, Event::KeyAdded(id));
            }
            Op::RevokeKey(id) => {
                let key = (account, *id);
                self.check_may_revoke(key)?;
                self.keys.check_revocable(key, rules)?;
                self.end_key(key);
            }
            Op::SetFirmLimits { account: target, changes } => {
                if !op.is_kill() {
                    self.exchange.count_family_walk(account)?;
                }
                self.change_firm_limits(account, *target, changes)?
            }
            Op::VetoRecovery => self.stop_recovery(account, account)?,
            Op::OpenSubAccount(name) => self.open_sub_account(account, name)?,
            Op::ApproveAgent(agent) => self.approve_agent(account, agent)?,
            Op::Permit { permission, allowed } => self.permit(account, *permission, *allowed)?,
            Op::SetViewer { viewer, sees } => {
                let viewer = self.known(*viewer)?;
                let saw = self.slow.viewers(account).contains(&viewer);
                self.slow.set_viewer(account, viewer, *sees)?;
                self.emit(account, Event::Done);
                if saw != *sees {
                    self.tell_memo(Memo::Viewer { account, viewer, sees: *sees });
                }
            }
            Op::ReserveMemory { deployer, bytes } => {
                self.exchange.count_op(account)?;
                self.check_active(account)?;
                let accounts = [self.known(*deployer)?, account];
                self.slow.reserve_memory(
                    accounts,
                    *bytes,
                    &mut self.exchange,
                    &mut self.outbox.open.raw,
                )?;
            }
            Op::Admin(admin) if let Admin::Amend(change) = **admin => {
                let whole = Op::Admin(self.exchange.spell_out(change)?.into());
                return self.run_op(account, &whole, None);
            }
            Op::Move(movement) => self.run_movement(account, movement)?,
            Op::Withdraw(_) => {
                self.check_may_withdraw(account, false)?;
                self.exchange.apply(account, op, &mut self.outbox.open.raw);
                self.slow.note_withdrawal(account);
            }
            Op::Admin(admin) => self.administer_and_note(account, op, admin)?,
            _ => _ = self.exchange.apply_in_full(account, op, out),
        }
        if matches!(op, Op::Admin(_) | Op::Withdraw(_)) && self.rules().keeps_ledger() {
            self.tell_venue(account, op, reference, result_at);
        }
        Ok(())
    }
}

/// The processor follows a longer request by itself.
const OPS_PREFETCHED: usize = 24;

#[inline(always)]
pub(crate) fn prefetch_ops(request: &Request) {
    request.ops.iter().take(OPS_PREFETCHED).step_by(2).for_each(prefetch);
}

/// Starts to load the tags of a request whose operations have been loaded.
#[inline(always)]
pub(crate) fn prefetch_boxes(request: &Request) {
    for op in request.ops.iter().take(OPS_PREFETCHED) {
        match op {
            Op::Place { extras: Some(extras), .. } => prefetch(&**extras),
            Op::Cancel(OrderRef::Tag(tag)) | Op::Replace { order: OrderRef::Tag(tag), .. } => {
                prefetch(&**tag)
            }
            // A client tags all its orders or none.
            _ => return,
        }
    }
}

#[inline(always)]
pub(crate) fn is_live(request: &Request, rules: Rules, now: Millis) -> bool {
    request.expires.is_none_or(|expires| {
        now <= expires && (expires != EXPIRES_AT_RULES_4 || !rules.shares_addresses())
    })
}

/// Call it right after an operation's events.
#[inline(always)]
pub(crate) fn echo_if_rejected(account: AccountId, op: &Op, out: &mut Output) {
    if let Op::Place { order, extras } = op
        && let Some(&(_, Event::Rejected { reason, .. })) = out.events.last()
    {
        out.events
            .push((account, Event::Declined { order: *order, extras: extras.clone(), reason }));
    }
}

fn client_id(op: &Op) -> Option<ClientOrderId> {
    match (op, op.target()) {
        (Op::Place { order, .. }, _) => Some(order.client_id),
        (_, Some(OrderRef::Id(id))) => Some(*id),
        _ => None,
    }
}
