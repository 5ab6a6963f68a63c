//! Adds and revokes keys, and keeps what is known of some beyond their role. See `docs/traders/rules.md`.

use crate::Machine;
use crate::keys::{KeyRef, KeyRow};
use crate::side_table::{Letter, SIDE_TABLES, SideTable};
use crate::sub_accounts::{Arrival, check_label};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Only a live key has one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum KeyNote {
    Agent {
        name: String,
        until: Option<Millis>,
    },
    /// The operator has made this address an owner. Any account can add any address itself, so only that
    /// says where money for the address belongs.
    Payee,
}

impl Row for KeyNote {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'k'>, KeyRef);
}

#[derive(Default)]
pub(crate) struct KeyNotes {
    pub rows: SideTable<KeyNote>,
    ends: BTreeSet<(Millis, KeyRef)>,
}

impl KeyNotes {
    pub fn set(&mut self, key: KeyRef, note: Option<KeyNote>) {
        let old = self.rows.get(&(Letter, key)).cloned();
        self.rows.set((Letter, key), note);
        self.note_row(key, old);
    }

    /// Whether a key is an agent that ends by this time. One whose name has been taken from it ends at zero.
    pub fn ends_by(&self, key: KeyRef, time: Millis) -> bool {
        let note = self.rows.get(&(Letter, key));
        matches!(note, Some(KeyNote::Agent { until: Some(until), .. }) if *until <= time)
    }

    pub fn any_ends_by(&self, time: Millis) -> bool {
        self.ends.first().is_some_and(|it| it.0 <= time)
    }

    fn set_end(&mut self, key: KeyRef, until: Millis) {
        if let Some(KeyNote::Agent { name, .. }) = self.rows.get(&(Letter, key)).cloned() {
            self.set(key, Some(KeyNote::Agent { name, until: Some(until) }));
        }
    }

    pub fn step_back(&mut self, step: StepBack) {
        for (until, key) in self.ends.clone() {
            self.set_end(key, step.deadline(until));
        }
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        self.rows.load(key, value).map(|((_, key), old)| self.note_row(key, old))
    }

    fn note_row(&mut self, key: KeyRef, old: Option<KeyNote>) {
        if let Some(KeyNote::Agent { until: Some(until), .. }) = old {
            self.ends.remove(&(until, key));
        }
        if let Some(&KeyNote::Agent { until: Some(until), .. }) = self.rows.get(&(Letter, key)) {
            self.ends.insert((until, key));
        }
    }
}

impl Machine {
    /// Adds a key to an account, and passes it on. The caller tells the account.
    pub(crate) fn add_key(&mut self, account: AccountId, grant: KeyGrant) -> Result<KeyId, Reject> {
        self.keys.check_new(account, grant, self.rules())?;
        self.check_family_takes(account, grant)?;
        let id = self.keys.add_unchecked(account, grant);
        self.pass_on(account, |it| Arrival::Key(it, grant));
        Ok(id)
    }

    /// Revokes a live key, and passes that on.
    pub(crate) fn end_key(&mut self, key @ (account, _): KeyRef) {
        let row = self.keys.get(key).expect("it is live");
        self.keys.put(key, KeyRow { revoked: true, ..row });
        self.leases[account].run_out(key);
        self.tell_revoked(key);
        self.pass_on(account, |it| Arrival::Revocation(it, row.grant.key));
    }

    pub(crate) fn is_agent(&self, key: KeyRef) -> bool {
        matches!(self.customers.key_notes.rows.get(&(Letter, key)), Some(KeyNote::Agent { .. }))
    }

    pub(crate) fn agents(&self, account: AccountId) -> impl Iterator<Item = (KeyRef, Agent)> {
        let all = (Letter, (account, KeyId(0)))..=(Letter, (account, KeyId(u32::MAX)));
        self.customers.key_notes.rows.range(all).filter_map(|(&(_, key), note)| {
            let KeyNote::Agent { name, until } = note.clone() else { return None };
            Some((key, Agent { name, key: Some(self.keys.get(key)?.grant.key), until }))
        })
    }

    pub(crate) fn approve_agent(&mut self, account: AccountId, new: &Agent) -> Result<(), Reject> {
        self.exchange.count_op(account)?;
        self.count_family_check(account);
        check_label(&new.name)?;
        if new.until.is_some_and(|until| until <= self.head.time) {
            return Err(Reject::TimeOutOfRange);
        }
        self.check_agents_name(account, &new.name)?;
        let namesakes = Vec::from_iter(self.agents(account).filter(|it| it.1.name == new.name));
        let mut keys = Vec::from_iter(namesakes.iter().map(|(key, agent)| (*key, agent.key)));
        match new.key.filter(|_| keys.iter().all(|it| it.1 != new.key)) {
            Some(key) => {
                let id = self.add_key(account, KeyGrant { key, role: Role::Trader })?;
                keys.push(((account, id), new.key));
                self.emit(account, Event::KeyAdded(id));
            }
            None => self.emit(account, Event::Done),
        }
        if let Some((agent, until)) = new.key.zip(new.until)
            && namesakes
                .iter()
                .any(|(_, it)| it.key == new.key && it.until.is_none_or(|end| until < end))
        {
            self.tell_memo(Memo::AgentEnd { account, agent, until });
        }
        for (key, public) in keys {
            // An operation has one result, so the others' `KeyRevoked` waits for the close.
            let until = if public == new.key { new.until } else { Some(Millis::ZERO) };
            self.customers
                .key_notes
                .set(key, Some(KeyNote::Agent { name: new.name.clone(), until }));
        }
        Ok(())
    }

    pub(crate) fn set_agents_end(&mut self, key: KeyRef, until: Millis) {
        self.customers.key_notes.set_end(key, until);
    }

    /// Ends the agents whose time has come by a close at this time.
    pub(crate) fn end_due_agents(&mut self, time: Millis) {
        let before = self.exchange.time();
        let now = if self.rules().ends_lapsed_rights() { time.max(before) } else { before };
        while let Some(&(until, key)) = self.customers.key_notes.ends.first()
            && until <= now
        {
            self.end_key(key);
        }
    }

    /// Notes that the operator has made a key an account's owner.
    pub(crate) fn note_payee(&mut self, account: AccountId, public: PublicKey) {
        if let Some((key, row)) = self.keys.find(account, public)
            && row.is_address()
            && key.1 != KeyId(0)
            && self.rules().has_sub_accounts()
        {
            self.customers.key_notes.set(key, Some(KeyNote::Payee));
        }
    }

    /// Only the operator can have named an account's first key, under any rules.
    pub(crate) fn payees(&self, address: PublicKey) -> Vec<AccountId> {
        let is_payee = |&(key @ (account, id), row): &(KeyRef, KeyRow)| {
            row.role() == Some(Role::Owner)
                && (id == KeyId(0) || self.customers.key_notes.rows.contains_key(&(Letter, key)))
                && self.check_no_sub_account(account).is_ok()
        };
        self.keys.claims(address).filter(is_payee).map(|(key, _)| key.0).collect()
    }
}
