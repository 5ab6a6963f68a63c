//! What each account's owner allows. See `docs/traders/native-api.md`.

use crate::Machine;
use kestrel_types::table::{Edits, Row};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::LazyLock};

/// An account that allows what a new one does has no row.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PermissionsRow(Permissions);

impl Row for PermissionsRow {
    const TABLE: u8 = 0x0a;
    type Key = AccountId;
}

#[derive(Default)]
pub(crate) struct PermissionTable {
    rows: BTreeMap<AccountId, PermissionsRow>,
    /// What the changed ones were at the last boundary.
    before: BTreeMap<AccountId, Option<PermissionsRow>>,
}

impl PermissionTable {
    pub fn of(&self, account: AccountId) -> &Permissions {
        static AT_FIRST: LazyLock<Permissions> = LazyLock::new(Permissions::default);
        self.rows.get(&account).map_or(&AT_FIRST, |row| &row.0)
    }

    /// Says whether that is a change.
    pub fn set(
        &mut self,
        account: AccountId,
        it: Permission,
        allowed: bool,
    ) -> Result<bool, Reject> {
        let mut new = self.of(account).clone();
        let programs = new.0.len() - usize::from(new.allow(Permission::UnboundActions));
        let is_full = it != Permission::UnboundActions && programs >= Permissions::PROGRAMS_MAX;
        match (new.0.binary_search(&it), allowed) {
            (Err(_), true) if is_full => return Err(Reject::TableFull),
            (Err(at), true) => new.0.insert(at, it),
            (Ok(at), false) => _ = new.0.remove(at),
            (Ok(_), true) | (Err(_), false) => return Ok(false),
        }
        let old =
            self.load(account, (new != Permissions::default()).then_some(PermissionsRow(new)));
        self.before.entry(account).or_insert(old);
        Ok(true)
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    pub fn load(
        &mut self,
        account: AccountId,
        row: Option<PermissionsRow>,
    ) -> Option<PermissionsRow> {
        match row {
            Some(row) => self.rows.insert(account, row),
            None => self.rows.remove(&account),
        }
    }

    pub fn take_edits(&mut self) -> Edits<PermissionsRow> {
        let mut edits = Edits::default();
        for (account, old) in std::mem::take(&mut self.before) {
            edits.note(account, old, self.rows.get(&account).cloned());
        }
        edits
    }

    pub fn all(&self) -> Edits<PermissionsRow> {
        self.rows.clone().into_iter().collect()
    }

    pub fn bytes(&self) -> usize {
        self.rows.values().map(|row| size_of_val(row) + size_of_val(&row.0.0[..])).sum()
    }
}

impl Machine {
    pub(crate) fn permit(
        &mut self,
        account: AccountId,
        permission: Permission,
        allowed: bool,
    ) -> Result<(), Reject> {
        if let Permission::TraderCalls(program) = permission {
            self.slow.program(program).ok_or(Reject::UnknownProgram)?;
        }
        let is_change = self.keys.permissions.set(account, permission, allowed)?;
        self.emit(account, Event::Done);
        if is_change {
            self.tell_memo(Memo::Permit { account, permission, allowed });
        }
        Ok(())
    }

    /// Whether a trader's call may write the storage of a program that cannot tell whose key sent it.
    pub(crate) fn allows_traders_call(&self, sender: AccountId, call: &Call) -> bool {
        match call.target {
            Target::Program(program) if self.rules().has_permissions() => {
                self.keys.permissions.of(sender).allow(Permission::TraderCalls(program))
            }
            _ => true,
        }
    }
}
