//! A request's way from a client to the leader, and every answer other than an update.

use super::{ConnId, Shard, admission::Load, in_flight::*, parked::is_parked, reads::Purpose};
use crate::{Leadership, Route, ToUplink};
use kestrel_types::{client_wire::*, *};
use smallvec::SmallVec;
use std::time::Duration;

/// Requests wait this long for a second replica before that counts as overload after all: the
/// leader may simply be faster than every other replica.
const SECOND_WAIT_MAX: Duration = Duration::from_secs(5);
/// A leader without lag has executed a request, and closed its block, this long after it came.
const EXECUTED_AFTER: Duration = Duration::from_millis(2 * BLOCK_MS);
/// The position of [`ToGateway::Request`] in its enum.
const REQUEST_TAG: u32 = 1;

/// A decoded [`ToGateway::Request`].
pub(super) struct Incoming<'a> {
    pub seq: u64,
    pub resend: bool,
    pub ops: &'a [Op],
    /// The encoded expiry and operations, which end a [`Request`] too.
    pub body: &'a [u8],
}

impl Incoming<'_> {
    fn weight(&self) -> u32 {
        self.ops.iter().map(Op::weight).sum()
    }
}

impl Shard {
    pub(super) fn request(&mut self, conn: ConnId, request: Incoming) -> Result<(), Goodbye> {
        let Incoming { seq, resend, ops, body } = request;
        let connection = &mut self.connections.all[conn];
        if seq <= std::mem::replace(&mut connection.last_seq, seq) {
            return Err(Goodbye::SeqNotRising);
        }
        let asks_for_lease = ops.iter().any(|op| matches!(op, Op::CancelOnDisconnect(Some(_))));
        if self.answer_at_once(conn, seq, resend) || self.seek_if_spent(conn, seq) {
            self.connections.all[conn].has_lease |= asks_for_lease;
            return Ok(());
        }
        let connection = &mut self.connections.all[conn];
        let caller = connection.caller().filter(|caller| caller.role != Role::Reader);
        let used = self.senders.join(connection);
        let (precedence, weight) =
            (Precedence::of(ops, caller.map(|it| it.role)), request.weight());
        let urgent = precedence >= Precedence::Urgent;
        let lane = caller
            .filter(|_| precedence == Precedence::Stop)
            .and_then(|it| self.senders.lane_for(it, weight));
        self.admission.offered(weight as usize);
        let is_full = lane.is_none()
            && (self.lacks_bytes_for(used.bytes + body.len()) || self.reads.is_full());
        let is_too_new = Rules::needed_for(ops).max(self.settings.oldest_rules) > self.route.rules;
        let is_farewell = self.stand_ins.contains_key(&conn);
        let admitted = match caller {
            Some(caller) if is_farewell => Ok(caller),
            // No gateway takes such a request, so even its resend cannot have run.
            _ if ops.is_empty() || Request::is_too_long(ops) => Err(Refusal::OpCount),
            None => Err(Refusal::NoKey),
            Some(_) if is_too_new && resend => {
                self.doubt(conn, seq, Doubt::RulesNotActive);
                return Ok(());
            }
            Some(_) if is_too_new && self.route.leadership != Leadership::Led => {
                Err(Refusal::NoMajority)
            }
            Some(_) if is_too_new => Err(Refusal::RulesNotActive),
            Some(_) if resend && is_full => return Err(Goodbye::Overloaded),
            Some(caller) if resend => Ok(caller),
            _ if self.route.leadership == Leadership::NoMajority => Err(Refusal::NoMajority),
            _ if ops.iter().any(|op| self.route.shortage.refuses(op)) => Err(Refusal::RecordsFull),
            Some(caller) if lane.is_some() => Ok(caller),
            _ if is_full || !self.has_room(urgent, used.ops + u64::from(weight)) => {
                Err(Refusal::Overloaded)
            }
            Some(caller) => Ok(caller),
        };
        let caller = match admitted {
            Ok(caller) => caller,
            Err(why) => {
                self.refuse(conn, seq, why);
                return Ok(());
            }
        };
        self.scratch.clear();
        let id = RequestId { key: caller.key, session: caller.session, seq };
        codec::encode_into(&(caller.account, id), &mut self.scratch);
        if resend && self.predates_history(conn, caller.session) {
            // A restore under rules 1 to 3 ends no session. Expired, it still finds a first answer.
            codec::encode_into(&(Some(Millis::ZERO), ops), &mut self.scratch);
        } else {
            self.scratch.extend_from_slice(body);
        }
        self.stats.counters.ops += ops.len() as u64;
        let (ops, bytes) = (weight, SmallVec::from_slice(&self.scratch));
        let (admitted, exposed) = (self.now, resend || is_farewell);
        let must_wait = self.in_flight.parked.first(conn).is_some()
            || self.is_behind_a_copy(conn)
            || resend && lane.is_none() && !self.has_room_to_forward(conn, urgent, ops);
        let flight = Flight { conn, seq, admitted, ops, urgent, lane, exposed, bytes };
        let ticket = self.take_on(flight, must_wait);
        let connection = &mut self.connections.all[conn];
        connection.pending.push_back((seq, ticket));
        connection.has_lease |= asks_for_lease;
        self.stats.counters.requests += 1;
        if self.route.leadership == Leadership::NoMajority {
            self.doubt(conn, seq, Doubt::NoMajority);
        }
        Ok(())
    }

    /// Puts a request in flight. One that must wait takes up memory, but none of the window.
    pub(super) fn take_on(&mut self, flight: Flight, must_wait: bool) -> Ticket {
        let load = if must_wait { 0 } else { flight.ops };
        self.senders.change(&mut self.connections.all[flight.conn], |it| {
            it.ops += u64::from(load);
            it.bytes += flight.bytes.len();
        });
        if must_wait {
            return self.in_flight.park(flight);
        }
        self.count_brought(flight.conn, load);
        self.let_go(flight.conn);
        self.in_flight.admit(flight)
    }

    /// Refuses a message if its start shows it to be a batch for which there is no room. In a flood
    /// most are, and decoding them would cost more than serving the others.
    pub(super) fn refuse_unread(&mut self, conn: ConnId, message: &[u8]) -> bool {
        if !self.admission.is_refusing(self.now) || self.route.leadership == Leadership::NoMajority
        {
            return false;
        }
        let Ok(((REQUEST_TAG, seq, resend, _expires, count @ 2..=REQUEST_OPS_MAX), mut rest)) =
            codec::decode_prefix::<(u32, u64, bool, Option<Millis>, usize)>(message)
        else {
            return false;
        };
        let mut ops = (0..count).map_while(|_| {
            let op: Op;
            (op, rest) = codec::decode_prefix(rest).ok()?;
            Some(op)
        });
        let connection = &mut self.connections.all[conn];
        if resend || connection.usage.is_none() {
            return false;
        }
        let used = self.senders.join(connection);
        let is_excess = seq > connection.last_seq
            && ops.any(|op| op.precedence() == Precedence::Usual)
            && !self.has_room(false, used.ops + count as u64);
        if is_excess {
            self.connections.all[conn].last_seq = seq;
            self.admission.offered(count);
            self.refuse(conn, seq, Refusal::Overloaded);
        }
        is_excess
    }

    /// The second half of the room is shared out equally, so that no client can take it from the others.
    fn lacks_bytes_for(&self, own_bytes: usize) -> bool {
        let all = self.in_flight.bytes();
        let half = self.settings.in_flight_bytes_max / 2;
        all > 2 * half || all > half && own_bytes > half / self.senders.count().max(1)
    }

    /// The age of the oldest request in flight, or the leader's lag if that is more.
    pub(super) fn age(&self) -> Duration {
        let oldest = self.in_flight.oldest_load().map_or(self.now, |flight| flight.admitted);
        let lag = Duration::from_millis(self.route.lag_ms.into());
        self.now.saturating_sub(oldest).max(lag)
    }

    pub(super) fn has_room(&mut self, urgent: bool, own_ops: u64) -> bool {
        let load = Load {
            age: self.age(),
            ops: self.in_flight.ops(urgent),
            is_urgent: urgent,
            ops_if_all_alike: own_ops * self.senders.count() as u64,
        };
        self.admission.admits(&self.settings, self.now, load)
    }

    /// Counts as finished what the leader must have executed, while no second replica has or no
    /// connection awaits it.
    pub(super) fn excuse_executed(&mut self) {
        let waited = |flight: &Flight| self.now.saturating_sub(flight.admitted);
        let is_brief = self.in_flight.oldest().is_some_and(|it| waited(it) < SECOND_WAIT_MAX);
        let executed = EXECUTED_AFTER + Duration::from_millis(self.route.lag_ms.into());
        self.in_flight.forget_abandoned_before(self.now.saturating_sub(executed));
        if self.route.awaits_second && is_brief {
            while let Some(ops) = self.in_flight.excuse(|flight| waited(flight) >= executed) {
                self.admission.finished(ops);
            }
        }
    }

    fn refuse(&mut self, conn: ConnId, seq: u64, why: Refusal) {
        *match why {
            Refusal::Overloaded => &mut self.stats.counters.refused_overloaded,
            Refusal::NoMajority => &mut self.stats.counters.refused_no_majority,
            _ => &mut self.stats.counters.refused_other,
        } += 1;
        let refusal = FromGateway::Refused { seq, why };
        match why {
            Refusal::Overloaded => self.connections.send_thriftily(self.now, conn, &refusal),
            _ => self.connections.send(conn, &refusal),
        }
    }

    fn doubt(&mut self, conn: ConnId, seq: u64, why: Doubt) {
        self.stats.counters.in_doubt += 1;
        self.connections.send(conn, &FromGateway::InDoubt { seq, why });
    }

    /// Whether requests are forwarded, held or refused.
    pub fn leadership(&self) -> Leadership {
        self.route.leadership
    }

    pub(super) fn set_route(&mut self, route: Route) {
        let old = std::mem::replace(&mut self.route, route);
        if old.leadership == Leadership::Led {
            self.admission.was_led(self.now);
        }
        let lag_ms = if route.leadership == Leadership::Led { route.lag_ms } else { 0 };
        self.admission.leader_lags(self.now, Duration::from_millis(lag_ms.into()));
        if route.epoch != old.epoch {
            self.stats.counters.resent += self.in_flight.rewind();
            if old.epoch > 0 {
                let oldest = self.in_flight.oldest_load().map_or(self.now, |it| it.admitted);
                self.admission.leader_changed(&self.settings, self.now, oldest);
            }
        }
        if route.leadership == Leadership::NoMajority && old.leadership != route.leadership {
            self.give_up_holding();
        }
    }

    /// Refuses what no leader can have seen, and says that the rest is in doubt.
    fn give_up_holding(&mut self) {
        let unanswered = (self.connections.all.iter())
            .flat_map(|(conn, it)| it.pending.iter().map(move |request| (conn, *request)));
        for (conn, (seq, ticket)) in Vec::from_iter(unanswered) {
            // One that is no longer in flight waits for its first answer to be found.
            if self.in_flight.get(ticket).is_none_or(|flight| flight.exposed) {
                self.doubt(conn, seq, Doubt::NoMajority);
                continue;
            }
            self.release(ticket);
            let pending = &mut self.connections.all[conn].pending;
            if let Ok(at) = pending.binary_search(&(seq, ticket)) {
                pending.remove(at);
            }
            self.refuse(conn, seq, Refusal::NoMajority);
        }
    }

    pub(super) fn forward(&mut self) {
        if self.route.leadership != Leadership::Led {
            return;
        }
        let admitted_by = self.admission.forwards_through(self.now);
        while let Some(requests) = self.in_flight.next_forward(admitted_by) {
            self.to_uplink.push(ToUplink::Forward { epoch: self.route.epoch, requests });
        }
    }

    pub(super) fn release(&mut self, ticket: Ticket) -> Option<Flight> {
        let flight = self.in_flight.release(ticket)?;
        let load = if is_parked(ticket) { 0 } else { flight.ops };
        self.senders.change(&mut self.connections.all[flight.conn], |it| {
            it.ops -= u64::from(load);
            it.bytes -= flight.bytes.len();
        });
        Some(flight)
    }

    /// The log has shown a request's fate, so it needs no more forwarding. False if that is old news.
    pub(super) fn land(&mut self, ticket: Ticket) -> bool {
        let is_load = self.in_flight.is_load(ticket);
        let Some(flight) = self.release(ticket) else { return false };
        if is_load {
            self.admission.finished(flight.ops);
        }
        let wait = self.now.saturating_sub(flight.admitted);
        // Another gateway's copy answered a parked one, which shows nothing of the way from here.
        if !is_parked(ticket) {
            self.admission.answered_after(wait);
        }
        self.stats.acknowledge.record(wait);
        true
    }

    /// Notes that a connection has been sent an update that answers `id`.
    pub(super) fn acknowledged(&mut self, conn: ConnId, account: AccountId, id: RequestId) {
        if let Some(ticket) = self.connections.all[conn].settle(account, id) {
            self.land(ticket);
            self.stats.counters.acknowledged += 1;
        }
    }

    /// A request's answer, if it has one, is among some of the account's earlier updates.
    ///
    /// A connection that is still reading history may yet come to it, and so gets it in order.
    pub(super) fn seek_answer(&mut self, conn: ConnId, lead: NotRun) {
        if let Some(farewell) = self.stand_ins.get_mut(&conn) {
            farewell.is_too_low = true;
            return;
        }
        let is_behind = self.streams.is_catching_up(Stream::Account(lead.account), conn);
        let connection = &mut self.connections.all[conn];
        if connection.find(lead.account, lead.id).is_none() {
        } else if is_behind {
            connection.deferred.push(lead);
        } else if self.has_room_to_search(conn) {
            self.read(conn, Purpose::FirstAnswer { lead, from: lead.first });
        } else {
            self.shut(conn, Goodbye::Overloaded);
        }
    }

    /// A replica also says `TooOld` of a search that is too long, so that is tried in shorter steps,
    /// newest first.
    pub(super) fn first_answer(
        &mut self,
        conn: ConnId,
        lead: NotRun,
        from: UpdateSeq,
        result: QueryResult,
    ) {
        let width = lead.last.0.saturating_sub(from.0);
        let next = match result {
            Err(QueryError::TooOld) if width >= SEARCH_PAGES_MAX.into() => {
                Some((lead.last.0, lead.last.0 - width / 2))
            }
            Ok((_, Reply::FirstAnswer(None))) if from > lead.first => {
                // Steps grow again, since a restore leaves a vast gap in the numbers.
                Some((
                    from.0 - 1,
                    (from.0 - 1).saturating_sub(width.saturating_mul(2)).max(lead.first.0),
                ))
            }
            _ => None,
        };
        if let Some((last, from)) = next
            && self.connections.all[conn].find(lead.account, lead.id).is_some()
        {
            let lead = NotRun { last: UpdateSeq(last), ..lead };
            return self.read(conn, Purpose::FirstAnswer { lead, from: UpdateSeq(from) });
        }
        if self.connections.all[conn].settle(lead.account, lead.id).is_none() {
            return;
        }
        match result {
            Ok((_, Reply::FirstAnswer(Some((head, update))))) => {
                self.stats.counters.acknowledged += 1;
                let answer = FromGateway::Answered(update);
                self.connections.send_in(conn, head, |out| frame::put(&answer, out));
            }
            Ok((_, Reply::FirstAnswer(None))) => {
                self.refuse(conn, lead.id.seq, Refusal::Superseded)
            }
            _ => self.doubt(conn, lead.id.seq, Doubt::TooOld),
        }
    }
}
