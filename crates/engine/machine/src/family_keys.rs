//! A master's keys work in its sub-accounts, so each change is checked against the whole family.
//! See `docs/traders/rules.md`.

use crate::{Machine, keys::KeyRef};
use kestrel_types::*;

impl Machine {
    fn master_to_check(&self, account: AccountId) -> Option<AccountId> {
        let master = self.exchange.controls().own(account).master;
        master.filter(|_| self.rules().checks_keys_of_families())
    }

    fn role_in(&self, account: AccountId, key: PublicKey) -> Option<Role> {
        self.keys.find(account, key)?.1.role()
    }

    /// A sub-account keeps room for those of its master's keys that have yet to reach it.
    fn check_room_in(&self, [master, account]: [AccountId; 2]) -> Result<(), Reject> {
        let coming =
            self.keys.live(master).filter(|it| self.keys.find(account, it.1.key).is_none());
        self.keys.check_room(account, 1 + coming.count() as u32)
    }

    /// Refuses a new key that would not work as it should throughout the account's family.
    pub(crate) fn check_family_takes(
        &self,
        account: AccountId,
        new: KeyGrant,
    ) -> Result<(), Reject> {
        if let Some(master) = self.master_to_check(account) {
            self.role_in(master, new.key).map_or(Ok(()), |_| Err(Reject::AlreadyInUse))?;
            return self.check_room_in([master, account]);
        } else if !self.rules().checks_keys_of_families() {
            return Ok(());
        }
        for member in self.exchange.controls().sub_accounts(account) {
            match self.keys.find(member, new.key) {
                None => self.check_room_in([account, member])?,
                Some((key, row)) if row.role() == Some(new.role) && !self.is_agent(key) => {}
                Some(_) => return Err(Reject::AlreadyInUse),
            }
        }
        Ok(())
    }

    /// A master's owners and tokens have their rights in a sub-account until the master revokes them.
    pub(crate) fn check_may_revoke(&self, key @ (account, _): KeyRef) -> Result<(), Reject> {
        let Some(row) = self.keys.get(key) else { return Ok(()) };
        match (row.role(), self.master_to_check(account)) {
            (role @ Some(Role::Owner | Role::Reader), Some(master))
                if self.role_in(master, row.grant.key) == role =>
            {
                Err(Reject::NotPermitted)
            }
            (Some(Role::Owner), None) => self.check_no_sub_account(account),
            _ => Ok(()),
        }
    }

    /// A sub-account would seem to end its master's agent by using that one's name.
    pub(crate) fn check_agents_name(&self, account: AccountId, name: &str) -> Result<(), Reject> {
        let has_it = |account| self.agents(account).any(|it| it.1.name == name);
        match self.master_to_check(account).is_some_and(has_it) && !has_it(account) {
            true => Err(Reject::NotPermitted),
            false => Ok(()),
        }
    }
}
