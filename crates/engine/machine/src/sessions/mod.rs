//! The resend state of one shard of accounts: what makes a request run at most once. See `docs/traders/native-api.md`.
//!
//! Every request passes through here, so each account remembers the key that it used last, and each key
//! its last session. These hints are not replicated state, and no result depends on them.

mod bands;
mod key;
mod records;

pub(crate) use bands::BandRow;
pub(crate) use records::SessionEdits;

use crate::keys::{KeyRef, KeyRow};
use crate::{leases::Leases, permissions::PermissionTable, restore::forks::CutoffRow};
use foldhash::HashMap;
use kestrel_exchange::{place_in_shard, prefetch, prefetch_line};
use kestrel_types::{table::Row, *};
use key::{Key, Session};
use serde::{Deserialize, Serialize};

/// For each step of [`Sessions::prefetch`], how many requests ahead it is taken.
pub(crate) const PREFETCH_AHEAD: [usize; 3] = [12, 8, 4];

pub(crate) type SessionRef = (KeyRef, SessionId);

pub(crate) fn session_of(account: AccountId, id: RequestId) -> SessionRef {
    ((account, id.key), id.session)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SessionRow {
    /// The highest `seq` that has run.
    seq: u64,
    first_answer: UpdateSeq,
    /// Also orders a key's sessions by their last use.
    last_answer: UpdateSeq,
}

impl Row for SessionRow {
    const TABLE: u8 = 0x03;
    type Key = SessionRef;
}

/// Where a session is kept, until its key opens another.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    key: usize,
    session: usize,
}

/// What decides whether a key may open a session.
#[derive(Clone, Copy)]
pub(crate) struct Admitting<'a> {
    pub rules: Rules,
    pub now: Millis,
    pub cutoff: &'a CutoffRow,
    pub permissions: &'a PermissionTable,
}

impl Admitting<'_> {
    /// The highest nonce that a clock which is about right gives.
    fn horizon(&self) -> SessionId {
        SessionId(self.now.0.saturating_add(NONCE_LEAD.0))
    }
}

/// What to do with a request.
pub(crate) enum Admission {
    /// With what a [`Memo::Ahead`] is to say of its session, if anything.
    Run(Slot, Option<SessionId>),
    NotRun(NotRun),
    Skip,
}

/// A shard's keys, and the sessions that they remember.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Sessions {
    keys: Vec<Key>,
    places: HashMap<KeyRef, u32>,
    /// By account, the place of the key that it used last.
    hints: Vec<u32>,
    /// The keys and the native sessions that have changed since the last boundary, as they were then.
    touched_keys: Vec<(usize, Option<KeyRow>)>,
    touched: Vec<(usize, SessionId, Option<SessionRow>)>,
    edits: SessionEdits,
    /// The sum of [`Key::bytes`].
    heap_bytes: usize,
}

impl Sessions {
    /// Starts to load what an account's request will need. Each step, from 0 up, reads what the one before
    /// has loaded.
    #[inline(always)]
    pub fn prefetch(&self, account: AccountId, step: usize) {
        match step {
            0 => prefetch_line(self.hints.as_ptr().wrapping_add(place_in_shard(account)).cast()),
            1 => _ = self.hinted(account).inspect(|(_, key)| prefetch(*key)),
            _ => _ = self.hinted(account).inspect(|(_, key)| key.prefetch_sessions()),
        }
    }

    /// Whether an account's next request is likely to be an address's.
    #[inline(always)]
    pub fn expects_address(&self, account: AccountId) -> bool {
        self.hinted(account).is_some_and(|(_, key)| key.is_address)
    }

    #[inline(always)]
    fn hinted(&self, account: AccountId) -> Option<(usize, &Key)> {
        let at = *self.hints.get(place_in_shard(account))? as usize;
        Some((at, self.keys.get(at)?))
    }

    fn hint(&mut self, account: AccountId, key: usize) {
        let at = place_in_shard(account);
        self.hints.resize(self.hints.len().max(at + 1), 0);
        self.hints[at] = key as u32;
    }

    #[inline(always)]
    fn place_of(&self, name: KeyRef) -> Option<usize> {
        match self.hinted(name.0) {
            Some((at, key)) if key.name == name => Some(at),
            _ => self.places.get(&name).map(|at| *at as usize),
        }
    }

    fn key(&self, name: KeyRef) -> Option<&Key> {
        self.place_of(name).map(|at| &self.keys[at])
    }

    pub fn key_row(&self, name: KeyRef) -> Option<KeyRow> {
        self.key(name).map(|key| key.row)
    }

    pub fn find(&self, (key, id): SessionRef) -> Option<Slot> {
        let key = self.place_of(key)?;
        Some(Slot { key, session: self.keys[key].find(id).ok()? })
    }

    /// Decides whether a request runs, and if so notes that update `due` answers it.
    #[inline(always)]
    pub fn admit(
        &mut self,
        request: &Request,
        due: UpdateSeq,
        leases: &Leases,
        admitting: &Admitting,
        has_memo_left: impl FnOnce() -> bool,
    ) -> Admission {
        let Request { account, id, .. } = *request;
        let Some(key) = self.place_of((account, id.key)) else { return Admission::Skip };
        self.hints[place_in_shard(account)] = key as u32;
        let Ok(session) = self.keys[key].find(id.session) else {
            return self.open(key, request, due, leases, admitting, has_memo_left);
        };
        self.keys[key].recent = session as u32;
        let (slot, row) = (Slot { key, session }, self.keys[key].sessions[session].row);
        if id.seq <= row.seq {
            let (first, last) = (row.first_answer, row.last_answer);
            return Admission::NotRun(NotRun { account, id, first, last });
        }
        self.change(slot, Some(row), SessionRow { seq: id.seq, last_answer: due, ..row });
        Admission::Run(slot, None)
    }

    #[inline(never)]
    fn open(
        &mut self,
        at: usize,
        request: &Request,
        due: UpdateSeq,
        leases: &Leases,
        admitting: &Admitting,
        has_memo_left: impl FnOnce() -> bool,
    ) -> Admission {
        let (&Request { account, id, .. }, key) = (request, &self.keys[at]);
        let ahead = key.newly_ahead(id.session, admitting);
        let recorded = |()| if ahead.is_none() || has_memo_left() { Ok(()) } else { Err(due) };
        let vouched =
            |()| if self.has_lost_its_token(key, request, admitting) { Err(due) } else { Ok(()) };
        if let Err(first) =
            key.may_open(request, due, admitting).and_then(vouched).and_then(recorded)
        {
            return Admission::NotRun(NotRun { account, id, first, last: UpdateSeq(due.0 - 1) });
        }
        self.heap_bytes -= key.bytes();
        if let Some(session) = key.to_forget(leases, admitting) {
            self.forget(Slot { key: at, session }, admitting.rules);
        }
        let key = &mut self.keys[at];
        let (Ok(session) | Err(session)) = key.find(id.session);
        let row = SessionRow { seq: id.seq, first_answer: due, last_answer: due };
        key.insert(session, id.session, row);
        key.recent = session as u32;
        self.heap_bytes += key.bytes();
        let slot = Slot { key: at, session };
        self.change(slot, None, row);
        Admission::Run(slot, ahead)
    }

    /// Whether a wallet's action relies on a token that is not live.
    fn has_lost_its_token(&self, key: &Key, request: &Request, admitting: &Admitting) -> bool {
        let role_of = |token| self.key((request.account, token))?.role;
        key.is_address
            && admitting.rules.ties_actions_to_tokens()
            && request.token().is_some_and(|it| role_of(it) != Some(Role::Reader))
    }

    fn forget(&mut self, slot: Slot, rules: Rules) {
        self.touch_key(slot.key, true);
        let key = &mut self.keys[slot.key];
        let session = key.sessions.remove(slot.session).expect("it was just found");
        let name = (key.name, session.id);
        if !session.is_touched {
            self.edits.sessions.note(name, Some(session.row), None);
        }
        if rules.bounds_searches() {
            key.bands.add(name, session.row.first_answer, key.row.floor, &mut self.edits.bands);
        }
        key.row.floor = key.row.floor.max(session.id);
    }

    /// A nonce changes once, so that is noted at once. A native session is read again at the boundary.
    #[inline(always)]
    fn change(&mut self, slot: Slot, old: Option<SessionRow>, row: SessionRow) {
        let key = &mut self.keys[slot.key];
        let session = &mut key.sessions[slot.session];
        session.row = row;
        if key.is_address && !session.is_touched {
            self.edits.sessions.note((key.name, session.id), old, Some(row));
        } else if !std::mem::replace(&mut session.is_touched, true) {
            self.touched.push((slot.key, session.id, old));
        }
    }

    fn session(&self, slot: Slot) -> &Session {
        &self.keys[slot.key].sessions[slot.session]
    }

    /// Notes that a request which was admitted in this block has a later answer than was due then.
    pub fn note_answer(&mut self, slot: Slot, answer: UpdateSeq) {
        let row = self.session(slot).row;
        self.change(slot, Some(row), SessionRow { last_answer: answer, ..row });
    }

    /// Whether a request of the session waits for the close.
    pub fn is_holding(&self, slot: Slot) -> bool {
        self.session(slot).is_holding
    }

    pub fn set_holding(&mut self, slot: Slot, is_holding: bool) {
        self.keys[slot.key].sessions[slot.session].is_holding = is_holding;
    }

    /// The rights of the session's key, and whether that is an address.
    #[inline(always)]
    pub fn signer(&self, slot: Slot) -> (Option<Role>, bool) {
        (self.keys[slot.key].role, self.keys[slot.key].is_address)
    }

    /// Whether a request can no longer run. None if its key never existed.
    pub fn is_spent(
        &self,
        account: AccountId,
        id: RequestId,
        admitting: &Admitting,
    ) -> Option<bool> {
        let key = self.key((account, id.key))?;
        Some(match key.find(id.session) {
            Ok(at) => id.seq <= key.sessions[at].row.seq,
            Err(_) => {
                !key.row.is_above_floor(id.session, admitting.cutoff)
                    && !key.has_passed_over(id.session, admitting)
            }
        })
    }

    pub fn remembers(&self, key: KeyRef, session: SessionId) -> bool {
        self.key(key).is_some_and(|key| key.find(session).is_ok())
    }

    /// Each session that a key remembers, with the number of its last request.
    pub fn last_requests(&self, key: KeyRef) -> Vec<(SessionId, u64)> {
        let sessions = self.key(key).into_iter().flat_map(|key| &key.sessions);
        sessions.map(|it| (it.id, it.row.seq)).collect()
    }

    /// The highest of a key's sessions, if any request of it has ever run.
    pub fn highest(&self, key: KeyRef) -> Option<SessionId> {
        self.key(key)?.highest()
    }

    /// Lets no further request of any native session run. A resend still finds its first answer.
    pub fn end_native(&mut self) {
        for key in 0..self.keys.len() {
            let Key { is_address: false, sessions, .. } = &self.keys[key] else { continue };
            for slot in (0..sessions.len()).map(|session| Slot { key, session }) {
                let row = self.session(slot).row;
                self.change(slot, Some(row), SessionRow { seq: u64::MAX, ..row });
            }
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.keys[..])
            + size_of_val(&self.hints[..])
            + self.places.len() * size_of::<(KeyRef, u32)>()
            + self.heap_bytes
    }
}
