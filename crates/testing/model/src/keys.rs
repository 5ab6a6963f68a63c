//! Keys, their rights and their sessions, as `docs/traders/native-api.md` gives them.

use crate::exchange::need;
use kestrel_types::*;
use std::collections::BTreeMap;

const PAST_SESSIONS_MAX: usize = 128;
const SESSIONS_MAX: usize = 1_024;
const EARLY_NONCES_MAX: usize = 1_024;
const EARLY_FROM_MS: u64 = 10_000;
const LIVE_KEYS_MAX: usize = 64;
const KEYS_MAX: usize = 4_096;

const NOBODY: KeyGrant = KeyGrant { key: PublicKey::Address([0; 20]), role: Role::Reader };

#[derive(Clone, Debug, Default)]
pub struct Keys {
    /// Every key that each account has ever had.
    all: BTreeMap<AccountId, BTreeMap<KeyId, Key>>,
    pub generation: u32,
}

#[derive(Clone, Debug)]
pub struct Key {
    grant: KeyGrant,
    revoked: bool,
    /// Least recently used first.
    sessions: Vec<Session>,
    floor: SessionId,
    /// The top of each band of forgotten ids, and the earliest answer and lowest id in it. Lowest first.
    bands: Vec<(u64, UpdateSeq, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct Session {
    id: SessionId,
    highest: u64,
    answers: (UpdateSeq, UpdateSeq),
}

impl Key {
    /// Notes a request that update `next` will answer. If it must not run, gives the first and
    /// last update that could have answered it. The `leased` sessions are not forgotten.
    pub fn admit(
        &mut self,
        id: RequestId,
        oldest: UpdateSeq,
        next: UpdateSeq,
        ([nonces, natives], now): ([SessionId; 2], Millis),
        leased: &[SessionId],
        [takes_nonce, is_within_allowance]: [bool; 2],
    ) -> Result<(), (UpdateSeq, UpdateSeq)> {
        let is_nonce = matches!(self.grant.key, PublicKey::Address(_));
        let plain_times = [natives.0 >> 20, (natives.0 >> 20) * 1_000];
        let is_plain = plain_times.iter().any(|it| (it + 1..2 * it).contains(&id.session.0));
        let predates_restore =
            if is_nonce { id.session <= nonces } else { id.session <= natives && !is_plain };
        let is_early = |id: SessionId| id.0 > now.0 + EARLY_FROM_MS;
        let early = self.sessions.iter().filter(|session| is_early(session.id)).count();
        let band = self.bands.iter().find(|(top, ..)| id.session.0 <= *top).copied();
        let is_in_gap = is_nonce
            && is_early(self.floor)
            && id.session.0.abs_diff(now.0) <= EARLY_FROM_MS
            && band.is_some_and(|(.., lowest)| id.session.0 < lowest);
        let first = match self.sessions.iter().position(|session| session.id == id.session) {
            Some(at) if id.seq <= self.sessions[at].highest => {
                return Err(self.sessions[at].answers);
            }
            Some(at) => self.sessions.remove(at).answers.0,
            None if (id.session <= self.floor && !is_in_gap) || predates_restore => {
                return Err((band.map_or(oldest, |it| it.1.max(oldest)), UpdateSeq(next.0 - 1)));
            }
            None if !is_within_allowance => return Err((next, UpdateSeq(next.0 - 1))),
            None if is_nonce
                && (self.revoked
                    || !takes_nonce
                    || (is_early(id.session) && early >= EARLY_NONCES_MAX)) =>
            {
                return Err((next, UpdateSeq(next.0 - 1)));
            }
            None => {
                self.make_room(is_nonce, now, leased);
                next
            }
        };
        self.sessions.push(Session { id: id.session, highest: id.seq, answers: (first, next) });
        Ok(())
    }

    /// What the venue's account is told if this session is opened now.
    pub fn runs_ahead(&self, id: SessionId, now: Millis) -> Option<SessionId> {
        let shift = if matches!(self.grant.key, PublicKey::Address(_)) { 0 } else { 20 };
        let stretch = |id: SessionId| u128::from(id.0 >> shift) / 10_000;
        let is_furthest = self.sessions.iter().all(|it| stretch(it.id) < stretch(id));
        let last = (((stretch(id) + 1) * 10_000) << shift) - 1;
        (is_furthest && id.0 >> shift > now.0 + EARLY_FROM_MS)
            .then(|| SessionId(last.try_into().unwrap_or(u64::MAX)))
    }

    /// Notes the update that really answered a request of a session, if that is remembered.
    pub fn answered(&mut self, id: SessionId, update: UpdateSeq) {
        if let Some(at) = self.sessions.iter().position(|session| session.id == id) {
            let mut session = self.sessions.remove(at);
            session.answers.1 = update;
            self.sessions.push(session);
        }
    }

    fn make_room(&mut self, is_nonce: bool, now: Millis, leased: &[SessionId]) {
        let mut ids: Vec<SessionId> = self.sessions.iter().map(|session| session.id).collect();
        ids.retain(|id| !is_nonce || id.0 <= now.0 + EARLY_FROM_MS);
        let time = |id: &SessionId| if is_nonce { id.0 } else { id.0 >> 20 };
        let past: Vec<_> = ids.iter().filter(|id| time(id) <= now.0).collect();
        let is_free = |id: &&SessionId| !leased.contains(id);
        let is_over = |id: &&SessionId| {
            let is_ended = self.sessions.iter().any(|it| it.id == **id && it.highest == u64::MAX);
            is_ended && time(id) + 60_000 <= now.0
        };
        let forgotten = match past.len() >= PAST_SESSIONS_MAX {
            true if is_nonce => past.into_iter().filter(is_free).min(),
            true => {
                let mut free = past.into_iter().filter(is_free);
                free.clone().find(is_over).or_else(|| free.next())
            }
            false => ids.iter().filter(is_free).min().filter(|_| ids.len() >= SESSIONS_MAX),
        };
        if let Some(forgotten) = forgotten {
            let at = self.sessions.iter().position(|session| session.id == *forgotten);
            let session = self.sessions.remove(at.expect("it is remembered"));
            self.forget(session);
        }
    }

    fn forget(&mut self, Session { id, answers: (first, _), .. }: Session) {
        if self.floor.0 > self.bands.last().map_or(0, |(top, ..)| *top) {
            self.bands.push((self.floor.0, UpdateSeq(1), 0));
        }
        let at = self.bands.iter().take_while(|(top, ..)| *top < id.0).count();
        match self.bands.get_mut(at) {
            Some((_, earliest, lowest)) if *lowest <= id.0 => *earliest = first.min(*earliest),
            _ => self.bands.insert(at, (id.0, first, id.0)),
        }
        self.floor = self.floor.max(id);
        while let Some(upper) = (2..self.bands.len()).find(|&upper| {
            self.bands[upper].0 - self.bands[upper - 2].0 <= self.floor.0 - self.bands[upper].0
        }) {
            let (_, lower, lowest) = self.bands.remove(upper - 1);
            let merged = &mut self.bands[upper - 1];
            (merged.1, merged.2) = (lower.min(merged.1), lowest.min(merged.2));
        }
    }

    pub fn allows(&self, op: &Op) -> bool {
        let roles: &[Role] = match op {
            Op::Call(call) if call.grant.spend != Atoms::ZERO => &[Role::Owner],
            Op::Withdraw(_)
            | Op::VetoRecovery
            | Op::SetViewer { .. }
            | Op::ReserveMemory { .. }
            | Op::Permit { .. } => &[Role::Owner],
            Op::Grant { grant: Some(_), .. } => &[Role::Owner],
            Op::Manage { action, .. }
                if matches!(
                    **action,
                    Manage::Resume
                        | Manage::HandOver(_)
                        | Manage::SetDelay(_)
                        | Manage::Announce(_)
                        | Manage::CallOff
                ) =>
            {
                &[Role::Owner]
            }
            Op::AddKey(_) | Op::RevokeKey(_) => &[Role::Owner, Role::Operator],
            Op::SetFirmLimits { .. } => &[Role::Owner, Role::Risk],
            Op::Cancel(_) | Op::CancelAll { .. } => &[Role::Owner, Role::Trader, Role::Risk],
            Op::SetPrices(_) => &[Role::Oracle],
            Op::Move(it)
                if matches!(
                    it.funds,
                    Funds::Withdraw(_)
                        | Funds::RequestWithdrawal { .. }
                        | Funds::Transfer { .. }
                        | Funds::SubAccountTransfer { .. }
                ) =>
            {
                &[Role::Owner]
            }
            Op::Admin(_) | Op::Move(_) => &[Role::Operator],
            _ => &[Role::Owner, Role::Trader],
        };
        !self.revoked && roles.contains(&self.grant.role)
    }
}

impl Keys {
    pub fn get(&mut self, who: AccountId, id: KeyId) -> Option<&mut Key> {
        self.all.get_mut(&who)?.get_mut(&id)
    }

    pub fn public(&self, who: AccountId, id: KeyId) -> PublicKey {
        self.all[&who][&id].grant.key
    }

    pub fn is_address(&self, who: AccountId, id: KeyId) -> bool {
        matches!(self.public(who, id), PublicKey::Address(_))
    }

    pub fn live(&self, who: AccountId) -> Vec<(KeyId, KeyGrant)> {
        let keys = self.all.get(&who).into_iter().flatten();
        keys.filter(|(_, key)| !key.revoked).map(|(id, key)| (*id, key.grant)).collect()
    }

    /// That of a live key.
    pub fn role_of(&self, who: AccountId, id: KeyId) -> Option<Role> {
        self.live(who).into_iter().find(|it| it.0 == id).map(|it| it.1.role)
    }

    pub fn oracles(&self) -> usize {
        self.live(AccountId::VENUE).iter().filter(|(_, key)| key.role == Role::Oracle).count()
    }

    /// Revoked ones too.
    pub fn all_of(&self, who: AccountId) -> impl Iterator<Item = (KeyId, PublicKey)> {
        self.all.get(&who).into_iter().flatten().map(|(id, key)| (*id, key.grant.key))
    }

    pub fn inherit_key(&mut self, (who, id): (AccountId, KeyId), row: (KeyGrant, bool, SessionId)) {
        self.generation = id.0 >> 16;
        assert_eq!(self.grant(who, row.0), id);
        let key = self.get(who, id).expect("it was just added");
        (_, key.revoked, key.floor) = row;
    }

    pub fn inherit_session(
        &mut self,
        ((who, key), id): ((AccountId, KeyId), SessionId),
        (highest, answers): (u64, (UpdateSeq, UpdateSeq)),
    ) {
        let sessions = &mut self.get(who, key).expect("its record came first").sessions;
        sessions.push(Session { id, highest, answers });
        sessions.sort_by_key(|session| session.answers.1);
    }

    pub fn inherit_band(
        &mut self,
        ((who, key), top): ((AccountId, KeyId), SessionId),
        (earliest, lowest): (UpdateSeq, u64),
    ) {
        self.get(who, key).expect("its record came first").bands.push((top.0, earliest, lowest));
    }

    /// Adds a key without any check.
    pub fn grant(&mut self, who: AccountId, grant: KeyGrant) -> KeyId {
        let keys = self.all.entry(who).or_default();
        let (sessions, bands) = Default::default();
        let id = KeyId((self.generation << 16) + keys.len() as u32);
        keys.insert(id, Key { grant, revoked: false, sessions, floor: SessionId(0), bands });
        id
    }

    pub fn add(&mut self, who: AccountId, grant: KeyGrant) -> Result<KeyId, Reject> {
        self.check_adding(who, grant).map(|()| self.grant(who, grant))
    }

    pub fn check_adding(&self, who: AccountId, grant: KeyGrant) -> Result<(), Reject> {
        let is_venue_role = matches!(grant.role, Role::Oracle | Role::Operator);
        let fits = grant.role == Role::Reader || is_venue_role == (who == AccountId::VENUE);
        need(fits, Reject::NotPermitted)?;
        need(!self.has_had(who, grant.key), Reject::AlreadyInUse)?;
        let has_room = self.live(who).len() < LIVE_KEYS_MAX
            && self.all.get(&who).map_or(0, BTreeMap::len) < KEYS_MAX;
        need(has_room, Reject::TableFull)
    }

    pub fn ever(&self, who: AccountId) -> usize {
        self.all[&who].len()
    }

    pub fn check_revoking(&self, who: AccountId, id: KeyId) -> Result<(), Reject> {
        let (target, others): (Vec<_>, Vec<_>) =
            self.live(who).into_iter().partition(|(key, _)| *key == id);
        need(!target.is_empty(), Reject::UnknownKey)?;
        let rules = |(_, key): &(KeyId, KeyGrant)| matches!(key.role, Role::Owner | Role::Operator);
        need(others.iter().any(rules), Reject::LastKey)?;
        let logs_on =
            |it: &(KeyId, KeyGrant)| rules(it) && matches!(it.1.key, PublicKey::Ed25519(_));
        need(!logs_on(&target[0]) || others.iter().any(logs_on), Reject::LastKey)
    }

    pub fn has_had(&self, who: AccountId, key: PublicKey) -> bool {
        self.number_of(who, key).is_some()
    }

    pub fn number_of(&self, who: AccountId, key: PublicKey) -> Option<KeyId> {
        self.all.get(&who)?.iter().find(|it| it.1.grant.key == key).map(|it| *it.0)
    }

    pub fn memo_of_revoking(&self, who: AccountId, id: KeyId) -> Event {
        let public = self.public(who, id);
        Event::Memo(Memo::Revoked { account: who, key: id, public }.into())
    }

    pub fn has_any(&self, who: AccountId) -> bool {
        self.all.contains_key(&who)
    }

    /// Revokes a key without any check, and says whether it was live.
    pub fn strike(&mut self, who: AccountId, id: KeyId) -> bool {
        self.get(who, id).is_some_and(|key| !std::mem::replace(&mut key.revoked, true))
    }

    /// Leaves a revoked key's number to nobody, so that the key can be added again.
    pub fn forget(&mut self, who: AccountId, id: KeyId) {
        self.get(who, id).expect("it was revoked").grant = NOBODY;
    }

    /// Makes sure that no new key of an account gets this number, or a lower one.
    pub fn use_up_to(&mut self, who: AccountId, id: KeyId) {
        while self.get(who, id).is_none() {
            let next = self.grant(who, NOBODY);
            self.strike(who, next);
        }
    }

    pub fn raise_floor(&mut self, (who, id, session): (AccountId, KeyId, SessionId)) {
        self.get(who, id).into_iter().for_each(|key| key.floor = key.floor.max(session));
    }

    pub fn end_native_sessions(&mut self) {
        let is_native = |key: &&mut Key| matches!(key.grant.key, PublicKey::Ed25519(_));
        let natives = self.all.values_mut().flat_map(BTreeMap::values_mut).filter(is_native);
        natives.flat_map(|key| &mut key.sessions).for_each(|session| session.highest = u64::MAX);
    }

    pub fn check_owners(&self, owners: &[PublicKey]) -> Result<(), Reject> {
        need((1..=LIVE_KEYS_MAX).contains(&owners.len()), Reject::SettingOutOfRange)?;
        let is_repeated = |at: usize| owners[..at].contains(&owners[at]);
        need(!(0..owners.len()).any(is_repeated), Reject::AlreadyInUse)
    }

    /// Gives a new account one of its first owners.
    pub fn open_with(&mut self, who: AccountId, key: PublicKey) {
        let id = self.grant(who, KeyGrant { key, role: Role::Owner });
        let floor = SessionId(matches!(key, PublicKey::Address(_)).into());
        self.get(who, id).expect("it was just added").floor = floor;
    }
}
