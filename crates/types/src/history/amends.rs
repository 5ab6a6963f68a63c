//! What a new history takes over from the ones that it abandons.

use crate::{AccountId, DAY_MS, Event, KeyId, Millis, PublicKey, SessionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What is known to have happened after the place where a history begins, and must not be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amends {
    /// Every account below this number was opened.
    pub accounts: u32,
    /// And up to this many more, whose numbers are not known.
    pub unnumbered: u32,
    /// Keys that were added. No other key gets their numbers.
    pub added: BTreeSet<(AccountId, KeyId)>,
    /// Keys that were revoked.
    pub revoked: BTreeSet<(AccountId, KeyId)>,
    /// Sessions that ran ahead of their time, so that the time of the restore does not shut them out.
    pub sessions: BTreeSet<(AccountId, KeyId, SessionId)>,
    /// The operators in the cluster file.
    pub operators: BTreeSet<PublicKey>,
}

impl Amends {
    /// Adds what another source knows.
    pub fn merge(&mut self, other: Self) {
        self.accounts = self.accounts.max(other.accounts);
        self.unnumbered = self.unnumbered.max(other.unnumbered);
        self.added.extend(other.added);
        self.revoked.extend(other.revoked);
        self.operators.extend(other.operators);
        other.sessions.into_iter().for_each(|(who, key, id)| self.keep_highest(who, key, id));
    }

    /// Notes that an account exists.
    pub fn note_account(&mut self, account: AccountId) {
        self.accounts = self.accounts.max(account.0.saturating_add(1));
    }

    /// Notes an event of an account, if it is about its keys.
    pub fn note_event(&mut self, account: AccountId, event: &Event) {
        match *event {
            Event::KeyAdded(key) => _ = self.added.insert((account, key)),
            Event::KeyRevoked(key) => _ = self.revoked.insert((account, key)),
            _ => {}
        }
    }

    /// Notes a session that ran, if it lies within the day after `now`, as a nonce or a native id.
    pub fn note_session(&mut self, account: AccountId, key: KeyId, id: SessionId, now: Millis) {
        let [from, to] = [now, Millis(now.0 + DAY_MS)];
        if (from.0..=to.0).contains(&id.0)
            || (SessionId::at(from, 0)..=SessionId::at(to, 0)).contains(&id)
        {
            self.keep_highest(account, key, id);
        }
    }

    fn keep_highest(&mut self, account: AccountId, key: KeyId, id: SessionId) {
        let of_key = (account, key, SessionId(0))..=(account, key, SessionId(u64::MAX));
        let known = self.sessions.extract_if(of_key, |_| true).map(|it| it.2).max();
        self.sessions.insert((account, key, known.map_or(id, |known| known.max(id))));
    }

    /// Whether it tells of no account and no key.
    pub fn is_silent(&self) -> bool {
        self.unnumbered == 0
            && self.accounts == 0
            && self.added.is_empty()
            && self.revoked.is_empty()
    }
}
