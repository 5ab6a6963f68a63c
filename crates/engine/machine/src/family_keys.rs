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

    /// Refuses a new key that would not work as it should throughout the account's family.
    pub(crate) fn check_family_takes(
        &self,
        account: AccountId,
        new: KeyGrant,
    ) -> Result<(), Reject> {
        if let Some(master) = self.master_to_check(account) {
            return self.role_in(master, new.key).map_or(Ok(()), |_| Err(Reject::AlreadyInUse));
        } else if !self.rules().checks_keys_of_families() {
            return Ok(());
        }
        for member in self.exchange.controls().sub_accounts(account) {
            match self.keys.find(member, new.key) {
                None => {}
                Some((key, row)) if row.role() == Some(new.role) && !self.is_agent(key) => {}
                Some(_) => return Err(Reject::AlreadyInUse),
            }
        }
        Ok(())
    }

    /// Counts that look at each sub-account towards the rate limit.
    pub(crate) fn count_family_check(&mut self, account: AccountId) {
        if self.rules().checks_keys_of_families() {
            let looks = self.exchange.controls().sub_accounts(account).len() as u32;
            self.exchange.add_ops(account, looks);
        }
    }

    /// Gives a sub-account its master's key. The master's own limits bound these, so they need no room.
    pub(crate) fn copy_key(&mut self, account: AccountId, grant: KeyGrant) {
        let is_taken = match self.keys.check_new(account, grant, self.rules()) {
            Err(Reject::TableFull) => self.rules().checks_keys_of_families(),
            checked => checked.is_ok(),
        };
        if is_taken {
            let id = self.keys.add_unchecked(account, grant);
            self.emit(account, Event::KeyAdded(id));
        }
    }

    /// A master's owners, tokens and risk keys have their rights in a sub-account until the master revokes them.
    pub(crate) fn check_may_revoke(&self, key @ (account, _): KeyRef) -> Result<(), Reject> {
        let Some(row) = self.keys.get(key) else { return Ok(()) };
        match (row.role(), self.master_to_check(account)) {
            (role @ Some(Role::Owner | Role::Reader | Role::Risk), Some(master))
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
