//! Which key sent each queued call, gave each lasting grant and announced each upgrade, so that they end with it.

use super::SlowLane;
use crate::tracked::Tracked;
use kestrel_exchange::{Exchange, Output};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Stands for whichever key announced an upgrade before rules 6.
const ANY_KEY: KeyId = KeyId(u32::MAX);

/// There is none for a grant from before rules 6.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SignerRow<const TABLE: u8>(KeyId);

impl<const TABLE: u8> Row for SignerRow<TABLE> {
    const TABLE: u8 = TABLE;
    /// The key's account, and the program.
    type Key = (AccountId, AccountId);
}

pub(super) type GiverRow = SignerRow<0x97>;
pub(super) type AnnouncerRow = SignerRow<0x98>;

/// There is none for a call from before rules 6, a wake-up or an upgrade.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CallerRow(KeyId);

impl Row for CallerRow {
    const TABLE: u8 = 0x9d;
    type Key = CallId;
}

fn signed_in<const TABLE: u8>(
    rows: &Tracked<SignerRow<TABLE>>,
    account: AccountId,
) -> Vec<(AccountId, KeyId)> {
    let own = rows.range((account, AccountId(0))..=(account, AccountId(u32::MAX)));
    own.map(|(&(_, program), row)| (program, row.0)).collect()
}

impl SlowLane {
    /// Call it at an activation.
    pub(super) fn note_unknown_announcers(&mut self) {
        for (program, upgrade) in self.snapshot.owners.read().upgrades.iter() {
            let key = (upgrade.call.sender, *program);
            if self.row.rules.ends_lapsed_rights() && !self.announcers.contains_key(&key) {
                self.announcers.set(key, Some(SignerRow(ANY_KEY)));
            }
        }
    }

    /// Notes the key of an operation that has just succeeded.
    pub fn note_signer(&mut self, (account, key): (AccountId, KeyId), op: &Op) {
        match op {
            _ if !self.row.rules.ends_lapsed_rights() => {}
            Op::Call(_) => self.callers.set(self.row.last_call, CallerRow(key)),
            Op::Grant { program, grant: Some(_) } => {
                self.givers.set((account, *program), Some(SignerRow(key)));
                // Giving a grant has dropped the dead ones.
                for (other, _) in signed_in(&self.givers, account) {
                    if !self.snapshot.grants.read().contains_key(&(account, other)) {
                        self.givers.set((account, other), None);
                    }
                }
            }
            Op::Manage { program, action } if matches!(**action, Manage::Announce(_)) => {
                self.announcers.set((account, *program), Some(SignerRow(key)));
            }
            _ => {}
        }
    }

    /// Cancels the queued calls of some revoked keys. Any whose key is unknown may be among them.
    pub fn cancel_calls_signed(
        &mut self,
        keys: &BTreeSet<(AccountId, KeyId)>,
        exchange: &Exchange,
    ) {
        let accounts = BTreeSet::from_iter(keys.iter().map(|it| it.0));
        let customers = accounts.iter().map(|it| self.customer(*it, exchange)).collect();
        let signed =
            self.queue.calls_of(&customers).filter(|it| match self.callers.rows.get(&it.id) {
                Some(caller) => keys.contains(&(it.sender, caller.0)),
                None => {
                    accounts.contains(&it.sender) && !matches!(it.call.target, Target::Upgrade(..))
                }
            });
        for (sender, call) in Vec::from_iter(signed.map(|it| (it.sender, it.id))) {
            self.expire(sender, call, Millis::ZERO).expect("it is queued");
        }
    }

    /// Cancels the calls that each of some accounts had queued, up to a last one. An announced upgrade goes on.
    pub fn cancel_calls_up_to(&mut self, last: &BTreeMap<AccountId, CallId>) {
        let theirs = self.queue.calls().iter().filter(|it| {
            last.get(&it.sender).is_some_and(|last| it.id <= *last)
                && !matches!(it.call.target, Target::Upgrade(..))
        });
        for (sender, call) in Vec::from_iter(theirs.map(|it| (it.sender, it.id))) {
            self.expire(sender, call, Millis::ZERO).expect("it is queued");
        }
    }

    /// Ends the grants and upgrades of a revoked owner's key. Any whose key is unknown may be among them.
    pub fn end_what_was_signed(
        &mut self,
        (account, key): (AccountId, KeyId),
        exchange: &mut Exchange,
        out: &mut Output,
    ) {
        for (program, _) in self.grants(account, exchange.time()) {
            if self.givers.get(&(account, program)).is_none_or(|giver| giver.0 == key) {
                self.grant([account, program], None, exchange, out).expect("the program exists");
            }
        }
        for (program, announcer) in signed_in(&self.announcers, account) {
            if [key, ANY_KEY].contains(&announcer) {
                self.stop_upgrade(program, exchange, out);
            }
        }
    }
}
