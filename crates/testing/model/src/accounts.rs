//! The operator's control of accounts, sub-accounts and agents, as `docs/traders/rules.md` gives them.

use crate::{Model, exchange::need};
use kestrel_types::*;

/// What an account gets at the close.
#[derive(Clone, Copy, Debug)]
pub enum Deferred {
    Key(KeyGrant),
    Revocation(PublicKey),
    /// Of what a revoked owner's key has granted and announced.
    End(KeyId),
}

fn check_name(name: &str, least: usize) -> Result<(), Reject> {
    need(
        (least..=64).contains(&name.len()) && !name.contains(char::is_control),
        Reject::SettingOutOfRange,
    )
}

impl Model {
    pub(crate) fn check_customer(&self, who: AccountId) -> Result<(), Reject> {
        self.now.exchange.check_account(who)?;
        let is_nobodys =
            self.now.programs.contains_key(&who) || self.now.exchange.fund.account == Some(who);
        need(!is_nobodys && who != AccountId::VENUE, Reject::NotPermitted)
    }

    pub(crate) fn control(&mut self, who: AccountId, admin: &Admin) -> Result<(), Reject> {
        self.check_customer(who)?;
        let exchange = &mut self.now.exchange;
        if let Admin::CancelOrders { market: Some(market), .. } = *admin {
            exchange.check_market(market)?;
        }
        exchange.tell(AccountId::VENUE, Event::Done);
        match *admin {
            Admin::SetAccountStatus { status, .. } => {
                exchange.set_status(who, status);
                let (all, is_restricted) =
                    (exchange.with_sub_accounts(who), status != AccountStatus::Active);
                let barred =
                    self.slow.queue.iter().filter(|it| is_restricted && all.contains(&it.sender));
                self.now.expiries.extend(barred.map(|it| (it.id, Millis(0))));
                if matches!(status, AccountStatus::Active | AccountStatus::NoWithdrawals) {
                    self.stop_closing(who);
                } else if status == AccountStatus::Frozen {
                    self.closed_while_frozen.remove(&self.now.exchange.head_of(who));
                }
            }
            Admin::CancelOrders { market, .. } => exchange.cancel_for_operator(who, market),
            Admin::SetAccountCeilings { ceilings, .. } => exchange.set_ceilings(who, ceilings),
            _ => unreachable!("it controls no account"),
        }
        Ok(())
    }

    pub(crate) fn open_sub_account(&mut self, master: AccountId, name: &str) -> Result<(), Reject> {
        let (others, exchange) = (self.profile(master).sub_accounts, &mut self.now.exchange);
        need(exchange.master(master).is_none(), Reject::NotPermitted)?;
        exchange.check_status(master, AccountStatus::NoWithdrawals)?;
        need(exchange.ceilings(master) == SomeAccountLimits::default(), Reject::AccountRestricted)?;
        check_name(name, 1)?;
        need(others.iter().all(|it| it.1 != name), Reject::AlreadyInUse)?;
        need(others.len() < 50, Reject::TableFull)?;
        let who = exchange.open_sub_account(master);
        exchange.tell(master, Event::AccountOpened(who));
        let memo = Memo::SubAccount { account: who, master };
        exchange.tell(AccountId::VENUE, Event::Memo(memo.into()));
        self.names.insert(who, name.into());
        self.permissions.insert((who, Permission::UnboundActions), false);
        self.deferred
            .extend(self.keys.live(master).into_iter().map(|it| (who, Deferred::Key(it.1))));
        Ok(())
    }

    fn agents_of(&self, who: AccountId) -> Vec<(KeyId, Agent)> {
        let live = self.keys.live(who).into_iter();
        live.filter_map(|(id, _)| Some((id, self.agents.get(&(who, id))?.clone()))).collect()
    }

    pub(crate) fn approve_agent(&mut self, who: AccountId, agent: &Agent) -> Result<(), Reject> {
        check_name(&agent.name, 0)?;
        need(agent.until.is_none_or(|it| it > self.now.exchange.now), Reject::TimeOutOfRange)?;
        let mut namesakes = self.agents_of(who);
        namesakes.retain(|it| it.1.name == agent.name);
        let masters = self.now.exchange.master(who).map_or(Vec::new(), |it| self.agents_of(it));
        let is_masters = masters.iter().any(|it| it.1.name == agent.name);
        need(!is_masters || !namesakes.is_empty(), Reject::NotPermitted)?;
        let same = namesakes.iter().find(|it| it.1.key == agent.key).map(|it| it.0);
        let new =
            agent.key.filter(|_| same.is_none()).map(|key| KeyGrant { key, role: Role::Trader });
        let new = new.map(|grant| self.add_key(who, grant)).transpose()?;
        let ends_later = |until| {
            namesakes
                .iter()
                .any(|it| Some(it.0) == same && it.1.until.is_none_or(|old| old > until))
        };
        let sooner = agent.key.zip(agent.until.filter(|it| ends_later(*it)));
        for (id, old) in namesakes {
            self.agents.insert((who, id), Agent { until: Some(Millis(0)), ..old });
        }
        self.agents.extend(same.or(new).map(|id| ((who, id), agent.clone())));
        self.now.exchange.tell(who, new.map_or(Event::Done, Event::KeyAdded));
        if let Some((agent, until)) = sooner {
            let memo = Memo::AgentEnd { account: who, agent, until };
            self.now.exchange.tell(AccountId::VENUE, Event::Memo(memo.into()));
        }
        Ok(())
    }

    /// Takes away an `Outlast` right.
    pub(crate) fn end_agent_by(&mut self, who: AccountId, key: PublicKey, until: Millis) {
        for (id, agent) in self.agents_of(who).into_iter().filter(|it| it.1.key == Some(key)) {
            let until = Some(agent.until.unwrap_or(until).min(until));
            self.agents.insert((who, id), Agent { until, ..agent });
        }
    }

    pub(crate) fn pass_on(&mut self, master: AccountId, change: Deferred) {
        let heirs = self.now.exchange.with_sub_accounts(master).into_iter().skip(1);
        self.deferred.extend(heirs.map(|who| (who, change)));
    }

    /// Whether a key of a sub-account is its master's owner or reader.
    pub(crate) fn is_masters_to_revoke(&self, who: AccountId, key: KeyId) -> bool {
        let masters = self.now.exchange.master(who).map_or(Vec::new(), |it| self.keys.live(it));
        let mut masters = masters.iter().filter(|it| it.1.role != Role::Trader);
        masters.any(|it| self.keys.live(who).contains(&(key, it.1)))
    }

    pub(crate) fn check_adding(&self, who: AccountId, grant: KeyGrant) -> Result<(), Reject> {
        self.keys.check_adding(who, grant)?;
        if let Some(master) = self.now.exchange.master(who) {
            need(
                self.keys.live(master).iter().all(|it| it.1.key != grant.key),
                Reject::AlreadyInUse,
            )?;
        }
        for sub in self.now.exchange.with_sub_accounts(who).into_iter().skip(1) {
            if self.keys.has_had(sub, grant.key) {
                let is_alike = self.keys.live(sub).iter().any(|it| it.1 == grant);
                let is_agent = self.agents_of(sub).iter().any(|it| it.1.key == Some(grant.key));
                need(is_alike && !is_agent, Reject::AlreadyInUse)?;
            }
        }
        Ok(())
    }

    pub(crate) fn add_key(&mut self, who: AccountId, grant: KeyGrant) -> Result<KeyId, Reject> {
        self.check_adding(who, grant)?;
        let id = self.keys.grant(who, grant);
        self.pass_on(who, Deferred::Key(grant));
        Ok(id)
    }

    /// Revokes a live key.
    pub(crate) fn revoke(&mut self, who: AccountId, key: KeyId) {
        self.now.exchange.cut_leases_short(who, key);
        self.strike(who, key);
        self.now.exchange.tell(AccountId::VENUE, self.keys.memo_of_revoking(who, key));
        self.pass_on(who, Deferred::Revocation(self.keys.public(who, key)));
    }

    /// Call it just before a key is revoked.
    pub(crate) fn cancel_calls_of(&mut self, who: AccountId, key: KeyId) {
        if matches!(self.keys.role_of(who, key), Some(Role::Owner | Role::Trader)) {
            let calls =
                self.slow.queue.iter().filter(|it| !matches!(it.call.target, Target::Upgrade(..)));
            let own = calls.filter(|it| it.sender == who && it.key.is_none_or(|it| it == key));
            self.now.expiries.extend(own.map(|it| (it.id, Millis(0))));
        }
    }

    /// Whether a request has revoked a key or its master's, or it is an agent that a close at `time` revokes.
    pub(crate) fn is_dismissed(&self, who: AccountId, key: KeyId, time: Millis) -> bool {
        let public = self.keys.public(who, key);
        let is_due = |until| until <= self.now.exchange.now.max(time);
        let ends = |who| {
            self.agents_of(who)
                .iter()
                .any(|it| it.1.key == Some(public) && it.1.until.is_some_and(is_due))
        };
        let is_coming = |it: &(AccountId, Deferred)| matches!(*it, (sub, Deferred::Revocation(key)) if sub == who && key == public);
        self.keys.role_of(who, key).is_none()
            || self.deferred.iter().any(is_coming)
            || ends(who)
            || self.now.exchange.master(who).is_some_and(ends)
    }

    pub(crate) fn do_what_waits(&mut self, time: Millis) {
        let live =
            self.agents.iter().filter(|((who, key), _)| self.keys.role_of(*who, *key).is_some());
        let mut ended: Vec<_> = live.filter_map(|(key, it)| Some((it.until?, *key))).collect();
        ended.retain(|it| it.0 <= self.now.exchange.now.max(time));
        ended.sort();
        ended.into_iter().for_each(|(_, (who, key))| self.revoke(who, key));
        self.do_what_was_deferred();
    }

    pub(crate) fn do_what_was_deferred(&mut self) {
        while !self.deferred.is_empty() {
            let (who, change) = self.deferred.remove(0);
            match change {
                Deferred::End(key) => self.now.end_with_key(who, key),
                Deferred::Key(grant) if self.keys.has_had(who, grant.key) => {}
                Deferred::Key(grant) => {
                    self.now.exchange.tell(who, Event::KeyAdded(self.keys.grant(who, grant)))
                }
                Deferred::Revocation(key) => {
                    let live = self.keys.live(who).into_iter().filter(|it| it.1.key == key);
                    live.for_each(|(id, _)| self.revoke(who, id));
                }
            }
        }
    }

    pub(crate) fn profile(&self, who: AccountId) -> AccountProfile {
        let sub_accounts = self.now.exchange.with_sub_accounts(who).into_iter().skip(1);
        AccountProfile {
            sub_accounts: sub_accounts.map(|it| (it, self.names[&it].clone())).collect(),
            agents: self.agents_of(who).into_iter().map(|it| it.1).collect(),
            ..self.now.exchange.profile(who)
        }
    }
}
