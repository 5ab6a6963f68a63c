//! One key and the sessions that it remembers: which it may open, and which it then forgets.
//!
//! They are in a ring, in the order of their ids. Each of an address's nonces is a session, so the usual
//! signed action adds one at the back and drops one from the front.

use super::{Admitting, SessionRow, bands::Bands};
use crate::keys::{KeyRef, KeyRow};
use crate::leases::Leases;
use kestrel_exchange::{prefetch, prefetch_line};
use kestrel_types::*;
use std::collections::VecDeque;

/// How many sessions one key remembers whose time has come.
const PAST_MAX: usize = 128;
/// And how many in all, with those that lie ahead.
const SESSIONS_MAX: usize = 1_024;
/// How many nonces an address may have beyond the [`NONCE_LEAD`], besides those.
const EARLY_MAX: usize = 1_024;
/// A session that can run no more is the first to go, once the floor that it leaves is below any client's clock.
const ENDED_AGE_MIN: Millis = Millis(2 * CLOCK_SKEW_MAX.0);

#[derive(Clone, Copy)]
pub(super) struct Session {
    pub id: SessionId,
    pub row: SessionRow,
    /// Whether `Sessions::touched` lists it.
    pub is_touched: bool,
    /// Whether a request of it waits for the close.
    pub is_holding: bool,
}

/// All that a request in a known session reads is in the first cache line.
#[repr(C, align(64))]
pub(super) struct Key {
    pub name: KeyRef,
    pub sessions: VecDeque<Session>,
    /// Probably the place of the session that it used last.
    pub recent: u32,
    /// These two repeat what `row` says.
    pub role: Option<Role>,
    pub is_address: bool,
    /// Whether `Sessions::touched_keys` lists it.
    pub is_touched: bool,
    pub bands: Bands,
    pub row: KeyRow,
}

impl Key {
    pub fn new(name: KeyRef, row: KeyRow) -> Self {
        let (sessions, bands) = Default::default();
        let (role, is_address) = (row.role(), row.is_address());
        Self { name, sessions, recent: 0, role, is_address, is_touched: false, bands, row }
    }

    pub fn set_row(&mut self, row: KeyRow) {
        (self.row, self.role, self.is_address) = (row, row.role(), row.is_address());
    }

    /// Starts to load the sessions that its next request is likely to touch.
    #[inline(always)]
    pub fn prefetch_sessions(&self) {
        let Some(recent) = self.sessions.get(self.recent as usize) else { return };
        prefetch(recent);
        if self.is_address {
            prefetch_line(std::ptr::from_ref(recent).wrapping_add(2).cast());
            prefetch(&self.sessions[0]);
            self.sessions.get(1).inspect(|second| prefetch(*second));
            self.bands.prefetch();
        }
    }

    /// A session's place, or else the place that it would take.
    #[inline(always)]
    pub fn find(&self, id: SessionId) -> Result<usize, usize> {
        if self.sessions.get(self.recent as usize).is_some_and(|recent| recent.id == id) {
            Ok(self.recent as usize)
        } else if self.highest().is_none_or(|highest| highest < id) {
            Err(self.sessions.len())
        } else {
            self.sessions.binary_search_by_key(&id, |session| session.id)
        }
    }

    pub fn insert(&mut self, at: usize, id: SessionId, row: SessionRow) {
        // Most keys never have a second.
        self.sessions.reserve_exact(usize::from(self.sessions.is_empty()));
        self.sessions.insert(at, Session { id, row, is_touched: false, is_holding: false });
    }

    pub fn highest(&self) -> Option<SessionId> {
        self.sessions.back().map(|session| session.id)
    }

    /// Whether a step back has left an address's floor in the future, above this nonce that it never had.
    pub fn has_passed_over(&self, id: SessionId, admitting: &Admitting) -> bool {
        self.is_address
            && self.row.floor > admitting.horizon()
            && id > admitting.cutoff.address
            && self.bands.is_in_gap(id)
    }

    /// Checks a request in a session that it does not remember, and that update `due` would answer.
    /// The error is the first update that can have answered it.
    pub fn may_open(
        &self,
        request: &Request,
        due: UpdateSeq,
        admitting: &Admitting,
    ) -> Result<(), UpdateSeq> {
        let id = request.id.session;
        let is_near = id.0.abs_diff(admitting.now.0) <= NONCE_LEAD.0;
        if !(self.row.is_above_floor(id, admitting.cutoff)
            || (is_near && self.has_passed_over(id, admitting)))
        {
            return Err(self.bands.first_possible(id));
        }
        let takes_unbound =
            || admitting.permissions.of(request.account).allow(Permission::UnboundActions);
        let is_shut = self.is_address
            && ((self.row.revoked && admitting.rules.serves_wallets())
                || !(request.is_bound() || takes_unbound())
                || self.is_one_too_early(id, admitting));
        // It has never run, so there are no updates to search.
        if is_shut { Err(due) } else { Ok(()) }
    }

    /// Whether a nonce lies far ahead, and finds no room there. Forgetting such a one would shut out
    /// the present.
    fn is_one_too_early(&self, id: SessionId, admitting: &Admitting) -> bool {
        let horizon = admitting.horizon();
        admitting.rules.spares_the_present()
            && id > horizon
            && self.sessions.iter().nth_back(EARLY_MAX - 1).is_some_and(|it| it.id > horizon)
    }

    /// The last id of a new session's stretch of time, if that lies ahead and is the key's furthest.
    pub fn newly_ahead(&self, id: SessionId, admitting: &Admitting) -> Option<SessionId> {
        let time = |id: SessionId| if self.is_address { id.0 } else { id.time().0 };
        let end = |id| (time(id) - time(id) % NONCE_LEAD.0).saturating_add(NONCE_LEAD.0 - 1);
        let is_news = time(id) > admitting.horizon().0
            && self.highest().is_none_or(|highest| end(highest) < end(id));
        is_news.then(|| match self.is_address {
            true => SessionId(end(id)),
            false => SessionId::at(Millis(end(id)), u64::MAX),
        })
    }

    /// The place of the session that it forgets in order to open another, if it must.
    ///
    /// Forgetting one shuts out every lower id, so none goes before its time while there is room.
    /// One with a lease stays, since nobody else could renew that.
    pub fn to_forget(&self, leases: &Leases, admitting: &Admitting) -> Option<usize> {
        let Admitting { rules, now, .. } = *admitting;
        let is_nonce = self.is_address && rules.keeps_highest_nonces();
        let spares = is_nonce && rules.spares_the_present();
        let last = if spares { admitting.horizon() } else { SessionId(u64::MAX) };
        let last_past = match (rules.keeps_highest_nonces(), self.is_address) {
            (false, _) => last,
            (true, true) => SessionId(now.0),
            (true, false) => SessionId::at(now, u64::MAX),
        };
        let has = |count: usize, last| self.sessions.get(count - 1).is_some_and(|it| it.id <= last);
        let may_go = |last| {
            let known = self.sessions.iter().enumerate().take_while(move |it| it.1.id <= last);
            known.filter(|(_, session)| !leases.is_running((self.name, session.id)))
        };
        let chosen = if !has(PAST_MAX, last_past) {
            has(SESSIONS_MAX, last).then(|| may_go(last).next())?
        } else if is_nonce {
            may_go(last_past).next()
        } else {
            // A native session can last for weeks, while many short ones come and go.
            let is_over = |it: &Session| {
                let is_ended = it.row.seq == u64::MAX && rules.forgets_ended_sessions_first();
                is_ended && it.id.time() + ENDED_AGE_MIN <= now
            };
            may_go(last_past).min_by_key(|(_, it)| (!is_over(it), it.row.last_answer))
        };
        chosen.map(|(at, _)| at)
    }

    pub fn bytes(&self) -> usize {
        self.sessions.len() * size_of::<Session>() + self.bands.bytes()
    }
}
