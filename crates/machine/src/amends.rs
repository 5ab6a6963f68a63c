//! What a restore does to accounts, keys and sessions. See `docs/backups.md`.

use crate::Machine;
use crate::forks::CutoffRow;
use crate::keys::{KeyRef, KeyRow};
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Holds the number of a key whose public half is not known. Nobody can sign for this address.
const UNKNOWN_KEY: KeyGrant = KeyGrant { key: PublicKey::Address([0; 20]), role: Role::Reader };

/// A state's accounts and keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    accounts: u32,
    keys: BTreeMap<KeyRef, Listed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Listed {
    grant: KeyGrant,
    is_live: bool,
    highest_session: SessionId,
}

/// What [`Amends`] change in a [`Roster`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Amended {
    /// The accounts that are opened, empty and without a key.
    pub reserved: Range<u32>,
    /// The numbers that no key will get.
    pub retired: BTreeSet<(AccountId, KeyId)>,
    /// The keys that lose their rights.
    pub revoked: BTreeSet<(AccountId, KeyId)>,
    /// The operators that are added.
    pub operators: Vec<PublicKey>,
    /// The accounts that lose their last owner, or their last operator.
    pub orphans: BTreeSet<AccountId>,
}

impl Amended {
    /// Whether anything changes.
    pub fn is_empty(&self) -> bool {
        self.reserved.is_empty()
            && self.retired.is_empty()
            && self.revoked.is_empty()
            && self.operators.is_empty()
    }
}

impl Roster {
    fn of(&self, account: AccountId) -> impl DoubleEndedIterator<Item = (KeyRef, &Listed)> {
        let keys = self.keys.range((account, KeyId(0))..=(account, KeyId(u32::MAX)));
        keys.map(|(key, listed)| (*key, listed))
    }

    fn managers(&self, account: AccountId) -> impl Iterator<Item = (KeyRef, PublicKey)> {
        let manages = |it: &Listed| matches!(it.grant.role, Role::Owner | Role::Operator);
        let live = self.of(account).filter(move |(_, it)| it.is_live && manages(it));
        live.map(|(key, it)| (key, it.grant.key))
    }

    /// What a later state of the same venue has to tell this one.
    pub fn learn_from(&self, later: &Self, now: Millis) -> Amends {
        let mut amends = Amends { accounts: later.accounts, ..Amends::default() };
        for (&key, theirs) in &later.keys {
            match self.keys.get(&key) {
                None => _ = amends.added.insert(key),
                Some(own) if own.grant != theirs.grant => {}
                Some(own) => {
                    amends.revoked.extend((own.is_live && !theirs.is_live).then_some(key));
                    amends.note_session(key.0, key.1, theirs.highest_session, now);
                }
            }
        }
        amends.added.retain(|key| key.0.0 < self.accounts);
        amends
    }

    /// What these amends would change.
    pub fn amended(&self, amends: &Amends) -> Amended {
        let accounts = self.accounts.max(amends.accounts).saturating_add(amends.unnumbered);
        let mut amended = Amended { reserved: self.accounts..accounts, ..Amended::default() };
        for &(account, KeyId(added)) in &amends.added {
            let last = self.of(account).next_back().map(|((_, id), _)| id.0);
            let unused = last.into_iter().flat_map(|last| last + 1..=added);
            amended.retired.extend(unused.map(|id| (account, KeyId(id))));
        }
        let is_live = |key: &&KeyRef| self.keys.get(key).is_some_and(|it| it.is_live);
        amended.revoked.extend(amends.revoked.iter().filter(is_live));

        // A file that only names more operators may name keys that are meant for controls alone.
        let venue = AccountId::VENUE;
        let is_new = |key: &PublicKey| self.of(venue).all(|(_, it)| it.grant.key != *key);
        let new = Vec::from_iter(amends.operators.iter().copied().filter(is_new));
        let dropped = self.managers(venue).filter(|(_, key)| !amends.operators.contains(key));
        let dropped = Vec::from_iter(dropped.map(|(key, _)| key));
        let has_none = |account, revoked: &BTreeSet<_>| {
            self.managers(account).all(|(key, _)| revoked.contains(&key))
        };
        if !new.is_empty() && (!dropped.is_empty() || has_none(venue, &amended.revoked)) {
            amended.revoked.extend(dropped);
            amended.operators = new;
        }
        let losers = amended.revoked.iter().map(|key| key.0).chain([venue]);
        let losers = losers.filter(|it| *it != venue || amended.operators.is_empty());
        amended.orphans = losers.filter(|it| has_none(*it, &amended.revoked)).collect();
        amended
    }
}

impl Machine {
    /// Its accounts and keys. Takes time in proportion to their number.
    pub fn roster(&self) -> Roster {
        let listed = |(key, row): (KeyRef, KeyRow)| {
            let highest_session = self.sessions.highest(key).unwrap_or(row.floor);
            (key, Listed { grant: row.grant, is_live: !row.revoked, highest_session })
        };
        let keys = self.keys.iter().map(listed).collect();
        Roster { accounts: self.exchange.account_count(), keys }
    }

    /// Ends a restore: from here on, nothing that was sent before it can run.
    pub(crate) fn amend(&mut self, amends: &Amends) {
        self.run_held();
        let Amended { reserved, retired, revoked, operators, .. } = self.roster().amended(amends);
        // A full table gives no number out anyway.
        _ = reserved.into_iter().try_for_each(|_| self.exchange.open_account().map(drop));
        for key in retired {
            self.keys.put(key, KeyRow { grant: UNKNOWN_KEY, revoked: true, floor: SessionId(0) });
        }
        for key in operators {
            let grant = KeyGrant { key, role: Role::Operator };
            let id = self.keys.add_unchecked(AccountId::VENUE, grant);
            self.emit(AccountId::VENUE, Event::KeyAdded(id));
        }
        for key in revoked {
            let row = self.keys.get(key).expect("only live keys are revoked");
            self.keys.put(key, KeyRow { revoked: true, ..row });
            self.tell_revoked(key);
        }
        self.outbox.number_all_but(None, &mut self.streams);

        for &(account, id, session) in &amends.sessions {
            if let Some(row) = self.keys.get((account, id)) {
                self.keys.put((account, id), KeyRow { floor: row.floor.max(session), ..row });
            }
        }
        self.sessions.end_native();
        if self.rules().amends_restores() {
            let time = self.forks.history().time();
            self.cut_off(CutoffRow {
                address: SessionId(time.0),
                native: SessionId::at(time, u64::MAX),
            });
        }
        self.is_past_head = true;
    }

    /// Gives an account that a restore left without an owner a new one.
    pub(crate) fn grant_owner(&mut self, account: AccountId, key: PublicKey) -> Result<(), Reject> {
        let has_owner = self.keys.live(account).any(|(_, it)| it.role == Role::Owner);
        let account = self.known(account)?;
        if has_owner || self.slow.program(account).is_some() || self.exchange.is_fund(account) {
            return Err(Reject::NotPermitted);
        }
        let id = self.keys.add(account, KeyGrant { key, role: Role::Owner }, self.rules())?;
        self.emit(AccountId::VENUE, Event::Done);
        self.emit(account, Event::KeyAdded(id));
        Ok(())
    }
}
