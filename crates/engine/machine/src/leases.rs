//! Cancel on disconnect. See `docs/traders/rules.md`.
//!
//! A gateway says when a connection ends. A gateway can die too, so the wish is a lease, which
//! also ends unless its session renews it. One that has ended is remembered, as requests that
//! were sent under it may yet arrive.
//!
//! A native session takes its lease to another gateway. A wallet cannot, as each lease that it signs is a
//! new session. So its new lease names the one that it replaces, which ends for good, whatever its gateway
//! still sends.

use crate::{
    Machine,
    keys::KeyRef,
    sessions::{SessionRef, session_of},
};
use foldhash::HashSet;
use kestrel_types::table::{Edits, Row};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::{ops::RangeInclusive, slice::from_ref};

const WITHIN: RangeInclusive<Millis> = Millis(500)..=Millis(60_000);
const PER_ACCOUNT_MAX: usize = 64;
const MARKETS_MAX: usize = 256;
/// The operations' worth of leases that one close ended before rules 6.
const CLOSE_WORK: u32 = 5_000;
const MARKETS_PER_UNIT: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LeaseRow {
    /// None once it has ended.
    until: Option<Millis>,
    /// The request that last renewed it, or the last that is known to be of a connection that has ended.
    seq: u64,
    markets: Vec<MarketId>,
}

impl Row for LeaseRow {
    const TABLE: u8 = 0x06;
    type Key = SessionRef;
}

/// What the leases make of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Usual,
    /// Its session's lease has ended. It runs, and any quote that it places is pulled again.
    Lapsed,
    /// Word of its connection's end has overtaken it, or the lease that it was sent under has ended or been
    /// succeeded.
    Expired,
}

/// Those of one shard's accounts.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Leases {
    rows: BTreeMap<SessionRef, LeaseRow>,
    by_time: BTreeSet<(Millis, SessionRef)>,
    lapsed: HashSet<SessionRef>,
    /// What the changed ones were at the last boundary.
    before: BTreeMap<SessionRef, Option<LeaseRow>>,
}

impl Leases {
    fn put(&mut self, session: SessionRef, row: Option<LeaseRow>) {
        let old = self.load(session, row);
        self.before.entry(session).or_insert(old);
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    pub fn load(&mut self, session: SessionRef, row: Option<LeaseRow>) -> Option<LeaseRow> {
        let old = self.rows.remove(&session);
        old.as_ref().inspect(|old| match old.until {
            Some(until) => _ = self.by_time.remove(&(until, session)),
            None => _ = self.lapsed.remove(&session),
        });
        row.as_ref().inspect(|row| match row.until {
            Some(until) => _ = self.by_time.insert((until, session)),
            None => _ = self.lapsed.insert(session),
        });
        self.rows.extend(row.map(|row| (session, row)));
        old
    }

    fn set_end(&mut self, session: SessionRef, until: Option<Millis>) {
        self.put(session, Some(LeaseRow { until, ..self.rows[&session].clone() }));
    }

    fn of_account(&self, account: AccountId) -> impl Iterator<Item = (&SessionRef, &LeaseRow)> {
        let from = self.rows.range(((account, KeyId(0)), SessionId(0))..);
        from.take_while(move |(session, _)| session.0.0 == account)
    }

    /// Makes room for another of an account's, if it must by forgetting the oldest that has run out.
    fn make_room(&mut self, account: AccountId) -> Result<(), Reject> {
        if self.of_account(account).count() >= PER_ACCOUNT_MAX {
            let lapsed = self.of_account(account).filter(|it| it.1.until.is_none()).map(|it| *it.0);
            self.put(lapsed.min_by_key(|session| session.1).ok_or(Reject::TableFull)?, None);
        }
        Ok(())
    }

    /// The request that last renewed a session's, if it has one. That may have ended.
    pub fn renewed_by(&self, session: SessionRef) -> Option<u64> {
        self.rows.get(&session).map(|row| row.seq)
    }

    /// Whether a session has one that has not run out.
    pub fn is_running(&self, session: SessionRef) -> bool {
        self.rows.get(&session).is_some_and(|row| row.until.is_some())
    }

    /// The same, unless it has ended and is due at zero only to pull a late quote.
    fn is_in_force(&self, session: SessionRef) -> bool {
        self.rows.get(&session).is_some_and(|row| row.until > Some(Millis(0)))
    }

    /// The markets of each running lease in a later session of the same key.
    fn successors(&self, (key, id): SessionRef) -> impl Iterator<Item = &[MarketId]> {
        let later = self.rows.range((Excluded((key, id)), Included((key, SessionId(u64::MAX)))));
        later.filter(|(_, row)| row.until.is_some()).map(|(_, row)| &row.markets[..])
    }

    /// Whether an action that was sent under a lease may run. It may not once the lease's wallet has moved on
    /// from a market in which it could change orders.
    fn answers_for(&self, lease: SessionId, action: &Request) -> bool {
        let (own, nonce) = session_of(action.account, action.id);
        let of_another_key = || self.of_account(action.account).find(|it| it.0.1 == lease);
        let found = self.rows.get_key_value(&(own, lease)).or_else(of_another_key);
        let (key, leased) = found.map_or((own, &[][..]), |(it, row)| (it.0, &row.markets));
        let reaches = action.ops.iter().filter_map(|op| match op {
            Op::Place { order, .. } => Some(from_ref(&order.market)),
            Op::Modify(it) | Op::Supersede(it) => Some(from_ref(&it.order.market)),
            Op::Quote(ladder) => Some(from_ref(&ladder.market)),
            Op::CancelAll { market } => Some(market.as_slice()),
            Op::Cancel(OrderRef::Tag(_)) | Op::SetDeadMan { .. } => Some(leased),
            _ => None,
        });
        let covers = |theirs| reaches.clone().any(|reach| overlap(reach, theirs));
        (self.is_in_force((key, lease)) || !action.ops.iter().any(Op::needs_running_lease))
            && !self.successors((key, nonce.max(lease))).any(covers)
    }

    /// Has the next close end those of a key.
    pub fn run_out(&mut self, key: KeyRef) {
        let own = self.rows.range((key, SessionId(0))..=(key, SessionId(u64::MAX)));
        for session in Vec::from_iter(own.filter(|it| it.1.until.is_some()).map(|it| *it.0)) {
            self.set_end(session, Some(Millis(0)));
        }
    }

    /// Each keeps the time that it had left.
    pub fn step_back(&mut self, by: Millis) {
        for (until, session) in self.by_time.clone() {
            self.set_end(session, Some(Millis(until.0.saturating_sub(by.0))));
        }
    }

    /// What the leases make of a request that is about to run.
    #[inline(always)]
    pub fn note_request(&mut self, request: &Request, rules: Rules) -> Standing {
        let session = session_of(request.account, request.id);
        if rules.ties_actions_to_leases()
            && Request::lease_named_by(&request.ops)
                .is_some_and(|id| !self.answers_for(id, request))
        {
            return Standing::Expired;
        }
        if !self.lapsed.contains(&session) {
            return Standing::Usual;
        }
        let may_quote = |op: &Op| match op {
            Op::Place { order, .. } => !order.reduce_only && !order.tif.is_immediate(),
            _ => matches!(op, Op::Quote(_)),
        };
        let has_quote = request.ops.iter().any(may_quote);
        let is_overtaken = request.id.seq <= self.rows[&session].seq;
        if has_quote && is_overtaken && rules.holds_sessions_to_leases() {
            return Standing::Expired;
        }
        if rules.pulls_again_only_for_placed_quotes() {
            return Standing::Lapsed;
        }
        if has_quote {
            self.set_end(session, Some(Millis(0)));
        }
        Standing::Usual
    }

    /// Has the next close end a session's lease again, if it is still ended and these new events of a
    /// [`Standing::Lapsed`] request place a quote in its markets.
    #[cold]
    pub fn pull_again_for(&mut self, request: &Request, events: &[(AccountId, Event)]) {
        let session = session_of(request.account, request.id);
        let Some(row) = self.rows.get(&session).filter(|it| it.until.is_none()) else { return };
        let is_late_quote = |(account, event): &(AccountId, Event)| {
            let Event::Placed { order, extras, .. } = event else { return false };
            let has_trigger = extras.as_ref().is_some_and(|it| it.trigger.is_some());
            let is_quote = !(has_trigger || order.reduce_only || order.tif.is_immediate());
            *account == request.account && is_quote && overlap(&row.markets, &[order.market])
        };
        if events.iter().any(is_late_quote) {
            self.set_end(session, Some(Millis(0)));
        }
    }

    /// Whether [`Self::set`] needs nothing else: it renews a running lease, gives one up, or is rejected.
    pub fn has_room_for(&self, request: &Request, lease: Option<&Lease>, markets: usize) -> bool {
        lease.is_none_or(|it| check(it, markets).is_err())
            || self.is_in_force(session_of(request.account, request.id))
    }

    /// Takes, renews or gives up the lease of a request's session, in a venue with so many markets.
    pub fn set(
        &mut self,
        request: &Request,
        lease: Option<&Lease>,
        markets: usize,
        now: Millis,
    ) -> Result<(), Reject> {
        lease.map_or(Ok(()), |it| check(it, markets))?;
        let row = |it: &Lease| LeaseRow {
            until: Some(now + it.within),
            seq: request.id.seq,
            markets: it.markets.clone(),
        };
        self.put(session_of(request.account, request.id), lease.map(row));
        Ok(())
    }

    pub fn take_edits(&mut self) -> Edits<LeaseRow> {
        let mut edits = Edits::default();
        for (session, old) in std::mem::take(&mut self.before) {
            edits.note(session, old, self.rows.get(&session).cloned());
        }
        edits
    }

    pub fn all(&self) -> Edits<LeaseRow> {
        self.rows.clone().into_iter().collect()
    }

    pub fn bytes(&self) -> usize {
        self.rows.values().map(|row| 2 * size_of_val(row) + size_of_val(&row.markets[..])).sum()
    }
}

fn check(Lease { within, markets }: &Lease, market_count: usize) -> Result<(), Reject> {
    if !WITHIN.contains(within) {
        Err(Reject::TimeOutOfRange)
    } else if markets.len() > MARKETS_MAX {
        Err(Reject::SettingOutOfRange)
    } else if markets.iter().any(|it| usize::from(it.0) >= market_count) {
        Err(Reject::UnknownMarket)
    } else {
        Ok(())
    }
}

impl Machine {
    /// Takes, renews or gives up the lease of a request's session.
    pub(crate) fn set_lease(
        &mut self,
        request: &Request,
        lease: Option<&Lease>,
    ) -> Result<(), Reject> {
        let (account, markets) = (request.account, self.exchange.market_count());
        if !self.leases[account].has_room_for(request, lease, markets) {
            let ended = self.leases[account].rows.get(&session_of(account, request.id));
            // After an outage, word of a connection's end can overtake its last requests.
            if ended.is_some_and(|row| request.id.seq <= row.seq)
                && self.rules().holds_sessions_to_leases()
            {
                return Err(Reject::Expired);
            }
            // It pays for its end, which is never refused.
            let is_new = ended.is_none();
            if is_new || self.rules().holds_sessions_to_leases() {
                self.exchange.count_walk(account)?;
            }
            if is_new {
                self.leases[account].make_room(account)?;
            }
        }
        self.leases[account].set(request, lease, markets, self.head.time)?;
        self.emit(account, Event::Done);
        Ok(())
    }

    /// A connection has ended after request `seq`. The session may have come back on another since.
    pub(crate) fn disconnect(&mut self, request: &Request, id: SessionId, seq: u64) {
        let session = ((request.account, request.id.key), id);
        self.emit(request.account, Event::Done);
        if seq == 0 && self.rules().ties_actions_to_leases() {
            return;
        }
        if id != request.id.session
            && self.rules().names_replaced_leases()
            && self.is_wallets(session)
        {
            return self.replace_lease(session, request.id.session);
        }
        if let Some(row) = self.leases[session.0.0].rows.get(&session).filter(|row| row.seq <= seq)
        {
            // A session that says so itself is plainly going on.
            let last =
                if id == request.id.session { request.id.seq.saturating_sub(1) } else { seq };
            let ended = LeaseRow { until: None, seq: seq.min(last), markets: row.markets.clone() };
            // The quotes of one that has run out are gone, and any there now are a successor's.
            if row.until.is_some() {
                self.pull_quotes_of(session, &self.presumed_heirs(session));
            }
            let ended = self.rules().holds_sessions_to_leases().then_some(ended);
            self.leases[session.0.0].put(session, ended);
        }
    }

    /// Ends a wallet's lease for good, if the one that is to replace it is in force.
    fn replace_lease(&mut self, old @ (key, _): SessionRef, new: SessionId) {
        let leases = &mut self.leases[key.0];
        if !leases.is_in_force((key, new)) {
            return;
        }
        let (was_running, covered) =
            (leases.is_running(old), leases.rows[&(key, new)].markets.clone());
        // It gets a row even if it has none, since one that was in doubt may yet arrive.
        let markets = leases.rows.get(&old).map(|row| row.markets.clone());
        if markets.is_none() && leases.make_room(key.0).is_err() {
            return;
        }
        let markets = markets.unwrap_or_default();
        leases.put(old, Some(LeaseRow { until: None, seq: u64::MAX, markets }));
        if was_running {
            self.pull_quotes_of(old, &[covered]);
        }
    }

    pub(crate) fn end_overdue_leases(&mut self, now: Millis) {
        let (mut work, ends_all) = (0_u32, self.rules().holds_sessions_to_leases());
        while let Some(&(until, session)) =
            self.leases.iter().filter_map(|it| it.by_time.first()).min()
            && until <= now
            && (ends_all || work < CLOSE_WORK)
        {
            work = work.saturating_add(self.pull_quotes_of(session, &self.presumed_heirs(session)));
            self.leases[session.0.0].set_end(session, None);
        }
    }

    fn is_wallets(&self, session: SessionRef) -> bool {
        self.keys.get(session.0).is_some_and(|key| key.is_address())
    }

    /// The markets of the leases that rules 5 and 6 take to have replaced a wallet's: its later ones. Under
    /// rules 6, they must also be later than the last order of its socket, which its renewal's number tells.
    fn presumed_heirs(&self, session @ (key, id): SessionRef) -> Vec<Vec<MarketId>> {
        let (rules, leases) = (self.rules(), &self.leases[key.0]);
        if rules.names_replaced_leases() || !rules.hands_leases_over() || !self.is_wallets(session)
        {
            return Vec::new();
        }
        let renewal = if rules.ties_actions_to_leases() { leases.rows[&session].seq } else { 0 };
        let after = id.max(Lease::last_order_before(renewal));
        leases.successors((key, after)).map(<[_]>::to_vec).collect()
    }

    /// Pulls a lease's quotes, except in its heirs' markets. Gives the work that this counts for.
    fn pull_quotes_of(&mut self, session: SessionRef, heirs: &[Vec<MarketId>]) -> u32 {
        let account = session.0.0;
        let looks = (heirs.iter().map(Vec::len).sum::<usize>() / MARKETS_PER_UNIT) as u32;
        let own = &self.leases[account].rows[&session].markets;
        let Some(markets) = uncovered(own, heirs, self.exchange.market_count()) else {
            return looks + 1;
        };
        let work = self.exchange.pull_quotes(account, &markets);
        self.held.cut_off.push((account, markets));
        looks + work
    }
}

/// An empty list means all markets.
fn overlap(one: &[MarketId], other: &[MarketId]) -> bool {
    one.is_empty() || other.is_empty() || one.iter().any(|it| other.contains(it))
}

/// Those of a lease's markets that no other list has, if there are any. An empty list means all.
fn uncovered(own: &[MarketId], others: &[Vec<MarketId>], count: usize) -> Option<Vec<MarketId>> {
    if others.is_empty() {
        return Some(own.to_vec());
    } else if others.iter().any(Vec::is_empty) {
        return None;
    }
    let mut covered = vec![false; count];
    others.iter().flatten().for_each(|it| covered[usize::from(it.0)] = true);
    let mut left = match own {
        [] => (0..count as u16).map(MarketId).collect(),
        listed => listed.to_vec(),
    };
    left.retain(|it| !covered[usize::from(it.0)]);
    (!left.is_empty()).then_some(left)
}
