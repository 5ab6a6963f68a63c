//! Who may act for each account, and what each role may do. See `docs/requests.md`.
//!
//! Keys are never removed: a revoked one keeps its number and its claim on its public key.

use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The most live keys of one account.
const LIVE_KEYS_MAX: u32 = 64;
/// The most keys that one account can ever have had.
const KEYS_MAX: u32 = 4_096;

/// One key of one account.
pub(crate) type KeyRef = (AccountId, KeyId);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyRow {
    pub grant: KeyGrant,
    pub revoked: bool,
    /// The highest session id that the key has forgotten.
    pub floor: SessionId,
}

impl Row for KeyRow {
    const TABLE: u8 = 0x02;
    type Key = KeyRef;
}

impl KeyRow {
    /// Its rights, unless it is revoked.
    pub fn role(&self) -> Option<Role> {
        (!self.revoked).then_some(self.grant.role)
    }
}

/// Whether a key with these rights may send the operation.
pub(crate) fn permits(role: Option<Role>, op: &Op) -> bool {
    let trades = matches!(role, Some(Role::Owner | Role::Trader));
    match op {
        Op::Place { .. }
        | Op::Cancel(_)
        | Op::Replace { .. }
        | Op::Modify(_)
        | Op::CancelAll { .. }
        | Op::SetDeadMan { .. }
        | Op::ExpireCall { .. }
        | Op::SetLeverage { .. }
        | Op::AdjustIsolated { .. } => trades,
        Op::Call(call) if call.grant.spend == Atoms::ZERO => trades,
        Op::Call(_) | Op::Withdraw(_) | Op::SetViewer { .. } => role == Some(Role::Owner),
        Op::AddKey(_) | Op::RevokeKey(_) => manages_keys(role),
        Op::SetPrices(_) => role == Some(Role::Oracle),
        Op::Admin(_) => role == Some(Role::Operator),
        Op::Move(movement) => permits(role, &movement.funds.unreferenced()),
    }
}

fn manages_keys(role: Option<Role>) -> bool {
    matches!(role, Some(Role::Owner | Role::Operator))
}

/// How many keys an account has. Key changes are not rate limited, so none may scan its keys.
#[derive(Clone, Copy, Default)]
struct Counts {
    ever: u32,
    live: u32,
    managers: u32,
}

/// Every key that any account has had.
#[derive(Default)]
pub(crate) struct Keys {
    rows: BTreeMap<KeyRef, KeyRow>,
    by_public: BTreeMap<(PublicKey, AccountId), KeyId>,
    counts: BTreeMap<AccountId, Counts>,
    edits: Edits<KeyRow>,
    /// The time of the last restore.
    pub address_floor: SessionId,
}

impl Keys {
    pub fn get(&self, key: KeyRef) -> Option<KeyRow> {
        self.rows.get(&key).copied()
    }

    /// What a key's new sessions must be above.
    ///
    /// An address's sessions are nonces, which are times, and anybody who has a signed body can send
    /// it. A restore forgets which of them ran, so none from before it may run afterwards.
    pub fn floor(&self, row: &KeyRow) -> SessionId {
        match row.grant.key {
            PublicKey::Address(_) => row.floor.max(self.address_floor),
            PublicKey::Ed25519(_) => row.floor,
        }
    }

    /// An account's live keys.
    pub fn live(&self, account: AccountId) -> impl Iterator<Item = (KeyId, KeyGrant)> {
        let rows = self.rows.range((account, KeyId(0))..=(account, KeyId(u32::MAX)));
        rows.filter(|(_, row)| !row.revoked).map(|((_, id), row)| (*id, row.grant))
    }

    /// The live key with this public half, or without an account, the address.
    pub fn find(&self, account: Option<AccountId>, key: PublicKey) -> Option<(KeyRef, KeyRow)> {
        let holder = account.or_else(|| self.address_holder(key))?;
        let found = (holder, *self.by_public.get(&(key, holder))?);
        // An address is found even when revoked, so that its resends reach their first answers.
        Some((found, self.get(found).filter(|row| !row.revoked || account.is_none())?))
    }

    fn address_holder(&self, key: PublicKey) -> Option<AccountId> {
        let ((found, holder), _) = self.by_public.range((key, AccountId(0))..).next()?;
        (*found == key && matches!(key, PublicKey::Address(_))).then_some(*holder)
    }

    fn counts(&self, account: AccountId) -> Counts {
        self.counts.get(&account).copied().unwrap_or_default()
    }

    /// Checks the first keys of an account that is about to be opened.
    pub fn check_owners(&self, owners: &[PublicKey]) -> Result<(), Reject> {
        if !(1..=LIVE_KEYS_MAX as usize).contains(&owners.len()) {
            return Err(Reject::SettingOutOfRange);
        }
        let taken = |(at, key): (usize, &PublicKey)| {
            owners[..at].contains(key) || self.address_holder(*key).is_some()
        };
        if owners.iter().enumerate().any(taken) { Err(Reject::AlreadyInUse) } else { Ok(()) }
    }

    pub fn add(&mut self, account: AccountId, grant: KeyGrant) -> Result<KeyId, Reject> {
        let is_venue_role = matches!(grant.role, Role::Oracle | Role::Operator);
        if grant.role != Role::Reader && is_venue_role != (account == AccountId::VENUE) {
            return Err(Reject::NotPermitted);
        }
        if self.address_holder(grant.key).is_some()
            || self.by_public.contains_key(&(grant.key, account))
        {
            return Err(Reject::AlreadyInUse);
        }
        let Counts { ever, live, .. } = self.counts(account);
        if live >= LIVE_KEYS_MAX || ever >= KEYS_MAX {
            return Err(Reject::TableFull);
        }
        Ok(self.add_unchecked(account, grant))
    }

    pub fn add_unchecked(&mut self, account: AccountId, grant: KeyGrant) -> KeyId {
        let id = KeyId(self.counts(account).ever);
        self.put((account, id), KeyRow { grant, revoked: false, floor: SessionId(0) });
        id
    }

    pub fn revoke(&mut self, key: KeyRef) -> Result<(), Reject> {
        let row = self.get(key).filter(|row| !row.revoked).ok_or(Reject::UnknownKey)?;
        if manages_keys(row.role()) && self.counts(key.0).managers == 1 {
            return Err(Reject::LastKey);
        }
        self.put(key, KeyRow { revoked: true, ..row });
        Ok(())
    }

    pub fn put(&mut self, key: KeyRef, row: KeyRow) {
        let old = self.load(key, row);
        self.edits.note(key, old, Some(row));
    }

    /// Sets a row without noting the change, and returns the old one.
    pub fn load(&mut self, key: KeyRef, row: KeyRow) -> Option<KeyRow> {
        let old = self.rows.insert(key, row);
        self.by_public.entry((row.grant.key, key.0)).or_insert(key.1);
        let (was, is) = (old.and_then(|old| old.role()), row.role());
        let counts = self.counts.entry(key.0).or_default();
        counts.ever += u32::from(old.is_none());
        counts.live = counts.live + u32::from(is.is_some()) - u32::from(was.is_some());
        counts.managers =
            counts.managers + u32::from(manages_keys(is)) - u32::from(manages_keys(was));
        old
    }

    pub fn take_edits(&mut self) -> Edits<KeyRow> {
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> Edits<KeyRow> {
        self.rows.iter().map(|(key, row)| (*key, *row)).collect()
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() * size_of::<(KeyRef, KeyRow, PublicKey, KeyRef)>()
            + self.counts.len() * size_of::<(AccountId, Counts)>()
    }
}
