//! Who may act for each account, and what each role may do. See `docs/traders/native-api.md`.
//!
//! Keys are never removed: a revoked one keeps its number and its sessions.
//!
//! Adding a key proves nothing about who holds it. So it depends on no other account, and does
//! nothing to one.

use crate::sessions::{Admitting, Sessions};
use crate::{Machine, permissions::PermissionTable, restore::forks::CutoffRow};
use kestrel_exchange::Sharded;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The most live keys of one account.
const LIVE_KEYS_MAX: u32 = 64;
/// The most keys that one account can ever have had.
pub(crate) const KEYS_MAX: u32 = 4_096;
/// The floor of an address that the operator has vouched for, as if it had signed once.
const VOUCHED: SessionId = SessionId(1);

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

    pub fn is_address(&self) -> bool {
        !is_native(self.grant.key)
    }

    /// What its new sessions must be above.
    ///
    /// Their ids are times. A restore forgets which requests ran, so none from before it may run
    /// afterwards: a client resends what is in doubt, and anybody who has a signed body can send it.
    pub fn floor_after(&self, cutoff: &CutoffRow) -> SessionId {
        self.floor.max(if self.is_address() { cutoff.address } else { cutoff.native })
    }

    /// Whether it may open this session.
    pub fn is_above_floor(&self, id: SessionId, cutoff: &CutoffRow) -> bool {
        id > self.floor_after(cutoff)
            || (!self.is_address() && id > self.floor && id.is_later_than(cutoff.native))
    }
}

/// Whether a key with these rights may send the operation.
pub(crate) fn permits(role: Option<Role>, op: &Op) -> bool {
    op.class().senders.include(role)
}

#[inline]
pub(crate) fn trades(role: Option<Role>) -> bool {
    Senders::OwnerOrTrader.include(role)
}

fn manages_keys(role: Option<Role>) -> bool {
    Senders::OwnerOrOperator.include(role)
}

fn is_native(key: PublicKey) -> bool {
    matches!(key, PublicKey::Ed25519(_))
}

/// How many keys an account has. Key changes are not rate limited, so none may scan its keys.
#[derive(Clone, Copy, Default)]
struct Counts {
    ever: u32,
    live: u32,
    managers: u32,
    /// Those of them that can log on. An address can send no change of keys.
    native_managers: u32,
    oracles: u32,
}

/// Every key that any account has had.
#[derive(Default)]
pub(crate) struct Keys {
    /// Each key's row is kept with its sessions, since forgetting one raises its floor.
    pub sessions: Sharded<Sessions>,
    names: BTreeSet<KeyRef>,
    live_names: BTreeSet<KeyRef>,
    by_public: BTreeMap<(PublicKey, AccountId), KeyId>,
    counts: BTreeMap<AccountId, Counts>,
    /// The time of the last restore.
    pub cutoff: CutoffRow,
    /// That of new keys.
    pub generation: Generation,
    pub permissions: PermissionTable,
}

impl Machine {
    /// Whether a request can no longer run. None if its key never existed.
    pub(crate) fn is_spent(&self, account: AccountId, id: RequestId) -> Option<bool> {
        let Keys { sessions, cutoff, permissions, .. } = &self.keys;
        let admitting = Admitting { rules: self.rules(), now: self.head.time, cutoff, permissions };
        sessions[account].is_spent(account, id, &admitting)
    }

    /// Has the operator give a key to an account that cannot add one itself.
    pub(crate) fn grant_key(&mut self, account: AccountId, grant: KeyGrant) -> Result<(), Reject> {
        self.check_customer(account)?;
        self.check_not_closed(account)?;
        if self.rules().checks_keys_of_families() {
            self.check_no_sub_account(account)?;
        }
        if self.keys.has_owner(account, self.rules()) {
            return Err(Reject::NotPermitted);
        }
        if grant.role == Role::Owner {
            self.check_no_unapproved_key(account)?;
        }
        let id = self.add_vouched_key(account, grant)?;
        self.emit(AccountId::VENUE, Event::Done);
        self.emit(account, Event::KeyAdded(id));
        Ok(())
    }

    /// Adds a key on the operator's word. The caller tells the account.
    pub(crate) fn add_vouched_key(
        &mut self,
        account: AccountId,
        grant: KeyGrant,
    ) -> Result<KeyId, Reject> {
        let id = self.add_key(account, grant)?;
        if grant.role == Role::Owner {
            self.note_payee(account, grant.key);
        }
        self.keys.vouch_for((account, id));
        Ok(id)
    }
}

impl Keys {
    pub fn get(&self, key: KeyRef) -> Option<KeyRow> {
        self.sessions[key.0].key_row(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyRef, KeyRow)> {
        self.names.iter().filter_map(|key| Some((*key, self.get(*key)?)))
    }

    /// An account's live keys.
    pub fn live(&self, account: AccountId) -> impl Iterator<Item = (KeyId, KeyGrant)> {
        let names = self.live_names.range((account, KeyId(0))..=(account, KeyId(u32::MAX)));
        names.filter_map(|key| Some((key.1, self.get(*key)?.grant)))
    }

    /// An account's key with this public half, live or revoked.
    pub fn find(&self, account: AccountId, key: PublicKey) -> Option<(KeyRef, KeyRow)> {
        let found = (account, *self.by_public.get(&(key, account))?);
        Some((found, self.get(found)?))
    }

    /// The same in every account, if the key is an address.
    pub fn claims(&self, key: PublicKey) -> impl Iterator<Item = (KeyRef, KeyRow)> {
        let holders = self.by_public.range((key, AccountId(0))..=(key, AccountId(u32::MAX)));
        let holders = holders.take_while(move |_| matches!(key, PublicKey::Address(_)));
        holders.filter_map(move |((_, holder), _)| self.find(*holder, key))
    }

    fn is_reserved(&self, key: PublicKey, rules: Rules) -> bool {
        !rules.shares_addresses() && self.claims(key).next().is_some()
    }

    fn counts(&self, account: AccountId) -> Counts {
        self.counts.get(&account).copied().unwrap_or_default()
    }

    /// How many keys an account has had.
    pub fn ever(&self, account: AccountId) -> u32 {
        self.counts(account).ever
    }

    /// The venue's live oracle keys.
    pub fn oracles(&self) -> u32 {
        self.counts(AccountId::VENUE).oracles
    }

    /// Checks the first keys of an account that is about to be opened.
    pub fn check_owners(&self, owners: &[PublicKey], rules: Rules) -> Result<(), Reject> {
        if !(1..=LIVE_KEYS_MAX as usize).contains(&owners.len()) {
            return Err(Reject::SettingOutOfRange);
        }
        let taken = |(at, key): (usize, &PublicKey)| {
            owners[..at].contains(key) || self.is_reserved(*key, rules)
        };
        if owners.iter().enumerate().any(taken) { Err(Reject::AlreadyInUse) } else { Ok(()) }
    }

    /// Gives them to it.
    pub fn add_owners(&mut self, account: AccountId, owners: &[PublicKey], rules: Rules) {
        for &key in owners {
            let is_vouched = rules.shares_addresses() && matches!(key, PublicKey::Address(_));
            let floor = if is_vouched { VOUCHED } else { SessionId(0) };
            self.append(account, KeyGrant { key, role: Role::Owner }, floor);
        }
    }

    /// Proves an address's claim, as opening an account with it does.
    pub fn vouch_for(&mut self, key: KeyRef) {
        if let Some(row) = self.get(key).filter(KeyRow::is_address) {
            self.put(key, KeyRow { floor: VOUCHED, ..row });
        }
    }

    pub fn add(
        &mut self,
        account: AccountId,
        grant: KeyGrant,
        rules: Rules,
    ) -> Result<KeyId, Reject> {
        self.check_new(account, grant, rules).map(|()| self.add_unchecked(account, grant))
    }

    pub fn check_new(
        &self,
        account: AccountId,
        grant: KeyGrant,
        rules: Rules,
    ) -> Result<(), Reject> {
        let is_venue_role = matches!(grant.role, Role::Oracle | Role::Operator);
        if grant.role != Role::Reader && is_venue_role != (account == AccountId::VENUE) {
            return Err(Reject::NotPermitted);
        }
        if self.is_reserved(grant.key, rules) || self.by_public.contains_key(&(grant.key, account))
        {
            return Err(Reject::AlreadyInUse);
        }
        self.check_room(account, 1)
    }

    /// Whether an account can have so many more keys.
    pub fn check_room(&self, account: AccountId, more: u32) -> Result<(), Reject> {
        let Counts { ever, live, .. } = self.counts(account);
        let fits = live + more <= LIVE_KEYS_MAX && ever + more <= KEYS_MAX;
        if fits { Ok(()) } else { Err(Reject::TableFull) }
    }

    pub fn add_unchecked(&mut self, account: AccountId, grant: KeyGrant) -> KeyId {
        self.append(account, grant, SessionId(0))
    }

    fn append(&mut self, account: AccountId, grant: KeyGrant, floor: SessionId) -> KeyId {
        let id = self.generation.key(self.counts(account).ever);
        self.put((account, id), KeyRow { grant, revoked: false, floor });
        id
    }

    /// Whether an account has an owner whom the operator must leave alone.
    pub fn has_owner(&self, account: AccountId, rules: Rules) -> bool {
        let counts =
            |key: PublicKey| !key.is_nobodys() && (is_native(key) || !rules.needs_native_owners());
        self.live(account).any(|(_, it)| it.role == Role::Owner && counts(it.key))
    }

    pub fn check_revocable(&self, key: KeyRef, rules: Rules) -> Result<(), Reject> {
        let row = self.get(key).filter(|row| !row.revoked).ok_or(Reject::UnknownKey)?;
        let Counts { managers, native_managers, .. } = self.counts(key.0);
        let is_last_native = is_native(row.grant.key) && native_managers == 1;
        if manages_keys(row.role())
            && (managers == 1 || (is_last_native && rules.needs_native_owners()))
        {
            return Err(Reject::LastKey);
        }
        Ok(())
    }

    pub fn put(&mut self, key: KeyRef, row: KeyRow) {
        self.set(key, row, true);
    }

    /// Sets a row without noting the change.
    pub fn load(&mut self, key: KeyRef, row: KeyRow) {
        self.set(key, row, false);
    }

    fn set(&mut self, key: KeyRef, row: KeyRow, is_noted: bool) {
        let old = self.sessions[key.0].set_key(key, row, is_noted);
        self.names.insert(key);
        _ = if row.revoked { self.live_names.remove(&key) } else { self.live_names.insert(key) };
        if let Some(old) = old.filter(|old| old.grant.key != row.grant.key) {
            self.by_public.remove(&(old.grant.key, key.0));
        }
        self.by_public.entry((row.grant.key, key.0)).or_insert(key.1);
        let (was, is) = (old.and_then(|old| old.role()), row.role());
        let counts = self.counts.entry(key.0).or_default();
        counts.ever += u32::from(old.is_none());
        counts.live = counts.live + u32::from(is.is_some()) - u32::from(was.is_some());
        counts.managers =
            counts.managers + u32::from(manages_keys(is)) - u32::from(manages_keys(was));
        let native = |role| u32::from(manages_keys(role) && is_native(row.grant.key));
        counts.native_managers = counts.native_managers + native(is) - native(was);
        let oracle = |role| u32::from(role == Some(Role::Oracle));
        counts.oracles = counts.oracles + oracle(is) - oracle(was);
    }

    pub fn bytes(&self) -> usize {
        self.names.len() * size_of::<(KeyRef, PublicKey, KeyRef)>()
            + self.sessions.iter().map(Sessions::bytes).sum::<usize>()
            + self.counts.len() * size_of::<(AccountId, Counts)>()
            + self.permissions.bytes()
    }
}
