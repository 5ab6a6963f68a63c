//! The rarer things that a slow block's calls leave for its seal, with the log that undoes them.

use crate::{grants::*, wake_ups::*};
use kestrel_types::AccountId;
use kestrel_vm::Code;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Errands {
    pub new_code: BTreeMap<AccountId, Code>,
    /// None for one that was cancelled.
    pub wake_ups: BTreeMap<WakeKey, Option<WakeRow>>,
    /// What is left of those that were used.
    pub grants: BTreeMap<GrantKey, GrantRow>,
    /// Each program that has paid into another, with that one.
    pub users: BTreeSet<(AccountId, AccountId)>,
    log: Vec<Replaced>,
}

enum Replaced {
    Code(AccountId),
    WakeUp(WakeKey, Option<Option<WakeRow>>),
    Grant(GrantKey, Option<GrantRow>),
    User((AccountId, AccountId)),
}

fn put_back<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, old: Option<V>) {
    map.remove(&key);
    map.extend(old.map(|old| (key, old)));
}

impl Errands {
    pub fn upgrade(&mut self, program: AccountId, code: Code) {
        self.new_code.insert(program, code);
        self.log.push(Replaced::Code(program));
    }

    pub fn set_wake_up(&mut self, key: WakeKey, row: Option<WakeRow>) {
        self.log.push(Replaced::WakeUp(key, self.wake_ups.insert(key, row)));
    }

    pub fn set_grant(&mut self, key: GrantKey, row: GrantRow) {
        self.log.push(Replaced::Grant(key, self.grants.insert(key, row)));
    }

    pub fn note_user(&mut self, pair: (AccountId, AccountId)) {
        if self.users.insert(pair) {
            self.log.push(Replaced::User(pair));
        }
    }

    #[inline]
    pub fn mark(&self) -> u32 {
        self.log.len() as u32
    }

    pub fn rollback(&mut self, mark: u32) {
        for replaced in self.log.drain(mark as usize..).rev() {
            match replaced {
                Replaced::Code(program) => put_back(&mut self.new_code, program, None),
                Replaced::WakeUp(key, old) => put_back(&mut self.wake_ups, key, old),
                Replaced::Grant(key, old) => put_back(&mut self.grants, key, old),
                Replaced::User(pair) => _ = self.users.remove(&pair),
            }
        }
    }
}
